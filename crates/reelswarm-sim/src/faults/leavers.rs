//! The files of removed members: adoptions and discards, and the checks that neither loses a file.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::FileId;
use reelswarm_log::{FileDescription, FileState, Log, MemberId, Role};
use reelswarm_proto::replica::Command;
use reelswarm_proto::sync::SyncState;

use super::oracle::FileRecord;
use super::workload::Continuation;
use super::world::World;
use super::{CheckResult, require};

/// Beyond the limit of the other shares, which most runs reach before their first removal.
const MAX_ADOPTION_COUNT: usize = 6;

pub(super) fn has_current_device(log: &Log, file: &FileRecord) -> bool {
    !log.list_member_devices(file.sharer).is_empty()
}

impl World {
    /// Usually a listed file of a member without a current device. The replica has to refuse any other.
    fn choose_leaver_file(&mut self, machine_index: usize) -> Option<FileId> {
        let (log, is_careless) = (self.machines[machine_index].get_replica().log(), self.rng.random_bool(0.1));
        let files = self.oracle.files.iter().filter(|&(&file_id, file)| {
            is_careless || (log.get_file_state(file_id).is_listed() && !has_current_device(log, file))
        });
        files.map(|(&file_id, _)| file_id).choose(&mut self.rng)
    }

    pub fn adopt_file(&mut self, machine_index: usize) {
        let has_room =
            self.oracle.files.values().filter(|file| file.original_id.is_some()).count() < MAX_ADOPTION_COUNT;
        let Some(original_id) = self.choose_leaver_file(machine_index).filter(|_| has_room) else { return };
        let original = &self.oracle.files[&original_id];
        let name = original.private_name.clone().unwrap_or_else(|| original.description.name.clone());
        let log = self.machines[machine_index].get_replica().log();
        let continuation = Continuation::BeginShare {
            description: FileDescription { name, ..original.description.clone() }.into(),
            replaced_id: self.find_adopted_ancestor(original_id, log, |_| true),
            original_id: Some(original_id),
            audience: original.audience,
            key_recipients: BTreeSet::new(),
        };
        self.submit_command(machine_index, Command::BeginAdoption(original_id), continuation);
    }

    /// Does what the daemon does every second. The replica has to skip those that are not saved.
    pub fn report_adoptions(&mut self, machine_index: usize) {
        let replica = self.machines[machine_index].get_replica();
        let file_ids = replica.log().list_unreported_adoptions(replica.device_id());
        if !file_ids.is_empty() {
            self.submit_simple_command(machine_index, Command::ReportAdoptions(file_ids));
        }
    }

    pub fn report_all_adoptions(&mut self) -> CheckResult {
        for machine_index in 0..self.machines.len() {
            let machine = &self.machines[machine_index];
            if machine.is_running() && machine.get_replica().get_sync_state() != SyncState::Syncing {
                self.report_adoptions(machine_index);
                self.drain_actions(machine_index)?;
            }
        }
        Ok(())
    }

    pub fn restore_discarded_file(&mut self, machine_index: usize) {
        let log = self.machines[machine_index].get_replica().log();
        if let Some(&file_id) = self.oracle.files.keys().filter(|&&id| log.is_discarded(id)).choose(&mut self.rng) {
            let command = Command::RestoreShare { file_id, root_key: self.get_root_key(machine_index) };
            self.submit_command(machine_index, command, Continuation::RestoreDiscarded);
        }
    }

    pub fn discard_file(&mut self, machine_index: usize) {
        let Some(file_id) = self.choose_leaver_file(machine_index) else { return };
        let (replica, root_key) = (self.machines[machine_index].get_replica(), self.get_root_key(machine_index));
        let is_admin = replica.log().get_device(replica.device_id()).is_some_and(|device| device.role == Role::Admin);
        let file = self.oracle.get_file(file_id);
        file.is_discard_requested |= is_admin;
        let command = Command::Discard { member_id: file.sharer, file_ids: vec![file_id], root_key };
        self.submit_command(machine_index, command, Continuation::Discard);
    }

    /// Returns the file that the adoption of `original_id` by `member_id`, which `log` has, should replace. Another member's
    /// adoption of an ancestor can arrive after the signing of that offer, so it counts only if it is `submitted_id`, the
    /// result from before the command. The replica should then have refused.
    pub fn derive_adopted_ancestor(
        &self,
        original_id: FileId,
        member_id: MemberId,
        submitted_id: Option<FileId>,
        log: &Log,
    ) -> Option<FileId> {
        let is_known = |&id: &FileId| Some(id) == submitted_id || self.oracle.files[&id].sharer == member_id;
        self.find_adopted_ancestor(original_id, log, is_known)
    }

    fn find_adopted_ancestor(
        &self,
        original_id: FileId,
        log: &Log,
        is_match: impl Fn(&FileId) -> bool,
    ) -> Option<FileId> {
        let mut ancestor_ids = self.oracle.version_paths.get_path(original_id).iter().rev().skip(1);
        ancestor_ids.find_map(|&id| self.iter_adoptions(id, log).find(&is_match).filter(|_| log.get_file(id).is_some()))
    }

    fn iter_adoptions(&self, original_id: FileId, log: &Log) -> impl Iterator<Item = FileId> {
        let files = self.oracle.files.iter().filter(move |(_, file)| file.original_id == Some(original_id));
        files.map(|(&id, _)| id).filter(|&id| matches!(log.get_file_state(id), FileState::Live | FileState::Offered))
    }

    pub fn find_unsaved_adoption(&self, original_id: FileId, log: &Log) -> Option<FileId> {
        self.iter_adoptions(original_id, log).find(|id| !self.oracle.files[id].is_saved)
    }

    /// Call it when the machine has ended its pin of `file_id`.
    pub fn check_expiry(&mut self, machine_index: usize, file_id: FileId) -> CheckResult {
        let (machine, file) = (&self.machines[machine_index], &self.oracle.files[&file_id]);
        let log = machine.get_replica().log();
        if log.get_file_state(file_id) != FileState::Retracted || file.is_retraction_requested {
            return Ok(());
        }
        let unsaved_id = self.find_unsaved_adoption(file_id, log);
        require!(
            unsaved_id.is_none(),
            "I11: machine {machine_index} frees discarded file {file_id}, whose adoption {unsaved_id:?} is not saved"
        );
        self.count_event("check.DiscardedPinExpired");
        Ok(())
    }

    /// Only a saved adoption is ever reported as such.
    pub fn check_adoption_reports(&mut self) -> CheckResult {
        let reports = self.oracle.history.values().filter(|entry| entry.is_adoption_report());
        for file_id in Vec::from_iter(reports.filter_map(|entry| entry.file_id())) {
            require!(self.oracle.files[&file_id].is_saved, "I10: adoption {file_id} is reported, but was never saved");
            self.count_event("check.AdoptionReport");
        }
        Ok(())
    }
}
