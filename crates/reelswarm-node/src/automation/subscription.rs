//! Turns each matching offer or share into one job of the queue.
//!
//! Each record of the state file lists IDs of handled files. A handled file gets a second job only if
//! it was withdrawn before the first had delivered it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, ShareKind};
use reelswarm_log::{Audience, FileState, MemberId, ProjectId, ShareRange, ShareRanges};
use reelswarm_store::{LinkPolicy, compute_content_digest, scan_tree};
use serde::{Deserialize, Serialize};

use super::index_scan::scan_index;
use super::output_paths::OutputPaths;
use super::table::{Rule, RuleContext};
use super::{Environment, RuleDetails};
use crate::blocking::run_blocking;
use crate::catalog::{CatalogFile, SharerCount, count_by_sharer, find_file};
use crate::config::Subscription;
use crate::data_directory::encode_json_record;
use crate::error::{ErrorKind, NodeError};
use crate::jobs::{
    Job, JobAction, JobId, JobQueue, JobRequest, JobState, NameAllocator, decode_output_time, has_output_time,
};
use crate::local_path::LocalPath;
use crate::replica::{Freshness, IndexEvent};
use crate::text::TagFilter;

/// `waiting_reason` names at most this many sharers. `missing_keys` has all of them.
const MAX_REPORTED_SHARER_COUNT: usize = 5;
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SubscriptionState {
    /// `None` if the rule has no `sharer`, or until that denotes exactly one member.
    sharer_id: Option<MemberId>,
    /// Likewise for `project`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    project_id: Option<ProjectId>,
    handled_ids: BTreeSet<FileId>,
    /// The handled files that their sharers have retracted, in less space. An admin can still restore them.
    #[serde(default)]
    retracted_numbers: BTreeMap<DeviceId, ShareRanges>,
    /// With `include_existing`, the newest job when the rule was added. No cancellation up to it concerns this rule.
    last_earlier_job_id: Option<JobId>,
    /// With `addressed`, the Unix time of the oldest send that the rule receives.
    #[serde(default)]
    min_send_time: u64,
}

impl SubscriptionState {
    fn is_handled(&self, file_id: FileId) -> bool {
        let numbers = self.retracted_numbers.get(&file_id.device());
        self.handled_ids.contains(&file_id)
            || numbers.is_some_and(|numbers| numbers.contains_range(file_id.share_number().into()))
    }

