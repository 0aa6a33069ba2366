//! Entries whose author has no known admission yet. Anyone can sign such entries, so the pool is bounded.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use reelswarm_crypto::DeviceId;

use crate::limits::{MAX_POSTPONED_BYTES, MAX_POSTPONED_ENTRIES};
use crate::{EntryId, VerifiedEntry};

/// Eviction order: whether the entry is a membership entry, then its arrival sequence number. Membership entries
/// are evicted last because they release others.
type EvictionKey = (bool, u64);

#[derive(Clone, Default)]
pub(crate) struct PostponedPool {
    entries: BTreeMap<EvictionKey, VerifiedEntry>,
    keys_by_author: BTreeSet<(DeviceId, EvictionKey)>,
    entry_ids: HashSet<EntryId>,
    size_bytes: usize,
    next_sequence: u64,
}

impl PostponedPool {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn add_entry(&mut self, entry: VerifiedEntry) {
        if self.entry_ids.insert(entry.id()) {
            let key = (entry.kind().is_membership(), self.next_sequence);
            self.next_sequence += 1;
            self.size_bytes += entry.as_bytes().len();
            self.keys_by_author.insert((entry.author(), key));
            self.entries.insert(key, entry);
        }
    }

    pub fn take_entries(&mut self, author: DeviceId) -> Vec<VerifiedEntry> {
        let range = (author, (false, 0))..=(author, (true, u64::MAX));
        let keys: Vec<EvictionKey> = self.keys_by_author.range(range).map(|(_, key)| *key).collect();
        keys.into_iter().map(|key| self.remove_entry(key)).collect()
    }

    pub fn enforce_limits(&mut self) {
        while self.size_bytes > MAX_POSTPONED_BYTES || self.entries.len() > MAX_POSTPONED_ENTRIES {
            let key = *self.entries.keys().next().expect("a pool that exceeds a limit is not empty");
            self.remove_entry(key);
        }
    }

    fn remove_entry(&mut self, key: EvictionKey) -> VerifiedEntry {
        let entry = self.entries.remove(&key).expect("`key` comes from an index of the pool");
        self.keys_by_author.remove(&(entry.author(), key));
        self.entry_ids.remove(&entry.id());
        self.size_bytes -= entry.as_bytes().len();
        entry
    }
}
