//! Sets of piece indexes, and their division into stripes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Piece `i` belongs to stripe `i % STRIPE_COUNT`. Each stripe has one importer in each site.
pub const STRIPE_COUNT: usize = 8;

/// A set of stripes, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripes(pub u8);

impl Stripes {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);

    pub fn from_fn(contains_stripe: impl Fn(usize) -> bool) -> Self {
        Self((0..STRIPE_COUNT).rev().fold(0, |bits, stripe| bits << 1 | u8::from(contains_stripe(stripe))))
    }

    pub fn contains_piece(self, index: u32) -> bool {
        self.0 >> (index as usize % STRIPE_COUNT) & 1 == 1
    }

    pub fn contains_stripes(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn iterate_indexes(self) -> impl Iterator<Item = usize> {
        (0..STRIPE_COUNT).filter(move |stripe| self.contains_piece(*stripe as u32))
    }

    /// The bits of any word of a [`PieceSet`] that belong to these stripes.
    pub fn word_mask(self) -> u64 {
        u64::from_le_bytes([self.0; 8])
    }
}

#[derive(Clone, Debug)]
pub struct PieceSet {
    words: Vec<u64>,
    len: u32,
    /// The words before this range are full, and those after it are empty.
    mixed_words: Range<usize>,
}

impl PieceSet {
    pub fn new(piece_count: u32) -> Self {
        Self { words: vec![0; piece_count.div_ceil(64) as usize], len: 0, mixed_words: 0..0 }
    }

    pub fn new_full(piece_count: u32) -> Self {
        let mut pieces = Self::new(piece_count);
        (0..piece_count).for_each(|index| _ = pieces.insert(index));
        pieces
    }

    pub fn from_words(words: impl Iterator<Item = u64>) -> Self {
        let words: Vec<u64> = words.collect();
        Self {
            len: words.iter().map(|word| word.count_ones()).sum(),
            mixed_words: 0..words.iter().rposition(|word| *word != 0).map_or(0, |index| index + 1),
            words,
        }
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn count_pieces(&self, stripes: Stripes) -> u32 {
        self.iterate_words(stripes).map(u64::count_ones).sum()
    }

    pub fn contains(&self, index: u32) -> bool {
        self.words.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns whether `index` was absent.
    pub fn insert(&mut self, index: u32) -> bool {
        let is_new = !self.contains(index);
        self.words[index as usize / 64] |= 1 << (index % 64);
        self.len += u32::from(is_new);
        self.mixed_words.end = self.mixed_words.end.max(index as usize / 64 + 1);
        if self.words[index as usize / 64] == u64::MAX {
            self.mixed_words.start +=
                self.words[self.mixed_words.start..].iter().take_while(|word| **word == u64::MAX).count();
        }
        is_new
    }

    /// Returns whether `index` was present.
    pub fn remove(&mut self, index: u32) -> bool {
        let was_present = self.contains(index);
        if was_present {
            self.words[index as usize / 64] &= !(1 << (index % 64));
            self.len -= 1;
            self.mixed_words.start = self.mixed_words.start.min(index as usize / 64);
        }
        was_present
    }

    pub fn find_first(&self, stripes: Stripes) -> Option<u32> {
        iterate_indexes(self.iterate_words(stripes)).next()
    }

    pub fn find_last(&self, stripes: Stripes) -> Option<u32> {
        let (word_index, word) = self.iterate_words(stripes).enumerate().rfind(|(_, word)| *word != 0)?;
        Some(word_index as u32 * 64 + word.ilog2())
    }

    fn iterate_words(&self, stripes: Stripes) -> impl DoubleEndedIterator<Item = u64> + ExactSizeIterator + '_ {
        let word_count = if self.len > 0 && stripes != Stripes::NONE { self.mixed_words.end } else { 0 };
        self.words[..word_count].iter().map(move |word| word & stripes.word_mask())
    }

    pub fn clear(&mut self) {
        while self.len > 0 {
            self.mixed_words.end -= 1;
            self.len -= std::mem::take(&mut self.words[self.mixed_words.end]).count_ones();
        }
        self.mixed_words = 0..0;
    }

    /// Outside this range of words, `other` has every piece of this set. It is short while pieces move roughly in order.
    pub fn bound_difference(&self, other: &Self) -> Range<usize> {
        other.mixed_words.start..self.mixed_words.end
    }

    /// Returns how many pieces of `stripes` are in this set and not in `other`.
    pub fn count_difference(&self, other: &Self, stripes: Stripes) -> u32 {
        let words = self.bound_difference(other).map(|index| self.words[index] & !other.words[index]);
        words.map(|word| (word & stripes.word_mask()).count_ones()).sum()
    }

    /// Returns the words of the pieces of `stripes` that are in this set and not in `other`.
    pub fn subtract<'a>(&'a self, other: &'a Self, stripes: Stripes) -> impl Iterator<Item = u64> + 'a {
        self.words.iter().zip(&other.words).map(move |(own, other)| own & !other & stripes.word_mask())
    }
}

/// Returns the indexes of the set bits of `words`, in ascending order.
pub fn iterate_indexes(words: impl Iterator<Item = u64>) -> impl Iterator<Item = u32> {
    words.enumerate().filter(|(_, word)| *word != 0).flat_map(|(word_index, word)| {
        std::iter::successors(Some(word), |word| Some(word & (word - 1)).filter(|rest| *rest != 0))
            .map(move |word| word_index as u32 * 64 + word.trailing_zeros())
    })
}

/// Piece indexes as runs. Each run is `2 * gap + is_long`, followed by `length - 2` if `is_long`,
/// where `gap` counts the absent pieces since the previous run. A lone piece usually takes one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRuns(Vec<u32>);

impl PieceRuns {
    pub fn encode(indexes: impl Iterator<Item = u32>) -> Self {
        let mut indexes = Vec::from_iter(indexes);
        indexes.sort_unstable();
        indexes.dedup();
        let (mut numbers, mut end) = (Vec::new(), 0);
        for run in indexes.chunk_by(|first, second| first + 1 == *second) {
            let length = run.len() as u32;
            numbers.push(2 * (run[0] - end) + u32::from(length > 1));
            numbers.extend(length.checked_sub(2));
            end = run[0] + length;
        }
        Self(numbers)
    }

