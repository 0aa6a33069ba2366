//! Starts the shares of a watch, and records their outcomes.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_media::{ExportState, find_latest_sequence, inspect_export, inspect_frames};
use reelswarm_store::{FileIdentities, Fingerprint, LinkPolicy};

use super::Watcher;
use super::observation::{Observation, compute_sequence_delay};
use super::state::{HoldReason, ItemRecord, ItemShare, ItemStatus, ShareIntent};
use crate::automation::Environment;
use crate::blocking::run_blocking;
use crate::config::Label;
use crate::data_directory::check_inner_volumes;
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::sharing::ShareState;
use crate::transfer::ShareOptions;

/// A small export need not wait for a large one, and more would only divide the drive.
pub(super) const MAX_SEALING_COUNT: usize = 4;

impl Watcher<'_> {
    /// Does nothing if the item is empty, is no new export, is another project's, may gain a frame or has a writer. A
    /// writer is returned as a reason to wait, which causes no backoff: closing a file does not change its fingerprint.
    pub(super) async fn start_share(
        &mut self,
        path: &Path,
        observation: &mut Observation,
    ) -> Result<Option<NodeError>, NodeError> {
        let (fingerprint, item_path) = (observation.fingerprint.clone()?, path.to_owned());
        observation.sequence_delay = None;
        // The listing that excludes links can be older than this poll.
        if fingerprint.size_bytes == 0 || tokio::fs::symlink_metadata(path).await.is_ok_and(|item| item.is_symlink()) {
            return Ok(None);
        }
        // If the item was moved during its sealing, only the outcome shows whether it is shared.
        let is_source = |intent: &ShareIntent| intent.fingerprint.content == fingerprint.content;
        if self.state.sealing_intents.iter().any(is_source) || !self.is_listed_in_tree(path).await? {
            return Ok(None);
        }
        if self.is_reserved(path).await? {
            // The record keeps the item private after the other watch is removed.
            self.set_record(path, ItemRecord::new(Some(fingerprint), ItemStatus::Existing));
            return Ok(None);
        }
        let recorded = self.get_record(path).and_then(|record| record.fingerprint.as_ref());
        let mount_points = recorded.map_or(Vec::new(), |recorded| {
            recorded.mount_points.iter().map(|(bytes, _)| PathBuf::from(OsStr::from_bytes(bytes))).collect()
        });
        check_inner_volumes(path, mount_points).await?;
        if !observation.is_new_export {
            let status = self.classify_change(path, &fingerprint).await?;
            let output = match status {
                Some(ItemStatus::Held(HoldReason::SubscriptionOutput)) => Some(self.collect_evidence(path).await?),
                _ => None,
            };
            if self.rule.inspect_item(path).await? != fingerprint {
                return Ok(None);
            } else if let Some(status) = status {
                self.set_record(path, ItemRecord { output, ..ItemRecord::new(Some(fingerprint), status) });
                return Ok(None);
            }
            observation.is_new_export = true;
        }
        let Some((frame_paths, unchanged_duration)) = self.find_sibling_frames(path, observation)? else {
            return Ok(None);
        };
        let inspect = move || match inspect_export(&item_path)? {
            ExportState::Finished if !frame_paths.is_empty() => inspect_frames(frame_paths),
            export_state => Ok((export_state, find_latest_sequence(&item_path)?)),
        };
        let (export_state, sequence) = run_blocking(inspect).await?;
        let delay = sequence.map(|sequence| compute_sequence_delay(&sequence, self.rule.quiet_period));
        match export_state {
            ExportState::Finished if delay > Some(unchanged_duration) => {
                observation.sequence_delay = delay;
                return Ok(None);
            }
            // A writer may write and close during the search for writers, so the fingerprint is compared after it.
            ExportState::Finished if self.rule.inspect_item(path).await? == fingerprint => {}
            ExportState::Finished => return Ok(None),
            ExportState::OpenForWriting => return Ok(Some(NodeError::other("a program has it open for writing"))),
            ExportState::IncompleteFile(path) => return Err(describe_defect(&path, "is incomplete or not finalized")),
            ExportState::MissingFrame(path) => return Err(describe_defect(&path, "is missing from its sequence")),
        }
        let tags = self.rule.tags.iter().map(Label::to_string).collect();
        let copy_count = reelswarm_proto::replica::MIN_COPY_COUNT;
        let link_policy = LinkPolicy::new(self.rule.follow_links);
        let audience = self.rule.resolve_audience(&self.context.environment.catalog)?;
        // The versions of a file have one audience, so a change of the rule starts another stack.
        let replaced_id = self.select_replaced(path).filter(|&file_id| {
            audience.is_none_or(|audience| {
                audience == self.context.environment.replica.read_log(|log| log.get_file_audience(file_id))
            })
        });
        let name = self.rule.get_item_name(path).to_string_lossy().into_owned();
        let origin = Some(self.rule.build_origin(&name));
        let options = ShareOptions {
            recipients: Vec::new(),
            path: path.to_owned(),
            name: Some(name),
            tags,
            copy_count,
            link_policy,
            replaced_id,
            audience,
            origin,
        };
        let intent = self.build_intent(path, fingerprint, replaced_id.is_none()).await?;
        self.reconcile_with_log().await?;
        if !self.state.unknown_shares.is_empty() || !self.is_directory_unchanged().await {
            return Ok(None);
        }
        self.state.intent = Some(intent.clone());
        let result = self.save_state().await;
        (self.state.intent, self.is_dirty) = (None, true);
        result?;
        let (file_id, _) = self.context.environment.transfers.start_share(options).await?;
        self.state.intent = Some(ShareIntent { file_id: Some(file_id), ..intent });
        Ok(None)
    }

    async fn build_intent(
        &self,
        path: &Path,
        fingerprint: Fingerprint,
        is_first_version: bool,
    ) -> Result<ShareIntent, NodeError> {
        let record = self.get_record(path).filter(|record| !record.was_absent);
        let has_same_files = match record.and_then(|record| record.get_share()?.files) {
            Some(files) => self.rule.read_item(path, move |path, policy| files.are_kept_in(path, policy)).await?,
            None => false,
        };
        let files = self.rule.read_item(path, FileIdentities::read).await?;
        let (key, path) = (Some(self.rule.build_item_key(path)), LocalPath::resolve(path).map_err(NodeError::other)?);
        Ok(ShareIntent { path, key, fingerprint, files, has_same_files, is_first_version, file_id: None })
    }

    /// Stores the file ID of the share that has just started, or that a restart has found.
    pub(super) async fn record_start(&mut self) -> Result<(), NodeError> {
        let Some(intent) = self.state.intent.take_if(|intent| intent.file_id.is_some()) else { return Ok(()) };
        self.state.sealing_intents.push(intent);
        self.state.reconcile_with_log(self.rule, &self.context.environment.replica);
        self.save_state().await
    }

    pub(super) fn is_sealing(&self, path: &Path) -> bool {
        self.state.sealing_intents.iter().any(|intent| *intent.path == *path)
    }

    /// Returns the index and the result of a share whose sealing has ended.
    pub(super) fn find_outcome(&self) -> Option<(usize, Result<(), NodeError>)> {
        let mut intents = self.state.sealing_intents.iter().enumerate();
        intents.find_map(|(index, intent)| Some((index, poll_sealing(&self.context.environment, intent.file_id?)?)))
    }

    /// Records the shares whose sealing has ended, and waits until at most `max_sealing_count` remain.
    pub(super) async fn record_outcomes(&mut self, max_sealing_count: usize) -> Result<(), NodeError> {
        loop {
            let (index, result) = match self.find_outcome() {
                Some(outcome) => outcome,
                None if self.state.sealing_intents.len() <= max_sealing_count => return Ok(()),
                None => self.context.environment.replica.wait_until(|| self.find_outcome()).await,
            };
            let intent = self.state.sealing_intents.remove(index);
            self.record_outcome(intent, result.err()).await?;
        }
    }

    async fn record_outcome(&mut self, intent: ShareIntent, error: Option<NodeError>) -> Result<(), NodeError> {
        let (catalog, path) = (&self.context.environment.catalog, intent.path.clone());
        let mut share = intent.file_id.filter(|_| error.is_none()).map(|file_id| ItemShare::from_log(catalog, file_id));
        if let Some(share) = share.as_mut().filter(|share| share.digest.is_none()) {
            let digest = self.hash_item(&path).await.ok();
            let is_unchanged = self.rule.inspect_item(&path).await.is_ok_and(|actual| actual == intent.fingerprint);
            share.digest = digest.filter(|_| is_unchanged);
        }
        if let Some(content_keys) = self.content_keys.as_mut().filter(|_| share.is_some()) {
            content_keys.insert((intent.fingerprint.content, self.rule.build_item_key(&path)));
        }
        self.state.record_share(catalog, intent, share);
        match self.observations.get_mut(&*path) {
            Some(observation) => observation.record_attempt(error.clone(), error.is_some()),
            // The new record does not show that the item is absent.
            None => self.schedule.request_listing(),
        }
        self.save_state().await
    }

    /// Forgets the share of `path` if it has failed after sealing, so that the item is shared again.
    pub(super) fn check_pending_share(&mut self, path: &Path) {
        let environment = &self.context.environment;
        let share = self.get_record(path).and_then(ItemRecord::get_share);
        let Some(file_id) = share.filter(|share| share.is_pending).map(|share| share.file_id) else { return };
        let share_state = environment.shares.get_share_status(file_id).map(|status| status.state);
        let file_state = environment.replica.read_log(|log| log.get_file_state(file_id));
        if share_state == Ok(ShareState::Pending) && file_state != FileState::Unknown {
            return;
        }
        self.is_dirty = true;
        let (key, has_failed) =
            (self.rule.build_item_key(path), file_state == FileState::Live && share_state == Ok(ShareState::Failed));
        // An unknown entry was lost with the database before it had reached another device.
        if file_state == FileState::Unknown
            || (has_failed && self.select_replaced(path).is_none_or(|latest_id| latest_id == file_id))
        {
            return self.state.items.remove(&key);
        }
        match self.state.items.get_mut(&key).map(|record| &mut record.status) {
            Some(status) if has_failed => *status = ItemStatus::Held(HoldReason::RepeatedContent),
            Some(ItemStatus::Shared(share)) => share.is_pending = false,
            _ => {}
        }
    }
}

fn describe_defect(path: &Path, defect: &str) -> NodeError {
    let name = path.file_name().unwrap_or_default();
    NodeError::other(format!(
        "{name:?} {defect}; let the export finish, or move it elsewhere and use `reelswarm share` to share it as it is"
    ))
}

/// Returns `None` during sealing. A retraction counts as success, so that the watch does not undo it.
pub(super) fn poll_sealing(environment: &Environment, file_id: FileId) -> Option<Result<(), NodeError>> {
    let failure = environment.shares.get_share_status(file_id).ok().filter(|status| status.state == ShareState::Failed);
    match environment.replica.read_log(|log| log.get_file_state(file_id)) {
        FileState::Offered if failure.is_none() => None,
        FileState::Offered | FileState::Abandoned | FileState::Unknown => {
            let reason = failure.and_then(|status| status.reason);
            Some(Err(NodeError::other(reason.as_deref().unwrap_or("sealing was interrupted"))))
        }
        _ => Some(Ok(())),
    }
}
