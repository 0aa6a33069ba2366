//! The receiving half of an exchange: how each offer is answered, and when a claim is made again elsewhere.

use std::cell::LazyCell;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::Context;
use super::exchange::{Exchange, MAX_OFFER_COUNT};
use super::link_scheduler::Direction;
use super::message::{Answer, PieceHeader};
use super::peer::{Peer, PieceInFlight, remove_piece};
use super::peer_table::{PeerMask, PeerTotals};
use super::piece_picker::Candidates;
use super::piece_set::Stripes;
use super::sender_choice::SenderLatency;
use super::source_queue::confirms_pieces;
use super::window::{Route, compute_timeout};

/// One slow lane among many must not stop its peer. The claims of a frozen peer all become late.
const CLAIMS_PER_LATE_CLAIM: usize = 2;
/// A source in another site may have this many claims however many are late. So may a slower sender
/// while faster ones have offers.
const MIN_REMOTE_CLAIM_COUNT: usize = 2;
/// A peer in another site has nothing more to send once it has been silent for this time and this many round trips.
const MIN_IDLE_SECONDS: f64 = 0.3;
const IDLE_ROUND_TRIPS: f64 = 4.0;
/// A relay claims only pieces that at least this many neighbours in its zone lack.
const MIN_RELAY_RECEIVER_COUNT: usize = 3;
/// On a VPN, each offer takes a round trip to replace a declined one, so a window that fits the path is rarely full.
const REMOTE_WINDOW_FACTOR: usize = 2;
/// The end of a fetch is this part of its pieces.
const FINAL_PIECE_DIVISOR: u32 = 100;

impl Exchange {
    /// Returns whether the piece is needed. If so, the driver verifies it and reports the result.
    pub fn handle_piece(&mut self, peer_id: DeviceId, header: &PieceHeader, context: &mut Context<'_>) -> bool {
        let peer_index = self.find_peer(peer_id).filter(|peer_index| self.peers[*peer_index].is_open);
        let is_claimed = peer_index.is_some_and(|peer_index| self.apply_piece_header(peer_index, header, context));
        self.is_fetching()
            && !self.is_banned(peer_id)
            && (is_claimed || self.picker.storing_count() < self.max_buffered_count)
            && self.picker.record_arrival(header.index)
    }

    /// Returns whether the piece was claimed and is not late.
    fn apply_piece_header(&mut self, peer_index: usize, header: &PieceHeader, context: &mut Context<'_>) -> bool {
        let now = context.now;
        self.record_peer_pieces(peer_index, &header.new_pieces, now);
        let peer = &mut self.peers[peer_index];
        let timely_claim = remove_piece(&mut peer.claims, header.index);
        let is_timely = timely_claim.is_some();
        let Some(claim) = timely_claim.or_else(|| remove_piece(&mut peer.late_claims, header.index)) else {
            return false;
        };
        peer.delivered_claim_time = peer.delivered_claim_time.max(claim.time);
        if header.is_offer && peer.received_offers.len() < MAX_OFFER_COUNT {
            peer.received_offers.push_back(None);
        }
        self.is_mesh_stalled &= !peer.is_in_zone();
        peer.path.add_latency(now - claim.time);
        self.capacity.record_delivery(Direction::Down, claim.time, now);

        let (link, route) = (context.links.get_link(peer.id), peer.get_route(self.is_source));
        let (delay, latency_seconds) = (link.record_arrival(header.send_time, now), (now - claim.time).as_secs_f64());
        peer.piece_delay = Some(delay);
        peer.latency = Some(SenderLatency::add_sample(peer.latency, latency_seconds, now));
        // The sender learns its rate from these reports, and a source its queue. They would otherwise wait for the next message.
        if !self.capacity.has_sufficient_samples() || (peer.is_source && confirms_pieces(peer.sent_interest.demand)) {
            peer.pending_update.queueing_ms = Some(0);
        }
        link.record_round_trip(latency_seconds);
        context.downlink.record_piece(self.swarm_id, route, now);
        context.downlink.record_latency(self.swarm_id, route, latency_seconds, link.round_trip_seconds(), now);
        if peer.is_in_other_zone {
            self.record_zone_latency(now - claim.time);
        }
        let (peer, payload_bytes) = (&self.peers[peer_index], context.downlink.get_payload_bytes(self.swarm_id));
        context.record_piece_delay(Direction::Down, self.swarm_id, peer, delay);
        context.budgets.record_piece(self.get_flow_key(Direction::Down, peer), payload_bytes, now);
        is_timely
    }

    pub fn handle_invalid_piece(&mut self, peer_id: DeviceId, index: u32, context: &mut Context<'_>) {
        self.picker.record_invalid_piece(index);
        self.ban_peer(peer_id, context);
        self.release_claim(index);
    }

