//! Admissions, and the incidents of a year: deaths, departures and partitions.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use reelswarm_log::{Invitation, RemovalTarget, Role};
use reelswarm_proto::replica::Command;

use super::fleet::MachineKind;
use super::operations::{Continuation, Operation};
use super::removal::Removal;
use super::world::{World, YearEvent};
use super::{DAY, HOUR, MINUTE};
use crate::cluster::{CheckResult, FOUNDER_INDEX};

/// Includes the founder.
const ADMIN_COUNT: usize = 3;

impl World {
    fn is_admin(&self, machine_index: usize) -> bool {
        let device = self.get_founder_log().get_device(self.machines[machine_index].device.device_id);
        device.is_some_and(|device| device.role == Role::Admin)
    }

    /// Returns the machines that pass `filter` and whose removal is not planned.
    fn list_staying_machines(&self, filter: impl Fn(usize) -> bool) -> Vec<usize> {
        self.list_machines(|index| !self.scenario.profiles[index].is_leaving && filter(index))
    }

    /// The result includes `machine_index`, unless that machine is leaving.
    fn list_siblings(&self, machine_index: usize) -> Vec<usize> {
        let member_id = self.machines[machine_index].device.member_id;
        self.list_staying_machines(|index| self.machines[index].device.member_id == member_id)
    }

    /// Returns the online machines of the members who can leave: all but the founder and the storage devices.
    fn list_online_staff(&self) -> Vec<usize> {
        self.list_staying_machines(|index| {
            index != FOUNDER_INDEX && self.is_online(index) && !self.machines[index].info.is_storage
        })
    }

    /// Returns an online admin. Only the founder has the root key, which a removal of an admin's devices needs.
    fn select_admin(&mut self, target_index: Option<usize>) -> usize {
        let member_id = target_index.map(|index| self.machines[index].device.member_id);
        let needs_root = (0..self.machines.len())
            .any(|index| Some(self.machines[index].device.member_id) == member_id && self.is_admin(index));
        let admins = self.list_staying_machines(|index| !needs_root && self.is_online(index) && self.is_admin(index));
        admins.choose(&mut self.rng).copied().unwrap_or(FOUNDER_INDEX)
    }

    /// Admits the second device of a member, or a new member.
    pub fn admit_missing_machine(&mut self) -> CheckResult {
        // A new machine would be on neither side of a partition.
        let Some(kind) = self.scenario.missing_machines.pop_if(|_| self.network.partitions.is_empty()) else {
            return Ok(());
        };
        let mut owners = self.list_online_staff();
        owners.retain(|&index| self.list_siblings(index).len() == 1);
        let (is_personal, name) = (kind != MachineKind::Storage, format!("member-{}", self.allocate_id()));
        let lacks_admin = self.list_staying_machines(|index| self.is_admin(index)).len() < ADMIN_COUNT;
        let (inviter_index, invitation, event_name) = match owners.choose(&mut self.rng) {
            Some(&index) if is_personal && self.rng.random_bool(0.35) => {
                (index, Invitation::Device { member_id: self.machines[index].device.member_id }, "command.AdmitDevice")
            }
            _ if is_personal && lacks_admin && self.rng.random() => {
                (FOUNDER_INDEX, Invitation::Member { name, role: Role::Admin }, "command.AdmitAdmin")
            }
            _ => (self.select_admin(None), Invitation::Member { name, role: Role::Regular }, "command.AdmitMember"),
        };
        self.count_event(event_name);
        let (device, request) = self.create_joiner(inviter_index, invitation);
        let command = Command::Admit { request, token_id: None, root_key: self.get_root_key(inviter_index) };
        self.submit_command(inviter_index, command, Continuation::Admit(device.into(), kind));
        self.drain_actions(inviter_index)
    }

    pub fn start_incident(&mut self) {
        let mean_interval = DAY * self.scenario.options.incident_interval_days;
        self.schedule_within(Duration::ZERO..2 * mean_interval, YearEvent::Incident);
        match self.rng.random_range(0..10) {
            0..2 => {
                let machines = self.list_staying_machines(|index| index != FOUNDER_INDEX);
                machines.choose(&mut self.rng).into_iter().for_each(|&index| self.kill_machine(index));
            }
            2..4 => self.start_departure(false),
            4..7 => self.start_departure(true),
            _ => {
                // With one site, this separates the machines with even and odd indexes.
                let site_index = self.rng.random_range(0..self.site_count);
                let side = self.list_machines(|index| match self.site_count {
                    1 => index % 2 == 0,
                    _ => self.scenario.profiles[index].site_index == site_index,
                });
                let duration = self.draw_delay(10 * 60_000, 4 * 24 * 3_600_000);
                self.partition_network(&side, duration);
            }
        }
    }

