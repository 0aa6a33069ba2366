//! Judges by the outcome whether a fetcher keeps up with its peers, and so can import for them.
//!
//! It looks only at how many pieces arrive, so every cause counts alike: a slow link, a shared medium, a configured
//! limit, a slow disk or another transfer. `journal/roles-by-outcome.md` has the measurements.

use super::Context;
use super::exchange::Exchange;
use super::message::MAX_IMPORT_WEIGHT;
use super::meter::RateMeter;
use super::peer::Peer;
use super::profile::RateLevel;

/// Of a fetcher that should import only if no other can.
pub const MIN_IMPORT_WEIGHT: u8 = 5;
/// A fetcher keeps up with its site above this fraction of the leading peer's rate.
const MIN_RELATIVE_RATE: f64 = 0.75;
/// Added to both rates, in pieces per second, and to both counts, so that a fetcher is not judged by a few pieces.
const TOLERANCE_PIECES: u32 = 10;
/// The weight of one tick in `relative_rate`.
const RELATIVE_RATE_GAIN: f64 = 0.04;

pub struct ImportFitness {
    /// This device's download rate over that of its leading peer.
    relative_rate: f64,
    /// The number of pieces of this device and of the peer that has most, each with its rate of change.
    progress: [(u32, RateMeter); 2],
}

impl ImportFitness {
    pub fn new() -> Self {
        Self { relative_rate: 1.0, progress: Default::default() }
    }

    /// Returns a weight from `MIN_IMPORT_WEIGHT` to `MAX_IMPORT_WEIGHT`. Call it at each tick. With
    /// `ignores_faster_peers`, the coordinator compares the rates, and the weight ranks this device among its equals.
    pub fn measure_weight(&mut self, exchange: &Exchange, ignores_faster_peers: bool, context: &Context<'_>) -> u8 {
        let is_comparable = |peer: &&Peer| !peer.is_source && (!ignores_faster_peers || peer.rate_order.is_le());
        let fetchers = exchange.peers.iter().filter(is_comparable);
        let (now, own_count) = (context.now, exchange.stored_pieces.len());
        let leading_count = fetchers.clone().map(|peer| peer.pieces.len()).fold(own_count, u32::max);
        for ((previous_count, rate), count) in self.progress.iter_mut().zip([own_count, leading_count]) {
            rate.add_amount(count.saturating_sub(std::mem::replace(previous_count, count)).into(), now);
        }
        let [own_rate, leading_rate] = self.progress.map(|(_, rate)| rate.get_rate(now) + f64::from(TOLERANCE_PIECES));
        // A device that is merely starved by a slow neighbour has to import more, not less.
        let is_bottleneck = context.downlink.is_saturated(exchange.layout.piece_bytes() as f64, now)
            || exchange.is_storage_behind()
            || is_behind_neighbours(own_count, fetchers);
        let sample = if is_bottleneck { (own_rate / leading_rate).min(1.2) } else { 1.0 };
        self.relative_rate += RELATIVE_RATE_GAIN * (sample - self.relative_rate);
        match self.relative_rate {
            _ if ignores_faster_peers && is_fast_only_in_site(exchange, context) => MIN_IMPORT_WEIGHT,
            ratio if ratio < MIN_RELATIVE_RATE => {
                ((f64::from(MAX_IMPORT_WEIGHT) * ratio.powi(4)) as u8).max(MIN_IMPORT_WEIGHT)
            }
            _ => MAX_IMPORT_WEIGHT,
        }
    }
}

/// Returns whether the rate that sets this device above its neighbours is one that `wan_rate_limit` forbids for imports.
/// As the fastest of its site it would get every stripe, and have no equal to fall behind.
fn is_fast_only_in_site(exchange: &Exchange, context: &Context<'_>) -> bool {
    let wan_limit = context.directory.get_traffic_limits().wan;
    wan_limit.is_some_and(|limit| RateLevel::from_rate(limit.get() as f64).is_far_below(exchange.profile.proven_rate))
        && exchange.peers.iter().any(|peer| peer.is_mesh() && !peer.is_relay && peer.rate_order.is_lt())
        && !context.directory.is_same_site(exchange.file_id.device())
}

/// Returns whether at least half of the fetching neighbours have twice the pieces of this device.
fn is_behind_neighbours<'a>(own_count: u32, peers: impl Iterator<Item = &'a Peer> + Clone) -> bool {
    let neighbours = || peers.clone().filter(|peer| peer.is_mesh() && peer.is_fetching());
    let leader_count = neighbours().filter(|peer| peer.pieces.len() > 2 * own_count + TOLERANCE_PIECES).count();
    leader_count > 0 && 2 * leader_count >= neighbours().count()
}
