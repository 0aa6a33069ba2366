//! Routes each new piece to every site, while it leaves its source, and its source's site, about once.
//!
//! The source suggests each piece to one importer of its stripe, which relays this first copy to the importers of the
//! other sites. A site with symmetric links can export only about one copy without falling behind, so first copies go
//! to the importers that report the lowest [`StripeRouter::compute_relay_cost`]. An importer that cannot keep up
//! suggests each piece to one other site, which then relays it. Any other importer that has a piece offers it after a
//! delay, which routes around a slow path or a dead relay.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use reelswarm_crypto::PieceLayout;

use super::Context;
use super::peer::Peer;
use super::peer_table::PeerTable;
use super::piece_set::{PieceSet, Stripes};
use super::priority_ranges::PriorityRanges;

/// A second-hand piece is offered to other sites after this delay.
/// By then they have announced it if they have it.
const RELAY_DELAY_SECONDS: f64 = 2.0;
/// An importer is backlogged when the first copies that no other site has exceed this part of its window.
const MAX_BACKLOG_FRACTION: f64 = 0.5;
/// The relay cost of each piece of lag. It is low because a late start leaves a lag that says nothing about the uplink.
const LAG_COST: f64 = 0.5;
/// While its site's uplink is congested, a source prefers the importers of its own site by this factor.
const LOCAL_WEIGHT: f64 = 20.0;
/// A reservation lapses after this time, so that the fetchers take over from a source that has gone dark.
const RESERVATION_SECONDS: f64 = 2.0;
/// A peer's chance of a suggestion falls with the square of its relay cost and of its queueing delay,
/// beyond these values.
const NEGLIGIBLE_COST_PIECES: f64 = 50.0;
const NEGLIGIBLE_COST_SECONDS: f64 = 1.0;
const NEGLIGIBLE_DELAY_SECONDS: f64 = 0.1;

pub struct StripeRouter {
    is_source: bool,
    piece_bytes: f64,
    relay_cost: u32,
    /// Whether another site is ahead, so that this one exports each first copy only once.
    pub is_site_behind: bool,
    max_backlog_count: u32,
    /// Until then, other sites get only suggestions. Given a plain offer, several of them would pick the same piece.
    reservation_end_time: Duration,
    /// When a first copy was last stored, or suggested to another site.
    last_export_time: Duration,
    /// On a source, the pieces that no peer has or has been offered.
    unsent_pieces: PieceSet,
    /// On a source, the pieces that are not sealed yet.
    unsealed_pieces: PieceSet,
    priorities: PriorityRanges,
    /// The first copies that no peer in another site has or has been offered.
    unexported_pieces: PieceSet,
    /// Pieces that their sender suggested, and that this device therefore has to relay.
    first_copies: PieceSet,
    /// Second-hand pieces that are not offered to other sites yet, with the time at which they were stored.
    withheld_pieces: VecDeque<(u32, Duration)>,
}

impl StripeRouter {
    pub fn new(layout: PieceLayout, is_source: bool) -> Self {
        let [unsent_pieces, unexported_pieces, first_copies] = [layout.piece_count(); 3].map(PieceSet::new);
        Self {
            is_source,
            piece_bytes: layout.piece_bytes() as f64,
            relay_cost: 0,
            is_site_behind: false,
            max_backlog_count: u32::MAX,
            reservation_end_time: Duration::ZERO,
            last_export_time: Duration::ZERO,
            unsent_pieces,
            unsealed_pieces: PieceSet::new_full(layout.piece_count()),
            priorities: PriorityRanges::default(),
            unexported_pieces,
            first_copies,
            withheld_pieces: VecDeque::new(),
        }
    }

    /// `window_size` is that of the uploads to other sites. The leading peer has `lag_count` more pieces.
    pub fn handle_tick(&mut self, peers: &[Peer], window_size: usize, lag_count: u32, context: &Context<'_>) {
        let (now, reservation) = (context.now, Duration::from_secs_f64(RESERVATION_SECONDS));
        self.max_backlog_count = (MAX_BACKLOG_FRACTION * window_size as f64) as u32;
        self.relay_cost = (LAG_COST * f64::from(lag_count)) as u32;
        // Every piece has to cross the uplink of its source's site, so a duplicate on that link delays all other sites.
        if (self.is_source || peers.iter().any(|peer| peer.is_source && peer.is_same_site))
            && now < self.last_export_time + reservation
            && context.uplink.is_site_link_congested(self.piece_bytes, now)
        {
            self.reservation_end_time = now + reservation;
        }
    }

