//! Detects that a new link would take another path than the present one, as after a cable is plugged in. A TCP connection
//! keeps its addresses, so only a new link can move.

use std::net::{IpAddr, SocketAddr};

use crate::network::find_source_address;

pub struct LinkPath {
    remote_address: SocketAddr,
    /// The source of the route when the link opened. An accepted connection may have another local address, and closing
    /// the link for that reason would only make the peer dial that address again.
    route_source: Option<IpAddr>,
    /// The address that the peer preferred at that time, if this device has dialed it.
    preferred_address: Option<String>,
}

impl LinkPath {
    /// `published_addresses` are those of the peer, the best first.
    pub fn new(remote_address: SocketAddr, published_addresses: &[String]) -> Self {
        let is_dialed = published_addresses.contains(&remote_address.to_string());
        let preferred_address = published_addresses.first().filter(|_| is_dialed).cloned();
        Self { remote_address, route_source: find_source_address(remote_address), preferred_address }
    }

    pub fn is_outdated(&self, published_addresses: &[String]) -> bool {
        // While there is no route, the connection may outlast the outage.
        let sources = self.route_source.zip(find_source_address(self.remote_address));
        let addresses = self.preferred_address.as_ref().zip(published_addresses.first());
        sources.is_some_and(|(previous, present)| previous != present)
            || addresses
                .is_some_and(|(previous, present)| previous != present && *present != self.remote_address.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dialed_link_follows_a_new_preferred_address() {
        let [first, second, third] = [1, 2, 3].map(|port| format!("127.0.0.1:{port}"));
        let published = [first.clone(), second.clone()];
        let dialed = LinkPath::new(second.parse().unwrap(), &published);
        assert!(!dialed.is_outdated(&published) && !dialed.is_outdated(&[second, first]) && !dialed.is_outdated(&[]));
        assert!(dialed.is_outdated(std::slice::from_ref(&third)));
        assert!(!LinkPath::new("127.0.0.1:50000".parse().unwrap(), &published).is_outdated(&[third]));
    }
}
