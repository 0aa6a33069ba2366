//! `seed`, `unseed`, `gc`, `scrub`, `at-risk`, `drain` and `recover`.

use reelswarm_node::api::messages::{
    CollectGarbage, GetDrainStatus, ListAtRiskFiles, ListRecoverable, LocalPath, RecoverFile, ScrubStore, Seconds,
    SeedFile, SetDraining, UnseedFile,
};
use reelswarm_node::copies::{DrainStatus, ScrubReport};
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{ErrorKind, NodeError};

use super::CommandResult;
use super::fetching::print_fetched_file;
use crate::arguments::DrainArguments;
use crate::output::progress::Progress;
use crate::output::table::render_table;
use crate::output::text::{format_count, format_duration, format_size};
use crate::output::{Failure, print_diagnostic};
use crate::session::Session;

pub async fn seed_file(session: &Session, file: String, timeout: Option<Seconds>) -> CommandResult {
    let request = SeedFile { file: file.clone(), timeout_seconds: timeout };
    let reply = session.send_with_progress(request, async || session.sample_transfer(&file).await).await?;
    session.format.print_result(&reply, |reply| format!("Seeding {}.", abbreviate_id(reply.file_id)))
}

pub async fn unseed_file(session: &Session, file: String) -> CommandResult {
    session.print_reply(UnseedFile { file }, |reply| format!("Not seeding {}.", abbreviate_id(reply.file_id))).await
}

pub async fn collect_garbage(session: &Session) -> CommandResult {
    session
        .print_reply(CollectGarbage {}, |report| match report.unconfirmed_copy_count {
            0 => format!("Freed {}.", format_size(report.freed_bytes)),
            copy_count => format!(
                "Freed {}. Kept {} of which no pinned holder answers; run `reelswarm gc` again later.",
                format_size(report.freed_bytes),
                format_count(copy_count, "cached file")
            ),
        })
        .await
}

pub async fn scrub_store(session: &Session) -> CommandResult {
    let sample_progress = async || Some(Progress::Waiting { reason: "verifying the stored pieces".to_owned() });
    session.format.print_result(&session.send_with_progress(ScrubStore {}, sample_progress).await?, render_scrub_report)
}

fn render_scrub_report(report: &ScrubReport) -> String {
    let summary = format!(
        "Checked {} ({}): {} damaged.",
        format_count(report.checked_file_count, "file"),
        format_size(report.checked_bytes),
        report.damaged_files.len()
    );
    report.damaged_files.iter().fold(summary, |text, file_id| format!("{text}\nRepairing {}.", abbreviate_id(file_id)))
}

pub async fn list_at_risk_files(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListAtRiskFiles {}).await?;
    session.format.print_result(&reply, |reply| {
        let rows = reply.files.iter().map(|file| {
            let copies = format!("{} of {}", file.copy_count, file.required_copy_count);
            let key_holders = file.key_holders.as_ref().map_or_else(String::new, |holders| {
                holders.advice.clone().unwrap_or_else(|| format_count(holders.member_count, "member"))
            });
            [abbreviate_id(file.file_id), file.name.clone(), format_size(file.size_bytes), copies, key_holders]
        });
        let header = ["ID", "NAME", "SIZE", "COPIES", "KEY HOLDERS"];
        if reply.single_site_files.is_empty() {
            return render_table(header, rows, "No file is at risk.");
        }
        let site_rows = reply.single_site_files.iter().map(|file| {
            [abbreviate_id(file.file_id), file.name.clone(), format_size(file.size_bytes), file.site.clone()]
        });
        format!(
            "{}\n\nThese files have their copies in only one site so far:\n{}",
            render_table(header, rows, "No file lacks a copy or a key holder."),
            render_table(["ID", "NAME", "SIZE", "SITE"], site_rows, "")
        )
    })
}

pub async fn drain_device(session: &Session, DrainArguments { cancel, wait }: DrainArguments) -> CommandResult {
    let mut status = session.client.send_request(SetDraining { is_draining: !cancel }).await?;
    if !cancel && !wait.no_wait {
        let sample_progress = async || {
            let request = GetDrainStatus { should_wait: false, timeout_seconds: None };
            Some(Progress::Waiting { reason: describe_drain(&session.client.send_request(request).await.ok()?) })
        };
        let request = GetDrainStatus { should_wait: true, timeout_seconds: wait.timeout };
        status = session.send_with_progress(request, sample_progress).await?;
        if status.pinned_file_count > 0 || !status.is_draining {
            let kind = if status.is_draining { ErrorKind::Timeout } else { ErrorKind::Other };
            let error = NodeError::new(kind, format!("the drain is incomplete. {}", describe_drain(&status)));
            return Err(Failure::with_partial_result(error, &status));
        }
    }
    session.format.print_result(&status, describe_drain)
}

fn describe_drain(status: &DrainStatus) -> String {
    match (status.is_draining, status.pinned_file_count) {
        (false, _) => "This device accepts pinned copies.".to_owned(),
        (true, 0) => "Drained: this device holds no pinned copy and can be retired.".to_owned(),
        (true, file_count) => format!(
            "Keep this device online until others have taken over {} ({}).{}",
            format_count(file_count, "pinned file"),
            format_size(status.pinned_bytes),
            status.waiting_reason.as_ref().map(|reason| format!(" {reason}")).unwrap_or_default()
        ),
    }
}

pub async fn list_recoverable_files(session: &Session) -> CommandResult {
    let reply = session.client.send_request(ListRecoverable {}).await?;
    reply.warnings.iter().for_each(|warning| print_diagnostic(&format!("warning: {warning}")));
    session.format.print_result(&reply, |reply| {
        let rows = reply.files.iter().map(|file| {
            let remaining_time = format_duration(file.remaining_seconds);
            let mark = if file.is_unconfirmed { "unconfirmed" } else { "" }.to_owned();
            [abbreviate_id(file.file_id), file.name.clone(), format_size(file.size_bytes), remaining_time, mark]
        });
        render_table(
            ["ID", "NAME", "SIZE", "DELETED IN", ""],
            rows,
            "No reachable device holds a retracted file that this one can read.",
        )
    })
}

pub async fn recover_file(session: &Session, file: String, path: LocalPath) -> CommandResult {
    let sample_progress =
        async || Some(Progress::Waiting { reason: "finding and decrypting a stored copy".to_owned() });
    let file = session.send_with_progress(RecoverFile { file, path }, sample_progress).await?;
    print_fetched_file(session, &file)
}
