//! Finds the cached copies that may be the last ones of their files, in the days before silent holders are overdue.
//!
//! A file with an output is left out: deleting its ciphertext, or forgetting the output, destroys no content.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::replica::{Event, FileDurability};
use reelswarm_store::OutputCondition;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::check::is_kept;
use crate::blocking::run_blocking;
use crate::copies::{Copies, CopyRequirement, Outputs};
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::rpc::RpcClient;

const REVIEW_INTERVAL: Duration = Duration::from_mins(1);
/// How long `gc` waits for the first reconciliation after a start.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(30);
/// How long `gc` on a removed device waits for the answers to its offers. That suffices for about 1,500 copies.
const MAX_OFFER_WAIT: Duration = Duration::from_secs(15);
/// For all outputs of one `gc` together. A volume that hangs must not block it.
const OUTPUT_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Connects `gc` with the rescue uploader. A removed device learns only from a declined offer that the group has a copy.
#[derive(Default)]
pub(crate) struct DeclinedOffers {
    round_request: Notify,
    /// The files that were declined since the latest request.
    file_ids: watch::Sender<BTreeSet<FileId>>,
}

impl DeclinedOffers {
    pub async fn wait_for_round_request(&self) {
        self.round_request.notified().await;
    }

    pub fn record_files(&self, file_ids: Vec<FileId>) {
        self.file_ids.send_modify(|declined_ids| declined_ids.extend(file_ids));
    }

    /// Returns those of `file_ids` that the group does not decline now. Holders may have died since an earlier round.
    async fn find_undeclined_files(&self, file_ids: BTreeSet<FileId>) -> BTreeSet<FileId> {
        self.file_ids.send_modify(BTreeSet::clear);
        self.round_request.notify_one();
        let mut receiver = self.file_ids.subscribe();
        drop(timeout(MAX_OFFER_WAIT, receiver.wait_for(|declined_ids| declined_ids.is_superset(&file_ids))).await);
        &file_ids - &*self.file_ids.borrow()
    }
}

/// Ranks the cache for eviction, which cannot wait for pings, by the outages that the failure detector knows.
pub(crate) async fn run_cache_reviews(cache_review: CacheReview) {
    loop {
        sleep(REVIEW_INTERVAL).await;
        let mut files = list_cached_files(&cache_review.replica, &BTreeSet::new()).await;
        files.retain(|file| file.copies.iter().all(|copy| copy.outage_duration.is_some()));
        let _guard = cache_review.state.report_lock.lock().await;
        cache_review.replica.report_event(Event::CopiesUnconfirmed(files.iter().map(|file| file.file_id).collect()));
    }
}

/// Returns the cached copies whose outputs are not known to be unchanged now. `has_output` can be a minute old, and users
/// delete an output just before `gc`.
async fn find_unverified_outputs(cache_review: &CacheReview) -> BTreeSet<FileId> {
    let mut copies = cache_review.replica.read_replica(|replica| replica.list_local_copies());
    copies.retain(|copy| copy.is_complete && !copy.is_pinned && copy.has_output);
    let mut file_ids = BTreeSet::from_iter(copies.iter().map(|copy| copy.file_id));
    let deadline = Instant::now() + OUTPUT_CHECK_TIMEOUT;
    for file_id in file_ids.clone() {
        let cache_review = cache_review.clone();
        let check = run_blocking(move || Ok::<_, NodeError>(cache_review.outputs.store().check_output(file_id)));
        let Ok(condition) = timeout_at(deadline, check).await else { break };
        if matches!(condition, Ok(OutputCondition::Unchanged)) {
            file_ids.remove(&file_id);
        }
    }
    file_ids
}

/// The outputs of `unverified_ids` do not count. The `copies` of each file are only its pins.
async fn list_cached_files(replica: &ReplicaHandle, unverified_ids: &BTreeSet<FileId>) -> Vec<FileDurability> {
    let mut copies = replica.read_replica(|replica| replica.list_local_copies());
    copies.retain(|copy| {
        copy.is_complete && !copy.is_pinned && (!copy.has_output || unverified_ids.contains(&copy.file_id))
    });
    let (file_ids, mut files) = (Vec::from_iter(copies.iter().map(|copy| copy.file_id)), Vec::new());
    replica
        .visit_items(&file_ids, |replica, file_id| {
            if is_kept(replica.log().get_file_state(file_id))
                && let Some(mut file) = replica.get_file_durability(file_id)
            {
                file.copies.retain(|copy| copy.is_pinned);
                files.push(file);
            }
        })
        .await;
    files
}

