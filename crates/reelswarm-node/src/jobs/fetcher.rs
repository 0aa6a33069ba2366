//! What a job needs from the rest of the daemon, and one attempt at a job.

use std::convert::Infallible;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use reelswarm_crypto::{DeviceId, Digest, FileId, PieceLayout};
use reelswarm_media::{compute_media_fingerprint, write_mhl_manifest};
use reelswarm_store::{Source, StreamReader, set_modified_time, sync_parent_directory};
use tokio_util::sync::CancellationToken;

use super::output_marker::create_output_marker;
use super::parents::{check_parents, create_parents};
use super::{Job, JobState, get_output_directory};
use crate::audit::{AuditAction, AuditLog};
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, FileLookup, explain_error};
use crate::copies::Outputs;
use crate::data_directory::{ExpectedVolume, VOLUME_POLL_INTERVAL, check_same_volume, describe_io_error};
use crate::error::{ErrorKind, NodeError};
use crate::file_events::{EventLog, record_fetch};
use crate::local_path::LocalPath;
use crate::replica::{FileAvailability, Freshness, ReplicaHandle};
use crate::transfer::{FetchOutcome, JobClasses, PreparedOutput, Transfers};

const HASH_BUFFER_BYTES: usize = 1 << 20;
const VOLUME_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the mtime of a subscription's output, a multiple of 10 ms, so that a watch of another machine recognizes it.
/// NTFS and SMB keep it, and no time that was set in microseconds has it.
const OUTPUT_TIME_MARK: Duration = Duration::from_nanos(317_300);

pub(crate) trait Fetcher: Send + Sync + 'static {
    type Output: Send;

    /// Downloads and decrypts the file. Dropping the future or its result publishes nothing at the path of `job`.
    fn prepare_output(&self, job: &Job) -> impl Future<Output = Result<Self::Output, NodeError>> + Send;

    /// Cannot be cancelled: once the future is polled, only its result tells whether the output exists.
    fn publish_output(
        &self,
        file_id: FileId,
        path: &Path,
        output: Self::Output,
    ) -> impl Future<Output = FetchResult> + Send;

    /// Returns the size and digest that a fetch would produce, once the share's entry is known.
    fn wait_for_expected_content(&self, file_id: FileId) -> impl Future<Output = FetchResult> + Send;

    /// Succeeds if the existing output of `job` has exactly the content of the items that it includes.
    fn compare_selection(&self, job: &Job) -> impl Future<Output = FetchResult> + Send;

    /// Returns `false` only if no fetch of the file can have reached its publication.
    fn may_have_fetched(&self, file_id: FileId) -> impl Future<Output = bool> + Send;

    /// Returns the packed stream of the directory that this device has published at `path`. It blocks.
    fn open_recorded_stream(&self, file_id: FileId, path: &Path) -> Option<StreamReader>;

    /// Returns `None` once the fetch needs nothing more from other devices.
    fn get_completed_bytes(&self, file_id: FileId) -> Option<u64>;

    fn is_retracted(&self, file_id: FileId) -> bool;

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId>;

    /// Sets the classes of the running jobs, by which this device and its peers share their links.
    fn set_classes(&self, classes: JobClasses);

    /// Sets whether the staged output of `job` is kept while no attempt runs.
    fn set_job_live(&self, job: &Job, is_live: bool);

    /// Returns the text of `error` for the user.
    fn describe_error(&self, error: &NodeError) -> String {
        error.to_string()
    }

    /// Called when `job` has completed or failed, or has to be retried for the first time.
    fn report_outcome(&self, _job: &Job) {}
}

pub(super) type FetchResult = Result<FetchOutcome, NodeError>;

#[derive(Clone)]
pub(crate) struct SwarmFetcher {
    pub(crate) replica: ReplicaHandle,
    pub(crate) catalog: Catalog,
    pub(crate) outputs: Outputs,
    pub(crate) audit_log: Arc<AuditLog>,
    pub(crate) file_events: Arc<EventLog>,
    pub(crate) transfers: Transfers,
    /// Called for each job that completes with the whole file.
    pub(crate) record_verification: Arc<dyn Fn(FileId) + Send + Sync>,
}

