//! Keeps each live file on the number of devices that its sharer asked for.
//!
//! The module is level-triggered. Every input marks the files that it affects, and [`Durability::evaluate_files`]
//! derives the next step of each marked or due file from its current state. Idle files cost nothing.
//!
//! `CopyTable` owns the local copies. `FailureDetector` says whose pins still count, `PlacementPlanner` which devices
//! should hold a file, and `ReceiptRound` which receipts prove that they do. `risk` derives each file's next step from
//! those facts, `RepairQueue` orders the steps, and a `Collection` exchanges the messages.
//!
//! Invariants:
//! - A receipt leaves only as [`Output::SendAfterWrite`], so everything that it claims is on disk first.
//! - The pin of a complete copy ends only against receipts, in `release`, or after a retraction.
//! - A release counts only receipts for a nonce that was drawn after this device last confirmed its own pin.

mod announcements;
mod availability;
mod balancer;
mod balancing;
mod collection;
mod contact;
mod copies;
mod cost;
mod declined;
mod detector;
mod forgotten_pins;
mod holder;
mod inputs;
mod key_receipts;
mod message;
mod persistence;
mod planner;
mod policy;
mod queries;
mod queue;
mod reachability;
mod records;
mod refusals;
mod release;
mod release_check;
mod retention_queue;
mod risk;
mod round;
mod search;
mod selection;
mod share_status;
mod shares;
mod spare_capacity;
mod standby;
mod status;
mod timers;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, SigningKey};
use reelswarm_log::{EntryKind, FileRef, FileState, Keyring, Log, LogChange, Payload, VerifiedEntry};

use self::announcements::{AnnouncementSchedule, BackgroundChange, Clocks};
use self::balancer::Balancer;
pub(crate) use self::copies::SeedIntent;
use self::copies::{CopyRecord, CopyTable};
pub use self::copies::{OutputState, RetainedFile, SpaceLease, SpacePurpose, VolumeSpace};
use self::declined::DeclinedFiles;
use self::detector::FailureDetector;
pub use self::detector::compute_normally_on_delay;
use self::holder::RequestTable;
pub use self::inputs::{Settings, StoredCopyInfo, StoredState};
pub use self::message::{
    Claim, DevicePrefix, DeviceReport, DurabilityMessage, HolderStatus, LinkReport, Nonce, Operation, PinId, Receipt,
    ReceiptScope, Refusal, RequestOptions, Silence, StoreUsage, VerificationLevel,
};
use self::persistence::MIN_CHECKPOINT_INTERVAL;
use self::planner::Location;
pub(crate) use self::planner::PlacementPlanner;
use self::policy::Plan;
use self::queue::RepairQueue;
use self::reachability::ReachabilityTable;
pub(crate) use self::records::encode_value;
use self::records::{ClockReading, DeviceRecord, PresenceRecord, RecordKey, ShareRecord, decode_record};
use self::refusals::RefusalHistory;
use self::retention_queue::RetentionQueue;
pub use self::retention_queue::{RetainedPin, RetainedPinAction, RetainedPinTask};
pub use self::shares::MIN_SAVING_MEMBER_COUNT;
use self::spare_capacity::Displacement;
pub use self::status::{
    Backlog, CopyLocation, FileDurability, LocalCopy, NeededCopies, RecoverableFile, ShareState, ShareStatus,
    StorageStatus,
};
use self::timers::{TimerSet, UptimeClock};
use crate::error::ReplicaError;
use crate::rate_limit::{Rate, RateLimiter};
use crate::sync::{SyncState, Synchronizer};

/// Reports that one peer can request. Each lists the whole group.
const REPORT_RATE: Rate = Rate { burst_tokens: 8, tokens_per_second: 2 };

/// Whether the group keeps the requested number of pins of a file in `state`.
fn is_replicated(state: FileState) -> bool {
    state == FileState::Live || state.is_restorable()
}

