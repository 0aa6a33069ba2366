//! Shares each item of a directory once it has stopped changing and is finished.
//!
//! It polls, because network volumes deliver no reliable change events. The interval grows with the number of files.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::FileState;
use reelswarm_media::{ExportState, FrameSequence, find_latest_sequence, has_temporary_name, inspect_export};
use reelswarm_store::{Fingerprint, LinkPolicy, compute_fingerprint, is_system_path};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::migration::FingerprintMigration;
use super::table::{Rule, RuleContext, write_record};
use super::version_stacks::VersionStacks;
use super::versions::ShareVersions;
use super::{Environment, Label, RuleDetails, Watch};
use crate::blocking::run_blocking;
use crate::control::{Control, ShareState};
use crate::data_directory::describe_io_error;
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::transfer::ShareOptions;
use crate::volume::check_volume;

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Spaces the scans of all items, so that an idle watch inspects at most 200 files a second on average.
const RESCAN_DELAY_PER_FILE: Duration = Duration::from_millis(5);
/// The same for listings of the watched directory, which cost less per name.
const LISTING_DELAY_PER_ITEM: Duration = Duration::from_millis(1);
/// A renderer has no file open between two frames, so a directory must also be unchanged for this multiple of the
/// longest interval at which it has gained files.
const FRAME_INTERVAL_FACTOR: u32 = 3;
/// A file that is added later than this is a separate change, and not the next frame.
const MAX_FRAME_INTERVAL: Duration = Duration::from_secs(600);
/// A longer interval than `MAX_FRAME_INTERVAL` counts if it is the median of its sequence, up to this limit.
const MAX_MEDIAN_FRAME_INTERVAL: Duration = Duration::from_hours(2);
/// The first frames of a render show no reliable interval. A sequence must be unchanged for this many quiet periods, or
/// `MAX_FRAME_INTERVAL` if that is shorter, divided by its frame count.
const FIRST_FRAME_QUIET_PERIODS: u32 = 20;
/// The mtimes on a file server may lag this much behind the local clock.
const MAX_CLOCK_SKEW: Duration = Duration::from_hours(1);
/// Each failed share doubles the wait before the next attempt, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 7;
/// Versions that have left the directory are remembered up to this count, so that a remounted volume is not shared again.
const MAX_ABSENT_VERSION_COUNT: usize = 10_000;
/// The error of a rule names at most this many of the items that it cannot share.
const MAX_REPORTED_ITEM_COUNT: usize = 5;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WatchState {
    /// The content fingerprints that must not be shared again.
    handled_versions: BTreeSet<Digest>,
    /// The share whose outcome is not recorded yet.
    sealing: Option<(Digest, FileId)>,
    #[serde(default)]
    shares: ShareVersions,
    #[serde(default)]
    stacks: VersionStacks,
    /// `None` in a state of release 0.1.0.
    migration: Option<FingerprintMigration>,
    /// The mount point of the directory when its existing items were listed.
    mount_point: Option<LocalPath>,
}

struct Observation {
    fingerprint: Result<Fingerprint, NodeError>,
    change_time: Instant,
    frame_interval: Duration,
    /// Set while the item is complete, but has to stay unchanged for this long because a frame may follow.
    sequence_delay: Option<Duration>,
    /// The time of the latest change or attempt.
    wait_start_time: Instant,
    failure_count: u32,
    error: Option<NodeError>,
}

impl Observation {
    fn new(fingerprint: Result<Fingerprint, NodeError>, previous: Option<&Self>, now: Instant) -> Self {
        let count_files = |result: &Result<Fingerprint, _>| result.as_ref().map_or(0, |value| value.file_count);
        let previous = previous.filter(|previous| now - previous.change_time <= MAX_FRAME_INTERVAL);
        let frame_interval = previous.map_or(Duration::ZERO, |previous| {
            let added_count = count_files(&fingerprint).saturating_sub(count_files(&previous.fingerprint));
            (now - previous.change_time)
                .checked_div(added_count as u32)
                .unwrap_or_default()
                .max(previous.frame_interval)
        });
        Self {
            fingerprint,
            change_time: now,
            frame_interval,
            sequence_delay: None,
            wait_start_time: now,
            failure_count: 0,
            error: None,
        }
    }

