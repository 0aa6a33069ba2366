//! Relates the shares and retractions of single files to the entries that carry them.
//!
//! Admins decide by file, but one `Retract` can cover many.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::Validity;
use crate::payload::Payload;
use crate::ranges::get_guard_number;
use crate::retractions::unite_ranges;
use crate::{EntryId, EntryKind, FIRST_MACHINE_VERSION, Log, ShareRanges, VerifiedEntry};

/// A share or a retraction of one file by one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileChange {
    pub author: DeviceId,
    pub file_id: FileId,
    pub is_retraction: bool,
}

impl Log {
    /// Whether the entries of `change` are valid, so that a removal of its author keeps or has kept it.
    pub fn is_change_valid(&self, change: FileChange) -> bool {
        let (membership, number) = (&self.membership, change.file_id.share_number());
        let is_valid = |entry: &VerifiedEntry| membership.get_sharer_validity(entry, number.device) == Validity::Valid;
        (self.is_own_retraction(change) && membership.get_own_retraction_validity(number) == Validity::Valid)
            || (self.list_change_entries(change).into_iter().any(is_valid)
                && !self.is_retraction_revoked(change, Validity::Valid))
    }

    /// Whether a `RevokeRetractions` makes `change` count less than `validity`.
    fn is_retraction_revoked(&self, change: FileChange, validity: Validity) -> bool {
        let number = change.file_id.share_number();
        change.is_retraction
            && self.membership.list_revoked_ranges(change.author, number.device, validity).contains_range(number.into())
    }

    /// Whether a `RevokeRetractions` is in effect. Releases up to `62e5c46` ignore it.
    pub fn has_range_revocations(&self) -> bool {
        self.membership.decisions().has_range_revocations()
    }

    /// Whether `device_id` has run a release that applies a `RevokeRetractions`. A rollback does not show.
    pub fn supports_range_revocations(&self, device_id: DeviceId) -> bool {
        self.machine_ids.get(&device_id).is_some_and(|register| register.version >= FIRST_MACHINE_VERSION)
    }

    /// Whether `change` is the sharing device's automatic repetition of a sibling's retraction.
    pub fn is_reissued_retraction(&self, change: FileChange) -> bool {
        let guard_number = get_guard_number(change.file_id.share_number());
        self.is_own_retraction(change)
            && self.files.get_retractions(change.author).is_some_and(|retractions| retractions.has_own(guard_number))
    }

    /// Whether `change` is a retraction that the sharing device has signed.
    pub(crate) fn is_own_retraction(&self, change: FileChange) -> bool {
        let retractions = self.files.get_retractions(change.author);
        change.is_retraction
            && change.author == change.file_id.device()
            && retractions.is_some_and(|retractions| retractions.has_own(change.file_id.share_number()))
    }

    /// Returns the `Share`s or the sibling's retractions that make up `change`.
    pub(crate) fn list_change_entries(&self, change: FileChange) -> Vec<&VerifiedEntry> {
        let number = change.file_id.share_number();
        let mut entries: Vec<_> = if change.is_retraction {
            let retractions = self.files.get_retractions(number.device).into_iter().flat_map(|all| all.iter_voidable());
            let numbers = [number, get_guard_number(number)];
            retractions
                .filter(|retraction| numbers.iter().any(|&number| retraction.ranges.contains_range(number.into())))
                .map(|retraction| &retraction.entry)
                .collect()
        } else {
            self.files.get_entries(change.file_id).iter().filter(|entry| entry.kind() == EntryKind::Share).collect()
        };
        entries.retain(|entry| entry.author() == change.author);
        entries
    }

    /// Returns the entries of `changes` that carry no other change, so that voiding them affects no other file.
    pub(crate) fn list_exclusive_entries(&self, changes: &[FileChange]) -> BTreeSet<EntryId> {
        let entries = changes.iter().flat_map(|&change| self.list_change_entries(change));
        let mut entries = BTreeMap::from_iter(entries.map(|entry| (entry.id(), entry)));
        let changes = BTreeSet::from_iter(changes);
        entries.retain(|_, entry| self.list_other_files(entry, &changes).is_empty());
        entries.into_keys().collect()
    }

    /// Returns the other files whose retractions share an entry with `changes`. If there is one, undoing `changes` takes a
    /// `RevokeRetractions`.
    pub fn list_unselected_files(&self, changes: &[FileChange]) -> BTreeSet<FileId> {
        let entries = changes.iter().flat_map(|&change| self.list_change_entries(change));
        let (entries, changes) =
            (BTreeMap::from_iter(entries.map(|entry| (entry.id(), entry))), BTreeSet::from_iter(changes));
        entries.into_values().flat_map(|entry| self.list_other_files(entry, &changes)).collect()
    }

