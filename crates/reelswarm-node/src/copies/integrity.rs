//! Checks a stored copy for a receipt or a scrub. An unchanged ctime shows that no process wrote to it after its
//! verification.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use reelswarm_store::{PieceStore, StoreError, StoredCopy};
use tokio::time::{Instant, sleep_until};

use super::change_times::ChangeTime;
use crate::blocking::run_blocking;
use crate::control::Control;
use crate::error::NodeError;

/// Read by one blocking call, between which the rate limit and cancellation apply.
const CHUNK_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyCondition {
    Intact,
    Damaged,
}

impl Control {
    /// Reads every piece.
    pub(crate) async fn check_copy_content(&self, file_id: FileId) -> Event {
        // Read first, so that a write during the verification causes another one.
        let change_time = self.read_change_time(file_id).await;
        let result = verify_copy(self.store(), file_id, None).await;
        // The requester cannot rely on an unreadable copy, so it is withdrawn like a damaged one.
        let result = result.inspect_err(|error| tracing::warn!(%file_id, %error, "cannot verify a copy"));
        let (Ok(CopyCondition::Intact), Some(change_time)) = (result, change_time) else {
            self.0.verified_change_times.lock().invalidate_time(file_id);
            return Event::CopyDamaged(file_id);
        };
        self.0.verified_change_times.lock().set_time(file_id, change_time);
        Event::CopyVerified(file_id)
    }

    pub(crate) async fn check_copy_presence(&self, file_id: FileId) -> Event {
        match self.read_change_time(file_id).await {
            None => Event::CopyDamaged(file_id),
            Some(time) if self.0.verified_change_times.lock().get_time(file_id) == Some(time) => {
                Event::CopyPresent(file_id)
            }
            Some(_) => Event::CopyModified(file_id),
        }
    }

    /// Keeps an earlier value, because only the seal or fetch that created a copy has hashed all of its pieces.
    pub(crate) async fn record_first_commit(&self, file_id: FileId) {
        if let Some(change_time) = self.read_change_time(file_id).await {
            let mut times = self.0.verified_change_times.lock();
            if times.get_time(file_id).is_none() {
                times.set_time(file_id, change_time);
            }
        }
    }

    /// Returns `None` unless the store has the committed copy.
    async fn read_change_time(&self, file_id: FileId) -> Option<ChangeTime> {
        self.wait_for_responsive_store().await;
        let store = self.store().clone();
        let result = run_blocking(move || store.get_copy_summary(file_id)).await;
        let summary = result.inspect_err(|error| tracing::warn!(%file_id, %error, "cannot inspect a copy")).ok()??;
        summary.is_committed.then_some(ChangeTime(summary.change_time))
    }
}

/// Reads the whole copy, so that the store marks all of its corrupt pieces as absent and one repair replaces them.
/// The rate limit ends at the first damage, since the repair waits for the result.
pub(crate) async fn verify_copy(
    store: &Arc<PieceStore>,
    file_id: FileId,
    bytes_per_second: Option<u64>,
) -> Result<CopyCondition, NodeError> {
    let store = store.clone();
    let Some(copy) = run_blocking(move || store.open_copy(file_id)).await? else { return Ok(CopyCondition::Damaged) };
    let (layout, metadata_copy) = (copy.layout(), copy.clone());
    let mut is_intact = run_blocking(move || start_verification(&metadata_copy)).await?;
    let chunk_piece_count = CHUNK_BYTES.div_ceil(layout.piece_bytes());
    for first_index in (0..layout.piece_count()).step_by(chunk_piece_count) {
        let piece_indexes = first_index..layout.piece_count().min(first_index + chunk_piece_count as u32);
        let chunk_bytes = piece_indexes.len() * layout.piece_bytes();
        let (start_time, copy) = (Instant::now(), copy.clone());
        is_intact &= run_blocking(move || verify_pieces(&copy, piece_indexes)).await?;
        if let Some(rate) = bytes_per_second.filter(|_| is_intact) {
            sleep_until(start_time + Duration::from_secs_f64(chunk_bytes as f64 / rate as f64)).await;
        }
    }
    Ok(if is_intact && copy.is_committed() { CopyCondition::Intact } else { CopyCondition::Damaged })
}

/// Returns whether the metadata is intact. A failed eviction says nothing about the copy, so the pieces are still read.
fn start_verification(copy: &StoredCopy) -> Result<bool, StoreError> {
    if let Err(error) = copy.evict_cached_pages() {
        tracing::warn!(%error, "the verification may read the page cache instead of the drive");
    }
    check_intact(copy.verify_metadata())
}

fn verify_pieces(copy: &StoredCopy, mut piece_indexes: Range<u32>) -> Result<bool, StoreError> {
    piece_indexes.try_fold(true, |is_intact, index| Ok(is_intact & check_intact(copy.read_piece(index))?))
}

/// Separates damage, which gives `Ok(false)`, from errors that say nothing about the copy.
fn check_intact<T>(result: Result<T, StoreError>) -> Result<bool, StoreError> {
    match result {
        Err(error) if error.is_damage() => Ok(false),
        result => result.map(|_| true),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use reelswarm_crypto::{PieceLayout, Signature, SignedHash, hash_piece};

    use super::*;

    /// Returns the bytes that this process has read from block devices.
    fn count_read_bytes() -> u64 {
        let counters = std::fs::read_to_string("/proc/self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    }

    #[tokio::test]
    #[ignore = "needs /var/tmp on a block device"]
    async fn verification_of_a_copy_that_was_just_written_reads_the_drive() {
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let store = Arc::new(PieceStore::open(directory.path().join("store")).unwrap());
        let (file_id, layout) = (FileId::from_bytes([1; FileId::LENGTH]), PieceLayout::new(4 << 20).unwrap());
        let copy = store.create_copy(file_id, layout).unwrap();
        for index in 0..layout.piece_count() {
            let piece = vec![7; layout.ciphertext_len(index)];
            let signed_hash = SignedHash { hash: hash_piece(&piece), signature: Signature::from_bytes([0; 64]) };
            copy.write_piece(index, &piece, signed_hash).unwrap();
        }
        copy.commit(copy.compute_manifest_root()).unwrap();
        let initial_bytes = count_read_bytes();
        assert_eq!(verify_copy(&store, file_id, None).await.unwrap(), CopyCondition::Intact);
        assert!(count_read_bytes() - initial_bytes >= layout.size_bytes());
    }
}
