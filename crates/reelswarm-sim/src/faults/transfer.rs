//! Drives the production `Transfer` and `Swarm`. Pieces have an index and no payload.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, PieceLayout};
use reelswarm_log::{FileState, Manifest};
use reelswarm_proto::replica::{Command, CommandOutput, Event, Replica};
use reelswarm_proto::swarm::{PieceHeader, Swarm, SwarmAction, SwarmDirectory, SwarmId, SwarmMessage, TICK_INTERVAL};
use reelswarm_proto::transfer::{ExchangeChange, FileUse, FileUses, Step, StepFailure, TransferKind};

use super::workload::Continuation;
use super::world::World;
use crate::cluster::{JobKey, Machine, Packet, ProcessEvent, TransferJob};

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

struct OpenFile {
    uses: FileUses,
    /// In simulated time.
    last_use_time: Duration,
}

fn get_file_use(kind: TransferKind) -> FileUse {
    if kind == TransferKind::Seal { FileUse::Seal } else { FileUse::Fetch(Default::default()) }
}

pub(super) struct Transfers {
    pub swarm: Swarm<Directory>,
    directory: Directory,
    jobs: BTreeMap<JobKey, TransferJob>,
    /// The pieces of each running fetch's output.
    staged_pieces: BTreeMap<FileId, BTreeSet<u32>>,
    open_files: BTreeMap<FileId, OpenFile>,
    verifications: BTreeSet<FileId>,
    /// The resumed seals, until the process has reached the group.
    waiting_seals: BTreeSet<FileId>,
    is_tick_scheduled: bool,
}

