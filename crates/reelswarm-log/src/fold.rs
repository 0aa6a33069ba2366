//! The entry set, with its incremental fold and online compaction.
//!
//! Invariants: the index and the set of retained entries are both functions of the entries inserted so far. Arrival
//! order and duplicates do not affect them, and the index equals that of a log that never compacts.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::OnceLock;

use reelswarm_crypto::{DeviceId, FileId};

use crate::adoptions::AdoptionTable;
use crate::device_info::DeviceInfo;
use crate::epochs::EpochGraph;
use crate::files::FileTable;
use crate::finalization::Finalizations;
use crate::holdings::HoldingsTable;
use crate::invitations::InviteTable;
use crate::losses::LossTable;
use crate::membership::Membership;
use crate::payload::{Payload, RemovalTarget, Role};
use crate::postponed::{Delivery, PostponedPool};
use crate::projects::{ProjectTable, Projects};
use crate::register::{Register, WriteOutcome, write_register};
use crate::shards::ShardCache;
use crate::sites::SiteTable;
use crate::usage::{Account, Charge, UsageTable};
use crate::withholding::WithholdingTable;
use crate::{EntryId, EntryKind, FileChange, FileRef, GroupId, MachineId, MemberId, VerifiedEntry};

#[derive(Clone, Debug)]
pub enum InsertOutcome {
    Applied(LogChange),
    /// The entry is already retained.
    Duplicate,
    /// A retained entry supersedes it.
    Obsolete,
    /// Its author has no known admission. It waits in a bounded pool and appears in the `added` list of the insertion
    /// that releases it. It must not be persisted or forwarded before then.
    Postponed,
    /// The filter of [`Log::insert_filtered`] refused it.
    Refused,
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
    /// The retractions of files whose IDs the log knows. Each is reported once, when both it and its file have arrived.
    pub retractions: Vec<FileChange>,
    /// Devices that became current, ceased to be current or published a `DeviceInfo` or `Machine`.
    pub changed_devices: Vec<DeviceId>,
    /// Whether devices, their `DeviceInfo`, the projects or the key epochs may have changed.
    pub is_membership_changed: bool,
    /// Whether entries may have been voided or restored. If so, files outside `changed_files` may have changed too.
    pub is_validity_changed: bool,
    /// With `is_validity_changed`, the only devices whose files and holdings can have changed, if those are known. Sorted.
    pub revalidated_devices: Option<Vec<DeviceId>>,
}

/// The entries of one group and the index folded from them.
#[derive(Clone)]
pub struct Log {
    group_id: GroupId,
    group_name: Option<String>,
    pub(crate) entries: HashSet<VerifiedEntry>,
    postponed: PostponedPool,
    needs_upgrade: bool,
    pub(crate) membership: Membership,
    pub(crate) epochs: EpochGraph,
    /// The number of membership, `Finalize` and `Project` entries, which identifies the inputs of a key cover.
    pub(crate) membership_version: u64,
    device_version: u64,
    key_version: u64,
    pub(crate) files: FileTable,
    pub(crate) holdings: HoldingsTable,
    pub(crate) device_infos: BTreeMap<DeviceId, Register<DeviceInfo>>,
    pub(crate) machine_ids: BTreeMap<DeviceId, Register<MachineId>>,
    /// The highest version and seconds. The entries are never compacted, because earlier releases keep them all (I15).
    pub(crate) grace_periods: BTreeMap<DeviceId, (u64, u64)>,
    /// The highest version and name. These entries are never compacted either.
    pub(crate) device_names: BTreeMap<DeviceId, (u64, String)>,
    pub(crate) finalizations: Finalizations,
    pub(crate) invites: InviteTable,
    pub(crate) withholdings: WithholdingTable,
    pub(crate) losses: LossTable,
    pub(crate) adoptions: AdoptionTable,
    pub(crate) site_changes: SiteTable,
    pub(crate) project_changes: ProjectTable,
    pub(crate) projects: OnceLock<Projects>,
    /// Cached, because each share needs it and computing it visits every device.
    pub(crate) withheld_members: OnceLock<BTreeSet<MemberId>>,
    pub(crate) usage: UsageTable,
    pub(crate) shards: ShardCache,
}

