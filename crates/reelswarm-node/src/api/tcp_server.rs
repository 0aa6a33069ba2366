//! Serves HTTP on the ports of the web page, playback and the metrics, which unauthenticated clients can reach.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, HeaderValue, Request};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::accept_retry::retry_accept;

/// A browser opens 6 connections per host. At the limit, a new connection replaces the one with the lowest `Activity`,
/// or is closed if every connection waits for a reply.
const MAX_CONNECTION_COUNT: usize = 64;

/// Each state with the time at which it began.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Idle(Instant),
    /// A client that does not read can keep this state without a token, so it does not exclude a replacement.
    SendingBody(Instant),
    /// From the end of a request's headers until its reply.
    AwaitingReply,
}

/// Owned by the body of a reply.
struct BodyGuard(Arc<Mutex<Activity>>);

impl Drop for BodyGuard {
    fn drop(&mut self) {
        *self.0.lock() = Activity::Idle(Instant::now());
    }
}

struct Connection {
    task: AbortOnDropHandle<()>,
    activity: Arc<Mutex<Activity>>,
}

pub(super) async fn serve_router(listener: TcpListener, router: Router) -> Infallible {
    let mut connections = Vec::<Connection>::new();
    loop {
        let (stream, client_address) = retry_accept(|| listener.accept()).await;
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() == MAX_CONNECTION_COUNT {
            let lowest = connections.iter().map(|connection| *connection.activity.lock()).zip(0..).min();
            let Some((Activity::Idle(_) | Activity::SendingBody(_), index)) = lowest else {
                continue;
            };
            let task = connections.swap_remove(index).task;
            task.abort();
            // The descriptor is closed before the next one is accepted.
            let _ = task.await;
        }
        connections.push(spawn_connection(stream, client_address, router.clone()));
    }
}

/// Each request has `client_address` as an extension.
fn spawn_connection(stream: TcpStream, client_address: SocketAddr, router: Router) -> Connection {
    let activity = Arc::new(Mutex::new(Activity::Idle(Instant::now())));
    let (router, shared_activity) = (TowerToHyperService::new(router), activity.clone());
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(client_address);
        let (response, activity) = (router.call(request), shared_activity.clone());
        async move {
            *activity.lock() = Activity::AwaitingReply;
            let Ok(response) = response.await;
            *activity.lock() = Activity::SendingBody(Instant::now());
            let guard = BodyGuard(activity);
            // Unlike `map_frame`, this keeps the length of the body.
            let attach_guard = move |error| {
                let _guard = &guard;
                error
            };
            Ok::<_, Infallible>(response.map(|body| body.map_err(attach_guard)))
        }
    });
    let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
    Connection { task: AbortOnDropHandle::new(tokio::spawn(async { drop(connection.await) })), activity }
}

/// `Host` detects DNS rebinding. `Origin` detects another site's requests; a same-origin `GET` omits it.
pub(super) fn check_origin(headers: &HeaderMap, address: SocketAddr) -> Result<(), String> {
    if !headers.get_all(HOST).iter().map(HeaderValue::as_bytes).eq([address.to_string().as_bytes()]) {
        return Err(format!("the Host header must be {address}; open the address that reelswarm has printed"));
    }
    let expected = format!("http://{address}");
    if headers.get_all(ORIGIN).iter().any(|origin| origin.as_bytes() != expected.as_bytes()) {
        return Err(format!("the Origin header must be absent or {expected}"));
    }
    Ok(())
}
