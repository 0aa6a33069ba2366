//! Queries about the group's files.

use std::collections::HashMap;
use std::time::Duration;

use reelswarm_crypto::{Digest, FileId, FileKey, SealedDigest, ShareKind};
use reelswarm_log::{File, FileState, Log, ResolveError, VerifiedEntry};
use reelswarm_proto::replica::ReplicaError;
use reelswarm_proto::transfer::{
    FileProgress, MISSING_SHARE_TIMEOUT, TransferKind, Unavailability, check_availability, find_file_progress,
};
use tokio::time::timeout;

use super::views::SeederSummary;
use super::{Catalog, find_file, find_file_name};
use crate::error::{ErrorKind, NodeError};
use crate::replica::{NodeState, get_node_state};
use crate::rpc::RpcClient;

#[derive(Clone, Debug)]
pub struct FileInfo {
    pub name: String,
    pub size_bytes: u64,
    pub kind: ShareKind,
    /// The manifest root and the sealed plaintext digest. `None` while the file is only offered.
    pub manifest: Option<(Digest, SealedDigest)>,
}

#[derive(Clone, Debug)]
pub enum FileLookup {
    Unknown,
    /// Retracted, voided by a removal, or abandoned during sealing.
    Withdrawn,
    /// See [`Unavailability::Interrupted`].
    Interrupted,
    Conflicted,
    Offered(FileInfo),
    Shared(FileInfo),
}

impl Catalog {
    pub fn get_file(&self, file_id: FileId) -> FileLookup {
        self.look_up_file(file_id, TransferKind::Output)
    }

    /// As [`Self::get_file`], but a file that an admin can restore counts as shared, because it is still replicated.
    pub fn get_replicated_file(&self, file_id: FileId) -> FileLookup {
        self.look_up_file(file_id, TransferKind::Replica)
    }

    fn look_up_file(&self, file_id: FileId, kind: TransferKind) -> FileLookup {
        self.replica.read_replica(|replica| {
            let log = replica.log();
            let describe_file = |File { description, manifest, .. }| FileInfo {
                name: find_file_name(replica, file_id).unwrap_or(description.name),
                size_bytes: description.size_bytes,
                kind: description.kind,
                manifest: manifest.map(|manifest| (manifest.root, manifest.sealed_digest)),
            };
            let info = log.get_file(file_id).map(describe_file);
            match (find_file_progress(log, file_id, kind), info) {
                (Ok(FileProgress::Offered), Some(info)) => FileLookup::Offered(info),
                (Ok(FileProgress::Shared), Some(info)) => FileLookup::Shared(info),
                (Ok(_), _) => FileLookup::Unknown,
                (Err(Unavailability::Conflicted), _) => FileLookup::Conflicted,
                (Err(Unavailability::Interrupted), _) => FileLookup::Interrupted,
                (Err(Unavailability::Withdrawn | Unavailability::Removed), _) => FileLookup::Withdrawn,
            }
        })
    }

    /// [`Unavailability::Interrupted`] counts once it has lasted for `duration` on a device that is not isolated.
    pub(crate) async fn wait_until_unavailable(
        &self,
        file_id: FileId,
        kind: TransferKind,
        duration: Duration,
    ) -> Unavailability {
        let find_cause = || {
            self.replica.read_replica(|replica| {
                let cause = check_availability(replica, file_id, kind).err()?;
                (cause != Unavailability::Interrupted || get_node_state(replica) != NodeState::Isolated)
                    .then_some(cause)
            })
        };
        loop {
            let cause = self.replica.wait_until(find_cause).await;
            let change = self.replica.wait_until(|| (find_cause() != Some(cause)).then_some(()));
            if cause != Unavailability::Interrupted || timeout(duration, change).await.is_err() {
                return cause;
            }
        }
    }

    /// Cancels `job` once a transfer of `kind` may no longer run.
    pub async fn run_while_available<T>(
        &self,
        file_id: FileId,
        kind: TransferKind,
        job: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        tokio::select! {
            biased;
            cause = self.wait_until_unavailable(file_id, kind, MISSING_SHARE_TIMEOUT) => Err(NodeError::new(cause.classify().into(), format!("file {file_id} is not available: {cause}"))),
            result = job => result,
        }
    }

    /// Returns `None` if the entries of `file_id` have not arrived, or are compacted.
    pub(crate) fn get_file_name(&self, file_id: FileId) -> Option<String> {
        self.replica.read_replica(|replica| find_file_name(replica, file_id))
    }

