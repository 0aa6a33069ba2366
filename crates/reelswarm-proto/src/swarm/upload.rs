//! The sending half of an exchange: which peer gets the next offer.
//!
//! The window counts unanswered offers and unwritten pieces. A piece is itself the next offer for
//! as long as its receiver lacks other pieces, so a piece usually costs one message: its claim.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, PieceLayout};

use super::exchange::{Exchange, ProtocolViolation};
use super::message::{Answer, PieceHeader};
use super::peer::{Peer, PieceInFlight, SentOffer, remove_piece};
use super::piece_set::{PieceSet, Stripes};
use super::uplink::UplinkMonitor;
use super::window::{Load, Window};
use super::{Context, SwarmAction};

/// A peer with an older offer or upload does not count toward the window and gets no new offer,
/// so frozen peers cannot hold the window.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// A peer in another site gets no further offer while one is older, so that its backlog stays short.
const MAX_REMOTE_OFFER_AGE: Duration = Duration::from_millis(500);
/// After a decline, a peer gets no offer for this fraction of its latency.
const DECLINE_BACKOFF: f64 = 0.7;
/// A source's queue delays nobody, and any idle time of its uplink delays everybody.
const SOURCE_WINDOW_GAIN: f64 = 1.2;
/// The chance that one of a peer's several slots moves to the best-ranked peer after a piece.
const ROTATION_PROBABILITY: f64 = 0.02;
/// The chance for any slot, while a neighbour without one lacks `LAG_FACTOR` times as many pieces.
const LAG_ROTATION_PROBABILITY: f64 = 0.1;
const LAG_FACTOR: usize = 5;
/// These two favour the peers that can pass a piece on.
const SLOW_UPLINK_ROTATION_PROBABILITY: f64 = 0.3;
const SLOW_UPLINK_SLOT_COST: usize = 3;

pub struct Upload {
    pub window: Window,
    pub uplink: UplinkMonitor,
    last_answer_time: Duration,
}

impl Upload {
    pub fn new(layout: PieceLayout) -> Self {
        Self {
            window: Window::new(layout.piece_bytes()),
            uplink: UplinkMonitor::default(),
            last_answer_time: Duration::ZERO,
        }
    }

    fn compute_deadline(&self, now: Duration) -> Duration {
        now + UPLOAD_TIMEOUT + 2 * self.uplink.delay.0
    }
}

impl Peer {
    pub fn has_late_upload(&self, now: Duration) -> bool {
        self.sent_offers.front().is_some_and(|offer| now > offer.deadline)
            || self.uploads.front().is_some_and(|upload| now > upload.time + UPLOAD_TIMEOUT)
    }

    pub fn count_upload_slots(&self) -> usize {
        self.sent_offers.len() + self.uploads.len()
    }

    /// Returns how many more offers the peer could answer with a claim, as far as this device knows.
    fn count_unoffered_pieces(&self) -> usize {
        (self.useful_pieces.len() as usize).saturating_sub(self.sent_offers.len())
    }

    fn record_offer(&mut self, suggested_index: Option<u32>, stored_order: &[u32], deadline: Duration, now: Duration) {
        self.sent_offers.push_back(SentOffer {
            time: now,
            announced_count: stored_order.len(),
            suggested_index,
            deadline,
        });
    }

    fn delay_offers(&mut self, now: Duration) {
        self.next_offer_time = now + self.answer_latency.0.mul_f64(DECLINE_BACKOFF);
    }

    fn can_take_offer(&self, now: Duration) -> bool {
        let is_congested =
            !self.is_same_site && self.sent_offers.front().is_some_and(|offer| now > offer.time + MAX_REMOTE_OFFER_AGE);
        self.count_unoffered_pieces() > 0 && now >= self.next_offer_time && !is_congested && !self.has_late_upload(now)
    }
}

impl Exchange {
    /// When frozen peers have stopped all uploads, offers to every other peer at once, outside the window.
    /// Trying them one window at a time would cost a timeout for each further window of frozen peers.
    pub fn probe_peers(&mut self, now: Duration) {
        if now > self.upload.last_answer_time + UPLOAD_TIMEOUT
            && self.peers.iter().any(|peer| peer.has_late_upload(now))
        {
            for peer in self.peers.iter_mut().filter(|peer| peer.count_upload_slots() == 0 && peer.can_take_offer(now))
            {
                peer.record_offer(None, &self.stored_order, Duration::ZERO, now);
                peer.pending_update.offers.push(None);
            }
        }
    }

    pub fn monitor_uplink(&mut self, now: Duration) {
        let was_slow = self.upload.uplink.is_slow;
        if self.is_fetching() {
            self.upload.uplink.update(
                self.upload.window.get_rate(now),
                self.download.window.peak_rate,
                self.peers.iter().filter(|peer| peer.is_mesh()).count(),
                now,
            );
        }
        // The resulting updates carry the new state.
        let has_changed = self.upload.uplink.is_slow != was_slow;
        self.request_offers(|_| has_changed);
    }

    pub fn set_peer_interest(&mut self, peer_index: usize, interest: Stripes) {
        let peer = &mut self.peers[peer_index];
        peer.interest = interest;
        peer.next_offer_time = Duration::ZERO;
        peer.useful_pieces = PieceSet::from_words(self.stored_pieces.subtract(&peer.pieces, interest));
    }