/// Decides which cached copies `gc` and eviction must keep.
#[derive(Clone)]
pub struct CacheReview {
    replica: ReplicaHandle,
    rpc: RpcClient,
    copies: Copies,
    outputs: Outputs,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    declined_offers: DeclinedOffers,
    /// Keeps a review from replacing the result of the pings before `gc` has used it.
    report_lock: tokio::sync::Mutex<()>,
}

impl CacheReview {
    pub(crate) fn new(rpc: RpcClient, copies: Copies, outputs: Outputs) -> Self {
        Self { replica: rpc.replica().clone(), rpc, copies, outputs, state: Arc::default() }
    }

    pub(super) fn declined_offers(&self) -> &DeclinedOffers {
        &self.state.declined_offers
    }

    /// Returns the number of bytes freed, and the number of cached copies that stay because no holder of a pin answers.
    pub async fn collect_confirmed_garbage(&self) -> Result<(u64, usize), NodeError> {
        if !self.replica.has_reconciled() {
            drop(timeout(MAX_CATCH_UP_WAIT, self.replica.wait_until_synced()).await);
        }
        let kept_ids = if self.replica.is_removed() {
            let files = list_cached_files(&self.replica, &find_unverified_outputs(self).await).await;
            self.declined_offers().find_undeclined_files(files.into_iter().map(|file| file.file_id).collect()).await
        } else if self.replica.has_reconciled() {
            self.find_unconfirmed_cache().await
        } else {
            // Nothing on the disk shows that it was rolled back to a time before a copy became a pin.
            let copies = self.replica.read_replica(|replica| replica.list_local_copies().into_iter());
            copies.filter(|copy| copy.is_complete && !copy.is_pinned).map(|copy| copy.file_id).collect()
        };
        let (_guard, kept_count) = (self.state.report_lock.lock().await, kept_ids.len());
        self.replica.report_event(Event::CopiesUnconfirmed(kept_ids));
        Ok((self.copies.collect_garbage().await?, kept_count))
    }

    /// A device that is offline cannot tell dead holders from others, so it confirms nothing.
    async fn find_unconfirmed_cache(&self) -> BTreeSet<FileId> {
        let mut files = list_cached_files(&self.replica, &find_unverified_outputs(self).await).await;
        let is_unconfirmed = |file: &FileDurability, answering_ids: &BTreeSet<DeviceId>| {
            !file.copies.iter().any(|copy| answering_ids.contains(&copy.device_id))
        };
        let mut files_by_holder = BTreeMap::<DeviceId, Vec<&FileDurability>>::new();
        for file in &files {
            file.copies.iter().for_each(|copy| files_by_holder.entry(copy.device_id).or_default().push(file));
        }
        let answering_ids = self
            .rpc
            .ping_devices(files_by_holder.keys().copied().collect(), |holder, answering_ids| {
                files_by_holder[&holder].iter().any(|file| is_unconfirmed(file, answering_ids))
            })
            .await;
        // A holder whose drive has failed answers too. Another cached copy proves nothing, since `gc` may be deleting it.
        let answered_ids = files.iter().filter(|file| !is_unconfirmed(file, &answering_ids)).map(|file| file.file_id);
        let excluded_ids = BTreeSet::from([self.replica.device_id()]);
        let survey =
            self.copies.survey_holders(answered_ids.collect(), &excluded_ids, 1, CopyRequirement::Pinned).await;
        let missing_ids = BTreeSet::from_iter(survey.unconfirmed_ids);
        files.retain(|file| is_unconfirmed(file, &answering_ids) || missing_ids.contains(&file.file_id));
        files.iter().map(|file| file.file_id).collect()
    }
}