impl Log {
    pub fn new(group_id: GroupId) -> Self {
        Self {
            group_id,
            group_name: None,
            entries: HashSet::new(),
            postponed: PostponedPool::default(),
            needs_upgrade: false,
            membership: Membership::default(),
            epochs: EpochGraph::default(),
            membership_version: 0,
            device_version: 0,
            key_version: 0,
            files: FileTable::default(),
            holdings: HoldingsTable::default(),
            device_infos: BTreeMap::new(),
            machine_ids: BTreeMap::new(),
            grace_periods: BTreeMap::new(),
            device_names: BTreeMap::new(),
            finalizations: Finalizations::default(),
            invites: InviteTable::default(),
            withholdings: WithholdingTable::default(),
            losses: LossTable::default(),
            adoptions: AdoptionTable::default(),
            site_changes: SiteTable::default(),
            project_changes: ProjectTable::default(),
            projects: OnceLock::new(),
            withheld_members: OnceLock::new(),
            usage: UsageTable::default(),
            shards: ShardCache::default(),
        }
    }

    /// Folds `entries`, given in any order. Unlike repeated `insert` calls, it revalidates membership once and never
    /// discards an entry that precedes its author's admission.
    pub fn load(group_id: GroupId, entries: impl IntoIterator<Item = VerifiedEntry>) -> Self {
        let mut log = Self::new(group_id);
        let (membership_entries, mut other_entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.kind().is_membership() || entry.kind() == EntryKind::Finalize);
        log.entries.reserve(membership_entries.len() + other_entries.len());
        let fold_entry = |log: &mut Self, entry| _ = log.fold_entry((entry, None), |_, _| true, &mut Vec::new());
        membership_entries.into_iter().for_each(|entry| fold_entry(&mut log, entry));
        log.membership.revalidate_entries();
        log.update_devices(&mut LogChange::default());
        // The holdings precede the files, whose tables then do not add to the peak memory of the inversion.
        log.holdings.defer_inversion();
        let holdings_entries = other_entries.extract_if(.., |entry| entry.kind() == EntryKind::Holdings);
        holdings_entries.for_each(|entry| fold_entry(&mut log, entry));
        log.holdings.invert_slots();
        other_entries.into_iter().for_each(|entry| fold_entry(&mut log, entry));
        log.postponed.enforce_limits();
        log
    }

    pub fn insert(&mut self, entry: VerifiedEntry) -> InsertOutcome {
        self.insert_filtered(entry, None, |_, _| true)
    }

    /// Inserts an `entry` that `peer` delivered. It and each postponed entry that it releases are discarded unless
    /// they are free or pass `is_accepted`.
    pub fn insert_filtered(
        &mut self,
        entry: VerifiedEntry,
        peer: Option<DeviceId>,
        is_accepted: impl FnMut(&VerifiedEntry, Charge) -> bool,
    ) -> InsertOutcome {
        let mut changed_references = Vec::new();
        let mut outcome = self.fold_entry((entry, peer), is_accepted, &mut changed_references);
        self.postponed.enforce_limits();
        if let InsertOutcome::Applied(change) = &mut outcome {
            let is_revalidated = self.membership.revalidate_entries();
            change.is_validity_changed |= is_revalidated;
            change.revalidated_devices = if is_revalidated { None } else { self.list_revalidated_devices(change) };
            self.update_devices(change);
            let may_change_sites =
                change.is_validity_changed || change.added.iter().any(|entry| entry.kind() == EntryKind::Site);
            self.device_version += u64::from(may_change_sites || !change.changed_devices.is_empty());
            let has_grant =
                change.added.iter().any(|entry| matches!(entry.kind(), EntryKind::Grant | EntryKind::Preserve));
            self.key_version += u64::from(has_grant || change.is_membership_changed);
            if change.is_validity_changed {
                self.projects.take();
                self.files.invalidate_all_devices();
                match &change.revalidated_devices {
                    Some(device_ids) => (device_ids.iter())
                        .flat_map(|device_id| self.files.list_device_files(*device_id))
                        .for_each(|file_id| self.shards.invalidate_file(file_id)),
                    None => self.shards = ShardCache::default(),
                }
            }
            change.changed_files.iter().for_each(|file_id| self.shards.invalidate_file(*file_id));
            let held_files = changed_references.into_iter().flat_map(|file_ref| self.files.resolve_reference(file_ref));
            change.changed_files.extend(held_files);
            change.changed_files.sort_unstable();
            change.changed_files.dedup();
        }
        outcome
    }

