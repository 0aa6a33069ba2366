//! Repairs and hands over the pins of retracted files: a holder uploads its copy, with the entries and the remaining time.
//!
//! Invariant: a pin ends only after two other machines have read their copies and recorded their pins. A device that is
//! releasing its pin does not confirm it, so two that do so together cannot count each other.

use std::time::Duration;

use rand::seq::SliceRandom;
use reelswarm_crypto::{DeviceId, FileId, PieceLayout};
use reelswarm_log::{MAX_COPY_COUNT, MIN_COPY_COUNT};
use reelswarm_proto::replica::{
    Command, RecoverableFile, RetainedFile, RetainedPin, RetainedPinAction, RetainedPinTask, SpacePurpose,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::dialer::Dialer;
use super::loss_reports::{release_inaccessible_pin, report_loss};
use super::{HeldFile, Retention, is_retracted_file};
use crate::blocking::run_blocking;
use crate::copies::CopyRequirement;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{RetentionRequest, run_commit, run_step};
use crate::transfer::receive_sealed_pieces;
use crate::transport::UploadStream;

const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// The devices that one attempt dials besides the known holders. The next attempt draws others.
const MAX_CANDIDATE_COUNT: usize = 16;

/// Runs the tasks that the replica's queue admits, each on connections of its own.
pub(crate) async fn run_retained_pin_replication(retention: Retention) {
    let (dialer, mut tasks) = (Dialer::new(retention.rpc.clone()), JoinSet::new());
    let (mut changes, mut review_interval) = (retention.replica.subscribe_changes(), interval(REVIEW_INTERVAL));
    review_interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = review_interval.tick() => retention.replica.update_replica(|replica, now| replica.review_retained_pins(now)),
            Some(_) = tasks.join_next() => {}
            Ok(()) = changes.changed() => {}
        }
        for task in
            std::iter::from_fn(|| retention.replica.update_replica(|replica, _| replica.start_retained_pin_task()))
        {
            let (retention, dialer) = (retention.clone(), dialer.clone());
            tasks.spawn(async move {
                let result = run_task(&retention, &dialer, &task).await;
                if let Err(error) = &result {
                    tracing::debug!(?task, %error, "cannot place a copy of a retracted file");
                }
                retention
                    .replica
                    .update_replica(|replica, now| replica.finish_retained_pin_task(&task, result.is_ok(), now));
            });
        }
    }
}

async fn run_task(retention: &Retention, dialer: &Dialer, task: &RetainedPinTask) -> Result<(), NodeError> {
    let RetainedPin::Recorded(file_id) = task.pin else { return report_loss(dialer, task).await };
    match task.action {
        RetainedPinAction::RecordHolders => {
            let holders = task.holders.clone();
            retention
                .replica
                .run_command(Command::RecordRetainingHolders { file_id, holders, should_release: false })
                .await
                .map(drop)
        }
        RetainedPinAction::Repair | RetainedPinAction::Handover => {
            replicate_pin(retention, dialer, file_id, task).await
        }
        RetainedPinAction::ReportLoss => report_loss(dialer, task).await,
        RetainedPinAction::ReleaseInaccessible => {
            report_loss(dialer, task).await?;
            release_inaccessible_pin(retention, file_id).await
        }
    }
}

async fn replicate_pin(
    retention: &Retention,
    dialer: &Dialer,
    file_id: FileId,
    task: &RetainedPinTask,
) -> Result<(), NodeError> {
    let (own_id, is_handover) = (retention.replica.device_id(), task.action == RetainedPinAction::Handover);
    let mut holders = Vec::from_iter((!is_handover).then_some(own_id));
    let mut candidates = list_candidates(&retention.replica, &task.holders).into_iter();
    while holders.len() < usize::from(MIN_COPY_COUNT) {
        if is_handover && !retention.replica.read_replica(|replica| replica.is_releasing_retained_pin(file_id)) {
            return Err(NodeError::other("the pin no longer has to end"));
        }
        let candidate = candidates.next().ok_or_else(|| NodeError::other("too few machines accept the copy"))?;
        let next_holders = [&holders[..], &[candidate]].concat();
        // A drained machine may be retired, so a daemon on it is no successor.
        let device_ids = if is_handover { [&next_holders[..], &[own_id]].concat() } else { next_holders.clone() };
        if retention.replica.read_replica(|replica| replica.count_machines(&device_ids)) == device_ids.len() {
            // Until a second successor exists, the first one has to repair the file if this device dies.
            let listed_holders = if holders.is_empty() { vec![own_id, candidate] } else { next_holders.clone() };
            match upload_copy(retention, dialer, candidate, file_id, &listed_holders, true).await {
                Ok(()) => holders = next_holders,
                Err(error) => tracing::debug!(%file_id, %candidate, %error, "a device takes no retracted file"),
            }
        }
    }
    if is_handover {
        // The second upload may have taken hours, and the first holder does not know of it yet.
        upload_copy(retention, dialer, holders[0], file_id, &holders, false).await?;
    }
    holders.retain(|&holder| holder != own_id);
    retention
        .replica
        .run_command(Command::RecordRetainingHolders { file_id, holders, should_release: is_handover })
        .await
        .map(drop)
}

