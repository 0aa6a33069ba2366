//! The kinds of machines, their daily schedules, and who can reach whom.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::DeviceInfo;
use reelswarm_proto::replica::Settings;

use super::trace::MachineTrace;
use super::world::{World, YearEvent};
use super::{DAY, GIGABYTE, HOUR, MINUTE, studio};
use crate::cluster::{CheckResult, Device, FOUNDER_INDEX, Machine};

const WORKING_TIME: Duration = Duration::from_hours(8);
/// With three sites, the working hours of the first and the last do not overlap.
const TIME_ZONE_STEP: Duration = Duration::from_hours(5);
/// For each laptop and day.
const VACATION_PROBABILITY: f64 = 2.0 / 365.0;
/// What the daemon's clock adds for one system sleep.
const SLEEP_STEP: Duration = Duration::from_secs(20);
/// The endpoints of a broken link notice within this time.
const LINK_TIMEOUT_MILLISECONDS: u32 = 8000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MachineKind {
    Laptop,
    Workstation,
    Storage,
}

pub(super) struct Profile {
    pub kind: MachineKind,
    pub site_index: usize,
    /// The mean share of the volume that the user's own files take.
    pub mean_user_fraction: f64,
    /// The part of `Machine::user_bytes` that is outputs of fetches.
    pub output_bytes: u64,
    /// Its removal is planned or done.
    pub is_leaving: bool,
    /// Its `drain` command has succeeded.
    pub is_draining: bool,
    /// When it joined, or last reached no other member at a sample.
    pub isolation_time: Duration,
    /// The last sample at which the largest file would not have fitted.
    pub low_room_time: Option<Duration>,
    pub trace: MachineTrace,
    is_offline: bool,
    sleep_start_time: Duration,
    vacation_end_time: Duration,
}

impl World {
    pub fn create_fleet(&mut self) -> CheckResult {
        let drawn_count = self.rng.random_range(12..=22);
        let machine_count = usize::from(self.scenario.options.machine_count.unwrap_or(drawn_count));
        let workstation_count = machine_count / self.rng.random_range(2..=3);
        let storage_count = match self.scenario.options.is_studio {
            true => studio::STORAGE_COUNT,
            false => [0, 2, 3, 1][self.scenario.seed as usize % 4],
        };
        let counts = [
            (MachineKind::Laptop, machine_count - workstation_count),
            (MachineKind::Storage, storage_count),
            (MachineKind::Workstation, workstation_count - 1),
        ];
        for kind in counts.into_iter().flat_map(|(kind, count)| std::iter::repeat_n(kind, count)) {
            self.scenario.missing_machines.push(kind);
            self.admit_missing_machine()?;
            self.advance_clock(MINUTE)?;
        }
        Ok(())
    }

    /// Returns the index of a new machine that has no process yet.
    pub fn add_machine(&mut self, device: Device, kind: MachineKind) -> usize {
        let (machine_index, site_index) = (self.machines.len(), self.rng.random_range(0..self.site_count));
        let (sizes, mean_user_fraction) = match kind {
            MachineKind::Laptop => ([500, 1000, 2000], self.rng.random_range(0.3..0.6)),
            MachineKind::Workstation => ([1000, 4000, 8000], self.rng.random_range(0.3..0.6)),
            MachineKind::Storage => ([2000, 8000, 32_000], 0.0),
        };
        let volume_bytes = sizes.choose(&mut self.rng).expect("the array is not empty") * GIGABYTE;
        let (site_index, volume_bytes) = match (self.scenario.options.is_studio, kind) {
            (true, MachineKind::Storage) => (machine_index % self.site_count, studio::STORAGE_VOLUME_BYTES),
            (true, _) => (site_index, volume_bytes * studio::EDITOR_VOLUME_FACTOR),
            (false, _) => (site_index, volume_bytes),
        };
        let (site, is_storage) = (format!("site-{site_index}"), kind == MachineKind::Storage);
        let (device_id, member_id) = (device.device_id, device.member_id);
        self.trace_event(
            machine_index,
            format_args!("joins: {kind:?}, {site}, {volume_bytes} bytes, {device_id:?}, {member_id:?}"),
        );
        self.count_event(format!("joined.{kind:?}"));
        let info = DeviceInfo { site, addresses: vec![machine_index.to_string()], is_storage, ..DeviceInfo::default() };
        let user_bytes = (volume_bytes as f64 * mean_user_fraction) as u64;
        self.machines.push(Machine { user_bytes, ..Machine::new(device, info, Settings::default(), volume_bytes) });
        self.scenario.profiles.push(Profile {
            kind,
            site_index,
            mean_user_fraction,
            output_bytes: 0,
            is_leaving: false,
            is_draining: false,
            isolation_time: self.now,
            low_room_time: None,
            trace: MachineTrace::new(),
            is_offline: false,
            sleep_start_time: Duration::ZERO,
            vacation_end_time: Duration::ZERO,
        });
        machine_index
    }

    pub fn find_machine(&self, device_id: DeviceId) -> usize {
        self.machines
            .iter()
            .position(|machine| machine.device.device_id == device_id)
            .expect("each device has a machine")
    }

