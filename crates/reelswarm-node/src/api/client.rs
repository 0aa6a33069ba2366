//! A typed client of the local API. It starts no thread, so a command's start-up stays short.

use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::{Body, Bytes, to_bytes};
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::{Method, Request, Response, StatusCode};
use futures_util::{Stream, TryStreamExt};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio_util::task::AbortOnDropHandle;

use super::messages::ErrorReply;
use super::routes::{ApiRequest, ISOLATED_HEADER, OFFLINE_HEADER};
use super::socket::connect_socket;
use super::ticket::PublicationTicket;
use super::version::{BUILD_VERSION, DaemonVersion, VERSION_PATH};
use crate::data_directory::{DataDirectory, find_daemon_wait};
use crate::error::{ErrorKind, NodeError};

/// What every build without the route `VERSION_PATH` prints as its version.
const UNVERSIONED_API_RELEASE: &str = "0.1.0";

pub struct Client {
    directory: DataDirectory,
    is_offline: AtomicBool,
    is_isolated: AtomicBool,
}

impl Client {
    pub fn new(directory: DataDirectory) -> Self {
        Self { directory, is_offline: false.into(), is_isolated: false.into() }
    }

    /// With `is_offline`, every later request uses the daemon's local index, however old it is.
    pub fn set_offline(&self, is_offline: bool) {
        self.is_offline.store(is_offline, Ordering::Relaxed);
    }

    pub fn create_ticket(&self) -> io::Result<PublicationTicket> {
        PublicationTicket::create(&self.directory)
    }

    /// Whether the daemon was isolated when it sent its latest reply.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    /// Sends `request` on a new connection. Dropping the future disconnects, which cancels the request.
    pub async fn send_request<R: ApiRequest>(&self, request: R) -> Result<R::Reply, NodeError> {
        decode_reply(&self.request_json(request).await?)
    }

    /// Like [`Self::send_request`], but does not decode a successful reply.
    pub async fn request_json(&self, request: impl ApiRequest) -> Result<Bytes, NodeError> {
        let (mut sender, _connection_task) = self.connect_daemon().await?;
        // Both requests use one connection, so no other daemon can have started in between.
        check_daemon_version(&mut sender).await?;
        read_body(self.submit_request(&mut sender, &request).await?).await
    }

    /// Returns the body of a successful reply while it arrives. The daemon may have any version, so that a
    /// long-running client outlives an upgrade.
    pub async fn open_stream<R: ApiRequest>(
        &self,
        request: &R,
    ) -> Result<impl Stream<Item = io::Result<Bytes>> + use<R>, NodeError> {
        let (mut sender, connection_task) = self.connect_daemon().await?;
        let chunks = self.submit_request(&mut sender, request).await?.into_data_stream();
        Ok(chunks.map_err(move |error| {
            let _connection_task = &connection_task;
            io::Error::other(error)
        }))
    }

    async fn connect_daemon(&self) -> Result<(SendRequest<Body>, AbortOnDropHandle<hyper::Result<()>>), NodeError> {
        let stream = connect_socket(&self.directory).await.map_err(|error| self.describe_connect_error(&error))?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await.map_err(describe_disconnection)?;
        Ok((sender, AbortOnDropHandle::new(tokio::spawn(connection))))
    }

    /// Returns the body of a successful reply.
    async fn submit_request(
        &self,
        sender: &mut SendRequest<Body>,
        request: &impl ApiRequest,
    ) -> Result<Body, NodeError> {
        let request = encode_request(request, self.is_offline.load(Ordering::Relaxed)).map_err(NodeError::other)?;
        let response = exchange_messages(sender, request).await?;
        self.is_isolated.store(response.headers().contains_key(ISOLATED_HEADER), Ordering::Relaxed);
        if response.status().is_success() {
            Ok(response.into_body())
        } else {
            Err(decode_reply::<ErrorReply>(&read_body(response.into_body()).await?)?.error)
        }
    }

    fn describe_connect_error(&self, error: &io::Error) -> NodeError {
        let path = self.directory.path().display();
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset => {
                if let Some(reason) = find_daemon_wait(&self.directory) {
                    let message = format!("the daemon of {path} is waiting {reason}");
                    return NodeError::new(ErrorKind::DaemonNotRunning, message);
                }
                let correction = if self.directory.identity_path().exists() {
                    "start it with `reelswarm daemon`"
                } else {
                    "that directory holds no device, so run `reelswarm init` or `reelswarm join`, or set --data-dir"
                };
                NodeError::new(ErrorKind::DaemonNotRunning, format!("no daemon is running on {path}; {correction}"))
            }
            io::ErrorKind::PermissionDenied => NodeError::new(
                ErrorKind::NotPermitted,
                format!("cannot reach the daemon of {path}: {error}; run the command as the directory's owner"),
            ),
            _ => NodeError::other(format!("cannot reach the daemon of {path}: {error}")),
        }
    }
}

fn encode_request<R: ApiRequest>(request: &R, is_offline: bool) -> Result<Request<Body>, axum::BoxError> {
    let builder =
        Request::builder().method(R::METHOD).header(HOST, "localhost").header(OFFLINE_HEADER, is_offline.to_string());
    Ok(if R::METHOD == Method::GET {
        builder.uri(format!("{}?{}", R::PATH, serde_urlencoded::to_string(request)?)).body(Body::empty())?
    } else {
        builder.uri(R::PATH).header(CONTENT_TYPE, "application/json").body(serde_json::to_vec(request)?.into())?
    })
}

/// A daemon of another version could act on a request, and then send a reply that this client cannot decode.
async fn check_daemon_version(sender: &mut SendRequest<Body>) -> Result<(), NodeError> {
    let request = Request::get(VERSION_PATH).header(HOST, "localhost").body(Body::empty()).map_err(NodeError::other)?;
    let response = exchange_messages(sender, request).await?;
    let version = match response.status() {
        StatusCode::NOT_FOUND => UNVERSIONED_API_RELEASE.to_owned(),
        _ => match decode_reply::<DaemonVersion>(&read_body(response.into_body()).await?)?.version {
            version if version == BUILD_VERSION => return Ok(()),
            version => version,
        },
    };
    Err(NodeError::other(format!(
        "the daemon runs reelswarm {version}, but this command is version {BUILD_VERSION}, so the request was not sent; \
         restart the daemon with this version"
    )))
}

fn describe_disconnection(error: impl Display) -> NodeError {
    let message = format!("the daemon stopped before it replied ({error}); start it with `reelswarm daemon`");
    NodeError::new(ErrorKind::DaemonNotRunning, message)
}

async fn exchange_messages(
    sender: &mut SendRequest<Body>,
    request: Request<Body>,
) -> Result<Response<Body>, NodeError> {
    sender.ready().await.map_err(describe_disconnection)?;
    Ok(sender.send_request(request).await.map_err(describe_disconnection)?.map(Body::new))
}

async fn read_body(body: Body) -> Result<Bytes, NodeError> {
    to_bytes(body, usize::MAX).await.map_err(describe_disconnection)
}

fn decode_reply<T: DeserializeOwned>(body: &[u8]) -> Result<T, NodeError> {
    serde_json::from_slice(body).map_err(|error| NodeError::other(format!("cannot decode the daemon's reply: {error}")))
}
