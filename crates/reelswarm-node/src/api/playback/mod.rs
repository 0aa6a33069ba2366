//! Serves files to players on a loopback TCP port, while they arrive. `docs/api.md` specifies it.
//!
//! The port stays closed until the first `play`. It is not the web page's, so shared content never has that origin.

mod grant;
mod range;
mod response;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use axum::Router;
use axum::extract::{Extension, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use parking_lot::Mutex;
use reelswarm_sys::is_client_owned_by_user;
use tokio::net::TcpListener;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use self::grant::Grant;
pub(super) use self::grant::Media;
use super::tcp_server::{check_origin, serve_router};
use crate::blocking::run_blocking;
use crate::catalog::Catalog;
use crate::error::NodeError;
use crate::transfer::{RangeReader, Transfers};

/// Each address watches the log. A further one ends the address that was used least recently.
const MAX_ADDRESS_COUNT: usize = 64;

const SECURITY_HEADERS: [(&str, &str); 4] = [
    // A browser would otherwise write the plaintext to its cache.
    ("cache-control", "no-store"),
    ("content-security-policy", "default-src 'none'; media-src 'self'"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
];

/// The least recently used first.
type Grants = Arc<Mutex<VecDeque<Arc<Grant>>>>;

pub(super) struct PlaybackServer {
    catalog: Catalog,
    transfers: Transfers,
    grants: Grants,
    listener: OnceCell<(SocketAddr, AbortOnDropHandle<Infallible>)>,
}

impl PlaybackServer {
    pub fn new(catalog: Catalog, transfers: Transfers) -> Self {
        Self { catalog, transfers, grants: Grants::default(), listener: OnceCell::new() }
    }

    /// Returns the URL of `media`, which is the same for as long as it lasts. `reader` is one of its file.
    pub async fn grant_address(&self, media: Media, reader: RangeReader) -> Result<String, NodeError> {
        let (host, _) = self.listener.get_or_try_init(|| self.open_port()).await?;
        let mut grants = self.grants.lock();
        let grant = match grants.iter().position(|grant| grant.media == media && !grant.has_ended()) {
            Some(index) => grants.remove(index).expect("`index` is in range"),
            None => Grant::start(media, self.catalog.clone(), self.transfers.clone()),
        };
        if grants.len() == MAX_ADDRESS_COUNT {
            grants
                .pop_front()
                .inspect(|oldest| oldest.end_grant(NodeError::other("newer addresses have replaced this one")));
        }
        grants.push_back(grant.clone());
        grant.prefetch_ends(reader);
        Ok(format!("http://{host}/{}/{}", grant.token, build_file_name(&grant.media.name)))
    }

    async fn open_port(&self) -> Result<(SocketAddr, AbortOnDropHandle<Infallible>), NodeError> {
        let describe_error = |error| NodeError::from_io("cannot open a loopback port for playback", error);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.map_err(describe_error)?;
        let host = listener.local_addr().map_err(describe_error)?;
        let handler =
            async |state, client, path, headers| (SECURITY_HEADERS, serve_request(state, client, path, headers).await);
        let router = Router::new().route("/{token}/{name}", get(handler)).with_state((host, self.grants.clone()));
        Ok((host, AbortOnDropHandle::new(tokio::spawn(serve_router(listener, router)))))
    }
}

async fn serve_request(
    State((host, grants)): State<(SocketAddr, Grants)>,
    Extension(client): Extension<SocketAddr>,
    Path((token, name)): Path<(String, String)>,
    headers: HeaderMap,
) -> Response {
    if let Err(message) = check_origin(&headers, host) {
        return (StatusCode::FORBIDDEN, message).into_response();
    }
    if let Err(error) = check_client_user(client, host).await {
        return (StatusCode::FORBIDDEN, error.message).into_response();
    }
    // Players look for subtitles under similar names.
    match find_grant(&grants, &token).filter(|grant| name == build_file_name(&grant.media.name)) {
        Some(grant) => response::build_response(grant, &headers).await,
        None => (StatusCode::NOT_FOUND, "this address is unknown; run `reelswarm play` for a new one").into_response(),
    }
}

/// The token alone is not enough: every local user can read it in the arguments of the player.
async fn check_client_user(client: SocketAddr, host: SocketAddr) -> Result<(), NodeError> {
    run_blocking(move || match is_client_owned_by_user(client.port(), host.port()) {
        Ok(true) if client.ip() == host.ip() => Ok(()),
        Ok(_) => Err(NodeError::other("only programs of the user who runs the daemon can open this address")),
        Err(error) => Err(NodeError::from_io("cannot find the user of this connection", error)),
    })
    .await
}

/// Also marks the grant as the most recently used.
fn find_grant(grants: &Grants, token: &str) -> Option<Arc<Grant>> {
    let (token, mut grants) = (blake3::Hash::from_hex(token).ok()?, grants.lock());
    let index = grants.iter().position(|grant| grant.token == token)?;
    grants.remove(index).inspect(|grant| grants.push_back(grant.clone()))
}

/// Players show the last component of a URL, and use its extension. Another member chose `name`, so the result has no
/// character that a URL, a shell or a player interprets.
fn build_file_name(name: &str) -> String {
    let is_unsafe = |character: char| !character.is_ascii_alphanumeric() && !matches!(character, '.' | '-');
    let name = name.rsplit('/').next().unwrap_or(name).trim_matches('.').replace(is_unsafe, "_");
    if name.is_empty() { "_".to_owned() } else { name }
}
