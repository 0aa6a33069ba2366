//! Begins this device's adoptions, and tells the group when each is saved. Until then, its original cannot be discarded.

use std::time::Duration;

use reelswarm_crypto::{FileId, FileKey};
use reelswarm_proto::replica::Command;
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::Shares;
use crate::error::NodeError;
use crate::replica::Freshness;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the signing of one command, during which the replica handles no message.
const MAX_REPORTS_PER_WRITE: usize = 128;

#[derive(Default)]
pub(super) struct Adoptions {
    lock: Mutex<()>,
    has_begun: Notify,
}

impl Shares {
    /// Hold the guard while a selection of files is being adopted. No adoption is reported meanwhile, so a `discard` of that
    /// selection is also refused between two of its files.
    pub async fn lock_adoptions(&self) -> MutexGuard<'_, ()> {
        self.state.adoptions.lock.lock().await
    }

    /// As [`Self::begin_share`], for the content of `original_id`, which has that `name`.
    pub async fn begin_adoption(&self, original_id: FileId, name: String) -> Result<(FileId, FileKey), NodeError> {
        let result = self.publish_offer(Command::BeginAdoption(original_id), name).await;
        self.state.adoptions.has_begun.notify_one();
        result
    }

    /// Returns the number of adoptions that are not saved yet.
    pub async fn report_saved_adoptions(&self) -> Result<usize, NodeError> {
        let _guard = self.lock_adoptions().await;
        let (saved_ids, pending_ids): (Vec<_>, Vec<_>) = self.replica.read_replica(|replica| {
            let file_ids = replica.log().list_unreported_adoptions(replica.device_id());
            file_ids.into_iter().partition(|&file_id| replica.is_share_saved(file_id))
        });
        for file_ids in saved_ids.chunks(MAX_REPORTS_PER_WRITE) {
            self.replica.run_command(Command::ReportAdoptions(file_ids.to_vec())).await?;
        }
        Ok(pending_ids.len())
    }
}

pub(crate) async fn run_adoption_reports(shares: Shares) {
    // A restored database gets its earlier adoptions from the group.
    shares.replica.wait_until_fresh(Freshness::Reconciled).await;
    loop {
        let result = shares.report_saved_adoptions().await;
        match result.inspect_err(|error| tracing::debug!(%error, "cannot report the saved adoptions")) {
            Ok(0) => shares.state.adoptions.has_begun.notified().await,
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
