//! Bounds the connections to the web page, since every local user can reach its port.

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A browser opens 6 connections per host. Further ones wait in the kernel's backlog and take no descriptor.
const MAX_CONNECTION_COUNT: usize = 64;

struct BoundedListener {
    listener: TcpListener,
    permits: Arc<Semaphore>,
}

/// Serves as the connection's `ConnectInfo`, which axum keeps until the connection closes.
#[derive(Clone, Debug)]
struct ConnectionPermit {
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl Listener for BoundedListener {
    type Io = TcpStream;
    type Addr = ConnectionPermit;

    async fn accept(&mut self) -> (TcpStream, ConnectionPermit) {
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (stream, _) = Listener::accept(&mut self.listener).await;
        (stream, ConnectionPermit { _permit: Some(Arc::new(permit)) })
    }

    fn local_addr(&self) -> io::Result<ConnectionPermit> {
        Ok(ConnectionPermit { _permit: None })
    }
}

impl Connected<IncomingStream<'_, BoundedListener>> for ConnectionPermit {
    fn connect_info(stream: IncomingStream<'_, BoundedListener>) -> Self {
        stream.remote_addr().clone()
    }
}

pub(super) async fn serve_router(listener: TcpListener, router: Router) -> io::Result<()> {
    let listener = BoundedListener { listener, permits: Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)) };
    axum::serve(listener, router.into_make_service_with_connect_info::<ConnectionPermit>()).await
}
