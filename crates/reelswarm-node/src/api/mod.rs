//! The local API: HTTP and JSON on a Unix socket in the data directory. `docs/api.md` specifies it.
//!
//! A request that waits is one pending HTTP exchange. When its client disconnects, the server drops the handler's
//! future, which cancels a foreground fetch.

mod client;
mod context;
mod file_stream;
pub mod fleet_messages;
mod handlers;
pub mod item_messages;
pub mod messages;
mod metrics;
mod playback;
mod routes;
mod search;
mod socket;
mod status;
mod tcp_server;
mod ticket;
mod version;
mod web;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::client::Client;
pub use self::routes::ApiRequest;
pub use self::status::NodeStatus;
pub use self::ticket::PublicationTicket;
use crate::automation::Automation;
use crate::config::Config;
use crate::control::Control;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;
use crate::fleet::Fleet;
use crate::jobs::{JobQueue, SwarmFetcher};
use crate::removal::EffectReview;
use crate::transfer::Transfers;
use crate::transport::Transport;

/// The parts of the daemon that the API exposes.
pub struct ApiContext {
    pub data_directory: DataDirectory,
    pub control: Control,
    pub transfers: Transfers,
    pub transport: Transport,
    /// As it was at the start of the daemon.
    pub config: Config,
    pub reloaded_config: watch::Receiver<Config>,
}

/// The argument of every handler.
pub(crate) struct Services {
    data_directory: DataDirectory,
    config: Config,
    reloaded_config: watch::Receiver<Config>,
    transport: Transport,
    automation: Automation,
    control: Control,
    transfers: Transfers,
    fleet: Fleet,
    jobs: JobQueue,
    /// Why `metrics_listen` is not served.
    metrics_error: Mutex<Option<String>>,
    web_page: web::WebPage,
    playback: playback::PlaybackServer,
    effect_review: EffectReview,
}

/// Serves the API and runs the job queue until the future is dropped. The caller holds the data directory's lock.
pub async fn serve(context: ApiContext) -> Result<(), NodeError> {
    let ApiContext { data_directory, control, transfers, transport, config, reloaded_config } = context;
    let fetcher = SwarmFetcher { control: control.clone(), transfers: transfers.clone() };
    let (jobs, scheduler) = JobQueue::open(&data_directory, fetcher)?;
    transfers.stagings().finish_loading_jobs();
    let automation = Automation::start(
        &data_directory,
        &config.subscriptions,
        &config.watches,
        control.clone(),
        transfers.clone(),
        jobs.clone(),
    )?;
    ticket::remove_stale_tickets(&data_directory);
    let listener = socket::bind_socket(&data_directory)?;
    let (web_page, web_server) = web::WebPage::new(data_directory.clone());
    let services = Arc::new(Services {
        data_directory: data_directory.clone(),
        fleet: Fleet::new(control.clone(), transport.clone()),
        playback: playback::PlaybackServer::new(control.clone(), transfers.clone()),
        config,
        reloaded_config,
        transport,
        automation,
        control,
        transfers,
        jobs,
        metrics_error: Mutex::default(),
        web_page,
        effect_review: EffectReview::default(),
    });
    let router = routes::build_router(services.clone());
    tokio::select! {
        result = web_server.serve_page(router.clone()) => result,
        result = axum::serve(socket::SocketListener(listener), router) => {
            result.map_err(describe_io_error("serve", &data_directory.socket_path()))
        }
        never = metrics::serve_metrics(services.config.metrics_listen, services.clone()) => match never {},
        () = scheduler.run() => Ok(()),
    }
}
