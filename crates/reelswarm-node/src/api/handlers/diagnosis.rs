//! The checks of `doctor` that need the daemon.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use bytesize::ByteSize;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryFutureExt, stream};
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use reelswarm_proto::durability::MIN_SAVING_MEMBER_COUNT;

use super::connectivity::check_connectivity;
use super::enrollment::{check_machine_ids, describe_waiting_machines};
use super::fleet::{check_failing_devices, list_fleet_checks};
use crate::api::Services;
use crate::api::messages::{Check, Diagnosis, GetConfigChanges, GetDiagnosis, Severity};
use crate::api::status::{NodeStatus, build_status};
use crate::blocking::run_blocking;
use crate::catalog::NamedDevice;
use crate::config::{Config, PendingChanges};
use crate::copies::Copies;
use crate::data_directory::{DataDirectory, describe_damaged_records};
use crate::error::NodeError;
use crate::fleet::{check_store, is_data_volume_full};
use crate::removal::list_unconfirmed_effects;
use crate::replica::{NodeState, ReplicaHandle};
use crate::rpc::{PathFault, RpcClient};
use crate::sharing::Shares;
use crate::text::fold_text;

/// Devices of one site that are dialed, and sites that are probed at once.
const PROBED_DEVICE_COUNT: usize = 8;
const CONCURRENT_SITE_COUNT: usize = 8;
/// Less free space or free quota than this is a warning, since a typical file would not fit.
const LOW_SPACE_BYTES: u64 = 10_000_000_000;

pub async fn get_diagnosis(services: &Services, _: GetDiagnosis) -> Result<Diagnosis, NodeError> {
    let (services, status) = (services, build_status(services));
    let mut checks = check_group(&status);
    let changes = get_config_changes(services, GetConfigChanges {}).await.unwrap_or_default();
    checks
        .extend(changes.list_warnings().iter().map(|message| Check::new("configuration", Severity::Warning, message)));
    checks
        .extend(services.metrics_error.lock().iter().map(|message| Check::new("metrics", Severity::Warning, message)));
    checks.push(check_root_key(&services.data_directory, status.is_removed).await);
    checks.extend(status.is_admin.then(|| check_unconfirmed_entries(&services.replica)).flatten());
    checks.extend(describe_waiting_machines(services).map(|text| Check::new("enrolment", Severity::Warning, text)));
    checks.extend(check_machine_ids(services, status.is_admin));
    let site_devices = services.replica.get_group_view().list_site_devices();
    checks.extend(check_site_names(site_devices.keys()));
    let probes = stream::iter(site_devices).map(|(site, devices)| probe_site(&services.rpc, site, devices));
    let (address_check, site_checks, key_check, fleet_status) = tokio::join!(
        check_address(services),
        probes.buffered(CONCURRENT_SITE_COUNT).collect::<Vec<_>>(),
        check_key_holders(&services.shares),
        services.fleet.survey_devices()
    );
    checks.push(address_check);
    checks.extend(services.replica.get_group_view().get_visited_site(services.replica.device_id()).map(|site| {
        let message =
            format!("this machine is in a network of site {site:?}, and exchanges pieces as one of its devices");
        Check::new("site", Severity::Ok, message)
    }));
    checks.push(check_connectivity(&services.replica, &status.connectivity));
    checks.extend(site_checks.into_iter().flatten().chain(key_check).chain(check_pins(&services.shares)));
    checks.extend(check_space(&services.copies, &services.data_directory, &status).await);
    checks.extend(list_fleet_checks(&fleet_status));
    checks.extend(check_failing_devices(&services.fleet.list_failing_devices()));
    checks
        .extend(services.automation.list_errors().into_iter().map(|error| Check::new("rules", Severity::Error, error)));
    let damage = describe_damaged_records(&services.data_directory).await;
    checks.extend(damage.map(|message| Check::new("records", Severity::Error, message)));
    let failed_count = services.jobs.list_jobs().await?.iter().filter(|job| job.needs_attention()).count();
    if failed_count > 0 {
        let message = format!("failing jobs: {failed_count}; `reelswarm jobs` shows the reasons");
        checks.push(Check::new("jobs", Severity::Warning, message));
    }
    Ok(Diagnosis { checks })
}

pub async fn get_config_changes(services: &Services, _: GetConfigChanges) -> Result<PendingChanges, NodeError> {
    let edited = Config::load(&services.data_directory)?;
    Ok(PendingChanges::new(&services.config, &services.reloaded_config.borrow(), &edited))
}

