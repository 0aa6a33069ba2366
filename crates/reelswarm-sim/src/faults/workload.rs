//! The commands that simulated users issue, and what follows their completion.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::{DeviceId, Digest, FileId, MIN_PIECE_BYTES, ShareKind};
use reelswarm_log::{Audience, FileDescription, FileState, Invitation, Manifest, RemovalTarget, Role, VersionError};
use reelswarm_proto::replica::{Command, CommandOutput, ReplicaError};
use reelswarm_proto::sync::SyncState;
use reelswarm_proto::transfer::TransferKind;

use super::oracle::FileRecord;
use super::world::{FOUNDER_INDEX, World};
use super::{CheckResult, require};
use crate::cluster::Device;
use crate::cluster::JobKey;

pub(super) const MAX_MACHINE_COUNT: usize = 10;
const MAX_REMOVAL_COUNT: usize = 3;
const MAX_PIECE_COUNT: u64 = 6;

#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Share,
    ShareVersion,
    ShareInProject,
    ChangeRoster,
    Fetch,
    FetchLatest,
    DeleteOutput,
    Seed,
    Unseed,
    /// Every holder of one file unseeds it at the same time.
    UnseedEverywhere,
    Retract,
    Reshare,
    CollectGarbage,
    Drain,
    AdmitMember,
    AdmitDevice,
    Remove,
    ReviewRemovals,
    Adopt,
    Discard,
    RestoreDiscarded,
}

/// The two workloads of a run. Each has its own files and its own limit, so that neither displaces the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Workload {
    /// Files for the whole group, and the membership.
    Plain,
    /// Project files, adoptions and their later versions, rosters and discards.
    Extended,
}

const FILE_OPERATION_WEIGHTS: [(Operation, u32); 9] = [
    (Operation::ShareVersion, 5),
    (Operation::Fetch, 4),
    (Operation::FetchLatest, 2),
    (Operation::DeleteOutput, 2),
    (Operation::Seed, 4),
    (Operation::Unseed, 8),
    (Operation::UnseedEverywhere, 3),
    (Operation::Retract, 4),
    (Operation::Reshare, 4),
];
const PLAIN_OPERATION_WEIGHTS: [(Operation, u32); 7] = [
    (Operation::Share, 6),
    (Operation::CollectGarbage, 6),
    (Operation::Drain, 3),
    (Operation::AdmitMember, 2),
    (Operation::AdmitDevice, 1),
    (Operation::Remove, 1),
    (Operation::ReviewRemovals, 2),
];
const EXTENDED_OPERATION_WEIGHTS: [(Operation, u32); 5] = [
    (Operation::ShareInProject, 5),
    (Operation::ChangeRoster, 4),
    (Operation::Adopt, 5),
    (Operation::Discard, 5),
    (Operation::RestoreDiscarded, 2),
];

impl Workload {
    pub fn iter_operation_weights(self) -> impl Iterator<Item = (Operation, u32)> {
        let own_weights: &[_] = match self {
            Self::Plain => &PLAIN_OPERATION_WEIGHTS,
            Self::Extended => &EXTENDED_OPERATION_WEIGHTS,
        };
        FILE_OPERATION_WEIGHTS.iter().chain(own_weights).copied()
    }

    fn max_file_count(self) -> usize {
        match self {
            Self::Plain => 14,
            Self::Extended => 7,
        }
    }
}

/// What the simulator does when a command completes.
#[derive(Default)]
pub(super) enum Continuation {
    #[default]
    None,
    BeginShare {
        description: Box<FileDescription>,
        replaced_id: Option<FileId>,
        /// The file that this one adopts.
        original_id: Option<FileId>,
        audience: Audience,
        key_recipients: BTreeSet<DeviceId>,
    },
    ReserveSpace(JobKey),
    FinishShare(FileId),
    Retract(FileId),
    Reshare(FileId),
    Discard,
    RestoreDiscarded,
    Admit(Box<Device>),
}

impl World {
    fn list_workload_files(&self, workload: Workload) -> Vec<FileId> {
        let get_workload = |file_id| match &self.oracle.files[&self.oracle.version_paths.get_path(file_id)[0]] {
            FileRecord { audience: Audience::Everyone, original_id: None, .. } => Workload::Plain,
            _ => Workload::Extended,
        };
        self.oracle.files.keys().copied().filter(|&file_id| get_workload(file_id) == workload).collect()
    }

