//! Checks that each saved file keeps its copies, from the machines' disks.
//!
//! A deadline counts only the time in which the product could have acted, so that a vacation or a long queue of
//! transfers is no violation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::FileId;

use super::oracle::SAMPLE_INTERVAL;
use super::space_checks::Usage;
use super::world::World;
use super::{HOUR, MINUTE, ViolationKind};
use crate::cluster::FOUNDER_INDEX;

/// The documented defaults, repeated here so that a change of the product does not move the check.
const REPAIR_DELAY: Duration = Duration::from_hours(72);
const STORAGE_REPAIR_DELAY: Duration = HOUR;
/// The time for which a save, a repair or a report may be possible and due without occurring.
const ACTION_TIMEOUT: Duration = Duration::from_hours(4);
/// The same for the move of a pin to a storage device.
const SETTLING_TIMEOUT: Duration = Duration::from_hours(24);
/// The sharer and the two other members that store the entry.
const SAVING_MEMBER_COUNT: usize = 3;
/// Of one copy in one day. A handover needs one or two.
const MAX_REREAD_COUNT: u32 = 48;
/// Upper bounds of the histogram of shortage durations.
const SHORTAGE_HOURS: [u32; 6] = [2, 8, 24, 80, 168, 720];

#[derive(Default)]
pub(super) struct CopyHistory {
    shortage: Option<Shortage>,
    /// The machines that pinned the file at the last sample.
    pinners: Vec<usize>,
    /// The disks with a pin or the last copy that were destroyed since the file last had all its pins.
    failure_count: usize,
    /// For each condition that holds, the time in which the product could have ended it.
    overdue_times: BTreeMap<ViolationKind, Duration>,
}

#[derive(Clone, Copy)]
struct Shortage {
    start_time: Duration,
    repair_time: Duration,
}

/// The members' machines that have a complete copy of one file.
#[derive(Default, Debug)]
struct Holders {
    pinners: Vec<usize>,
    caches: Vec<usize>,
}

impl World {
    /// Includes removed machines, which can upload their pins.
    fn count_copies(&self, file_id: FileId) -> usize {
        self.machines.iter().filter(|machine| machine.disk.has_committed_copy(file_id)).count()
    }

    /// Must precede the destruction of the disk. Erasing a removed machine never excuses the loss of the last copy.
    pub fn record_disk_loss(&mut self, machine_index: usize) {
        let is_member = self.is_member(machine_index);
        for file_id in self.oracle.list_protected_files() {
            if self.machines[machine_index].disk.has_committed_copy(file_id) {
                // A repair may have ended since the last sample.
                let pinners = self.list_machines(|index| self.is_member(index) && self.has_pin(index, file_id));
                self.update_shortage(file_id, &pinners);
                let is_last_copy = self.count_copies(file_id) == 1;
                let is_failure = if is_last_copy { is_member } else { self.has_pin(machine_index, file_id) };
                self.oracle.get_file(file_id).copies.failure_count += usize::from(is_failure);
                if is_last_copy {
                    self.record_file_loss(
                        file_id,
                        format!("machine {machine_index} (is_member={is_member}) is destroyed"),
                    );
                }
            }
        }
    }

    pub fn check_deletion(&mut self, machine_index: usize, file_id: FileId) {
        if self.oracle.files[&file_id].is_protected() && self.count_copies(file_id) == 0 {
            self.record_file_loss(file_id, format!("machine {machine_index} deletes it"));
        }
    }

    pub fn check_reread(&mut self, machine_index: usize, file_id: FileId) {
        let reread_count = self.oracle.reread_counts.entry((machine_index, file_id)).or_default();
        *reread_count += 1;
        if *reread_count > MAX_REREAD_COUNT {
            let description = format!("is reread {reread_count} times in one day on machine {machine_index}");
            self.report_file_violation(ViolationKind::RepeatedReread, file_id, description);
        }
    }

    fn record_file_loss(&mut self, file_id: FileId, cause: String) {
        let file = self.oracle.get_file(file_id);
        file.is_lost = true;
        let failure_count = file.copies.failure_count;
        if failure_count >= file.description.copy_count.into() {
            return self.count_event("check.LostToSeveralFailures");
        }
        let description = format!("loses its last copy after {failure_count} failures: {cause}");
        self.report_file_violation(ViolationKind::FileLost, file_id, description);
    }

