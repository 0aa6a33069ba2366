//! Seeds the published outputs, and withdraws each one that its user edits, moves, deletes or unplugs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Event, OutputState};
use reelswarm_store::{OutputCondition, OutputStore, OutputSummary, PlaintextCopy, Staging, StoreError};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::replica::ReplicaHandle;

/// With one check, well below the minute within which a changed output is withdrawn.
pub(super) const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// Separates the checks that failed uploads request.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds one check to about a second of `stat` calls. The oldest outputs beyond it are no longer seeded.
const MAX_FILE_COUNT: u64 = 500_000;
/// Reading the record of an output costs about as much as inspecting this many files.
const RECORD_COST: u64 = 20;

/// The plaintext outputs that this device has published and seeds.
#[derive(Clone)]
pub struct Outputs {
    replica: ReplicaHandle,
    catalog: Catalog,
    store: Arc<OutputStore>,
    state: Arc<State>,
}

struct State {
    /// Locked before the replica.
    summaries: Mutex<BTreeMap<FileId, OutputSummary>>,
    /// Those that the last process has left, until the data path takes them.
    stagings: Mutex<Vec<Staging>>,
    check_request: Notify,
}

impl Outputs {
    pub(crate) fn new(
        catalog: Catalog,
        store: OutputStore,
        summaries: Vec<OutputSummary>,
        stagings: Vec<Staging>,
    ) -> Self {
        let summaries = Mutex::new(summaries.into_iter().map(|summary| (summary.file_id, summary)).collect());
        let state = Arc::new(State { summaries, stagings: Mutex::new(stagings), check_request: Notify::new() });
        Self { replica: catalog.replica().clone(), catalog, store: Arc::new(store), state }
    }

    pub(crate) fn store(&self) -> &Arc<OutputStore> {
        &self.store
    }

    pub(super) fn forget_output(&self, file_id: FileId) -> Result<(), StoreError> {
        self.state.summaries.lock().remove(&file_id);
        self.store.forget_output(file_id)
    }

    pub(crate) fn take_stagings(&self) -> Vec<Staging> {
        std::mem::take(&mut self.state.stagings.lock())
    }

    /// Blocks. The fetch has published `copy`, and still holds its lease.
    pub(crate) fn seed_output(&self, file_id: FileId, copy: &PlaintextCopy) {
        match self.store.record_output(file_id, copy) {
            Ok(summary) => {
                self.state.summaries.lock().insert(file_id, summary);
                self.replica.report_event(Event::OutputPublished(file_id));
            }
            Err(error) => tracing::warn!(%file_id, %error, "an output is complete, but cannot be seeded"),
        }
    }

    pub(crate) fn request_output_check(&self) {
        self.state.check_request.notify_one();
    }

    /// Blocks. Migrates the records of earlier releases.
    fn seal_output_attributes(&self) {
        let file_ids = Vec::from_iter(self.state.summaries.lock().keys().copied());
        for file_id in file_ids {
            if let Err(error) = self.store.seal_attributes(file_id, || self.catalog.unwrap_file_key(file_id).ok()?) {
                tracing::warn!(%file_id, %error, "cannot seal the attributes in the record of an output");
            }
        }
    }

    /// Drops the result if a later fetch has replaced the output.
    fn report_output_state(&self, summary: &OutputSummary, state: OutputState) {
        let summaries = self.state.summaries.lock();
        if summaries.get(&summary.file_id).is_some_and(|other| other.publication_time == summary.publication_time) {
            self.replica.report_event(Event::OutputChecked(summary.file_id, state));
        }
    }

    /// Withdraws the outputs beyond `MAX_FILE_COUNT`, and returns the others by mount point.
    fn select_checked_outputs(&self) -> BTreeMap<PathBuf, Vec<OutputSummary>> {
        let mut summaries = Vec::from_iter(self.state.summaries.lock().values().cloned());
        summaries.sort_by_key(|summary| Reverse(summary.publication_time));
        let (mut volumes, mut file_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for summary in summaries {
            if file_count >= MAX_FILE_COUNT {
                self.report_output_state(&summary, OutputState::Missing);
                continue;
            }
            file_count += RECORD_COST + u64::from(summary.file_count);
            volumes.entry(summary.mount_point.clone()).or_default().push(summary);
        }
        volumes
    }
}

/// Each volume has its own thread, so one that hangs delays no other. It counts as unplugged until it answers.
pub(super) async fn run_output_checks(outputs: Outputs, interval: Duration) {
    let outputs_to_migrate = outputs.clone();
    let _ = spawn_blocking(move || outputs_to_migrate.seal_output_attributes()).await;
    let mut checks = BTreeMap::<PathBuf, (JoinHandle<()>, tokio::time::Instant)>::new();
    loop {
        checks.retain(|_, (check, _)| !check.is_finished());
        for (mount_point, summaries) in outputs.select_checked_outputs() {
            if let Some((_, start_time)) = checks.get(&mount_point) {
                let hung_outputs = summaries.iter().filter(|_| start_time.elapsed() >= 2 * MAX_CHECK_INTERVAL);
                hung_outputs.for_each(|summary| outputs.report_output_state(summary, OutputState::Unmounted));
                continue;
            }
            let outputs = outputs.clone();
            let check = spawn_blocking(move || {
                for summary in summaries {
                    let state = match outputs.store().check_output(summary.file_id) {
                        OutputCondition::Unchanged => OutputState::Available,
                        OutputCondition::Unmounted => OutputState::Unmounted,
                        OutputCondition::Lost => OutputState::Missing,
                    };
                    outputs.report_output_state(&summary, state);
                }
            });
            checks.insert(mount_point, (check, tokio::time::Instant::now()));
        }
        sleep(MIN_CHECK_INTERVAL).await;
        let _ = timeout(interval.saturating_sub(MIN_CHECK_INTERVAL), outputs.state.check_request.notified()).await;
    }
}