    pub fn count_numbers(&self) -> usize {
        self.0.len()
    }

    /// Returns the indexes that are below `piece_count`.
    pub fn decode(&self, piece_count: u32) -> impl Iterator<Item = u32> + '_ {
        self.decode_runs().flat_map(move |run| run.start..run.end.min(piece_count))
    }

    pub fn count_pieces(&self) -> usize {
        self.decode_runs().map(|run| run.len()).sum()
    }

    fn decode_runs(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        let (mut numbers, mut end) = (self.0.iter(), 0u32);
        std::iter::from_fn(move || {
            let number = numbers.next()?;
            let start = end.saturating_add(number / 2);
            end = start.saturating_add(if number % 2 == 1 { numbers.next()?.saturating_add(2) } else { 1 });
            Some(start..end)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn runs_and_words_round_trip() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let density = rng.random();
            let indexes: Vec<u32> = (0..300).filter(|_| rng.random_bool(density)).collect();
            assert_eq!(PieceRuns::encode(indexes.iter().copied()).decode(300).collect::<Vec<_>>(), indexes);
            let mut set = PieceSet::new(300);
            assert!(indexes.iter().all(|index| set.insert(*index)));
            assert_eq!(iterate_indexes(set.words().iter().copied()).collect::<Vec<_>>(), indexes);
        }
    }

    #[test]
    fn difference_is_within_its_bound_after_any_changes() {
        let (mut rng, mut sets) = (StdRng::seed_from_u64(3), [PieceSet::new(300), PieceSet::new(300)]);
        for _ in 0..3000 {
            let (set, index) = (&mut sets[rng.random_range(0..2)], rng.random_range(0..300));
            match rng.random_range(0..8) {
                0 => set.clear(),
                1 => (0..index).for_each(|index| _ = set.insert(index)),
                2..5 => _ = set.insert(index),
                _ => _ = set.remove(index),
            }
            assert_eq!(iterate_indexes(set.words().iter().copied()).count(), set.len() as usize);
            let bound = sets[0].bound_difference(&sets[1]);
            assert!(
                iterate_indexes(sets[0].subtract(&sets[1], Stripes::ALL))
                    .all(|index| bound.contains(&(index as usize / 64)))
            );
        }
    }

    #[test]
    fn arbitrary_runs_decode_to_ascending_indexes_in_range() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..2000 {
            let runs = PieceRuns((0..8).map(|_| rng.random::<u32>() >> rng.random_range(0..32)).collect());
            let indexes: Vec<u32> = runs.decode(100).collect();
            assert!(indexes.is_sorted_by(|first, second| first < second) && indexes.iter().all(|index| *index < 100));
        }
    }
}