    /// A removal that needs no revalidation concerns only the entries of its target, which speak for no other member.
    fn list_revalidated_devices(&self, change: &LogChange) -> Option<Vec<DeviceId>> {
        let [entry] = change.added.as_slice() else { return None };
        let Payload::Remove(remove) = change.is_validity_changed.then(|| entry.decode_payload())?? else { return None };
        let covered_id = match remove.target {
            RemovalTarget::Device(device_id) => device_id,
            RemovalTarget::Member(member_id) => member_id.founder(),
        };
        let device_ids = self.membership.iter_devices().map(|(admission, _)| admission.device_id);
        Some(device_ids.filter(|device_id| self.membership.have_common_member(*device_id, covered_id)).collect())
    }

    fn fold_entry(
        &mut self,
        (entry, peer): Delivery,
        mut is_accepted: impl FnMut(&VerifiedEntry, Charge) -> bool,
        changed_references: &mut Vec<FileRef>,
    ) -> InsertOutcome {
        if entry.group_id() != self.group_id {
            return InsertOutcome::OtherGroup;
        }
        if self.contains_entry(entry.id()) {
            return InsertOutcome::Duplicate;
        }
        if entry.kind() != EntryKind::Genesis && !self.membership.is_known(entry.author()) {
            self.postponed.add_entry(entry, peer);
            return InsertOutcome::Postponed;
        }

        let mut change = LogChange::default();
        let mut worklist = vec![(entry, peer)];
        while let Some((entry, peer)) = worklist.pop() {
            if self.usage.compute_charge(&entry, peer).is_some_and(|charge| !is_accepted(&entry, charge)) {
                if change.added.is_empty() {
                    return InsertOutcome::Refused;
                }
            } else if self.apply_entry(&entry, &mut change, changed_references, &mut worklist) {
                self.usage.add_entry(&entry);
                change.added.push(entry);
            }
        }
        self.apply_finalized_retractions(&mut change);
        change.dropped.iter().for_each(|entry| self.usage.remove_entry(entry));
        // One released entry can supersede another. The caller never saw that one, so it goes in neither list.
        let mut transient_ids = Vec::new();
        change.dropped.retain(|entry| {
            let was_retained = self.entries.remove(entry);
            transient_ids.extend((!was_retained).then(|| entry.id()));
            was_retained
        });
        transient_ids.sort_unstable();
        change.added.retain(|entry| transient_ids.binary_search(&entry.id()).is_err());
        self.entries.extend(change.added.iter().cloned());
        if change.added.is_empty() { InsertOutcome::Obsolete } else { InsertOutcome::Applied(change) }
    }

