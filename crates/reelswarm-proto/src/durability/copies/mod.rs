//! The one record of each local copy, through its life cycle: fetch, verification, damage, grace period and deletion.

mod eviction;
mod ledger;
mod outputs;
mod pending_frees;
mod recoverable;
mod state;
mod totals;
mod verification;
mod verification_queue;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{EntryKind, FileState, Holding, Log, VerifiedEntry};

use self::ledger::SpaceLedger;
pub use self::ledger::{SpaceLease, SpacePurpose, VolumeSpace};
pub use self::recoverable::RetainedFile;
pub(super) use self::state::CopyState;
pub use self::state::OutputState;
pub(crate) use self::state::{CopyRecord, SeedIntent};
use self::state::{Pin, RecordedVerification, Retention};
use self::totals::CopyTotals;
pub(crate) use self::verification::Requirement;
use self::verification::Verification;
use self::verification_queue::{ReadPriority, VerificationQueue};
use super::timers::{TimerSet, UptimeClock};
use super::{Context, Nonce, Output, PinId, Settings, StoreUsage, StoredState, is_replicated};
use crate::error::ReplicaError;

const FETCH_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Separates the attempts to find room for a copy that the store has lost.
const ALLOCATION_RETRY_DELAY: Duration = Duration::from_mins(1);
/// How often a copy that has outlasted its grace period checks whether the adoption of its file is still pending.
const ADOPTION_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(2);
/// No lack of space ends a grace period this soon, because a volume may be full for only a moment.
const MIN_RETENTION: Duration = Duration::from_hours(1);
/// The `Grant` entries that are kept for the recovery of one retracted file: thousands of an ordinary size. `Share` entries
/// have the same bound again.
const MAX_RETAINED_GRANT_BYTES: usize = 3_500_000;

pub(crate) struct CopyTable {
    device_id: DeviceId,
    grace_period: Duration,
    clock: UptimeClock,
    rng: StdRng,
    copies: BTreeMap<FileId, CopyState>,
    /// The copies that have an outstanding [`Output::FetchCopy`].
    fetch_count: usize,
    /// Updated when a copy is marked, and again when it is evaluated.
    totals: CopyTotals,
    ledger: SpaceLedger,
    verification_queue: VerificationQueue,
    needs_limit_check: bool,
    /// The pins that exceeded the ledger's limit at the last check. It is never stored.
    excess_pins: BTreeSet<FileId>,
    /// Those of `excess_pins` whose release has failed or waits for a repair.
    blocked_pins: BTreeSet<FileId>,
    /// The copies that peers are downloading.
    served_ids: BTreeSet<FileId>,
    /// The cached copies of files whose pinned holders are all silent, although not absent yet.
    unconfirmed_ids: BTreeSet<FileId>,
    /// The log may have `Holdings` entries of this device that are newer than the records.
    pub(super) has_unchecked_announcements: bool,

    outputs: Vec<Output>,
    dirty_files: BTreeSet<FileId>,
    marked_files: BTreeSet<FileId>,
    timers: TimerSet<FileId>,
    has_visible_change: bool,
}

impl CopyTable {
    pub(super) fn new(
        device_id: DeviceId,
        settings: &Settings,
        records: Vec<(FileId, CopyRecord)>,
        stored: &StoredState,
        clock: UptimeClock,
        rng: StdRng,
    ) -> Self {
        let mut copies: BTreeMap<_, _> = records.into_iter().map(|(id, record)| (id, CopyState::new(record))).collect();
        copies.values_mut().for_each(|copy| copy.is_unallocated = copy.is_sealed());
        // Only the piece store decides whether a copy is complete, since it may be older or newer than the records.
        for info in &stored.copies {
            let create_copy = || CopyState { is_unrecorded: true, ..CopyState::with_size(info.size_bytes) };
            let copy = copies.entry(info.file_id).or_insert_with(create_copy);
            // The record is older than this ciphertext.
            copy.is_unrecorded |= info.is_committed && copy.record.is_output_only;
            (copy.is_complete, copy.is_unallocated, copy.record.is_output_only) = (info.is_committed, false, false);
            if info.is_committed {
                // An earlier release may have recorded the size of a selection of the directory.
                copy.record.size_bytes = info.size_bytes;
            }
        }
        for &(file_id, size_bytes) in &stored.outputs {
            let record = CopyRecord { size_bytes, is_output_only: true, ..CopyRecord::default() };
            let create_copy = || CopyState { is_unrecorded: true, ..CopyState::new(record) };
            copies.entry(file_id).or_insert_with(create_copy).output = OutputState::Available;
        }
        let copy_bytes = copies.values().filter(|copy| copy.is_allocated()).map(CopyState::size_bytes).sum();
        let mut totals = CopyTotals::default();
        copies.iter().for_each(|(&file_id, copy)| totals.update_copy(file_id, Some(copy)));
        Self {
            device_id,
            grace_period: settings.grace_period,
            clock,
            rng,
            fetch_count: 0,
            totals,
            ledger: SpaceLedger::new(settings.quota_bytes, stored.volume, copy_bytes),
            verification_queue: VerificationQueue::default(),
            needs_limit_check: true,
            excess_pins: BTreeSet::new(),
            blocked_pins: BTreeSet::new(),
            served_ids: BTreeSet::new(),
            unconfirmed_ids: BTreeSet::new(),
            has_unchecked_announcements: true,
            outputs: Vec::new(),
            dirty_files: BTreeSet::new(),
            marked_files: copies.keys().copied().collect(),
            timers: TimerSet::default(),
            has_visible_change: false,
            copies,
        }
    }

