//! The networks and limits of sites.

use std::collections::BTreeSet;

use ipnet::IpNet;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{SiteAction, SiteChange, Sites};
use reelswarm_proto::replica::Command;

use crate::api::Services;
use crate::api::messages::Change;
use crate::api::site_messages::{AddSiteNetworks, LimitSite, ListSites, RemoveSiteNetworks, Site, SiteList};
use crate::catalog::NamedDevice;
use crate::config::parse_site_name;
use crate::error::{ErrorKind, NodeError};
use crate::sites::{format_schedule, get_active_rate, parse_network, parse_site_limit};
use crate::text::fold_text;
use crate::wall_clock::get_unix_seconds;

/// The first version that takes part in the budget of a site's link.
const SITE_LIMIT_WIRE_VERSION: u16 = 5;

pub async fn list_sites(services: &Services, _: ListSites) -> Result<SiteList, NodeError> {
    let sites = read_sites(services);
    let names = list_site_names(services, &sites);
    Ok(SiteList { sites: names.into_iter().map(|name| describe_site(services, &sites, name)).collect() })
}

pub async fn add_networks(services: &Services, request: AddSiteNetworks) -> Result<Change<Site>, NodeError> {
    let (name, networks) = parse_networks(services, &request.name, &request.networks)?;
    let sites = read_sites(services);
    let mut owners = networks.iter().filter_map(|network| sites.networks.get_key_value(network));
    if let Some((network, owner)) = owners.find(|(_, owner)| **owner != name) {
        let message = format!("network {network} belongs to site {owner:?}; remove it from that site first");
        return Err(NodeError::other(message));
    }
    change_site(services, name, SiteAction::AddNetworks(networks)).await
}

pub async fn remove_networks(services: &Services, request: RemoveSiteNetworks) -> Result<Change<Site>, NodeError> {
    let (name, networks) = parse_networks(services, &request.name, &request.networks)?;
    let site_networks = read_sites(services).list_networks(&name);
    if let Some(network) = networks.iter().find(|network| !site_networks.contains(network)) {
        return Err(NodeError::other(format!("site {name:?} has no network {network}")));
    }
    change_site(services, name, SiteAction::RemoveNetworks(networks)).await
}

pub async fn limit_site(services: &Services, request: LimitSite) -> Result<Change<Site>, NodeError> {
    let name = resolve_site_name(services, &request.name)?;
    let limit = parse_site_limit(&request.rate, request.schedule.as_deref(), request.time_zone.as_deref());
    let limit = limit.map_err(create_usage_error)?;
    if !list_site_names(services, &read_sites(services)).contains(&name) {
        return Err(NodeError::other(format!("site {name:?} has neither a device nor a network")));
    }
    change_site(services, name, SiteAction::SetLimit(limit)).await
}

async fn change_site(services: &Services, name: String, action: SiteAction) -> Result<Change<Site>, NodeError> {
    let sets_limit = matches!(action, SiteAction::SetLimit(Some(_)));
    // The clock orders the changes of two admins that have not seen each other's.
    let change = SiteChange { version: get_unix_seconds(), site: name.clone(), action };
    services.replica.run_command(Command::ChangeSite(change)).await?;
    if sets_limit {
        let mut device_ids = list_site_devices(services, &name);
        device_ids.retain(|device_id| services.fleet.get_wire_version(*device_id) < Some(SITE_LIMIT_WIRE_VERSION));
        services.fleet.query_versions(device_ids).await;
    }
    Ok(services.report_change(describe_site(services, &read_sites(services), name)).await)
}

fn create_usage_error(message: String) -> NodeError {
    NodeError::new(ErrorKind::Usage, message)
}

/// Returns the name of the known site that differs from `text` at most in case or Unicode normalization, or a new name.
fn resolve_site_name(services: &Services, text: &str) -> Result<String, NodeError> {
    let (name, mut names) =
        (parse_site_name(text).map_err(create_usage_error)?, list_site_names(services, &read_sites(services)));
    names.retain(|other| fold_text(other) == fold_text(&name));
    if names.len() > 1 && !names.contains(&name) {
        return Err(NodeError::other(format!("site {name:?} matches {names:?}; give one of these names exactly")));
    }
    Ok(names.take(&name).or_else(|| names.pop_first()).unwrap_or(name))
}

fn parse_networks(services: &Services, name: &str, networks: &[String]) -> Result<(String, Vec<IpNet>), NodeError> {
    let networks: Result<BTreeSet<IpNet>, String> = networks.iter().map(|network| parse_network(network)).collect();
    Ok((resolve_site_name(services, name)?, Vec::from_iter(networks.map_err(create_usage_error)?)))
}

fn read_sites(services: &Services) -> Sites {
    services.replica.read_log(|log| log.compute_sites())
}

fn list_site_names(services: &Services, sites: &Sites) -> BTreeSet<String> {
    let declared_names = sites.networks.values().chain(sites.limits.keys()).cloned();
    declared_names.chain(services.replica.get_group_view().list_site_devices().into_keys()).collect()
}

fn list_site_devices(services: &Services, name: &str) -> Vec<DeviceId> {
    services.replica.get_group_view().list_site_devices().remove(name).unwrap_or_default()
}

fn describe_site(services: &Services, sites: &Sites, name: String) -> Site {
    let (device_ids, limit) = (list_site_devices(services, &name), sites.limits.get(&name));
    let (mut outdated_devices, mut unknown_version_count) = (Vec::new(), 0);
    for &device_id in device_ids.iter().filter(|_| limit.is_some()) {
        match services.fleet.get_wire_version(device_id) {
            None => unknown_version_count += 1,
            Some(SITE_LIMIT_WIRE_VERSION..) => {}
            Some(_) => outdated_devices.push(services.replica.read_log(|log| NamedDevice::new(log, device_id))),
        }
    }
    outdated_devices.sort();
    let schedule = limit.and_then(|limit| limit.schedule.as_ref());
    Site {
        networks: sites.list_networks(&name).iter().map(IpNet::to_string).collect(),
        name,
        device_count: device_ids.len(),
        limit_bytes_per_second: limit.map(|limit| limit.bytes_per_second.get()),
        schedule: schedule.map(format_schedule),
        time_zone: schedule.map(|schedule| schedule.time_zone.clone()),
        is_limit_active: limit.and_then(get_active_rate).is_some(),
        outdated_devices,
        unknown_version_count,
    }
}
