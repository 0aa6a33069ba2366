//! Pauses the uploads of a fetcher whose uplink is much slower than its downlink.
//!
//! Such uploads add little to the site, and delay the claims that drive the fetcher's download. A
//! window that is merely too small gives the same low rate, so each pause is an experiment: unless
//! the download speeds up, the pause ends and the window grows.

use std::time::Duration;

use super::tune;
use super::window::Window;

/// An uplink is suspected if a full window uploads at less than this fraction of the download rate.
const SLOW_UPLINK_RATIO: f64 = 0.4;
/// Both the time for which a suspicion has to last, and the time after which a pause is judged.
const OBSERVATION_TIME: Duration = Duration::from_millis(1500);
const MIN_SPEEDUP: f64 = 1.25;
/// Each successful pause is followed by one of twice the length, up to 16 times this.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct UploadPause {
    suspicion_time: Option<Duration>,
    /// The start time of a pause that has not been judged, and the download rate at that time.
    experiment: Option<(Duration, f64)>,
    end_time: Duration,
    success_count: u32,
}

impl UploadPause {
    pub fn is_active(&self, now: Duration) -> bool {
        self.experiment.is_some() || now < self.end_time
    }

    pub fn update(&mut self, is_window_full: bool, upload_window: &mut Window, download_rate: f64, now: Duration) {
        if let Some((start_time, start_rate)) = self.experiment.take_if(|(time, _)| now > *time + MIN_PAUSE_DURATION) {
            if download_rate > tune!("SP", MIN_SPEEDUP) * start_rate {
                self.end_time = start_time + MIN_PAUSE_DURATION * (1 << self.success_count.min(4));
                self.success_count += 1;
            } else {
                upload_window.peak_rate = upload_window.peak_rate.max(download_rate.min(2.0 * upload_window.peak_rate));
                self.success_count = 0;
            }
        }
        let is_slow = is_window_full && upload_window.get_rate(now) < tune!("SLOW", SLOW_UPLINK_RATIO) * download_rate;
        if !is_slow || self.is_active(now) {
            self.suspicion_time = None;
        } else if now > *self.suspicion_time.get_or_insert(now) + OBSERVATION_TIME {
            self.experiment = Some((now, download_rate));
        }
    }
}
