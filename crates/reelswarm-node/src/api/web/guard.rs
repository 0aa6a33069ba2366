//! Access control of the web page's port, which other local users and any web site in the browser can reach.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::api::messages::ErrorReply;
use crate::api::tcp_server::check_origin;
use crate::error::{ErrorKind, NodeError};

/// Trusted Types without a policy make the browser reject every assignment of a string as markup. Playback has its own
/// port, which opens after the page has loaded.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; media-src http://127.0.0.1:*; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const SECURITY_HEADERS: [(&str, &str); 6] = [
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    // With `no-referrer`, the Fetch standard allows `Origin: null` on the page's own requests.
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

/// The expected values of a request's headers.
pub(super) struct Guard {
    address: SocketAddr,
    /// `blake3::Hash` compares in constant time.
    authorization_hash: blake3::Hash,
}

impl Guard {
    pub(super) fn new(address: SocketAddr, token: &str) -> Self {
        let authorization_hash = blake3::hash(format!("Bearer {token}").as_bytes());
        Self { address, authorization_hash }
    }
}

/// Rejects requests of other origins, and adds [`SECURITY_HEADERS`] to every response.
pub(super) async fn enforce_same_origin(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let mut response = match check_origin(request.headers(), guard.address) {
        Ok(()) => next.run(request).await,
        Err(message) => (StatusCode::FORBIDDEN, build_rejection(message)).into_response(),
    };
    for (name, value) in SECURITY_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// The token is not a cookie, because a browser sends a cookie to every port of the host.
pub(super) async fn require_token(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let actual_hash = request.headers().get(AUTHORIZATION).map(|value| blake3::hash(value.as_bytes()));
    if actual_hash == Some(guard.authorization_hash) {
        return next.run(request).await;
    }
    let message = "the access token is missing or invalid; run `reelswarm ui` to open the page";
    (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], build_rejection(message)).into_response()
}

fn build_rejection(message: impl Into<String>) -> Json<ErrorReply> {
    Json(ErrorReply { error: NodeError::new(ErrorKind::NotPermitted, message) })
}
