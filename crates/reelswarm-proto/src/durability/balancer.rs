//! Evens out the utilization of the storage devices. Each one that is above the mean gives pins to the emptiest.
//!
//! Invariants:
//! - A move leaves the set of holders at least as good, so no other rule reverses it.
//! - After a move its source is at or above the mean, and no emptier than its target. So a byte moves once, and every
//!   move lowers the variance of the utilizations.
//! - Only devices that report their usage take part. A holder with an earlier release sees a surplus pin end.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::StoreUsage;

/// Storage devices exchange their usage at this interval while moves succeed. It then doubles up to the maximum.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_hours(1);
/// Moves to a device begin when its utilization is below this fraction of the source's, and continue until both are equal.
const START_UTILIZATION_RATIO: f64 = 0.9;
/// They also need a difference that this many files of the mean size would not close. Less is the noise of new shares.
const START_FILE_COUNT: u64 = 4;
const MAX_MOVE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Balancer {
    peers: BTreeMap<DeviceId, Peer>,
    /// The target and the size of each running or waiting move.
    moves: BTreeMap<FileId, (DeviceId, u64)>,
    last_poll_time: Option<Duration>,
    poll_interval: Duration,
    /// The file that was examined last since the latest poll.
    pub cursor: Option<FileId>,
    /// The files that may be examined before the next poll.
    scan_budget: usize,
    has_moved_since_poll: bool,
    /// No file can move to a device below the mean, for example because that has every file. Fuller ones are then used.
    is_constrained: bool,
}

#[derive(Default)]
struct Peer {
    usage: StoreUsage,
    /// It has reported since the latest poll, and no move to it has failed since.
    is_available: bool,
    has_missed_poll: bool,
    /// It was far enough below this device for moves to begin, and has not caught up yet.
    is_target: bool,
}

impl StoreUsage {
    fn add_bytes(self, size_bytes: u64) -> Self {
        Self { pinned_bytes: self.pinned_bytes.saturating_add(size_bytes), ..self }
    }

    fn remove_bytes(self, size_bytes: u64) -> Self {
        Self { pinned_bytes: self.pinned_bytes.saturating_sub(size_bytes), ..self }
    }

    fn stays_fuller_than(self, target: Self, moved_bytes: u64) -> bool {
        self.remove_bytes(moved_bytes).get_utilization() >= target.add_bytes(moved_bytes).get_utilization()
    }
}

impl Balancer {
    /// Returns whether this device has to send its usage to the other storage devices now.
    pub fn start_due_poll(&mut self, file_count: usize, now: Duration) -> bool {
        if self.last_poll_time.is_some_and(|time| now < time + self.poll_interval) {
            return false;
        }
        self.poll_interval = (2 * self.poll_interval).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let has_moved = std::mem::take(&mut self.has_moved_since_poll);
        if !has_moved && self.moves.is_empty() {
            self.is_constrained = self.cursor.is_some() && self.scan_budget == 0;
        }
        (self.last_poll_time, self.scan_budget, self.cursor) = (Some(now), file_count, None);
        // A device stays in the mean while its answer is in transit.
        self.peers.retain(|_, peer| !std::mem::replace(&mut peer.has_missed_poll, true));
        self.peers.values_mut().for_each(|peer| peer.is_available = false);
        true
    }

    pub fn expedite_poll(&mut self) {
        self.poll_interval = self.poll_interval.min(MIN_POLL_INTERVAL);
    }

    /// Records the poll of another storage device, or its answer.
    pub fn record_report(&mut self, device_id: DeviceId, usage: StoreUsage) {
        if !self.peers.contains_key(&device_id) {
            self.is_constrained = false;
            self.expedite_poll();
        }
        let peer = self.peers.entry(device_id).or_default();
        (peer.usage, peer.is_available, peer.has_missed_poll) = (usage, true, false);
    }

    /// Records the usage in any other reply, so that the pins that other devices give to a target count at once.
    pub fn update_usage(&mut self, device_id: DeviceId, usage: StoreUsage) {
        self.peers.entry(device_id).and_modify(|peer| peer.usage = usage);
    }

