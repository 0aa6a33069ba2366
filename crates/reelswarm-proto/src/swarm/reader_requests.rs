//! What a reader tells its peers about the pieces that it waits for.

use reelswarm_crypto::DeviceId;

use super::Context;
use super::exchange::Exchange;
use super::message::SwarmMessage;
use super::peer::Peer;
use super::piece_set::{PieceRuns, PieceSet};

/// A reader tells the sharer of this many ranges, those with the earliest deadlines.
const MAX_PRIORITY_RANGE_COUNT: usize = 4;
/// The most pieces of one `Lacking` message. A source scans them for each offer.
const MAX_LACKING_COUNT: usize = 256;

impl Exchange {
    /// Call it when the requested pieces have changed.
    pub fn send_requests(&mut self, context: &mut Context<'_>) {
        (0..self.peers.len()).for_each(|peer_index| self.send_request(peer_index, context));
    }

    /// Tells an open peer which pieces this device claims, and the sharer which to seal and send first.
    pub fn send_request(&mut self, peer_index: usize, context: &mut Context<'_>) {
        let pieces = self.is_partial().then(|| PieceRuns::encode(self.picker.iterate_missing_pieces()));
        let peer = &mut self.peers[peer_index];
        if !peer.is_open {
            return;
        }
        if std::mem::replace(&mut peer.has_received_request, pieces.is_some()) || pieces.is_some() {
            context.send(peer.id, SwarmMessage::Request(self.swarm_id, pieces));
        }
        if self.picker.has_reader() && peer.id == self.file_id.device() {
            for indexes in self.picker.iterate_urgent_ranges().take(MAX_PRIORITY_RANGE_COUNT) {
                context.send(peer.id, SwarmMessage::Prioritize(self.swarm_id, indexes));
            }
        }
    }

    /// Tells the sources which pieces of the readers' windows no neighbour can supply. Call it at each tick.
    pub fn send_lacking_pieces(&mut self, context: &mut Context<'_>) {
        if !self.picker.has_reader() {
            return;
        }
        let neighbours = Vec::from_iter(self.peers.iter().filter(|peer| peer.is_reliable_neighbour(context.now)));
        let is_lacking = |index: &u32| {
            self.picker.is_claimable(*index) && !neighbours.iter().any(|peer| peer.pieces.contains(*index))
        };
        let indexes = self.picker.iterate_urgent_ranges().flatten().filter(is_lacking);
        let (swarm_id, pieces) = (self.swarm_id, PieceRuns::encode(indexes.take(MAX_LACKING_COUNT)));
        let is_outdated = |peer: &Peer| peer.is_open && peer.is_source && peer.sent_lacking_pieces != pieces;
        self.peers.update_peers(is_outdated, |peer| {
            peer.sent_lacking_pieces = pieces.clone();
            context.send(peer.id, SwarmMessage::Lacking(swarm_id, pieces.clone()));
        });
    }

    pub fn handle_request(&mut self, peer_id: DeviceId, pieces: Option<PieceRuns>) {
        let (Some(peer_index), piece_count) = (self.find_peer(peer_id), self.layout.piece_count()) else { return };
        self.peers[peer_index].requested_pieces = pieces.map(|runs| {
            let mut pieces = PieceSet::new(piece_count);
            runs.decode(piece_count).for_each(|index| _ = pieces.insert(index));
            pieces
        });
        self.recompute_useful_pieces(peer_index);
    }

    pub fn handle_lacking_pieces(&mut self, peer_id: DeviceId, pieces: &PieceRuns) {
        let Some(peer_index) = self.find_peer(peer_id).filter(|_| self.is_source) else { return };
        let (peer, indexes) = (&mut self.peers[peer_index], pieces.decode(self.layout.piece_count()));
        let indexes = Vec::from_iter(indexes.take(MAX_LACKING_COUNT));
        indexes
            .iter()
            .filter(|index| self.stored_pieces.contains(**index))
            .for_each(|index| peer.add_useful_piece(*index));
        peer.lacking_indexes = indexes;
    }
}