/// The parts of the replica that durability reads.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub device_id: DeviceId,
    pub signing_key: &'a SigningKey,
    pub keyring: &'a Keyring,
    pub log: &'a Log,
    pub synchronizer: &'a Synchronizer,
    pub planner: &'a PlacementPlanner,
    pub link: LinkReport,
    /// Whether this process has completed a reconciliation.
    pub has_reconciled: bool,
    /// Why this device must not issue receipts at present.
    pub refusal: Option<Refusal>,
    pub now: Duration,
}

impl<'a> Context<'a> {
    fn is_ready(&self) -> bool {
        self.synchronizer.get_state() == SyncState::Ready
    }

    fn is_connected(&self) -> bool {
        self.has_reconciled && self.synchronizer.get_state() != SyncState::Isolated
    }

    fn get_site(&self, device_id: DeviceId) -> &'a str {
        self.log.get_device_info(device_id).map_or("", |info| &info.site)
    }

    fn list_other_pinners(&self, file_id: FileId) -> Vec<DeviceId> {
        let mut device_ids = self.log.list_pinners(file_id);
        device_ids.retain(|&device_id| device_id != self.device_id);
        device_ids
    }

    fn is_storage(&self, device_id: DeviceId) -> bool {
        self.log.get_device_info(device_id).is_some_and(|info| info.is_storage)
    }
}

/// The variants about a copy become the replica's actions of the same names.
pub(crate) enum Output {
    FetchCopy(FileId),
    CancelFetch(FileId),
    DeleteCopy(FileId),
    DeleteOutputRecord(FileId),
    VerifyCopy(FileId),
    CheckCopyPresence(FileId),
    Send(DeviceId, DurabilityMessage),
    /// Must be sent only after every change so far is durable, and dropped if that write fails.
    SendAfterWrite(DeviceId, DurabilityMessage),
    /// A sealed share has failed or resumed.
    PublishLoss(FileId),
    /// The log disagrees with [`CopyTable::get_holding`].
    PublishHolding {
        file_id: FileId,
        is_urgent: bool,
    },
}

pub(crate) struct Durability {
    device_id: DeviceId,
    /// The run ID of this process's share numbers.
    run_id: u64,
    /// [`StoredState::resumed_ids`].
    resumed_ids: Vec<FileId>,
    settings: Settings,
    rng: StdRng,
    outputs: Vec<Output>,
    has_visible_change: bool,

    next_checkpoint_time: Duration,
    /// The last reading of the wall clock with which another machine agreed.
    confirmed_reading: Option<ClockReading>,
    dirty_keys: BTreeSet<RecordKey>,
    /// The keys of the outstanding write.
    writing_keys: BTreeSet<RecordKey>,

    is_draining: bool,
    pub copies: CopyTable,
    forgotten_pins: BTreeSet<FileRef>,
    shares: BTreeMap<FileId, ShareRecord>,
    unannounced_pins: BTreeMap<FileId, shares::UnannouncedPins>,
    announcements: AnnouncementSchedule,
    declined_files: DeclinedFiles,
    displacement: Displacement,
    balancer: Balancer,
    requests: RequestTable,
    detector: FailureDetector,
    reachability: ReachabilityTable,
    refusals: RefusalHistory,
    /// The clock stands still during sleep, which ends in such a time. The age of any earlier read is unknown.
    last_unready_time: Duration,
    report_limiter: RateLimiter,
    /// The devices against which each pin is compared, to find out whether a better holder may exist.
    representatives: Vec<(DeviceId, Location)>,
    is_single_machine: bool,
    /// The log's devices or their presence have changed since the last evaluation.
    has_device_change: bool,

    plans: BTreeMap<FileId, Plan>,
    /// Files that have a collection.
    collecting_files: BTreeSet<FileId>,
    queue: RepairQueue,
    /// When a repair of a lost pin last had a running replica.
    last_repair_time: Option<Duration>,
    pub retention_queue: RetentionQueue,
    marked_files: BTreeSet<FileId>,
    timers: TimerSet<FileId>,
}

