//! The phases of one run, and the connection of the swarm and the oracle to the driver.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{DeviceInfo, LogChange};
use reelswarm_proto::replica::{CommandOutput, ReplicaError, Settings, WriteBatch};
use reelswarm_proto::transfer::TransferKind;

use super::injection::{FAULT_WEIGHTS, FaultEnd};
use super::oracle::Oracle;
use super::transfer::{TransferEvent, TransferPacket, Transfers};
use super::workload::{Continuation, Operation, Workload};
pub(super) use crate::cluster::FOUNDER_INDEX;
use crate::cluster::{self, CheckResult, Device, Scenario};

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(120);
/// That an operation of `Workload::Extended` follows one of `Workload::Plain`.
const EXTENDED_OPERATION_PROBABILITY: f64 = 0.75;
const VOLUME_BYTES: u64 = 1 << 40;

pub(super) struct Faults;
pub(super) type World = cluster::World<Faults>;
pub(super) type Machine = cluster::Machine<Faults>;

impl World {
    pub fn run_scenario(&mut self) -> CheckResult {
        self.start_process(FOUNDER_INDEX)?;
        for _ in 0..self.rng.random_range(3..=6) {
            self.admit_member(FOUNDER_INDEX);
            self.drain_actions(FOUNDER_INDEX)?;
            self.advance_clock(Duration::from_millis(300))?;
        }
        self.create_projects()?;
        self.run_fault_phase()?;
        self.heal_faults()?;
        let result = self.check_final_state();
        self.event_counts.insert("scheduled_events".into(), self.events.event_count());
        result
    }

    /// Each run scales the weights at random, often to zero. Some bugs need one fault many times and another never.
    fn run_fault_phase(&mut self) -> CheckResult {
        let mut scale_weight = |weight: u32| weight * [0, 1, 1, 4][self.rng.random_range(0..4)];
        let fault_weights = FAULT_WEIGHTS.map(|(fault, weight)| (fault, scale_weight(weight)));
        let [plain_weights, extended_weights] = [Workload::Plain, Workload::Extended].map(|workload| {
            let weights = workload.iter_operation_weights();
            Vec::from_iter(weights.map(|(operation, weight)| (operation, weight / 2 + scale_weight(weight))))
        });
        let fault_probability = self.rng.random_range(0.05..0.4);
        let end_time = self.now + FAULT_PHASE_DURATION;
        while self.now < end_time {
            let machine_index = self.rng.random_range(0..self.machines.len());
            if self.rng.random_bool(fault_probability) {
                if let Ok(&(fault, _)) = fault_weights.choose_weighted(&mut self.rng, |(_, weight)| *weight) {
                    self.inject_fault(machine_index, fault)?;
                }
            } else {
                self.run_random_operation(machine_index, Workload::Plain, &plain_weights)?;
                if self.rng.random_bool(EXTENDED_OPERATION_PROBABILITY) {
                    // Discards, restorations and changes of a roster need an admin.
                    let machine_index = match self.rng.random_ratio(1, 3) {
                        true => FOUNDER_INDEX,
                        false => self.rng.random_range(0..self.machines.len()),
                    };
                    self.run_random_operation(machine_index, Workload::Extended, &extended_weights)?;
                }
            }
            let delay = self.draw_delay(5, 4000);
            self.advance_clock(delay)?;
        }
        Ok(())
    }

    fn run_random_operation(
        &mut self,
        machine_index: usize,
        workload: Workload,
        weights: &[(Operation, u32)],
    ) -> CheckResult {
        let choice = weights.choose_weighted(&mut self.rng, |(_, weight)| *weight);
        self.run_operation(machine_index, workload, choice.expect("some weights are positive").0)
    }

    /// Returns the index of a new machine that has no process yet.
    pub fn add_machine(&mut self, device: Device) -> usize {
        let machine_index = self.machines.len();
        // Two machines that only dial out could not exchange pieces, so there is at most one.
        let is_dial_out_only = machine_index == 3 && self.rng.random_bool(0.3);
        let info = DeviceInfo {
            site: format!("site-{}", self.rng.random_range(0..self.site_count)),
            addresses: if is_dial_out_only { Vec::new() } else { vec![machine_index.to_string()] },
            is_storage: self.rng.random_bool(0.25),
            ..DeviceInfo::default()
        };
        self.trace_event(machine_index, format_args!("device {}, {info:?}", device.device_id));
        let settings = Settings {
            grace_period: Duration::from_secs(20),
            absence_delay: Duration::from_secs(24),
            storage_absence_delay: Duration::from_secs(12),
            ..Settings::default()
        };
        self.machines.push(Machine::new(device, info, settings, VOLUME_BYTES));
        machine_index
    }
}

