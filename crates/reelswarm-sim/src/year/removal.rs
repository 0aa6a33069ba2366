//! Models the daemon's `remove` command, and what happens to a removed machine.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, KeyHolderIndex, MIN_COPY_COUNT, RemovalTarget};
use reelswarm_proto::replica::Command;
use reelswarm_proto::transfer::TransferKind;

use super::operations::{Continuation, Operation};
use super::world::{World, YearEvent};
use super::{DAY, GIGABYTE, HOUR, MINUTE};
use crate::cluster::CheckResult;

/// An admin passes `--force` after this many refusals.
const MAX_REFUSAL_COUNT: u32 = 3;
/// The daemon offers at least every 30 s.
const OFFER_INTERVAL: Duration = Duration::from_mins(10);
/// As in the daemon, a round of offers ends once this many receivers need no file. One without space does not count.
const DECLINING_RECEIVER_COUNT: usize = 2;
const RESUMPTION_DELAY: Duration = Duration::from_secs(1);
/// The daemon's limit on the unconfirmed shares of one member.
const MAX_UNCONFIRMED_BYTES: u64 = 200 * GIGABYTE;

#[derive(Debug)]
pub(super) struct OfferRound {
    uploader_index: usize,
    /// The next receiver is the last element.
    receivers: Vec<usize>,
    decline_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Removal {
    target: RemovalTarget,
    /// The remaining attempts without `--force`.
    unforced_attempt_count: u32,
}

impl Removal {
    pub fn new(target: RemovalTarget, is_forced: bool) -> Self {
        Self { target, unforced_attempt_count: if is_forced { 0 } else { MAX_REFUSAL_COUNT } }
    }

    fn is_forced(self) -> bool {
        self.unforced_attempt_count == 0
    }
}

fn is_kept(state: FileState) -> bool {
    state == FileState::Live || state.is_restorable()
}

impl World {
    /// Includes dead machines.
    pub fn list_targets(&self, target: RemovalTarget) -> Vec<usize> {
        let is_target = |&index: &usize| {
            let device = &self.machines[index].device;
            [RemovalTarget::Device(device.device_id), RemovalTarget::Member(device.member_id)].contains(&target)
        };
        (0..self.machines.len()).filter(is_target).collect()
    }

    /// After a refusal, the targets drain and the admin tries again.
    pub fn request_removal(&mut self, admin_index: usize, mut removal: Removal) {
        let target_indexes = self.list_targets(removal.target);
        if removal.is_forced() || self.is_removal_safe(admin_index, &target_indexes) {
            let expired_retractions = self.machines[admin_index].get_replica().log().list_finalizable_retractions();
            let root_key = self.get_root_key(admin_index);
            let command = Command::Remove { targets: vec![removal.target], expired_retractions, root_key };
            return self.submit_command(admin_index, command, Continuation::Remove(removal));
        }
        self.count_event("removal.Refused");
        for machine_index in target_indexes {
            self.schedule_operation(machine_index, MINUTE..HOUR, Operation::Drain);
        }
        removal.unforced_attempt_count -= 1;
        self.schedule_operation(admin_index, HOUR..DAY, Operation::Remove(removal));
    }

    /// Returns the current devices that answer `machine_index`, including itself.
    fn list_answering_machines(&self, machine_index: usize) -> Vec<usize> {
        let log = self.machines[machine_index].get_replica().log();
        self.list_machines(|index| {
            self.is_reachable(machine_index, index) && log.is_current(self.machines[index].device.device_id)
        })
    }

    fn confirms_copy(&self, machine_index: usize, file_id: FileId) -> bool {
        let machine = &self.machines[machine_index];
        machine.disk.has_committed_copy(file_id) && machine.get_replica().may_serve(file_id)
    }

    fn has_quorum(&self, admin_index: usize, answering_indexes: &[usize], target_indexes: &[usize]) -> bool {
        let get_id = |&index: &usize| self.machines[index].device.device_id;
        let answering_ids = answering_indexes.iter().filter(|&&index| index != admin_index).map(get_id).collect();
        let synchronizer = self.machines[admin_index].get_replica().synchronizer();
        synchronizer.has_removal_quorum(&answering_ids, &target_indexes.iter().map(get_id).collect(), get_id(&0))
    }

    /// Whether a quorum answers and, for each file that a target pins or can read, another device confirms a copy or has the key.
    fn is_removal_safe(&self, admin_index: usize, target_indexes: &[usize]) -> bool {
        let (log, mut others) =
            (self.machines[admin_index].get_replica().log(), self.list_answering_machines(admin_index));
        let (has_quorum, key_index) = (self.has_quorum(admin_index, &others, target_indexes), KeyHolderIndex::new(log));
        others.retain(|index| !target_indexes.contains(index));
        let is_target = |device_id| target_indexes.contains(&self.find_machine(device_id));
        let keeps_copy = |file_id: FileId| {
            let (holders, pinners) = (log.list_holders(file_id), log.list_pinners(file_id));
            let is_affected =
                is_target(file_id.device()) || holders.into_iter().any(|(device_id, _)| is_target(device_id));
            let keeps_pins = pinners.len() >= MIN_COPY_COUNT.into() && !pinners.into_iter().any(is_target);
            !is_affected || keeps_pins || others.iter().any(|&index| self.confirms_copy(index, file_id))
        };
        let keeps_key = |file_id| {
            let holders = self.list_indexed_key_holders(&key_index, log, file_id);
            !holders.iter().any(|index| target_indexes.contains(index))
                || holders.iter().any(|index| others.contains(index))
        };
        has_quorum && log.iter_files(is_kept).all(|file| keeps_copy(file.file_id) && keeps_key(file.file_id))
    }

