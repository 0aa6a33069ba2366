//! Inserts entries into the log, and propagates each change to the synchronizer, the database and durability.

use rand::CryptoRng;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryKind, FIRST_MACHINE_VERSION, GroupId, InsertOutcome, Payload, VerifiedEntry, verify_entries};

use super::{Action, Core, Replica};
use crate::sync::{BatchId, EntryOrigin};

/// Received entries whose signatures are unchecked.
#[derive(Clone, Debug)]
pub struct VerificationJob {
    pub(super) batch_id: BatchId,
    pub(super) group_id: GroupId,
    pub(super) encodings: Vec<Vec<u8>>,
}

/// The result of [`VerificationJob::run`].
#[derive(Clone, Debug)]
pub struct VerifiedBatch {
    batch_id: BatchId,
    entries: Vec<VerifiedEntry>,
    invalid_count: usize,
}

impl VerificationJob {
    pub fn entry_count(&self) -> usize {
        self.encodings.len()
    }

    /// Needs no access to the replica, so jobs can run in parallel.
    pub fn run(self, rng: &mut impl CryptoRng) -> VerifiedBatch {
        self.run_with(|encodings, group_id| verify_entries(encodings, group_id, rng).into_iter().flatten().collect())
    }

    /// `verify` returns the valid ones of the encodings, in order. A driver of many replicas can cache its results.
    pub fn run_with(self, verify: impl FnOnce(&[Vec<u8>], GroupId) -> Vec<VerifiedEntry>) -> VerifiedBatch {
        let entries = verify(&self.encodings, self.group_id);
        VerifiedBatch { batch_id: self.batch_id, invalid_count: self.encodings.len() - entries.len(), entries }
    }
}

/// Whether only a device that has reconciled signs `entry`, and no list of contacts has it.
pub(super) fn is_history(entry: &VerifiedEntry) -> bool {
    matches!(entry.kind(), EntryKind::Machine | EntryKind::Holdings)
}

impl Replica {
    pub(super) fn insert_verified_batch(&mut self, batch: VerifiedBatch) {
        for entry in &batch.entries {
            // The allocator keeps a heap for each thread. A copy on this one reuses the memory of compacted entries.
            self.insert_entry(entry.reallocate(), EntryOrigin::Batch(batch.batch_id));
        }
        let valid_ids: Vec<_> = batch.entries.iter().map(VerifiedEntry::id).collect();
        self.core.synchronizer.finish_batch(batch.batch_id, &valid_ids, batch.invalid_count, self.core.sync_time);
    }

    pub(super) fn insert_external_entries(&mut self, encodings: &[Vec<u8>]) {
        for entry in verify_entries(encodings, self.core.log.group_id(), &mut self.rng).into_iter().flatten() {
            self.insert_entry(entry, EntryOrigin::External);
        }
    }

