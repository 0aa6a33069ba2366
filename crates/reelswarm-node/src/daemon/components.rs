//! Builds the components of a node, and connects each to those that it uses.

use std::sync::Arc;

use tokio::sync::{mpsc, watch};

use super::idle_sleep::run_sleep_inhibitor;
use super::stored_state::{LoadedState, load_state};
use crate::admission::{Admission, Presenter, RootKeySource, run_reinstatement_polls};
use crate::api::ApiContext;
use crate::audit::{AuditLog, run_audit_writer};
use crate::catalog::Catalog;
use crate::config::Config;
use crate::copies::{self, Copies, CopyTasks, Outputs, ScrubProgress, run_deletions};
use crate::data_directory::{DataDirectory, DeviceIdentity, RestoreReport};
use crate::delivery::Deliveries;
use crate::error::NodeError;
use crate::file_events::{EventLog, flush_events, run_event_writer};
use crate::fleet::Fleet;
use crate::removal::{
    CacheReview, ErasureChecker, Removals, RescueReceiver, RescueUploader, run_cache_reviews, run_rescue_receiver,
};
use crate::replica::{self, DriverHooks, ReplicaHandle, run_driver};
use crate::retention::{Retention, Witnesses, run_retained_pin_replication, run_retention_server};
use crate::rpc::{RpcClient, RpcRouter};
use crate::sharing::{Shares, run_adoption_reports, run_share_monitor};
use crate::tasks::BackgroundTasks;
use crate::transfer::{PieceSender, TransferContext, Transfers};
use crate::transport::{GuestRequest, LinkEvent, Transport, TransportEvents, UploadStream};

/// Only `daemon` and tests see all components. Each of them gets those that it needs from [`Self::open`].
pub(crate) struct Components {
    pub directory: DataDirectory,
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
    restore: RestoreReport,
    scrub_progress: ScrubProgress,
}

/// What other devices send outside their links.
pub(crate) struct Requests {
    guests: mpsc::Receiver<GuestRequest>,
    streams: mpsc::Receiver<UploadStream>,
}

impl Components {
    /// Blocks on the disk. Also returns the inputs of [`Self::run_driver`] and [`Self::start_tasks`].
    pub fn open(
        directory: &DataDirectory,
        identity: &DeviceIdentity,
        config: &Config,
    ) -> Result<(Self, mpsc::Receiver<LinkEvent>, Requests), NodeError> {
        let LoadedState {
            signing_key,
            catalog,
            store,
            outputs,
            change_times,
            scrub_progress,
            failed_shares,
            share_monitor,
            seal_journals,
            invitations,
            file_events,
            verifications,
            restore,
            is_database_empty,
        } = load_state(directory, identity, config)?;
        let (replica, file_events) = (catalog.replica().clone(), Arc::new(file_events));
        let (transport, TransportEvents { control: link_events, swarm, guests, uploads }) =
            Transport::start(&signing_key, Arc::new(replica.clone()), config.get_rate_limits());
        let rpc = RpcClient::new(replica.clone(), transport.clone(), signing_key.clone());
        let audit_log = Arc::new(AuditLog::new(replica.clone(), file_events.clone(), directory, is_database_empty));
        let copies = Copies::new(rpc.clone(), outputs.clone(), store.clone(), change_times);
        let shares = Shares::new(rpc.clone(), copies.clone(), file_events.clone(), failed_shares, share_monitor);
        let context = TransferContext {
            signing_key,
            transport: transport.clone(),
            rpc: rpc.clone(),
            replica: replica.clone(),
            catalog: catalog.clone(),
            copies: copies.clone(),
            outputs: outputs.clone(),
            shares: shares.clone(),
            audit_log: audit_log.clone(),
            store,
            is_relaying_enabled: config.is_relaying_enabled(),
            learned_link_path: directory.learned_link_path(),
            restore_generation: restore.generation,
        };
        let transfers = Transfers::start(context, swarm);
        transfers.resume_shares(seal_journals);

        let root_keys = RootKeySource::new(replica.clone(), directory.clone());
        let admission =
            Admission::new(rpc.clone(), audit_log.clone(), root_keys.clone(), directory.clone(), invitations);
        let witnesses = Witnesses::new(rpc.clone(), audit_log.clone());
        let removals = Removals::new(
            rpc.clone(),
            catalog.clone(),
            copies.clone(),
            audit_log.clone(),
            root_keys,
            witnesses.clone(),
        );
        let cache_review = CacheReview::new(rpc.clone(), copies.clone(), outputs.clone());
        let inventories = removals.inventories().clone();
        let erasure = ErasureChecker::new(replica.clone(), copies.clone(), inventories.clone(), witnesses.clone());
        let fleet = Fleet::new(rpc.clone(), transport.clone(), copies.clone(), inventories, erasure, directory);
        let deliveries = Deliveries::new(rpc.clone(), catalog.clone(), transfers.clone(), verifications);
        let components = Self {
            directory: directory.clone(),
            replica,
            transport,
            rpc,
            catalog,
            file_events,
            audit_log,
            outputs,
            copies,
            shares,
            transfers,
            admission,
            witnesses,
            removals,
            cache_review,
            fleet,
            deliveries,
            restore,
            scrub_progress,
        };
        Ok((components, link_events, Requests { guests, streams: uploads }))
    }

