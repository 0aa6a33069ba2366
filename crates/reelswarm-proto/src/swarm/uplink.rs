//! Detects an uplink that is much slower than the download.
//!
//! Its uploads add little to the site, and their queue delays the claims that drive the download.

use std::time::Duration;

/// An uplink is slow if a full window uploads at less than this fraction of the download rate.
const SLOW_UPLINK_RATIO: f64 = 0.4;
/// Exceeds the time that a fast uplink's window takes to grow past `SLOW_UPLINK_RATIO`.
const DETECTION_TIME: Duration = Duration::from_millis(1500);
/// The uplink is measured again after this time, which doubles with each detection, up to 16 times this.
const MIN_THROTTLE_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct UplinkMonitor {
    pub is_slow: bool,
    slow_start_time: Option<Duration>,
    throttle_end_time: Duration,
    detection_count: u32,
}

impl UplinkMonitor {
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.is_slow && now < self.throttle_end_time
    }

    pub fn update(&mut self, is_window_full: bool, upload_rate: f64, download_rate: f64, now: Duration) {
        let is_below_ratio = upload_rate < tune!("SR", SLOW_UPLINK_RATIO) * download_rate;
        self.is_slow &= upload_rate < tune!("CR", 0.7) * download_rate;
        if !is_window_full || !is_below_ratio || self.is_throttled(now) {
            self.slow_start_time = None;
        } else if now > *self.slow_start_time.get_or_insert(now) + DETECTION_TIME.mul_f64(tune!("DT", 1)) {
            self.is_slow = true;
            self.throttle_end_time = now + MIN_THROTTLE_DURATION * (1 << self.detection_count.min(4));
            self.detection_count += 1;
        }
    }
}