impl Durability {
    pub fn new(
        device_id: DeviceId,
        run_id: u64,
        settings: Settings,
        stored: &StoredState,
        mut rng: StdRng,
        now: Duration,
    ) -> Result<Self, ReplicaError> {
        let (mut device, mut presence) = (DeviceRecord::default(), PresenceRecord::default());
        let mut copy_records = Vec::new();
        let mut shares = BTreeMap::new();
        for (key, value) in &stored.local_records {
            match RecordKey::decode_key(key)? {
                Some(RecordKey::Device) => device = decode_record(value)?,
                Some(RecordKey::Copy(file_id)) => copy_records.push((file_id, CopyRecord::from_bytes(value)?)),
                Some(RecordKey::Share(file_id)) => _ = shares.insert(file_id, decode_record(value)?),
                Some(RecordKey::Presence) => presence = decode_record(value)?,
                None => {}
            }
        }
        let clock = UptimeClock { start_time: now, start_uptime: device.uptime };
        let copies = CopyTable::new(device_id, &settings, copy_records, stored, clock, StdRng::from_rng(&mut rng));
        Ok(Self {
            device_id,
            run_id,
            resumed_ids: stored.resumed_ids.clone(),
            detector: FailureDetector::new(
                &settings,
                presence.detector,
                presence.availability.0.unwrap_or_default(),
                now,
            ),
            settings,
            rng,
            outputs: Vec::new(),
            has_visible_change: false,
            next_checkpoint_time: now + MIN_CHECKPOINT_INTERVAL,
            dirty_keys: BTreeSet::new(),
            writing_keys: BTreeSet::new(),
            is_draining: device.is_draining,
            marked_files: BTreeSet::new(),
            copies,
            forgotten_pins: device.forgotten_pins.0.unwrap_or_default(),
            shares,
            unannounced_pins: BTreeMap::new(),
            announcements: AnnouncementSchedule::default(),
            declined_files: DeclinedFiles::load(&stored.local_records)?,
            displacement: Displacement::default(),
            balancer: Balancer::default(),
            requests: RequestTable::default(),
            confirmed_reading: presence.confirmed_reading,
            report_limiter: RateLimiter::new(REPORT_RATE),
            representatives: Vec::new(),
            is_single_machine: false,
            has_device_change: true,
            plans: BTreeMap::new(),
            collecting_files: BTreeSet::new(),
            queue: RepairQueue::default(),
            last_repair_time: None,
            retention_queue: RetentionQueue::default(),
            reachability: ReachabilityTable::default(),
            refusals: RefusalHistory::default(),
            last_unready_time: now,
            timers: TimerSet::default(),
        })
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        let mut outputs = self.copies.take_outputs();
        outputs.append(&mut self.outputs);
        outputs
    }

    /// Returns whether a query result may have changed since the last call.
    pub fn take_visible_change(&mut self) -> bool {
        std::mem::take(&mut self.has_visible_change) | self.copies.take_visible_change()
    }

    /// The failure detector and checkpoints are coarse, and run at the synchronizer's ticks.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let deadlines =
            [self.timers.get_next_deadline(), self.copies.get_next_deadline(), self.reachability.get_next_deadline()];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_log_change(&mut self, change: &LogChange, context: Context) {
        for entry in &change.dropped {
            self.copies.retain_dropped_entry(entry, context);
        }
        match &change.revalidated_devices {
            Some(device_ids) => self.mark_revalidated_files(device_ids, context.log),
            None if change.is_validity_changed => self.mark_all_files(context.log),
            None => {}
        }
        // Becoming ready marks every file, so a bulk load needs no scan for each retraction.
        if context.is_ready() {
            for entry in change.added.iter().filter(|entry| entry.kind() == EntryKind::Retract) {
                self.mark_retracted_copies(entry);
            }
            // A holder's site, role or machine may have changed.
            change.changed_devices.iter().for_each(|&device_id| self.mark_held_files(device_id, context.log));
        }
        for &file_id in &change.changed_files {
            if file_id.device() == self.device_id || self.copies.has_copy(file_id) || self.requests.has_file(file_id) {
                self.mark_file(file_id);
            }
        }
        // An epoch can arrive after the `Share` that needs it, and a receipt needs both.
        if change.added.iter().any(|entry| entry.kind() == EntryKind::Rekey) {
            self.marked_files.extend(self.requests.iter_files());
        }
        if change.is_membership_changed || change.is_validity_changed {
            self.has_device_change = true;
            self.update_collections(|collection| collection.expedite_probes(context.now));
        }
    }

