//! Keeps a recursive watch from taking old files for new exports: after a directory is renamed, a volume is mounted, or
//! a directory starts or ceases to be one item.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use reelswarm_crypto::Digest;
use reelswarm_log::MAX_FILE_NAME_BYTES;
use reelswarm_media::HISTORY_DIRECTORY_NAME;
use reelswarm_store::Fingerprint;
use tokio::time::Instant;

use super::Watcher;
use super::directory::{DirectoryIdentity, DirectoryMatch};
use super::observation::Observation;
use super::state::{HoldReason, ItemRecord, ItemStatus, WatchState};
use super::tree::{DirectoryVersion, MAX_SEPARATE_FRAME_COUNT, Tree};
use crate::automation::version_stacks::decode_key;
use crate::blocking::run_blocking;
use crate::config::Watch;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;

/// An idle watch reads the times of at most 4,000 directories a second on average.
const REFRESH_DELAY_PER_DIRECTORY: Duration = Duration::from_micros(250);

impl Watch {
    /// Also records the volumes of the tree in `state`.
    pub(super) async fn list_initial_tree(
        &self,
        state: &mut WatchState,
        replica: &ReplicaHandle,
    ) -> Result<BTreeSet<PathBuf>, NodeError> {
        let (mut tree, _) = self.refresh_tree(Tree::default(), Duration::ZERO).await?;
        state.inner_volumes = self.list_inner_volumes(&tree);
        Ok(tree.list_items(self, state, replica))
    }

    async fn refresh_tree(&self, mut tree: Tree, listing_delay: Duration) -> Result<(Tree, bool), NodeError> {
        let (root, now) = (self.directory.clone(), Instant::now());
        run_blocking(move || tree.refresh(&root, listing_delay, now).map(|has_changed| (tree, has_changed))).await
    }

    fn list_inner_volumes(&self, tree: &Tree) -> BTreeMap<String, DirectoryIdentity> {
        let volumes = tree.listings.iter().filter_map(|(path, listing)| {
            let volume = listing.entries.as_ref().ok()?.volume.clone()?;
            Some((self.build_item_key(path), volume))
        });
        volumes.collect()
    }
}

