//! The sending half of an exchange: which peer gets the next offer.
//!
//! The window counts unanswered offers and unwritten pieces. A piece is itself the next offer for
//! as long as its receiver lacks other pieces, so a piece usually costs one message: its claim.

use std::time::Duration;

use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, PieceLayout};

use super::exchange::{Exchange, ProtocolViolation};
use super::message::{Answer, PieceHeader};
use super::peer::{Peer, PieceInFlight, SentOffer, remove_piece};
use super::piece_set::{PieceSet, Stripes, iterate_indexes};
use super::window::{Load, Window};
use super::{Context, SwarmAction, tune};

/// A peer with an older offer or upload does not count toward the window and gets no new offer,
/// so frozen peers cannot hold the window.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Upload {
    pub window: Window,
    /// On a source, the stored pieces that no peer has or has been offered.
    pub unsent_pieces: PieceSet,
}

impl Upload {
    pub fn new(layout: PieceLayout) -> Self {
        Self { window: Window::new(layout.piece_bytes()), unsent_pieces: PieceSet::new(layout.piece_count()) }
    }
}

impl Peer {
    pub fn has_late_upload(&self, now: Duration) -> bool {
        self.sent_offers.front().is_some_and(|offer| now > offer.time + UPLOAD_TIMEOUT)
            || self.uploads.front().is_some_and(|upload| now > upload.time + UPLOAD_TIMEOUT)
    }

    fn count_upload_slots(&self) -> usize {
        self.sent_offers.len() + self.uploads.len()
    }

    /// Returns how many more offers the peer could answer with a claim, as far as this device knows.
    fn count_unoffered_pieces(&self) -> usize {
        (self.useful_pieces.len() as usize).saturating_sub(self.sent_offers.len())
    }

    fn can_take_offer(&self, now: Duration) -> bool {
        self.count_unoffered_pieces() > 0 && now >= self.next_offer_time && !self.has_late_upload(now)
    }
}

impl Exchange {
    pub fn add_offerable_piece(&mut self, index: u32) {
        if self.is_source {
            self.upload.unsent_pieces.insert(index);
        }
        let is_from_source = self.is_source || self.download.pieces_from_source.contains(index);
        let is_imported = self.download.imported_pieces.contains(index);
        for peer in &mut self.peers {
            add_useful_piece(peer, index);
            // Nobody else can have offered such a piece to the peer.
            if peer.useful_pieces.contains(index) && (is_from_source || (is_imported && peer.is_mesh())) {
                peer.next_offer_time = Duration::ZERO;
            }
        }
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
        peer.answer_latency.add_sample(context.now - offer.time);
        peer.min_latency = peer.min_latency.min(context.now - offer.time);
        match answer {
            Answer::Claim(index) if !self.stored_pieces.contains(index) => return Err(ProtocolViolation),
            Answer::Claim(index) => self.send_piece(peer_index, index, context),
            Answer::NothingNeeded => {
                peer.next_offer_time = context.now
                    + Duration::from_secs_f64(if peer.is_mesh() { tune!("QM", 0.25) } else { tune!("QI", 2.0) });
                peer.useful_pieces.clear();
                self.stored_order[offer.announced_count..].iter().for_each(|index| add_useful_piece(peer, *index));
            }
            Answer::Busy => {
                peer.next_offer_time = context.now + Duration::from_secs_f64(tune!("BUSY", 0.5));
                if let Some(index) = offer.suggested_index {
                    self.upload.unsent_pieces.insert(index);
                }
            }
        }
        Ok(())
    }

