//! Configured limits on piece traffic, and a fixed limit on each peer's messages. A limit delays and never discards.
//!
//! Messages take none of the budget for pieces, but a received message waits for the small pieces that precede it on
//! the primary connection.

use std::collections::HashMap;
use std::num::NonZeroU64;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use reelswarm_proto::rate_limit::{Rate, TokenBucket};
use tokio::time::{Instant, sleep, sleep_until};

/// A piece limiter carries over 20 ms of unused budget, so that timer granularity does not lower the rate.
const BURSTS_PER_SECOND: u64 = 50;

/// A piece takes its budget in slices, so that connections get equal bytes whatever the size of their pieces. On a fast
/// link, a slice is the budget of a millisecond instead.
const MIN_SLICE_BYTES: u64 = 17 << 10;

/// In cost units. A transfer at 10 Gbit/s in pieces of 256 KiB costs at most 10,000 a second.
const MESSAGE_RATE: Rate = Rate { burst_tokens: 100_000, tokens_per_second: 50_000 };
/// A frame costs one unit, and another for each this many bytes.
const BYTES_PER_COST_UNIT: usize = 4096;

/// Each limit applies to sending and to receiving separately. `None` is unlimited.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimits {
    pub lan_bytes_per_second: Option<NonZeroU64>,
    pub wan_bytes_per_second: Option<NonZeroU64>,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Send,
    Receive,
}

pub struct RateLimiters {
    limits: Mutex<RateLimits>,
    start_time: Instant,
    /// Indexed by `is_same_site` and `Direction`.
    piece_buckets: Mutex<[[TokenBucket; 2]; 2]>,
    /// A bucket outlives the link, so reconnecting gains nothing.
    message_buckets: Mutex<HashMap<DeviceId, TokenBucket>>,
}

impl RateLimiters {
    pub fn new(limits: RateLimits) -> Self {
        Self {
            limits: Mutex::new(limits),
            start_time: Instant::now(),
            piece_buckets: Mutex::default(),
            message_buckets: Mutex::default(),
        }
    }

    pub fn get_limits(&self) -> RateLimits {
        *self.limits.lock()
    }

    /// Applies from the next piece on.
    pub fn set_limits(&self, limits: RateLimits) {
        *self.limits.lock() = limits;
    }

    /// Takes `cost` units from the message budget of `peer`, and returns when its next frame may be delivered.
    pub fn charge_peer(&self, peer: DeviceId, cost: usize, now: Instant) -> Instant {
        let (mut buckets, elapsed) = (self.message_buckets.lock(), now - self.start_time);
        let bucket = buckets.entry(peer).or_default();
        bucket.charge_tokens(MESSAGE_RATE, cost as u64, elapsed);
        now + bucket.get_delay(MESSAGE_RATE, elapsed)
    }

    pub async fn wait_for_message_budget(&self, peer: DeviceId, frame_bytes: usize) {
        let now = Instant::now();
        let start_time = self.charge_peer(peer, 1 + frame_bytes / BYTES_PER_COST_UNIT, now);
        if start_time > now {
            sleep_until(start_time).await;
        }
    }

    pub async fn wait_for_budget(&self, is_same_site: bool, direction: Direction, byte_count: usize) {
        self.wait_for_capped_budget(is_same_site, direction, byte_count, None).await;
    }

    /// Also stays below `max_rate`, in bytes per second.
    pub async fn wait_for_capped_budget(
        &self,
        is_same_site: bool,
        direction: Direction,
        byte_count: usize,
        max_rate: Option<NonZeroU64>,
    ) {
        let limits = *self.limits.lock();
        let limit = if is_same_site { limits.lan_bytes_per_second } else { limits.wan_bytes_per_second };
        let limit = limit.into_iter().chain(max_rate).min();
        let Some(tokens_per_second) = limit.map(NonZeroU64::get) else { return };
        let rate = Rate { burst_tokens: tokens_per_second / BURSTS_PER_SECOND, tokens_per_second };
        let slice_bytes = MIN_SLICE_BYTES.max(tokens_per_second / 1000);
        for offset in (0..byte_count as u64).step_by(slice_bytes as usize) {
            let delay = {
                let bucket = &mut self.piece_buckets.lock()[usize::from(is_same_site)][direction as usize];
                // A slice can exceed the burst, so it waits only for the slices before it.
                let now = self.start_time.elapsed();
                let delay = bucket.get_delay(rate, now);
                bucket.charge_tokens(rate, slice_bytes.min(byte_count as u64 - offset), now);
                delay
            };
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
    }
}
