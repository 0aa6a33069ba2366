//! The entry set, with its incremental fold and online compaction.
//!
//! Invariants: the index and the set of retained entries are both functions of the entries inserted so far. Arrival
//! order and duplicates do not affect them, and the index equals that of a log that never compacts.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, FileId};

use crate::digest::DigestCache;
use crate::epochs::EpochGraph;
use crate::files::FileTable;
use crate::holdings::HoldingsTable;
use crate::membership::Membership;
use crate::payload::{DeviceInfo, Payload};
use crate::postponed::PostponedPool;
use crate::register::{Register, WriteOutcome, write_register};
use crate::{EntryId, EntryKind, FileRef, GroupId, VerifiedEntry};

#[derive(Clone, Debug)]
pub enum InsertOutcome {
    Applied(LogChange),
    /// The entry is already retained.
    Duplicate,
    /// A retained entry supersedes it.
    Obsolete,
    /// Its author has no known admission. It waits in a bounded pool and appears in the `added` list of the insertion
    /// that releases it. It must not be persisted or relayed before then.
    Postponed,
    /// The entry was verified for another group.
    OtherGroup,
}

/// The effect of one insertion. A database must apply `added` and `dropped` in one transaction.
#[derive(Clone, Debug, Default)]
pub struct LogChange {
    /// The inserted entry, followed by the postponed entries that it released.
    pub added: Vec<VerifiedEntry>,
    /// Previously retained entries that compaction removed. Disjoint from `added`.
    pub dropped: Vec<VerifiedEntry>,
    /// Files whose state, key wraps or holders may have changed, sorted.
    pub changed_files: Vec<FileId>,
    /// Whether devices, their `DeviceInfo` or the key epochs may have changed.
    pub is_membership_changed: bool,
    /// Whether entries may have been voided or restored. If so, files outside `changed_files` may have changed too.
    pub is_validity_changed: bool,
}

/// The entries of one group and the index folded from them.
#[derive(Clone)]
pub struct Log {
    group_id: GroupId,
    group_name: Option<String>,
    entries: BTreeMap<EntryId, VerifiedEntry>,
    postponed: PostponedPool,
    needs_upgrade: bool,
    pub(crate) membership: Membership,
    pub(crate) epochs: EpochGraph,
    /// The number of `Admit`, `Remove` and `Rekey` entries, which identifies the inputs of a key cover.
    pub(crate) membership_version: u64,
    pub(crate) files: FileTable,
    pub(crate) holdings: HoldingsTable,
    pub(crate) device_infos: BTreeMap<DeviceId, Register<DeviceInfo>>,
    pub(crate) digest_cache: DigestCache,
}

impl Log {
    pub fn new(group_id: GroupId) -> Self {
        Self {
            group_id,
            group_name: None,
            entries: BTreeMap::new(),
            postponed: PostponedPool::default(),
            needs_upgrade: false,
            membership: Membership::default(),
            epochs: EpochGraph::default(),
            membership_version: 0,
            files: FileTable::default(),
            holdings: HoldingsTable::default(),
            device_infos: BTreeMap::new(),
            digest_cache: DigestCache::default(),
        }
    }

    /// Folds `entries`, given in any order. Unlike repeated `insert` calls, it revalidates membership once and never
    /// discards an entry that precedes its author's admission.
    pub fn load(group_id: GroupId, entries: impl IntoIterator<Item = VerifiedEntry>) -> Self {
        let mut log = Self::new(group_id);
        let (membership_entries, mut other_entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.kind().is_membership());
        // The holdings precede the files, whose tables then do not add to the peak memory of the inversion.
        let holdings_entries = other_entries.extract_if(.., |entry| entry.kind() == EntryKind::Holdings);
        log.holdings.defer_inversion();
        for entry in membership_entries.into_iter().chain(holdings_entries) {
            log.fold_entry(entry, &mut Vec::new());
        }
        log.holdings.invert_slots();
        for entry in other_entries {
            log.fold_entry(entry, &mut Vec::new());
        }
        log.postponed.enforce_limits();
        log.membership.revalidate_entries();
        log
    }

    pub fn insert(&mut self, entry: VerifiedEntry) -> InsertOutcome {
        let mut changed_references = Vec::new();
        let mut outcome = self.fold_entry(entry, &mut changed_references);
        self.postponed.enforce_limits();
        if let InsertOutcome::Applied(change) = &mut outcome {
            change.is_validity_changed |= self.membership.revalidate_entries();
            if change.is_validity_changed {
                self.digest_cache = DigestCache::default();
            }
            change.changed_files.iter().for_each(|file_id| self.digest_cache.invalidate_file(*file_id));
            let held_files = changed_references.into_iter().flat_map(|file_ref| self.files.resolve_reference(file_ref));
            change.changed_files.extend(held_files);
            change.changed_files.sort_unstable();
            change.changed_files.dedup();
        }
        outcome
    }