    /// Leaves an offer unanswered while the disk is behind, many claims of its sender are late, or the import window is full.
    /// Imports come first, since the whole site waits for them.
    pub fn answer_offers(&mut self, context: &mut Context<'_>) {
        let PeerTotals { mut claim_counts, senders, .. } = *self.peers.compute_totals(context.now);
        if !self.is_yielding && !self.delta_mode.is_loading(context.now) && !senders.is_empty() {
            let is_paused = context.downlink.is_paused(self.swarm_id, context.now);
            let [import_size, mesh_size] = [Route::Import, Route::Mesh]
                .map(|route| context.downlink.compute_window_size(self.swarm_id, route, context.now));
            // Claims wait behind this device's uploads, so a smaller window would download less than it uploads.
            let mesh_size = mesh_size.max(self.compute_upload_window_size(Route::Mesh, context));
            let can_grow =
                self.is_remote && !context.downlink.is_saturated(self.layout.piece_bytes() as f64, context.now);
            let mesh_size = if can_grow { REMOTE_WINDOW_FACTOR * mesh_size } else { mesh_size };
            while claim_counts.iter().sum::<usize>() + self.picker.storing_count() < self.max_buffered_count
                && let Some(peer_index) = self.select_sender(
                    senders,
                    is_paused || claim_counts[Route::Import as usize] < import_size,
                    context,
                )
            {
                let peer = &self.peers[peer_index];
                let route = peer.get_route(self.is_source);
                let is_busy = is_paused || (peer.is_mesh() && self.is_mesh_window_full(peer, mesh_size));
                let answer = self.answer_offer(peer_index, is_busy, context);
                claim_counts[route as usize] += usize::from(matches!(answer, Answer::Claim(_)));
                self.peers[peer_index].pending_update.answers.push(answer);
            }
        }
        context.downlink.set_load(self.swarm_id, claim_counts, context.now);
    }

    /// Returns the peer whose offer is answered next. The first claim from each source is outside the window, so that
    /// one seeder cannot take the window from the others.
    fn select_sender(&self, senders: PeerMask, can_import: bool, context: &mut Context<'_>) -> Option<usize> {
        let mut can_answer = |peer: &Peer| {
            !peer.received_offers.is_empty()
                && is_delivering(peer)
                && (can_import || peer.is_mesh() || (peer.is_source && peer.claims.is_empty()))
                && context.budgets.request_tokens(self.get_flow_key(Direction::Down, peer), context.now)
        };
        let senders = senders.map(|index| (index, &self.peers[index])).filter(|(_, peer)| can_answer(peer));
        let rank_sender = |(_, peer): &(usize, &Peer)| {
            let is_slow = peer.rate_order.is_lt() && peer.claims.len() >= MIN_REMOTE_CLAIM_COUNT;
            (peer.is_mesh(), peer.is_in_zone(), is_slow, peer.claims.len(), peer.last_message_time)
        };
        senders.min_by_key(rank_sender).map(|(peer_index, _)| peer_index)
    }

    fn answer_offer(&mut self, peer_index: usize, is_busy: bool, context: &mut Context<'_>) -> Answer {
        let suggested_index = self.peers[peer_index].received_offers.pop_front().flatten();
        let (sender, now) = (&self.peers[peer_index], context.now);
        let closer_sets = || self.iterate_closer_peers(sender, now).map(|peer| &peer.pieces);
        // Rarity counts only among the peers that could get the piece from this device next.
        let is_competitor = |peer: &&Peer| {
            peer.is_mesh() == sender.is_mesh()
                && peer.interest.stripes != Stripes::NONE
                && !peer.has_costly_uplink()
                && !self.prefers_common_pieces(sender)
        };
        let candidates = Candidates {
            sender_pieces: &sender.pieces,
            stripes: sender.sent_interest.stripes,
            suggested_index,
            prefers_suggestion: sender.is_source && self.is_selective() && closer_sets().next().is_some(),
            // Readers that all claimed their read-ahead in order would have nothing to give each other.
            max_deadline: if self.is_partial() && sender.is_mesh() { now } else { Duration::MAX },
            excluded_sets: LazyCell::new(|| closer_sets().chain(self.get_foreign_pieces(sender)).collect()),
            rarity_sets: LazyCell::new(|| self.peers.iter().filter(is_competitor).map(|peer| &peer.pieces).collect()),
        };
        match self.picker.select_piece(&candidates, context.rng) {
            None => Answer::NothingNeeded,
            Some(index) if self.is_relay() && !self.is_worth_relaying(index) => Answer::NothingNeeded,
            Some(_) if is_busy => Answer::Busy,
            Some(index) => {
                if suggested_index == Some(index) {
                    self.router.record_first_copy(index);
                }

                let payload_bytes = context.downlink.get_payload_bytes(self.swarm_id);
                context.budgets.charge_bytes(self.get_flow_key(Direction::Down, sender), payload_bytes, now);
                self.picker.record_claim(index);
                let peer = &mut self.peers[peer_index];
                peer.probe_count = peer.probe_count.saturating_sub(1);
                peer.claims.push_back(PieceInFlight { index, time: now });
                Answer::Claim(index)
            }
        }
    }

