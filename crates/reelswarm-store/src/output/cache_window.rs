//! Keeps only the newest part of a large output in the page cache.
//!
//! Peers ask for the newest pieces. The others would displace the user's own files, and a page that is reused soon costs
//! less than a fresh one, most of all in a virtual machine.

use std::collections::VecDeque;
use std::ops::Range;

/// Four seconds of a gigabit crowd.
const WINDOW_BYTES: u64 = 512 << 20;

pub(super) struct CacheWindow {
    /// In the order of their writes.
    ranges: VecDeque<Range<u64>>,
    excess_bytes: i64,
}

impl CacheWindow {
    pub fn new() -> Self {
        Self { ranges: VecDeque::new(), excess_bytes: -(WINDOW_BYTES as i64) }
    }

    pub fn record_write(&mut self, range: Range<u64>) {
        self.excess_bytes += (range.end - range.start) as i64;
        self.ranges.push_back(range);
    }

    /// Returns the ranges that have left the window, with adjacent ones joined.
    pub fn take_old_ranges(&mut self) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        while self.excess_bytes > 0
            && let Some(range) = self.ranges.pop_front()
        {
            self.excess_bytes -= (range.end - range.start) as i64;
            ranges.push(range);
        }
        ranges.sort_by_key(|range| range.start);
        let runs = ranges.chunk_by(|left, right| left.end == right.start);
        runs.map(|run| run[0].start..run[run.len() - 1].end).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_writes_leave_the_window_whatever_their_offsets() {
        let (mut window, unit_bytes) = (CacheWindow::new(), WINDOW_BYTES / 4);
        [5, 0, 4, 1, 2, 3, 6]
            .into_iter()
            .for_each(|index| window.record_write(index * unit_bytes..(index + 1) * unit_bytes));
        assert_eq!(window.take_old_ranges(), [0..unit_bytes, 4 * unit_bytes..6 * unit_bytes]);
        assert_eq!(window.take_old_ranges(), []);
    }
}
