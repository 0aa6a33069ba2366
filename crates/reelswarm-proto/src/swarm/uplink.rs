//! Detects an uplink that is much slower than the download.
//!
//! Its uploads add little to the site, and their queue delays the claims that drive the download. Such a
//! fetcher uploads one piece at a time, imports no stripe, and its neighbours do not rely on its pieces.

use std::time::Duration;

use super::TICK_INTERVAL;
use super::window::SmoothedDuration;

/// An uplink with this many queued pieces is saturated.
const SATURATED_QUEUE_LENGTH: f64 = 1.5;
/// A saturated uplink is slow below the first fraction of the download rate, until it exceeds the second.
const SLOW_UPLINK_RATIO: f64 = 0.45;
const RECOVERY_RATIO: f64 = 0.6;
const DETECTION_TIME: Duration = Duration::from_secs(1);
/// The uplink is measured again after this time, which doubles with each detection, up to 16 times this.
const MIN_THROTTLE_DURATION: Duration = Duration::from_secs(4);
/// The weight of one tick in the neighbours' rate. Their announcements arrive in bursts.
const NEIGHBOUR_RATE_GAIN: f64 = 0.03;

#[derive(Default)]
pub struct UplinkMonitor {
    pub is_slow: bool,
    /// The queueing delay that receivers report.
    pub delay: SmoothedDuration,
    /// The pieces that mesh neighbours have announced since the last tick.
    pub neighbour_piece_count: u64,
    /// The mean download rate of a neighbour. A slow uplink can keep this device's own rate low from the start.
    neighbour_rate: f64,
    slow_start_time: Option<Duration>,
    throttle_end_time: Duration,
    detection_count: u32,
}

impl UplinkMonitor {
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.is_slow && now < self.throttle_end_time
    }

    /// Runs at each tick. Rates are in pieces per second.
    pub fn update(&mut self, upload_rate: f64, peak_download_rate: f64, neighbour_count: usize, now: Duration) {
        let pieces_per_neighbour =
            std::mem::take(&mut self.neighbour_piece_count) as f64 / neighbour_count.max(1) as f64;
        self.neighbour_rate +=
            NEIGHBOUR_RATE_GAIN * (pieces_per_neighbour / TICK_INTERVAL.as_secs_f64() - self.neighbour_rate);
        let download_rate = peak_download_rate.max(self.neighbour_rate);
        let is_saturated = upload_rate * self.delay.0.as_secs_f64() >= SATURATED_QUEUE_LENGTH;
        self.is_slow &= upload_rate < RECOVERY_RATIO * download_rate;
        if !is_saturated || upload_rate >= SLOW_UPLINK_RATIO * download_rate || self.is_throttled(now) {
            self.slow_start_time = None;
        } else if now > *self.slow_start_time.get_or_insert(now) + DETECTION_TIME {
            self.is_slow = true;
            self.throttle_end_time = now + MIN_THROTTLE_DURATION * (1 << self.detection_count.min(4));
            self.detection_count += 1;
        }
    }
}
