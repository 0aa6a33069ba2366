//! Withdraws the copies of a store whose volume hangs, or fails every read that the page cache does not answer.
//!
//! Such a device still answers pings, so only its own withdrawal makes the others repair.

use std::pin::pin;
use std::time::Duration;

use reelswarm_proto::durability::compute_normally_on_delay;
use tokio::time::{sleep, timeout};

use super::{list_complete_copies, report_outage};
use crate::blocking::run_blocking;
use crate::config::{Config, StorageRole};
use crate::copies::Copies;
use crate::error::NodeError;

/// A read of one block that takes this long marks the store as hung. A sleeping RAID spins up sooner.
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout is counted in this many steps, so that a suspension of the process counts as only one.
const TIMEOUT_STEP_COUNT: u32 = 20;

/// Probes the store after each `interval`, on at most one thread. A probe reads a block of another copy, unless the drive is
/// idle and has answered within `max_idle_duration`.
pub(super) async fn run_store_monitor(
    copies: Copies,
    interval: Duration,
    max_idle_duration: Duration,
    max_outage_duration: Duration,
) {
    let mut monitor = StoreMonitor::new(copies.clone(), READ_TIMEOUT, max_outage_duration);
    for probe_index in 0usize.. {
        sleep(interval).await;
        let (file_ids, store) = (list_complete_copies(&copies), copies.store().clone());
        let file_id = file_ids.get(probe_index % file_ids.len().max(1)).copied();
        let probe = move || store.check_readable(file_id.filter(|_| !store.is_drive_idle(max_idle_duration)));
        monitor.await_probe(run_blocking(probe), interval).await;
    }
}

/// Returns for how long an idle drive stays unread. Its copies are then still withdrawn by the time at which the other
/// holders would replace those of a machine that is switched off.
pub(super) fn compute_max_idle_duration(config: &Config, max_outage_duration: Duration) -> Duration {
    let absence_delay = match config.storage_role {
        StorageRole::Storage => max_outage_duration,
        _ => compute_normally_on_delay(config.repair_delay),
    };
    absence_delay.saturating_sub(max_outage_duration).min(config.scrub_interval)
}

struct StoreMonitor {
    copies: Copies,
    read_timeout: Duration,
    max_outage_duration: Duration,
    /// For how long every probe has failed or hung. `None` after a successful one.
    outage_duration: Option<Duration>,
}

impl StoreMonitor {
    fn new(copies: Copies, read_timeout: Duration, max_outage_duration: Duration) -> Self {
        Self { copies, read_timeout, max_outage_duration: max_outage_duration.max(read_timeout), outage_duration: None }
    }

    /// `interval` is the time since the end of the previous probe.
    async fn await_probe(&mut self, probe: impl Future<Output = Result<(), NodeError>>, interval: Duration) {
        let (mut probe, mut wait_duration) = (pin!(probe), Duration::ZERO);
        let step_duration = self.read_timeout / TIMEOUT_STEP_COUNT;
        let result = loop {
            if let Ok(result) = timeout(step_duration, &mut probe).await {
                break result;
            }
            wait_duration += step_duration;
            if wait_duration >= self.read_timeout {
                self.copies.set_store_hung(true);
            }
            self.extend_outage(step_duration);
        };
        if wait_duration >= self.read_timeout {
            self.copies.set_store_hung(false);
        }
        match result {
            Ok(()) => self.outage_duration = None,
            Err(_) => self.extend_outage(interval),
        }
    }

    fn extend_outage(&mut self, duration: Duration) {
        self.outage_duration = Some(self.outage_duration.map_or(Duration::ZERO, |total| total + duration));
        if self.outage_duration >= Some(self.max_outage_duration) {
            for file_id in list_complete_copies(&self.copies) {
                report_outage(&self.copies, file_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::maintenance::tests::StoreFixture;

    #[tokio::test]
    async fn hung_store_is_reported_and_its_copies_are_withdrawn_only_after_the_repair_delay() {
        let fixture = StoreFixture::new(true).await;
        let (copies, read_timeout) = (&fixture.copies, Duration::from_millis(20));
        for (repair_delay, expected_ids) in [(Duration::from_hours(1), vec![fixture.file_id]), (read_timeout, vec![])] {
            let probe = async {
                while !copies.get_store_error().unwrap_or_default().contains("does not respond")
                    || list_complete_copies(copies) != expected_ids
                {
                    sleep(read_timeout).await;
                }
                assert!(copies.report_free_space().await.is_err());
                Ok(())
            };
            let mut monitor = StoreMonitor::new(copies.clone(), read_timeout, repair_delay);
            timeout(Duration::from_mins(1), monitor.await_probe(probe, read_timeout)).await.unwrap();
            copies.report_free_space().await.unwrap();
        }
    }
}