impl Watcher<'_> {
    /// Returns the identity that the directory had before the refresh, or `None` if no refresh is due. A change of the
    /// tree requests a listing.
    pub(super) async fn refresh_tree(&mut self) -> Result<Option<DirectoryIdentity>, NodeError> {
        let delay = REFRESH_DELAY_PER_DIRECTORY.mul_f64(self.tree.listings.len() as f64);
        let is_recent = self.tree.refresh_time.is_some_and(|time| time.elapsed() < delay);
        if !self.rule.recursive || (is_recent && !self.schedule.is_listing_requested()) {
            return Ok(None);
        }
        let directory = DirectoryIdentity::read(&self.rule.directory).await?;
        let listing_delay = self.schedule.get_listing_delay(self.tree.entry_count);
        let has_changed;
        (self.tree, has_changed) = self.rule.refresh_tree(std::mem::take(&mut self.tree), listing_delay).await?;
        if has_changed {
            self.schedule.request_listing();
        }
        Ok(Some(directory))
    }

    /// Gives a record to each of `paths` that is an item only because the tree has changed around it. Call it before the
    /// absences are recorded.
    pub(super) async fn review_tree(&mut self, paths: &BTreeSet<PathBuf>) -> Result<(), NodeError> {
        self.review_volumes(paths).await?;
        let new_paths = paths.iter().filter(|path| !self.observations.contains_key(*path));
        let regrouped: BTreeMap<_, _> =
            new_paths.filter_map(|path| Some((path.clone(), self.find_covering_record(path)?.clone()))).collect();
        for (path, fingerprint) in self.rule.inspect_items(regrouped.keys().cloned().collect()).await? {
            let record = &regrouped[&path];
            let status = match (record.fingerprint.as_ref().zip(fingerprint.as_ref().ok()), &record.status) {
                (Some((recorded, actual)), status) if actual.changed_at > recorded.changed_at => {
                    if actual.modified_at > recorded.modified_at || matches!(status, ItemStatus::Shared(_)) {
                        continue;
                    }
                    ItemStatus::Held(HoldReason::PossibleCopy)
                }
                (_, ItemStatus::Held(reason)) => ItemStatus::Held(*reason),
                _ => ItemStatus::Existing,
            };
            self.set_record(&path, ItemRecord::new(fingerprint.ok(), status));
        }
        Ok(())
    }

    /// Returns the record that has covered the files of the new item `path` until now: that of a sequence or an unreadable
    /// directory above it, or that of its newest file if each of its files has one.
    fn find_covering_record(&self, path: &Path) -> Option<&ItemRecord> {
        let get_record = |path: &Path| self.get_record(path).filter(|record| !record.was_absent);
        if get_record(path).is_some() {
            return None;
        }
        let mut ancestors = path.ancestors().take(self.rule.get_item_name(path).iter().count()).skip(1);
        let outer_record = ancestors.find_map(|ancestor| {
            let was_in_sequence =
                path.parent() == Some(ancestor) || path.starts_with(ancestor.join(HISTORY_DIRECTORY_NAME));
            get_record(ancestor).filter(|record| was_in_sequence || record.fingerprint.is_none())
        });
        outer_record.or_else(|| {
            let files = self.tree.listings.get(path)?.entries.as_ref().ok()?.iter_files();
            let records = files.map(|file| get_record(file)).collect::<Option<Vec<_>>>()?;
            records.into_iter().max_by_key(|record| Some(record.fingerprint.as_ref()?.changed_at))
        })
    }

    /// Holds the unrecognized items where a volume has been mounted, replaced or unmounted.
    async fn review_volumes(&mut self, paths: &BTreeSet<PathBuf>) -> Result<(), NodeError> {
        let volumes = self.rule.list_inner_volumes(&self.tree);
        if volumes == self.state.inner_volumes {
            return Ok(());
        }
        // The record of an outcome must not replace one that the review has made.
        self.record_outcomes(0).await?;
        let is_changed = |key: &&String| {
            let identities = volumes.get(*key).zip(self.state.inner_volumes.get(*key));
            identities.is_none_or(|(actual, earlier)| {
                actual != earlier && actual.compare_with(earlier, self.state.listed_at) != DirectoryMatch::Same
            })
        };
        let keys = volumes.keys().chain(self.state.inner_volumes.keys()).filter(is_changed);
        let mount_points = Vec::from_iter(keys.map(|key| self.rule.directory.join(decode_key(key))));
        let paths = paths.iter().filter(|path| mount_points.iter().any(|mount_point| path.starts_with(mount_point)));
        for (path, fingerprint) in self.rule.inspect_items(paths.cloned().collect()).await? {
            self.review_item(&path, fingerprint.ok(), true).await;
        }
        (self.state.inner_volumes, self.is_dirty) = (volumes, true);
        Ok(())
    }

    /// Holds the item `path` if it has moved, or if it is a directory into which a private or retracted file has moved.
    /// Renaming a directory would otherwise share all that is below it.
    pub(super) async fn classify_move(
        &mut self,
        path: &Path,
        fingerprint: &Fingerprint,
    ) -> Result<Option<ItemStatus>, NodeError> {
        if !self.rule.recursive {
            return Ok(None);
        } else if !self.list_earlier_keys(path, fingerprint.content).await.is_empty() {
            return Ok(Some(ItemStatus::Held(HoldReason::Moved)));
        }
        let entries = self.tree.listings.get(path).and_then(|listing| listing.entries.as_ref().ok());
        let file_paths = Vec::from_iter(entries.iter().flat_map(|entries| entries.iter_files()).cloned());
        for (file_path, fingerprint) in self.rule.inspect_items(file_paths).await? {
            let content = fingerprint?.content;
            let keys = self.list_earlier_keys(&file_path, content).await;
            let is_public = |record: &ItemRecord| {
                record.fingerprint.as_ref().is_some_and(|recorded| recorded.content == content)
                    && !record.is_private(&self.context.environment.replica)
            };
            if !keys.iter().all(|key| self.state.items.get(key).is_some_and(is_public)) {
                return Ok(Some(ItemStatus::Held(HoldReason::MovedPrivateFile)));
            }
        }
        Ok(None)
    }

    /// Returns the keys of the other items that had the last name, sizes and mtimes of `path`, and no longer have.
    async fn list_earlier_keys(&mut self, path: &Path, content: Digest) -> Vec<String> {
        let WatchState { items, earlier_versions, .. } = &self.state;
        let content_keys = self.content_keys.get_or_insert_with(|| {
            let latest =
                items.iter().filter_map(|(key, record)| Some((record.fingerprint.as_ref()?.content, key.clone())));
            let earlier = earlier_versions
                .iter()
                .flat_map(|(key, versions)| versions.iter().map(|version| (version.content, key.clone())));
            latest.chain(earlier).collect()
        });
        let (own_key, mut keys) = (self.rule.build_item_key(path), Vec::new());
        let matches = content_keys.range((content, String::new())..).take_while(|(other, _)| *other == content);
        for key in matches.map(|(_, key)| key).filter(|key| **key != own_key) {
            let source = self.rule.inspect_item(&self.rule.directory.join(decode_key(key))).await;
            if !source.is_ok_and(|source| source.content == content) {
                keys.push(key.clone());
            }
        }
        keys
    }

    /// Whether `path` is still what the listing has shown. A link or a volume can have replaced a directory above it.
    pub(super) async fn is_listed_in_tree(&self, path: &Path) -> Result<bool, NodeError> {
        if !self.rule.recursive {
            return Ok(true);
        }
        let name_bytes = self.rule.get_item_name(path).to_string_lossy().len();
        if name_bytes > MAX_FILE_NAME_BYTES {
            let message = format!("its relative path has {name_bytes} bytes, and the limit is {MAX_FILE_NAME_BYTES}");
            return Err(NodeError::other(message));
        }
        let is_directory = tokio::fs::metadata(path).await.is_ok_and(|item| item.is_dir());
        let directory = path.parent().filter(|_| !is_directory).unwrap_or(path);
        let (Some(listing), Ok(metadata)) = (self.tree.listings.get(directory), tokio::fs::metadata(directory).await)
        else {
            return Ok(false);
        };
        listing.entries.as_ref().map_err(Clone::clone)?;
        let (actual, listed) = (DirectoryVersion::new(&metadata), listing.schedule.times);
        Ok(if is_directory || !self.get_sequence(path).is_empty() {
            actual == listed && listing.is_item == is_directory
        } else {
            (actual.device_number, actual.inode) == (listed.device_number, listed.inode)
        })
    }

    /// Returns no frames unless the item `path` is one.
    fn get_sequence(&self, path: &Path) -> &[PathBuf] {
        let entries = path.parent().and_then(|parent| self.tree.listings.get(parent)?.entries.as_ref().ok());
        let mut sequences = entries.into_iter().flat_map(|entries| &entries.sequences);
        sequences
            .find(|frames| frames.binary_search_by(|frame| frame.as_path().cmp(path)).is_ok())
            .map_or(&[], Vec::as_slice)
    }

    /// Returns the frames that must be finished together with the item `path`, and for how long it and they have been
    /// unchanged. `None` if one of them has changed within the quiet period, or has to be shared before `path`.
    pub(super) fn find_sibling_frames(
        &self,
        path: &Path,
        observation: &Observation,
    ) -> Result<Option<(Vec<PathBuf>, Duration)>, NodeError> {
        let frames = self.get_sequence(path);
        if frames.len() > MAX_SEPARATE_FRAME_COUNT {
            let count = frames.len();
            return Err(NodeError::other(format!(
                "it is one of {count} frames that have no directory of their own; move them into one"
            )));
        }
        let has_share = |frame: &Path| self.get_record(frame).and_then(ItemRecord::get_share).is_some();
        let (mut change_time, is_new_frame) = (observation.change_time, !has_share(path));
        for frame in frames.iter().filter(|frame| *frame != path) {
            match self.observations.get(frame) {
                // Only a replaced frame shows a subscriber that the new ones do not extend the earlier render.
                Some(other) if is_new_frame && has_share(frame) && !self.is_handled(frame, &other.fingerprint) => {
                    return Ok(None);
                }
                Some(other) if other.change_time.elapsed() >= self.rule.quiet_period => {
                    change_time = change_time.max(other.change_time);
                }
                None if !self.rule.is_name_match(self.rule.get_item_name(frame)) => {}
                _ => return Ok(None),
            }
        }
        Ok(Some((frames.to_vec(), change_time.elapsed())))
    }
}
