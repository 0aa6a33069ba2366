//! The sending half of an exchange: which peer gets the next offer.
//!
//! An unanswered offer or an unwritten piece takes one slot of the uplink's window. A piece is itself the next offer
//! for as long as its receiver lacks other pieces, so a piece usually costs one message: its claim.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;

use super::exchange::{Exchange, MAX_OFFER_COUNT, ProtocolViolation};
use super::link_scheduler::Direction;
use super::message::{Answer, PieceHeader, SwarmMessage};
use super::peer::{Peer, PieceInFlight, SentOffer, remove_piece};
use super::peer_table::PeerTotals;
use super::piece_set::PieceSet;
use super::source_queue::confirms_pieces;
use super::window::Route;
use super::{Context, SwarmAction};

/// After a decline, a peer gets no offer for this fraction of its latency, and for at least the minimum.
const DECLINE_BACKOFF: f64 = 0.7;
const MIN_BACKOFF_SECONDS: f64 = 0.005;
/// After a piece, its slot moves with this probability if another peer has `ROTATION_FACTOR` times the need.
/// A slot that moves is usually declined a few times, which idles the links.
const ROTATION_PROBABILITY: f64 = 0.1;
const ROTATION_FACTOR: f64 = 5.0;
/// Favours the peers that can pass a piece on.
const SLOW_UPLINK_NEED: f64 = 0.5;
/// A relay or an importer of one stripe lacks an eighth of the pieces, and several others wait for each of them.
const STRIPE_NEED: f64 = 16.0;
/// More uploads on a slow uplink would delay the claims that drive the download.
const SLOW_WINDOW_PIECES: f64 = 2.0;
const SLOW_WINDOW_SECONDS: f64 = 0.08;
/// Slots of other sites take at most this part of the mesh window.
const EXPORT_SHARE: f64 = 0.2;
/// Other zones can always have this part of the mesh window, and their further slots take nothing from the neighbours
/// inside the zone. Across a congested link they are slow, and would otherwise fill the window.
const CROSS_ZONE_SHARE: f64 = 0.2;
/// The queue of the uplink is that of one file if it has more than this part of the rate.
const OWN_QUEUE_FRACTION: f64 = 0.75;

/// The free slots by route, and at `CROSS_ZONE_INDEX` those for other zones: for preferred peers, and then for deferred
/// ones. Those get what the preferred ones leave.
type FreeCounts = [[usize; 3]; 2];
const CROSS_ZONE_INDEX: usize = 2;

#[derive(Clone, Copy)]
enum Suggestion {
    None,
    /// If it is declined, it goes to another peer.
    FirstCopy(u32),
    Duplicate(u32),
}

impl Exchange {
    pub fn recompute_useful_pieces(&mut self, peer_index: usize) {
        let peer = &mut self.peers[peer_index];
        peer.next_offer_time = Duration::ZERO;
        let words = self.stored_pieces.subtract(&peer.pieces, peer.interest.stripes);
        peer.useful_pieces = match &peer.requested_pieces {
            None => PieceSet::from_words(words),
            Some(pieces) => PieceSet::from_words(words.zip(pieces.words()).map(|(word, requested)| word & requested)),
        };
    }

