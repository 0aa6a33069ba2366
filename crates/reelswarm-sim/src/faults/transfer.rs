//! Models the daemon's transfer engine around the production `Swarm`. Pieces have an index and no payload.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, PieceLayout};
use reelswarm_log::{FileState, Manifest};
use reelswarm_proto::replica::{Command, CommandOutput, Event, Replica, SpaceLease, SpacePurpose};
use reelswarm_proto::swarm::{
    PieceHeader, Role, Swarm, SwarmAction, SwarmDirectory, SwarmId, SwarmMessage, TICK_INTERVAL,
};

use super::workload::Continuation;
use super::world::World;
use crate::cluster::{Packet, ProcessEvent, StoredCopy};

const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The probability that a tick seals one piece, or ends the sync of a complete copy.
const DISK_PROGRESS_PROBABILITY: f64 = 0.3;

pub(super) enum TransferEvent {
    Tick,
    VerificationEnded(FileId),
}

pub(super) enum TransferPacket {
    Swarm(SwarmMessage),
    Piece(PieceHeader),
}

#[derive(Default)]
struct DirectorySnapshot {
    own_site: String,
    site_devices: BTreeMap<String, Vec<DeviceId>>,
    holders: BTreeMap<FileId, Vec<DeviceId>>,
}

#[derive(Clone, Default)]
pub(super) struct Directory(Rc<RefCell<DirectorySnapshot>>);

impl SwarmDirectory for Directory {
    fn is_same_site(&self, device: DeviceId) -> bool {
        let snapshot = self.0.borrow();
        snapshot.site_devices.get(&snapshot.own_site).is_some_and(|devices| devices.contains(&device))
    }

