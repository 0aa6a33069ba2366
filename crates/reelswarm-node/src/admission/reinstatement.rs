//! A removed device asks from time to time whether its removal has been undone.
//!
//! Its synchronizer keeps dialing the devices that it knows as current. That is not enough if most of them were suspended
//! together with it, so it also asks devices that it knows as removed.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::Role;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::guests::accept_reinstatement;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::{QueryReinstatement, RpcClient};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run_reinstatement_polls(rpc: RpcClient) {
    loop {
        rpc.replica().run_while_removed(poll_devices(&rpc)).await;
    }
}

async fn poll_devices(rpc: &RpcClient) {
    // The timeouts of the transport bound the number of requests.
    let mut requests = JoinSet::new();
    loop {
        for peer in select_devices(rpc.replica()) {
            requests.spawn(request_reinstatement(rpc.clone(), peer));
        }
        sleep(POLL_INTERVAL).await;
        while requests.try_join_next().is_some() {}
    }
}

/// Draws an admin's device, a storage device and two of any kind. The first two kinds are few and every suspended device
/// asks them, so the news takes a few rounds in a group of any size.
fn select_devices(replica: &ReplicaHandle) -> BTreeSet<DeviceId> {
    let rng = &mut rand::rng();
    replica.read_log(|log| {
        let device_ids =
            log.iter_member_names().map(|(device_id, _)| device_id).filter(|id| *id != replica.device_id());
        let devices: Vec<_> = device_ids.filter_map(|id| Some((id, log.get_last_device_info(id)?))).collect();
        let is_admin = |id| log.get_device(id).is_some_and(|device| device.is_current && device.role == Role::Admin);
        let mut selection = devices.iter().sample(rng, 2);
        selection.extend(devices.iter().filter(|(id, _)| is_admin(*id)).choose(rng));
        selection.extend(devices.iter().filter(|(_, info)| info.is_storage).choose(rng));
        selection.into_iter().map(|(device_id, _)| *device_id).collect()
    })
}

async fn request_reinstatement(rpc: RpcClient, peer: DeviceId) -> Result<(), NodeError> {
    let proof = rpc.send_request(peer, QueryReinstatement).await.map_err(NodeError::other)?;
    accept_reinstatement(rpc.replica(), rpc.replica().device_id(), proof).await
}