    /// Returns `usage` without the pins that are leaving, which their targets count already.
    pub fn deduct_moves(&self, usage: StoreUsage) -> StoreUsage {
        usage.remove_bytes(self.moves.values().map(|&(_, size_bytes)| size_bytes).sum())
    }

    /// Returns the devices that should take pins now, the emptiest first. `usage` is the result of [`Self::deduct_moves`].
    pub fn list_targets(&mut self, usage: StoreUsage, mean_file_bytes: u64) -> Vec<DeviceId> {
        for peer in self.peers.values_mut() {
            let is_far_below = peer.usage.get_utilization() < START_UTILIZATION_RATIO * usage.get_utilization()
                && usage.stays_fuller_than(peer.usage, START_FILE_COUNT * mean_file_bytes);
            peer.is_target = is_far_below || (peer.is_target && usage.stays_fuller_than(peer.usage, mean_file_bytes));
        }
        let mean_utilization = self.compute_mean_utilization(usage);
        if self.moves.len() >= MAX_MOVE_COUNT || usage.get_utilization() <= mean_utilization {
            return Vec::new();
        }
        let mut targets = Vec::from_iter(self.peers.iter().filter(|(_, peer)| peer.is_target && peer.is_available));
        targets.retain(|(_, peer)| self.is_constrained || peer.usage.get_utilization() < mean_utilization);
        targets.sort_by(|left, right| left.1.usage.get_utilization().total_cmp(&right.1.usage.get_utilization()));
        // The mean is uncertain while other devices move pins. A device just below it may have to give the pin away again.
        let is_safe = |&(index, (_, peer)): &(usize, (_, &Peer))| {
            index == 0
                || self.is_constrained
                || peer.usage.get_utilization() < START_UTILIZATION_RATIO * mean_utilization
        };
        targets.into_iter().enumerate().filter(is_safe).map(|(_, (&device_id, _))| device_id).collect()
    }

    fn compute_mean_utilization(&self, own_usage: StoreUsage) -> f64 {
        let usages = self.peers.values().map(|peer| peer.usage).chain([own_usage]);
        let pinned_bytes: f64 = usages.clone().map(|usage| usage.pinned_bytes as f64).sum();
        pinned_bytes / usages.map(|usage| usage.capacity_bytes as f64).sum::<f64>().max(1.0)
    }

    /// Returns whether one more file may be examined, and counts it.
    pub fn take_scan_budget(&mut self) -> bool {
        self.scan_budget.checked_sub(1).inspect(|&budget| self.scan_budget = budget).is_some()
    }

    /// Records the move of `file_id` to `target_id`, unless it would take too much from this device.
    pub fn start_move(&mut self, file_id: FileId, size_bytes: u64, target_id: DeviceId, usage: StoreUsage) -> bool {
        let mean_utilization = self.compute_mean_utilization(usage);
        let Some(target) = self.peers.get_mut(&target_id).filter(|peer| {
            size_bytes > 0
                && usage.stays_fuller_than(peer.usage, size_bytes)
                && usage.remove_bytes(size_bytes).get_utilization() >= mean_utilization
        }) else {
            return false;
        };
        target.usage = target.usage.add_bytes(size_bytes);
        self.has_moved_since_poll = true;
        self.moves.insert(file_id, (target_id, size_bytes));
        true
    }

    pub fn finish_move(&mut self, file_id: FileId, has_succeeded: bool) {
        let Some((target_id, _)) = self.moves.remove(&file_id) else { return };
        if has_succeeded {
            self.expedite_poll();
        } else {
            self.peers.entry(target_id).and_modify(|peer| peer.is_available = false);
        }
    }

    pub fn get_target(&self, file_id: FileId) -> Option<DeviceId> {
        self.moves.get(&file_id).map(|&(target_id, _)| target_id)
    }

    pub fn list_moving_files(&self) -> Vec<FileId> {
        self.moves.keys().copied().collect()
    }
}
