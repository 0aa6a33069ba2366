//! The one queue of the rereads that receipts need. It bounds the load that requests put on the store's disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reelswarm_crypto::FileId;

/// More than one, so that a small file does not wait behind a large one. The last one is reserved for new pins.
const MAX_RUNNING_COUNT: usize = 4;
/// Beyond either bound, a request of a release is refused as `Busy`. A disk reads the bytes in 7 minutes at 500 MB/s.
const MAX_WAITING_COUNT: usize = 64;
const MAX_WAITING_BYTES: u64 = 200_000_000_000;
/// The bound for the reads of each higher priority.
const MAX_URGENT_WAITING_COUNT: usize = 4 * MAX_WAITING_COUNT;
/// Requesters poll every 8 s at least. A waiting read that nobody has requested for this long is dropped.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// What waits for a read, in ascending order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadPriority {
    Release,
    /// Only this device, which has repaired its pin. After an outage of the store, every pin needs such a read.
    RepairedPin,
    /// A save, or another device's repair.
    NewPin,
}

struct WaitingRead {
    file_id: FileId,
    size_bytes: u64,
    priority: ReadPriority,
    request_time: Duration,
}

#[derive(Default)]
pub(super) struct VerificationQueue {
    /// When each running read began.
    start_times: BTreeMap<FileId, Duration>,
    waiting_reads: VecDeque<WaitingRead>,
}

impl VerificationQueue {
    /// Adds or renews the read of `file_id`, unless it is running or the queue is full.
    pub fn request_read(&mut self, file_id: FileId, size_bytes: u64, priority: ReadPriority, now: Duration) {
        let has_room = match priority {
            ReadPriority::Release => !self.is_full(),
            _ => self.waiting_reads.iter().filter(|read| read.priority == priority).count() < MAX_URGENT_WAITING_COUNT,
        };
        if let Some(read) = self.waiting_reads.iter_mut().find(|read| read.file_id == file_id) {
            (read.priority, read.request_time) = (read.priority.max(priority), now);
        } else if has_room && !self.start_times.contains_key(&file_id) {
            self.waiting_reads.push_back(WaitingRead { file_id, size_bytes, priority, request_time: now });
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting_reads.len() >= MAX_WAITING_COUNT
            || self.waiting_reads.iter().map(|read| read.size_bytes).sum::<u64>() >= MAX_WAITING_BYTES
    }

    pub fn has_read(&self, file_id: FileId) -> bool {
        self.start_times.contains_key(&file_id) || self.waiting_reads.iter().any(|read| read.file_id == file_id)
    }

    pub fn get_start_time(&self, file_id: FileId) -> Option<Duration> {
        self.start_times.get(&file_id).copied()
    }

    /// Returns a read that may begin now, and records it as running.
    pub fn start_next_read(&mut self, now: Duration) -> Option<FileId> {
        let free_count = MAX_RUNNING_COUNT - self.start_times.len();
        if free_count == 0 {
            return None;
        }
        self.waiting_reads
            .retain(|read| read.priority > ReadPriority::Release || now < read.request_time + REQUEST_TIMEOUT);
        let priority = self.waiting_reads.iter().map(|read| read.priority).max();
        let priority = priority.filter(|&priority| priority == ReadPriority::NewPin || free_count > 1)?;
        let index = self.waiting_reads.iter().position(|read| read.priority == priority)?;
        let file_id = self.waiting_reads.remove(index)?.file_id;
        self.start_times.insert(file_id, now);
        Some(file_id)
    }

    pub fn remove_read(&mut self, file_id: FileId) {
        self.start_times.remove(&file_id);
        self.waiting_reads.retain(|read| read.file_id != file_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_for_a_save_starts_at_once_although_every_pin_was_repaired() {
        let (mut queue, now) = (VerificationQueue::default(), Duration::ZERO);
        let build_id = |index: usize| FileId::from_bytes(std::array::from_fn(|byte| (index >> (8 * (byte % 2))) as u8));
        for index in 1..=2 * MAX_URGENT_WAITING_COUNT {
            queue.request_read(build_id(index), 1, ReadPriority::RepairedPin, now);
            queue.start_next_read(now);
        }
        queue.request_read(build_id(0), 1, ReadPriority::NewPin, now);
        assert_eq!(queue.start_next_read(now), Some(build_id(0)));
    }
}