    pub fn run_operation(&mut self, machine_index: usize, workload: Workload, operation: Operation) -> CheckResult {
        let machine = &self.machines[machine_index];
        // The daemon makes commands wait while it is syncing.
        if !machine.is_running() || machine.get_replica().get_sync_state() == SyncState::Syncing {
            return Ok(());
        }
        let member_id = machine.device.member_id;
        let needs_own_file = match operation {
            Operation::Retract | Operation::Reshare => self.rng.random_bool(0.4),
            Operation::ShareVersion => self.rng.random_bool(0.9),
            _ => false,
        };
        let file_ids = self.list_workload_files(workload);
        let is_full = file_ids.len() >= workload.max_file_count();
        let is_eligible = |file_id: &FileId| !needs_own_file || self.oracle.files[file_id].sharer == member_id;
        let file_id = file_ids.into_iter().filter(is_eligible).choose(&mut self.rng);
        self.trace_event(machine_index, format_args!("runs {operation:?}, file {file_id:?}"));
        self.count_event(format!("command.{operation:?}"));
        match (operation, file_id) {
            (Operation::Share | Operation::ShareInProject | Operation::ShareVersion, _) if is_full => {}
            (Operation::Share, _) => self.begin_share(machine_index, None, None),
            (Operation::ShareInProject, _) => {
                if let Some(audience) = self.choose_audience(machine_index) {
                    self.begin_share(machine_index, None, Some(audience));
                }
            }
            (Operation::ChangeRoster, _) => self.change_roster(machine_index),
            (Operation::CollectGarbage, _) => self.submit_simple_command(machine_index, Command::CollectGarbage),
            (Operation::Drain, _) => {
                let is_draining = self.rng.random_bool(0.4);
                self.submit_simple_command(machine_index, Command::SetDraining(is_draining));
            }
            (Operation::AdmitMember, _) => self.admit_member(machine_index),
            (Operation::AdmitDevice, _) => self.admit_device(machine_index, Invitation::Device { member_id }),
            (Operation::Remove, _) => self.remove_random_target(machine_index),
            (Operation::ReviewRemovals, _) => self.review_removals(machine_index),
            (Operation::Adopt, _) => self.adopt_file(machine_index),
            (Operation::Discard, _) => self.discard_file(machine_index),
            (Operation::RestoreDiscarded, _) => self.restore_discarded_file(machine_index),
            (_, None) => {}
            (Operation::ShareVersion, Some(_)) => self.begin_share(machine_index, file_id, None),
            (Operation::FetchLatest, Some(file_id)) => self.fetch_latest(machine_index, file_id),
            (Operation::Fetch, Some(file_id)) => self.start_job(machine_index, (file_id, TransferKind::Output)),
            (Operation::DeleteOutput, Some(file_id)) => self.delete_output(machine_index, file_id),
            (Operation::Seed, Some(file_id)) => self.submit_simple_command(machine_index, Command::Seed(file_id)),
            (Operation::Unseed, Some(file_id)) => self.submit_simple_command(machine_index, Command::Unseed(file_id)),
            (Operation::UnseedEverywhere, Some(file_id)) => {
                for holder_index in self.oracle.files[&file_id].pinning_machines.clone() {
                    if self.machines[holder_index].is_running() {
                        self.submit_simple_command(holder_index, Command::Unseed(file_id));
                        self.drain_actions(holder_index)?;
                    }
                }
            }
            (Operation::Retract, Some(file_id)) => {
                let file = self.oracle.get_file(file_id);
                file.is_retraction_requested |= file.sharer == member_id;
                self.submit_command(machine_index, Command::Retract(file_id), Continuation::Retract(file_id));
            }
            (Operation::Reshare, Some(file_id)) => {
                self.submit_command(machine_index, Command::Reshare(file_id), Continuation::Reshare(file_id));
            }
        }
        self.report_adoptions(machine_index);
        self.drain_actions(machine_index)
    }

