//! Executes the replica's actions, and feeds it link events, results and ticks.
//!
//! The replica bounds the work that is outstanding: one database write, which yields group commit, a fixed number of
//! bytes of unverified entries, and one fetch or verification for each copy.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_crypto::FileId;
use reelswarm_log::LogChange;
use reelswarm_proto::replica::{Action, Event, VerificationJob, WriteBatch};
use reelswarm_store::DatabaseBatch;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{ReplicaHandle, State};
use crate::error::ErrorKind;
use crate::transport::{LinkEvent, Transport};

/// Signature batches that are checked in parallel. Four outpace a bulk load at 1 Gbit/s.
const MAX_SIGNATURE_THREAD_COUNT: usize = 4;
/// Batches of up to this many entries take about 0.3 ms. The driver checks them itself, which saves three thread wakeups.
const MAX_INLINE_ENTRY_COUNT: usize = 8;
/// Prevents a busy loop if the replica keeps reporting a deadline in the past.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(1);

/// Executes the replica's actions on stored copies. No method but the last one may wait.
pub(crate) trait CopyExecutor {
    fn start_fetch(&mut self, file_id: FileId);
    fn cancel_fetch(&mut self, file_id: FileId);
    fn start_verification(&mut self, file_id: FileId);
    fn start_presence_check(&mut self, file_id: FileId);
    fn start_deletion(&mut self, file_id: FileId);
    fn forget_output(&mut self, file_id: FileId);
    /// Waits for a task to end, and reports its result to the replica. Returns `None` at once if there is none.
    fn report_next_result(&mut self) -> impl Future<Output = Option<()>> + Send;
}

/// The components that the driver calls. They depend on the replica, so it cannot name them.
pub(crate) struct DriverHooks<C> {
    pub copy_tasks: C,
    /// Called when a peer refuses a link.
    pub handle_refusal: Box<dyn FnMut(DeviceId) + Send>,
    /// Receives every change of the log, in order.
    pub handle_log_changes: Box<dyn FnMut(Vec<LogChange>) + Send>,
}

struct Driver<C> {
    handle: ReplicaHandle,
    transport: Transport,
    hooks: DriverHooks<C>,
    writes: JoinSet<Event>,
    signature_checks: JoinSet<Event>,
    signature_threads: Arc<Semaphore>,
}

/// Runs the replica until `stop_signal` completes, then writes the entries that are only in memory.
pub(crate) async fn run_driver(
    handle: ReplicaHandle,
    transport: Transport,
    hooks: DriverHooks<impl CopyExecutor>,
    mut link_events: mpsc::Receiver<LinkEvent>,

    stop_signal: impl Future,
) {
    let mut driver = Driver {
        handle: handle.clone(),
        transport,
        hooks,
        writes: JoinSet::new(),
        signature_checks: JoinSet::new(),
        signature_threads: Arc::new(Semaphore::new(MAX_SIGNATURE_THREAD_COUNT)),
    };
    let mut stop_signal = pin!(stop_signal);
    let mut earliest_tick_time = Instant::now();
    loop {
        let tick_time = driver.execute_actions().max(earliest_tick_time);
        tokio::select! {
            Some(event) = link_events.recv() => driver.handle_link_event(event),
            Some(event) = join_task(&mut driver.writes) => handle.report_event(event),
            Some(event) = join_task(&mut driver.signature_checks) => handle.report_event(event),
            Some(()) = driver.hooks.copy_tasks.report_next_result() => {}
            () = handle.0.has_actions.notified() => {}
            () = sleep_until(tick_time) => {
                handle.update_replica(|replica, now| replica.handle_tick(now));
                earliest_tick_time = Instant::now() + MIN_TICK_INTERVAL;
            }
            _ = &mut stop_signal => break,
        }
    }
    driver.flush_writes().await;
}

async fn join_task(tasks: &mut JoinSet<Event>) -> Option<Event> {
    Some(tasks.join_next().await?.expect("writes and signature checks are not cancelled and do not panic"))
}

