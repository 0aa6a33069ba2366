//! Shares the content of a removed member's file again, from its ciphertext. No plaintext reaches a disk.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{AuthorError, FileState};
use reelswarm_proto::transfer::TransferKind;
use reelswarm_store::{Source, shorten_file_record};
use tokio::time::sleep;

use super::Transfers;
use crate::blocking::run_blocking;
use crate::catalog::{FileInfo, FileLookup};
use crate::error::NodeError;

/// A file whose holders are off must not delay the other files for long.
const DOWNLOAD_STALL_TIMEOUT: Duration = Duration::from_secs(30);

impl Transfers {
    /// Downloads `original_id`, and returns the ID of its adoption once that is sealed. Also returns warnings about the
    /// metadata that it lacks. It needs the space of two copies, of which the original stays as cache.
    pub async fn adopt_file(&self, original_id: FileId) -> Result<(FileId, Vec<String>), NodeError> {
        let context = &self.context;
        let (description, _) =
            context.replica.read_replica(|replica| replica.get_author().check_adoption(original_id))?;
        let reserve_space = || {
            context.copies.reserve_space(original_id, description.size_bytes, TransferKind::Replica.get_space_purpose())
        };
        // The space of the new copy must not come from evicting its source.
        let _lease = self.retry_for_space(None, reserve_space).await?;
        tokio::select! {
            result = self.fetch_live_ciphertext(original_id) => result?,
            error = self.wait_for_stall(original_id) => return Err(error),
        }
        let source = self.open_original(original_id).await?;
        let mut record = source.encode_file_record();
        let (source, reference) = run_blocking(move || source.build_reference().map(|it| (source, it))).await?;
        let shares = context.shares.clone();
        let begin_share = async move { shares.begin_adoption(original_id, description.name).await };
        let file_id = self.start_seal(begin_share, source, reference, None, Some(original_id)).await?;
        let get_state = || context.replica.read_log(|log| log.get_file_state(file_id));
        if context.replica.wait_until(|| Some(get_state()).filter(|&state| state != FileState::Offered)).await
            != FileState::Live
        {
            return Err(NodeError::other(context.shares.get_share_status(file_id)?.reason.unwrap_or_default()));
        }
        Ok((file_id, shorten_file_record(&mut record, self.get_record_limit(file_id))))
    }

    async fn open_original(&self, file_id: FileId) -> Result<Source, NodeError> {
        let (catalog, store) = (&self.context.catalog, self.context.store.clone());
        let file_key = catalog.unwrap_file_key(file_id)?.ok_or(AuthorError::NoOriginalKey(file_id))?;
        let report_absence =
            || NodeError::other(format!("file {file_id} is no longer listed, or its local copy is gone"));
        let share = catalog.get_share_entry(file_id).ok_or_else(report_absence)?;
        let FileLookup::Shared(FileInfo { kind, manifest: Some((_, sealed_digest)), .. }) = catalog.get_file(file_id)
        else {
            return Err(report_absence());
        };
        let digest = file_key.open_digest(&sealed_digest).map_err(NodeError::other)?;
        let record = share.open_file_record(&file_key).and_then(Result::ok).unwrap_or_default();
        let copy = run_blocking(move || store.open_copy(file_id)).await?.ok_or_else(report_absence)?;
        Ok(Source::from_copy(copy, &file_key, kind, digest, record))
    }

    async fn wait_for_stall(&self, file_id: FileId) -> NodeError {
        let mut previous_bytes = 0;
        loop {
            sleep(DOWNLOAD_STALL_TIMEOUT).await;
            // A complete copy is being synced and read back.
            let Some(progress) = self.get_progress(file_id).filter(|it| it.completed_bytes < it.size_bytes) else {
                continue;
            };
            if std::mem::replace(&mut previous_bytes, progress.completed_bytes) == progress.completed_bytes {
                let reason = progress.waiting_reason.map(|reason| format!(": {reason}")).unwrap_or_default();
                return NodeError::other(format!("no piece has arrived for {DOWNLOAD_STALL_TIMEOUT:?}{reason}"));
            }
        }
    }
}
