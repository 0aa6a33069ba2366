//! The task that owns the jobs and decides which of them run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use reelswarm_crypto::FileId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::fetcher::{FetchResult, Fetcher, run_attempt};
use super::storage::JobStorage;
use super::{Job, JobAction, JobId, JobState};
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;

/// Enough concurrent fetches to hide each one's start-up; more would only delay the first result.
pub(super) const MAX_ACTIVE_JOBS: usize = 4;
/// Includes stalled jobs. Each started job holds file descriptors and reserved disk space.
const MAX_STARTED_JOBS: usize = 64;
/// Creating a job beyond this count is an error. A failed job counts until it is retried or cancelled.
const MAX_JOBS: usize = 10_000;
/// The oldest completed or cancelled jobs beyond this count are deleted.
pub(super) const MAX_FINISHED_JOBS: usize = 200;
/// A job without progress for this long no longer counts as active, so an offline seeder cannot block the queue.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Progress is sampled only while some job is waiting to start.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Command {
    Create { file_id: FileId, path: LocalPath, priority: i32, reply: oneshot::Sender<Result<Job, NodeError>> },
    Update { job_id: JobId, action: JobAction, reply: oneshot::Sender<Result<Job, NodeError>> },
    List { reply: oneshot::Sender<Vec<Job>> },
}

struct Attempt {
    task: AbortOnDropHandle<Option<FetchResult>>,
    cancellation: CancellationToken,
    completed_bytes: u64,
    last_progress_time: Instant,
}

pub(crate) struct Scheduler<F> {
    storage: JobStorage,
    fetcher: Arc<F>,
    commands: mpsc::Receiver<Command>,
    /// A running job is stored as `Queued`, here and on disk, and has an entry in `attempts`.
    jobs: BTreeMap<JobId, Job>,
    attempts: BTreeMap<JobId, Attempt>,
    /// Jobs that this process created and has never started, so they cannot have published an output.
    unattempted_jobs: BTreeSet<JobId>,
}

impl<F: Fetcher> Scheduler<F> {
    pub(super) fn new(storage: JobStorage, fetcher: F, commands: mpsc::Receiver<Command>) -> Result<Self, NodeError> {
        let jobs = storage.load_jobs()?.into_iter().map(|job| (job.job_id, job)).collect();
        let fetcher = Arc::new(fetcher);
        Ok(Self { storage, fetcher, commands, jobs, attempts: BTreeMap::new(), unattempted_jobs: BTreeSet::new() })
    }

    /// Runs until every handle is dropped. Dropping the future stops the running jobs and leaves them queued on disk.
    pub(crate) async fn run(mut self) {
        loop {
            self.schedule_jobs().await;
            let has_waiting_jobs = self.list_runnable_jobs().count() > self.attempts.len();
            tokio::select! {
                command = self.commands.recv() => match command {
                    Some(command) => self.handle_command(command).await,
                    None => return,
                },
                (job_id, result) = wait_for_attempt(&mut self.attempts) => self.finish_job(job_id, result).await,
                () = tokio::time::sleep(STALL_CHECK_INTERVAL), if has_waiting_jobs => {}
            }
            self.prune_finished_jobs().await;
        }
    }

    async fn handle_command(&mut self, command: Command) {
        match command {
            Command::Create { file_id, path, priority, reply } => {
                drop(reply.send(self.create_job(file_id, path, priority).await));
            }
            Command::Update { job_id, action, reply } => drop(reply.send(self.update_job(job_id, action).await)),
            Command::List { reply } => drop(reply.send(self.jobs.values().map(|job| self.describe_job(job)).collect())),
        }
    }

    fn describe_job(&self, job: &Job) -> Job {
        let state = if self.attempts.contains_key(&job.job_id) { JobState::Running } else { job.state };
        Job { state, ..job.clone() }
    }

    async fn create_job(&mut self, file_id: FileId, path: LocalPath, priority: i32) -> Result<Job, NodeError> {
        self.check_path_unclaimed(&path)?;
        if self.jobs.len() >= MAX_JOBS {
            return Err(NodeError::other(format!("the queue is full at {MAX_JOBS} jobs; wait or cancel some")));
        }
        // Pruning never deletes the newest job, so an ID is not reused.
        let job_id = JobId(self.jobs.keys().next_back().map_or(1, |last_id| last_id.0 + 1));
        let state = JobState::Queued;
        let job = Job { job_id, file_id, path, state, priority, size_bytes: None, digest: None, reason: None };
        let job = self.commit_job(job).await?;
        self.unattempted_jobs.insert(job_id);
        Ok(job)
    }

    fn check_path_unclaimed(&self, path: &LocalPath) -> Result<(), NodeError> {
        if let Some(job) = self.jobs.values().find(|job| !job.state.is_finished() && job.path == *path) {
            let message = format!("job {} already writes {:?}; cancel it or choose another path", job.job_id, &**path);
            return Err(NodeError::new(ErrorKind::OutputExists, message));
        }
        Ok(())
    }