impl Transfers {
    pub fn new(device_id: DeviceId, rng: StdRng) -> Self {
        let directory = Directory::default();
        Self {
            swarm: Swarm::new(device_id, directory.clone(), rng),
            directory,
            jobs: BTreeMap::new(),
            staged_pieces: BTreeMap::new(),
            open_files: BTreeMap::new(),
            verifications: BTreeSet::new(),
            waiting_seals: BTreeSet::new(),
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

    pub fn start_job(&mut self, machine_index: usize, key: JobKey) {
        self.get_transfers(machine_index).jobs.entry(key).or_insert_with(|| TransferJob::new(key));
    }

    pub fn resume_seals(&mut self, machine_index: usize) {
        let Machine { disk, process, .. } = &mut self.machines[machine_index];
        let log = process.as_ref().expect("the process has started").replica.log();
        disk.seal_intents.retain(|&file_id| log.get_file_state(file_id) == FileState::Offered);
        for file_id in disk.seal_intents.clone() {
            self.start_job(machine_index, (file_id, TransferKind::Seal));
            self.get_transfers(machine_index).waiting_seals.insert(file_id);
        }
    }

    fn get_job(&mut self, machine_index: usize, key: JobKey) -> &mut TransferJob {
        self.get_transfers(machine_index).jobs.get_mut(&key).expect("the job is running")
    }

    pub fn end_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        let process = self.machines[machine_index].get_process();
        let Some(lease) = process.transfers.jobs.remove(&key).and_then(|job| job.lease) else { return };
        process.replica.release_lease(lease);
        if kind == TransferKind::Output {
            process.transfers.staged_pieces.remove(&file_id);
        }
        let is_complete =
            self.list_pieces(machine_index, file_id).len() as u32 == self.get_layout(file_id).piece_count();
        let file = self.get_transfers(machine_index).open_files.get_mut(&file_id).expect("a leased file is open");
        match file.uses.release_use(get_file_use(kind), is_complete) {
            Some(ExchangeChange::Close) => self.close_file(machine_index, file_id),
            _ => self.restart_exchange(machine_index, file_id),
        }
        self.schedule_output_check(machine_index, file_id);
    }

    pub fn fail_job(&mut self, machine_index: usize, (file_id, kind): JobKey, is_out_of_space: bool) {
        self.end_job(machine_index, (file_id, kind));
        match kind {
            TransferKind::Seal => {
                let command = Command::FailShare { file_id, reason: "sealing failed".into() };
                self.submit_command(machine_index, command, Continuation::None);
            }
            TransferKind::Replica => self.report_event(machine_index, Event::FetchFailed { file_id, is_out_of_space }),
            TransferKind::Output | TransferKind::Rescue => {}
        }
    }

    /// Continues a job after its `ReserveSpace` command.
    pub fn handle_reservation(
        &mut self,
        machine_index: usize,
        key @ (file_id, kind): JobKey,
        output: Option<CommandOutput>,
    ) {
        let process = self.machines[machine_index].get_process();
        // A job that was cancelled and started again while it was reserving gets two leases.
        match (process.transfers.jobs.get_mut(&key).filter(|job| job.lease.is_none()), output) {
            (None, Some(CommandOutput::SpaceReserved(lease))) => return process.replica.release_lease(lease),
            (None, _) => return,
            (Some(job), Some(CommandOutput::SpaceReserved(lease))) => job.accept_lease(lease),
            (Some(_), _) => return self.fail_job(machine_index, key, true),
        }
        // The use lasts as long as the lease. `Step::Open` restarts the exchange in any case.
        self.open_file(machine_index, file_id).uses.add_use(get_file_use(kind), false);
        self.open_target(machine_index, key);
    }

    fn open_target(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        let layout = self.get_layout(file_id);
        match kind {
            TransferKind::Output => _ = self.get_transfers(machine_index).staged_pieces.entry(file_id).or_default(),
            _ => self.machines[machine_index].disk.copies.create_copy(file_id, layout),
        }
        self.restart_exchange(machine_index, file_id);
        self.get_job(machine_index, key).transfer.complete_step();
    }

    fn get_layout(&self, file_id: FileId) -> PieceLayout {
        PieceLayout::new(self.oracle.files[&file_id].description.size_bytes).expect("the file is small")
    }

    /// Returns the pieces of the sealed copy, the staged output and the published one.
    fn list_pieces(&mut self, machine_index: usize, file_id: FileId) -> BTreeSet<u32> {
        let mut pieces = self.get_transfers(machine_index).staged_pieces.get(&file_id).cloned().unwrap_or_default();
        let disk = &self.machines[machine_index].disk;
        pieces.extend(disk.copies.get(&file_id).into_iter().flat_map(|copy| &copy.pieces));
        pieces.extend((0..self.get_layout(file_id).piece_count()).filter(|_| disk.outputs.contains_key(&file_id)));
        pieces
    }

    fn open_file(&mut self, machine_index: usize, file_id: FileId) -> &mut OpenFile {
        let file = OpenFile { uses: FileUses::default(), last_use_time: self.now };
        self.get_transfers(machine_index).open_files.entry(file_id).or_insert(file)
    }

    /// Gives the swarm the pieces that the machine has now, if the file is open.
    pub fn restart_exchange(&mut self, machine_index: usize, file_id: FileId) {
        let (pieces, layout) = (Vec::from_iter(self.list_pieces(machine_index, file_id)), self.get_layout(file_id));
        let (process, now) = self.enter_process(machine_index);
        if let Some(file) = process.transfers.open_files.get(&file_id) {
            process.transfers.swarm.add_file(file_id, layout, &pieces, file.uses.get_role(&[]), now);
        }
    }

    fn close_file(&mut self, machine_index: usize, file_id: FileId) {
        let (process, now) = self.enter_process(machine_index);
        process.transfers.open_files.remove(&file_id);
        process.transfers.swarm.remove_file(file_id, now);
    }

    pub fn delete_copy(&mut self, machine_index: usize, file_id: FileId) {
        self.get_transfers(machine_index).verifications.remove(&file_id);
        self.machines[machine_index].disk.copies.delete_copy(file_id);
        self.restart_exchange(machine_index, file_id);
    }

    /// The user deletes the output, or the replica its record.
    pub fn delete_output(&mut self, machine_index: usize, file_id: FileId) {
        if self.machines[machine_index].disk.outputs.remove(&file_id).is_some() {
            self.count_event("output.Deleted");
            self.restart_exchange(machine_index, file_id);
            self.schedule_output_check(machine_index, file_id);
        }
    }

    pub fn report_damaged_copy(&mut self, machine_index: usize, file_id: FileId) {
        self.restart_exchange(machine_index, file_id);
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
                machine
                    .get_process()
                    .transfers
                    .open_files
                    .entry(file_id)
                    .and_modify(|file| file.last_use_time = self.now);
                let (swarm_id, piece_index) = (header.swarm_id, header.index);
                if self.list_pieces(machine_index, file_id).contains(&piece_index) {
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
                if machine.get_replica().may_serve(file_id) && !self.list_pieces(machine_index, file_id).is_empty() {
                    self.open_file(machine_index, file_id);
                    self.restart_exchange(machine_index, file_id);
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
        let transfers = self.get_transfers(machine_index);
        transfers.staged_pieces.entry(file_id).and_modify(|pieces| _ = pieces.insert(piece_index));
        let is_target = |kind| transfers.jobs.get(&(file_id, kind)).is_some_and(|job| job.lease.is_some());
        if is_target(TransferKind::Seal) || is_target(TransferKind::Replica) {
            self.machines[machine_index].disk.copies.update_copy(file_id, |copy| _ = copy.pieces.insert(piece_index));
        }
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
        let files = process.transfers.open_files.iter().map(|(&file_id, file)| (file_id, file.last_use_time));
        for (file_id, last_use_time) in Vec::from_iter(files) {
            let process = self.machines[machine_index].get_process();
            if !process.transfers.has_job(file_id)
                && (simulated_time > last_use_time + IDLE_TIMEOUT || !process.replica.may_serve(file_id))
            {
                self.close_file(machine_index, file_id);
            }
        }
        for key in Vec::from_iter(self.get_transfers(machine_index).jobs.keys().copied()) {
            self.advance_job(machine_index, key);
        }
    }

    fn advance_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        let machine = &mut self.machines[machine_index];
        let (is_disk_full, process) = (machine.is_disk_full, machine.get_process());
        if kind == TransferKind::Seal && process.transfers.waiting_seals.contains(&file_id) {
            if process.replica.synchronizer().has_reached_group() || process.replica.is_removed() {
                process.transfers.waiting_seals.remove(&file_id);
                match process.replica.log().get_file_state(file_id) {
                    FileState::Offered => self.count_event("completed.ResumeSeal"),
                    _ => self.end_job(machine_index, key),
                }
            }
            return;
        }
        let step = match process.transfers.jobs[&key].poll_step(&process.replica) {
            Ok(None) => return,
            Ok(Some(step)) if step == Step::Reserve || !is_disk_full => step,
            _ => return self.fail_job(machine_index, key, is_disk_full),
        };
        match step {
            Step::Reserve => {
                self.get_job(machine_index, key).is_waiting = true;
                let (size_bytes, purpose) = (self.get_layout(file_id).size_bytes(), kind.get_space_purpose());
                let command = Command::ReserveSpace { file_id, size_bytes, purpose };
                self.submit_command(machine_index, command, Continuation::ReserveSpace(key));
            }
            Step::Open => self.open_target(machine_index, key),
            _ if !self.rng.random_bool(DISK_PROGRESS_PROBABILITY) => {}
            Step::Transfer => match self.fill_target(machine_index, key) {
                None => self.get_job(machine_index, key).transfer.complete_step(),
                Some(index) if kind == TransferKind::Seal => self.store_piece(machine_index, file_id, index),
                Some(_) => {}
            },
            Step::Commit | Step::Finish if self.fill_target(machine_index, key).is_none() => {
                self.commit_copy(machine_index, key)
            }
            Step::Commit | Step::Finish => {
                if !self.get_job(machine_index, key).transfer.retry_step(StepFailure::LostPieces) {
                    self.fail_job(machine_index, key, false);
                }
            }
        }
    }

    /// Copies the pieces of the other local copies. Returns the first piece that is still missing.
    fn fill_target(&mut self, machine_index: usize, (file_id, kind): JobKey) -> Option<u32> {
        let pieces = self.list_pieces(machine_index, file_id);
        let missing_index = (0..self.get_layout(file_id).piece_count()).find(|index| !pieces.contains(index));
        match kind {
            TransferKind::Output => _ = self.get_transfers(machine_index).staged_pieces.insert(file_id, pieces),
            _ => self.machines[machine_index].disk.copies.update_copy(file_id, |copy| copy.pieces = pieces),
        }
        missing_index
    }

    fn commit_copy(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        self.trace_event(machine_index, format_args!("commits {file_id:?} after {kind:?}"));
        self.count_event(format!("completed.{kind:?}"));
        let (machine, file) = (&mut self.machines[machine_index], self.oracle.get_file(file_id));
        match kind {
            TransferKind::Output => _ = machine.disk.outputs.insert(file_id, file.description.size_bytes),
            _ => machine.disk.copies.update_copy(file_id, |copy| copy.is_committed = true),
        }
        file.past_holders.insert(machine.device.device_id);
        if let Some(event) = kind.build_completion_event(file_id) {
            self.report_event(machine_index, event);
            return self.end_job(machine_index, key);
        }
        let Manifest { root: manifest_root, sealed_digest } = file.manifest;
        let log = machine.get_replica().log();
        file.required_readers = log
            .iter_current_device_ids()
            .filter(|&id| log.may_receive_keys(id) && log.is_in_audience(file.audience, id))
            .collect();
        self.get_job(machine_index, key).is_waiting = true;
        let command = Command::FinishShare { file_id, manifest_root, sealed_digest, record: Vec::new() };
        self.submit_command(machine_index, command, Continuation::FinishShare(file_id));
    }
}
