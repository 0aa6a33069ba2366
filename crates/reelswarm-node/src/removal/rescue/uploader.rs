//! A removed device's side of a rescue. It cannot learn when a holder dies, so it repeats its offers for as long as it runs.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_store::OutputCondition;
use tokio::time::{sleep, timeout};

use super::{MAX_OFFERED_FILE_COUNT, OFFERS_PER_SECOND, OfferReply};
use crate::blocking::run_blocking;
use crate::copies::{Copies, Outputs};
use crate::data_directory::ContactSelector;
use crate::error::NodeError;
use crate::removal::{CacheReview, Inventories};
use crate::replica::ReplicaHandle;
use crate::rpc::{RpcClient, run_commit, run_step};
use crate::transfer::PieceSender;
use crate::transport::UploadStream;

/// The pause after a round grows by a quarter between these values. It is multiplied by the number of offers in the round, so that
/// a device with many copies causes no more traffic than one with few.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// Receivers that have to decline an offer. One alone may be cut off from the group, and not know the file.
const DECLINING_RECEIVER_COUNT: usize = 2;
const OFFER_INTERVAL: Duration = Duration::from_millis(1000 / OFFERS_PER_SECOND);
/// After this many attempts without progress, another receiver starts an interrupted upload anew. They outlast a restart.
const MAX_RETRY_COUNT: usize = 12;
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct RescueUploader {
    pub replica: ReplicaHandle,
    pub rpc: RpcClient,
    pub copies: Copies,
    pub outputs: Outputs,
    pub piece_sender: PieceSender,
    pub inventories: Inventories,
    pub cache_review: CacheReview,
}

impl RescueUploader {
    pub async fn run(self) {
        loop {
            let run_tasks = async { _ = tokio::join!(self.run_rounds(), self.inventories.run_inventory_reports()) };
            self.replica.run_while_removed(run_tasks).await;
        }
    }

    async fn run_rounds(&self) {
        let mut interval = MIN_ROUND_INTERVAL;
        loop {
            let copies = self.replica.read_replica(|replica| replica.list_local_copies().into_iter());
            // A cached copy is the last one if both holders have died.
            let file_ids: Vec<_> = copies
                .filter(|copy| copy.is_pinned || copy.is_complete || copy.has_output)
                .map(|copy| copy.file_id)
                .collect();
            for file_ids in file_ids.chunks(MAX_OFFERED_FILE_COUNT) {
                self.offer_to_group(self.select_stored_copies(file_ids.to_vec()).await).await;
            }
            let pause = interval * file_ids.len().div_ceil(MAX_OFFERED_FILE_COUNT).max(1) as u32;
            _ = timeout(pause, self.cache_review.declined_offers().wait_for_round_request()).await;
            interval = MAX_ROUND_INTERVAL.min(interval + interval / 4);
        }
    }

    /// Returns the devices that were current when this one last heard of them: storage devices first, then its own site.
    /// The order survives a restart, so an upload returns to the receiver that has its first pieces.
    fn rank_receivers(&self) -> Vec<DeviceId> {
        let group = self.replica.get_group_view();
        self.replica.read_log(|log| {
            let mut candidates = ContactSelector::new(log, self.replica.device_id()).into_candidates();
            candidates.sort_by_key(|(_, info)| (!info.is_storage, info.site != group.own_site()));
            candidates.into_iter().map(|(device_id, _)| device_id).collect()
        })
    }

    async fn offer_to_group(&self, mut file_ids: Vec<FileId>) {
        let mut decline_count = 0;
        let mut attempts = VecDeque::from_iter(self.rank_receivers().into_iter().map(|receiver| (receiver, true)));
        while let Some((receiver, is_first_attempt)) = attempts.pop_front() {
            let start_time = Instant::now();
            match self.offer_to_device(receiver, &mut file_ids).await {
                Ok(()) => decline_count += 1,
                // A draining device takes a file only at its second offer, after the others have had their turn.
                Err(_) if is_first_attempt && start_time.elapsed() < RETRY_DELAY => {
                    attempts.push_back((receiver, false))
                }
                Err(error) => tracing::debug!(%receiver, %error, "cannot offer the stored copies"),
            }
            if file_ids.is_empty() || decline_count == DECLINING_RECEIVER_COUNT {
                return self.cache_review.declined_offers().record_files(file_ids);
            }
        }
    }

    /// Uploads files, and deletes them from `file_ids`, until `receiver` declines the others.
    async fn offer_to_device(&self, receiver: DeviceId, file_ids: &mut Vec<FileId>) -> Result<(), NodeError> {
        let (mut last_position, mut retry_count) = (None, 0);
        while !file_ids.is_empty() {
            sleep(OFFER_INTERVAL).await;
            let error = match self.send_offer(receiver, file_ids).await {
                Ok((_, OfferReply::Declined)) => break,
                Ok((stream, OfferReply::Accepted { file_id, first_index })) => {
                    if last_position.is_none_or(|(last_id, last_index)| file_id == last_id && first_index > last_index)
                    {
                        (last_position, retry_count) = (Some((file_id, first_index)), 0);
                    }
                    let Err(error) = self.upload_copy(stream, file_id, first_index).await else {
                        tracing::info!(%file_id, %receiver, "uploaded a copy that the group lacked");
                        file_ids.retain(|other_id| *other_id != file_id);
                        last_position = None;
                        continue;
                    };
                    *file_ids = self.select_stored_copies(file_ids.clone()).await;
                    error
                }
                Err(error) => error,
            };
            if last_position.is_none() || retry_count == MAX_RETRY_COUNT {
                return Err(error);
            }
            retry_count += 1;
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// An accepted offer reserves space on the receiver, so a damaged copy or an unplugged store must cause none.
    async fn select_stored_copies(&self, file_ids: Vec<FileId>) -> Vec<FileId> {
        let (store, outputs) = (self.copies.store().clone(), self.outputs.store().clone());
        let is_stored = move |id: &FileId| {
            matches!(store.get_copy_summary(*id), Ok(Some(copy)) if copy.is_committed)
                || outputs.check_output(*id) == OutputCondition::Unchanged
        };
        run_blocking(move || Ok::<_, NodeError>(file_ids.into_iter().filter(is_stored).collect()))
            .await
            .unwrap_or_default()
    }

    async fn send_offer(
        &self,
        receiver: DeviceId,
        file_ids: &[FileId],
    ) -> Result<(UploadStream, OfferReply), NodeError> {
        let mut stream = self.rpc.open_stream(receiver, file_ids).await?;
        match run_step(stream.read_message()).await? {
            OfferReply::Accepted { file_id, .. } if !file_ids.contains(&file_id) => {
                Err(NodeError::other(format!("the receiver accepted {file_id}, which was not offered")))
            }
            reply => Ok((stream, reply)),
        }
    }

    async fn upload_copy(&self, mut stream: UploadStream, file_id: FileId, first_index: u32) -> Result<(), NodeError> {
        self.piece_sender.send_pieces(&mut stream, file_id, first_index).await?;
        let size_bytes =
            self.replica.read_replica(|replica| replica.get_local_copy(file_id).map_or(0, |copy| copy.size_bytes));
        run_commit(size_bytes, stream.read_message()).await
    }
}