    pub fn kill_latest_holder(&mut self) {
        let files = self.oracle.files.iter().filter(|(_, file)| file.is_listed());
        let Some((&file_id, _)) = files.max_by_key(|(_, file)| file.share_time) else { return };
        let holders = self.list_staying_machines(|index| index != FOUNDER_INDEX && self.has_pin(index, file_id));
        holders.choose(&mut self.rng).into_iter().for_each(|&index| self.kill_machine(index));
    }

    /// An admin removes most dead devices, between an hour and a month later.
    fn kill_machine(&mut self, machine_index: usize) {
        self.count_event("machine.Death");
        self.plan_replacement(machine_index);
        self.destroy_machine(machine_index);
        if self.rng.random_bool(0.8) {
            let target = RemovalTarget::Device(self.machines[machine_index].device.device_id);
            let admin_index = self.select_admin(Some(machine_index));
            self.schedule_operation(admin_index, HOUR..30 * DAY, Operation::Remove(Removal::new(target, true)));
        }
    }

    pub fn destroy_machine(&mut self, machine_index: usize) {
        self.trace_machine(machine_index, "is destroyed".into());
        self.record_disk_loss(machine_index);
        self.oracle.corruption_times.retain(|&(_, index), _| index != machine_index);
        self.crash_process(machine_index);
        self.machines[machine_index].disk = Default::default();
        self.update_links();
    }

    fn plan_replacement(&mut self, machine_index: usize) {
        let profile = &mut self.scenario.profiles[machine_index];
        profile.is_leaving = true;
        self.scenario.missing_machines.push(profile.kind);
    }

    /// Makes `admin_index` remove the member of `machine_index` within half an hour.
    fn plan_removal(&mut self, admin_index: usize, machine_index: usize, is_forced: bool) {
        self.list_siblings(machine_index).into_iter().for_each(|index| self.plan_replacement(index));
        let removal = Removal::new(RemovalTarget::Member(self.machines[machine_index].device.member_id), is_forced);
        self.schedule_operation(admin_index, MINUTE..30 * MINUTE, Operation::Remove(removal));
    }

    pub fn start_departure(&mut self, is_race: bool) {
        let Some(&target_index) = self.list_online_staff().choose(&mut self.rng) else {
            return self.schedule_after(3 * HOUR, YearEvent::Departure { is_race });
        };
        let (admin_index, siblings) = (self.select_admin(Some(target_index)), self.list_siblings(target_index));
        let is_forced = self.rng.random_bool(if is_race { 0.8 } else { 0.3 });
        self.plan_removal(admin_index, target_index, is_forced);
        if is_race {
            self.start_race(admin_index, &siblings);
        }
    }

    /// Cuts `admin_index` off, while the machines that it removes share, retract and remove.
    fn start_race(&mut self, admin_index: usize, target_indexes: &[usize]) {
        self.count_event("race.Started");
        let side_probability = if self.rng.random() { 0.25 } else { 0.0 };
        let mut side = self.list_staying_machines(|_| true);
        side.retain(|&index| index == admin_index || self.rng.random_bool(side_probability));
        let (duration, delays) = (self.rng.random_range(HOUR..8 * HOUR), MINUTE..30 * MINUTE);
        self.partition_network(&side, duration);

        let mut others = self.list_online_staff();
        others.retain(|index| !side.contains(index));
        for &machine_index in target_indexes {
            self.schedule_operation(machine_index, delays.clone(), Operation::Share);
            let files = self.oracle.files.iter();
            let files = files.filter(|(_, file)| file.is_listed() && target_indexes.contains(&file.sharer_index));
            if let Some((&file_id, _)) = files.choose(&mut self.rng) {
                self.schedule_operation(machine_index, delays.clone(), Operation::Retract(file_id));
            }
            let is_regular = |&index: &usize| !self.list_siblings(index).into_iter().any(|index| self.is_admin(index));
            let regular_indexes: Vec<_> = others.iter().copied().filter(is_regular).collect();
            if let Some(&other_index) = regular_indexes.choose(&mut self.rng).filter(|_| self.is_admin(machine_index)) {
                self.plan_removal(machine_index, other_index, true);
            }
        }
        // These shares can be saved on a machine that is removed already.
        for other_index in others.into_iter().sample(&mut self.rng, 2) {
            self.schedule_operation(other_index, delays.clone(), Operation::Share);
        }
        match self.rng.random_range(0..4) {
            0 => self.schedule_after(duration - MINUTE, YearEvent::HolderDeath),
            1 => _ = self.schedule_within(duration..7 * DAY, YearEvent::HolderDeath),
            _ => {}
        }
    }
}
