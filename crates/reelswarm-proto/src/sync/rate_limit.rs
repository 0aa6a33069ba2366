//! Token buckets, one for each device.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub burst_tokens: u64,
    pub tokens_per_second: u64,
}

pub(crate) struct RateLimiter {
    pub rate: Rate,
    /// When each bucket will be full again. A full bucket needs no record.
    refill_times: BTreeMap<DeviceId, Duration>,
}

impl RateLimiter {
    pub fn new(rate: Rate) -> Self {
        Self { rate, refill_times: BTreeMap::new() }
    }

    pub fn has_tokens(&self, device: DeviceId, token_count: u64, now: Duration) -> bool {
        self.get_refill_time(device, token_count, now) <= now + self.get_refill_duration(self.rate.burst_tokens)
    }

    /// Takes `token_count` tokens if the bucket of `device` has them, and returns whether it did.
    pub fn take_tokens(&mut self, device: DeviceId, token_count: u64, now: Duration) -> bool {
        let has_tokens = self.has_tokens(device, token_count, now);
        if has_tokens {
            self.refill_times.insert(device, self.get_refill_time(device, token_count, now));
        }
        has_tokens
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.refill_times.retain(|_, refill_time| *refill_time > now);
    }

    fn get_refill_time(&self, device: DeviceId, token_count: u64, now: Duration) -> Duration {
        self.refill_times.get(&device).map_or(now, |&time| time.max(now)) + self.get_refill_duration(token_count)
    }

    fn get_refill_duration(&self, token_count: u64) -> Duration {
        Duration::from_micros(token_count * 1_000_000 / self.rate.tokens_per_second)
    }
}
