//! Decides what happens to a staged output whose fetch is not running (invariant I9).
//!
//! The staging of a live job or a displaced fetch stays. Any other is sealed into the cache if that has room, and is then removed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use reelswarm_crypto::{FileId, FileKey};
use reelswarm_proto::replica::SpacePurpose;
use reelswarm_proto::transfer::TransferKind;
use reelswarm_store::{OutputRequest, OutputStore, PieceCopy, PlaintextCopy, Staging, StoreError};
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{sleep, timeout};

use super::TransferContext;
use super::fill::copy_pieces;
use crate::blocking::run_blocking;
use crate::copies::Copies;
use crate::error::NodeError;

/// Between two attempts to clean a staging whose volume is unplugged.
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A failed command waits this long for the removal of its plaintext. Sealing a large staging takes longer.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);
/// A stopping daemon seals stagings for this long, and then removes them with whatever is not cached yet.
const FINAL_SEALING_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time, the sealing of a single file continues from a descriptor, and its staging is removed.
const UNLINK_DELAY: Duration = Duration::from_secs(5);
/// Covers the last sync of a job that has just been stopped.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

type StagingKey = (FileId, PathBuf);

fn build_key(file_id: FileId, path: &Path) -> StagingKey {
    (file_id, path.components().collect())
}

#[derive(Default)]
struct Slot {
    staging: Option<Staging>,
    /// The open handle of `staging`.
    copy: Option<Arc<PlaintextCopy>>,
}

impl Slot {
    fn close_copy(&mut self) {
        if let Some(copy) = self.copy.take() {
            // The pieces that this fails to record are fetched again.
            let _ = copy.checkpoint();
            copy.close();
        }
    }

    fn open_copy(&mut self, outputs: &OutputStore, file_key: &FileKey) -> Result<(), StoreError> {
        if let (Some(staging), None) = (&self.staging, &self.copy) {
            self.copy = outputs.resume_staging(staging, file_key)?;
        }
        Ok(())
    }

    fn remove_staging(&mut self, outputs: &OutputStore) -> Result<(), StoreError> {
        self.copy.take().inspect(|copy| copy.close());
        self.staging.as_ref().map_or(Ok(()), |staging| outputs.remove_staging(staging))?;
        self.staging = None;
        Ok(())
    }
}

#[derive(Default)]
struct Entry {
    slot: Arc<Mutex<Slot>>,
    /// The fetches that hold `slot` or wait for it.
    claim_count: watch::Sender<usize>,
    /// The cleanup has failed and is being repeated, so no fetch waits for its pieces.
    is_delayed: bool,
    /// The staging cannot be resumed, so a fetch to its path waits until the cache has its pieces.
    is_unlinked: bool,
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<StagingKey, Entry>,
    live_keys: BTreeSet<StagingKey>,
    /// The number of displaced fetches to each path.
    displacement_counts: BTreeMap<StagingKey, usize>,
    has_loaded_jobs: bool,
    is_stopping: bool,
}

impl Table {
    fn is_kept(&self, key: &StagingKey) -> bool {
        !self.has_loaded_jobs
            || self.live_keys.contains(key)
            || (self.displacement_counts.contains_key(key) && !self.is_stopping)
    }

    fn is_being_cleaned(&self, key: &StagingKey, entry: &Entry) -> bool {
        *entry.claim_count.borrow() == 0 && !entry.is_delayed && !self.is_kept(key)
    }

    fn iter_siblings(&self, key: &StagingKey) -> impl Iterator<Item = (&StagingKey, &Entry)> {
        let entries = self.entries.range((key.0, PathBuf::new())..).take_while(|(other, _)| other.0 == key.0);
        entries.filter(move |(other, _)| *other != key)
    }
}

#[derive(Clone)]
pub struct StagingTable {
    context: Arc<TransferContext>,
    table: watch::Sender<Table>,
}

