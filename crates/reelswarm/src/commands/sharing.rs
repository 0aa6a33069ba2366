//! `share`, `shares` and `status FILE`.

use std::time::{Duration, Instant};

use reelswarm_node::api::messages::{DismissShare, GetShareStatus, ListShares, Seconds, ShareFile};
use reelswarm_node::sharing::{ShareState, ShareStatus};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{ErrorKind, NodeError};

use super::CommandResult;
use crate::arguments::ShareArguments;
use crate::output::progress::Progress;
use crate::output::table::{render_fields, render_table};
use crate::output::text::{format_count, format_duration, format_size, format_timestamp, format_variant};
use crate::output::{Failure, print_warnings};
use crate::session::Session;

/// Covers a restart by the service manager, and an upgrade.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECTION_INTERVAL: Duration = Duration::from_millis(250);

pub async fn share_file(session: &Session, arguments: ShareArguments) -> CommandResult {
    let ShareArguments { path, name, tags, copies, follow_links, replaces, project, everyone, to, wait } = arguments;
    let start_time = Instant::now();
    let request = ShareFile {
        path,
        name,
        tags,
        copy_count: copies,
        follow_links,
        replaces,
        recipients: to.recipients,
        project,
        everyone,
        timeout_seconds: wait.timeout,
    };
    let mut status = session.client.send_request(request).await?;
    print_warnings(&status.warnings);
    let short_id = abbreviate_id(status.file_id);
    if !wait.no_wait {
        // Receipts decide the state of this share, so it is right even before the daemon has reached the group.
        session.client.set_offline(true);
        let get_remaining_time = || wait.timeout.map(|timeout| Seconds(timeout.0.saturating_sub(start_time.elapsed())));
        let result = wait_across_restarts(session, &status.file_id.to_string(), get_remaining_time).await;
        let settled_status = result.map_err(|error| {
            let message = format!(
                "share {short_id} is not confirmed as saved: {error}\nCheck it with `reelswarm status {short_id}`."
            );
            Failure::with_partial_result(NodeError::new(error.kind, message), &status)
        })?;
        status = ShareStatus { warnings: status.warnings, recipient_count: status.recipient_count, ..settled_status };
    }
    let reason = status.reason.as_deref().unwrap_or_default();
    let error = match status.state {
        ShareState::Failed => NodeError::other(format!("share {short_id} failed: {reason}")),
        ShareState::Pending if !wait.no_wait => NodeError::new(
            ErrorKind::Timeout,
            format!("the share is still pending: {reason}\nIt continues; check it with `reelswarm status {short_id}`."),
        ),
        ShareState::Unknown => NodeError::other(format!("share {short_id} is not confirmed as saved: {reason}")),
        ShareState::Pending | ShareState::Saved => return session.format.print_result(&status, render_share_status),
    };
    Err(Failure::with_partial_result(error, &status))
}

/// A share outlasts its daemon's process. If no later process reports on it, the error is that of the disconnection.
async fn wait_across_restarts(
    session: &Session,
    file: &str,
    get_remaining_time: impl Fn() -> Option<Seconds>,
) -> Result<ShareStatus, NodeError> {
    let disconnection = match wait_until_settled(session, file, get_remaining_time()).await {
        Err(error) if error.kind == ErrorKind::DaemonNotRunning => error,
        result => return result,
    };
    print_warnings(&[format!("the daemon has stopped; waiting {} s for its restart", RESTART_TIMEOUT.as_secs())]);
    // The next process may have a restored database, which lacks the outcome until it has reached the group.
    session.client.set_offline(false);
    let mut contact_time = Instant::now();
    while contact_time.elapsed() < RESTART_TIMEOUT && get_remaining_time().is_none_or(|time| !time.0.is_zero()) {
        tokio::time::sleep(RECONNECTION_INTERVAL).await;
        let request_time = Instant::now();
        match wait_until_settled(session, file, get_remaining_time()).await {
            Ok(status) => return Ok(status),
            Err(error) if !matches!(error.kind, ErrorKind::DaemonNotRunning | ErrorKind::Timeout) => break,
            // Only a daemon that has accepted the request delays its failure.
            Err(_) if request_time.elapsed() > RECONNECTION_INTERVAL => contact_time = Instant::now(),
            Err(_) => {}
        }
    }
    Err(disconnection)
}

async fn wait_until_settled(session: &Session, file: &str, timeout: Option<Seconds>) -> Result<ShareStatus, NodeError> {
    let sample_progress = async || match session.sample_transfer(file).await {
        Some(progress) => Some(progress),
        None => {
            let status = session.client.send_request(build_status_request(file)).await.ok()?;
            Some(Progress::Waiting { reason: format!("pending: {}", status.reason?) })
        }
    };
    let request = GetShareStatus { should_wait: true, timeout_seconds: timeout, ..build_status_request(file) };
    session.send_with_progress(request, sample_progress).await
}

fn build_status_request(file: &str) -> GetShareStatus {
    GetShareStatus { file: file.to_owned(), should_wait: false, timeout_seconds: None }
}

pub async fn print_share_status(session: &Session, file: String) -> CommandResult {
    session.print_reply(build_status_request(&file), render_share_status).await
}

fn render_share_status(status: &ShareStatus) -> String {
    let copy_count: usize = status.copies_by_site.values().sum();
    let mut fields = vec![("File", status.file_id.to_string()), ("State", format_variant(status.state))];
    fields.extend(status.project.clone().map(|project| ("Project", project)));
    fields.extend(status.reason.clone().map(|reason| ("Reason", reason)));
    fields.push(("Copies", format!("{copy_count} pinned, {} required", status.required_copy_count)));
    fields.extend(status.recipient_count.map(|count| ("Sent to", format_count(count, "recipient"))));
    if copy_count > 0 {
        let sites: Vec<_> = status.copies_by_site.iter().map(|(site, count)| format!("{site} ({count})")).collect();
        let suffix = if status.is_single_site { "; no other site has a pinned copy yet" } else { "" };
        fields.push(("Sites", sites.join(", ") + suffix));
    }
    for holder in &status.unreachable_holders {
        let duration = format_duration(holder.unreachable_seconds);
        let suffix = if holder.is_counted { "" } else { ", no longer counted" };
        fields.push(("Unreachable", format!("{} ({}) for {duration}{suffix}", holder.member, holder.site)));
    }
    if status.is_single_machine {
        fields.push(("Note", "each device counts as a copy, because the whole group runs on one machine".to_owned()));
    }
    if let Some(holders) = &status.key_holders {
        fields.push(("Key holders", format_count(holders.member_count, "member")));
        fields.extend(holders.advice.clone().map(|advice| ("At risk", advice)));
    }
    render_fields(fields)
}

pub async fn list_shares(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListShares {}).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.shares.iter().map(|share| {
            [
                abbreviate_id(share.file_id),
                share.name.clone(),
                format_size(share.size_bytes),
                format_timestamp(share.shared_at),
                format_variant(share.state),
                share.reason.clone().unwrap_or_default(),
            ]
        });
        render_table(["ID", "NAME", "SIZE", "SHARED", "STATE", "REASON"], rows, "No pending or failed shares.")
    })
}

pub async fn dismiss_share(session: &Session, file: String) -> CommandResult {
    session.print_reply(DismissShare { file }, |reply| format!("Dismissed {}.", abbreviate_id(reply.file_id))).await
}