    /// Models one round of a removed machine's offers. A receiver accepts a file of which no device confirms a copy.
    pub fn offer_pins(&mut self, machine_index: usize) -> CheckResult {
        self.schedule_after(OFFER_INTERVAL, YearEvent::Operation(machine_index, Operation::OfferPins));
        let machine = &self.machines[machine_index];
        let is_uploading = |(&(index, file_id), round): (&(usize, FileId), &OfferRound)| {
            round.uploader_index == machine_index
                && self.is_reachable(machine_index, index)
                && self.has_job(index, (file_id, TransferKind::Rescue))
        };
        if !machine.get_replica().is_removed() || self.scenario.offer_rounds.iter().any(is_uploading) {
            return Ok(());
        }
        let mut receivers = self.list_answering_machines(machine_index);
        receivers.retain(|&index| {
            let replica = self.machines[index].get_replica();
            !replica.is_removed() && replica.log().is_removed(machine.device.device_id)
        });
        receivers.sort_by_key(|&index| {
            (!self.machines[index].info.is_storage, self.machines[index].info.site != machine.info.site)
        });
        receivers.reverse();
        self.continue_offers(OfferRound { uploader_index: machine_index, receivers, decline_count: 0 })
    }

    /// Offers the copies to the remaining receivers of `round`, until one starts an upload. Its end resumes the round.
    pub fn continue_offers(&mut self, mut round: OfferRound) -> CheckResult {
        let uploader_index = round.uploader_index;
        let uploader_id = self.machines[uploader_index].device.device_id;
        while round.decline_count < DECLINING_RECEIVER_COUNT
            && let Some(receiver_index) = round.receivers.pop()
        {
            if !self.is_reachable(uploader_index, receiver_index) {
                continue;
            }
            let (peers, receiver) = (self.list_answering_machines(receiver_index), &self.machines[receiver_index]);
            let disk = &self.machines[uploader_index].disk;
            let needed_ids =
                Vec::from_iter(disk.copies.keys().chain(disk.outputs.keys()).copied().filter(|&file_id| {
                    disk.has_every_piece(file_id)
                        && receiver.get_replica().log().is_rescuable(file_id, uploader_id, MAX_UNCONFIRMED_BYTES)
                        && !peers.iter().any(|&index| self.confirms_copy(index, file_id))
                }));
            round.decline_count += usize::from(needed_ids.is_empty());
            let running_id =
                needed_ids.iter().find(|&&file_id| self.has_job(receiver_index, (file_id, TransferKind::Rescue)));
            if let Some(&file_id) = running_id.or_else(|| needed_ids.choose(&mut self.rng)) {
                self.scenario.offer_rounds.insert((receiver_index, file_id), round);
                self.start_job(receiver_index, (file_id, TransferKind::Rescue));
                return self.drain_actions(receiver_index);
            }
        }
        Ok(())
    }

    /// After a complete upload, the daemon offers its other copies to the same receiver.
    pub fn resume_offers(&mut self, receiver_index: usize, file_id: FileId, is_complete: bool) {
        if let Some(mut round) = self.scenario.offer_rounds.remove(&(receiver_index, file_id)) {
            round.receivers.extend(is_complete.then_some(receiver_index));
            self.schedule_after(RESUMPTION_DELAY, YearEvent::ContinueOffers(round));
        }
    }

    /// A machine is erased at once only if the command has found that safe.
    pub fn complete_removal(&mut self, admin_index: usize, removal: Removal) {
        self.count_completion(admin_index, "Remove");
        self.count_event(if removal.is_forced() { "removal.Forced" } else { "removal.Unforced" });
        self.schedule_review(removal.target);
        for machine_index in self.list_targets(removal.target) {
            self.trace_machine(
                machine_index,
                format!("is removed by machine {admin_index}, is_forced={}", removal.is_forced()),
            );
            self.oracle.removed_machines.insert(machine_index);
            self.schedule_after(MINUTE, YearEvent::Operation(machine_index, Operation::OfferPins));
            let remaining_hours =
                if removal.is_forced() || self.rng.random() { self.rng.random_range(24..120) } else { 0 };
            self.schedule_operation(machine_index, MINUTE..10 * MINUTE, Operation::Erase { remaining_hours });
        }
    }

    /// Also counts the commands that raced with the removal of their machine.
    pub fn count_completion(&mut self, machine_index: usize, command_name: &str) {
        self.count_event(format!("completed.{command_name}"));
        if self.scenario.profiles[machine_index].is_leaving && !self.network.partitions.is_empty() {
            self.count_event(format!("race.{command_name}"));
        }
    }
}