    /// Returns the files that `entry` still retracts besides those of `changes`.
    fn list_other_files(&self, entry: &VerifiedEntry, changes: &BTreeSet<&FileChange>) -> Vec<FileId> {
        let Some(Payload::Retract(retract) | Payload::PersistentRetract(retract)) = entry.decode_payload() else {
            return Vec::new();
        };
        let mut file_ids = self.files.list_files_in_ranges(retract.device_id, &retract.ranges);
        file_ids.retain(|&file_id| {
            let change = FileChange { author: entry.author(), file_id, is_retraction: true };
            !changes.contains(&change) && !self.is_retraction_revoked(change, Validity::Unconfirmed)
        });
        file_ids
    }

    /// Returns the valid retractions of the files of `device_ids` by their siblings, except compacted ones.
    pub fn list_sibling_retractions(&self, device_ids: impl IntoIterator<Item = DeviceId>) -> BTreeSet<FileChange> {
        let mut changes = BTreeSet::new();
        for device_id in device_ids {
            for retraction in self.files.get_retractions(device_id).into_iter().flat_map(|all| all.iter_voidable()) {
                let ranges = retraction.list_ranges(Validity::Valid, device_id, &self.membership);
                let (author, file_ids) =
                    (retraction.entry.author(), self.files.list_files_in_ranges(device_id, &ranges));
                changes.extend(file_ids.into_iter().map(|file_id| FileChange { author, file_id, is_retraction: true }));
            }
        }
        changes
    }

    /// Returns the numbers of the own files that `device_id` has retracted, that are not among `known_ids`, and whose IDs the
    /// log lacks. Repetitions of a sibling's retractions do not count.
    pub fn list_unidentified_retractions(
        &self,
        device_id: DeviceId,
        known_ids: impl Iterator<Item = FileId>,
    ) -> ShareRanges {
        let ranges = unite_ranges(self.files.get_retractions(device_id).into_iter().flat_map(|all| &all.own));
        let file_ids = known_ids.filter(|id| id.device() == device_id).chain(self.files.list_device_files(device_id));
        let known_ranges = ShareRanges::from_iter(file_ids.map(|file_id| file_id.share_number().into()));
        ranges.subtract(&known_ranges.union(&ranges.get_guard_ranges()))
    }

    /// Returns the retractions that a `Finalize` can make permanent.
    pub fn list_finalizable_retractions(&self) -> BTreeSet<FileChange> {
        self.list_sibling_retractions(self.list_removed_devices())
    }

    /// Returns the retractions that `entry`, which is about to be inserted, pairs with a file for the first time.
    pub(crate) fn list_arriving_retractions(&self, entry: &VerifiedEntry, payload: &Payload) -> BTreeSet<FileChange> {
        let (files, membership) = (&self.files, &self.membership);
        let is_sharer = |author, device_id| self.get_member_id(author) == self.get_member_id(device_id);
        let is_retracted = |file_id| files.get_retraction_validity(file_id, membership) != Validity::Void;
        match payload {
            Payload::Retract(retract) if is_sharer(entry.author(), retract.device_id) => {
                let is_repeated = |change: &FileChange| {
                    let has_guard =
                        retract.ranges.contains_range(get_guard_number(change.file_id.share_number()).into());
                    self.is_own_retraction(*change)
                        || (entry.is_own_retraction() && has_guard && is_retracted(change.file_id))
                };
                (files.list_files_in_ranges(retract.device_id, &retract.ranges).into_iter())
                    .map(|file_id| FileChange { author: entry.author(), file_id, is_retraction: true })
                    .filter(|change| !is_repeated(change))
                    .collect()
            }
            &Payload::Offer { file_id, .. } | &Payload::Share { file_id, .. }
                if is_retracted(file_id) && !files.is_compacted(file_id) && files.get_entries(file_id).is_empty() =>
            {
                (files.get_retractions(file_id.device()).into_iter().flat_map(|all| &all.voidable.retractions))
                    .filter(|retraction| retraction.ranges.contains_range(file_id.share_number().into()))
                    .map(|retraction| FileChange { author: retraction.entry.author(), file_id, is_retraction: true })
                    .filter(|change| is_sharer(change.author, file_id.device()))
                    .collect()
            }
            _ => BTreeSet::new(),
        }
    }
}
