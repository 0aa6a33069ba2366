//! Keeps the queue of a router between this device and other sites short, by pacing all uploads to them.
//!
//! A window cannot do that on a home uplink: one piece takes 100 ms or more, and each lane has a TCP window of its own.

use std::time::Duration;

use crate::swarm::TICK_INTERVAL;

/// In a larger site, devices that paced themselves would hide the congestion from its allocator.
pub const MAX_PACED_SITE_SIZE: usize = 4;
/// Until its lanes are open, the messages of a new flow wait behind its pieces.
pub const MIN_MEASURED_FLOW_AGE: Duration = Duration::from_secs(4);
/// Pacing starts once messages have been delayed by this much for `START_DURATION`.
const MAX_DELAY_SECONDS: f64 = 0.1;
const START_DURATION: Duration = Duration::from_secs(2);
/// In bytes per second. On a faster link, the search for the pace costs a crowd more than its queue costs others.
const MAX_RATE: f64 = 12.5e6;
const TARGET_DELAY_SECONDS: f64 = 0.025;
/// The pace removes the difference from the target in this time.
const DRAIN_SECONDS: f64 = 1.0;
const MIN_PACE_FRACTION: f64 = 0.4;
/// The relative change of the estimated capacity per second, for each second of that difference.
const CAPACITY_GAIN: f64 = 0.6;
const MAX_CAPACITY_ERROR_SECONDS: f64 = 0.1;
/// Once the queue has been empty for this long, the estimate is too low, and grows by `GROWTH_PER_SECOND`.
const EMPTY_DURATION: Duration = Duration::from_secs(2);
const GROWTH_PER_SECOND: f64 = 0.15;
/// Pacing ends if the queue has been empty, or the uploads have not waited, for this long.
const UNUSED_DURATION: Duration = Duration::from_secs(8);
/// A queue that remains while the estimate falls to this part is that of other traffic, to which the uploads would lose
/// the whole link. Pacing then pauses, twice as long each time.
const MIN_CAPACITY_FRACTION: f64 = 0.5;
const MIN_PAUSE: Duration = Duration::from_secs(15);
const MAX_PAUSE: Duration = Duration::from_secs(480);

#[derive(Clone, Copy)]
pub struct UplinkSample {
    pub delay_seconds: f64,
    /// In bytes per second.
    pub rate: f64,
    /// Whether an upload has recently waited for the pace.
    pub is_limited: bool,
}

#[derive(Default)]
pub struct UplinkPace {
    /// The estimated capacity and the pace, in bytes per second.
    rates: Option<(f64, f64)>,
    /// The estimate at the start, or when the delay was last at its target.
    drained_capacity: f64,
    /// When the delay was last below `MAX_DELAY_SECONDS`, and last above a quarter of the target.
    short_queue_time: Duration,
    queue_time: Duration,
    limited_time: Duration,
    pause: Duration,
    pause_end_time: Duration,
}

impl UplinkPace {
    pub fn get_pace(&self) -> Option<f64> {
        self.rates.map(|(_, pace)| pace)
    }

    /// `sample` is `None` without a recent measurement.
    pub fn handle_tick(&mut self, sample: Option<UplinkSample>, now: Duration) {
        if sample.is_none_or(|sample| sample.delay_seconds < MAX_DELAY_SECONDS || sample.rate > MAX_RATE)
            || now < self.pause_end_time
        {
            self.short_queue_time = now;
        }
        if sample.is_none_or(|sample| sample.delay_seconds > TARGET_DELAY_SECONDS / 4.0) {
            self.queue_time = now;
        }
        if self.rates.is_none() || sample.is_some_and(|sample| sample.is_limited) {
            self.limited_time = now;
        }
        if now > self.limited_time.min(self.queue_time) + UNUSED_DURATION {
            self.rates = None;
        } else if self.rates.is_some_and(|(capacity, _)| capacity < MIN_CAPACITY_FRACTION * self.drained_capacity) {
            self.pause = (2 * self.pause).clamp(MIN_PAUSE, MAX_PAUSE);
            (self.rates, self.pause_end_time) = (None, now + self.pause);
        } else if let Some(sample) = sample {
            let initial_capacity = (now >= self.short_queue_time + START_DURATION).then_some(sample.rate);
            let capacity = self.rates.map(|(capacity, _)| capacity).or(initial_capacity);
            if self.rates.is_none() || sample.delay_seconds <= TARGET_DELAY_SECONDS {
                self.drained_capacity = capacity.unwrap_or(0.0);
            }
            self.rates = capacity.map(|capacity| self.compute_rates(capacity, sample, now));
        }
    }

    fn compute_rates(&self, capacity: f64, sample: UplinkSample, now: Duration) -> (f64, f64) {
        let error_seconds = TARGET_DELAY_SECONDS - sample.delay_seconds;
        let growth = match sample.is_limited {
            true if now > self.queue_time + EMPTY_DURATION => GROWTH_PER_SECOND,
            false if error_seconds > 0.0 => 0.0,
            _ => CAPACITY_GAIN * error_seconds.max(-MAX_CAPACITY_ERROR_SECONDS),
        };
        let capacity = capacity * (1.0 + growth * TICK_INTERVAL.as_secs_f64());
        (capacity, capacity * (1.0 + error_seconds / DRAIN_SECONDS).max(MIN_PACE_FRACTION))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean rate and delay in the last 500 of 600 s on a link of rate 1, whose sender could double that.
    fn simulate_link(foreign_delay_seconds: f64) -> (f64, f64) {
        let (mut pace, mut queue_seconds, mut rate) = (UplinkPace::default(), 0.0, 0.0);
        let (mut delays, mut rate_sum) = (vec![0.0; 3], 0.0);
        for tick in 0..6000 {
            let send_rate = pace.get_pace().unwrap_or(if queue_seconds < 1.0 { 2.0 } else { 1.0 });
            queue_seconds = f64::max(queue_seconds + 0.1 * (send_rate - 1.0), 0.0);
            rate += 0.1 * (send_rate - rate);
            rate_sum += if tick < 1000 { 0.0 } else { send_rate };
            delays.push(queue_seconds);
            let delay_seconds = foreign_delay_seconds + delays[delays.len() - 4];
            pace.handle_tick(Some(UplinkSample { delay_seconds, rate, is_limited: true }), TICK_INTERVAL * tick);
        }
        (rate_sum / 5000.0, delays[1000..].iter().sum::<f64>() / 5000.0)
    }

    #[test]
    fn uploads_fill_the_link_with_a_short_queue() {
        let (rate, delay_seconds) = simulate_link(0.0);
        assert!(rate > 0.98 && delay_seconds < 0.05, "rate={rate}, delay_seconds={delay_seconds}");
    }

    #[test]
    fn queue_of_other_traffic_does_not_starve_the_uploads() {
        for foreign_delay_seconds in [0.07, 0.3] {
            let (rate, _) = simulate_link(foreign_delay_seconds);
            assert!(rate > 0.9, "foreign_delay_seconds={foreign_delay_seconds}, rate={rate}");
        }
    }
}