    pub fn handle_answer(
        &mut self,
        peer_index: usize,
        answer: Answer,
        context: &mut Context<'_>,
    ) -> Result<(), ProtocolViolation> {
        let flow_key = self.get_flow_key(Direction::Up, &self.peers[peer_index]);
        let (peer, now) = (&mut self.peers[peer_index], context.now);
        let offer = peer.sent_offers.pop_front().ok_or(ProtocolViolation)?;
        let (link, route) = (context.links.get_link(peer.id), peer.get_route(self.is_source));
        let latency_seconds = link.record_answer((now - offer.time).as_secs_f64());
        context.uplink.record_latency(self.swarm_id, route, latency_seconds, link.round_trip_seconds(), now);
        self.router.restore_suggestion(offer.suggested_index, &peer.pieces);
        match answer {
            Answer::Claim(index) if !self.stored_pieces.contains(index) => {
                if !self.is_relay() && !self.has_dropped_pieces {
                    return Err(ProtocolViolation);
                }
                context.send(self.peers[peer_index].id, SwarmMessage::Withdraw(self.swarm_id, index));
                return Ok(());
            }
            Answer::Claim(index) => {
                self.send_piece(peer_index, index, offer.suggested_index == Some(index), context);
                return Ok(());
            }
            Answer::NothingNeeded => {
                peer.needs_relay = false;
                peer.useful_pieces.clear();
                let new_indexes = self.stored_order[offer.announced_count..].iter().copied();
                new_indexes
                    .filter(|index| self.stored_pieces.contains(*index))
                    .for_each(|index| peer.add_useful_piece(index));
            }
            Answer::Busy => {}
        }
        context.budgets.charge_bytes(flow_key, -context.uplink.get_payload_bytes(self.swarm_id), now);
        peer.next_offer_time =
            now + Duration::from_secs_f64((DECLINE_BACKOFF * link.answer_latency_seconds()).max(MIN_BACKOFF_SECONDS));
        Ok(())
    }

    /// Stops serving a relayed piece. It is not claimed again.
    pub fn withdraw_piece(&mut self, index: u32, context: &mut Context<'_>) {
        self.stored_pieces.remove(index);
        self.peers.update_peers(
            |peer| peer.useful_pieces.contains(index),
            |peer| {
                peer.useful_pieces.remove(index);
                context.send(peer.id, SwarmMessage::Withdraw(self.swarm_id, index));
            },
        );
    }

    /// Forgets a piece that a reader had in memory. Unlike a relay, it tells every peer, since a later request of either
    /// side may need the piece.
    pub fn drop_piece(&mut self, index: u32, context: &mut Context<'_>) {
        self.has_dropped_pieces = true;
        self.stored_pieces.remove(index);
        for peer in self.peers.iter_mut() {
            peer.useful_pieces.remove(index);
            if peer.has_announcement() {
                context.send(peer.id, SwarmMessage::Withdraw(self.swarm_id, index));
            }
        }
    }

    pub fn handle_piece_sent(&mut self, peer_id: DeviceId, index: u32) {
        if let Some(peer_index) = self.find_peer(peer_id) {
            remove_piece(&mut self.peers[peer_index].uploads, index);
        }
    }

    /// Call it at each tick.
    pub fn update_source_queue(&mut self, context: &Context<'_>) {
        let has_queue = context.uplink.is_saturated(self.layout.piece_bytes() as f64, context.now);
        let is_own_queue = context.uplink.get_file_rate(self.swarm_id, context.now)
            > OWN_QUEUE_FRACTION * context.uplink.rate().get_rate(context.now);
        self.source_queue.handle_tick(has_queue && is_own_queue, context.now);
        if self.is_source && self.peers.iter().any(Peer::is_playing) {
            let window_size = self.compute_upload_window_size(Route::Import, context);
            let limit = self.flight_limit.get_or_insert_default();
            limit.handle_tick(&self.source_queue, has_queue, window_size, context.now);
        } else {
            self.flight_limit = None;
        }
    }

    pub fn make_offers(&mut self, context: &mut Context<'_>) {
        match &mut self.sent_pieces {
            Some(sent_pieces) => sent_pieces.remove_expired_pieces(context.now),
            None => self.make_offers_to_players(context),
        }
        let has_receiver = !self.peers.find_ready_receivers(context.now).is_empty();
        let mut free_counts = if has_receiver { self.count_free_slots(context) } else { FreeCounts::default() };
        while free_counts[0] != [0; 3]
            && let Some((peer_index, suggestion)) = self.select_receiver(free_counts, context)
        {
            let peer = &self.peers[peer_index];
            let route_index = peer.get_route(self.is_source) as usize;
            for counts in &mut free_counts[usize::from(peer.is_deferred)..] {
                counts[route_index] = counts[route_index].saturating_sub(1);
                counts[CROSS_ZONE_INDEX] = counts[CROSS_ZONE_INDEX].saturating_sub(usize::from(peer.is_mesh()));
            }
            self.make_offer(peer_index, suggestion, context);
        }
        let [_, slot_counts] = self.peers.compute_totals(context.now).slot_counts;
        context.uplink.set_load(self.swarm_id, slot_counts, context.now);
    }

