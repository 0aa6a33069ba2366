//! Checks that each saved file keeps its copies, from the machines' disks.
//!
//! A deadline counts only the time in which the product could have acted, so that a vacation is no violation.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::transfer::TransferKind;

use super::fleet::{MachineKind, Profile};
use super::loss_checks::Failure;
use super::oracle::SAMPLE_INTERVAL;
use super::space_checks::Usage;
use super::world::World;
use super::{DAY, GIGABYTE, HOUR, ViolationKind};
use crate::cluster::FOUNDER_INDEX;

const MAX_REPAIR_DELAY: Duration = Duration::from_hours(72);
/// A machine counts as normally on after a week without isolation. The further hours let the others learn that.
const NORMALLY_ON_AGE: Duration = Duration::from_hours(7 * 24 + 4);
/// The sharer and the two other members that store the entry.
const SAVING_MEMBER_COUNT: usize = 3;
/// Of one copy in one day. A handover needs one or two.
const MAX_REREAD_COUNT: u32 = 48;
/// Spare pins give way to required ones, so a machine has room for a spare only if the largest file has fitted for a week.
const MAX_FILE_BYTES: u64 = 80 * GIGABYTE;
const SPARE_PAUSE: Duration = Duration::from_hours(7 * 24);
/// Over a whole run.
const MAX_REREAD_BYTES_PER_SEALED_BYTE: u64 = 3;
/// Upper bounds of the histogram of shortage durations.
const SHORTAGE_HOURS: [u32; 6] = [2, 8, 24, 80, 168, 720];

/// The conditions that the product could end at present.
type DueConditions = Vec<(FileId, ViolationKind)>;

#[derive(Default)]
pub(super) struct CopyHistory {
    shortage: Option<Shortage>,
    /// The machines that pinned the file at the last sample.
    pub pinners: Vec<usize>,
    /// When the product must have noticed each loss of a pin that its holder could not announce.
    detection_time: Duration,
    /// The losses of a pin or of the last copy since the file last had enough intact pins, and its corrupt pins.
    pub failures: Vec<Failure>,
}

impl CopyHistory {
    /// Returns for how long the file has lacked a pin while a machine without one had room.
    pub fn get_repairable_time(&self) -> Duration {
        self.shortage.map_or(Duration::ZERO, |shortage| shortage.repairable_time)
    }
}

#[derive(Clone, Copy)]
struct Shortage {
    start_time: Duration,
    repair_time: Duration,
    repairable_time: Duration,
}

/// The documented defaults, repeated here so that a change of the product does not move the check.
fn get_repair_delay(profile: &Profile, now: Duration) -> Duration {
    match profile.kind {
        MachineKind::Storage => HOUR,
        MachineKind::Workstation if now >= profile.isolation_time + NORMALLY_ON_AGE => 6 * HOUR,
        MachineKind::Workstation | MachineKind::Laptop => MAX_REPAIR_DELAY,
    }
}

/// The members' machines that have a complete copy of one file.
#[derive(Default, Debug)]
struct Holders {
    pinners: Vec<usize>,
    caches: Vec<usize>,
}

impl World {
    /// Returns the total size of the files that lack a pin since less than a day, or are receiving it.
    pub fn sum_repair_bytes(&self) -> u64 {
        let is_receiving =
            |file_id| (0..self.machines.len()).any(|index| self.has_job(index, (file_id, TransferKind::Replica)));
        let files = self.oracle.files.iter().filter(|&(&file_id, file)| {
            let is_repaired = |shortage: Shortage| self.now < shortage.start_time + DAY || is_receiving(file_id);
            file.is_protected() && file.copies.shortage.is_some_and(is_repaired)
        });
        files.map(|(_, file)| file.description.size_bytes).sum()
    }

    /// Returns the members' machines that pin `file_id`.
    pub fn list_pinners(&self, file_id: FileId) -> Vec<usize> {
        self.list_machines(|index| self.is_member(index) && self.has_pin(index, file_id))
    }

    pub fn check_reread(&mut self, machine_index: usize, file_id: FileId) {
        let reread_count = self.oracle.reread_counts.entry((machine_index, file_id)).or_default();
        *reread_count += 1;
        if *reread_count > MAX_REREAD_COUNT {
            let description = format!("is reread {reread_count} times in one day on machine {machine_index}");
            self.report_file_violation(ViolationKind::RepeatedReread, file_id, description);
        }
    }