    fn is_worth_relaying(&self, index: u32) -> bool {
        self.peers.iter().filter(|peer| peer.is_fetching() && peer.is_in_zone() && !peer.pieces.contains(index)).count()
            >= MIN_RELAY_RECEIVER_COUNT
    }

    pub fn handle_withdrawal(&mut self, peer_id: DeviceId, index: u32) {
        let Some(peer_index) = self.find_peer(peer_id) else { return };
        let peer = &mut self.peers[peer_index];
        peer.pieces.remove(index);
        remove_piece(&mut peer.late_claims, index);
        if remove_piece(&mut peer.claims, index).is_some() {
            self.release_claim(index);
        } else if !peer.is_relay && self.picker.is_claimable(index) {
            // An import may have been declined because this neighbour had the piece.
            self.request_piece_offers(index);
        }
    }

    pub fn expire_claims(&mut self, context: &mut Context<'_>) {
        let final_latency_seconds = self.update_final_latency(context);
        let mut late_indexes = Vec::new();
        for peer in self.peers.iter_mut().filter(|peer| !peer.claims.is_empty()) {
            let window = context.downlink.get_window(peer.get_route(self.is_source));
            // Inside a site, a long minimum latency indicates a slow peer, not a distant one.
            let round_trip_seconds = match (peer.is_same_site, peer.is_in_other_zone) {
                (true, false) => 0.0,
                (true, true) => self.zone_latency.value(),
                (false, _) => context.links.get_link(peer.id).round_trip_seconds(),
            };
            let mut timeout = window.compute_timeout(round_trip_seconds);
            if let Some(latency_seconds) = final_latency_seconds.filter(|_| !peer.is_same_site) {
                timeout = timeout.min(compute_timeout(latency_seconds, round_trip_seconds));
            }
            // The link is idle, so a piece that later ones have overtaken waits for a retransmission.
            let idle_seconds = MIN_IDLE_SECONDS + IDLE_ROUND_TRIPS * round_trip_seconds;
            if !peer.is_same_site
                && peer.received_offers.is_empty()
                && (context.now - peer.last_message_time).as_secs_f64() > idle_seconds
            {
                timeout = timeout.min(context.now - peer.delivered_claim_time);
            }
            while let Some(claim) = peer.claims.pop_front_if(|claim| context.now > claim.time + timeout) {
                late_indexes.push(claim.index);
                peer.late_claims.push_back(claim);
            }
        }
        late_indexes.into_iter().for_each(|index| self.release_claim(index));
    }

    /// Once the last pieces are all claimed, returns the latency of imports before them. Only the slowest paths deliver by
    /// then, so the present latency grows about as fast as the age of their claims, which would never become late.
    fn update_final_latency(&mut self, context: &Context<'_>) -> Option<f64> {
        if self.picker.missing_count() > self.layout.piece_count() / FINAL_PIECE_DIVISOR {
            self.steady_latency_seconds = Some(context.downlink.get_window(Route::Import).get_usual_latency_seconds());
            return None;
        }
        self.steady_latency_seconds.filter(|_| !self.picker.has_claimable_piece() && !self.is_partial())
    }

    /// Makes the piece claimable again, and asks the peers that have it for new offers.
    pub fn release_claim(&mut self, index: u32) {
        if self.picker.release_claim(index) {
            self.request_piece_offers(index);
        }
    }

    fn request_piece_offers(&mut self, index: u32) {
        let can_send = |peer: &Peer| peer.pieces.contains(index) && peer.sent_interest.stripes.contains_piece(index);
        self.peers.update_peers(can_send, Peer::request_offers);
    }
}

/// Returns whether the peer may get a further claim. Between sites, a lane can wait for a retransmission for many
/// seconds, and the piece may have no other source.
fn is_delivering(peer: &Peer) -> bool {
    peer.late_claims.len() * CLAIMS_PER_LATE_CLAIM <= peer.claims.len()
        || (peer.is_source && !peer.is_same_site && peer.claims.len() < MIN_REMOTE_CLAIM_COUNT)
}