    fn is_due(&self, quiet_period: Duration, now: Instant) -> bool {
        now - self.change_time
            >= (self.frame_interval * FRAME_INTERVAL_FACTOR).max(self.sequence_delay.unwrap_or_default())
            && now - self.wait_start_time >= quiet_period * (1 << self.failure_count.min(MAX_BACKOFF_EXPONENT))
    }
}

/// Returns how long `sequence` must stay unchanged. It depends on mtimes, so a restart during a render does not shorten it.
fn compute_sequence_delay(sequence: &FrameSequence, quiet_period: Duration) -> Duration {
    let intervals = &sequence.frame_intervals;
    let longest = intervals.iter().rfind(|interval| **interval <= MAX_FRAME_INTERVAL);
    let median = intervals.get(intervals.len() / 2).filter(|interval| **interval <= MAX_MEDIAN_FRAME_INTERVAL);
    let min_delay = (quiet_period * FIRST_FRAME_QUIET_PERIODS).min(MAX_FRAME_INTERVAL) / (intervals.len() as u32 + 1);
    let delay = min_delay.max(longest.max(median).copied().unwrap_or_default() * FRAME_INTERVAL_FACTOR);
    if sequence.modified_at.elapsed().is_ok_and(|age| age > delay + MAX_CLOCK_SKEW) { Duration::ZERO } else { delay }
}

impl Rule for Watch {
    const PLURAL_NAME: &'static str = "watches";
    type State = WatchState;

    fn directory(&self) -> &Path {
        &self.directory
    }

    fn get_identity(&self) -> impl Serialize {
        &self.pattern
    }

