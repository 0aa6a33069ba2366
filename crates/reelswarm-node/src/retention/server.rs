//! A holder's side of a recovery. Any current device may read the entries and the ciphertext, as it could before the
//! retraction.

use std::sync::Arc;

use reelswarm_crypto::FileId;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::loss_reports::replace_lost_copy;
use super::replication::receive_copy;
use super::{HeldFile, Request};
use crate::blocking::run_blocking;
use crate::catalog::is_candidate;
use crate::control::Control;
use crate::error::NodeError;
use crate::rpc::{run_step, send_pieces};
use crate::transport::{PeerDirectory, UploadStream};

/// Each takes up to two descriptors. A further connection is closed.
const MAX_REQUEST_COUNT: usize = 256;
/// The uploads that this device receives at once, as for live files. A further sender tries another device.
const MAX_UPLOAD_COUNT: usize = 16;

/// Answers the `streams` of current devices, and passes the others to `rescue_streams`.
pub(crate) async fn run_recovery_server(
    control: Control,
    mut streams: mpsc::Receiver<UploadStream>,
    rescue_streams: mpsc::Sender<UploadStream>,
) {
    let (mut tasks, upload_permits) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_UPLOAD_COUNT)));
    while let Some(stream) = streams.recv().await {
        while tasks.try_join_next().is_some() {}
        let (control, upload_permits, peer) = (control.clone(), upload_permits.clone(), stream.peer());
        if !control.is_current(peer) {
            // The receiver is gone only when the daemon is stopping.
            let _ = rescue_streams.send(stream).await;
        } else if tasks.len() < MAX_REQUEST_COUNT && !control.is_removed() {
            tasks.spawn(async move {
                tokio::select! {
                    result = answer_request(&control, &upload_permits, stream) => tracing::debug!(%peer, ?result, "ended a recovery"),
                    () = control.wait_until(|| (!control.is_current(peer)).then_some(())) => {}
                }
            });
        }
    }
}

async fn answer_request(
    control: &Control,
    upload_permits: &Semaphore,
    mut stream: UploadStream,
) -> Result<(), NodeError> {
    match run_step(stream.read_message()).await? {
        Request::Find(selector) => {
            for file_id in list_held_files(control, selector).await? {
                if let Some(file) = HeldFile::load(control, file_id) {
                    file.write_to(&mut stream).await?;
                }
            }
            run_step(stream.write_message(None::<()>)).await
        }
        Request::Read { file_id, first_index } => {
            if control.read_replica(|replica| replica.list_recovery_entries(file_id).is_none()) {
                return Err(NodeError::other(format!("this device has no copy of {file_id} in its grace period")));
            }
            send_pieces(control, &mut stream, file_id, first_index).await
        }
        Request::Pin { holders, should_reread } => {
            let _permit = upload_permits.try_acquire().map_err(NodeError::other)?;
            receive_copy(control, stream, holders, should_reread).await
        }
        Request::ReportLoss(file_ref) => {
            replace_lost_copy(control, file_ref, stream.peer()).await?;
            run_step(stream.write_message(())).await
        }
    }
}

/// Without a `selector` it omits the cache: hundreds of devices can cache each file, and its pins list it already.
async fn list_held_files(control: &Control, selector: Option<String>) -> Result<Vec<FileId>, NodeError> {
    let control = control.clone();
    run_blocking(move || {
        let mut files = control.read_replica(|replica| replica.list_recoverable_files());
        files.retain(|file| match &selector {
            Some(selector) => is_candidate(file.file_id, &file.name, selector),
            None => {
                control.read_replica(|replica| replica.get_local_copy(file.file_id).is_some_and(|copy| copy.is_pinned))
            }
        });
        Ok::<_, NodeError>(files.into_iter().map(|file| file.file_id).collect())
    })
    .await
}