    /// Changes only the order of the first copies, so a reader costs a crowd no duplicate.
    pub fn prioritize_pieces(&mut self, indexes: Range<u32>) {
        self.priorities.insert_range(indexes);
    }

    pub fn record_first_copy(&mut self, index: u32) {
        self.first_copies.insert(index);
    }

    pub fn is_first_copy(&self, index: u32) -> bool {
        self.is_source || self.first_copies.contains(index)
    }

    pub fn record_stored_piece(&mut self, index: u32, now: Duration) {
        if self.is_source {
            self.unsent_pieces.insert(index);
            self.unsealed_pieces.remove(index);
        }
        if self.is_first_copy(index) {
            self.last_export_time = now;
            self.unexported_pieces.insert(index);
        } else {
            self.withheld_pieces.push_back((index, now));
        }
    }

    /// Records that a peer has the piece or is about to get it.
    pub fn record_peer_piece(&mut self, index: u32, is_same_site: bool) {
        self.unsent_pieces.remove(index);
        if !is_same_site {
            self.unexported_pieces.remove(index);
        }
    }

    /// Lets a piece be suggested again, unless the peer to which it was suggested has it.
    pub fn restore_suggestion(&mut self, suggested_index: Option<u32>, peer_pieces: &PieceSet) {
        if let Some(index) = suggested_index.filter(|index| !peer_pieces.contains(*index)) {
            self.unexported_pieces.insert(index);
            if self.is_source {
                self.unsent_pieces.insert(index);
            }
        }
    }

    pub fn pop_released_piece(&mut self, now: Duration) -> Option<u32> {
        self.withheld_pieces
            .pop_front_if(|(_, time)| (now - *time).as_secs_f64() >= RELAY_DELAY_SECONDS)
            .map(|(index, _)| index)
    }

    /// Returns, in pieces, how far behind this device is. It is 0 for a mesh neighbour, which suggests no piece.
    pub fn compute_relay_cost(&self, peer: &Peer) -> u32 {
        if peer.is_mesh() { 0 } else { self.relay_cost }
    }

    /// Returns whether the offers to importers should name their pieces.
    pub fn is_suggesting(&self, now: Duration) -> bool {
        self.is_source
            || self.is_site_behind
            || self.unexported_pieces.len() > self.max_backlog_count
            || self.is_site_link_reserved(now)
    }

    pub fn is_unsent(&self, index: u32) -> bool {
        self.unsent_pieces.contains(index)
    }

    pub fn has_unexported_pieces(&self) -> bool {
        self.unexported_pieces.len() > 0
    }

    pub fn is_site_link_reserved(&self, now: Duration) -> bool {
        now < self.reservation_end_time
    }

    /// Picks a piece that has never been sent, by priority and then in order, and one of `peer_indexes` that imports its stripe.
    pub fn suggest_unsent_piece(
        &mut self,
        peers: &[Peer],
        peer_indexes: &[usize],
        context: &mut Context<'_>,
    ) -> Option<(usize, u32)> {
        if self.unsent_pieces.len() == 0 {
            return None;
        }
        // A reader passes a piece on to fewer devices and soon drops it, so it gets only stripes without another importer.
        let (readers, fetchers): (Vec<usize>, Vec<usize>) =
            peer_indexes.iter().partition(|index| peers[**index].is_reader());
        let fetched_stripes =
            peers.iter().filter(|peer| !peer.is_reader()).fold(0, |stripes, peer| stripes | peer.interest.stripes.0);
        // A few fetchers cannot supply a majority of readers.
        let has_reader_majority = 2 * peers.iter().filter(|peer| peer.is_reader()).count() > peers.len();
        let reader_stripes =
            Stripes(merge_interests(peers, &readers).0 & if has_reader_majority { u8::MAX } else { !fetched_stripes });
        if let Some(index) = self.find_priority_piece(peers, &readers, reader_stripes) {
            let peer_index = select_importer(index, peers, &readers, context)?;
            self.record_peer_piece(index, peers[peer_index].is_same_site);
            return Some((peer_index, index));
        }
        let (peer_indexes, stripes) = (&fetchers, merge_interests(peers, &fetchers));
        loop {
            let index = self
                .find_priority_piece(peers, peer_indexes, stripes)
                .or_else(|| self.unsent_pieces.find_first(stripes))?;
            self.unsent_pieces.remove(index);
            if let Some(peer_index) = select_importer(index, peers, peer_indexes, context) {
                self.record_peer_piece(index, peers[peer_index].is_same_site);
                return Some((peer_index, index));
            }
        }
    }

