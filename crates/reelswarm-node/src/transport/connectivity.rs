//! Drives the state machines of [`reelswarm_proto::connectivity`], and serves peers as a broker and as a tester.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use reelswarm_proto::connectivity::{
    ConnectivityMessage, GatewayWatch, InboundMonitor, Registrar, TestOutcome, WatchActions,
};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::handshake::HANDSHAKE_TIMEOUT;
use super::link::{LinkHandle, get_open_link, list_open_routes, summarize_links, with_link};
use super::resolver::SYSTEM_RESOLVER;
use super::{Shared, Transport, callback};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// While a test is due or running.
const TEST_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While a gateway forwards data or is checked. A transfer has some in each interval.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// Covers one lost SYN. The kernel of the tested device answers, so its daemon's load does not matter.
const TEST_CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Its field names are part of the local API.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConnectivityStatus {
    pub access: InboundAccess,
    /// The gateways that this device would use.
    pub gateway_ids: Vec<DeviceId>,
    /// The devices through which others reach this one, if `access` is `Indirect`.
    pub broker_ids: Vec<DeviceId>,
    /// Links of this device that pass through a gateway.
    pub forwarded_link_count: usize,
    /// What this device forwards as a gateway: now, and since its start.
    pub forwarded_connection_count: usize,
    pub forwarded_bytes: u64,
}

pub(super) struct Connectivity {
    start_time: Instant,
    monitor: Mutex<InboundMonitor>,
    registrar: Mutex<Registrar>,
    gateway_watch: Mutex<GatewayWatch>,
}

impl Connectivity {
    pub fn new(own_id: DeviceId, access: InboundAccess) -> Self {
        let monitor = Mutex::new(InboundMonitor::new(own_id, access));
        Self { start_time: Instant::now(), monitor, registrar: Mutex::default(), gateway_watch: Mutex::default() }
    }

    pub fn get_access(&self) -> InboundAccess {
        self.monitor.lock().access()
    }

    pub fn accepts_connections(&self) -> bool {
        self.monitor.lock().accepts_connections()
    }

    pub fn record_source_address(&self, address: IpAddr) {
        self.monitor.lock().record_source_address(address, self.start_time.elapsed());
    }
}

impl Transport {
    /// Tests whether this device accepts connections, and keeps it registered if not. `publish_access` is called
    /// repeatedly with the present result.
    pub async fn run_connectivity(self, publish_access: impl Fn(InboundAccess)) {
        let run_tests = async {
            let mut tested_addresses = None;
            loop {
                let is_testing = poll_state_machines(&self.0, &mut tested_addresses);
                publish_access(self.0.connectivity.get_access());
                sleep(if is_testing { TEST_POLL_INTERVAL } else { POLL_INTERVAL }).await;
            }
        };
        let watch_gateways = async {
            loop {
                sleep(if poll_gateway_watch(&self.0) { WATCH_INTERVAL } else { POLL_INTERVAL }).await;
            }
        };
        tokio::join!(run_tests, watch_gateways);
    }

    pub fn get_connectivity_status(&self) -> ConnectivityStatus {
        let (shared, routes) = (&self.0, list_open_routes(&self.0));
        ConnectivityStatus {
            access: shared.connectivity.get_access(),
            gateway_ids: shared.directory.get_roster().list_gateways(shared.own_id),
            broker_ids: shared.connectivity.registrar.lock().list_confirmed_brokers(),
            forwarded_link_count: routes.iter().filter(|(_, route)| route.has_gateway()).count(),
            forwarded_connection_count: shared.forwarded_connections.count_connections(),
            forwarded_bytes: shared.forwarded_connections.forwarded_bytes.load(Ordering::Relaxed),
        }
    }
}

/// Returns whether a test is due or running.
fn poll_state_machines(shared: &Arc<Shared>, tested_addresses: &mut Option<Vec<String>>) -> bool {
    // Peers dial the addresses in the log, which a device that has just joined has not published yet.
    let Some(addresses) = shared.directory.locate_peer(shared.own_id).map(|location| location.addresses) else {
        return false;
    };
    let Connectivity { start_time, monitor, registrar, .. } = &shared.connectivity;
    let (roster, now) = (shared.directory.get_roster(), start_time.elapsed());
    let linked_peers = Vec::from_iter(list_open_routes(shared).into_iter().map(|(peer, _)| peer));
    let links = summarize_links(shared, &roster);
    let (tester, access, is_testing) = {
        let mut monitor = monitor.lock();
        if tested_addresses.replace(addresses.clone()).is_some_and(|previous| previous != addresses) {
            monitor.handle_address_change();
        }
        let tester = monitor.poll_request(&roster, &linked_peers, links, &mut rand::rng(), now);
        (tester, monitor.access(), monitor.is_testing(now))
    };
    if let Some(tester) = tester {
        send_message(shared, tester, &ConnectivityMessage::RequestTest(addresses));
    }
    if access == InboundAccess::Indirect {
        let brokers = registrar.lock().poll_requests(shared.own_id, &roster, now);
        brokers.into_iter().for_each(|broker| send_message(shared, broker, &ConnectivityMessage::Register));
    } else {
        *registrar.lock() = Registrar::default();
    }
    is_testing
}

