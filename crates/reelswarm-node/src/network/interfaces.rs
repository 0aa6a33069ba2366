//! Lists the addresses of this machine.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use netdev::Interface;
use netdev::interface::types::InterfaceType;

use super::{InterfaceKind, LocalAddress, find_source_address};

/// No machine has this address (RFC 5737), so the default route leads to it. Nothing is sent to it.
const DEFAULT_ROUTE_DESTINATION: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 0)), 9);
/// The networks that container and virtual machine software creates inside one host. The interface type cannot tell
/// them from a bridge, bond or VLAN that carries the host's own traffic.
const HOST_INTERNAL_NAME_PREFIXES: &[&str] = &[
    "br-", "bridge1", "cali", "cilium", "cni", "docker", "flannel", "incusbr", "kube-", "lxcbr", "lxdbr", "mpqemubr",
    "podman", "vboxnet", "virbr", "vmnet", "vnic",
];

/// Returns the addresses at which other machines might reach this one, the best first, and then 127.0.0.1. Blocks briefly.
pub fn list_local_addresses() -> Vec<LocalAddress> {
    let default_source = find_source_address(DEFAULT_ROUTE_DESTINATION);
    let mut addresses = Vec::new();
    for interface in netdev::interfaces().filter(|interface| interface.is_up() && interface.is_running()) {
        let is_host_internal = HOST_INTERNAL_NAME_PREFIXES.iter().any(|prefix| interface.name.starts_with(prefix));
        let ips = list_stable_ips(&interface).filter(|&ip| !is_host_internal || Some(ip) == default_source);
        addresses.extend(ips.map(|ip| LocalAddress { ip, kind: classify_interface(&interface) }));
    }
    addresses.sort_by_key(|address| (address.kind, Some(address.ip) != default_source, address.ip));
    // Two interfaces can have one address, which can be bound only once.
    let mut seen_ips = HashSet::new();
    addresses.retain(|address| seen_ips.insert(address.ip));
    addresses.push(LocalAddress { ip: Ipv4Addr::LOCALHOST.into(), kind: InterfaceKind::Loopback });
    addresses
}

fn list_stable_ips(interface: &Interface) -> impl Iterator<Item = IpAddr> {
    let ipv4 = interface.ipv4_addrs().into_iter().filter(|ip| !ip.is_link_local());
    // A temporary address changes every day, and each change would be an entry.
    let ipv6 = interface.ipv6_addrs().into_iter().zip(&interface.ipv6_addr_flags).filter_map(|(ip, flags)| {
        let is_unstable = flags.temporary || flags.deprecated || flags.tentative || flags.duplicated;
        (!is_unstable && !ip.is_unicast_link_local()).then_some(ip)
    });
    ipv4.map(IpAddr::from).chain(ipv6.map(IpAddr::from)).filter(|ip| !ip.is_loopback())
}

fn classify_interface(interface: &Interface) -> InterfaceKind {
    match interface.if_type {
        InterfaceType::Wireless80211 | InterfaceType::Wwan => InterfaceKind::Wireless,
        _ if interface.is_point_to_point() => InterfaceKind::Tunnel,
        _ => InterfaceKind::Wired,
    }
}