/// Returns `holders`, then storage devices, then the devices that are most likely to answer.
fn list_candidates(replica: &ReplicaHandle, holders: &[DeviceId]) -> Vec<DeviceId> {
    replica.read_replica(|replica| {
        let (log, own_id) = (replica.log(), replica.device_id());
        let mut device_ids = Vec::from_iter(log.iter_current_device_ids().filter(|&device_id| device_id != own_id));
        device_ids.shuffle(&mut rand::rng());
        device_ids.sort_by_cached_key(|&id| {
            let is_storage = log.get_device_info(id).is_some_and(|info| info.is_storage);
            let is_sibling = log.get_member_id(id) == log.get_member_id(own_id);
            (!holders.contains(&id), !is_storage, replica.synchronizer().get_presence(id), is_sibling)
        });
        let is_storage = |id: &&DeviceId| log.get_device_info(**id).is_some_and(|info| info.is_storage);
        device_ids.truncate(holders.len() + device_ids.iter().filter(is_storage).count() + MAX_CANDIDATE_COUNT);
        device_ids
    })
}

/// Returns once `receiver` has a durable pin of `file_id`.
async fn upload_copy(
    retention: &Retention,
    dialer: &Dialer,
    receiver: DeviceId,
    file_id: FileId,
    holders: &[DeviceId],
    should_reread: bool,
) -> Result<(), NodeError> {
    let copy =
        retention.replica.read_replica(|replica| replica.get_local_copy(file_id).filter(|copy| copy.is_complete));
    let (file, copy) = (HeldFile::load(&retention.replica, file_id).zip(copy))
        .ok_or_else(|| NodeError::other(format!("this device has no complete copy of {file_id}")))?;
    let request = RetentionRequest::Pin { holders: holders.to_vec(), should_reread };
    let mut stream = dialer.send_request(receiver, request).await?;
    file.write_to(&mut stream).await?;
    let first_index = run_step(stream.read_message()).await?;
    retention.piece_sender.send_pieces(&mut stream, file_id, first_index).await?;
    run_commit(copy.size_bytes, stream.read_message()).await
}

/// Answers a [`RetentionRequest::Pin`].
pub(super) async fn receive_copy(
    retention: &Retention,
    mut stream: UploadStream,
    holders: Vec<DeviceId>,
    should_reread: bool,
) -> Result<(), NodeError> {
    let refuse_request = || NodeError::other("this device takes no pin of that file");
    let HeldFile { remaining_grace_period, entries } =
        HeldFile::read_from(&mut stream).await?.ok_or_else(refuse_request)?;
    let (group_id, start_time) = (retention.replica.group_id(), Instant::now());
    let entries = run_blocking(move || entries.verify(group_id).map_err(NodeError::other)).await?;
    let RecoverableFile { file_id, size_bytes, manifest_root, .. } =
        RecoverableFile::from_entries(&entries, remaining_grace_period).ok_or_else(refuse_request)?;
    let check_request = || {
        retention.replica.read_replica(|replica| {
            let is_accepted = replica.accepts_pins()
                && !replica.is_releasing_retained_pin(file_id)
                && holders.len() <= MAX_COPY_COUNT.into()
                && is_retracted_file(replica.log(), file_id, &entries)
                && replica.log().is_validly_retracted(file_id)
                && replica.get_local_copy(file_id).is_none_or(|copy| copy.size_bytes == size_bytes);
            is_accepted.then_some(()).ok_or_else(refuse_request)
        })
    };
    check_request()?;

    let (store, layout) = (retention.copies.store().clone(), PieceLayout::new(size_bytes).map_err(NodeError::other)?);
    let _lease = retention.copies.reserve_space(file_id, size_bytes, SpacePurpose::Store).await?;
    let copy = run_blocking(move || store.create_copy(file_id, layout)).await?;
    let first_index = (0..layout.piece_count()).take_while(|&index| copy.has_piece(index)).count() as u32;
    run_step(stream.write_message(first_index)).await?;
    receive_sealed_pieces(&mut stream, file_id, copy.clone(), first_index).await?;
    if !copy.is_committed() {
        run_blocking(move || copy.commit(manifest_root)).await?;
    }
    let is_intact = if should_reread || first_index < layout.piece_count() {
        retention.copies.reread_copy(file_id).await
    } else {
        retention.copies.check_held_copies(vec![file_id], CopyRequirement::SeededOrPinned).await == [true]
    };
    if !is_intact {
        return Err(NodeError::other(format!("the stored copy of {file_id} is damaged")));
    }
    check_request()?;
    // Otherwise each upload would extend the grace period by its duration.
    let remaining_grace_period = remaining_grace_period.saturating_sub(start_time.elapsed());
    let file = RetainedFile { file_id, entries, remaining_grace_period, holders };
    retention.replica.run_command(Command::PinRetainedFile(file)).await?;
    run_step(stream.write_message(())).await
}
