//! Tracks which local records have changed, and encodes them for the next write.

use std::time::Duration;

use super::Durability;
use super::records::{DeviceRecord, RecordKey, encode_value};

/// Bounds on the interval between writes of the uptime. A restart extends the timers by at most one interval.
pub(super) const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_mins(10);

impl Durability {
    pub(super) fn get_uptime(&self, now: Duration) -> Duration {
        self.copies.get_uptime(now)
    }

    pub(super) fn checkpoint_uptime(&mut self, now: Duration) {
        if now >= self.next_checkpoint_time {
            let interval = self.settings.grace_period.min(self.settings.absence_delay) / 16;
            self.next_checkpoint_time = now + interval.clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL);
            if self.copies.iter_file_ids().next().is_some() {
                self.dirty_keys.insert(RecordKey::Device);
            }
        }
    }

    pub(super) fn mark_record(&mut self, key: RecordKey) {
        self.dirty_keys.insert(key);
        self.has_visible_change = true;
    }

    pub fn has_dirty_records(&self) -> bool {
        !self.dirty_keys.is_empty() || self.copies.has_dirty_records()
    }

    /// Whether a user is waiting for a dirty record: the final state of a share.
    pub fn has_urgent_records(&self) -> bool {
        matches!(self.dirty_keys.last(), Some(RecordKey::Share(_)))
    }

    /// Encodes the dirty records for one write, whose result [`Self::finish_write`] must report.
    pub fn start_write(&mut self, now: Duration) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        self.writing_keys = std::mem::take(&mut self.dirty_keys);
        for file_id in self.copies.take_dirty_files() {
            // The times in a copy's record must not be later than the stored uptime.
            self.writing_keys.extend([RecordKey::Device, RecordKey::Copy(file_id)]);
        }
        let encode_record = |key| match key {
            RecordKey::Device => Some(encode_value(&DeviceRecord {
                uptime: self.get_uptime(now),
                is_draining: self.is_draining,
                unreachable_since: self.absence.list_unreachable_devices(),
            })),
            RecordKey::Copy(file_id) => self.copies.get_copy(file_id).map(|copy| encode_value(copy.record())),
            RecordKey::Share(file_id) => self.shares.get(&file_id).map(encode_value),
        };
        self.writing_keys.iter().map(|&key| (key.encode_key(), encode_record(key))).collect()
    }

    pub fn finish_write(&mut self, is_durable: bool) {
        let keys = std::mem::take(&mut self.writing_keys);
        self.has_visible_change |= matches!(keys.last(), Some(RecordKey::Share(_)));
        if !is_durable {
            self.dirty_keys.extend(keys);
            self.revert_unwritten_saves();
        }
    }
}
