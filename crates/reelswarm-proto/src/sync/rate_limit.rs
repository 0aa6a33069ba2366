//! Token buckets, one for each device.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub burst_tokens: u64,
    pub tokens_per_second: u64,
}

#[derive(Default)]
pub(crate) struct TokenBucket {
    /// When the bucket will be full again.
    refill_time: Duration,
}

impl TokenBucket {
    /// Takes `token_count` tokens if the bucket has them, and returns whether it did.
    pub fn take_tokens(&mut self, rate: Rate, token_count: u64, now: Duration) -> bool {
        let get_refill_duration = |count: u64| Duration::from_micros(count * 1_000_000 / rate.tokens_per_second);
        let refill_time = self.refill_time.max(now) + get_refill_duration(token_count);
        let has_tokens = refill_time <= now + get_refill_duration(rate.burst_tokens);
        if has_tokens {
            self.refill_time = refill_time;
        }
        has_tokens
    }
}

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
