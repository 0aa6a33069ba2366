//! Token buckets.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

#[derive(Clone, Copy)]
pub struct Rate {
    pub burst_tokens: u64,
    pub tokens_per_second: u64,
}

impl Rate {
    fn compute_refill_duration(self, token_count: u64) -> Duration {
        Duration::from_nanos(token_count.saturating_mul(1_000_000_000) / self.tokens_per_second)
    }
}

/// Starts full.
#[derive(Clone, Default)]
pub struct TokenBucket {
    /// When the bucket will be full again.
    refill_time: Duration,
}

impl TokenBucket {
    /// Takes `token_count` tokens if the bucket has them, and returns whether it did.
    pub fn take_tokens(&mut self, rate: Rate, token_count: u64, now: Duration) -> bool {
        let mut charged_bucket = self.clone();
        charged_bucket.charge_tokens(rate, token_count, now);
        let has_tokens = charged_bucket.get_delay(rate, now).is_zero();
        if has_tokens {
            *self = charged_bucket;
        }
        has_tokens
    }

    /// Takes `token_count` tokens even if that makes the balance negative.
    pub fn charge_tokens(&mut self, rate: Rate, token_count: u64, now: Duration) {
        self.refill_time = self.refill_time.max(now) + rate.compute_refill_duration(token_count);
    }

    /// Returns the time until the balance is no longer negative.
    pub fn get_delay(&self, rate: Rate, now: Duration) -> Duration {
        self.refill_time.saturating_sub(now + rate.compute_refill_duration(rate.burst_tokens))
    }
}

/// One bucket for each device.
pub(crate) struct RateLimiter {
    pub rate: Rate,
    /// A full bucket needs no record.
    buckets: BTreeMap<DeviceId, TokenBucket>,
}

impl RateLimiter {
    pub fn new(rate: Rate) -> Self {
        Self { rate, buckets: BTreeMap::new() }
    }

    pub fn take_tokens(&mut self, device: DeviceId, token_count: u64, now: Duration) -> bool {
        self.buckets.entry(device).or_default().take_tokens(self.rate, token_count, now)
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.buckets.retain(|_, bucket| bucket.refill_time > now);
    }
}
