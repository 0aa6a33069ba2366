//! A set of byte offsets.

use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default)]
pub(crate) struct RangeSet {
    /// Maps the start of each range to its end. Ranges neither overlap nor touch.
    ranges: BTreeMap<u64, u64>,
    total_bytes: u64,
}

impl RangeSet {
    pub fn insert(&mut self, mut range: Range<u64>) {
        while let Some((&start, &end)) = self.ranges.range(..=range.end).next_back()
            && end >= range.start
        {
            self.ranges.remove(&start);
            self.total_bytes -= end - start;
            range = range.start.min(start)..range.end.max(end);
        }
        self.ranges.insert(range.start, range.end);
        self.total_bytes += range.end - range.start;
    }

    pub fn contains(&self, range: &Range<u64>) -> bool {
        self.ranges.range(..=range.start).next_back().is_some_and(|(_, &end)| end >= range.end)
    }

    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.ranges.range(..range.end).next_back().is_some_and(|(_, &end)| end > range.start)
    }

    pub fn count_bytes(&self) -> u64 {
        self.total_bytes
    }
}