impl Fetcher for SwarmFetcher {
    type Output = PreparedOutput;

    async fn prepare_output(&self, job: &Job) -> Result<PreparedOutput, NodeError> {
        let freshness = if job.is_offline { Freshness::Local } else { Freshness::Reconciled };
        let location = (job.path.to_path_buf(), ExpectedVolume::new(job.mount_point.clone(), job.volume));
        let mut output = self
            .transfers
            .prepare_publication(
                job.file_id,
                location,
                &job.include,
                freshness,
                job.accepts_unconfirmed,
                job.should_write_mhl,
            )
            .await?;
        // A later change of the mtime would end the seeding of the output.
        output.metadata.modified_time = get_modified_time(job);
        Ok(output)
    }

    async fn publish_output(&self, file_id: FileId, path: &Path, output: PreparedOutput) -> FetchResult {
        if output.metadata.modified_time.is_some() {
            let (staged_path, path) = (output.get_staged_path(), path.to_owned());
            run_blocking(move || if staged_path.is_dir() { create_output_marker(&path) } else { Ok(()) }).await?;
        }
        let outcome = output.publish().await?;
        tracing::info!(%file_id, size_bytes = outcome.size_bytes, "fetched a file");
        self.audit_log.record_action(AuditAction::Fetch, Some(file_id), path.display().to_string());
        Ok(outcome)
    }

    async fn wait_for_expected_content(&self, file_id: FileId) -> FetchResult {
        let content = self.replica.wait_until(|| get_expected_content(&self.catalog, file_id).transpose());
        self.transfers.run_until_withdrawn(file_id, content).await
    }

    async fn compare_selection(&self, job: &Job) -> FetchResult {
        let comparison = self.transfers.compare_selection(job.file_id, &job.path, &job.include, job.should_write_mhl);
        self.transfers.run_until_withdrawn(job.file_id, Box::pin(comparison)).await
    }

    async fn may_have_fetched(&self, file_id: FileId) -> bool {
        // Power loss can discard the entry, but the record of an output is synced before its publication.
        let outputs = self.outputs.store().clone();
        !matches!(get_expected_content(&self.catalog, file_id), Ok(None))
            || tokio::task::spawn_blocking(move || outputs.has_record(file_id)).await.unwrap_or(true)
    }

    fn open_recorded_stream(&self, file_id: FileId, path: &Path) -> Option<StreamReader> {
        self.outputs.store().open_recorded_stream(file_id, &self.catalog.unwrap_file_key(file_id).ok()??, path)
    }

    fn get_completed_bytes(&self, file_id: FileId) -> Option<u64> {
        let Some(progress) = self.transfers.get_progress(file_id) else { return Some(0) };
        let is_downloaded = progress.completed_bytes == progress.size_bytes
            && matches!(self.catalog.get_file(file_id), FileLookup::Shared(_));
        (!is_downloaded).then_some(progress.completed_bytes)
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        let holders = self.replica.read_replica(|replica| FileAvailability::new(replica, file_id)).holders;
        holders.into_iter().map(|(device_id, _)| device_id).collect()
    }

    fn set_classes(&self, classes: JobClasses) {
        self.transfers.set_job_classes(classes);
    }

    fn set_job_live(&self, job: &Job, is_live: bool) {
        self.transfers.stagings().set_job_live(job.file_id, &job.path, is_live);
    }

    fn describe_error(&self, error: &NodeError) -> String {
        explain_error(&self.catalog, error.clone()).message
    }

    fn report_outcome(&self, job: &Job) {
        record_fetch(&self.catalog, &self.file_events, job.file_id, &job.path, job.reason.clone());
        if job.state == JobState::Completed && job.include.is_empty() {
            (self.record_verification)(job.file_id);
        }
    }

    fn is_retracted(&self, file_id: FileId) -> bool {
        matches!(self.catalog.get_file(file_id), FileLookup::Withdrawn)
    }
}