    pub fn handle_piece_sent(&mut self, peer_id: DeviceId, index: u32, now: Duration) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == peer_id) {
            remove_piece(&mut peer.uploads, index);
            self.upload.window.record_piece(peer.base_round_trip_time(), now);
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
            let (peer_index, suggested_index) = match self.select_unsent_piece(&eligible_indexes, context) {
                Some((peer_index, index)) => (peer_index, Some(index)),
                None => match eligible_indexes.iter().max_by_key(|index| rank_for_offer(&self.peers[**index])) {
                    Some(peer_index) => (*peer_index, None),
                    None => return,
                },
            };
            load.add(self.is_mesh_upload(&self.peers[peer_index]), 1);
            let peer = &mut self.peers[peer_index];
            peer.sent_offers.push_back(SentOffer {
                time: now,
                announced_count: self.stored_order.len(),
                suggested_index,
            });
            peer.pending_update.offers.push(suggested_index);
        }
    }

    fn is_mesh_upload(&self, peer: &Peer) -> bool {
        !self.is_source && peer.is_mesh()
    }

    fn measure_upload_window(&self, now: Duration) -> (Load, usize) {
        let mut load = Load::default();
        for peer in self.peers.iter().filter(|peer| !peer.has_late_upload(now)) {
            load.add(self.is_mesh_upload(peer), peer.count_upload_slots());
        }
        // A source's queue delays nobody, and any idle time of its uplink delays everybody.
        let gain = if self.is_source { tune!("SRC", 1.5) } else { 1.0 };
        (load, self.upload.window.get_size(gain, now))
    }

    /// Picks the first piece that has never been sent, and an importer of its stripe. The choice
    /// favours peers that answer quickly, so that a slow peer rarely holds the only copy, and peers
    /// in other sites, so that the piece crosses this site's uplink only once.
    fn select_unsent_piece(&mut self, peer_indexes: &[usize], context: &mut Context<'_>) -> Option<(usize, u32)> {
        let stripes = peer_indexes.iter().fold(0, |stripes, index| stripes | self.peers[*index].interest.0);
        while self.upload.unsent_pieces.len() > 0 {
            let words = self.upload.unsent_pieces.words().iter().map(|word| word & Stripes(stripes).word_mask());
            let index = iterate_indexes(words).next()?;
            self.upload.unsent_pieces.remove(index);
            let get_weight = |peer_index: &usize| {
                let peer = &self.peers[*peer_index];
                let site_weight = if peer.is_same_site { tune!("LOCAL", 0.25) } else { 1.0 };
                let weight = site_weight / (peer.answer_latency.0.as_secs_f64() + 0.2).powi(3);
                if peer.useful_pieces.contains(index) { weight } else { 0.0 }
            };
            if let Ok(peer_index) = peer_indexes.choose_weighted(context.rng, get_weight) {
                return Some((*peer_index, index));
            }
        }
        None
    }

    fn send_piece(&mut self, peer_index: usize, index: u32, context: &mut Context<'_>) {
        let now = context.now;
        // A decline can overtake the announcement in a piece's header, and then covers too much.
        if !self.peers[peer_index].useful_pieces.contains(index) {
            self.set_peer_interest(peer_index, self.peers[peer_index].interest);
        }
        let (load, window_size) = self.measure_upload_window(now);
        let has_room = load.has_room(self.peers[peer_index].is_mesh(), window_size);
        let peer = &mut self.peers[peer_index];
        peer.useful_pieces.remove(index);
        self.upload.unsent_pieces.remove(index);
        let is_offer = !self.is_source
            && has_room
            && peer.count_unoffered_pieces() as f64 >= tune!("RENEW", 1.0)
            && !rand::RngExt::random_bool(context.rng, tune!("ROTATE", 0.05));
        if is_offer {
            let announced_count = self.stored_order.len();
            peer.sent_offers.push_back(SentOffer { time: now, announced_count, suggested_index: None });
        } else {
            peer.uploads.push_back(PieceInFlight { index, time: now });
        }
        let new_pieces = peer.take_announcement(&self.stored_order);
        let header = PieceHeader { swarm_id: self.swarm_id, index, is_offer, new_pieces };
        context.actions.push_back(SwarmAction::SendPiece { peer: peer.id, file_id: self.file_id, header });
    }
}

fn add_useful_piece(peer: &mut Peer, index: u32) {
    if peer.interest.contains_piece(index) && !peer.pieces.contains(index) {
        peer.useful_pieces.insert(index);
    }
}

/// Prefers the peer with the fewest slots, and among those the one that lacks the most pieces.
fn rank_for_offer(peer: &Peer) -> impl Ord + use<> {
    (std::cmp::Reverse(peer.count_upload_slots()), peer.count_unoffered_pieces())
}
