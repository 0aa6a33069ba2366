//! Finds the devices that need an upgrade (invariant I15).

use reelswarm_crypto::DeviceId;
use reelswarm_log::Log;
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use serde::{Deserialize, Serialize};

use super::FIRST_WIRE_VERSION;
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

/// Returns `None` if `device_id` has neither connected nor answered, and its entries do not reveal its version.
pub(crate) fn get_wire_version(log: &Log, transport: &Transport, own_id: DeviceId, device_id: DeviceId) -> Option<u16> {
    if device_id == own_id {
        return Some(WIRE_VERSION);
    }
    let observed_version = transport.get_peer_version(device_id);
    // Every later version publishes `Machine` together with `DeviceInfo`, so the log also identifies a sleeping device.
    if log.get_machine_id(device_id).is_some() {
        return observed_version.filter(|&version| version >= STABLE_WIRE_VERSION);
    }
    // A log that was never reconciled lacks this device's own `DeviceInfo`, and has that of its contacts alone.
    let has_first_format = [own_id, device_id].into_iter().all(|id| log.get_device_info(id).is_some());
    observed_version.or((has_first_format && !log.has_joiner_info(device_id)).then_some(FIRST_WIRE_VERSION))
}

/// Sorted by member.
pub(crate) fn list_unknown_devices(log: &Log, transport: &Transport, own_id: DeviceId) -> Vec<NamedDevice> {
    let device_ids = log.iter_current_device_ids().filter(|&id| get_wire_version(log, transport, own_id, id).is_none());
    let mut devices = Vec::from_iter(device_ids.map(|device_id| NamedDevice::new(log, device_id)));
    devices.sort();
    devices
}

/// Includes this device if another one has a later version. Sorted by member.
pub(crate) fn list_outdated_devices(log: &Log, transport: &Transport, own_id: DeviceId) -> Vec<OutdatedDevice> {
    let versions =
        log.iter_current_device_ids().filter_map(|id| Some((id, get_wire_version(log, transport, own_id, id)?)));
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