fn check_group(status: &NodeStatus) -> Vec<Check> {
    let (severity, message) = match status.state {
        NodeState::Ready => (Severity::Ok, "the index is up to date"),
        NodeState::Syncing => (Severity::Warning, "the daemon is catching up with the group; check again later"),
        NodeState::Isolated => (
            Severity::Error,
            "too few devices answer; check the network, the VPN and the firewall, and start devices that are off",
        ),
    };
    let mut checks = vec![Check::new("group", severity, message)];
    checks.extend(status.warnings.iter().map(|warning| Check::new("device", Severity::Error, warning)));
    if status.member_count < MIN_SAVING_MEMBER_COUNT {
        let message = format!("shares stay pending until the group has {MIN_SAVING_MEMBER_COUNT} members; invite more");
        checks.push(Check::new("members", Severity::Warning, message));
    }
    checks
}

fn check_unconfirmed_entries(replica: &ReplicaHandle) -> Option<Check> {
    let effect_count = list_unconfirmed_effects(replica).len();
    let message =
        format!("entries of removed devices that await a decision: {effect_count}; run `reelswarm unconfirmed`");
    (effect_count > 0).then(|| Check::new("removals", Severity::Warning, message))
}

async fn check_root_key(directory: &DataDirectory, is_removed: bool) -> Check {
    if tokio::fs::metadata(directory.root_key_path()).await.is_err() {
        return Check::new("root key", Severity::Ok, "the root key is not in the data directory");
    }
    let message = "the root key is in the data directory, so whoever gets this machine controls the group; move it to a \
                   removable drive with `reelswarm root-key backup --output PATH --delete-original`";
    Check::new("root key", if is_removed { Severity::Error } else { Severity::Warning }, message)
}

fn check_site_names<'a>(sites: impl Iterator<Item = &'a String>) -> Vec<Check> {
    let mut sites_by_folded_name = BTreeMap::new();
    let checks = sites.filter_map(|site| {
        let other = sites_by_folded_name.insert(fold_text(site), site)?;
        let message = format!("{other:?} and {site:?} count as two sites; use one spelling of `site` in config.toml");
        Some(Check::new("sites", Severity::Warning, message))
    });
    checks.collect()
}

/// Returns `None` if every live file has a pin that counts. A pending share has only one, so fewer than requested are normal.
fn check_pins(shares: &Shares) -> Option<Check> {
    let file_count = shares.report_copy_risks().files.iter().filter(|file| file.copy_count == 0).count();
    let message = format!("files without a pinned copy: {file_count}; `reelswarm at-risk` lists them");
    (file_count > 0).then(|| Check::new("copies", Severity::Warning, message))
}

/// Returns `None` if every live file has enough key holders.
async fn check_key_holders(shares: &Shares) -> Option<Check> {
    let file_count =
        shares.probe_key_risks(&Default::default()).await.values().filter(|holders| holders.is_at_risk()).count();
    let message =
        format!("files that too few reachable members can read: {file_count}; `reelswarm at-risk` shows the remedies");
    (file_count > 0).then(|| Check::new("keys", Severity::Warning, message))
}

/// Dials this device at its published addresses. The handshake proves that this daemon answered, and no other program.
async fn check_address(services: &Services) -> Check {
    let address = services.replica.get_addresses().join(" or ");
    if address.is_empty() {
        let message =
            "this machine has no address in the group's networks; connect to one, or add its network to `networks`";
        return Check::new("address", Severity::Warning, message);
    }
    let (severity, finding) = if !services.rpc.probe_own_address().await {
        (
            Severity::Warning,
            "does not lead to this daemon from this machine; connect to one of the group's networks, or check `networks`, \
             `listen` and `advertise`",
        )
    } else if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback()) {
        (
            Severity::Warning,
            "is a loopback address, which no other machine can dial; connect to a network, or change `listen`",
        )
    } else {
        (Severity::Ok, "leads to this daemon from this machine")
    };
    Check::new("address", severity, format!("{address} {finding}"))
}

