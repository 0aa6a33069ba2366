//! Shares each item of a directory once it has stopped changing and is finished.
//!
//! It polls, because network volumes deliver no reliable change events.

mod audience;
mod directory;
mod listing_time;
mod marker;
mod migration;
mod observation;
mod outputs;
mod pause;
mod recognition;
mod schedule;
mod sharing;
mod state;
mod state_file;
mod tombstone;
mod tree;
mod tree_review;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use reelswarm_crypto::{Digest, FileId};
use reelswarm_media::has_temporary_name;
use reelswarm_store::{Fingerprint, LinkPolicy, StoreError, check_not_private, compute_fingerprint, is_system_path};
use tokio::time::{Instant, timeout};

use self::directory::{DirectoryIdentity, read_directory_times};
use self::listing_time::{read_listing_time, record_listing_time};
use self::marker::read_marker_time;
use self::observation::Observation;
use self::pause::{find_generation, load_checked_state, publish_removal};
use self::schedule::{MAX_POLL_INTERVAL, PollSchedule};
use self::sharing::MAX_SEALING_COUNT;
use self::state::{HoldReason, ItemRecord, ItemStatus, WatchState};
use self::state_file::StateWriter;
pub(crate) use self::state_file::compact_watch_states;
use self::tombstone::{create_tombstones, delete_tombstones};
use self::tree::Tree;
use super::table::{Rule, RuleContext};
use super::version_stacks::build_key;
use super::{Environment, RuleDetails, check_rule_directories};
use crate::blocking::run_blocking;
use crate::config::Watch;
use crate::data_directory::{check_volume, describe_io_error};
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::replica::Freshness;

