//! What users do on their machines, and what follows the completion of their commands.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use reelswarm_crypto::{Digest, FileId, ShareKind};
use reelswarm_log::{FileDescription, FileState, Manifest, RemovalTarget};
use reelswarm_proto::replica::{Command, CommandOutput, ReplicaError};
use reelswarm_proto::sync::SyncState;
use reelswarm_proto::transfer::TransferKind;

use super::fleet::MachineKind;
use super::oracle::FileRecord;
use super::removal::Removal;
use super::world::{World, YearEvent};
use super::{DAY, GIGABYTE, HOUR, MINUTE};
use crate::cluster::JobKey;
use crate::cluster::{CheckResult, Device};

/// File sizes are log-uniform in this range.
const FILE_GIGABYTES: Range<f64> = 2.0..80.0;
const RETRACTION_PROBABILITY: f64 = 0.85;
/// Most fetches are of a file that was shared within this time.
const RECENT_FILE_AGE: Duration = Duration::from_hours(4 * 24);
/// The user's own programs write at 100 MB/s.
const WRITE_STEP_BYTES: u64 = 2 * GIGABYTE;
const WRITE_STEP_INTERVAL: Duration = Duration::from_secs(20);

/// The probability of each operation on one working day of one user.
const DAILY_OPERATIONS: [(Operation, f64); 5] = [
    (Operation::Share, 0.2),
    (Operation::Fetch, 0.5),
    (Operation::Fetch, 0.2),
    (Operation::ResizeUserFiles, 0.2),
    (Operation::Restart, 0.05),
];

#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Share,
    Fetch,
    Retract(FileId),
    DeleteOutput(FileId),
    ResizeUserFiles,
    WriteUserFiles {
        remaining_bytes: u64,
    },
    /// A power loss, and an immediate start.
    Restart,
    Corrupt(FileId),
    /// The background scrub reaches the copy.
    Scrub(FileId),
    Remove(Removal),
    Review(RemovalTarget),
    Drain,
    /// What the daemon of a removed machine does by itself.
    OfferPins,
    /// Erases a removed machine once it has been online for this many further hours.
    Erase {
        remaining_hours: u32,
    },
}

/// What the simulator does when a command completes.
#[derive(Default)]
pub(super) enum Continuation {
    #[default]
    None,
    /// The flag says that the file is in the project.
    BeginShare(FileDescription, bool),
    ReserveSpace(JobKey),
    FinishShare(FileId),
    Retract,
    Drain,
    Admit(Box<Device>, MachineKind),
    Remove(Removal),
    /// The name of the command.
    Decide(&'static str),
}

impl World {
    pub fn schedule_operations(&mut self, machine_index: usize, working_hours: Range<Duration>) {
        for (operation, probability) in DAILY_OPERATIONS {
            if self.rng.random_bool(probability) {
                self.schedule_operation(machine_index, working_hours.clone(), operation);
            }
        }
    }

    pub fn schedule_operation(&mut self, machine_index: usize, delays: Range<Duration>, operation: Operation) {
        self.schedule_within(delays, YearEvent::Operation(machine_index, operation));
    }

