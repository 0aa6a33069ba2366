//! Asks the operating system for its routes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use super::get_surrounding_network;

/// Returns the address that a new connection to `destination` would come from, or `None` without a route.
pub fn find_source_address(destination: SocketAddr) -> Option<IpAddr> {
    find_source_socket(destination).map(|source| source.ip().to_canonical())
}

fn find_source_socket(destination: SocketAddr) -> Option<SocketAddr> {
    let wildcard: IpAddr =
        if destination.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard, 0)).ok()?;
    // Connecting a UDP socket selects its source address, and sends nothing.
    socket.connect(destination).and_then(|()| socket.local_addr()).ok()
}

/// Returns `listen` if this machine has that address, or else the machine's address in the same network.
pub fn find_local_address(listen: SocketAddr) -> Option<SocketAddr> {
    // The listener reports any other error.
    if !UdpSocket::bind(replace_port(listen, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable) {
        return Some(listen);
    }
    let source = find_source_socket(listen)?;
    get_surrounding_network(listen.ip()).contains(&source.ip()).then(|| replace_port(source, listen.port()))
}

/// Keeps the scope of an IPv6 address.
fn replace_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_port(port);
    address
}
