//! Foreground fetches and the job queue.

use reelswarm_crypto::FileId;

use super::Deadline;
use crate::api::Services;
use crate::api::messages::{CreateJob, FetchFile, FetchedFile, JobList, ListJobs, UpdateJob};
use crate::control::FileLookup;
use crate::error::NodeError;
use crate::jobs::{Fetcher, Job, JobRequest, SwarmFetcher, get_expected_content, write_manifest};
use crate::local_path::check_output_path;

pub async fn fetch_file(services: &Services, request: FetchFile) -> Result<FetchedFile, NodeError> {
    let deadline = Deadline::new(request.timeout_seconds);
    let file_id = resolve_fetch_target(services, &request.file, deadline).await?;
    if matches!(services.control.get_file(file_id), FileLookup::Unknown) {
        // The transfer checks the path only after the entry arrives, which may take indefinitely long.
        check_output_path(&request.path).await?;
    }
    let fetcher = SwarmFetcher { control: services.control.clone(), transfers: services.transfers.clone() };
    let preparation = fetcher.prepare_output(file_id, request.path.to_path_buf());
    let output = services.run_transfer(file_id, deadline, preparation).await?;
    let outcome = fetcher.publish_output(file_id, &request.path, output).await?;
    let mhl_path = if request.should_write_mhl { Some(write_manifest(&request.path).await?) } else { None };
    Ok(FetchedFile { file_id, path: request.path, size_bytes: outcome.size_bytes, digest: outcome.digest, mhl_path })
}

pub async fn create_job(services: &Services, request: CreateJob) -> Result<Job, NodeError> {
    let file_id = resolve_fetch_target(services, &request.file, Deadline::new(None)).await?;
    // A retraction or a missing key is reported to the caller instead of as a failed job.
    get_expected_content(&services.control, file_id)?;
    let CreateJob { path, priority, should_write_mhl, .. } = request;
    services.jobs.create_job(JobRequest { priority, should_write_mhl, ..JobRequest::new(file_id, path) }).await
}

pub async fn list_jobs(services: &Services, _: ListJobs) -> Result<JobList, NodeError> {
    Ok(JobList { jobs: services.jobs.list_jobs().await? })
}

pub async fn update_job(services: &Services, request: UpdateJob) -> Result<Job, NodeError> {
    services.jobs.update_job(request.job_id, request.action).await
}

/// A full file ID means the same in every index, so its fetch does not wait for the catch-up.
async fn resolve_fetch_target(services: &Services, selector: &str, deadline: Deadline) -> Result<FileId, NodeError> {
    if selector.parse::<FileId>().is_err() {
        services.wait_until_synced(deadline).await?;
    }
    services.control.resolve_file(selector)
}
