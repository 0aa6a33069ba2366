//! The event queue and the phases of one run.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{AgreementKey, FileId, SigningKey};
use reelswarm_log::{DeviceInfo, GroupId, MemberId, create_group};
use reelswarm_proto::replica::{Event, Identity};

use super::CheckResult;
use super::injection::{FAULT_WEIGHTS, Recovery};
use super::machine::{Device, Disk, Machine};
use super::network::{Network, Packet};
use super::oracle::Oracle;
use super::workload::OPERATION_WEIGHTS;
use crate::schedule::Schedule;

/// The machine that has the root key. It is never removed or cloned, and always accepts connections.
pub(super) const FOUNDER_INDEX: usize = 0;
const FAULT_PHASE_DURATION: Duration = Duration::from_secs(120);

pub(super) enum ProcessEvent {
    Tick,
    TransferTick,
    WriteEnded,
    VerificationEnded(FileId),
    PresenceCheckEnded(FileId),
    Replica(Event),
    Packet { link_index: usize, packet: Packet },
    LinkClosed { link_index: usize },
}

pub(super) enum WorldEvent {
    Process { machine_index: usize, process_id: u64, event: ProcessEvent },
    Recovery(Recovery),
}

pub(super) struct World {
    pub now: Duration,
    pub rng: StdRng,
    pub group_id: GroupId,
    pub root_key: Arc<SigningKey>,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub oracle: Oracle,
    pub event_counts: BTreeMap<String, u64>,
    pub convergence_time: Duration,
    pub events: Schedule<WorldEvent>,
    site_count: usize,
    last_id: u64,
    should_trace: bool,
}

/// Generates the keys of a device that founds a member.
pub(super) fn generate_device(inviter_index: Option<usize>, rng: &mut StdRng) -> Device {
    let identity =
        Identity { signing_key: SigningKey::generate(rng).into(), agreement_key: AgreementKey::generate(rng).into() };
    let device_id = identity.signing_key.device_id();
    let member_id = MemberId::from_founder(device_id);
    Device { identity, device_id, member_id, inviter_index, initial_disk: Disk::default() }
}

impl World {
    pub fn new(seed: u64, should_trace: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let root_key = Arc::new(SigningKey::generate(&mut rng));
        let mut founder = generate_device(None, &mut rng);
        let (signing_key, keyring) = (&founder.identity.signing_key, &founder.create_keyring());
        let (group_id, entries) =
            create_group(&root_key, signing_key, keyring, "group", "founder", &mut rng).expect("the names are valid");
        founder.initial_disk.entries = entries.iter().map(|entry| (entry.id(), entry.clone())).collect();
        let mut world = Self {
            now: Duration::ZERO,
            site_count: rng.random_range(1..=3),
            rng,
            group_id,
            root_key,
            machines: Vec::new(),
            network: Network::default(),
            oracle: Oracle::default(),
            event_counts: BTreeMap::new(),
            convergence_time: Duration::ZERO,
            events: Schedule::default(),
            last_id: 0,
            should_trace,
        };
        world.oracle.history = founder.initial_disk.entries.clone();
        world.add_machine(founder);
        world
    }

    pub fn run_scenario(&mut self) -> CheckResult {
        self.start_process(FOUNDER_INDEX)?;
        for _ in 0..self.rng.random_range(3..=6) {
            self.admit_member(FOUNDER_INDEX);
            self.drain_actions(FOUNDER_INDEX)?;
            self.advance_clock(Duration::from_millis(300))?;
        }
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
        let operation_weights =
            OPERATION_WEIGHTS.map(|(operation, weight)| (operation, weight / 2 + scale_weight(weight)));
        let fault_probability = self.rng.random_range(0.05..0.4);
        let end_time = self.now + FAULT_PHASE_DURATION;
        while self.now < end_time {
            let machine_index = self.rng.random_range(0..self.machines.len());
            if self.rng.random_bool(fault_probability) {
                if let Ok(&(fault, _)) = fault_weights.choose_weighted(&mut self.rng, |(_, weight)| *weight) {
                    self.inject_fault(machine_index, fault)?;
                }
            } else if let Ok(&(operation, _)) = operation_weights.choose_weighted(&mut self.rng, |(_, weight)| *weight)
            {
                self.run_operation(machine_index, operation)?;
            }
            let delay = self.draw_delay(5, 4000);
            self.advance_clock(delay)?;
        }
        Ok(())
    }

    pub fn advance_clock(&mut self, duration: Duration) -> CheckResult {
        let end_time = self.now + duration;
        while let Some((time, event)) = self.events.pop_until(end_time) {
            self.now = time;
            match event {
                WorldEvent::Process { machine_index, process_id, event } => {
                    self.deliver_event(machine_index, process_id, event)?;
                }
                WorldEvent::Recovery(recovery) => self.apply_recovery(recovery)?,
            }
        }
        self.now = end_time;
        Ok(())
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
        };
        self.trace_event(machine_index, format_args!("device {}, {info:?}", device.device_id));
        self.machines.push(Machine::new(device, info));
        machine_index
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Draws from a log-uniform distribution, so that both races and timeouts are frequent.
    pub fn draw_delay(&mut self, min_milliseconds: u32, max_milliseconds: u32) -> Duration {
        let exponent = self.rng.random_range(f64::from(min_milliseconds).ln()..f64::from(max_milliseconds).ln());
        Duration::from_micros((exponent.exp() * 1000.0) as u64)
    }

    pub fn schedule_event(&mut self, delay: Duration, event: WorldEvent) {
        self.events.push(self.now + delay, event);
    }

    pub fn schedule_process_event(&mut self, machine_index: usize, delay: Duration, event: ProcessEvent) {
        let process_id = self.machines[machine_index].get_process().process_id;
        self.schedule_event(delay, WorldEvent::Process { machine_index, process_id, event });
    }

    pub fn count_event(&mut self, name: impl Into<String>) {
        *self.event_counts.entry(name.into()).or_default() += 1;
    }

    pub fn trace_event(&self, machine_index: usize, description: fmt::Arguments) {
        if self.should_trace {
            eprintln!("{:8.3} machine {machine_index}: {description}", self.now.as_secs_f64());
        }
    }
}
