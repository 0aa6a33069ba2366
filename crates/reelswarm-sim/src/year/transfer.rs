//! Drives the production `Transfer`, with pieces that move at a fixed rate. A fetch advances only while a holder can serve it.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{FileId, PieceLayout};
use reelswarm_log::Manifest;
use reelswarm_proto::replica::{Command, CommandOutput, Event};
use reelswarm_proto::transfer::{Step, StepFailure, TransferKind};

use super::DAY;
use super::loss_checks::FailureCause;
use super::operations::{Continuation, Operation};
use super::world::World;
use crate::cluster::{JobKey, ProcessEvent, TransferJob};

/// Well below the time after which a requester replaces a replica that reports no progress.
const TICK_INTERVAL: Duration = Duration::from_secs(4);
const DISK_BYTES_PER_SECOND: u64 = 500_000_000;
pub(super) const SITE_BYTES_PER_SECOND: u64 = 110_000_000;
pub(super) const WAN_BYTES_PER_SECOND: u64 = 40_000_000;
/// Ends a user's fetch without a source, and an upload whose uploader is gone.
const JOB_TIMEOUT: Duration = DAY;

struct Job {
    driver: TransferJob,
    start_time: Duration,
    /// The progress of an output.
    staged_bytes: u64,
    /// The key under which its bytes are counted.
    cause: &'static str,
}

#[derive(Default)]
pub(super) struct Transfers {
    jobs: BTreeMap<JobKey, Job>,
    /// The bytes that each running reread has yet to read.
    verifications: BTreeMap<FileId, u64>,
    /// The bytes that jobs have written in the present tick.
    written_bytes: u64,
    is_tick_scheduled: bool,
}

impl Transfers {
    pub fn is_in_use(&self, file_id: FileId) -> bool {
        self.verifications.contains_key(&file_id) || self.jobs.keys().any(|(other_id, _)| *other_id == file_id)
    }
}

impl World {
    fn get_transfers(&mut self, machine_index: usize) -> &mut Transfers {
        &mut self.machines[machine_index].get_process().transfers
    }

    pub fn has_job(&self, machine_index: usize, key: JobKey) -> bool {
        self.machines[machine_index].process.as_ref().is_some_and(|process| process.transfers.jobs.contains_key(&key))
    }

    fn get_job(&mut self, machine_index: usize, key: JobKey) -> &mut Job {
        self.get_transfers(machine_index).jobs.get_mut(&key).expect("the job is running")
    }

    pub fn report_free_space(&mut self, machine_index: usize) {
        let machine = &mut self.machines[machine_index];
        let mut space = machine.measure_volume();
        for (&(file_id, kind), job) in &machine.get_process().transfers.jobs {
            if kind == TransferKind::Output && job.driver.lease.is_some() {
                space.allocated_bytes += self.oracle.get_size(file_id);
            }
        }
        self.report_event(machine_index, Event::VolumeMeasured(space));
    }

