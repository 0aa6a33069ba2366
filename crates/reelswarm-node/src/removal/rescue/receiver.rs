//! A current device's side of a rescue: decides whether the group needs an offered file, and stores it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::rate_limit::{Rate, TokenBucket};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use super::{MAX_OFFERED_FILE_COUNT, OFFERS_PER_SECOND, OfferReply};
use crate::catalog::find_file;
use crate::copies::Copies;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{run_commit, run_step};
use crate::transfer::{CopyImport, Transfers, receive_batch};
use crate::transport::UploadStream;

/// Each uploader has one connection, one reservation and one batch in memory. A further one tries another device.
const MAX_UPLOADER_COUNT: usize = 8;
const OFFER_RATE: Rate = Rate { burst_tokens: 4 * OFFERS_PER_SECOND, tokens_per_second: OFFERS_PER_SECOND };
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long after an uploader began a file and did not finish it, it may only resume that file. Each reservation
/// can evict cached copies, so it could otherwise empty the cache without sending a piece.
const ABANDONMENT_DELAY: Duration = Duration::from_mins(10);
/// The unconfirmed shares of one member that the group takes from removed devices. It covers two files of 80 GB, which
/// an editor may have shared just before the removal. `confirm` lifts the limit for the shares that it names.
const MAX_UNCONFIRMED_BYTES: u64 = 200_000_000_000;

#[derive(Default)]
struct UploadHistory {
    /// The file that the uploader has begun and not finished, and when it last did so.
    unfinished_upload: Option<(FileId, Instant)>,
    /// The needed files that this device has refused once because it is draining.
    deferred_ids: HashSet<FileId>,
}

#[derive(Clone)]
pub(crate) struct RescueReceiver {
    pub replica: ReplicaHandle,
    pub copies: Copies,
    pub transfers: Transfers,
}

pub(crate) async fn run_rescue_receiver(receiver: RescueReceiver, mut streams: mpsc::Receiver<UploadStream>) {
    let start_time = Instant::now();
    // Only devices that the log knows get a record.
    let mut uploaders = HashMap::<DeviceId, (TokenBucket, Arc<Mutex<UploadHistory>>)>::new();
    let mut tasks = HashMap::<DeviceId, JoinHandle<()>>::new();
    while let Some(stream) = streams.recv().await {
        let peer = stream.peer();
        tasks.retain(|_, task| !task.is_finished());
        let has_capacity = tasks.len() < MAX_UPLOADER_COUNT || tasks.contains_key(&peer);
        if !has_capacity || receiver.replica.is_removed() || !receiver.replica.read_log(|log| log.is_removed(peer)) {
            continue;
        }
        let (offer_budget, history) = uploaders.entry(peer).or_default();
        if !offer_budget.take_tokens(OFFER_RATE, 1, start_time.elapsed()) {
            continue;
        }
        let (receiver, history) = (receiver.clone(), history.clone());
        let task = tokio::spawn(async move {
            if let Err(error) = answer_offer(&receiver, stream, &history).await {
                tracing::debug!(%peer, %error, "ended the upload of a removed device");
            }
        });
        // An uploader that has restarted may have left its earlier connection open.
        if let Some(previous_task) = tasks.insert(peer, task) {
            previous_task.abort();
        }
    }
}

