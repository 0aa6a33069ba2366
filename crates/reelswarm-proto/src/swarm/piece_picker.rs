//! Tracks which pieces a download still needs, and chooses the one to claim from a peer.

use std::cell::LazyCell;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::piece_set::{PieceSet, STRIPE_COUNT, Stripes, iterate_indexes};

/// The rarest piece is sought among about this many words of 64 pieces at each end of the candidates: the
/// oldest and the newest. That bounds the time of a choice and keeps writes close together.
const END_WORD_COUNT: usize = 3;
/// Pieces that at least this many peers have are equally common, and are taken in order.
const MAX_HOLDER_COUNT: usize = 8;

/// Consecutive pieces that the driver needs.
#[derive(Clone, Debug)]
pub struct PieceRequest {
    pub indexes: Range<u32>,
    /// Pieces with a deadline are claimed before all others: the earliest deadline first, in ascending order.
    /// A deadline before `Duration::MAX` marks a reader, which will request further pieces.
    pub deadline: Option<Duration>,
}

/// The pieces that one offer allows. Most offers are declined before the lists of other peers are needed.
pub struct Candidates<'a, E, R> {
    pub sender_pieces: &'a PieceSet,
    pub stripes: Stripes,
    pub suggested_index: Option<u32>,
    /// Whether the suggested piece precedes those with a deadline, which neighbours are likely to deliver.
    pub prefers_suggestion: bool,
    /// A later deadline is ignored.
    pub max_deadline: Duration,
    /// Pieces in any of these sets are available from a closer peer.
    pub excluded_sets: LazyCell<Vec<&'a PieceSet>, E>,
    /// A piece is rare if few of these sets have it.
    pub rarity_sets: LazyCell<Vec<&'a PieceSet>, R>,
}

pub struct PiecePicker {
    piece_count: u32,
    /// Pieces that are requested and not stored.
    missing_pieces: PieceSet,
    /// Pieces that are not missing, are being stored, or are claimed and not late.
    covered_pieces: PieceSet,
    /// Pieces that have arrived and that the driver is verifying and writing.
    storing_pieces: PieceSet,
    /// The earliest deadline first. Each range starts at a missing piece.
    urgent_ranges: Vec<(Duration, Range<u32>)>,
    has_reader: bool,
}

impl PiecePicker {
    /// Requests every piece, without a deadline.
    pub fn new(piece_count: u32) -> Self {
        let [covered_pieces, storing_pieces] = [piece_count; 2].map(PieceSet::new);
        Self {
            piece_count,
            missing_pieces: PieceSet::new_full(piece_count),
            covered_pieces,
            storing_pieces,
            urgent_ranges: Vec::new(),
            has_reader: false,
        }
    }

    /// Replaces the requested pieces. Indexes beyond the file are ignored.
    pub fn set_requests(&mut self, requests: &[PieceRequest], stored_pieces: &PieceSet) {
        let previous_pieces = std::mem::replace(&mut self.missing_pieces, PieceSet::new(self.piece_count));
        self.urgent_ranges.clear();
        self.has_reader = requests.iter().any(|request| request.deadline.is_some_and(|time| time < Duration::MAX));
        for request in requests {
            let indexes = request.indexes.start..request.indexes.end.min(self.piece_count);
            self.urgent_ranges.extend(request.deadline.map(|deadline| (deadline, indexes.clone())));
            indexes
                .filter(|index| !stored_pieces.contains(*index))
                .for_each(|index| _ = self.missing_pieces.insert(index));
        }
        self.urgent_ranges.sort_by_key(|(deadline, _)| *deadline);
        self.trim_urgent_ranges();
        for index in 0..self.piece_count {
            if !self.missing_pieces.contains(index) {
                self.covered_pieces.insert(index);
            } else if !previous_pieces.contains(index) {
                self.release_claim(index);
            }
        }
    }

    pub fn missing_count(&self) -> u32 {
        self.missing_pieces.len()
    }

    pub fn iterate_missing_pieces(&self) -> impl Iterator<Item = u32> {
        iterate_indexes(self.missing_pieces.words().iter().copied())
    }

    pub fn storing_count(&self) -> usize {
        self.storing_pieces.len() as usize
    }

    pub fn has_reader(&self) -> bool {
        self.has_reader
    }

    pub fn is_claimable(&self, index: u32) -> bool {
        index < self.piece_count && !self.covered_pieces.contains(index)
    }

    pub fn has_claimable_piece(&self) -> bool {
        self.covered_pieces.len() < self.piece_count
    }

