//! The control-plane state machine of one device. The daemon and the simulator run it unchanged.
//!
//! The driver passes in commands, events and ticks, and drains [`Replica::poll_action`] after each of them.
//!
//! Invariants:
//! - An entry of this device enters the log only after it is durable, so no peer or query sees one that a crash loses.
//!   The one exception is the withdrawal of lost copies while the database is unwritable.
//! - Holdings and receipts wait for a reconciliation after each start and suspension, because the log may be old.

mod api;
mod commands;
mod compacted_entries;
mod entries;
mod erased_files;
mod maintenance;
mod message;
mod origin_record;
mod queries;
mod registers;
mod retained_pins;
mod withheld_keys;
mod writer;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{DeviceId, FileId, ShareNumber, SigningKey};
use reelswarm_log::{Author, Keyring, Log, LogChange, MachineId};
pub use reelswarm_log::{MAX_COPY_COUNT, MIN_COPY_COUNT};

pub use self::api::{Action, Command, CommandId, CommandOutput, Event, Identity, WriteBatch};
pub use self::entries::{VerificationJob, VerifiedBatch};
use self::maintenance::Maintenance;
pub use self::message::ControlMessage;
use self::origin_record::OriginRecord;
pub use self::registers::DeviceName;
use self::registers::RegisterPublisher;
use self::writer::Writer;
pub use crate::durability::{
    Backlog, CopyLocation, FileDurability, LinkReport, LocalCopy, OutputState, RecoverableFile, RetainedFile,
    RetainedPin, RetainedPinAction, RetainedPinTask, Settings, ShareState, ShareStatus, SpaceLease, SpacePurpose,
    StorageStatus, StoredCopyInfo, StoredState, VolumeSpace,
};
use crate::durability::{Context, Durability, Output, PlacementPlanner, Refusal};
pub use crate::error::{ErrorClass, ReplicaError};
use crate::rate_limit::{Rate, RateLimiter};
use crate::sync::{EntryOrigin, IndexOrigin, Readiness, SyncAction, SyncMessage, SyncState, Synchronizer};

/// Durability messages from one peer. The excess is dropped, and its sender repeats it.
const DURABILITY_MESSAGE_RATE: Rate = Rate { burst_tokens: 2048, tokens_per_second: 512 };

/// The log, with the keys that read and extend it and the synchronizer that mirrors it.
struct Core {
    device_id: DeviceId,
    signing_key: Arc<SigningKey>,
    keyring: Keyring,
    log: Log,
    synchronizer: Synchronizer,
    planner: PlacementPlanner,
    link: LinkReport,
    has_reconciled: bool,
    /// Why this device issues no receipts at present.
    refusal: Option<Refusal>,
    now: Duration,
    /// The synchronizer's clock. It equals `now`, except after [`Replica::set_sync_clock_stopped`].
    sync_time: Duration,
}

impl Core {
    fn get_context(&self) -> Context<'_> {
        let Self { signing_key, keyring, log, synchronizer, planner, .. } = self;
        let &Self { device_id, link, has_reconciled, refusal, now, .. } = self;
        Context { device_id, signing_key, keyring, log, synchronizer, planner, link, has_reconciled, refusal, now }
    }

    fn get_author(&self) -> Author<'_> {
        Author::new(&self.log, &self.signing_key, &self.keyring)
    }
}

pub struct Replica {
    core: Core,
    rng: StdRng,
    next_share_number: ShareNumber,
    reported_sync_state: SyncState,
    /// The value at the last notification.
    reported_readiness: Option<Readiness>,
    durability: Durability,
    durability_limiter: RateLimiter,
    registers: RegisterPublisher,
    maintenance: Maintenance,
    writer: Writer,
    origin_record: OriginRecord,
    commands: VecDeque<(CommandId, Command)>,
    actions: VecDeque<Action>,
    is_notification_pending: bool,
    pending_log_changes: Vec<LogChange>,
    /// The devices that have changed since the planner has read them, and since [`Self::take_changed_devices`].
    unplanned_devices: BTreeSet<DeviceId>,
    changed_devices: BTreeSet<DeviceId>,
    is_sync_clock_stopped: bool,
    is_restored: bool,
}

