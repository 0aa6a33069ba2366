//! Decides whether an item that differs from its record is a new export.
//!
//! A share cannot be recalled, so an item about which the evidence is incomplete is held until the user changes it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use reelswarm_crypto::{Digest, FileId};
use reelswarm_proto::swarm::TrafficClass;
use reelswarm_store::{Fingerprint, compute_content_digest};
use tokio::time::timeout;

use super::Watcher;
use super::directory::{DirectoryIdentity, DirectoryMatch};
use super::state::{HoldReason, ItemRecord, ItemShare, ItemStatus, UnknownShares};
use crate::error::NodeError;

/// A watch waits this long for a holder of a share with which it compares a directory.
const LISTING_TIMEOUT: Duration = Duration::from_secs(20);
/// The watch shares nothing during that comparison, so it abandons a slower one.
const MIN_COMPARISON_BYTES_PER_SECOND: u64 = 10_000_000;

impl Watcher<'_> {
    /// Whether the directory, the volume or this device's shares have changed in a way that the state cannot account for.
    pub(super) fn needs_review(&self, directory: &DirectoryIdentity) -> bool {
        self.outage_count != Some(self.context.get_outage_count())
            || *directory != self.state.directory
            || !self.state.unknown_shares.is_empty()
    }

    /// After a change of the volume or a restore, holds each of `paths` that has no matching record.
    pub(super) async fn review_items(
        &mut self,
        directory: DirectoryIdentity,
        paths: &BTreeSet<PathBuf>,
    ) -> Result<(), NodeError> {
        let outage_count = self.context.get_outage_count();
        let is_continuous = self.outage_count == Some(outage_count) && directory == self.state.directory;
        let (mut directory_match, mut items) =
            (directory.compare_with(&self.state.directory, self.state.listed_at), Vec::new());
        // A delivered directory appears with all of its files, so only the later ones are exports.
        if directory_match != DirectoryMatch::Same && self.is_in_delivered_directory().await? {
            directory_match = DirectoryMatch::Different;
        }
        if !self.state.unknown_shares.is_empty()
            || matches!(directory_match, DirectoryMatch::Different | DirectoryMatch::Unknown)
        {
            for path in paths {
                items.push((path.as_path(), self.rule.inspect_item(path).await.ok()));
            }
        }
        self.observations.values_mut().for_each(|observation| observation.is_settled = false);
        let is_other_directory = match directory_match {
            DirectoryMatch::Same => false,
            DirectoryMatch::Recreated => {
                self.state.items.update_values(|_, record| !std::mem::replace(&mut record.was_absent, true));
                false
            }
            DirectoryMatch::Different => true,
            DirectoryMatch::Unknown => !is_continuous && !self.has_recorded_content(&items),
        };
        self.attribute_unknown_shares();
        for (path, fingerprint) in items {
            self.review_item(path, fingerprint, is_other_directory).await;
        }
        (self.state.directory, self.state.unknown_shares) = (directory, UnknownShares::default());
        self.state.marks_shares = true;
        self.outage_count = Some(outage_count);
        self.save_state().await
    }

    /// Takes over the stacks of the unknown shares that this watch has made, also if their items are absent. Forgets the
    /// shares that it has not made: an equal name does not relate them to an item.
    fn attribute_unknown_shares(&mut self) {
        let UnknownShares { file_ids, earlier_shares, .. } = &mut self.state.unknown_shares;
        for (name, file_id) in std::mem::take(earlier_shares).into_iter().chain(std::mem::take(file_ids)) {
            let has_origin = self.context.environment.transfers.has_origin(file_id, &self.rule.build_origin(&name));
            let replica = &self.context.environment.replica;
            let has_live_stack =
                replica.read_replica(|replica| self.state.stacks.select_replaced(replica, name.as_ref())).is_some();
            if has_origin == Some(true) && !has_live_stack {
                self.state.stacks.start_stack(name.as_ref(), self.find_first_version(file_id));
            }
            if has_origin != Some(false) || !self.state.marks_shares {
                self.state.unknown_shares.file_ids.insert(name, file_id);
            }
        }
    }

    /// Returns `file_id` if the first version of its stack is not listed.
    fn find_first_version(&self, file_id: FileId) -> FileId {
        let stack = self.context.environment.replica.read_log(|log| log.get_version_stack(file_id).ok());
        let mut versions = stack.iter().flat_map(|stack| stack.iter_versions());
        versions.find(|version| version.number() == 1).map_or(file_id, |version| version.file_id)
    }

    /// Whether `items` show that a directory without an identifier is the recorded one.
    fn has_recorded_content(&self, items: &[(&Path, Option<Fingerprint>)]) -> bool {
        items.iter().any(|(path, fingerprint)| {
            self.get_record(path)
                .is_some_and(|record| !record.was_absent && fingerprint.is_some() && record.fingerprint == *fingerprint)
        })
    }

    pub(super) async fn review_item(
        &mut self,
        path: &Path,
        fingerprint: Option<Fingerprint>,
        is_other_directory: bool,
    ) {
        let name = self.rule.get_item_name(path);
        let unknown_id = self.state.unknown_shares.file_ids.get(&*name.to_string_lossy()).copied();
        let recorded = self.get_record(path).and_then(|record| record.fingerprint.as_ref());
        let has_digest = self.get_record(path).and_then(|record| record.get_share()?.digest).is_some();
        let reason = match recorded.zip(fingerprint.as_ref()) {
            Some((recorded, actual)) if actual == recorded || (!has_digest && actual.may_be_copy_of(recorded)) => {
                return;
            }
            _ if is_other_directory => HoldReason::OtherVolume,
            _ if unknown_id.is_some() || self.state.unknown_shares.has_unnamed_share => HoldReason::StaleState,
            _ => return,
        };
        let share = match unknown_id {
            Some(file_id) => Some(ItemShare::from_log(&self.context.environment.catalog, file_id)),
            None => self.get_record(path).and_then(ItemRecord::get_share).cloned(),
        };
        let status = match share {
            Some(share) if share.digest.is_some() && self.hash_item(path).await.ok() == share.digest => {
                ItemStatus::Shared(Box::new(share))
            }
            _ => ItemStatus::Held(reason),
        };
        // A share without a mark of its origin belongs to the item only if it has the item's bytes.
        let is_own_share = matches!(status, ItemStatus::Shared(_));
        if let Some(file_id) = unknown_id.filter(|_| is_own_share && !self.state.stacks.contains_item(name)) {
            self.state.stacks.start_stack(name, self.find_first_version(file_id));
        }
        self.set_record(path, ItemRecord::new(fingerprint, status));
    }

    /// Returns `None` if the item at `path` is a new export, and otherwise its status.
    pub(super) async fn classify_change(
        &mut self,
        path: &Path,
        fingerprint: &Fingerprint,
    ) -> Result<Option<ItemStatus>, NodeError> {
        let is_released = self.get_record(path).is_some_and(|record| {
            matches!(record.status, ItemStatus::Held(_))
                && record.fingerprint.as_ref().is_some_and(|recorded| {
                    recorded.layout == fingerprint.layout && recorded.modified_at < fingerprint.modified_at
                })
        });
        if let Some(status) = self.compare_with_record(path, fingerprint).await? {
            return Ok(Some(status));
        }
        if self.is_held_as_output(path, is_released.then_some(fingerprint.modified_at)).await? {
            return Ok(Some(ItemStatus::Held(HoldReason::SubscriptionOutput)));
        } else if is_released {
            return Ok(None);
        }
        match self.check_rollback(path, fingerprint).await? {
            Some(reason) => Ok(Some(ItemStatus::Held(reason))),
            None => self.classify_move(path, fingerprint).await,
        }
    }

    /// A rollback is shared, unless it returns to a state that was retracted or never shared, or may have been.
    async fn check_rollback(&self, path: &Path, fingerprint: &Fingerprint) -> Result<Option<HoldReason>, NodeError> {
        if self.state.migrated_versions.contains(&fingerprint.content)
            || self.state.unrecorded_period.as_ref().is_some_and(|period| period.contains(&fingerprint.modified_at))
        {
            return Ok(Some(HoldReason::StaleState));
        }
        let (replica, mut digest) = (&self.context.environment.replica, None);
        for earlier in self.state.earlier_versions.get(&self.rule.build_item_key(path)).map_or(&[][..], Vec::as_slice) {
            if earlier.layout != fingerprint.layout
                || earlier
                    .file_id
                    .is_some_and(|file_id| !replica.read_log(|log| log.get_file_state(file_id).is_retracted()))
            {
                continue;
            }
            if earlier.digest.is_some() && digest.is_none() {
                digest = Some(self.hash_item(path).await?);
            }
            if earlier.digest.map_or(earlier.content == fingerprint.content, |expected| digest == Some(expected)) {
                return Ok(Some(HoldReason::RepeatedContent));
            }
        }
        Ok(None)
    }

    async fn compare_with_record(
        &mut self,
        path: &Path,
        fingerprint: &Fingerprint,
    ) -> Result<Option<ItemStatus>, NodeError> {
        let hold = |reason| Ok(Some(ItemStatus::Held(reason)));
        match self.get_record(path).cloned() {
            None if self.state.migrated_versions.contains(&fingerprint.content) => {
                if self.rule.include_existing {
                    hold(HoldReason::StaleState)
                } else {
                    Ok(Some(ItemStatus::Existing))
                }
            }
            Some(ItemRecord { fingerprint: None, status, .. }) => Ok(Some(status)),
            Some(ItemRecord { fingerprint: Some(recorded), status, was_absent, .. })
                if recorded.layout == fingerprint.layout =>
            {
                let has_same_time = fingerprint.may_be_copy_of(&recorded);
                match &status {
                    ItemStatus::Shared(share) if share.digest.is_some() => {
                        if Some(self.hash_item(path).await?) != share.digest {
                            Ok(None)
                        } else if has_same_time || self.select_replaced(path) == Some(share.file_id) {
                            Ok(Some(status))
                        } else {
                            hold(HoldReason::RepeatedContent)
                        }
                    }
                    ItemStatus::Shared(share)
                        if has_same_time && self.has_shared_content(path, share, fingerprint).await =>
                    {
                        let digest = Some(self.hash_item(path).await?);
                        Ok(Some(ItemStatus::Shared(Box::new(ItemShare { digest, ..(**share).clone() }))))
                    }
                    // A file other than the latest one has another mtime.
                    ItemStatus::Existing if has_same_time && fingerprint.coarse_times != recorded.coarse_times => {
                        hold(HoldReason::PossibleCopy)
                    }
                    ItemStatus::Existing | ItemStatus::Held(_) if has_same_time => Ok(Some(status)),
                    // At worst, this repeats the latest version.
                    ItemStatus::Shared(share)
                        if !has_same_time && self.select_replaced(path) == Some(share.file_id) =>
                    {
                        Ok(None)
                    }
                    ItemStatus::Held(HoldReason::PossibleCopy) => Ok(None),
                    _ if has_same_time || was_absent => hold(HoldReason::PossibleCopy),
                    _ => Ok(None),
                }
            }
            Some(ItemRecord {
                fingerprint: Some(recorded),
                status: ItemStatus::Existing | ItemStatus::Held(_),
                ..
            }) if fingerprint.has_new_volume(&recorded) => hold(HoldReason::OtherVolume),
            Some(ItemRecord { fingerprint: Some(recorded), .. }) if fingerprint.has_replaced_volume(&recorded) => {
                hold(HoldReason::OtherVolume)
            }
            _ => Ok(None),
        }
    }

    /// Compares a directory whose record has no digest, as after an upgrade, with its share. That can be on other devices,
    /// so the result is also false if they do not deliver it in time.
    async fn has_shared_content(&self, path: &Path, share: &ItemShare, fingerprint: &Fingerprint) -> bool {
        let transfers = &self.context.environment.transfers;
        let Ok(Ok(_listing)) =
            timeout(LISTING_TIMEOUT, transfers.read_listing(share.file_id, TrafficClass::default())).await
        else {
            return false;
        };
        let patterns = ["*".to_owned().try_into().expect("it is a valid pattern")];
        let comparison = Box::pin(transfers.compare_selection(share.file_id, path, &patterns, false));
        let max_duration =
            LISTING_TIMEOUT + Duration::from_secs(fingerprint.size_bytes / MIN_COMPARISON_BYTES_PER_SECOND);
        matches!(timeout(max_duration, comparison).await, Ok(Ok(_)))
    }

    pub(super) async fn hash_item(&self, path: &Path) -> Result<Digest, NodeError> {
        self.rule.read_item(path, compute_content_digest).await
    }
}
