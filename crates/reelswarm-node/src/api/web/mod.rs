//! The web page: the embedded assets and the API's router on a loopback TCP port. `docs/web-page.md` specifies it.
//!
//! The port stays closed until a client of the Unix socket requests the page's address.

mod assets;
mod guard;
mod page_routes;

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use tokio::net::TcpListener;
use tokio::sync::{OnceCell, mpsc};

use self::guard::Guard;
use super::messages::WebPageAddress;
use super::tcp_server::serve_router;
use crate::blocking::run_blocking;
use crate::catalog::Catalog;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;
use crate::local_path::LocalPath;

const LAUNCH_FILE_NAME: &str = "web-page.html";
const TOKEN_BYTES: usize = 32;

/// Opens the port on demand and passes it to the [`WebServer`].
pub(super) struct WebPage {
    data_directory: DataDirectory,
    address: OnceCell<WebPageAddress>,
    sender: mpsc::Sender<(TcpListener, Guard, Catalog)>,
}

pub(super) struct WebServer(mpsc::Receiver<(TcpListener, Guard, Catalog)>);

impl WebPage {
    pub(super) fn new(data_directory: DataDirectory) -> (Self, WebServer) {
        let (sender, receiver) = mpsc::channel(1);
        (Self { data_directory, address: OnceCell::new(), sender }, WebServer(receiver))
    }

    /// Returns the same address until the daemon stops.
    pub(super) async fn open_port(&self, catalog: &Catalog) -> Result<WebPageAddress, NodeError> {
        self.address.get_or_try_init(|| self.bind_listener(catalog)).await.cloned()
    }

    async fn bind_listener(&self, catalog: &Catalog) -> Result<WebPageAddress, NodeError> {
        let describe_error = |error| NodeError::from_io("cannot open a loopback port for the web page", error);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.map_err(describe_error)?;
        let host = listener.local_addr().map_err(describe_error)?;
        let token = hex::encode(rand::random::<[u8; TOKEN_BYTES]>());
        let launch_path = self.data_directory.path().join(LAUNCH_FILE_NAME);
        let address = WebPageAddress {
            // A browser sends the fragment to no server.
            url: format!("http://{host}/#token={token}"),
            launch_path: LocalPath::resolve(&launch_path).map_err(describe_io_error("resolve", &launch_path))?,
        };
        let address = run_blocking(move || {
            write_launch_file(&address).map(|()| address).map_err(describe_io_error("write", &launch_path))
        })
        .await?;
        let result = self.sender.try_send((listener, Guard::new(host, &token), catalog.clone()));
        result.map(|()| address).map_err(|_| NodeError::daemon_stopping())
    }
}

impl WebServer {
    /// Serves the port once it is open, until the future is dropped.
    pub(super) async fn serve_page(mut self, api_router: Router) -> Result<(), NodeError> {
        let Some((listener, guard, catalog)) = self.0.recv().await else { return Ok(()) };
        let guard = Arc::new(guard);
        // The assets contain no data of the group, and a browser cannot attach the token to a navigation.
        let router = api_router
            .merge(page_routes::build_page_router(catalog))
            .layer(from_fn_with_state(guard.clone(), guard::require_token))
            .merge(assets::build_asset_router())
            .layer(from_fn_with_state(guard, guard::enforce_same_origin));
        match serve_router(listener, router).await {}
    }
}

/// The browser is started with this file's path instead of the URL, since other users can read a process's arguments.
fn write_launch_file(address: &WebPageAddress) -> io::Result<()> {
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&*address.launch_path)?;
    let url = &address.url;
    writeln!(file, r#"<!doctype html><title>reelswarm</title><meta http-equiv="refresh" content="0; url={url}">"#)
}