impl StagingTable {
    /// Takes over the `stagings` that an earlier process has left.
    pub(super) fn start(context: Arc<TransferContext>, stagings: Vec<Staging>) -> Self {
        let this = Self { context, table: watch::Sender::default() };
        for staging in stagings {
            let mut key = build_key(staging.file_id, staging.output_path());
            // A restored store can have two records for one path. No job is live under the longer key.
            while this.table.borrow().entries.contains_key(&key) {
                key.1.push("duplicate");
            }
            let slot = Arc::new(Mutex::new(Slot { staging: Some(staging), copy: None }));
            this.table.send_modify(|table| this.insert_entry(table, key, Entry { slot, ..Entry::default() }));
        }
        this
    }

    /// Sets whether a job that is queued, running or paused writes `file_id` to `path`.
    pub fn set_job_live(&self, file_id: FileId, path: &Path, is_live: bool) {
        let key = build_key(file_id, path);
        self.table.send_if_modified(|table| match is_live {
            true => table.live_keys.insert(key),
            false => table.live_keys.remove(&key),
        });
    }

    /// Keeps the staging for `path` while it has no claim, until the result is dropped.
    pub(super) fn keep_staging(&self, file_id: FileId, path: &Path) -> KeptStaging {
        let key = build_key(file_id, path);
        self.table.send_modify(|table| *table.displacement_counts.entry(key.clone()).or_default() += 1);
        KeptStaging { table: self.table.clone(), key }
    }

    /// No staging is removed before this call, which follows [`Self::set_job_live`] for each stored job.
    pub fn finish_loading_jobs(&self) {
        self.table.send_modify(|table| table.has_loaded_jobs = true);
    }

    /// Returns once the staging of an ended fetch is removed, or after a timeout.
    pub async fn wait_for_cleanup(&self, file_id: FileId, path: &Path) {
        let key = build_key(file_id, path);
        let is_settled =
            |table: &Table| table.entries.get(&key).is_none_or(|entry| !table.is_being_cleaned(&key, entry));
        let _ = timeout(CLEANUP_TIMEOUT, self.wait_until(is_settled)).await;
    }

    /// Ends the fetches that are no jobs, and waits for their cleanup. The next start finishes one whose volume hangs.
    pub async fn stop_commands(&self) {
        self.table.send_modify(|table| table.is_stopping = true);
        let is_settled =
            |table: &Table| table.entries.iter().all(|(key, entry)| entry.is_delayed || table.is_kept(key));
        let _ = timeout(FINAL_SEALING_TIMEOUT + CLEANUP_TIMEOUT, self.wait_until(is_settled)).await;
    }

    /// Frees the preallocated space of the jobs that are not running, and of displaced fetches. They reserve it again when they continue.
    pub(super) async fn release_idle_space(&self) {
        let slots = {
            let table = self.table.borrow();
            let entries =
                table.entries.iter().filter(|(key, entry)| table.is_kept(key) && *entry.claim_count.borrow() == 0);
            Vec::from_iter(entries.map(|(_, entry)| entry.slot.clone()))
        };
        let release_blocks = |slot: &mut Slot| {
            slot.close_copy();
            slot.staging.as_ref().map_or(Ok(()), Staging::release_unwritten_blocks)
        };
        // A staging whose volume fails or hangs keeps its space.
        let _ = timeout(RELEASE_TIMEOUT, join_all(slots.iter().map(|slot| update_slot(slot, release_blocks)))).await;
    }

    /// Cancels `command` when the daemon stops.
    pub async fn run_command<T>(&self, command: impl Future<Output = Result<T, NodeError>>) -> Result<T, NodeError> {
        tokio::select! {
            result = command => result,
            () = self.wait_until(|table| table.is_stopping) => Err(NodeError::daemon_stopping()),
        }
    }

    /// Waits for an earlier fetch to `path`, and for the cache to get the pieces of other ended fetches of `file_id`.
    pub(super) async fn claim_staging(&self, file_id: FileId, path: &Path) -> StagingClaim {
        let key = build_key(file_id, path);
        self.wait_until(|table| {
            !table.iter_siblings(&key).any(|(key, entry)| table.is_being_cleaned(key, entry))
                && !table.entries.get(&key).is_some_and(|entry| entry.is_unlinked)
        })
        .await;
        let mut claim = None;
        self.table.send_if_modified(|table| {
            if !table.entries.contains_key(&key) {
                self.insert_entry(table, key.clone(), Entry::default());
            }
            let Entry { slot, claim_count, .. } = &table.entries[&key];
            claim_count.send_modify(|count| *count += 1);
            claim = Some((slot.clone(), ClaimCounter(claim_count.clone())));
            true
        });
        let (slot, counter) = claim.expect("the closure has run");
        StagingClaim { slot: slot.lock_owned().await, _counter: counter }
    }

