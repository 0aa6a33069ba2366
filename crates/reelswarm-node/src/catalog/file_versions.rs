//! Resolves what a user typed to a stack of versions or to one of them, and describes the stack.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, ShareKind};
use reelswarm_log::FileRef;
use reelswarm_log::{FileState, ResolveError, Version};
use reelswarm_proto::replica::Replica;
use tokio::time::{Instant, sleep};

use super::selector::has_id_prefix;
use super::views::VersionSummary;
use super::{Catalog, find_file, find_project_name};
use crate::error::{ErrorKind, NodeError};
use crate::rpc::RpcClient;
use crate::text::abbreviate_id;

/// The time in which the group converges after a partition.
const SILENT_SHARER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_NAMED_HOLDER_COUNT: usize = 5;

pub struct FileVersions<'a>(pub &'a Catalog);

impl FileVersions<'_> {
    /// Returns the stack that `selector` names, oldest first.
    pub fn list_versions(&self, selector: &str) -> Result<Vec<VersionSummary>, NodeError> {
        let file_id = self.match_versions(selector)?[0];
        let stack = self.0.replica.read_log(|log| log.get_version_stack(file_id))?;
        let latest_id = stack.select_latest().ok().map(|version| version.file_id);
        let latest_id = latest_id.filter(|&head_id| self.describe_later_original(head_id).is_none());
        let summarize = |version| self.0.replica.read_replica(|replica| summarize_version(replica, version, latest_id));
        Ok(stack.iter_versions().map(summarize).collect())
    }

    /// Resolves the file of a fetch, or with `is_latest` the latest version in its stack. Waits for the entries of a
    /// full ID, and for any share that a removed device has erased, which the selector could match too.
    ///
    /// `identify_pins` finds the IDs of compacted files, given their references and holders.
    pub async fn resolve_fetched<F>(
        &self,
        selector: &str,
        is_latest: bool,
        identify_pins: impl Fn(BTreeMap<FileRef, Vec<DeviceId>>) -> F,
    ) -> Result<FileId, NodeError>
    where
        F: Future<Output = BTreeMap<FileRef, FileId>>,
    {
        match selector.parse() {
            Ok(file_id) if !is_latest => return Ok(file_id),
            Ok(file_id) => self.0.replica.wait_until(|| self.is_file_known(file_id).then_some(())).await,
            Err(_) => self.wait_for_names(selector).await,
        }
        let (mut queried_refs, mut pinned_ids) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let file_id = self.select_fetched(selector, is_latest)?;
            let (remaining_time, mut pins) = self
                .0
                .replica
                .read_replica(|replica| (replica.get_republication_wait(file_id), replica.list_awaited_pins(file_id)));
            if let Some(remaining_time) = remaining_time {
                sleep(remaining_time.min(POLL_INTERVAL)).await;
                continue;
            }
            if !pins.is_empty() && (is_latest || !has_id_prefix(file_id, selector)) {
                // Most of them belong to validly retracted files, whose pins stay for the grace period.
                if pins.keys().any(|file_ref| !queried_refs.contains(file_ref)) {
                    queried_refs.extend(pins.keys().copied());
                    pinned_ids.extend(identify_pins(pins).await);
                    continue;
                }
                self.0.replica.read_log(|log| {
                    let may_be_erased = |id: &FileId| log.is_number_erased(id.share_number());
                    pins.retain(|file_ref, _| pinned_ids.get(file_ref).is_none_or(may_be_erased));
                });
                if !pins.is_empty() {
                    return Err(self.describe_erased_version(file_id, &pins.into_values().flatten().collect()));
                }
            }
            // A republication that has just ended the wait can change the selection.
            if self.select_fetched(selector, is_latest)? == file_id {
                return Ok(file_id);
            }
        }
    }

    /// Waits while the key of a project file that may have the name `selector` is on its way.
    async fn wait_for_names(&self, selector: &str) {
        let deadline = Instant::now() + SILENT_SHARER_TIMEOUT;
        let has_projects = self.0.replica.read_log(|log| !log.get_projects().is_empty());
        while has_projects
            && matches!(self.0.match_file(selector), Err(ResolveError::PendingName(_)))
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn describe_erased_version(&self, file_id: FileId, holder_ids: &BTreeSet<DeviceId>) -> NodeError {
        self.0.replica.read_log(|log| {
        let devices = holder_ids.iter().take(MAX_NAMED_HOLDER_COUNT).filter_map(|&id| log.get_device(id));
        let names = Vec::from_iter(
            devices.map(|device| format!("{} ({})", device.member_name, abbreviate_id(device.device_id))),
        );
        let message = format!(
            "an unconfirmed retraction by a removed device may hide a later version, which stopped devices may have, \
             such as {}; start or remove them, or fetch the listed version by its full ID: {file_id}",
            names.join(", ")
        );
        NodeError::new(ErrorKind::UnknownFile, message)
    })
    }

    /// Returns once the share of `file_id` has failed for lack of a copy, unless this device has one.
    pub async fn wait_for_loss(&self, file_id: FileId) -> NodeError {
        self.0.replica.wait_until(|| self.find_loss(file_id)).await
    }

    fn find_loss(&self, file_id: FileId) -> Option<NodeError> {
        self.0.replica.read_replica(|replica| {
            (replica.log().is_share_lost(file_id)
                && !replica.get_local_copy(file_id).is_some_and(|copy| copy.is_complete))
            .then(|| {
                let message = format!("the share of file {file_id} has failed, because its only copy was lost");
                NodeError::new(ErrorKind::UnknownFile, message)
            })
        })
    }

    fn is_file_known(&self, file_id: FileId) -> bool {
        self.0.replica.read_replica(|replica| {
            let log = replica.log();
            replica.is_removed()
                || (log.get_member_id(file_id.device()).is_some() && log.get_file_state(file_id) != FileState::Unknown)
        })
    }

    /// Returns an error once the only source of `file_id` has been silent for [`SILENT_SHARER_TIMEOUT`], if there is
    /// an earlier version. That is not delivered instead, because the device may only be asleep. A lost share
    /// ends likewise.
    pub async fn detect_silent_sharer(
        &self,
        rpc: &RpcClient,
        file_id: FileId,
        get_completed_bytes: impl Fn() -> u64,
    ) -> NodeError {
        let (sharer, mut activity_time, mut completed_bytes) = (file_id.device(), Instant::now(), 0);
        loop {
            sleep(POLL_INTERVAL).await;
            let has_progress = std::mem::replace(&mut completed_bytes, get_completed_bytes()) != completed_bytes;
            if has_progress || sharer == self.0.replica.device_id() {
                activity_time = Instant::now();
            }
            if activity_time.elapsed() < SILENT_SHARER_TIMEOUT {
                continue;
            }
            if let Some(error) = self.find_loss(file_id) {
                return error;
            }
            if let Some(earlier_id) = self.find_sealed_predecessor(file_id)
                && !rpc.probe_device(sharer).await
                && !self.0.replica.is_reachable(sharer)
            {
                let message = format!(
                    "the latest version is not completely shared, and its sharing device does not answer; try again \
                     later, pass --no-wait to queue a job that waits, or fetch the previous version: {earlier_id}"
                );
                return NodeError::new(ErrorKind::UnknownFile, message);
            }
            activity_time = Instant::now();
        }
    }

    /// Returns `None` unless `file_id` is still being sealed, or only its sharing device is known to have had a copy.
    fn find_sealed_predecessor(&self, file_id: FileId) -> Option<FileId> {
        self.0.replica.read_replica(|replica| {
            let stack = replica.log().get_version_stack(file_id).ok()?;
            let has_other_copy = replica.log().list_holders(file_id).iter().any(|&(id, _)| id != file_id.device())
                || replica.get_local_copy(file_id).is_some_and(|copy| copy.is_complete || copy.has_output);
            let version = stack.iter_versions().find(|version| version.file_id == file_id)?;
            if version.state != FileState::Offered && has_other_copy {
                return None;
            }
            let sealed_versions = stack.iter_versions().filter(|other| other.state == FileState::Live);
            let earlier_versions = sealed_versions.filter(|other| other.number() < version.number());
            earlier_versions.filter(|other| !other.is_unconfirmed).last().map(|other| other.file_id)
        })
    }

    fn select_fetched(&self, selector: &str, is_latest: bool) -> Result<FileId, NodeError> {
        let file_ids = self.match_versions(selector)?;
        match file_ids[..] {
            [file_id, ..] if is_latest => {
                let head_id = self.0.replica.read_replica(|replica| replica.select_latest_version(file_id))?;
                let problem = self.describe_later_original(head_id);
                problem.map_or(Ok(head_id), |message| Err(NodeError::new(ErrorKind::UnknownFile, message)))
            }
            [file_id] => Ok(file_id),
            _ => {
                let error = ResolveError::Ambiguous { query: selector.into(), file_ids };
                let message = format!("{error}\nThey are versions of one file, and --latest fetches the latest.");
                Err(NodeError::new(ErrorKind::UnknownFile, message))
            }
        }
    }

    /// Resolves the file that a share replaces. A name that several versions have stands for the latest version, if that
    /// is one of them.
    pub fn resolve_replaced(&self, selector: &str) -> Result<FileId, NodeError> {
        let file_ids = self.match_versions(selector)?;
        if let [file_id] = file_ids[..] {
            return Ok(file_id);
        }
        let latest_id = self.0.replica.read_replica(|replica| replica.select_latest_version(file_ids[0]))?;
        if !file_ids.contains(&latest_id) {
            return Err(ResolveError::Ambiguous { query: selector.into(), file_ids }.into());
        }
        Ok(latest_id)
    }

    /// Returns a warning if `file_id` is not the latest version of its stack.
    pub fn check_latest(&self, file_id: FileId) -> Option<String> {
        let stack = self.0.replica.read_log(|log| log.get_version_stack(file_id).ok())?;
        let version = stack.iter_versions().find(|version| version.file_id == file_id)?;
        let problem = match stack.select_latest() {
            Ok(latest) if latest.file_id == file_id => return self.describe_later_original(file_id),
            Ok(latest) => {
                let name = self.0.get_file_name(latest.file_id).unwrap_or_default();
                format!("a newer version exists: {name:?} ({})", abbreviate_id(latest.file_id))
            }
            Err(_) if version.is_replaced => "a newer version exists".to_owned(),
            // Only its full ID selects such a file, so the user has accepted the unconfirmed entry.
            Err(_) if version.is_unconfirmed => return None,
            Err(error) => error.to_string(),
        };
        Some(format!("{problem}; `reelswarm versions {}` lists the versions", abbreviate_id(file_id)))
    }

    fn describe_later_original(&self, head_id: FileId) -> Option<String> {
        let later_id = self.0.replica.read_log(|log| log.find_later_original(head_id))?;
        Some(format!("the adoption of this stack is incomplete; fetch the later version by its full ID: {later_id}"))
    }

    /// As [`Catalog::resolve_file`], but accepts several matches if all are in one stack. Returns at least one.
    fn match_versions(&self, selector: &str) -> Result<Vec<FileId>, ResolveError> {
        match self.0.match_file(selector) {
            Err(ResolveError::Ambiguous { file_ids, .. }) if self.is_one_stack(&file_ids) => Ok(file_ids),
            result => Ok(vec![result?]),
        }
    }

    fn is_one_stack(&self, file_ids: &[FileId]) -> bool {
        let Ok(stack) = self.0.replica.read_log(|log| log.get_version_stack(file_ids[0])) else { return false };
        let version_ids: HashSet<_> = stack.iter_versions().map(|version| version.file_id).collect();
        file_ids.iter().all(|file_id| version_ids.contains(file_id) || stack.is_lost(*file_id))
    }
}

fn summarize_version(replica: &Replica, version: &Version, latest_id: Option<FileId>) -> VersionSummary {
    let (file, opened_file) = (version.view_file(), find_file(replica, version.file_id));
    let project_id = opened_file.as_ref().and_then(|file| file.project_id);
    VersionSummary {
        file_id: file.file_id,
        name: file.name.to_owned(),
        project: project_id.and_then(|project_id| find_project_name(replica.log(), project_id, file.file_id)),
        private_name: opened_file.filter(|file| file.public_name.is_some()).map(|file| file.name),
        version_number: version.number(),
        size_bytes: file.size_bytes,
        shared_at: file.shared_at_unix_seconds,
        is_directory: file.kind == ShareKind::Directory,
        is_latest: latest_id == Some(file.file_id),
        is_replaced: version.is_replaced,
        is_sealing: version.state == FileState::Offered,
        is_unconfirmed: version.is_unconfirmed,
    }
}
