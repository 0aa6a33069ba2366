//! Foreground fetches and the job queue.

use std::future::ready;
use std::sync::Arc;

use reelswarm_crypto::FileId;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::RESUME_ADVICE;
use crate::api::context::RequestContext;
use crate::api::messages::{CreateJob, FetchFile, FetchedFile, JobList, ListJobs, UpdateJob};
use crate::api::{PublicationTicket, Services};
use crate::catalog::{Catalog, FileLookup, FileVersions, explain_error};
use crate::data_directory::ExpectedVolume;
use crate::delivery::ForegroundFetch;
use crate::error::{ErrorKind, NodeError};
use crate::file_events::{EventLog, record_fetch};
use crate::jobs::{Fetcher, Job, JobRequest, JobState, derive_output_name, get_expected_content, write_manifest};
use crate::local_path::{LocalPath, check_output_path, is_output_directory};
use crate::replica::Freshness;

pub async fn fetch_file(services: &RequestContext, request: FetchFile) -> Result<FetchedFile, NodeError> {
    let ticket = request.ticket_id.map(|ticket_id| PublicationTicket::new(&services.data_directory, ticket_id));
    let volume = ExpectedVolume::inspect(request.path.clone());
    let file_id = services.resolve_fetched(&request.file, request.latest).await?;
    let name = services.replica.wait_until(|| services.catalog.find_output_name(file_id));
    let name = services.run_transfer(
        file_id,
        services.deadline,
        "nothing was written",
        services.transfers.run_until_withdrawn(file_id, name),
    );
    let path = resolve_output_path(request.path, name).await?;
    let mut event = Some(FetchEvent {
        catalog: services.catalog.clone(),
        file_events: services.file_events.clone(),
        file_id,
        path: path.clone(),
        delivery: request.include.is_empty().then(|| services.deliveries.begin_foreground_fetch(file_id)),
    });
    let result =
        write_output(services, file_id, &mut event, FetchFile { path: path.clone(), ..request }, volume, ticket).await;
    if let Some(event) = event {
        event.record_outcome(result.as_ref().err());
    }
    if result.is_err() {
        services.transfers.stagings().wait_for_cleanup(file_id, &path).await;
    }
    result
}

struct FetchEvent {
    catalog: Catalog,
    file_events: Arc<EventLog>,
    file_id: FileId,
    path: LocalPath,
    /// `None` for a fetch of some items.
    delivery: Option<ForegroundFetch>,
}

impl FetchEvent {
    fn record_outcome(self, error: Option<&NodeError>) {
        self.delivery.into_iter().for_each(|fetch| fetch.record_outcome(error));
        let failure = error.map(|error| explain_error(&self.catalog, error.clone()).message);
        record_fetch(&self.catalog, &self.file_events, self.file_id, &self.path, failure);
    }
}

/// If `path` is a directory and ends with a slash, the output is inside it. Only then is `share_name` awaited.
pub(super) async fn resolve_output_path(
    path: LocalPath,
    share_name: impl Future<Output = Result<String, NodeError>>,
) -> Result<LocalPath, NodeError> {
    if !is_output_directory(&path).await {
        return Ok(path);
    }
    LocalPath::resolve(path.join(derive_output_name(&share_name.await?))).map_err(NodeError::other)
}