    /// As [`Self::get_file_name`], but never a placeholder: `None` also while the key of a project file may still arrive.
    pub(crate) fn find_output_name(&self, file_id: FileId) -> Option<Result<String, NodeError>> {
        let file = self.replica.read_replica(|replica| find_file(replica, file_id))?;
        if !file.is_unreadable() {
            return Some(Ok(file.name));
        }
        // The placeholder remains only if the sharer has sealed an invalid name.
        Some(self.unwrap_file_key(file_id).transpose()?.map(|_| self.get_file_name(file_id).unwrap_or(file.name)))
    }

    /// Returns the entry that supplies the description of `file_id`.
    pub fn get_share_entry(&self, file_id: FileId) -> Option<VerifiedEntry> {
        self.replica.read_log(|log| log.get_describing_entry(file_id).map(|(_, entry)| entry.clone()))
    }

    /// Returns `None` while the key may depend on a `Rekey`, an `Admit` or an automatic `Grant` that has not arrived.
    pub fn unwrap_file_key(&self, file_id: FileId) -> Result<Option<FileKey>, NodeError> {
        self.replica.read_replica(|replica| match replica.unwrap_file_key(file_id) {
            Err(_) if replica.log().has_unresolved_epochs(file_id) => Ok(None),
            Err(_) if replica.log().is_key_owed(file_id, self.replica.device_id()) => Ok(None),
            result => Ok(Some(result?)),
        })
    }

    /// Fails while only a request for the full ID of `file_id` may deliver it. An admin's decision ends that.
    pub fn require_confirmation(&self, file_id: FileId) -> Result<(), NodeError> {
        if !self.replica.read_replica(|replica| replica.is_delivery_unconfirmed(file_id)) {
            return Ok(());
        }
        let message = format!(
            "a removed device has shared or reshared this file, and that entry is unconfirmed; ask an admin to run \
             `reelswarm unconfirmed`, or use the full ID if you trust the removed device: {file_id}"
        );
        Err(NodeError::new(ErrorKind::UnknownFile, message).into_transient())
    }

    /// Resolves a full file ID in any state, or the name or ID prefix of one listed or offered file that no unconfirmed
    /// entry touches.
    pub fn resolve_file(&self, selector: &str) -> Result<FileId, NodeError> {
        Ok(self.match_file(selector)?)
    }

    pub(super) fn match_file(&self, selector: &str) -> Result<FileId, ResolveError> {
        if let Ok(file_id) = selector.parse() {
            return Ok(file_id);
        }
        let (snapshot, has_compacted_share) = self
            .replica
            .read_replica(|replica| (replica.log().snapshot_files(), replica.has_compacted_share(selector)));
        let mut result = self.resolve_any_name(&snapshot, selector);
        if has_compacted_share && !matches!(result, Err(ResolveError::Unconfirmed { .. })) {
            let valid_ids = match result {
                Err(ResolveError::Ambiguous { file_ids, .. }) => file_ids,
                result => Vec::from_iter(result),
            };
            result = Err(ResolveError::Unconfirmed { query: selector.into(), valid_ids, unconfirmed_ids: Vec::new() });
        }
        result
    }

    /// Dials every seeder. One that answered recently counts as reachable, since it may accept no connections.
    pub async fn probe_seeders(&self, rpc: &RpcClient, file_id: FileId) -> Result<Vec<SeederSummary>, NodeError> {
        let mut seeders = self.list_seeders(file_id)?;
        let probe_seeder = |peer| async move {
            peer == self.replica.device_id() || rpc.probe_device(peer).await || self.replica.is_reachable(peer)
        };
        let device_ids = Vec::from_iter(seeders.iter().map(|seeder| seeder.device_id));
        let results = HashMap::<_, _>::from_iter(rpc.query_devices(device_ids, probe_seeder).await);
        seeders.iter_mut().for_each(|seeder| seeder.is_reachable = results.get(&seeder.device_id).copied());
        Ok(seeders)
    }

    pub fn list_seeders(&self, file_id: FileId) -> Result<Vec<SeederSummary>, NodeError> {
        self.replica.read_log(|log| {
            check_file_state(log, file_id, |state| state.is_listed() || state == FileState::Offered)?;
            let seeders = log.list_seeders(file_id).into_iter().filter_map(|device_id| log.get_device(device_id));
            Ok(seeders
                .map(|device| SeederSummary {
                    device_id: device.device_id,
                    member: device.member_name.to_owned(),
                    site: device.info.map(|info| info.site.clone()).unwrap_or_default(),
                    is_reachable: None,
                })
                .collect())
        })
    }
}

pub(crate) fn check_file_state(
    log: &Log,
    file_id: FileId,
    is_accepted: fn(FileState) -> bool,
) -> Result<(), ReplicaError> {
    let state = log.get_file_state(file_id);
    if is_accepted(state) { Ok(()) } else { Err(ReplicaError::FileNotLive { file_id, state }) }
}
