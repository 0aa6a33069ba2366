//! Sends a file to named recipients, and finds out which devices have it.
//!
//! Invariants: each device reports only its own state, on a connection that proves its key. No report is in the log or an
//! input of durability. A device sends one request for a file that it has verified, and otherwise only answers.

mod observations;
mod own_state;
mod recipients;
mod reports;
mod verifications;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use tokio::sync::{Notify, SetOnce};
use tokio::time::sleep;

use self::observations::ObservationTable;
pub(crate) use self::observations::Refresh;
pub use self::observations::{DeviceDelivery, FileDelivery};
use self::own_state::ForegroundFetches;
pub(crate) use self::own_state::{ForegroundFetch, QueueSource};
pub use self::recipients::SentFile;
use self::reports::ReportSchedule;
pub(crate) use self::verifications::VerificationTable;
use crate::catalog::Catalog;
use crate::replica::ReplicaHandle;
pub use crate::rpc::DeliveryState;
use crate::rpc::{QueryDelivery, ReportDeliveries, RpcClient, RpcRouter};
use crate::tasks::BackgroundTasks;
use crate::transfer::Transfers;
use crate::wall_clock::get_unix_seconds;

/// The reports of a crowd share one sync per this interval.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const PRUNING_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone)]
pub(crate) struct Deliveries(Arc<Shared>);

/// None of its locks is held together with another.
struct Shared {
    replica: ReplicaHandle,
    rpc: RpcClient,
    catalog: Catalog,
    transfers: Transfers,
    queue_source: SetOnce<QueueSource>,
    verifications: Mutex<VerificationTable>,
    has_unwritten_verification: Notify,
    foreground_fetches: Mutex<ForegroundFetches>,
    observations: Mutex<ObservationTable>,
    report_schedule: ReportSchedule,
}

impl Deliveries {
    pub fn new(rpc: RpcClient, catalog: Catalog, transfers: Transfers, verifications: VerificationTable) -> Self {
        Self(Arc::new(Shared {
            replica: rpc.replica().clone(),
            rpc,
            catalog,
            transfers,
            queue_source: SetOnce::new(),
            verifications: Mutex::new(verifications),
            has_unwritten_verification: Notify::new(),
            foreground_fetches: Mutex::default(),
            observations: Mutex::default(),
            report_schedule: ReportSchedule::default(),
        }))
    }

    pub fn add_handlers(&self, router: &mut RpcRouter) {
        router
            .add_handler(self, async |deliveries, _, QueryDelivery(file_id)| deliveries.get_own_status(file_id).await);
        router.add_handler(self, async |deliveries, peer, ReportDeliveries(file_ids)| {
            deliveries.receive_report(peer, file_ids);
            Ok(())
        });
    }

    pub fn start_tasks(&self, tasks: &BackgroundTasks) {
        tasks.spawn(self.clone().run_writer());
        tasks.spawn(self.clone().run_pruning());
        tasks.spawn(self.clone().run_reports());
    }

    /// Call it once this device has published a verified output of the whole file.
    pub fn record_own_verification(&self, file_id: FileId) {
        if self.record_verification(file_id, self.0.replica.device_id()) {
            self.schedule_report(file_id.device());
        }
    }

    /// Returns whether the verification is new.
    fn record_verification(&self, file_id: FileId, device_id: DeviceId) -> bool {
        let is_new = self.0.verifications.lock().add_verification(file_id, device_id, get_unix_seconds());
        if is_new {
            self.0.has_unwritten_verification.notify_one();
        }
        is_new
    }

    async fn run_writer(self) {
        loop {
            self.0.has_unwritten_verification.notified().await;
            self.flush_records().await;
            sleep(WRITE_INTERVAL).await;
        }
    }

    pub async fn flush_records(&self) {
        let Some((batch, file_ids)) = self.0.verifications.lock().take_batch() else { return };
        if let Err(error) = self.0.replica.commit_batch(batch).await {
            tracing::debug!(%error, "cannot write the verified deliveries");
            self.0.verifications.lock().mark_unwritten(file_ids);
            self.0.has_unwritten_verification.notify_one();
        }
    }

    async fn run_pruning(self) {
        loop {
            let (file_ids, mut retracted_ids) = (self.0.verifications.lock().list_files(), Vec::new());
            let visit =
                |log: &reelswarm_log::Log, id| retracted_ids.extend(log.is_permanently_retracted(id).then_some(id));
            self.0.replica.visit_with_log(&file_ids, visit).await;
            self.0.verifications.lock().remove_files(retracted_ids);
            self.0.has_unwritten_verification.notify_one();
            sleep(PRUNING_INTERVAL).await;
        }
    }
}
