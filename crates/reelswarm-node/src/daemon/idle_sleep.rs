//! Keeps an idle Mac awake while a share is pending or a fetch runs. The display may still sleep, and so does a laptop
//! whose lid is closed.

use std::collections::BTreeMap;
use std::io;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use reelswarm_crypto::FileId;
use tokio::time::{Instant, sleep};

use crate::sharing::{ShareState, Shares};
use crate::transfer::{Phase, Transfers};

/// The shortest idle time after which macOS sleeps is one minute.
const POLL_INTERVAL: Duration = Duration::from_secs(20);
/// A fetch without a seeder, or the share of an isolated laptop, must not drain the battery.
const STALL_TIMEOUT: Duration = Duration::from_mins(15);

/// For each unfinished file, a number that changes when it makes progress.
type Work = BTreeMap<FileId, u64>;

pub async fn run_sleep_inhibitor(shares: Shares, transfers: Transfers) {
    let (mut monitor, mut assertion) = (ProgressMonitor::default(), None);
    loop {
        sleep(POLL_INTERVAL).await;
        if !monitor.has_recent_progress(list_work(&shares, &transfers), Instant::now()) {
            assertion = None;
        } else if assertion.is_none() {
            match PowerAssertion::new() {
                Ok(value) => assertion = Some(value),
                Err(error) => tracing::warn!(%error, "cannot keep this machine awake during a transfer"),
            }
        }
    }
}

fn list_work(shares: &Shares, transfers: &Transfers) -> Work {
    let pending_shares = shares.list_unsaved_shares().into_iter().filter(|share| share.state == ShareState::Pending);
    let mut work: Work = pending_shares.map(|share| (share.file_id, 0)).collect();
    for progress in transfers.list_progress() {
        let local_bytes = progress.completed_bytes + progress.verified_bytes.unwrap_or(0);
        if let Some(share_progress) = work.get_mut(&progress.file_id) {
            *share_progress = local_bytes + progress.uploaded_bytes;
        } else if matches!(progress.phase, Phase::Fetching | Phase::Verifying) {
            work.insert(progress.file_id, local_bytes);
        }
    }
    work
}

/// Maps each unfinished file to its progress and the time at which that last changed.
#[derive(Default)]
struct ProgressMonitor(BTreeMap<FileId, (u64, Instant)>);

impl ProgressMonitor {
    fn has_recent_progress(&mut self, work: Work, now: Instant) -> bool {
        let update_file = |(file_id, progress)| {
            let unchanged = self.0.get(&file_id).filter(|(previous, _)| *previous == progress);
            (file_id, unchanged.copied().unwrap_or((progress, now)))
        };
        self.0 = work.into_iter().map(update_file).collect();
        self.0.values().any(|(_, change_time)| now - *change_time < STALL_TIMEOUT)
    }
}

/// `caffeinate -i` holds the assertion `PreventUserIdleSystemSleep`. With `-w`, it also ends if the daemon crashes.
struct PowerAssertion(Child);

impl PowerAssertion {
    fn new() -> io::Result<Self> {
        let process_id = std::process::id().to_string();
        Command::new("/usr/bin/caffeinate").args(["-i", "-w", &process_id]).stdin(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for PowerAssertion {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_stays_awake_until_its_work_ends_or_stalls() {
        let (mut monitor, start_time) = (ProgressMonitor::default(), Instant::now());
        let steps = [
            (0, None, false),
            (1, Some(0), true),
            (15, Some(0), true),
            (16, Some(0), false),
            (600, Some(1), true),
            (614, Some(1), true),
            (614, None, false),
        ];
        for (minutes, progress, expected) in steps {
            let work = progress.map(|progress| (FileId::from_bytes([1; _]), progress)).into_iter().collect();
            let actual = monitor.has_recent_progress(work, start_time + Duration::from_mins(minutes));
            assert_eq!(actual, expected, "minutes={minutes}");
        }
    }
}