/// Dials the storage devices and gateways of `site`, and a sample of the others. Only a workstation is expected to be asleep.
async fn probe_site(rpc: &RpcClient, site: String, mut devices: Vec<DeviceId>) -> Vec<Check> {
    let group = rpc.replica().get_group_view();
    let is_storage = |device_id| group.get_device_info(device_id).is_some_and(|info| info.is_storage);
    let is_gateway = |device_id| group.get_access(device_id) == InboundAccess::Gateway;
    let is_server = |device_id| is_storage(device_id) || is_gateway(device_id);
    devices.retain(|device_id| *device_id != rpc.replica().device_id());
    devices.shuffle(&mut rand::rng());
    devices.sort_by_cached_key(|&device_id| (!is_server(device_id), !rpc.replica().is_reachable(device_id)));
    devices.truncate(devices.partition_point(|&device_id| is_server(device_id)).max(PROBED_DEVICE_COUNT));
    let results = join_all(devices.iter().map(|&device_id| rpc.diagnose_path(device_id))).await;
    let answer_count =
        results.iter().filter(|result| matches!(result, Ok(()) | Err(PathFault::LargePacketsDropped))).count();
    let summary = format!("{answer_count} of {} dialed devices at site {site:?} answered", results.len());
    let site_check = match (results.len(), answer_count) {
        (0, _) => return Vec::new(),
        (_, 0) => {
            let message = format!("{summary}; check that they run and that no firewall blocks their port");
            Check::new("reachability", Severity::Warning, message)
        }
        _ => Check::new("reachability", Severity::Ok, summary),
    };
    let permission_check = cfg!(target_os = "macos").then(|| check_local_network_permission(&site, &results)).flatten();
    let device_checks = devices.into_iter().zip(results).filter_map(|(device_id, result)| {
        let (fault, device) = (result.err()?, rpc.replica().read_log(|log| NamedDevice::new(log, device_id)));
        let (severity, role) = match fault {
            _ if is_storage(device_id) => (Severity::Warning, "storage device"),
            _ if is_gateway(device_id) => (Severity::Warning, "gateway"),
            PathFault::LargePacketsDropped => (Severity::Warning, "device"),
            // An admin gets the full list from `check_failing_devices`, instead of this sample.
            _ if rpc.replica().is_admin(rpc.replica().device_id()) => return None,
            _ => (Severity::Ok, "device"),
        };
        Some(Check::new("reachability", severity, format!("{role} {device} at site {site:?} {fault}")))
    });
    [site_check].into_iter().chain(permission_check).chain(device_checks).collect()
}

/// macOS has no call that reports the permission. Without it, a dial within the subnet fails with `EHOSTUNREACH`.
fn check_local_network_permission(site: &str, results: &[Result<(), PathFault>]) -> Option<Check> {
    let is_denied = |result: &Result<(), PathFault>| matches!(result, Err(PathFault::DialFailed(error)) if error.kind() == io::ErrorKind::HostUnreachable);
    let message = format!(
        "the daemon has no route to devices at site {site:?}; if they are running, allow reelswarm in System Settings > \
         Privacy & Security > Local Network and restart the daemon, or install `reelswarm service launchd-daemon`"
    );
    results.iter().any(is_denied).then(|| Check::new("local network", Severity::Warning, message))
}

async fn check_space(copies: &Copies, directory: &DataDirectory, status: &NodeStatus) -> Vec<Check> {
    let check_amount = |subject, free_bytes: u64, description: &str, correction: &str| {
        let summary = format!("{} {description}", ByteSize(free_bytes).display().si());
        if free_bytes < LOW_SPACE_BYTES {
            return Check::new(subject, Severity::Warning, format!("only {summary}; {correction}"));
        }
        Check::new(subject, Severity::Ok, summary)
    };
    let store = copies.store().clone();
    let free_bytes = check_store(copies).and_then(|()| run_blocking(move || store.get_free_bytes())).await;
    let directory_check = is_data_volume_full(directory, free_bytes.as_ref().ok().copied()).await.then(|| {
        let message =
            format!("less than 1 GB is free for the index and the jobs in {:?}; free space", directory.path());
        Check::new("disk", Severity::Warning, message)
    });
    let disk_check = match free_bytes {
        Ok(bytes) => check_amount("disk", bytes, "free on the store's volume", "free space or set `store_directory`"),
        Err(error) => Check::new("disk", Severity::Error, error.message),
    };
    let quota_check = status.quota_bytes.map(|quota_bytes| {
        let unpinned_bytes = quota_bytes.saturating_sub(status.pinned_bytes);
        check_amount("quota", unpinned_bytes, "of the quota not taken by pinned copies", "raise `quota`")
    });
    [disk_check].into_iter().chain(directory_check).chain(quota_check).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_route_suggests_the_local_network_permission() {
        let check_error = |kind: io::ErrorKind| {
            check_local_network_permission(
                "london",
                &[Ok(()), Err(PathFault::Timeout), Err(PathFault::DialFailed(kind.into()))],
            )
        };
        assert!(check_error(io::ErrorKind::HostUnreachable).unwrap().message.contains("Local Network"));
        assert!(check_error(io::ErrorKind::ConnectionRefused).is_none());
    }
}