/// Returns `None` until the share's entry and its key epochs arrive, and an error if this device cannot fetch the file.
pub(crate) fn get_expected_content(catalog: &Catalog, file_id: FileId) -> Result<Option<FetchOutcome>, NodeError> {
    let reject_file = |state| Err(NodeError::new(ErrorKind::UnknownFile, format!("file {file_id} is {state}")));
    let file = match catalog.get_file(file_id) {
        FileLookup::Unknown | FileLookup::Interrupted => return Ok(None),
        FileLookup::Withdrawn => return reject_file("retracted or voided; ask its sharer to share it again"),
        FileLookup::Conflicted => return reject_file("conflicted; ask its sharer to share it again"),
        FileLookup::Offered(file) | FileLookup::Shared(file) => file,
    };
    let Some((_, sealed_digest)) = &file.manifest else { return Ok(None) };
    let Some(file_key) = catalog.unwrap_file_key(file_id)? else { return Ok(None) };
    let digest = file_key.open_digest(sealed_digest).map_err(NodeError::other)?;
    Ok(Some(FetchOutcome { size_bytes: file.size_bytes, digest, warnings: Vec::new(), media_fingerprint: None }))
}

/// The step that an attempt has completed. A job records the first before it starts the second, because a manifest or
/// an mtime changes a directory, whose digest could then not be verified after a crash.
pub(super) enum CompletedStep {
    Output { outcome: FetchOutcome, fingerprint: Option<Digest>, needs_metadata: bool },
    Metadata { mhl_path: Option<LocalPath> },
}

pub(super) struct AttemptFailure {
    pub error: NodeError,
    /// The volume of the output is unmounted or replaced, so the job waits for it.
    pub is_volume_absent: bool,
}

impl From<NodeError> for AttemptFailure {
    fn from(error: NodeError) -> Self {
        Self { error, is_volume_absent: false }
    }
}

pub(super) type AttemptResult = Result<CompletedStep, AttemptFailure>;

/// Runs the next step of `job`. Only the output step can be cancelled, and then returns `None`.
pub(super) async fn run_attempt(
    fetcher: Arc<impl Fetcher>,
    job: Job,
    is_retry: bool,
    cancellation: CancellationToken,
) -> Option<AttemptResult> {
    if job.is_finishing() {
        return Some(write_metadata(&job).await);
    }
    let result = fetch_output(fetcher, &job, is_retry, cancellation).await?;
    let is_directory = tokio::fs::metadata(&*job.path).await.is_ok_and(|metadata| metadata.is_dir());
    let needs_metadata = job.should_write_mhl || (is_directory && job.modified_at_milliseconds.is_some());
    if result.is_ok() && !needs_metadata {
        set_output_time(&job).await;
    }
    Some(match result {
        Ok(outcome) => Ok(CompletedStep::Output { fingerprint: outcome.media_fingerprint, outcome, needs_metadata }),
        Err(error) => {
            Err(AttemptFailure { is_volume_absent: error.is_transient() && is_volume_absent(&job).await, error })
        }
    })
}

/// Returns `false` if only the output directory of `job` is missing from its volume.
async fn is_volume_absent(job: &Job) -> bool {
    let Some(mount_point) = &job.mount_point else { return false };
    for directory in [get_output_directory(&job.path), &**mount_point] {
        if check_same_volume(directory, Some(mount_point.clone()), job.volume).await.is_ok() {
            return false;
        }
    }
    true
}

/// Sets `is_hung` while a call on the volume of `output_path` has lasted over `VOLUME_PROBE_TIMEOUT`.
pub(super) async fn monitor_volume(output_path: LocalPath, is_hung: Arc<AtomicBool>) -> Infallible {
    loop {
        tokio::time::sleep(VOLUME_POLL_INTERVAL).await;
        let directory = get_output_directory(&output_path).to_owned();
        let mut probe = tokio::task::spawn_blocking(move || rustix::fs::statvfs(&directory).is_ok());
        if tokio::time::timeout(VOLUME_PROBE_TIMEOUT, &mut probe).await.is_err() {
            is_hung.store(true, Ordering::Relaxed);
            _ = probe.await;
            is_hung.store(false, Ordering::Relaxed);
        }
    }
}

