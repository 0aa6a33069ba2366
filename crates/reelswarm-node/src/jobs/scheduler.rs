//! The task that owns the jobs and runs their attempts.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::fetcher::{AttemptFailure, AttemptResult, CompletedStep, Fetcher, monitor_volume, run_attempt};
use super::output_name::derive_next_name;
use super::selection::{Activity, Candidate, JobSelector, MAX_ACTIVE_JOBS};
use super::storage::JobStorage;
use super::{Job, JobAction, JobId, JobRequest, JobState};
use crate::data_directory::VolumeIdentity;
use crate::error::{ErrorKind, NodeError};
use crate::local_path::LocalPath;
use crate::transfer::JobClasses;

/// Creating a job beyond this count is an error. Those that can be pruned do not count.
pub(super) const MAX_JOBS: usize = 10_000;
/// The oldest finished jobs beyond this count are deleted, except failed ones that wait for `jobs resume`.
pub(super) const MAX_FINISHED_JOBS: usize = 200;
/// A subscription has at most this many jobs that wait for their first attempt, and adds more once half have had it.
pub(super) const SUBSCRIPTION_WINDOW: usize = 200;
/// Progress is sampled only while some job is waiting to start, or may have to stop.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that the queue waits for a call on the volume of one job.
const VOLUME_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) enum Command {
    Create { request: Box<JobRequest>, reply: oneshot::Sender<Result<Job, NodeError>> },
    Update { job_id: JobId, action: JobAction, reply: oneshot::Sender<Result<Job, NodeError>> },
    Rebind { directory: PathBuf, volume: (LocalPath, VolumeIdentity), reply: oneshot::Sender<Result<(), NodeError>> },
    List { reply: oneshot::Sender<Vec<Job>> },
    CountRoom { directory: PathBuf, priority: i32, reply: oneshot::Sender<usize> },
}

struct Attempt {
    task: AbortOnDropHandle<Option<AttemptResult>>,
    cancellation: CancellationToken,
    is_stopping: bool,
    is_volume_hung: Arc<AtomicBool>,
}

pub(crate) struct Scheduler<F> {
    storage: JobStorage,
    fetcher: Arc<F>,
    commands: mpsc::Receiver<Command>,
    /// A running job is stored as `Queued`, here and on disk, and has an entry in `attempts`.
    jobs: BTreeMap<JobId, Job>,
    attempts: BTreeMap<JobId, Attempt>,
    activities: BTreeMap<JobId, Activity>,
    selector: JobSelector,
    /// Jobs that this process created and has never started, so they cannot have published an output.
    unattempted_jobs: BTreeSet<JobId>,
    /// Jobs that this process created, and whose attempts were all stopped before their publication.
    unpublished_jobs: BTreeSet<JobId>,
    /// The updates of each job that wait until its cancelled attempt has ended.
    deferred_commands: BTreeMap<JobId, Vec<Command>>,
    /// Jobs whose result is not on disk yet, so that a restart would attempt them again.
    unrecorded_jobs: BTreeSet<JobId>,
    /// When each job last changed in this process. Pruning starts with the least recent.
    change_times: BTreeMap<JobId, Instant>,
}

impl<F: Fetcher> Scheduler<F> {
    pub(super) fn new(storage: JobStorage, fetcher: F, commands: mpsc::Receiver<Command>) -> Result<Self, NodeError> {
        let jobs: BTreeMap<_, _> = storage.load_jobs()?.into_iter().map(|job| (job.job_id, job)).collect();
        jobs.values().for_each(|job| report_liveness(&fetcher, None, job));
        let fetcher = Arc::new(fetcher);
        Ok(Self {
            storage,
            fetcher,
            commands,
            jobs,
            attempts: BTreeMap::new(),
            activities: BTreeMap::new(),
            selector: JobSelector::default(),
            unattempted_jobs: BTreeSet::new(),
            unpublished_jobs: BTreeSet::new(),
            deferred_commands: BTreeMap::new(),
            unrecorded_jobs: BTreeSet::new(),
            change_times: BTreeMap::new(),
        })
    }

