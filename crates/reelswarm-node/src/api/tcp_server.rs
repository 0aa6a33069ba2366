//! Serves HTTP on the ports of the web page, playback and the metrics, which unauthenticated clients can reach.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, HeaderValue, Request};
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

/// A browser opens 6 connections per host. At the limit, a new connection replaces the one that has been idle longest,
/// or is closed if every connection waits for a reply.
const MAX_CONNECTION_COUNT: usize = 64;

struct Connection {
    task: AbortOnDropHandle<()>,
    /// `None` from the end of a request's headers until its reply.
    idle_since: Arc<Mutex<Option<Instant>>>,
}

pub(super) async fn serve_router(listener: TcpListener, router: Router) -> Infallible {
    let mut connections = Vec::<Connection>::new();
    loop {
        let (stream, client_address) = retry_accept(|| listener.accept()).await;
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() == MAX_CONNECTION_COUNT {
            let idle_times = connections.iter().map(|connection| *connection.idle_since.lock());
            let Some((_, index)) = idle_times.zip(0..).filter_map(|(time, index)| Some((time?, index))).min() else {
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
    let idle_since = Arc::new(Mutex::new(Some(Instant::now())));
    let (router, shared_idle_since) = (TowerToHyperService::new(router), idle_since.clone());
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(client_address);
        let (response, idle_since) = (router.call(request), shared_idle_since.clone());
        async move {
            *idle_since.lock() = None;
            let response = response.await;
            *idle_since.lock() = Some(Instant::now());
            response
        }
    });
    let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
    Connection { task: AbortOnDropHandle::new(tokio::spawn(async { drop(connection.await) })), idle_since }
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