async fn write_metadata(job: &Job) -> AttemptResult {
    let mhl_path = if job.should_write_mhl {
        Some(write_manifest(&job.path, job.output_fingerprint).await?)
    } else {
        // After a restart, the volume can be mounted later than the daemon starts.
        check_same_volume(get_output_directory(&job.path), job.mount_point.clone(), job.volume).await?;
        None
    };
    set_output_time(job).await;
    Ok(CompletedStep::Metadata { mhl_path })
}

fn get_modified_time(job: &Job) -> Option<SystemTime> {
    Some(SystemTime::UNIX_EPOCH + Duration::from_millis(job.modified_at_milliseconds?) + OUTPUT_TIME_MARK)
}

/// Returns the `modified_at_milliseconds` with which a job would have given its output the mtime `time`.
pub(crate) fn decode_output_time(time: SystemTime) -> Option<u64> {
    let age = time.duration_since(SystemTime::UNIX_EPOCH + OUTPUT_TIME_MARK).ok()?;
    age.subsec_nanos().is_multiple_of(10_000_000).then_some(age.as_millis() as u64)
}

/// Gives the output of `job` its `modified_at_milliseconds`.
async fn set_output_time(job: &Job) {
    let (Some(time), path) = (get_modified_time(job), job.path.clone()) else { return };
    let result = run_blocking(move || {
        File::open(&*path)
            .and_then(|file| set_modified_time(&file, time).and_then(|()| file.sync_all()))
            .map_err(describe_io_error("set the mtime of", &path))
    });
    if let Err(error) = result.await {
        tracing::warn!(job_id = %job.job_id, reason = ?error.message, "the output keeps the time of its fetch");
    }
}

async fn read_fingerprint(output_path: &LocalPath) -> Result<Digest, NodeError> {
    let path = output_path.clone();
    run_blocking(move || compute_media_fingerprint(&path, &path)).await
}

/// Adds an ASC MHL generation for the published `output_path`, and returns the path of its manifest. Fails unless
/// the output still has the `fingerprint` of its verification.
pub(crate) async fn write_manifest(
    output_path: &LocalPath,
    fingerprint: Option<Digest>,
) -> Result<LocalPath, NodeError> {
    let fingerprint = fingerprint.ok_or_else(|| NodeError::other("the output has no fingerprint; fetch it again"))?;
    let path = output_path.clone();
    let manifest_path = run_blocking(move || write_mhl_manifest(&path, fingerprint)).await.map_err(|error| {
        NodeError::new(error.kind, format!("{:?} was fetched and verified, but: {error}", &**output_path))
    })?;
    LocalPath::resolve(manifest_path).map_err(NodeError::other)
}

/// An earlier attempt may have published the output just before it was interrupted. If `is_retry` is set, an existing
/// output with the expected content therefore completes the job. Returns `None` if `cancellation` ended the attempt, in
/// which case it has published nothing.
async fn fetch_output(
    fetcher: Arc<impl Fetcher>,
    job: &Job,
    is_retry: bool,
    cancellation: CancellationToken,
) -> Option<FetchResult> {
    let (file_id, path) = (job.file_id, job.path.to_path_buf());
    // Also stops `verify_output` if this task is aborted.
    let _guard = cancellation.clone().drop_guard();
    let result = match cancellation.run_until_cancelled(prepare_on_volume(&*fetcher, job)).await? {
        Ok(output) => fetcher.publish_output(file_id, &path, output).await,
        Err(error) => Err(error),
    };
    match result {
        Err(error) if is_retry && error.kind == ErrorKind::OutputExists => {
            let verification = async {
                if !job.include.is_empty() {
                    return fetcher.compare_selection(job).await;
                }
                let expected = fetcher.wait_for_expected_content(file_id).await?;
                let (cancellation, outcome) = (cancellation.clone(), expected.clone());
                let stream_fetcher = fetcher.clone();
                let verify = move || {
                    let stream = stream_fetcher
                        .open_recorded_stream(file_id, &path)
                        .or_else(|| open_source_stream(&path, &expected, &cancellation))?;
                    verify_output(&path, stream, &expected, &cancellation)
                };
                if tokio::task::spawn_blocking(verify).await.map_err(NodeError::other)?.is_some() {
                    return Ok(outcome);
                } else if !tokio::fs::symlink_metadata(&*job.path).await.is_ok_and(|metadata| metadata.is_dir()) {
                    return Err(error);
                }
                // The digest of a directory covers times and modes, which its volume or a subscription may have changed.
                let include = vec!["*".to_owned().try_into().expect("it is a valid pattern")];
                match fetcher.compare_selection(&Job { include, ..job.clone() }).await {
                    Ok(_) => Ok(outcome),
                    Err(cause) => Err(if cause.is_transient() { cause } else { error }),
                }
            };
            let verification = async {
                // It comes first, because the user can edit a part of the output that has already been verified.
                let media_fingerprint = match job.should_write_mhl {
                    true => Some(read_fingerprint(&job.path).await?),
                    false => None,
                };
                verification.await.map(|outcome| FetchOutcome { media_fingerprint, ..outcome })
            };
            // An interrupted verification is not a mismatch.
            cancellation.run_until_cancelled(verification).await.filter(|_| !cancellation.is_cancelled())
        }
        result => Some(result),
    }
}

