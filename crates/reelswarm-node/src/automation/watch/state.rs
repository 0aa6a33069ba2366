//! What a watch knows about the items of its directory. `docs/formats/data-directory.md` specifies the encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use reelswarm_crypto::{Digest, FileId, ShareKind};
use reelswarm_log::{FileState, ShareRanges};
use reelswarm_store::{FileIdentities, Fingerprint};
use serde::{Deserialize, Serialize};

use super::directory::DirectoryIdentity;
use super::migration::{read_earlier_stacks, read_handled_versions};
use super::observation::MAX_CLOCK_SKEW;
use super::pause::PauseReason;
use super::state_file::list_state_paths;
use crate::automation::Environment;
use crate::automation::table::{REMOVED_EXTENSION, RuleContext};
use crate::automation::tracked_map::TrackedMap;
use crate::automation::version_stacks::{VersionStacks, build_key};
use crate::automation::versions::ShareVersions;
use crate::blocking::run_blocking;
use crate::catalog::{Catalog, FileLookup, find_file};
use crate::config::{Label, Watch};
use crate::data_directory::{ChangeTime, list_record_paths};
use crate::error::NodeError;
use crate::jobs::get_expected_content;
use crate::local_path::LocalPath;
use crate::replica::ReplicaHandle;

/// A further version of an item replaces its oldest one in `earlier_versions`.
const MAX_EARLIER_VERSION_COUNT: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) struct WatchState {
    pub(super) directory: DirectoryIdentity,
    /// A time at which `directory` was listed.
    pub(super) listed_at: SystemTime,
    /// The latest handled state of each item, by its key. An item that differs from it may be a new export.
    pub(super) items: TrackedMap<ItemRecord>,
    /// The states that each item had before that of its record, oldest first.
    #[serde(default)]
    pub(super) earlier_versions: TrackedMap<Vec<EarlierVersion>>,
    /// Stored before the share starts. Only one starts at a time, so a share that the state lacks can be attributed.
    pub(super) intent: Option<ShareIntent>,
    /// The shares that have started, with their file IDs, until their sealing has ended.
    #[serde(default)]
    pub(super) sealing_intents: Vec<ShareIntent>,
    /// The share numbers of this device that `items` and `unknown_shares` account for.
    pub(super) known_numbers: ShareRanges,
    pub(super) marker_time: ChangeTime,
    /// The number of earlier removals of this rule. `None` while the group has no other device to store its removal.
    pub(super) generation: Option<u32>,
    /// The project of the rule during `generation`.
    #[serde(default)]
    pub(super) project: Option<Label>,
    pub(super) pause: Option<PauseReason>,
    /// The mtimes of the tombstones that the addition of this watch could not delete.
    #[serde(default)]
    pub(super) superseded_tombstones: Vec<SystemTime>,
    /// The time that a restore has removed from this state. An export with such an mtime may have been shared then.
    pub(super) unrecorded_period: Option<Range<SystemTime>>,
    pub(super) unknown_shares: UnknownShares,
    /// Each share that the watch has made since this state was written has a mark of its origin.
    #[serde(default)]
    pub(super) marks_shares: bool,
    pub(super) shares: ShareVersions,
    pub(super) stacks: VersionStacks,
    /// The content fingerprints that an earlier release had handled. They apply to items without a record.
    pub(super) migrated_versions: BTreeSet<Digest>,
    /// The volumes that were mounted inside the tree of a recursive watch at its latest listing, by their keys.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) inner_volumes: BTreeMap<String, DirectoryIdentity>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ItemRecord {
    /// `None` if the item could not be inspected.
    pub fingerprint: Option<Fingerprint>,
    pub status: ItemStatus,
    /// The item has left the directory since it last had `fingerprint`.
    pub was_absent: bool,
    /// Set from the time that the item is held as an output until it is shared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<Box<OutputEvidence>>,
}

