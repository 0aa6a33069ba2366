//! Foreground fetches and the job queue.

use reelswarm_crypto::FileId;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::{RESUME_ADVICE, RequestContext};
use crate::api::messages::{CreateJob, FetchFile, FetchedFile, JobList, ListJobs, UpdateJob};
use crate::api::{PublicationTicket, Services};
use crate::control::{FileLookup, FileVersions, Freshness};
use crate::error::{ErrorKind, NodeError};
use crate::jobs::{Fetcher, Job, JobRequest, JobState, SwarmFetcher, get_expected_content, write_manifest};
use crate::local_path::check_output_path;

pub async fn fetch_file(services: &RequestContext, request: FetchFile) -> Result<FetchedFile, NodeError> {
    let ticket = request.ticket_id.map(|ticket_id| PublicationTicket::new(&services.data_directory, ticket_id));
    let (file_id, path) =
        (FileVersions(&services.control).resolve_fetched(&request.file, request.latest)?, request.path.clone());
    let result = write_output(services, file_id, request, ticket).await;
    if result.is_err() {
        services.transfers.stagings().wait_for_cleanup(file_id, &path).await;
    }
    result
}

async fn write_output(
    services: &RequestContext,
    file_id: FileId,
    request: FetchFile,
    ticket: Option<PublicationTicket>,
) -> Result<FetchedFile, NodeError> {
    if !request.include.is_empty() || matches!(services.control.get_file(file_id), FileLookup::Unknown) {
        // The transfer checks the path only after the entry or the listing arrives, which may take indefinitely long.
        check_output_path(&request.path).await?;
    }
    let fetcher = SwarmFetcher { control: services.control.clone(), transfers: services.transfers.clone() };
    let (path, accepts_unconfirmed) = (request.path.to_path_buf(), is_selected_by_id(&request.file, request.latest));
    let preparation = services.transfers.prepare_publication(
        file_id,
        path,
        &request.include,
        services.freshness,
        accepts_unconfirmed,
    );
    let preparation = services.transfers.stagings().run_command(preparation);
    let advice = if request.include.is_empty() {
        RESUME_ADVICE
    } else {
        "nothing was written; --no-wait queues a job that waits"
    };
    let output = services.run_transfer(file_id, services.deadline, advice, preparation).await?;
    if let Some(Err(error)) = ticket.as_ref().map(PublicationTicket::claim) {
        let message = format!("cannot claim the request's ticket: {error}; nothing was written");
        return Err(NodeError::new(ErrorKind::Timeout, message));
    }
    // A stopping daemon closes the connection at the next await point, and the client then reports a failure.
    let mut outcome =
        block_in_place(|| Handle::current().block_on(fetcher.publish_output(file_id, &request.path, output)))?;
    let mhl_path = if request.should_write_mhl { Some(write_manifest(&request.path).await?) } else { None };
    outcome.warnings.extend(FileVersions(&services.control).check_latest(file_id));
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
    let file_id = FileVersions(&services.control).resolve_fetched(&request.file, request.latest)?;
    // A retraction or a missing key is reported to the caller instead of as a failed job.
    get_expected_content(&services.control, file_id)?;
    let accepts_unconfirmed = is_selected_by_id(&request.file, request.latest) && !request.requires_confirmation;
    if !accepts_unconfirmed {
        services.control.require_confirmation(file_id)?;
    }
    let CreateJob { path, include, priority, should_write_mhl, .. } = request;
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
    job.warnings.extend(FileVersions(&services.control).check_latest(file_id));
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
