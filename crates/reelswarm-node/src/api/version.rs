//! The route with which a client checks that the daemon has its own version.

use axum::Json;
use serde::{Deserialize, Serialize};

/// The version of this build. Builds whose formats or local API differ have different versions.
pub(super) const BUILD_VERSION: &str = env!("CARGO_PKG_VERSION");
/// This route and its reply never change, so that a client of any version can read them.
pub(super) const VERSION_PATH: &str = "/v1/version";

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DaemonVersion {
    pub version: String,
}

pub(super) async fn get_version() -> Json<DaemonVersion> {
    Json(DaemonVersion { version: BUILD_VERSION.to_owned() })
}
