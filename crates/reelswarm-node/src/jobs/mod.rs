//! The queue of background fetches.
//!
//! A job is on disk before its creation or change is acknowledged. Pausing or preempting a job drops its fetch; the
//! piece store keeps the verified pieces, so the next attempt downloads only the rest.

mod fetcher;
mod output_marker;
mod output_name;
mod parents;
mod scheduler;
mod selection;
mod storage;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::{Digest, FileId};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::fetcher::{
    Fetcher, SwarmFetcher, decode_output_time, get_expected_content, has_output_time, write_manifest,
};
pub(crate) use self::output_marker::read_delivery_time;
pub(crate) use self::output_name::{
    NameAllocator, derive_output_name, has_share_timestamp, is_output_time, split_share_path,
};
use self::scheduler::{Command, Scheduler};
use self::storage::JobStorage;
use crate::data_directory::{DataDirectory, VolumeIdentity, check_same_volume, is_data_volume};
use crate::error::{ErrorKind, NodeError};
use crate::local_path::{LocalPath, check_output_path};
use crate::name_pattern::NamePattern;

/// Callers wait while this many commands are outstanding.
const COMMAND_QUEUE_CAPACITY: usize = 64;

/// Increases in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId(pub u64);

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Queued,
    Running,
    Paused,
    Completed,
    Failed,
    Cancelled,
}

