//! Spreads the writes of pieces over time, so that a slow uplink never queues a whole piece.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The swarm sets the mean rate. Writing slightly faster keeps pieces from accumulating here.
const PACE_FACTOR: f64 = 1.1;
const SLICE_SECONDS: f64 = 0.01;
const MIN_SLICE_BYTES: usize = 4096;
/// A pace that was measured at an unlucky moment must not hold a lane for long.
const MAX_SLICE_DELAY: Duration = Duration::from_millis(50);

/// The rate in bytes per second, and the time of the next slice.
#[derive(Default)]
pub struct WritePacer(Mutex<Option<(f64, Instant)>>);

impl WritePacer {
    pub fn set_pace(&self, bytes_per_second: Option<f64>) {
        let mut state = self.0.lock();
        let slice_time = state.map_or_else(Instant::now, |(_, time)| time);
        *state = bytes_per_second.map(|pace| (PACE_FACTOR * pace.max(1.0), slice_time));
    }

    /// Returns how many of `byte_count` bytes to write, or `None` if there are none or writes are not paced.
    pub async fn wait_for_slice(&self, byte_count: usize) -> Option<usize> {
        let (slice_bytes, start_time) = {
            let mut state = self.0.lock();
            let (rate, slice_time) = state.as_mut().filter(|_| byte_count > 0)?;
            let slice_bytes = ((SLICE_SECONDS * *rate) as usize).max(MIN_SLICE_BYTES).min(byte_count);
            // A timer that fires late must not lower the rate.
            let start_time = (*slice_time).max(Instant::now() - Duration::from_secs_f64(SLICE_SECONDS));
            *slice_time = start_time + Duration::from_secs_f64(slice_bytes as f64 / *rate).min(MAX_SLICE_DELAY);
            (slice_bytes, start_time)
        };
        sleep_until(start_time).await;
        Some(slice_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slices_are_no_faster_than_the_pace() {
        let (pacer, start_time, mut byte_count) = (WritePacer::default(), Instant::now(), 110_000);
        assert_eq!(pacer.wait_for_slice(byte_count).await, None);
        pacer.set_pace(Some(1e6));
        while let Some(slice_bytes) = pacer.wait_for_slice(byte_count).await {
            assert!(slice_bytes <= 11_000, "slice_bytes={slice_bytes}");
            byte_count -= slice_bytes;
        }
        assert!(start_time.elapsed() >= Duration::from_millis(80), "elapsed={:?}", start_time.elapsed());
    }
}