    /// Returns the missing piece that is needed first.
    pub fn find_next_piece(&self) -> Option<u32> {
        let urgent_index = self.iterate_urgent_ranges().next().map(|indexes| indexes.start);
        urgent_index.or_else(|| self.missing_pieces.find_first(Stripes::ALL))
    }

    pub fn iterate_urgent_ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.urgent_ranges.iter().map(|(_, indexes)| indexes.clone())
    }

    pub fn record_claim(&mut self, index: u32) {
        self.covered_pieces.insert(index);
    }

    /// Returns whether the piece can be claimed again.
    pub fn release_claim(&mut self, index: u32) -> bool {
        self.missing_pieces.contains(index) && !self.storing_pieces.contains(index) && self.covered_pieces.remove(index)
    }

    /// Returns whether the piece is needed. If so, it counts as being stored.
    pub fn record_arrival(&mut self, index: u32) -> bool {
        let is_needed = self.missing_pieces.contains(index) && self.storing_pieces.insert(index);
        if is_needed {
            self.covered_pieces.insert(index);
        }
        is_needed
    }

    pub fn record_invalid_piece(&mut self, index: u32) {
        self.storing_pieces.remove(index);
    }

    pub fn record_stored_piece(&mut self, index: u32) {
        self.covered_pieces.insert(index);
        self.storing_pieces.remove(index);
        self.missing_pieces.remove(index);
        self.trim_urgent_ranges();
    }

    /// Prefers a piece with a deadline, then the suggested piece, then the rarest.
    pub fn select_piece<'a>(
        &self,
        candidates: &Candidates<'a, impl FnOnce() -> Vec<&'a PieceSet>, impl FnOnce() -> Vec<&'a PieceSet>>,
        rng: &mut StdRng,
    ) -> Option<u32> {
        let Candidates {
            sender_pieces,
            stripes,
            suggested_index,
            prefers_suggestion,
            max_deadline,
            excluded_sets,
            rarity_sets,
        } = candidates;
        let get_word = |word_index: usize| match sender_pieces.words()[word_index]
            & !self.covered_pieces.words()[word_index]
            & stripes.word_mask()
        {
            0 => 0,
            word => excluded_sets.iter().fold(word, |word, pieces| word & !pieces.words()[word_index]),
        };
        let is_candidate =
            |index: &u32| *index < self.piece_count && get_word(*index as usize / 64) >> (index % 64) & 1 == 1;
        let word_indexes = sender_pieces.bound_difference(&self.covered_pieces);
        let urgent_index =
            self.urgent_ranges.iter().take_while(|(deadline, _)| deadline <= max_deadline).find_map(|(_, indexes)| {
                let start = word_indexes.start.max(indexes.start as usize / 64);
                let words = (start..word_indexes.end.min(indexes.end.div_ceil(64) as usize)).map(get_word);
                iterate_indexes(words).map(|offset| start as u32 * 64 + offset).find(|index| indexes.contains(index))
            });
        let suggested_index = suggested_index.filter(is_candidate);
        suggested_index.filter(|_| *prefers_suggestion).or(urgent_index).or(suggested_index).or_else(|| {
            let mut words = word_indexes
                .map(|word_index| (word_index, get_word(word_index)))
                .filter(|(_, word)| *word != 0)
                .peekable();
            let (word_index, word) = *words.peek()?;
            if rarity_sets.is_empty() {
                return Some(word_index as u32 * 64 + word.trailing_zeros());
            }
            let end_word_count = END_WORD_COUNT * STRIPE_COUNT / stripes.0.count_ones().max(1) as usize;
            select_rarest(words, end_word_count, rarity_sets, rng)
        })
    }

    fn trim_urgent_ranges(&mut self) {
        self.urgent_ranges.retain_mut(|(_, indexes)| {
            indexes.start = indexes.clone().find(|index| self.missing_pieces.contains(*index)).unwrap_or(indexes.end);
            indexes.start < indexes.end
        });
    }
}

/// `words` has the index and the candidates of each word that has any.
fn select_rarest(
    mut words: impl DoubleEndedIterator<Item = (usize, u64)>,
    end_word_count: usize,
    rarity_sets: &[&PieceSet],
    rng: &mut StdRng,
) -> Option<u32> {
    let oldest_words: Vec<(usize, u64)> = words.by_ref().take(end_word_count).collect();
    let (mut selected_index, mut min_holder_count, mut tie_count) = (None, usize::MAX, 0);
    for (word_index, word) in oldest_words.into_iter().chain(words.rev().take(end_word_count)) {
        // Bit `b` of `exceeds[n]` is set if more than `n` peers have piece `b` of this word.
        let mut exceeds = [0u64; MAX_HOLDER_COUNT];
        for pieces in rarity_sets {
            let mut carry = pieces.words()[word_index];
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
