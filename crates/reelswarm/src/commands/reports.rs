//! `audit`, `metrics` and `doctor`.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use reelswarm_node::api::Client;
use reelswarm_node::api::messages::{Check, Diagnosis, GetDiagnosis, GetMetrics, ListAuditRecords, Seconds, Severity};
use reelswarm_node::audit::AuditRecord;
use reelswarm_node::config::Config;
use reelswarm_node::text::abbreviate_id;
use reelswarm_node::{DataDirectory, NodeError, get_unix_seconds};

use super::CommandResult;
use crate::output::Format;
use crate::output::csv::render_csv;
use crate::output::table::render_table;
use crate::output::text::{format_count, format_timestamp, format_variant};
use crate::session::Session;

/// Twice the duration of the daemon's network probes, if 2,000 devices sleep.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(60);
const CONFIG_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn print_metrics(session: &Session) -> CommandResult {
    session.print_reply(GetMetrics {}, |metrics| metrics.text.trim_end().to_owned()).await
}

pub async fn export_audit_records(session: &Session, max_age: Option<Seconds>, is_csv: bool) -> CommandResult {
    let min_recorded_at = max_age.map_or(0, |age| get_unix_seconds().saturating_sub(age.0.as_secs()));
    let mut export = session.client.send_request(ListAuditRecords { cursor: 0, min_recorded_at }).await?;
    while let Some(cursor) = export.next_cursor {
        let page = session.client.send_request(ListAuditRecords { cursor, min_recorded_at }).await?;
        export.records.extend(page.records);
        export.next_cursor = page.next_cursor;
    }
    session.format.print_result(&export, |export| {
        let rows = export.records.iter().map(|record| list_cells(record, is_csv));
        if is_csv {
            return render_csv(
                ["recorded_at", "action", "member", "device_id", "file_id", "file_name", "detail"],
                rows,
            );
        }
        render_table(["TIME", "ACTION", "MEMBER", "DEVICE", "FILE", "NAME", "DETAIL"], rows, "No records.")
    })
}

fn list_cells(record: &AuditRecord, has_full_ids: bool) -> [String; 7] {
    let format_id = |id: String| if has_full_ids { id } else { abbreviate_id(id) };
    [
        format_timestamp(record.recorded_at),
        format_variant(record.action),
        record.member.clone().unwrap_or_default(),
        format_id(record.device_id.to_string()),
        format_id(record.file_id.map(|file_id| file_id.to_string()).unwrap_or_default()),
        record.private_name.clone().or(record.file_name.clone()).unwrap_or_default(),
        record.detail.clone(),
    ]
}

/// Fails if any check has the severity `Error`.
pub async fn run_doctor(directory: DataDirectory, format: Format) -> CommandResult {
    let ((sender, receiver), checked_directory) = (mpsc::channel(), directory.clone());
    // The thread is never joined, because it blocks for as long as the store's volume hangs.
    thread::Builder::new().spawn(move || sender.send(check_config(&checked_directory))).map_err(NodeError::other)?;
    let result = receiver.recv_timeout(CONFIG_CHECK_TIMEOUT).unwrap_or_else(|_| {
        Err(NodeError::other(format!("the volume of the piece store does not respond within {CONFIG_CHECK_TIMEOUT:?}")))
    });
    let (severity, message) = result.unwrap_or_else(|error| (Severity::Error, error.message));
    let mut checks = vec![Check::new("configuration", severity, message)];
    let client = Client::new(directory);
    match tokio::time::timeout(DIAGNOSIS_TIMEOUT, client.send_request(GetDiagnosis {})).await {
        Ok(Ok(diagnosis)) => checks.extend(diagnosis.checks),
        Ok(Err(error)) => checks.push(Check::new("daemon", Severity::Error, error.message)),
        Err(_) => checks.push(Check::new("daemon", Severity::Error, "the daemon does not reply; restart it")),
    }
    let error_count = checks.iter().filter(|check| check.severity == Severity::Error).count();
    let diagnosis = Diagnosis { checks };
    if error_count == 0 {
        return format.print_result(&diagnosis, render_diagnosis);
    }
    let error = NodeError::other(format!("{} failed", format_count(error_count, "check")));
    format.fail_with_result(error, &diagnosis, render_diagnosis)
}

fn check_config(directory: &DataDirectory) -> Result<(Severity, String), NodeError> {
    let config = Config::load(directory)?;
    config.check_store_directory(directory)?;
    Ok(match config.check_listen_address() {
        Some(warning) => (Severity::Warning, warning),
        None => (Severity::Ok, format!("{} is valid", directory.config_path().display())),
    })
}

fn render_diagnosis(diagnosis: &Diagnosis) -> String {
    let rows = diagnosis.checks.iter().flat_map(|check| {
        let mut labels = Some((format_variant(check.severity), check.subject.clone()));
        check.message.lines().map(move |line| {
            let (severity, subject) = labels.take().unwrap_or_default();
            [severity, subject, line.to_owned()]
        })
    });
    render_table(["RESULT", "CHECK", "DETAIL"], rows, "")
}
