//! What this device answers about its own progress with a file.

use std::collections::HashMap;

use reelswarm_crypto::FileId;

use super::Deliveries;
use crate::automation::RuleStatus;
use crate::config::Subscription;
use crate::error::{ErrorKind, NodeError};
use crate::jobs::{Job, JobQueue, JobState};
use crate::rpc::DeliveryState::{Failed, Fetching, LacksInbox, LacksKey, Queued, Verified};
use crate::rpc::DeliveryStatus;

/// Beyond this count, an arbitrary earlier failure of a foreground fetch is forgotten.
const MAX_FAILURE_COUNT: usize = 1000;
const CANCELLED_REASON: &str = "its user cancelled the fetch";

/// Returns the queue and the subscriptions, which the API owns, or `None` once the daemon is stopping.
pub(crate) type QueueSource = Box<dyn Fn() -> Option<(JobQueue, Vec<RuleStatus<Subscription>>)> + Send + Sync>;

/// The `fetch` commands for whole files. They have no job, and end with the daemon.
#[derive(Default)]
pub(super) struct ForegroundFetches {
    running_counts: HashMap<FileId, usize>,
    failure_reasons: HashMap<FileId, &'static str>,
}

/// A running fetch of a whole file. If it is dropped without an outcome, it counts as cancelled.
pub(crate) struct ForegroundFetch {
    deliveries: Deliveries,
    file_id: FileId,
    failure_reason: Option<&'static str>,
}

impl ForegroundFetch {
    pub fn record_outcome(mut self, error: Option<&NodeError>) {
        self.failure_reason = error.map(|error| describe_failure(error.kind));
        if error.is_none() {
            self.deliveries.record_own_verification(self.file_id);
        }
    }
}

impl Drop for ForegroundFetch {
    fn drop(&mut self) {
        let ForegroundFetches { running_counts, failure_reasons } = &mut *self.deliveries.0.foreground_fetches.lock();
        running_counts.entry(self.file_id).and_modify(|count| *count -= 1);
        running_counts.retain(|_, count| *count > 0);
        if failure_reasons.len() >= MAX_FAILURE_COUNT {
            failure_reasons.extract_if(|_, _| true).next();
        }
        failure_reasons.extend(self.failure_reason.map(|reason| (self.file_id, reason)));
    }
}

impl Deliveries {
    /// Answers wait for this call.
    pub fn set_queue_source(&self, source: QueueSource) {
        assert!(self.0.queue_source.set(source).is_ok(), "the source of the queue is set once");
    }

    pub fn begin_foreground_fetch(&self, file_id: FileId) -> ForegroundFetch {
        *self.0.foreground_fetches.lock().running_counts.entry(file_id).or_default() += 1;
        ForegroundFetch { deliveries: self.clone(), file_id, failure_reason: Some(CANCELLED_REASON) }
    }

    /// Returns `None` if this device has not tried to fetch the whole file, and knows of no send to it.
    pub(super) async fn get_own_status(&self, file_id: FileId) -> Result<Option<DeliveryStatus>, NodeError> {
        let (replica, own_id) = (&self.0.replica, self.0.replica.device_id());
        let (queue, subscriptions) = (self.0.queue_source.wait().await)().ok_or_else(NodeError::daemon_stopping)?;
        let mut jobs = queue.list_jobs().await?;
        jobs.retain(|job| job.file_id == file_id && job.include.is_empty());
        let (is_running, failure_reason) = {
            let fetches = self.0.foreground_fetches.lock();
            (fetches.running_counts.contains_key(&file_id), fetches.failure_reasons.get(&file_id).copied())
        };
        // These also show an output that an earlier release has verified, or whose record a crash has lost.
        let has_output =
            replica.read_replica(|replica| replica.get_local_copy(file_id).is_some_and(|it| it.has_output));
        if has_output || jobs.iter().any(|job| job.state == JobState::Completed) {
            self.record_own_verification(file_id);
        }
        // It is read last, so that a fetch that ends meanwhile is not missed.
        if self.0.verifications.lock().list_devices(file_id).contains_key(&own_id) {
            return Ok(Some(DeliveryStatus::new(Verified)));
        }
        if is_running || jobs.iter().any(|job| job.state == JobState::Running) {
            let completed_bytes = self.0.transfers.get_progress(file_id).map(|progress| progress.completed_bytes);
            return Ok(Some(DeliveryStatus { completed_bytes, ..DeliveryStatus::new(Fetching) }));
        }
        let job_status = jobs.iter().map(describe_job).max_by_key(|status| status.state);
        let status =
            job_status.or(failure_reason.map(|reason| DeliveryStatus::with_reason(Failed, reason))).or_else(|| {
                replica.read_replica(|replica| {
                    replica.log().find_send_time(file_id, own_id)?;
                    let inboxes = subscriptions.iter().filter(|rule| rule.is_inbox_for(replica, file_id));
                    Some(describe_inbox(inboxes.min_by_key(|rule| rule.error.is_some())))
                })
            });
        let lacks_key = || self.0.catalog.unwrap_file_key(file_id).is_err_and(|it| it.kind == ErrorKind::NotPermitted);
        let key_status = || DeliveryStatus::with_reason(LacksKey, "the sharer has to run `reelswarm reshare`");
        Ok(status.map(|status| if lacks_key() { key_status() } else { status }))
    }
}

/// `job` is neither running nor completed.
fn describe_job(job: &Job) -> DeliveryStatus {
    match (job.state, job.error_kind) {
        (JobState::Cancelled, _) => DeliveryStatus::with_reason(Failed, CANCELLED_REASON),
        (JobState::Paused, _) => DeliveryStatus::with_reason(Queued, "its user paused the fetch"),
        (JobState::Queued, None) => DeliveryStatus::new(Queued),
        (_, kind) => DeliveryStatus::with_reason(Failed, describe_failure(kind.unwrap_or(ErrorKind::Other))),
    }
}

fn describe_inbox(inbox: Option<&RuleStatus<Subscription>>) -> DeliveryStatus {
    match inbox.map(|rule| &rule.error) {
        None => {
            DeliveryStatus::with_reason(LacksInbox, "its user has to run `reelswarm subscribe DIRECTORY --addressed`")
        }
        Some(Some(_)) => {
            DeliveryStatus::with_reason(Failed, "its inbox fails; `reelswarm subscriptions` there says why")
        }
        Some(None) => DeliveryStatus::with_reason(Queued, "its inbox has no job for the file yet"),
    }
}

fn describe_failure(kind: ErrorKind) -> &'static str {
    match kind {
        ErrorKind::NoSpace => "it has too little free space",
        ErrorKind::OutputExists => "its output path is taken",
        ErrorKind::Timeout => "its fetch timed out",
        ErrorKind::UnknownFile => "it considers the file retracted or unconfirmed",
        ErrorKind::NotPermitted => "it may not fetch the file",
        ErrorKind::Other | ErrorKind::Usage | ErrorKind::DaemonNotRunning => {
            "its fetch failed; `reelswarm jobs` or `reelswarm events --since 0` there says why"
        }
    }
}
