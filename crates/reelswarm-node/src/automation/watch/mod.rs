//! Shares each item of a directory once it has stopped changing and is finished.
//!
//! It polls, because network volumes deliver no reliable change events. The interval grows with the number of files.

mod audience;
mod directory;
mod listing_time;
mod marker;
mod migration;
mod observation;
mod pause;
mod recognition;
mod state;
mod tombstone;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_media::{ExportState, find_latest_sequence, has_temporary_name, inspect_export};
use reelswarm_store::{
    FileIdentities, Fingerprint, LinkPolicy, StoreError, check_not_private, compute_fingerprint, is_system_path,
};
use tokio::time::{Instant, sleep, timeout};

use self::directory::DirectoryIdentity;
use self::listing_time::{read_listing_time, record_listing_time};
use self::marker::read_marker_time;
use self::observation::{Observation, compute_sequence_delay};
use self::pause::{find_generation, load_checked_state, publish_removal};
use self::state::{HoldReason, ItemRecord, ItemShare, ItemStatus, ShareIntent, WatchState};
use self::tombstone::{create_tombstones, delete_tombstones};
use super::table::{Rule, RuleContext};
use super::version_stacks::{VersionStacks, build_key};
use super::{Environment, RuleDetails, check_rule_directories};
use crate::blocking::run_blocking;
use crate::config::{Label, Watch};
use crate::data_directory::{check_inner_volumes, check_volume, describe_io_error};
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::replica::Freshness;
use crate::sharing::ShareState;
use crate::transfer::ShareOptions;

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Spaces the scans of all items, so that an idle watch inspects at most 200 files a second on average.
const RESCAN_DELAY_PER_FILE: Duration = Duration::from_millis(5);
/// The same for listings of the watched directory, which cost less per name.
const LISTING_DELAY_PER_ITEM: Duration = Duration::from_millis(1);
/// Items that have left the directory are remembered up to this count, so that they are not shared again if they return.
const MAX_ABSENT_ITEM_COUNT: usize = 10_000;
/// The error of a rule names at most this many of the items that it cannot share.
const MAX_REPORTED_ITEM_COUNT: usize = 5;

impl Rule for Watch {
    const KEEPS_REMOVED_STATE: bool = true;
    type State = WatchState;

    async fn build_initial_state(&self, context: &RuleContext) -> Result<WatchState, NodeError> {
        check_volume(&self.directory, None).await?;
        self.check_subscriptions(context).await?;
        let (directory, marker_time) =
            (DirectoryIdentity::read(&self.directory).await?, read_marker_time(&context.state_path).await?);
        let mut state = WatchState::new(directory, marker_time, &context.environment.replica);
        (state.marks_shares, state.generation) = (true, find_generation(context));
        state.stacks = VersionStacks::load_inherited(&context.state_path, &state.directory.path).await?;
        let paths = self.list_items().await?;
        if !self.include_existing {
            for path in paths {
                let record = match self.inspect_item(&path).await {
                    Ok(fingerprint) => ItemRecord::new(Some(fingerprint), ItemStatus::Existing),
                    Err(_) if matches!(tokio::fs::try_exists(&path).await, Ok(false)) => continue,
                    // A later listing would count the exports that are made until then as existing.
                    Err(_) if context.is_running => ItemRecord::new(None, ItemStatus::Held(HoldReason::Unreadable)),
                    Err(error) => return Err(error),
                };
                state.items.insert(build_key(&path), record);
            }
        } else if context.is_running {
            state.inherit_items(&context.state_path).await;
        }
        state.inherit_versions(context, self.include_existing).await?;
        state.superseded_tombstones = delete_tombstones(context, &self.directory).await?;
        Ok(state)
    }

    async fn record_removal(environment: &Environment, state_path: &Path) -> bool {
        tokio::join!(publish_removal(environment, state_path, false), create_tombstones(environment, state_path)).0
    }

    async fn repeat_removal(environment: &Environment, state_path: &Path) {
        publish_removal(environment, state_path, true).await;
    }

    fn is_refinement(&self, other: &Self) -> bool {
        Self { project: None, everyone: false, ..self.clone() } == *other
    }

