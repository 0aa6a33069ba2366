//! Decides which pieces of one file its readers request, and which of them stay in memory.
//!
//! Half of the capacity is read-ahead, which the readers divide. The other half keeps the pieces that were read last,
//! for neighbours that are slightly behind and for a short seek back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::swarm::PieceRequest;

/// The memory of the pieces that are kept only for readers, in all files together.
pub const MAX_READER_BYTES: usize = 64 << 20;
/// A request costs a pass over the file's pieces and a message to each peer, so a window moves in this many steps.
const STEPS_PER_WINDOW: usize = 4;
/// The first step of every reader precedes the remainder of any window.
const READ_AHEAD_DELAY: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReaderId(pub u64);

struct Reader {
    /// The pieces that it has yet to read, in ascending order.
    ranges: VecDeque<Range<u32>>,
    /// The initial number of pieces in `ranges`.
    total_count: u64,
    /// The pieces that it has read since the last requests.
    read_count: usize,
    last_read_time: Duration,
}

#[derive(Default)]
pub struct ReadWindows {
    readers: BTreeMap<ReaderId, Reader>,
    /// In pieces.
    capacity: usize,
    /// The pieces in memory, oldest first.
    buffered_indexes: Vec<u32>,
}

impl ReadWindows {
    pub fn has_reader(&self) -> bool {
        !self.readers.is_empty()
    }

    /// Returns how many pieces the longest reader has read, and how many it reads in all.
    pub fn get_progress(&self) -> Option<(u64, u64)> {
        let reader = self.readers.values().max_by_key(|reader| reader.total_count)?;
        Some((reader.total_count - count_pieces(&reader.ranges), reader.total_count))
    }

    /// Returns whether `capacity` has changed.
    pub fn set_capacity(&mut self, capacity: usize) -> bool {
        std::mem::replace(&mut self.capacity, capacity) != capacity
    }

    /// Adds a reader, or replaces its `ranges`.
    pub fn set_ranges(&mut self, reader_id: ReaderId, ranges: impl IntoIterator<Item = Range<u32>>, now: Duration) {
        let ranges = VecDeque::from_iter(ranges.into_iter().filter(|indexes| !indexes.is_empty()));
        self.readers.insert(
            reader_id,
            Reader { total_count: count_pieces(&ranges), ranges, read_count: 0, last_read_time: now },
        );
    }

    pub fn remove_reader(&mut self, reader_id: ReaderId) {
        self.readers.remove(&reader_id);
    }

    /// Records that the reader needs no piece before `index`. Returns whether new requests are due.
    pub fn advance_reader(&mut self, reader_id: ReaderId, index: u32, now: Duration) -> bool {
        let step_length = self.compute_step_length();
        let Some(reader) = self.readers.get_mut(&reader_id) else { return false };
        while let Some(indexes) = reader.ranges.pop_front_if(|indexes| indexes.start < index) {
            reader.read_count += (indexes.start..indexes.end.min(index)).len();
            if index < indexes.end {
                reader.ranges.push_front(index..indexes.end);
            }
        }
        reader.last_read_time = now;
        reader.read_count >= step_length
    }

    pub fn record_buffered_piece(&mut self, index: u32) {
        self.buffered_indexes.push(index);
    }

    /// Returns the requests of all readers.
    pub fn move_windows(&mut self) -> Vec<PieceRequest> {
        let (step_length, window_length) = (self.compute_step_length(), self.compute_window_length());
        let mut requests = Vec::new();
        for reader in self.readers.values_mut() {
            reader.read_count = 0;
            let window = Vec::from_iter(reader.ranges.iter().cloned().flatten().take(window_length));
            let (first_step, remainder) = window.split_at(step_length.min(window.len()));
            for (indexes, delay) in [(first_step, Duration::ZERO), (remainder, READ_AHEAD_DELAY)] {
                let (runs, deadline) =
                    (indexes.chunk_by(|first, second| first + 1 == *second), Some(reader.last_read_time + delay));
                requests.extend(runs.map(|run| PieceRequest { indexes: run[0]..run[0] + run.len() as u32, deadline }));
            }
            // An idle reader keeps its peers.
            requests.push(PieceRequest { indexes: 0..0, deadline: Some(reader.last_read_time) });
        }
        requests
    }

    /// Returns the pieces that have to leave the memory. None of them is among `requests`.
    pub fn take_excess_pieces(&mut self, requests: &[PieceRequest]) -> Vec<u32> {
        let requested = BTreeSet::from_iter(requests.iter().flat_map(|request| request.indexes.clone()));
        let unrequested_count = self.buffered_indexes.iter().filter(|index| !requested.contains(index)).count();
        let unrequested = self.buffered_indexes.extract_if(.., |index| !requested.contains(index));
        unrequested.take(unrequested_count.saturating_sub(self.capacity / 2)).collect()
    }

    fn compute_window_length(&self) -> usize {
        let active_count = self.readers.values().filter(|reader| !reader.ranges.is_empty()).count();
        (self.capacity / 2 / active_count.max(1)).max(1)
    }

    fn compute_step_length(&self) -> usize {
        self.compute_window_length().div_ceil(STEPS_PER_WINDOW)
    }
}

fn count_pieces(ranges: &VecDeque<Range<u32>>) -> u64 {
    ranges.iter().map(|indexes| indexes.len() as u64).sum()
}
