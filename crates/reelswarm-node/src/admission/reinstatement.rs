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
use crate::control::Control;
use crate::error::NodeError;
use crate::rpc::GuestMessage;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

impl Control {
    /// Waits until this device is removed, then runs `task` until it is current again.
    pub(crate) async fn run_while_removed(&self, task: impl Future<Output = ()>) {
        self.wait_until(|| self.is_removed().then_some(())).await;
        tokio::select! {
            () = task => {}
            () = self.wait_until(|| (!self.is_removed()).then_some(())) => {}
        }
    }
}

pub(crate) async fn run_reinstatement_polls(control: Control) {
    loop {
        control.run_while_removed(poll_devices(&control)).await;
    }
}

async fn poll_devices(control: &Control) {
    // The timeouts of the transport bound the number of requests.
    let mut requests = JoinSet::new();
    loop {
        for peer in select_devices(control) {
            requests.spawn(request_reinstatement(control.clone(), peer));
        }
        sleep(POLL_INTERVAL).await;
        while requests.try_join_next().is_some() {}
    }
}

/// Draws an admin's device, a storage device and two of any kind. The first two kinds are few and every suspended device
/// asks them, so the news takes a few rounds in a group of any size.
fn select_devices(control: &Control) -> BTreeSet<DeviceId> {
    let rng = &mut rand::rng();
    control.read_log(|log| {
        let device_ids =
            log.iter_member_names().map(|(device_id, _)| device_id).filter(|id| *id != control.device_id());
        let devices: Vec<_> = device_ids.filter_map(|id| Some((id, log.get_last_device_info(id)?))).collect();
        let is_admin = |id| log.get_device(id).is_some_and(|device| device.is_current && device.role == Role::Admin);
        let mut selection = devices.iter().sample(rng, 2);
        selection.extend(devices.iter().filter(|(id, _)| is_admin(*id)).choose(rng));
        selection.extend(devices.iter().filter(|(_, info)| info.is_storage).choose(rng));
        selection.into_iter().map(|(device_id, _)| *device_id).collect()
    })
}

async fn request_reinstatement(control: Control, peer: DeviceId) -> Result<(), NodeError> {
    let proof = control.send_guest_message(peer, GuestMessage::QueryReinstatement).await?;
    accept_reinstatement(&control, control.device_id(), proof).await
}
