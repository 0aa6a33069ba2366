//! Makes room for the user's fetch or share (invariant I14).
//!
//! A reservation that fails first takes the space of stopped jobs, and then that of fetches that wait for a holder. Such a
//! *displaced* fetch keeps its pieces, and reserves again only once a holder has supplied another. Two waiting fetches
//! therefore do not displace each other in turn.

use std::path::Path;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::SpacePurpose;
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_store::{MAX_DIRECTORY_ENTRY_COUNT, Selection};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::Transfers;
use crate::blocking::run_blocking;
use crate::copies::CopyLease;
use crate::error::{ErrorKind, NodeError};

/// A fetch that stores no piece for this long after a request gives up its reservation.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A fetch that is still reading its earlier pieces back answers no request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(8);
/// Each attempt can lose the freed space to another waiting job, of which 64 run.
const MAX_ATTEMPT_COUNT: u32 = 66;
/// The requests that a fetch has not handled yet. If an older one is dropped, its sender repeats it.
pub(super) const SPACE_REQUEST_CAPACITY: usize = 128;

/// Asks the fetches to one volume for their space. A fetch drops it once it has declined, or has released its lease.
#[derive(Clone)]
pub(super) struct SpaceRequest {
    /// `None` is the store's volume.
    volume_id: Option<u64>,
    refusals: mpsc::UnboundedSender<()>,
}

/// The requests for the space of one output. Drop it once that needs no more pieces.
pub(super) struct SpaceRequests {
    volume_id: Option<u64>,
    receiver: broadcast::Receiver<SpaceRequest>,
}

impl SpaceRequests {
    /// Returns a request during which `get_progress` has not changed. The caller releases its lease, and then drops it.
    pub async fn wait_for_displacement(&mut self, get_progress: impl Fn() -> Option<u64>) -> SpaceRequest {
        loop {
            let request = match self.receiver.recv().await {
                Ok(request) => request,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => unreachable!("the fetch has a `Transfers`, which owns the sender"),
            };
            let (progress, deadline) = (get_progress(), Instant::now() + STALL_TIMEOUT);
            while request.volume_id == self.volume_id && progress.is_some() && get_progress() == progress {
                if Instant::now() >= deadline {
                    return request;
                }
                sleep(PROGRESS_POLL_INTERVAL).await;
            }
            // The sender of the request may have stopped waiting.
            let _ = request.refusals.send(());
        }
    }
}

/// Where the items of a directory are listed.
#[derive(Clone, Copy)]
pub(super) enum ListingSource<'a> {
    Swarm,
    Selection(&'a Selection),
}

fn get_volume_id(purpose: SpacePurpose) -> Option<u64> {
    if let SpacePurpose::FetchToVolume { volume_id, .. } = purpose { Some(volume_id) } else { None }
}

impl Transfers {
    pub(super) async fn reserve_output(
        &self,
        file_id: FileId,
        size_bytes: u64,
        path: &Path,
    ) -> Result<(CopyLease, SpaceRequests), NodeError> {
        let copies = &self.context.copies;
        let volume_id = get_volume_id(copies.locate_output(path.to_owned()).await?);
        self.retry_for_space(volume_id, || async {
            // A competing reservation can fail as soon as this one exists, and its request must find a receiver.
            let requests = SpaceRequests { volume_id, receiver: self.space_requests.subscribe() };
            let purpose = copies.locate_output(path.to_owned()).await?;
            Ok((copies.reserve_space(file_id, size_bytes, purpose).await?, requests))
        })
        .await
    }

    /// Evicts what a directory needs in whole blocks, or fails without evicting. A lease covers only its `stream_bytes`.
    ///
    /// The listing is read first only if the largest possible one would not fit beside the cache.
    pub(super) async fn make_room_for_blocks(
        &self,
        file_id: FileId,
        stream_bytes: u64,
        path: &Path,
        source: ListingSource<'_>,
    ) -> Result<(), NodeError> {
        let (copies, store) = (&self.context.copies, self.context.store.clone());
        // No other volume has copies to evict, and the output itself refuses a listing that does not fit.
        if copies.locate_output(path.to_owned()).await? != SpacePurpose::Fetch {
            return Ok(());
        }
        // A volume without a free block gets one by the eviction that follows.
        let Ok(block_bytes) = run_blocking(move || store.measure_block_bytes()).await else { return Ok(()) };
        let check_space = |size_bytes, may_evict| async move {
            copies.wait_for_responsive_store().await;
            copies.report_free_space().await?;
            Ok(self
                .context
                .replica
                .read_replica(|replica| replica.check_output_space(file_id, size_bytes, may_evict))?)
        };
        let max_padding_bytes = stream_bytes.min(MAX_DIRECTORY_ENTRY_COUNT as u64) * block_bytes;
        if check_space(stream_bytes.saturating_add(max_padding_bytes), false).await.is_ok() {
            return Ok(());
        }
        let tree_bytes = match source {
            ListingSource::Selection(selection) => selection.count_tree_bytes(block_bytes),
            ListingSource::Swarm => {
                // The listing needs a holder, for which a directory that can never fit must not wait.
                self.retry_for_space(None, || check_space(stream_bytes, true)).await?;
                self.read_listing(file_id, TrafficClass::default()).await?.0.count_tree_bytes(block_bytes)
            }
        };
        self.reserve_output(file_id, tree_bytes.max(stream_bytes), path).await.map(drop)
    }

    /// Repeats `reserve` for as long as it lacks space on `volume_id`, and a fetch gives some up.
    pub(super) async fn retry_for_space<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        volume_id: Option<u64>,
        reserve: impl Fn() -> F,
    ) -> Result<T, NodeError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match reserve().await {
                Err(error) if error.kind == ErrorKind::NoSpace => {
                    if attempt_count == MAX_ATTEMPT_COUNT
                        || (attempt_count > 1 && !self.displace_fetches(volume_id).await)
                    {
                        return Err(error);
                    }
                }
                result => return result,
            }
            self.stagings.release_idle_space().await;
        }
    }

    /// Returns whether any fetch has given up its space, or has ended.
    async fn displace_fetches(&self, volume_id: Option<u64>) -> bool {
        let (refusals, mut receiver) = mpsc::unbounded_channel();
        let fetch_count = self.space_requests.send(SpaceRequest { volume_id, refusals }).unwrap_or_default();
        let mut refusal_count = 0;
        let count_refusals = async {
            while receiver.recv().await.is_some() {
                refusal_count += 1;
            }
        };
        let is_complete = timeout(REPLY_TIMEOUT, count_refusals).await.is_ok();
        (is_complete && refusal_count < fetch_count) || self.space_requests.receiver_count() < fetch_count
    }
}
