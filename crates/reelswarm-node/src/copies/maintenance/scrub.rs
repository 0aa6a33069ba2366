//! Verifies every stored copy, on request and periodically.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{FREE_SPACE_INTERVAL, list_complete_copies, report_unexpected_damage};
use crate::blocking::run_blocking;
use crate::config::Config;
use crate::copies::Copies;
use crate::copies::integrity::{CopyCondition, VerificationPurpose, verify_copy};
use crate::copies::views::ScrubReport;
use crate::data_directory::Record;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::wall_clock::get_unix_seconds;

/// The second attempt covers the copy that was being read when the store became unavailable.
const MAX_ATTEMPT_COUNT: usize = 2;
/// Leaves the disk to the catch-up after a start.
const STARTUP_VERIFICATION_DELAY: Duration = Duration::from_secs(10);
const PROGRESS_KEY: &[u8] = b"scrub/progress";
/// A restart repeats at most this much scrubbing, plus the copy that was being read.
const PROGRESS_WRITE_INTERVAL: Duration = Duration::from_secs(60);
/// The monotonic clock stops while a laptop sleeps, so a long wait rereads the wall clock at this interval.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(600);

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
    pub fn load(local_records: &[LocalRecord]) -> Result<Self, NodeError> {
        let record = local_records.iter().find(|(key, _)| key == PROGRESS_KEY);
        record.map_or(Ok(Self::Running { last_file_id: None }), |(_, value)| Self::decode_stored(value))
    }

    async fn save(self, replica: &ReplicaHandle) {
        let local_records = vec![(PROGRESS_KEY.to_vec(), Some(self.encode()))];
        if let Err(error) = replica.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await {
            tracing::debug!(%error, "cannot record the progress of the scrub");
        }
    }
}

impl Copies {
    /// Checks every complete copy now, without a rate limit. An error at one copy is returned after the last copy.
    pub async fn scrub_store(&self) -> Result<ScrubReport, NodeError> {
        let (mut report, mut result) = (ScrubReport::default(), Ok(()));
        for file_id in list_complete_copies(self) {
            result = result.and(scrub_copy(self, file_id, None, &mut report).await);
        }
        result.map(|()| report)
    }
}

pub(super) async fn run_startup_verification(copies: Copies) {
    // The other holders replace a pin that is not announced, so these copies cannot wait.
    let file_ids = copies.replica.read_replica(|replica| replica.list_possibly_torn_copies());
    for file_id in file_ids {
        verify_changed_copy(&copies, file_id).await;
    }
    sleep(STARTUP_VERIFICATION_DELAY).await;
    verify_changed_copies(&copies).await;
}

/// Rereads each copy that another program has written since its last verification, pins first. Its commit marker proves
/// nothing: a backup of a running daemon can have the marker without the pieces.
async fn verify_changed_copies(copies: &Copies) {
    let mut local_copies = copies.replica.read_replica(|replica| replica.list_local_copies());
    // A copy without a recorded ctime was completed just before, or during, the backup.
    let has_record = |file_id| copies.state.verified_change_times.lock().get_time(file_id).is_some();
    local_copies.sort_by_cached_key(|copy| (!copy.is_pinned, has_record(copy.file_id)));
    let (owner, complete_copies) = (copies.clone(), local_copies.into_iter().filter(|copy| copy.is_complete));
    let changed_ids =
        complete_copies.map(|copy| copy.file_id).filter(move |&file_id| !owner.is_copy_unchanged(file_id));
    for file_id in run_blocking(move || Ok::<_, NodeError>(Vec::from_iter(changed_ids))).await.unwrap_or_default() {
        verify_changed_copy(copies, file_id).await;
    }
}

async fn verify_changed_copy(copies: &Copies, file_id: FileId) {
    if !matches!(copies.check_copy_presence(file_id).await, Event::CopyPresent(_)) {
        wait_for_store(copies).await;
        if matches!(copies.check_copy_content(file_id).await, Event::CopyDamaged(_)) {
            report_unexpected_damage(copies, file_id);
        }
    }
    copies.replica.update_replica(|replica, _| replica.set_possibly_torn(file_id, false));
}