impl JobState {
    fn is_finished(self) -> bool {
        matches!(self, Self::Completed | Self::Failed | Self::Cancelled)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobAction {
    Pause,
    /// Also retries a failed job.
    Resume,
    Cancel,
    SetPriority(i32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub job_id: JobId,
    pub file_id: FileId,
    pub path: LocalPath,
    /// If there are any, the output has only the matching items of a directory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<NamePattern>,
    pub state: JobState,
    /// Higher values run first.
    pub priority: i32,
    /// Present once the output is published, like `digest`.
    pub size_bytes: Option<u64>,
    pub digest: Option<Digest>,
    /// The metadata that the published output lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// Why the job failed, or why it waits for a retry.
    pub reason: Option<String>,
    /// The class of the error in `reason`.
    pub error_kind: Option<ErrorKind>,
    /// The job is completed, and its share has been retracted since. Computed for each listing.
    #[serde(default)]
    pub is_retracted: bool,
    pub should_write_mhl: bool,
    /// The job publishes its output even if the device has not reconciled.
    #[serde(default)]
    pub is_offline: bool,
    /// The user gave the full file ID, so the job also delivers an unconfirmed share.
    #[serde(default)]
    pub accepts_unconfirmed: bool,
    pub mhl_path: Option<LocalPath>,
    /// With `should_write_mhl`, the fingerprint of the output when it was verified.
    pub output_fingerprint: Option<Digest>,
    /// After any transient error, not only that of an absent volume, the job stays queued. Set for the jobs of subscriptions.
    pub should_retry: bool,
    /// Replaces `path` if another file appears there.
    pub alternative_path: Option<LocalPath>,
    /// The job writes nothing while no volume is mounted here. Absent in a job of release 0.1.0.
    pub mount_point: Option<LocalPath>,
    /// Nor does it write to another volume at `mount_point`.
    pub volume: Option<VolumeIdentity>,
    /// The mtime that the output gets, since the Unix epoch.
    pub modified_at_milliseconds: Option<u64>,
    /// The job creates the directories between this one and `path`, and follows no symbolic link among them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub root_directory: Option<LocalPath>,
}

fn get_output_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

impl Job {
    /// Returns the directory that the user has chosen.
    pub(crate) fn get_root_directory(&self) -> &Path {
        self.root_directory.as_deref().unwrap_or(get_output_directory(&self.path))
    }

    /// A failed job waits for `jobs resume`, unless it is a subscription's and its file is gone.
    fn is_prunable(&self) -> bool {
        match self.state {
            JobState::Failed => self.should_retry && matches!(self.error_kind, None | Some(ErrorKind::UnknownFile)),
            state => state.is_finished(),
        }
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.reason.is_some() && matches!(self.state, JobState::Queued | JobState::Failed)
    }

    /// Excludes a subscription's job whose file is gone, about which the user can do nothing.
    pub(crate) fn needs_attention(&self) -> bool {
        self.is_failing() && !self.is_prunable()
    }

    /// The output is published, and its manifest or the mtime of its directory is not written yet.
    fn is_finishing(&self) -> bool {
        (self.should_write_mhl || self.modified_at_milliseconds.is_some())
            && self.digest.is_some()
            && self.state == JobState::Queued
    }
}

/// The fields of a [`Job`] that its creator chooses.
pub(crate) struct JobRequest {
    pub file_id: FileId,
    pub path: LocalPath,
    pub include: Vec<NamePattern>,
    pub priority: i32,
    pub should_write_mhl: bool,
    pub is_offline: bool,
    pub accepts_unconfirmed: bool,
    pub should_retry: bool,
    /// An existing item at `path` is accepted, and completes the job if it has the content of the file.
    pub may_exist: bool,
    pub alternative_path: Option<LocalPath>,
    /// Defaults to the present mount point of the directory of `path`.
    pub mount_point: Option<LocalPath>,
    pub volume: Option<VolumeIdentity>,
    pub modified_at_milliseconds: Option<u64>,
    pub root_directory: Option<LocalPath>,
}

impl JobRequest {
    pub fn new(file_id: FileId, path: LocalPath) -> Self {
        Self {
            file_id,
            path,
            include: Vec::new(),
            priority: 0,
            should_write_mhl: false,
            is_offline: false,
            accepts_unconfirmed: false,
            should_retry: false,
            may_exist: false,
            alternative_path: None,
            mount_point: None,
            volume: None,
            modified_at_milliseconds: None,
            root_directory: None,
        }
    }

    fn into_job(self, job_id: JobId) -> Job {
        let Self {
            file_id,
            path,
            include,
            priority,
            should_write_mhl,
            is_offline,
            accepts_unconfirmed,
            should_retry,
            may_exist: _,
            alternative_path,
            mount_point,
            volume,
            modified_at_milliseconds,
            root_directory,
        } = self;
        Job {
            job_id,
            file_id,
            path,
            include,
            state: JobState::Queued,
            priority,
            size_bytes: None,
            digest: None,
            warnings: Vec::new(),
            reason: None,
            error_kind: None,
            is_retracted: false,
            should_write_mhl,
            is_offline,
            accepts_unconfirmed,
            mhl_path: None,
            output_fingerprint: None,
            should_retry,
            alternative_path,
            mount_point,
            volume,
            modified_at_milliseconds,
            root_directory,
        }
    }
}

/// A handle on the [`Scheduler`]. A command takes effect even if the caller's future is dropped after sending it.
#[derive(Clone)]
pub(crate) struct JobQueue {
    commands: mpsc::Sender<Command>,
    directory: DataDirectory,
}

impl JobQueue {
    /// Loads the stored jobs. They run while the caller polls [`Scheduler::run`].
    pub(crate) fn open<F: Fetcher>(directory: &DataDirectory, fetcher: F) -> Result<(Self, Scheduler<F>), NodeError> {
        let (commands, receiver) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        Ok((
            Self { commands, directory: directory.clone() },
            Scheduler::new(JobStorage::new(directory), fetcher, receiver)?,
        ))
    }

    pub(crate) async fn create_job(&self, mut request: JobRequest) -> Result<Job, NodeError> {
        if !request.may_exist && request.root_directory.is_none() {
            check_output_path(&request.path).await?;
        }
        let directory = request.root_directory.as_deref().unwrap_or(get_output_directory(&request.path));
        let (mount_point, volume) = check_same_volume(directory, request.mount_point.take(), request.volume).await?;
        request.volume = (!is_data_volume(&self.directory, Some(&mount_point)).await).then_some(volume);
        request.mount_point = Some(mount_point);
        self.send_command(|reply| Command::Create { request: Box::new(request), reply }).await?
    }

    pub(crate) async fn update_job(&self, job_id: JobId, action: JobAction) -> Result<Job, NodeError> {
        self.send_command(|reply| Command::Update { job_id, action, reply }).await?
    }

    /// Moves the unfinished jobs of the subscriptions into `directory` to the `volume` that one of them has accepted.
    pub(crate) async fn rebind_jobs(
        &self,
        directory: PathBuf,
        volume: (LocalPath, VolumeIdentity),
    ) -> Result<(), NodeError> {
        self.send_command(|reply| Command::Rebind { directory, volume, reply }).await?
    }

    /// Returns how many jobs with `priority` a subscription into `directory` may create now.
    pub(crate) async fn count_room(&self, directory: PathBuf, priority: i32) -> Result<usize, NodeError> {
        self.send_command(|reply| Command::CountRoom { directory, priority, reply }).await
    }

    pub(crate) async fn list_jobs(&self) -> Result<Vec<Job>, NodeError> {
        self.send_command(|reply| Command::List { reply }).await
    }

    async fn send_command<T>(&self, build_command: impl FnOnce(oneshot::Sender<T>) -> Command) -> Result<T, NodeError> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which the receiver reports.
        drop(self.commands.send(build_command(reply)).await);
        receiver.await.map_err(|_| NodeError::daemon_stopping())
    }
}