    /// Leaves out only the idle copies of live files that `device_ids`, which are sorted, have neither shared nor hold.
    fn mark_revalidated_files(&mut self, device_ids: &[DeviceId], log: &Log) {
        let is_concerned = |file_id: &FileId| {
            device_ids.binary_search(&file_id.device()).is_ok() || log.get_file_state(*file_id) != FileState::Live
        };
        self.marked_files.extend(self.copies.iter_file_ids().filter(is_concerned));
        self.marked_files.extend(self.plans.iter().filter_map(|(file_id, plan)| plan.has_work().then_some(*file_id)));
        let held_ids = device_ids.iter().flat_map(|&device_id| log.list_last_holdings(device_id));
        self.marked_files.extend(held_ids.map(|(file_id, _)| file_id).filter(|&file_id| self.copies.has_copy(file_id)));
        self.mark_files_without_copies(log);
    }

    fn mark_held_files(&mut self, device_id: DeviceId, log: &Log) {
        let file_ids = log.list_holdings(device_id).into_iter().map(|(file_id, _)| file_id);
        self.marked_files.extend(file_ids.filter(|&id| id.device() == self.device_id || self.copies.has_copy(id)));
    }

    /// `changed_files` omits a retracted file that has no entries in the log, as after a restore of the database.
    fn mark_retracted_copies(&mut self, entry: &VerifiedEntry) {
        let Some(Payload::Retract(retract)) = entry.decode_payload() else { return };
        self.marked_files.extend(self.copies.iter_file_ids().filter(|file_id| {
            file_id.device() == retract.device_id && retract.ranges.contains_range(file_id.share_number().into())
        }));
    }

    pub fn handle_message(&mut self, peer: DeviceId, message: DurabilityMessage, context: Context) {
        match message {
            DurabilityMessage::Request { file_id, nonce, size_bytes, operation, options } => {
                let options = options.0.unwrap_or_default();
                self.handle_request(file_id, peer, nonce, size_bytes, (operation, options), context.now);
            }
            DurabilityMessage::Reply { file_id, nonce, status, receipt, report } => {
                report.0.inspect(|report| self.balancer.update_usage(peer, report.usage));
                if let Some(collection) = self.plans.get_mut(&file_id).and_then(|plan| plan.collection.as_mut()) {
                    collection.handle_reply(peer, nonce, status, receipt, report.0, context);
                    self.mark_file(file_id);
                }
            }
            DurabilityMessage::Cancel { file_id } => {
                if self.requests.remove_request(file_id, peer).is_some() {
                    self.mark_file(file_id);
                }
            }
            DurabilityMessage::Ping => self.outputs.push(Output::Send(peer, DurabilityMessage::Pong)),
            DurabilityMessage::Pong => {}
            DurabilityMessage::Usage { usage, needs_answer } => self.handle_usage(peer, usage, needs_answer, context),
            DurabilityMessage::ReportRequest { request_time_ms } => {
                if self.report_limiter.take_tokens(peer, 1, context.now) {
                    self.outputs.push(Output::Send(peer, self.detector.build_report(request_time_ms, context.now)));
                }
            }
            DurabilityMessage::Report { request_time_ms, unix_time_ms, silences, declarations } => {
                self.detector.merge_report(request_time_ms, &silences, &declarations.0.unwrap_or_default(), context);
                self.credit_downtime(peer, unix_time_ms.map(Duration::from_millis), context);
            }
        }
    }

