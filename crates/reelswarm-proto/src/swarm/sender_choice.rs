//! A receiver's preferences among the senders of a piece: the nearest first, by site, by zone and by measured latency.
//!
//! Latency needs no topology. It moves traffic off a congested link that no zone describes, and off a shared medium.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::exchange::Exchange;
use super::path_graph::find_quantile;
use super::peer::{PROBE_PIECE_COUNT, Peer};
use super::piece_set::STRIPE_COUNT;

/// The weight of one piece in the latency of a sender.
const LATENCY_GAIN: f64 = 0.25;
/// Without a piece, a latency loses its influence with this time constant, so that an avoided sender is tried again.
const LATENCY_SECONDS: f64 = 4.0;
/// One path is much quicker than another by this factor. The paths of a flat network differ by less.
const QUICK_FACTOR: f64 = 2.5;
/// The usual latency is this quantile of the neighbours that have sent a piece within `MAX_LATENCY_AGE`.
const USUAL_QUANTILE: f32 = 0.4;
const MAX_LATENCY_AGE: Duration = Duration::from_secs(3);
/// A sender is prompt if it has delivered within `MAX_PROMPT_AGE`, and owes at most this much of the download.
const MAX_PROMPT_BACKLOG_SECONDS: f64 = 0.5;
const MIN_PROMPT_BACKLOG_PIECES: f64 = 4.0;
const MAX_PROMPT_AGE: Duration = Duration::from_secs(1);
/// The importers of a zone together have this many mesh windows of claims across its link. More only lose packets there.
const ZONE_WINDOW_COUNT: usize = 2;

/// The mean time from a claim to its piece, for one sender.
#[derive(Clone, Copy)]
pub struct SenderLatency {
    seconds: f64,
    piece_time: Duration,
}

impl SenderLatency {
    pub fn add_sample(previous: Option<Self>, seconds: f64, now: Duration) -> Self {
        let seconds = previous.map_or(seconds, |mean| mean.seconds + LATENCY_GAIN * (seconds - mean.seconds));
        Self { seconds, piece_time: now }
    }

    /// Returns the latency, which falls with its age.
    fn estimate_seconds(self, now: Duration) -> f64 {
        self.seconds * (-now.saturating_sub(self.piece_time).as_secs_f64() / LATENCY_SECONDS).exp()
    }
}

#[derive(Default)]
pub struct ZoneLatencies {
    usual_seconds: Option<f64>,
    /// Whether a neighbour that spares its uplink is much quicker than usual. The two then share a switch, not a medium.
    pub has_near_partner: bool,
}

impl ZoneLatencies {
    fn is_near(&self, peer: &Peer) -> bool {
        peer.latency.is_some_and(|latency| Some(QUICK_FACTOR * latency.seconds) < self.usual_seconds)
    }
}

impl Exchange {
    /// Call it at each tick.
    pub fn update_latencies(&mut self, now: Duration) {
        let neighbours = self.peers.iter().filter(|peer| peer.is_in_zone());
        let latencies = neighbours
            .filter(|peer| self.profile.spares_uplink || peer.rate_order.is_le())
            .filter_map(|peer| peer.latency.filter(|latency| now < latency.piece_time + MAX_LATENCY_AGE));
        let mut seconds = Vec::from_iter(latencies.map(|latency| latency.seconds as f32));
        self.latencies.usual_seconds = find_quantile(&mut seconds, USUAL_QUANTILE).map(f64::from);
        self.latencies.has_near_partner =
            self.peers.iter().any(|peer| peer.get_profile().spares_uplink && self.latencies.is_near(peer));
        for peer_index in 0..self.peers.len() {
            let peer = &self.peers[peer_index];
            let stripes = peer.sent_interest.stripes;
            let rate = self.pace.rate() * f64::from(stripes.0.count_ones()) / STRIPE_COUNT as f64;
            let max_count = MIN_PROMPT_BACKLOG_PIECES.max(MAX_PROMPT_BACKLOG_SECONDS * rate) as u32;
            let is_prompt = peer.is_mesh()
                && peer.latency.is_some_and(|latency| now < latency.piece_time + MAX_PROMPT_AGE)
                && peer.pieces.count_difference(&self.stored_pieces, stripes) <= max_count;
            if is_prompt != peer.is_prompt {
                self.peers[peer_index].is_prompt = is_prompt;
                if !is_prompt {
                    self.request_declined_offers(self.peers[peer_index].latency);
                }
            }
        }
    }

