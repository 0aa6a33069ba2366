//! Begins this device's adoptions, and tells the group when each is saved. Until then, its original cannot be discarded.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::{FileId, FileKey};
use reelswarm_proto::replica::Command;
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::Shares;
use crate::catalog::NamedDevice;
use crate::error::NodeError;
use crate::replica::Freshness;
use crate::rpc::{QueryAdoptions, RpcRouter};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the signing of one command, during which the replica handles no message.
const MAX_REPORTS_PER_WRITE: usize = 128;
/// Keeps the reply to [`QueryAdoptions`] below the 4 MiB of a guest's response.
const MAX_REPORTED_ORIGINAL_COUNT: usize = 50_000;

#[derive(Default)]
pub(super) struct Adoptions {
    lock: Mutex<()>,
    has_begun: Notify,
    /// The files that the holder of `lock` is adopting.
    original_ids: parking_lot::Mutex<Vec<FileId>>,
}

pub struct AdoptionGuard<'a> {
    adoptions: &'a Adoptions,
    _lock: MutexGuard<'a, ()>,
}

impl AdoptionGuard<'_> {
    /// Makes a `discard` that reaches this device refuse `original_ids`, until the guard is dropped.
    pub fn reserve_originals(&self, original_ids: Vec<FileId>) {
        *self.adoptions.original_ids.lock() = original_ids;
    }
}

impl Drop for AdoptionGuard<'_> {
    fn drop(&mut self) {
        self.reserve_originals(Vec::new());
    }
}

impl Shares {
    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |shares, _, QueryAdoptions| Ok(shares.list_reserved_originals()));
    }

    fn list_reserved_originals(&self) -> Vec<FileId> {
        self.state.adoptions.original_ids.lock().iter().take(MAX_REPORTED_ORIGINAL_COUNT).copied().collect()
    }

    /// Fails if a running `adopt` has selected one of `file_ids`. Asks the other devices unless `is_offline` is set. A
    /// silent device does not count, since most of a studio can be asleep.
    pub async fn check_not_reserved(&self, file_ids: &BTreeSet<FileId>, is_offline: bool) -> Result<(), NodeError> {
        let own_id = self.replica.device_id();
        let device_ids = self
            .replica
            .read_log(|log| Vec::from_iter(log.iter_current_device_ids().filter(|&id| !is_offline || id == own_id)));
        let find_original = async |device_id| {
            let original_ids = match device_id == own_id {
                true => self.list_reserved_originals(),
                false => self.rpc.send_request(device_id, QueryAdoptions).await.ok()?,
            };
            original_ids.into_iter().find(|original_id| file_ids.contains(original_id))
        };
        let answers = self.rpc.query_devices(device_ids, &find_original).await;
        let Some((device_id, original_id)) = answers.into_iter().find_map(|(id, answer)| Some((id, answer?))) else {
            return Ok(());
        };
        let device = self.replica.read_log(|log| NamedDevice::new(log, device_id));
        Err(NodeError::refusal(format!(
            "nothing was discarded, because {device} is adopting file {original_id}, and that is not saved yet; wait, \
             or have that `adopt` interrupted"
        )))
    }

    /// Hold the guard while a selection of files is being adopted. No adoption is reported meanwhile, so a `discard` of that
    /// selection is also refused between two of its files.
    pub async fn lock_adoptions(&self) -> AdoptionGuard<'_> {
        let adoptions = &self.state.adoptions;
        AdoptionGuard { adoptions, _lock: adoptions.lock.lock().await }
    }

    /// As [`Self::begin_share`], for the content of `original_id`, which has that `name`.
    pub async fn begin_adoption(&self, original_id: FileId, name: String) -> Result<(FileId, FileKey), NodeError> {
        let result = self.publish_offer(Command::BeginAdoption(original_id), name).await;
        self.state.adoptions.has_begun.notify_one();
        result
    }

    /// Returns the number of adoptions that are not saved yet.
    pub async fn report_saved_adoptions(&self) -> Result<usize, NodeError> {
        let _guard = self.lock_adoptions().await;
        let (saved_ids, pending_ids): (Vec<_>, Vec<_>) = self.replica.read_replica(|replica| {
            let file_ids = replica.log().list_unreported_adoptions(replica.device_id());
            file_ids.into_iter().partition(|&file_id| replica.is_share_saved(file_id))
        });
        for file_ids in saved_ids.chunks(MAX_REPORTS_PER_WRITE) {
            self.replica.run_command(Command::ReportAdoptions(file_ids.to_vec())).await?;
        }
        Ok(pending_ids.len())
    }
}

pub(crate) async fn run_adoption_reports(shares: Shares) {
    // A restored database gets its earlier adoptions from the group.
    shares.replica.wait_until_fresh(Freshness::Reconciled).await;
    loop {
        let result = shares.report_saved_adoptions().await;
        match result.inspect_err(|error| tracing::debug!(%error, "cannot report the saved adoptions")) {
            Ok(0) => shares.state.adoptions.has_begun.notified().await,
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