    async fn update_job(&mut self, job_id: JobId, action: JobAction) -> Result<Job, NodeError> {
        if matches!(action, JobAction::Pause | JobAction::Cancel) {
            self.stop_attempt(job_id).await;
        }
        let mut job =
            self.jobs.get(&job_id).cloned().ok_or_else(|| {
                NodeError::other(format!("there is no job {job_id}; `reelswarm jobs` lists the queue"))
            })?;
        match (action, job.state) {
            (JobAction::Resume, JobState::Failed) => {
                self.check_path_unclaimed(&job.path)?;
                (job.state, job.reason) = (JobState::Queued, None);
            }
            (JobAction::Cancel, JobState::Cancelled | JobState::Failed) => job.state = JobState::Cancelled,
            (_, state) if state.is_finished() => {
                let state = format!("{state:?}").to_lowercase();
                return Err(NodeError::other(format!("job {job_id} cannot be changed because its state is {state}")));
            }
            (JobAction::Pause, _) => job.state = JobState::Paused,
            (JobAction::Resume, _) => job.state = JobState::Queued,
            (JobAction::Cancel, _) => job.state = JobState::Cancelled,
            (JobAction::SetPriority(priority), _) => job.priority = priority,
        }
        self.commit_job(job).await
    }

    async fn commit_job(&mut self, job: Job) -> Result<Job, NodeError> {
        self.storage.write_job(&job).await?;
        let description = self.describe_job(&job);
        self.jobs.insert(job.job_id, job);
        Ok(description)
    }

    async fn finish_job(&mut self, job_id: JobId, result: FetchResult) {
        self.attempts.remove(&job_id);
        let job = self.jobs.get_mut(&job_id).expect("a job with an attempt is unfinished, so it was not pruned");
        match result {
            Ok(outcome) => {
                job.state = JobState::Completed;
                (job.size_bytes, job.digest) = (Some(outcome.size_bytes), Some(outcome.digest));
            }
            Err(error) => {
                tracing::warn!(%job_id, reason = ?error.message, "fetch job failed");
                (job.state, job.reason) = (JobState::Failed, Some(error.message));
            }
        }
        // If this write fails, the next start retries the job and finds any output that it published.
        if let Err(error) = self.storage.write_job(job).await {
            tracing::warn!(%job_id, %error, "cannot record the result of a job");
        }
    }

    async fn prune_finished_jobs(&mut self) {
        let finished_jobs =
            self.jobs.values().rev().filter(|job| matches!(job.state, JobState::Completed | JobState::Cancelled));
        let expired_ids: Vec<JobId> = finished_jobs.skip(MAX_FINISHED_JOBS).map(|job| job.job_id).collect();
        for job_id in expired_ids {
            self.jobs.remove(&job_id);
            self.unattempted_jobs.remove(&job_id);
            self.storage.delete_job(job_id).await;
        }
    }

    fn list_runnable_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().filter(|job| job.state == JobState::Queued)
    }

    async fn schedule_jobs(&mut self) {
        self.sample_progress();
        let selected_ids = self.select_jobs();
        let started_ids: BTreeSet<JobId> = self.attempts.keys().copied().collect();
        for &job_id in started_ids.difference(&selected_ids) {
            self.stop_attempt(job_id).await;
        }
        for &job_id in selected_ids.difference(&started_ids) {
            let job = &self.jobs[&job_id];
            let is_retry = !self.unattempted_jobs.remove(&job_id);
            let cancellation = CancellationToken::new();
            let attempt =
                run_attempt(self.fetcher.clone(), job.file_id, job.path.to_path_buf(), is_retry, cancellation.clone());
            let task = AbortOnDropHandle::new(tokio::spawn(attempt));
            self.attempts
                .insert(job_id, Attempt { task, cancellation, completed_bytes: 0, last_progress_time: Instant::now() });
        }
    }

    fn sample_progress(&mut self) {
        for (job_id, attempt) in &mut self.attempts {
            let completed_bytes = self.fetcher.get_completed_bytes(self.jobs[job_id].file_id);
            if completed_bytes != attempt.completed_bytes {
                (attempt.completed_bytes, attempt.last_progress_time) = (completed_bytes, Instant::now());
            }
        }
    }

    /// Selects jobs by priority, then by age. An active job excludes all jobs of a lower priority, which would share
    /// its bandwidth.
    fn select_jobs(&self) -> BTreeSet<JobId> {
        let mut candidates: Vec<&Job> = self.list_runnable_jobs().collect();
        candidates.sort_by_key(|job| Reverse(job.priority));
        let mut selected_ids = BTreeSet::new();
        let mut active_count = 0;
        let mut min_priority = i32::MIN;
        for job in candidates.into_iter().take(MAX_STARTED_JOBS) {
            if job.priority < min_priority {
                break;
            }
            let attempt = self.attempts.get(&job.job_id);
            // A started job is never preempted for one of equal priority, since a restart repeats its decryption.
            if attempt.is_none() && active_count >= MAX_ACTIVE_JOBS {
                continue;
            }
            selected_ids.insert(job.job_id);
            if attempt.is_none_or(|attempt| attempt.last_progress_time.elapsed() < STALL_TIMEOUT) {
                active_count += 1;
                min_priority = job.priority;
            }
        }
        selected_ids
    }

    /// Returns after the attempt has ended. One that had begun to publish its output finishes its job.
    async fn stop_attempt(&mut self, job_id: JobId) {
        let Some(attempt) = self.attempts.remove(&job_id) else { return };
        attempt.cancellation.cancel();
        if let Ok(Some(result)) = attempt.task.await {
            self.finish_job(job_id, result).await;
        }
    }
}

async fn wait_for_attempt(attempts: &mut BTreeMap<JobId, Attempt>) -> (JobId, FetchResult) {
    poll_fn(|context| {
        for (&job_id, attempt) in attempts.iter_mut() {
            if let Poll::Ready(result) = attempt.task.poll_unpin(context) {
                let result =
                    result.map(|result| result.expect("`stop_attempt` removes an attempt before cancelling it"));
                return Poll::Ready((job_id, result.map_err(NodeError::other).flatten()));
            }
        }
        Poll::Pending
    })
    .await
}
