//! Delays the announcements of background work to common instants of the wall clock.
//!
//! The loss of one device, or a heal, starts hundreds of repairs and moves. If each were announced at once, the log
//! would change several times a second for minutes, and no two devices would show the same lists (P1). With a common
//! schedule the log is quiet for most of each period, and the work itself does not wait. A wrong clock only shifts one
//! device's instants.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::Holding;

/// Several times the propagation time of an entry, and a third of the bound of P1.
const ANNOUNCEMENT_PERIOD: Duration = Duration::from_secs(10);
/// A repair that follows the previous one by this much is not part of a burst, so it is announced at once.
const MIN_BURST_GAP: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BackgroundChange {
    /// A pin that a repair, or a handover for space, has added.
    RequiredPin,
    /// A pin that the upload of a removed device has added. Unlike other background pins, it is seeded.
    RescuedPin,
    /// A pin that a rebalancing has added.
    OptionalPin,
    /// The end of a pin, or an eviction, that no user has asked for.
    Release,
}

#[derive(Default)]
pub(super) struct AnnouncementSchedule {
    due_times: BTreeMap<FileId, (Duration, BackgroundChange)>,
    last_required_pin_time: Option<Duration>,
    /// Until when cache that disappears is taken for an eviction by a background replica.
    eviction_due_time: Duration,
}

/// The replica's clock and the wall clock at one instant.
#[derive(Clone, Copy)]
pub(super) struct Clocks {
    pub now: Duration,
    pub unix_time: Duration,
}

impl Clocks {
    /// Returns the replica's time at which the wall clock first is a multiple of the period, after `min_delay`.
    fn get_next_instant(self, min_delay: Duration) -> Duration {
        let phase_ns = (self.unix_time + min_delay).as_nanos() % ANNOUNCEMENT_PERIOD.as_nanos();
        self.now + min_delay + ANNOUNCEMENT_PERIOD - Duration::from_nanos(phase_ns as u64)
    }
}

impl AnnouncementSchedule {
    pub fn defer_change(&mut self, file_id: FileId, change: BackgroundChange, clocks: Clocks) {
        if matches!(change, BackgroundChange::RequiredPin | BackgroundChange::RescuedPin)
            && self.last_required_pin_time.replace(clocks.now).is_none_or(|time| clocks.now >= time + MIN_BURST_GAP)
        {
            return;
        }
        // A release is not announced before its successor, unless the two clocks differ by more than this.
        let min_delay = if change == BackgroundChange::Release { ANNOUNCEMENT_PERIOD / 2 } else { Duration::ZERO };
        self.due_times.insert(file_id, (clocks.get_next_instant(min_delay), change));
    }

    /// Must precede the evictions that make room for a background replica.
    pub fn defer_evictions(&mut self, clocks: Clocks) {
        self.eviction_due_time = clocks.get_next_instant(Duration::ZERO);
    }

    /// Returns the time until which the change from `announced` to `actual` waits, or `None` if it does not.
    /// `is_declined` distinguishes an `unseed` from an eviction, which leaves the same `actual`.
    pub fn poll_due_time(
        &mut self,
        file_id: FileId,
        announced: Holding,
        actual: Holding,
        is_declined: bool,
        now: Duration,
    ) -> Option<Duration> {
        let is_eviction = announced.is_seeded && !announced.is_pinned && !actual.is_held();
        if is_eviction && now < self.eviction_due_time {
            self.due_times.entry(file_id).or_insert((self.eviction_due_time, BackgroundChange::Release));
        }
        let (due_time, change) = *self.due_times.get(&file_id)?;
        let is_user_change =
            if announced.is_seeded { is_declined } else { actual.is_seeded && change != BackgroundChange::RescuedPin };
        let due_time = Some(due_time).filter(|&time| now < time && announced != actual && !is_user_change);
        if due_time.is_none() {
            self.due_times.remove(&file_id);
        }
        due_time
    }
}
