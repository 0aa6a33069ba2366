//! The local API: HTTP and JSON on a Unix socket in the data directory. `docs/api.md` specifies it.
//!
//! A request that waits is one pending HTTP exchange. When its client disconnects, the server drops the handler's
//! future, which cancels a foreground fetch.

mod client;
mod context;
pub mod delivery_messages;
pub mod enrollment_messages;
mod file_stream;
pub mod fleet_messages;
mod handlers;
pub mod item_messages;
pub mod leaver_messages;
pub mod messages;
mod metrics;
pub mod mount_messages;
mod peer_reports;
mod playback;
pub mod project_messages;
mod routes;
mod search;
pub mod site_messages;
mod socket;
mod status;
mod tcp_server;
mod ticket;
mod version;
mod web;

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::client::Client;
pub use self::routes::ApiRequest;
pub use self::status::NodeStatus;
pub use self::ticket::PublicationTicket;
use crate::admission::Admission;
use crate::audit::AuditLog;
use crate::automation::{Automation, Environment};
use crate::catalog::Catalog;
use crate::config::Config;
use crate::copies::{Copies, Outputs};
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::delivery::Deliveries;
use crate::error::NodeError;
use crate::file_events::EventLog;
use crate::fleet::Fleet;
use crate::jobs::{JobQueue, SwarmFetcher};
use crate::removal::{CacheReview, EffectReview, Removals};
use crate::replica::ReplicaHandle;
use crate::retention::Witnesses;
use crate::rpc::RpcClient;
use crate::sharing::Shares;
use crate::transfer::Transfers;
use crate::transport::Transport;

/// The parts of the daemon that the API exposes.
pub(crate) struct ApiContext {
    pub data_directory: DataDirectory,
    pub replica: ReplicaHandle,
    pub transport: Transport,
    pub rpc: RpcClient,
    pub catalog: Catalog,
    pub file_events: Arc<EventLog>,
    pub audit_log: Arc<AuditLog>,
    pub outputs: Outputs,
    pub copies: Copies,
    pub shares: Shares,
    pub transfers: Transfers,
    pub admission: Admission,
    pub witnesses: Witnesses,
    pub removals: Removals,
    pub cache_review: CacheReview,
    pub fleet: Fleet,
    pub deliveries: Deliveries,
    /// As it was at the start of the daemon.
    pub config: Config,
    pub reloaded_config: watch::Receiver<Config>,
}

/// The argument of every handler.
pub(crate) struct Services {
    context: ApiContext,
    automation: Automation,
    fetcher: SwarmFetcher,
    jobs: JobQueue,
    /// Why `metrics_listen` is not served.
    metrics_error: Mutex<Option<String>>,
    web_page: web::WebPage,
    playback: playback::PlaybackServer,
    mount: handlers::mount::MountState,
    effect_review: EffectReview,
}

impl Deref for Services {
    type Target = ApiContext;

    fn deref(&self) -> &ApiContext {
        &self.context
    }
}

/// Serves the API and runs the job queue until the future is dropped. The caller holds the data directory's lock.
pub(crate) async fn serve(context: ApiContext) -> Result<(), NodeError> {
    let ApiContext { replica, catalog, outputs, transfers, config, .. } = &context;
    let data_directory = context.data_directory.clone();
    let deliveries = context.deliveries.clone();
    let fetcher = SwarmFetcher {
        record_verification: Arc::new(move |file_id| deliveries.record_own_verification(file_id)),
        replica: replica.clone(),
        catalog: catalog.clone(),
        outputs: outputs.clone(),
        audit_log: context.audit_log.clone(),
        file_events: context.file_events.clone(),
        transfers: transfers.clone(),
    };
    let (jobs, scheduler) = JobQueue::open(&data_directory, fetcher.clone())?;
    transfers.stagings().finish_loading_jobs();
    let environment = Environment {
        data_directory: data_directory.clone(),
        replica: replica.clone(),
        catalog: catalog.clone(),
        copies: context.copies.clone(),
        outputs: outputs.clone(),
        shares: context.shares.clone(),
        transfers: transfers.clone(),
        jobs: jobs.clone(),
        directory_locks: Arc::default(),
        subscriptions: None,
        watches: Arc::default(),
    };
    let automation = Automation::start(&config.subscriptions, &config.watches, environment)?;
    ticket::remove_stale_tickets(&data_directory);
    let listener = socket::bind_socket(&data_directory)?;
    let (web_page, web_server) = web::WebPage::new(data_directory.clone());
    let services = Arc::new(Services {
        playback: playback::PlaybackServer::new(catalog.clone(), transfers.clone()),
        mount: handlers::mount::MountState::default(),
        context,
        automation,
        fetcher,
        jobs,
        metrics_error: Mutex::default(),
        web_page,
        effect_review: EffectReview::default(),
    });
    peer_reports::connect_reports(&services);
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
