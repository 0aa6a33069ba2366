//! Tells the other holders of a retracted file that this device has lost its copy. They cannot find that out themselves.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileRef, MIN_COPY_COUNT};
use reelswarm_proto::replica::{Command, RetainedPin, RetainedPinTask};

use super::Retention;
use super::dialer::Dialer;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{RetentionRequest, run_commit};

/// Sets the timeout of a report if the size of the file was lost with its record.
const ASSUMED_SIZE_BYTES: u64 = 100_000_000_000;

/// Returns once another holder has replaced this device's copy, or if a forgotten pin has no holder left.
pub(super) async fn report_loss(dialer: &Dialer, task: &RetainedPinTask) -> Result<(), NodeError> {
    let file_ref = match task.pin {
        RetainedPin::Recorded(file_id) => FileRef::new(file_id),
        RetainedPin::Forgotten(_) if task.holders.is_empty() => return Ok(()),
        RetainedPin::Forgotten(file_ref) => file_ref,
    };
    for &holder in &task.holders {
        if let Ok(mut stream) = dialer.send_request(holder, RetentionRequest::ReportLoss(file_ref)).await
            && run_commit(task.size_bytes.unwrap_or(ASSUMED_SIZE_BYTES), stream.read_message::<()>()).await.is_ok()
        {
            return Ok(());
        }
    }
    Err(NodeError::other("no other holder has replaced the lost copy"))
}

/// Answers a [`RetentionRequest::ReportLoss`]. The replacement continues if `reporter_id` stops waiting.
pub(super) async fn replace_lost_copy(
    replica: &ReplicaHandle,
    file_ref: FileRef,
    reporter_id: DeviceId,
) -> Result<(), NodeError> {
    let file_id = replica.read_replica(|replica| replica.find_retained_copy(file_ref));
    let file_id =
        file_id.ok_or_else(|| NodeError::other("this device has no copy of that file in its grace period"))?;
    let size_bytes = replica.read_replica(|replica| replica.get_local_copy(file_id)).map_or(0, |copy| copy.size_bytes);
    replica.update_replica(|replica, now| replica.record_loss_report(file_id, reporter_id, now));
    let outcome = async {
        let is_replaced =
            replica.wait_until(|| replica.read_replica(|replica| replica.poll_loss_report(file_id, reporter_id))).await;
        is_replaced.then_some(()).ok_or_else(|| format!("this device cannot replace a copy of {file_id} now"))
    };
    run_commit(size_bytes, outcome).await
}

/// Ends the pin of a copy on an inaccessible drive, if two other machines confirm their pins now.
pub(super) async fn release_inaccessible_pin(retention: &Retention, file_id: FileId) -> Result<(), NodeError> {
    let excluded_ids = retention.replica.read_replica(|replica| {
        let task = replica.get_retained_pin_task(RetainedPin::Recorded(file_id));
        let holders = task.map(|task| task.holders).unwrap_or_default();
        let is_successor =
            |id| holders.contains(&id) && replica.count_machines(&[retention.replica.device_id(), id]) == 2;
        BTreeSet::from_iter(replica.log().iter_current_device_ids().filter(|&id| !is_successor(id)))
    });
    let survey = retention.copies.survey_copies(vec![file_id], &excluded_ids, MIN_COPY_COUNT.into()).await;
    if !survey.unconfirmed_ids.is_empty() {
        return Err(NodeError::other("too few machines confirm their pins"));
    }
    let holders = Vec::from_iter(survey.holders);
    retention
        .replica
        .run_command(Command::RecordRetainingHolders { file_id, holders, should_release: true })
        .await
        .map(drop)
}