impl Replica {
    pub fn new(
        identity: Identity,
        settings: Settings,
        stored: StoredState,
        mut rng: StdRng,
        now: Duration,
    ) -> Result<Self, ReplicaError> {
        let (device_id, run_id) = (identity.signing_key.device_id(), rng.random());
        let registers = RegisterPublisher::new(settings.machine_id, settings.grace_period);
        let grace_period = settings.grace_period;
        let durability = Durability::new(device_id, run_id, settings, &stored, StdRng::from_rng(&mut rng), now)?;
        let withheld_keys = withheld_keys::WithheldKeys::load(&stored.local_records, now)?;
        let erased_files = erased_files::ErasedFiles::load(&stored.local_records, &stored.log, now)?;
        let mut synchronizer = Synchronizer::new(device_id, StdRng::from_rng(&mut rng), now);
        let (origin_record, index_origin) = OriginRecord::load(&stored.local_records)?;
        synchronizer.set_index_origin(index_origin);
        for entry in stored.log.iter_entries() {
            synchronizer.insert_entry(entry.into(), EntryOrigin::Disk);
        }
        let core = Core {
            device_id,
            signing_key: identity.signing_key,
            keyring: Keyring::new(device_id, Arc::unwrap_or_clone(identity.agreement_key)),
            log: stored.log,
            synchronizer,
            planner: PlacementPlanner::default(),
            link: LinkReport::default(),
            has_reconciled: false,
            refusal: Some(Refusal::Syncing),
            now,
            sync_time: now,
        };
        let mut replica = Self {
            maintenance: Maintenance::new(&core, grace_period, withheld_keys, erased_files),
            core,
            rng,
            next_share_number: ShareNumber { device: device_id, run_id, counter: 0 },
            reported_sync_state: SyncState::Syncing,
            reported_readiness: None,
            durability,
            durability_limiter: RateLimiter::new(DURABILITY_MESSAGE_RATE),
            registers,
            writer: Writer::default(),
            origin_record,
            commands: VecDeque::new(),
            actions: VecDeque::new(),
            is_notification_pending: false,
            pending_log_changes: Vec::new(),
            unplanned_devices: BTreeSet::new(),
            changed_devices: BTreeSet::new(),
            is_sync_clock_stopped: false,
            is_restored: false,
        };
        replica.mirror_all_devices();
        replica.advance_state();
        Ok(replica)
    }

    /// Call it right after [`Self::new`]. Returns whether the database has only the entries of its contacts.
    pub fn detect_empty_start(&mut self) -> bool {
        let is_empty = !self.core.log.iter_entries().any(entries::is_history);
        if is_empty {
            self.core.synchronizer.set_index_origin(IndexOrigin::Empty);
        } else {
            self.core.synchronizer.record_history();
        }
        is_empty
    }

    /// Records that the database is certainly a copy, before it has reconciled. It may lack entries that it had confirmed.
    pub fn record_copied_database(&mut self) {
        self.core.synchronizer.set_index_origin(IndexOrigin::Empty);
    }

    /// Records that the data directory was restored or copied at some time.
    pub fn record_restore(&mut self) {
        self.is_restored = true;
    }

    /// Call it right after [`Self::new`] if the database may be a backup. It may then lack pins that the group counts, so
    /// no complete copy is deleted before the reconciliation.
    pub fn record_restored_start(&mut self) {
        self.durability.copies.mark_unrecorded_copies();
    }

    /// While `may_be_torn` is set, the pin of `file_id` is not announced. The driver clears it after it has read the copy.
    pub fn set_possibly_torn(&mut self, file_id: FileId, may_be_torn: bool) {
        self.durability.copies.set_possibly_torn(file_id, may_be_torn);
    }

    /// While `is_inaccessible` is set, a drain waits for the pin of a retracted file although its copy is incomplete.
    pub fn set_inaccessible(&mut self, file_id: FileId, is_inaccessible: bool) {
        self.durability.copies.set_inaccessible(file_id, is_inaccessible);
    }

    /// Lists the pins first.
    pub fn list_possibly_torn_copies(&self) -> Vec<FileId> {
        self.durability.copies.list_possibly_torn_copies()
    }

    /// Exactly one [`Action::CompleteCommand`] with `command_id` follows.
    pub fn handle_command(&mut self, command_id: CommandId, command: Command, now: Duration) {
        self.advance_clock(now);
        self.enqueue_command(command_id, command);
        self.advance_state();
    }

