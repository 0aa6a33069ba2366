//! Opens a connection to a device by whichever route works: to its addresses, in reverse, or through a gateway.
//!
//! Links, guest requests and streams all dial here. Every route ends in the same mutual TLS handshake with the peer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Either};
use reelswarm_crypto::DeviceId;
use reelswarm_proto::connectivity::{ConnectivityMessage, DialPlan};
use tokio::time::{sleep, timeout};

use super::address_race::race_addresses;
use super::callback::{Callback, find_broker};
use super::forwarding::{dial_through_gateways, locate_gateways};
use super::handshake::{HANDSHAKE_TIMEOUT, Hello, exchange_guest_frames, write_handshake};
use super::handshake_pacer::HandshakePacer;
use super::link::{get_open_link, summarize_links};
use super::tls::TlsStream;
use super::{Shared, Transport};

/// A reverse dial costs no gateway anything, so it gets this lead.
const FORWARDING_DELAY: Duration = Duration::from_millis(250);

/// How a connection came about, and so how this device can open another one to the same peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// This device has dialed the peer at this address.
    Direct(SocketAddr),
    /// This device has dialed this gateway.
    Forwarded(DeviceId),
    /// The peer has dialed.
    Inbound,
    /// The peer has dialed this gateway.
    Tunneled(DeviceId),
}

impl Route {
    pub fn get_gateway(self) -> Option<DeviceId> {
        match self {
            Self::Forwarded(gateway) | Self::Tunneled(gateway) => Some(gateway),
            Self::Direct(_) | Self::Inbound => None,
        }
    }

    pub fn has_gateway(self) -> bool {
        self.get_gateway().is_some()
    }
}

impl Transport {
    pub async fn request_as_guest(&self, addresses: &[String], peer: DeviceId, request: &[u8]) -> io::Result<Vec<u8>> {
        exchange_guest_frames(open_stream(&self.0, addresses, peer, Hello::Guest).await?, request).await
    }
}

/// Opens a connection outside any link.
pub(super) async fn open_stream(
    shared: &Arc<Shared>,
    addresses: &[String],
    peer: DeviceId,
    hello: Hello,
) -> io::Result<TlsStream> {
    let (mut stream, _) = dial_device(shared, addresses, peer, None).await?;
    write_handshake(&mut stream, hello).await?;
    Ok(stream)
}

/// The caller sends the first `Hello` on the stream, whichever side has dialed it.
pub(super) async fn dial_device(
    shared: &Arc<Shared>,
    addresses: &[String],
    peer: DeviceId,
    pacer: Option<&HandshakePacer>,
) -> io::Result<(TlsStream, Route)> {
    let direct_dial = dial_addresses(shared, addresses, peer, pacer).boxed();
    let Some(plan) = plan_dial(shared, peer) else { return direct_dial.await };
    let indirect_dial = async { timeout(HANDSHAKE_TIMEOUT, dial_indirectly(shared, peer)).await? }.boxed();
    race_with_fallback(direct_dial, sleep(plan.delay), indirect_dial).await
}

/// Takes the route of the link's primary connection, and the peer's `addresses` only if it is no longer at that one.
pub(super) async fn dial_lane(
    shared: &Shared,
    addresses: &[String],
    peer: DeviceId,
    route: Route,
) -> io::Result<(TlsStream, Route)> {
    let result = match route {
        Route::Forwarded(gateway) => return Box::pin(dial_forwarded(shared, vec![gateway], peer)).await,
        Route::Direct(address) => dial_addresses(shared, &[address.to_string()], peer, None).await.ok(),
        Route::Inbound | Route::Tunneled(_) => None,
    };
    match result {
        Some(connection) => Ok(connection),
        None => dial_addresses(shared, addresses, peer, None).await,
    }
}

pub(super) async fn dial_addresses(
    shared: &Shared,
    addresses: &[String],
    peer: DeviceId,
    pacer: Option<&HandshakePacer>,
) -> io::Result<(TlsStream, Route)> {
    let stream = race_addresses(&shared.tls, addresses, peer, pacer).await?;
    let socket = stream.get_ref().0.socket();
    shared.connectivity.record_source_address(socket.local_addr()?.ip());
    let route = Route::Direct(socket.peer_addr()?);
    Ok((stream, route))
}

