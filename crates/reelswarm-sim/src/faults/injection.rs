//! Injects faults, and undoes them after a random time or at the end of the fault phase.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::MIN_PIECE_BYTES;
use reelswarm_proto::replica::{Command, Event};

use super::CheckResult;
use super::workload::MAX_MACHINE_COUNT;
use super::world::{FOUNDER_INDEX, World};
use crate::cluster::{Disk, ProcessEvent, WorldEvent};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Crash,
    Pause,
    Partition,
    OneWayPartition,
    /// Loss, duplication and long delays on every link.
    LossyNetwork,
    FullDisk,
    /// A restart with a quota of a few pieces.
    LowQuota,
    /// Not a fault: it takes the backup that the next two restore.
    Backup,
    RestoredDisk,
    /// The database is restored and the piece store is not.
    RestoredDatabase,
    EmptyDisk,
    ClonedDisk,
    CorruptedPiece,
    DishonestMember,
}

pub(super) const FAULT_WEIGHTS: [(Fault, u32); 14] = [
    (Fault::Crash, 8),
    (Fault::Pause, 4),
    (Fault::Partition, 3),
    (Fault::OneWayPartition, 2),
    (Fault::LossyNetwork, 3),
    (Fault::FullDisk, 3),
    (Fault::LowQuota, 2),
    (Fault::Backup, 6),
    (Fault::RestoredDisk, 2),
    (Fault::RestoredDatabase, 1),
    (Fault::EmptyDisk, 1),
    (Fault::ClonedDisk, 1),
    (Fault::CorruptedPiece, 2),
    (Fault::DishonestMember, 8),
];

/// Ends a fault. Each index is that of a machine.
#[derive(Clone, Copy, Debug)]
pub(super) enum FaultEnd {
    Start(usize),
    Resume(usize),
    FreeDisk(usize),
    HealPartition { partition_id: u64 },
    EndLoss,
}

impl World {
    /// Skips a fault that does not apply to the present state of the machine.
    pub fn inject_fault(&mut self, machine_index: usize, fault: Fault) -> CheckResult {
        let can_clone = machine_index != FOUNDER_INDEX && self.machines.len() < MAX_MACHINE_COUNT;
        if !self.machines[machine_index].is_running() || (fault == Fault::ClonedDisk && !can_clone) {
            return Ok(());
        }
        self.trace_event(machine_index, format_args!("fault {fault:?}"));
        self.count_event(format!("fault.{fault:?}"));
        let machine = &mut self.machines[machine_index];
        match fault {
            Fault::Crash => self.restart_machine(machine_index),
            Fault::Pause => {
                machine.get_process().deferred_events = Some(Vec::new());
                self.schedule_fault_end(FaultEnd::Resume(machine_index));
            }
            Fault::Partition | Fault::OneWayPartition => self.partition_network(fault == Fault::OneWayPartition),
            Fault::LossyNetwork => {
                self.network.error_probability = self.rng.random_range(0.01..0.3);
                self.schedule_fault_end(FaultEnd::EndLoss);
            }
            Fault::FullDisk => {
                self.set_disk_full(machine_index, true);
                self.schedule_fault_end(FaultEnd::FreeDisk(machine_index));
            }
            Fault::LowQuota => {
                machine.settings.quota_bytes = Some(self.rng.random_range(0..12) * MIN_PIECE_BYTES as u64);
                self.restart_machine(machine_index);
            }
            Fault::Backup => machine.backup = machine.disk.clone(),
            Fault::RestoredDisk | Fault::RestoredDatabase | Fault::EmptyDisk => {
                let disk = match fault {
                    Fault::RestoredDisk => machine.backup.clone(),
                    Fault::RestoredDatabase => Disk {
                        copies: machine.disk.copies.clone(),
                        outputs: machine.disk.outputs.clone(),
                        ..machine.backup.clone()
                    },
                    _ => machine.device.initial_disk.clone(),
                };
                self.restart_machine(machine_index);
                self.machines[machine_index].disk = disk;
                self.oracle.record_disk_loss(machine_index, self.now);
            }
            Fault::ClonedDisk => {
                let (device, disk) = (machine.device.clone(), machine.disk.clone());
                let clone_index = self.add_machine(device);
                (self.machines[clone_index].disk, self.machines[clone_index].is_clone) = (disk, true);
                self.start_process(clone_index)?;
            }
            Fault::CorruptedPiece => self.corrupt_piece(machine_index)?,
            Fault::DishonestMember => self.send_forgery(machine_index),
        }
        Ok(())
    }

