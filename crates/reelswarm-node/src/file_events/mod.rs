//! The numbered events on which scripts act: arrivals, failures, saved shares and retractions.
//!
//! Invariant: a client sees an event only once it is on disk, so no restart gives its ID to another event.

mod id_gaps;
mod log;
mod shares;

use std::time::Duration;

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

pub(crate) use self::log::EventLog;
pub(crate) use self::shares::{ShareMonitor, run_share_monitor};
use crate::control::Control;
use crate::error::NodeError;
use crate::local_path::LocalPath;

/// Events share one sync per this interval.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A verified output is at `path`.
    Arrived,
    FetchFailed,
    Saved,
    ShareFailed,
    Retracted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileEvent {
    /// Consecutive, from 1.
    pub event_id: u64,
    pub kind: EventKind,
    pub file_id: FileId,
    pub name: Option<String>,
    pub path: Option<LocalPath>,
    pub reason: Option<String>,
    /// Seconds since the Unix epoch.
    pub recorded_at: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EventPage {
    pub events: Vec<FileEvent>,
    /// The `since` of the next request.
    pub last_event_id: u64,
    /// Events after `since` that are no longer stored.
    pub missed_count: u64,
}

/// Records the end of a fetch. `failure` is the reason if it has failed.
pub(crate) fn record_fetch(control: &Control, file_id: FileId, path: &LocalPath, failure: Option<String>) {
    let kind = if failure.is_some() { EventKind::FetchFailed } else { EventKind::Arrived };
    control.file_events().append_event(kind, file_id, control.get_file_name(file_id), Some(path.clone()), failure);
}

pub(crate) async fn run_event_writer(control: Control) {
    loop {
        control.file_events().wait_for_unwritten_event().await;
        let result = flush_events(&control).await.inspect_err(|error| tracing::debug!(%error, "cannot write events"));
        tokio::time::sleep(if result.is_ok() { WRITE_INTERVAL } else { WRITE_RETRY_DELAY }).await;
    }
}

/// Writes the last audit records and events. The driver must have stopped, since its final writes cause both.
pub(crate) async fn flush_final_records(control: &Control) {
    control.share_monitor().poll_shares(control);
    control.flush_audit_log().await;
    if let Err(error) = flush_events(control).await {
        tracing::warn!(%error, "cannot write the last events");
    }
}

async fn flush_events(control: &Control) -> Result<(), NodeError> {
    if let Some((batch, last_id)) = control.file_events().build_batch() {
        control.commit_batch(batch).await?;
        control.file_events().reserve_ids(last_id).await;
        control.file_events().confirm_write(last_id);
    }
    Ok(())
}