    fn fetch_latest(&mut self, machine_index: usize, file_id: FileId) {
        match self.machines[machine_index].get_replica().select_latest_version(file_id) {
            // A crash can store an offer without completing its command. Nobody has a piece of that file.
            Ok(latest_id) if !self.oracle.files.contains_key(&latest_id) => {
                let state = self.machines[machine_index].get_replica().log().get_file_state(latest_id);
                assert_eq!(state, reelswarm_log::FileState::Offered, "state of the unreported file {latest_id}");
            }
            Ok(latest_id) => self.start_job(machine_index, (latest_id, TransferKind::Output)),
            Err(VersionError::Forked(_)) => self.count_event("refused.ForkedVersions"),
            Err(VersionError::Unconfirmed) => self.count_event("refused.UnconfirmedVersion"),
            Err(VersionError::NotLive { .. }) => {}
        }
    }

    fn begin_share(&mut self, machine_index: usize, replaced_id: Option<FileId>, requested: Option<Audience>) {
        let description = FileDescription {
            name: format!("cut-{}.mov", self.allocate_id()),
            size_bytes: self.rng.random_range(0..=MAX_PIECE_COUNT) * MIN_PIECE_BYTES as u64,
            kind: ShareKind::File,
            tags: Vec::new(),
            copy_count: if self.rng.random_bool(0.2) { 3 } else { 2 },
            // Wall clocks are off by decades in both directions.
            shared_at_unix_seconds: self.rng.random::<u32>().into(),
        };
        let inherited = replaced_id.map(|file_id| self.oracle.files[&file_id].audience);
        let audience = requested.or(inherited).unwrap_or(Audience::Everyone);
        let continuation = Continuation::BeginShare {
            description: description.clone().into(),
            replaced_id,
            original_id: None,
            audience,
            key_recipients: BTreeSet::new(),
        };
        self.submit_command(
            machine_index,
            Command::BeginShare { description, replaced_id, audience: requested, recipients: Vec::new() },
            continuation,
        );
    }

    pub fn admit_member(&mut self, inviter_index: usize) {
        let role =
            if inviter_index == FOUNDER_INDEX && self.rng.random_bool(0.3) { Role::Admin } else { Role::Regular };
        let name = format!("member-{}", self.allocate_id());
        self.admit_device(inviter_index, Invitation::Member { name, role });
    }

    fn admit_device(&mut self, inviter_index: usize, invitation: Invitation) {
        if self.machines.len() < MAX_MACHINE_COUNT {
            let (device, request) = self.create_joiner(inviter_index, invitation);
            let root_key = self.get_root_key(inviter_index);
            self.oracle.inviters.insert(device.device_id, (device.member_id, request.inviter));
            self.submit_command(
                inviter_index,
                Command::Admit { request, token_id: None, root_key },
                Continuation::Admit(device.into()),
            );
        }
    }

    fn remove_random_target(&mut self, machine_index: usize) {
        let device = &self.machines[self.rng.random_range(0..self.machines.len())].device;
        if device.inviter_index.is_none() || self.oracle.removal_targets.len() >= MAX_REMOVAL_COUNT {
            return;
        }
        let target = if device.member_id != self.machines[FOUNDER_INDEX].device.member_id && self.rng.random() {
            RemovalTarget::Member(device.member_id)
        } else {
            RemovalTarget::Device(device.device_id)
        };
        let replica = self.machines[machine_index].get_replica();
        if replica.log().get_device(replica.device_id()).is_some_and(|device| device.role == Role::Admin) {
            self.trace_event(machine_index, format_args!("removes {target}"));
            self.oracle.removal_targets.insert(target);
        }
        let root_key = self.get_root_key(machine_index);
        let expired_retractions = self.machines[machine_index].get_replica().log().list_finalizable_retractions();
        self.submit_simple_command(
            machine_index,
            Command::Remove { targets: vec![target], expired_retractions, root_key },
        );
    }