    pub fn handle_copy_progress(&mut self, file_id: FileId, completed_bytes: u64, now: Duration) {
        if self.copies.record_progress(file_id, completed_bytes) {
            // The fetch outlives its requester as long as other devices supply pieces.
            self.requests.renew_requests(file_id, now);
        }
    }

    pub fn handle_copy_completed(&mut self, file_id: FileId, should_seed: bool, context: Context) {
        self.copies.handle_copy_completed(file_id, should_seed, context);
        if self.copies.get_copy(file_id).is_some_and(|copy| copy.rescue_time == Some(context.now)) {
            self.announcements.defer_change(file_id, BackgroundChange::RescuedPin, self.read_clocks(context));
        }
    }

    pub fn handle_fetch_failure(&mut self, file_id: FileId, is_out_of_space: bool, now: Duration) {
        if self.copies.record_fetch_failure(file_id, now) {
            self.refuse_pin_requests(file_id, if is_out_of_space { Refusal::NoSpace } else { Refusal::FetchFailure });
        }
    }

    /// Records that a message of any protocol arrived from `peer`.
    pub fn record_contact(&mut self, peer: DeviceId, now: Duration) {
        self.detector.record_contact(peer);
        self.reachability.record_contact(peer, now);
        self.refusals.record_contact(peer);
    }

    pub fn set_wall_time(&mut self, unix_time: Duration, now: Duration) {
        self.detector.set_wall_time(unix_time, now);
    }

    pub fn handle_connect(&mut self, peer: DeviceId, now: Duration) {
        self.update_collections(|collection| collection.handle_connect(peer, now));
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId) {
        self.update_collections(|collection| collection.handle_disconnect(peer));
    }

    /// Applies `update` to every collection, and marks the files for which it returns `true`.
    fn update_collections(&mut self, mut update: impl FnMut(&mut collection::Collection) -> bool) {
        for file_id in &self.collecting_files {
            if self.plans.get_mut(file_id).and_then(|plan| plan.collection.as_deref_mut()).is_some_and(&mut update) {
                self.marked_files.insert(*file_id);
            }
        }
    }

    pub fn mark_file(&mut self, file_id: FileId) {
        self.marked_files.insert(file_id);
    }

    /// For the rare changes that affect every file: a removal, a drain, or a change of this device's state.
    pub fn mark_all_files(&mut self, log: &Log) {
        self.marked_files.extend(self.copies.iter_file_ids());
        self.mark_files_without_copies(log);
    }

    /// Marks the files that can concern this device without a copy of them.
    fn mark_files_without_copies(&mut self, log: &Log) {
        self.marked_files.extend(self.shares.keys());
        self.marked_files.extend(self.requests.iter_files().chain(self.declined_files.iter_file_ids()));
        self.marked_files.extend(log.list_device_files(self.device_id));
    }

    pub fn set_draining(&mut self, is_draining: bool, log: &Log) {
        self.is_draining = is_draining;
        self.plans.values_mut().for_each(Plan::reset_backoff);
        self.mark_record(RecordKey::Device);
        self.mark_all_files(log);
    }

    /// Advances every file that was marked or whose timer is due.
    pub fn evaluate_files(&mut self, context: Context) {
        self.review_devices(context);
        self.checkpoint_uptime(context.now);
        self.marked_files.extend(self.displacement.take_expired_files(context.now));
        while let Some(file_id) = self.timers.pop_due(context.now) {
            self.mark_file(file_id);
        }
        self.evaluate_marked_files(context);
        self.record_forgotten_pins(context);
        self.copies.start_rereads(context.now);
        self.copies.enforce_limits(context);
        self.review_balance(context);
        self.evaluate_marked_files(context);
    }