    /// Returns an unsent piece of `stripes` that a reader waits for, and that one of `peer_indexes` can use.
    fn find_priority_piece(&mut self, peers: &[Peer], peer_indexes: &[usize], stripes: Stripes) -> Option<u32> {
        if stripes == Stripes::NONE {
            return None;
        }
        let is_eligible = |index| {
            self.unsent_pieces.contains(index)
                && stripes.contains_piece(index)
                && peer_indexes.iter().any(|peer_index| peers[*peer_index].useful_pieces.contains(index))
        };
        let lacking_pieces = peers
            .iter()
            .filter_map(|peer| peer.lacking_indexes.iter().enumerate().find(|(_, index)| is_eligible(**index)));
        let is_pending = |index| self.unsent_pieces.contains(index) || self.unsealed_pieces.contains(index);
        lacking_pieces.min().map(|(_, index)| *index).or_else(|| self.priorities.find_piece(is_pending, is_eligible))
    }

    /// Picks a piece that has never left this site, and one of `peer_indexes` that relays it to the remaining sites.
    pub fn suggest_unexported_piece(
        &mut self,
        peers: &mut PeerTable,
        peer_indexes: &[usize],
        context: &mut Context<'_>,
    ) -> Option<(usize, u32)> {
        let peer_indexes = Vec::from_iter(peer_indexes.iter().copied().filter(|index| !peers[*index].is_same_site));
        let stripes = merge_interests(peers, &peer_indexes);
        while self.is_suggesting(context.now) {
            // The source and the importers of its site have the same pieces, so they start at opposite ends.
            let pieces = &mut self.unexported_pieces;
            let index = if self.is_source { pieces.find_last(stripes) } else { pieces.find_first(stripes) }?;
            pieces.remove(index);
            let Some(peer_index) = select_importer(index, peers, &peer_indexes, context) else { continue };
            self.last_export_time = context.now;
            if !self.is_source {
                let relay = peers[peer_index].id;
                let is_other = |peer: &Peer| peer.id != relay && !peer.is_same_site;
                peers.update_peers(is_other, |peer| _ = peer.useful_pieces.remove(index));
                self.withheld_pieces.push_back((index, context.now));
            }
            return Some((peer_index, index));
        }
        None
    }
}

fn merge_interests(peers: &[Peer], peer_indexes: &[usize]) -> Stripes {
    Stripes(peer_indexes.iter().fold(0, |stripes, index| stripes | peers[*index].interest.stripes.0))
}

/// Returns one of `peer_indexes` that lacks the piece. A slow, busy or overloaded importer is rarely chosen.
fn select_importer(index: u32, peers: &[Peer], peer_indexes: &[usize], context: &mut Context<'_>) -> Option<usize> {
    let candidates = peer_indexes.iter().filter(|peer_index| peers[**peer_index].useful_pieces.contains(index));
    let is_congested = context.uplink.is_site_link_congested(peers.first()?.piece_bytes, context.now);
    let upload_rate = context.uplink.rate().get_rate(context.now);
    let min_cost = f64::from(candidates.clone().map(|peer_index| peers[*peer_index].relay_cost).min()?);
    let weights = Vec::from_iter(candidates.map(|peer_index| {
        let peer = &peers[*peer_index];
        let link = context.links.get_link(peer.id);
        let delay_seconds = (link.answer_latency_seconds() - link.round_trip_seconds()).max(0.0);
        let negligible_cost = NEGLIGIBLE_COST_PIECES.max(NEGLIGIBLE_COST_SECONDS * upload_rate / peer.piece_bytes);
        let cost = (1.0 + (f64::from(peer.relay_cost) - min_cost) / negligible_cost)
            * (1.0 + delay_seconds / NEGLIGIBLE_DELAY_SECONDS);
        // Sent to this site, a piece reaches it at once. Sent to another, it has to cross the congested link twice.
        let site_weight = if is_congested && peer.is_same_site { LOCAL_WEIGHT } else { 1.0 };
        (*peer_index, site_weight * cost.powi(-2))
    }));
    weights.choose_weighted(context.rng, |(_, weight)| *weight).ok().map(|(peer_index, _)| *peer_index)
}
