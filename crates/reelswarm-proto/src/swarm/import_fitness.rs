//! Judges by the outcome whether a fetcher is able to import for its site.
//!
//! It looks only at how many pieces arrive, so every cause counts alike: a slow link, a shared medium, a configured
//! limit, a slow disk or another transfer. `journal/importers-by-outcome.md` has the measurements.

use std::time::Duration;

use super::Context;
use super::exchange::Exchange;
use super::message::MAX_IMPORT_WEIGHT;
use super::meter::RateMeter;
use super::peer::Peer;
use super::piece_set::{STRIPE_COUNT, Stripes};

/// Of a fetcher that should import only if no other can.
pub const MIN_IMPORT_WEIGHT: u8 = 5;
/// A fetcher keeps up with its site above this fraction of the leading peer's rate.
const MIN_RELATIVE_RATE: f64 = 0.75;
/// Added to both rates, in pieces per second, and to both counts, so that a fetcher is not judged by a few pieces.
const TOLERANCE_PIECES: u32 = 10;
/// The weight of one tick in `relative_rate`.
const RELATIVE_RATE_GAIN: f64 = 0.04;
/// A stripe is judged after this time, once the median of the other stripes has gained `MIN_SAMPLE_PIECES`.
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
const MIN_SAMPLE_PIECES: u32 = 8;
/// An importer resigns if its stripes gain less than this fraction of that median in several consecutive samples.
const MIN_RELATIVE_GAIN: f64 = 0.6;
const MIN_SLOW_SAMPLE_COUNT: u32 = 3;
/// It doubles with each resignation. The first is short, because the cause may have been at the sender.
const FIRST_RESIGNATION_DURATION: Duration = Duration::from_secs(8);

/// The start of a measurement of the stripes.
#[derive(Default)]
struct StripeSample {
    time: Duration,
    imported_stripes: Stripes,
    stored_counts: [u32; STRIPE_COUNT],
}

pub struct ImportFitness {
    /// This device's download rate over that of its leading peer.
    relative_rate: f64,
    /// The number of pieces of this device and of the peer that has most, each with its rate of change.
    progress: [(u32, RateMeter); 2],
    sample: StripeSample,
    slow_sample_count: u32,
    resignation_end_time: Duration,
    resignation_duration: Duration,
}

impl ImportFitness {
    pub fn new() -> Self {
        let (progress, sample, resignation_end_time) = Default::default();
        Self {
            relative_rate: 1.0,
            progress,
            sample,
            slow_sample_count: 0,
            resignation_end_time,
            resignation_duration: FIRST_RESIGNATION_DURATION,
        }
    }

    /// Returns a weight from `MIN_IMPORT_WEIGHT` to `MAX_IMPORT_WEIGHT`. Call it at each tick.
    pub fn measure_weight(&mut self, exchange: &Exchange, imported_stripes: Stripes, context: &Context<'_>) -> u8 {
        self.measure_relative_rate(exchange, context);
        if self.has_lagging_stripe(exchange, imported_stripes, context.now) && context.now >= self.resignation_end_time
        {
            self.resignation_end_time = context.now + self.resignation_duration;
            self.resignation_duration *= 2;
        }
        match self.relative_rate {
            _ if context.now < self.resignation_end_time => MIN_IMPORT_WEIGHT,
            ratio if ratio < MIN_RELATIVE_RATE => {
                ((f64::from(MAX_IMPORT_WEIGHT) * ratio.powi(4)) as u8).max(MIN_IMPORT_WEIGHT)
            }
            _ => MAX_IMPORT_WEIGHT,
        }
    }

    fn measure_relative_rate(&mut self, exchange: &Exchange, context: &Context<'_>) {
        let (now, own_count) = (context.now, exchange.stored_pieces.len());
        let fetchers = exchange.peers.iter().filter(|peer| !peer.is_source);
        let leading_count = fetchers.map(|peer| peer.pieces.len()).fold(own_count, u32::max);
        for ((previous_count, rate), count) in self.progress.iter_mut().zip([own_count, leading_count]) {
            rate.add_amount(count.saturating_sub(std::mem::replace(previous_count, count)).into(), now);
        }
        let [own_rate, leading_rate] = self.progress.map(|(_, rate)| rate.get_rate(now) + f64::from(TOLERANCE_PIECES));
        // A device that is merely starved by a slow neighbour has to import more, not less.
        let is_bottleneck = context.downlink.is_saturated(exchange.layout.piece_bytes() as f64, now)
            || exchange.is_storage_behind()
            || is_behind_neighbours(exchange);
        let sample = if is_bottleneck { (own_rate / leading_rate).min(1.2) } else { 1.0 };
        self.relative_rate += RELATIVE_RATE_GAIN * (sample - self.relative_rate);
    }

    /// Returns whether an imported stripe has arrived more slowly than the others, although a peer outside the mesh has
    /// its pieces. It compares gains, since a new importer inherits the lag of the previous one.
    fn has_lagging_stripe(&mut self, exchange: &Exchange, imported_stripes: Stripes, now: Duration) -> bool {
        let has_same_stripes = imported_stripes == self.sample.imported_stripes;
        if has_same_stripes && (imported_stripes == Stripes::NONE || now < self.sample.time + MIN_SAMPLE_DURATION) {
            return false;
        }
        let stored_counts = std::array::from_fn(|stripe| exchange.stored_pieces.count_pieces(Stripes(1 << stripe)));
        let previous_counts = self.sample.stored_counts;
        let compute_gain = |stripe: usize| u32::saturating_sub(stored_counts[stripe], previous_counts[stripe]);
        let mut other_gains = Vec::from_iter(Stripes(!imported_stripes.0).iterate_indexes().map(compute_gain));
        other_gains.sort_unstable();
        let median_gain = other_gains.get(other_gains.len() / 2).copied().unwrap_or(0);
        if has_same_stripes && median_gain < MIN_SAMPLE_PIECES {
            return false;
        }
        self.sample = StripeSample { time: now, imported_stripes, stored_counts };
        let expected_gain = median_gain * imported_stripes.0.count_ones();
        let gain: u32 = imported_stripes.iterate_indexes().map(compute_gain).sum();
        let has_supply = |peer: &Peer| {
            let words = peer.pieces.subtract(&exchange.stored_pieces, imported_stripes);
            words.map(u64::count_ones).sum::<u32>() > median_gain / 2
        };
        let is_slow = has_same_stripes
            && !exchange.is_selective()
            && f64::from(gain) < MIN_RELATIVE_GAIN * f64::from(expected_gain)
            && exchange.peers.iter().filter(|peer| !peer.is_mesh()).any(has_supply);
        self.slow_sample_count = if is_slow { self.slow_sample_count + 1 } else { 0 };
        self.slow_sample_count >= MIN_SLOW_SAMPLE_COUNT
    }
}

/// Returns whether at least half of the fetching neighbours have twice the pieces of this device.
fn is_behind_neighbours(exchange: &Exchange) -> bool {
    let neighbours = || exchange.peers.iter().filter(|peer| peer.is_mesh() && peer.is_fetching());
    let leader_count =
        neighbours().filter(|peer| peer.pieces.len() > 2 * exchange.stored_pieces.len() + TOLERANCE_PIECES).count();
    leader_count > 0 && 2 * leader_count >= neighbours().count()
}