    /// Marks the files whose holders have left or returned, and all of them if a better holder may have appeared.
    fn review_devices(&mut self, context: Context) {
        for device_id in self.detector.poll_changes(&mut self.rng, &mut self.outputs, context) {
            self.mark_held_files(device_id, context.log);
            (self.has_device_change, self.has_visible_change) = (true, true);
        }
        if !context.is_ready() {
            self.last_unready_time = context.now;
        }
        if !context.is_connected() {
            // Silence says nothing about another device while this one is offline.
            self.reachability = ReachabilityTable::default();
        }
        if std::mem::take(&mut self.has_device_change) {
            let representatives = context.planner.list_representatives(|device_id| !self.detector.is_absent(device_id));
            let inputs = (representatives, context.planner.is_single_machine());
            if (&inputs.0, inputs.1) != (&self.representatives, self.is_single_machine) {
                (self.representatives, self.is_single_machine) = inputs;
                self.plans.values_mut().for_each(Plan::reset_backoff);
                self.marked_files.extend(self.plans.keys().copied().chain(self.copies.iter_file_ids()));
            }
        }
    }

    fn review_reachability(&mut self, context: Context) {
        for device_id in self.reachability.poll_changes(&mut self.outputs, context.now) {
            self.mark_held_files(device_id, context.log);
        }
    }

    fn evaluate_marked_files(&mut self, context: Context) {
        loop {
            self.marked_files.extend(self.copies.take_marked_files(context.now));
            if self.marked_files.is_empty() {
                self.review_reachability(context);
            }
            // Slots are given out last, when every file that needs one is waiting.
            let Some(file_id) = self.marked_files.pop_first().or_else(|| self.queue.admit_file()) else { return };
            self.evaluate_file(file_id, context);
        }
    }

    fn read_clocks(&self, context: Context) -> Clocks {
        Clocks { now: context.now, unix_time: self.detector.get_unix_time(context.now).unwrap_or(context.now) }
    }

    /// A file is declined from `unseed` until it is seeded or pinned again.
    fn review_declined_file(&mut self, file_id: FileId, log: &Log) {
        let is_declined = match self.copies.get_copy(file_id) {
            Some(copy) if copy.is_given_up() || copy.is_seeded() || copy.is_pinned() => copy.is_given_up(),
            _ => self.declined_files.is_declined(file_id),
        };
        self.declined_files.set_declined(file_id, is_declined && !log.is_permanently_retracted(file_id));
    }

    fn evaluate_file(&mut self, file_id: FileId, context: Context) {
        self.timers.cancel_timer(file_id);
        let state = context.log.get_file_state(file_id);
        self.prune_share_record(file_id, context.log);
        self.copies.apply_file_state(file_id, state, context);
        self.copies.reallocate_copy(file_id, state, context);
        self.copies.verify_repaired_copy(file_id, context.now);
        self.review_declined_file(file_id, context.log);
        self.accept_requests(file_id, state, context);
        self.prune_unannounced_pins(file_id, context);
        self.advance_plan(file_id, state, context);
        self.copies.update_fetch(file_id, state, self.requests.has_accepted_request(file_id), context.now);
        self.answer_requests(file_id, state, context);
        self.copies.delete_obsolete_copy(file_id, state);

        let (announced, actual) =
            (context.log.get_holding(self.device_id, file_id), self.copies.derive_holding(file_id, state));
        let is_declined = self.declined_files.is_declined(file_id);
        if let Some(due_time) = self.announcements.poll_due_time(file_id, announced, actual, is_declined, context.now) {
            self.timers.schedule_timer(file_id, due_time);
        } else if announced != actual {
            // Only the announcement of a fetched copy may wait; a crowd produces hundreds of them at once.
            self.outputs.push(Output::PublishHolding { file_id, is_urgent: announced.is_held() || actual.is_pinned });
        }
    }
}
