//! The versions, the health and the storage of the other devices, as the findings of `status` and `doctor`.

use bytesize::ByteSize;

use crate::api::Services;
use crate::api::fleet_messages::{DeviceList, FleetReport, GetFleet, ListDevices};
use crate::api::messages::{Check, Severity};
use crate::catalog::name_devices;
use crate::error::NodeError;
use crate::fleet::{
    Backlog, Capacity, DeviceCapacity, DeviceState, FailingDevices, FleetStatus, LargestDevice, StoreState,
};
use crate::removal::RemovedDevice;

pub async fn get_fleet(services: &Services, _: GetFleet) -> Result<FleetReport, NodeError> {
    let status = services.fleet.wait_for_status().await;
    Ok(FleetReport { checks: list_fleet_checks(&status), status: FleetStatus::clone(&status) })
}

pub async fn list_devices(services: &Services, request: ListDevices) -> Result<DeviceList, NodeError> {
    let mut devices = services.fleet.list_devices(request.site.as_deref()).await?;
    devices.retain(|device| !request.is_unhealthy || device.state != DeviceState::Healthy);
    Ok(DeviceList { devices })
}

/// Returns the warnings about unhealthy and unreachable devices. They are no part of `status`, which the page shows as a
/// banner, because some laptop is always asleep.
pub fn check_failing_devices(FailingDevices { unhealthy, unreachable }: &FailingDevices) -> Vec<Check> {
    let findings = [("devices that report a problem", unhealthy), ("devices that do not answer", unreachable)];
    let checks = findings.into_iter().filter(|(_, devices)| !devices.is_empty()).map(|(finding, devices)| {
        let (count, names) = (devices.len(), name_devices(devices.iter()));
        Check::new(
            "devices",
            Severity::Warning,
            format!("{finding} ({count}): {names}; see `reelswarm devices --unhealthy`"),
        )
    });
    checks.collect()
}

/// Returns the problems of the current devices. Only an admin is told of those that are no errors.
pub fn list_fleet_warnings(services: &Services, is_admin: bool) -> impl Iterator<Item = String> {
    let checks = check_current_devices(&services.fleet.poll_status()).into_iter();
    let is_shown = move |severity| severity == Severity::Error || (severity == Severity::Warning && is_admin);
    checks.filter(move |check| is_shown(check.severity)).map(|check| check.message)
}

pub fn list_fleet_checks(status: &FleetStatus) -> Vec<Check> {
    check_current_devices(status).into_iter().chain(check_removed_devices(&status.removed_devices)).collect()
}

fn format_size(size_bytes: u64) -> String {
    ByteSize(size_bytes).display().si().to_string()
}

fn check_current_devices(status: &FleetStatus) -> Vec<Check> {
    let mut checks = Vec::new();
    if !status.outdated_devices.is_empty() {
        let names = name_devices(status.outdated_devices.iter().map(|outdated| &outdated.device));
        let message = format!("other devices run a later version of reelswarm; upgrade {names}");
        checks.push(Check::new("upgrade", Severity::Warning, message));
    }
    if !status.unknown_version_devices.is_empty() {
        let names = name_devices(status.unknown_version_devices.iter());
        let message = format!("devices that do not answer have an unknown version, and may need an upgrade: {names}");
        checks.push(Check::new("versions", Severity::Ok, message));
    }
    if let Some(capacity) = &status.capacity {
        checks.push(Check::new("capacity", Severity::Ok, describe_capacity(capacity)));
        checks.extend(capacity.devices.iter().filter_map(check_store));
        checks.extend(capacity.largest_device.as_ref().and_then(check_largest_device));
        checks.extend(check_backlog(capacity.backlog));
    }
    checks
}

fn describe_capacity(capacity: &Capacity) -> String {
    let [storage, workstations] = [capacity.storage, capacity.workstations].map(|usage| {
        format!("{} pinned and {} available", format_size(usage.pinned_bytes), format_size(usage.available_bytes))
    });
    let summary = format!("storage devices have {storage}; other devices have {workstations}");
    match capacity.unreported_device_count {
        0 => summary,
        device_count => format!("{summary}; devices without a report: {device_count}"),
    }
}