/// What a watch has seen of a subscription's output.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct OutputEvidence {
    /// The latest time of the markers that apply to the item.
    pub delivered_at: Option<SystemTime>,
    /// Of some of its files. Each covers the last name, the size and the mtime, which a move or a copy keeps.
    pub file_hashes: Vec<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ItemStatus {
    Existing,
    Held(HoldReason),
    Shared(Box<ItemShare>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ItemShare {
    pub file_id: FileId,
    pub is_pending: bool,
    /// The result of `compute_content_digest`.
    pub digest: Option<Digest>,
    pub files: Option<FileIdentities>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct EarlierVersion {
    /// `None` if the item existed before the watch.
    pub file_id: Option<FileId>,
    pub layout: Digest,
    pub content: Digest,
    pub digest: Option<Digest>,
}

/// Why a watch cannot tell that an item is a new export.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum HoldReason {
    OtherVolume,
    StaleState,
    Unreadable,
    PossibleCopy,
    RepeatedContent,
    SubscriptionOutput,
    /// Only a recursive watch has this and the next one, so an earlier release never reads them.
    Moved,
    MovedPrivateFile,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ShareIntent {
    pub path: LocalPath,
    /// The key of the item. An earlier release omits it, and has only items directly in the directory.
    #[serde(default)]
    pub key: Option<String>,
    pub fingerprint: Fingerprint,
    pub files: FileIdentities,
    /// The item still has every file of its previous share.
    pub has_same_files: bool,
    pub is_first_version: bool,
    /// `None` until the share has started.
    pub file_id: Option<FileId>,
}

/// Shares of this device that the state lacked, as it does after a restore. Any unrecognized item may be their source.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct UnknownShares {
    /// The latest share of each name.
    pub file_ids: BTreeMap<String, FileId>,
    /// The other shares, with their names, oldest first.
    #[serde(default)]
    pub earlier_shares: Vec<(String, FileId)>,
    /// A retraction has erased the name of one, or the state is known to be restored.
    pub has_unnamed_share: bool,
}

impl ItemRecord {
    pub fn new(fingerprint: Option<Fingerprint>, status: ItemStatus) -> Self {
        Self { fingerprint, status, was_absent: false, output: None }
    }

    pub fn get_share(&self) -> Option<&ItemShare> {
        if let ItemStatus::Shared(share) = &self.status { Some(share) } else { None }
    }

    /// Whether the watch has not shared this state of the item, or the user has retracted it.
    pub fn is_private(&self, replica: &ReplicaHandle) -> bool {
        self.get_share().is_none_or(|share| replica.read_log(|log| log.get_file_state(share.file_id).is_retracted()))
    }

    fn get_version(&self) -> Option<EarlierVersion> {
        let Fingerprint { layout, content, .. } = *self.fingerprint.as_ref()?;
        let (file_id, digest) = self.get_share().map(|share| (share.file_id, share.digest)).unzip();
        let version = EarlierVersion { file_id, layout, content, digest: digest.flatten() };
        (!matches!(self.status, ItemStatus::Held(_))).then_some(version)
    }
}

impl ItemShare {
    /// The log has the digest of a single file. That of a directory also covers its metadata, so it is of no use here.
    pub fn from_log(catalog: &Catalog, file_id: FileId) -> Self {
        let is_file = matches!(catalog.get_file(file_id), FileLookup::Shared(info) if info.kind == ShareKind::File);
        let content = get_expected_content(catalog, file_id).ok().flatten().filter(|_| is_file);
        Self { file_id, is_pending: false, digest: content.map(|content| content.digest), files: None }
    }
}

impl UnknownShares {
    pub fn is_empty(&self) -> bool {
        self.file_ids.is_empty() && !self.has_unnamed_share
    }
}

impl HoldReason {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::OtherVolume => "it appeared with a change of the volume or the directory",
            Self::StaleState => "it predates a restore or an upgrade of this device",
            Self::Unreadable => "it was unreadable when the watch began",
            Self::PossibleCopy => "only its times are known to have changed",
            Self::RepeatedContent => "it equals an earlier state that was retracted, replaced or never shared",
            Self::SubscriptionOutput => "it is the output of a subscription",
            Self::Moved => "it has only moved within the tree",
            Self::MovedPrivateFile => "one of its files was private or retracted under another path",
        }
    }
}