    /// Confirms or rejects an unconfirmed entry, or else restores a voided share.
    fn review_removals(&mut self, machine_index: usize) {
        let log = self.machines[machine_index].get_replica().log();
        if let Some(effect) =
            log.list_unconfirmed_effects().into_iter().rfind(|effect| log.has_valid_removal(effect.author))
        {
            let target = RemovalTarget::Device(effect.author);
            let (effects, root_key) = (log.list_target_effects(target), self.get_root_key(machine_index));
            let command = if self.rng.random() {
                Command::Confirm { effects, root_key }
            } else {
                Command::Reject { target, effects, kept_targets: Vec::new(), undone: Vec::new(), root_key }
            };
            return self.submit_simple_command(machine_index, command);
        }
        if let Some(&file_id) = self.oracle.files.keys().find(|&&id| log.get_file_state(id) == FileState::Voided) {
            let root_key = self.get_root_key(machine_index);
            self.submit_simple_command(machine_index, Command::RestoreShare { file_id, root_key });
        }
    }

    pub fn continue_operation(
        &mut self,
        machine_index: usize,
        continuation: Continuation,
        result: Result<CommandOutput, ReplicaError>,
    ) -> CheckResult {
        let machine = &self.machines[machine_index];
        let get_stored_state = |file_id| machine.disk.load_log(self.group_id).get_file_state(file_id);
        match (continuation, result) {
            (
                Continuation::BeginShare { mut description, mut replaced_id, original_id, audience, key_recipients },
                Ok(CommandOutput::ShareBegun { file_id, file_key }),
            ) => {
                let root = Digest::from_bytes(self.rng.random());
                let manifest = Manifest { root, sealed_digest: file_key.seal_digest(root) };
                if let Some(original_id) = original_id {
                    let log = machine.get_replica().log();
                    let copy_count = log.get_file(file_id).map(|file| file.description.copy_count);
                    description.copy_count = description.copy_count.min(copy_count.unwrap_or(u8::MAX));
                    replaced_id = self.derive_adopted_ancestor(original_id, machine.device.member_id, replaced_id, log);
                }
                let mut file = FileRecord::new(
                    file_id,
                    machine.device.member_id,
                    audience,
                    *description,
                    manifest,
                    key_recipients,
                );
                file.original_id = original_id;
                require!(self.oracle.files.insert(file_id, file).is_none(), "I8: file ID {file_id} is used twice");
                if let Some(replaced_id) = replaced_id {
                    let is_sharer = self.oracle.files[&replaced_id].sharer == machine.device.member_id;
                    require!(is_sharer, "P2: machine {machine_index} replaces {replaced_id} of another member");
                    self.count_event("completed.ShareVersion");
                }
                if original_id.is_some() {
                    self.count_event("completed.Adopt");
                }
                let process = self.machines[machine_index].process.as_ref().expect("the command has completed");
                self.oracle.version_paths.add_file(file_id, replaced_id, process.replica.log());
                // The others have a source that cannot be proven unchanged.
                if self.rng.random_bool(0.7) {
                    self.machines[machine_index].disk.seal_intents.insert(file_id);
                }
                self.start_job(machine_index, (file_id, TransferKind::Seal));
            }
            (Continuation::ReserveSpace(key), result) => self.handle_reservation(machine_index, key, result.ok()),
            (Continuation::FinishShare(file_id), Ok(_)) => {
                let is_stored = !matches!(get_stored_state(file_id), FileState::Unknown | FileState::Offered);
                require!(is_stored, "machine {machine_index} confirms the share of {file_id} before it is on disk");
                self.end_job(machine_index, (file_id, TransferKind::Seal));
            }
            (Continuation::FinishShare(file_id), Err(_)) => {
                self.fail_job(machine_index, (file_id, TransferKind::Seal), false)
            }
            (Continuation::Retract(file_id), Ok(_)) => {
                let is_effective = machine.get_replica().log().get_file_state(file_id).is_retracted();
                require!(
                    (is_effective && get_stored_state(file_id).is_retracted()) || machine.get_replica().is_removed(),
                    "machine {machine_index} confirms the retraction of {file_id} before it is on disk"
                );
                self.count_event("completed.Retract");
            }
            (Continuation::Discard, Ok(_)) => self.count_event("completed.Discard"),
            (Continuation::RestoreDiscarded, Ok(_)) => self.count_event("completed.RestoreDiscarded"),
            (Continuation::Admit(mut device), Ok(_)) => {
                device.store_contacts(machine.get_replica().log());
                let joiner_index = self.add_machine(*device);
                self.start_process(joiner_index)?;
            }
            _ => {}
        }
        Ok(())
    }
}
