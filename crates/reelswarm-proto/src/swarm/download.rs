//! The receiving half of an exchange: which piece to claim for each offer.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, PieceLayout};

use super::Context;
use super::exchange::Exchange;
use super::message::{Answer, PieceHeader};
use super::peer::{Peer, PieceInFlight, remove_piece};
use super::piece_set::{PieceSet, Stripes};
use super::window::{Load, MAX_WINDOW_PIECES, SmoothedDuration, Window};

/// A claim is late after this many times the usual latency, and after at least `MIN_CLAIM_TIMEOUT`.
const CLAIM_TIMEOUT_FACTOR: u32 = 4;
const MIN_CLAIM_TIMEOUT: Duration = Duration::from_millis(250);
const INITIAL_CLAIM_LATENCY: Duration = Duration::from_millis(400);

const MIN_BUFFERED_COUNT: usize = 2;
const MAX_CLAIM_IMBALANCE: usize = 2;

pub struct Download {
    pub window: Window,
    /// The queueing delay that all peers' messages share.
    pub downlink_delay: SmoothedDuration,
    /// This file's share of the memory for pieces that are claimed or wait for the disk.
    pub max_buffered_count: usize,
    /// The stripes that this device accepts from outside its mesh.
    pub import_stripes: Stripes,
    /// Imports pieces even if a mesh neighbour claims to have them.
    pub is_mesh_stalled: bool,
    pub last_progress_time: Duration,
    /// Pieces that are stored, being stored, or claimed and not late.
    pub covered_pieces: PieceSet,
    /// Pieces that have arrived and that the driver is verifying and writing.
    storing_pieces: PieceSet,
    /// Pieces that came from outside the mesh.
    pub imported_pieces: PieceSet,
    /// Pieces that their sender suggested, so that no other fetcher has them, and those of them from a source in this site.
    pub first_copies: PieceSet,
    pub local_first_copies: PieceSet,
    /// From other peers, and from mesh neighbours.
    claim_latencies: [SmoothedDuration; 2],
}

impl Download {
    pub fn new(layout: PieceLayout, now: Duration) -> Self {
        Self {
            window: Window::new(layout.piece_bytes()),
            downlink_delay: SmoothedDuration::default(),
            max_buffered_count: MIN_BUFFERED_COUNT,
            import_stripes: Stripes::NONE,
            is_mesh_stalled: false,
            last_progress_time: now,
            covered_pieces: PieceSet::new(layout.piece_count()),
            storing_pieces: PieceSet::new(layout.piece_count()),
            imported_pieces: PieceSet::new(layout.piece_count()),
            first_copies: PieceSet::new(layout.piece_count()),
            local_first_copies: PieceSet::new(layout.piece_count()),
            claim_latencies: [SmoothedDuration(INITIAL_CLAIM_LATENCY); 2],
        }
    }

    pub fn share_memory(&mut self, download_count: usize) {
        self.max_buffered_count = (self.window.max_size / download_count.max(1)).max(MIN_BUFFERED_COUNT);
    }

    pub fn record_stored_piece(&mut self, index: u32, now: Duration) {
        self.covered_pieces.insert(index);
        self.storing_pieces.remove(index);
        self.last_progress_time = now;
    }
}

impl Exchange {
    /// Returns whether the piece is needed. If so, the driver verifies it and reports the result.
    pub fn handle_piece(&mut self, peer_id: DeviceId, header: &PieceHeader, now: Duration) -> bool {
        let (index, mut is_claimed) = (header.index, false);
        if let Some(peer_index) = self.find_peer(peer_id).filter(|peer_index| self.peers[*peer_index].is_open) {
            self.record_peer_pieces(peer_index, &header.new_pieces, now);
            let peer = &mut self.peers[peer_index];
            self.download.downlink_delay.add_floor_sample(peer.inbound_delay.add_sample(header.send_time, now));
            let claim = remove_piece(&mut peer.claims, index);
            is_claimed = claim.is_some();
            if let Some(claim) = claim.or_else(|| remove_piece(&mut peer.late_claims, index)) {
                self.download.window.record_latency(peer.is_same_site, now - claim.time);
                // One very late piece must not disable hedging.
                let latency = (now - claim.time).min(self.download.get_claim_timeout(peer.is_mesh()));
                self.download.claim_latencies[usize::from(peer.is_mesh())].add_sample(latency);
                peer.claim_latency.add_sample(now - claim.time);
                self.download.window.claim_delay = self.upload.uplink.delay.0;
                peer.late_latency = (!is_claimed).then(|| now - claim.time);
                self.download.window.record_piece(peer.is_mesh(), peer.is_same_site, now);
                self.download.is_mesh_stalled &= !peer.is_mesh();
                if !peer.is_mesh() {
                    self.download.imported_pieces.insert(index);
                }

                if header.is_offer && peer.received_offers.len() < MAX_WINDOW_PIECES {
                    peer.received_offers.push_back(None);
                }
            }
        }
        let is_needed = self.is_fetching()
            && !self.ban_end_times.contains_key(&peer_id)
            && index < self.layout.piece_count()
            && !self.stored_pieces.contains(index)
            && (is_claimed || (self.download.storing_pieces.len() as usize) < self.download.max_buffered_count)
            && self.download.storing_pieces.insert(index);
        if is_needed {
            self.download.covered_pieces.insert(index);
        }
        is_needed
    }

    pub fn handle_invalid_piece(&mut self, peer_id: DeviceId, index: u32, context: &mut Context<'_>) {
        self.download.storing_pieces.remove(index);
        self.ban_peer(peer_id, context);
        self.release_claims([index].into_iter());
    }

