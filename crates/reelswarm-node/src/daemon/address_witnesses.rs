//! Finds out whether an address in an unknown network is inside the group's networks: a VPN's is, and a hotel's is not.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::FutureExt;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::network::{can_witness_address, find_source_address};
use crate::rpc::RpcClient;

/// The addresses of other devices whose routes are looked up in one round, and those that are dialed for each own address.
const SAMPLED_ADDRESS_COUNT: usize = 64;
const WITNESS_COUNT: usize = 3;
/// The interval between rounds doubles, since a laptop can stay in a hotel for days.
const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct AddressWitnesses {
    rpc: RpcClient,
    unknown_ips: Vec<IpAddr>,
    queries: JoinSet<Option<IpAddr>>,
    next_round_time: Instant,
    round_interval: Duration,
}

impl AddressWitnesses {
    pub fn new(rpc: RpcClient) -> Self {
        let (unknown_ips, queries) = Default::default();
        Self { rpc, unknown_ips, queries, next_round_time: Instant::now(), round_interval: MIN_ROUND_INTERVAL }
    }

    /// Returns the next address from which another device has seen a connection come, with no NAT between the two.
    pub async fn wait_for_address(&mut self) -> IpAddr {
        while let Some(result) = self.queries.join_next().await {
            if let Ok(Some(ip)) = result {
                return ip;
            }
        }
        std::future::pending().await
    }

    /// Starts a round of queries about `unknown_ips` if one is due.
    pub fn poll_queries(&mut self, unknown_ips: Vec<IpAddr>) {
        let now = Instant::now();
        if self.unknown_ips != unknown_ips {
            (self.unknown_ips, self.next_round_time, self.round_interval) = (unknown_ips, now, MIN_ROUND_INTERVAL);
        }
        if self.unknown_ips.is_empty() || now < self.next_round_time {
            return;
        }
        self.next_round_time = now + self.round_interval;
        self.round_interval = MAX_ROUND_INTERVAL.min(2 * self.round_interval);
        let routes = self.sample_routes();
        for &own_ip in &self.unknown_ips {
            let is_witness = |route: &&Route| route.source == own_ip && can_witness_address(route.address.ip(), own_ip);
            for &Route { peer, address, .. } in routes.iter().filter(is_witness).take(WITNESS_COUNT) {
                let query = self.rpc.clone().query_source_address(peer, address);
                self.queries.spawn(query.map(move |observed_ip| observed_ip.filter(|&ip| ip == own_ip)));
            }
        }
    }

    /// Returns routes to other devices, first to those that are most likely to answer.
    fn sample_routes(&self) -> Vec<Route> {
        let (replica, mut destinations) = (self.rpc.replica(), Vec::new());
        for (peer, info) in replica.get_group_view().iter_peer_infos() {
            destinations.extend(info.addresses.iter().filter_map(|text| Some((peer, text.parse().ok()?))));
        }
        destinations.shuffle(&mut rand::rng());
        destinations.truncate(SAMPLED_ADDRESS_COUNT);
        destinations.sort_by_cached_key(|&(peer, _)| !replica.is_reachable(peer));
        let find_route = |(peer, address)| Some(Route { peer, address, source: find_source_address(address)? });
        destinations.into_iter().filter_map(find_route).collect()
    }
}

struct Route {
    peer: DeviceId,
    address: SocketAddr,
    source: IpAddr,
}
