//! Executes the replica's actions, and feeds it link events, results and ticks.
//!
//! The replica bounds the work that is outstanding: one database write, which yields group commit, a fixed number of
//! bytes of unverified entries, and one fetch or verification for each copy.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reelswarm_proto::replica::{Action, Event, VerificationJob, WriteBatch};
use reelswarm_store::DatabaseBatch;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::group_view::GroupView;
use crate::admission::{Presenter, serve_guests};
use crate::control::Control;
use crate::copies::{CopyFetcher, CopyTasks, run_deletions};
use crate::error::ErrorKind;
use crate::transport::{GuestRequest, LinkEvent, Transport};

/// Signature batches that are checked in parallel. Four outpace a bulk load at 1 Gbit/s.
const MAX_SIGNATURE_THREAD_COUNT: usize = 4;
/// Batches of up to this many entries take about 0.3 ms. The driver checks them itself, which saves three thread wakeups.
const MAX_INLINE_ENTRY_COUNT: usize = 8;
/// Prevents a busy loop if the replica keeps reporting a deadline in the past.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(1);

struct Driver {
    control: Control,
    transport: Transport,
    presenter: Presenter,
    copy_tasks: CopyTasks,
    writes: JoinSet<Event>,
    signature_checks: JoinSet<Event>,
    signature_threads: Arc<Semaphore>,
}

/// Runs the control plane until `stop_signal` completes, then writes the entries that are only in memory.
pub(crate) async fn run_driver(
    control: Control,
    transport: Transport,
    fetcher: Arc<dyn CopyFetcher>,
    mut link_events: mpsc::Receiver<LinkEvent>,
    guest_requests: mpsc::Receiver<GuestRequest>,
    stop_signal: impl Future,
) {
    tokio::spawn(serve_guests(control.clone(), guest_requests));
    tokio::spawn(run_deletions(control.clone()));
    let mut driver = Driver {
        control: control.clone(),
        transport,
        presenter: Presenter::new(control.clone()),
        copy_tasks: CopyTasks::new(control.clone(), fetcher),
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
            Some(event) = join_task(&mut driver.writes) => control.report_event(event),
            Some(event) = join_task(&mut driver.signature_checks) => control.report_event(event),
            Some(()) = driver.copy_tasks.report_next_result() => {}
            () = control.0.has_actions.notified() => {}
            () = sleep_until(tick_time) => {
                control.update_replica(|replica, now| replica.handle_tick(now));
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

impl Driver {
    /// Returns the time of the next tick.
    fn execute_actions(&mut self) -> Instant {
        let mut replica = self.control.0.replica.lock();
        let actions: Vec<Action> = std::iter::from_fn(|| replica.poll_action()).collect();
        self.control.0.has_log_backlog.store(replica.synchronizer().has_backlog(), Ordering::Relaxed);
        let deadline = replica.get_next_deadline();
        if self.control.get_group_view().version != replica.log().device_version() {
            let view = GroupView::new(replica.log(), replica.device_id(), &self.control.0.site);
            *self.control.0.group_view.lock() = Arc::new(view);
        }
        drop(replica);
        actions.into_iter().for_each(|action| self.execute_action(action));
        self.control.0.clock.lock().convert_deadline(deadline)
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Send { peer, bytes } => self.transport.send_control(peer, bytes),
            Action::Disconnect(peer) => self.transport.disconnect(peer),
            Action::Persist(batch) => self.start_write(batch),
            Action::VerifyEntries(job) if job.entry_count() <= MAX_INLINE_ENTRY_COUNT => {
                self.control.report_event(Event::EntriesVerified(job.run(&mut rand::rng())));
            }
            Action::VerifyEntries(job) => self.start_signature_check(job),
            Action::CompleteCommand { command_id, result } => {
                if let Some(reply) = self.control.0.pending_commands.lock().remove(&command_id) {
                    // The caller may have stopped waiting.
                    let _ = reply.send(result);
                }
            }
            Action::FetchCopy(file_id) => self.copy_tasks.start_fetch(file_id),
            Action::CancelFetch(file_id) => self.copy_tasks.cancel_fetch(file_id),
            Action::VerifyCopy(file_id) => self.copy_tasks.start_verification(file_id),
            Action::CheckCopyPresence(file_id) => self.copy_tasks.start_presence_check(file_id),
            Action::DeleteCopy(file_id) => self.copy_tasks.start_deletion(file_id),
            Action::ForgetOutput(file_id) => self.copy_tasks.forget_output(file_id),
            Action::NotifyChange { log_changes } => {
                self.control.0.changes.send_modify(|change_count| *change_count += 1);
                if !log_changes.is_empty() {
                    self.control.publish_log_changes(log_changes);
                }
            }
        }
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Connected(peer) => self.control.report_event(Event::Connected(peer)),
            LinkEvent::Disconnected(peer) => self.control.report_event(Event::Disconnected(peer)),
            LinkEvent::Message(peer, bytes) => self.control.report_event(Event::Message { peer, bytes }),
            LinkEvent::Refused(peer) => self.presenter.present_credentials(peer),
        }
    }

    fn start_write(&mut self, batch: WriteBatch) {
        let WriteBatch { inserted_entries, deleted_entries, local_records } = batch;
        let batch = DatabaseBatch { inserted_entries, deleted_entries, local_records };
        let control = self.control.clone();
        self.writes.spawn(async move {
            let Err(error) = control.commit_batch(batch).await else { return Event::WriteCompleted };
            // The replica retries, and the log file may be on the same full volume.
            if control.read_replica(|replica| replica.get_write_error().is_none()) {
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
            self.control.update_replica(|replica, now| replica.flush_writes(now));
            self.execute_actions();
            if let Some(event) = join_task(&mut self.writes).await {
                self.control.report_event(event);
            }
        }
        // The audit record needs the changes of the last write. No further write may start.
        let actions = Vec::from_iter(std::iter::from_fn(|| self.control.0.replica.lock().poll_action()));
        for action in actions.into_iter().filter(|action| matches!(action, Action::NotifyChange { .. })) {
            self.execute_action(action);
        }
    }
}
