//! Decides which written chunks are read back next. Performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A chunk is read once this much was written after it, so that it has left the cache of most drives. Towards the end the
/// lag is the amount that is still missing, because the rest would have to be read after the last write.
pub(super) const LAG_BYTES: u64 = 128 << 20;
/// One read covers adjacent chunks up to this length.
pub(super) const MAX_BATCH_BYTES: u64 = 4 << 20;

/// Bounds on the number of adjacent chunks in one read.
#[derive(Clone, Copy)]
pub(super) struct BatchLimits {
    /// A batch with half of `MAX_BATCH_BYTES` may have fewer.
    pub min_count: usize,
    pub max_count: usize,
}

impl BatchLimits {
    pub const NONE: Self = Self { min_count: 1, max_count: usize::MAX };
}

pub(super) struct ReadQueue {
    /// The chunks that are not due yet, in the order of their writes.
    recent_chunks: VecDeque<Range<u64>>,
    recent_bytes: u64,
    missing_bytes: u64,
    written_count: usize,
    synced_count: usize,
    /// Maps the start of each due chunk to its end.
    due_chunks: BTreeMap<u64, u64>,
}

impl ReadQueue {
    pub fn new(size_bytes: u64) -> Self {
        let (recent_chunks, recent_bytes, written_count, synced_count, due_chunks) = Default::default();
        Self { recent_chunks, recent_bytes, missing_bytes: size_bytes, written_count, synced_count, due_chunks }
    }

    /// Returns a queue in which exactly `chunks` are due.
    pub fn from_due_chunks(chunks: impl Iterator<Item = Range<u64>>) -> Self {
        Self { due_chunks: chunks.map(|chunk| (chunk.start, chunk.end)).collect(), ..Self::new(0) }
    }

    pub fn push_write(&mut self, chunk: Range<u64>) {
        self.recent_bytes += chunk.end - chunk.start;
        self.missing_bytes = self.missing_bytes.saturating_sub(chunk.end - chunk.start);
        self.written_count += 1;
        self.recent_chunks.push_back(chunk);
    }

    pub fn written_count(&self) -> usize {
        self.written_count
    }

    pub fn has_unsynced_chunks(&self) -> bool {
        self.synced_count < self.written_count
    }

    /// `written_count` is the value from before the sync.
    pub fn record_sync(&mut self, written_count: usize) {
        self.synced_count = written_count.min(self.written_count);
    }

    pub fn has_due_chunks(&mut self) -> bool {
        while self.written_count - self.recent_chunks.len() < self.synced_count
            && let Some(Range { start, end }) = self.recent_chunks.front().cloned()
            && self.recent_bytes - (end - start) >= LAG_BYTES.min(self.missing_bytes)
        {
            self.recent_chunks.pop_front();
            self.recent_bytes -= end - start;
            self.due_chunks.insert(start, end);
        }
        !self.due_chunks.is_empty()
    }

    pub fn count_due_chunks(&mut self) -> usize {
        if self.has_due_chunks() { self.due_chunks.len() } else { 0 }
    }

    /// Returns the first adjacent due chunks that are within `limits`.
    pub fn take_batch(&mut self, limits: BatchLimits) -> Option<Vec<Range<u64>>> {
        self.has_due_chunks().then_some(())?;
        let is_sufficient = |chunks: &[Range<u64>]| {
            chunks.len() >= limits.min_count || chunks[chunks.len() - 1].end - chunks[0].start >= MAX_BATCH_BYTES / 2
        };
        let mut chunks: Vec<Range<u64>> = Vec::new();
        for (&start, &end) in &self.due_chunks {
            if let (Some(first), Some(last)) = (chunks.first(), chunks.last())
                && (start != last.end || end - first.start > MAX_BATCH_BYTES || chunks.len() == limits.max_count)
            {
                if is_sufficient(&chunks) {
                    break;
                }
                chunks.clear();
            }
            chunks.push(start..end);
        }
        is_sufficient(&chunks).then_some(())?;
        chunks.iter().for_each(|chunk| _ = self.due_chunks.remove(&chunk.start));
        Some(chunks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: u64 = MAX_BATCH_BYTES / 4;

    fn write_chunks(queue: &mut ReadQueue, indexes: impl IntoIterator<Item = u64>) {
        indexes.into_iter().for_each(|index| queue.push_write(index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES));
    }

    fn take_batches(queue: &mut ReadQueue) -> Vec<Vec<u64>> {
        let list_indexes = |chunks: Vec<Range<u64>>| chunks.iter().map(|chunk| chunk.start / CHUNK_BYTES).collect();
        std::iter::from_fn(|| queue.take_batch(BatchLimits::NONE)).map(list_indexes).collect()
    }

    #[test]
    fn chunk_is_due_only_after_its_sync_and_the_lag() {
        let (mut queue, lag_count) = (ReadQueue::new(u64::MAX), LAG_BYTES / CHUNK_BYTES);
        write_chunks(&mut queue, 0..lag_count + 2);
        assert!(!queue.has_due_chunks());
        queue.record_sync(1);
        assert_eq!(take_batches(&mut queue), [[0]]);
        queue.record_sync(queue.written_count());
        assert_eq!(take_batches(&mut queue), [[1]]);
    }

    #[test]
    fn lag_shrinks_to_the_missing_bytes_and_adjacent_chunks_form_batches() {
        let mut queue = ReadQueue::new(11 * CHUNK_BYTES);
        write_chunks(&mut queue, [9, 3, 1, 0, 2, 4, 5, 6, 7]);
        queue.record_sync(queue.written_count());
        assert_eq!(take_batches(&mut queue), [vec![0, 1, 2, 3], vec![4, 5], vec![9]]);
    }

    #[test]
    fn small_chunks_are_limited_by_their_count() {
        let mut queue = ReadQueue::from_due_chunks([0, 1, 3, 4, 5, 6, 7].into_iter().map(|start| start..start + 1));
        let limits = BatchLimits { min_count: 3, max_count: 4 };
        assert_eq!([(); 2].map(|()| queue.take_batch(limits)), [Some(vec![3..4, 4..5, 5..6, 6..7]), None]);
    }

    #[test]
    fn short_runs_stay_due_while_a_minimum_applies() {
        let chunks = [0, 2, 3, 5].map(|index| index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES);
        let mut queue = ReadQueue::from_due_chunks(chunks.iter().cloned());
        assert_eq!(queue.take_batch(BatchLimits { min_count: 4, max_count: 8 }).unwrap(), chunks[1..3]);
        assert_eq!(queue.take_batch(BatchLimits { min_count: 4, max_count: 8 }), None);
        assert_eq!(take_batches(&mut queue), [[0], [5]]);
    }
}
