//! The life cycle of a local copy: fetch, verification, damage, grace period and deletion.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId, MAX_FILE_BYTES};
use reelswarm_log::{EntryKind, FileState, Holding, Log, VerifiedEntry};

use super::records::{CopyRecord, Pin, RecordKey, Retention};
use super::verification::{Verification, compute_max_fetch_duration};
use super::{Context, Durability, Nonce, Output, PinId, Refusal};
use crate::error::ReplicaError;

const FETCH_RETRY_DELAY: Duration = Duration::from_secs(10);
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// `Grant` entries that are kept for the recovery of one retracted file. `Share` entries have the same bound again.
const MAX_RETAINED_GRANTS: usize = 32;

#[derive(Default)]
pub(super) struct CopyState {
    /// Changed only through [`Durability::update_record`].
    pub record: CopyRecord,
    pub is_complete: bool,
    /// When the running reread began.
    reread_start_time: Option<Duration>,
    pub lease_count: u32,
    /// The copy was found without a record. The log tells after reconciliation whether it was pinned.
    pub is_unrecorded: bool,
    /// The copy exists only for another device's request, and is deleted if that ends before the copy is complete.
    pub is_provisional: bool,
    /// Until when the fetch continues without a request.
    pub resume_deadline: Duration,
    /// Until when the running fetch counts as a verification: it created the copy and has not been interrupted, so it
    /// hashes every piece. Any other fetch reuses stored pieces without reading them.
    first_fetch_deadline: Option<Duration>,
    verification: Option<Verification>,
    pub is_checking_presence: bool,
    /// A presence check supports only the decisions that are made when its result arrives.
    presence_time: Option<Duration>,
    damage_time: Option<Duration>,
    fetch_retry_time: Duration,
}

impl CopyState {
    pub fn new(record: CopyRecord) -> Self {
        Self { record: CopyRecord { size_bytes: record.size_bytes.min(MAX_FILE_BYTES), ..record }, ..Self::default() }
    }

    pub fn without_record(size_bytes: u64) -> Self {
        Self { is_unrecorded: true, ..Self::new(CopyRecord { size_bytes, ..CopyRecord::default() }) }
    }

    pub fn is_verifying(&self) -> bool {
        self.reread_start_time.is_some()
    }

    pub fn is_pinned(&self) -> bool {
        self.record.pin.is_some()
    }

    /// Returns the ID of the pin if the ciphertext behind it is complete.
    pub fn get_complete_pin_id(&self) -> Option<PinId> {
        self.record.pin.filter(|_| self.is_complete).map(|pin| pin.pin_id)
    }
}

impl Durability {
    /// Applies `update` to the record of `file_id`, if it has one, and schedules the write of a change.
    pub(super) fn update_record(&mut self, file_id: FileId, update: impl FnOnce(&mut CopyRecord)) {
        let Some(copy) = self.copies.get_mut(&file_id) else { return };
        let previous = copy.record.clone();
        update(&mut copy.record);
        if copy.record != previous {
            self.mark_record(RecordKey::Copy(file_id));
            self.mark_file(file_id);
        }
    }

    /// Returns the copy of `file_id`, which is created if necessary and becomes the most recently used one.
    pub(super) fn register_copy(&mut self, file_id: FileId, size_bytes: u64, now: Duration) -> &mut CopyState {
        let uptime = self.get_uptime(now);
        self.mark_record(RecordKey::Copy(file_id));
        self.mark_file(file_id);
        let copy = self.copies.entry(file_id).or_insert_with(|| {
            self.used_bytes += size_bytes;
            let first_fetch_deadline = Some(now + compute_max_fetch_duration(size_bytes));
            CopyState { first_fetch_deadline, ..CopyState::new(CopyRecord { size_bytes, ..CopyRecord::default() }) }
        });
        copy.record.last_use_uptime = uptime;
        copy
    }

    /// Has no effect on a pinned copy, which would otherwise succeed two releasers.
    pub(super) fn create_pin(&mut self, file_id: FileId, takeover: Option<(DeviceId, Nonce)>) {
        let pin = Pin { pin_id: PinId(self.rng.random()), takeover };
        self.update_record(file_id, |record| {
            if record.pin.is_none() {
                record.pin = Some(pin);
                record.is_release_requested = false;
            }
        });
    }

    pub(super) fn set_seeded(&mut self, file_id: FileId, is_seeded: bool) {
        self.update_record(file_id, |record| {
            record.is_seeded = is_seeded;
            record.is_release_requested = !is_seeded;
        });
    }