pub(super) fn list_own_share_numbers(replica: &ReplicaHandle) -> ShareRanges {
    replica.read_log(|log| log.list_share_numbers(replica.device_id(), &ShareRanges::default()))
}

/// Whether a share of this device other than `file_ids` is retracted.
fn has_other_retraction(replica: &ReplicaHandle, file_ids: impl IntoIterator<Item = FileId>) -> bool {
    let device_id = replica.device_id();
    replica.read_log(|log| {
        let mut known_ids = log.list_device_files(device_id);
        known_ids.retain(|file_id| !log.get_file_state(*file_id).is_retracted());
        known_ids.extend(file_ids.into_iter().filter(|file_id| file_id.device() == device_id));
        let known_numbers = known_ids.into_iter().map(|file_id| file_id.share_number().into()).collect();
        !log.list_share_numbers(device_id, &known_numbers).as_slice().is_empty()
    })
}

impl WatchState {
    pub(super) fn new(directory: DirectoryIdentity, marker_time: ChangeTime, replica: &ReplicaHandle) -> Self {
        Self {
            directory,
            listed_at: SystemTime::now(),
            items: TrackedMap::default(),
            earlier_versions: TrackedMap::default(),
            intent: None,
            sealing_intents: Vec::new(),
            marker_time,
            generation: None,
            project: None,
            pause: None,
            superseded_tombstones: Vec::new(),
            unrecorded_period: None,
            known_numbers: list_own_share_numbers(replica),
            unknown_shares: UnknownShares::default(),
            marks_shares: false,
            shares: ShareVersions::default(),
            stacks: VersionStacks::default(),
            migrated_versions: BTreeSet::new(),
            inner_volumes: BTreeMap::new(),
        }
    }

    /// Call it while `listed_at` is still that of the backup.
    pub(super) fn record_restore(&mut self) {
        let start = self.unrecorded_period.take().map_or(self.listed_at - MAX_CLOCK_SKEW, |period| period.start);
        self.unrecorded_period = Some(start..SystemTime::now());
        self.unknown_shares.has_unnamed_share = true;
    }

    /// Takes over the stacks of the other watches, removed or not, on this directory. They belong to its items, so a
    /// change of a rule must not end them. The damaged state of another rule does not stop this one.
    pub(super) async fn inherit_stacks(&mut self, state_path: &Path) -> Result<(), NodeError> {
        let directory = state_path.with_file_name("");
        for path in run_blocking(move || list_state_paths(&directory)).await? {
            let is_same_rule = path.file_stem() == state_path.file_stem();
            let stacks = match Self::read_file(path.clone()).await {
                Some(other) => (is_same_rule || other.directory.path == self.directory.path).then_some(other.stacks),
                None => read_earlier_stacks(&path).await.filter(|_| is_same_rule),
            };
            self.stacks.0.apply_changes(stacks.unwrap_or_default().0);
        }
        Ok(())
    }

