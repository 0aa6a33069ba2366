//! Decides whether the links have survived a gap between two ticks of the engine.
//!
//! While a process stalls, the kernel keeps its connections healthy. While a machine sleeps, the retransmissions of its
//! peers back off, which would delay a transfer by up to the duration of the sleep. The clocks do not always tell the two
//! apart, but the traffic that follows does.

use std::time::{Duration, SystemTime};

/// A shorter outage causes less backoff than new connections cost.
const MAX_TICK_GAP: Duration = Duration::from_secs(3);
/// The ticks in one measurement of the traffic.
const WINDOW_TICK_COUNT: u32 = 5;
/// The links are closed if the traffic falls by more than this factor.
const MAX_SLOWDOWN_FACTOR: u64 = 8;

#[derive(Default)]
pub struct StallMonitor {
    /// Unlike the monotonic clock, the system time advances while a machine sleeps.
    last_tick_time: Option<SystemTime>,
    /// Since the last gap.
    tick_count: u32,
    window_start_bytes: u64,
    last_window_bytes: u64,
    /// The traffic of the last window before a gap that has not been judged yet.
    expected_bytes: Option<u64>,
}

impl StallMonitor {
    /// `piece_bytes` is the total of all pieces sent and received. Returns whether the links should be closed.
    pub fn handle_tick(&mut self, time: SystemTime, piece_bytes: u64) -> bool {
        let gap = self.last_tick_time.replace(time).map(|last_time| time.duration_since(last_time).unwrap_or_default());
        if gap.is_none_or(|gap| gap > MAX_TICK_GAP) {
            self.expected_bytes.get_or_insert(self.last_window_bytes);
            (self.tick_count, self.window_start_bytes) = (0, piece_bytes);
            return false;
        }
        self.tick_count += 1;
        if !self.tick_count.is_multiple_of(WINDOW_TICK_COUNT) {
            return false;
        }
        self.last_window_bytes = piece_bytes - std::mem::replace(&mut self.window_start_bytes, piece_bytes);
        // The first window only drains the sockets' buffers.
        let expected_bytes = self.expected_bytes.take_if(|_| self.tick_count > WINDOW_TICK_COUNT);
        expected_bytes.is_some_and(|expected_bytes| self.last_window_bytes * MAX_SLOWDOWN_FACTOR < expected_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase is a gap in milliseconds, then a number of ticks, and the bytes of each tick.
    fn count_closures(phases: &[(u64, u32, u64)]) -> usize {
        let (mut monitor, mut time, mut total_bytes) = (StallMonitor::default(), SystemTime::UNIX_EPOCH, 0);
        let mut closure_count = 0;
        for &(gap_ms, tick_count, tick_bytes) in phases {
            time += Duration::from_millis(gap_ms);
            for _ in 0..tick_count {
                (time, total_bytes) = (time + Duration::from_millis(100), total_bytes + tick_bytes);
                closure_count += usize::from(monitor.handle_tick(time, total_bytes));
            }
        }
        closure_count
    }

    #[test]
    fn links_are_closed_only_if_the_traffic_does_not_resume_after_a_gap() {
        assert_eq!(count_closures(&[(0, 20, 100), (3500, 5, 0), (3500, 5, 0), (3500, 20, 100)]), 0);
        assert_eq!(count_closures(&[(0, 20, 100), (0, 50, 0), (3500, 50, 0)]), 0);
        assert_eq!(count_closures(&[(0, 20, 100), (15_000, 2, 1000), (0, 50, 0)]), 1);
    }
}
