//! A token bucket whose rate changes, and which lends the bytes of one piece.

use std::time::Duration;

use super::REPORT_INTERVAL;

/// Covers two ticks, since nothing else may happen to a flow that waits for tokens.
const BURST_SECONDS: f64 = 0.2;

pub struct Pacer {
    /// In bytes per second. `None` is unlimited.
    rate: Option<f64>,
    balance_bytes: f64,
    update_time: Duration,
    /// Of the latest request that it refused.
    wait_time: Option<Duration>,
}

impl Pacer {
    /// Starts empty.
    pub fn new(rate: Option<f64>, now: Duration) -> Self {
        Self { rate, balance_bytes: 0.0, update_time: now, wait_time: None }
    }

    pub fn set_rate(&mut self, rate: Option<f64>, now: Duration) {
        self.charge_bytes(0.0, now);
        self.rate = rate;
    }

    /// Returns whether the balance is positive.
    pub fn request_tokens(&mut self, now: Duration) -> bool {
        let has_tokens = self.rate.is_none() || self.compute_balance_bytes(now) > 0.0;
        if !has_tokens {
            self.wait_time = Some(now);
        }
        has_tokens
    }

    /// Returns whether it has refused a request within the interval of a report.
    pub fn has_waited(&self, now: Duration) -> bool {
        self.wait_time.is_some_and(|time| now <= time + REPORT_INTERVAL)
    }

    /// A negative `byte_count` is a refund.
    pub fn charge_bytes(&mut self, byte_count: f64, now: Duration) {
        self.balance_bytes = self.rate.map_or(0.0, |_| self.compute_balance_bytes(now) - byte_count);
        self.update_time = now;
    }

    fn compute_balance_bytes(&self, now: Duration) -> f64 {
        let (rate, elapsed_seconds) = (self.rate.unwrap_or(0.0), now.saturating_sub(self.update_time).as_secs_f64());
        (self.balance_bytes + rate * elapsed_seconds).min(rate * BURST_SECONDS)
    }
}
