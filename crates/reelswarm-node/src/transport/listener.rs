//! Accepts connections and hands each one to a link, the guest handler, the upload handler or the gateway.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use reelswarm_crypto::DeviceId;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::dial::Route;
use super::forwarding::grant_socket;
use super::frame::{FrameKind, read_payload, write_frame};
use super::handshake::{GUEST_TIMEOUT, HANDSHAKE_TIMEOUT, Hello, HelloReply, read_handshake, write_handshake};
use super::link::{self, Connection};
use super::socket::configure_socket;
use super::tls::TlsStream;
use super::{GuestRequest, Shared, UploadStream, connectivity, gateway, spawn_on_event_loop};
use crate::accept_retry::retry_accept;

/// Connections that have not proved membership yet. At the limit the oldest one is closed, so
/// connections that stay silent cannot lock members out.
const MAX_PENDING_CONNECTION_COUNT: usize = 256;

/// Dropping it closes the listener. The accepted connections stay open.
#[must_use]
pub struct ListenerHandle {
    _stop_sender: oneshot::Sender<()>,
}

pub fn spawn_listener(shared: Arc<Shared>, listener: TcpListener) -> ListenerHandle {
    let (stop_sender, stop_signal) = oneshot::channel();
    spawn_on_event_loop(async {
        tokio::select! {
            _ = stop_signal => {}
            () = accept_connections(shared, listener) => {}
        }
    });
    ListenerHandle { _stop_sender: stop_sender }
}

async fn accept_connections(shared: Arc<Shared>, listener: TcpListener) {
    // The listener moves to this task's runtime, which outlives the one that created it.
    let listener = match listener.into_std().and_then(TcpListener::from_std) {
        Ok(listener) => listener,
        Err(error) => return tracing::error!(%error, "cannot accept connections"),
    };
    let mut pending_tasks = VecDeque::<JoinHandle<()>>::new();
    loop {
        let (socket, remote_address) = retry_accept(|| listener.accept()).await;
        pending_tasks.retain(|task| !task.is_finished());
        if pending_tasks.len() == MAX_PENDING_CONNECTION_COUNT
            && let Some(oldest_task) = pending_tasks.pop_front()
        {
            oldest_task.abort();
        }
        let shared = shared.clone();
        pending_tasks.push_back(tokio::spawn(async move {
            if let Err(error) = handle_connection(&shared, socket).await {
                tracing::debug!(%remote_address, %error, "inbound connection failed");
            }
        }));
    }
}

async fn handle_connection(shared: &Arc<Shared>, socket: TcpStream) -> io::Result<()> {
    configure_socket(&socket)?;
    let remote_address = socket.peer_addr()?;
    let (stream, peer) = timeout(HANDSHAKE_TIMEOUT, shared.tls.accept(socket)).await??;
    serve_stream(shared, stream, peer, Some(remote_address), Route::Inbound).await
}

/// `remote_address` is `None` unless a listener has accepted the connection.
pub(super) async fn serve_stream(
    shared: &Arc<Shared>,
    mut stream: TlsStream,
    peer: DeviceId,
    remote_address: Option<SocketAddr>,
    route: Route,
) -> io::Result<()> {
    let hello = read_handshake(&mut stream, |version| shared.record_peer_version(peer, version));
    match timeout(HANDSHAKE_TIMEOUT, hello).await?? {
        Hello::Guest => {
            let exchange = async {
                let payload = read_payload(&mut stream, FrameKind::GuestRequest).await?;
                let (reply, response) = oneshot::channel();
                let request = GuestRequest { peer, remote_address, payload, reply };
                shared.guest_requests.send(request).await.map_err(io::Error::other)?;
                write_frame(&mut stream, FrameKind::GuestResponse, &response.await.map_err(io::Error::other)?).await?;
                stream.shutdown().await
            };
            timeout(GUEST_TIMEOUT, exchange).await?
        }
        Hello::Upload => {
            let result = shared.uploads.try_send(UploadStream::new(shared, stream, peer));
            result.map_err(|error| io::Error::other(error.to_string()))
        }
        Hello::Callback(nonce) => shared.pending_requests.lock().deliver_stream(peer, nonce, stream),
        Hello::Forward { target, pass } => gateway::handle_request(shared, stream, peer, target, pass).await,
        _ if !shared.directory.is_current(peer) => write_handshake(&mut stream, HelloReply::Refused).await,
        Hello::Tunnel if matches!(route, Route::Tunneled(_)) => Err(io::Error::other("tunnels do not nest")),
        Hello::Tunnel => {
            let socket = grant_socket(stream).await?;
            let (stream, requester) = timeout(HANDSHAKE_TIMEOUT, shared.tls.accept(socket)).await??;
            serve_tunnel(shared, stream, requester, peer).await
        }
        hello @ (Hello::Primary(peer_nonce) | Hello::Lane(peer_nonce)) => {
            let is_lane = matches!(hello, Hello::Lane(_));
            if remote_address.is_some() && !is_lane {
                connectivity::record_connection(shared, peer);
            }
            link::attach_inbound(
                shared,
                peer,
                Box::new(Connection { stream, peer_nonce, is_lane, is_inbound: true, route }),
            );
            Ok(())
        }
    }
}

/// Boxed, because the call is recursive.
fn serve_tunnel(
    shared: &Arc<Shared>,
    stream: TlsStream,
    peer: DeviceId,
    gateway: DeviceId,
) -> BoxFuture<'_, io::Result<()>> {
    Box::pin(serve_stream(shared, stream, peer, None, Route::Tunneled(gateway)))
}