    /// Runs until every handle is dropped. Dropping the future stops the running jobs and leaves them queued on disk.
    pub(crate) async fn run(mut self) {
        loop {
            self.schedule_jobs().await;
            let has_waiting_jobs = list_runnable_jobs(&self.jobs).count() > self.attempts.len().min(MAX_ACTIVE_JOBS);
            tokio::select! {
                command = self.commands.recv() => match command {
                    Some(command) => self.handle_command(command).await,
                    None => return,
                },
                (job_id, result) = wait_for_attempt(&mut self.attempts) => self.end_attempt(job_id, result).await,
                () = tokio::time::sleep(STALL_CHECK_INTERVAL), if has_waiting_jobs || !self.unrecorded_jobs.is_empty() => {}
            }
            self.write_unrecorded_results().await;
            self.prune_finished_jobs().await;
        }
    }

    async fn handle_command(&mut self, command: Command) {
        match command {
            Command::Create { request, reply } => drop(reply.send(self.create_job(*request).await)),
            Command::Update { job_id, action, reply } => {
                if matches!(action, JobAction::Pause | JobAction::Cancel) {
                    self.stop_attempt(job_id).await;
                }
                if self.attempts.get(&job_id).is_some_and(|attempt| attempt.is_stopping) {
                    self.deferred_commands.entry(job_id).or_default().push(Command::Update { job_id, action, reply });
                } else {
                    drop(reply.send(self.update_job(job_id, action).await));
                }
            }
            Command::Rebind { directory, volume, reply } => {
                drop(reply.send(self.rebind_jobs(&directory, volume).await))
            }
            Command::List { reply } => drop(reply.send(self.jobs.values().map(|job| self.describe_job(job)).collect())),
            Command::CountRoom { directory, priority, reply } => {
                _ = reply.send(self.count_room(&directory, priority));
            }
        }
    }

    /// A job that is paused, stalled or failing has left the window, so it holds back no other file.
    fn count_room(&self, directory: &Path, priority: i32) -> usize {
        let stored_jobs = self.jobs.values().filter(|job| !job.is_prunable());
        let own_jobs = stored_jobs
            .clone()
            .filter(|job| job.should_retry && job.priority == priority && job.get_root_directory() == directory);
        let is_waiting = |job: &&Job| job.state == JobState::Queued && !self.activities.contains_key(&job.job_id);
        let window_room = SUBSCRIPTION_WINDOW.saturating_sub(own_jobs.clone().filter(is_waiting).count());
        // Each subscription leaves as many jobs free as it has.
        let queue_room = MAX_JOBS.saturating_sub(stored_jobs.count() + own_jobs.count()) / 2;
        if window_room < SUBSCRIPTION_WINDOW / 2 { 0 } else { window_room.min(queue_room) }
    }

    fn describe_job(&self, job: &Job) -> Job {
        if self.attempts.contains_key(&job.job_id) {
            return Job { state: JobState::Running, reason: None, error_kind: None, ..job.clone() };
        }
        // A client may move a completed output away, and a restart would then write it again.
        if job.state == JobState::Completed && self.unrecorded_jobs.contains(&job.job_id) {
            let reason = Some("its result cannot be recorded; free space in the data directory".to_owned());
            return Job { state: JobState::Running, reason, ..job.clone() };
        }
        Job { is_retracted: job.state == JobState::Completed && self.fetcher.is_retracted(job.file_id), ..job.clone() }
    }

    async fn create_job(&mut self, request: JobRequest) -> Result<Job, NodeError> {
        self.check_path_unclaimed(&request.path)?;
        if self.jobs.values().filter(|job| !job.is_prunable()).count() >= MAX_JOBS {
            return Err(NodeError::refusal(format!("the queue is full at {MAX_JOBS} jobs; wait or cancel some")));
        }
        // Pruning never deletes the newest job, so an ID is not reused.
        let job_id = JobId(self.jobs.keys().next_back().map_or(1, |last_id| last_id.0 + 1));
        let may_exist = request.may_exist;
        let job = self.commit_job(request.into_job(job_id)).await?;
        if !may_exist {
            self.unattempted_jobs.insert(job_id);
            self.unpublished_jobs.insert(job_id);
        }
        Ok(job)
    }

    async fn rebind_jobs(
        &mut self,
        directory: &Path,
        (mount_point, volume): (LocalPath, VolumeIdentity),
    ) -> Result<(), NodeError> {
        let is_affected = |job: &&Job| {
            job.should_retry
                && !job.state.is_finished()
                && job.get_root_directory() == directory
                && job.volume != Some(volume)
        };
        for job in Vec::from_iter(self.jobs.values().filter(is_affected).cloned()) {
            self.commit_job(Job { mount_point: Some(mount_point.clone()), volume: Some(volume), ..job }).await?;
        }
        Ok(())
    }

