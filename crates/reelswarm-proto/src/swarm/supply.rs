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

#[derive(Default)]
pub struct Supply {
    /// Whether it takes a piece from a more distant peer although a neighbour has it.
    pub is_insufficient: bool,
    /// Whether few neighbours have the backlog. It then imports their pieces, which has no use where all are short of supply.
    pub has_slow_holder: bool,
    /// Whether it accepts all stripes from other zones, and asks its coordinator for suppliers there.
    pub needs_suppliers: bool,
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
        self.supply.add_sample(is_idle, now);
        self.supply.has_slow_holder = self.supply.is_insufficient && (has_few_holders || self.supply.has_slow_holder);
        self.supply.needs_suppliers = self.supply.is_insufficient || lacks_sender;
        if self.supply.is_insufficient && !was_insufficient {
            self.peers.iter_mut().for_each(Peer::request_offers);
        }
    }
}
