//! Starts, connects and stops the parts of a node.

mod address_witnesses;
mod components;
mod idle_sleep;
mod listeners;
mod network_settings;
mod startup_signals;
mod stored_state;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

pub(crate) use self::components::Components;
use self::network_settings::NetworkSettings;
use self::startup_signals::StartupSignals;
use crate::api::{self};
use crate::automation::compact_watch_states;
use crate::catalog::Catalog;
use crate::config::Config;
use crate::data_directory::{DataDirectory, DeviceIdentity, StoredIdentity, wait_for_identity};
use crate::error::NodeError;
use crate::replica::update_contacts;
use crate::setup::delete_setup_seed;
use crate::tasks::BackgroundTasks;

/// The workers forward connections, which reaches 10 Gbit/s on four cores. More would only cost memory and wakeups.
const MAX_WORKER_COUNT: usize = 4;
/// The highest soft limit that every macOS version accepts (`OPEN_MAX`), and ample for a link to each of 2,000 devices.
const DESCRIPTOR_LIMIT: u64 = 10_240;
/// Bounds the final writes if a disk hangs. They only save work: nothing that was acknowledged depends on them.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs the node in the foreground until SIGTERM or SIGINT. SIGHUP reloads the configuration.
/// `enroll` runs first, and may block until `directory` holds a device.
pub fn run_daemon(directory: &DataDirectory, enroll: impl FnOnce() -> Result<(), NodeError>) -> Result<(), NodeError> {
    let startup_signals = StartupSignals::install().map_err(NodeError::other)?;
    enroll()?;
    // A directory that holds no device must not get a lock file.
    StoredIdentity::load(directory)?;
    let _lock = directory.lock()?;
    // A backup tool may have restored the directory with wider permissions.
    directory.create()?;
    delete_setup_seed(directory)?;
    let identity = wait_for_identity(directory)?;
    let config = Config::load(directory)?;
    raise_descriptor_limit();

    let worker_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKER_COUNT);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build();
    let runtime = runtime.map_err(|error| NodeError::other(format!("cannot start the runtime: {error}")))?;
    let result = runtime.block_on(run_node(directory, &identity, &config, startup_signals));
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    if let Err(error) = compact_watch_states(directory, &result?) {
        tracing::warn!(%error, "cannot compact the state of a watch");
    }
    Ok(())
}

/// Returns the catalog, which no longer changes.
async fn run_node(
    directory: &DataDirectory,
    identity: &DeviceIdentity,
    config: &Config,
    startup_signals: StartupSignals,
) -> Result<Catalog, NodeError> {
    let mut terminate_signal = signal(SignalKind::terminate()).map_err(NodeError::other)?;
    let mut interrupt_signal = signal(SignalKind::interrupt()).map_err(NodeError::other)?;
    let reload_signal = signal(SignalKind::hangup()).map_err(NodeError::other)?;
    drop(startup_signals);

    let (components, link_events, requests) = Components::open(directory, identity, config)?;
    let (config_sender, reloaded_config) = watch::channel(config.clone());
    let settings = NetworkSettings::start(&components, config_sender).await?;
    let (Components { replica, transfers, .. }, tasks) = (&components, BackgroundTasks::default());
    let (stop_sender, stop_signal) = oneshot::channel::<()>();
    // The driver stays on the thread that loaded the log. The allocator keeps a heap for each thread, so only there can
    // new entries reuse the memory of compacted ones.
    let mut driver = pin!(components.run_driver(link_events, stop_signal, &tasks));
    components.start_tasks(requests, config, &tasks);
    tasks.spawn(settings.follow_changes(reload_signal));

    tracing::info!(device_id = %replica.device_id(), site = ?config.site, addresses = ?replica.get_addresses(), "daemon started");

    let context = components.build_api_context(config.clone(), reloaded_config);
    let result = tokio::select! {
        result = api::serve(context) => result,
        _ = terminate_signal.recv() => Ok(()),
        _ = interrupt_signal.recv() => Ok(()),
        () = &mut driver => unreachable!("the driver runs until `stop_sender` is dropped"),
    };

    tokio::select! {
        () = transfers.stagings().stop_commands() => drop(stop_sender),
        () = &mut driver => unreachable!("the driver runs until `stop_sender` is dropped"),
    }
    let final_writes = async {
        let results = tokio::join!(
            transfers.checkpoint_copies(),
            update_contacts(replica, directory),
            replica.reset_counter_timestamps(),
            driver.then(|()| components.flush_final_records())
        );
        tasks.stop().await;
        results.0
    };
    match timeout(SHUTDOWN_TIMEOUT, final_writes).await.map_err(NodeError::other).flatten() {
        Ok(()) => tracing::info!("daemon stopped"),
        Err(error) => tracing::warn!(%error, "daemon stopped; it will fetch some pieces and entries again"),
    }
    result.map(|()| components.catalog.clone())
}

/// macOS starts processes with a soft limit of 256 descriptors.
fn raise_descriptor_limit() {
    let limit = getrlimit(Resource::Nofile);
    let target = limit.maximum.map_or(DESCRIPTOR_LIMIT, |maximum| maximum.min(DESCRIPTOR_LIMIT));
    if limit.current.is_some_and(|current| current < target)
        && let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(target), ..limit })
    {
        tracing::warn!(%error, "cannot raise the descriptor limit");
    }
}
