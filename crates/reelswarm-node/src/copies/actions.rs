//! Executes the replica's actions on stored copies: fetch, verify and delete.
//!
//! Invariant: the result of a task never reaches the replica after an action that cancelled the task or deleted its
//! copy. A late report would otherwise make a deleted copy count as complete.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use reelswarm_proto::swarm::TrafficClass;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::Copies;
use crate::blocking::run_blocking;
use crate::error::{ErrorKind, NodeError};
use crate::replica::{CopyExecutor, ReplicaHandle};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// What the replica needs from the data path.
pub(crate) trait CopyFetcher: Send + Sync {
    /// Completes or repairs the stored copy, and reports it to the replica.
    fn fetch_copy(&self, file_id: FileId, class: TrafficClass) -> BoxFuture<'_, Result<(), NodeError>>;

    fn get_completed_bytes(&self, file_id: FileId) -> Option<u64>;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum TaskKey {
    Fetch(FileId),
    Verification(FileId),
    PresenceCheck(FileId),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Deletion {
    Copy(FileId),
    OutputRecord(FileId),
}

pub(crate) struct CopyTasks {
    copies: Copies,
    fetcher: Arc<dyn CopyFetcher>,
    tasks: JoinSet<(TaskKey, Option<Event>)>,
    current_tasks: HashMap<TaskKey, AbortHandle>,
}

impl CopyTasks {
    pub fn new(copies: Copies, fetcher: Arc<dyn CopyFetcher>) -> Self {
        Self { copies, fetcher, tasks: JoinSet::new(), current_tasks: HashMap::new() }
    }

    fn start_task(&mut self, key: TaskKey, task: impl Future<Output = Option<Event>> + Send + 'static) {
        self.cancel_task(key);
        self.current_tasks.insert(key, self.tasks.spawn(async move { (key, task.await) }));
    }

    fn cancel_task(&mut self, key: TaskKey) {
        if let Some(task) = self.current_tasks.remove(&key) {
            task.abort();
        }
    }
}

impl CopyExecutor for CopyTasks {
    fn start_fetch(&mut self, file_id: FileId) {
        let (replica, fetcher) = (self.copies.replica.clone(), self.fetcher.clone());
        let is_second_copy = replica.read_replica(|replica| {
            replica.get_file_durability(file_id).is_none_or(|file| file.pinned_copy_count <= 1)
        });
        let class = if is_second_copy { TrafficClass::Replica } else { TrafficClass::Repair };
        self.start_task(TaskKey::Fetch(file_id), async move {
            // A successful transfer has reported its copy while it held a lease.
            let error = tokio::select! {
                result = fetcher.fetch_copy(file_id, class) => result.err()?,
                never = report_progress(&replica, &*fetcher, file_id) => match never {},
            };
            tracing::warn!(%file_id, %error, "cannot fetch a copy");
            Some(Event::FetchFailed { file_id, is_out_of_space: error.kind == ErrorKind::NoSpace })
        });
    }

    fn cancel_fetch(&mut self, file_id: FileId) {
        self.cancel_task(TaskKey::Fetch(file_id));
    }

    fn start_verification(&mut self, file_id: FileId) {
        let copies = self.copies.clone();
        self.start_task(TaskKey::Verification(file_id), async move { Some(copies.check_copy_content(file_id).await) });
    }

    fn start_presence_check(&mut self, file_id: FileId) {
        let copies = self.copies.clone();
        self.start_task(
            TaskKey::PresenceCheck(file_id),
            async move { Some(copies.check_copy_presence(file_id).await) },
        );
    }

    fn start_deletion(&mut self, file_id: FileId) {
        self.cancel_task(TaskKey::PresenceCheck(file_id));
        self.cancel_task(TaskKey::Verification(file_id));
        self.copies.state.verified_change_times.lock().remove_time(file_id);
        self.copies.state.pending_deletions.send_modify(|deletions| deletions.push_back(Deletion::Copy(file_id)));
    }

    fn forget_output(&mut self, file_id: FileId) {
        self.copies
            .state
            .pending_deletions
            .send_modify(|deletions| deletions.push_back(Deletion::OutputRecord(file_id)));
    }

    async fn report_next_result(&mut self) -> Option<()> {
        if let Ok((task_id, (key, event))) = self.tasks.join_next_with_id().await?
            && self.current_tasks.get(&key).is_some_and(|task| task.id() == task_id)
        {
            self.current_tasks.remove(&key);
            if let Some(event) = event {
                self.copies.replica.report_event(event);
            }
        }
        Some(())
    }
}

async fn report_progress(replica: &ReplicaHandle, fetcher: &dyn CopyFetcher, file_id: FileId) -> Infallible {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        if let Some(completed_bytes) = fetcher.get_completed_bytes(file_id) {
            replica.report_event(Event::CopyProgress { file_id, completed_bytes });
        }
    }
}

/// Deletes the queued copies in order. Each stays in the queue until it is gone, so that callers can wait for that.
pub(crate) async fn run_deletions(copies: Copies) {
    let mut deletions = copies.state.pending_deletions.subscribe();
    while let Ok(deletion) = deletions.wait_for(|queue| !queue.is_empty()).await.map(|queue| queue[0]) {
        let owner = copies.clone();
        let delete = move || match deletion {
            Deletion::Copy(file_id) => owner.store.delete_copy(file_id),
            Deletion::OutputRecord(file_id) => owner.outputs.forget_output(file_id),
        };
        if let Err(error) = run_blocking(delete).await {
            tracing::warn!(?deletion, %error, "cannot delete a copy; it is found again at the next start");
        }
        copies.state.pending_deletions.send_modify(|queue| _ = queue.pop_front());
    }
}