    fn check_path_unclaimed(&self, path: &LocalPath) -> Result<(), NodeError> {
        if let Some(job) = self.jobs.values().find(|job| !job.state.is_finished() && job.path == *path) {
            let message = format!("job {} already writes {:?}; cancel it or choose another path", job.job_id, &**path);
            return Err(NodeError::new(ErrorKind::OutputExists, message));
        }
        Ok(())
    }

    /// Returns the first alternative path of `job` that no unfinished job has.
    fn find_alternative_path(&self, job: &Job) -> Option<LocalPath> {
        std::iter::successors(job.alternative_path.clone(), derive_next_path)
            .find(|path| self.check_path_unclaimed(path).is_ok())
    }

    async fn update_job(&mut self, job_id: JobId, action: JobAction) -> Result<Job, NodeError> {
        let mut job =
            self.jobs.get(&job_id).cloned().ok_or_else(|| {
                NodeError::refusal(format!("there is no job {job_id}; `reelswarm jobs` lists the queue"))
            })?;
        match (action, job.state) {
            (JobAction::Resume, JobState::Failed) => {
                if let Err(error) = self.check_path_unclaimed(&job.path) {
                    // A job with a digest has published its output at `job.path`.
                    job.path = self.find_alternative_path(&job).filter(|_| job.digest.is_none()).ok_or(error)?;
                    job.alternative_path = derive_next_path(&job.path);
                }
                (job.state, job.reason, job.error_kind) = (JobState::Queued, None, None);
            }
            (JobAction::Cancel, JobState::Cancelled | JobState::Failed) => job.state = JobState::Cancelled,
            (_, state) if state.is_finished() => {
                let state = format!("{state:?}").to_lowercase();
                return Err(NodeError::refusal(format!("job {job_id} cannot be changed because its state is {state}")));
            }
            (JobAction::Pause | JobAction::Cancel, _) if job.is_finishing() => {
                return Err(NodeError::refusal(format!(
                    "job {job_id} cannot be stopped: only its manifest or mtime remains to be written"
                )));
            }
            (JobAction::Pause | JobAction::Cancel, JobState::Queued) if self.may_have_published(&job).await? => {
                return Err(NodeError::refusal(format!(
                    "job {job_id} cannot be stopped: its output already exists and remains to be verified"
                )));
            }
            (JobAction::Pause, _) => job.state = JobState::Paused,
            (JobAction::Resume, _) => job.state = JobState::Queued,
            (JobAction::Cancel, _) => job.state = JobState::Cancelled,
            (JobAction::SetPriority(priority), _) => job.priority = priority,
        }
        if !self.attempts.contains_key(&job_id) {
            // Ends the delay of a retry.
            self.activities.remove(&job_id);
        }
        self.commit_job(job).await
    }

    /// A crash can separate the publication of an output from the record of it.
    async fn may_have_published(&self, job: &Job) -> Result<bool, NodeError> {
        if self.unpublished_jobs.contains(&job.job_id) || !self.fetcher.may_have_fetched(job.file_id).await {
            return Ok(false);
        }
        let result = timeout(VOLUME_WAIT_TIMEOUT, tokio::fs::symlink_metadata(&*job.path)).await;
        result.map(|metadata| metadata.is_ok()).map_err(|_| {
            let message =
                format!("the volume of {:?} does not respond, so the output may exist; try again", &*job.path);
            NodeError::new(ErrorKind::Timeout, message)
        })
    }

    async fn commit_job(&mut self, job: Job) -> Result<Job, NodeError> {
        self.storage.write_job(&job).await?;
        let description = self.describe_job(&job);
        self.change_times.insert(job.job_id, Instant::now());
        report_liveness(&*self.fetcher, self.jobs.get(&job.job_id), &job);
        self.jobs.insert(job.job_id, job);
        Ok(description)
    }

    async fn end_attempt(&mut self, job_id: JobId, result: Option<AttemptResult>) {
        self.record_result(job_id, result).await;
        for command in self.deferred_commands.remove(&job_id).unwrap_or_default() {
            self.handle_command(command).await;
        }
    }

