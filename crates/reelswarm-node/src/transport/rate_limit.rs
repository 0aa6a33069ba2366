//! Configured limits on piece traffic, and a fixed limit on each peer's messages. A limit delays and never discards.
//!
//! Messages take none of the budget for pieces, but a received message waits for the small pieces that precede it on
//! the primary connection.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use tokio::time::{Instant, sleep_until};

/// Unused time that a limiter carries over, so that timer granularity does not lower the rate.
const MAX_BURST: Duration = Duration::from_millis(20);

/// 50,000 units a second. A transfer at 10 Gbit/s in pieces of 256 KiB costs at most 10,000.
const COST_UNIT_DURATION: Duration = Duration::from_micros(20);
const MAX_MESSAGE_BURST: Duration = Duration::from_secs(2);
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
    limits: RateLimits,
    /// The time at which each budget is next free, indexed by `is_same_site` and `Direction`.
    free_times: Mutex<[[Instant; 2]; 2]>,
    /// The time at which each peer's message budget is full again. It outlives the link, so reconnecting gains nothing.
    refill_times: Mutex<HashMap<DeviceId, Instant>>,
}

impl RateLimiters {
    pub fn new(limits: RateLimits) -> Self {
        Self { limits, free_times: Mutex::new([[Instant::now(); 2]; 2]), refill_times: Mutex::default() }
    }

    /// Takes `cost` units from the message budget of `peer`, and returns when its next frame may be delivered.
    pub fn charge_peer(&self, peer: DeviceId, cost: usize, now: Instant) -> Instant {
        let mut refill_times = self.refill_times.lock();
        let refill_time = refill_times.entry(peer).or_insert(now);
        *refill_time = now.max(*refill_time) + COST_UNIT_DURATION * u32::try_from(cost).unwrap_or(u32::MAX);
        now + (*refill_time - now).saturating_sub(MAX_MESSAGE_BURST)
    }

    pub async fn wait_for_message_budget(&self, peer: DeviceId, frame_bytes: usize) {
        let now = Instant::now();
        let start_time = self.charge_peer(peer, 1 + frame_bytes / BYTES_PER_COST_UNIT, now);
        if start_time > now {
            sleep_until(start_time).await;
        }
    }

    pub async fn wait_for_budget(&self, is_same_site: bool, direction: Direction, byte_count: usize) {
        let limit = if is_same_site { self.limits.lan_bytes_per_second } else { self.limits.wan_bytes_per_second };
        let Some(bytes_per_second) = limit else { return };
        let start_time = {
            let free_time = &mut self.free_times.lock()[usize::from(is_same_site)][direction as usize];
            let start_time = (*free_time).max(Instant::now() - MAX_BURST);
            *free_time = start_time + Duration::from_secs_f64(byte_count as f64 / bytes_per_second.get() as f64);
            start_time
        };
        if start_time > Instant::now() {
            sleep_until(start_time).await;
        }
    }
}
