//! Experiment: a pull mesh inside each site. `TUNE_PULL` is the number of requests in flight.

use rand::seq::SliceRandom;

use super::exchange::Exchange;
use super::message::{Answer, SwarmMessage, Update};
use super::peer::PieceInFlight;
use super::{Context, tune};

impl Exchange {
    /// Requests the rarest piece from idle neighbours, one request each.
    pub fn pull_pieces(&mut self, context: &mut Context<'_>) {
        let mut request_count: usize =
            self.peers.iter().filter(|peer| peer.is_mesh()).map(|peer| peer.claims.len()).sum();
        let mut peer_indexes: Vec<usize> = (0..self.peers.len()).collect();
        peer_indexes.shuffle(context.rng);
        for peer_index in peer_indexes {
            let peer = &self.peers[peer_index];
            if request_count < tune!("PULL", 0.0) as usize
                && peer.is_mesh()
                && peer.claims.len() + peer.late_claims.len() < tune!("PULL_PEER", 1.0) as usize
                && let Some(index) = self.select_piece(peer, None, context)
            {
                request_count += 1;
                self.download.covered_pieces.insert(index);
                self.peers[peer_index].claims.push_back(PieceInFlight { index, time: context.now });
                self.peers[peer_index].pending_update.answers.push(Answer::Claim(index));
            }
        }
    }

    /// Announces new pieces to neighbours that no other message has told for four pieces or 250 ms.
    pub fn announce_pieces(&mut self, context: &mut Context<'_>) {
        let is_idle = (context.now - self.download.last_progress_time).as_millis() > 250;
        for peer in self.peers.iter_mut().filter(|peer| peer.is_open && peer.is_mesh() && tune!("PULL", 0.0) > 0.0) {
            let new_count = self.stored_order[peer.announced_count..]
                .iter()
                .filter(|index| peer.useful_pieces.contains(**index))
                .count();
            if new_count >= if is_idle { 1 } else { 4 } {
                let update = Update { new_pieces: peer.take_announcement(&self.stored_order), ..Update::default() };
                context.send(peer.id, SwarmMessage::Update(self.swarm_id, update));
            }
        }
    }
}