    /// `result` is `None` if the attempt was stopped before its publication.
    async fn record_result(&mut self, job_id: JobId, result: Option<AttemptResult>) {
        self.attempts.remove(&job_id);
        let Some(result) = result else { return };
        self.unpublished_jobs.remove(&job_id);
        self.change_times.insert(job_id, Instant::now());
        let alternative_path = self.find_alternative_path(&self.jobs[&job_id]);
        let job = self.jobs.get_mut(&job_id).expect("a job with an attempt is unfinished, so it was not pruned");
        let mut activity = self.activities.remove(&job_id).expect("`start_attempt` creates the activity");
        let previous = job.clone();
        (job.reason, job.error_kind) = (None, None);
        match (result, alternative_path) {
            (Ok(CompletedStep::Output { outcome, fingerprint, needs_metadata }), _) => {
                job.output_fingerprint = fingerprint;
                job.state = if needs_metadata { JobState::Queued } else { JobState::Completed };
                (job.size_bytes, job.digest) = (Some(outcome.size_bytes), Some(outcome.digest));
                job.warnings = outcome.warnings;
            }
            (Ok(CompletedStep::Metadata { mhl_path }), _) => {
                (job.state, job.mhl_path) = (JobState::Completed, mhl_path)
            }
            (Err(AttemptFailure { error, .. }), Some(path)) if error.kind == ErrorKind::OutputExists => {
                (job.alternative_path, job.path) = (derive_next_path(&path), path);
            }
            (Err(AttemptFailure { error, is_volume_absent }), _) => {
                tracing::warn!(%job_id, reason = ?error.message, "fetch job failed");
                (job.reason, job.error_kind) = (Some(self.fetcher.describe_error(&error)), Some(error.kind));
                if is_volume_absent || (job.should_retry && error.is_transient()) {
                    activity.schedule_retry(Instant::now());
                    self.activities.insert(job_id, activity);
                } else {
                    job.state = JobState::Failed;
                }
            }
        }
        report_liveness(&*self.fetcher, Some(&previous), job);
        if job.state.is_finished() || (job.is_failing() && !previous.is_failing()) {
            self.fetcher.report_outcome(job);
        }
        if let Err(error) = self.storage.write_job(job).await {
            tracing::warn!(%job_id, %error, "cannot record the result of a job");
            self.unrecorded_jobs.insert(job_id);
        }
    }

    async fn write_unrecorded_results(&mut self) {
        while let Some(job_id) = self.unrecorded_jobs.first() {
            if let Some(job) = self.jobs.get(job_id)
                && self.storage.write_job(job).await.is_err()
            {
                return;
            }
            self.unrecorded_jobs.pop_first();
        }
    }

    async fn prune_finished_jobs(&mut self) {
        let finished_jobs = self.jobs.values().filter(|job| job.is_prunable());
        let (mut job_ids, newest_id) =
            (Vec::from_iter(finished_jobs.map(|job| job.job_id)), self.jobs.keys().next_back());
        job_ids.sort_by_key(|job_id| (Some(job_id) == newest_id, self.change_times.get(job_id)));
        for job_id in job_ids.into_iter().rev().skip(MAX_FINISHED_JOBS) {
            self.change_times.remove(&job_id);
            self.jobs.remove(&job_id);
            self.unattempted_jobs.remove(&job_id);
            self.unpublished_jobs.remove(&job_id);
            self.storage.delete_job(job_id).await;
        }
    }