    /// A player needs each piece soon, so its first slot is outside the window.
    fn make_offers_to_players(&mut self, context: &mut Context<'_>) {
        for peer_index in self.peers.compute_totals(context.now).waiting_players {
            let peer = &self.peers[peer_index];
            if context.now >= peer.next_offer_time
                && !self.is_upload_paused(context)
                && self.can_take_offer(peer, [[1; 3]; 2], context)
            {
                self.make_offer(peer_index, Suggestion::None, context);
            }
        }
    }

    fn make_offer(&mut self, peer_index: usize, suggestion: Suggestion, context: &mut Context<'_>) {
        let (index, first_copy_index) = match suggestion {
            Suggestion::None => (None, None),
            Suggestion::FirstCopy(index) => (Some(index), Some(index)),
            Suggestion::Duplicate(index) => (Some(index), None),
        };
        if let Some((sent_pieces, index)) = self.sent_pieces.as_mut().zip(index) {
            sent_pieces.record_suggestion(index, first_copy_index.is_none(), context.now);
        }
        self.record_offer(peer_index, first_copy_index, context);
        self.peers[peer_index].pending_update.offers.push(index);
    }

    /// Returns a reader of `peer_indexes` and a piece that it lacks, although that has had the time to reach it.
    fn find_overdue_piece(&self, peer_indexes: &[usize], context: &Context<'_>) -> Option<(usize, u32)> {
        let count_readers = || self.peers.iter().filter(|peer| peer.is_reader()).count();
        let sent_pieces = self.sent_pieces.as_ref().filter(|pieces| {
            pieces.permits_duplicate(context.uplink.get_file_demand(self.swarm_id).demand.crowd_exponent, count_readers)
        })?;
        let find_piece = |peer_index: &usize| {
            let peer = &self.peers[*peer_index];
            let (position, index) = peer.lacking_indexes.iter().enumerate().find(|(_, index)| {
                peer.useful_pieces.contains(**index)
                    && !self.router.is_unsent(**index)
                    && !sent_pieces.is_propagating(**index)
            })?;
            Some((position, peer.count_upload_slots(), *peer_index, *index))
        };
        peer_indexes.iter().filter_map(find_piece).min().map(|(_, _, peer_index, index)| (peer_index, index))
    }

    /// Returns the index of a peer, and the piece to suggest to it.
    fn select_receiver(&mut self, free_counts: FreeCounts, context: &mut Context<'_>) -> Option<(usize, Suggestion)> {
        let receivers = self.peers.find_ready_receivers(context.now);
        let mut peer_indexes =
            Vec::from_iter(receivers.filter(|index| self.can_take_offer(&self.peers[*index], free_counts, context)));
        if let Some((peer_index, index)) = self.find_overdue_piece(&peer_indexes, context) {
            self.peers[peer_index].lacking_indexes.retain(|other| *other != index);
            return Some((peer_index, Suggestion::Duplicate(index)));
        }
        if let Some((peer_index, index)) = self.router.suggest_unsent_piece(&self.peers, &peer_indexes, context) {
            return Some((peer_index, Suggestion::FirstCopy(index)));
        }
        // An importer would claim pieces that are still queued here for another site. A reader gets few first copies.
        if self.source_queue.is_filled_by_first_copies(context.now) {
            peer_indexes.retain(|index| self.peers[*index].is_reader());
        }
        // Every peer gets one slot before any gets two, those of this site first.
        // Positive numbers are ordered like their bits.
        let rank_peer = |peer: &Peer| {
            (
                !peer.is_deferred,
                (peer.count_upload_slots() == 0).then_some(peer.is_same_site),
                compute_need(peer).to_bits(),
            )
        };
        let peer_index = *peer_indexes.iter().max_by_key(|index| rank_peer(&self.peers[**index]))?;
        if !self.peers[peer_index].is_same_site
            && let Some((peer_index, index)) =
                self.router.suggest_unexported_piece(&mut self.peers, &peer_indexes, context)
        {
            return Some((peer_index, Suggestion::FirstCopy(index)));
        }
        let is_reserved = self.router.is_site_link_reserved(context.now);
        let peer_indexes = peer_indexes.into_iter().filter(|index| self.peers[*index].is_same_site || !is_reserved);
        Some((peer_indexes.max_by_key(|index| rank_peer(&self.peers[*index]))?, Suggestion::None))
    }

