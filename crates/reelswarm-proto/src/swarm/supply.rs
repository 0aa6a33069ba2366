//! Notices when a fetcher's zone cannot supply it, so that a wrong zone costs only time until it is left.

use std::time::Duration;

use super::exchange::Exchange;
use super::peer::Peer;
use super::piece_set::Stripes;

/// A fetcher is undersupplied if its window is not full for this long, although a neighbour in its zone has this much
/// that it lacks.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(3);
const MIN_BACKLOG_SECONDS: f64 = 2.0;
const MIN_BACKLOG_PIECES: f64 = 32.0;
/// The remedy removes the evidence, so the state lasts for this time, which doubles at each repetition.
const FIRST_UNDERSUPPLY_DURATION: Duration = Duration::from_secs(5);
/// A fast fetcher below this fraction of its rate is undersupplied too, if it depends on so few equals that one congested
/// path to them decides its rate. Each such fetcher may import one more copy into its site.
const OUTPACED_RATE_FRACTION: f64 = 0.8;
const MAX_OUTPACED_EQUAL_COUNT: usize = 3;

#[derive(Default)]
pub struct Supply {
    /// Whether it takes a piece from a more distant peer although a neighbour has it.
    pub is_insufficient: bool,
    /// Whether few neighbours have the backlog. It then imports their pieces, which has no use where all are short of supply.
    pub has_slow_holder: bool,
    /// Whether it accepts all stripes from other zones, and asks its coordinator for suppliers there.
    pub needs_suppliers: bool,
    /// Whether it accepts all stripes from the importers of other sites.
    pub imports_backlog: bool,
    idle_start_time: Option<Duration>,
    duration: Duration,
    end_time: Duration,
}

impl Supply {
    fn add_sample(&mut self, is_idle: bool, now: Duration) {
        if !is_idle || now < self.end_time {
            self.idle_start_time = None;
        } else if now >= *self.idle_start_time.get_or_insert(now) + MIN_IDLE_DURATION {
            self.duration = self.duration.saturating_mul(2).max(FIRST_UNDERSUPPLY_DURATION);
            self.end_time = now + self.duration;
        }
        self.is_insufficient = now < self.end_time;
    }
}

impl Exchange {
    /// Returns whether this device is one of a few fast ones, and the path from another of them is much slower than its
    /// own link. Slower neighbours cannot make up for that, however many there are.
    fn is_outpaced(&self) -> bool {
        let neighbours = || self.peers.iter().filter(|peer| peer.is_open && peer.is_mesh() && !peer.is_relay);
        let equals = || neighbours().filter(|peer| peer.rate_order.is_ge());
        let rate = self.pace.rate() * self.layout.piece_bytes() as f64;
        rate < OUTPACED_RATE_FRACTION * self.profile.proven_rate.to_rate()
            && equals().any(|peer| peer.has_backlog)
            && equals().count() <= MAX_OUTPACED_EQUAL_COUNT
            && 2 * equals().count() < neighbours().count()
            && !self.is_holding_back()
    }

    pub fn update_supply(&mut self, now: Duration) {
        let min_backlog_count = MIN_BACKLOG_PIECES.max(MIN_BACKLOG_SECONDS * self.pace.rate()) as u32;
        self.peers.update_peers(Peer::is_mesh, |peer| {
            peer.has_backlog = (peer.has_backlog && self.supply.is_insufficient)
                || peer.pieces.count_difference(&self.stored_pieces, Stripes::ALL) > min_backlog_count;
        });
        let neighbours = || self.peers.iter().filter(|peer| peer.is_open && peer.is_in_zone());
        let is_idle =
            !self.pace.is_window_full() && !self.is_holding_back() && neighbours().any(|peer| peer.has_backlog);
        // The members of a Wi-Fi cell may be all that is left of a zone.
        let lacks_sender = self.profile.spares_uplink
            && !self.latencies.has_near_partner
            && neighbours().all(|peer| peer.is_relay || peer.has_costly_uplink());
        let has_few_holders = 3 * neighbours().filter(|peer| peer.has_backlog).count() <= neighbours().count();
        let was_insufficient = self.supply.is_insufficient;
        let is_outpaced = self.is_outpaced();
        self.supply.add_sample(is_idle || is_outpaced, now);
        self.supply.imports_backlog = self.supply.is_insufficient && (is_outpaced || self.supply.imports_backlog);
        self.supply.has_slow_holder =
            self.supply.is_insufficient && (has_few_holders || is_outpaced || self.supply.has_slow_holder);
        self.supply.needs_suppliers =
            self.supply.is_insufficient || lacks_sender || (self.is_remote && self.has_slow_uplink);
        if self.supply.is_insufficient && !was_insufficient {
            self.peers.iter_mut().for_each(Peer::request_offers);
        }
    }
}