    async fn end_pause(&self, context: &RuleContext) -> Result<(), NodeError> {
        pause::end_pause(self, context).await
    }

    async fn run_until_failure(&self, context: &RuleContext) -> Result<Infallible, NodeError> {
        self.check_subscriptions(context).await?;
        let mut state = load_checked_state(self, context).await?;
        state.listed_at =
            read_listing_time(&context.state_path).await.map_or(state.listed_at, |time| time.max(state.listed_at));
        let mut watcher =
            Watcher { rule: self, context, state, is_dirty: false, outage_count: None, observations: BTreeMap::new() };
        watcher.reconcile_with_log().await?;
        watcher.follow_log_until(context.environment.replica.wait_until_fresh(Freshness::Reconciled)).await?;
        watcher.record_outcome().await?;
        let mut rescan_time = Instant::now();
        loop {
            watcher.wait_for_audience().await?;
            watcher.follow_log_until(context.wait_for_volume()).await?;
            watcher.check_not_paused().await?;
            let should_rescan = Instant::now() >= rescan_time;
            let file_count = watcher.poll_items(should_rescan).await?;
            if watcher.state.retract_premature_shares(&context.environment).await? {
                watcher.save_state().await?;
            }
            if should_rescan {
                rescan_time = Instant::now() + RESCAN_DELAY_PER_FILE.mul_f64(file_count as f64);
            }
            let listing_delay = LISTING_DELAY_PER_ITEM.mul_f64(watcher.observations.len() as f64);
            sleep((self.quiet_period / 2).min(MAX_POLL_INTERVAL).max(listing_delay)).await;
        }
    }
}

impl Watch {
    /// A configured rule can conflict with a stored one, which the check of `config.toml` does not see.
    async fn check_subscriptions(&self, context: &RuleContext) -> Result<(), NodeError> {
        let subscriptions =
            Vec::from_iter(context.environment.subscriptions.iter().flat_map(|table| table.list_rules()));
        check_rule_directories(subscriptions, vec![self.clone()]).await
    }

    async fn list_items(&self) -> Result<BTreeSet<PathBuf>, NodeError> {
        let rule = self.clone();
        run_blocking(move || {
            check_not_private(&rule.directory)?;
            let entries = fs::read_dir(&*rule.directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
            let entries = entries.map_err(describe_io_error("list", &rule.directory))?;
            Ok::<_, NodeError>(entries.iter().filter(|entry| rule.is_match(entry)).map(fs::DirEntry::path).collect())
        })
        .await
    }

    /// Excludes symbolic links, which would share something outside the directory.
    fn is_match(&self, entry: &fs::DirEntry) -> bool {
        let name = entry.file_name().to_string_lossy().to_ascii_lowercase();
        entry.file_type().is_ok_and(|file_type| file_type.is_file() || file_type.is_dir())
            && !name.starts_with('.')
            && !is_system_path(name.as_ref())
            && !name.ends_with('~')
            && !has_temporary_name(name.as_ref())
            && self.pattern.as_ref().is_none_or(|pattern| pattern.is_match(&name))
    }

    /// Returns the origin of the shares that any watch on this directory makes of the item `name`.
    fn build_origin(&self, name: &str) -> PathBuf {
        self.directory.components().collect::<PathBuf>().join(name)
    }

    async fn inspect_item(&self, path: &Path) -> Result<Fingerprint, NodeError> {
        self.read_item(path, compute_fingerprint).await
    }

    /// Calls `read` on a blocking thread.
    async fn read_item<T: Send + 'static>(
        &self,
        path: &Path,
        read: impl FnOnce(&Path, LinkPolicy) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        let (path, link_policy) = (path.to_owned(), LinkPolicy::new(self.follow_links));
        run_blocking(move || read(&path, link_policy)).await
    }
}

struct Watcher<'a> {
    rule: &'a Watch,
    context: &'a RuleContext,
    state: WatchState,
    /// `state` differs from the state file.
    is_dirty: bool,
    /// The result of [`RuleContext::get_outage_count`] at the previous listing.
    outage_count: Option<u64>,
    observations: BTreeMap<PathBuf, Observation>,
}

