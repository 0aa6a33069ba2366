//! Tells the sharing device of each verified output, so that it knows of it after the fetcher has gone to sleep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Deliveries;
use crate::error::ErrorKind;
use crate::rpc::{ReportDeliveries, RpcError};

/// A report waits for a random time of up to this much for each device of the group. A crowd finishes together, and this
/// limits its sharer to 250 handshakes a second.
const MAX_DELAY_PER_DEVICE: Duration = Duration::from_millis(4);
/// The delay doubles from the first value to the second while the sharing device is off.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(1);
/// Fits into a guest request.
const MAX_REPORTED_FILE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct ReportSchedule {
    /// For each sharing device, the time of the next attempt and the delay after its failure.
    attempts: Mutex<BTreeMap<DeviceId, (Instant, Duration)>>,
    has_changed: Notify,
}

impl ReportSchedule {
    /// Keeps an earlier attempt.
    fn add_attempt(&self, sharer_id: DeviceId, delay: Duration, retry_delay: Duration) {
        let attempt = (Instant::now() + delay, retry_delay);
        self.attempts.lock().entry(sharer_id).and_modify(|other| *other = attempt.min(*other)).or_insert(attempt);
        self.has_changed.notify_one();
    }

    /// Returns the sharing devices whose attempts are due, with their retry delays.
    async fn wait_for_attempts(&self) -> BTreeMap<DeviceId, Duration> {
        loop {
            let next_time = self.attempts.lock().values().map(|(time, _)| *time).min();
            match next_time {
                Some(time) if timeout_at(time, self.has_changed.notified()).await.is_err() => break,
                Some(_) => {}
                None => self.has_changed.notified().await,
            }
        }
        let (mut attempts, now) = (self.attempts.lock(), Instant::now());
        attempts.extract_if(.., |_, (time, _)| *time <= now).map(|(device_id, (_, delay))| (device_id, delay)).collect()
    }
}

impl Deliveries {
    pub(super) fn schedule_report(&self, sharer_id: DeviceId) {
        let device_count = self.0.replica.read_log(|log| log.current_device_count());
        let delay = MAX_DELAY_PER_DEVICE.mul_f64(device_count as f64 * rand::random::<f64>());
        self.0.report_schedule.add_attempt(sharer_id, delay, MIN_RETRY_DELAY);
    }

    pub(super) async fn run_reports(self) {
        let sharer_ids = BTreeSet::from_iter(self.0.verifications.lock().iter_unreported_files().map(|id| id.device()));
        sharer_ids.into_iter().for_each(|sharer_id| self.schedule_report(sharer_id));
        let (mut attempts, schedule) = (tokio::task::JoinSet::new(), &self.0.report_schedule);
        loop {
            // A sharer that is off must not delay the report to another.
            for (sharer_id, retry_delay) in schedule.wait_for_attempts().await {
                attempts.spawn(self.clone().attempt_report(sharer_id, retry_delay));
            }
            while attempts.try_join_next().is_some() {}
        }
    }

    async fn attempt_report(self, sharer_id: DeviceId, retry_delay: Duration) {
        let mut file_ids = Vec::from_iter(self.0.verifications.lock().iter_unreported_files());
        file_ids.retain(|file_id| file_id.device() == sharer_id);
        for chunk in file_ids.chunks(MAX_REPORTED_FILE_COUNT) {
            if !self.send_report(sharer_id, chunk).await {
                return self.0.report_schedule.add_attempt(
                    sharer_id,
                    retry_delay,
                    MAX_RETRY_DELAY.min(2 * retry_delay),
                );
            }
            // It is written with the next change, because a repeated report does no harm.
            self.0.verifications.lock().mark_reported(chunk);
        }
    }

    /// Returns `false` if the report has to be repeated. A removed sharer and an earlier release need none.
    async fn send_report(&self, sharer_id: DeviceId, file_ids: &[FileId]) -> bool {
        self.0.replica.read_log(|log| log.is_removed(sharer_id))
            || match self.0.rpc.send_request(sharer_id, ReportDeliveries(file_ids.to_vec())).await {
                Err(RpcError::Refused(error)) => error.kind != ErrorKind::NotPermitted,
                result => result.is_ok(),
            }
    }

    /// The reply does not wait for the disk, since the next query recovers a report that a crash has lost.
    pub(super) fn receive_report(&self, peer: DeviceId, mut file_ids: Vec<FileId>) {
        let replica = &self.0.replica;
        file_ids.truncate(MAX_REPORTED_FILE_COUNT);
        replica.read_log(|log| {
            file_ids.retain(|&id| id.device() == replica.device_id() && log.get_file_state(id).is_listed())
        });
        file_ids.into_iter().for_each(|file_id| _ = self.record_verification(file_id, peer));
    }
}