    pub fn start_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        self.trace_file(machine_index, file_id, format!("starts a {kind:?}"));
        let cause = match kind {
            TransferKind::Seal => "seal",
            TransferKind::Output => "user_fetch",
            TransferKind::Rescue => "rescue",
            TransferKind::Replica => self.classify_replication(file_id),
        };
        let job = Job { driver: TransferJob::new(key), start_time: self.now, staged_bytes: 0, cause };
        self.get_transfers(machine_index).jobs.entry(key).or_insert(job);
    }

    pub fn end_job(&mut self, machine_index: usize, key: JobKey) {
        let process = self.machines[machine_index].get_process();
        if let Some(lease) = process.transfers.jobs.remove(&key).and_then(|job| job.driver.lease) {
            process.replica.release_lease(lease);
            self.schedule_output_check(machine_index, key.0);
            self.request_transfer_tick(machine_index);
        }
    }

    pub fn fail_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey, is_out_of_space: bool) {
        if is_out_of_space && matches!(kind, TransferKind::Seal | TransferKind::Output) {
            self.check_space_failure(machine_index, &format!("{kind:?}"), self.get_required_bytes(machine_index, key));
        }
        self.count_event(format!("failed.{kind:?}"));
        self.trace_file(machine_index, file_id, format!("fails a {kind:?}, is_out_of_space={is_out_of_space}"));
        self.end_job(machine_index, key);
        match kind {
            TransferKind::Seal => self
                .submit_simple_command(machine_index, Command::FailShare { file_id, reason: "sealing failed".into() }),
            TransferKind::Replica => self.report_event(machine_index, Event::FetchFailed { file_id, is_out_of_space }),
            TransferKind::Rescue => self.resume_offers(machine_index, file_id, false),
            TransferKind::Output => {}
        }
    }

    /// A user's fetch writes its output to the volume of the store.
    fn get_required_bytes(&self, machine_index: usize, (file_id, kind): JobKey) -> u64 {
        let is_allocated =
            kind != TransferKind::Output && self.machines[machine_index].disk.copies.contains_key(&file_id);
        if is_allocated { 0 } else { self.oracle.get_size(file_id) }
    }

    /// Continues a job after its `ReserveSpace` command, and preallocates its files.
    pub fn handle_reservation(
        &mut self,
        machine_index: usize,
        key @ (file_id, kind): JobKey,
        output: Option<CommandOutput>,
    ) {
        let process = self.machines[machine_index].get_process();
        match (process.transfers.jobs.get_mut(&key).filter(|job| job.driver.lease.is_none()), output) {
            (None, Some(CommandOutput::SpaceReserved(lease))) => return process.replica.release_lease(lease),
            (None, _) => return,
            (Some(job), Some(CommandOutput::SpaceReserved(lease))) => job.driver.accept_lease(lease),
            (Some(_), _) => return self.fail_job(machine_index, key, true),
        }
        let (size_bytes, required_bytes) = (self.oracle.get_size(file_id), self.get_required_bytes(machine_index, key));
        let machine = &mut self.machines[machine_index];
        if machine.get_free_bytes() < required_bytes {
            return self.fail_job(machine_index, key, true);
        }
        let layout = PieceLayout::new(size_bytes).expect("the size is below the limit");
        if kind == TransferKind::Output {
            machine.user_bytes += size_bytes;
            self.scenario.profiles[machine_index].output_bytes += size_bytes;
            self.schedule_operation(machine_index, JOB_TIMEOUT..4 * DAY, Operation::DeleteOutput(file_id));
        } else {
            machine.disk.copies.create_copy(file_id, layout);
        }
        self.get_job(machine_index, key).driver.transfer.complete_step();
        if kind == TransferKind::Replica && required_bytes > 0 {
            self.check_replica_allocation(machine_index);
        }
        self.report_free_space(machine_index);
    }

    pub fn delete_copy(&mut self, machine_index: usize, file_id: FileId) {
        self.count_event("copy.Deleted");
        self.get_transfers(machine_index).verifications.remove(&file_id);
        self.check_release(machine_index, file_id, true);
        self.record_copy_loss(machine_index, file_id, FailureCause::Deletion);
        self.oracle.corruption_times.remove(&(file_id, machine_index));
        self.machines[machine_index].disk.copies.delete_copy(file_id);
        // The daemon measures the volume only after all queued deletions, as the next tick does.
        self.request_transfer_tick(machine_index);
    }

    /// The user deletes the output, or the replica its record.
    pub fn delete_output(&mut self, machine_index: usize, file_id: FileId) {
        self.record_output_loss(machine_index, file_id, FailureCause::Deletion);
        self.schedule_output_check(machine_index, file_id);
    }

    pub fn start_verification(&mut self, machine_index: usize, file_id: FileId) {
        let size_bytes = self.oracle.get_size(file_id);
        self.get_transfers(machine_index).verifications.insert(file_id, size_bytes);
        self.trace_file(machine_index, file_id, "starts a reread".into());
        self.check_reread(machine_index, file_id);
    }

    pub fn schedule_transfer_tick(&mut self, machine_index: usize) {
        let transfers = self.get_transfers(machine_index);
        if !(transfers.jobs.is_empty() && transfers.verifications.is_empty()) {
            self.request_transfer_tick(machine_index);
        }
    }

    fn request_transfer_tick(&mut self, machine_index: usize) {
        if !std::mem::replace(&mut self.get_transfers(machine_index).is_tick_scheduled, true) {
            self.schedule_process_event(machine_index, TICK_INTERVAL, ProcessEvent::Transfer(()));
        }
    }

    pub fn advance_transfers(&mut self, machine_index: usize) {
        self.report_free_space(machine_index);
        let transfers = self.get_transfers(machine_index);
        (transfers.is_tick_scheduled, transfers.written_bytes) = (false, 0);
        let keys: Vec<_> = transfers.jobs.keys().copied().collect();
        keys.into_iter().for_each(|key| self.advance_job(machine_index, key));
        self.advance_verifications(machine_index);
    }

    /// Rereads share the bandwidth of the disk that the jobs leave, which is at least a fifth.
    fn advance_verifications(&mut self, machine_index: usize) {
        let verifications = std::mem::take(&mut self.get_transfers(machine_index).verifications);
        let disk_bytes = DISK_BYTES_PER_SECOND * TICK_INTERVAL.as_secs();
        let idle_bytes = disk_bytes.saturating_sub(self.get_transfers(machine_index).written_bytes).max(disk_bytes / 5);
        let step_bytes = idle_bytes / verifications.len().max(1) as u64;
        for (file_id, remaining_bytes) in verifications {
            self.oracle.count_traffic("reread", step_bytes.min(remaining_bytes));
            if remaining_bytes > step_bytes {
                self.get_transfers(machine_index).verifications.insert(file_id, remaining_bytes - step_bytes);
            } else if self.has_intact_copy(machine_index, file_id) {
                self.report_event(machine_index, Event::CopyVerified(file_id));
            } else if !self.detect_corruption(machine_index, file_id, "Reread") {
                self.report_event(machine_index, Event::CopyDamaged(file_id));
            }
        }
    }

    fn advance_job(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        let process = self.machines[machine_index].get_process();
        let job = &process.transfers.jobs[&key];
        let is_expired =
            matches!(kind, TransferKind::Output | TransferKind::Rescue) && self.now > job.start_time + JOB_TIMEOUT;
        let size_bytes = self.oracle.get_size(file_id);
        match job.driver.poll_step(&process.replica) {
            Ok(None) => {}
            Err(_) => self.fail_job(machine_index, key, false),
            Ok(_) if is_expired => self.fail_job(machine_index, key, false),
            Ok(Some(Step::Reserve)) => {
                self.get_job(machine_index, key).driver.is_waiting = true;
                let command = Command::ReserveSpace { file_id, size_bytes, purpose: kind.get_space_purpose() };
                self.submit_command(machine_index, command, Continuation::ReserveSpace(key));
            }
            Ok(Some(Step::Open)) => self.get_job(machine_index, key).driver.transfer.complete_step(),
            Ok(Some(Step::Transfer)) => {
                if self.copy_bytes(machine_index, key) == size_bytes {
                    self.get_job(machine_index, key).driver.transfer.complete_step();
                    self.advance_job(machine_index, key);
                }
            }
            Ok(Some(Step::Commit | Step::Finish)) => {
                if self.get_stored_bytes(machine_index, key) == size_bytes {
                    self.commit_copy(machine_index, key);
                } else if !self.get_job(machine_index, key).driver.transfer.retry_step(StepFailure::LostPieces) {
                    self.fail_job(machine_index, key, false);
                }
            }
        }
    }

    fn get_link_rate(&self, machine_index: usize, peer_index: usize) -> u64 {
        let is_same_site = self.machines[machine_index].info.site == self.machines[peer_index].info.site;
        if is_same_site { SITE_BYTES_PER_SECOND } else { WAN_BYTES_PER_SECOND }
    }

    fn count_local_bytes(&self, machine_index: usize, file_id: FileId) -> u64 {
        let disk = &self.machines[machine_index].disk;
        let sealed_bytes = disk.copies.get(&file_id).map_or(0, |copy| copy.prefix_bytes);
        sealed_bytes.max(disk.outputs.get(&file_id).copied().unwrap_or(0))
    }

    fn get_stored_bytes(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) -> u64 {
        match kind {
            TransferKind::Output => self.get_job(machine_index, key).staged_bytes,
            _ => self.machines[machine_index].disk.copies[&file_id].prefix_bytes,
        }
    }

    /// Returns the rate, the stored bytes and the index of the fastest machine that serves more than `stored_bytes` of the file.
    fn find_source(&self, machine_index: usize, file_id: FileId, stored_bytes: u64) -> Option<(u64, u64, usize)> {
        let machine = &self.machines[machine_index];
        let log = machine.get_replica().log();
        let holders = log.list_holders(file_id).into_iter().map(|(device_id, _)| device_id);
        let sharer = Some(file_id.device()).filter(|&device_id| log.is_current(device_id));
        let describe_source = |device_id| {
            let source_index =
                Some(self.find_machine(device_id)).filter(|&index| self.is_reachable(machine_index, index))?;
            let source = &self.machines[source_index];
            let (replica, source_bytes) = (source.get_replica(), self.count_local_bytes(source_index, file_id));
            let rate = self.get_link_rate(machine_index, source_index);
            let is_serving = replica.log().is_current(machine.device.device_id) && replica.may_serve(file_id);
            (is_serving && source_bytes > stored_bytes).then_some((rate, source_bytes, source_index))
        };
        holders.chain(sharer).filter_map(describe_source).max()
    }

    /// Returns the bytes that the copy has after one tick.
    fn copy_bytes(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) -> u64 {
        let (stored_bytes, size_bytes) = (self.get_stored_bytes(machine_index, key), self.oracle.get_size(file_id));
        let local_bytes = self.count_local_bytes(machine_index, file_id);
        let source = match kind {
            TransferKind::Seal => Some((DISK_BYTES_PER_SECOND, size_bytes, machine_index)),
            _ if local_bytes > stored_bytes => Some((DISK_BYTES_PER_SECOND, local_bytes, machine_index)),
            TransferKind::Rescue => {
                let is_uploader = |&index: &usize| {
                    self.is_reachable(machine_index, index)
                        && !self.is_member(index)
                        && self.machines[index].disk.has_every_piece(file_id)
                };
                (0..self.machines.len())
                    .find(is_uploader)
                    .map(|index| (self.get_link_rate(machine_index, index), size_bytes, index))
            }
            TransferKind::Replica | TransferKind::Output => self.find_source(machine_index, file_id, stored_bytes),
        };
        let source = source.filter(|&(.., index)| !self.detect_corruption(index, file_id, "Upload"));
        let Some((source_rate, source_bytes, _)) = source else { return stored_bytes };
        let has_fast_link = self.scenario.options.is_studio && self.machines[machine_index].info.is_storage;
        let transfers = self.get_transfers(machine_index);
        // The jobs of a machine share its link. Only the disk limits a studio's storage device, and rereads get a share.
        let bytes_per_second = match has_fast_link {
            true => {
                source_rate.min(DISK_BYTES_PER_SECOND / (transfers.jobs.len() + transfers.verifications.len()) as u64)
            }
            false => source_rate / transfers.jobs.len() as u64,
        };
        let completed_bytes = source_bytes.min(stored_bytes + bytes_per_second * TICK_INTERVAL.as_secs());
        transfers.written_bytes += completed_bytes - stored_bytes;
        let cause = transfers.jobs[&key].cause;
        self.oracle.count_traffic(cause, completed_bytes - stored_bytes);
        match kind {
            TransferKind::Output => self.get_job(machine_index, key).staged_bytes = completed_bytes,
            _ => self.machines[machine_index]
                .disk
                .copies
                .update_copy(file_id, |copy| copy.prefix_bytes = completed_bytes),
        }
        if kind == TransferKind::Replica {
            self.report_event(machine_index, Event::CopyProgress { file_id, completed_bytes });
            self.oracle.last_replication_time = self.now;
        }
        completed_bytes
    }

    fn commit_copy(&mut self, machine_index: usize, key @ (file_id, kind): JobKey) {
        self.trace_file(machine_index, file_id, format!("completes a {kind:?}"));
        self.count_event(format!("completed.{kind:?}"));
        if kind == TransferKind::Output {
            self.machines[machine_index].disk.outputs.insert(file_id, self.oracle.get_size(file_id));
        } else {
            self.schedule_corruption(machine_index, file_id, kind == TransferKind::Replica);
            self.machines[machine_index].disk.copies.update_copy(file_id, |copy| copy.is_committed = true);
        }
        if let Some(event) = kind.build_completion_event(file_id) {
            self.report_event(machine_index, event);
            self.end_job(machine_index, key);
            return self.resume_offers(machine_index, file_id, true);
        }
        let Manifest { root: manifest_root, sealed_digest } = self.oracle.files[&file_id].manifest;
        self.get_job(machine_index, key).driver.is_waiting = true;
        let command = Command::FinishShare { file_id, manifest_root, sealed_digest, record: Vec::new() };
        self.submit_command(machine_index, command, Continuation::FinishShare(file_id));
    }
}
