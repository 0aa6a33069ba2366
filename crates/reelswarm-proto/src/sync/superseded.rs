//! Remembers the IDs of recently superseded entries, so that they are not requested from a peer that lags behind.

use std::collections::BTreeSet;

use reelswarm_log::EntryId;

use super::ShortId;

/// Two generations cover at least one rewrite of a register by each of 2,000 devices, twice, in about 400 kB.
const GENERATION_ID_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct SupersededIds {
    current: BTreeSet<EntryId>,
    previous: BTreeSet<EntryId>,
}

impl SupersededIds {
    pub fn insert(&mut self, entry_id: EntryId) {
        if self.current.len() == GENERATION_ID_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(entry_id);
    }

    pub fn contains_short_id(&self, short_id: ShortId) -> bool {
        let mut lowest_bytes = [0; 32];
        lowest_bytes[..short_id.0.len()].copy_from_slice(&short_id.0);
        [&self.current, &self.previous].iter().any(|entry_ids| {
            entry_ids.range(EntryId::from_bytes(lowest_bytes)..).next().is_some_and(|&id| ShortId::from(id) == short_id)
        })
    }

    pub fn contains(&self, entry_id: EntryId) -> bool {
        self.current.contains(&entry_id) || self.previous.contains(&entry_id)
    }
}
