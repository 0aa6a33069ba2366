//! Selects the addresses on which a device listens, and those that it publishes. This module performs no I/O.
//!
//! Invariants: an address outside the group's networks, such as a hotel's, is neither used nor published. The published
//! list changes only to gain an address, so leaving a network and returning to it writes no entry (I5).

use std::net::IpAddr;

use ipnet::IpNet;

/// A dial tries each address, and a lane of an earlier release does too.
pub const MAX_PUBLISHED_ADDRESS_COUNT: usize = 4;

/// From the best path to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InterfaceKind {
    Wired,
    Wireless,
    Tunnel,
    Loopback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalAddress {
    pub ip: IpAddr,
    pub kind: InterfaceKind,
}

/// Returns the range in which DHCP, or a change between dock and Wi-Fi, is expected to move `ip`.
pub fn get_surrounding_network(ip: IpAddr) -> IpNet {
    IpNet::new_assert(ip, if ip.is_ipv4() { 16 } else { 64 }).trunc()
}

/// Returns the networks in which a device is set up. `inviter_routes` has the source and the destination of each route
/// to the inviting device, and is empty for the first device of a group. With `has_gateway`, the device may be at home.
pub fn select_initial_networks(
    addresses: &[LocalAddress],
    inviter_routes: &[(IpAddr, IpAddr)],
    has_gateway: bool,
) -> Vec<IpNet> {
    let mut single_ips = Vec::new();
    let ips = addresses.iter().map(|address| address.ip);
    let selected_ips: Vec<IpAddr> = if inviter_routes.is_empty() {
        // A global IPv6 address would expose the port to the internet, which the private IPv4 address beside it does not.
        let ips = Vec::from_iter(ips.filter(|ip| !ip.is_loopback()));
        let has_ipv4 = ips.iter().any(IpAddr::is_ipv4);
        ips.into_iter().filter(|&ip| ip.is_ipv4() || is_private(ip) || !has_ipv4).collect()
    } else {
        // The default route also leads to the inviter's other addresses, so a VPN's route hides it.
        let is_tunnel = |ip| addresses.contains(&LocalAddress { ip, kind: InterfaceKind::Tunnel });
        let sources = || inviter_routes.iter().map(|&(source, _)| source);
        let tunnel_sources = Vec::from_iter(sources().filter(|&source| is_tunnel(source)));
        let is_beside_inviter =
            |ip: &IpAddr| inviter_routes.iter().any(|&(_, destination)| get_initial_network(destination).contains(ip));
        if tunnel_sources.is_empty() {
            // Hotels use the private ranges of homes. In an office, a witness confirms the next lease.
            let may_be_home = |ip: &IpAddr| has_gateway && ip.is_ipv4() && is_private(*ip) && !is_beside_inviter(ip);
            single_ips.extend(sources().filter(may_be_home).map(IpNet::from));
            sources().filter(|ip| !may_be_home(ip)).chain(ips.filter(is_beside_inviter)).collect()
        } else {
            tunnel_sources
        }
    };
    IpNet::aggregate(&selected_ips.into_iter().map(get_initial_network).chain(single_ips).collect())
}

/// Most homes and hotels use some part of 192.168.0.0/16.
fn get_initial_network(ip: IpAddr) -> IpNet {
    match ip {
        IpAddr::V4(ipv4) if ipv4.octets().starts_with(&[192, 168]) => IpNet::new_assert(ip, 24).trunc(),
        _ => get_surrounding_network(ip),
    }
}

/// Returns those of `addresses` that are in `networks` or among `known_ips`, in the same order. A machine that knows no
/// network yet uses those that it is in, and its loopback address while it is in none.
pub fn select_usable_addresses(
    addresses: &[LocalAddress],
    networks: &[IpNet],
    known_ips: &[IpAddr],
) -> Vec<LocalAddress> {
    let known_networks = known_ips.iter().filter(|ip| !ip.is_loopback()).map(|&ip| IpNet::from(ip));
    let mut networks = Vec::from_iter(networks.iter().copied().chain(known_networks));
    if networks.is_empty() {
        networks = select_initial_networks(addresses, &[], false);
    }
    let is_usable =
        |address: &&LocalAddress| networks.is_empty() || networks.iter().any(|net| net.contains(&address.ip));
    addresses.iter().filter(is_usable).copied().collect()
}

/// Returns the list to publish after `published`. `usable` is sorted from the best path to the worst.
pub fn merge_addresses(published: &[IpAddr], usable: &[LocalAddress]) -> Vec<IpAddr> {
    let present = Vec::from_iter(usable.iter().map(|address| address.ip).take(MAX_PUBLISHED_ADDRESS_COUNT));
    if present.iter().all(|ip| published.contains(ip)) {
        return published.to_vec();
    }
    let absent = published.iter().copied().filter(|ip| !present.contains(ip) && !ip.is_loopback());
    let mut absent = absent.take(MAX_PUBLISHED_ADDRESS_COUNT - present.len()).peekable();
    // The dock's address stays first while the laptop is away from it. A dial would otherwise prefer Wi-Fi after its return.
    let first = absent.next_if(|ip| usable[0].kind != InterfaceKind::Wired && published.first() == Some(ip));
    first.into_iter().chain(present.iter().copied()).chain(absent).collect()
}

/// Whether a device at `witness_ip` that sees a connection come from `own_ip` shows that `own_ip` is inside the group's
/// networks. One with a public address also answers a hotel that gives out public addresses.
pub fn can_witness_address(witness_ip: IpAddr, own_ip: IpAddr) -> bool {
    let organization = IpNet::new_assert(own_ip, if own_ip.is_ipv4() { 16 } else { 48 });
    is_private(witness_ip) || organization.contains(&witness_ip)
}

fn is_private(ip: IpAddr) -> bool {
    match ip {
        // Mesh VPNs use 100.64.0.0/10.
        IpAddr::V4(ip) => ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}
