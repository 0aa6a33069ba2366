//! Dials in reverse: asks a peer that accepts no connection to dial this device, on their link or through a broker.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use reelswarm_crypto::DeviceId;
use reelswarm_proto::connectivity::{ConnectivityMessage, DialNonce, REGISTRATION_COUNT};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Shared;
use super::dial::dial_addresses;
use super::handshake::{HANDSHAKE_TIMEOUT, Hello, write_handshake};
use super::link::{LinkHandle, with_link};
use super::listener::serve_stream;
use super::tls::TlsStream;

/// After this time without an answer, the next broker is also asked.
const BROKER_INTERVAL: Duration = Duration::from_millis(400);
/// Covers the dial of a broker in another site, and its answer.
const BROKER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct PendingRequests {
    callbacks: HashMap<(DeviceId, DialNonce), oneshot::Sender<TlsStream>>,
    /// Each receives brokers, and whether they have a link to the target.
    searches: HashMap<DialNonce, mpsc::Sender<(DeviceId, bool)>>,
}

impl PendingRequests {
    pub fn deliver_stream(&mut self, peer: DeviceId, nonce: DialNonce, stream: TlsStream) -> io::Result<()> {
        let result = self.callbacks.remove(&(peer, nonce)).and_then(|sender| sender.send(stream).ok());
        result.ok_or_else(|| io::Error::other("no request waits for this callback"))
    }

    pub fn deliver_answer(&self, broker: DeviceId, nonce: DialNonce, has_link: bool) {
        if let Some(sender) = self.searches.get(&nonce) {
            // Only a broker that answers twice fills the queue.
            let _ = sender.try_send((broker, has_link));
        }
    }
}

/// Awaits a connection from one peer that starts with `Hello::Callback(nonce)`.
pub(super) struct Callback {
    pub nonce: DialNonce,
    receiver: oneshot::Receiver<TlsStream>,
}

impl Callback {
    pub fn register(shared: &Shared, peer: DeviceId) -> Self {
        let (nonce, (sender, receiver)) = (rand::random(), oneshot::channel());
        let callbacks = &mut shared.pending_requests.lock().callbacks;
        callbacks.retain(|_, sender| !sender.is_closed());
        callbacks.insert((peer, nonce), sender);
        Self { nonce, receiver }
    }

    /// Fails early if `link`, which has carried the request, closes.
    pub async fn receive_stream(self, link: Option<LinkHandle>) -> io::Result<TlsStream> {
        tokio::select! {
            result = timeout(HANDSHAKE_TIMEOUT, self.receiver) => result?.map_err(io::Error::other),
            Some(()) = OptionFuture::from(link.as_ref().map(LinkHandle::wait_until_closed)) => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

/// Returns a broker that has a link to `target`. With `should_dial`, it has asked `target` for a callback.
pub(super) async fn find_broker(
    shared: &Arc<Shared>,
    target: DeviceId,
    nonce: DialNonce,
    should_dial: bool,
) -> io::Result<DeviceId> {
    let mut brokers = shared.directory.get_roster().list_brokers(target);
    brokers.retain(|broker| *broker != shared.own_id);
    let (sender, mut answers) = mpsc::channel(brokers.len().max(1));
    {
        let searches = &mut shared.pending_requests.lock().searches;
        searches.retain(|_, sender| !sender.is_closed());
        searches.insert(nonce, sender);
    }
    let (mut brokers, mut request_count, mut answer_count) = (brokers.into_iter(), 0, 0);
    loop {
        let broker = brokers.next().filter(|_| answer_count < REGISTRATION_COUNT);
        if let Some(broker) = broker {
            let request = ConnectivityMessage::FindDevice { target, nonce, should_dial };
            with_link(shared, broker, |link| link.queue_connectivity(&request));
            request_count += 1;
        } else if answer_count >= request_count {
            break;
        }
        match timeout(if broker.is_some() { BROKER_INTERVAL } else { BROKER_TIMEOUT }, answers.recv()).await {
            Ok(Some((broker, true))) => return Ok(broker),
            Ok(_) => answer_count += 1,
            Err(_) if broker.is_none() => break,
            Err(_) => {}
        }
    }
    Err(io::Error::other("it accepts no connection, and has no link to a gateway or another broker"))
}

/// Dials `peer`, and serves the connection as if `peer` had dialed it.
pub(super) fn answer_request(shared: &Arc<Shared>, peer: DeviceId, nonce: DialNonce) {
    let Ok(permit) = shared.lane_permits.clone().try_acquire_owned() else { return };
    let owner = shared.clone();
    shared.worker_runtime.spawn(async move {
        let addresses = owner.directory.locate_peer(peer).unwrap_or_default().addresses;
        let exchange = async {
            let (mut stream, route) = dial_addresses(&owner, &addresses, peer, None).await?;
            write_handshake(&mut stream, Hello::Callback(nonce)).await?;
            serve_stream(&owner, stream, peer, None, route).await
        };
        if let Err(error) = exchange.await {
            tracing::debug!(%peer, %error, "callback connection failed");
        }
        drop(permit);
    });
}
