//! Measures queueing in one direction, from timestamps of a clock with an unknown offset.
//!
//! A round trip cannot tell this device's slow uplink from its peer's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Milliseconds on the sender's monotonic clock, modulo 65,536.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timestamp(#[serde(with = "postcard::fixint::le")] u16);

impl From<Duration> for Timestamp {
    fn from(now: Duration) -> Self {
        Self(now.as_millis() as u16)
    }
}

/// The lowest transit time rises by 1 ms in this time, which is faster than two clocks drift apart.
const DRIFT_INTERVAL: Duration = Duration::from_secs(4);

/// No queue stays this long for this long. If a delay does, one of the clocks stood still while its machine slept.
pub const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DelayMeter {
    /// The lowest transit time, which includes the offset of the clocks, and when it was measured.
    base: Option<(u16, Duration)>,
    /// Since when every sample has exceeded `MAX_DELAY`.
    excess_start_time: Option<Duration>,
    /// By how much the latest transit time exceeded the lowest.
    pub queueing_ms: u16,
}

impl DelayMeter {
    /// Returns the queueing delay of the sample.
    pub fn add_sample(&mut self, send_time: Timestamp, now: Duration) -> Duration {
        let transit_ms = Timestamp::from(now).0.wrapping_sub(send_time.0);
        let (base_ms, base_time) = *self.base.get_or_insert((transit_ms, now));
        let drift_ms = ((now - base_time).as_secs() / DRIFT_INTERVAL.as_secs()) as u16;
        self.queueing_ms = transit_ms.wrapping_sub(base_ms).wrapping_sub(drift_ms).cast_signed().max(0).cast_unsigned();
        if Duration::from_millis(self.queueing_ms.into()) <= MAX_DELAY {
            self.excess_start_time = None;
        } else if now > *self.excess_start_time.get_or_insert(now) + MAX_DELAY {
            self.queueing_ms = 0;
        }
        if self.queueing_ms == 0 {
            self.base = Some((transit_ms, now));
        }
        Duration::from_millis(self.queueing_ms.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_returns_to_zero_after_the_clock_of_the_peer_stood_still() {
        let mut meter = DelayMeter::default();
        let delays = [(0, 0), (1, 11), (2, 12), (4, 14), (5, 15)].map(|(send_s, now_s)| {
            meter.add_sample(Duration::from_secs(send_s).into(), Duration::from_secs(now_s)).as_secs()
        });
        assert_eq!(delays, [0, 9, 9, 0, 0]);
    }

    #[test]
    fn queueing_is_measured_across_clock_offset_drift_and_wraparound() {
        for drift_factor in [0.9999, 1.0, 1.0001] {
            let mut meter = DelayMeter::default();
            for second in 0..3600 {
                let (send_time, queueing_ms) = (Duration::from_secs(second), second % 2 * 300);
                let peer_time = Duration::from_secs(123_456) + send_time.mul_f64(drift_factor);
                meter.add_sample(peer_time.into(), send_time + Duration::from_millis(40 + queueing_ms));
                assert!(u64::from(meter.queueing_ms).abs_diff(queueing_ms) <= 2, "second={second}");
            }
        }
    }
}
