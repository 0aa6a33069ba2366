//! Tracks which bytes of an output have been written.

use std::collections::BTreeMap;
use std::ops::Range;

/// Maps the start of each range to its end. Ranges neither overlap nor touch.
#[derive(Default)]
pub(super) struct RangeSet(BTreeMap<u64, u64>);

impl RangeSet {
    pub fn insert(&mut self, mut range: Range<u64>) {
        while let Some((&start, &end)) = self.0.range(..=range.end).next_back()
            && end >= range.start
        {
            self.0.remove(&start);
            range = range.start.min(start)..range.end.max(end);
        }
        self.0.insert(range.start, range.end);
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|(start, end)| end - start).sum()
    }
}