    fn compact_ids(&mut self, is_retracted: impl FnMut(&FileId) -> bool) {
        let mut ranges = BTreeMap::<DeviceId, Vec<ShareRange>>::new();
        for file_id in self.handled_ids.extract_if(.., is_retracted) {
            ranges.entry(file_id.device()).or_default().push(file_id.share_number().into());
        }
        for (device_id, ranges) in ranges {
            let numbers = self.retracted_numbers.entry(device_id).or_default();
            *numbers = numbers.union(&ShareRanges::from_iter(ranges));
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StateRecord {
    HandledIds(Vec<FileId>),
    /// The first record, except in a file of release 0.1.0.
    Snapshot(SubscriptionState),
}

impl Rule for Subscription {
    const IS_BOUND_TO_VOLUME: bool = true;
    type State = SubscriptionState;

    async fn build_initial_state(&self, context: &RuleContext) -> Result<Self::State, NodeError> {
        self.check_root_directory().await?;
        let (catalog, mut state) = (&context.environment.catalog, SubscriptionState::default());
        if !self.include_existing {
            // Against the empty index of a new device, the whole library would count as new.
            catalog.replica().wait_until_ready().await;
        } else if self.sharer.is_some() || self.project.is_some() {
            catalog.replica().wait_until_synced().await;
        }
        // A configured rule may name a member who joins later. `load_state` reports that, and binds the rule then.
        state.sharer_id = self.sharer.as_ref().and_then(|sharer| catalog.resolve_member(sharer.as_str()).ok());
        state.project_id = self.project.as_ref().and_then(|project| catalog.resolve_project(project.as_str()).ok());
        state.min_send_time = self.compute_min_send_time();
        if self.include_existing {
            state.last_earlier_job_id = context.environment.jobs.list_jobs().await?.iter().map(|job| job.job_id).max();
        } else if !self.addressed {
            let filter = self.build_filter(state.sharer_id, state.project_id);
            state.handled_ids =
                scan_index(catalog.replica(), move |file| file.state.is_listed() && filter(file)).await?;
        }
        Ok(state)
    }

    async fn run_until_failure(&self, context: &RuleContext) -> Result<Infallible, NodeError> {
        self.check_root_directory().await?;
        let replica = &context.environment.replica;
        replica.wait_until_fresh(Freshness::Reconciled).await;
        // Subscribing before the scan leaves no gap between the two.
        let mut events = replica.subscribe_index_events();
        let state = self.load_state(context).await?;
        let mut subscriber = Subscriber {
            rule: self,
            context,
            state,
            keyless_files: BTreeMap::new(),
            unconfirmed_ids: BTreeSet::new(),
            outsider_ids: BTreeSet::new(),
            backlog: BTreeSet::new(),
        };
        subscriber.report_status();
        let mut next_event = Some(IndexEvent::Unspecified);
        loop {
            // A catch-up delivers shares in any order. As one batch, they get their names in the order of sharing.
            replica.wait_until_synced().await;
            let (mut file_ids, mut needs_scan, mut should_check_keyless) = (BTreeSet::new(), false, false);
            let mut has_retraction = false;
            while let Some(event) = next_event {
                match event {
                    IndexEvent::File(file_id) => drop(file_ids.insert(file_id)),
                    IndexEvent::Epoch => should_check_keyless = true,
                    IndexEvent::Retraction => has_retraction = true,
                    IndexEvent::Unspecified => needs_scan = true,
                }
                next_event = (!events.is_empty()).then(|| events.try_recv().unwrap_or(IndexEvent::Unspecified));
            }
            if has_retraction {
                subscriber.forget_retracted_files().await;
            }
            if has_retraction || needs_scan {
                forget_undelivered_files(self, context, &mut subscriber.state).await?;
            }
            if needs_scan {
                let filter = self.build_filter(subscriber.state.sharer_id, subscriber.state.project_id);
                file_ids = scan_index(replica, move |file| is_fetchable(file.state) && filter(file)).await?;
            }
            if needs_scan || should_check_keyless {
                file_ids.extend(subscriber.iter_waiting_files());
            }
            subscriber.extend_backlog(&file_ids).await;
            subscriber.deliver_backlog().await?;
            subscriber.resume_restored_jobs(&file_ids).await?;
            subscriber.report_status();
            next_event = tokio::select! {
                event = events.recv() => Some(event.unwrap_or(IndexEvent::Unspecified)),
                () = tokio::time::sleep(ROOM_POLL_INTERVAL), if !subscriber.backlog.is_empty() => None,
            };
        }
    }
}

/// A retraction fails an unfinished job, which may be pruned before an admin restores the file. It then needs a new one.
async fn forget_undelivered_files(
    rule: &Subscription,
    context: &RuleContext,
    state: &mut SubscriptionState,
) -> Result<(), NodeError> {
    let (replica, handled_count) = (&context.environment.replica, state.handled_ids.len());
    for job in rule.list_jobs(&context.environment.jobs).await? {
        if job.should_retry
            && job.digest.is_none()
            && job.state != JobState::Cancelled
            && !is_fetchable(replica.read_log(|log| log.get_file_state(job.file_id)))
        {
            state.handled_ids.remove(&job.file_id);
        }
    }
    if state.handled_ids.len() < handled_count { context.write_state(&*state).await } else { Ok(()) }
}

fn is_fetchable(state: FileState) -> bool {
    matches!(state, FileState::Offered | FileState::Live)
}

impl Subscription {
    async fn list_jobs(&self, queue: &JobQueue) -> Result<Vec<Job>, NodeError> {
        let mut jobs = queue.list_jobs().await?;
        jobs.retain(|job| job.get_root_directory() == &*self.directory);
        Ok(jobs)
    }

    /// A project file passes the tags and the pattern while they are unknown, so that its key is awaited.
    pub(super) fn build_filter(
        &self,
        sharer_id: Option<MemberId>,
        project_id: Option<ProjectId>,
    ) -> impl Fn(&CatalogFile) -> bool + Send + Sync + use<> {
        let (tags, pattern) = (self.tag.as_ref().map(|list| TagFilter::new(list.as_str())), self.pattern.clone());
        move |file: &CatalogFile| {
            let is_described = || {
                tags.as_ref().is_none_or(|tags| tags.is_match(&file.tags))
                    && pattern.as_ref().is_none_or(|pattern| pattern.is_match(&file.name))
            };
            sharer_id.is_none_or(|expected| file.sharer == expected)
                && (project_id.is_none() || project_id == file.project_id)
                && (file.is_unreadable() || is_described())
        }
    }

    /// Binds the sharer, migrates a state of release 0.1.0, and compacts permanently retracted files. Rewrites the state
    /// file after the first two, or once those files are the majority of it.
    async fn load_state(&self, context: &RuleContext) -> Result<SubscriptionState, NodeError> {
        let catalog = context.environment.catalog.clone();
        let (mut state, mut needs_migration) = (SubscriptionState::default(), true);
        for record in context.read_state::<StateRecord>().await? {
            match record {
                StateRecord::HandledIds(file_ids) => state.handled_ids.extend(file_ids),
                StateRecord::Snapshot(snapshot) => (state, needs_migration) = (snapshot, false),
            }
        }
        let mut needs_binding = self.sharer.is_some() && state.sharer_id.is_none();
        if let Some(name) = self.sharer.as_ref().filter(|_| needs_binding).map(|sharer| sharer.as_str()) {
            // Release 0.1.0 stored only the name, which may have belonged to a member who has been removed since.
            let result = if needs_migration { catalog.resolve_any_member(name) } else { catalog.resolve_member(name) };
            state.sharer_id = Some(result?);
        }
        if let Some(project) = self.project.as_ref().filter(|_| state.project_id.is_none()) {
            (state.project_id, needs_binding) = (Some(catalog.resolve_project(project.as_str())?), true);
        }
        if needs_migration
            && !self.include_existing
            && let Some(list) = self.tag.clone()
        {
            // Release 0.1.0 read a comma as part of a tag. The files that match only now exist already.
            let filter = self.build_filter(state.sharer_id, state.project_id);
            let is_added_match = move |file: &CatalogFile| {
                file.state.is_listed() && filter(file) && !file.tags.iter().any(|tag| list.is_match(tag))
            };
            state.handled_ids.extend(scan_index(catalog.replica(), is_added_match).await?);
        }
        forget_undelivered_files(self, context, &mut state).await?;
        let stored_count = state.handled_ids.len();
        let state = run_blocking(move || {
            state.compact_ids(|file_id| catalog.replica().read_log(|log| log.is_permanently_retracted(*file_id)));
            Ok::<_, NodeError>(state)
        })
        .await?;
        if needs_binding || needs_migration || stored_count > 2 * state.handled_ids.len() {
            context.write_state(&state).await?;
        }
        Ok(state)
    }
}

struct Subscriber<'a> {
    rule: &'a Subscription,
    context: &'a RuleContext,
    state: SubscriptionState,
    /// Matching files whose key this device cannot derive yet, with their sharers.
    keyless_files: BTreeMap<FileId, MemberId>,
    /// Matching files that only an unconfirmed entry would deliver (I13).
    unconfirmed_ids: BTreeSet<FileId>,
    /// Files in the rule's project whose sharers have left it. A former member could otherwise still deliver to it.
    outsider_ids: BTreeSet<FileId>,
    /// The files that get a job once the queue has room, by the time and the counter of their shares. Of several with one
    /// name, the oldest thus gets that name, as if each had arrived at once.
    backlog: BTreeSet<(u64, u32, FileId)>,
}

impl Subscriber<'_> {
    fn iter_waiting_files(&self) -> impl Iterator<Item = FileId> {
        self.keyless_files.keys().chain(&self.unconfirmed_ids).chain(&self.outsider_ids).copied()
    }

    fn forget_waiting_file(&mut self, file_id: FileId) {
        self.keyless_files.remove(&file_id);
        self.unconfirmed_ids.remove(&file_id);
        self.outsider_ids.remove(&file_id);
    }

    fn report_status(&self) {
        let sharer_id = self.state.sharer_id;
        let (error, missing_keys) = self.context.environment.replica.read_log(|log| {
            let get_name = |member_id| log.get_member_name(member_id).unwrap_or_default().to_owned();
            let is_current =
                |member_id| log.iter_current_device_ids().any(|id| log.get_member_id(id) == Some(member_id));
            let error = sharer_id.filter(|member_id| !is_current(*member_id)).map(|member_id| {
                format!("the sharer {:?} was removed from the group; remove this subscription", get_name(member_id))
            });
            (error, count_by_sharer(log, self.keyless_files.values().copied()))
        });
        let unconfirmed_file_count = self.unconfirmed_ids.len();
        let reasons = [
            describe_missing_keys(&missing_keys),
            describe_unconfirmed_files(unconfirmed_file_count),
            describe_outsider_files(self.outsider_ids.len()),
            describe_waiting_files(self.backlog.len()).map(|subject| format!("{subject} behind the queued jobs")),
        ];
        self.context.set_details(RuleDetails {
            is_paused: false,
            is_sharer_removed: error.is_some(),
            waiting_reason: reasons.into_iter().flatten().reduce(|first, second| format!("{first}; {second}")),
            unconfirmed_file_count,
            sharer_id,
            project_id: self.state.project_id,
            missing_keys,
            min_send_time: self.state.min_send_time,
        });
        self.context.set_error(error);
    }

    fn is_file_fetchable(&self, file_id: FileId) -> bool {
        is_fetchable(self.context.environment.replica.read_log(|log| log.get_file_state(file_id)))
    }

    async fn forget_retracted_files(&mut self) {
        for file_id in Vec::from_iter(self.iter_waiting_files()) {
            if !self.is_file_fetchable(file_id) {
                self.forget_waiting_file(file_id);
            }
            tokio::task::consume_budget().await;
        }
    }

    /// An admin can undo the withdrawal of a file and the removal of this device, either of which fails a job. A job
    /// whose share became unconfirmed stays queued, and this ends the delay of its retry.
    async fn resume_restored_jobs(&self, file_ids: &BTreeSet<FileId>) -> Result<(), NodeError> {
        if self.state.handled_ids.is_disjoint(file_ids) || self.context.environment.replica.is_removed() {
            return Ok(());
        }
        let queue = &self.context.environment.jobs;
        for job in self.rule.list_jobs(queue).await? {
            if job.should_retry
                && job.is_failing()
                && matches!(job.error_kind, Some(ErrorKind::UnknownFile | ErrorKind::NotPermitted))
                && file_ids.contains(&job.file_id)
                && self.is_file_fetchable(job.file_id)
                && self.context.environment.catalog.require_confirmation(job.file_id).is_ok()
                && let Err(error) = queue.update_job(job.job_id, JobAction::Resume).await
            {
                tracing::warn!(job_id = %job.job_id, %error, "cannot resume the job of a restored file");
            }
        }
        Ok(())
    }

    async fn extend_backlog(&mut self, file_ids: &BTreeSet<FileId>) {
        let filter = self.rule.build_filter(self.state.sharer_id, self.state.project_id);
        for &file_id in file_ids {
            if let Some(file) = self.select_file(file_id, &filter) {
                self.backlog.insert((file.shared_at_unix_seconds, file_id.share_number().counter, file_id));
            }
            tokio::task::consume_budget().await;
        }
    }

    async fn deliver_backlog(&mut self) -> Result<(), NodeError> {
        if self.backlog.is_empty() {
            return Ok(());
        }
        let room =
            self.context.environment.jobs.count_room(self.rule.directory.to_path_buf(), self.rule.priority).await?;
        let file_ids =
            Vec::from_iter(std::iter::from_fn(|| self.backlog.pop_first()).take(room).map(|(.., file_id)| file_id));
        // A file may have been retracted while it waited.
        let filter = self.rule.build_filter(self.state.sharer_id, self.state.project_id);
        let files = Vec::from_iter(file_ids.into_iter().filter_map(|file_id| self.select_file(file_id, &filter)));
        if files.is_empty() { Ok(()) } else { self.deliver_files(files).await }
    }

    async fn deliver_files(&mut self, files: Vec<CatalogFile>) -> Result<(), NodeError> {
        // Queueing the files can wait for a volume, or fail.
        self.report_status();
        let (mount_point, volume) = self.context.wait_for_volume().await;
        let _guard = self.context.environment.lock_directory(&self.rule.directory).await;
        let queue = &self.context.environment.jobs;
        let mut jobs = queue.list_jobs().await?;
        jobs.retain(|job| job.path.starts_with(&*self.rule.directory));
        jobs.retain(|job| job.state != JobState::Cancelled || Some(job.job_id) > self.state.last_earlier_job_id);
        let mut job_paths: HashSet<_> = jobs.iter().map(|job| job.path.to_path_buf()).collect();
        let pending_jobs =
            jobs.iter().filter(|job| matches!(job.state, JobState::Queued | JobState::Running | JobState::Paused));
        let mut paths = OutputPaths::new(self.rule, pending_jobs.map(|job| job.path.to_path_buf()));
        for file in files {
            // An offer and its share can have different times, and so two places in the backlog.
            if self.state.is_handled(file.file_id) {
                continue;
            }
            let (directory, name) = paths.select_directory(&file.name).await;
            // Another rule may have queued the file, or this one just before a crash.
            let mut delivery = jobs.iter().rfind(|job| {
                let is_in_tree = self.rule.preserve_paths && job.root_directory.as_ref() == Some(&self.rule.directory);
                job.file_id == file.file_id && is_delivery(job) && (is_in_tree || job.path.parent() == Some(&directory))
            });
            // That job can be one of a removed rule, and the user has asked for the file again.
            if let Some(job) = delivery.filter(|job| self.rule.include_existing && job.state == JobState::Completed)
                && !is_output_present(&self.context.environment, job, file.kind).await
            {
                delivery = None;
            }
            if let Some(job) = delivery {
                if job.should_retry && job.priority < self.rule.priority {
                    // The queue refuses this for a finished job.
                    let _ = queue.update_job(job.job_id, JobAction::SetPriority(self.rule.priority)).await;
                }
            } else {
                let request = self
                    .build_request(&file, &directory, &name, paths.load_names(&directory).await?, &job_paths)
                    .await?;
                // This fails if a file has taken the name since the listing. The rule's next run chooses another.
                let job = queue
                    .create_job(JobRequest { mount_point: Some(mount_point.clone()), volume: Some(volume), ..request })
                    .await?;
                paths.add_pending_path(job.path.to_path_buf());
                job_paths.insert(job.path.to_path_buf());
            }
            self.context.append_state(encode_json_record(&[file.file_id])).await?;
            self.state.handled_ids.insert(file.file_id);
        }
        Ok(())
    }

    fn select_file(&mut self, file_id: FileId, filter: &impl Fn(&CatalogFile) -> bool) -> Option<CatalogFile> {
        self.forget_waiting_file(file_id);
        let replica = &self.context.environment.replica;
        if self.state.is_handled(file_id) || file_id.device() == replica.device_id() {
            return None;
        }
        replica.read_replica(|replica| {
            let file = find_file(replica, file_id).filter(|file| is_fetchable(file.state) && filter(file))?;
            if !self.rule.has_required_send(replica, file_id, self.state.min_send_time) {
                return None;
            }
            let (log, audience) = (replica.log(), Audience::new(file.project_id));
            // An adoption has the content of an old share. It is delivered only if the rule misses that one.
            let is_covered = |original_id| {
                self.state.is_handled(original_id)
                    || (self.rule.sharer.is_some() && !self.rule.include_existing)
                    || (find_file(replica, original_id).is_some_and(|file| is_fetchable(file.state) && filter(&file))
                        && (self.state.project_id.is_none() || log.is_in_audience(audience, original_id.device()))
                        && replica.unwrap_file_key(original_id).is_ok())
            };
            if !self.rule.addressed && log.iter_originals(file_id).any(is_covered) {
                return None;
            }
            let is_forged = file.project_id.is_some_and(|project_id| !log.is_project_member_file(project_id, file_id));
            if is_forged || (file.is_unreadable() && !log.is_in_audience(audience, replica.device_id())) {
                return None;
            }
            if self.state.project_id.is_some() && !log.is_in_audience(audience, file_id.device()) {
                self.outsider_ids.insert(file_id);
                return None;
            }
            if replica.is_delivery_unconfirmed(file_id) {
                self.unconfirmed_ids.insert(file_id);
                return None;
            }
            if replica.unwrap_file_key(file_id).is_err() {
                self.keyless_files.insert(file_id, file.sharer);
                return None;
            }
            Some(file)
        })
    }

    /// After a restore of the data directory, the directory can have the output already. The job then verifies it.
    async fn build_request(
        &self,
        file: &CatalogFile,
        directory: &Path,
        name: &str,
        names: &mut NameAllocator,
        job_paths: &HashSet<PathBuf>,
    ) -> Result<JobRequest, NodeError> {
        let shared_at = file.shared_at_unix_seconds;
        let resolve_name = |name: &str| LocalPath::resolve(directory.join(name)).map_err(NodeError::other);
        let mut earlier_output = None;
        for output in names.list_taken_names(name, shared_at) {
            let path = resolve_name(&output.name)?;
            if !job_paths.contains(&*path)
                && let Ok(metadata) = tokio::fs::symlink_metadata(&*path).await
                && has_output_time(&metadata, output.modified_at_milliseconds)
                && (metadata.is_dir() || metadata.len() == file.size_bytes)
            {
                earlier_output = Some(output);
                break;
            }
        }
        let may_exist = earlier_output.is_some();
        let output = earlier_output.unwrap_or_else(|| names.allocate_name(name, shared_at));
        Ok(JobRequest {
            priority: self.rule.priority,
            should_retry: true,
            may_exist,
            root_directory: (directory != &*self.rule.directory).then(|| self.rule.directory.clone()),
            alternative_path: Some(resolve_name(&output.alternative_name)?),
            modified_at_milliseconds: Some(output.modified_at_milliseconds),
            ..JobRequest::new(file.file_id, resolve_name(&output.name)?)
        })
    }
}

/// A manual job stands for that of a subscription only if it writes or has written the whole file.
fn is_delivery(job: &Job) -> bool {
    job.should_retry || (job.include.is_empty() && !matches!(job.state, JobState::Failed | JobState::Cancelled))
}

/// Whether the path of the completed `job` still has its output, a share of that `kind`. Reads a file only if it has the
/// size of the output and another mtime.
async fn is_output_present(environment: &Environment, job: &Job, kind: ShareKind) -> bool {
    let metadata = match tokio::fs::metadata(&*job.path).await {
        Ok(metadata) => metadata,
        Err(error) => return error.kind() != io::ErrorKind::NotFound,
    };
    let expected_time = job.modified_at_milliseconds;
    if kind == ShareKind::Directory {
        // A `.DS_Store` changes the mtime of the root, but not the files that the record of the output lists.
        let (environment, file_id, path) = (environment.clone(), job.file_id, job.path.clone());
        let check_content = move || {
            if expected_time.is_none_or(|milliseconds| is_unmodified_tree(&path, milliseconds)) {
                return Ok(true);
            }
            let file_key = environment.catalog.unwrap_file_key(file_id)?;
            Ok::<_, NodeError>(
                file_key
                    .and_then(|key| environment.outputs.store().open_recorded_stream(file_id, &key, &path))
                    .is_some(),
            )
        };
        return metadata.is_dir() && run_blocking(check_content).await.unwrap_or(false);
    } else if !metadata.is_file() || job.size_bytes != Some(metadata.len()) {
        return false;
    }
    let path = job.path.clone();
    let compute_digest = move || compute_content_digest(&path, LinkPolicy::new(false));
    (expected_time.is_some() && metadata.modified().ok().and_then(decode_output_time) == expected_time)
        || run_blocking(compute_digest).await.is_ok_and(|digest| job.digest == Some(digest))
}

/// Blocks. Whether the directory `path` has the output time `milliseconds`, and nothing in it has a later mtime.
fn is_unmodified_tree(path: &Path, milliseconds: u64) -> bool {
    let is_old = |item: &Metadata| item.mtime() <= (milliseconds / 1000) as i64 || has_output_time(item, milliseconds);
    fs::metadata(path).is_ok_and(|root| has_output_time(&root, milliseconds))
        && scan_tree(path, is_old).is_ok_and(|entries| entries.iter().all(|(_, is_old)| *is_old))
}

fn describe_waiting_files(file_count: usize) -> Option<String> {
    match file_count {
        0 => None,
        1 => Some("1 file waits".to_owned()),
        _ => Some(format!("{file_count} files wait")),
    }
}

fn describe_unconfirmed_files(file_count: usize) -> Option<String> {
    let subject = describe_waiting_files(file_count)?;
    Some(format!("{subject} for an admin to decide about unconfirmed entries of a removed device"))
}

fn describe_outsider_files(file_count: usize) -> Option<String> {
    let subject = describe_waiting_files(file_count)?;
    Some(format!("{subject} for a manual fetch, because the sharer has left the project"))
}

fn describe_missing_keys(missing_keys: &[SharerCount]) -> Option<String> {
    let subject = describe_waiting_files(missing_keys.iter().map(|keys| keys.file_count).sum())?;
    let mut sharers = missing_keys.iter().map(|keys| format!("{} from {:?}", keys.file_count, keys.member));
    let mut descriptions = Vec::from_iter(sharers.by_ref().take(MAX_REPORTED_SHARER_COUNT));
    descriptions.extend(sharers.next().map(|_| "the rest from other members".to_owned()));
    Some(format!("{subject} for a key: {}; ask each sharer to run `reelswarm reshare`", descriptions.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::Admin;

    #[tokio::test]
    async fn compacted_ids_stay_handled() {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let file_ids = admin.deliver_offers(&node, 3);
        let mut state = SubscriptionState { handled_ids: [file_ids[0], file_ids[2]].into(), ..Default::default() };
        state.compact_ids(|_| true);
        let record = serde_json::from_slice(&serde_json::to_vec(&state).unwrap()).unwrap();
        let StateRecord::Snapshot(state) = record else { panic!("expected a snapshot") };
        assert!(state.handled_ids.is_empty());
        assert_eq!(Vec::from_iter(file_ids.into_iter().map(|file_id| state.is_handled(file_id))), [true, false, true]);
    }

    #[tokio::test]
    async fn scan_covers_every_batch_and_applies_the_filters() {
        let mut admin = Admin::new();
        let node = admin.admit_member().await;
        let expected = BTreeSet::from_iter(admin.deliver_offers(&node, crate::replica::ITEMS_PER_LOCK + 1));
        let build_rule = |pattern| -> Subscription {
            serde_json::from_value(serde_json::json!({ "directory": "/incoming", "pattern": pattern })).unwrap()
        };
        assert_eq!(scan_index(&node.replica, build_rule("*.mov").build_filter(None, None)).await, Ok(expected));
        assert_eq!(scan_index(&node.replica, build_rule("*.wav").build_filter(None, None)).await, Ok(BTreeSet::new()));
        let other_id = Some(MemberId::from_bytes([1; _]));
        assert_eq!(
            scan_index(&node.replica, build_rule("*.mov").build_filter(other_id, None)).await,
            Ok(BTreeSet::new())
        );
    }
}
