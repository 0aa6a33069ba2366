//! Answers the requests about retracted files. Any current device may read the entries and the ciphertext, as it could before the
//! retraction.

use std::sync::Arc;

use reelswarm_crypto::FileId;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::loss_reports::replace_lost_copy;
use super::replication::receive_copy;
use super::{HeldFile, Retention};
use crate::blocking::run_blocking;
use crate::catalog::is_candidate;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{RetentionRequest, run_step};
use crate::transport::{PeerDirectory, UploadStream};

/// Each takes up to two descriptors. A further connection is closed.
const MAX_REQUEST_COUNT: usize = 256;
/// The uploads that this device receives at once, as for live files. A further sender tries another device.
const MAX_UPLOAD_COUNT: usize = 16;

/// Answers the `streams` of current devices, and passes the others to `rescue_streams`.
pub(crate) async fn run_retention_server(
    retention: Retention,
    mut streams: mpsc::Receiver<UploadStream>,
    rescue_streams: mpsc::Sender<UploadStream>,
) {
    let (mut tasks, upload_permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_UPLOAD_COUNT)));
    while let Some(stream) = streams.recv().await {
        while tasks.try_join_next().is_some() {}
        let (retention, upload_permits, peer) = (retention.clone(), upload_permits.clone(), stream.peer());
        if !retention.replica.is_current(peer) {
            // The receiver is gone only when the daemon is stopping.
            let _ = rescue_streams.send(stream).await;
        } else if tasks.len() < MAX_REQUEST_COUNT && !retention.replica.is_removed() {
            tasks.spawn(async move {
                tokio::select! {
                    result = answer_request(&retention, &upload_permits, stream) => tracing::debug!(%peer, ?result, "ended a request about a retracted file"),
                    () = retention.replica.wait_until(|| (!retention.replica.is_current(peer)).then_some(())) => {}
                }
            });
        }
    }
}

async fn answer_request(
    retention: &Retention,
    upload_permits: &Semaphore,
    mut stream: UploadStream,
) -> Result<(), NodeError> {
    match run_step(stream.read_message()).await? {
        RetentionRequest::Find(selector) => {
            for file_id in list_held_files(&retention.replica, selector).await? {
                if let Some(file) = HeldFile::load(&retention.replica, file_id) {
                    file.write_to(&mut stream).await?;
                }
            }
            run_step(stream.write_message(None::<()>)).await
        }
        RetentionRequest::Read { file_id, first_index } => {
            if retention.replica.read_replica(|replica| replica.list_recovery_entries(file_id).is_none()) {
                return Err(NodeError::other(format!("this device has no copy of {file_id} in its grace period")));
            }
            retention.piece_sender.send_pieces(&mut stream, file_id, first_index).await
        }
        RetentionRequest::Pin { holders, should_reread } => {
            let _permit = upload_permits.try_acquire().map_err(NodeError::other)?;
            receive_copy(retention, stream, holders, should_reread).await
        }
        RetentionRequest::ReportLoss(file_ref) => {
            replace_lost_copy(&retention.replica, file_ref, stream.peer()).await?;
            run_step(stream.write_message(())).await
        }
    }
}

/// Without a `selector` it omits the cache: hundreds of devices can cache each file, and its pins list it already.
async fn list_held_files(replica: &ReplicaHandle, selector: Option<String>) -> Result<Vec<FileId>, NodeError> {
    let replica = replica.clone();
    run_blocking(move || {
        let mut files = replica.read_replica(|replica| replica.list_recoverable_files());
        files.retain(|file| match &selector {
            Some(selector) => is_candidate(file.file_id, &file.name, selector),
            None => {
                replica.read_replica(|replica| replica.get_local_copy(file.file_id).is_some_and(|copy| copy.is_pinned))
            }
        });
        Ok::<_, NodeError>(files.into_iter().map(|file| file.file_id).collect())
    })
    .await
}