async fn answer_offer(
    receiver: &RescueReceiver,
    mut stream: UploadStream,
    history: &Mutex<UploadHistory>,
) -> Result<(), NodeError> {
    let offer = timeout(OFFER_TIMEOUT, stream.read_message::<Vec<FileId>>()).await;
    let mut file_ids = offer.map_err(NodeError::other)?.map_err(NodeError::other)?;
    file_ids.truncate(MAX_OFFERED_FILE_COUNT);
    let sizes: HashMap<_, _> = file_ids
        .into_iter()
        .filter_map(|id| Some((id, get_rescuable_size(&receiver.replica, id, stream.peer())?)))
        .collect();
    let needed_ids =
        receiver.copies.survey_copies(sizes.keys().copied().collect(), &Default::default(), 1).await.unconfirmed_ids;
    // The uploader returns only after every other device has had its turn.
    let is_first_offer = needed_ids.iter().any(|file_id| !history.lock().deferred_ids.contains(file_id));
    if is_first_offer && receiver.copies.get_drain_status().is_draining {
        history.lock().deferred_ids.extend(needed_ids);
        return Err(NodeError::other("this device is draining, and takes only a copy that no other device takes"));
    }
    let previous_upload = history.lock().unfinished_upload;
    let Some(file_id) = select_file(&needed_ids, previous_upload.map(|(id, time)| (id, time.elapsed())))? else {
        return run_step(stream.write_message(OfferReply::Declined)).await;
    };

    let mut import = receiver.transfers.start_import(file_id, sizes[&file_id]).await?;
    history.lock().unfinished_upload = Some((file_id, Instant::now()));
    run_step(stream.write_message(OfferReply::Accepted { file_id, first_index: import.next_index() })).await?;
    receive_pieces(&mut stream, &mut import).await?;
    // The uploader has sent every piece, so a failure of this device must not hold up its other files.
    history.lock().unfinished_upload = None;
    // An upload can take hours, in which an admin may reject the share or other devices may use up the limit.
    get_rescuable_size(&receiver.replica, file_id, stream.peer())
        .ok_or_else(|| NodeError::other(format!("the group no longer takes {file_id}")))?;
    run_commit(sizes[&file_id], import.commit_copy()).await?;
    tracing::info!(%file_id, peer = %stream.peer(), "stored a copy that a removed device uploaded");
    run_step(stream.write_message(())).await
}

/// Returns `None` if the group does not take `file_id` from `uploader`.
fn get_rescuable_size(replica: &ReplicaHandle, file_id: FileId, uploader: DeviceId) -> Option<u64> {
    replica.read_replica(|replica| {
        let file = find_file(replica, file_id)?;
        replica.log().is_rescuable(file_id, uploader, MAX_UNCONFIRMED_BYTES).then_some(file.size_bytes)
    })
}

/// `unfinished_upload` is a file and the time since the uploader last began it.
fn select_file(
    needed_ids: &[FileId],
    unfinished_upload: Option<(FileId, Duration)>,
) -> Result<Option<FileId>, NodeError> {
    match unfinished_upload {
        Some((file_id, _)) if needed_ids.contains(&file_id) => Ok(Some(file_id)),
        Some((file_id, age)) if age < ABANDONMENT_DELAY && !needed_ids.is_empty() => {
            Err(NodeError::other(format!("its upload of {file_id} is unfinished")))
        }
        // A fixed choice would let one file that does not fit block the others.
        _ => Ok(needed_ids.choose(&mut rand::rng()).copied()),
    }
}

async fn receive_pieces(stream: &mut UploadStream, import: &mut CopyImport) -> Result<(), NodeError> {
    let layout = import.layout();
    while import.next_index() < layout.piece_count() {
        let pieces = receive_batch(stream, layout, import.next_index()).await?;
        import.append_pieces(stream.peer(), pieces).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uploader_resumes_its_unfinished_file_and_starts_no_other_before_the_delay() {
        let [first_id, second_id] = [1, 2].map(|byte| FileId::from_bytes([byte; FileId::LENGTH]));
        let (recent, expired) = (Some((second_id, Duration::ZERO)), Some((second_id, ABANDONMENT_DELAY)));
        assert_eq!(select_file(&[first_id], None), Ok(Some(first_id)));
        assert_eq!(select_file(&[first_id, second_id], recent), Ok(Some(second_id)));
        assert_eq!(select_file(&[first_id, second_id], expired), Ok(Some(second_id)));
        assert!(select_file(&[first_id], recent).is_err());
        assert_eq!(select_file(&[first_id], expired), Ok(Some(first_id)));
        assert_eq!(select_file(&[], recent), Ok(None));
    }
}