    /// Takes over the versions that the removed watches of this directory knew, so that a retracted one stays held.
    /// With `include_existing`, the user has asked for the items that those had left private.
    pub(super) async fn inherit_versions(
        &mut self,
        context: &RuleContext,
        include_existing: bool,
    ) -> Result<(), NodeError> {
        let (replica, state_path) = (&context.environment.replica, &context.state_path);
        let directory = state_path.with_file_name("");
        let mut paths = run_blocking(move || list_record_paths(&directory)).await?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == REMOVED_EXTENSION));
        for path in paths {
            let is_same_rule = path.file_stem() == state_path.file_stem();
            let removed = Self::read_file(path.clone()).await;
            if removed.is_none() && is_same_rule && has_other_retraction(replica, []) {
                // The watch was removed before its migration.
                self.migrated_versions.extend(read_handled_versions(&path).await.unwrap_or_default());
            }
            let Some(removed) = removed.filter(|other| is_same_rule || other.directory.path == self.directory.path)
            else {
                continue;
            };
            let earlier = removed
                .earlier_versions
                .iter()
                .flat_map(|(key, versions)| versions.iter().map(move |version| (key, version.clone())));
            let latest = removed.items.iter().filter_map(|(key, record)| {
                Some((key, record.get_version().filter(|version| version.file_id.is_some())?))
            });
            for (key, version) in earlier.chain(latest) {
                if version.file_id.is_some() || !include_existing {
                    self.add_earlier_version(key.clone(), version);
                }
            }
            let unshared_versions =
                if include_existing { removed.list_unshared_versions(replica) } else { BTreeSet::new() };
            self.migrated_versions.extend(removed.migrated_versions.difference(&unshared_versions));
        }
        Ok(())
    }

    /// Returns the content fingerprints of the items that are known never to have been shared. The migration records an
    /// item whose share was retracted as existing too, so each retracted share has to be that of another item.
    fn list_unshared_versions(&self, replica: &ReplicaHandle) -> BTreeSet<Digest> {
        let earlier_shares = self
            .earlier_versions
            .iter()
            .flat_map(|(key, versions)| versions.iter().filter_map(|version| Some((key.clone(), version.file_id?))));
        let latest_shares =
            self.items.iter().filter_map(|(key, record)| Some((key.clone(), record.get_share()?.file_id)));
        let shares = self.stacks.iter_first_versions().chain(self.shares.iter_shares());
        let (shared_keys, file_ids): (BTreeSet<_>, Vec<_>) = shares.chain(earlier_shares).chain(latest_shares).unzip();
        if has_other_retraction(replica, file_ids) {
            return BTreeSet::new();
        }
        let records = self.items.iter().filter(|(key, _)| !shared_keys.contains(*key));
        records.filter_map(|(_, record)| Some(record.get_version()?.content)).collect()
    }

    /// A rule that returns to `config.toml` must not share again what it has shared, or held, before it left.
    pub(super) async fn inherit_items(&mut self, state_path: &Path) {
        if let Some(removed) = Self::read_file(state_path.with_extension(REMOVED_EXTENSION)).await {
            (self.items, self.earlier_versions) = (removed.items, removed.earlier_versions);
            self.items.retain(|_, record| !matches!(record.status, ItemStatus::Existing));
            self.migrated_versions = removed.migrated_versions;
        }
    }

    /// No user has withdrawn such a version, so a rollback to it is shared. Returns whether `self` has changed.
    pub(super) async fn retract_premature_shares(&mut self, environment: &Environment) -> Result<bool, NodeError> {
        let forget_version = |file_id| {
            self.earlier_versions.update_values(|_, versions| {
                versions.extract_if(.., |version| version.file_id == Some(file_id)).count() > 0
            });
        };
        self.shares.retract_premature_shares(environment, forget_version).await
    }

    /// Records the outcome of `intent`. `share` is `None` if its sealing has failed.
    pub(super) fn record_share(&mut self, catalog: &Catalog, intent: ShareIntent, share: Option<ItemShare>) {
        let key = intent.key.unwrap_or_else(|| build_key(intent.path.file_name().unwrap_or_default().as_ref()));
        if intent.is_first_version {
            self.stacks.0.insert(key.clone(), intent.file_id.expect("a sealing share has a file ID"));
        }
        if let Some(share) = share {
            self.shares.add_share(catalog, share.file_id, intent.has_same_files);
            let share = Box::new(ItemShare { is_pending: true, files: Some(intent.files), ..share });
            self.replace_record(key, ItemRecord::new(Some(intent.fingerprint), ItemStatus::Shared(share)));
        }
    }

    /// Records the sealed shares of a stopped daemon. An earlier release ignores `sealing_intents`, and would repeat them.
    pub(super) fn settle_intents(&mut self, catalog: &Catalog) {
        for intent in std::mem::take(&mut self.sealing_intents) {
            match intent.file_id.filter(|file_id| matches!(catalog.get_file(*file_id), FileLookup::Shared(_))) {
                Some(file_id) => self.record_share(catalog, intent, Some(ItemShare::from_log(catalog, file_id))),
                // The last write of the daemon may have stored its entry. Every release follows `intent` to its end.
                None if self.intent.is_none() => self.intent = Some(intent),
                None => self.sealing_intents.push(intent),
            }
        }
    }

    pub(super) fn replace_record(&mut self, key: String, mut record: ItemRecord) {
        if record.output.is_none() && record.get_share().is_none() {
            record.output = self.items.get(&key).and_then(|earlier| earlier.output.clone());
        }
        if let Some(earlier) = self.items.get(&key).and_then(ItemRecord::get_version)
            && record.get_version().is_none_or(|later| later.file_id != earlier.file_id)
        {
            self.add_earlier_version(key.clone(), earlier);
        }
        self.items.insert(key, record);
    }

    fn add_earlier_version(&mut self, key: String, version: EarlierVersion) {
        let versions = self.earlier_versions.get_or_insert_default(key);
        versions.retain(|other| *other != version);
        versions.push(version);
        versions.drain(..versions.len().saturating_sub(MAX_EARLIER_VERSION_COUNT));
    }

    /// Accounts for this device's share numbers that are not in `known_numbers`. One of them may be that of an `intent`
    /// whose file ID was not stored. Returns whether `self` has changed.
    pub(super) fn reconcile_with_log(&mut self, rule: &Watch, replica: &ReplicaHandle) -> bool {
        let device_id = replica.device_id();
        replica.read_replica(|replica| {
            let (log, run_id) = (replica.log(), replica.get_run_id());
            let numbers = log.list_share_numbers(device_id, &self.known_numbers);
            let mut intent = self.intent.take_if(|intent| intent.file_id.is_none());
            if numbers.as_slice().is_empty() {
                return intent.is_some();
            }
            let (mut files, mut explained_numbers) = (Vec::new(), Vec::new());
            for file_id in log.list_device_files(device_id) {
                let range = file_id.share_number().into();
                if !numbers.contains_range(range) {
                    continue;
                }
                match (log.get_file_state(file_id), find_file(replica, file_id)) {
                    (FileState::Abandoned, _) => {}
                    (_, Some(file)) => files.push(file),
                    (_, None) => continue,
                }
                explained_numbers.push(range);
            }
            files.sort_by_key(|file| (file.shared_at_unix_seconds, file.file_id.share_number().counter));
            for file in files {
                let name = file.name;
                let is_source = |intent: &mut ShareIntent| rule.get_item_name(&intent.path).to_string_lossy() == name;
                if let Some(intent) = intent.take_if(is_source) {
                    self.intent = Some(ShareIntent { file_id: Some(file.file_id), ..intent });
                } else if file.file_id.share_number().run_id != run_id
                    && let Some(earlier_id) = self.unknown_shares.file_ids.insert(name.clone(), file.file_id)
                {
                    self.unknown_shares.earlier_shares.push((name, earlier_id));
                }
            }
            // In this run of the daemon, only `intent` can be a share of this watch that it has not recorded.
            let unnamed_numbers = numbers.subtract(&ShareRanges::from_iter(explained_numbers));
            self.unknown_shares.has_unnamed_share |= unnamed_numbers
                .as_slice()
                .iter()
                .any(|range| intent.is_some() || ![run_id, !run_id].contains(&range.run_id));
            self.known_numbers = self.known_numbers.union(&numbers);
            true
        })
    }
}
