//! Configured limits on piece traffic. Messages take none of the budget, but a received message waits for the small
//! pieces that precede it on the primary connection.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Unused time that a limiter carries over, so that timer granularity does not lower the rate.
const MAX_BURST: Duration = Duration::from_millis(20);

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
}

impl RateLimiters {
    pub fn new(limits: RateLimits) -> Self {
        Self { limits, free_times: Mutex::new([[Instant::now(); 2]; 2]) }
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
