//! Opens a connection outside any link. A peer that has a link but accepts no inbound connection is asked to dial it.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use reelswarm_crypto::DeviceId;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::frame::FrameKind;
use super::handshake::{HANDSHAKE_TIMEOUT, Hello, LinkNonce, connect, exchange_guest_frames, write_handshake};
use super::listener::serve_stream;
use super::tls::TlsStream;
use super::{Shared, Transport};

/// Precedes the nonce of a request. No `ControlMessage` has this variant index, so an earlier build ignores it.
const REQUEST_PREFIX: [u8; 1] = [127];
/// A direct dial that takes longer continues beside the request.
const REQUEST_DELAY: Duration = Duration::from_millis(500);

pub(super) type PendingCallbacks = HashMap<(DeviceId, LinkNonce), oneshot::Sender<TlsStream>>;

impl Transport {
    pub async fn request_as_guest(&self, addresses: &[String], peer: DeviceId, request: &[u8]) -> io::Result<Vec<u8>> {
        exchange_guest_frames(open_stream(&self.0, addresses, peer, Hello::Guest).await?, request).await
    }
}

pub(super) async fn open_stream(
    shared: &Shared,
    addresses: &[String],
    peer: DeviceId,
    hello: Hello,
) -> io::Result<TlsStream> {
    let mut dial = pin!(connect(&shared.tls, addresses, peer, hello, None));
    match timeout(REQUEST_DELAY, &mut dial).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(error)) => request_callback(shared, peer, hello).await.map_err(|_| error),
        Err(_) => {
            let attempts = [dial.boxed(), request_callback(shared, peer, hello).boxed()];
            select_ok(attempts).await.map(|(stream, _)| stream)
        }
    }
}

async fn request_callback(shared: &Shared, peer: DeviceId, hello: Hello) -> io::Result<TlsStream> {
    let link = shared.links.lock().get(&peer).cloned().ok_or(io::ErrorKind::NotConnected)?;
    let (nonce, (sender, receiver)) = (rand::random::<LinkNonce>(), oneshot::channel());
    {
        let mut callbacks = shared.pending_callbacks.lock();
        callbacks.retain(|_, sender| !sender.is_closed());
        callbacks.insert((peer, nonce), sender);
    }
    link.queue_message(FrameKind::Control, [&REQUEST_PREFIX[..], &nonce].concat());
    let mut stream = tokio::select! {
        result = timeout(HANDSHAKE_TIMEOUT, receiver) => result?.map_err(io::Error::other)?,
        () = link.wait_until_closed() => return Err(io::ErrorKind::NotConnected.into()),
    };
    write_handshake(&mut stream, hello).await?;
    Ok(stream)
}

/// Returns `None` for any other control message.
pub(super) fn decode_request(message: &[u8]) -> Option<LinkNonce> {
    message.strip_prefix(&REQUEST_PREFIX)?.try_into().ok()
}

/// Dials `peer`, and serves the connection as if `peer` had dialed it.
pub(super) fn answer_request(shared: &Arc<Shared>, peer: DeviceId, nonce: LinkNonce) {
    let Ok(permit) = shared.lane_permits.clone().try_acquire_owned() else { return };
    let owner = shared.clone();
    shared.lane_runtime.spawn(async move {
        let addresses = owner.directory.locate_peer(peer).unwrap_or_default().addresses;
        let exchange = async {
            let stream = connect(&owner.tls, &addresses, peer, Hello::Callback(nonce), None).await?;
            serve_stream(&owner, stream, peer, None).await
        };
        if let Err(error) = exchange.await {
            tracing::debug!(%peer, %error, "callback connection failed");
        }
        drop(permit);
    });
}