    async fn build_initial_state(&self, _: &Environment) -> Result<WatchState, NodeError> {
        let mount_point = Some(check_volume(&self.directory, None).await?);
        let mut state =
            WatchState { migration: Some(FingerprintMigration::default()), mount_point, ..WatchState::default() };
        if !self.include_existing {
            for path in self.list_items().await? {
                match self.inspect_item(&path).await {
                    Ok(fingerprint) => drop(state.handled_versions.insert(fingerprint.content)),
                    Err(_) if matches!(tokio::fs::try_exists(&path).await, Ok(false)) => {}
                    // The item would count as new, and be shared as soon as it is readable.
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(state)
    }

    async fn run_until_failure(&self, context: &RuleContext) -> Result<Infallible, NodeError> {
        let state = context.read_state().await?.swap_remove(0);
        let mut watcher = Watcher { rule: self, context, state, observations: BTreeMap::new() };
        watcher.record_outcome().await?;
        let mut rescan_time = Instant::now();
        loop {
            watcher.update_mount_point(context.wait_for_volume().await).await?;
            let should_rescan = Instant::now() >= rescan_time;
            let file_count = watcher.poll_items(should_rescan).await?;
            if watcher.state.shares.retract_premature_shares(&context.environment.control).await? {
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
    async fn list_items(&self) -> Result<BTreeSet<PathBuf>, NodeError> {
        let rule = self.clone();
        run_blocking(move || {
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

    async fn inspect_item(&self, path: &Path) -> Result<Fingerprint, NodeError> {
        let (path, link_policy) = (path.to_owned(), LinkPolicy::new(self.follow_links));
        run_blocking(move || compute_fingerprint(&path, link_policy)).await
    }
}

struct Watcher<'a> {
    rule: &'a Watch,
    context: &'a RuleContext,
    state: WatchState,
    observations: BTreeMap<PathBuf, Observation>,
}

impl Watcher<'_> {
    /// A watch that began on a bare mount point has not seen the old items of the volume, which must not count as new.
    async fn update_mount_point(&mut self, mount_point: LocalPath) -> Result<(), NodeError> {
        match &self.state.mount_point {
            Some(previous) if *previous == mount_point => return Ok(()),
            Some(_) => {
                let initial_state = self.rule.build_initial_state(&self.context.environment).await?;
                self.state.handled_versions.extend(initial_state.handled_versions);
            }
            None => {}
        }
        self.state.mount_point = Some(mount_point);
        // `FingerprintMigration::new` needs the mtime of the file that release 0.1.0 wrote.
        if self.state.migration.is_some() { self.save_state().await } else { Ok(()) }
    }

    /// Inspects the handled items only if `should_rescan` is set. Returns the number of files in all items.
    async fn poll_items(&mut self, should_rescan: bool) -> Result<usize, NodeError> {
        let mut previous_observations = std::mem::take(&mut self.observations);
        let (paths, pending_count) = (self.rule.list_items().await?, self.count_unmigrated_items());
        // The mount point of a disconnected volume is an empty directory.
        if self.state.migration.is_none() && !paths.is_empty() {
            self.state.migration = Some(FingerprintMigration::new(&self.context.state_path, &paths).await?);
        }
        for path in paths {
            let observation = match previous_observations.remove(&path) {
                Some(observation) if !should_rescan && self.is_handled(&observation) => observation,
                previous => self.poll_item(&path, previous).await?,
            };
            self.observations.insert(path, observation);
        }
        if self.count_unmigrated_items() != pending_count {
            self.save_state().await?;
        }
        self.context.set_error(self.describe_errors());
        self.context.set_details(RuleDetails { waiting_reason: self.describe_delays(), ..RuleDetails::default() });
        let fingerprints = self.observations.values().flat_map(|observation| &observation.fingerprint);
        let (versions, file_counts): (BTreeSet<_>, Vec<_>) =
            fingerprints.map(|fingerprint| (fingerprint.content, fingerprint.file_count)).collect();
        // The mount point of a disconnected volume is an empty directory.
        if !versions.is_empty() && self.state.handled_versions.len() > versions.len() + MAX_ABSENT_VERSION_COUNT {
            self.state.handled_versions.retain(|version| versions.contains(version));
            self.state.shares.retain_names(|name| self.observations.contains_key(&self.rule.directory.join(name)));
            self.state.stacks.retain_items(self.observations.keys());
        }
        Ok(file_counts.iter().sum())
    }

    fn count_unmigrated_items(&self) -> Option<usize> {
        self.state.migration.as_ref().map(FingerprintMigration::count_pending_items)
    }

    fn describe_errors(&self) -> Option<String> {
        join_descriptions(self.observations.iter().filter_map(|(path, observation)| {
            observation.error.as_ref().map(|error| format!("cannot share {path:?}: {error}"))
        }))
    }

    fn describe_delays(&self) -> Option<String> {
        join_descriptions(self.observations.iter().filter_map(|(path, observation)| {
            let delay = humantime::format_duration(Duration::from_secs(observation.sequence_delay?.as_secs()));
            Some(format!("{path:?} is shared after {delay} without a new frame"))
        }))
    }

    fn is_handled(&self, observation: &Observation) -> bool {
        let versions = &self.state.handled_versions;
        observation.fingerprint.as_ref().is_ok_and(|fingerprint| versions.contains(&fingerprint.content))
    }

    async fn poll_item(&mut self, path: &Path, previous: Option<Observation>) -> Result<Observation, NodeError> {
        let fingerprint = self.rule.inspect_item(path).await;
        if let (Ok(fingerprint), Some(migration)) = (&fingerprint, &mut self.state.migration)
            && migration.migrate_item(path, fingerprint, &self.state.handled_versions).await
        {
            self.state.handled_versions.insert(fingerprint.content);
        }
        let mut observation = match previous {
            Some(previous) if previous.fingerprint == fingerprint => previous,
            previous => Observation::new(fingerprint, previous.as_ref(), Instant::now()),
        };
        if self.is_handled(&observation) || !observation.is_due(self.rule.quiet_period, Instant::now()) {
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

    /// Does nothing if the item is empty, may gain a frame or has a writer. A writer is returned as a reason to wait,
    /// which causes no backoff: closing a file does not change its fingerprint.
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
        let replaced_id = self.select_replaced(path);
        let options = ShareOptions { path: path.to_owned(), name: None, tags, copy_count, link_policy, replaced_id };
        let (file_id, _) = self.context.environment.transfers.start_share(options).await?;
        self.state.sealing = Some((fingerprint.content, file_id));
        if replaced_id.is_none() {
            self.state.stacks.start_stack(path, file_id);
        }
        Ok(None)
    }

    fn select_replaced(&mut self, path: &Path) -> Option<FileId> {
        let WatchState { shares, stacks, .. } = &mut self.state;
        // A release without version links has recorded only the last share of the item.
        if !stacks.contains_item(path) {
            stacks.start_stack(path, shares.get_last_share(path.file_name()?.to_str()?)?);
        }
        stacks.select_replaced(self.context.environment.control.lock_replica().log(), path)
    }

    /// Waits until the share in `state.sealing` is sealed or has failed, and returns the cause of a failure.
    async fn record_outcome(&mut self) -> Result<Option<NodeError>, NodeError> {
        let Some((version, file_id)) = self.state.sealing else { return Ok(None) };
        self.save_state().await?;
        let control = &self.context.environment.control;
        let error = control.wait_until(|| poll_sealing(control, file_id)).await.err();
        if error.is_none() {
            self.state.handled_versions.insert(version);
            self.state.shares.add_share(control, file_id);
        }
        self.state.sealing = None;
        self.save_state().await.map(|()| error)
    }

    async fn save_state(&self) -> Result<(), NodeError> {
        write_record(self.context.state_path.clone(), &self.state).await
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
fn poll_sealing(control: &Control, file_id: FileId) -> Option<Result<(), NodeError>> {
    let failure = control.get_share_status(file_id).ok().filter(|status| status.state == ShareState::Failed);
    match control.lock_replica().log().get_file_state(file_id) {
        FileState::Offered if failure.is_none() => None,
        FileState::Offered | FileState::Abandoned | FileState::Unknown => {
            let reason = failure.and_then(|status| status.reason);
            Some(Err(NodeError::other(reason.as_deref().unwrap_or("sealing was interrupted"))))
        }
        _ => Some(Ok(())),
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    /// `changes` are pairs of a time in seconds and a file count. Returns the seconds until the item is shared.
    fn compute_share_time(changes: &[(u64, usize)]) -> u64 {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let observation = changes.iter().fold(None, |previous, &(seconds, file_count)| {
            let digest = Digest::from_bytes([0; _]);
            let fingerprint = Fingerprint {
                content: digest,
                activity: digest,
                size_bytes: seconds,
                file_count,
                changed_at: SystemTime::UNIX_EPOCH,
            };
            Some(Observation::new(Ok(fingerprint), previous.as_ref(), get_time(seconds)))
        });
        let observation = observation.unwrap();
        (0..10_000).find(|&seconds| observation.is_due(Duration::from_secs(30), get_time(seconds))).unwrap()
    }

    #[test]
    fn sequence_delay_covers_first_frames_and_slow_renders() {
        let cases: [(&[u64], u64, u64); 6] = [
            (&[], 0, 600),
            (&[0, 0, 0], 0, 150),
            (&[42; 9], 0, 126),
            (&[900; 9], 0, 2700),
            (&[1, 1, 1, 3000], 0, 120),
            (&[], 86_400, 0),
        ];
        for (intervals, age_seconds, expected) in cases {
            let sequence = FrameSequence {
                modified_at: SystemTime::now() - Duration::from_secs(age_seconds),
                frame_intervals: intervals.iter().copied().map(Duration::from_secs).collect(),
            };
            assert_eq!(
                compute_sequence_delay(&sequence, Watch::get_default_quiet_period()).as_secs(),
                expected,
                "{intervals:?}"
            );
        }
    }

    #[test]
    fn wait_follows_the_longest_frame_interval() {
        assert_eq!(compute_share_time(&[(0, 1), (5, 100), (10, 200)]), 40);
        assert_eq!(compute_share_time(&[(0, 0), (100, 1), (120, 2)]), 420);
        assert_eq!(compute_share_time(&[(0, 0), (300, 100)]), 330);
        assert_eq!(compute_share_time(&[(0, 1), (100, 1)]), 130);
        assert_eq!(compute_share_time(&[(0, 1), (100, 2), (5000, 3)]), 5030);
    }
}
