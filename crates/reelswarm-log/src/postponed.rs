//! Entries whose author has no known admission yet. Anyone can sign such entries, so the pool is bounded.
//!
//! A full pool evicts from the peer that occupies most of it, so a flood displaces only its own entries.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use reelswarm_crypto::DeviceId;

use crate::limits::MAX_POSTPONED_BYTES;
use crate::usage::get_entry_cost;
use crate::{EntryId, EntryKind, VerifiedEntry};

/// An entry and the peer that delivered it.
pub(crate) type Delivery = (VerifiedEntry, Option<DeviceId>);

/// Orders the entries of each peer for eviction. Admissions are evicted last, because they release other entries.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct EvictionKey {
    peer: Option<DeviceId>,
    is_admission: bool,
    sequence: u64,
}

#[derive(Clone, Default)]
pub(crate) struct PostponedPool {
    entries: BTreeMap<EvictionKey, VerifiedEntry>,
    keys_by_author: BTreeSet<(DeviceId, EvictionKey)>,
    entry_ids: HashSet<EntryId>,
    bytes_by_peer: BTreeMap<Option<DeviceId>, u64>,
    size_bytes: u64,
    next_sequence: u64,
}

impl PostponedPool {
    pub fn add_entry(&mut self, entry: VerifiedEntry, peer: Option<DeviceId>) {
        if self.entry_ids.insert(entry.id()) {
            let key =
                EvictionKey { peer, is_admission: entry.kind() == EntryKind::Admit, sequence: self.next_sequence };
            self.next_sequence += 1;
            self.size_bytes += get_entry_cost(&entry);
            *self.bytes_by_peer.entry(peer).or_default() += get_entry_cost(&entry);
            self.keys_by_author.insert((entry.author(), key));
            self.entries.insert(key, entry);
        }
    }

    pub fn take_entries(&mut self, author: DeviceId) -> Vec<Delivery> {
        let keys = self.keys_by_author.range((author, EvictionKey::default())..);
        let keys: Vec<EvictionKey> = keys.map_while(|(other, key)| (*other == author).then_some(*key)).collect();
        keys.into_iter().map(|key| (self.remove_entry(key), key.peer)).collect()
    }

    pub fn enforce_limits(&mut self) {
        while self.size_bytes > MAX_POSTPONED_BYTES {
            let largest = self.bytes_by_peer.iter().max_by_key(|(_, size_bytes)| **size_bytes);
            let peer = *largest.expect("a pool that exceeds its limit is not empty").0;
            let first = self.entries.range(EvictionKey { peer, ..EvictionKey::default() }..).next();
            self.remove_entry(*first.expect("`peer` occupies part of the pool").0);
        }
    }

    fn remove_entry(&mut self, key: EvictionKey) -> VerifiedEntry {
        let entry = self.entries.remove(&key).expect("`key` comes from an index of the pool");
        self.keys_by_author.remove(&(entry.author(), key));
        self.entry_ids.remove(&entry.id());
        self.size_bytes -= get_entry_cost(&entry);
        self.bytes_by_peer.entry(key.peer).and_modify(|size_bytes| *size_bytes -= get_entry_cost(&entry));
        entry
    }
}
