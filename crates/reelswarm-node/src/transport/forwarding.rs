//! Dials a peer through a gateway.
//!
//! Once the gateway has accepted the request, both leave their TLS session, and the peer's handshake runs on the bare
//! socket. Each side sends nothing between its frame and the other's answer, so no TLS reader consumes a later byte.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use reelswarm_crypto::{DeviceId, SigningKey};
use reelswarm_proto::connectivity::GatewayPass;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::PeerDirectory;
use super::address_race::race_addresses;
use super::dial::race_with_fallback;
use super::handshake::{HANDSHAKE_TIMEOUT, Hello, exchange_guest_frames, read_handshake, write_handshake};
use super::tls::{TlsIdentity, TlsStream};

/// After this time without a connection to one gateway, the next is also dialed. A joiner gives the inviting device's
/// own addresses the same lead.
const GATEWAY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gateway {
    pub device_id: DeviceId,
    pub addresses: Vec<String>,
}

/// What a device that is not a member needs in order to reach the signer of `pass`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayAccess {
    pub gateways: Vec<Gateway>,
    pub pass: GatewayPass,
}

/// The answer to `Hello::Forward` and `Hello::Tunnel`.
pub(super) type ForwardingReply = Result<(), ForwardingRefusal>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(super) enum ForwardingRefusal {
    #[error("it is no longer a gateway")]
    NoGateway,
    #[error("it forwards only between current devices, and for a token that has not expired")]
    NotPermitted,
    #[error("it forwards too many connections")]
    Busy,
    #[error("it cannot reach the device")]
    Unreachable,
}

pub fn locate_gateways(directory: &dyn PeerDirectory, device_ids: Vec<DeviceId>) -> Vec<Gateway> {
    let locate = |device_id| Some(Gateway { device_id, addresses: directory.locate_peer(device_id)?.addresses });
    device_ids.into_iter().filter_map(locate).collect()
}

/// Tries `gateways` in order, and returns the stream to `peer` with the gateway that forwards it.
pub(super) fn dial_through_gateways<'a>(
    tls: &'a TlsIdentity,
    gateways: &'a [Gateway],
    peer: DeviceId,
    pass: Option<GatewayPass>,
) -> BoxFuture<'a, io::Result<(TlsStream, DeviceId)>> {
    Box::pin(async move {
        let (gateway, others) = gateways.split_first().ok_or_else(|| io::Error::other("no gateway is known"))?;
        let is_connected = AtomicBool::new(false);
        let attempt = async {
            let stream = race_addresses(tls, &gateway.addresses, gateway.device_id, None).await?;
            is_connected.store(true, Ordering::Relaxed);
            let socket = request_socket(stream, Hello::Forward { target: peer, pass }).await?;
            Ok((timeout(HANDSHAKE_TIMEOUT, tls.connect(socket, peer)).await??, gateway.device_id))
        };
        let describe = |error: io::Error| {
            io::Error::new(error.kind(), format!("gateway {}: {error}", gateway.addresses.join(", ")))
        };
        let attempt = attempt.map_err(describe).boxed();
        if others.is_empty() {
            return attempt.await;
        }
        // While one gateway dials a sleeping peer, the others are not asked to do the same.
        let trigger = async {
            sleep(GATEWAY_INTERVAL).await;
            if is_connected.load(Ordering::Relaxed) {
                std::future::pending().await
            }
        };
        race_with_fallback(attempt, trigger, dial_through_gateways(tls, others, peer, pass)).await
    })
}

/// Sends `hello`, and returns the bare socket if the other side accepts.
pub(super) async fn request_socket(mut stream: TlsStream, hello: Hello) -> io::Result<TcpStream> {
    write_handshake(&mut stream, hello).await?;
    timeout(HANDSHAKE_TIMEOUT, read_handshake::<ForwardingReply>(&mut stream, drop)).await??.map_err(|refusal| {
        // A joiner repeats its request after a reset, as for a busy inviter.
        let is_busy = refusal == ForwardingRefusal::Busy;
        io::Error::new(if is_busy { io::ErrorKind::ConnectionReset } else { io::ErrorKind::Other }, refusal)
    })?;
    Ok(leave_tls(stream))
}

/// The other side of [`request_socket`].
pub(super) async fn grant_socket(mut stream: TlsStream) -> io::Result<TcpStream> {
    write_handshake(&mut stream, ForwardingReply::Ok(())).await?;
    Ok(leave_tls(stream))
}

fn leave_tls(stream: TlsStream) -> TcpStream {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0.into_socket(),
        TlsStream::Server(stream) => stream.into_inner().0.into_socket(),
    }
}

/// Sends one request to `peer` without being a current device in its view. Needs no [`super::Transport`].
/// An error after `peer` has proved its key has the kind [`io::ErrorKind::ConnectionAborted`].
pub async fn request_as_guest(
    signing_key: &SigningKey,
    addresses: &[String],
    access: Option<&GatewayAccess>,
    peer: DeviceId,
    request: &[u8],
) -> io::Result<Vec<u8>> {
    let tls = TlsIdentity::new(signing_key);
    let direct_dial = race_addresses(&tls, addresses, peer, None).boxed();
    let mut stream = match access {
        Some(GatewayAccess { gateways, pass }) => {
            let forwarded_dial = async { Ok(dial_through_gateways(&tls, gateways, peer, Some(*pass)).await?.0) };
            race_with_fallback(direct_dial, sleep(GATEWAY_INTERVAL), forwarded_dial.boxed()).await?
        }
        None => direct_dial.await?,
    };
    write_handshake(&mut stream, Hello::Guest).await?;
    exchange_guest_frames(stream, request)
        .await
        .map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error))
}
