//! Checks I14: the product fills no volume, and cache gives way to the user's own work.

use std::time::Duration;

use reelswarm_crypto::FileId;

use super::ViolationKind;
use super::oracle::SAMPLE_INTERVAL;
use super::world::World;

/// A volume is full if less than one part in this many is free.
const FULL_VOLUME_DIVISOR: u64 = 100;
/// A machine certainly has room for a pin that leaves one part in this many free, after evictions.
const AMPLE_RESERVE_DIVISOR: u64 = 4;
const AMPLE_STORAGE_RESERVE_DIVISOR: u64 = 14;
/// The online time for handing over pins after the user's own files have filled the volume.
const HANDOVER_TIMEOUT: Duration = Duration::from_hours(8);

/// The contents of one volume.
#[derive(Default)]
pub(super) struct Usage {
    /// The complete copies, and whether each is pinned.
    pub copies: Vec<(FileId, bool)>,
    /// The largest file for which the machine certainly has room. A draining machine has none.
    pub room_bytes: u64,
    free_bytes: u64,
    pinned_bytes: u64,
    /// Copies that are neither pinned nor in use.
    cache_bytes: u64,
}

impl Usage {
    pub fn describe_space(&self) -> String {
        format!("{} bytes free, {} cached and {} pinned", self.free_bytes, self.cache_bytes, self.pinned_bytes)
    }
}

impl World {
    pub fn measure_usage(&self, machine_index: usize) -> Usage {
        let machine = &self.machines[machine_index];
        let Some(process) = &machine.process else { return Usage::default() };
        let mut usage = Usage { free_bytes: machine.get_free_bytes(), ..Usage::default() };
        for (&file_id, copy) in machine.disk.copies.iter() {
            let is_pinned = process.replica.get_local_copy(file_id).is_some_and(|copy| copy.is_pinned);
            usage.copies.extend(copy.is_committed.then_some((file_id, is_pinned)));
            if is_pinned {
                usage.pinned_bytes += copy.layout.size_bytes();
            } else if !process.transfers.is_in_use(file_id) {
                usage.cache_bytes += copy.layout.size_bytes();
            }
        }
        if !self.scenario.profiles[machine_index].is_draining {
            usage.room_bytes =
                (usage.free_bytes + usage.cache_bytes).saturating_sub(machine.volume_bytes / AMPLE_RESERVE_DIVISOR);
        }
        usage
    }

    fn get_min_free_bytes(&self, machine_index: usize) -> u64 {
        self.machines[machine_index].volume_bytes / FULL_VOLUME_DIVISOR
    }

    /// Checks an operation of the user that has failed for lack of `required_bytes`.
    pub fn check_space_failure(&mut self, machine_index: usize, operation_name: &str, required_bytes: u64) {
        self.count_event(format!("no_space.{operation_name}"));
        let usage = self.measure_usage(machine_index);
        if usage.free_bytes + usage.cache_bytes >= required_bytes + self.get_min_free_bytes(machine_index) {
            let description =
                format!("fails a {operation_name} of {required_bytes} bytes with {}", usage.describe_space());
            self.report_machine_violation(ViolationKind::SpaceHeldByCache, machine_index, description);
        }
    }

    /// A draining machine may seal its own output while it reaches no pin, because that may be the last copy.
    pub fn check_replica_target(&mut self, machine_index: usize, file_id: FileId) {
        let disk = &self.machines[machine_index].disk;
        let is_last_copy = || {
            disk.outputs.contains_key(&file_id)
                && !self.list_reachable_members(machine_index).into_iter().any(|index| self.has_pin(index, file_id))
        };
        if self.scenario.profiles[machine_index].is_draining && !disk.copies.contains_key(&file_id) && !is_last_copy() {
            let description = format!("gets a replica on the draining machine {machine_index}");
            self.report_file_violation(ViolationKind::ReplicaWhileDraining, file_id, description);
        }
    }

    pub fn check_replica_allocation(&mut self, machine_index: usize) {
        if self.machines[machine_index].get_free_bytes() < self.get_min_free_bytes(machine_index) {
            let description =
                format!("accepts a replica that leaves {}", self.measure_usage(machine_index).describe_space());
            self.report_machine_violation(ViolationKind::VolumeFull, machine_index, description);
        }
    }

    /// Whether `machine_index` could free a copy without leaving a file short of pins.
    fn can_free_space(&self, machine_index: usize, usages: &[Usage]) -> bool {
        let mut peers = self.list_reachable_members(machine_index);
        peers.retain(|&index| index != machine_index);
        let can_leave = |&(file_id, is_pinned): &(FileId, bool)| {
            let file = &self.oracle.files[&file_id];
            let (pinners, others): (Vec<usize>, Vec<usize>) =
                peers.iter().partition(|&&index| self.has_pin(index, file_id));
            let has_successor = others.iter().any(|&index| {
                let Usage { free_bytes, cache_bytes, room_bytes, .. } = usages[index];
                let machine = &self.machines[index];
                let is_open_storage = machine.info.is_storage && !self.scenario.profiles[index].is_draining;
                let storage_bytes =
                    (free_bytes + cache_bytes).saturating_sub(machine.volume_bytes / AMPLE_STORAGE_RESERVE_DIVISOR);
                file.description.size_bytes <= if is_open_storage { storage_bytes } else { room_bytes }
            });
            !is_pinned
                || self.machines[machine_index].get_replica().log().is_validly_retracted(file_id)
                || pinners.len() + usize::from(has_successor) >= file.description.copy_count.into()
        };
        usages[machine_index].cache_bytes > 0 || usages[machine_index].copies.iter().any(can_leave)
    }

    /// `usages` is indexed by machine.
    pub fn check_volumes(&mut self, usages: &[Usage]) {
        for machine_index in self.list_machines(|index| self.is_member(index) && self.is_online(index)) {
            let (usage, min_free_bytes) = (&usages[machine_index], self.get_min_free_bytes(machine_index));
            let is_full = usage.free_bytes < min_free_bytes && usage.cache_bytes + usage.pinned_bytes >= min_free_bytes;
            if is_full && !self.can_free_space(machine_index, usages) {
                self.count_event("volume.FullWithoutRoomElsewhere");
                continue;
            }
            let full_time = self.oracle.full_volume_times.entry(machine_index).or_default();
            *full_time = if is_full { *full_time + SAMPLE_INTERVAL } else { Duration::ZERO };
            if *full_time > HANDOVER_TIMEOUT {
                self.report_machine_violation(
                    ViolationKind::VolumeFull,
                    machine_index,
                    format!("stays at {}", usage.describe_space()),
                );
            }
        }
    }
}
