//! Asks devices for the IDs of the retracted files that they pin, which the log has dropped. Release 62e5c46 answers too.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;
use reelswarm_proto::replica::Replica;
use tokio::time::timeout;

use super::search::{ANSWER_TIMEOUT, ask_holder};
use crate::rpc::RpcClient;

/// Returns the files that `holder` has listed, and whether its answer is complete.
pub(crate) async fn list_recoverable_pins(rpc: &RpcClient, holder: DeviceId) -> (Vec<FileId>, bool) {
    let mut findings = Vec::new();
    let result = timeout(ANSWER_TIMEOUT, ask_holder(rpc, holder, None, &mut findings)).await;
    (findings.into_iter().map(|finding| finding.file.file_id).collect(), matches!(result, Ok(Ok(()))))
}

/// Removes from `unresolved_refs` the files that a current device outside `excluded_ids` has, and returns their IDs.
pub(crate) async fn resolve_references(
    rpc: &RpcClient,
    unresolved_refs: &mut BTreeSet<FileRef>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> Vec<FileId> {
    let mut device_ids = rpc.replica().list_current_devices();
    device_ids.retain(|device_id| !excluded_ids.contains(device_id));
    let list_files = |holder| async move {
        if holder != rpc.replica().device_id() {
            return list_recoverable_pins(rpc, holder).await.0;
        }
        rpc.replica().read_replica(Replica::list_local_copies).into_iter().map(|copy| copy.file_id).collect()
    };
    let (mut survey, mut file_ids) = (rpc.start_survey(device_ids), Vec::new());
    while !unresolved_refs.is_empty()
        && let Some((_, held_ids)) = survey.receive_answer(|holder| Some(list_files(holder))).await
    {
        file_ids.extend(held_ids.into_iter().filter(|&id| unresolved_refs.remove(&FileRef::new(id))));
    }
    file_ids
}
