//! Announces a piece when it is claimed, so that the next hop's claim travels while the piece does.
//!
//! Invariant: every announced piece is stored, is on its way, or gets revoked.

use std::time::Duration;

use super::Context;
use super::exchange::Exchange;
use super::peer::remove_piece;

impl Exchange {
    pub fn announce_piece(&mut self, index: u32, now: Duration) {
        // Two devices could otherwise keep announcing a lost piece to each other.
        let is_revoked = self.revoked_pieces.contains(index);
        if (is_revoked && !self.stored_pieces.contains(index)) || !self.announced_pieces.insert(index) {
            return;
        }
        self.announced_order.push(index);
        self.add_offerable_piece(index, now);
        // A piece's header could overtake the revocation, but a message cannot.
        self.peers.iter_mut().for_each(|peer| peer.needs_update |= is_revoked);
    }

    /// Returns whether the piece was announced.
    pub fn revoke_piece(&mut self, index: u32) -> bool {
        if !self.announced_pieces.remove(index) {
            return false;
        }
        self.revoked_pieces.insert(index);
        self.upload.unsent_pieces.remove(index);
        for peer in &mut self.peers {
            peer.useful_pieces.remove(index);
            peer.waiting_uploads.retain(|waiting_index| *waiting_index != index);
            peer.pending_update.revoked_pieces.push(index);
        }
        true
    }

    pub fn handle_revocation(&mut self, peer_index: usize, index: u32) {
        let peer = &mut self.peers[peer_index];
        peer.pieces.remove(index);
        if self.announced_pieces.contains(index) {
            peer.add_useful_piece(index);
        }
        remove_piece(&mut peer.late_claims, index);
        // The piece may have been declined only because this peer had it.
        if remove_piece(&mut peer.claims, index).is_some() || !self.download.covered_pieces.contains(index) {
            self.release_claims([index].into_iter());
        }
    }

    pub fn send_waiting_uploads(&mut self, context: &mut Context<'_>) {
        for peer_index in 0..self.peers.len() {
            while let waiting_uploads = &mut self.peers[peer_index].waiting_uploads
                && let Some(position) = waiting_uploads.iter().position(|index| self.stored_pieces.contains(*index))
            {
                let index = waiting_uploads.remove(position);
                self.send_piece(peer_index, index, context);
            }
        }
    }
}
