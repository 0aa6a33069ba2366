//! The local API: HTTP and JSON on a Unix socket in the data directory. `docs/api.md` specifies it.
//!
//! A request that waits is one pending HTTP exchange. When its client disconnects, the server drops the handler's
//! future, which cancels a foreground fetch.

mod client;
mod handlers;
pub mod messages;
mod routes;
mod search;
mod socket;
mod web;

use std::sync::Arc;

pub use self::client::Client;
pub use self::routes::ApiRequest;
use crate::control::Control;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;
use crate::jobs::{JobQueue, SwarmFetcher};
use crate::transfer::Transfers;

/// The parts of the daemon that the API exposes.
pub struct ApiContext {
    pub data_directory: DataDirectory,
    pub control: Control,
    pub transfers: Transfers,
}

/// The argument of every handler.
pub(crate) struct Services {
    control: Control,
    transfers: Transfers,
    jobs: JobQueue,
    web_page: web::WebPage,
}

/// Serves the API and runs the job queue until the future is dropped. The caller holds the data directory's lock.
pub async fn serve(context: ApiContext) -> Result<(), NodeError> {
    let ApiContext { data_directory, control, transfers } = context;
    let fetcher = SwarmFetcher { control: control.clone(), transfers: transfers.clone() };
    let (jobs, scheduler) = JobQueue::open(&data_directory, fetcher)?;
    let listener = socket::bind_socket(&data_directory)?;
    let (web_page, web_server) = web::WebPage::new(data_directory.clone());
    let router = routes::build_router(Arc::new(Services { control, transfers, jobs, web_page }));
    tokio::select! {
        result = web_server.serve_page(router.clone()) => result,
        result = axum::serve(listener, router) => {
            result.map_err(describe_io_error("serve", &data_directory.socket_path()))
        }
        () = scheduler.run() => Ok(()),
    }
}