    /// An entry with `EntryOrigin::Local` must be durable already.
    pub(super) fn insert_entry(&mut self, entry: VerifiedEntry, origin: EntryOrigin) {
        let (entry_id, is_local) = (entry.id(), origin == EntryOrigin::Local);
        let is_holdings = entry.kind() == EntryKind::Holdings;
        let was_current = self.core.log.is_current(self.core.device_id);
        let Core { log, synchronizer, sync_time, .. } = &mut self.core;
        let was_only_device = log.current_device_count() == 1;
        let peer = if let EntryOrigin::Batch(batch_id) = origin { synchronizer.get_batch_peer(batch_id) } else { None };
        let is_accepted = |entry: &VerifiedEntry, charge| {
            (is_local && entry.id() == entry_id) || synchronizer.accept_charge(charge, *sync_time)
        };
        let change = match log.insert_filtered(entry, peer, is_accepted) {
            InsertOutcome::Applied(change) => change,
            InsertOutcome::Obsolete if is_local => return self.writer.delete_entry(entry_id),
            InsertOutcome::Obsolete if is_holdings => return synchronizer.record_superseded_entry(entry_id),
            _ => return,
        };
        for dropped in &change.dropped {
            self.core.synchronizer.remove_entry(dropped.id());
            self.writer.delete_entry(dropped.id());
            // A register's version never decreases. Other entries can be needed again, as when a retraction is undone.
            if is_holdings && dropped.kind() == EntryKind::Holdings {
                self.core.synchronizer.record_superseded_entry(dropped.id());
            }
        }
        change.changed_devices.iter().for_each(|&device_id| self.mirror_device(device_id));
        if !was_current && self.core.log.is_current(self.core.device_id) {
            // A suspended device could not sign the changes of its registers.
            self.registers.schedule_full_publication(self.core.now);
        }
        if was_only_device && self.core.log.current_device_count() > 1 && !is_local {
            // This device was ready only for lack of peers, and the admission that it had forgotten shows an old disk.
            self.core.has_reconciled = false;
            self.core.synchronizer.restart_reconciliation();
            self.record_copied_database();
        }
        let has_successor = change.dropped.iter().any(|entry| entry.kind() == EntryKind::Retract);
        for added in &change.added {
            if has_successor && added.kind() == EntryKind::Retract {
                self.core.synchronizer.record_successor(added.id());
            }
            let is_authored_here = is_local && added.id() == entry_id;
            let origin = if is_local && !is_authored_here { EntryOrigin::External } else { origin };
            self.core.synchronizer.insert_entry(added.into(), origin);
            if is_history(added) {
                self.core.synchronizer.record_history();
            }
            if is_authored_here && is_first_machine(added) {
                self.core.synchronizer.record_first_publication();
            }
            if !is_authored_here {
                self.writer.insert_entry(added.clone());
            }
            if added.author() == self.core.device_id {
                self.registers.record_own_entry(added, is_authored_here, self.core.now);
                if !is_authored_here && added.kind() == EntryKind::Holdings {
                    self.durability.copies.restore_announced_pins(&self.core.log);
                }
            }
        }
        if change.is_validity_changed {
            // A device that was admitted twice may belong to another member now.
            self.unplanned_devices.extend(self.core.log.iter_current_device_ids());
            // A restart must not readmit a removed device, however briefly.
            self.writer.schedule_write(self.core.now);
        }
        self.maintenance.handle_log_change(&change, is_local, &self.core, &mut self.rng);
        self.durability.handle_log_change(&change, self.core.get_context());
        self.is_notification_pending = true;
        if change.added.iter().any(|entry| !matches!(entry.kind(), EntryKind::Holdings | EntryKind::DeviceInfo)) {
            self.pending_log_changes.push(change);
        }
    }

    pub(super) fn mirror_all_devices(&mut self) {
        for device_id in self.core.log.iter_current_device_ids().collect::<Vec<_>>() {
            self.mirror_device(device_id);
        }
    }

    fn mirror_device(&mut self, device_id: DeviceId) {
        self.unplanned_devices.insert(device_id);
        self.changed_devices.insert(device_id);
        let core = &mut self.core;
        if core.log.is_current(device_id) {
            let info = core.log.get_device_info(device_id);
            core.synchronizer.set_device(device_id, info.map(|info| info.site.as_str()));
            core.synchronizer.set_access(device_id, info.map(|info| info.access).unwrap_or_default());
            core.synchronizer.set_storage_role(device_id, info.is_some_and(|info| info.is_storage));
            if core.log.get_machine_id(device_id).is_some() {
                core.synchronizer.record_established_device(device_id);
            }
        } else if device_id != core.device_id {
            core.synchronizer.remove_device(device_id);
            self.actions.push_back(Action::Disconnect(device_id));
        }
    }
}

/// A later version shows that the device has run before, on another machine or with an earlier release.
fn is_first_machine(entry: &VerifiedEntry) -> bool {
    entry.kind() == EntryKind::Machine
        && matches!(entry.decode_payload(), Some(Payload::Machine { version: FIRST_MACHINE_VERSION, .. }))
}
