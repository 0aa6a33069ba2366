//! The approval of a member's further machines, and machines that come from one disk image.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Device, Log};

use crate::api::Services;
use crate::api::enrollment_messages::{ApproveMachines, ListWaitingMachines, MachineList};
use crate::api::messages::{Change, Check, Severity};
use crate::error::NodeError;
use crate::text::abbreviate_id;

const MAX_NAMED_DEVICE_COUNT: usize = 8;

pub async fn list_machines(services: &Services, request: ListWaitingMachines) -> Result<MachineList, NodeError> {
    Ok(MachineList { machines: services.admission.list_waiting_machines(!request.is_preview) })
}

pub async fn approve_machines(services: &Services, request: ApproveMachines) -> Result<Change<MachineList>, NodeError> {
    let machines = services.admission.approve_machines(&request.machines).await?;
    Ok(services.report_change(MachineList { machines }).await)
}

pub fn describe_waiting_machines(services: &Services) -> Option<String> {
    let count = services.admission.list_waiting_machines(false).len();
    (count > 0)
        .then(|| format!("machines that ask to join as yours: {count}; check them with `reelswarm enrollment approve`"))
}

/// An admin's device reports all equal machine IDs, and any other device only its own.
pub fn check_machine_ids(services: &Services, is_admin: bool) -> Option<Check> {
    let mut devices = services.replica.read_log(list_cloned_machines);
    devices.retain(|device_id| is_admin || *device_id == services.replica.device_id());
    let examples = Vec::from_iter(devices.iter().take(MAX_NAMED_DEVICE_COUNT).map(abbreviate_id)).join(", ");
    let message = format!(
        "devices with the machine ID and host name of a machine at another address ({}), as from one disk image: \
         {examples}. Their copies count as one; give each its own host name, or `machine` in config.toml",
        devices.len()
    );
    (!devices.is_empty()).then(|| Check::new("machines", Severity::Warning, message))
}

/// Returns nothing if all devices have one machine ID, because placement then ignores it.
fn list_cloned_machines(log: &Log) -> Vec<DeviceId> {
    let list_ips = |device: &Device| {
        let addresses = device.info.into_iter().flat_map(|info| &info.addresses);
        let ips = addresses.filter_map(|address| Some(address.parse::<SocketAddr>().ok()?.ip()));
        BTreeSet::from_iter(ips.filter(|ip| !ip.is_loopback()))
    };
    let describe = |device: Device| Some((log.get_machine_id(device.device_id)?, device.device_id, list_ips(&device)));
    let mut devices = Vec::from_iter(log.iter_current_devices().filter_map(describe));
    devices.sort();
    if devices.first().map(|device| device.0) == devices.last().map(|device| device.0) {
        return Vec::new();
    }
    devices.retain(|(_, _, ips)| !ips.is_empty());
    let machines = devices.chunk_by(|left, right| left.0 == right.0);
    let clones = machines.filter(|devices| devices.iter().any(|(_, _, ips)| ips.is_disjoint(&devices[0].2)));
    clones.flatten().map(|(_, device_id, _)| *device_id).collect()
}
