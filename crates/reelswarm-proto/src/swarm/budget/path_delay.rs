//! Measures the queueing between this device and other sites in one direction, without that of its own link.

use std::time::Duration;

use crate::swarm::meter::MovingAverage;

/// A delay is unknown after this long without a message.
const DELAY_LIFETIME: Duration = Duration::from_secs(2);
/// A deep buffer delays messages.
const MAX_MESSAGE_DELAY_SECONDS: f64 = 0.015;
/// A shallow one delays only pieces, by retransmissions. On an empty path, a lane that starts from idle takes up to
/// `IDLE_LANE_ROUND_TRIPS` too.
const MAX_PIECE_DELAY_SECONDS: f64 = 0.05;
const IDLE_LANE_ROUND_TRIPS: f64 = 3.0;

#[derive(Default)]
pub struct PathDelayMeter {
    local_delay: MovingAverage,
    local_expiry_time: Duration,
    /// The delay that the messages of all other sites share.
    remote_delay: MovingAverage,
    remote_expiry_time: Duration,
    message_delays: Mean,
    piece_delays: Mean,
}

impl PathDelayMeter {
    pub fn record_message_delay(&mut self, is_same_site: bool, delay_seconds: f64, now: Duration) {
        if is_same_site {
            self.local_delay.add_floor_sample(delay_seconds);
            self.local_expiry_time = now + DELAY_LIFETIME;
        } else {
            self.remote_delay.add_floor_sample(delay_seconds);
            self.remote_expiry_time = now + DELAY_LIFETIME;
            self.message_delays.add_sample(delay_seconds - self.get_local_delay_seconds(now));
        }
    }

    /// Records a piece to or from another site.
    pub fn record_piece_delay(&mut self, delay_seconds: f64, round_trip_seconds: f64, now: Duration) {
        let expected_seconds = self.get_local_delay_seconds(now) + IDLE_LANE_ROUND_TRIPS * round_trip_seconds;
        self.piece_delays.add_sample(delay_seconds - expected_seconds);
    }

    /// Returns whether the traffic since the last call was delayed, or `None` if it had no piece.
    pub fn take_verdict(&mut self) -> Option<bool> {
        let has_delayed_messages = self.message_delays.take_mean() > Some(MAX_MESSAGE_DELAY_SECONDS);
        Some(self.piece_delays.take_mean()? > MAX_PIECE_DELAY_SECONDS || has_delayed_messages)
    }

    /// Returns the delay beyond this device's own link, if that has no queue that could explain it.
    pub fn get_remote_delay_seconds(&self, now: Duration) -> Option<f64> {
        let is_valid = now < self.remote_expiry_time && self.get_local_delay_seconds(now) < MAX_MESSAGE_DELAY_SECONDS;
        is_valid.then_some(self.remote_delay.value())
    }

    fn get_local_delay_seconds(&self, now: Duration) -> f64 {
        if now < self.local_expiry_time { self.local_delay.value() } else { 0.0 }
    }
}

#[derive(Default)]
struct Mean {
    sum: f64,
    count: f64,
}

impl Mean {
    fn add_sample(&mut self, sample: f64) {
        self.sum += sample;
        self.count += 1.0;
    }

    fn take_mean(&mut self) -> Option<f64> {
        let Self { sum, count } = std::mem::take(self);
        (count > 0.0).then(|| sum / count)
    }
}