    fn schedule_fault_end(&mut self, fault_end: FaultEnd) {
        let delay = self.draw_delay(if matches!(fault_end, FaultEnd::Start(_)) { 100 } else { 1000 }, 60_000);
        self.schedule_event(delay, WorldEvent::Scenario(fault_end));
    }

    fn restart_machine(&mut self, machine_index: usize) {
        self.crash_process(machine_index);
        self.schedule_fault_end(FaultEnd::Start(machine_index));
    }

    /// Machines on the third side reach both others, so reachability is not transitive.
    fn partition_network(&mut self, is_one_way: bool) {
        let side_count = self.rng.random_range(2..=3);
        let sides: Vec<u8> = (0..2 * MAX_MACHINE_COUNT).map(|_| self.rng.random_range(0..side_count)).collect();
        let pairs = (0..sides.len()).flat_map(|sender| (0..sides.len()).map(move |receiver| (sender, receiver)));
        let is_blocked = |&(sender, receiver): &(usize, usize)| {
            matches!((sides[sender], sides[receiver], is_one_way), (0, 1, _) | (1, 0, false))
        };
        let partition_id = self.allocate_id();
        self.network.partitions.insert(partition_id, pairs.filter(is_blocked).collect());
        self.schedule_fault_end(FaultEnd::HealPartition { partition_id });
    }

    fn set_disk_full(&mut self, machine_index: usize, is_disk_full: bool) {
        let machine = &mut self.machines[machine_index];
        machine.is_disk_full = is_disk_full;
        if machine.process.is_some() {
            let event = Event::VolumeMeasured(machine.measure_volume());
            self.schedule_process_event(machine_index, Duration::ZERO, ProcessEvent::Replica(event));
        }
    }

    /// Destroys one piece of a complete copy, and reports it as the scrubber would.
    fn corrupt_piece(&mut self, machine_index: usize) -> CheckResult {
        let copies = self.machines[machine_index].disk.copies.iter_mut().filter(|(_, copy)| copy.is_committed);
        let Some((&file_id, copy)) = copies.choose(&mut self.rng) else { return Ok(()) };
        copy.pieces.remove(&self.rng.random_range(0..copy.layout.piece_count()));
        copy.is_committed = false;
        self.trace_event(machine_index, format_args!("loses a piece of {file_id:?}"));
        self.oracle.get_file(file_id).record_copy_loss(machine_index, self.now);
        self.report_damaged_copy(machine_index, file_id);
        self.drain_actions(machine_index)
    }

    pub fn end_fault(&mut self, fault_end: FaultEnd) -> CheckResult {
        match fault_end {
            FaultEnd::Start(machine_index) => self.start_process(machine_index)?,
            FaultEnd::Resume(machine_index) => {
                self.trace_event(machine_index, format_args!("resumes"));
                self.resume_process(machine_index)?;
            }
            FaultEnd::FreeDisk(machine_index) => self.set_disk_full(machine_index, false),
            FaultEnd::HealPartition { partition_id } => _ = self.network.partitions.remove(&partition_id),
            FaultEnd::EndLoss => self.network.error_probability = 0.0,
        }
        Ok(())
    }

    /// Ends every fault, destroys the clones, and lifts all quotas and drains.
    pub fn heal_faults(&mut self) -> CheckResult {
        self.trace_event(FOUNDER_INDEX, format_args!("all faults end"));
        for event in self.events.extract_events(|event| matches!(event, WorldEvent::Scenario(_))) {
            if let WorldEvent::Scenario(fault_end) = event {
                self.end_fault(fault_end)?;
            }
        }
        for machine_index in 0..self.machines.len() {
            if self.machines[machine_index].is_clone {
                self.crash_process(machine_index);
                self.oracle.record_disk_loss(machine_index, self.now);
                continue;
            }
            if self.machines[machine_index].settings.quota_bytes.take().is_some() {
                self.crash_process(machine_index);
                self.start_process(machine_index)?;
            }
            self.submit_simple_command(machine_index, Command::SetDraining(false));
            self.drain_actions(machine_index)?;
        }
        Ok(())
    }
}
