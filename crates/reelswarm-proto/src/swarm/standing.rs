//! An exchange's standing among its peers: its zone, its rate, and what follows from them for each peer.

use std::time::Duration;

use super::Context;
use super::exchange::Exchange;
use super::peer::Peer;
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::profile::{Profile, ZoneId};
use super::window::MAX_LAN_ROUND_TRIP_SECONDS;

const MAX_SITE_LAG_SECONDS: f64 = 0.5;
/// One very late piece must not disable the timeout, so a sample is at most this many times the mean.
const MAX_LATENCY_GROWTH: f64 = 3.0;
/// A device is remote if this many more of its faster neighbours are distant than near. A queue can hide a few near ones.
const MIN_DISTANT_MAJORITY: i32 = 5;

impl Exchange {
    pub fn set_zone(&mut self, zone: ZoneId, context: &mut Context<'_>) {
        if std::mem::replace(&mut self.profile.zone, zone) != zone {
            context.learned_link.zone = zone;
            // What was measured behind a congested switch says nothing about this device's uplink or its new paths.
            (self.has_slow_uplink, self.slow_fraction) = Default::default();
            (self.profile.is_behind, self.profile.spares_uplink, self.uplink_trial) = Default::default();
            self.pace.restart_judgement(context.now);
            for peer in self.peers.iter_mut() {
                peer.path.clear_samples();
                peer.probe_count = 0;
            }
        }
    }

    pub fn record_peer_profile(&mut self, peer_index: usize, profile: Profile) {
        let peer = &mut self.peers[peer_index];
        let Some(previous) = peer.profile.replace(profile) else { return };
        if previous.zone != profile.zone {
            peer.probe_count = 0;
        }
        // Offers that were declined because this neighbour has the pieces are needed now.
        if peer.is_mesh() && profile.spares_uplink && !previous.spares_uplink {
            self.peers.update_peers(|peer| !peer.is_in_zone() || peer.has_costly_uplink(), Peer::request_offers);
        }
    }

    /// Call it at each tick.
    pub fn update_standing(&mut self, context: &mut Context<'_>) {
        let (now, piece_bytes) = (context.now, context.downlink.get_payload_bytes(self.swarm_id));
        let download_rate = context.downlink.get_file_rate(self.swarm_id, now);
        let neighbours = self.peers.iter().filter(|peer| peer.is_mesh() && peer.is_fetching());
        let mut rates = Vec::from_iter(neighbours.map(|peer| peer.get_profile().possible_rate));
        rates.sort_unstable();
        if rates.get(rates.len() / 2).is_some_and(|median| self.profile.proven_rate.is_above(*median)) {
            self.capacity.start_trial(self.profile.proven_rate, now);
        }
        self.capacity.update_profile(&mut self.profile, piece_bytes, download_rate, now);
        if self.capacity.is_settled() && !self.is_relay() {
            context.learned_link.rate = self.profile.proven_rate;
        }
        let receivers = self.peers.iter().filter(|peer| peer.is_fetching());
        let top_rate = receivers.map(|peer| peer.get_profile().proven_rate).max().unwrap_or_default();
        for peer in self.peers.iter_mut() {
            let profile = peer.get_profile();
            let is_slower = profile.is_slower_than(self.profile.proven_rate);
            peer.rate_order = self.profile.is_slower_than(profile.proven_rate).cmp(&is_slower);
            // The slower peers have to be able to supply each other, which those with a slow uplink cannot.
            let is_supplied = !profile.is_starved && !peer.interest.has_slow_uplink;
            peer.is_deferred = is_slower && profile.is_slower_than(top_rate) && is_supplied;
        }
        let faster_neighbours = self.peers.iter().filter(|peer| peer.is_mesh() && peer.rate_order.is_gt());
        let round_trips = faster_neighbours.filter_map(|peer| {
            // Until a peer has answered an offer, its round trip includes the transfer of a piece.
            let link = context.links.get_link(peer.id);
            (link.answer_latency_seconds() > 0.0).then(|| link.round_trip_seconds())
        });
        let distance_votes = round_trips.map(|seconds| if seconds > MAX_LAN_ROUND_TRIP_SECONDS { 1 } else { -1 });
        self.is_remote = distance_votes.sum::<i32>() >= MIN_DISTANT_MAJORITY;
        // A relay is only as fast as it is fed, so its rate counts only where fetchers are slower too.
        if !self.peers.iter().any(|peer| peer.is_deferred && !peer.is_relay) {
            self.peers.iter_mut().for_each(|peer| peer.is_deferred = false);
        }
        self.prefer_indirect_peers(context);
        self.limit_exports((MAX_SITE_LAG_SECONDS * download_rate / piece_bytes) as u32);
        self.are_zone_stripes_behind = self.zone_stripes != Stripes::NONE
            && self.stored_pieces.count_pieces(self.zone_stripes) * (STRIPE_COUNT as u32)
                < self.stored_pieces.len() * self.zone_stripes.0.count_ones();
    }

    /// A site that is more than `max_lag_count` pieces behind another needs its uplinks for itself. Its importers then
    /// pass each first copy on once, and other pieces only with the slots that their neighbours leave.
    fn limit_exports(&mut self, max_lag_count: u32) {
        let has_site = self.is_fetching() && self.peers.iter().any(|peer| peer.is_mesh() && peer.is_fetching());
        let max_count = self.stored_pieces.len() + max_lag_count;
        let is_ahead = |peer: &&mut Peer| {
            has_site
                && !peer.is_same_site
                && peer.is_fetching()
                && peer.rate_order.is_le()
                && peer.pieces.len() > max_count
        };
        self.router.is_site_behind = false;
        for peer in self.peers.iter_mut().filter(is_ahead) {
            self.router.is_site_behind = true;
            peer.is_deferred |= !self.router.has_unexported_pieces();
        }
    }

    pub fn record_zone_latency(&mut self, latency: Duration) {
        self.zone_latency.add_sample(latency.as_secs_f64().min(MAX_LATENCY_GROWTH * self.zone_latency.value()));
    }
}
