//! A map that knows which of its entries have changed since it was last stored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct TrackedMap<V> {
    entries: BTreeMap<String, V>,
    /// `None` if the changes cannot be stored as further entries: after a removal, or if the map was never stored.
    #[serde(skip)]
    changed_keys: Option<BTreeSet<String>>,
}

impl<V> Default for TrackedMap<V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), changed_keys: None }
    }
}

impl<V> Deref for TrackedMap<V> {
    type Target = BTreeMap<String, V>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl<V: Clone> TrackedMap<V> {
    fn record_change(&mut self, key: &str) {
        if let Some(keys) = &mut self.changed_keys {
            keys.insert(key.to_owned());
        }
    }

    pub fn insert(&mut self, key: String, value: V) {
        self.record_change(&key);
        self.entries.insert(key, value);
    }

    pub fn get_mut(&mut self, key: &str) -> Option<&mut V> {
        self.record_change(key);
        self.entries.get_mut(key)
    }

    pub fn get_or_insert_default(&mut self, key: String) -> &mut V
    where
        V: Default,
    {
        self.record_change(&key);
        self.entries.entry(key).or_default()
    }

    /// `update` returns whether it has changed the value.
    pub fn update_values(&mut self, mut update: impl FnMut(&str, &mut V) -> bool) {
        let changed_keys = self.entries.iter_mut().filter_map(|(key, value)| update(key, value).then(|| key.clone()));
        Vec::from_iter(changed_keys).iter().for_each(|key| self.record_change(key));
    }

    pub fn remove(&mut self, key: &str) {
        self.changed_keys = self.changed_keys.take().filter(|_| !self.entries.contains_key(key));
        self.entries.remove(key);
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&str, &V) -> bool) {
        let entry_count = self.entries.len();
        self.entries.retain(|key, value| is_kept(key, value));
        self.changed_keys = self.changed_keys.take().filter(|_| self.entries.len() == entry_count);
    }

    /// Returns the entries that have changed since the previous call, or `None` if the whole map has to be stored.
    pub fn take_changes(&mut self) -> Option<Self> {
        let keys = self.changed_keys.replace(BTreeSet::new())?.into_iter();
        let entries = keys.filter_map(|key| self.entries.get(&key).cloned().map(|value| (key, value))).collect();
        Some(Self { entries, changed_keys: None })
    }

    pub fn apply_changes(&mut self, changes: Self) {
        changes.entries.into_iter().for_each(|(key, value)| self.insert(key, value));
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn stored_changes_reproduce_the_map() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let (mut map, mut stored, mut partial_count) = (TrackedMap::<u32>::default(), TrackedMap::default(), 0);
        for value in 0..2000 {
            let key = rng.random_range(0..20).to_string();
            match rng.random_range(0..8) {
                0 => map.insert(key, value),
                1 => map.get_mut(&key).into_iter().for_each(|stored_value| *stored_value = value),
                2 => *map.get_or_insert_default(key) += 1,
                3 => {
                    map.update_values(|other, stored| other < key.as_str() && std::mem::replace(stored, value) != value)
                }
                4 => map.remove(&key),
                5 => map.retain(|other, _| other != key),
                _ => {
                    match map.take_changes() {
                        Some(changes) => (stored.apply_changes(changes), partial_count += 1).0,
                        None => stored.entries = map.entries.clone(),
                    }
                    assert_eq!(*stored, *map);
                    assert!(map.take_changes().is_some_and(|changes| changes.is_empty()));
                }
            }
        }
        assert!(partial_count > 100, "partial_count={partial_count}");
    }
}