    /// `peer` must have an unoffered piece.
    fn can_take_offer(&self, peer: &Peer, free_counts: FreeCounts, context: &mut Context<'_>) -> bool {
        let route = peer.get_route(self.is_source);
        let window_index = if peer.is_in_other_zone { CROSS_ZONE_INDEX } else { route as usize };
        free_counts[usize::from(peer.is_deferred)][window_index] > 0
            && peer.sent_offers.len() < MAX_OFFER_COUNT
            && (peer.count_upload_slots() == 0
                || peer.count_upload_slots()
                    < context.links.get_link(peer.id).count_credited_pieces(
                        peer.piece_bytes,
                        context.uplink.get_window(route),
                        context.now,
                    ))
            && context.budgets.request_tokens(self.get_flow_key(Direction::Up, peer), context.now)
    }

    pub fn compute_upload_window_size(&mut self, route: Route, context: &Context<'_>) -> usize {
        // A neighbour with a slow uplink takes more than it gives, so the others' uplinks must never be idle.
        let slow_peer_count = self.peers.compute_totals(context.now).slow_uplink_counts[route as usize];
        let size = context.uplink.compute_window_size(self.swarm_id, route, context.now) + slow_peer_count / 2;
        if !self.has_slow_uplink || !self.is_fetching() {
            return size;
        }
        let pieces_per_second =
            context.uplink.rate().get_rate(context.now) / context.uplink.get_payload_bytes(self.swarm_id);
        size.min(SLOW_WINDOW_PIECES.max(SLOW_WINDOW_SECONDS * pieces_per_second) as usize)
    }

    fn is_upload_paused(&self, context: &Context<'_>) -> bool {
        self.is_yielding
            || self.delta_mode.is_loading(context.now)
            || context.uplink.is_paused(self.swarm_id, context.now)
    }

    fn count_free_slots(&mut self, context: &Context<'_>) -> FreeCounts {
        let now = context.now;
        if self.is_upload_paused(context) {
            return FreeCounts::default();
        }
        let PeerTotals { slot_counts, cross_zone_slot_counts, cross_zone_receivers, .. } =
            *self.peers.compute_totals(now);
        let [export_size, mesh_size] =
            [Route::Import, Route::Mesh].map(|route| self.compute_upload_window_size(route, context));
        let flight_count = self.flight_limit.as_ref().map_or(0, |limit| limit.count_slots(&self.source_queue, now));
        let cross_zone_size = CROSS_ZONE_SHARE * mesh_size as f64;
        let [mut preferred_counts, mut deferred_counts] = [0, 1].map(|index| {
            let [export_count, mesh_count] = slot_counts[index];
            let used_count = mesh_count + export_count.min((EXPORT_SHARE * mesh_size as f64) as usize);
            let excess_count = cross_zone_slot_counts[index].saturating_sub(cross_zone_size as usize);
            [
                export_size.saturating_sub(export_count + flight_count),
                mesh_size.saturating_sub(used_count.saturating_sub(excess_count)),
                mesh_size.saturating_sub(used_count),
            ]
        });
        if !cross_zone_receivers.is_empty() {
            let reserved_count = (cross_zone_size.ceil() as usize).saturating_sub(cross_zone_slot_counts[0]);
            preferred_counts[CROSS_ZONE_INDEX] = preferred_counts[CROSS_ZONE_INDEX].max(reserved_count);
        }
        if slot_counts[0][Route::Mesh as usize] > 0 {
            let [export_count, _, mesh_count] = &mut deferred_counts;
            *export_count = (*export_count).min(*mesh_count);
        }
        [preferred_counts, deferred_counts]
    }

