//! Detects an uplink that is much slower than the download.
//!
//! Its uploads add little to the site, and their queue delays the claims that drive the download.

use std::time::Duration;

use super::window::SmoothedDuration;

/// An uplink is slow if a full window uploads at less than this fraction of the download rate.
const SLOW_UPLINK_RATIO: f64 = 0.45;
/// Exceeds the time that a fast uplink's window takes to grow past `SLOW_UPLINK_RATIO`.
const DETECTION_TIME: Duration = Duration::from_millis(1500);
/// The uplink is measured again after this time, which doubles with each detection, up to 16 times this.
const MIN_THROTTLE_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct UplinkMonitor {
    pub is_slow: bool,
    pub neighbour_piece_count: u32,
    neighbour_rate: f64,
    pub delay: SmoothedDuration,
    slow_start_time: Option<Duration>,
    throttle_end_time: Duration,
    detection_count: u32,
}

impl UplinkMonitor {
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.is_slow && now < self.throttle_end_time
    }

    pub fn update(&mut self, upload_rate: f64, peak_download_rate: f64, neighbour_count: usize, now: Duration) {
        let sample = f64::from(std::mem::take(&mut self.neighbour_piece_count)) / neighbour_count.max(1) as f64 / 0.1;
        self.neighbour_rate += (sample - self.neighbour_rate) * 0.03;
        let peak_download_rate = peak_download_rate.max(self.neighbour_rate * tune!("NR", 1));
        let is_saturated = upload_rate * self.delay.0.as_secs_f64() >= tune!("Q", 1.5);
        self.is_slow &= upload_rate < tune!("CR", 0.6) * peak_download_rate;
        if !is_saturated || upload_rate >= tune!("SR", SLOW_UPLINK_RATIO) * peak_download_rate || self.is_throttled(now)
        {
            self.slow_start_time = None;
        } else if now > *self.slow_start_time.get_or_insert(now) + DETECTION_TIME.mul_f64(tune!("DT", 0.66)) {
            self.is_slow = true;
            self.throttle_end_time = now + MIN_THROTTLE_DURATION * (1 << self.detection_count.min(4));
            self.detection_count += 1;
        }
    }
}