    pub fn seed_file(&mut self, file_id: FileId, context: Context) -> Result<(), ReplicaError> {
        let file = context.log.get_file(file_id).filter(|file| file.state == FileState::Live);
        let file = file.ok_or(ReplicaError::FileNotLive { file_id, state: context.log.get_file_state(file_id) })?;
        self.allocate_copy(file_id, file.description.size_bytes, 0, context.now)?;
        self.set_seeded(file_id, true);
        Ok(())
    }

    pub fn unseed_file(&mut self, file_id: FileId) {
        self.set_seeded(file_id, false);
    }

    pub fn handle_copy_progress(&mut self, file_id: FileId, completed_bytes: u64, now: Duration) {
        if let Some(previous_bytes) = self.fetches.get_mut(&file_id)
            && completed_bytes > std::mem::replace(previous_bytes, completed_bytes)
        {
            // The fetch outlives its requester as long as other devices supply pieces.
            self.requests.renew_requests(file_id, now);
        }
    }

    pub fn handle_copy_completed(&mut self, file_id: FileId, should_seed: bool, context: Context) {
        let Some(size_bytes) = self.get_size(file_id, context.log) else {
            // Compaction leaves no description of a retracted file.
            self.outputs.push(Output::DeleteCopy(file_id));
            return;
        };
        // A report about an unknown copy may have crossed its deletion, so it does not count as a verification.
        let copy = self.copies.get(&file_id);
        let is_first_fetch = copy.and_then(|copy| copy.first_fetch_deadline).is_some_and(|time| context.now <= time);
        let was_complete = copy.is_some_and(|copy| copy.is_complete);
        let is_repaired_pin = !was_complete && copy.is_some_and(CopyState::is_pinned);
        if should_seed || copy.is_none() {
            self.register_copy(file_id, size_bytes, context.now);
        }
        self.fetches.remove(&file_id);
        if !was_complete {
            self.set_integrity(file_id, true, is_first_fetch.then(|| Verification::new(None, size_bytes, context.now)));
        }
        if is_repaired_pin {
            // The fetch replaced only the pieces that were known to be damaged.
            self.ensure_verified(file_id, None, context.now);
        }
        if should_seed {
            self.set_seeded(file_id, true);
        }
    }

    pub fn handle_copy_verified(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get(&file_id).filter(|copy| copy.is_verifying()) {
            let mut verification = Verification::new(copy.verification, copy.record.size_bytes, now);
            verification.reread_start_time = copy.reread_start_time;
            self.set_integrity(file_id, true, Some(verification));
        }
    }

