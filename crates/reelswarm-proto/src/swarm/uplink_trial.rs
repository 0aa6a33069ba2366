//! Finds by experiment whether a fetcher that is behind gains by not uploading.
//!
//! On a shared medium each upload costs a download, and a slow disk has to read it. Behind a congested switch the
//! symptoms are the same, but there the uploads relieve the uplink. Only the outcome tells the two apart.

use std::time::Duration;

/// A trial is judged after this time. The pause after one that fails starts at this time too, and doubles.
const TRIAL_DURATION: Duration = Duration::from_secs(4);
/// A trial goes on while its mean rate exceeds the rate before it by this factor, and the present one has this fraction.
const MIN_GAIN: f64 = 1.04;
const MIN_PRESENT_FRACTION: f64 = 0.9;
/// A device may keep up only because it does not upload, so a trial that succeeds lasts at least this many pauses.
const SUCCESS_PAUSE_COUNT: u32 = 4;

struct Trial {
    start_time: Duration,
    /// In pieces per second.
    initial_rate: f64,
    rate_sum: f64,
    sample_count: f64,
}

#[derive(Default)]
pub struct UplinkTrial {
    trial: Option<Trial>,
    pause_duration: Duration,
    pause_end_time: Duration,
}

impl UplinkTrial {
    /// Returns whether the device spares its uplink. Call it at regular intervals, with the download rate.
    pub fn update_state(&mut self, is_behind: bool, is_disk_limited: bool, rate: f64, now: Duration) -> bool {
        let Some(trial) = &mut self.trial else {
            if is_behind && now >= self.pause_end_time {
                self.pause_duration = self.pause_duration.saturating_mul(2).max(TRIAL_DURATION);
                self.trial = Some(Trial { start_time: now, initial_rate: rate, rate_sum: 0.0, sample_count: 0.0 });
            }
            return self.trial.is_some();
        };
        (trial.rate_sum, trial.sample_count) = (trial.rate_sum + rate, trial.sample_count + 1.0);
        let has_gained = is_disk_limited
            || (trial.rate_sum / trial.sample_count > MIN_GAIN * trial.initial_rate
                && rate > MIN_PRESENT_FRACTION * trial.initial_rate);
        let duration = now - trial.start_time;
        if !has_gained && duration >= TRIAL_DURATION {
            (self.trial, self.pause_end_time) = (None, now + self.pause_duration);
        } else if !is_behind && duration > self.pause_duration.saturating_mul(SUCCESS_PAUSE_COUNT) {
            self.trial = None;
        }
        self.trial.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many of 500 seconds a device that is always behind spares its uplink.
    fn count_spared_seconds(spared_rate: f64) -> usize {
        let (mut trial, mut spares_uplink) = (UplinkTrial::default(), false);
        let update_state = |now: &Duration| {
            spares_uplink = trial.update_state(true, false, if spares_uplink { spared_rate } else { 100.0 }, *now);
            spares_uplink
        };
        (0..500).map(Duration::from_secs).filter(update_state).count()
    }

    #[test]
    fn uplink_is_spared_only_if_that_raises_the_download_rate() {
        assert_eq!([130.0, 100.0, 70.0].map(count_spared_seconds), [500, 28, 28]);
    }
}
