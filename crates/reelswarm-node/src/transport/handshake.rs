//! Dialing, and the first frame that each side sends after the TLS handshake.
//!
//! The frame starts with the sender's wire version. A later version may only append to [`Hello`] and [`HelloReply`].

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, SigningKey};
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::address_race::race_addresses;
use super::frame::{FrameKind, read_payload, write_frame};
use super::handshake_pacer::HandshakePacer;
use super::tls::{TlsIdentity, TlsStream};

/// Covers three round trips on a saturated link and one lost SYN.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a durable write at the responder and a full response on a slow link.
pub const GUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// A random number that one side draws for each link. It tells a second connection of a live link
/// from the first connection of a peer that has restarted.
pub type LinkNonce = [u8; 8];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Hello {
    Primary(LinkNonce),
    Lane(LinkNonce),
    Guest,
    Upload,
    /// Answers the request with this nonce. The accepting side sends the next `Hello`.
    Callback(LinkNonce),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum HelloReply {
    Accepted(LinkNonce),
    Refused,
}

pub async fn write_handshake(stream: &mut TlsStream, message: impl Serialize) -> io::Result<()> {
    let payload = postcard::to_stdvec(&(WIRE_VERSION, message)).map_err(io::Error::other)?;
    write_frame(stream, FrameKind::Handshake, &payload).await
}

/// Calls `on_version` with the peer's wire version, also if that is refused.
pub async fn read_handshake<T: DeserializeOwned>(
    stream: &mut TlsStream,
    on_version: impl FnOnce(u16),
) -> io::Result<T> {
    let payload = read_payload(stream, FrameKind::Handshake).await?;
    let (version, message) = postcard::take_from_bytes::<u16>(&payload).map_err(io::Error::other)?;
    on_version(version);
    if version < STABLE_WIRE_VERSION {
        return Err(io::Error::other(format!(
            "peer has wire version {version}, expected at least {STABLE_WIRE_VERSION}; upgrade reelswarm on it"
        )));
    }
    postcard::from_bytes(message).map_err(io::Error::other)
}

/// Races `addresses`, and sends `hello` on the first one that proves to be `peer`.
pub async fn connect(
    tls: &TlsIdentity,
    addresses: &[String],
    peer: DeviceId,
    hello: Hello,
    pacer: Option<&HandshakePacer>,
) -> io::Result<TlsStream> {
    let mut stream = race_addresses(tls, addresses, peer, pacer).await?;
    write_handshake(&mut stream, hello).await?;
    Ok(stream)
}

/// Races `addresses` only if there is no `preferred_address`, or `peer` is no longer at it.
pub async fn dial_peer(
    tls: &TlsIdentity,
    preferred_address: Option<SocketAddr>,
    addresses: &[String],
    peer: DeviceId,
    hello: Hello,
    pacer: Option<&HandshakePacer>,
    on_version: impl FnOnce(u16),
) -> io::Result<(TlsStream, HelloReply)> {
    let preferred_addresses = Vec::from_iter(preferred_address.map(|address| address.to_string()));
    let mut stream = match connect(tls, &preferred_addresses, peer, hello, pacer).await {
        Ok(stream) => stream,
        Err(_) => connect(tls, addresses, peer, hello, pacer).await?,
    };
    let reply = timeout(HANDSHAKE_TIMEOUT, read_handshake(&mut stream, on_version)).await??;
    Ok((stream, reply))
}

/// Sends one request to `peer` without being a current device in its view. Needs no [`super::Transport`].
/// An error after `peer` has proved its key has the kind [`io::ErrorKind::ConnectionAborted`].
pub async fn request_as_guest(
    signing_key: &SigningKey,
    addresses: &[String],
    peer: DeviceId,
    request: &[u8],
) -> io::Result<Vec<u8>> {
    let stream = connect(&TlsIdentity::new(signing_key), addresses, peer, Hello::Guest, None).await?;
    exchange_guest_frames(stream, request)
        .await
        .map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error))
}

pub async fn exchange_guest_frames(mut stream: TlsStream, request: &[u8]) -> io::Result<Vec<u8>> {
    timeout(GUEST_TIMEOUT, async {
        write_frame(&mut stream, FrameKind::GuestRequest, request).await?;
        read_payload(&mut stream, FrameKind::GuestResponse).await
    })
    .await?
}
