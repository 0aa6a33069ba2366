//! Sets of one device's share numbers, stored as ranges of counters.

use reelswarm_crypto::ShareNumber;
use serde::{Deserialize, Serialize};

/// The counters `first..=last` of the daemon run `run_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareRange {
    pub run_id: u64,
    pub first: u32,
    pub last: u32,
}

impl ShareRange {
    /// Returns whether `next` starts after this range, with at least one counter between them.
    fn is_separated_from(&self, next: &Self) -> bool {
        (self.run_id, u64::from(self.last) + 1) < (next.run_id, u64::from(next.first))
    }
}

impl From<ShareNumber> for ShareRange {
    fn from(number: ShareNumber) -> Self {
        Self { run_id: number.run_id, first: number.counter, last: number.counter }
    }
}

/// Returns a number that no file has. A sibling retracts it together with `number`, so that an ordinary retraction by the
/// sharing device, which may be rejected later, does not compact the sibling's entry.
pub(crate) fn get_guard_number(number: ShareNumber) -> ShareNumber {
    ShareNumber { run_id: !number.run_id, ..number }
}

/// Ascending ranges that neither overlap nor touch, so that each set has one encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRanges(Vec<ShareRange>);

impl ShareRanges {
    pub fn as_slice(&self) -> &[ShareRange] {
        &self.0
    }

    pub fn contains_range(&self, range: ShareRange) -> bool {
        let index = self.0.partition_point(|other| (other.run_id, other.last) < (range.run_id, range.last));
        self.0.get(index).is_some_and(|other| other.run_id == range.run_id && other.first <= range.first)
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        other.0.iter().all(|range| self.contains_range(*range))
    }

    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    pub fn subtract(&self, other: &Self) -> Self {
        let mut remainders = Vec::new();
        for &range in &self.0 {
            let start = other.0.partition_point(|other| (other.run_id, other.last) < (range.run_id, range.first));
            let overlaps =
                other.0[start..].iter().take_while(|other| (other.run_id, other.first) <= (range.run_id, range.last));
            let mut next_counter = Some(range.first);
            for overlap in overlaps {
                let first = next_counter.filter(|first| *first < overlap.first);
                remainders.extend(first.map(|first| ShareRange { first, last: overlap.first - 1, ..range }));
                next_counter = overlap.last.checked_add(1).filter(|first| *first <= range.last);
            }
            remainders.extend(next_counter.map(|first| ShareRange { first, ..range }));
        }
        Self(remainders)
    }

    /// Maps each number to its [guard number](get_guard_number).
    pub(crate) fn get_guard_ranges(&self) -> Self {
        self.0.iter().map(|range| ShareRange { run_id: !range.run_id, ..*range }).collect()
    }

    /// Checks the type's invariant, which deserialization does not establish.
    pub(crate) fn is_canonical(&self) -> bool {
        self.0.iter().all(|range| range.first <= range.last) && self.0.is_sorted_by(ShareRange::is_separated_from)
    }
}

impl FromIterator<ShareRange> for ShareRanges {
    fn from_iter<I: IntoIterator<Item = ShareRange>>(ranges: I) -> Self {
        let mut ranges: Vec<ShareRange> = ranges.into_iter().collect();
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let should_merge = !previous.is_separated_from(next);
            if should_merge {
                previous.last = previous.last.max(next.last);
            }
            should_merge
        });
        Self(ranges)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn generate_ranges(rng: &mut StdRng) -> (ShareRanges, BTreeSet<(u64, u32)>) {
        let ranges: Vec<ShareRange> = (0..rng.random_range(0..6))
            .map(|_| {
                let first = rng.random_range(u32::MAX - 8..=u32::MAX);
                ShareRange { run_id: rng.random_range(0..2), first, last: first.saturating_add(rng.random_range(0..4)) }
            })
            .collect();
        let numbers = ranges.iter().flat_map(|range| (range.first..=range.last).map(|counter| (range.run_id, counter)));
        (ranges.iter().copied().collect(), numbers.collect())
    }

    #[test]
    fn ranges_agree_with_explicit_sets() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..5_000 {
            let (left, left_numbers) = generate_ranges(&mut rng);
            let (right, right_numbers) = generate_ranges(&mut rng);
            assert!(left.is_canonical(), "{left:?}");
            assert_eq!(left.is_superset(&right), left_numbers.is_superset(&right_numbers), "{left:?} {right:?}");
            let difference = left_numbers.difference(&right_numbers);
            let expected = difference.map(|&(run_id, counter)| ShareRange { run_id, first: counter, last: counter });
            assert_eq!(left.subtract(&right), expected.collect(), "{left:?} {right:?}");
            assert_eq!(left == right, left_numbers == right_numbers, "{left:?} {right:?}");
        }
    }
}
