//! Starts, connects and stops the parts of a node.

mod idle_sleep;
mod network_settings;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use self::idle_sleep::run_sleep_inhibitor;
use self::network_settings::{NetworkSettings, bind_listener};
use crate::admission::run_reinstatement_polls;
use crate::api::{self, ApiContext};
use crate::audit::run_audit_writer;
use crate::config::{Config, StorageRole};
use crate::control::Control;
use crate::copies::{publish_storage_role, start_maintenance, update_contacts};
use crate::data_directory::{DataDirectory, DeviceIdentity};
use crate::error::NodeError;
use crate::file_events::{flush_final_records, run_event_writer, run_share_monitor};
use crate::removal::{run_cache_reviews, run_rescue_receiver, run_rescue_uploader};
use crate::replica::run_driver;
use crate::retention::{run_recovery_server, run_retained_pin_replication};
use crate::setup::delete_setup_seed;
use crate::transfer::{TransferContext, Transfers};
use crate::transport::Transport;

/// The workers run TLS, which reaches 10 Gbit/s on four cores. More would only cost memory and wakeups.
const MAX_WORKER_COUNT: usize = 4;
/// The highest soft limit that every macOS version accepts (`OPEN_MAX`), and ample for a link to each of 2,000 devices.
const DESCRIPTOR_LIMIT: u64 = 10_240;
/// Bounds the final writes if a disk hangs. They only save work: nothing that was acknowledged depends on them.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs the node in the foreground until SIGTERM or SIGINT. SIGHUP reloads the configuration.
pub fn run_daemon(directory: &DataDirectory) -> Result<(), NodeError> {
    let identity = DeviceIdentity::load(directory)?;
    let _lock = directory.lock()?;
    // A backup tool may have restored the directory with wider permissions.
    directory.create()?;
    delete_setup_seed(directory)?;
    let config = Config::load(directory)?;
    raise_descriptor_limit();

    let worker_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKER_COUNT);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build();
    let runtime = runtime.map_err(|error| NodeError::other(format!("cannot start the runtime: {error}")))?;
    let result = runtime.block_on(run_node(directory, &identity, &config));
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

async fn run_node(directory: &DataDirectory, identity: &DeviceIdentity, config: &Config) -> Result<(), NodeError> {
    let mut terminate_signal = signal(SignalKind::terminate()).map_err(NodeError::other)?;
    let mut interrupt_signal = signal(SignalKind::interrupt()).map_err(NodeError::other)?;
    let reload_signal = signal(SignalKind::hangup()).map_err(NodeError::other)?;
    let adapted_config = config.adapt_to_network();
    let bound_address = adapted_config.as_ref().map(|config| config.listen);
    if bound_address != Some(config.listen) {
        tracing::warn!(listen = %config.listen, replacement = ?bound_address, "this machine lacks the listen address");
    }
    let listener = bind_listener(bound_address, directory).await?;

    let (control, scrub_progress) = Control::open(directory, identity, adapted_config.as_ref().unwrap_or(config))?;
    let signing_key = Arc::new(identity.to_signing_key());
    let rate_limits = config.get_rate_limits();
    let (transport, events) = Transport::start(listener, &signing_key, Arc::new(control.clone()), rate_limits);
    control.attach_transport(&transport);
    let store = control.store().clone();
    let context = TransferContext {
        signing_key,
        transport: transport.clone(),
        control: control.clone(),
        store,
        is_relaying_enabled: config.is_relaying_enabled(),
    };
    let transfers = Transfers::start(context, events.swarm);
    let (stop_sender, stop_signal) = oneshot::channel::<()>();
    // The driver stays on the thread that loaded the log. The allocator keeps a heap for each thread, so only there can
    // new entries reuse the memory of compacted ones.
    let mut driver = pin!(run_driver(
        control.clone(),
        transport.clone(),
        Arc::new(transfers.clone()),
        events.control,
        events.guests,
        stop_signal,
    ));
    if config.storage_role == StorageRole::Storage {
        tokio::spawn(publish_storage_role(control.clone()));
    }
    tokio::spawn(run_audit_writer(control.clone()));
    tokio::spawn(run_event_writer(control.clone()));
    tokio::spawn(run_share_monitor(control.clone()));
    tokio::spawn(run_reinstatement_polls(control.clone()));
    tokio::spawn(run_cache_reviews(control.clone()));
    tokio::spawn(run_rescue_uploader(control.clone(), transport.clone()));
    tokio::spawn(run_retained_pin_replication(control.clone(), transport.clone()));
    let (rescue_sender, rescue_streams) = mpsc::channel(1);
    tokio::spawn(run_recovery_server(control.clone(), events.uploads, rescue_sender));
    tokio::spawn(run_rescue_receiver(control.clone(), transfers.clone(), rescue_streams));
    if cfg!(target_os = "macos") {
        tokio::spawn(run_sleep_inhibitor(control.clone(), transfers.clone()));
    }
    let (config_sender, reloaded_config) = watch::channel(config.clone());
    let settings = NetworkSettings {
        directory: directory.clone(),
        control: control.clone(),
        transport: transport.clone(),
        config: config_sender,
        bound_address,
    };
    tokio::spawn(settings.follow_changes(reload_signal));
    start_maintenance(&control, directory, config, scrub_progress);
    tracing::info!(device_id = %control.device_id(), site = ?config.site, listen = %bound_address.unwrap_or(config.listen), "daemon started");

    let context = ApiContext {
        data_directory: directory.clone(),
        config: config.clone(),
        reloaded_config,
        control: control.clone(),
        transfers: transfers.clone(),
        transport,
    };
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
        tokio::join!(
            transfers.checkpoint_copies(),
            update_contacts(&control, directory),
            control.reset_counter_timestamps(),
            driver.then(|()| flush_final_records(&control))
        )
        .0
    };
    match timeout(SHUTDOWN_TIMEOUT, final_writes).await.map_err(NodeError::other).flatten() {
        Ok(()) => tracing::info!("daemon stopped"),
        Err(error) => tracing::warn!(%error, "daemon stopped; it will fetch some pieces and entries again"),
    }
    result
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
