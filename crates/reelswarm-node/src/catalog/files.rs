//! Queries and commands about the group's files.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};

use reelswarm_crypto::{DeviceId, Digest, FileId, FileKey, SealedDigest, ShareKind};
use reelswarm_log::{File, FileDescription, FileState, Log, ResolveError, VerifiedEntry};
use reelswarm_proto::replica::{self, Command, CommandOutput, ReplicaError};
use reelswarm_proto::transfer::{
    FileProgress, MISSING_SHARE_TIMEOUT, TransferKind, Unavailability, check_availability, find_file_progress,
};
use tokio::time::timeout;

use super::views::SeederSummary;
use crate::control::Control;
use crate::error::{ErrorKind, NodeError};
use crate::replica::{NodeState, get_node_state};
use crate::rpc::GuestMessage;
use crate::sharing::{AtRiskFile, ShareState, ShareStatus, UnreachableHolder};
use crate::wall_clock::get_unix_seconds;

/// Covers a TCP and a TLS handshake between any two sites.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Each probe takes one descriptor.
const MAX_CONCURRENT_PROBE_COUNT: usize = 64;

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

#[derive(Clone, Debug)]
pub struct ShareDescription {
    pub name: String,
    pub size_bytes: u64,
    pub kind: ShareKind,
    pub tags: Vec<String>,
    pub copy_count: u8,
    pub replaced_id: Option<FileId>,
}

/// Queries.
impl Control {
    pub fn get_file(&self, file_id: FileId) -> FileLookup {
        self.look_up_file(file_id, TransferKind::Output)
    }

    /// As [`Self::get_file`], but a file that an admin can restore counts as shared, because it is still replicated.
    pub fn get_replicated_file(&self, file_id: FileId) -> FileLookup {
        self.look_up_file(file_id, TransferKind::Replica)
    }

