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

impl World {
    /// Whether the copy has damage that its machine has not found.
    pub fn is_corrupt(&self, machine_index: usize, file_id: FileId) -> bool {
        self.oracle.corruption_times.contains_key(&(file_id, machine_index))
    }

    /// Called for each new copy. The delay is log-uniform, so both faulty writes and slow decay are frequent.
    pub fn schedule_corruption(&mut self, machine_index: usize, file_id: FileId) {
        if self.rng.random_ratio(self.scenario.options.corruption_per_mille, 1000) {
            let delay = self.draw_delay(10_000, SCRUB_INTERVAL.as_millis() as u32);
            self.schedule_after(delay, YearEvent::Operation(machine_index, Operation::Corrupt(file_id)));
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
