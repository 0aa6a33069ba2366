//! The listen address and the address that other devices dial.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use rustls::pki_types::DnsName;
use serde::{Deserialize, Deserializer};

use crate::error::{ErrorKind, NodeError};
use crate::quantity::deserialize_text;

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

pub(super) fn deserialize_listen_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    deserialize_text(deserializer, |text| {
        text.parse().ok().filter(|address: &SocketAddr| address.port() != 0).ok_or_else(|| {
            format!("listen address {text:?} must be IP:PORT with a port from 1 to 65535, such as \"192.0.2.10:7400\"")
        })
    })
}

pub(super) fn resolve_advertised_address(
    listen: SocketAddr,
    advertise: Option<&AdvertisedAddress>,
) -> Result<String, NodeError> {
    match advertise {
        Some(address) => Ok(format!("{}:{}", address.host, address.port.unwrap_or(listen.port()))),
        None if listen.ip().is_unspecified() => Err(NodeError::new(
            ErrorKind::Usage,
            format!(
                "other devices cannot dial the listen address {listen}: listen on one IP address of this machine, \
                 or give its IP address or DNS name with --advertise (`advertise` in config.toml)"
            ),
        )),
        None => Ok(listen.to_string()),
    }
}

/// Returns `listen` if this machine has that address, or else the machine's address in the same network.
pub(super) fn find_local_address(listen: SocketAddr) -> Option<SocketAddr> {
    // The listener reports any other error.
    if !UdpSocket::bind(replace_port(listen, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable) {
        return Some(listen);
    }
    let wildcard: IpAddr = if listen.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard, 0)).ok()?;
    // Connecting a UDP socket selects its source address, and sends nothing.
    let source = socket.connect(listen).and_then(|()| socket.local_addr()).ok()?;
    is_same_network(source.ip(), listen.ip()).then(|| replace_port(source, listen.port()))
}

/// Keeps the scope of an IPv6 address.
fn replace_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_port(port);
    address
}

/// A laptop whose VPN is down must neither listen on its hotel's network nor publish that address.
fn is_same_network(left: IpAddr, right: IpAddr) -> bool {
    match (left, right) {
        (IpAddr::V4(left), IpAddr::V4(right)) => left.octets()[..2] == right.octets()[..2],
        (IpAddr::V6(left), IpAddr::V6(right)) => left.octets()[..8] == right.octets()[..8],
        _ => false,
    }
}
