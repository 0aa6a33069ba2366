//! Seeds the published outputs, and withdraws each one that its user edits, moves, deletes or unplugs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::FileId;
use reelswarm_proto::replica::{Event, OutputState};
use reelswarm_store::{OutputCondition, OutputStore, OutputSummary, PieceCopy, PlaintextCopy, Staging, StoreError};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::control::Control;

/// With one check, well below the minute within which a changed output is withdrawn.
pub(crate) const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// Separates the checks that failed uploads request.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds one check to about a second of `stat` calls. The oldest outputs beyond it are no longer seeded.
const MAX_FILE_COUNT: u64 = 500_000;
/// Reading the record of an output costs about as much as inspecting this many files.
const RECORD_COST: u64 = 20;

pub(crate) struct PublishedOutputs {
    store: Arc<OutputStore>,
    summaries: Mutex<BTreeMap<FileId, OutputSummary>>,
    /// Those that the last process has left, until the data path takes them.
    stagings: Mutex<Vec<Staging>>,
    check_request: Notify,
}

impl PublishedOutputs {
    pub fn load((store, stagings): (OutputStore, Vec<Staging>)) -> Result<Self, StoreError> {
        let summaries = store.list_outputs()?.into_iter().map(|summary| (summary.file_id, summary)).collect();
        let (summaries, stagings) = (Mutex::new(summaries), Mutex::new(stagings));
        Ok(Self { store: Arc::new(store), summaries, stagings, check_request: Notify::new() })
    }

    pub fn list_sizes(&self) -> Vec<(FileId, u64)> {
        self.summaries.lock().values().map(|summary| (summary.file_id, summary.size_bytes)).collect()
    }

    pub fn forget_output(&self, file_id: FileId) -> Result<(), StoreError> {
        self.summaries.lock().remove(&file_id);
        self.store.forget_output(file_id)
    }
}

impl Control {
    pub(crate) fn outputs(&self) -> &Arc<OutputStore> {
        &self.0.outputs.store
    }

    pub(crate) fn take_stagings(&self) -> Vec<Staging> {
        std::mem::take(&mut self.0.outputs.stagings.lock())
    }

    /// Blocks. The fetch has published `copy`, and still holds its lease.
    pub(crate) fn seed_output(&self, file_id: FileId, copy: &PlaintextCopy) {
        match self.outputs().record_output(file_id, copy) {
            Ok(summary) => {
                self.0.outputs.summaries.lock().insert(file_id, summary);
                self.report_event(Event::OutputPublished(file_id));
            }
            Err(error) => tracing::warn!(%file_id, %error, "an output is complete, but cannot be seeded"),
        }
    }

    pub(crate) fn request_output_check(&self) {
        self.0.outputs.check_request.notify_one();
    }

    /// Blocks. Returns the sealed copy of `file_id`, and then its published output unless the first is committed.
    pub(crate) fn open_copies(&self, file_id: FileId) -> Vec<PieceCopy> {
        let log_error = |error: &StoreError| tracing::warn!(%file_id, %error, "cannot open a copy");
        let sealed_copy = self.store().open_copy(file_id).inspect_err(log_error).ok().flatten();
        let is_committed = sealed_copy.as_ref().is_some_and(|copy| copy.is_committed());
        let file_key = self.read_replica(|replica| {
            let has_output = replica.get_local_copy(file_id).is_some_and(|copy| copy.has_output);
            let unwrap_key = || {
                let recover_key = || replica.recover_file_key(&replica.list_recovery_entries(file_id)?);
                replica.unwrap_file_key(file_id).ok().or_else(recover_key)
            };
            (has_output && !is_committed).then(unwrap_key).flatten()
        });
        let output = file_key.and_then(|key| self.outputs().open_output(file_id, &key).inspect_err(log_error).ok()?);
        sealed_copy.map(PieceCopy::Sealed).into_iter().chain(output.map(PieceCopy::Plaintext)).collect()
    }

    /// As [`Self::open_copies`], but returns only the copy that is most likely to have every piece.
    pub(crate) fn open_whole_copy(&self, file_id: FileId) -> Option<PieceCopy> {
        self.open_copies(file_id).pop()
    }

    /// Blocks. Migrates the records of earlier releases.
    fn seal_output_attributes(&self) {
        for (file_id, _) in self.0.outputs.list_sizes() {
            if let Err(error) = self.outputs().seal_attributes(file_id, || self.unwrap_file_key(file_id).ok()?) {
                tracing::warn!(%file_id, %error, "cannot seal the attributes in the record of an output");
            }
        }
    }

    /// Drops the result if a later fetch has replaced the output.
    fn report_output_state(&self, summary: &OutputSummary, state: OutputState) {
        let summaries = self.0.outputs.summaries.lock();
        if summaries.get(&summary.file_id).is_some_and(|other| other.publication_time == summary.publication_time) {
            self.report_event(Event::OutputChecked(summary.file_id, state));
        }
    }

    /// Withdraws the outputs beyond `MAX_FILE_COUNT`, and returns the others by mount point.
    fn select_checked_outputs(&self) -> BTreeMap<PathBuf, Vec<OutputSummary>> {
        let mut summaries = Vec::from_iter(self.0.outputs.summaries.lock().values().cloned());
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
pub(crate) async fn run_output_checks(control: Control, interval: Duration) {
    let migrating_control = control.clone();
    let _ = spawn_blocking(move || migrating_control.seal_output_attributes()).await;
    let mut checks = BTreeMap::<PathBuf, (JoinHandle<()>, tokio::time::Instant)>::new();
    loop {
        checks.retain(|_, (check, _)| !check.is_finished());
        for (mount_point, summaries) in control.select_checked_outputs() {
            if let Some((_, start_time)) = checks.get(&mount_point) {
                let hung_outputs = summaries.iter().filter(|_| start_time.elapsed() >= 2 * MAX_CHECK_INTERVAL);
                hung_outputs.for_each(|summary| control.report_output_state(summary, OutputState::Unmounted));
                continue;
            }
            let control = control.clone();
            let check = spawn_blocking(move || {
                for summary in summaries {
                    let state = match control.outputs().check_output(summary.file_id) {
                        OutputCondition::Unchanged => OutputState::Available,
                        OutputCondition::Unmounted => OutputState::Unmounted,
                        OutputCondition::Lost => OutputState::Missing,
                    };
                    control.report_output_state(&summary, state);
                }
            });
            checks.insert(mount_point, (check, tokio::time::Instant::now()));
        }
        sleep(MIN_CHECK_INTERVAL).await;
        let _ = timeout(interval.saturating_sub(MIN_CHECK_INTERVAL), control.0.outputs.check_request.notified()).await;
    }
}
