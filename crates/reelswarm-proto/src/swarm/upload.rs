//! The sending half of an exchange: which peer gets the next offer.
//!
//! The window counts unanswered offers and unwritten pieces. A piece is itself the next offer for
//! as long as its receiver lacks other pieces, so a piece usually costs one message: its claim.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, PieceLayout};

use super::exchange::{Exchange, ProtocolViolation};
use super::message::{Answer, PieceHeader};
use super::peer::{Peer, PieceInFlight, SentOffer, remove_piece};
use super::piece_set::{PieceSet, Stripes, iterate_indexes};
use super::uplink::UplinkMonitor;
use super::window::{Load, Window};
use super::{Context, SwarmAction};

/// A peer with an older offer or upload does not count toward the window and gets no new offer,
/// so frozen peers cannot hold the window.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// The importer that got a piece first offers it to every other site. The others offer it only after
/// this delay, by which time they know who still lacks it.
const RELAY_DELAY: Duration = Duration::from_secs(3);
/// After a decline, a peer gets no offer for this fraction of its latency.
const DECLINE_BACKOFF: f64 = 0.7;
/// A source's queue delays nobody, and any idle time of its uplink delays everybody.
const SOURCE_WINDOW_GAIN: f64 = 1.2;
/// These three weigh the candidates for an unsent piece.
const SLOW_UPLINK_WEIGHT: f64 = 0.01;
const SAME_SITE_WEIGHT: f64 = 0.25;
const NEGLIGIBLE_LATENCY: Duration = Duration::from_millis(20);
/// The chance that a slot moves to the neediest peer after a piece, so that a new peer gets slots.
const ROTATION_PROBABILITY: f64 = 0.02;

pub struct Upload {
    pub window: Window,
    /// On a source, the stored pieces that no peer has or has been offered.
    pub unsent_pieces: PieceSet,
    /// On a source, the stored pieces that no peer in another site has or has been offered.
    pub unexported_pieces: PieceSet,
    /// Until this time, a source in this site still has new pieces, for which the site's uplink is reserved.
    pub export_end_time: Duration,
    /// Pieces that are not offered to other sites yet, with the time at which they will be.
    withheld_pieces: VecDeque<(u32, Duration)>,
    pub uplink: UplinkMonitor,
    last_answer_time: Duration,
}

impl Upload {
    pub fn new(layout: PieceLayout) -> Self {
        Self {
            window: Window::new(layout.piece_bytes()),
            unsent_pieces: PieceSet::new(layout.piece_count()),
            unexported_pieces: PieceSet::new(layout.piece_count()),
            export_end_time: Duration::ZERO,
            withheld_pieces: VecDeque::new(),
            uplink: UplinkMonitor::default(),
            last_answer_time: Duration::ZERO,
        }
    }

    fn is_exporting(&self, now: Duration) -> bool {
        now < self.export_end_time
    }

    fn compute_deadline(&self, now: Duration) -> Duration {
        now + UPLOAD_TIMEOUT + 2 * self.uplink.delay.0
    }

    /// Lets a piece be suggested again, unless the peer to which it was suggested has it.
    pub fn restore_suggestion(&mut self, suggested_index: Option<u32>, peer_pieces: &PieceSet) {
        if let Some(index) = suggested_index.filter(|index| !peer_pieces.contains(*index)) {
            self.unsent_pieces.insert(index);
        }
    }
}