    /// Names the cause for which a replica receives `file_id`.
    pub fn classify_replication(&self, file_id: FileId) -> &'static str {
        let file = &self.oracle.files[&file_id];
        let count_pins = || self.list_machines(|index| self.is_member(index) && self.has_pin(index, file_id)).len();
        match file.is_saved {
            false => "save",
            true if count_pins() < file.description.copy_count.into() => "repair",
            true => "move",
        }
    }

    /// `usages` is indexed by machine.
    pub fn check_copies(&mut self, usages: &[Usage]) {
        let mut holders_by_file: BTreeMap<_, _> =
            self.oracle.list_protected_files().into_iter().map(|file_id| (file_id, Holders::default())).collect();
        for machine_index in self.list_machines(|index| self.is_member(index)) {
            for (file_id, is_pinned) in &usages[machine_index].copies {
                if let Some(Holders { pinners, caches }) = holders_by_file.get_mut(file_id) {
                    if *is_pinned { pinners.push(machine_index) } else { caches.push(machine_index) }
                }
            }
        }
        for (file_id, holders) in holders_by_file {
            self.update_shortage(file_id, &holders.pinners);
            self.check_repair(file_id, &holders, usages);
            self.check_settling(file_id, &holders.pinners, usages);
        }
        for (machine_index, file_id) in self.oracle.pending_shares.clone() {
            self.check_pending_share(machine_index, file_id, usages);
        }
    }

    /// Returns the members' machines that `machine_index` reaches, including itself if it is online.
    fn list_reachable_members(&self, machine_index: usize) -> Vec<usize> {
        self.list_machines(|index| self.is_reachable(machine_index, index) && self.is_member(index))
    }

    /// While any replica receives bytes, other files may be waiting for their turn.
    fn is_replication_idle(&self) -> bool {
        self.now > self.oracle.last_replication_time + MINUTE
    }

    /// Adds this sample to the time for which `kind` is overdue, and returns the total.
    fn add_overdue_sample(&mut self, file_id: FileId, kind: ViolationKind) -> Duration {
        let time = self.oracle.get_file(file_id).copies.overdue_times.entry(kind).or_default();
        *time += SAMPLE_INTERVAL;
        *time
    }

    fn check_pending_share(&mut self, machine_index: usize, file_id: FileId, usages: &[Usage]) {
        let (peers, size_bytes) = (self.list_reachable_members(machine_index), self.oracle.get_size(file_id));
        let members: BTreeSet<_> = peers.iter().map(|&index| self.machines[index].device.member_id).collect();
        if self.is_member(machine_index)
            && members.len() >= SAVING_MEMBER_COUNT
            && peers.iter().any(|&index| index != machine_index && usages[index].room_bytes >= size_bytes)
            && self.is_replication_idle()
            && self.add_overdue_sample(file_id, ViolationKind::ShareNotSaved) > ACTION_TIMEOUT
        {
            let status = self.machines[machine_index].get_replica().get_share_status(file_id);
            self.report_file_violation(
                ViolationKind::ShareNotSaved,
                file_id,
                format!("is {status:?} on machine {machine_index}"),
            );
        }
    }

    fn update_shortage(&mut self, file_id: FileId, pinners: &[usize]) {
        let (now, file) = (self.now, self.oracle.get_file(file_id));
        let history = &mut file.copies;
        let mut lost_pinners = std::mem::replace(&mut history.pinners, pinners.to_vec());
        lost_pinners.retain(|index| !pinners.contains(index));
        if pinners.len() < file.description.copy_count.into() {
            let is_storage = |&index: &usize| self.machines[index].info.is_storage;
            let is_storage_loss = !lost_pinners.is_empty() && lost_pinners.iter().all(is_storage);
            let repair_time = now + if is_storage_loss { STORAGE_REPAIR_DELAY } else { REPAIR_DELAY };
            history.shortage.get_or_insert(Shortage { start_time: now, repair_time });
            return;
        }
        history.failure_count = 0;
        if let Some(Shortage { start_time, .. }) = history.shortage.take() {
            history.overdue_times.clear();
            match SHORTAGE_HOURS.into_iter().find(|&hours| now - start_time <= HOUR * hours) {
                Some(hours) => self.count_event(format!("repaired.within_{hours:03}_hours")),
                None => self.count_event("repaired.later"),
            }
        }
    }

    fn check_repair(&mut self, file_id: FileId, holders: &Holders, usages: &[Usage]) {
        let file = &self.oracle.files[&file_id];
        let Some(shortage) = file.copies.shortage.filter(|shortage| self.now >= shortage.repair_time) else { return };
        let sources = if holders.pinners.is_empty() { &holders.caches } else { &holders.pinners };
        let list_peers =
            |&source: &usize| self.list_reachable_members(source).into_iter().filter(move |&index| index != source);
        let peers: Vec<_> = sources.iter().flat_map(list_peers).collect();
        let is_repairable = peers.iter().any(|&index| usages[index].room_bytes >= file.description.size_bytes);
        let is_reporting =
            |&index: &usize| !self.machines[index].get_replica().list_files_at_risk(&[file_id]).is_empty();
        let is_unreported = match sources.is_empty() {
            true => !is_reporting(&FOUNDER_INDEX),
            false => !peers.is_empty() && !sources.iter().any(is_reporting),
        };
        let conditions = [
            (ViolationKind::RepairLate, is_repairable && self.is_replication_idle()),
            (ViolationKind::CopyShortageUnreported, is_unreported),
        ];
        for (kind, is_overdue) in conditions {
            if is_overdue && self.add_overdue_sample(file_id, kind) > ACTION_TIMEOUT {
                let hours = (self.now - shortage.start_time).as_secs() / HOUR.as_secs();
                self.report_file_violation(kind, file_id, format!("has lacked a pin for {hours} hours: {holders:?}"));
            }
        }
    }

    /// Expects a pin on one storage device of each site that has one with room, up to the copy count. If the group has
    /// one site, each storage device counts.
    fn check_settling(&mut self, file_id: FileId, pinners: &[usize], usages: &[Usage]) {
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
        let kind = ViolationKind::PinNotOnStorage;
        if is_settled {
            self.oracle.get_file(file_id).copies.overdue_times.remove(&kind);
        } else if machines.iter().all(|&index| self.is_reachable(machines[0], index))
            && self.is_replication_idle()
            && self.add_overdue_sample(file_id, kind) > SETTLING_TIMEOUT
        {
            machines.retain(|index| !pinners.contains(index));
            self.report_file_violation(
                kind,
                file_id,
                format!("is pinned on {pinners:?}, and storage devices {machines:?} have room"),
            );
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