    fn record_offer(&mut self, peer_index: usize, suggested_index: Option<u32>, context: &mut Context<'_>) {
        self.update_upload_timeout(peer_index, context);
        let flow_key = self.get_flow_key(Direction::Up, &self.peers[peer_index]);
        context.budgets.charge_bytes(flow_key, context.uplink.get_payload_bytes(self.swarm_id), context.now);
        let offer = SentOffer { time: context.now, announced_count: self.stored_order.len(), suggested_index };
        self.peers[peer_index].sent_offers.push_back(offer);
    }

    fn update_upload_timeout(&mut self, peer_index: usize, context: &mut Context<'_>) {
        let peer = &mut self.peers[peer_index];
        let link = context.links.get_link(peer.id);
        peer.upload_timeout =
            context.uplink.get_window(peer.get_route(self.is_source)).compute_timeout(link.round_trip_seconds());
    }

    /// Returns whether the slot of the piece that `peer` has claimed should move to the peer with the highest need.
    fn should_move_slot(&self, peer: &Peer, context: &mut Context<'_>) -> bool {
        let route = peer.get_route(self.is_source);
        let has_higher_need = |other: &Peer| {
            other.get_route(self.is_source) == route
                && other.is_deferred <= peer.is_deferred
                && compute_need(other) > ROTATION_FACTOR * compute_need(peer)
        };
        // The offer in a piece's header cannot suggest a piece.
        (route == Route::Import && self.router.is_suggesting(context.now))
            || (context.rng.random_bool(ROTATION_PROBABILITY) && self.peers.iter().any(has_higher_need))
    }

    fn send_piece(&mut self, peer_index: usize, index: u32, is_first_copy: bool, context: &mut Context<'_>) {
        let now = context.now;
        // A decline can overtake the announcement in a piece's header, and then covers too much.
        if !self.peers[peer_index].useful_pieces.contains(index) {
            self.recompute_useful_pieces(peer_index);
        }
        let peer = &mut self.peers[peer_index];
        peer.record_unconfirmed_upload(now);
        // A release that sends no profile confirms no piece either.
        if self.is_source && peer.profile.is_some() && confirms_pieces(peer.interest.demand) {
            self.source_queue.record_upload(peer.id, is_first_copy, now);
        }
        peer.useful_pieces.remove(index);
        peer.needs_relay |= !self.router.is_first_copy(index);
        self.router.record_peer_piece(index, peer.is_same_site);
        context.links.get_link(peer.id).record_delivery(peer.piece_bytes, now);
        context.uplink.record_piece(self.swarm_id, peer.get_route(self.is_source), now);

        let (peer, payload_bytes) = (&self.peers[peer_index], context.uplink.get_payload_bytes(self.swarm_id));
        context.budgets.record_piece(self.get_flow_key(Direction::Up, peer), payload_bytes, now);
        let is_offer = !self.should_move_slot(peer, context) && peer.count_unoffered_pieces() > 0 && {
            let free_counts = self.count_free_slots(context);
            self.can_take_offer(&self.peers[peer_index], free_counts, context)
        };
        if is_offer {
            self.record_offer(peer_index, None, context);
        } else {
            self.update_upload_timeout(peer_index, context);
            self.peers[peer_index].uploads.push_back(PieceInFlight { index, time: now });
        }
        let peer = &mut self.peers[peer_index];
        let new_pieces = peer.take_announcement(&self.stored_order, &self.stored_pieces);
        let header = PieceHeader { swarm_id: self.swarm_id, index, is_offer, send_time: now.into(), new_pieces };
        context.actions.push_back(SwarmAction::SendPiece { peer: peer.id, file_id: self.file_id, header });
    }
}

/// A peer that falls behind gets more slots, so a shortage is spread over the site.
fn compute_need(peer: &Peer) -> f64 {
    let factor = match peer.interest.stripes.0.count_ones() {
        stripe_count @ 1..8 => STRIPE_NEED / f64::from(stripe_count),
        _ if peer.is_in_other_zone => STRIPE_NEED / 8.0,
        _ if peer.interest.has_slow_uplink => SLOW_UPLINK_NEED,
        _ => 1.0,
    };
    factor * peer.count_unoffered_pieces() as f64 / (1.0 + peer.count_upload_slots() as f64).powi(2)
}
