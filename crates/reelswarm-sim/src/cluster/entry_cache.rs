//! Verifies each encoded entry once for all machines of a run.

use std::collections::HashMap;

use reelswarm_log::{GroupId, VerifiedEntry, verify_entry};

/// The cache is cleared at this size. Gossip delivers an entry to all running machines within seconds.
const MAX_ENTRY_COUNT: usize = 20_000;

/// The key includes the signature, so a forged copy of a valid entry is still rejected.
#[derive(Default)]
pub(super) struct EntryCache(HashMap<Vec<u8>, Option<VerifiedEntry>>);

impl EntryCache {
    /// Returns the valid ones of `encodings`. `group_id` must be the same in every call.
    pub fn verify_entries(&mut self, encodings: &[Vec<u8>], group_id: GroupId) -> Vec<VerifiedEntry> {
        if self.0.len() >= MAX_ENTRY_COUNT {
            self.0.clear();
        }
        let verify_encoding = |encoding: &Vec<u8>| {
            self.0.entry(encoding.clone()).or_insert_with_key(|bytes| verify_entry(bytes, group_id).ok()).clone()
        };
        encodings.iter().filter_map(verify_encoding).collect()
    }
}
