//! Models the daemon's `remove` command, and what happens to a removed machine.

use rand::RngExt;
use reelswarm_log::{FileState, RemovalTarget};
use reelswarm_proto::replica::Command;

use super::operations::{Continuation, Operation};
use super::world::World;
use super::{DAY, HOUR, MINUTE};

/// An admin passes `--force` after this many refusals.
const MAX_REFUSAL_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub(super) struct Removal {
    target: RemovalTarget,
    /// The remaining attempts without `--force`.
    unforced_attempt_count: u32,
}

impl Removal {
    pub fn new(target: RemovalTarget, is_forced: bool) -> Self {
        Self { target, unforced_attempt_count: if is_forced { 0 } else { MAX_REFUSAL_COUNT } }
    }

    fn is_forced(self) -> bool {
        self.unforced_attempt_count == 0
    }
}

impl World {
    /// Includes dead machines.
    fn list_targets(&self, removal: Removal) -> Vec<usize> {
        let is_target = |&index: &usize| {
            let device = &self.machines[index].device;
            [RemovalTarget::Device(device.device_id), RemovalTarget::Member(device.member_id)].contains(&removal.target)
        };
        (0..self.machines.len()).filter(is_target).collect()
    }

    /// After a refusal, the targets drain and the admin tries again.
    pub fn request_removal(&mut self, admin_index: usize, mut removal: Removal) {
        let target_indexes = self.list_targets(removal);
        if removal.is_forced() || self.is_removal_safe(admin_index, &target_indexes) {
            let command = Command::Remove { targets: vec![removal.target], root_key: self.get_root_key(admin_index) };
            return self.submit_command(admin_index, command, Continuation::Remove(removal));
        }
        self.count_event("removal.Refused");
        for machine_index in target_indexes {
            self.schedule_operation(machine_index, MINUTE..HOUR, Operation::Drain);
        }
        removal.unforced_attempt_count -= 1;
        self.schedule_operation(admin_index, HOUR..DAY, Operation::Remove(removal));
    }

    fn is_removal_safe(&self, admin_index: usize, target_indexes: &[usize]) -> bool {
        let log = self.machines[admin_index].get_replica().log();
        !log.iter_files(|state| state == FileState::Live).any(|file| {
            let holders = log.list_holders(file.file_id);
            !holders.is_empty()
                && holders.iter().all(|&(device_id, _)| target_indexes.contains(&self.find_machine(device_id)))
        })
    }

    /// A machine is erased at once only if the command has found that safe.
    pub fn complete_removal(&mut self, admin_index: usize, removal: Removal) {
        self.count_completion(admin_index, "Remove");
        self.count_event(if removal.is_forced() { "removal.Forced" } else { "removal.Unforced" });
        for machine_index in self.list_targets(removal) {
            self.oracle.removed_machines.insert(machine_index);
            let remaining_hours =
                if removal.is_forced() || self.rng.random() { self.rng.random_range(24..120) } else { 0 };
            self.schedule_operation(machine_index, MINUTE..10 * MINUTE, Operation::Erase { remaining_hours });
        }
    }

    /// Also counts the commands that raced with the removal of their machine.
    pub fn count_completion(&mut self, machine_index: usize, command_name: &str) {
        self.count_event(format!("completed.{command_name}"));
        if self.scenario.profiles[machine_index].is_leaving && !self.network.partitions.is_empty() {
            self.count_event(format!("race.{command_name}"));
        }
    }
}
