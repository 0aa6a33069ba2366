//! Pauses the uploads of a fetcher whose uplink is much slower than its downlink.
//!
//! Such uploads add little to the site, and delay the claims that drive the fetcher's download.

use std::time::Duration;

/// An uplink is slow if a full window uploads at less than this fraction of the download rate.
const SLOW_UPLINK_RATIO: f64 = 0.4;
/// Exceeds the time that a fast uplink's window takes to grow past `SLOW_UPLINK_RATIO`.
const DETECTION_TIME: Duration = Duration::from_millis(1500);
/// Each pause lasts twice as long as the one before, up to 16 times this.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct UploadPause {
    slow_start_time: Option<Duration>,
    end_time: Duration,
    pause_count: u32,
}

impl UploadPause {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end_time
    }

    pub fn update(&mut self, is_window_full: bool, upload_rate: f64, download_rate: f64, now: Duration) {
        if !is_window_full || upload_rate >= SLOW_UPLINK_RATIO * download_rate || self.is_active(now) {
            self.slow_start_time = None;
        } else if now > *self.slow_start_time.get_or_insert(now) + DETECTION_TIME {
            self.end_time = now + MIN_PAUSE_DURATION * (1 << self.pause_count.min(4));
            self.pause_count += 1;
        }
    }
}
