//! Records every saved file that loses its last intact copy, and decides whether the product could have prevented that.

use std::time::Duration;

use reelswarm_crypto::FileId;

use super::world::World;
use super::{DAY, HOUR, ViolationKind};

/// A file that has lacked a pin for this long, while a member had room, must survive the next failure.
const FAILURE_INTERVAL: Duration = DAY;

/// A saved file that nobody has retracted, and of which no machine has an intact copy.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Loss {
    pub seed: u64,
    pub name: String,
    /// What has destroyed its copies since it last had enough intact pins, in order.
    pub failures: Vec<Failure>,
    /// For how long it had lacked a pin while another member's machine had room, whether or not that was reachable.
    pub repairable_hours: u64,
    pub is_violation: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Failure {
    /// Since the start of the run.
    pub hour: u64,
    pub machine: String,
    pub cause: FailureCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum FailureCause {
    Death,
    Corruption,
    /// A removed machine is erased.
    Erasure,
    /// The product deletes the copy.
    Deletion,
}

impl World {
    pub fn has_intact_copy(&self, machine_index: usize, file_id: FileId) -> bool {
        self.machines[machine_index].disk.has_committed_copy(file_id) && !self.is_corrupt(machine_index, file_id)
    }

    pub fn name_machine(&self, machine_index: usize) -> String {
        format!("{:?} {machine_index}", self.scenario.profiles[machine_index].kind)
    }

    /// Must precede the destruction of the disk.
    pub fn record_disk_loss(&mut self, machine_index: usize) {
        let cause = if self.is_member(machine_index) { FailureCause::Death } else { FailureCause::Erasure };
        for file_id in Vec::from_iter(self.machines[machine_index].disk.outputs.keys().copied()) {
            self.record_output_loss(machine_index, file_id, cause);
        }
        for file_id in Vec::from_iter(self.machines[machine_index].disk.copies.keys().copied()) {
            self.record_copy_loss(machine_index, file_id, cause);
        }
    }

    fn has_output_anywhere(&self, file_id: FileId) -> bool {
        !self.list_machines(|index| self.machines[index].disk.outputs.contains_key(&file_id)).is_empty()
    }

    fn is_file_gone(&self, file_id: FileId) -> bool {
        !self.has_output_anywhere(file_id)
            && self.list_machines(|index| self.has_intact_copy(index, file_id)).is_empty()
    }

    /// Removes the output from the disk, if that has it.
    pub fn record_output_loss(&mut self, machine_index: usize, file_id: FileId, cause: FailureCause) {
        let had_output = self.machines[machine_index].disk.outputs.remove(&file_id).is_some();
        if had_output && self.oracle.files[&file_id].is_protected() && self.is_file_gone(file_id) {
            self.record_file_loss(file_id, cause);
        }
    }

    /// Must precede the destruction of the copy.
    pub fn record_copy_loss(&mut self, machine_index: usize, file_id: FileId, cause: FailureCause) {
        self.trace_file(machine_index, file_id, format!("loses its copy: {cause:?}"));
        if !(self.oracle.files[&file_id].is_protected() && self.has_intact_copy(machine_index, file_id)) {
            return;
        }
        // A repair may have ended since the last sample.
        self.update_pinners(file_id, self.list_pinners(file_id));
        // Removed machines count, because they can upload their pins.
        let is_last_copy = self.list_machines(|index| self.has_intact_copy(index, file_id)).len() == 1
            && !self.has_output_anywhere(file_id);
        if is_last_copy || self.has_pin(machine_index, file_id) {
            let machine = self.name_machine(machine_index);
            let failure = Failure { hour: self.now.as_secs() / HOUR.as_secs(), machine, cause };
            self.oracle.get_file(file_id).copies.failures.push(failure);
        }
        if is_last_copy {
            self.record_file_loss(file_id, cause);
        }
    }

    /// Undoes the retraction of `file_id`, which was never confirmed and must therefore have deleted no copy.
    pub fn protect_file_again(&mut self, file_id: FileId) {
        let file = self.oracle.get_file(file_id);
        (file.is_retraction_requested, file.is_retraction_rejected) = (false, true);
        (file.copies, file.deadlines) = Default::default();
        if file.is_protected() && self.is_file_gone(file_id) {
            self.record_file_loss(file_id, FailureCause::Deletion);
        }
    }

    fn record_file_loss(&mut self, file_id: FileId, last_cause: FailureCause) {
        let file = self.oracle.get_file(file_id);
        file.is_lost = true;
        let (failures, repairable_time) = (file.copies.failures.clone(), file.copies.get_repairable_time());
        let (name, copy_count) = (file.description.name.clone(), usize::from(file.description.copy_count));
        // The product's own deletion is no failure, and erasing a removed machine never excuses the loss of the last copy.
        let failure_count = failures
            .iter()
            .filter(|failure| failure.cause != FailureCause::Deletion)
            .count()
            .saturating_sub(usize::from(last_cause == FailureCause::Erasure));
        let is_violation = failure_count < copy_count || repairable_time >= FAILURE_INTERVAL;
        let repairable_hours = repairable_time.as_secs() / HOUR.as_secs();
        let loss = Loss { seed: self.scenario.seed, name, failures, repairable_hours, is_violation };
        if is_violation {
            self.report_file_violation(ViolationKind::FileLost, file_id, format!("is lost: {loss:?}"));
        } else {
            self.print_line(format_args!("{loss:?}"));
        }
        self.oracle.losses.push(loss);
    }
}
