//! Queries and commands about the copies in this device's piece store.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Command, CommandOutput, Event, ReplicaError, SpaceLease, SpacePurpose, VolumeSpace};
use reelswarm_proto::transfer::TransferKind;
use reelswarm_store::PieceCopy;
use reelswarm_store::{PieceStore, StoreError, VolumeUsage};
use tokio::time::{sleep, timeout};

use super::Copies;
use super::views::DrainStatus;
use crate::blocking::run_blocking;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;

/// Bounds of the pause between the attempts of a reservation that waits for the file system to free blocks.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const HUNG_STORE_MESSAGE: &str = "the volume of the piece store does not respond; reconnect it";
const STORE_CHECK_TIMEOUT: Duration = Duration::from_secs(4);

/// Releases its [`SpaceLease`] when it is dropped.
pub struct CopyLease {
    replica: ReplicaHandle,
    lease: Option<SpaceLease>,
}

impl Drop for CopyLease {
    fn drop(&mut self) {
        let lease = self.lease.take().expect("only `drop` takes the lease");
        self.replica.update_replica(|replica, _| replica.release_lease(lease));
    }
}

pub(crate) fn convert_usage(usage: VolumeUsage) -> VolumeSpace {
    let VolumeUsage { total_bytes, free_bytes, allocated_bytes, unfreed_bytes, may_delay_frees, free_inode_count } =
        usage;
    VolumeSpace { total_bytes, free_bytes, allocated_bytes, unfreed_bytes, may_delay_frees, free_inode_count }
}

impl Copies {
    pub(crate) fn store(&self) -> &Arc<PieceStore> {
        &self.store
    }

    /// Blocks. Returns the sealed copy of `file_id`, and then its published output unless the first is committed.
    pub(crate) fn open_copies(&self, file_id: FileId) -> Vec<PieceCopy> {
        let log_error = |error: &StoreError| tracing::warn!(%file_id, %error, "cannot open a copy");
        let sealed_copy = self.store().open_copy(file_id).inspect_err(log_error).ok().flatten();
        let is_committed = sealed_copy.as_ref().is_some_and(|copy| copy.is_committed());
        let file_key = self.replica.read_replica(|replica| {
            let has_output = replica.get_local_copy(file_id).is_some_and(|copy| copy.has_output);
            let unwrap_key = || {
                let recover_key = || replica.recover_file_key(&replica.list_recovery_entries(file_id)?);
                replica.unwrap_file_key(file_id).ok().or_else(recover_key)
            };
            (has_output && !is_committed).then(unwrap_key).flatten()
        });
        let output =
            file_key.and_then(|key| self.outputs.store().open_output(file_id, &key).inspect_err(log_error).ok()?);
        sealed_copy.map(PieceCopy::Sealed).into_iter().chain(output.map(PieceCopy::Plaintext)).collect()
    }

    /// As [`Self::open_copies`], but returns only the copy that is most likely to have every piece.
    pub(crate) fn open_whole_copy(&self, file_id: FileId) -> Option<PieceCopy> {
        self.open_copies(file_id).pop()
    }

    /// Returns why the piece store was unusable at its last check.
    pub(crate) fn get_store_error(&self) -> Option<String> {
        self.state.store_error.lock().clone()
    }

