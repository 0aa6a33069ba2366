//! Derives the addresses on which the daemon listens, and those that it publishes, from `config.toml` and the machine.

use std::net::{IpAddr, SocketAddr};

use reelswarm_log::Sites;

use super::Config;
use crate::network::{
    InterfaceKind, LocalAddress, find_local_address, list_local_addresses, merge_addresses, select_usable_addresses,
};

/// Beside `advertise`.
const MAX_GATEWAY_ADDRESS_COUNT: usize = 3;

pub(crate) struct AddressPlan {
    pub listen_addresses: Vec<SocketAddr>,
    /// The `HOST:PORT` strings of the `DeviceInfo`.
    pub published_addresses: Vec<String>,
    /// The addresses of this machine that are inside the group's networks, and those that are not known to be.
    pub usable_addresses: Vec<LocalAddress>,
    pub unknown_ips: Vec<IpAddr>,
}

impl AddressPlan {
    /// `published` is what this process has published, or at its start what the log has. A list that a clone has written
    /// since then is no input, so the two keep overwriting each other and are detected. Blocks briefly.
    pub fn new(config: &Config, sites: &Sites, published: &[String], witnessed_ips: &[IpAddr]) -> Self {
        let mut plan = match config.listen {
            Some(listen) if !listen.ip().is_unspecified() => Self::follow_listen_address(listen, published),
            _ => Self::select_addresses(config, sites, published, witnessed_ips),
        };
        if let Some(address) = config.get_advertised_address() {
            // The studio's own machines may not reach the public address of a gateway.
            let own_addresses =
                plan.usable_addresses.iter().filter(|_| config.is_gateway).take(MAX_GATEWAY_ADDRESS_COUNT);
            let own_addresses = own_addresses.map(|own| SocketAddr::new(own.ip, config.get_port()).to_string());
            let own_addresses = Vec::from_iter(own_addresses.filter(|own| *own != address));
            plan.published_addresses = [vec![address], own_addresses].concat();
            plan.unknown_ips.clear();
        }
        plan
    }

    fn follow_listen_address(listen: SocketAddr, published: &[String]) -> Self {
        let address = find_local_address(listen);
        let published_addresses = match address {
            // A disconnection writes no entry (I5).
            None if !published.is_empty() => published.to_vec(),
            _ => vec![address.unwrap_or(listen).to_string()],
        };
        let usable_address = address.map(|address| LocalAddress { ip: address.ip(), kind: InterfaceKind::Wired });
        Self {
            listen_addresses: Vec::from_iter(address),
            published_addresses,
            usable_addresses: Vec::from_iter(usable_address),
            unknown_ips: Vec::new(),
        }
    }

    fn select_addresses(config: &Config, sites: &Sites, published: &[String], witnessed_ips: &[IpAddr]) -> Self {
        let (port, mut addresses) = (config.get_port(), list_local_addresses());
        addresses.retain(|address| address.ip.is_ipv4() || config.listen.is_none_or(|listen| listen.is_ipv6()));
        let published_ips = published.iter().filter_map(|text| Some(text.parse::<SocketAddr>().ok()?.ip()));
        let published_ips = Vec::from_iter(published_ips);
        let networks = Vec::from_iter(config.networks.iter().chain(sites.networks.keys()).copied());
        let usable_addresses =
            select_usable_addresses(&addresses, &networks, &[&published_ips, witnessed_ips].concat());

        let add_port = |ip| SocketAddr::new(ip, port);
        let listen_addresses = match config.listen {
            Some(wildcard) => vec![wildcard],
            // A name or a forwarded port may lead to any address.
            None if config.advertise.is_some() => addresses.iter().map(|address| add_port(address.ip)).collect(),
            None => usable_addresses.iter().map(|address| add_port(address.ip)).collect(),
        };
        let merged_ips = merge_addresses(&published_ips, &usable_addresses);
        addresses.retain(|address| !usable_addresses.contains(address) && !address.ip.is_loopback());
        Self {
            listen_addresses,
            published_addresses: merged_ips.into_iter().map(|ip| add_port(ip).to_string()).collect(),
            usable_addresses,
            unknown_ips: addresses.iter().map(|address| address.ip).collect(),
        }
    }
}
