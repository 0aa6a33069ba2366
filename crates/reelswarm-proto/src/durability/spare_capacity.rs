//! The responding side of a rebalancing: moves and spare pins take only what saves, repairs and users leave.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::policy::get_required_copy_count;
use super::{Context, Durability, Refusal, is_replicated};

/// Running fetches at which this device refuses a rebalancing or a takeover as `Busy`. The others stay free for saves and repairs.
const MAX_REBALANCE_FETCHES: usize = 8;
/// Running fetches at which this device also refuses repairs.
const MAX_BACKGROUND_FETCHES: usize = 16;
/// The lower bound applies once the replica of a pending share has been fetching for this long.
const SLOW_SAVE_DURATION: Duration = Duration::from_mins(30);
const MAX_FETCHES_DURING_SLOW_SAVE: usize = 3;
/// How long spare pins are given up for one request, and the room that they leave is closed to other spare pins.
const DISPLACEMENT_DURATION: Duration = Duration::from_mins(10);
/// A workstation that has released a pin for lack of space takes no spare pin for this long, by the wall clock. In a full
/// group, spare pins would otherwise fill all room at once, and leave again at the next share or write.
const SPARE_PAUSE: Duration = Duration::from_hours(7 * 24);
/// Limits the passes over all copies that requests without room cause.
const MIN_SELECTION_INTERVAL: Duration = Duration::from_secs(10);

/// The spare pins that this device gives up because a required pin fits nowhere.
#[derive(Default)]
pub(super) struct Displacement {
    file_ids: BTreeSet<FileId>,
    end_time: Duration,
    next_selection_time: Duration,
    /// The Unix time of the last release for lack of space.
    pub release_time: Option<Duration>,
}

impl Displacement {
    pub fn has_file(&self, file_id: FileId) -> bool {
        self.file_ids.contains(&file_id)
    }

    /// Returns the files whose displacement has ended.
    pub fn take_expired_files(&mut self, now: Duration) -> BTreeSet<FileId> {
        if now < self.end_time { BTreeSet::new() } else { std::mem::take(&mut self.file_ids) }
    }
}

impl Durability {
    /// Whether a further fetch that no sharer waits for would take too much of the link from the saves.
    pub(super) fn is_busy_for_background(&self, file_id: FileId, now: Duration) -> bool {
        let fetch_count = self.copies.fetch_count();
        let has_slow_save = || self.requests.find_oldest_save().is_some_and(|time| now >= time + SLOW_SAVE_DURATION);
        !self.copies.has_sealed_copy(file_id)
            && (fetch_count >= MAX_BACKGROUND_FETCHES
                || (fetch_count >= MAX_FETCHES_DURING_SLOW_SAVE && has_slow_save()))
    }

    /// Returns why this device would not start on a pin of `file_id` that the file can do without.
    pub(super) fn find_rebalance_refusal(&self, file_id: FileId, context: Context) -> Option<Refusal> {
        let is_paused = |time: Duration| {
            !context.is_storage(self.device_id) && self.read_clocks(context).unix_time.abs_diff(time) < SPARE_PAUSE
        };
        if self.declined_files.is_declined(file_id) {
            Some(Refusal::Releasing)
        } else if self.requests.has_accepted_request(file_id) {
            None
        } else if context.now < self.displacement.end_time || self.displacement.release_time.is_some_and(is_paused) {
            Some(Refusal::NoSpace)
        } else if self.is_repairing(context.now) && !self.copies.has_sealed_copy(file_id) {
            Some(Refusal::Busy)
        } else {
            self.find_takeover_refusal(file_id)
        }
    }

    /// Returns why this device would not start on a pin of `file_id` that replaces an intact one.
    pub(super) fn find_takeover_refusal(&self, file_id: FileId) -> Option<Refusal> {
        if self.displacement.has_file(file_id) {
            // It would release that pin at once, and then be asked again.
            return Some(Refusal::NoSpace);
        }
        let is_busy = !self.copies.has_sealed_copy(file_id) && self.copies.fetch_count() >= MAX_REBALANCE_FETCHES;
        is_busy.then_some(Refusal::Busy)
    }

    /// Whether this device would replace the pin of `peer` as soon as it ended. That happens if `peer` counts a holder
    /// which this device cannot reach, and the pin would then come and go for ever.
    pub(super) fn relies_on_pin(&self, file_id: FileId, peer: DeviceId, context: Context) -> bool {
        let is_disputed = self.copies.get_copy(file_id).is_some_and(|copy| copy.is_pinned())
            && context.list_other_pinners(file_id).into_iter().any(|device_id| self.detector.is_absent(device_id));
        let Some(file) = is_disputed.then(|| context.log.get_file(file_id)).flatten() else { return false };
        let mut holders = self.list_present_pinners(file_id, context);
        holders.retain(|&device_id| device_id != peer);
        holders.push(self.device_id);
        let target_count = context.planner.compute_target_count(get_required_copy_count(&file.description), &holders);
        context.planner.count_machines(&holders) < target_count
    }

    /// Starts to release as many spare pins as a replica of `size_bytes` needs, unless even all of them are too few.
    pub fn displace_spare_pins(&mut self, size_bytes: u64, context: Context) {
        // The pin of a storage device is never the spare one.
        if context.now < self.displacement.next_selection_time || context.is_storage(self.device_id) {
            return;
        }
        self.displacement.next_selection_time = context.now + MIN_SELECTION_INTERVAL;
        let is_spare = |file_id| {
            let file = context.log.get_file(file_id).filter(|file| is_replicated(file.state));
            let mut holders = self.list_present_pinners(file_id, context);
            holders.retain(|&device_id| !self.reachability.is_unreachable(device_id));
            let other_count = context.planner.count_machines(&holders);
            file.is_some_and(|file| other_count >= get_required_copy_count(&file.description))
        };
        let (mut file_ids, mut free_bytes) = (BTreeSet::new(), self.copies.get_available_bytes());
        for (file_id, copy) in self.copies.iter_copies() {
            if free_bytes < size_bytes && copy.is_pinned() && is_spare(file_id) {
                file_ids.insert(file_id);
                free_bytes += copy.size_bytes();
            }
        }
        if free_bytes >= size_bytes && !file_ids.is_empty() {
            self.marked_files.extend(&file_ids);
            self.displacement.file_ids.append(&mut file_ids);
            self.displacement.end_time = context.now + DISPLACEMENT_DURATION;
        }
    }
}
