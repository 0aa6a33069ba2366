//! One function per route, independent of HTTP. A handler's future may be dropped at any await point.

pub(super) mod automation;
mod connectivity;
pub(super) mod delivery;
pub(super) mod diagnosis;
pub(super) mod enrollment;
pub(super) mod fetching;
pub(super) mod fleet;
pub(super) mod leavers;
pub(super) mod membership;
pub(super) mod mount;
pub(super) mod own_files;
pub(super) mod projects;
pub(super) mod queries;
pub(super) mod reading;
pub(super) mod reports;
pub(super) mod requests;
pub(super) mod sharing;
pub(super) mod sites;
pub(super) mod storage;
pub(super) mod web_page;

use std::pin::pin;

use bytesize::ByteSize;
use reelswarm_crypto::FileId;

use super::Services;
use super::context::Deadline;
use super::messages::Change;
use crate::catalog::FileLookup;
use crate::error::{ErrorKind, NodeError};
use crate::transfer::TransferProgress;

const RESUME_ADVICE: &str = "verified pieces are kept, so run the command again to resume";

impl Services {
    /// Call it once the change is on disk.
    async fn report_change<T>(&self, result: T) -> Change<T> {
        Change { result, is_propagated: self.replica.confirm_propagation().await, unreached_devices: Vec::new() }
    }

    /// Also covers a fetch that has no transfer yet, because the file's entry has not arrived.
    fn get_progress(&self, file_id: FileId) -> Option<TransferProgress> {
        if !matches!(self.catalog.get_file(file_id), FileLookup::Unknown | FileLookup::Interrupted) {
            return self.transfers.get_progress(file_id);
        }
        let waiting_reason = Some("waiting for the file's entry, which has not reached this device".to_owned());
        Some(TransferProgress { waiting_reason, ..TransferProgress::new(file_id) })
    }

    /// Runs `transfer` until `deadline`. The timeout error reports the progress and what the transfer was waiting for.
    async fn run_transfer<T>(
        &self,
        file_id: FileId,
        deadline: Deadline,
        timeout_advice: &str,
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
        let message = format!("timed out{detail}; {timeout_advice}");
        Err(NodeError::new(ErrorKind::Timeout, message))
    }
}