    pub fn check_reread_ratio(&mut self) {
        let [reread_bytes, sealed_bytes] =
            ["reread", "seal"].map(|cause| *self.oracle.traffic_bytes.get(cause).unwrap_or(&0));
        if reread_bytes > MAX_REREAD_BYTES_PER_SEALED_BYTE * sealed_bytes {
            let description = format!("{reread_bytes} bytes were reread for {sealed_bytes} sealed bytes");
            self.report_run_violation(ViolationKind::ExcessiveRereads, description);
        }
    }

    /// Names the cause for which a replica receives `file_id`.
    pub fn classify_replication(&self, file_id: FileId) -> &'static str {
        let (file, pinners) = (&self.oracle.files[&file_id], self.list_pinners(file_id));
        let replica_count = self
            .list_machines(|index| self.is_member(index) && self.has_job(index, (file_id, TransferKind::Replica)))
            .len();
        let storage_count = pinners.iter().filter(|&&index| self.machines[index].info.is_storage).count();
        let copy_count = usize::from(file.description.copy_count);
        match (pinners.len() + replica_count).cmp(&copy_count) {
            _ if !file.is_saved => "save",
            Ordering::Less => "repair",
            Ordering::Equal if storage_count < copy_count => "spare",
            _ if replica_count > 0 => "concurrent_move",
            _ => "move",
        }
    }

    /// `usages` is indexed by machine.
    pub fn check_copies(&mut self, usages: &[Usage]) {
        let mut holders_by_file: BTreeMap<_, _> =
            self.oracle.list_protected_files().into_iter().map(|file_id| (file_id, Holders::default())).collect();
        for machine_index in self.list_machines(|index| self.is_member(index)) {
            if usages[machine_index].room_bytes < MAX_FILE_BYTES {
                self.scenario.profiles[machine_index].low_room_time = Some(self.now);
            }
            if self.list_reachable_members(machine_index).len() < 2 {
                self.scenario.profiles[machine_index].isolation_time = self.now;
            }
            for (file_id, is_pinned) in &usages[machine_index].copies {
                if let Some(Holders { pinners, caches }) = holders_by_file.get_mut(file_id) {
                    if *is_pinned { pinners.push(machine_index) } else { caches.push(machine_index) }
                }
            }
        }
        let mut conditions = DueConditions::new();
        for (file_id, holders) in holders_by_file {
            self.update_pinners(file_id, holders.pinners.clone());
            self.check_repair(file_id, &holders, usages, &mut conditions);
            self.check_settling(file_id, &holders.pinners, usages, &mut conditions);
            self.check_pin_count(file_id, &holders.pinners, usages, &mut conditions);
        }
        for &(machine_index, file_id) in &self.oracle.pending_shares {
            if self.can_save_share(machine_index, file_id, usages) {
                conditions.push((file_id, ViolationKind::ShareNotSaved));
            }
        }
        self.advance_deadlines(&conditions);
    }

    /// Returns the members' machines that `machine_index` reaches, including itself if it is online.
    pub fn list_reachable_members(&self, machine_index: usize) -> Vec<usize> {
        self.list_machines(|index| self.is_reachable(machine_index, index) && self.is_member(index))
    }

    fn can_save_share(&self, machine_index: usize, file_id: FileId, usages: &[Usage]) -> bool {
        let (peers, size_bytes) = (self.list_reachable_members(machine_index), self.oracle.get_size(file_id));
        let members: BTreeSet<_> = peers.iter().map(|&index| self.machines[index].device.member_id).collect();
        self.is_member(machine_index)
            && members.len() >= SAVING_MEMBER_COUNT
            && peers.iter().any(|&index| index != machine_index && usages[index].room_bytes >= size_bytes)
    }

    /// Starts or ends the shortage of `file_id`.
    pub fn update_pinners(&mut self, file_id: FileId, pinners: Vec<usize>) {
        if self.oracle.files[&file_id].copies.pinners != pinners {
            self.trace_file(FOUNDER_INDEX, file_id, format!("observes the pins {pinners:?}"));
            self.check_faulty_writes(file_id, &pinners);
        }
        let corrupt_names = Vec::from_iter(
            pinners.iter().filter(|&&index| self.is_corrupt(index, file_id)).map(|&index| self.name_machine(index)),
        );
        let intact_count = pinners.len() - corrupt_names.len();
        let is_silent =
            |index: usize| !self.is_member(index) || pinners.iter().all(|&other| !self.is_reachable(index, other));
        let silent_pinners = self.oracle.files[&file_id]
            .copies
            .pinners
            .iter()
            .filter(|&&index| !pinners.contains(&index) && is_silent(index));
        let detection_time =
            silent_pinners.map(|&index| self.now + get_repair_delay(&self.scenario.profiles[index], self.now)).max();
        let (now, file) = (self.now, self.oracle.files.get_mut(&file_id).expect("the simulator began this share"));
        let (history, copy_count) = (&mut file.copies, usize::from(file.description.copy_count));
        let mut lost_pinners = std::mem::replace(&mut history.pinners, pinners);
        lost_pinners.retain(|index| !history.pinners.contains(index));
        history.detection_time = history.detection_time.max(detection_time.unwrap_or_default());
        if intact_count >= copy_count {
            history.failures.retain(|failure| corrupt_names.contains(&failure.machine));
        }
        if history.pinners.len() < copy_count {
            let delays = lost_pinners.iter().map(|&index| get_repair_delay(&self.scenario.profiles[index], now));
            let repair_time = now + delays.max().unwrap_or(MAX_REPAIR_DELAY);
            history.shortage.get_or_insert(Shortage { start_time: now, repair_time, repairable_time: Duration::ZERO });
        } else if let Some(Shortage { start_time, .. }) = history.shortage.take() {
            file.deadlines.clear();
            match SHORTAGE_HOURS.into_iter().find(|&hours| now - start_time <= HOUR * hours) {
                Some(hours) => self.count_event(format!("repaired.within_{hours:03}_hours")),
                None => self.count_event("repaired.later"),
            }
        }
    }

    fn check_repair(&mut self, file_id: FileId, holders: &Holders, usages: &[Usage], conditions: &mut DueConditions) {
        let file = &self.oracle.files[&file_id];
        let (Some(mut shortage), size_bytes) = (file.copies.shortage, file.description.size_bytes) else { return };
        let has_room = |index: usize| !holders.pinners.contains(&index) && usages[index].room_bytes >= size_bytes;
        if (0..usages.len()).any(|index| self.is_member(index) && has_room(index)) {
            shortage.repairable_time += SAMPLE_INTERVAL;
            self.oracle.get_file(file_id).copies.shortage = Some(shortage);
        }
        if self.now < shortage.repair_time {
            return;
        }
        let sources = if holders.pinners.is_empty() { &holders.caches } else { &holders.pinners };
        let copy_count = self.oracle.files[&file_id].description.copy_count.into();
        if !sources.is_empty() && sources.iter().all(|&index| self.count_current_pins(index, file_id) >= copy_count) {
            return;
        }
        let list_peers =
            |&source: &usize| self.list_reachable_members(source).into_iter().filter(move |&index| index != source);
        let peers: Vec<_> = sources.iter().flat_map(list_peers).collect();
        let is_reporting =
            |&index: &usize| !self.machines[index].get_replica().list_files_at_risk(&[file_id]).is_empty();
        let is_unreported = match sources.is_empty() {
            // The founder has no copy, so it pings no holder, and learns of each loss only after that holder's delay.
            true => {
                self.now >= self.oracle.files[&file_id].copies.detection_time
                    && list_peers(&FOUNDER_INDEX).next().is_some()
                    && self.count_current_pins(FOUNDER_INDEX, file_id) < copy_count
                    && !is_reporting(&FOUNDER_INDEX)
            }
            false => !peers.is_empty() && !sources.iter().any(is_reporting),
        };
        conditions.extend(peers.into_iter().any(has_room).then_some((file_id, ViolationKind::RepairLate)));
        let is_unreported = is_unreported && self.oracle.files[&file_id].is_listed();
        conditions.extend(is_unreported.then_some((file_id, ViolationKind::CopyShortageUnreported)));
    }

    /// Counts the existing pins, and the running replicas on removed machines, of the devices that are current in the log of `machine_index`. A removal that has not
    /// reached it cannot start a repair, and `NotConverged` checks that the removal arrives as soon as it can.
    fn count_current_pins(&self, machine_index: usize, file_id: FileId) -> usize {
        let log = self.machines[machine_index].get_replica().log();
        let is_holder = |index| {
            self.has_pin(index, file_id)
                || (!self.is_member(index) && self.has_job(index, (file_id, TransferKind::Replica)))
        };
        self.list_machines(|index| is_holder(index) && log.is_current(self.machines[index].device.device_id)).len()
    }

    fn are_connected(&self, machine_indexes: &[usize]) -> bool {
        machine_indexes.iter().all(|&index| self.is_reachable(machine_indexes[0], index))
    }

    /// Expects exactly one spare pin unless storage devices have the requested number, and otherwise none.
    /// If those are all in one site, it expects exactly one further pin, in another site.
    fn check_pin_count(
        &mut self,
        file_id: FileId,
        pinners: &[usize],
        usages: &[Usage],
        conditions: &mut DueConditions,
    ) {
        let description = &self.oracle.files[&file_id].description;
        let (copy_count, size_bytes) = (usize::from(description.copy_count), description.size_bytes);
        let storage_count = pinners.iter().filter(|&&index| self.machines[index].info.is_storage).count();
        let get_site = |&index: &usize| self.scenario.profiles[index].site_index;
        let storage_pinners = pinners.iter().filter(|&&index| self.machines[index].info.is_storage);
        let storage_sites = BTreeSet::from_iter(storage_pinners.map(get_site));
        let second_site_indexes =
            self.list_machines(|index| storage_sites.len() == 1 && !storage_sites.contains(&get_site(&index)));
        let has_site_pin = pinners.iter().any(|index| second_site_indexes.contains(index));
        if pinners.len() <= copy_count + usize::from(storage_count < copy_count || has_site_pin) {
            self.clear_deadline(file_id, ViolationKind::SurplusPin);
        } else if self.are_connected(pinners) {
            conditions.push((file_id, ViolationKind::SurplusPin));
        }
        let is_eligible = |index: &usize| {
            !pinners.contains(index)
                && (storage_count < copy_count || second_site_indexes.contains(index))
                && usages[*index].room_bytes >= size_bytes
                && self.scenario.profiles[*index].low_room_time.is_none_or(|time| self.now > time + SPARE_PAUSE)
        };
        if (storage_count >= copy_count && storage_sites.len() > 1) || pinners.len() != copy_count {
            self.clear_deadline(file_id, ViolationKind::SpareCopyMissing);
        } else if self.now >= self.oracle.files[&file_id].copies.detection_time
            && self.are_connected(pinners)
            && self.count_current_pins(pinners[0], file_id) <= copy_count
            && self.list_reachable_members(pinners[0]).iter().any(is_eligible)
        {
            conditions.push((file_id, ViolationKind::SpareCopyMissing));
        }
    }

    /// Expects a pin on one storage device of each site that has one with room, up to the copy count. If the group has
    /// one site, each storage device counts.
    fn check_settling(&mut self, file_id: FileId, pinners: &[usize], usages: &[Usage], conditions: &mut DueConditions) {
        let description = &self.oracle.files[&file_id].description;
        let is_storage = |index: usize| self.machines[index].info.is_storage;
        let count_locations = |indexes: &[usize]| {
            let get_location =
                |index: usize| if self.site_count == 1 { index } else { self.scenario.profiles[index].site_index };
            indexes.iter().copied().filter(|&index| is_storage(index)).map(get_location).collect::<BTreeSet<_>>().len()
        };
        let mut machines = self.list_machines(|index| {
            is_storage(index) && self.is_member(index) && usages[index].room_bytes >= description.size_bytes
        });
        machines.extend(pinners);
        let is_settled = pinners.iter().all(|&index| is_storage(index)) || {
            let location_count = count_locations(pinners);
            location_count == count_locations(&machines) && location_count < description.copy_count.into()
        };
        if is_settled {
            self.clear_deadline(file_id, ViolationKind::PinNotOnStorage);
        } else if self.are_connected(&machines) {
            conditions.push((file_id, ViolationKind::PinNotOnStorage));
        }
    }

    pub fn count_final_pins(&mut self) {
        for file_id in self.oracle.list_protected_files() {
            for machine_index in self.oracle.files[&file_id].copies.pinners.clone() {
                self.count_event(format!("final_pins.{:?}", self.scenario.profiles[machine_index].kind));
            }
        }
    }
}