    fn is_reachable(&self, _device: DeviceId) -> bool {
        false
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        self.0.borrow().holders.get(&file_id).cloned().unwrap_or_default()
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        self.0.borrow().site_devices.values().cloned().collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum JobKind {
    Seal,
    ReplicaFetch,
    UserFetch,
}

pub(super) type JobKey = (FileId, JobKind);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum JobPhase {
    AwaitingEntry,
    Reserving,
    /// From this phase on, the job holds a lease.
    Running,
    Publishing,
}

pub(super) struct Transfers {
    pub swarm: Swarm<Directory>,
    directory: Directory,
    jobs: BTreeMap<JobKey, JobPhase>,
    leases: BTreeMap<JobKey, SpaceLease>,
    /// The files in the swarm, with the simulated time of their last use.
    open_files: BTreeMap<FileId, Duration>,
    verifications: BTreeSet<FileId>,
    is_tick_scheduled: bool,
}

impl Transfers {
    pub fn new(device_id: DeviceId, rng: StdRng) -> Self {
        let directory = Directory::default();
        Self {
            swarm: Swarm::new(device_id, directory.clone(), rng),
            directory,
            jobs: BTreeMap::new(),
            leases: BTreeMap::new(),
            open_files: BTreeMap::new(),
            verifications: BTreeSet::new(),
            is_tick_scheduled: false,
        }
    }

    pub fn update_directory(&self, replica: &Replica, file_ids: impl Iterator<Item = FileId>) {
        let (log, mut snapshot) = (replica.log(), DirectorySnapshot::default());
        let get_site = |device_id| log.get_device_info(device_id).map(|info| info.site.clone()).unwrap_or_default();
        snapshot.own_site = get_site(replica.device_id());
        for device_id in log.iter_current_device_ids() {
            snapshot.site_devices.entry(get_site(device_id)).or_default().push(device_id);
        }
        for file_id in file_ids {
            let mut holders: Vec<_> = log.list_holders(file_id).into_iter().map(|(device_id, _)| device_id).collect();
            holders.extend((log.get_file_state(file_id) == FileState::Offered).then(|| file_id.device()));
            snapshot.holders.insert(file_id, holders);
        }
        self.directory.0.replace(snapshot);
    }

    pub fn has_job(&self, file_id: FileId) -> bool {
        self.jobs.keys().any(|(other_id, _)| *other_id == file_id)
    }
}

impl World {
    fn get_transfers(&mut self, machine_index: usize) -> &mut Transfers {
        &mut self.machines[machine_index].get_process().transfers
    }

    pub fn start_seal(&mut self, machine_index: usize, file_id: FileId) {
        self.get_transfers(machine_index).jobs.insert((file_id, JobKind::Seal), JobPhase::AwaitingEntry);
    }

    pub fn start_fetch(&mut self, machine_index: usize, file_id: FileId, is_for_user: bool) {
        let kind = if is_for_user { JobKind::UserFetch } else { JobKind::ReplicaFetch };
        self.get_transfers(machine_index).jobs.entry((file_id, kind)).or_insert(JobPhase::AwaitingEntry);
    }

    pub fn cancel_fetch(&mut self, machine_index: usize, file_id: FileId) {
        self.end_job(machine_index, (file_id, JobKind::ReplicaFetch));
    }

    pub fn end_job(&mut self, machine_index: usize, (file_id, kind): JobKey) {
        let machine = &mut self.machines[machine_index];
        let (is_complete, process) = (machine.disk.has_committed_copy(file_id), machine.get_process());
        process.transfers.jobs.remove(&(file_id, kind));
        if let Some(lease) = process.transfers.leases.remove(&(file_id, kind)) {
            process.replica.release_lease(lease);
        }
        if !is_complete && !process.transfers.has_job(file_id) {
            self.close_file(machine_index, file_id);
        } else if !is_complete && kind == JobKind::Seal && process.transfers.open_files.contains_key(&file_id) {
            // As in the daemon, a fetch that started during sealing restarts the exchange with `Role::Fetcher`.
            self.open_file(machine_index, file_id);
        }
    }

    pub fn fail_job(&mut self, machine_index: usize, (file_id, kind): JobKey, is_out_of_space: bool) {
        self.end_job(machine_index, (file_id, kind));
        match kind {
            JobKind::Seal => {
                let command = Command::FailShare { file_id, reason: "sealing failed".into() };
                self.submit_command(machine_index, command, Continuation::None);
            }
            JobKind::ReplicaFetch => self.report_event(machine_index, Event::FetchFailed { file_id, is_out_of_space }),
            JobKind::UserFetch => {}
        }
    }

    /// Continues a job after its `ReserveSpace` command.
    pub fn handle_reservation(&mut self, machine_index: usize, (file_id, kind): JobKey, output: Option<CommandOutput>) {
        let process = self.machines[machine_index].get_process();
        match (process.transfers.jobs.get_mut(&(file_id, kind)), output) {
            (None, Some(CommandOutput::SpaceReserved(lease))) => return process.replica.release_lease(lease),
            (None, _) => return,
            (Some(phase), Some(CommandOutput::SpaceReserved(lease))) => {
                *phase = JobPhase::Running;
                // A job that was cancelled and started again while it was reserving gets two leases.
                if let Some(previous_lease) = process.transfers.leases.insert((file_id, kind), lease) {
                    process.replica.release_lease(previous_lease);
                }
            }
            (Some(_), _) => return self.fail_job(machine_index, (file_id, kind), true),
        }
        let layout = PieceLayout::new(self.oracle.files[&file_id].description.size_bytes).expect("the file is small");
        self.machines[machine_index].disk.copies.create_copy(file_id, layout);
        self.open_file(machine_index, file_id);
    }

    /// Gives the swarm the pieces that the copy has now.
    fn open_file(&mut self, machine_index: usize, file_id: FileId) {
        let StoredCopy { layout, pieces, .. } = self.machines[machine_index].disk.copies[&file_id].clone();
        let (simulated_time, (process, now)) = (self.now, self.enter_process(machine_index));
        let transfers = &mut process.transfers;
        let is_fetching = transfers.has_job(file_id) && !transfers.jobs.contains_key(&(file_id, JobKind::Seal));
        let role = if is_fetching { Role::Fetcher(Default::default()) } else { Role::Source };
        transfers.swarm.add_file(file_id, layout, &Vec::from_iter(pieces), role, now);
        transfers.open_files.insert(file_id, simulated_time);
    }

    fn close_file(&mut self, machine_index: usize, file_id: FileId) {
        let (process, now) = self.enter_process(machine_index);
        process.transfers.open_files.remove(&file_id);
        process.transfers.swarm.remove_file(file_id, now);
    }

    pub fn delete_copy(&mut self, machine_index: usize, file_id: FileId) {
        self.get_transfers(machine_index).verifications.remove(&file_id);
        self.machines[machine_index].disk.copies.delete_copy(file_id);
        self.close_file(machine_index, file_id);
    }

    pub fn report_damaged_copy(&mut self, machine_index: usize, file_id: FileId) {
        if self.get_transfers(machine_index).open_files.contains_key(&file_id) {
            self.open_file(machine_index, file_id);
        }
        self.report_event(machine_index, Event::CopyDamaged(file_id));
    }

    pub fn start_verification(&mut self, machine_index: usize, file_id: FileId) {
        self.get_transfers(machine_index).verifications.insert(file_id);
        let delay = self.draw_delay(1, 500);
        self.schedule_process_event(
            machine_index,
            delay,
            ProcessEvent::Transfer(TransferEvent::VerificationEnded(file_id)),
        );
    }

    pub fn end_verification(&mut self, machine_index: usize, file_id: FileId) {
        if self.get_transfers(machine_index).verifications.remove(&file_id) {
            let event = match self.machines[machine_index].disk.has_committed_copy(file_id) {
                true => Event::CopyVerified(file_id),
                false => Event::CopyDamaged(file_id),
            };
            self.report_event(machine_index, event);
        }
    }

    pub fn execute_swarm_action(&mut self, machine_index: usize, action: SwarmAction) {
        let machine = &mut self.machines[machine_index];
        match action {
            SwarmAction::Send { peer, message } => {
                self.send_packet(machine_index, peer, Packet::Transfer(TransferPacket::Swarm(message)))
            }
            SwarmAction::SendPiece { peer, file_id, header } => {
                machine.get_process().transfers.open_files.entry(file_id).and_modify(|time| *time = self.now);
                let (swarm_id, piece_index) = (header.swarm_id, header.index);
                if machine.disk.copies.get(&file_id).is_some_and(|copy| copy.pieces.contains(&piece_index)) {
                    self.send_packet(machine_index, peer, Packet::Transfer(TransferPacket::Piece(header)));
                }
                let (process, now) = self.enter_process(machine_index);
                process.transfers.swarm.handle_piece_sent(swarm_id, peer, piece_index, now);
            }
            // The crowd simulator and the fault test of real daemons have relays.
            SwarmAction::LoadRelayedFile(_) => {
                let (process, now) = self.enter_process(machine_index);
                process.transfers.swarm.start_relay(None, now);
            }
            SwarmAction::DropRelayedPiece(_) | SwarmAction::EndRelay => unreachable!("no relay starts"),
            SwarmAction::LoadFile(file_id) => {
                if machine.get_replica().may_serve(file_id) && machine.disk.copies.contains_key(&file_id) {
                    self.open_file(machine_index, file_id);
                } else {
                    self.close_file(machine_index, file_id);
                }
            }
        }
    }

    pub fn receive_piece(&mut self, machine_index: usize, peer: DeviceId, header: &PieceHeader) {
        let (process, now) = self.enter_process(machine_index);
        if process.transfers.swarm.handle_piece(peer, header, now) {
            let file_id = process.transfers.open_files.keys().copied().find(|&id| SwarmId::from(id) == header.swarm_id);
            self.store_piece(machine_index, file_id.expect("the swarm needs pieces of open files only"), header.index);
        }
    }

    fn store_piece(&mut self, machine_index: usize, file_id: FileId, piece_index: u32) {
        self.machines[machine_index].disk.copies.update_copy(file_id, |copy| _ = copy.pieces.insert(piece_index));
        let (process, now) = self.enter_process(machine_index);
        process.transfers.swarm.handle_stored_pieces(file_id.into(), [piece_index], now);
    }

    pub fn schedule_transfer_tick(&mut self, machine_index: usize) {
        let transfers = self.get_transfers(machine_index);
        let is_idle = transfers.jobs.is_empty() && transfers.swarm.is_idle();
        if !is_idle && !std::mem::replace(&mut transfers.is_tick_scheduled, true) {
            self.schedule_process_event(machine_index, TICK_INTERVAL, ProcessEvent::Transfer(TransferEvent::Tick));
        }
    }

    pub fn advance_transfers(&mut self, machine_index: usize) {
        let (simulated_time, (process, now)) = (self.now, self.enter_process(machine_index));
        process.transfers.is_tick_scheduled = false;
        process.transfers.swarm.handle_tick(now);
        for (file_id, last_use_time) in process.transfers.open_files.clone() {
            let process = self.machines[machine_index].get_process();
            if !process.transfers.has_job(file_id)
                && (simulated_time > last_use_time + IDLE_TIMEOUT || !process.replica.may_serve(file_id))
            {
                self.close_file(machine_index, file_id);
            }
        }
        for (key, phase) in self.get_transfers(machine_index).jobs.clone() {
            self.advance_job(machine_index, key, phase);
        }
    }

    fn advance_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey, phase: JobPhase) {
        let machine = &self.machines[machine_index];
        let state = machine.get_replica().log().get_file_state(file_id);
        // Replicas treat a restorable file like a live one.
        let state = if kind == JobKind::ReplicaFetch && state.is_restorable() { FileState::Live } else { state };
        match (phase, state) {
            (JobPhase::Reserving | JobPhase::Publishing, _) | (_, FileState::Unknown) => {}
            (JobPhase::AwaitingEntry, FileState::Offered | FileState::Live) => {
                self.get_transfers(machine_index).jobs.insert(key, JobPhase::Reserving);
                let size_bytes = self.oracle.files[&file_id].description.size_bytes;
                let purpose = if kind == JobKind::Seal { SpacePurpose::Share } else { SpacePurpose::Store };
                let command = Command::ReserveSpace { file_id, size_bytes, purpose };
                self.submit_command(machine_index, command, Continuation::ReserveSpace(key));
            }
            (JobPhase::Running, FileState::Offered | FileState::Live) if !machine.is_disk_full => {
                let copy = &machine.disk.copies[&file_id];
                let (stored_count, piece_count) = (copy.pieces.len() as u32, copy.layout.piece_count());
                if !self.rng.random_bool(DISK_PROGRESS_PROBABILITY) {
                    return;
                }
                if stored_count == piece_count && (kind == JobKind::Seal || state == FileState::Live) {
                    self.commit_copy(machine_index, key);
                } else if kind == JobKind::Seal {
                    self.store_piece(machine_index, file_id, stored_count);
                }
            }
            _ => self.fail_job(machine_index, key, machine.is_disk_full),
        }
    }

    fn commit_copy(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        self.trace_event(machine_index, format_args!("commits {file_id:?} after {kind:?}"));
        self.count_event(format!("completed.{kind:?}"));
        let machine = &mut self.machines[machine_index];
        machine.disk.copies.update_copy(file_id, |copy| copy.is_committed = true);
        let file = self.oracle.get_file(file_id);
        file.past_holders.insert(machine.device.device_id);
        if kind == JobKind::Seal {
            let Manifest { root: manifest_root, sealed_digest } = file.manifest;
            let log = machine.get_replica().log();
            file.required_readers = log.iter_current_device_ids().filter(|&id| log.may_receive_keys(id)).collect();
            self.get_transfers(machine_index).jobs.insert(key, JobPhase::Publishing);
            let command = Command::FinishShare { file_id, manifest_root, sealed_digest };
            self.submit_command(machine_index, command, Continuation::FinishShare(file_id));
        } else {
            self.report_event(machine_index, Event::CopyCompleted { file_id, should_seed: kind == JobKind::UserFetch });
            self.end_job(machine_index, key);
        }
    }
}