impl Scenario for Faults {
    type Oracle = Oracle;
    type Event = FaultEnd;
    type Continuation = Continuation;
    type Transfers = Transfers;
    type TransferEvent = TransferEvent;
    type TransferPacket = TransferPacket;

    const CLOCK_RATES: Range<f64> = 0.8..1.25;

    fn add_founder(world: &mut World, device: Device) {
        world.oracle.history = device.initial_disk.entries.clone();
        world.add_machine(device);
    }

    fn handle_event(world: &mut World, fault_end: FaultEnd) -> CheckResult {
        world.end_fault(fault_end)
    }

    fn complete_command(
        world: &mut World,
        machine_index: usize,
        continuation: Continuation,
        result: Result<CommandOutput, ReplicaError>,
    ) -> CheckResult {
        world.continue_operation(machine_index, continuation, result)
    }

    fn handle_change(world: &mut World, machine_index: usize, _log_changes: &[LogChange]) -> CheckResult {
        let process = world.machines[machine_index].get_process();
        process.transfers.update_directory(&process.replica, world.oracle.files.keys().copied());
        world.check_replica(machine_index)
    }

    fn create_transfers(device_id: DeviceId, rng: StdRng) -> Transfers {
        Transfers::new(device_id, rng)
    }

    fn fetch_copy(world: &mut World, machine_index: usize, file_id: FileId) {
        world.start_job(machine_index, (file_id, TransferKind::Replica));
    }

    fn cancel_fetch(world: &mut World, machine_index: usize, file_id: FileId) {
        world.end_job(machine_index, (file_id, TransferKind::Replica));
    }

    fn delete_copy(world: &mut World, machine_index: usize, file_id: FileId) -> CheckResult {
        world.delete_copy(machine_index, file_id);
        world.check_pins(machine_index)
    }

    fn forget_output(world: &mut World, machine_index: usize, file_id: FileId) {
        world.delete_output(machine_index, file_id);
    }

    fn verify_copy(world: &mut World, machine_index: usize, file_id: FileId) {
        world.start_verification(machine_index, file_id);
    }

    fn handle_transfer_event(world: &mut World, machine_index: usize, event: TransferEvent) {
        match event {
            TransferEvent::Tick => world.advance_transfers(machine_index),
            TransferEvent::VerificationEnded(file_id) => world.end_verification(machine_index, file_id),
        }
    }

    fn receive_transfer_packet(world: &mut World, machine_index: usize, peer: DeviceId, packet: TransferPacket) {
        let (process, now) = world.enter_process(machine_index);
        match packet {
            TransferPacket::Swarm(message) => process.transfers.swarm.handle_message(peer, message, now),
            TransferPacket::Piece(header) => world.receive_piece(machine_index, peer, &header),
        }
    }

    fn schedule_transfer_tick(world: &mut World, machine_index: usize) {
        world.schedule_transfer_tick(machine_index);
    }

    fn execute_transfer_action(world: &mut World, machine_index: usize) -> bool {
        let action = world.machines[machine_index].get_process().transfers.swarm.poll_action();
        action.map(|action| world.execute_swarm_action(machine_index, action)).is_some()
    }

    fn handle_disconnect(transfers: &mut Transfers, peer: DeviceId, now: Duration) {
        transfers.swarm.handle_disconnect(peer, now);
    }

    fn store_batch(world: &mut World, machine_index: usize, batch: WriteBatch) {
        world.store_batch(machine_index, batch);
    }

    fn record_start(world: &mut World, machine_index: usize) {
        let process = world.machines[machine_index].get_process();
        process.initial_holdings = world.oracle.list_own_holdings(&process.replica);
        world.record_unsynced_pins(machine_index);
        world.resume_seals(machine_index);
    }

    fn record_command(world: &mut World, machine_index: usize) {
        world.record_key_recipients(machine_index);
    }

    fn check_process(world: &mut World, machine_index: usize) -> CheckResult {
        world.check_readiness(machine_index)
    }

    fn check_message(world: &mut World, machine_index: usize, peer: DeviceId, bytes: &[u8]) -> CheckResult {
        world.check_message(machine_index, peer, bytes)
    }
}
