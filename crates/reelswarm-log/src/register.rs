//! The last-writer-wins register behind `Holdings` and `DeviceInfo`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::VerifiedEntry;

#[derive(Clone)]
pub(crate) struct Register<T> {
    pub version: u64,
    pub entry: VerifiedEntry,
    pub value: T,
}

pub(crate) enum WriteOutcome {
    Written { replaced: Option<VerifiedEntry> },
    Obsolete,
}

/// Stores `register` under `key` unless the present one has a higher (version, entry ID).
pub(crate) fn write_register<K: Ord, T>(
    registers: &mut BTreeMap<K, Register<T>>,
    key: K,
    register: Register<T>,
) -> WriteOutcome {
    let get_rank = |register: &Register<T>| (register.version, register.entry.id());
    match registers.entry(key) {
        Entry::Vacant(vacant) => {
            vacant.insert(register);
            WriteOutcome::Written { replaced: None }
        }
        Entry::Occupied(present) if get_rank(present.get()) > get_rank(&register) => WriteOutcome::Obsolete,
        Entry::Occupied(mut present) => WriteOutcome::Written { replaced: Some(present.insert(register).entry) },
    }
}
