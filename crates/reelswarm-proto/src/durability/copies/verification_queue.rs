//! The one queue of the rereads that receipts need. It bounds the load that requests put on the store's disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use reelswarm_crypto::FileId;

/// More than one, so that a small file does not wait behind a large one. Releases leave the last one to urgent reads.
const MAX_RUNNING_COUNT: usize = 4;
/// Beyond either bound, a request of a release is refused as `Busy`. A disk reads the bytes in 7 minutes at 500 MB/s.
const MAX_WAITING_COUNT: usize = 64;
const MAX_WAITING_BYTES: u64 = 200_000_000_000;
/// Beyond this bound, an urgent read is refused too.
const MAX_URGENT_WAITING_COUNT: usize = 4 * MAX_WAITING_COUNT;
/// Requesters poll every 8 s at least. A waiting read that nobody has requested for this long is dropped.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

struct WaitingRead {
    file_id: FileId,
    size_bytes: u64,
    is_urgent: bool,
    request_time: Duration,
}

#[derive(Default)]
pub(super) struct VerificationQueue {
    /// When each running read began.
    start_times: BTreeMap<FileId, Duration>,
    waiting_reads: VecDeque<WaitingRead>,
}

impl VerificationQueue {
    /// Adds or renews the read of `file_id`, unless it is running or the queue is full. `is_urgent` marks a read that a
    /// save or a repair waits for.
    pub fn request_read(&mut self, file_id: FileId, size_bytes: u64, is_urgent: bool, now: Duration) {
        let has_room = if is_urgent { self.waiting_reads.len() < MAX_URGENT_WAITING_COUNT } else { !self.is_full() };
        if let Some(read) = self.waiting_reads.iter_mut().find(|read| read.file_id == file_id) {
            (read.is_urgent, read.request_time) = (read.is_urgent || is_urgent, now);
        } else if has_room && !self.start_times.contains_key(&file_id) {
            self.waiting_reads.push_back(WaitingRead { file_id, size_bytes, is_urgent, request_time: now });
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
        self.waiting_reads.retain(|read| read.is_urgent || now < read.request_time + REQUEST_TIMEOUT);
        let index = self.waiting_reads.iter().position(|read| read.is_urgent).or((free_count > 1).then_some(0))?;
        let file_id = self.waiting_reads.remove(index)?.file_id;
        self.start_times.insert(file_id, now);
        Some(file_id)
    }

    pub fn remove_read(&mut self, file_id: FileId) {
        self.start_times.remove(&file_id);
        self.waiting_reads.retain(|read| read.file_id != file_id);
    }
}
