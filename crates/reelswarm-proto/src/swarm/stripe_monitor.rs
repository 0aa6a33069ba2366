//! Finds the stripes that reach a fetcher more slowly than the others. Its coordinator holds their importers to account.

use std::time::Duration;

use super::discovery::STALL_TIMEOUT;
use super::exchange::Exchange;
use super::piece_set::{STRIPE_COUNT, Stripes};

/// A sample ends after this time, once the reference stripe has gained `MIN_SAMPLE_PIECES`.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
const MIN_SAMPLE_PIECES: u32 = 8;
/// The reference is the third best stripe, so up to five can lag at once.
pub const REFERENCE_RANK: usize = STRIPE_COUNT - 3;
/// A stripe lags if it is behind the reference, and gains less than this fraction of it in several consecutive samples.
/// The lag alone would not do, since a new importer inherits that of the previous one.
const MIN_RELATIVE_GAIN: f64 = 0.6;
const MIN_SLOW_SAMPLE_COUNT: u32 = 2;
/// A fetcher at the limit of its own link has a full window. It is idle if this many consecutive ticks show, on average,
/// less than this part of it in use.
const MIN_IDLE_TICK_COUNT: u32 = 50;
const MAX_IDLE_USAGE: f64 = 0.3;

#[derive(Default)]
pub struct StripeMonitor {
    /// The start of the current sample.
    sample_time: Duration,
    stored_counts: [u32; STRIPE_COUNT],
    slow_sample_counts: [u32; STRIPE_COUNT],
    idle_tick_count: u32,
}

impl StripeMonitor {
    /// Returns all stripes if the fetcher is idle although none lags behind the others.
    pub fn get_lagging_stripes(&self) -> Stripes {
        match Stripes::from_fn(|stripe| self.slow_sample_counts[stripe] >= MIN_SLOW_SAMPLE_COUNT) {
            Stripes::NONE if self.idle_tick_count >= MIN_IDLE_TICK_COUNT => Stripes::ALL,
            stripes => stripes,
        }
    }

    /// Call it at each tick.
    pub fn update_sample(&mut self, exchange: &Exchange, now: Duration) {
        // A complete stall has its own remedy, and its cause is usually the source.
        let is_idle = now < exchange.last_progress_time + STALL_TIMEOUT
            && exchange.pace.window_usage() < MAX_IDLE_USAGE
            && !exchange.is_selective()
            && !exchange.is_storage_behind();
        self.idle_tick_count = if is_idle { self.idle_tick_count + 1 } else { 0 };
        if now < self.sample_time + MIN_SAMPLE_DURATION || exchange.is_selective() {
            return;
        }
        let stored_counts = std::array::from_fn(|stripe| exchange.stored_pieces.count_pieces(Stripes(1 << stripe)));
        let gains =
            std::array::from_fn(|stripe| u32::saturating_sub(stored_counts[stripe], self.stored_counts[stripe]));
        let [reference_count, reference_gain] =
            [stored_counts, gains].map(|mut counts: [u32; STRIPE_COUNT]| *counts.select_nth_unstable(REFERENCE_RANK).1);
        if reference_gain < MIN_SAMPLE_PIECES {
            return;
        }
        (self.sample_time, self.stored_counts) = (now, stored_counts);
        for (stripe, slow_sample_count) in self.slow_sample_counts.iter_mut().enumerate() {
            let is_slow = stored_counts[stripe] + reference_gain / 2 < reference_count
                && f64::from(gains[stripe]) < MIN_RELATIVE_GAIN * f64::from(reference_gain);
            *slow_sample_count = if is_slow { *slow_sample_count + 1 } else { 0 };
        }
    }
}
