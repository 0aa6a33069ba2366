//! The files of the crate's `web` directory, embedded at compile time.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! embed_assets {
    ($($path:literal,)*) => {
        &[$(($path, include_str!(concat!("../../../web", $path))),)*]
    };
}

/// Pairs of path and content.
const ASSETS: &[(&str, &str)] = embed_assets![
    "/icon.svg",
    "/index.html",
    "/scripts/api.js",
    "/scripts/audience.js",
    "/scripts/contents.js",
    "/scripts/daemon-messages.js",
    "/scripts/dialog.js",
    "/scripts/dom.js",
    "/scripts/file-actions.js",
    "/scripts/format.js",
    "/scripts/icons.js",
    "/scripts/main.js",
    "/scripts/notifications.js",
    "/scripts/outcomes.js",
    "/scripts/path-picker.js",
    "/scripts/player.js",
    "/scripts/shortcuts.js",
    "/scripts/state.js",
    "/scripts/status.js",
    "/scripts/throughput-plot.js",
    "/scripts/views/copy-check.js",
    "/scripts/views/delivery.js",
    "/scripts/views/device-list.js",
    "/scripts/views/file-access.js",
    "/scripts/views/file-details.js",
    "/scripts/views/file-versions.js",
    "/scripts/views/files.js",
    "/scripts/views/fleet.js",
    "/scripts/views/leavers.js",
    "/scripts/views/members.js",
    "/scripts/views/projects.js",
    "/scripts/views/removal.js",
    "/scripts/views/unconfirmed.js",
    "/scripts/views/waiting-machines.js",
    "/scripts/views/requests.js",
    "/scripts/views/sites.js",
    "/scripts/views/subscriptions.js",
    "/scripts/views/transfers.js",
    "/scripts/virtual-list.js",
    "/scripts/widgets.js",
    "/styles/base.css",
    "/styles/controls.css",
    "/styles/layout.css",
    "/styles/views.css",
];

pub(super) fn build_asset_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, content)| {
        let response = ([(CONTENT_TYPE, get_content_type(path))], content);
        router.route(path.strip_suffix("index.html").unwrap_or(path), get(move || async move { response }))
    })
}

fn get_content_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => unreachable!("asset {path} has no content type"),
    }
}
