//! Tells the other holders of a retracted file that this device has lost its copy. They cannot find that out themselves.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileRef, MIN_COPY_COUNT};
use reelswarm_proto::replica::Command;

use super::{Request, send_request};
use crate::control::Control;
use crate::error::NodeError;
use crate::rpc::run_commit;
use crate::transport::Transport;

/// Sets the timeout of a report if the size of the file was lost with its record.
const ASSUMED_SIZE_BYTES: u64 = 100_000_000_000;

/// Serves one pass over the lost copies.
pub(crate) struct LossReporter<'a> {
    control: &'a Control,
    transport: &'a Transport,
    /// A holder that sleeps would otherwise cost one timeout for each file.
    silent_ids: BTreeSet<DeviceId>,
}

impl<'a> LossReporter<'a> {
    pub fn new(control: &'a Control, transport: &'a Transport) -> Self {
        Self { control, transport, silent_ids: BTreeSet::new() }
    }

    /// Returns once another holder has replaced this device's copy.
    pub async fn report_lost_copy(&mut self, file_id: FileId) -> Result<(), NodeError> {
        let size_bytes =
            self.control.read_replica(|replica| replica.get_local_copy(file_id).map_or(0, |copy| copy.size_bytes));
        self.send_report(FileRef::new(file_id), &self.list_holders(file_id), size_bytes).await
    }

    /// The same for a copy that has no record.
    pub async fn report_forgotten_pin(&mut self, file_ref: FileRef, holders: &[DeviceId]) -> Result<(), NodeError> {
        if !holders.is_empty() {
            self.send_report(file_ref, holders, ASSUMED_SIZE_BYTES).await?;
        }
        self.control.remove_forgotten_pin(file_ref);
        Ok(())
    }

    /// Ends the pin of a copy on an inaccessible drive, if two other machines confirm their pins now.
    pub async fn release_inaccessible_pin(&mut self, file_id: FileId) -> Result<(), NodeError> {
        self.report_lost_copy(file_id).await?;
        let (control, holders) = (self.control, self.list_holders(file_id));
        let excluded_ids = control.read_replica(|replica| {
            let is_successor = |id| holders.contains(&id) && replica.count_machines(&[control.device_id(), id]) == 2;
            BTreeSet::from_iter(replica.log().iter_current_device_ids().filter(|&id| !is_successor(id)))
        });
        let survey = control.survey_copies(vec![file_id], &excluded_ids, MIN_COPY_COUNT.into()).await;
        if !survey.unconfirmed_ids.is_empty() {
            return Err(NodeError::other("too few machines confirm their pins"));
        }
        let holders = Vec::from_iter(survey.holders);
        control.run_command(Command::RecordRetainingHolders { file_id, holders, should_release: true }).await.map(drop)
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        self.control.read_replica(|replica| {
            replica.get_retained_pin_task(file_id, None).map(|task| task.holders).unwrap_or_default()
        })
    }

    async fn send_report(&mut self, file_ref: FileRef, holders: &[DeviceId], size_bytes: u64) -> Result<(), NodeError> {
        for &holder in holders {
            if self.silent_ids.contains(&holder) {
                continue;
            }
            let Ok(mut stream) = send_request(self.transport, holder, Request::ReportLoss(file_ref)).await else {
                self.silent_ids.insert(holder);
                continue;
            };
            if run_commit(size_bytes, stream.read_message::<()>()).await.is_ok() {
                return Ok(());
            }
        }
        Err(NodeError::other("no other holder has replaced the lost copy"))
    }
}
