//! Finds the devices that need an upgrade (invariant I15).

use reelswarm_crypto::DeviceId;
use reelswarm_log::Log;
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use serde::{Deserialize, Serialize};

use crate::catalog::NamedDevice;
use crate::transport::Transport;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutdatedDevice {
    #[serde(flatten)]
    pub device: NamedDevice,
    pub wire_version: u16,
    /// Whether it exchanges entries with upgraded devices. If not, it learns of no new share and no removal.
    pub is_compatible: bool,
}

/// Returns `None` if `device_id` has neither connected nor answered.
pub(super) fn get_wire_version(transport: &Transport, own_id: DeviceId, device_id: DeviceId) -> Option<u16> {
    if device_id == own_id { Some(WIRE_VERSION) } else { transport.get_peer_version(device_id) }
}

/// Sorted by member.
pub(super) fn list_unknown_devices(log: &Log, transport: &Transport, own_id: DeviceId) -> Vec<NamedDevice> {
    let device_ids = log.iter_current_device_ids().filter(|&id| get_wire_version(transport, own_id, id).is_none());
    let mut devices = Vec::from_iter(device_ids.map(|device_id| NamedDevice::new(log, device_id)));
    devices.sort();
    devices
}

/// Includes this device if another one has a later version. Sorted by member.
pub(crate) fn list_outdated_devices(log: &Log, transport: &Transport, own_id: DeviceId) -> Vec<OutdatedDevice> {
    let versions = log.iter_current_device_ids().filter_map(|id| Some((id, get_wire_version(transport, own_id, id)?)));
    let versions: Vec<_> = versions.collect();
    let has_later_peer = versions.iter().any(|&(_, version)| version > WIRE_VERSION);
    let outdated =
        versions.into_iter().filter(|&(id, version)| version < WIRE_VERSION || (id == own_id && has_later_peer));
    let describe_device = |(device_id, wire_version)| OutdatedDevice {
        device: NamedDevice::new(log, device_id),
        wire_version,
        is_compatible: wire_version >= STABLE_WIRE_VERSION,
    };
    let mut devices: Vec<_> = outdated.map(describe_device).collect();
    devices.sort_by(|left, right| left.device.cmp(&right.device));
    devices
}