    pub fn handle_event(&mut self, event: Event, now: Duration) {
        let now = self.advance_clock(now);
        match event {
            Event::Connected(peer) => self.durability.handle_connect(peer, now),
            Event::Disconnected(peer) => {
                self.core.synchronizer.handle_disconnect(peer, self.core.sync_time);
                self.durability.handle_disconnect(peer);
            }
            Event::Message { peer, bytes } => self.handle_message(peer, &bytes),
            Event::EntriesReceived(encodings) => self.insert_external_entries(&encodings),
            Event::EntriesVerified(batch) => self.insert_verified_batch(batch),
            Event::WriteCompleted => self.complete_write(),
            Event::WriteFailed { reason, is_out_of_space } => self.fail_write(reason, is_out_of_space),
            Event::CopyProgress { file_id, completed_bytes } => {
                self.durability.handle_copy_progress(file_id, completed_bytes, now)
            }
            Event::CopyCompleted { file_id, should_seed } => {
                self.durability.handle_copy_completed(file_id, should_seed, self.core.get_context());
            }
            Event::OutputPublished(file_id) => self.durability.copies.handle_output_published(file_id),
            Event::OutputChecked(file_id, state) => self.durability.copies.handle_output_checked(file_id, state),
            Event::FetchFailed { file_id, is_out_of_space } => {
                self.durability.handle_fetch_failure(file_id, is_out_of_space, now)
            }
            Event::CopyVerified(file_id) => self.durability.copies.handle_copy_verified(file_id, now),
            Event::CopyDamaged(file_id) => self.durability.copies.handle_copy_damaged(file_id, now),
            Event::CopyPresent(file_id) => self.durability.copies.handle_copy_present(file_id, now),
            Event::CopyModified(file_id) => self.durability.copies.handle_copy_modified(file_id),
            Event::CopiesServed(file_ids) => self.durability.copies.set_served_copies(file_ids),
            Event::CopiesUnconfirmed(file_ids) => self.durability.copies.set_unconfirmed_copies(file_ids),
            Event::LinkChanged(link) => self.core.link = link,
            Event::VolumeMeasured(space) => self.durability.copies.handle_measurement(space, now),
        }
        self.advance_state();
    }

    /// Reports the wall clock, from which the replica learns how long it slept or was stopped. Call it before the first
    /// input after a start or a sleep. Further calls are harmless, and a wrong clock causes no repair and no deletion.
    pub fn set_wall_time(&mut self, unix_time: Duration, now: Duration) {
        self.durability.set_wall_time(unix_time, now);
    }

    /// Call it before the first input.
    pub fn set_device_name(&mut self, name: DeviceName) {
        self.registers.set_device_name(name);
    }

    /// Replaces [`Settings::machine_id`]. A change takes effect with the next input.
    pub fn set_machine_id(&mut self, machine_id: MachineId, now: Duration) {
        self.registers.set_machine_id(machine_id, now);
    }

    /// Must be called at [`Self::get_next_deadline`] or soon after. Further calls are harmless.
    pub fn handle_tick(&mut self, now: Duration) {
        self.advance_clock(now);
        self.advance_state();
    }

    /// See [`Synchronizer::start_catch_up`].
    pub fn start_catch_up(&mut self, peers: &BTreeSet<DeviceId>, now: Duration) {
        self.advance_clock(now);
        self.core.synchronizer.start_catch_up(peers, self.core.sync_time);
        self.advance_state();
    }

    /// Ends the lease of one successful [`Command::ReserveSpace`].
    pub fn release_lease(&mut self, lease: SpaceLease) {
        self.durability.copies.release_lease(lease, self.core.now);
        self.advance_state();
    }

    /// Starts the delayed write of received entries now, for a clean shutdown.
    pub fn flush_writes(&mut self, now: Duration) {
        let now = self.advance_clock(now);
        self.writer.schedule_write(now);
        self.advance_state();
    }

    /// Stops or restarts the synchronizer's timers; all others keep running. It lets a simulation of a year omit the
    /// probes between equal logs (`journal/simulated-year.md`). A daemon cannot know that logs are equal, and must not
    /// call it. While stopped, [`Self::get_next_deadline`] omits the poll interval, so the caller chooses its own.
    pub fn set_sync_clock_stopped(&mut self, is_stopped: bool, now: Duration) {
        self.advance_clock(now);
        self.is_sync_clock_stopped = is_stopped;
    }

