//! Checks a stored copy for a receipt or a scrub. An unchanged ctime shows that no process wrote to it after its
//! verification.

use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use reelswarm_store::{CopyVerification, PieceStore};
use tokio::time::{Instant, sleep_until};

use super::Copies;
use super::change_times::ChangeTime;
use crate::blocking::run_blocking;
use crate::error::NodeError;

/// Without a rate limit, one blocking call makes this many reads of a few MiB. A cancellation applies between calls.
const READS_PER_CALL: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VerificationPurpose {
    /// For a new copy, the reads behind its writes count.
    Receipt,
    Scrub {
        bytes_per_second: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyCondition {
    Intact,
    Damaged,
}

impl Copies {
    pub(super) async fn check_copy_content(&self, file_id: FileId) -> Event {
        // Read first, so that a write during the verification causes another one.
        let change_time = self.read_change_time(file_id).await;
        let result = verify_copy(self.store(), file_id, VerificationPurpose::Receipt).await;
        // The requester cannot rely on an unreadable copy, so it is withdrawn like a damaged one.
        let result = result.inspect_err(|error| tracing::warn!(%file_id, %error, "cannot verify a copy"));
        let (Ok(CopyCondition::Intact), Some(change_time)) = (result, change_time) else {
            self.state.verified_change_times.lock().invalidate_time(file_id);
            return Event::CopyDamaged(file_id);
        };
        self.state.verified_change_times.lock().set_time(file_id, change_time);
        Event::CopyVerified(file_id)
    }

    pub(super) async fn check_copy_presence(&self, file_id: FileId) -> Event {
        let (change_time, store) = (self.read_change_time(file_id).await, self.store().clone());
        // The page cache can answer everything else, and the monitor does not read an idle drive.
        let result = run_blocking(move || change_time.map_or(Ok(()), |_| store.check_drive(file_id))).await;
        let result = result.inspect_err(|error| tracing::warn!(%file_id, %error, "cannot read a copy"));
        match change_time.filter(|_| result.is_ok()) {
            None => Event::CopyDamaged(file_id),
            Some(time) if self.state.verified_change_times.lock().get_time(file_id) == Some(time) => {
                Event::CopyPresent(file_id)
            }
            Some(_) => Event::CopyModified(file_id),
        }
    }

    /// Whether the copy still has the ctime of its verification, as far as that shows without opening it. Blocks.
    pub(super) fn is_copy_unchanged(&self, file_id: FileId) -> bool {
        let verified_time = self.state.verified_change_times.lock().get_time(file_id);
        verified_time.is_some_and(|time| self.store().is_copy_unchanged(file_id, time.0))
    }

    /// Keeps an earlier value, because only the seal or fetch that created a copy has hashed all of its pieces.
    pub(crate) async fn record_first_commit(&self, file_id: FileId) {
        if let Some(change_time) = self.read_change_time(file_id).await {
            let mut times = self.state.verified_change_times.lock();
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
pub(super) async fn verify_copy(
    store: &Arc<PieceStore>,
    file_id: FileId,
    purpose: VerificationPurpose,
) -> Result<CopyCondition, NodeError> {
    let (owner, accepts_earlier_reads) = (store.clone(), purpose == VerificationPurpose::Receipt);
    let start_verification =
        move || owner.open_copy(file_id)?.map(|copy| CopyVerification::start(copy, accepts_earlier_reads)).transpose();
    let Some(verification) = run_blocking(start_verification).await?.map(Arc::new) else {
        return Ok(CopyCondition::Damaged);
    };
    let progress = verification.is_first().then(|| store.read_backs().add_entry(file_id, verification.size_bytes()));
    let mut is_intact = verification.is_intact();
    loop {
        let (start_time, start_bytes) = (Instant::now(), verification.count_verified_bytes());
        progress.iter().for_each(|progress| progress.set_verified_bytes(start_bytes));
        let rate = match purpose {
            VerificationPurpose::Scrub { bytes_per_second } if is_intact => bytes_per_second,
            _ => None,
        };
        let (handle, read_count) = (verification.clone(), if rate.is_some() { 1 } else { READS_PER_CALL });
        is_intact &= run_blocking(move || handle.verify_pieces(read_count)).await? && verification.is_intact();
        if let Some(rate) = rate.filter(|_| is_intact) {
            let read_bytes = verification.count_verified_bytes() - start_bytes;
            sleep_until(start_time + Duration::from_secs_f64(read_bytes as f64 / rate as f64)).await;
        }
        if verification.is_finished() {
            return Ok(if is_intact && verification.is_intact() {
                CopyCondition::Intact
            } else {
                CopyCondition::Damaged
            });
        }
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
        assert_eq!(verify_copy(&store, file_id, VerificationPurpose::Receipt).await.unwrap(), CopyCondition::Intact);
        assert!(count_read_bytes() - initial_bytes >= layout.size_bytes());
    }
}
