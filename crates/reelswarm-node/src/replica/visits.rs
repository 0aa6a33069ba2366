//! Finds the devices that are in the declared networks of another site than their own.
//!
//! A visit is never published, because a laptop that returns would write an entry (I5), and placement would move pins. Each
//! device derives it from the address at which it has a link to the visitor. Only the exchange of pieces uses it.

use std::net::{IpAddr, SocketAddr};

use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, Sites};

use super::{GroupView, ReplicaHandle};
use crate::network::{InterfaceKind, LocalAddress};

/// Returns the site that the device with `info` visits while it is at `ip`.
pub(super) fn find_visited_site<'a>(sites: &'a Sites, info: &DeviceInfo, ip: IpAddr) -> Option<&'a str> {
    let site = sites.find_site(ip).filter(|site| *site != info.site)?;
    let published_ips = || info.addresses.iter().filter_map(|text| Some(text.parse::<SocketAddr>().ok()?.ip()));
    // The address of a NAT or a gateway says nothing about the device behind it.
    let is_own_address = published_ips().any(|published_ip| published_ip == ip);
    // A wide network of one site may also cover a site that has declared none yet.
    let has_other_home = sites.networks.values().any(|other| *other == info.site)
        || published_ips().any(|published_ip| sites.find_site(published_ip) != Some(site));
    (is_own_address && has_other_home).then_some(site)
}

/// Returns the one of `addresses` that says where this device is. They are sorted from the best path to the worst.
fn select_location(sites: &Sites, own_site: &str, addresses: &[LocalAddress]) -> Option<IpAddr> {
    let declared = addresses.iter().filter_map(|address| Some((address, sites.find_site(address.ip)?)));
    let best = declared.min_by_key(|(address, site)| (address.kind == InterfaceKind::Tunnel, *site != own_site));
    best.map(|(address, _)| address.ip)
}

impl ReplicaHandle {
    pub(crate) fn record_own_addresses(&self, addresses: &[LocalAddress]) {
        // A laptop that is in no declared network is treated as a device of its own site.
        self.record_location(self.device_id(), select_location(self.get_group_view().sites(), &self.0.site, addresses));
    }

    pub(super) fn record_location(&self, device_id: DeviceId, ip: Option<IpAddr>) {
        let mut locations = self.0.locations.lock();
        if locations.insert(device_id, ip) != Some(ip) {
            self.get_group_view().update_visit(device_id, ip);
        }
    }

    pub(super) fn replace_group_view(&self, view: GroupView) {
        let mut locations = self.0.locations.lock();
        locations.retain(|&device_id, _| view.is_current(device_id));
        locations.iter().for_each(|(&device_id, &ip)| view.update_visit(device_id, ip));
        *self.0.group_view.lock() = view.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declare_sites() -> Sites {
        let networks = [("10.20.0.0/16", "london"), ("10.0.0.0/8", "sydney")];
        let networks = networks.map(|(network, site)| (network.parse().unwrap(), site.to_owned()));
        Sites { networks: networks.into(), ..Sites::default() }
    }

    #[test]
    fn only_a_published_address_in_another_site_is_a_visit() {
        for (site, published_ips, ip, expected) in [
            ("london", "10.30.0.5 10.20.0.5", "10.30.0.5", Some("sydney")),
            ("london", "10.30.0.5", "10.30.0.5", Some("sydney")),
            ("london", "10.30.0.5 10.20.0.5", "10.20.0.5", None),
            ("london", "10.20.0.5", "10.30.0.1", None),
            ("london", "172.16.0.5", "172.16.0.5", None),
            ("paris", "10.40.0.5", "10.40.0.5", None),
            ("paris", "10.30.0.5 172.16.0.5", "10.30.0.5", Some("sydney")),
        ] {
            let addresses = published_ips.split(' ').map(|ip| format!("{ip}:7400")).collect();
            let info = DeviceInfo { site: site.to_owned(), addresses, ..DeviceInfo::default() };
            assert_eq!(find_visited_site(&declare_sites(), &info, ip.parse().unwrap()), expected, "{info:?} at {ip}");
        }
    }

    #[test]
    fn own_site_decides_unless_it_is_reached_through_a_tunnel() {
        let [london_ip, sydney_ip] = ["10.20.0.5", "10.30.0.5"].map(|ip| ip.parse().unwrap());
        for (kind, expected) in [(InterfaceKind::Wireless, london_ip), (InterfaceKind::Tunnel, sydney_ip)] {
            let addresses =
                [LocalAddress { ip: sydney_ip, kind: InterfaceKind::Wired }, LocalAddress { ip: london_ip, kind }];
            assert_eq!(select_location(&declare_sites(), "london", &addresses), Some(expected));
        }
    }
}