    /// Measures the path from a peer again, if this device is slow and the latency is not recent. It may be in the wrong zone
    /// with its real neighbours open already, and would otherwise never get another piece from them.
    pub fn renew_probe(&mut self, peer_id: DeviceId, now: Duration) {
        let is_unmeasured = |peer: &Peer| {
            peer.id == peer_id
                && (self.profile.is_behind || self.profile.is_starved)
                && peer.is_in_other_zone
                && peer.latency.is_none_or(|latency| now > latency.piece_time + MAX_LATENCY_AGE)
        };
        self.peers.update_peers(is_unmeasured, |peer| peer.probe_count = PROBE_PIECE_COUNT);
    }

    /// Asks again for the offers that may have been declined in favour of a neighbour with `latency`.
    pub fn request_declined_offers(&mut self, latency: Option<SenderLatency>) {
        let min_seconds = latency.map_or(f64::INFINITY, |latency| QUICK_FACTOR * latency.seconds);
        let is_avoided = |peer: &Peer| {
            peer.is_mesh()
                && (peer.get_profile().spares_uplink
                    || peer.latency.is_some_and(|latency| latency.seconds > min_seconds))
                && peer.pieces.count_difference(&self.stored_pieces, peer.sent_interest.stripes) > 0
        };
        self.peers.update_peers(is_avoided, Peer::request_offers);
    }

    /// Returns whether an offer of the mesh neighbour `sender` is declined, because enough claims are open.
    ///
    /// Claims across the zone's link have their own window, or they would displace those inside it.
    pub fn is_mesh_window_full(&self, sender: &Peer, window_size: usize) -> bool {
        let count_claims = |is_counted: &dyn Fn(&Peer) -> bool| -> usize {
            self.peers.iter().filter(|peer| peer.is_mesh() && is_counted(peer)).map(|peer| peer.claims.len()).sum()
        };
        if sender.is_in_other_zone {
            let stripe_count = self.zone_stripes.0.count_ones().max(1) as usize;
            let share = (window_size * ZONE_WINDOW_COUNT * stripe_count).div_ceil(STRIPE_COUNT).min(window_size);
            let size = if self.are_zone_stripes_behind || self.supply.needs_suppliers { window_size } else { share };
            count_claims(&|peer| peer.is_in_other_zone) >= size
        } else if sender.rate_order.is_gt() {
            // Whatever faster neighbours can spare relieves the slower ones, whose links may be one medium.
            count_claims(&|peer| peer.rate_order.is_gt()) >= window_size
        } else {
            count_claims(&|peer| !peer.is_in_other_zone || self.supply.needs_suppliers) >= window_size
        }
    }

    /// Returns the neighbours whose pieces are not claimed from `sender`.
    pub fn iterate_closer_peers<'a>(&'a self, sender: &'a Peer, now: Duration) -> impl Iterator<Item = &'a Peer> {
        // A piece that has entered the site or the zone is not imported again. A reader also spares a source in its own site.
        let is_import = !sender.is_same_site || (sender.is_source && self.is_selective());
        let is_optional = sender.is_mesh() && !sender.is_probed() && !self.supply.is_insufficient;
        let is_costly = is_optional && sender.get_profile().spares_uplink && !self.latencies.is_near(sender);
        let sender_seconds = sender.latency.filter(|_| is_optional).map_or(0.0, |mean| mean.estimate_seconds(now));
        self.peers.iter().filter(move |peer| {
            // A source is the only supply of the fast fetchers elsewhere, so slow ones leave it to them.
            let is_spare_holder =
                sender.is_source && peer.rate_order.is_gt() && peer.is_holder(self.layout.piece_count());
            let is_inside = is_optional && sender.is_in_other_zone && peer.is_in_zone();
            // A faster fetcher needs its uplink for its equals.
            let is_quicker = peer.is_prompt
                && peer.latency.is_some_and(|latency| QUICK_FACTOR * latency.seconds < sender_seconds)
                && !(peer.rate_order.is_gt() && peer.is_fetching() && sender.rate_order.is_eq());
            let is_substitute = peer.sent_interest.stripes.contains_stripes(sender.sent_interest.stripes);
            (is_import || is_spare_holder || is_inside || ((is_costly || is_quicker) && is_substitute))
                && !self.is_mesh_stalled
                && !(self.supply.has_slow_holder && peer.has_backlog)
                && peer.is_reliable_neighbour(now)
        })
    }

    /// Returns whether this device takes the oldest piece of `sender`, which no other neighbour will ask it for.
    pub fn prefers_common_pieces(&self, sender: &Peer) -> bool {
        self.profile.spares_uplink
            && sender.is_mesh()
            && !self.latencies.has_near_partner
            && !self.supply.is_insufficient
    }
}
