//! Metrics in the Prometheus text format, computed for each request. They contain no name, path or ID.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use reelswarm_store::PieceStore;
use tokio::net::TcpListener;

use super::Services;
use super::handlers::fleet::check_failing_devices;
use super::handlers::queries::get_status;
use super::messages::GetStatus;
use super::tcp_server::serve_router;
use crate::error::NodeError;
use crate::jobs::JobState;
use crate::replica::NodeState;
use crate::transfer::Phase;

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// Serves `GET /metrics`, and nothing else, on `address`. The daemon also runs while that is unavailable.
pub(super) async fn serve_metrics(address: Option<SocketAddr>, services: Arc<Services>) -> Infallible {
    let Some(address) = address else { return std::future::pending().await };
    let listener = loop {
        let result = TcpListener::bind(address).await;
        let describe_error = |error| format!("cannot serve metrics on {address}: {error}; change `metrics_listen`");
        let message = result.as_ref().err().map(describe_error);
        if std::mem::replace(&mut *services.metrics_error.lock(), message.clone()) != message {
            message.inspect(|message| tracing::warn!("{message}"));
        }
        match result {
            Ok(listener) => break listener,
            Err(_) => tokio::time::sleep(BIND_RETRY_INTERVAL).await,
        }
    };
    let handler = move || async move {
        match render_metrics(&services).await {
            Ok(text) => Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)),
            Err(_) => Err(StatusCode::SERVICE_UNAVAILABLE),
        }
    };
    serve_router(listener, Router::new().route("/metrics", get(handler))).await
}

pub(super) async fn render_metrics(services: &Services) -> Result<String, NodeError> {
    let free_bytes = services.copies.inspect_store(PieceStore::get_free_bytes).await;
    let jobs = services.jobs.list_jobs().await?;
    let (status, transfers) = (get_status(services, GetStatus {}).await?, services.transfers.list_progress());
    let traffic = services.transport.get_statistics();
    let (entry_count, pending_count) =
        services.replica.read_replica(|replica| (replica.log().entry_count(), replica.list_pending_shares().len()));
    let failing_devices = services.fleet.list_failing_devices();
    let mut text = String::new();

    let counts = [
        ("members", "Current members.", status.member_count),
        ("devices", "Current devices.", status.device_count),
        ("files", "Listed files.", status.file_count),
        ("log_entries", "Retained log entries.", entry_count),
        ("pending_shares", "Shares of this device that are not saved yet.", pending_count),
        ("links", "Links to other devices, open or being dialed.", traffic.link_count),
        (
            "warnings",
            "Conditions that need an operator.",
            status.warnings.len() + check_failing_devices(&failing_devices).len(),
        ),
        (
            "unhealthy_devices",
            "On an admin's device, the devices that report a problem.",
            failing_devices.unhealthy.len(),
        ),
        (
            "unreachable_devices",
            "On an admin's device, the devices that do not answer.",
            failing_devices.unreachable.len(),
        ),
        (
            "failing_jobs",
            "Jobs that have failed or wait for a retry.",
            jobs.iter().filter(|job| job.needs_attention()).count(),
        ),
        ("failing_rules", "Subscriptions and watches with an error.", services.automation.list_errors().len()),
    ];
    let sizes = [
        ("stored_bytes", "Ciphertext in the piece store.", Some(status.stored_bytes)),
        ("pinned_bytes", "Ciphertext in pinned copies.", Some(status.pinned_bytes)),
        ("relayed_bytes_total", "Bytes sent as a relay.", Some(services.transfers.get_relay_status().uploaded_bytes)),
        ("forwarded_bytes_total", "Bytes forwarded as a gateway.", Some(status.connectivity.forwarded_bytes)),
        ("quota_bytes", "The configured quota.", status.quota_bytes),
        ("store_free_bytes", "Free space on the volume of the piece store.", free_bytes.ok()),
    ];
    let counts = counts.map(|(name, help, count)| (name, help, Some(count as u64)));
    for (name, help, value) in counts.into_iter().chain(sizes) {
        text += &render_family(name, help, value.map(|value| (String::new(), value)));
    }

    let states = [NodeState::Syncing, NodeState::Ready, NodeState::Isolated];
    let samples = states.map(|state| (render_label("state", state), u64::from(state == status.state)));
    text += &render_family("state", "1 for the present state of this device.", samples);
    let samples = [JobState::Queued, JobState::Running, JobState::Paused, JobState::Failed]
        .map(|state| (render_label("state", state), jobs.iter().filter(|job| job.state == state).count() as u64));
    text += &render_family("jobs", "Background fetches.", samples);
    let samples = [Phase::Sealing, Phase::Fetching, Phase::Verifying, Phase::Serving].map(|phase| {
        (render_label("phase", phase), transfers.iter().filter(|transfer| transfer.phase == phase).count() as u64)
    });
    text += &render_family("transfers", "Files in transfer.", samples);
    for (direction, message_bytes, piece_bytes) in [
        ("sent", traffic.sent_message_bytes, traffic.sent_piece_bytes),
        ("received", traffic.received_message_bytes, traffic.received_piece_bytes),
    ] {
        let samples =
            [(r#"{kind="message"}"#.to_owned(), message_bytes), (r#"{kind="piece"}"#.to_owned(), piece_bytes)];
        let help = format!("Bytes {direction}, without TLS and TCP overhead.");
        text += &render_family(&format!("{direction}_bytes_total"), &help, samples);
    }
    Ok(text)
}

/// `variant` is an enum variant whose name is one word.
fn render_label(name: &str, variant: impl std::fmt::Debug) -> String {
    format!("{{{name}=\"{variant:?}\"}}").to_lowercase()
}

/// Each sample is its rendered labels and its value. By convention, the name of a counter ends with `_total`.
fn render_family(name: &str, help: &str, samples: impl IntoIterator<Item = (String, u64)>) -> String {
    let metric_type = if name.ends_with("_total") { "counter" } else { "gauge" };
    let mut text = format!("# HELP reelswarm_{name} {help}\n# TYPE reelswarm_{name} {metric_type}\n");
    text.extend(samples.into_iter().map(|(labels, value)| format!("reelswarm_{name}{labels} {value}\n")));
    text
}
