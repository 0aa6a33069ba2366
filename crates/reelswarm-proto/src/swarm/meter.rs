//! Moving averages of rates and delays.

use std::time::Duration;

/// The time constants of a rate and of its peak. The peak decays because a laptop changes networks.
const RATE_SECONDS: f64 = 1.0;
const PEAK_SECONDS: f64 = 60.0;
/// The weight of one sample in a [`MovingAverage`].
const SAMPLE_GAIN: f64 = 0.125;

/// An amount per second.
#[derive(Clone, Copy, Default)]
pub struct RateMeter {
    rate: f64,
    peak_rate: f64,
    update_time: Duration,
}

impl RateMeter {
    pub fn add_amount(&mut self, amount: f64, now: Duration) {
        let rate = self.get_rate(now) + amount / RATE_SECONDS;
        *self = Self { rate, peak_rate: self.get_peak_rate(now).max(rate), update_time: now };
    }

    pub fn get_rate(&self, now: Duration) -> f64 {
        self.rate * self.compute_decay(RATE_SECONDS, now)
    }

    pub fn get_peak_rate(&self, now: Duration) -> f64 {
        self.peak_rate * self.compute_decay(PEAK_SECONDS, now)
    }

    fn compute_decay(&self, time_constant_seconds: f64, now: Duration) -> f64 {
        (-now.saturating_sub(self.update_time).as_secs_f64() / time_constant_seconds).exp()
    }
}

/// An exponentially weighted moving average.
#[derive(Clone, Copy, Default)]
pub struct MovingAverage(f64);

impl MovingAverage {
    pub fn new(value: f64) -> Self {
        Self(value)
    }

    pub fn value(self) -> f64 {
        self.0
    }

    pub fn add_sample(&mut self, sample: f64) {
        self.0 += SAMPLE_GAIN * (sample - self.0);
    }

    /// Follows low samples quickly and high ones slowly, so it tracks the delay that the samples of all peers share.
    pub fn add_floor_sample(&mut self, sample: f64) {
        if sample < self.0 { self.0 = self.0.midpoint(sample) } else { self.add_sample(sample) }
    }
}
