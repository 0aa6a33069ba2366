//! Tracks which local records have changed, and encodes them for the next write.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::records::{ClockReading, DeviceRecord, PresenceRecord, RecordKey, encode_value};
use super::{Context, Durability};
use crate::version::Appended;

/// Bounds on the interval between writes of the uptime. A restart extends the timers by at most one interval.
pub(super) const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_mins(10);
/// Two wall clocks that differ by less agree.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_mins(10);
const MIN_CREDITED_DOWNTIME: Duration = Duration::from_secs(1);

fn has_share_key(keys: &BTreeSet<RecordKey>) -> bool {
    matches!(keys.range(..RecordKey::Presence).next_back(), Some(RecordKey::Share(_)))
}

impl Durability {
    /// Adds sleep and downtime to the uptime, and so to the grace periods, if the wall clock of `peer` confirms them.
    pub(super) fn credit_downtime(&mut self, peer: DeviceId, peer_unix_time: Option<Duration>, context: Context) {
        let Some((unix_time, peer_unix_time)) = self.detector.get_unix_time(context.now).zip(peer_unix_time) else {
            return;
        };
        let machine_id = context.log.get_machine_id(peer);
        let has_common_clock = machine_id.is_some() && machine_id == context.log.get_machine_id(self.device_id);
        if has_common_clock || unix_time.abs_diff(peer_unix_time) > MAX_CLOCK_DIFFERENCE {
            return;
        }
        if let Some(reading) = self.confirmed_reading {
            let running_time = self.copies.get_uptime(context.now).saturating_sub(reading.uptime);
            let expected_time = reading.unix_time.saturating_add(running_time);
            if unix_time < expected_time && expected_time - unix_time <= 2 * MAX_CLOCK_DIFFERENCE {
                // No peer notices a step this small. With a new reading, the next step forward would be credited again.
                return;
            }
            let downtime = unix_time.saturating_sub(expected_time);
            // A faulty time server steps both clocks.
            let downtime = downtime.min(self.settings.grace_period / 2);
            if downtime >= MIN_CREDITED_DOWNTIME {
                self.copies.credit_downtime(downtime, reading.uptime);
                self.mark_all_files(context.log);
                self.dirty_keys.extend([RecordKey::Device, RecordKey::Presence]);
            }
        }
        self.confirmed_reading = Some(ClockReading { unix_time, uptime: self.copies.get_uptime(context.now) });
    }

    pub(super) fn get_uptime(&self, now: Duration) -> Duration {
        self.copies.get_uptime(now)
    }

    pub(super) fn checkpoint_uptime(&mut self, now: Duration) {
        if now >= self.next_checkpoint_time {
            let interval = self.settings.grace_period.min(self.settings.absence_delay) / 16;
            self.next_checkpoint_time = now + interval.clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL);
            if self.copies.iter_file_ids().next().is_some() {
                self.dirty_keys.extend([RecordKey::Device, RecordKey::Presence]);
            }
        }
    }

    pub(super) fn mark_record(&mut self, key: RecordKey) {
        self.dirty_keys.insert(key);
        self.has_visible_change = true;
    }

    pub fn has_dirty_records(&self) -> bool {
        !self.dirty_keys.is_empty() || self.copies.has_dirty_records() || self.declined_files.has_dirty_records()
    }

    /// Whether a user is waiting for a dirty record: the final state of a share.
    pub fn has_urgent_records(&self) -> bool {
        has_share_key(&self.dirty_keys)
    }

    /// Encodes the dirty records for one write, whose result [`Self::finish_write`] must report.
    pub fn start_write(&mut self, now: Duration) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        self.writing_keys = std::mem::take(&mut self.dirty_keys);
        for file_id in self.copies.take_dirty_files() {
            // The times in a copy's record must not be later than the stored uptime.
            self.writing_keys.extend([RecordKey::Device, RecordKey::Copy(file_id)]);
        }
        let declined_records = self.declined_files.start_write();
        let encode_record = |key| match key {
            RecordKey::Device => Some(encode_value(&DeviceRecord {
                uptime: self.get_uptime(now),
                is_draining: self.is_draining,
                unreachable_since: Vec::new(),
                forgotten_pins: Appended(Some(self.forgotten_pins.clone()).filter(|pins| !pins.is_empty())),
            })),
            RecordKey::Copy(file_id) => self.copies.get_copy(file_id).map(|copy| encode_value(copy.record())),
            RecordKey::Share(file_id) => self.shares.get(&file_id).map(encode_value),
            RecordKey::Presence => Some(encode_value(&PresenceRecord {
                detector: self.detector.to_record(now),
                confirmed_reading: self.confirmed_reading,
                availability: Appended(Some(self.detector.to_availability_record(now))),
            })),
        };
        self.writing_keys.iter().map(|&key| (key.encode_key(), encode_record(key))).chain(declined_records).collect()
    }

    pub fn finish_write(&mut self, is_durable: bool) {
        let keys = std::mem::take(&mut self.writing_keys);
        self.declined_files.finish_write(is_durable);
        self.has_visible_change |= has_share_key(&keys);
        if !is_durable {
            self.dirty_keys.extend(keys);
            self.revert_unwritten_saves();
        }
    }
}
