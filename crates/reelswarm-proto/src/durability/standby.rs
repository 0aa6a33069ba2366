//! Turns a cached copy into a pin if its file lacks pins and no pin holder answers. Repair then restores the others.
//!
//! The seeders of a file act one after another, so the first one that is running pins its copy and the others see that.
//! One that has no room for the pin runs the repair without it.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileState;

use super::planner::count_predecessors;
use super::policy::get_required_copy_count;
use super::reachability::{PING_INTERVAL, PING_TIMEOUT};
use super::risk::STAGGER_DELAY;
use super::{Context, Durability, is_replicated};

/// The seeders of a file that monitor its pin holders even while it has enough of them.
const MONITORING_SEEDER_COUNT: usize = 3;
/// A holder that has answered may stop before its repair ends, so it is pinged again after this time.
pub(super) const RECHECK_INTERVAL: Duration = Duration::from_mins(30);
/// Limits how often a seeder reads a file's holders, which change hundreds of times during a crowd.
const REVIEW_INTERVAL_PER_SEEDER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Standby {
    next_review_time: Duration,
    shortage: Option<Shortage>,
}

impl Standby {
    /// Records that [`Durability::review_standby`] has asked for a pin, and whether the store had no room for it.
    pub fn record_pin_attempt(&mut self, lacks_room: bool) {
        if let Some(shortage) = &mut self.shortage {
            shortage.lacks_room = lacks_room;
        }
    }

    pub fn is_active(&self, now: Duration) -> bool {
        self.shortage.is_some() || now < self.next_review_time
    }

    /// Whether this device has to place a pin on another device, because it cannot take one itself.
    pub fn needs_remote_pin(&self) -> bool {
        self.shortage.as_ref().is_some_and(|shortage| shortage.lacks_room)
    }
}

struct Shortage {
    pinners: Vec<DeviceId>,
    /// When the first seeder is due to ping `pinners`.
    start_time: Duration,
    /// None of `pinners` has answered, and this device has no room for a pin.
    lacks_room: bool,
}

impl Durability {
    /// Returns whether this device has to pin its cached copy of `file_id` now.
    pub(super) fn review_standby(
        &mut self,
        file_id: FileId,
        state: FileState,
        standby: &mut Standby,
        context: Context,
    ) -> bool {
        let (now, log) = (context.now, context.log);
        let copy = self.copies.get_copy(file_id).filter(|copy| !(copy.is_pinned() && copy.is_allocated()));
        let copy = copy.filter(|_| is_replicated(state) && log.is_current(self.device_id));
        let Some(copy) = copy.filter(|copy| copy.has_every_piece()) else {
            let is_repair_source = copy.is_some_and(|copy| copy.has_unmounted_output())
                && self.list_present_pinners(file_id, context).is_empty();
            standby.shortage = None;
            self.copies.set_repair_source(file_id, is_repair_source);
            return false;
        };
        if now < standby.next_review_time {
            self.timers.schedule_timer(file_id, standby.next_review_time);
            return false;
        }
        let is_last_choice = copy.is_given_up() || (self.is_draining && !copy.is_seeded());
        let seeders = log.list_seeders(file_id);
        standby.next_review_time = now + REVIEW_INTERVAL_PER_SEEDER * seeders.len() as u32;
        let pinners = self.list_present_pinners(file_id, context);
        self.copies.set_repair_source(file_id, pinners.is_empty());

        // The log does not list an unseeded copy, so such copies follow all seeders.
        let is_seeder = seeders.contains(&self.device_id);
        let rank = if is_seeder { count_predecessors(file_id, self.device_id, &seeders) } else { seeders.len() };
        if is_seeder && rank < MONITORING_SEEDER_COUNT {
            pinners.iter().for_each(|&device_id| self.detector.monitor_device(device_id, context));
        }
        let required_count = log.get_file(file_id).map_or(0, |file| get_required_copy_count(&file.description));
        let lacks_pins = context.planner.count_machines(&pinners) < if is_last_choice { 1 } else { required_count };
        let previous = standby.shortage.take().filter(|shortage| shortage.pinners == pinners);
        if !(lacks_pins && context.is_connected()) {
            return false;
        }
        let shortage =
            standby.shortage.insert(previous.unwrap_or(Shortage { pinners, start_time: now, lacks_room: false }));
        let deadline = self.ping_pinners(shortage, STAGGER_DELAY * rank as u32, context);
        if let Some(deadline) = deadline {
            shortage.lacks_room = false;
            self.timers.schedule_timer(file_id, deadline);
        }
        deadline.is_none()
    }

    /// Returns the time of the next step, or `None` if no holder has answered within `PING_TIMEOUT`.
    fn ping_pinners(&mut self, shortage: &mut Shortage, delay: Duration, context: Context) -> Option<Duration> {
        let (now, ping_time) = (context.now, shortage.start_time + delay);
        if now < ping_time {
            return Some(ping_time);
        }
        let is_fresh = self.reachability.refresh_devices(&shortage.pinners, ping_time, now);
        if !is_fresh || now < ping_time + PING_TIMEOUT {
            return Some((ping_time + PING_TIMEOUT).max(now + PING_INTERVAL / 4));
        }
        if shortage.pinners.iter().all(|&device_id| self.reachability.is_unreachable(device_id)) {
            return None;
        }
        shortage.start_time = now + RECHECK_INTERVAL;
        Some(shortage.start_time + delay)
    }
}
