//! The listen address and the address that other devices dial.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use rustls::pki_types::DnsName;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::quantity::deserialize_text;
use crate::sites::parse_network;

pub const DEFAULT_PORT: u16 = 7400;

/// Where a new device accepts connections.
#[derive(Clone, Copy, Debug)]
pub enum Listen {
    /// On the addresses that it finds in the group's networks.
    Port(u16),
    Address(SocketAddr),
}

/// An IP address or DNS name, with a port that defaults to the listen port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AdvertisedAddress {
    /// An IPv6 address is in brackets.
    host: String,
    port: Option<u16>,
}

impl AdvertisedAddress {
    fn parse(text: &str) -> Option<Self> {
        let address = if let Ok(socket_address) = text.parse::<SocketAddr>() {
            Self::from_ip(socket_address.ip(), Some(socket_address.port()))?
        } else if let Ok(ip) = text.parse() {
            Self::from_ip(ip, None)?
        } else {
            let (host, port) = match text.split_once(':') {
                Some((host, port)) => (host, Some(port.parse().ok()?)),
                None => (text, None),
            };
            DnsName::try_from(host).ok()?;
            Self { host: host.to_owned(), port }
        };
        (address.port != Some(0)).then_some(address)
    }

    pub(super) fn format_with_default_port(&self, port: u16) -> String {
        format!("{}:{}", self.host, self.port.unwrap_or(port))
    }

    fn from_ip(ip: IpAddr, port: Option<u16>) -> Option<Self> {
        let host = if ip.is_ipv6() { format!("[{ip}]") } else { ip.to_string() };
        (!ip.is_unspecified()).then_some(Self { host, port })
    }
}

impl<'de> Deserialize<'de> for AdvertisedAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_text(deserializer, |text| {
            Self::parse(text).ok_or_else(|| {
                format!(
                    "advertise address {text:?} cannot be dialed: expected HOST or HOST:PORT, \
                     such as \"192.0.2.10\" or \"edit-12.example.com:7400\""
                )
            })
        })
    }
}

pub(super) fn deserialize_listen_address<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<SocketAddr>, D::Error> {
    deserialize_text(deserializer, |text| {
        text.parse().ok().filter(|address: &SocketAddr| address.port() != 0).map(Some).ok_or_else(|| {
            format!("listen address {text:?} must be IP:PORT with a port from 1 to 65535, such as \"192.0.2.10:7400\"")
        })
    })
}

pub(super) fn deserialize_networks<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    Vec::<String>::deserialize(deserializer)?.iter().map(|text| parse_network(text).map_err(D::Error::custom)).collect()
}
