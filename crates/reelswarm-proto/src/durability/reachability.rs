//! Finds out within seconds whether a holder answers. The `FailureDetector` decides, after hours, that it is gone.
//!
//! The state is per device, so thousands of files with a common holder cost one round of pings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::timers::TimerSet;
use super::{DurabilityMessage, Output};

pub(super) const PING_INTERVAL: Duration = Duration::from_secs(2);
const PINGS_PER_ROUND: u32 = 5;
/// A device that leaves the pings of this long unanswered is unreachable.
pub(super) const PING_TIMEOUT: Duration = PING_INTERVAL.saturating_mul(PINGS_PER_ROUND);

#[derive(Default)]
pub(super) struct ReachabilityTable {
    /// The time of each device's last message, or of the end of its last unanswered round.
    result_times: BTreeMap<DeviceId, Duration>,
    unreachable_ids: BTreeSet<DeviceId>,
    /// The number of pings that each running round has sent.
    ping_counts: BTreeMap<DeviceId, u32>,
    timers: TimerSet<DeviceId>,
    changed_ids: Vec<DeviceId>,
}

impl ReachabilityTable {
    /// Whether `device_id` has left a round of pings unanswered, and has sent nothing since.
    pub fn is_unreachable(&self, device_id: DeviceId) -> bool {
        self.unreachable_ids.contains(&device_id)
    }

    /// Returns whether the result for each of `device_ids` is from `min_time` or later. Pings the other devices.
    pub fn refresh_devices(&mut self, device_ids: &[DeviceId], min_time: Duration, now: Duration) -> bool {
        let mut is_fresh = true;
        for &device_id in device_ids {
            if self.result_times.get(&device_id).is_none_or(|&time| time < min_time) {
                is_fresh = false;
                self.ping_counts.entry(device_id).or_insert_with(|| {
                    self.timers.schedule_timer(device_id, now);
                    0
                });
            }
        }
        is_fresh
    }

    pub fn record_contact(&mut self, peer: DeviceId, now: Duration) {
        self.end_round(peer, now);
        self.changed_ids.extend(self.unreachable_ids.take(&peer));
    }

    /// Sends the pings that are due, and returns the devices for which [`Self::is_unreachable`] has changed.
    pub fn poll_changes(&mut self, outputs: &mut Vec<Output>, now: Duration) -> Vec<DeviceId> {
        while let Some(device_id) = self.timers.pop_due(now) {
            let ping_count = self.ping_counts.entry(device_id).or_default();
            if *ping_count < PINGS_PER_ROUND {
                *ping_count += 1;
                outputs.push(Output::Send(device_id, DurabilityMessage::Ping));
                self.timers.schedule_timer(device_id, now + PING_INTERVAL);
            } else {
                self.end_round(device_id, now);
                self.changed_ids.extend(self.unreachable_ids.insert(device_id).then_some(device_id));
            }
        }
        std::mem::take(&mut self.changed_ids)
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.timers.get_next_deadline()
    }

    fn end_round(&mut self, device_id: DeviceId, now: Duration) {
        self.result_times.insert(device_id, now);
        self.ping_counts.remove(&device_id);
        self.timers.cancel_timer(device_id);
    }
}