    async fn wait_until(&self, predicate: impl FnMut(&Table) -> bool) {
        self.table.subscribe().wait_for(predicate).await.expect("`self` owns the sender");
    }

    fn insert_entry(&self, table: &mut Table, key: StagingKey, entry: Entry) {
        tokio::spawn(self.clone().run_cleanup(key.clone(), entry.slot.clone(), entry.claim_count.subscribe()));
        table.entries.insert(key, entry);
    }

    /// Runs as long as its entry exists. A new claim interrupts it, except for the removal itself.
    async fn run_cleanup(self, key: StagingKey, slot: Arc<Mutex<Slot>>, mut claim_count: watch::Receiver<usize>) {
        // `claim_staging` inserts the entry and counts its claim under this lock.
        drop(self.table.borrow());
        loop {
            self.set_unlinked(&key, false);
            drop(claim_count.wait_for(|count| *count == 0).await);
            let sealing = tokio::select! {
                biased;
                _ = claim_count.changed() => continue,
                result = self.seal_unused_staging(&key, &slot) => result,
                () = self.wait_for_sealing_timeout(&key) => Err(NodeError::daemon_stopping()),
            };
            if let Err(error) = sealing {
                tracing::debug!(file_id = %key.0, %error, "the pieces of an ended fetch are not cached");
            }
            let (outputs, claims) = (self.context.outputs.store().clone(), claim_count.clone());
            let remove_staging = move |slot: &mut Slot| {
                let is_claimed = *claims.borrow() > 0;
                if is_claimed { Ok(()) } else { slot.remove_staging(&outputs) }
            };
            let (result, mut is_finished) = (update_slot(&slot, remove_staging).await, false);
            self.table.send_modify(|table| {
                table.entries.entry(key.clone()).and_modify(|entry| entry.is_delayed = result.is_err());
                is_finished = *claim_count.borrow() == 0 && slot.try_lock().is_ok_and(|slot| slot.staging.is_none());
                if is_finished {
                    table.entries.remove(&key);
                }
            });
            if is_finished {
                return;
            } else if result.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn set_unlinked(&self, key: &StagingKey, is_unlinked: bool) {
        self.table.send_if_modified(|table| {
            let entry = table.entries.get_mut(key);
            entry.is_some_and(|entry| std::mem::replace(&mut entry.is_unlinked, is_unlinked) != is_unlinked)
        });
    }

    async fn wait_for_sealing_timeout(&self, key: &StagingKey) {
        self.wait_until(|table| table.is_stopping && !table.is_kept(key)).await;
        sleep(FINAL_SEALING_TIMEOUT).await;
    }

    /// Waits until no job needs the staging, or the file is withdrawn. In the first case it caches the staged pieces.
    async fn seal_unused_staging(&self, key: &StagingKey, slot: &Arc<Mutex<Slot>>) -> Result<(), NodeError> {
        let (context, file_id) = (&self.context, key.0);
        if slot.lock().await.staging.is_none() {
            return Ok(());
        }
        let sealing = async {
            if self.table.borrow().is_kept(key) {
                update_slot(slot, |slot| {
                    slot.close_copy();
                    Ok(())
                })
                .await?;
                self.wait_until(|table| !table.is_kept(key)).await;
            }
            let has_other_fetch =
                self.table.borrow().iter_siblings(key).any(|(_, entry)| *entry.claim_count.borrow() > 0);
            let local_copy = context.replica.read_replica(|replica| replica.get_local_copy(file_id));
            let is_needed = !has_other_fetch && !local_copy.is_some_and(|copy| copy.is_complete || copy.has_output);
            let Some(file_key) = context.catalog.unwrap_file_key(file_id)?.filter(|_| is_needed) else { return Ok(()) };
            let outputs = context.outputs.store().clone();
            let open_copy = move |slot: &mut Slot| slot.open_copy(&outputs, &file_key).map(|()| slot.copy.clone());
            match update_slot(slot, open_copy).await? {
                Some(copy) => {
                    drop(copy.take_allocation());
                    let mut sealing = pin!(seal_pieces(&context.copies, file_id, PieceCopy::Plaintext(copy)));
                    if let Ok(result) = timeout(UNLINK_DELAY, &mut sealing).await {
                        return result;
                    }
                    let unlink = |slot: &mut Slot| slot.copy.as_ref().map_or(Ok(false), |copy| copy.unlink_staging());
                    self.set_unlinked(key, update_slot(slot, unlink).await == Ok(true));
                    sealing.await
                }
                None => Ok(()),
            }
        };
        context.catalog.run_while_available(file_id, TransferKind::Output, sealing).await
    }
}

/// The blocking job holds the lock, so it excludes a fetch even if this future is dropped.
async fn update_slot<T: Send + 'static>(
    slot: &Arc<Mutex<Slot>>,
    update: impl FnOnce(&mut Slot) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, NodeError> {
    let mut slot = slot.clone().lock_owned().await;
    run_blocking(move || update(&mut slot)).await
}

async fn seal_pieces(copies: &Copies, file_id: FileId, source: PieceCopy) -> Result<(), NodeError> {
    let (layout, store) = (source.layout(), copies.store().clone());
    if !(0..layout.piece_count()).any(|index| source.has_piece(index)) {
        return Ok(());
    }
    let _lease = copies.reserve_space(file_id, layout.size_bytes(), SpacePurpose::Store).await?;
    let target = PieceCopy::Sealed(run_blocking(move || store.create_copy(file_id, layout)).await?);
    let result = copy_pieces(source, &target).await;
    run_blocking(move || target.checkpoint()).await.and(result.map_err(NodeError::from))
}

pub(super) struct KeptStaging {
    table: watch::Sender<Table>,
    key: StagingKey,
}

impl Drop for KeptStaging {
    fn drop(&mut self) {
        self.table.send_modify(|table| {
            table.displacement_counts.entry(self.key.clone()).and_modify(|count| *count -= 1);
            table.displacement_counts.retain(|_, count| *count > 0);
        });
    }
}

struct ClaimCounter(watch::Sender<usize>);

impl Drop for ClaimCounter {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

/// The exclusive use of the staging for one file and path. Its methods block.
pub(super) struct StagingClaim {
    slot: OwnedMutexGuard<Slot>,
    _counter: ClaimCounter,
}

impl StagingClaim {
    /// Opens an earlier staging anew, so that each of its pieces is read back. Removes it if it is unusable.
    pub fn resume_staging(&mut self, outputs: &OutputStore, file_key: &FileKey) -> Result<(), StoreError> {
        self.slot.close_copy();
        self.slot.open_copy(outputs, file_key)?;
        if self.slot.copy.is_none() { self.slot.remove_staging(outputs) } else { Ok(()) }
    }

    pub fn has_first_piece(&self) -> bool {
        self.slot.copy.as_ref().is_some_and(|copy| PieceCopy::Plaintext(copy.clone()).has_piece(0))
    }

    pub fn ensure_staging(
        &mut self,
        outputs: &OutputStore,
        request: OutputRequest,
    ) -> Result<Arc<PlaintextCopy>, StoreError> {
        if let Some(copy) = self.slot.copy.clone().filter(|copy| copy.layout() == request.layout) {
            return Ok(copy);
        }
        self.slot.remove_staging(outputs)?;
        let (staging, copy) = outputs.create_staging(request)?;
        *self.slot = Slot { staging: Some(staging), copy: Some(copy.clone()) };
        Ok(copy)
    }

    /// After a failure, the cleanup repeats it.
    pub fn remove_staging(&mut self, outputs: &OutputStore) {
        let _ = self.slot.remove_staging(outputs);
    }
}
