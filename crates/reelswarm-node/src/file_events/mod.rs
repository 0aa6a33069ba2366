//! The numbered events on which scripts act: arrivals, failures, saved shares and retractions.
//!
//! Invariant: a client sees an event only once it is on disk, so no restart gives its ID to another event.

mod id_gaps;
mod log;

use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

pub(crate) use self::log::EventLog;
use crate::catalog::Catalog;
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::replica::ReplicaHandle;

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
pub(crate) fn record_fetch(
    catalog: &Catalog,
    events: &EventLog,
    file_id: FileId,
    path: &LocalPath,
    failure: Option<String>,
) {
    let kind = if failure.is_some() { EventKind::FetchFailed } else { EventKind::Arrived };
    events.append_event(kind, file_id, catalog.get_file_name(file_id), Some(path.clone()), failure);
}

pub(crate) async fn run_event_writer(replica: ReplicaHandle, events: Arc<EventLog>) {
    loop {
        events.wait_for_unwritten_event().await;
        let result =
            flush_events(&replica, &events).await.inspect_err(|error| tracing::debug!(%error, "cannot write events"));
        tokio::time::sleep(if result.is_ok() { WRITE_INTERVAL } else { WRITE_RETRY_DELAY }).await;
    }
}

pub(crate) async fn flush_events(replica: &ReplicaHandle, events: &EventLog) -> Result<(), NodeError> {
    if let Some((batch, last_id)) = events.build_batch() {
        replica.commit_batch(batch).await?;
        events.reserve_ids(last_id).await;
        events.confirm_write(last_id);
    }
    Ok(())
}