    /// Executes the actions of the replica until `stop_signal` completes.
    pub fn run_driver<F: Future>(
        &self,
        link_events: mpsc::Receiver<LinkEvent>,
        stop_signal: F,
        tasks: &BackgroundTasks,
    ) -> impl Future<Output = ()> + use<F> {
        tasks.spawn(run_deletions(self.copies.clone()));
        let (mut presenter, audit_log) = (Presenter::new(self.rpc.clone()), self.audit_log.clone());
        let hooks = DriverHooks {
            copy_tasks: CopyTasks::new(self.copies.clone(), Arc::new(self.transfers.clone())),
            handle_refusal: Box::new(move |peer| presenter.present_credentials(peer)),
            handle_log_changes: Box::new(move |changes| audit_log.record_log_changes(changes)),
        };
        run_driver(self.replica.clone(), self.transport.clone(), hooks, link_events, stop_signal)
    }

    /// Answers other devices, and starts all periodic work.
    pub fn start_tasks(&self, requests: Requests, config: &Config, tasks: &BackgroundTasks) {
        let mut router = RpcRouter::new(self.replica.clone());
        self.copies.add_handlers(&mut router);
        self.admission.add_handlers(&mut router);
        self.witnesses.add_handlers(&mut router);
        self.removals.add_handlers(&mut router);
        self.fleet.add_handlers(&mut router);
        self.deliveries.add_handlers(&mut router);
        self.shares.add_handlers(&mut router);
        tasks.spawn(router.serve_requests(requests.guests));
        self.start_stream_tasks(requests.streams, tasks);

        replica::start_maintenance(&self.replica, &self.directory, config, self.restore, tasks);
        copies::start_maintenance(&self.copies, config, self.scrub_progress, tasks);
        let replica = self.replica.clone();
        tasks.spawn(self.transport.clone().run_connectivity(move |access| replica.publish_access(access)));
        self.deliveries.start_tasks(tasks);
        tasks.spawn(run_audit_writer(self.audit_log.clone()));
        tasks.spawn(run_event_writer(self.replica.clone(), self.file_events.clone()));
        tasks.spawn(run_share_monitor(self.shares.clone()));
        tasks.spawn(run_adoption_reports(self.shares.clone()));
        tasks.spawn(run_reinstatement_polls(self.rpc.clone()));
        tasks.spawn(run_cache_reviews(self.cache_review.clone()));
        if cfg!(target_os = "macos") {
            tasks.spawn(run_sleep_inhibitor(self.shares.clone(), self.transfers.clone()));
        }
    }

    /// Starts retention and rescue, which move pieces on streams.
    fn start_stream_tasks(&self, streams: mpsc::Receiver<UploadStream>, tasks: &BackgroundTasks) {
        let Self { replica, rpc, copies, outputs, .. } = self;
        let piece_sender = PieceSender::new(copies.clone(), outputs.clone());
        let retention = Retention::new(rpc.clone(), copies.clone(), piece_sender.clone());
        let (rescue_sender, rescue_streams) = mpsc::channel(1);
        tasks.spawn(run_retained_pin_replication(retention.clone()));
        tasks.spawn(run_retention_server(retention, streams, rescue_sender));
        let receiver =
            RescueReceiver { replica: replica.clone(), copies: copies.clone(), transfers: self.transfers.clone() };
        tasks.spawn(run_rescue_receiver(receiver, rescue_streams));
        let uploader = RescueUploader {
            replica: replica.clone(),
            rpc: rpc.clone(),
            copies: copies.clone(),
            outputs: outputs.clone(),
            piece_sender,
            inventories: self.removals.inventories().clone(),
            cache_review: self.cache_review.clone(),
        };
        tasks.spawn(uploader.run());
    }

    pub fn build_api_context(&self, config: Config, reloaded_config: watch::Receiver<Config>) -> ApiContext {
        ApiContext {
            data_directory: self.directory.clone(),
            replica: self.replica.clone(),
            transport: self.transport.clone(),
            rpc: self.rpc.clone(),
            catalog: self.catalog.clone(),
            file_events: self.file_events.clone(),
            audit_log: self.audit_log.clone(),
            outputs: self.outputs.clone(),
            copies: self.copies.clone(),
            shares: self.shares.clone(),
            transfers: self.transfers.clone(),
            admission: self.admission.clone(),
            witnesses: self.witnesses.clone(),
            removals: self.removals.clone(),
            cache_review: self.cache_review.clone(),
            fleet: self.fleet.clone(),
            deliveries: self.deliveries.clone(),
            config,
            reloaded_config,
        }
    }

    /// Writes the last audit records and events. The driver must have stopped, since its final writes cause both.
    pub async fn flush_final_records(&self) {
        self.shares.record_outcomes();
        self.audit_log.flush_records().await;
        self.deliveries.flush_records().await;
        if let Err(error) = flush_events(&self.replica, &self.file_events).await {
            tracing::warn!(%error, "cannot write the last events");
        }
    }
}