/// Whether the mtime in `metadata` can be `milliseconds` since the Unix epoch. FAT rounds it to an even second.
pub(crate) fn has_output_time(metadata: &Metadata, milliseconds: u64) -> bool {
    metadata.mtime().abs_diff((milliseconds / 1000) as i64) <= u64::from(metadata.mtime_nsec() == 0)
}

/// Prepares the output of `job`, and fails if its volume is unmounted before, during or at the end of that.
async fn prepare_on_volume<F: Fetcher>(fetcher: &F, job: &Job) -> Result<F::Output, NodeError> {
    let check_job_volume = || async {
        check_parents(job).await?;
        check_same_volume(get_output_directory(&job.path), job.mount_point.clone(), job.volume).await
    };
    create_parents(job).await?;
    check_job_volume().await?;
    let wait_for_unmount = async {
        loop {
            tokio::time::sleep(VOLUME_POLL_INTERVAL).await;
            if let Err(error) = check_job_volume().await {
                return error;
            }
        }
    };
    let output = tokio::select! {
        result = fetcher.prepare_output(job) => result?,
        error = wait_for_unmount => return Err(error),
    };
    check_job_volume().await.map(|_| output)
}

fn open_source_stream(path: &Path, expected: &FetchOutcome, cancellation: &CancellationToken) -> Option<StreamReader> {
    let mut source = Source::open(path).ok()?;
    if source.size_bytes() != expected.size_bytes {
        source = Some(source.with_digest_table()).filter(|source| source.size_bytes() == expected.size_bytes)?;
        let layout = PieceLayout::new(expected.size_bytes).ok()?;
        for index in (0..layout.piece_count()).take_while(|_| !cancellation.is_cancelled()) {
            source.read_piece(layout, index, &mut vec![0; layout.plaintext_len(index)]).ok()?;
        }
        source.finish_digest_table();
    }
    Some(Box::new(move |offset, buffer| source.read_at(offset, buffer).map_err(std::io::Error::other)))
}

/// Returns `Some` if `path` has the `expected` content and its directory entry is durable.
fn verify_output(
    path: &Path,
    read_stream: StreamReader,
    expected: &FetchOutcome,
    cancellation: &CancellationToken,
) -> Option<()> {
    let mut hasher = blake3::Hasher::new();
    let mut buffer = vec![0; HASH_BUFFER_BYTES];
    for offset in (0..expected.size_bytes).step_by(HASH_BUFFER_BYTES) {
        if cancellation.is_cancelled() {
            return None;
        }
        let chunk = &mut buffer[..(expected.size_bytes - offset).min(HASH_BUFFER_BYTES as u64) as usize];
        read_stream(offset, chunk).ok()?;
        hasher.update(chunk);
    }
    if hasher.finalize().as_bytes() != expected.digest.as_bytes() {
        return None;
    }
    sync_parent_directory(path).ok()
}
