//! The replica's clock: monotonic time, plus a bounded step for each system sleep.
//!
//! The monotonic clocks of Linux and macOS stop during sleep. Without the step, a laptop that wakes after a week would
//! accept its old receipts as fresh, and would report `ready` before it has reconciled.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// Smaller differences between the two clocks are slewing or scheduling delay.
const MIN_SLEEP_STEP: Duration = Duration::from_secs(1);
/// Exceeds the validity of receipts and the synchronizer's suspension threshold. A wall clock that is set forward looks
/// like sleep, so this also bounds how much one such change shortens a grace period or a repair delay.
const MAX_SLEEP_STEP: Duration = Duration::from_secs(20);

pub(crate) struct ReplicaClock {
    time: Duration,
    /// The system's clocks at the reading that gave `time`.
    monotonic_time: Instant,
    wall_time: SystemTime,
}

impl Default for ReplicaClock {
    fn default() -> Self {
        Self { time: Duration::ZERO, monotonic_time: Instant::now(), wall_time: SystemTime::now() }
    }
}

impl ReplicaClock {
    pub fn read_time(&mut self) -> Duration {
        self.advance_time(Instant::now(), SystemTime::now())
    }

    pub fn convert_deadline(&self, deadline: Duration) -> Instant {
        self.monotonic_time + deadline.saturating_sub(self.time)
    }

    fn advance_time(&mut self, monotonic_time: Instant, wall_time: SystemTime) -> Duration {
        let running_time = monotonic_time - self.monotonic_time;
        let sleep_time = wall_time.duration_since(self.wall_time).unwrap_or_default().saturating_sub(running_time);
        let step = if sleep_time < MIN_SLEEP_STEP { Duration::ZERO } else { sleep_time.min(MAX_SLEEP_STEP) };
        *self = Self { time: self.time + running_time + step, monotonic_time, wall_time };
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sleep_adds_one_bounded_step_and_a_backward_wall_clock_adds_none() {
        let mut clock = ReplicaClock::default();
        let (second, week) = (Duration::from_secs(1), Duration::from_hours(7 * 24));
        let (monotonic_time, wall_time) = (clock.monotonic_time, clock.wall_time);
        assert_eq!(clock.advance_time(monotonic_time + second, wall_time + second), second);
        assert_eq!(clock.advance_time(monotonic_time + 2 * second, wall_time + week), 2 * second + MAX_SLEEP_STEP);
        assert_eq!(clock.advance_time(monotonic_time + 3 * second, wall_time), 3 * second + MAX_SLEEP_STEP);
        assert_eq!(clock.convert_deadline(4 * second + MAX_SLEEP_STEP), monotonic_time + 4 * second);
    }
}