    pub fn update_accepted_stripes(&mut self) {
        let is_fetching = self.is_fetching();
        for peer in &mut self.peers {
            let stripes = match (is_fetching, peer.is_mesh()) {
                (false, _) => Stripes::NONE,
                (true, true) => Stripes::ALL,
                (true, false) => self.download.import_stripes,
            };
            if std::mem::replace(&mut peer.accepted_stripes, stripes) != stripes {
                peer.pending_update.interest = Some(stripes);
            }
        }
    }

    /// Leaves an offer unanswered while the disk is behind or its sender has late claims. With a full
    /// window, only a mesh neighbour is declined, since only it has other receivers for its uplink.
    pub fn answer_offers(&mut self, context: &mut Context<'_>) {
        let mut peer_indexes: Vec<usize> =
            (0..self.peers.len()).filter(|index| !self.peers[*index].received_offers.is_empty()).collect();
        if peer_indexes.is_empty() {
            return;
        }
        peer_indexes.sort_by_key(|index| self.peers[*index].claim_latency.0);
        let mut load = Load::default();
        // The first claim from each source is outside the window.
        self.peers
            .iter()
            .for_each(|peer| load.add(peer.is_mesh(), peer.claims.len().saturating_sub(peer.is_source.into())));
        let window_size = self.download.window.get_size(1.0, context.now);
        // Claims wait behind this device's uploads, so a smaller window than theirs would download less than it uploads.
        let mesh_window_size =
            window_size.get_count(true).max(self.upload.window.get_size(1.0, context.now).get_count(true));
        let max_claim_count =
            self.download.max_buffered_count.saturating_sub(self.download.storing_pieces.len() as usize);
        let missing_count = self.layout.piece_count() - self.stored_pieces.len();
        // A slow peer may be the only one that has a piece, so it is excluded only while others deliver.
        let is_active = self.peers.iter().any(|peer| !peer.claims.is_empty());
        let remaining_seconds = if is_active {
            f64::from(missing_count) / self.download.window.get_rate(context.now)
        } else {
            f64::INFINITY
        };
        for peer_index in peer_indexes {
            while load.total() < max_claim_count
                && self.peers[peer_index].can_take_claim(remaining_seconds)
                && (self.peers[peer_index].is_mesh()
                    || self.peers[peer_index].is_idle_source()
                    || load.get_count(false) < window_size.get_count(false))
                && let Some(suggested_index) = self.peers[peer_index].received_offers.pop_front()
            {
                let selected_index = self.select_piece(&self.peers[peer_index], suggested_index, context);
                let is_busy = load.get_count(true) >= mesh_window_size && self.has_fair_share(&self.peers[peer_index]);
                let peer = &mut self.peers[peer_index];
                let answer = match selected_index {
                    None => Answer::NothingNeeded,
                    Some(_) if is_busy => Answer::Busy,
                    Some(index) => {
                        load.add(peer.is_mesh(), 1);
                        if suggested_index == Some(index) {
                            self.download.first_copies.insert(index);
                            if peer.is_same_site {
                                self.download.local_first_copies.insert(index);
                            }
                        }
                        self.download.covered_pieces.insert(index);
                        peer.claims.push_back(PieceInFlight { index, time: context.now });
                        Answer::Claim(index)
                    }
                };
                peer.pending_update.answers.push(answer);
            }
        }
    }

    /// Returns whether `peer` is a mesh neighbour with about as many claims as any other. One with far fewer
    /// is not declined, or the first neighbours would keep the whole window and leave its uplink idle.
    fn has_fair_share(&self, peer: &Peer) -> bool {
        peer.is_mesh()
            && self
                .peers
                .iter()
                .all(|other| !other.is_mesh() || other.claims.len() <= peer.claims.len() + MAX_CLAIM_IMBALANCE)
    }

    pub fn expire_claims(&mut self, now: Duration) {
        let mut late_indexes = Vec::new();
        for peer in &mut self.peers {
            let timeout = self.download.get_claim_timeout(peer.is_mesh());
            while let Some(claim) = peer.claims.pop_front_if(|claim| now > claim.time + timeout) {
                late_indexes.push(claim.index);
                peer.late_claims.push_back(claim);
            }
        }
        self.release_claims(late_indexes.into_iter());
    }

    /// Makes the pieces claimable again, and asks the peers that have them for new offers.
    pub fn release_claims(&mut self, indexes: impl Iterator<Item = u32>) {
        for index in indexes {
            if self.stored_pieces.contains(index) || self.download.storing_pieces.contains(index) {
                continue;
            }
            self.download.covered_pieces.remove(index);
            for peer in &mut self.peers {
                if peer.pieces.contains(index) && peer.accepted_stripes.contains_piece(index) {
                    peer.pending_update.interest = Some(peer.accepted_stripes);
                }
            }
        }
    }

    /// Revokes every earlier decline to the selected peers.
    pub fn request_offers(&mut self, is_selected: impl Fn(&Peer) -> bool) {
        for peer in self.peers.iter_mut().filter(|peer| peer.is_open && is_selected(peer)) {
            peer.pending_update.interest = Some(peer.accepted_stripes);
        }
    }
}

impl Download {
    fn get_claim_timeout(&self, is_mesh: bool) -> Duration {
        (self.claim_latencies[usize::from(is_mesh)].0 * CLAIM_TIMEOUT_FACTOR).max(MIN_CLAIM_TIMEOUT)
    }
}