    /// Postpones an operation that the present state of the machine does not allow.
    pub fn run_operation(&mut self, machine_index: usize, operation: Operation) -> CheckResult {
        let machine = &self.machines[machine_index];
        let Some(process) = &machine.process else { return Ok(()) };
        let sync_state = process.replica.get_sync_state();
        let is_possible = match operation {
            Operation::Erase { .. } | Operation::OfferPins => self.is_online(machine_index),
            Operation::Share | Operation::Fetch | Operation::Retract(_) | Operation::Remove(_) | Operation::Drain
                if process.replica.is_removed() =>
            {
                return Ok(());
            }
            Operation::Review(_) => sync_state == SyncState::Ready && self.network.partitions.is_empty(),
            Operation::Fetch => sync_state == SyncState::Ready,
            Operation::Share | Operation::Retract(_) | Operation::Remove(_) => sync_state != SyncState::Syncing,
            // The oracle could not tell whether an interrupted command took effect.
            Operation::Restart => process.commands.is_empty(),
            _ => true,
        };
        if !(machine.is_running() && is_possible) {
            self.schedule_operation(machine_index, 10 * MINUTE..2 * HOUR, operation);
            return Ok(());
        }
        self.trace_event(machine_index, format_args!("runs {operation:?}"));
        match operation {
            Operation::Share => self.begin_share(machine_index),
            Operation::Fetch => self.fetch_random_file(machine_index),
            Operation::Retract(file_id) => {
                self.trace_file(machine_index, file_id, "retracts it".into());
                self.oracle.get_file(file_id).is_retraction_requested = true;
                self.submit_command(machine_index, Command::Retract(file_id), Continuation::Retract);
            }
            Operation::DeleteOutput(file_id) => {
                let size_bytes = self.oracle.get_size(file_id);
                self.delete_output(machine_index, file_id);
                self.scenario.profiles[machine_index].output_bytes -= size_bytes;
                self.machines[machine_index].user_bytes -= size_bytes;
                self.report_free_space(machine_index);
            }
            Operation::ResizeUserFiles => self.resize_user_files(machine_index),
            Operation::WriteUserFiles { remaining_bytes } => self.write_user_files(machine_index, remaining_bytes),
            Operation::Restart => {
                self.count_event("machine.Restart");
                self.trace_machine(machine_index, "restarts".into());
                self.start_sync_clocks();
                self.crash_process(machine_index);
                self.oracle.views.remove(&machine_index);
                self.start_process(machine_index)?;
            }
            Operation::Corrupt(file_id) => self.corrupt_copy(machine_index, file_id),
            Operation::Scrub(file_id) => _ = self.detect_corruption(machine_index, file_id, "Scrub"),
            Operation::Remove(removal) => self.request_removal(machine_index, removal),
            Operation::Review(target) => self.review_entries(target),
            Operation::Drain => self.submit_command(machine_index, Command::SetDraining(true), Continuation::Drain),
            Operation::OfferPins => self.offer_pins(machine_index)?,
            Operation::Erase { remaining_hours: 0 } => {
                self.count_event("machine.Erased");
                self.destroy_machine(machine_index);
                return Ok(());
            }
            Operation::Erase { remaining_hours } => {
                let operation = Operation::Erase { remaining_hours: remaining_hours - 1 };
                self.schedule_after(HOUR, YearEvent::Operation(machine_index, operation));
            }
        }
        self.drain_actions(machine_index)
    }

    fn begin_share(&mut self, machine_index: usize) {
        self.count_event("command.Share");
        let exponent = self.rng.random_range(FILE_GIGABYTES.start.ln()..FILE_GIGABYTES.end.ln());
        let description = FileDescription {
            name: format!("cut-{}.mov", self.allocate_id()),
            size_bytes: (exponent.exp() * GIGABYTE as f64) as u64,
            kind: ShareKind::File,
            tags: Vec::new(),
            copy_count: 2,
            shared_at_unix_seconds: self.now.as_secs(),
        };
        let audience = self.select_audience(machine_index);
        self.submit_command(
            machine_index,
            Command::BeginShare {
                description: description.clone(),
                replaced_id: None,
                audience,
                recipients: Vec::new(),
            },
            Continuation::BeginShare(description, audience.is_some()),
        );
    }

    fn fetch_random_file(&mut self, machine_index: usize) {
        let max_age = if self.rng.random_bool(0.8) { RECENT_FILE_AGE } else { Duration::MAX };
        let replica = self.machines[machine_index].get_replica();
        let files = self.oracle.files.iter().filter(|&(&file_id, file)| {
            self.now - file.share_time <= max_age && replica.log().get_file_state(file_id) == FileState::Live
        });
        let Some((&file_id, _)) = files.choose(&mut self.rng) else { return };
        if replica.unwrap_file_key(file_id).is_ok() {
            self.count_event("command.Fetch");
            self.start_job(machine_index, (file_id, TransferKind::Output));
        }
    }

