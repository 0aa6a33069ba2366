//! The pieces that readers wait for, as the sharer knows them.

use std::collections::VecDeque;
use std::ops::Range;

/// A further range replaces the oldest one, whose reader repeats it if it still waits.
const MAX_RANGE_COUNT: usize = 32;
/// The longest read-ahead, in the smallest pieces.
const MAX_RANGE_LENGTH: u32 = 2048;

#[derive(Default)]
pub struct PriorityRanges(VecDeque<Range<u32>>);

impl PriorityRanges {
    pub fn insert_range(&mut self, indexes: Range<u32>) {
        if self.0.len() == MAX_RANGE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(indexes.start..indexes.end.min(indexes.start.saturating_add(MAX_RANGE_LENGTH)));
    }

    /// Returns the first pending and eligible piece of one range, in round-robin order. Forgets a range once none of
    /// its pieces is pending.
    pub fn find_piece(&mut self, is_pending: impl Fn(u32) -> bool, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        (0..self.0.len()).find_map(|_| {
            let indexes = self.0.pop_front()?;
            let mut indexes = indexes.clone().find(|index| is_pending(*index))?..indexes.end;
            self.0.push_back(indexes.clone());
            indexes.find(|index| is_pending(*index) && is_eligible(*index))
        })
    }
}
