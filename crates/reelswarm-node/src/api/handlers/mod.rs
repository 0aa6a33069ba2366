//! One function per route, independent of HTTP. A handler's future may be dropped at any await point.

pub(super) mod automation;
pub(super) mod diagnosis;
pub(super) mod fetching;
pub(super) mod membership;
pub(super) mod queries;
pub(super) mod reports;
pub(super) mod sharing;
pub(super) mod storage;
pub(super) mod web_page;

use std::pin::pin;

use bytesize::ByteSize;
use reelswarm_crypto::FileId;

use super::Services;
use super::messages::Seconds;
use crate::control::FileLookup;
use crate::error::{ErrorKind, NodeError};
use crate::transfer::{Phase, TransferProgress};

/// The time limit of one request, across all of its steps.
#[derive(Clone, Copy)]
struct Deadline(Option<tokio::time::Instant>);

impl Deadline {
    fn new(timeout: Option<Seconds>) -> Self {
        Self(timeout.map(|timeout| tokio::time::Instant::now() + timeout.0))
    }

    /// Returns `None` if the deadline passes first.
    async fn run_future<T>(self, future: impl Future<Output = T>) -> Option<T> {
        match self.0 {
            Some(deadline) => tokio::time::timeout_at(deadline, future).await.ok(),
            None => Some(future.await),
        }
    }
}

impl Services {
    async fn wait_until_synced(&self, deadline: Deadline) -> Result<(), NodeError> {
        let message = "timed out while the daemon was catching up with the group; nothing was started, so try again";
        let state = deadline.run_future(self.control.wait_until_synced()).await;
        state.map(drop).ok_or_else(|| NodeError::new(ErrorKind::Timeout, message))
    }

    /// Waits for the catch-up first, since a name or prefix may resolve differently in a stale index.
    async fn resolve_file(&self, selector: &str) -> Result<FileId, NodeError> {
        self.control.wait_until_synced().await;
        self.control.resolve_file(selector)
    }

    /// Also covers a fetch that has no transfer yet, because the file's entry has not arrived.
    fn get_progress(&self, file_id: FileId) -> Option<TransferProgress> {
        if !matches!(self.control.get_file(file_id), FileLookup::Unknown) {
            return self.transfers.get_progress(file_id);
        }
        Some(TransferProgress {
            file_id,
            phase: Phase::Fetching,
            size_bytes: 0,
            completed_bytes: 0,
            downloaded_bytes: 0,
            uploaded_bytes: 0,
            peer_count: 0,
            waiting_reason: Some("waiting for the file's entry, which has not reached this device".to_owned()),
        })
    }

    /// Runs `transfer` until `deadline`. The timeout error reports the progress and what the transfer was waiting for.
    async fn run_transfer<T>(
        &self,
        file_id: FileId,
        deadline: Deadline,
        transfer: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        // The progress exists only while `transfer` is alive.
        let mut transfer = pin!(transfer);
        if let Some(result) = deadline.run_future(&mut transfer).await {
            return result;
        }
        let detail = self.get_progress(file_id).map_or_else(String::new, |progress| {
            let [completed, size] =
                [progress.completed_bytes, progress.size_bytes].map(|bytes| ByteSize(bytes).display().si());
            let amount = if progress.size_bytes > 0 { format!(" at {completed} of {size}") } else { String::new() };
            amount + &progress.waiting_reason.map(|reason| format!(": {reason}")).unwrap_or_default()
        });
        let message = format!("timed out{detail}; verified pieces are kept, so run the command again to resume");
        Err(NodeError::new(ErrorKind::Timeout, message))
    }
}
