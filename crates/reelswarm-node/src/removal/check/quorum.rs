//! Decides whether enough devices answer for a removal. A device in the minority of a partition stays `ready`.
//!
//! A quorum supplies the files that the checks have to cover. Both sides of a partition can have one, such as most devices and
//! most storage devices, so the admins' devices decide which side may remove a holder of the other.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Log, Payload};
use reelswarm_proto::sync::CATCH_UP_TIMEOUT;
use tokio::time::timeout;

use super::CheckResult;
use crate::catalog::{NamedDevice, name_devices};
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;

/// How long an isolated device that reaches a quorum may take to become ready.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the other devices of a quorum that answers now.
pub(super) async fn find_quorum(rpc: &RpcClient, removed_ids: &BTreeSet<DeviceId>) -> CheckResult {
    let senior_id = select_senior_device(rpc.replica());
    let is_quorum = |ids: &BTreeSet<_>| {
        rpc.replica().read_replica(|replica| replica.synchronizer().has_removal_quorum(ids, removed_ids, senior_id))
    };
    let (device_ids, answering_ids) = ping_group(rpc, is_quorum).await;
    if is_quorum(&answering_ids) {
        return Ok(answering_ids);
    }
    Err(format!(
        "too few devices answer ({} of {}), so this device cannot tell which files the removal would lose; connect it to \
         the group, or start most devices or most storage devices, and try again",
        answering_ids.len() + 1,
        device_ids.len()
    ))
}

/// Fails unless this device becomes ready, and loads every entry that `peer_ids` have.
pub(super) async fn catch_up(replica: &ReplicaHandle, peer_ids: BTreeSet<DeviceId>) -> Result<(), String> {
    let load_entries = async {
        timeout(READINESS_TIMEOUT, replica.wait_until_ready()).await?;
        replica.update_replica(|replica, now| replica.start_catch_up(&peer_ids, now));
        let poll_catch_up = || replica.read_replica(|replica| replica.synchronizer().is_caught_up()).then_some(());
        timeout(CATCH_UP_TIMEOUT, replica.wait_until(poll_catch_up)).await
    };
    load_entries.await.map_err(|_| {
        "too few devices answer with their index, so this device cannot tell which files the removal would lose; try again"
            .to_owned()
    })
}

/// Pings the current devices until those that have answered pass `is_enough`. Returns the former and the latter.
async fn ping_group(
    rpc: &RpcClient,
    is_enough: impl Fn(&BTreeSet<DeviceId>) -> bool,
) -> (BTreeSet<DeviceId>, BTreeSet<DeviceId>) {
    let device_ids = BTreeSet::from_iter(rpc.replica().list_current_devices());
    // The survey asks about each pending device, and `is_enough` takes a pass over the group.
    let last_result = Cell::new((0, false));
    let is_needed = move |_, answering_ids: &BTreeSet<_>| {
        if last_result.get().0 != answering_ids.len() {
            last_result.set((answering_ids.len(), is_enough(answering_ids)));
        }
        !last_result.get().1
    };
    (device_ids.clone(), rpc.ping_devices(device_ids, is_needed).await)
}

/// Fails unless a majority of the admins' devices answers. A silent target may be running beyond a partition, where
/// another admin relies on it to remove this removal's witnesses. Only one side has a majority. The targets
/// count among the admins, so that both sides count in the same set.
///
/// The only other admin can remove a dead founder: if just the targets are missing, it suffices that the silent devices
/// are no quorum, without which the targets remove nobody.
pub(super) async fn check_admin_majority(rpc: &RpcClient, removed_ids: &BTreeSet<DeviceId>) -> CheckResult {
    let (admin_ids, own_id) = (BTreeSet::from_iter(rpc.replica().list_admin_devices()), rpc.replica().device_id());
    let senior_id = select_senior_device(rpc.replica());
    let is_majority = |answering_ids: &BTreeSet<DeviceId>| {
        let has_senior = senior_id == own_id || answering_ids.contains(&senior_id);
        2 * (answering_ids.len() + 1) + usize::from(has_senior) > admin_ids.len()
    };
    let answering_ids = rpc.ping_devices(admin_ids.clone(), |_, answering_ids| !is_majority(answering_ids)).await;
    let silent_ids = admin_ids.difference(&answering_ids).filter(|&&id| id != own_id && !removed_ids.contains(&id));
    let silent_ids = Vec::from_iter(silent_ids.copied());
    if is_majority(&answering_ids) || (silent_ids.is_empty() && !is_quorum_silent(rpc, senior_id).await) {
        return Ok(answering_ids);
    }
    let devices = rpc.replica().read_log(|log| Vec::from_iter(silent_ids.iter().map(|&id| NamedDevice::new(log, id))));
    let alternative = match devices.is_empty() {
        true => "most devices and most storage devices".to_owned(),
        false => format!("more of these devices of admins: {}", name_devices(devices.iter())),
    };
    Err(format!(
        "a device to be removed does not answer, and an admin beyond a network partition may be removing the other \
         holders of its files; start that device, or {alternative}"
    ))
}

/// Whether the devices that do not answer could be a quorum beyond a partition.
async fn is_quorum_silent(rpc: &RpcClient, senior_id: DeviceId) -> bool {
    let has_silent_quorum = |answering_ids: &BTreeSet<_>| {
        let is_silent = |id: &DeviceId| *id != rpc.replica().device_id() && !answering_ids.contains(id);
        let silent_ids = rpc.replica().list_current_devices().into_iter().filter(is_silent).collect();
        rpc.replica().read_replica(|replica| replica.synchronizer().is_removal_quorum(&silent_ids, senior_id))
    };
    has_silent_quorum(&ping_group(rpc, |answering_ids| !has_silent_quorum(answering_ids)).await.1)
}

/// Returns the admin's device that decides ties. It is the founder's while that is current.
fn select_senior_device(replica: &ReplicaHandle) -> DeviceId {
    let admin_ids = replica.list_admin_devices();
    let senior_id = replica.read_log(|log| admin_ids.into_iter().min_by_key(|&id| (!is_founding_device(log, id), id)));
    senior_id.unwrap_or(replica.device_id())
}

/// Only that device has invited itself.
fn is_founding_device(log: &Log, device_id: DeviceId) -> bool {
    let mut payloads = log.list_admission_chain(device_id).into_iter().filter_map(|entry| entry.decode_payload());
    payloads.any(|payload| {
        matches!(payload, Payload::Admit(admit) if [admit.request.device_id, admit.request.inviter] == [device_id; 2])
    })
}