    /// Returns the machines that are neither dead nor erased, and pass `filter`.
    pub fn list_machines(&self, filter: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| self.machines[index].process.is_some() && filter(index)).collect()
    }

    pub fn is_online(&self, machine_index: usize) -> bool {
        self.machines[machine_index].is_running() && !self.scenario.profiles[machine_index].is_offline
    }

    pub fn is_reachable(&self, machine_index: usize, peer_index: usize) -> bool {
        self.is_online(machine_index) && self.is_online(peer_index) && !self.is_blocked(machine_index, peer_index)
    }

    /// Schedules the working hours and the operations of every user. Only a studio works on all days of the week.
    pub fn schedule_day(&mut self) {
        self.schedule_after(DAY, YearEvent::StartDay);
        if self.now.as_secs() / DAY.as_secs() % 7 >= 5 && !self.scenario.options.is_studio {
            return;
        }
        self.schedule_within(2 * HOUR..WORKING_TIME, YearEvent::AdmitMachine);
        let mut editors = Vec::new();
        for machine_index in self.list_machines(|index| self.scenario.profiles[index].kind != MachineKind::Storage) {
            let profile = &mut self.scenario.profiles[machine_index];
            if self.now < profile.vacation_end_time {
                continue;
            }
            let start = TIME_ZONE_STEP * profile.site_index as u32 + self.rng.random_range(Duration::ZERO..2 * HOUR);
            let working_hours = start..start + WORKING_TIME;
            if profile.kind == MachineKind::Laptop {
                if self.rng.random_bool(VACATION_PROBABILITY) {
                    profile.vacation_end_time = self.now + self.rng.random_range(5 * DAY..21 * DAY);
                    self.count_event("machine.Vacation");
                }
                self.schedule_after(working_hours.start, YearEvent::SetAsleep(machine_index, false));
                self.schedule_after(working_hours.end, YearEvent::SetAsleep(machine_index, true));
                if self.rng.random_bool(0.6) {
                    let delay = self.schedule_within(working_hours.clone(), YearEvent::SetOffline(machine_index, true));
                    self.schedule_within(
                        delay + 10 * MINUTE..delay + 4 * HOUR,
                        YearEvent::SetOffline(machine_index, false),
                    );
                }
            }
            self.schedule_operations(machine_index, working_hours.clone());
            editors.push((machine_index, working_hours));
        }
        if self.scenario.options.is_studio {
            self.schedule_studio_shares(&editors);
        }
    }

    pub fn set_asleep(&mut self, machine_index: usize, is_asleep: bool) -> CheckResult {
        let machine = &self.machines[machine_index];
        if machine.process.is_none() || machine.is_running() != is_asleep {
            return Ok(());
        }
        self.trace_machine(machine_index, format!("is_asleep={is_asleep}"));
        self.start_sync_clocks();
        let (process, profile) =
            (self.machines[machine_index].get_process(), &mut self.scenario.profiles[machine_index]);
        if is_asleep {
            (process.deferred_events, profile.sleep_start_time) = (Some(Vec::new()), self.now);
            self.count_event("machine.Sleep");
        } else {
            process.uncounted_time += (self.now - profile.sleep_start_time).saturating_sub(SLEEP_STEP);
            self.resume_process(machine_index)?;
        }
        self.update_links();
        Ok(())
    }

    pub fn set_offline(&mut self, machine_index: usize, is_offline: bool) {
        self.scenario.profiles[machine_index].is_offline = is_offline;
        if self.machines[machine_index].is_running() {
            self.trace_machine(machine_index, format!("is_offline={is_offline}"));
            self.count_event(if is_offline { "machine.Offline" } else { "machine.Online" });
            self.update_links();
        }
    }

    /// Separates `side` from the other present machines for `duration`.
    pub fn partition_network(&mut self, side: &[usize], duration: Duration) {
        for machine_index in self.list_machines(|_| true) {
            self.trace_machine(machine_index, format!("sees a partition of {side:?} for {duration:.0?}"));
        }
        self.count_event("network.Partition");
        let mut pairs = BTreeSet::new();
        for other_index in self.list_machines(|index| !side.contains(&index)) {
            pairs.extend(side.iter().flat_map(|&index| [(index, other_index), (other_index, index)]));
        }
        let partition_id = self.allocate_id();
        self.network.partitions.insert(partition_id, pairs);
        self.schedule_after(duration, YearEvent::HealPartition { partition_id });
        self.update_links();
    }

    pub fn heal_partition(&mut self, partition_id: u64) {
        self.trace_event(FOUNDER_INDEX, format_args!("partition ends"));
        self.network.partitions.remove(&partition_id);
        self.update_links();
    }

    /// Applies a change of reachability to the network.
    pub fn update_links(&mut self) {
        self.start_sync_clocks();
        self.network.offline_machines = self.list_machines(|index| !self.is_online(index)).into_iter().collect();
        for (link_id, [machine_index, peer_index]) in self.network.list_links() {
            if !self.is_reachable(machine_index, peer_index) {
                self.close_link(link_id, LINK_TIMEOUT_MILLISECONDS);
            }
        }
    }
}