    /// Updates the tables with an entry of a known author, and appends the entries that it releases to `worklist`.
    /// Returns `false` if the entry is obsolete.
    fn apply_entry(
        &mut self,
        entry: &VerifiedEntry,
        change: &mut LogChange,
        changed_references: &mut Vec<FileRef>,
        worklist: &mut Vec<Delivery>,
    ) -> bool {
        let Some(payload) = entry.decode_payload() else {
            self.needs_upgrade = true;
            return true;
        };
        change.retractions.extend(self.list_arriving_retractions(entry, &payload));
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
                for device_id in self.membership.add_admission(entry.clone(), creator, &admit.request) {
                    worklist.extend(self.postponed.take_entries(device_id));
                }
            }
            Payload::Remove(_)
            | Payload::ConfirmRetractions { .. }
            | Payload::Reject { .. }
            | Payload::Revoke(_)
            | Payload::RevokeRetractions { .. } => change.is_validity_changed |= self.membership.add_decision(entry),
            Payload::Rekey(epoch) => self.epochs.add_epoch(entry, entry.author(), &epoch),
            Payload::Invite(invite) => return record_write(self.invites.write_invite(entry, invite), change),
            Payload::DeviceInfo { version, info } => {
                let register = Register { version, entry: entry.clone(), value: info };
                change.is_membership_changed = true;
                change.changed_devices.push(entry.author());
                return record_write(write_register(&mut self.device_infos, entry.author(), register), change);
            }
            Payload::Machine { version, machine_id } => {
                let register = Register { version, entry: entry.clone(), value: machine_id };
                change.is_membership_changed = true;
                change.changed_devices.push(entry.author());
                return record_write(write_register(&mut self.machine_ids, entry.author(), register), change);
            }
            Payload::Finalize(_) if self.root_id() != Some(entry.author()) => return true,
            Payload::Finalize(finalize) => self.add_finalization(entry, finalize, change),
            Payload::Holdings(_) if self.is_finalized(entry.author()) => return false,
            Payload::Holdings(holdings) => {
                let is_indexed = self.is_current(entry.author());
                return record_write(
                    self.holdings.write_slot(entry, &holdings, is_indexed, changed_references),
                    change,
                );
            }
            Payload::Retract(retract) => return self.files.add_retraction(entry, retract, &self.membership, change),
            Payload::PersistentRetract(retract) => {
                self.files.add_persistent_retraction(entry, retract, &self.membership, change);
                return true;
            }
            Payload::Withhold(withhold) => {
                self.withholdings.entry(entry.author()).or_default().push((entry.clone(), withhold));
                return true;
            }
            Payload::Loss { file_id, version, is_lost } => {
                self.add_loss(entry, file_id, (version, is_lost));
                return true;
            }
            Payload::Unwatch { .. } => return true,
            Payload::GracePeriod { version, seconds } => {
                let value = self.grace_periods.entry(entry.author()).or_default();
                *value = (version, seconds).max(*value);
                return true;
            }
            Payload::DeviceName { version, name } => {
                let value = self.device_names.entry(entry.author()).or_default();
                *value = (version, name).max(std::mem::take(value));
                return true;
            }
            Payload::Site(site_change) => {
                self.site_changes.entry(entry.author()).or_default().push((entry.clone(), site_change));
                return true;
            }
            Payload::Project(project_change) => {
                self.project_changes.entry(entry.author()).or_default().push((entry.clone(), project_change));
                self.projects.take();
            }
            Payload::Preserve(encoding) => {
                let preserved = VerifiedEntry::from_trusted_bytes(&encoding).expect("`decode_payload` has verified it");
                if let Some(Payload::Share { file_id, wraps, .. }) = preserved.decode_payload() {
                    self.index_adoption(file_id, &wraps);
                }
                self.files.preserve_entry(preserved, entry.author(), change);
                return true;
            }
            Payload::Offer { file_id, wraps, .. } | Payload::Share { file_id, wraps, .. } => {
                self.index_adoption(file_id, &wraps);
                return self.files.add_entry(file_id, entry, change);
            }
            Payload::Abandon { file_id } | Payload::Grant { file_id, .. } => {
                return self.files.add_entry(file_id, entry, change);
            }
        }
        self.membership_version += 1;
        change.is_membership_changed = true;
        self.update_devices(change);
        true
    }

    /// Propagates the changes of membership to the tables that depend on it.
    fn update_devices(&mut self, change: &mut LogChange) {
        for device_id in self.membership.take_updated_devices() {
            self.withheld_members.take();
            self.files.invalidate_device(device_id);
            let admission = self.membership.iter_admissions(device_id).next().expect("an updated device is known");
            let account = Account { member_id: admission.member_id, is_current: self.is_current(device_id) };
            if self.usage.assign_device(device_id, account, admission.role == Role::Admin) != account.is_current {
                self.holdings.set_indexed(device_id, account.is_current);
                change.changed_devices.push(device_id);
            }
        }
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
        self.entries.get(entry_id.as_bytes())
    }

    pub fn contains_entry(&self, entry_id: EntryId) -> bool {
        self.entries.contains(entry_id.as_bytes())
    }

    /// Sorts the retained entries by ID, and iterates over them.
    pub fn iter_entries(&self) -> impl Iterator<Item = &VerifiedEntry> {
        // The leading bytes decide nearly every comparison without a cache miss.
        let get_leading_bytes =
            |entry: &VerifiedEntry| entry.id().as_bytes().first_chunk().copied().map(u32::from_be_bytes);
        let mut entries: Vec<_> = self.entries.iter().map(|entry| (get_leading_bytes(entry), entry)).collect();
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0).then_with(|| left.1.id().cmp(&right.1.id())));
        entries.into_iter().map(|(_, entry)| entry)
    }

    /// Increases with each insertion that has [`LogChange::changed_devices`] or may change [`Self::compute_sites`].
    pub fn device_version(&self) -> u64 {
        self.device_version
    }

    /// Increases with each insertion that may give a device the key of an earlier `Offer` or `Share`.
    pub fn key_version(&self) -> u64 {
        self.key_version
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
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