/// Items that have left the directory are remembered up to this count, so that they are not shared again if they return.
const MAX_ABSENT_ITEM_COUNT: usize = 10_000;
/// The same for a tree, where one move of a directory takes many items.
const MAX_ABSENT_TREE_ITEM_COUNT: usize = 100_000;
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
        state.project.clone_from(&self.project);
        state.inherit_stacks(&context.state_path).await?;
        let paths = if self.recursive {
            self.list_initial_tree(&mut state, &context.environment.replica).await?
        } else {
            self.list_items().await?
        };
        if !self.include_existing {
            for (path, fingerprint) in self.inspect_items(Vec::from_iter(paths)).await? {
                let record = match fingerprint {
                    Ok(fingerprint) => ItemRecord::new(Some(fingerprint), ItemStatus::Existing),
                    Err(_) if matches!(tokio::fs::try_exists(&path).await, Ok(false)) => continue,
                    // A later listing would count the exports that are made until then as existing.
                    Err(_) if context.is_running || self.recursive => {
                        ItemRecord::new(None, ItemStatus::Held(HoldReason::Unreadable))
                    }
                    Err(error) => return Err(error),
                };
                state.items.insert(self.build_item_key(&path), record);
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
        let mut watcher = Watcher {
            rule: self,
            context,
            state,
            is_dirty: false,
            outage_count: None,
            observations: BTreeMap::new(),
            schedule: PollSchedule::new(self.quiet_period, Instant::now()),
            writer: StateWriter::default(),
            share_times: None,
            content_keys: None,
            tree: Tree::default(),
        };
        watcher.reconcile_with_log().await?;
        watcher.follow_log_until(context.environment.replica.wait_until_fresh(Freshness::Reconciled)).await?;
        watcher.record_start().await?;
        loop {
            watcher.record_outcomes(MAX_SEALING_COUNT).await?;
            watcher.wait_for_audience().await?;
            let (mount_point, _) = watcher.follow_log_until(context.wait_for_volume()).await?;
            watcher.check_not_paused().await?;
            watcher.poll_items(&mount_point).await?;
            if watcher.state.retract_premature_shares(&context.environment).await? {
                watcher.save_state().await?;
            }
            watcher.wait_for_next_poll().await;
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
        entry.file_type().is_ok_and(|file_type| file_type.is_file() || file_type.is_dir())
            && self.is_name_match(entry.file_name().as_ref())
    }

    /// The pattern covers either all of the relative path `name`, or its last component.
    fn is_name_match(&self, name: &Path) -> bool {
        let mut candidates = [name.as_os_str()].into_iter().chain(name.file_name());
        name.iter().all(is_export_name)
            && self.pattern.as_ref().is_none_or(|pattern| {
                candidates.any(|candidate| pattern.is_match(&candidate.to_string_lossy().to_ascii_lowercase()))
            })
    }

    /// Returns the item's `path` relative to the directory, which is the name of its shares.
    fn get_item_name<'a>(&self, path: &'a Path) -> &'a Path {
        path.strip_prefix(&*self.directory).unwrap_or_else(|_| path.file_name().unwrap_or_default().as_ref())
    }

    fn build_item_key(&self, path: &Path) -> String {
        build_key(self.get_item_name(path))
    }

    /// Returns the origin of the shares that any watch on this directory makes of the item `name`.
    fn build_origin(&self, name: &str) -> PathBuf {
        self.directory.components().collect::<PathBuf>().join(name)
    }

    async fn inspect_item(&self, path: &Path) -> Result<Fingerprint, NodeError> {
        self.read_item(path, compute_fingerprint).await
    }

    async fn inspect_items(
        &self,
        paths: Vec<PathBuf>,
    ) -> Result<Vec<(PathBuf, Result<Fingerprint, NodeError>)>, NodeError> {
        let link_policy = LinkPolicy::new(self.follow_links);
        let inspect_item =
            move |path: PathBuf| (path.clone(), compute_fingerprint(&path, link_policy).map_err(NodeError::from));
        run_blocking(move || Ok::<_, NodeError>(paths.into_iter().map(inspect_item).collect())).await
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

fn is_export_name(name: &OsStr) -> bool {
    let bytes = name.as_encoded_bytes();
    !bytes.starts_with(b".")
        && !bytes.ends_with(b"~")
        && !is_system_path(name.as_ref())
        && !has_temporary_name(name.as_ref())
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
    schedule: PollSchedule,
    writer: StateWriter,
    /// The Unix time of each share in the index, while a poll needs them.
    share_times: Option<BTreeSet<(u64, FileId)>>,
    /// The content fingerprint of each state of an item, with the key of that item, while a poll needs them.
    content_keys: Option<BTreeSet<(Digest, String)>>,
    /// Empty unless the rule is recursive.
    tree: Tree,
}

impl Watcher<'_> {
    /// Keeps `known_numbers` current, so that the next run does not take this run's other shares for a restore.
    async fn follow_log_until<T: Send>(&mut self, condition: impl Future<Output = T> + Send) -> Result<T, NodeError> {
        let mut condition = pin!(condition);
        loop {
            let result = timeout(MAX_POLL_INTERVAL, &mut condition).await;
            self.reconcile_with_log().await?;
            if let Ok(output) = result {
                return Ok(output);
            }
        }
    }

    async fn reconcile_with_log(&mut self) -> Result<(), NodeError> {
        if self.state.reconcile_with_log(self.rule, &self.context.environment.replica) {
            self.save_state().await
        } else {
            Ok(())
        }
    }

    /// Inspects the items that are new or not handled yet, and a part of the others.
    async fn poll_items(&mut self, mount_point: &LocalPath) -> Result<(), NodeError> {
        let Some(mut paths) = self.list_new_items(mount_point).await? else { return Ok(()) };
        let unsettled = self.observations.iter().filter(|(_, observation)| !observation.is_settled);
        paths.extend(unsettled.map(|(path, _)| path.clone()));
        paths.extend(self.schedule.select_rescans(&self.observations, Observation::count_files, Instant::now()));
        // The items that are probably handled share one blocking call. A call for each would cost more than its inspection.
        let (recorded_paths, mut paths): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| {
            self.get_record(path).is_some()
                && self.observations.get(path).is_none_or(|observation| observation.is_settled)
        });
        for (path, fingerprint) in self.rule.inspect_items(recorded_paths).await? {
            if self.is_handled(&path, &fingerprint) {
                self.poll_item(path, fingerprint).await?;
            } else {
                paths.push(path);
            }
        }
        paths.sort();
        for path in paths {
            self.record_outcomes(MAX_SEALING_COUNT - 1).await?;
            let fingerprint = self.rule.inspect_item(&path).await;
            self.poll_item(path, fingerprint).await?;
        }
        (self.share_times, self.content_keys) = (None, None);
        if self.is_dirty {
            self.save_state().await?;
        }
        self.context.set_error(self.describe_errors());
        self.context.set_details(RuleDetails { waiting_reason: self.describe_delays(), ..RuleDetails::default() });
        Ok(())
    }

    /// Lists the directory if that is due, and returns the items without an observation. `None` if it is being replaced,
    /// or its volume has left `mount_point`.
    async fn list_new_items(&mut self, mount_point: &LocalPath) -> Result<Option<BTreeSet<PathBuf>>, NodeError> {
        if self.needs_review(&DirectoryIdentity::read(&self.rule.directory).await?) {
            // The record of an outcome must not replace one that the review has made.
            self.record_outcomes(0).await?;
            self.schedule.request_listing();
        }
        let times = read_directory_times(&self.rule.directory).await?;
        let listed_at = SystemTime::now();
        let tree_directory = self.refresh_tree().await?;
        if !self.schedule.is_listing_due(times, Instant::now()) {
            return Ok(Some(BTreeSet::new()));
        }
        let (directory, mut paths) = match tree_directory {
            Some(directory) => {
                (directory, self.tree.list_items(self.rule, &self.state, &self.context.environment.replica))
            }
            None if self.rule.recursive => return Ok(Some(BTreeSet::new())),
            None => (DirectoryIdentity::read(&self.rule.directory).await?, self.rule.list_items().await?),
        };
        if self.needs_review(&directory) && self.state.sealing_intents.is_empty() {
            // After a review of the bare mount point, the volume would count as another one when it returns.
            if directory.mount_point != *mount_point
                || DirectoryIdentity::read(&self.rule.directory).await? != directory
            {
                return Ok(None);
            }
            self.review_items(directory, &paths).await?;
        }
        if !self.is_directory_unchanged().await {
            return Ok(None);
        }
        if self.rule.recursive {
            self.review_tree(&paths).await?;
        }
        self.schedule.record_listing(times, paths.len(), Instant::now());
        self.state.listed_at = listed_at;
        record_listing_time(&self.context.state_path, listed_at).await;
        self.record_absences(&paths);
        self.observations.retain(|path, _| paths.remove(path));
        Ok(Some(paths))
    }

    /// Returns early when the sealing of a share ends.
    async fn wait_for_next_poll(&self) {
        let unsettled = self.observations.values().filter(|observation| !observation.is_settled);
        let interval = self.schedule.get_poll_interval(unsettled.map(Observation::count_files).sum());
        let _ = timeout(interval, self.context.environment.replica.wait_until(|| self.find_outcome())).await;
    }

    /// A poll can wait for the sealing of its items, during which the volume can be replaced.
    async fn is_directory_unchanged(&self) -> bool {
        DirectoryIdentity::read(&self.rule.directory).await.is_ok_and(|actual| actual == self.state.directory)
            && self.outage_count == Some(self.context.get_outage_count())
    }

    fn record_absences(&mut self, paths: &BTreeSet<PathBuf>) {
        let keys = BTreeSet::from_iter(paths.iter().map(|path| self.rule.build_item_key(path)));
        self.state.items.update_values(|key, record| {
            let has_left = !keys.contains(key) && !std::mem::replace(&mut record.was_absent, true);
            self.is_dirty |= has_left;
            has_left
        });
        self.state.items.retain(|key, record| record.fingerprint.is_some() || keys.contains(key));
        let max_absent_count = if self.rule.recursive { MAX_ABSENT_TREE_ITEM_COUNT } else { MAX_ABSENT_ITEM_COUNT };
        if !keys.is_empty() && self.state.items.len() > keys.len() + max_absent_count {
            self.state.items.retain(|key, _| keys.contains(key));
            self.state.shares.retain_names(|name| paths.contains(&self.rule.directory.join(name)));
            self.state.stacks.0.retain(|key, _| keys.contains(key));
            self.state.earlier_versions.retain(|key, _| keys.contains(key));
            self.state.migrated_versions.clear();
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
            let reason = observation.hold_reason?.get_description();
            Some((observation.fingerprint.as_ref().ok()?.modified_at, path, reason))
        }));
        held_items.sort_by_key(|(modified_at, ..)| Reverse(*modified_at));
        join_descriptions(sequences.chain(held_items.into_iter().map(|(_, path, reason)| {
            format!("{path:?} is not shared, because {reason}; to share it, run `touch` on that file, or on any file in that directory")
        })))
    }

    fn get_record(&self, path: &Path) -> Option<&ItemRecord> {
        self.state.items.get(&self.rule.build_item_key(path))
    }

    fn set_record(&mut self, path: &Path, record: ItemRecord) {
        self.state.replace_record(self.rule.build_item_key(path), record);
        self.is_dirty = true;
    }

    fn is_handled(&self, path: &Path, fingerprint: &Result<Fingerprint, NodeError>) -> bool {
        let recorded = self.get_record(path).and_then(|record| record.fingerprint.as_ref());
        recorded.is_some() && recorded == fingerprint.as_ref().ok()
    }

    async fn poll_item(&mut self, path: PathBuf, fingerprint: Result<Fingerprint, NodeError>) -> Result<(), NodeError> {
        if self.is_sealing(&path) {
            return Ok(());
        }
        self.check_pending_share(&path);
        let mut observation = match self.observations.remove(&path) {
            Some(previous) if previous.fingerprint == fingerprint => previous,
            previous => Observation::new(fingerprint, previous.as_ref(), Instant::now()),
        };
        if !self.is_handled(&path, &observation.fingerprint)
            && observation.is_due(self.rule.quiet_period, Instant::now())
        {
            match self.start_share(&path, &mut observation).await {
                Ok(waiting_reason) => observation.record_attempt(waiting_reason, false),
                Err(error) => observation.record_attempt(Some(error), true),
            }
            self.record_start().await?;
        }
        (observation.is_settled, observation.hold_reason) = (false, None);
        if let Some(record) =
            self.get_record(&path).filter(|_| self.is_handled(&path, &observation.fingerprint)).cloned()
        {
            observation.is_settled = record.get_share().is_none_or(|share| !share.is_pending);
            observation.hold_reason = if let ItemStatus::Held(reason) = record.status { Some(reason) } else { None };
            if record.was_absent {
                self.set_record(&path, ItemRecord { was_absent: false, ..record });
            }
        }
        self.observations.insert(path, observation);
        Ok(())
    }

    fn select_replaced(&mut self, path: &Path) -> Option<FileId> {
        let WatchState { shares, stacks, .. } = &mut self.state;
        let name = self.rule.get_item_name(path);
        // A release without version links has recorded only the last share of the item.
        if !stacks.contains_item(name) {
            stacks.start_stack(name, shares.get_last_share(name.to_str()?)?);
        }
        self.context.environment.replica.read_replica(|replica| stacks.select_replaced(replica, name))
    }

    async fn save_state(&mut self) -> Result<(), NodeError> {
        self.writer.write_state(&mut self.state, self.context).await?;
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