    fn resize_user_files(&mut self, machine_index: usize) {
        let (machine, profile) = (&mut self.machines[machine_index], &self.scenario.profiles[machine_index]);
        let fraction = profile.mean_user_fraction + self.rng.random_range(-0.1..0.1);
        let target_bytes = (machine.volume_bytes as f64 * fraction) as u64 + profile.output_bytes;
        machine.user_bytes = machine.user_bytes.min(target_bytes);
        let remaining_bytes = target_bytes - machine.user_bytes;
        self.write_user_files(machine_index, remaining_bytes);
    }

    fn write_user_files(&mut self, machine_index: usize, remaining_bytes: u64) {
        let (machine, step_bytes) = (&mut self.machines[machine_index], remaining_bytes.min(WRITE_STEP_BYTES));
        if machine.get_free_bytes() < step_bytes {
            return self.check_space_failure(machine_index, "UserWrite", step_bytes);
        }
        machine.user_bytes += step_bytes;
        self.report_free_space(machine_index);
        if remaining_bytes > step_bytes {
            let operation = Operation::WriteUserFiles { remaining_bytes: remaining_bytes - step_bytes };
            self.schedule_after(WRITE_STEP_INTERVAL, YearEvent::Operation(machine_index, operation));
        }
    }

    fn schedule_retraction(&mut self, sharer_index: usize, file_id: FileId) {
        let member_id = self.machines[sharer_index].device.member_id;
        let siblings = self.list_machines(|index| self.machines[index].device.member_id == member_id);
        let machine_index = *siblings.choose(&mut self.rng).expect("the sharer's machine exists");
        if self.rng.random_bool(RETRACTION_PROBABILITY) {
            self.schedule_operation(machine_index, HOUR..30 * DAY, Operation::Retract(file_id));
        }
    }

    pub fn continue_operation(
        &mut self,
        machine_index: usize,
        continuation: Continuation,
        result: Result<CommandOutput, ReplicaError>,
    ) -> CheckResult {
        match (continuation, result) {
            (
                Continuation::BeginShare(description, is_in_project),
                Ok(CommandOutput::ShareBegun { file_id, file_key }),
            ) => {
                let root = Digest::from_bytes(self.rng.random());
                let manifest = Manifest { root, sealed_digest: file_key.seal_digest(root) };
                let file = FileRecord::new(machine_index, description, manifest, self.now);
                self.oracle.files.insert(file_id, FileRecord { is_in_project, ..file });
                self.oracle.pending_shares.insert((machine_index, file_id));
                self.start_job(machine_index, (file_id, TransferKind::Seal));
            }
            (Continuation::ReserveSpace(key), result) => self.handle_reservation(machine_index, key, result.ok()),
            (Continuation::FinishShare(file_id), Ok(_)) => {
                self.end_job(machine_index, (file_id, TransferKind::Seal));
                self.schedule_retraction(machine_index, file_id);
            }
            (Continuation::FinishShare(file_id), Err(_)) => {
                self.fail_job(machine_index, (file_id, TransferKind::Seal), false)
            }
            (Continuation::Retract, Ok(_)) => self.count_completion(machine_index, "Retract"),
            (Continuation::Retract, Err(_)) => self.count_event("failed.Retract"),
            (Continuation::Admit(mut device, kind), Ok(_)) => {
                device.store_contacts(self.machines[machine_index].get_replica().log());
                let joiner_index = self.add_machine(*device, kind);
                self.start_process(joiner_index)?;
            }
            (Continuation::Admit(_, kind), Err(_)) => self.scenario.missing_machines.push(kind),
            (Continuation::Remove(removal), Ok(_)) => self.complete_removal(machine_index, removal),
            (Continuation::Remove(_), Err(_)) => self.count_event("failed.Remove"),
            (Continuation::Decide(name), Ok(_)) => self.count_event(format!("completed.{name}")),
            (Continuation::Decide(name), Err(error)) => return Err(format!("the founder's {name} fails: {error}")),
            (Continuation::Drain, Ok(_)) => self.scenario.profiles[machine_index].is_draining = true,
            (Continuation::None | Continuation::BeginShare(..) | Continuation::Drain, _) => {}
        }
        Ok(())
    }
}
