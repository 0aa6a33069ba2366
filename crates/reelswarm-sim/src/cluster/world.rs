//! The machines, the clock and the event queue of one run.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{AgreementKey, FileId, SigningKey};
use reelswarm_log::{GroupId, Invitation, JoinRequest, MemberId, create_group};
use reelswarm_proto::replica::{Event, Identity};

use super::entry_cache::EntryCache;
use super::machine::{Device, Disk, Machine};
use super::network::{Network, Packet};
use super::{CheckResult, Scenario};
use crate::schedule::Schedule;

/// The machine that has the root key. It is never removed or cloned, and always accepts connections.
pub(crate) const FOUNDER_INDEX: usize = 0;

pub(crate) enum ProcessEvent<S: Scenario> {
    Tick,
    Transfer(S::TransferEvent),
    WriteEnded,
    PresenceCheckEnded(FileId),
    OutputCheck(FileId),
    Replica(Event),
    Packet { link_id: u64, packet: Packet<S> },
    LinkClosed { link_id: u64 },
}

pub(crate) enum WorldEvent<S: Scenario> {
    Process { machine_index: usize, process_id: u64, event: ProcessEvent<S> },
    Scenario(S::Event),
}

pub(crate) struct World<S: Scenario> {
    pub scenario: S,
    pub now: Duration,
    pub rng: StdRng,
    pub group_id: GroupId,
    pub root_key: Arc<SigningKey>,
    pub machines: Vec<Machine<S>>,
    pub network: Network,
    pub oracle: S::Oracle,
    pub event_counts: BTreeMap<String, u64>,
    pub convergence_time: Duration,
    pub events: Schedule<WorldEvent<S>>,
    pub site_count: usize,
    pub(super) entry_cache: EntryCache,
    last_id: u64,
    should_trace: bool,
}

/// Generates the keys of a device that founds a member.
fn generate_device(inviter_index: Option<usize>, rng: &mut StdRng) -> Device {
    let identity =
        Identity { signing_key: SigningKey::generate(rng).into(), agreement_key: AgreementKey::generate(rng).into() };
    let device_id = identity.signing_key.device_id();
    let member_id = MemberId::from_founder(device_id);
    Device { identity, device_id, member_id, inviter_index, initial_disk: Disk::default() }
}

impl<S: Scenario> World<S> {
    pub fn new(scenario: S, seed: u64, should_trace: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let root_key = Arc::new(SigningKey::generate(&mut rng));
        let mut founder = generate_device(None, &mut rng);
        let (signing_key, keyring) = (&founder.identity.signing_key, &founder.create_keyring());
        let (group_id, entries) =
            create_group(&root_key, signing_key, keyring, "group", "founder", &mut rng).expect("the names are valid");
        founder.initial_disk.entries = entries.iter().map(|entry| (entry.id(), entry.clone())).collect();
        let mut world = Self {
            scenario,
            now: Duration::ZERO,
            site_count: rng.random_range(1..=3),
            rng,
            group_id,
            root_key,
            machines: Vec::new(),
            network: Network::default(),
            oracle: S::Oracle::default(),
            event_counts: BTreeMap::new(),
            convergence_time: Duration::ZERO,
            events: Schedule::default(),
            entry_cache: EntryCache::default(),
            last_id: 0,
            should_trace,
        };
        S::add_founder(&mut world, founder);
        world
    }

    pub fn advance_clock(&mut self, duration: Duration) -> CheckResult {
        let end_time = self.now + duration;
        while let Some((time, event)) = self.events.pop_until(end_time) {
            self.now = time;
            match event {
                WorldEvent::Process { machine_index, process_id, event } => {
                    self.deliver_event(machine_index, process_id, event)?;
                }
                WorldEvent::Scenario(event) => S::handle_event(self, event)?,
            }
        }
        self.now = end_time;
        Ok(())
    }

    pub fn create_joiner(&mut self, inviter_index: usize, invitation: Invitation) -> (Device, JoinRequest) {
        let mut device = generate_device(Some(inviter_index), &mut self.rng);
        if let Invitation::Device { member_id } = invitation {
            device.member_id = member_id;
        }
        let (identity, inviter) = (&device.identity, self.machines[inviter_index].device.device_id);
        let public_key = identity.agreement_key.public_key();
        let request = JoinRequest::sign(&identity.signing_key, public_key, self.group_id, inviter, invitation);
        (device, request)
    }

    pub fn get_root_key(&self, machine_index: usize) -> Option<Arc<SigningKey>> {
        (machine_index == FOUNDER_INDEX).then(|| self.root_key.clone())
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

    pub fn schedule_event(&mut self, delay: Duration, event: WorldEvent<S>) {
        self.events.push(self.now + delay, event);
    }

    pub fn schedule_process_event(&mut self, machine_index: usize, delay: Duration, event: ProcessEvent<S>) {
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
