//! What the replica knows about the devices of the group.

use std::sync::Arc;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{InboundAccess, Log, Role};
use reelswarm_proto::connectivity::Roster;
use reelswarm_proto::replica::Replica;
use reelswarm_proto::sync::Presence;

use super::ReplicaHandle;
use crate::transport::{PeerDirectory, PeerLocation};

impl ReplicaHandle {
    pub fn is_removed(&self) -> bool {
        self.read_replica(Replica::is_removed)
    }

    /// Waits until this device is removed, then runs `task` until it is current again.
    pub(crate) async fn run_while_removed(&self, task: impl Future<Output = ()>) {
        self.wait_until(|| self.is_removed().then_some(())).await;
        tokio::select! {
            () = task => {}
            () = self.wait_until(|| (!self.is_removed()).then_some(())) => {}
        }
    }

    pub(crate) fn list_current_devices(&self) -> Vec<DeviceId> {
        self.read_log(|log| log.iter_current_device_ids().collect())
    }

    /// Whether `device_id` answered recently.
    pub fn is_reachable(&self, device_id: DeviceId) -> bool {
        self.read_replica(|replica| replica.synchronizer().get_presence(device_id)) == Presence::Reachable
    }

    /// Whether `device_id` is a current device of an admin.
    pub(crate) fn is_admin(&self, device_id: DeviceId) -> bool {
        self.read_log(|log| is_admin(log, device_id))
    }

    pub(crate) fn list_admin_devices(&self) -> Vec<DeviceId> {
        self.read_log(|log| log.iter_current_device_ids().filter(|&device_id| is_admin(log, device_id)).collect())
    }
}

fn is_admin(log: &Log, device_id: DeviceId) -> bool {
    log.get_device(device_id).is_some_and(|device| device.is_current && device.role == Role::Admin)
}

impl PeerDirectory for ReplicaHandle {
    fn is_current(&self, peer: DeviceId) -> bool {
        self.get_group_view().is_current(peer)
    }

    fn locate_peer(&self, peer: DeviceId) -> Option<PeerLocation> {
        let group = self.get_group_view();
        group.get_device_info(peer).map(|info| PeerLocation {
            addresses: info.addresses.clone(),
            remote_site: (!group.is_same_site(peer))
                .then(|| group.get_visited_site(peer).unwrap_or_else(|| info.site.clone())),
        })
    }

    fn record_link_address(&self, peer: DeviceId, ip: Option<std::net::IpAddr>) {
        self.record_location(peer, ip);
    }

    fn get_roster(&self) -> Arc<Roster> {
        self.get_group_view().get_roster()
    }

    fn get_own_access(&self) -> InboundAccess {
        self.0.device_info.lock().access
    }

    fn get_site_limit(&self) -> Option<std::num::NonZeroU64> {
        self.get_group_view().get_site_limit()
    }
}
