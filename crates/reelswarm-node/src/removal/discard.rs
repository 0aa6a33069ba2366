//! Discards the files of a removed member, and finds those that can still be restored.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::MemberId;
use reelswarm_proto::replica::{Command, Replica};
use tokio::time::timeout;

use super::Removals;
use crate::catalog::find_file_name;
use crate::error::{ErrorKind, NodeError};
use crate::retention::RecoverySearch;

/// The report of an adoption that has just been saved on another device arrives within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

impl Removals {
    pub async fn check_discard_authority(
        &self,
        member_id: MemberId,
        root_key_path: Option<&Path>,
    ) -> Result<(), NodeError> {
        let root_key = self.root_keys.load_root_key(root_key_path).await?;
        Ok(self.replica.read_replica(|replica| replica.check_discard_authority(member_id, root_key.as_deref()))?)
    }

    /// Discards all of `file_ids`, or none.
    pub async fn discard_files(
        &self,
        member_id: MemberId,
        file_ids: Vec<FileId>,
        root_key_path: Option<&Path>,
    ) -> Result<(), NodeError> {
        let wait_for_reports = async {
            for &file_id in &file_ids {
                let find_adoption = || self.replica.read_log(|log| log.find_pending_adoption(file_id));
                self.replica.wait_until(|| find_adoption().is_none().then_some(())).await;
            }
        };
        // The command names an adoption that is still pending.
        let _ = timeout(REPORT_TIMEOUT, wait_for_reports).await;
        let root_key = self.root_keys.load_root_key(root_key_path).await?;
        self.replica.run_command(Command::Discard { member_id, file_ids, root_key }).await.map(drop)
    }

    /// Returns the names of the discarded files of `device_ids`, also of those whose copies are freed.
    pub(super) async fn list_discarded_files(&self, device_ids: &BTreeSet<DeviceId>) -> BTreeMap<FileId, String> {
        let file_ids =
            self.replica.read_log(|log| Vec::from_iter(device_ids.iter().flat_map(|&id| log.list_device_files(id))));
        let mut names = BTreeMap::new();
        let add_file = |replica: &Replica, file_id| {
            if replica.log().is_discarded(file_id) {
                names.extend(find_file_name(replica, file_id).map(|name| (file_id, name)));
            }
        };
        self.replica.visit_items(&file_ids, add_file).await;
        names
    }

    /// Asks the holders, because the log can still list a pin that has expired.
    pub(super) async fn require_retained_copy(&self, file_id: FileId) -> Result<(), NodeError> {
        let files = RecoverySearch::new(self.rpc.clone(), false).list_file_entries().await;
        let message = format!(
            "file {file_id} was discarded, and no running device has a copy in its grace period; start its holders if \
             that period has not ended"
        );
        files.iter().any(|(id, _)| *id == file_id).then_some(()).ok_or(NodeError::new(ErrorKind::UnknownFile, message))
    }
}
