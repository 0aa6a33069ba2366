//! Asks devices for the IDs of the retracted files that they pin, which the log has dropped. Release 62e5c46 answers too.

use std::collections::BTreeSet;

use futures_util::future::BoxFuture;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;
use tokio::time::timeout;

use super::search::{ANSWER_TIMEOUT, ask_holder};
use crate::control::Control;
use crate::rpc::{Survey, run_survey};
use crate::transport::Transport;

/// Returns the files that `holder` has listed, and whether its answer is complete.
pub(crate) async fn list_recoverable_pins(
    control: &Control,
    transport: &Transport,
    holder: DeviceId,
) -> (Vec<FileId>, bool) {
    let mut findings = Vec::new();
    let result = timeout(ANSWER_TIMEOUT, ask_holder(control, transport, holder, None, &mut findings)).await;
    (findings.into_iter().map(|finding| finding.file.file_id).collect(), matches!(result, Ok(Ok(()))))
}

struct ReferenceSurvey<'a> {
    control: &'a Control,
    transport: &'a Transport,
    unresolved_refs: &'a mut BTreeSet<FileRef>,
    file_ids: Vec<FileId>,
}

impl Survey for ReferenceSurvey<'_> {
    type Answer = Vec<FileId>;

    fn is_complete(&self) -> bool {
        self.unresolved_refs.is_empty()
    }

    fn create_request(&self, holder: DeviceId) -> Option<BoxFuture<'static, Self::Answer>> {
        let (control, transport) = (self.control.clone(), self.transport.clone());
        Some(Box::pin(async move {
            if holder == control.device_id() {
                return control.read_replica(|replica| {
                    replica.list_local_copies().into_iter().map(|copy| copy.file_id).collect()
                });
            }
            list_recoverable_pins(&control, &transport, holder).await.0
        }))
    }

    fn record_answer(&mut self, file_ids: Self::Answer) {
        self.file_ids.extend(file_ids.into_iter().filter(|&id| self.unresolved_refs.remove(&FileRef::new(id))));
    }
}

/// Removes from `unresolved_refs` the files that a current device outside `excluded_ids` has, and returns their IDs.
pub(crate) async fn resolve_references(
    control: &Control,
    transport: &Transport,
    unresolved_refs: &mut BTreeSet<FileRef>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> Vec<FileId> {
    let mut device_ids = control.list_current_devices();
    device_ids.retain(|device_id| !excluded_ids.contains(device_id));
    let mut survey = ReferenceSurvey { control, transport, unresolved_refs, file_ids: Vec::new() };
    run_survey(control, &mut survey, device_ids).await;
    survey.file_ids
}