    /// Returns the devices that have become current, have ceased to be, or have a new `DeviceInfo` since the last call.
    pub fn take_changed_devices(&mut self) -> BTreeSet<DeviceId> {
        std::mem::take(&mut self.changed_devices)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Every input can move the deadline. Timers that tolerate the synchronizer's poll interval are not part of it.
    pub fn get_next_deadline(&self) -> Duration {
        let poll_interval = self.core.synchronizer.get_poll_interval();
        let poll_time = if self.is_sync_clock_stopped { Duration::MAX } else { self.core.now + poll_interval };
        self.durability.get_next_deadline().map_or(poll_time, |deadline| deadline.min(poll_time))
    }

    /// Threads that read the clock before they take the driver's lock can report times out of order.
    fn advance_clock(&mut self, now: Duration) -> Duration {
        if !self.is_sync_clock_stopped {
            self.core.sync_time += now.saturating_sub(self.core.now);
        }
        self.core.now = self.core.now.max(now);
        self.core.synchronizer.advance_clock(self.core.sync_time);
        self.core.now
    }

    fn handle_message(&mut self, peer: DeviceId, bytes: &[u8]) {
        if peer == self.core.device_id || !self.core.log.is_current(peer) {
            return;
        }
        self.durability.record_contact(peer, self.core.now);
        let core = &mut self.core;
        match ControlMessage::from_bytes(bytes) {
            Some(ControlMessage::Sync(message)) => {
                core.synchronizer.handle_message(peer, message, &core.log, core.sync_time)
            }
            Some(ControlMessage::Durability(message)) if self.durability_limiter.take_tokens(peer, 1, core.now) => {
                self.durability.handle_message(peer, message, core.get_context());
            }
            _ => {}
        }
    }

    fn send_message(&mut self, peer: DeviceId, message: &ControlMessage) {
        if self.core.log.is_current(peer) {
            self.actions.push_back(Action::Send { peer, bytes: message.to_bytes() });
        }
    }

    /// Derives every action that the last input and the elapsed time have made due.
    fn advance_state(&mut self) {
        for action in self.core.synchronizer.poll_actions(&self.core.log, self.core.sync_time) {
            match action {
                SyncAction::Send { peer, message: SyncMessage::Push { entries } } => self.push_entries(peer, entries),
                SyncAction::Send { peer, message } => self.send_message(peer, &ControlMessage::Sync(message)),
                SyncAction::Disconnect { peer } => self.actions.push_back(Action::Disconnect(peer)),
                SyncAction::Verify { batch_id, entries } => {
                    let job = VerificationJob { batch_id, group_id: self.core.log.group_id(), encodings: entries };
                    self.actions.push_back(Action::VerifyEntries(job));
                }
            }
        }
        self.update_device_state();
        self.maintenance.erased_files.update_awaited_pins(&self.core);
        self.advance_durability();
        while self.is_write_due() {
            self.start_write();
        }
        self.withdraw_lost_copies();
        if self.durability.take_visible_change() {
            self.is_notification_pending = true;
        }
        if std::mem::take(&mut self.is_notification_pending) {
            let log_changes = std::mem::take(&mut self.pending_log_changes);
            self.actions.push_back(Action::NotifyChange { log_changes });
        }
    }

    fn update_device_state(&mut self) {
        let sync_state = self.core.synchronizer.get_state();
        self.core.has_reconciled = self.core.synchronizer.has_reconciled();
        let readiness = Some(self.core.synchronizer.get_readiness());
        self.is_notification_pending |= std::mem::replace(&mut self.reported_readiness, readiness) != readiness;
        self.registers.expire_conflicts(self.core.now);
        let is_machine_changing = self.registers.poll_machine_change(&self.core);
        let refusal =
            if !self.core.has_reconciled || !self.core.log.is_current(self.core.device_id) || self.is_removed() {
                Some(Refusal::Syncing)
            } else if self.writer.get_error().is_some() {
                Some(Refusal::WriteFailure)
            } else if self.is_clone_detected() {
                Some(Refusal::Cloned)
            } else {
                is_machine_changing.then_some(Refusal::Syncing)
            };
        if (sync_state, refusal) != (self.reported_sync_state, self.core.refusal) {
            (self.reported_sync_state, self.core.refusal) = (sync_state, refusal);
            self.durability.mark_all_files(&self.core.log);
            self.is_notification_pending = true;
        }
    }

    fn advance_durability(&mut self) {
        if !self.unplanned_devices.is_empty() {
            self.core.planner.update_devices(&self.core.log, std::mem::take(&mut self.unplanned_devices));
        }
        self.durability.evaluate_files(self.core.get_context());
        for output in self.durability.take_outputs() {
            match output {
                Output::FetchCopy(file_id) => self.actions.push_back(Action::FetchCopy(file_id)),
                Output::CancelFetch(file_id) => self.actions.push_back(Action::CancelFetch(file_id)),
                Output::DeleteCopy(file_id) => self.actions.push_back(Action::DeleteCopy(file_id)),
                Output::DeleteOutputRecord(file_id) => self.actions.push_back(Action::ForgetOutput(file_id)),
                Output::VerifyCopy(file_id) => self.actions.push_back(Action::VerifyCopy(file_id)),
                Output::CheckCopyPresence(file_id) => self.actions.push_back(Action::CheckCopyPresence(file_id)),
                Output::Send(peer, message) => self.send_message(peer, &ControlMessage::Durability(message)),
                Output::SendAfterWrite(peer, message) => {
                    self.writer.defer_message(peer, ControlMessage::Durability(message))
                }
                Output::PublishLoss(file_id) => self.maintenance.schedule_review(file_id),
                Output::PublishHolding { file_id, is_urgent } => {
                    self.registers.schedule_holding(file_id, is_urgent, &self.core, &mut self.rng);
                    if self.durability.is_declined(file_id) {
                        self.registers.schedule_unseed(file_id, &self.core);
                    }
                }
            }
        }
    }
}