impl Watcher<'_> {
    /// Keeps `known_numbers` current, so that the next run does not take this run's other shares for a restore.
    async fn follow_log_until(&mut self, condition: impl Future<Output: Send> + Send) -> Result<(), NodeError> {
        let mut condition = pin!(condition);
        while timeout(MAX_POLL_INTERVAL, &mut condition).await.is_err() {
            self.reconcile_with_log().await?;
        }
        self.reconcile_with_log().await
    }

    async fn reconcile_with_log(&mut self) -> Result<(), NodeError> {
        if self.state.reconcile_with_log(&self.context.environment.replica) { self.save_state().await } else { Ok(()) }
    }

    /// Inspects the handled items only if `should_rescan` is set. Returns the number of files in all items.
    async fn poll_items(&mut self, should_rescan: bool) -> Result<usize, NodeError> {
        let (listed_at, directory) = (SystemTime::now(), DirectoryIdentity::read(&self.rule.directory).await?);
        let paths = self.rule.list_items().await?;
        self.review_items(directory, &paths).await?;
        if !self.is_directory_unchanged().await {
            return Ok(0);
        }
        self.state.listed_at = listed_at;
        record_listing_time(&self.context.state_path, listed_at).await;
        self.record_absences(&paths);
        self.check_pending_shares(&paths);
        let mut previous_observations = std::mem::take(&mut self.observations);
        for path in paths {
            let observation = match previous_observations.remove(&path) {
                Some(observation) if !should_rescan && self.is_handled(&path, &observation) => observation,
                previous => self.poll_item(&path, previous).await?,
            };
            self.observations.insert(path, observation);
        }
        if self.is_dirty {
            self.save_state().await?;
        }
        self.context.set_error(self.describe_errors());
        self.context.set_details(RuleDetails { waiting_reason: self.describe_delays(), ..RuleDetails::default() });
        let fingerprints = self.observations.values().flat_map(|observation| &observation.fingerprint);
        Ok(fingerprints.map(|fingerprint| fingerprint.file_count).sum())
    }

    /// A poll lasts as long as the sealing of its items, during which the volume can be replaced.
    async fn is_directory_unchanged(&self) -> bool {
        DirectoryIdentity::read(&self.rule.directory).await.is_ok_and(|actual| actual == self.state.directory)
            && self.outage_count == Some(self.context.get_outage_count())
    }

    fn record_absences(&mut self, paths: &BTreeSet<PathBuf>) {
        let keys = BTreeSet::from_iter(paths.iter().map(|path| build_key(path)));
        self.state.items.retain(|key, record| {
            let is_absent = !keys.contains(key);
            self.is_dirty |= is_absent && !std::mem::replace(&mut record.was_absent, true);
            !is_absent || record.fingerprint.is_some()
        });
        if !keys.is_empty() && self.state.items.len() > keys.len() + MAX_ABSENT_ITEM_COUNT {
            self.state.items.retain(|key, _| keys.contains(key));
            self.state.shares.retain_names(|name| paths.contains(&self.rule.directory.join(name)));
            self.state.stacks.retain_items(paths.iter());
            self.state.earlier_versions.retain(|key, _| keys.contains(key));
            self.state.migrated_versions.clear();
        }
    }

    /// Forgets each share that has failed after sealing, so that its item is shared again.
    fn check_pending_shares(&mut self, paths: &BTreeSet<PathBuf>) {
        let environment = &self.context.environment;
        for path in paths {
            let share = self.get_record(path).and_then(ItemRecord::get_share);
            let Some(file_id) = share.filter(|share| share.is_pending).map(|share| share.file_id) else { continue };
            let share_state = environment.shares.get_share_status(file_id).map(|status| status.state);
            let file_state = environment.replica.read_log(|log| log.get_file_state(file_id));
            if share_state == Ok(ShareState::Pending) && file_state != FileState::Unknown {
                continue;
            }
            let Some(mut record) = self.state.items.remove(&build_key(path)) else { continue };
            self.is_dirty = true;
            if file_state == FileState::Unknown {
                // The entry was lost with the database before it had reached another device.
                continue;
            } else if file_state == FileState::Live && share_state == Ok(ShareState::Failed) {
                if self.select_replaced(path).is_none_or(|latest_id| latest_id == file_id) {
                    continue;
                }
                record.status = ItemStatus::Held(HoldReason::RepeatedContent);
            } else if let ItemStatus::Shared(share) = &mut record.status {
                share.is_pending = false;
            }
            self.set_record(path, record);
        }
    }

    fn describe_errors(&self) -> Option<String> {
        join_descriptions(self.observations.iter().filter_map(|(path, observation)| {
            observation.error.as_ref().map(|error| format!("cannot share {path:?}: {error}"))
        }))
    }

    fn describe_delays(&self) -> Option<String> {
        let sequences = self.observations.iter().filter_map(|(path, observation)| {
            let delay = humantime::format_duration(Duration::from_secs(observation.sequence_delay?.as_secs()));
            Some(format!("{path:?} is shared after {delay} without a new frame"))
        });
        let mut held_items = Vec::from_iter(self.observations.iter().filter_map(|(path, observation)| {
            let ItemStatus::Held(reason) = self.get_record(path)?.status else { return None };
            let modified_at = observation.fingerprint.as_ref().ok()?.modified_at;
            self.is_handled(path, observation).then_some((modified_at, path, reason.get_description()))
        }));
        held_items.sort_by_key(|(modified_at, ..)| Reverse(*modified_at));
        join_descriptions(sequences.chain(held_items.into_iter().map(|(_, path, reason)| {
            format!("{path:?} is not shared, because {reason}; to share it, run `touch` on that file, or on any file in that directory")
        })))
    }

    fn get_record(&self, path: &Path) -> Option<&ItemRecord> {
        self.state.items.get(&build_key(path))
    }

    fn set_record(&mut self, path: &Path, record: ItemRecord) {
        self.state.replace_record(build_key(path), record);
        self.is_dirty = true;
    }

    fn is_handled(&self, path: &Path, observation: &Observation) -> bool {
        let recorded = self.get_record(path).and_then(|record| record.fingerprint.as_ref());
        recorded.is_some() && recorded == observation.fingerprint.as_ref().ok()
    }

    async fn poll_item(&mut self, path: &Path, previous: Option<Observation>) -> Result<Observation, NodeError> {
        let fingerprint = self.rule.inspect_item(path).await;
        let mut observation = match previous {
            Some(previous) if previous.fingerprint == fingerprint => previous,
            previous => Observation::new(fingerprint, previous.as_ref(), Instant::now()),
        };
        if self.is_handled(path, &observation) {
            let record = self.state.items.get_mut(&build_key(path)).expect("a handled item has a record");
            self.is_dirty |= std::mem::take(&mut record.was_absent);
            return Ok(observation);
        } else if !observation.is_due(self.rule.quiet_period, Instant::now()) {
            return Ok(observation);
        }
        let result = self.start_share(path, &mut observation).await;
        let failure = match &result {
            Ok(_) => self.record_outcome().await?,
            Err(error) => Some(error.clone()),
        };
        observation.failure_count += u32::from(failure.is_some());
        observation.error = failure.or(result.ok().flatten());
        observation.wait_start_time = Instant::now();
        Ok(observation)
    }

    /// Does nothing if the item is empty, is no new export, may gain a frame or has a writer. A writer is returned as a
    /// reason to wait, which causes no backoff: closing a file does not change its fingerprint.
    async fn start_share(
        &mut self,
        path: &Path,
        observation: &mut Observation,
    ) -> Result<Option<NodeError>, NodeError> {
        let (fingerprint, item_path) = (observation.fingerprint.clone()?, path.to_owned());
        observation.sequence_delay = None;
        if fingerprint.size_bytes == 0 {
            return Ok(None);
        }
        let recorded = self.get_record(path).and_then(|record| record.fingerprint.as_ref());
        let mount_points = recorded.map_or(Vec::new(), |recorded| {
            recorded.mount_points.iter().map(|(bytes, _)| PathBuf::from(OsStr::from_bytes(bytes))).collect()
        });
        check_inner_volumes(path, mount_points).await?;
        if !observation.is_new_export {
            let status = self.classify_change(path, &fingerprint).await?;
            if self.rule.inspect_item(path).await? != fingerprint {
                return Ok(None);
            } else if let Some(status) = status {
                self.set_record(path, ItemRecord::new(Some(fingerprint), status));
                return Ok(None);
            }
            observation.is_new_export = true;
        }
        let inspect = move || Ok::<_, NodeError>((inspect_export(&item_path)?, find_latest_sequence(&item_path)?));
        let (export_state, sequence) = run_blocking(inspect).await?;
        let delay = sequence.map(|sequence| compute_sequence_delay(&sequence, self.rule.quiet_period));
        match export_state {
            ExportState::Finished if delay > Some(observation.change_time.elapsed()) => {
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
        let origin = Some(self.rule.build_origin(&path.file_name().unwrap_or_default().to_string_lossy()));
        let options = ShareOptions {
            path: path.to_owned(),
            name: None,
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
        let path = LocalPath::resolve(path).map_err(NodeError::other)?;
        Ok(ShareIntent { path, fingerprint, files, has_same_files, is_first_version, file_id: None })
    }

    fn select_replaced(&mut self, path: &Path) -> Option<FileId> {
        let WatchState { shares, stacks, .. } = &mut self.state;
        // A release without version links has recorded only the last share of the item.
        if !stacks.contains_item(path) {
            stacks.start_stack(path, shares.get_last_share(path.file_name()?.to_str()?)?);
        }
        self.context.environment.replica.read_replica(|replica| stacks.select_replaced(replica, path))
    }

    /// Waits until the share of `state.intent` is sealed or has failed, and returns the cause of a failure.
    async fn record_outcome(&mut self) -> Result<Option<NodeError>, NodeError> {
        let Some(intent @ ShareIntent { file_id: Some(file_id), .. }) = self.state.intent.clone() else {
            return Ok(None);
        };
        let environment = &self.context.environment;
        self.state.reconcile_with_log(&environment.replica);
        self.save_state().await?;
        let error = environment.replica.wait_until(|| poll_sealing(environment, file_id)).await.err();
        let ShareIntent { path, fingerprint, files, has_same_files, is_first_version, .. } = intent;
        if is_first_version {
            self.state.stacks.start_stack(&path, file_id);
        }
        if error.is_none() {
            let mut share = ItemShare {
                is_pending: true,
                files: Some(files),
                ..ItemShare::from_log(&environment.catalog, file_id)
            };
            if share.digest.is_none() {
                let digest = self.hash_item(&path).await.ok();
                let is_unchanged = self.rule.inspect_item(&path).await.is_ok_and(|actual| actual == fingerprint);
                share.digest = digest.filter(|_| is_unchanged);
            }
            self.set_record(&path, ItemRecord::new(Some(fingerprint), ItemStatus::Shared(Box::new(share))));
            self.state.shares.add_share(&environment.catalog, file_id, has_same_files);
        }
        self.state.intent = None;
        self.save_state().await.map(|()| error)
    }

    async fn save_state(&mut self) -> Result<(), NodeError> {
        self.context.write_state(&self.state).await?;
        self.is_dirty = false;
        Ok(())
    }
}

fn join_descriptions(mut descriptions: impl Iterator<Item = String>) -> Option<String> {
    let mut reported: Vec<_> = descriptions.by_ref().take(MAX_REPORTED_ITEM_COUNT).collect();
    if let omitted_count @ 1.. = descriptions.count() {
        reported.push(format!("{omitted_count} more"));
    }
    (!reported.is_empty()).then(|| reported.join(" | "))
}

fn describe_defect(path: &Path, defect: &str) -> NodeError {
    let name = path.file_name().unwrap_or_default();
    NodeError::other(format!(
        "{name:?} {defect}; let the export finish, or move it elsewhere and use `reelswarm share` to share it as it is"
    ))
}

/// Returns `None` during sealing. A retraction counts as success, so that the watch does not undo it.
fn poll_sealing(environment: &Environment, file_id: FileId) -> Option<Result<(), NodeError>> {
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
