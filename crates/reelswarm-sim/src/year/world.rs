//! The events of a year, and the connection of its transfers and its oracle to the driver.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::LogChange;
use reelswarm_proto::replica::{CommandOutput, ControlMessage, ReplicaError};
use reelswarm_proto::transfer::TransferKind;

use super::fleet::{MachineKind, Profile};
use super::operations::{Continuation, Operation};
use super::oracle::{Oracle, SAMPLE_INTERVAL};
use super::removal::OfferRound;
use super::sync_clock::SyncClock;
use super::transfer::Transfers;
use super::{DAY, YearOptions, studio};
use crate::cluster::{self, CheckResult, Device, FOUNDER_INDEX, Scenario, WorldEvent};

pub(super) type World = cluster::World<Year>;

pub(super) struct Year {
    pub options: YearOptions,
    pub seed: u64,
    /// By machine index.
    pub profiles: Vec<Profile>,
    /// Machines that the group has yet to add or to replace.
    pub missing_machines: Vec<MachineKind>,
    pub sync_clock: SyncClock,
    /// The round that started each upload, by the receiver's machine index and the file.
    pub offer_rounds: BTreeMap<(usize, FileId), OfferRound>,
}

/// Each `usize` is a machine index.
#[derive(Debug)]
pub(super) enum YearEvent {
    StartDay,
    SetAsleep(usize, bool),
    SetOffline(usize, bool),
    Operation(usize, Operation),
    AdmitMachine,
    Incident,
    StorageOutage,
    Departure {
        is_race: bool,
    },
    /// A machine that pins the most recently saved file dies.
    HolderDeath,
    HealPartition {
        partition_id: u64,
    },
    ContinueOffers(OfferRound),
    CheckConvergence,
    Sample,
}

impl Year {
    pub fn new(options: YearOptions, seed: u64) -> Self {
        Self {
            options,
            seed,
            profiles: Vec::new(),
            missing_machines: Vec::new(),
            sync_clock: SyncClock::default(),
            offer_rounds: BTreeMap::new(),
        }
    }
}

impl World {
    pub fn run_scenario(&mut self) -> CheckResult {
        self.start_process(FOUNDER_INDEX)?;
        self.create_fleet()?;
        for event in [YearEvent::StartDay, YearEvent::Sample] {
            self.schedule_after(Duration::ZERO, event);
        }
        match self.scenario.options.is_studio {
            true => self.schedule_after(studio::FIRST_OUTAGE_TIME, YearEvent::StorageOutage),
            false => self.schedule_after(DAY * self.scenario.options.incident_interval_days, YearEvent::Incident),
        }
        self.advance_clock(DAY * self.scenario.options.day_count)?;
        self.count_final_pins();
        self.check_reread_ratio();
        Ok(())
    }

    pub fn schedule_after(&mut self, delay: Duration, event: YearEvent) {
        self.schedule_event(delay, WorldEvent::Scenario(event));
    }

    /// Returns the delay that was drawn.
    pub fn schedule_within(&mut self, delays: Range<Duration>, event: YearEvent) -> Duration {
        let delay = self.rng.random_range(delays);
        self.schedule_after(delay, event);
        delay
    }
}

impl Scenario for Year {
    type Oracle = Oracle;
    type Event = YearEvent;
    type Continuation = Continuation;
    type Transfers = Transfers;
    /// The only event is the tick.
    type TransferEvent = ();
    type TransferPacket = Infallible;

    const CLOCK_RATES: Range<f64> = 0.9999..1.0001;

    fn add_founder(world: &mut World, device: Device) {
        if world.scenario.options.is_studio {
            world.site_count = studio::STORAGE_COUNT;
        }
        world.add_machine(device, MachineKind::Workstation);
    }

    fn handle_event(world: &mut World, event: YearEvent) -> CheckResult {
        match event {
            YearEvent::StartDay => {
                world.oracle.reread_counts.clear();
                world.print_progress();
                world.check_key_holders();
                world.check_project_keys();
                world.update_roster()?;
                world.schedule_day();
            }
            YearEvent::SetAsleep(machine_index, is_asleep) => world.set_asleep(machine_index, is_asleep)?,
            YearEvent::SetOffline(machine_index, is_offline) => world.set_offline(machine_index, is_offline),
            YearEvent::Operation(machine_index, operation) => world.run_operation(machine_index, operation)?,
            YearEvent::AdmitMachine => world.admit_missing_machine()?,
            YearEvent::Incident => world.start_incident(),
            YearEvent::StorageOutage => world.start_storage_outage(),
            YearEvent::Departure { is_race } => world.start_departure(is_race),
            YearEvent::HolderDeath => world.kill_latest_holder(),
            YearEvent::HealPartition { partition_id } => world.heal_partition(partition_id),
            YearEvent::ContinueOffers(round) => world.continue_offers(round)?,
            YearEvent::CheckConvergence => world.stop_sync_clocks_if_converged(),
            YearEvent::Sample => {
                world.check_sample();
                world.schedule_after(SAMPLE_INTERVAL, YearEvent::Sample);
            }
        }
        Ok(())
    }

    fn complete_command(
        world: &mut World,
        machine_index: usize,
        continuation: Continuation,
        result: Result<CommandOutput, ReplicaError>,
    ) -> CheckResult {
        world.continue_operation(machine_index, continuation, result)
    }

    fn handle_change(world: &mut World, machine_index: usize, log_changes: &[LogChange]) -> CheckResult {
        world.record_replica_change(machine_index);
        world.record_saved_shares(machine_index);
        world.check_releases(machine_index);
        world.check_history(machine_index, log_changes);
        Ok(())
    }

    fn get_max_tick_interval(world: &World, machine_index: usize) -> Duration {
        world.scenario.sync_clock.get_max_tick_interval(machine_index, world.now)
    }

    fn create_transfers(_device_id: DeviceId, _rng: StdRng) -> Transfers {
        Transfers::default()
    }

    fn fetch_copy(world: &mut World, machine_index: usize, file_id: FileId) {
        world.check_replica_target(machine_index, file_id);
        world.start_job(machine_index, (file_id, TransferKind::Replica));
    }

    fn cancel_fetch(world: &mut World, machine_index: usize, file_id: FileId) {
        world.trace_file(machine_index, file_id, "cancels its replica".into());
        world.end_job(machine_index, (file_id, TransferKind::Replica));
    }

    fn delete_copy(world: &mut World, machine_index: usize, file_id: FileId) -> CheckResult {
        world.delete_copy(machine_index, file_id);
        Ok(())
    }

    fn forget_output(world: &mut World, machine_index: usize, file_id: FileId) {
        world.delete_output(machine_index, file_id);
    }

    fn verify_copy(world: &mut World, machine_index: usize, file_id: FileId) {
        world.start_verification(machine_index, file_id);
    }

    fn handle_transfer_event(world: &mut World, machine_index: usize, (): ()) {
        world.advance_transfers(machine_index);
    }

    fn receive_transfer_packet(_world: &mut World, _machine_index: usize, _peer: DeviceId, packet: Infallible) {
        match packet {}
    }

    fn schedule_transfer_tick(world: &mut World, machine_index: usize) {
        world.schedule_transfer_tick(machine_index);
    }

    fn check_message(world: &mut World, machine_index: usize, peer: DeviceId, bytes: &[u8]) -> CheckResult {
        if let Some(ControlMessage::Durability(message)) = ControlMessage::from_bytes(bytes) {
            world.trace_message(machine_index, world.find_machine(peer), &message);
        }
        Ok(())
    }
}
