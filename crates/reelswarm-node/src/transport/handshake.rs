//! The first frame that each side sends after the TLS handshake.
//!
//! The frame starts with the sender's wire version. A later version may only append to [`Hello`] and [`HelloReply`].

use std::io;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_proto::connectivity::{DialNonce, GatewayPass};
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::frame::{FrameKind, read_payload, write_frame};
use super::tls::TlsStream;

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
    Callback(DialNonce),
    /// Asks a gateway for a connection to `target`. Only a device that is not current needs `pass`.
    Forward {
        target: DeviceId,
        pass: Option<GatewayPass>,
    },
    /// From a gateway: the handshake of another device follows on the bare socket.
    Tunnel,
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

/// Sends `hello`, which asks for a link, and returns the peer's reply.
pub async fn exchange_hello(
    stream: &mut TlsStream,
    hello: Hello,
    on_version: impl FnOnce(u16),
) -> io::Result<HelloReply> {
    write_handshake(stream, hello).await?;
    timeout(HANDSHAKE_TIMEOUT, read_handshake(stream, on_version)).await?
}

pub async fn exchange_guest_frames(mut stream: TlsStream, request: &[u8]) -> io::Result<Vec<u8>> {
    timeout(GUEST_TIMEOUT, async {
        write_frame(&mut stream, FrameKind::GuestRequest, request).await?;
        read_payload(&mut stream, FrameKind::GuestResponse).await
    })
    .await?
}
