//! Inserts entries into the log, and propagates each change to the synchronizer, the database and durability.

use std::collections::BTreeSet;

use rand::CryptoRng;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryKind, GroupId, InsertOutcome, LogChange, Payload, VerifiedEntry, verify_entries};

use super::{Action, Replica};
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
    /// Needs no access to the replica, so jobs can run in parallel.
    pub fn run(self, rng: &mut impl CryptoRng) -> VerifiedBatch {
        let entries: Vec<_> = verify_entries(&self.encodings, self.group_id, rng).into_iter().flatten().collect();
        VerifiedBatch { batch_id: self.batch_id, invalid_count: self.encodings.len() - entries.len(), entries }
    }
}

impl Replica {
    pub(super) fn insert_verified_batch(&mut self, batch: VerifiedBatch) {
        for entry in batch.entries {
            if self.core.synchronizer.accept_entry(batch.batch_id, (&entry).into(), self.core.now) {
                self.insert_entry(entry, EntryOrigin::Batch(batch.batch_id));
            }
        }
        self.core.synchronizer.finish_batch(batch.batch_id, batch.invalid_count, self.core.now);
    }

    pub(super) fn insert_external_entries(&mut self, encodings: &[Vec<u8>]) {
        for entry in verify_entries(encodings, self.core.log.group_id(), &mut self.rng).into_iter().flatten() {
            self.insert_entry(entry, EntryOrigin::External);
        }
    }

    /// An entry with `EntryOrigin::Local` must be durable already.
    pub(super) fn insert_entry(&mut self, entry: VerifiedEntry, origin: EntryOrigin) {
        let (entry_id, is_local) = (entry.id(), origin == EntryOrigin::Local);
        let change = match self.core.log.insert(entry) {
            InsertOutcome::Applied(change) => change,
            InsertOutcome::Obsolete if is_local => return self.writer.delete_entry(entry_id),
            _ => return,
        };
        for dropped in &change.dropped {
            self.core.synchronizer.remove_entry(dropped.id());
            self.writer.delete_entry(dropped.id());
        }
        let was_only_device = self.mirrored_devices.len() == 1;
        self.mirror_changed_devices(&change);
        if was_only_device && self.mirrored_devices.len() > 1 && !is_local {
            // This device was ready only for lack of peers, and the admission that it had forgotten shows an old disk.
            self.core.has_reconciled = false;
            self.core.synchronizer.restart_reconciliation();
        }
        for added in &change.added {
            let is_authored_here = is_local && added.id() == entry_id;
            let origin = if is_local && !is_authored_here { EntryOrigin::External } else { origin };
            self.core.synchronizer.insert_entry(added.into(), origin);
            if !is_authored_here {
                self.writer.insert_entry(added.clone());
            }
            if added.author() == self.core.device_id {
                self.registers.record_own_entry(added, is_authored_here, self.core.now);
                if !is_authored_here && added.kind() == EntryKind::Holdings {
                    self.durability.restore_announced_pins(&self.core.log);
                }
            }
        }
        if change.is_validity_changed {
            // A restart must not readmit a removed device, however briefly.
            self.writer.schedule_write(self.core.now);
        }
        self.maintenance.handle_log_change(&change, is_local, &self.core, &mut self.rng);
        self.durability.handle_log_change(&change, self.core.get_context());
        self.notify_change(change.is_membership_changed);
        if change.added.iter().any(|entry| !matches!(entry.kind(), EntryKind::Holdings | EntryKind::DeviceInfo)) {
            self.pending_log_changes.push(change);
        }
    }

    fn mirror_changed_devices(&mut self, change: &LogChange) {
        if change.is_validity_changed {
            return self.mirror_all_devices();
        }
        for entry in
            change.added.iter().filter(|entry| matches!(entry.kind(), EntryKind::Admit | EntryKind::DeviceInfo))
        {
            match entry.decode_payload() {
                Some(Payload::Admit(admit)) => self.mirror_device(admit.request.device_id),
                _ => self.mirror_device(entry.author()),
            }
        }
        // An admission can also authorize admissions that arrived before it.
        if self.mirrored_devices.len() != self.core.log.current_device_count() {
            self.mirror_all_devices();
        }
    }

    pub(super) fn mirror_all_devices(&mut self) {
        let device_ids = self.core.log.iter_current_device_ids().chain(self.mirrored_devices.iter().copied());
        for device_id in device_ids.collect::<BTreeSet<_>>() {
            self.mirror_device(device_id);
        }
    }

    fn mirror_device(&mut self, device_id: DeviceId) {
        let core = &mut self.core;
        if core.log.is_current(device_id) {
            self.mirrored_devices.insert(device_id);
            core.synchronizer.set_device(device_id, core.log.get_device_info(device_id).map(|info| info.site.as_str()));
        } else if self.mirrored_devices.remove(&device_id) && device_id != core.device_id {
            core.synchronizer.remove_device(device_id);
            self.actions.push_back(Action::Disconnect(device_id));
        }
    }
}
