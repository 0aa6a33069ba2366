//! Corrupts stored copies silently. Only a reread, an upload or the scrub finds the damage, and a presence check does
//! not. A corrupt copy has no usable piece, which is the worst case.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;

use super::loss_checks::FailureCause;
use super::operations::Operation;
use super::world::{World, YearEvent};
use super::{DAY, HOUR, ViolationKind};
use crate::cluster::ProcessEvent;

/// The daemon's default.
const SCRUB_INTERVAL: Duration = Duration::from_hours(30 * 24);
/// A release may rely on a reread that is this old, and one that leaves its copy as cache on one of the last day.
const MAX_REREAD_AGE: Duration = HOUR;
const MAX_REBALANCE_REREAD_AGE: Duration = DAY;
/// A new replica for which a shorter delay is drawn is corrupt from its commit on.
const MAX_FAULTY_WRITE_DELAY: Duration = Duration::from_mins(1);

impl World {
    /// Whether the copy has damage that its machine has not found.
    pub fn is_corrupt(&self, machine_index: usize, file_id: FileId) -> bool {
        self.oracle.corruption_times.contains_key(&(file_id, machine_index))
    }

    /// Called for each new copy. The delay is log-uniform, so both faulty writes and slow decay are frequent.
    pub fn schedule_corruption(&mut self, machine_index: usize, file_id: FileId, is_replica: bool) {
        if !self.rng.random_ratio(self.scenario.options.corruption_per_mille, 1000) {
            return;
        }
        let delay = self.draw_delay(10_000, SCRUB_INTERVAL.as_millis() as u32);
        let copy = self.machines[machine_index].get_replica().get_local_copy(file_id);
        if delay > MAX_FAULTY_WRITE_DELAY || !is_replica || copy.is_some_and(|copy| copy.is_pinned) {
            return self.schedule_after(delay, YearEvent::Operation(machine_index, Operation::Corrupt(file_id)));
        }
        self.count_event("copy.FaultyWrite");
        self.oracle.corruption_times.insert((file_id, machine_index), self.now);
        self.oracle.faulty_writes.insert(((file_id, machine_index), self.now));
        self.schedule_operation(machine_index, Duration::ZERO..SCRUB_INTERVAL, Operation::Scrub(file_id));
    }

    /// A file's only pin is exempt, because a device pins the last copy without reading it.
    pub fn check_faulty_writes(&mut self, file_id: FileId, pinners: &[usize]) {
        let is_faulty = |&&index: &&usize| {
            let key = (file_id, index);
            self.oracle.corruption_times.get(&key).is_some_and(|&time| self.oracle.faulty_writes.contains(&(key, time)))
        };
        if let Some(index) = pinners.iter().find(is_faulty).filter(|_| pinners.len() > 1) {
            let description = format!("is pinned by machine {index}, whose write was faulty");
            self.report_file_violation(ViolationKind::UnreadPin, file_id, description);
        }
    }

    pub fn corrupt_copy(&mut self, machine_index: usize, file_id: FileId) {
        if self.oracle.files[&file_id].is_protected() && self.has_intact_copy(machine_index, file_id) {
            self.count_event("copy.Corrupted");
            self.record_copy_loss(machine_index, file_id, FailureCause::Corruption);
            self.oracle.corruption_times.insert((file_id, machine_index), self.now);
            self.schedule_operation(machine_index, Duration::ZERO..SCRUB_INTERVAL, Operation::Scrub(file_id));
        }
    }

    /// Reads the copy for `reader_name`, and reports any damage to the replica. Returns whether it found damage.
    pub fn detect_corruption(&mut self, machine_index: usize, file_id: FileId, reader_name: &str) -> bool {
        let is_corrupt = self.oracle.corruption_times.remove(&(file_id, machine_index)).is_some();
        if is_corrupt {
            self.count_event(format!("corruption_found.{reader_name}"));
            self.trace_file(machine_index, file_id, format!("finds damage in a {reader_name}"));
            let copies = &mut self.machines[machine_index].disk.copies;
            copies.update_copy(file_id, |copy| (copy.is_committed, copy.prefix_bytes) = (false, 0));
            let event = ProcessEvent::Replica(Event::CopyDamaged(file_id));
            self.schedule_process_event(machine_index, Duration::ZERO, event);
        }
        is_corrupt
    }

    /// Checks the pins that `machine_index` has released, of the files that have a corrupt copy.
    pub fn check_releases(&mut self, machine_index: usize) {
        for (file_id, _) in Vec::from_iter(self.oracle.corruption_times.keys().copied()) {
            self.check_release(machine_index, file_id, self.scenario.profiles[machine_index].is_draining);
        }
    }

    /// Has no effect unless the machine's pin has begun or ended since the last call or sample.
    pub fn check_release(&mut self, machine_index: usize, file_id: FileId, is_copy_leaving: bool) {
        let file = &self.oracle.files[&file_id];
        let had_pin = file.copies.pinners.contains(&machine_index);
        if !file.is_protected() || !self.is_member(machine_index) || had_pin == self.has_pin(machine_index, file_id) {
            return;
        }
        let (pinners, max_age) =
            (self.list_pinners(file_id), if is_copy_leaving { MAX_REREAD_AGE } else { MAX_REBALANCE_REREAD_AGE });
        let has_old_damage = |&index: &usize| {
            self.oracle.corruption_times.get(&(file_id, index)).is_some_and(|&time| self.now > time + max_age)
        };
        // Without a pin, the release has relied on machines that were removed meanwhile.
        if had_pin
            && self.has_intact_copy(machine_index, file_id)
            && !pinners.is_empty()
            && pinners.iter().all(has_old_damage)
        {
            let description = format!("is released by machine {machine_index}, and pins {pinners:?} are corrupt");
            self.report_file_violation(ViolationKind::UnverifiedRelease, file_id, description);
        }
        self.update_pinners(file_id, pinners);
    }
}
