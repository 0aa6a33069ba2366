//! `fetch`, `jobs` and `transfers`.

use std::time::Duration;

use reelswarm_node::api::messages::{
    CreateJob, FetchFile, FetchedFile, GetStatus, ListJobs, ListTransfers, ListVersions, Seconds, TransferSummary,
    UpdateJob,
};
use reelswarm_node::api::{Client, PublicationTicket};
use reelswarm_node::jobs::{Job, JobAction, JobId, JobState};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::transfer::TransferProgress;
use reelswarm_node::{ErrorKind, NodeError};
use tokio::sync::OnceCell;

use super::{CommandResult, REPLY_GRACE_PERIOD};
use crate::arguments::{FetchArguments, JobCommand};
use crate::output::table::{render_fields, render_table};
use crate::output::text::{format_size, format_variant};
use crate::output::{print_diagnostic, print_warnings};
use crate::session::Session;

const LIVENESS_PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub async fn fetch_file(session: &Session, arguments: FetchArguments) -> CommandResult {
    let FetchArguments { selector, latest, include, output: path, timeout, no_wait, priority, mhl } = arguments;
    if no_wait {
        let request = CreateJob {
            file: selector.file,
            latest,
            include,
            path,
            priority,
            should_write_mhl: mhl,
            requires_confirmation: false,
        };
        let job = session.client.send_request(request).await?;
        print_warnings(&job.warnings);
        return session.format.print_result(&job, render_job);
    }
    // If the ticket cannot be created, as on a full disk, the command waits for the daemon's reply.
    let ticket = timeout.and_then(|_| session.client.create_ticket().ok());
    let (file, ticket_id) = (selector.file, ticket.as_ref().map(|ticket| ticket.ticket_id));
    let request = FetchFile {
        file: file.clone(),
        latest,
        include,
        path,
        should_write_mhl: mhl,
        timeout_seconds: timeout,
        ticket_id,
    };
    let latest_id = OnceCell::new();
    let sample_progress = async || {
        let file =
            if latest { latest_id.get_or_try_init(|| find_latest_id(session, &file)).await.ok()? } else { &file };
        session.sample_transfer(file).await
    };
    let fetched_file = tokio::select! {
        biased;
        reply = session.send_with_progress(request, sample_progress) => reply?,
        Some(error) = cancel_unanswered_fetch(&session.client, timeout, ticket.as_ref()) => return Err(error.into()),
    };
    print_fetched_file(session, &fetched_file)
}

/// Only for the progress display. The daemon selects the version to fetch, and reports any error.
async fn find_latest_id(session: &Session, file: &str) -> Result<String, ()> {
    let reply = session.client.send_request(ListVersions { file: file.to_owned() }).await.map_err(drop)?;
    reply.versions.iter().find(|version| version.is_latest).map(|version| version.file_id.to_string()).ok_or(())
}

pub fn print_fetched_file(session: &Session, file: &FetchedFile) -> CommandResult {
    print_warnings(&file.warnings);
    session.format.print_result(file, render_fetched_file)
}

/// Returns the error to report once `timeout` has passed and the daemon no longer answers. Returns `None` if the daemon
/// may publish the output, because only its reply is then a correct result.
async fn cancel_unanswered_fetch(
    client: &Client,
    timeout: Option<Seconds>,
    ticket: Option<&PublicationTicket>,
) -> Option<NodeError> {
    tokio::time::sleep(timeout?.0).await;
    while tokio::time::timeout(REPLY_GRACE_PERIOD, client.request_json(GetStatus {})).await.is_ok() {
        tokio::time::sleep(LIVENESS_PROBE_INTERVAL).await;
    }
    if ticket.is_none_or(|ticket| ticket.claim().is_err()) {
        print_diagnostic("warning: the daemon does not answer and may be publishing the output; waiting for its reply");
        return None;
    }
    let message =
        "timed out without a reply from the daemon, so the fetch is cancelled; check that it is not suspended";
    Some(NodeError::new(ErrorKind::Timeout, message))
}

fn render_fetched_file(file: &FetchedFile) -> String {
    let fields = [
        ("Verified", file.path.display().to_string()),
        ("Size", format_size(file.size_bytes)),
        ("BLAKE3", file.digest.to_string()),
    ];
    render_fields(fields.into_iter().chain(file.mhl_path.as_ref().map(|path| ("Manifest", path.display().to_string()))))
}

fn render_job(job: &Job) -> String {
    let state = format_variant(job.state);
    format!("Job {} is {state}, with priority {}. `reelswarm jobs` shows the queue.", job.job_id, job.priority)
}

pub async fn update_job(session: &Session, command: JobCommand) -> CommandResult {
    let (job, action) = match command {
        JobCommand::Pause { job } => (job, JobAction::Pause),
        JobCommand::Resume { job } => (job, JobAction::Resume),
        JobCommand::Cancel { job } => (job, JobAction::Cancel),
        JobCommand::Priority { job, priority } => (job, JobAction::SetPriority(priority)),
    };
    session.print_reply(UpdateJob { job_id: JobId(job), action }, render_job).await
}

pub async fn list_jobs(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListJobs {}).await?;
    let transfers = session.client.send_request(ListTransfers {}).await?.transfers;
    session.format.print_result(&reply, |reply| {
        let rows = reply.jobs.iter().map(|job| {
            let transfer = transfers
                .iter()
                .map(|transfer| &transfer.progress)
                .find(|transfer| job.state == JobState::Running && transfer.file_id == job.file_id);
            [
                job.job_id.to_string(),
                abbreviate_id(job.file_id),
                format_variant(job.state),
                job.priority.to_string(),
                job.path.display().to_string(),
                transfer
                    .map(describe_progress)
                    .or(job.reason.clone())
                    .or(job
                        .is_retracted
                        .then(|| "its share was retracted; this output may be incomplete or wrong".to_owned()))
                    .or(job.warnings.first().cloned())
                    .or(job.size_bytes.map(format_size))
                    .unwrap_or_default(),
            ]
        });
        render_table(["JOB", "FILE", "STATE", "PRIORITY", "OUTPUT", "DETAIL"], rows, "No jobs.")
    })
}

pub async fn list_transfers(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListTransfers {}).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.transfers.iter().map(|TransferSummary { name, progress: transfer }| {
            [
                abbreviate_id(transfer.file_id),
                name.clone().unwrap_or_default(),
                if transfer.is_playback { "playing".to_owned() } else { format_variant(transfer.phase) },
                transfer.peer_count.to_string(),
                format_size(transfer.uploaded_bytes),
                describe_progress(transfer),
            ]
        });
        let table = render_table(["ID", "NAME", "PHASE", "PEERS", "SENT", "PROGRESS"], rows, "No transfers.");
        match reply.relay.file_id {
            Some(file_id) => {
                format!("{}\nRelaying {} for other devices of this site.", table.trim_end(), abbreviate_id(file_id))
            }
            None => table,
        }
    })
}

fn describe_progress(transfer: &TransferProgress) -> String {
    let phase_bytes = transfer.verified_bytes.unwrap_or(transfer.completed_bytes);
    let amount = format!("{} of {}", format_size(phase_bytes), format_size(transfer.size_bytes));
    match (&transfer.waiting_reason, transfer.bottleneck) {
        (Some(reason), _) if transfer.completed_bytes == 0 => reason.clone(),
        (Some(reason), _) => format!("{amount}; {reason}"),
        (None, Some(bottleneck)) => format!("{amount}; limited by {bottleneck}"),
        (None, None) => amount,
    }
}
