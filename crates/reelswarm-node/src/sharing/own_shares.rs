//! Begins, ends and reports the shares of this device.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::Digest;
use reelswarm_crypto::FileId;
use reelswarm_crypto::FileKey;
use reelswarm_crypto::SealedDigest;
use reelswarm_crypto::ShareKind;
use reelswarm_log::FileState;
use reelswarm_log::{Audience, FileDescription, MemberId, Recipient};
use reelswarm_proto::replica::{self, Command, CommandOutput};

use super::{ShareState, ShareStatus, Shares, UnreachableHolder};
use crate::catalog::{check_file_state, find_project_name};
use crate::error::NodeError;
use crate::wall_clock::get_unix_seconds;

#[derive(Clone, Debug)]
pub struct ShareDescription {
    pub name: String,
    pub size_bytes: u64,
    pub kind: ShareKind,
    pub tags: Vec<String>,
    pub copy_count: u8,
    pub replaced_id: Option<FileId>,
    pub audience: Option<Audience>,
    pub recipients: Vec<Recipient>,
}

impl Shares {
    pub fn get_share_status(&self, file_id: FileId) -> Result<ShareStatus, NodeError> {
        self.replica.read_replica(|replica| {
            let (state, reason) = match replica.get_share_status(file_id) {
                Some(replica::ShareStatus { state: replica::ShareState::Pending, reason }) => {
                    (ShareState::Pending, self.get_sealing_delay(file_id).or(reason))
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
                recipient_count: None,
                file_id,
                state,
                reason,
                project: replica
                    .log()
                    .get_file_audience(file_id)
                    .project_id()
                    .and_then(|id| find_project_name(replica.log(), id, file_id)),
                required_copy_count: 0,
                copies_by_site: BTreeMap::new(),
                key_holders: None,
                unreachable_holders: Vec::new(),
                is_single_machine: false,
                is_single_site: false,
                warnings: Vec::new(),
            };
            if let Some(durability) = replica.get_file_durability(file_id) {
                status.required_copy_count = durability.required_copy_count;
                status.is_single_machine = durability.is_single_machine;
                status.is_single_site = durability.is_single_site;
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
        self.replica.wait_until(|| Some(self.get_share_status(file_id)).filter(|result| !is_pending(result))).await
    }

    /// Publishes an offer. Either [`Self::finish_share`] or [`Self::fail_share`] must follow.
    pub async fn begin_share(&self, description: ShareDescription) -> Result<(FileId, FileKey), NodeError> {
        let ShareDescription { name, size_bytes, kind, tags, copy_count, replaced_id, audience, recipients } =
            description;
        let description =
            FileDescription { name, size_bytes, kind, tags, copy_count, shared_at_unix_seconds: get_unix_seconds() };
        let name = description.name.clone();
        self.publish_offer(Command::BeginShare { description, replaced_id, audience, recipients }, name).await
    }

    pub(super) async fn publish_offer(&self, command: Command, name: String) -> Result<(FileId, FileKey), NodeError> {
        // Before the first reconciliation, only a caller that asked for the local view gets here.
        if self.replica.has_reconciled() {
            self.replica.wait_until_synced().await;
        }
        match self.replica.run_command(command).await? {
            CommandOutput::ShareBegun { file_id, file_key } => {
                self.state.monitor.add_share(file_id, name);
                Ok((file_id, file_key))
            }
            output => unreachable!("the command for an offer returned {output:?}"),
        }
    }

    /// While `reason` is set, it is the reason of the pending share.
    pub fn set_sealing_delay(&self, file_id: FileId, reason: Option<String>) {
        let mut delays = self.state.sealing_delays.lock();
        delays.remove(&file_id);
        delays.extend(reason.map(|reason| (file_id, reason)));
    }

    pub fn get_sealing_delay(&self, file_id: FileId) -> Option<String> {
        self.state.sealing_delays.lock().get(&file_id).cloned()
    }

    /// The local copy must be committed. `record` is the encoded metadata of a single file, or empty.
    pub async fn finish_share(
        &self,
        file_id: FileId,
        manifest_root: Digest,
        sealed_digest: SealedDigest,
        record: Vec<u8>,
    ) -> Result<(), NodeError> {
        self.copies.record_first_commit(file_id).await;
        self.replica.run_command(Command::FinishShare { file_id, manifest_root, sealed_digest, record }).await.map(drop)
    }

    pub async fn fail_share(&self, file_id: FileId, reason: String) {
        tracing::warn!(%file_id, ?reason, "share failed");
        let result = self.record_failed_share(file_id).await;
        if let Err(error) = self.replica.run_command(Command::FailShare { file_id, reason }).await.and(result) {
            tracing::warn!(%file_id, %error, "cannot record the failure of a share");
        }
    }

    pub async fn retract_file(&self, file_id: FileId) -> Result<(), NodeError> {
        self.replica.run_command(Command::Retract(file_id)).await.map(drop)
    }

    pub async fn retract_files(&self, file_ids: &[FileId]) -> Result<(), NodeError> {
        self.replica.run_command(Command::RetractAll(file_ids.to_vec())).await.map(drop)
    }

    /// After a failure, some of the files may be reshared. With `reviewed_ids`, no other member gets a key.
    pub async fn reshare_files(
        &self,
        mut file_ids: &[FileId],
        reviewed_ids: Option<BTreeSet<MemberId>>,
    ) -> Result<(), NodeError> {
        while !file_ids.is_empty() {
            let command = Command::ReshareBatch { file_ids: file_ids.to_vec(), reviewed_ids: reviewed_ids.clone() };
            match self.replica.run_command(command).await? {
                CommandOutput::ResharedCount(file_count) => file_ids = &file_ids[file_count..],
                output => unreachable!("ReshareBatch returned {output:?}"),
            }
        }
        Ok(())
    }
}
