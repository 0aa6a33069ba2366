//! How a new piece reaches every site while it leaves its source, and its source's site, once.
//!
//! The source suggests each piece to one importer, which relays it to the importers of the other sites.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::IndexedRandom;
use reelswarm_crypto::PieceLayout;

use super::Context;
use super::exchange::Exchange;
use super::peer::Peer;
use super::piece_set::{PieceSet, Stripes, iterate_indexes};

/// The importer that got a piece first offers it to every other site. The others offer it only after
/// this delay, by which time they know who still lacks it.
const RELAY_DELAY: Duration = Duration::from_secs(3);
/// An unanswered suggestion goes to another peer after this time. On a congested link, less causes duplicates.
const SUGGESTION_TIMEOUT: Duration = Duration::from_secs(8);
/// These three weigh the candidates for an unsent piece.
const SLOW_UPLINK_WEIGHT: f64 = 0.01;
const SAME_SITE_WEIGHT: f64 = 0.25;
const NEGLIGIBLE_LATENCY: Duration = Duration::from_millis(20);

pub struct Relay {
    /// Pieces that no peer has or has been offered, or on an importer in the source's site, no other site.
    pub unsent_pieces: PieceSet,
    /// Pieces that are not offered to other sites yet, with the time at which they will be.
    withheld_pieces: VecDeque<(u32, Duration)>,
}

impl Relay {
    pub fn new(layout: PieceLayout) -> Self {
        Self { unsent_pieces: PieceSet::new(layout.piece_count()), withheld_pieces: VecDeque::new() }
    }

    /// Lets a piece be suggested again, unless the peer to which it was suggested has it.
    pub fn restore_suggestion(&mut self, suggested_index: Option<u32>, peer_pieces: &PieceSet) {
        if let Some(index) = suggested_index.filter(|index| !peer_pieces.contains(*index)) {
            self.unsent_pieces.insert(index);
        }
    }
}

impl Exchange {
    pub fn add_offerable_piece(&mut self, index: u32, now: Duration) {
        if self.is_source || (self.download.local_first_copies.contains(index) && !self.export.is_paused(now)) {
            self.relay.unsent_pieces.insert(index);
            if self.is_source {
                self.export.unexported_pieces.insert(index);
            } else {
                self.export.reserve_uplink(now);
            }
        }
        let is_first_copy = self.is_source || self.download.first_copies.contains(index);
        if !is_first_copy {
            self.relay.withheld_pieces.push_back((index, now + RELAY_DELAY));
        }
        let is_imported = self.download.imported_pieces.contains(index);
        for peer in &mut self.peers {
            if is_first_copy || peer.is_mesh() || peer.needs_relay {
                peer.add_useful_piece(index);
            }
            // Nobody else can have offered such a piece to the peer.
            if peer.useful_pieces.contains(index) && (is_first_copy || (is_imported && peer.is_mesh())) {
                peer.next_offer_time = Duration::ZERO;
            }
        }
    }

    pub fn release_withheld_pieces(&mut self, now: Duration) {
        for peer in &mut self.peers {
            for offer in peer.sent_offers.iter_mut().take_while(|offer| now > offer.time + SUGGESTION_TIMEOUT) {
                self.relay.restore_suggestion(offer.suggested_index.take(), &peer.pieces);
            }
        }
        while let Some((index, _)) = self.relay.withheld_pieces.pop_front_if(|(_, time)| now >= *time) {
            self.peers.iter_mut().filter(|peer| !peer.is_mesh()).for_each(|peer| peer.add_useful_piece(index));
        }
    }

    /// Returns the index of one of the peers, and the piece to suggest to it.
    pub fn select_suggestion(&mut self, peer_indexes: &[usize], context: &mut Context<'_>) -> Option<(usize, u32)> {
        self.select_unsent_piece(peer_indexes, context).or_else(|| self.select_unexported_piece(peer_indexes, context))
    }

    /// Picks the first piece that has never been sent, and an importer of its stripe. The choice
    /// favours peers that answer quickly, so that a slow peer rarely holds the only copy, and peers
    /// in other sites, so that the piece crosses this site's uplink only once.
    fn select_unsent_piece(&mut self, peer_indexes: &[usize], context: &mut Context<'_>) -> Option<(usize, u32)> {
        let importers = peer_indexes.iter().map(|index| &self.peers[*index]).filter(|peer| !self.is_mesh_upload(peer));
        let stripes = importers.fold(0, |stripes, peer| stripes | peer.interest.0);
        while self.relay.unsent_pieces.len() > 0 {
            let words = self.relay.unsent_pieces.words().iter().map(|word| word & Stripes(stripes).word_mask());
            let index = iterate_indexes(words).next()?;
            self.relay.unsent_pieces.remove(index);
            let get_weight = |peer_index: &usize| {
                let peer = &self.peers[*peer_index];
                if self.is_mesh_upload(peer) { 0.0 } else { peer.compute_suggestion_weight(index) }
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
                    self.relay.withheld_pieces.push_back((index, context.now + RELAY_DELAY));
                }
                if !self.peers[*peer_index].is_same_site {
                    self.export.unexported_pieces.remove(index);
                }
                return Some((*peer_index, index));
            }
        }
        None
    }
}

impl Peer {
    pub fn compute_suggestion_weight(&self, index: u32) -> f64 {
        let site_weight = if self.is_same_site { SAME_SITE_WEIGHT } else { 1.0 };
        let uplink_weight = if self.has_slow_uplink { SLOW_UPLINK_WEIGHT } else { 1.0 };
        let weight = site_weight * uplink_weight
            / (1.0 + self.count_upload_slots() as f64)
            / (self.answer_latency.0 + NEGLIGIBLE_LATENCY).as_secs_f64().powi(2);
        if self.useful_pieces.contains(index) { weight } else { 0.0 }
    }
}