    fn fold_entry(&mut self, entry: VerifiedEntry, changed_references: &mut Vec<FileRef>) -> InsertOutcome {
        if entry.group_id() != self.group_id {
            return InsertOutcome::OtherGroup;
        }
        if self.contains_entry(entry.id()) {
            return InsertOutcome::Duplicate;
        }
        if entry.kind() != EntryKind::Genesis && !self.membership.is_known(entry.author()) {
            self.postponed.add_entry(entry);
            return InsertOutcome::Postponed;
        }

        let mut change = LogChange::default();
        let mut worklist = vec![entry];
        while let Some(entry) = worklist.pop() {
            if self.apply_entry(&entry, &mut change, changed_references, &mut worklist) {
                change.added.push(entry);
            }
        }
        // One released entry can supersede another. The caller never saw that one, so it goes in neither list.
        let mut transient_ids = Vec::new();
        change.dropped.retain(|entry| {
            let was_retained = self.entries.remove(&entry.id()).is_some();
            transient_ids.extend((!was_retained).then(|| entry.id()));
            was_retained
        });
        transient_ids.sort_unstable();
        change.added.retain(|entry| transient_ids.binary_search(&entry.id()).is_err());
        self.entries.extend(change.added.iter().map(|entry| (entry.id(), entry.clone())));
        if change.added.is_empty() { InsertOutcome::Obsolete } else { InsertOutcome::Applied(change) }
    }

    /// Updates the tables with an entry of a known author, and appends the entries that it releases to `worklist`.
    /// Returns `false` if the entry is obsolete.
    fn apply_entry(
        &mut self,
        entry: &VerifiedEntry,
        change: &mut LogChange,
        changed_references: &mut Vec<FileRef>,
        worklist: &mut Vec<VerifiedEntry>,
    ) -> bool {
        let Some(payload) = entry.decode_payload() else {
            self.needs_upgrade = true;
            return true;
        };
        match payload {
            Payload::Genesis(genesis) => {
                self.group_name = Some(genesis.group_name);
                self.membership.set_root(entry.author());
                worklist.extend(self.postponed.take_entries(entry.author()));
            }
            Payload::Admit(admit) => {
                // Anyone can replay a join request, so only the root may attribute an epoch key to another device.
                let is_signed_by_root = self.root_id() == Some(entry.author());
                let creator = if is_signed_by_root { admit.request.inviter } else { entry.author() };
                self.epochs.add_epoch(entry, creator, &admit.epoch);
                self.epochs.add_inheritance(&admit);
                for device_id in self.membership.add_admission(entry.clone(), &admit.request) {
                    worklist.extend(self.postponed.take_entries(device_id));
                }
            }
            Payload::Remove(removal) => {
                self.membership.add_removal(entry.clone(), removal);
                change.is_validity_changed = true;
            }
            Payload::Rekey(epoch) => self.epochs.add_epoch(entry, entry.author(), &epoch),
            Payload::DeviceInfo { version, info } => {
                let register = Register { version, entry: entry.clone(), value: info };
                change.is_membership_changed = true;
                return record_write(write_register(&mut self.device_infos, entry.author(), register), change);
            }
            Payload::Holdings(holdings) => {
                return record_write(self.holdings.write_slot(entry, &holdings, changed_references), change);
            }
            Payload::Retract(retract) => return self.files.add_retraction(entry, retract, change),
            Payload::Offer { file_id, .. }
            | Payload::Abandon { file_id }
            | Payload::Share { file_id, .. }
            | Payload::Grant { file_id, .. } => return self.files.add_entry(file_id, entry, change),
        }
        self.membership_version += 1;
        change.is_membership_changed = true;
        true
    }

    pub fn group_id(&self) -> GroupId {
        self.group_id
    }

    /// `None` until the `Genesis` entry arrives.
    pub fn group_name(&self) -> Option<&str> {
        self.group_name.as_deref()
    }

    /// The public half of the root key. `None` until the `Genesis` entry arrives.
    pub fn root_id(&self) -> Option<DeviceId> {
        self.membership.root_id()
    }

    pub fn get_entry(&self, entry_id: EntryId) -> Option<&VerifiedEntry> {
        self.entries.get(&entry_id)
    }

    pub fn contains_entry(&self, entry_id: EntryId) -> bool {
        self.entries.contains_key(&entry_id)
    }

    /// Iterates over the retained entries by ID.
    pub fn iter_entries(&self) -> impl Iterator<Item = &VerifiedEntry> {
        self.entries.values()
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn postponed_count(&self) -> usize {
        self.postponed.len()
    }

    /// Whether the log holds an entry of a later format version, which the index ignores.
    pub fn needs_upgrade(&self) -> bool {
        self.needs_upgrade
    }
}

/// Returns whether the write took effect.
fn record_write(outcome: WriteOutcome, change: &mut LogChange) -> bool {
    let WriteOutcome::Written { replaced } = outcome else { return false };
    change.dropped.extend(replaced);
    true
}