fn check_store(DeviceCapacity { device, state, usage, problem }: &DeviceCapacity) -> Option<Check> {
    let (severity, finding) = match state {
        StoreState::Ok => return None,
        StoreState::NearlyFull => (
            Severity::Warning,
            format!(
                "is nearly full, with {} pinned and {} available, and further copies go to editors' machines; add space, \
                 raise its `quota` or add a storage device",
                format_size(usage.pinned_bytes),
                format_size(usage.available_bytes)
            ),
        ),
        StoreState::Draining => (Severity::Ok, "is draining, and takes no copies".to_owned()),
        StoreState::Unusable => (
            Severity::Error,
            format!("cannot store copies: {:?}; run `reelswarm doctor` on it", problem.as_deref().unwrap_or_default()),
        ),
        StoreState::Pending => (Severity::Ok, "has not answered yet; `reelswarm doctor` waits for it".to_owned()),
        StoreState::Unreachable => (
            Severity::Warning,
            "does not answer; start it, or remove it so that its copies are replaced now".to_owned(),
        ),
        StoreState::Unreported => (Severity::Ok, "reports its capacity only after an upgrade".to_owned()),
    };
    Some(Check::new("storage", severity, format!("device {device} at site {:?} {finding}", device.site)))
}

fn check_largest_device(largest: &LargestDevice) -> Option<Check> {
    let LargestDevice { device, replaced_bytes, available_bytes, is_loss_absorbable } = largest;
    Some(if (*is_loss_absorbable)? {
        Check::new("reserve", Severity::Ok, format!("the group could absorb the loss of its largest device, {device}"))
    } else {
        let message = format!(
            "the group could not absorb the loss of its largest device, {device}: {} would need a new copy, and the \
             other devices have room for {} in total, and each file needs room on one further machine; add a \
             storage device",
            format_size(*replaced_bytes),
            format_size(*available_bytes)
        );
        Check::new("reserve", Severity::Warning, message)
    })
}

fn check_backlog(backlog: Backlog) -> Option<Check> {
    let Backlog { repair_file_count, move_file_count, move_bytes } = backlog;
    let message = format!(
        "files that await a repair: {repair_file_count}; copies that await a move: {move_file_count} ({})",
        format_size(move_bytes)
    );
    (backlog != Backlog::default()).then(|| Check::new("backlog", Severity::Ok, message))
}

/// These are no warnings of `status`, because one that concerns a destroyed machine would never end.
fn check_removed_devices(devices: &[RemovedDevice]) -> Vec<Check> {
    let (safe, needed): (Vec<_>, Vec<_>) = devices.iter().partition(|removed| removed.is_safe_to_erase);
    let (needed, silent): (Vec<_>, Vec<_>) = needed.into_iter().partition(|removed| removed.dependent_file_count > 0);
    let mut checks = Vec::new();
    if !silent.is_empty() {
        let message = format!(
            "no report from {}: before you erase such a machine, run an up-to-date daemon on it, because it may have \
             copies that the index does not list",
            name_devices(silent.iter().map(|removed| &removed.device))
        );
        checks.push(Check::new("removed", Severity::Ok, message));
    }
    if !needed.is_empty() {
        let message = format!(
            "do not erase {} yet, and keep the daemon running: two other machines have not confirmed each file \
             that may be there; see `reelswarm at-risk`",
            name_devices(needed.iter().map(|removed| &removed.device))
        );
        checks.push(Check::new("removed", Severity::Warning, message));
    }
    if !safe.is_empty() {
        let message = format!("safe to erase: {}", name_devices(safe.iter().map(|removed| &removed.device)));
        checks.push(Check::new("removed", Severity::Ok, message));
    }
    checks
}