    async fn schedule_jobs(&mut self) {
        let now = Instant::now();
        for (job_id, attempt) in &self.attempts {
            // An attempt that needs no peer makes progress unless its volume hangs.
            let completed_bytes = self.fetcher.get_completed_bytes(self.jobs[job_id].file_id);
            let completed_bytes = completed_bytes.or(attempt.is_volume_hung.load(Ordering::Relaxed).then_some(0));
            self.activities.entry(*job_id).and_modify(|activity| activity.record_progress(completed_bytes, now));
        }
        let (finishing_jobs, fetching_jobs): (Vec<_>, Vec<_>) =
            list_runnable_jobs(&self.jobs).partition(|job| job.is_finishing());
        let candidates = fetching_jobs.into_iter().map(|&Job { job_id, priority, .. }| Candidate {
            job_id,
            priority,
            is_running: self.attempts.contains_key(&job_id),
            activity: self.activities.get(&job_id),
        });
        let list_holders = |job_id| self.fetcher.list_holders(self.jobs[&job_id].file_id);
        let selected_jobs = self.selector.select_jobs(candidates.collect(), list_holders, now);
        let mut classes = JobClasses::new();
        selected_jobs
            .iter()
            .for_each(|(job_id, class)| classes.entry(self.jobs[job_id].file_id).or_default().push(*class));
        self.fetcher.set_classes(classes);
        let mut selected_ids = BTreeSet::from_iter(selected_jobs.into_keys());
        // A manifest needs no bandwidth, so one at a time on each volume is written beside the fetches.
        let due_jobs = finishing_jobs
            .into_iter()
            .filter(|job| self.activities.get(&job.job_id).is_none_or(|activity| activity.is_due(now)));
        let (mut manifest_jobs, mtime_jobs): (Vec<_>, Vec<_>) = due_jobs.partition(|job| job.should_write_mhl);
        manifest_jobs.sort_by_key(|job| (job.mount_point.as_deref(), !self.attempts.contains_key(&job.job_id)));
        manifest_jobs.dedup_by_key(|job| job.mount_point.clone());
        selected_ids.extend(manifest_jobs.into_iter().map(|job| job.job_id));
        selected_ids.extend(mtime_jobs.into_iter().map(|job| job.job_id));
        let started_ids: BTreeSet<JobId> = self.attempts.keys().copied().collect();
        for &job_id in started_ids.difference(&selected_ids) {
            self.stop_attempt(job_id).await;
        }
        selected_ids.difference(&started_ids).for_each(|&job_id| self.start_attempt(job_id));
    }

    fn start_attempt(&mut self, job_id: JobId) {
        let (is_retry, now) = (!self.unattempted_jobs.remove(&job_id), Instant::now());
        let cancellation = CancellationToken::new();
        let attempt = run_attempt(self.fetcher.clone(), self.jobs[&job_id].clone(), is_retry, cancellation.clone());
        let (attempt, is_volume_hung) = (Box::pin(attempt), Arc::new(AtomicBool::new(false)));
        let monitor = monitor_volume(self.jobs[&job_id].path.clone(), is_volume_hung.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::select! {
                result = attempt => result,
                never = monitor => match never {},
            }
        }));
        self.attempts.insert(job_id, Attempt { task, cancellation, is_stopping: false, is_volume_hung });
        self.activities.entry(job_id).or_insert_with(|| Activity::new(now)).record_start(now);
    }

    /// An attempt that had begun to publish its output completes that step, and one that writes a manifest continues.
    /// One that does not end within `VOLUME_WAIT_TIMEOUT` stays in `attempts`.
    async fn stop_attempt(&mut self, job_id: JobId) {
        if self.jobs.get(&job_id).is_some_and(Job::is_finishing) {
            return;
        }
        let Some(attempt) = self.attempts.get_mut(&job_id).filter(|attempt| !attempt.is_stopping) else { return };
        attempt.is_stopping = true;
        attempt.cancellation.cancel();
        if let Ok(result) = timeout(VOLUME_WAIT_TIMEOUT, &mut attempt.task).await {
            self.record_result(job_id, result.ok().flatten()).await;
        }
    }
}

/// Subscriptions of several machines can share a directory, and choose the same names.
fn derive_next_path(path: &LocalPath) -> Option<LocalPath> {
    LocalPath::resolve(path.with_file_name(derive_next_name(path.file_name()?.to_str()?)?)).ok()
}

/// No two unfinished jobs have one path.
fn report_liveness(fetcher: &impl Fetcher, previous: Option<&Job>, job: &Job) {
    let is_live = |job: &&Job| !job.state.is_finished() && !job.is_finishing();
    if let Some(previous) = previous.filter(is_live).filter(|previous| !is_live(&job) || previous.path != job.path) {
        fetcher.set_job_live(previous, false);
    }
    if is_live(&job) {
        fetcher.set_job_live(job, true);
    }
}

fn list_runnable_jobs(jobs: &BTreeMap<JobId, Job>) -> impl Iterator<Item = &Job> {
    jobs.values().filter(|job| job.state == JobState::Queued)
}

async fn wait_for_attempt(attempts: &mut BTreeMap<JobId, Attempt>) -> (JobId, Option<AttemptResult>) {
    poll_fn(|context| {
        for (&job_id, attempt) in attempts.iter_mut() {
            if let Poll::Ready(result) = attempt.task.poll_unpin(context) {
                return Poll::Ready((job_id, result.unwrap_or_else(|error| Some(Err(NodeError::other(error).into())))));
            }
        }
        Poll::Pending
    })
    .await
}