async fn wait_for_store(copies: &Copies) {
    while copies.report_free_space().await.is_err() {
        sleep(FREE_SPACE_INTERVAL).await;
    }
}

pub(super) async fn run_background_scrub(copies: Copies, config: Config, mut progress: ScrubProgress) {
    loop {
        let last_file_id = match progress {
            ScrubProgress::Running { last_file_id } => last_file_id,
            ScrubProgress::Finished { unix_seconds } => {
                wait_for_next_pass(unix_seconds, config.scrub_interval).await;
                None
            }
        };
        let stored_bytes = copies.replica.read_replica(|replica| replica.get_storage_status().used_bytes);
        run_pass(&copies, last_file_id, config.scrub_rate.get_bytes_per_second(stored_bytes)).await;
        progress = ScrubProgress::Finished { unix_seconds: get_unix_seconds() };
        progress.save(&copies.replica).await;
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

async fn run_pass(copies: &Copies, last_file_id: Option<FileId>, bytes_per_second: Option<u64>) {
    let (mut report, mut last_write_time) = (ScrubReport::default(), Instant::now());
    for file_id in list_complete_copies(copies).into_iter().filter(|file_id| Some(*file_id) > last_file_id) {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Err(error) = scrub_copy(copies, file_id, bytes_per_second, &mut report).await else { break };
            tracing::warn!(%file_id, %error, "cannot scrub a copy");
            // During an outage every remaining copy would fail at once, and stay unread until the next pass.
            wait_for_store(copies).await;
        }
        if last_write_time.elapsed() >= PROGRESS_WRITE_INTERVAL {
            ScrubProgress::Running { last_file_id: Some(file_id) }.save(&copies.replica).await;
            last_write_time = Instant::now();
        }
    }
    tracing::debug!(?report, "finished a scrub pass");
}

async fn scrub_copy(
    copies: &Copies,
    file_id: FileId,
    bytes_per_second: Option<u64>,
    report: &mut ScrubReport,
) -> Result<(), NodeError> {
    let Some(copy) = copies.replica.read_replica(|replica| replica.get_local_copy(file_id)) else { return Ok(()) };
    let condition = verify_copy(copies.store(), file_id, VerificationPurpose::Scrub { bytes_per_second }).await?;
    report.checked_file_count += 1;
    report.checked_bytes += copy.size_bytes;
    if condition == CopyCondition::Damaged && report_unexpected_damage(copies, file_id) {
        report.damaged_files.push(file_id);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::copies::maintenance::tests::StoreFixture;

    #[tokio::test]
    async fn copy_that_has_changed_since_its_verification_is_reread() {
        // The verification of this copy is current, so it is not read and its damage is not found.
        let unchanged = StoreFixture::new(false).await;
        verify_changed_copies(&unchanged.copies).await;
        assert_eq!(list_complete_copies(&unchanged.copies), [unchanged.file_id]);

        let restored = StoreFixture::new(true).await;
        let path = restored.root.join(format!("store/{}.copy", restored.file_id));
        // Longer than the resolution of the ctime.
        sleep(Duration::from_millis(50)).await;
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0], reelswarm_crypto::MIN_PIECE_BYTES as u64).unwrap();
        verify_changed_copies(&restored.copies).await;
        assert_eq!(list_complete_copies(&restored.copies), []);
    }

    #[tokio::test]
    async fn pass_waits_for_an_unavailable_store() {
        let fixture = StoreFixture::new(false).await;
        let (root, copies) = (&fixture.root, fixture.copies.clone());
        let unmounted_path = root.with_extension("unmounted");
        std::fs::rename(root, &unmounted_path).unwrap();
        let mount_store = async {
            sleep(Duration::from_millis(500)).await;
            std::fs::rename(&unmounted_path, root).unwrap();
        };
        tokio::join!(run_pass(&copies, None, None), mount_store);
        assert_eq!(list_complete_copies(&copies), []);
    }
}
