//! The checks that run after every fault has ended: convergence, repair, and properties of the whole history.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::SliceRandom;
use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, Holding, InsertOutcome, Log, VerifiedEntry};
use reelswarm_proto::replica::ShareState;
use reelswarm_proto::sync::SyncState;

use super::oracle::FileRecord;
use super::world::{FOUNDER_INDEX, Machine, World};
use super::{CheckResult, require};

/// The bound that P1 promises.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);
const REPAIR_TIMEOUT: Duration = Duration::from_secs(300);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    pub fn check_final_state(&mut self) -> CheckResult {
        let list_entries = |machine: &Machine| -> Vec<VerifiedEntry> {
            machine.process.iter().flat_map(|process| process.replica.log().iter_entries().cloned()).collect()
        };
        let entries_by_machine: Vec<_> = self.machines.iter().map(list_entries).collect();
        self.convergence_time = self.wait_until(CONVERGENCE_TIMEOUT, Self::check_convergence)?;
        self.wait_until(REPAIR_TIMEOUT, |world| world.check_convergence().and_then(|()| world.check_repair()))?;

        let mut log = self.get_founder_log().clone();
        for (machine_index, _) in self.iter_current_machines() {
            // An admission that was in progress has added a machine since.
            for entry in entries_by_machine.get(machine_index).into_iter().flatten() {
                let is_covered =
                    matches!(log.insert(entry.clone()), InsertOutcome::Duplicate | InsertOutcome::Obsolete);
                require!(is_covered, "P1: the converged log lacks {entry:?} of machine {machine_index}");
            }
        }
        for state in self.oracle.files.keys().map(|&file_id| log.get_file_state(file_id)).collect::<Vec<_>>() {
            self.count_event(format!("final_state.{state:?}"));
        }
        let is_lost = |&(&file_id, file): &(&FileId, &FileRecord)| {
            file.is_saved && log.get_file_state(file_id) == FileState::Live && log.list_holders(file_id).is_empty()
        };
        for _ in 0..self.oracle.files.iter().filter(is_lost).count() {
            self.count_event("final_state.SavedWithoutHolder");
        }
        let complete_log = Log::load(self.group_id, self.oracle.history.values().cloned());
        self.check_order_independence(&complete_log)?;
        self.check_adoption_reports()?;
        self.check_project_files(&complete_log)?;
        self.check_key_access(&complete_log)
    }

    /// Returns the simulated time until `check` passed, or its last violation.
    fn wait_until(&mut self, timeout: Duration, check: impl Fn(&Self) -> CheckResult) -> Result<Duration, String> {
        let start_time = self.now;
        while let Err(violation) = check(self) {
            require!(self.now < start_time + timeout, "{violation}, after {timeout:?} without faults");
            if (self.now - start_time).subsec_millis() == 0 {
                self.report_all_adoptions()?;
            }
            self.advance_clock(CHECK_INTERVAL)?;
        }
        Ok(self.now - start_time)
    }

    fn get_founder_log(&self) -> &Log {
        self.machines[FOUNDER_INDEX].get_replica().log()
    }

    /// Returns whether the founder has the removal of the machine's device, or of the inviter of an unknown device.
    fn is_excluded(&self, machine: &Machine) -> bool {
        let (log, device) = (self.get_founder_log(), &machine.device);
        let is_inviter_excluded = || device.inviter_index.is_some_and(|index| self.is_excluded(&self.machines[index]));
        log.is_removed(device.device_id) || (!log.is_current(device.device_id) && is_inviter_excluded())
    }

    fn iter_current_machines(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines.iter().enumerate().filter(|(_, machine)| !machine.is_clone && !self.is_excluded(machine))
    }

    fn check_convergence(&self) -> CheckResult {
        let expected = self.get_founder_log();
        // A crash during a join can leave a current device that never runs.
        let lacks_live_peers = self.iter_current_machines().count() == 1 && expected.current_device_count() > 1;
        let expected_state = if lacks_live_peers { SyncState::Isolated } else { SyncState::Ready };
        for (machine_index, machine) in self.iter_current_machines() {
            let (log, state) = (machine.get_replica().log(), machine.get_replica().get_sync_state());
            require!(state == expected_state, "P1: machine {machine_index} is {state:?}, expected {expected_state:?}");
            require!(
                log.iter_entries().eq(expected.iter_entries()),
                "P1: machines {FOUNDER_INDEX} and {machine_index} have different entries"
            );
            require!(
                log.compute_index_digest() == expected.compute_index_digest(),
                "P1: machines {FOUNDER_INDEX} and {machine_index} have different lists"
            );
        }
        Ok(())
    }

    fn check_repair(&self) -> CheckResult {
        let log = self.get_founder_log();
        let machines: Vec<_> = self.iter_current_machines().collect();
        for (&file_id, file) in &self.oracle.files {
            match log.get_file_state(file_id) {
                FileState::Live | FileState::Voided => self.check_retained_file(file_id, file, &machines)?,
                FileState::Offered => return Err(format!("the offer of {file_id} is neither completed nor withdrawn")),
                FileState::Retracted | FileState::Withdrawn => {}
                state => {
                    let has_stored_entry = machines.iter().any(|(index, _)| file.entry_machines.contains(index));
                    require!(!(file.is_saved && has_stored_entry), "P3: saved file {file_id} is {state}");
                }
            }
        }
        for (machine_index, machine) in machines {
            require!(!machine.get_replica().is_clone_detected(), "I4: machine {machine_index} still reports a clone");
            for &file_id in machine.disk.copies.keys().chain(machine.disk.outputs.keys()) {
                let is_retracted = log.get_file_state(file_id) == FileState::Retracted;
                require!(
                    !is_retracted || self.find_unsaved_adoption(file_id, log).is_some(),
                    "machine {machine_index} keeps retracted file {file_id} beyond its grace period"
                );
            }
        }
        Ok(())
    }

    fn check_retained_file(&self, file_id: FileId, file: &FileRecord, machines: &[(usize, &Machine)]) -> CheckResult {
        let log = self.get_founder_log();
        // A founder whose peers never ran cannot reconcile after a restart, so it must not change its announcements.
        if let [(_, Machine { process: Some(process), device, disk, .. })] = machines
            && !process.has_been_ready
        {
            let (announced, expected) = (
                log.get_holding(device.device_id, file_id),
                process.initial_holdings.get(&file_id).copied().unwrap_or_default(),
            );
            require!(
                announced == expected,
                "I4: the founder announces {announced:?} for {file_id} before it reconciles"
            );
            let is_stuck = disk.has_every_piece(file_id) && process.transfers.has_job(file_id);
            require!(!is_stuck, "P4: the founder still fetches {file_id}, which it holds");
            return Ok(());
        }
        for &(machine_index, machine) in machines {
            let copy = machine.get_replica().get_local_copy(file_id).filter(|_| machine.disk.has_every_piece(file_id));
            let is_sealed = machine.disk.has_committed_copy(file_id);
            let actual = copy.map(|copy| Holding { is_seeded: copy.is_seeded, is_pinned: copy.is_pinned && is_sealed });
            let announced = log.get_holding(machine.device.device_id, file_id);
            require!(
                announced == actual.unwrap_or_default(),
                "I4: machine {machine_index} announces {announced:?} for {file_id}, but has {actual:?}"
            );
        }
        if log.list_holders(file_id).is_empty() {
            // The pin count check has established that only faults and removals have taken the pins of a saved file.
            let holder_index =
                machines.iter().find(|(_, machine)| machine.disk.has_every_piece(file_id)).map(|(index, _)| index);
            require!(
                !file.is_saved || holder_index.is_none(),
                "I12: saved file {file_id} has no listed holder, although machine {holder_index:?} has every piece"
            );
            return Ok(());
        }
        let (pin_count, copy_count) = (log.list_pinners(file_id).len(), usize::from(file.description.copy_count));
        require!(
            pin_count >= copy_count.min(machines.len()),
            "I12: {file_id} has {pin_count} of {copy_count} pins, is_saved={}, has_dependencies={}",
            file.is_saved,
            log.has_dependencies(file_id)
        );

        let members: BTreeSet<_> = machines.iter().map(|(_, machine)| machine.device.member_id).collect();
        let is_key_holder = |machine: &Machine| {
            machine.device.device_id != file_id.device() && machine.get_replica().unwrap_file_key(file_id).is_ok()
        };
        for &(machine_index, machine) in machines {
            let is_fetching = machine.process.as_ref().is_some_and(|process| process.transfers.has_job(file_id));
            require!(!is_fetching, "P4: machine {machine_index} still fetches {file_id}, which has a live holder");
            let status = machine.get_replica().get_share_status(file_id);
            if let Some(status) = status.filter(|status| status.state != ShareState::Saved) {
                let can_be_saved = log.get_file_state(file_id) == FileState::Live
                    && members.len() >= 3
                    && machines.len() >= copy_count
                    && machines.iter().any(|(_, machine)| is_key_holder(machine));
                require!(!can_be_saved, "P3: machine {machine_index} reports {status:?} for {file_id}");
            }
        }
        Ok(())
    }

    /// Folds and compacts every entry that ever existed in a random order.
    fn check_order_independence(&mut self, expected: &Log) -> CheckResult {
        let mut entries: Vec<_> = self.oracle.history.values().cloned().collect();
        entries.shuffle(&mut self.rng);
        let mut log = Log::new(self.group_id);
        for entry in entries {
            log.insert(entry);
        }
        require!(
            log.compute_index_digest() == expected.compute_index_digest()
                && log.iter_entries().eq(expected.iter_entries()),
            "I1: two orders of the history give different indexes or retained entries"
        );
        Ok(())
    }

    /// Gives every device, removed or not, the complete log, and checks which file keys it can derive.
    fn check_key_access(&self, complete_log: &Log) -> CheckResult {
        for (machine_index, machine) in self.machines.iter().enumerate() {
            let keyring = machine.device.create_keyring();
            for (&file_id, file) in &self.oracle.files {
                if keyring.unwrap_file_key(complete_log, file_id).is_some() {
                    require!(self.may_read(machine, file), "I6: machine {machine_index} derives the key of {file_id}");
                } else if complete_log.get_file_state(file_id) == FileState::Live {
                    let is_required = file.required_readers.contains(&machine.device.device_id);
                    require!(!is_required, "I6: machine {machine_index} lacks the key of {file_id}");
                }
            }
        }
        Ok(())
    }

    /// A member's new device inherits the keys of the device that admitted it.
    fn may_read(&self, machine: &Machine, file: &FileRecord) -> bool {
        let inviter = machine.device.inviter_index.map(|index| &self.machines[index]);
        file.key_recipients.contains(&machine.device.device_id)
            || inviter.is_some_and(|inviter| {
                inviter.device.member_id == machine.device.member_id && self.may_read(inviter, file)
            })
    }
}