    /// Runs `inspect` for a request that must be answered while the store's volume hangs.
    pub(crate) async fn inspect_store<T: Send + 'static>(
        &self,
        inspect: fn(&PieceStore) -> Result<T, StoreError>,
    ) -> Result<T, NodeError> {
        let store = self.store().clone();
        let check = async {
            let permit = self.state.store_check_permit.clone().acquire_owned().await.map_err(NodeError::other)?;
            run_blocking(move || {
                let _permit = permit;
                inspect(&store)
            })
            .await
        };
        let describe_timeout =
            |_| NodeError::other(format!("the piece store does not respond within {STORE_CHECK_TIMEOUT:?}"));
        timeout(STORE_CHECK_TIMEOUT, check).await.map_err(describe_timeout)?
    }

    /// Returns after the evicted copies, and any earlier copy of `file_id`, are deleted.
    pub async fn reserve_space(
        &self,
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
    ) -> Result<CopyLease, NodeError> {
        let mut retry_delay = Duration::ZERO;
        loop {
            self.wait_for_responsive_store().await;
            self.report_free_space().await?;
            // In a task of its own, the lease is created and released even if the caller stops waiting.
            let (replica, reservation) = (
                self.replica.clone(),
                self.replica.submit_command(Command::ReserveSpace { file_id, size_bytes, purpose }),
            );
            let task = tokio::spawn(async move {
                let create_lease = |output| match output {
                    CommandOutput::SpaceReserved(lease) => CopyLease { replica, lease: Some(lease) },
                    output => unreachable!("a reservation returned {output:?}"),
                };
                reservation.await.map(|result| result.map(create_lease))
            });
            let result = task.await.map_err(NodeError::other)?.map_err(NodeError::other)?;
            self.wait_for_deletions().await;
            if !matches!(result, Err(ReplicaError::EvictionPending)) {
                return Ok(result?);
            }
            let store = self.store().clone();
            run_blocking(move || store.expedite_frees()).await?;
            sleep(retry_delay).await;
            retry_delay = (2 * retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        }
    }

    /// Returns the purpose of a reservation for plaintext at `output_path`. Fails if `output_path` exists.
    pub async fn locate_output(&self, output_path: PathBuf) -> Result<SpacePurpose, NodeError> {
        let store = self.store().clone();
        Ok(match run_blocking(move || store.measure_output_volume(&output_path)).await? {
            Some((volume_id, usage)) => SpacePurpose::FetchToVolume { volume_id, space: convert_usage(usage) },
            None => SpacePurpose::Fetch,
        })
    }

    /// The sealed copy must match the share's manifest root and be synced.
    pub async fn report_completion(&self, file_id: FileId, kind: TransferKind) {
        self.record_first_commit(file_id).await;
        kind.build_completion_event(file_id).into_iter().for_each(|event| self.replica.report_event(event));
    }

    pub fn report_copy_damaged(&self, file_id: FileId) {
        // An upload also fails if this daemon has just deleted the copy.
        if self.replica.read_replica(|replica| replica.get_local_copy(file_id).is_some()) {
            tracing::warn!(%file_id, "a stored copy is damaged");
        }
        self.state.verified_change_times.lock().invalidate_time(file_id);
        self.replica.report_event(Event::CopyDamaged(file_id));
    }

    pub(super) fn set_store_hung(&self, is_hung: bool) {
        self.state.is_store_hung.send_replace(is_hung);
        *self.state.store_error.lock() = is_hung.then(|| HUNG_STORE_MESSAGE.to_owned());
    }

    pub(crate) async fn wait_for_responsive_store(&self) {
        let mut is_hung = self.state.is_store_hung.subscribe();
        is_hung.wait_for(|is_hung| !is_hung).await.expect("`self` owns the sender");
    }

    /// Does not wait for the replica, which gets `file_ids` with the next measurement of the volume.
    pub fn set_served_copies(&self, file_ids: BTreeSet<FileId>) {
        *self.state.served_ids.lock() = file_ids;
    }

    pub(crate) async fn report_free_space(&self) -> Result<(), NodeError> {
        if *self.state.is_store_hung.borrow() {
            return Err(StoreError::StoreUnavailable { path: self.store().directory().to_owned() }.into());
        }
        let store = self.store().clone();
        let result = run_blocking(move || store.measure_volume()).await;
        *self.state.store_error.lock() = result.as_ref().err().map(NodeError::to_string);
        let served_ids = self.state.served_ids.lock().clone();
        self.replica.report_event(Event::CopiesServed(served_ids));
        // An unavailable store is not reported as full, which would evict its copies.
        self.replica.report_event(Event::VolumeMeasured(convert_usage(result?)));
        Ok(())
    }

    /// Announces the copy once it is complete, and fetches it in the background if it is not.
    pub async fn seed_file(&self, file_id: FileId) -> Result<(), NodeError> {
        self.replica.run_command(Command::Seed(file_id)).await.map(drop)
    }

    pub async fn unseed_file(&self, file_id: FileId) -> Result<(), NodeError> {
        self.replica.run_command(Command::Unseed(file_id)).await.map(drop)
    }

    /// Returns the number of bytes freed.
    pub async fn collect_garbage(&self) -> Result<u64, NodeError> {
        let output = self.replica.run_command(Command::CollectGarbage).await?;
        let CommandOutput::FreedBytes(freed_bytes) = output else { unreachable!("CollectGarbage returned {output:?}") };
        self.wait_for_deletions().await;
        Ok(freed_bytes)
    }

    pub async fn set_draining(&self, is_draining: bool) -> Result<(), NodeError> {
        self.replica.run_command(Command::SetDraining(is_draining)).await.map(drop)
    }

    pub fn get_drain_status(&self) -> DrainStatus {
        let (storage, needed) =
            self.replica.read_replica(|replica| (replica.get_storage_status(), replica.count_needed_copies()));
        DrainStatus {
            is_draining: storage.is_draining,
            pinned_file_count: needed.copy_count,
            voided_file_count: needed.voided_count,
            pinned_bytes: storage.pinned_bytes,
            waiting_reason: None,
        }
    }

    /// Also returns if the drain is cancelled.
    pub async fn wait_until_drained(&self) -> DrainStatus {
        let is_finished = |status: &DrainStatus| status.pinned_file_count == 0 || !status.is_draining;
        self.replica.wait_until(|| Some(self.get_drain_status()).filter(is_finished)).await
    }

    async fn wait_for_deletions(&self) {
        let mut deletions = self.state.pending_deletions.subscribe();
        deletions.wait_for(|queue| queue.is_empty()).await.expect("`self` owns the sender");
    }
}
