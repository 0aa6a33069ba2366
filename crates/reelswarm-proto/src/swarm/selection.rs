//! Chooses the piece to claim from a peer.

use rand::RngExt;
use rand::rngs::StdRng;

use super::Context;
use super::exchange::Exchange;
use super::peer::Peer;
use super::piece_set::{STRIPE_COUNT, Stripes, iterate_indexes};

/// The rarest piece is sought in this many words of 64 pieces at each end of the candidates: the
/// oldest and the newest. That bounds the time of a choice and keeps writes close together.
const END_WORD_COUNT: usize = 3;
/// Pieces that at least this many peers have are equally common, and are taken in order.
const MAX_HOLDER_COUNT: usize = 8;

impl Exchange {
    pub fn select_piece(&self, sender: &Peer, suggested_index: Option<u32>, context: &mut Context<'_>) -> Option<u32> {
        // A piece that has entered the site is not imported again.
        let is_import = !sender.is_same_site && !self.download.is_mesh_stalled;
        let is_reliable =
            |peer: &Peer| !peer.has_slow_uplink && peer.late_claims.is_empty() && !peer.has_late_upload(context.now);
        let neighbours: Vec<&Peer> =
            self.peers.iter().filter(|peer| is_import && peer.is_mesh() && is_reliable(peer)).collect();
        let get_candidates = |word_index: usize| match sender.pieces.words()[word_index]
            & !self.download.covered_pieces.words()[word_index]
            & sender.accepted_stripes.word_mask()
        {
            0 => 0,
            word => neighbours.iter().fold(word, |word, peer| word & !peer.pieces.words()[word_index]),
        };
        let is_candidate = |index: &u32| {
            *index < self.layout.piece_count() && get_candidates(*index as usize / 64) >> (index % 64) & 1 == 1
        };
        let word_indexes = sender.pieces.bound_difference(&self.download.covered_pieces);
        let mut words =
            word_indexes.map(|word_index| (word_index, get_candidates(word_index))).filter(|(_, word)| *word != 0);
        suggested_index.filter(is_candidate).or_else(|| {
            // Rarity counts only among the peers that could get the piece from this device next.
            let is_competitor = |peer: &&Peer| {
                peer.is_mesh() == sender.is_mesh() && peer.interest != Stripes::NONE && !peer.has_slow_uplink
            };
            match self.peers.iter().filter(is_competitor).collect::<Vec<_>>().as_slice() {
                [] => words.next().map(|(word_index, word)| word_index as u32 * 64 + word.trailing_zeros()),
                peers => {
                    let end_word_count = if sender.is_mesh() { END_WORD_COUNT } else { END_WORD_COUNT * STRIPE_COUNT };
                    select_rarest(words, end_word_count, peers, context.rng)
                }
            }
        })
    }
}

/// `words` has the index and the candidates of each word that has any.
fn select_rarest(
    mut words: impl DoubleEndedIterator<Item = (usize, u64)>,
    end_word_count: usize,
    peers: &[&Peer],
    rng: &mut StdRng,
) -> Option<u32> {
    let oldest_words: Vec<(usize, u64)> = words.by_ref().take(end_word_count).collect();
    let (mut selected_index, mut min_holder_count, mut tie_count) = (None, usize::MAX, 0);
    for (word_index, word) in oldest_words.into_iter().chain(words.rev().take(end_word_count)) {
        // Bit `b` of `exceeds[n]` is set if more than `n` peers have piece `b` of this word.
        let mut exceeds = [0u64; MAX_HOLDER_COUNT];
        for peer in peers {
            let mut carry = peer.pieces.words()[word_index];
            for bits in &mut exceeds {
                (*bits, carry) = (*bits | carry, *bits & carry);
            }
        }
        let Some(holder_count) = exceeds.iter().position(|bits| word & !bits != 0) else {
            selected_index.get_or_insert(word_index as u32 * 64 + word.trailing_zeros());
            continue;
        };
        if holder_count < min_holder_count {
            (min_holder_count, tie_count) = (holder_count, 0);
        }
        if holder_count == min_holder_count {
            let rarest_bits = word & !exceeds[holder_count];
            tie_count += rarest_bits.count_ones() as usize;
            if let Some(bit_index) = iterate_indexes([rarest_bits].into_iter()).nth(rng.random_range(0..tie_count)) {
                selected_index = Some(word_index as u32 * 64 + bit_index);
            }
        }
    }
    selected_index
}