    pub fn handle_answer(
        &mut self,
        peer_index: usize,
        answer: Answer,
        context: &mut Context<'_>,
    ) -> Result<(), ProtocolViolation> {
        let peer = &mut self.peers[peer_index];
        let offer = peer.sent_offers.pop_front().ok_or(ProtocolViolation)?;
        self.upload.last_answer_time = context.now;
        peer.answer_latency.add_sample(context.now - offer.time);

        self.upload.window.record_latency(peer.is_same_site, context.now - offer.time);
        self.relay.restore_suggestion(offer.suggested_index, &peer.pieces);
        match answer {
            Answer::Claim(index) if !self.stored_pieces.contains(index) => return Err(ProtocolViolation),
            Answer::Claim(index) => self.send_piece(peer_index, index, context),
            Answer::NothingNeeded => {
                peer.delay_offers(context.now);
                peer.needs_relay = false;
                peer.useful_pieces.clear();
                self.stored_order[offer.announced_count..].iter().for_each(|index| peer.add_useful_piece(*index));
            }
            Answer::Busy => peer.delay_offers(context.now),
        }
        Ok(())
    }

    pub fn handle_piece_sent(&mut self, peer_id: DeviceId, index: u32, now: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == peer_id) {
            remove_piece(&mut peer.uploads, index);
            self.upload.window.record_piece(!self.is_source && peer.is_mesh(), peer.is_same_site, now);
        }
    }

    pub fn make_offers(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        let (mut load, window_size) = self.measure_upload_window(now);
        while load.has_room(true, window_size) || load.has_room(false, window_size) {
            let is_eligible =
                |peer: &Peer| load.has_room(self.is_mesh_upload(peer), window_size) && peer.can_take_offer(now);
            let eligible_indexes: Vec<usize> =
                (0..self.peers.len()).filter(|index| is_eligible(&self.peers[*index])).collect();
            let (peer_index, suggested_index) = match self.select_suggestion(&eligible_indexes, context) {
                Some((peer_index, index)) => (peer_index, Some(index)),
                None => match eligible_indexes
                    .iter()
                    .filter(|index| self.peers[**index].is_same_site || !self.export.is_uplink_reserved(now))
                    .max_by_key(|index| rank_for_offer(&self.peers[**index]))
                {
                    Some(peer_index) => (*peer_index, None),
                    None => return,
                },
            };
            load.add(self.is_mesh_upload(&self.peers[peer_index]), 1);
            let peer = &mut self.peers[peer_index];
            peer.record_offer(suggested_index, &self.stored_order, self.upload.compute_deadline(now), now);
            peer.pending_update.offers.push(suggested_index);
        }
    }

    pub fn is_mesh_upload(&self, peer: &Peer) -> bool {
        !self.is_source && peer.is_mesh()
    }

    fn measure_upload_window(&self, now: Duration) -> (Load, Load) {
        let mut load = Load::default();
        for peer in self.peers.iter().filter(|peer| !peer.has_late_upload(now)) {
            load.add(self.is_mesh_upload(peer), peer.count_upload_slots());
        }

        let gain = if self.is_source { SOURCE_WINDOW_GAIN } else { 1.0 };
        (
            load,
            if self.is_fetching() && self.upload.uplink.is_throttled(now) {
                Load::ONE_EACH
            } else {
                self.upload.window.get_size(gain, now)
            },
        )
    }

    /// A slot that moves is usually declined a few times, which idles the links, so it moves only for a reason.
    fn compute_rotation_probability(&self, peer: &Peer) -> f64 {
        let min_lag = LAG_FACTOR * peer.count_unoffered_pieces().saturating_sub(1);
        let is_lagging = |other: &Peer| {
            other.is_mesh() && other.count_upload_slots() == 0 && other.count_unoffered_pieces() >= min_lag
        };
        if peer.has_slow_uplink {
            SLOW_UPLINK_ROTATION_PROBABILITY
        } else if self.peers.iter().any(is_lagging) {
            LAG_ROTATION_PROBABILITY
        } else if peer.count_upload_slots() > 0 {
            ROTATION_PROBABILITY
        } else {
            0.0
        }
    }

    fn send_piece(&mut self, peer_index: usize, index: u32, context: &mut Context<'_>) {
        let now = context.now;
        // A decline can overtake the announcement in a piece's header, and then covers too much.
        if !self.peers[peer_index].useful_pieces.contains(index) {
            self.set_peer_interest(peer_index, self.peers[peer_index].interest);
        }
        let (load, window_size) = self.measure_upload_window(now);
        let is_mesh = self.is_mesh_upload(&self.peers[peer_index]);
        let rotation_probability = self.compute_rotation_probability(&self.peers[peer_index]);
        if !is_mesh {
            self.relay.unsent_pieces.remove(index);
        }
        let peer = &mut self.peers[peer_index];
        peer.useful_pieces.remove(index);
        peer.needs_relay |= !self.download.first_copies.contains(index);
        // The offer in a piece's header cannot suggest a piece.
        let is_suggesting = self.is_source || self.relay.unsent_pieces.len() > 0 || self.export.is_uplink_reserved(now);
        let is_offer = (is_mesh || !is_suggesting)
            && load.has_room(is_mesh, window_size)
            && peer.count_unoffered_pieces() > 0
            && !context.rng.random_bool(rotation_probability);
        if is_offer {
            peer.record_offer(None, &self.stored_order, self.upload.compute_deadline(now), now);
        } else {
            peer.uploads.push_back(PieceInFlight { index, time: now });
        }
        let new_pieces = peer.take_announcement(&self.stored_order);
        let header = PieceHeader { swarm_id: self.swarm_id, index, is_offer, send_time: now.into(), new_pieces };
        context.actions.push_back(SwarmAction::SendPiece { peer: peer.id, file_id: self.file_id, header });
    }
}

/// Prefers the peer with the fewest slots, and among those the one that lacks the most pieces.
fn rank_for_offer(peer: &Peer) -> impl Ord + use<> {
    (
        std::cmp::Reverse(peer.count_upload_slots() * if peer.has_slow_uplink { SLOW_UPLINK_SLOT_COST } else { 1 }),
        peer.count_unoffered_pieces(),
    )
}