fn plan_dial(shared: &Shared, peer: DeviceId) -> Option<DialPlan> {
    let roster = shared.directory.get_roster();
    let has_gateway = roster.list_gateways(peer).iter().any(|gateway| *gateway != shared.own_id);
    let links = (has_gateway && shared.directory.is_current(peer)).then(|| summarize_links(shared, &roster));
    let has_link = get_open_link(shared, peer).is_some();
    DialPlan::new(roster.get_access(peer), has_link, shared.connectivity.accepts_connections(), links)
}

async fn dial_indirectly(shared: &Arc<Shared>, peer: DeviceId) -> io::Result<(TlsStream, Route)> {
    // Other dials may have succeeded since this one began.
    let plan = plan_dial(shared, peer).ok_or_else(|| io::Error::other("no other route applies"))?;
    let (callback, link) = (Callback::register(shared, peer), get_open_link(shared, peer));
    let mut broker = None;
    if plan.needs_broker {
        broker = Some(find_broker(shared, peer, callback.nonce, plan.should_reverse).await?);
    } else if let Some(link) = link.as_ref().filter(|_| plan.should_reverse) {
        link.queue_connectivity(&ConnectivityMessage::Callback(callback.nonce));
    }
    let mut gateways = shared.directory.get_roster().list_gateways(peer);
    gateways.retain(|gateway| *gateway != shared.own_id);
    gateways.sort_by_cached_key(|gateway| (Some(*gateway) != broker, get_open_link(shared, *gateway).is_none()));
    let reverse_dial = async { Ok((callback.receive_stream(link).await?, Route::Inbound)) }.boxed();
    let forwarded_dial = dial_forwarded(shared, gateways, peer).boxed();
    match (plan.should_reverse, plan.should_forward) {
        (true, true) => race_with_fallback(reverse_dial, sleep(FORWARDING_DELAY), forwarded_dial).await,
        (true, false) => reverse_dial.await,
        (false, _) => forwarded_dial.await,
    }
}

async fn dial_forwarded(shared: &Shared, gateways: Vec<DeviceId>, peer: DeviceId) -> io::Result<(TlsStream, Route)> {
    let gateways = locate_gateways(&*shared.directory, gateways);
    let (stream, gateway) = dial_through_gateways(&shared.tls, &gateways, peer, None).await?;
    shared.connectivity.record_source_address(stream.get_ref().0.socket().local_addr()?.ip());
    Ok((stream, Route::Forwarded(gateway)))
}

/// Starts `fallback` beside `preferred` once that has failed or `trigger` has completed, and returns the first success.
/// An error has both messages, and the kind of the one that got a reply. Nested handshakes would overflow the stack
/// without the boxes.
pub(super) async fn race_with_fallback<T>(
    mut preferred: BoxFuture<'_, io::Result<T>>,
    trigger: impl Future<Output = ()>,
    mut fallback: BoxFuture<'_, io::Result<T>>,
) -> io::Result<T> {
    let first_result = tokio::select! {
        result = &mut preferred => Either::Left(result),
        result = async { trigger.await; (&mut fallback).await } => Either::Right(result),
    };
    let (preferred_error, fallback_error) = match first_result {
        Either::Left(Ok(value)) | Either::Right(Ok(value)) => return Ok(value),
        Either::Left(Err(error)) => match fallback.await {
            Ok(value) => return Ok(value),
            Err(fallback_error) => (error, fallback_error),
        },
        Either::Right(Err(fallback_error)) => match preferred.await {
            Ok(value) => return Ok(value),
            Err(error) => (error, fallback_error),
        },
    };
    let error = if preferred_error.kind() == io::ErrorKind::TimedOut { &fallback_error } else { &preferred_error };
    Err(io::Error::new(error.kind(), format!("{preferred_error}; {fallback_error}")))
}