impl Peer {
    pub fn has_late_upload(&self, now: Duration) -> bool {
        self.sent_offers.front().is_some_and(|offer| now > offer.deadline)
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
    pub fn add_offerable_piece(&mut self, index: u32, now: Duration) {
        if self.is_source || self.download.local_first_copies.contains(index) {
            self.upload.unsent_pieces.insert(index);
            if self.is_source {
                if tune!("EX", 1) > 0.0 {
                    self.upload.unexported_pieces.insert(index);
                }
            } else {
                self.upload.export_end_time = now + RELAY_DELAY.mul_f64(tune!("EE", 1));
            }
        }
        let is_first_copy = self.is_source || self.download.first_copies.contains(index);
        if !is_first_copy {
            self.upload.withheld_pieces.push_back((index, now + RELAY_DELAY.mul_f64(tune!("RD", 1))));
        }
        let is_imported = self.download.imported_pieces.contains(index);
        for peer in &mut self.peers {
            if is_first_copy || peer.is_mesh() || peer.needs_relay {
                add_useful_piece(peer, index);
            }
            // Nobody else can have offered such a piece to the peer.
            if peer.useful_pieces.contains(index) && (is_first_copy || (is_imported && peer.is_mesh())) {
                peer.next_offer_time = Duration::ZERO;
            }
        }
    }

    pub fn release_withheld_pieces(&mut self, now: Duration) {
        for peer in self.peers.iter_mut().filter(|peer| peer.has_late_upload(now)) {
            for offer in &mut peer.sent_offers {
                self.upload.restore_suggestion(offer.suggested_index.take(), &peer.pieces);
            }
        }
        while let Some((index, _)) = self.upload.withheld_pieces.pop_front_if(|(_, time)| now >= *time) {
            self.peers.iter_mut().filter(|peer| !peer.is_mesh()).for_each(|peer| add_useful_piece(peer, index));
        }
    }

    /// When frozen peers have stopped all uploads, offers to every other peer at once, outside the window.
    /// Trying them one window at a time would cost a timeout for each further window of frozen peers.
    pub fn probe_peers(&mut self, now: Duration) {
        if now > self.upload.last_answer_time + UPLOAD_TIMEOUT
            && self.peers.iter().any(|peer| peer.has_late_upload(now))
        {
            for peer in self.peers.iter_mut().filter(|peer| peer.count_upload_slots() == 0 && peer.can_take_offer(now))
            {
                peer.sent_offers.push_back(SentOffer {
                    time: now,
                    deadline: Duration::ZERO,
                    announced_count: self.stored_order.len(),
                    suggested_index: None,
                });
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
        self.upload.restore_suggestion(offer.suggested_index, &peer.pieces);
        match answer {
            Answer::Claim(index) if !self.stored_pieces.contains(index) => return Err(ProtocolViolation),
            Answer::Claim(index) => self.send_piece(peer_index, index, context),
            Answer::NothingNeeded => {
                peer.next_offer_time = context.now + peer.answer_latency.0.mul_f64(tune!("DB", DECLINE_BACKOFF));
                peer.needs_relay = false;
                peer.useful_pieces.clear();
                self.stored_order[offer.announced_count..].iter().for_each(|index| add_useful_piece(peer, *index));
            }
            Answer::Busy => {
                peer.next_offer_time = context.now + peer.answer_latency.0.mul_f64(tune!("DB", DECLINE_BACKOFF));
            }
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
            let (peer_index, suggested_index) = match self
                .select_unsent_piece(&eligible_indexes, context)
                .or_else(|| self.select_unexported_piece(&eligible_indexes, context))
            {
                Some((peer_index, index)) => (peer_index, Some(index)),
                None => match eligible_indexes
                    .iter()
                    .filter(|index| self.peers[**index].is_same_site || !self.upload.is_exporting(now))
                    .max_by_key(|index| rank_for_offer(&self.peers[**index]))
                {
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
                deadline: self.upload.compute_deadline(now),
            });
            peer.pending_update.offers.push(suggested_index);
        }
    }

    /// The importers of this site export in ascending order, so a source with spare capacity starts at the end.
    fn select_unexported_piece(&mut self, peer_indexes: &[usize], context: &mut Context<'_>) -> Option<(usize, u32)> {
        let index = self.upload.unexported_pieces.find_last()?;
        let get_weight = |peer_index: &usize| {
            let peer = &self.peers[*peer_index];
            if peer.is_same_site { 0.0 } else { weigh_importer(peer, index) }
        };
        let peer_index = peer_indexes.choose_weighted(context.rng, get_weight).ok()?;
        self.upload.unexported_pieces.remove(index);
        Some((*peer_index, index))
    }

    fn is_mesh_upload(&self, peer: &Peer) -> bool {
        !self.is_source && peer.is_mesh()
    }

    fn measure_upload_window(&self, now: Duration) -> (Load, Load) {
        let mut load = Load::default();
        for peer in self.peers.iter().filter(|peer| !peer.has_late_upload(now)) {
            load.add(self.is_mesh_upload(peer), peer.count_upload_slots());
        }

        let gain = if self.is_source { tune!("SG", SOURCE_WINDOW_GAIN) } else { tune!("UG", 1) };
        (
            load,
            if self.is_fetching() && self.upload.uplink.is_throttled(now) {
                Load::ONE_EACH
            } else {
                self.upload.window.get_size(gain, now)
            },
        )
    }

    /// Picks the first piece that has never been sent, and an importer of its stripe. The choice
    /// favours peers that answer quickly, so that a slow peer rarely holds the only copy, and peers
    /// in other sites, so that the piece crosses this site's uplink only once.
    fn select_unsent_piece(&mut self, peer_indexes: &[usize], context: &mut Context<'_>) -> Option<(usize, u32)> {
        let importers = peer_indexes.iter().map(|index| &self.peers[*index]).filter(|peer| !self.is_mesh_upload(peer));
        let stripes = importers.fold(0, |stripes, peer| stripes | peer.interest.0);
        while self.upload.unsent_pieces.len() > 0 {
            let words = self.upload.unsent_pieces.words().iter().map(|word| word & Stripes(stripes).word_mask());
            let index = iterate_indexes(words).next()?;
            self.upload.unsent_pieces.remove(index);
            let get_weight = |peer_index: &usize| {
                let peer = &self.peers[*peer_index];
                if self.is_mesh_upload(peer) { 0.0 } else { weigh_importer(peer, index) }
            };
            if let Ok(peer_index) = peer_indexes.choose_weighted(context.rng, get_weight) {
                if !self.is_source {
                    // The receiver relays the piece to the remaining sites.
                    let others = self
                        .peers
                        .iter_mut()
                        .enumerate()
                        .filter(|(other_index, peer)| other_index != peer_index && !peer.is_mesh());
                    others.for_each(|(_, peer)| _ = peer.useful_pieces.remove(index));
                    self.upload.withheld_pieces.push_back((index, context.now + RELAY_DELAY.mul_f64(tune!("RD", 1))));
                }
                if !self.peers[*peer_index].is_same_site {
                    self.upload.unexported_pieces.remove(index);
                }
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
        let is_mesh = self.is_mesh_upload(&self.peers[peer_index]);
        if !is_mesh {
            self.upload.unsent_pieces.remove(index);
        }
        let peer = &mut self.peers[peer_index];
        peer.useful_pieces.remove(index);
        peer.needs_relay |= !self.download.first_copies.contains(index);
        let is_offer = (is_mesh
            || !self.is_source && self.upload.unsent_pieces.len() == 0 && !self.upload.is_exporting(now))
            && load.has_room(is_mesh, window_size)
            && peer.count_unoffered_pieces() > 0
            && !context.rng.random_bool(if peer.has_slow_uplink {
                tune!("SROT", 0.3)
            } else {
                tune!("ROT", ROTATION_PROBABILITY)
            });
        if is_offer {
            let announced_count = self.stored_order.len();
            peer.sent_offers.push_back(SentOffer {
                time: now,
                announced_count,
                suggested_index: None,
                deadline: self.upload.compute_deadline(now),
            });
        } else {
            peer.uploads.push_back(PieceInFlight { index, time: now });
        }
        let new_pieces = peer.take_announcement(&self.stored_order);
        let header = PieceHeader { swarm_id: self.swarm_id, index, is_offer, send_time: now.into(), new_pieces };
        context.actions.push_back(SwarmAction::SendPiece { peer: peer.id, file_id: self.file_id, header });
    }
}

fn add_useful_piece(peer: &mut Peer, index: u32) {
    if peer.interest.contains_piece(index) && !peer.pieces.contains(index) {
        peer.useful_pieces.insert(index);
    }
}

fn weigh_importer(peer: &Peer, index: u32) -> f64 {
    let site_weight = if peer.is_same_site { tune!("SSW", SAME_SITE_WEIGHT) } else { 1.0 };
    let uplink_weight = if peer.has_slow_uplink { SLOW_UPLINK_WEIGHT } else { 1.0 };
    let weight = site_weight * uplink_weight
        / (1.0 + peer.count_upload_slots() as f64).powi(tune!("SK", 1) as i32)
        / (peer.answer_latency.0 + NEGLIGIBLE_LATENCY).as_secs_f64().powi(tune!("PW", 2) as i32);
    if peer.useful_pieces.contains(index) { weight } else { 0.0 }
}

/// Prefers the peer with the fewest slots, and among those the one that lacks the most pieces.
fn rank_for_offer(peer: &Peer) -> impl Ord + use<> {
    (
        std::cmp::Reverse(peer.count_upload_slots() * if peer.has_slow_uplink { tune!("SW", 3) as usize } else { 1 }),
        peer.count_unoffered_pieces(),
    )
}
