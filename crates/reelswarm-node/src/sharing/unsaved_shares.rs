//! Lists this device's pending and failed shares.
//!
//! The `Abandon` entry of a failed share compacts the `Offer` that has its name. A local record keeps the description
//! until the user dismisses the share. It is written only on failure, so a successful share costs no further sync.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::replica;
use reelswarm_proto::replica::Replica;
use reelswarm_store::{DatabaseBatch, EntryDatabase, LocalRecord};
use serde::{Deserialize, Serialize};

use super::Shares;
use super::views::ShareState;
use crate::catalog::{CandidateKind, CatalogFile, find_file, select_candidate};
use crate::data_directory::Record;
use crate::error::{ErrorKind, NodeError};

const KEY_PREFIX: &[u8] = b"failed-share/";
/// A further failure replaces the oldest one.
const MAX_FAILED_SHARE_COUNT: usize = 1000;
const UNSAVED_SHARES: CandidateKind =
    CandidateKind { noun: "failed or pending share", list_command: "shares", error_kind: ErrorKind::UnknownFile };

/// A share of this device that is pending or has failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsavedShare {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    pub shared_at: u64,
    pub state: ShareState,
    pub reason: Option<String>,
    /// The share failed before it was listed. Any other ends with `retract`.
    pub is_dismissible: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct ShareSummary {
    file_id: FileId,
    name: String,
    size_bytes: u64,
    shared_at: u64,
}

impl Record for ShareSummary {
    const TYPE_NAME: &'static str = "failed-share";
}

fn summarize_share(replica: &Replica, file_id: FileId) -> Option<ShareSummary> {
    let CatalogFile { name, size_bytes, shared_at_unix_seconds, .. } = find_file(replica, file_id)?;
    Some(ShareSummary { file_id, name, size_bytes, shared_at: shared_at_unix_seconds })
}

fn encode_key(file_id: FileId) -> Vec<u8> {
    [KEY_PREFIX, file_id.as_bytes()].concat()
}

/// The shares that failed during sealing and are not dismissed.
pub(crate) struct FailedShareTable(BTreeMap<FileId, ShareSummary>);

impl FailedShareTable {
    pub fn load(local_records: &[LocalRecord]) -> Result<Self, NodeError> {
        let records = local_records.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX));
        let shares = records.map(|(_, value)| ShareSummary::decode_stored(value).map(|share| (share.file_id, share)));
        Ok(Self(shares.collect::<Result<_, _>>()?))
    }

    /// Records the offers of this device, whose sealing ended with the previous process and does not resume. Call it
    /// before the first input of `replica`, which abandons them.
    pub fn record_interrupted_shares(&mut self, replica: &Replica, resumed_ids: &[FileId], database: &EntryDatabase) {
        let mut batch = DatabaseBatch::default();
        for file_id in replica.log().list_device_files(replica.device_id()) {
            if !resumed_ids.contains(&file_id) {
                self.insert_offer(replica, file_id, &mut batch);
            }
        }
        // The daemon has to start on a full disk.
        if !batch.local_records.is_empty()
            && let Err(error) = database.commit_batch(&batch)
        {
            tracing::warn!(%error, "cannot record the interrupted shares");
        }
    }

    /// Replaces an earlier failure with the same name and size, so that the retries of a watch displace no other file.
    fn insert_offer(&mut self, replica: &Replica, file_id: FileId, batch: &mut DatabaseBatch) {
        if replica.log().get_file_state(file_id) != FileState::Offered || self.0.contains_key(&file_id) {
            return;
        }
        let Some(share) = summarize_share(replica, file_id) else { return };
        let retried = self.0.values().find(|other| (&other.name, other.size_bytes) == (&share.name, share.size_bytes));
        let oldest = self.0.values().min_by_key(|other| other.shared_at);
        if let Some(replaced) = retried.or(oldest.filter(|_| self.0.len() >= MAX_FAILED_SHARE_COUNT)) {
            let replaced_id = replaced.file_id;
            self.0.remove(&replaced_id);
            batch.local_records.push((encode_key(replaced_id), None));
        }
        batch.local_records.push((encode_key(file_id), Some(share.encode())));
        self.0.insert(file_id, share);
    }
}

impl Shares {
    /// Newest first.
    pub fn list_unsaved_shares(&self) -> Vec<UnsavedShare> {
        self.replica.read_replica(|replica| {
            let failed_shares = self.state.failed_shares.lock();
            let log = replica.log();
            let describe_share = |file_id| {
                let status = replica.get_share_status(file_id)?;
                let (state, file_state) = match status.state {
                    replica::ShareState::Saved => return None,
                    replica::ShareState::Pending => (ShareState::Pending, log.get_file_state(file_id)),
                    replica::ShareState::Failed => (ShareState::Failed, log.get_file_state(file_id)),
                };
                let is_dismissible =
                    state == ShareState::Failed && matches!(file_state, FileState::Offered | FileState::Abandoned);
                let summary = if is_dismissible {
                    failed_shares.0.get(&file_id).cloned()
                } else {
                    summarize_share(replica, file_id)
                };
                let ShareSummary { name, size_bytes, shared_at, .. } =
                    summary.filter(|_| !file_state.is_retracted())?;
                Some(UnsavedShare {
                    file_id,
                    name,
                    size_bytes,
                    shared_at,
                    state,
                    reason: self.get_sealing_delay(file_id).filter(|_| state == ShareState::Pending).or(status.reason),
                    is_dismissible,
                })
            };
            let mut shares: Vec<_> =
                log.list_device_files(self.replica.device_id()).into_iter().filter_map(describe_share).collect();
            shares.sort_by_key(|share| Reverse((share.shared_at, share.file_id.share_number().counter)));
            shares
        })
    }

    /// Removes the failed share with the name or ID prefix `selector` from [`Self::list_unsaved_shares`].
    pub async fn dismiss_share(&self, selector: &str) -> Result<FileId, NodeError> {
        let shares = self.list_unsaved_shares();
        let select_share = |is_dismissible| {
            let shares = shares.iter().filter(|share| share.is_dismissible == is_dismissible);
            select_candidate(shares.map(|share| (share.file_id, Some(share.name.as_str()))), selector, &UNSAVED_SHARES)
        };
        let file_id = select_share(true).map_err(|error| match select_share(false) {
            Ok(_) => {
                NodeError::refusal(format!("other members can see {selector:?}; `reelswarm retract` withdraws it"))
            }
            Err(_) => error,
        })?;
        let local_records = vec![(encode_key(file_id), None)];
        self.replica.commit_batch(DatabaseBatch { local_records, ..DatabaseBatch::default() }).await?;
        self.state.failed_shares.lock().0.remove(&file_id);
        Ok(file_id)
    }

    /// Must precede the `Abandon` entry of `file_id`.
    pub(super) async fn record_failed_share(&self, file_id: FileId) -> Result<(), NodeError> {
        let mut batch = DatabaseBatch::default();
        self.replica.read_replica(|replica| {
            self.state.failed_shares.lock().insert_offer(replica, file_id, &mut batch);
        });
        self.replica.commit_batch(batch).await
    }
}