/// Returns whether a gateway is being watched.
fn poll_gateway_watch(shared: &Arc<Shared>) -> bool {
    let Connectivity { start_time, gateway_watch, .. } = &shared.connectivity;
    let active_gateways = shared.links.lock().values().filter_map(LinkHandle::take_active_gateway).collect();
    let WatchActions { checked_gateways, silent_gateways } =
        gateway_watch.lock().poll_actions(&active_gateways, start_time.elapsed());
    if !checked_gateways.is_empty() {
        let own_gateways = shared.directory.get_roster().list_gateways(shared.own_id);
        let gateways = checked_gateways.into_iter().chain(own_gateways).filter(|gateway| *gateway != shared.own_id);
        for gateway in BTreeSet::from_iter(gateways) {
            send_message(shared, gateway, &ConnectivityMessage::Register);
        }
    }
    for gateway in silent_gateways {
        tracing::debug!(%gateway, "the gateway has gone silent");
        let links = shared.links.lock();
        let forwarded_links = links.values().filter(|link| link.get_gateway() == Some(gateway));
        links.get(&gateway).into_iter().chain(forwarded_links).for_each(LinkHandle::close);
    }
    gateway_watch.lock().is_active()
}

fn send_message(shared: &Arc<Shared>, peer: DeviceId, message: &ConnectivityMessage) {
    with_link(shared, peer, |link| link.queue_connectivity(message));
}

/// `peer` is a current device.
pub(super) fn handle_message(shared: &Arc<Shared>, peer: DeviceId, message: ConnectivityMessage) {
    match message {
        ConnectivityMessage::Register => send_message(shared, peer, &ConnectivityMessage::Registered),
        ConnectivityMessage::Registered => {
            let Connectivity { start_time, registrar, gateway_watch, .. } = &shared.connectivity;
            registrar.lock().handle_answer(peer);
            gateway_watch.lock().handle_answer(peer, start_time.elapsed());
        }
        ConnectivityMessage::FindDevice { target, nonce, should_dial } => {
            let link = get_open_link(shared, target);
            if let Some(link) = link.as_ref().filter(|_| should_dial) {
                link.queue_connectivity(&ConnectivityMessage::DialRequested { requester: peer, nonce });
            }
            send_message(shared, peer, &ConnectivityMessage::DeviceFound { nonce, has_link: link.is_some() });
        }
        ConnectivityMessage::DeviceFound { nonce, has_link } => {
            shared.pending_requests.lock().deliver_answer(peer, nonce, has_link)
        }
        ConnectivityMessage::DialRequested { requester, nonce } => callback::answer_request(shared, requester, nonce),
        ConnectivityMessage::Callback(nonce) => callback::answer_request(shared, peer, nonce),
        ConnectivityMessage::RequestTest(addresses) => {
            let (owner, permit) = (shared.clone(), shared.lane_permits.clone().try_acquire_owned());
            shared.worker_runtime.spawn(async move {
                let outcome = match permit {
                    Ok(_permit) => test_peer(&owner, peer, &addresses).await,
                    Err(_) => TestOutcome::Inconclusive,
                };
                send_message(&owner, peer, &ConnectivityMessage::TestResult(outcome));
            });
        }
        ConnectivityMessage::TestResult(outcome) => handle_outcome(shared, peer, outcome),
    }
}

fn handle_outcome(shared: &Shared, tester: DeviceId, outcome: TestOutcome) {
    let (roster, now) = (shared.directory.get_roster(), shared.connectivity.start_time.elapsed());
    shared.connectivity.monitor.lock().handle_outcome(tester, outcome, &roster, now);
}

pub(super) fn handle_disconnect(shared: &Shared, peer: DeviceId) {
    shared.connectivity.registrar.lock().handle_disconnect(peer);
    handle_outcome(shared, peer, TestOutcome::Inconclusive);
}

/// Records that `peer` has dialed one of this device's addresses.
pub(super) fn record_connection(shared: &Shared, peer: DeviceId) {
    let (roster, now) = (shared.directory.get_roster(), shared.connectivity.start_time.elapsed());
    shared.connectivity.monitor.lock().record_connection(peer, &roster, now);
}

async fn test_peer(shared: &Shared, peer: DeviceId, addresses: &[String]) -> TestOutcome {
    if shared.directory.locate_peer(peer).is_none_or(|location| location.addresses != addresses) {
        return TestOutcome::Inconclusive;
    }
    let mut results = FuturesUnordered::from_iter(addresses.iter().map(|address| test_address(shared, peer, address)));
    let mut is_conclusive = true;
    while let Some(result) = results.next().await {
        match result {
            Ok(true) => return TestOutcome::Reached,
            Ok(false) => {}
            Err(_) => is_conclusive = false,
        }
    }
    let is_failure = is_conclusive && shared.connectivity.monitor.lock().is_reliable_tester();
    if is_failure { TestOutcome::Failed } else { TestOutcome::Inconclusive }
}

/// Returns whether `address` leads to `peer`. It fails if a name server or a busy daemon leaves that open.
async fn test_address(shared: &Shared, peer: DeviceId, address: &str) -> io::Result<bool> {
    let socket_addresses = SYSTEM_RESOLVER.resolve_address(address).await?;
    let connect = |address| timeout(TEST_CONNECT_TIMEOUT, TcpStream::connect(address));
    let mut results = FuturesUnordered::from_iter(socket_addresses.into_iter().map(connect));
    while let Some(result) = results.next().await {
        if let Ok(Ok(socket)) = result
            && timeout(HANDSHAKE_TIMEOUT, shared.tls.connect(socket, peer)).await?.is_ok()
        {
            return Ok(true);
        }
    }
    Ok(false)
}
