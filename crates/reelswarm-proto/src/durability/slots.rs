//! Bounds the number of files that are worked on at once.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::FileId;

use super::timers::TimerSet;

pub(super) struct SlotPool {
    slot_count: usize,
    active_files: BTreeSet<FileId>,
    /// By the time at which they began to wait.
    waiting_files: TimerSet<FileId>,
}

impl SlotPool {
    pub fn new(slot_count: usize) -> Self {
        Self { slot_count, active_files: BTreeSet::new(), waiting_files: TimerSet::default() }
    }

    /// Queues `file_id` and returns `false` if no slot is free.
    pub fn acquire_slot(&mut self, file_id: FileId, now: Duration) -> bool {
        if self.active_files.len() < self.slot_count {
            self.active_files.insert(file_id);
        } else {
            self.waiting_files.schedule_timer(file_id, now);
        }
        self.has_slot(file_id)
    }

    pub fn release_slot(&mut self, file_id: FileId) {
        self.active_files.remove(&file_id);
    }

    pub fn has_slot(&self, file_id: FileId) -> bool {
        self.active_files.contains(&file_id)
    }

    pub fn has_waiting_files(&self) -> bool {
        self.waiting_files.get_next_deadline().is_some()
    }

    /// Returns the file that has waited longest, if a slot is free.
    pub fn pop_waiting_file(&mut self, now: Duration) -> Option<FileId> {
        (self.active_files.len() < self.slot_count).then(|| self.waiting_files.pop_due(now)).flatten()
    }
}