    fn look_up_file(&self, file_id: FileId, kind: TransferKind) -> FileLookup {
        self.read_log(|log| {
            let describe_file = |File { description, manifest, .. }| FileInfo {
                name: description.name,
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
            self.read_replica(|replica| {
                let cause = check_availability(replica, file_id, kind).err()?;
                (cause != Unavailability::Interrupted || get_node_state(replica) != NodeState::Isolated)
                    .then_some(cause)
            })
        };
        loop {
            let cause = self.wait_until(find_cause).await;
            let change = self.wait_until(|| (find_cause() != Some(cause)).then_some(()));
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
        self.read_log(|log| log.get_file(file_id).map(|file| file.description.name))
    }

    /// Returns the entry that supplies the description of `file_id`.
    pub fn get_share_entry(&self, file_id: FileId) -> Option<VerifiedEntry> {
        self.read_log(|log| {
            let entry_id = log.get_file(file_id)?.entry_id;
            // A preserved entry is not in the log under its own ID.
            log.list_file_entries(file_id).into_iter().find(|entry| entry.id() == entry_id)
        })
    }

    /// Returns `None` while the key may depend on a `Rekey`, an `Admit` or an automatic `Grant` that has not arrived.
    pub fn unwrap_file_key(&self, file_id: FileId) -> Result<Option<FileKey>, NodeError> {
        self.read_replica(|replica| match replica.unwrap_file_key(file_id) {
            Err(_) if replica.log().has_unresolved_epochs(file_id) => Ok(None),
            Err(_) if replica.log().is_key_owed(file_id, self.device_id()) => Ok(None),
            result => Ok(Some(result?)),
        })
    }

    /// Fails while only a request for the full ID of `file_id` may deliver it. An admin's decision ends that.
    pub fn require_confirmation(&self, file_id: FileId) -> Result<(), NodeError> {
        if !self.read_replica(|replica| replica.is_delivery_unconfirmed(file_id)) {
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

    pub(crate) fn match_file(&self, selector: &str) -> Result<FileId, ResolveError> {
        if let Ok(file_id) = selector.parse() {
            return Ok(file_id);
        }
        let (snapshot, has_compacted_share) =
            self.read_replica(|replica| (replica.log().snapshot_files(), replica.has_compacted_share(selector)));
        let mut result = snapshot.resolve_file(selector);
        if has_compacted_share && !matches!(result, Err(ResolveError::Unconfirmed { .. })) {
            let valid_ids = match result {
                Err(ResolveError::Ambiguous { file_ids, .. }) => file_ids,
                result => Vec::from_iter(result),
            };
            result = Err(ResolveError::Unconfirmed { query: selector.into(), valid_ids, unconfirmed_ids: Vec::new() });
        }
        result
    }

    pub fn list_seeders(&self, file_id: FileId) -> Result<Vec<SeederSummary>, NodeError> {
        self.read_log(|log| {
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

    /// Dials every seeder. One that answered recently counts as reachable, since it may accept no connections.
    pub async fn probe_seeders(&self, file_id: FileId) -> Result<Vec<SeederSummary>, NodeError> {
        let probe_seeder = |seeder: SeederSummary| async move {
            let peer = seeder.device_id;
            let is_reachable = peer == self.device_id() || self.probe_device(peer).await || self.is_reachable(peer);
            SeederSummary { is_reachable: Some(is_reachable), ..seeder }
        };
        Ok(stream::iter(self.list_seeders(file_id)?)
            .map(probe_seeder)
            .buffered(MAX_CONCURRENT_PROBE_COUNT)
            .collect()
            .await)
    }

    /// Whether `peer` accepts a new connection.
    pub(crate) async fn probe_device(&self, peer: DeviceId) -> bool {
        let addresses = self.read_log(|log| log.get_last_device_info(peer).map(|info| info.addresses.clone()));
        self.probe_addresses(peer, &addresses.unwrap_or_default()).await
    }

    /// Dials the configured address, which the log lacks while the device is isolated.
    pub(crate) async fn probe_own_address(&self) -> bool {
        self.probe_addresses(self.device_id(), &self.get_addresses()).await
    }

    async fn probe_addresses(&self, peer: DeviceId, addresses: &[String]) -> bool {
        let message = GuestMessage::Ping;
        let ping = message.send(&self.0.signing_key, peer, addresses);
        matches!(timeout(PROBE_TIMEOUT, ping).await, Ok(Ok(_)))
    }

    pub fn get_share_status(&self, file_id: FileId) -> Result<ShareStatus, NodeError> {
        self.read_replica(|replica| {
            let (state, reason) = match replica.get_share_status(file_id) {
                Some(replica::ShareStatus { state: replica::ShareState::Pending, reason }) => {
                    (ShareState::Pending, reason)
                }
                Some(replica::ShareStatus { state: replica::ShareState::Saved, reason }) => (ShareState::Saved, reason),
                Some(replica::ShareStatus { state: replica::ShareState::Failed, reason }) => {
                    (ShareState::Failed, reason)
                }
                None => {
                    check_file_state(replica.log(), file_id, |state| {
                        matches!(state, FileState::Live | FileState::Offered)
                    })?;
                    (ShareState::Unknown, Some("only the sharing device collects the receipts of a share".to_owned()))
                }
            };
            let mut status = ShareStatus {
                file_id,
                state,
                reason,
                required_copy_count: 0,
                copies_by_site: BTreeMap::new(),
                key_holders: None,
                unreachable_holders: Vec::new(),
                is_single_machine: false,
                warnings: Vec::new(),
            };
            if let Some(durability) = replica.get_file_durability(file_id) {
                status.required_copy_count = durability.required_copy_count;
                status.is_single_machine = durability.is_single_machine;
                for copy in durability.copies.into_iter().filter(|copy| copy.is_pinned) {
                    let outage = copy.outage_duration.zip(replica.log().get_device(copy.device_id));
                    status.unreachable_holders.extend(outage.map(|(duration, device)| UnreachableHolder {
                        device_id: copy.device_id,
                        member: device.member_name.to_owned(),
                        site: copy.site.clone(),
                        unreachable_seconds: duration.as_secs(),
                        is_counted: copy.is_counted,
                    }));
                    if copy.is_counted {
                        *status.copies_by_site.entry(copy.site).or_default() += 1;
                    }
                }
            }
            for device_id in replica.list_unannounced_pinners(file_id) {
                let site = replica.log().get_device_info(device_id).map(|info| info.site.clone()).unwrap_or_default();
                *status.copies_by_site.entry(site).or_default() += 1;
            }
            Ok(status)
        })
    }

    /// Waits until the share is no longer pending.
    pub async fn wait_until_settled(&self, file_id: FileId) -> Result<ShareStatus, NodeError> {
        let is_pending =
            |result: &Result<ShareStatus, _>| matches!(result, Ok(status) if status.state == ShareState::Pending);
        self.wait_until(|| Some(self.get_share_status(file_id)).filter(|result| !is_pending(result))).await
    }

    /// Returns the files with too few pinned copies, those with the fewest first.
    pub fn list_at_risk_files(&self) -> Vec<AtRiskFile> {
        let (snapshot, mut files) = (self.read_log(|log| log.snapshot_files()), Vec::new());
        let file_ids =
            Vec::from_iter(snapshot.iter_file_views(|state| state == FileState::Live).map(|file| file.view.file_id));
        self.read_in_batches(&file_ids, |replica, file_ids| files.extend(replica.list_files_at_risk(file_ids)));
        files.sort_by_cached_key(|file| (file.pinned_copy_count, file.name.clone(), file.file_id));
        files.into_iter().map(AtRiskFile::from).collect()
    }
}

/// Commands.
impl Control {
    /// Publishes an offer. Either [`Self::finish_share`] or [`Self::fail_share`] must follow.
    pub async fn begin_share(&self, description: ShareDescription) -> Result<(FileId, FileKey), NodeError> {
        // Before the first reconciliation, only a caller that asked for the local view gets here.
        if self.has_reconciled() {
            self.wait_until_synced().await;
        }
        let ShareDescription { name, size_bytes, kind, tags, copy_count, replaced_id } = description;
        let description =
            FileDescription { name, size_bytes, kind, tags, copy_count, shared_at_unix_seconds: get_unix_seconds() };
        let name = description.name.clone();
        match self.run_command(Command::BeginShare { description, replaced_id }).await? {
            CommandOutput::ShareBegun { file_id, file_key } => {
                self.share_monitor().add_share(file_id, name);
                Ok((file_id, file_key))
            }
            output => unreachable!("BeginShare returned {output:?}"),
        }
    }

    /// The local copy must be committed. `record` is the encoded metadata of a single file, or empty.
    pub async fn finish_share(
        &self,
        file_id: FileId,
        manifest_root: Digest,
        sealed_digest: SealedDigest,
        record: Vec<u8>,
    ) -> Result<(), NodeError> {
        self.record_first_commit(file_id).await;
        self.run_command(Command::FinishShare { file_id, manifest_root, sealed_digest, record }).await.map(drop)
    }

    pub async fn fail_share(&self, file_id: FileId, reason: String) {
        tracing::warn!(%file_id, ?reason, "share failed");
        let result = self.record_failed_share(file_id).await;
        if let Err(error) = self.run_command(Command::FailShare { file_id, reason }).await.and(result) {
            tracing::warn!(%file_id, %error, "cannot record the failure of a share");
        }
    }

    pub async fn retract_file(&self, file_id: FileId) -> Result<(), NodeError> {
        self.run_command(Command::Retract(file_id)).await.map(drop)
    }

    pub async fn retract_files(&self, file_ids: &[FileId]) -> Result<(), NodeError> {
        self.run_command(Command::RetractAll(file_ids.to_vec())).await.map(drop)
    }

    /// After a failure, some of the files may be reshared.
    pub async fn reshare_files(&self, mut file_ids: &[FileId]) -> Result<(), NodeError> {
        while !file_ids.is_empty() {
            match self.run_command(Command::ReshareBatch(file_ids.to_vec())).await? {
                CommandOutput::ResharedCount(file_count) => file_ids = &file_ids[file_count..],
                output => unreachable!("ReshareBatch returned {output:?}"),
            }
        }
        Ok(())
    }
}

fn check_file_state(log: &Log, file_id: FileId, is_accepted: fn(FileState) -> bool) -> Result<(), ReplicaError> {
    let state = log.get_file_state(file_id);
    if is_accepted(state) { Ok(()) } else { Err(ReplicaError::FileNotLive { file_id, state }) }
}