impl<C: CopyExecutor> Driver<C> {
    /// Returns the time of the next tick.
    fn execute_actions(&mut self) -> Instant {
        let mut state = self.handle.0.state.lock();
        let State { replica, clock, .. } = &mut *state;
        let actions: Vec<Action> = std::iter::from_fn(|| replica.poll_action()).collect();
        self.handle.0.has_log_backlog.store(replica.synchronizer().has_backlog(), Ordering::Relaxed);
        let tick_time = clock.convert_deadline(replica.get_next_deadline());
        let view = self.handle.get_group_view();
        if view.version != replica.log().device_version() {
            let changed_ids = replica.take_changed_devices();
            self.handle.replace_group_view(view.apply_changes(replica.log(), changed_ids));
        }
        drop(state);
        actions.into_iter().for_each(|action| self.execute_action(action));
        tick_time
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Send { peer, bytes } => self.transport.send_control(peer, bytes),
            Action::Disconnect(peer) => self.transport.disconnect(peer),
            Action::Persist(batch) => self.start_write(batch),
            Action::VerifyEntries(job) if job.entry_count() <= MAX_INLINE_ENTRY_COUNT => {
                self.handle.report_event(Event::EntriesVerified(job.run(&mut rand::rng())));
            }
            Action::VerifyEntries(job) => self.start_signature_check(job),
            Action::CompleteCommand { command_id, result } => {
                let reply = self.handle.0.state.lock().pending_commands.remove(&command_id);
                if let Some(reply) = reply {
                    // The caller may have stopped waiting.
                    let _ = reply.send(result);
                }
            }
            Action::FetchCopy(file_id) => self.hooks.copy_tasks.start_fetch(file_id),
            Action::CancelFetch(file_id) => self.hooks.copy_tasks.cancel_fetch(file_id),
            Action::VerifyCopy(file_id) => self.hooks.copy_tasks.start_verification(file_id),
            Action::CheckCopyPresence(file_id) => self.hooks.copy_tasks.start_presence_check(file_id),
            Action::DeleteCopy(file_id) => self.hooks.copy_tasks.start_deletion(file_id),
            Action::ForgetOutput(file_id) => self.hooks.copy_tasks.forget_output(file_id),
            Action::NotifyChange { log_changes } => {
                self.handle.0.changes.send_modify(|change_count| *change_count += 1);
                if !log_changes.is_empty() {
                    self.handle.publish_log_changes(&log_changes);
                    (self.hooks.handle_log_changes)(log_changes);
                }
            }
        }
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Connected(peer) => self.handle.report_event(Event::Connected(peer)),
            LinkEvent::Disconnected(peer) => self.handle.report_event(Event::Disconnected(peer)),
            LinkEvent::Message(peer, bytes) => self.handle.report_event(Event::Message { peer, bytes }),
            LinkEvent::Refused(peer) => (self.hooks.handle_refusal)(peer),
        }
    }

    fn start_write(&mut self, batch: WriteBatch) {
        let WriteBatch { inserted_entries, deleted_entries, local_records } = batch;
        let batch = DatabaseBatch { inserted_entries, deleted_entries, local_records };
        let handle = self.handle.clone();
        self.writes.spawn(async move {
            let Err(error) = handle.commit_batch(batch).await else { return Event::WriteCompleted };
            // The replica retries, and the log file may be on the same full volume.
            if handle.read_replica(|replica| replica.get_write_error().is_none()) {
                tracing::error!(%error, "cannot write the entry database");
            }
            Event::WriteFailed { is_out_of_space: error.kind == ErrorKind::NoSpace, reason: error.message }
        });
    }

    fn start_signature_check(&mut self, job: VerificationJob) {
        let threads = self.signature_threads.clone();
        self.signature_checks.spawn(async move {
            let _permit = threads.acquire().await;
            match tokio::task::spawn_blocking(move || job.run(&mut rand::rng())).await {
                Ok(batch) => Event::EntriesVerified(batch),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            }
        });
    }

    async fn flush_writes(&mut self) {
        // The first round may only complete a write that was already running.
        for _ in 0..2 {
            self.handle.update_replica(|replica, now| replica.flush_writes(now));
            self.execute_actions();
            if let Some(event) = join_task(&mut self.writes).await {
                self.handle.report_event(event);
            }
        }
        // The audit record needs the changes of the last write. No further write may start.
        let actions = Vec::from_iter(std::iter::from_fn(|| self.handle.0.state.lock().replica.poll_action()));
        for action in actions.into_iter().filter(|action| matches!(action, Action::NotifyChange { .. })) {
            self.execute_action(action);
        }
    }
}