/// Takes `event` if a task that outlives the request records it.
async fn write_output(
    services: &RequestContext,
    file_id: FileId,
    event: &mut Option<FetchEvent>,
    request: FetchFile,
    volume: ExpectedVolume,
    ticket: Option<PublicationTicket>,
) -> Result<FetchedFile, NodeError> {
    if !request.include.is_empty() || matches!(services.catalog.get_file(file_id), FileLookup::Unknown) {
        // The transfer checks the path only after the entry or the listing arrives, which may take indefinitely long.
        check_output_path(&request.path).await?;
    }
    let fetcher = services.fetcher.clone();
    let (path, accepts_unconfirmed) = (request.path.to_path_buf(), is_selected_by_id(&request.file, request.latest));
    let preparation = services.transfers.prepare_publication(
        file_id,
        (path, volume),
        &request.include,
        services.freshness,
        accepts_unconfirmed,
        request.should_write_mhl,
    );
    let preparation = services.transfers.stagings().run_command(preparation);
    let advice = if request.include.is_empty() {
        RESUME_ADVICE
    } else {
        "nothing was written; --no-wait queues a job that waits"
    };
    let versions = FileVersions(&services.catalog);
    let get_completed_bytes =
        || services.transfers.get_progress(file_id).map_or(0, |progress| progress.completed_bytes);
    let output = tokio::select! {
        output = services.run_transfer(file_id, services.deadline, advice, preparation) => output?,
        error = versions.detect_silent_sharer(&services.rpc, file_id, get_completed_bytes), if request.latest => return Err(error),
    };
    if let Some(Err(error)) = ticket.as_ref().map(PublicationTicket::claim) {
        let message = format!("cannot claim the request's ticket: {error}; nothing was written");
        return Err(NodeError::new(ErrorKind::Timeout, message));
    }
    // A stopping daemon closes the connection at the next await point, and the client then reports a failure.
    let mut outcome =
        block_in_place(|| Handle::current().block_on(fetcher.publish_output(file_id, &request.path, output)))?;
    let mhl_path = match event.take_if(|_| request.should_write_mhl) {
        Some(event) => {
            let fingerprint = outcome.media_fingerprint;
            // The hashing continues if the client disconnects.
            let task = tokio::spawn(async move {
                let result = write_manifest(&event.path, fingerprint).await;
                event.record_outcome(result.as_ref().err());
                result
            });
            Some(task.await.map_err(NodeError::other)??)
        }
        None => None,
    };
    outcome.warnings.extend(FileVersions(&services.catalog).check_latest(file_id));
    Ok(FetchedFile {
        file_id,
        path: request.path,
        size_bytes: outcome.size_bytes,
        digest: outcome.digest,
        mhl_path,
        warnings: outcome.warnings,
    })
}

pub async fn create_job(services: &RequestContext, request: CreateJob) -> Result<Job, NodeError> {
    if request.latest {
        // A job needs its file at once, so it cannot wait for the entries of an unknown ID.
        FileVersions(&services.catalog).list_versions(&request.file)?;
    }
    let file_id = services.resolve_fetched(&request.file, request.latest).await?;
    // A retraction or a missing key is reported to the caller instead of as a failed job.
    get_expected_content(&services.catalog, file_id)?;
    let accepts_unconfirmed = is_selected_by_id(&request.file, request.latest) && !request.requires_confirmation;
    if !accepts_unconfirmed {
        services.catalog.require_confirmation(file_id)?;
    }
    let CreateJob { path, include, priority, should_write_mhl, .. } = request;
    let name = services.catalog.find_output_name(file_id).unwrap_or_else(|| {
        let message = format!("the name of file {file_id} has not reached this device; add a name to the output path");
        Err(NodeError::new(ErrorKind::UnknownFile, message))
    });
    let path = resolve_output_path(path, ready(name)).await?;
    let is_offline = services.freshness == Freshness::Local;
    let mut job = services
        .jobs
        .create_job(JobRequest {
            include,
            priority,
            should_write_mhl,
            is_offline,
            accepts_unconfirmed,
            ..JobRequest::new(file_id, path)
        })
        .await?;
    job.warnings.extend(FileVersions(&services.catalog).check_latest(file_id));
    Ok(job)
}

pub fn is_selected_by_id(selector: &str, is_latest: bool) -> bool {
    !is_latest && selector.parse::<FileId>().is_ok()
}

pub async fn list_jobs(services: &Services, _: ListJobs) -> Result<JobList, NodeError> {
    Ok(JobList { jobs: services.jobs.list_jobs().await? })
}

pub async fn update_job(services: &Services, request: UpdateJob) -> Result<Job, NodeError> {
    let job = services.jobs.update_job(request.job_id, request.action).await?;
    if job.state == JobState::Cancelled {
        services.transfers.stagings().wait_for_cleanup(job.file_id, &job.path).await;
    }
    Ok(job)
}
