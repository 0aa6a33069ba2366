//! Rereads stored ciphertext and checks it against the sharer's piece hashes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_store::{DatabaseBatch, LocalRecord, PieceStore, StoreError, StoredCopy};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::{list_complete_copies, report_unexpected_damage};
use crate::blocking::run_blocking;
use crate::config::Config;
use crate::control::{Control, ScrubReport};
use crate::error::NodeError;
use crate::record::Record;
use crate::wall_clock::get_unix_seconds;

/// Read by one blocking call, between which the rate limit and cancellation apply.
const CHUNK_BYTES: usize = 4 << 20;
const PROGRESS_KEY: &[u8] = b"scrub/progress";
/// A restart repeats at most this much scrubbing, plus the copy that was being read.
const PROGRESS_WRITE_INTERVAL: Duration = Duration::from_secs(60);
/// The monotonic clock stops while a laptop sleeps, so a long wait rereads the wall clock at this interval.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyCondition {
    Intact,
    Damaged,
}

/// Survives restarts, so that a machine that is restarted more often than a pass takes still checks every copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ScrubProgress {
    /// A pass goes through the copies in order of file ID.
    Running {
        last_file_id: Option<FileId>,
    },
    Finished {
        unix_seconds: u64,
    },
}

impl Record for ScrubProgress {
    const TYPE_NAME: &'static str = "scrub-progress";
}

impl ScrubProgress {
    /// Without a record a pass starts at once: the database is new, so any stored copies are of unknown age.
    pub fn load(local_records: &[LocalRecord]) -> Self {
        let record = local_records.iter().find(|(key, _)| key == PROGRESS_KEY);
        record.and_then(|(_, value)| Self::decode(value).ok()).unwrap_or(Self::Running { last_file_id: None })
    }

    async fn save(self, control: &Control) {
        let local_records = vec![(PROGRESS_KEY.to_vec(), Some(self.encode()))];
        if let Err(error) = control.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await {
            tracing::debug!(%error, "cannot record the progress of the scrub");
        }
    }
}

impl Control {
    /// Checks every complete copy now, without a rate limit.
    pub async fn scrub_store(&self) -> Result<ScrubReport, NodeError> {
        let mut report = ScrubReport::default();
        for file_id in list_complete_copies(self) {
            scrub_copy(self, file_id, None, &mut report).await?;
        }
        Ok(report)
    }
}

pub(super) async fn run_background_scrub(control: Control, config: Config, mut progress: ScrubProgress) {
    loop {
        let last_file_id = match progress {
            ScrubProgress::Running { last_file_id } => last_file_id,
            ScrubProgress::Finished { unix_seconds } => {
                wait_for_next_pass(unix_seconds, config.scrub_interval).await;
                None
            }
        };
        run_pass(&control, last_file_id, config.scrub_bytes_per_second).await;
        progress = ScrubProgress::Finished { unix_seconds: get_unix_seconds() };
        progress.save(&control).await;
    }
}

/// A clock that was set back by more than `interval` starts the pass, instead of postponing it indefinitely.
async fn wait_for_next_pass(finished_at: u64, interval: Duration) {
    loop {
        match interval.saturating_sub(Duration::from_secs(get_unix_seconds().abs_diff(finished_at))) {
            Duration::ZERO => return,
            remaining_time => sleep(remaining_time.min(CLOCK_CHECK_INTERVAL)).await,
        }
    }
}

async fn run_pass(control: &Control, last_file_id: Option<FileId>, bytes_per_second: Option<u64>) {
    let (mut report, mut last_write_time) = (ScrubReport::default(), Instant::now());
    for file_id in list_complete_copies(control).into_iter().filter(|file_id| Some(*file_id) > last_file_id) {
        if let Err(error) = scrub_copy(control, file_id, bytes_per_second, &mut report).await {
            tracing::warn!(%file_id, %error, "cannot scrub a copy");
        }
        if last_write_time.elapsed() >= PROGRESS_WRITE_INTERVAL {
            ScrubProgress::Running { last_file_id: Some(file_id) }.save(control).await;
            last_write_time = Instant::now();
        }
    }
    tracing::debug!(?report, "finished a scrub pass");
}

async fn scrub_copy(
    control: &Control,
    file_id: FileId,
    bytes_per_second: Option<u64>,
    report: &mut ScrubReport,
) -> Result<(), NodeError> {
    let Some(copy) = control.lock_replica().get_local_copy(file_id) else { return Ok(()) };
    let condition = verify_copy(control.store(), file_id, bytes_per_second).await?;
    report.checked_file_count += 1;
    report.checked_bytes += copy.size_bytes;
    if condition == CopyCondition::Damaged && report_unexpected_damage(control, file_id) {
        report.damaged_files.push(file_id);
    }
    Ok(())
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