    /// Treats each complete cached copy like one without a record.
    pub fn mark_unrecorded_copies(&mut self) {
        for (&file_id, copy) in &mut self.copies {
            copy.is_unrecorded |= copy.is_complete && !copy.is_pinned() && copy.retention().is_none();
            self.marked_files.insert(file_id);
        }
    }

    pub fn set_possibly_torn(&mut self, file_id: FileId, may_be_torn: bool) {
        if let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.may_be_torn != may_be_torn) {
            copy.may_be_torn = may_be_torn;
            self.mark_file(file_id);
        }
    }

    pub fn set_inaccessible(&mut self, file_id: FileId, is_inaccessible: bool) {
        if let Some(copy) = self.copies.get_mut(&file_id) {
            self.has_visible_change |= std::mem::replace(&mut copy.is_inaccessible, is_inaccessible) != is_inaccessible;
        }
    }

    /// Lists the pins first.
    pub fn list_possibly_torn_copies(&self) -> Vec<FileId> {
        let mut copies = Vec::from_iter(self.iter_copies().filter(|(_, copy)| copy.may_be_torn));
        copies.sort_by_key(|(_, copy)| !copy.is_pinned());
        copies.into_iter().map(|(file_id, _)| file_id).collect()
    }

    pub(super) fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    pub(super) fn take_visible_change(&mut self) -> bool {
        std::mem::take(&mut self.has_visible_change)
    }

    /// Returns the files that need an evaluation, because their copies have changed or their timers are due.
    pub(super) fn take_marked_files(&mut self, now: Duration) -> BTreeSet<FileId> {
        self.marked_files.extend(std::iter::from_fn(|| self.timers.pop_due(now)));
        std::mem::take(&mut self.marked_files)
    }

    pub(super) fn get_next_deadline(&self) -> Option<Duration> {
        self.timers.get_next_deadline()
    }

    pub(super) fn has_dirty_records(&self) -> bool {
        !self.dirty_files.is_empty()
    }

    /// Returns the files whose records have changed since the last call.
    pub(super) fn take_dirty_files(&mut self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.dirty_files)
    }

    pub(super) fn get_uptime(&self, now: Duration) -> Duration {
        self.clock.get_uptime(now)
    }

    /// Counts a downtime of `duration`, which ended at `since_uptime`, toward the grace periods that began before it.
    pub(super) fn credit_downtime(&mut self, duration: Duration, since_uptime: Duration) {
        self.clock.start_uptime = self.clock.start_uptime.saturating_add(duration);
        let retained = self.iter_copies().filter(|(_, copy)| copy.record.retention.is_some());
        for file_id in retained.map(|(file_id, _)| file_id).collect::<Vec<_>>() {
            self.update_record(file_id, |record| {
                if let Some(retention) = record.retention.as_mut().filter(|other| other.start_uptime > since_uptime) {
                    retention.start_uptime = retention.start_uptime.saturating_add(duration);
                }
            });
        }
    }

    pub fn get_copy(&self, file_id: FileId) -> Option<&CopyState> {
        self.copies.get(&file_id)
    }

    pub(super) fn has_copy(&self, file_id: FileId) -> bool {
        self.copies.contains_key(&file_id)
    }

    pub(super) fn has_sealed_copy(&self, file_id: FileId) -> bool {
        self.get_copy(file_id).is_some_and(CopyState::is_allocated)
    }

    pub fn iter_copies(&self) -> impl Iterator<Item = (FileId, &CopyState)> + Clone {
        self.copies.iter().map(|(&file_id, copy)| (file_id, copy))
    }

    pub fn iter_file_ids(&self) -> impl Iterator<Item = FileId> {
        self.copies.keys().copied()
    }

    /// Returns the file that follows `file_id`, or the first one after the last.
    pub(super) fn find_next_file(&self, file_id: FileId) -> Option<FileId> {
        let mut copies = self.copies.range((Bound::Excluded(file_id), Bound::Unbounded)).chain(&self.copies);
        copies.next().map(|(&next_id, _)| next_id)
    }

    pub(super) fn copy_count(&self) -> usize {
        self.copies.len()
    }

    pub(super) fn fetch_count(&self) -> usize {
        self.fetch_count
    }

    /// Counts the copies that are being fetched or sealed, for the user or for another device.
    pub(super) fn count_transfers(&self) -> usize {
        self.totals.transfer_count()
    }

    /// Iterates over the files of [`Self::count_transfers`], each with whether the user is fetching it.
    pub(super) fn iter_transfers(&self) -> impl Iterator<Item = (FileId, bool)> {
        let is_user_fetch = |file_id| self.get_copy(file_id).is_some_and(|copy| copy.output_lease_count > 0);
        self.totals.iter_transferring_ids().map(move |file_id| (file_id, is_user_fetch(file_id)))
    }

    pub(super) fn get_mean_pin_bytes(&self) -> u64 {
        self.totals.get_mean_pin_bytes()
    }

    pub(super) fn get_store_usage(&self) -> StoreUsage {
        StoreUsage { pinned_bytes: self.totals.pinned_bytes(), capacity_bytes: self.ledger.get_admission_limit() }
    }

    pub(super) fn get_fetched_bytes(&self, file_id: FileId) -> u64 {
        self.get_copy(file_id).and_then(|copy| copy.fetched_bytes).unwrap_or(0)
    }

    /// Whether this device should hand over its pin of `file_id`. The result can return to `false`.
    pub(super) fn should_release_pin(&self, file_id: FileId) -> bool {
        self.get_copy(file_id)
            .is_some_and(|copy| copy.is_pinned() && (copy.is_given_up() || self.is_excess_pin(file_id)))
    }

    /// Whether the pin of `file_id` has to leave for lack of space.
    pub fn is_excess_pin(&self, file_id: FileId) -> bool {
        self.excess_pins.contains(&file_id)
    }

    fn mark_file(&mut self, file_id: FileId) {
        self.totals.update_copy(file_id, self.copies.get(&file_id));
        self.marked_files.insert(file_id);
    }

    fn mark_record(&mut self, file_id: FileId) {
        self.dirty_files.insert(file_id);
        self.has_visible_change = true;
        self.mark_file(file_id);
    }

    /// Applies `update` to the record of `file_id`, if it has one, and schedules the write of a change.
    fn update_record(&mut self, file_id: FileId, update: impl FnOnce(&mut CopyRecord)) {
        let Some(copy) = self.copies.get_mut(&file_id) else { return };
        let previous = copy.record.clone();
        update(&mut copy.record);
        if copy.record != previous {
            self.mark_record(file_id);
        }
    }

    /// Returns the copy of `file_id`, which becomes the most recently used one. A new one has no ciphertext.
    fn register_use(&mut self, file_id: FileId, size_bytes: u64, now: Duration) -> &mut CopyState {
        let uptime = self.clock.get_uptime(now);
        self.mark_record(file_id);
        let record = CopyRecord { size_bytes, is_output_only: true, ..CopyRecord::default() };
        let copy = self.copies.entry(file_id).or_insert_with(|| CopyState::new(record));
        copy.record.last_use_uptime = uptime;
        // An earlier output may have had only some items of the directory.
        if copy.record.is_output_only {
            copy.record.size_bytes = copy.record.size_bytes.max(size_bytes);
        }
        copy
    }

    /// As [`Self::register_use`], but the ledger also counts the ciphertext.
    fn register_copy(&mut self, file_id: FileId, size_bytes: u64, now: Duration) -> &mut CopyState {
        let copy = self.register_use(file_id, size_bytes, now);
        if std::mem::take(&mut copy.record.is_output_only) | std::mem::take(&mut copy.is_unallocated) {
            copy.record.size_bytes = copy.record.size_bytes.max(size_bytes);
            let size_bytes = copy.size_bytes();
            self.ledger.add_copy(size_bytes);
            self.mark_file(file_id);
        }
        self.copies.get_mut(&file_id).expect("`register_use` has created it")
    }

    /// Has no effect on a pinned copy, which would otherwise succeed two releasers.
    pub(super) fn create_pin(&mut self, file_id: FileId, takeover: Option<(DeviceId, Nonce)>) {
        let pin = Pin { pin_id: PinId(self.rng.random()), takeover };
        assert!(self.has_sealed_copy(file_id), "{file_id} is pinned without space for its ciphertext");
        self.update_record(file_id, |record| {
            if record.pin.is_none() {
                record.pin = Some(pin);
                record.is_release_requested = false;
            }
        });
    }

    /// The caller must have the receipts for a release. The copy stays as cache.
    pub(super) fn end_pin(&mut self, file_id: FileId) {
        self.update_record(file_id, |record| record.pin = None);
        self.needs_limit_check = true;
    }

    /// Protects a cached copy from eviction and garbage collection while `is_repair_source` is true.
    pub(super) fn set_repair_source(&mut self, file_id: FileId, is_repair_source: bool) {
        if let Some(copy) = self.copies.get_mut(&file_id) {
            self.needs_limit_check |= copy.is_repair_source && !is_repair_source;
            self.has_visible_change |= copy.is_repair_source != is_repair_source;
            copy.is_repair_source = is_repair_source;
        }
    }

    /// Seeds and pins the copy that sealing has committed.
    pub(super) fn commit_sealed_copy(&mut self, file_id: FileId, size_bytes: u64, now: Duration) {
        self.register_copy(file_id, size_bytes, now);
        self.set_integrity(file_id, true, None);
        // The read runs while the replicas fetch and read their own copies.
        self.ensure_verified(file_id, Requirement::RECENT, now);
        self.announce_copy(file_id);
        self.create_pin(file_id, None);
        self.update_record(file_id, |record| record.is_unsaved_share = true);
    }

    pub(super) fn record_saved_share(&mut self, file_id: FileId) {
        self.update_record(file_id, |record| record.is_unsaved_share = false);
    }

    /// Deletes the copy of a share that was never published, once its lease ends.
    pub(super) fn discard_sealed_copy(&mut self, file_id: FileId) {
        self.update_record(file_id, |record| (record.is_seeded, record.pin) = (false, None));
        self.set_integrity(file_id, false, None);
        self.copies.entry(file_id).and_modify(|copy| copy.is_provisional = true);
    }

    /// Lets the fetch of `file_id` continue until `deadline` without a request.
    pub(super) fn defer_cancellation(&mut self, file_id: FileId, deadline: Duration) {
        self.copies.entry(file_id).and_modify(|copy| copy.resume_deadline = deadline);
    }

    /// Announces a copy that the user has fetched or shared.
    fn announce_copy(&mut self, file_id: FileId) {
        self.update_record(file_id, |record| (record.is_seeded, record.is_release_requested) = (true, false));
    }

    pub fn get_seed_intent(&self, file_id: FileId) -> SeedIntent {
        let Some(copy) = self.get_copy(file_id) else { return SeedIntent::default() };
        let CopyRecord { is_seeded, is_kept, is_release_requested, .. } = copy.record;
        SeedIntent { is_seeded, is_kept, is_release_requested }
    }

    pub fn set_seed_intent(&mut self, file_id: FileId, intent: SeedIntent) {
        self.update_record(file_id, |record| {
            (record.is_seeded, record.is_kept) = (intent.is_seeded, intent.is_kept);
            record.is_release_requested = intent.is_release_requested;
        });
    }

    pub fn seed_file(&mut self, file_id: FileId, context: Context) -> Result<(), ReplicaError> {
        let file = context.log.get_file(file_id).filter(|file| file.state == FileState::Live);
        let file = file.ok_or(ReplicaError::FileNotLive { file_id, state: context.log.get_file_state(file_id) })?;
        self.allocate_copy(file_id, file.description.size_bytes, SpacePurpose::Store, context.now)?;
        self.set_seed_intent(file_id, SeedIntent { is_seeded: true, is_kept: true, is_release_requested: false });
        Ok(())
    }

    pub fn unseed_file(&mut self, file_id: FileId) {
        self.set_seed_intent(file_id, SeedIntent { is_release_requested: true, ..SeedIntent::default() });
    }

    /// Returns whether the fetch of `file_id` has advanced.
    pub(super) fn record_progress(&mut self, file_id: FileId, completed_bytes: u64) -> bool {
        let fetched_bytes = self.copies.get_mut(&file_id).and_then(|copy| copy.fetched_bytes.as_mut());
        fetched_bytes.is_some_and(|bytes| completed_bytes > std::mem::replace(bytes, completed_bytes))
    }

    /// Returns whether a fetch of `file_id` was running.
    fn end_fetch(&mut self, file_id: FileId) -> bool {
        let was_running = self.copies.get_mut(&file_id).is_some_and(|copy| copy.fetched_bytes.take().is_some());
        self.fetch_count -= usize::from(was_running);
        was_running
    }

    pub fn handle_copy_completed(&mut self, file_id: FileId, should_seed: bool, context: Context) {
        let Some(size_bytes) = self.get_size(file_id, context.log) else {
            // Compaction leaves no description of a retracted file.
            self.outputs.push(Output::DeleteCopy(file_id));
            return;
        };
        let copy = self.copies.get(&file_id);
        let was_complete = copy.is_some_and(|copy| copy.is_complete);
        let is_repaired_pin = !was_complete && copy.is_some_and(CopyState::is_pinned);
        if should_seed || !self.has_sealed_copy(file_id) {
            self.register_copy(file_id, size_bytes, context.now);
        }
        self.end_fetch(file_id);
        if !was_complete {
            self.set_integrity(file_id, true, None);
        }
        if is_repaired_pin {
            // The fetch replaced only the pieces that were known to be damaged.
            self.verification_queue.request_read(file_id, size_bytes, ReadPriority::RepairedPin, context.now);
        }
        if should_seed {
            self.announce_copy(file_id);
        }
        if self.get_copy(file_id).is_some_and(|copy| copy.rescue_lease_count > 0) {
            // No current device has confirmed a copy. A pin survives a restart, and ends only against receipts.
            self.create_pin(file_id, None);
            self.set_rescue_time(file_id, Some(context.now));
        }
    }

    pub(super) fn set_rescue_time(&mut self, file_id: FileId, time: Option<Duration>) {
        self.copies.entry(file_id).and_modify(|copy| copy.rescue_time = time);
    }

    pub fn handle_copy_verified(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get(&file_id).filter(|copy| copy.is_being_reread) {
            let mut verification = Verification::new(copy.verification, copy.record.size_bytes, now);
            verification.reread_start_time = self.verification_queue.get_start_time(file_id);
            self.set_integrity(file_id, true, Some(verification));
        }
    }

    pub fn handle_copy_damaged(&mut self, file_id: FileId, now: Duration) {
        self.copies.entry(file_id).and_modify(|copy| copy.has_damage_report = true);
        if let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_complete) {
            copy.has_recurring_damage = copy.damage_time.is_some() && copy.verification.is_none();
            // A replica that is refused for this starts again in other blocks.
            copy.is_provisional |= copy.has_recurring_damage && copy.is_requested;
            // A failing disk would otherwise alternate between fetch and verification without a pause.
            copy.fetch_retry_time = copy.damage_time.replace(now).map_or(now, |time| time + MIN_REPAIR_INTERVAL);
        }
        self.set_integrity(file_id, false, None);
    }

    fn set_integrity(&mut self, file_id: FileId, is_complete: bool, verification: Option<Verification>) {
        if let Some(copy) = self.copies.get_mut(&file_id) {
            self.has_visible_change |= copy.is_complete != is_complete;
            copy.is_complete = is_complete;
            copy.verification = verification;
            copy.has_recurring_damage &= verification.is_none();
            copy.may_be_torn &= verification.is_none();
            copy.is_inaccessible &= !is_complete;
            (copy.is_being_reread, copy.is_checking_presence) = (false, false);
            copy.presence_time = None;
            copy.is_provisional &= !is_complete;
            self.verification_queue.remove_read(file_id);
            let recorded = verification.map_or(RecordedVerification::None, |_| RecordedVerification::ReadFromDrive);
            self.update_record(file_id, |record| record.verification = recorded);
            self.mark_file(file_id);
        }
    }

    /// Returns whether a fetch of `file_id` was running.
    pub(super) fn record_fetch_failure(&mut self, file_id: FileId, now: Duration) -> bool {
        let was_running = self.end_fetch(file_id);
        if was_running {
            self.copies.entry(file_id).and_modify(|copy| copy.fetch_retry_time = now + FETCH_RETRY_DELAY);
            self.has_visible_change = true;
            self.mark_file(file_id);
        }
        was_running
    }

    pub(super) fn get_size(&self, file_id: FileId, log: &Log) -> Option<u64> {
        let copy = self.get_copy(file_id);
        // Without ciphertext, the record may have the size of only some items of the directory.
        let allocated_size = copy.filter(|copy| copy.is_allocated()).map(CopyState::size_bytes);
        allocated_size
            .or_else(|| Some(log.get_file(file_id)?.description.size_bytes))
            .or(copy.map(CopyState::size_bytes))
    }

    /// Returns whether the copy meets `requirement` and is in the store now. If not, requests the missing check.
    pub(super) fn ensure_verified(&mut self, file_id: FileId, requirement: Requirement, now: Duration) -> bool {
        let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_complete) else { return false };
        if requirement.is_met(copy, now) {
            let is_present = copy.presence_time == Some(now);
            if !is_present && !std::mem::replace(&mut copy.is_checking_presence, true) {
                self.outputs.push(Output::CheckCopyPresence(file_id));
            }
            return is_present;
        }
        match copy.verification.map(Verification::get_next_reread_time).filter(|&time| now < time) {
            Some(time) => self.timers.schedule_timer(file_id, time),
            None => self.verification_queue.request_read(file_id, copy.size_bytes(), requirement.get_priority(), now),
        }
        false
    }

    pub(super) fn has_read_since(&self, file_id: FileId, time: Duration) -> bool {
        self.get_copy(file_id).is_some_and(|copy| Requirement::ReadSince(time).is_met(copy, time))
    }

    /// Whether a reread of `file_id` would find no room in the queue.
    pub(super) fn is_reread_refused(&self, file_id: FileId) -> bool {
        self.verification_queue.is_full() && !self.verification_queue.has_read(file_id)
    }

    /// Starts the queued rereads for which the disk has capacity.
    pub(super) fn start_rereads(&mut self, now: Duration) {
        while let Some(file_id) = self.verification_queue.start_next_read(now) {
            self.copies.entry(file_id).and_modify(|copy| copy.is_being_reread = true);
            self.outputs.push(Output::VerifyCopy(file_id));
        }
    }

    pub fn handle_copy_present(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get_mut(&file_id).filter(|copy| copy.is_checking_presence) {
            (copy.is_checking_presence, copy.presence_time) = (false, Some(now));
            self.mark_file(file_id);
        }
    }

    pub fn handle_copy_modified(&mut self, file_id: FileId) {
        self.copies.entry(file_id).and_modify(|copy| (copy.is_checking_presence, copy.verification) = (false, None));
        self.update_record(file_id, |record| record.verification = RecordedVerification::None);
        self.mark_file(file_id);
    }

    pub(super) fn extend_verification(&mut self, file_id: FileId, now: Duration) {
        if let Some(CopyState { verification: Some(verification), record, .. }) = self.copies.get_mut(&file_id) {
            verification.extend_validity(record.size_bytes, now);
        }
    }

    /// Moves an entry that a retraction compacted into the record of the copy, in the same transaction.
    pub(super) fn retain_dropped_entry(&mut self, entry: &VerifiedEntry, context: Context) {
        let max_total_bytes = match entry.kind() {
            EntryKind::Grant if !entry.is_send() => MAX_RETAINED_GRANT_BYTES,
            EntryKind::Share => 2 * MAX_RETAINED_GRANT_BYTES,
            _ => return,
        };
        let Some(file_id) = entry.file_id() else { return };
        self.apply_file_state(file_id, context.log.get_file_state(file_id), context);
        self.marked_files.extend(self.has_copy(file_id).then_some(file_id));
        self.update_record(file_id, |record| {
            if let Some(retention) = &mut record.retention
                && retention.entries.iter().map(|bytes| bytes.len()).sum::<usize>() < max_total_bytes
            {
                retention.entries.push(entry.as_bytes().to_vec().into());
            }
        });
    }

    /// Iterates over the compacted `Share` and `Grant` entries that the copy of `file_id` keeps.
    pub fn iter_retained_entries(&self, file_id: FileId) -> impl Iterator<Item = VerifiedEntry> {
        let retention = self.get_copy(file_id).and_then(|copy| copy.record.retention.as_ref());
        let encodings = retention.into_iter().flat_map(|retention| &retention.entries);
        encodings.filter_map(|bytes| VerifiedEntry::from_trusted_bytes(bytes).ok())
    }

    /// Adopts the pins of a `Holdings` entry that this device signed and has forgotten. The peer of the first
    /// reconciliation may have lacked it, and publishing over it would end those pins without a handover.
    pub fn restore_announced_pins(&mut self, log: &Log) {
        self.has_unchecked_announcements = true;
        let copies = self.copies.iter().filter(|&(&file_id, copy)| {
            copy.is_complete && !copy.is_pinned() && log.get_holding(self.device_id, file_id).is_pinned
        });
        let copies: Vec<_> = copies.map(|(&file_id, copy)| (file_id, copy.record.is_release_requested)).collect();
        for (file_id, is_release_requested) in copies {
            self.create_pin(file_id, None);
            self.update_record(file_id, |record| record.is_release_requested = is_release_requested);
        }
    }

    /// Begins an evaluation. Starts, ends or cancels the grace period, and restores the record of an unrecorded copy.
    pub(super) fn apply_file_state(&mut self, file_id: FileId, state: FileState, context: Context) {
        self.timers.cancel_timer(file_id);
        let Some(copy) = self.copies.get_mut(&file_id) else { return };
        // Without its entries, this device cannot preserve the file, and no admin would ever be asked about it.
        let has_entries = copy.record.retention.as_ref().is_some_and(|retention| !retention.entries.is_empty());
        copy.may_expire = state == FileState::Retracted && (!has_entries || context.log.is_validly_retracted(file_id));
        copy.awaits_preservation =
            state == FileState::Retracted && !copy.may_expire && context.log.is_current(self.device_id);
        copy.is_in_grace_period = false;
        let uptime = self.clock.get_uptime(context.now);
        let delay = copy.retention().map(|retention| (retention.start_uptime + MIN_RETENTION).saturating_sub(uptime));
        // A partition of any length can hide the removal of the retraction's author. Only one device of each file
        // may therefore delete its pin early, and a saved file has pins on two.
        let may_end_early = copy.may_expire && file_id.device() == self.device_id && delay == Some(Duration::ZERO);
        self.needs_limit_check |= !std::mem::replace(&mut copy.may_end_early, may_end_early) && may_end_early;
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            self.timers.schedule_timer(file_id, context.now + delay);
        }
        // The only device of its log has reconciled with nobody, so a file that it does not know may still be live.
        let is_log_recent = context.has_reconciled && (context.log.current_device_count() > 1 || state.is_listed());
        if (is_log_recent || state == FileState::Retracted) && std::mem::take(&mut copy.is_unrecorded) {
            let holding = context.log.get_holding(self.device_id, file_id);
            // Before reconciliation the log may lack the pin, so a complete copy gets the grace period.
            let is_pinned = holding.is_pinned || (!context.has_reconciled && copy.is_complete);
            self.update_record(file_id, |record| record.is_seeded |= holding.is_seeded && !record.is_release_requested);
            if is_pinned {
                self.register_copy(file_id, 0, context.now);
                self.create_pin(file_id, None);
            }
        }
        if state != FileState::Retracted {
            // The removal of a sibling device can void its retraction. The log may then need the compacted entries.
            self.update_record(file_id, |record| record.is_retraction_undone = record.retention.is_some());
            return;
        }
        let copy = &self.copies[&file_id];
        let is_whole = copy.is_complete || copy.output != OutputState::Missing;
        // A later removal can void the retraction, and a cached copy may then be the last one (I13).
        if !(copy.is_pinned() || is_whole || copy.has_damage_report || copy.retention().is_some()) {
            return;
        }
        let remaining = self.get_remaining_grace_period(file_id, context.now);
        let is_due = remaining == Some(Duration::ZERO) && copy.may_expire;
        // The admin who discarded the file may not have seen that adoption.
        let is_expired = is_due && context.log.find_pending_adoption(file_id).is_none();
        if is_due && !is_expired {
            self.timers.schedule_timer(file_id, context.now + ADOPTION_POLL_INTERVAL);
        }
        self.copies.entry(file_id).and_modify(|copy| copy.is_in_grace_period = !is_expired);
        let Some(remaining) = remaining else {
            return self.update_record(file_id, |record| {
                let entries = record.retention.take().map_or_else(Vec::new, |retention| retention.entries);
                record.retention = Some(Retention { start_uptime: uptime, entries });
                (record.is_retraction_undone, record.inherited_grace_seconds) = (false, 0);
                record.other_holders = context.list_other_pinners(file_id);
            });
        };
        if is_expired {
            self.update_record(file_id, |record| record.pin = None);
        } else if !remaining.is_zero() {
            self.timers.schedule_timer(file_id, context.now.saturating_add(remaining));
        }
    }

    /// Returns `None` unless the grace period of the copy is running.
    pub fn get_remaining_grace_period(&self, file_id: FileId, now: Duration) -> Option<Duration> {
        let copy = self.get_copy(file_id)?;
        let elapsed_time = self.clock.get_uptime(now).saturating_sub(copy.retention()?.start_uptime);
        let inherited_time = Duration::from_secs(copy.record.inherited_grace_seconds.unsigned_abs());
        let grace_period = match copy.record.inherited_grace_seconds < 0 {
            true => self.grace_period.saturating_add(inherited_time),
            false => self.grace_period.saturating_sub(inherited_time),
        };
        Some(grace_period.saturating_sub(elapsed_time))
    }

    /// Admits a pinned or seeded copy that the store has lost like a new replica, so that it is fetched only if it fits.
    pub(super) fn reallocate_copy(&mut self, file_id: FileId, state: FileState, context: Context) {
        let is_needed = |copy: &CopyState| copy.is_unallocated && (copy.is_pinned() || copy.is_seeded_from_store());
        // Only reconciliation shows which of the copies that it would evict are pinned.
        if !(self.get_copy(file_id).is_some_and(is_needed) && is_replicated(state) && context.has_reconciled) {
            return;
        }
        let size_bytes = self.get_size(file_id, context.log).expect("the copy has a record");
        if !self.has_replica_space(file_id, size_bytes, SpacePurpose::Store)
            || self.allocate_copy(file_id, size_bytes, SpacePurpose::Store, context.now).is_err()
        {
            self.timers.schedule_timer(file_id, context.now + ALLOCATION_RETRY_DELAY);
        }
    }

    /// Repeats the request for the reread that ends `has_recurring_damage`, because the queue may be full.
    pub(super) fn verify_repaired_copy(&mut self, file_id: FileId, now: Duration) {
        if let Some(copy) = self.copies.get(&file_id).filter(|copy| copy.has_recurring_damage && copy.is_complete) {
            self.verification_queue.request_read(file_id, copy.size_bytes(), ReadPriority::RepairedPin, now);
            self.timers.schedule_timer(file_id, now + FETCH_RETRY_DELAY);
        }
    }

    /// Runs a fetch exactly while an incomplete copy is seeded, pinned or requested.
    pub(super) fn update_fetch(&mut self, file_id: FileId, state: FileState, is_requested: bool, now: Duration) {
        let Some(copy) = self.copies.get_mut(&file_id) else { return };
        copy.is_requested = is_requested;
        let may_resume = now < copy.resume_deadline;
        if may_resume {
            self.timers.schedule_timer(file_id, copy.resume_deadline);
        }
        let is_needed = !copy.is_complete
            && (matches!(state, FileState::Offered | FileState::Live) || state.is_restorable())
            && copy.is_allocated()
            && (copy.is_seeded_from_store() || copy.is_pinned() || may_resume || is_requested);
        if !is_needed {
            if copy.fetched_bytes.take().is_some() {
                self.fetch_count -= 1;
                self.outputs.push(Output::CancelFetch(file_id));
            }
        } else if now < copy.fetch_retry_time {
            self.timers.schedule_timer(file_id, copy.fetch_retry_time);
        } else if copy.fetched_bytes.is_none() {
            self.fetch_count += 1;
            copy.fetched_bytes = Some(0);
            self.outputs.push(Output::FetchCopy(file_id));
        }
        self.totals.update_copy(file_id, Some(copy));
    }

    pub(super) fn delete_obsolete_copy(&mut self, file_id: FileId, state: FileState) {
        let Some(copy) = self.copies.get(&file_id) else { return };
        // A complete copy of an abandoned offer matched a `Share` that this log has yet to receive.
        let is_obsolete = (state == FileState::Retracted && !copy.is_in_grace_period)
            || (state == FileState::Abandoned && !copy.has_every_piece())
            || (!copy.is_sealed() && copy.output == OutputState::Missing);
        let is_ciphertext_unused = copy.is_sealed()
            && (copy.is_provisional || copy.is_unallocated || (!copy.is_complete && copy.has_output()))
            && !copy.is_seeded_from_store();
        if is_obsolete && copy.is_evictable() {
            self.delete_copy(file_id);
        } else if is_ciphertext_unused && copy.is_evictable() {
            self.delete_ciphertext(file_id);
        }
    }

    /// Returns the size of the ciphertext. Deletion does not wait for a write, so it works on a full disk: if a crash
    /// restores the record, the next start finds the copy incomplete and announces nothing.
    fn delete_copy(&mut self, file_id: FileId) -> u64 {
        let copy = self.copies.remove(&file_id).expect("callers delete only stored copies");
        assert!(!copy.is_pinned(), "copy of {file_id} is deleted while it is pinned");
        self.verification_queue.remove_read(file_id);
        self.mark_record(file_id);
        self.outputs.extend((copy.output != OutputState::Missing).then_some(Output::DeleteOutputRecord(file_id)));
        if !copy.is_sealed() {
            return 0;
        }
        self.outputs.push(Output::DeleteCopy(file_id));
        if copy.is_unallocated {
            return 0;
        }
        self.ledger.remove_copy(copy.size_bytes());
        copy.size_bytes()
    }

    /// Returns what this device should announce for `file_id`.
    pub fn get_holding(&self, file_id: FileId, log: &Log) -> Holding {
        self.derive_holding(file_id, log.get_file_state(file_id))
    }

    pub fn list_holdings(&self, log: &Log) -> Vec<(FileId, Holding)> {
        let holdings = self.copies.keys().map(|&file_id| (file_id, self.get_holding(file_id, log)));
        holdings.filter(|(_, holding)| holding.is_held()).collect()
    }

    /// The pin of a retracted file stays announced, so that the group knows of it while this device is off.
    pub(super) fn derive_holding(&self, file_id: FileId, state: FileState) -> Holding {
        let copy = self.copies.get(&file_id).filter(|copy| copy.has_every_piece());
        copy.map_or_else(Holding::default, |copy| Holding {
            is_seeded: copy.record.is_seeded && state != FileState::Retracted,
            is_pinned: copy.is_pinned() && copy.is_complete && !copy.has_recurring_damage && !copy.may_be_torn,
        })
    }
}