    pub fn handle_copy_damaged(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_complete) {
            // A failing disk would otherwise alternate between fetch and verification without a pause.
            copy.fetch_retry_time = copy.damage_time.replace(now).map_or(now, |time| time + MIN_REPAIR_INTERVAL);
        }
        self.set_integrity(file_id, false, None);
    }

    pub(super) fn set_integrity(&mut self, file_id: FileId, is_complete: bool, verification: Option<Verification>) {
        if let Some(copy) = self.copies.get_mut(&file_id) {
            self.has_visible_change |= copy.is_complete != is_complete;
            copy.is_complete = is_complete;
            copy.verification = verification;
            (copy.reread_start_time, copy.is_checking_presence) = (None, false);
            (copy.first_fetch_deadline, copy.presence_time) = (None, None);
            copy.is_provisional &= !is_complete;
            self.mark_file(file_id);
        }
    }

    pub fn handle_fetch_failure(&mut self, file_id: FileId, is_out_of_space: bool, now: Duration) {
        if self.fetches.remove(&file_id).is_some() {
            self.copies.entry(file_id).and_modify(|copy| copy.fetch_retry_time = now + FETCH_RETRY_DELAY);
            self.refuse_pin_requests(file_id, if is_out_of_space { Refusal::NoSpace } else { Refusal::FetchFailure });
            self.has_visible_change = true;
            self.mark_file(file_id);
        }
    }

    pub(super) fn get_size(&self, file_id: FileId, log: &Log) -> Option<u64> {
        let stored_size = self.copies.get(&file_id).map(|copy| copy.record.size_bytes);
        stored_size.or_else(|| Some(log.get_file(file_id)?.description.size_bytes))
    }

    /// Returns whether the copy was verified recently and is in the store now. If not, starts the missing check.
    /// With `min_reread_time`, only a reread that began at or after that time counts.
    pub(super) fn ensure_verified(
        &mut self,
        file_id: FileId,
        min_reread_time: Option<Duration>,
        now: Duration,
    ) -> bool {
        let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_complete) else { return false };
        let verification = copy.verification.filter(|verification| verification.is_valid(now));
        if verification.is_some_and(|verification| verification.reread_start_time >= min_reread_time) {
            let is_present = copy.presence_time == Some(now);
            if !is_present && !std::mem::replace(&mut copy.is_checking_presence, true) {
                self.outputs.push(Output::CheckCopyPresence(file_id));
            }
            return is_present;
        }
        if let Some(time) = verification.and_then(Verification::get_next_reread_time).filter(|&time| now < time) {
            self.timers.schedule_timer(file_id, time);
        } else if copy.reread_start_time.is_none() {
            copy.reread_start_time = Some(now);
            self.outputs.push(Output::VerifyCopy(file_id));
        }
        false
    }

    pub fn handle_copy_present(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_checking_presence) {
            (copy.is_checking_presence, copy.presence_time) = (false, Some(now));
            self.mark_file(file_id);
        }
    }

    pub fn handle_copy_modified(&mut self, file_id: FileId) {
        self.copies.entry(file_id).and_modify(|copy| (copy.is_checking_presence, copy.verification) = (false, None));
        self.mark_file(file_id);
    }

    pub(super) fn extend_verification(&mut self, file_id: FileId, now: Duration) {
        if let Some(CopyState { verification: Some(verification), record, .. }) = self.copies.get_mut(&file_id) {
            verification.extend_validity(record.size_bytes, now);
        }
    }

    /// Moves an entry that a retraction compacted into the record of the pinned copy, in the same transaction.
    pub(super) fn retain_dropped_entry(&mut self, entry: &VerifiedEntry, context: Context) {
        let max_entry_count = match entry.kind() {
            EntryKind::Grant => MAX_RETAINED_GRANTS,
            EntryKind::Share => 2 * MAX_RETAINED_GRANTS,
            _ => return,
        };
        let Some(file_id) = entry.file_id() else { return };
        self.apply_file_state(file_id, context.log.get_file_state(file_id), context);
        self.update_record(file_id, |record| {
            if let Some(retention) =
                record.retention.as_mut().filter(|retention| retention.entries.len() < max_entry_count)
            {
                retention.entries.push(entry.as_bytes().to_vec().into());
            }
        });
    }

    /// Adopts the pins of a `Holdings` entry that this device signed and has forgotten. The peer of the first
    /// reconciliation may have lacked it, and publishing over it would end those pins without a handover.
    pub fn restore_announced_pins(&mut self, log: &Log) {
        let copies = self.copies.iter().filter(|&(&file_id, copy)| {
            copy.is_complete && !copy.is_pinned() && log.get_holding(self.device_id, file_id).is_pinned
        });
        let copies: Vec<_> = copies.map(|(&file_id, copy)| (file_id, copy.record.is_release_requested)).collect();
        for (file_id, is_release_requested) in copies {
            self.create_pin(file_id, None);
            self.update_record(file_id, |record| record.is_release_requested = is_release_requested);
        }
    }

    /// Starts, ends or cancels the grace period, and restores the record of an unrecorded copy.
    pub(super) fn apply_file_state(&mut self, file_id: FileId, state: FileState, context: Context) {
        let Some(copy) = self.copies.get_mut(&file_id) else { return };
        // The only device of its log has reconciled with nobody, so a file that it does not know may still be live.
        let is_log_recent = context.has_reconciled && (context.log.current_device_count() > 1 || state.is_listed());
        if (is_log_recent || state == FileState::Retracted) && std::mem::take(&mut copy.is_unrecorded) {
            let holding = context.log.get_holding(self.device_id, file_id);
            // Before reconciliation the log may lack the pin, so a complete copy gets the grace period.
            let is_pinned = holding.is_pinned || (!context.has_reconciled && copy.is_complete);
            self.update_record(file_id, |record| record.is_seeded |= holding.is_seeded && !record.is_release_requested);
            if is_pinned {
                self.create_pin(file_id, None);
            }
        }
        if state != FileState::Retracted {
            // The removal of a sibling device can void its retraction.
            self.update_record(file_id, |record| record.retention = None);
            return;
        }
        let (record, uptime) = (&self.copies[&file_id].record, self.get_uptime(context.now));
        if record.pin.is_none() {
            return;
        }
        let Some(retention) = &record.retention else {
            let retention = Retention { start_uptime: uptime, entries: Vec::new() };
            self.update_record(file_id, |record| record.retention = Some(retention));
            self.mark_record(RecordKey::Device);
            return;
        };
        match self.get_remaining_grace_period(retention, context.now) {
            Duration::ZERO => self.update_record(file_id, |record| (record.pin, record.retention) = (None, None)),
            remaining => self.timers.schedule_timer(file_id, context.now.saturating_add(remaining)),
        }
    }

    pub(super) fn get_remaining_grace_period(&self, retention: &Retention, now: Duration) -> Duration {
        self.settings.grace_period.saturating_sub(self.get_uptime(now).saturating_sub(retention.start_uptime))
    }

    /// Runs a fetch exactly while an incomplete copy is seeded, pinned or requested.
    pub(super) fn update_fetch(&mut self, file_id: FileId, state: FileState, now: Duration) {
        let Some(copy) = self.copies.get(&file_id) else { return };
        let may_resume = now < copy.resume_deadline;
        if may_resume {
            self.timers.schedule_timer(file_id, copy.resume_deadline);
        }
        let is_needed = !copy.is_complete
            && matches!(state, FileState::Offered | FileState::Live)
            && (copy.record.is_seeded || copy.is_pinned() || may_resume || self.requests.has_accepted_request(file_id));
        if !is_needed {
            if self.fetches.remove(&file_id).is_some() {
                self.outputs.push(Output::CancelFetch(file_id));
            }
        } else if now < copy.fetch_retry_time {
            self.timers.schedule_timer(file_id, copy.fetch_retry_time);
        } else {
            self.fetches.entry(file_id).or_insert_with(|| {
                self.outputs.push(Output::FetchCopy(file_id));
                0
            });
        }
        if let Some(copy) = self.copies.get_mut(&file_id)
            && copy.lease_count == 0
            && !self.fetches.contains_key(&file_id)
        {
            copy.first_fetch_deadline = None;
        }
    }

    pub(super) fn is_evictable(&self, file_id: FileId, copy: &CopyState) -> bool {
        !(copy.is_pinned()
            || copy.is_unrecorded
            || copy.is_verifying()
            || copy.lease_count > 0
            || self.fetches.contains_key(&file_id)
            || self.requests.has_accepted_request(file_id))
    }

    pub(super) fn delete_obsolete_copy(&mut self, file_id: FileId, state: FileState) {
        let Some(copy) = self.copies.get(&file_id) else { return };
        // A complete copy of an abandoned offer matched a `Share` that this log has yet to receive.
        let is_obsolete = state == FileState::Retracted
            || (state == FileState::Abandoned && !copy.is_complete)
            || (copy.is_provisional && !copy.record.is_seeded);
        if is_obsolete && self.is_evictable(file_id, copy) {
            self.delete_copy(file_id);
        }
    }

    /// Returns the size of the copy. Deletion does not wait for a write, so it works on a full disk: if a crash
    /// restores the record, the next start finds the copy incomplete and announces nothing.
    pub(super) fn delete_copy(&mut self, file_id: FileId) -> u64 {
        let copy = self.copies.remove(&file_id).expect("callers delete only stored copies");
        assert!(!copy.is_pinned(), "copy of {file_id} is deleted while it is pinned");
        self.used_bytes -= copy.record.size_bytes;
        if copy.is_complete {
            self.free_bytes = self.free_bytes.saturating_add(copy.record.size_bytes);
        }
        self.mark_record(RecordKey::Copy(file_id));
        self.mark_file(file_id);
        self.outputs.push(Output::DeleteCopy(file_id));
        copy.record.size_bytes
    }

    /// Returns what this device should announce for `file_id`.
    pub fn get_holding(&self, file_id: FileId, log: &Log) -> Holding {
        self.derive_holding(file_id, log.get_file_state(file_id))
    }

    pub fn list_holdings(&self, log: &Log) -> Vec<(FileId, Holding)> {
        let holdings = self.copies.keys().map(|&file_id| (file_id, self.get_holding(file_id, log)));
        holdings.filter(|(_, holding)| holding.is_held()).collect()
    }

    pub(super) fn derive_holding(&self, file_id: FileId, state: FileState) -> Holding {
        let copy = self.copies.get(&file_id).filter(|copy| copy.is_complete && state != FileState::Retracted);
        copy.map(|copy| Holding { is_seeded: copy.record.is_seeded, is_pinned: copy.is_pinned() }).unwrap_or_default()
    }
}
