//! Stores and compacts the entries that concern files, and derives the state of a file from them.
//!
//! Invariant: compaction never reads membership. One entry supersedes another only by their contents, and that
//! relation is transitive, so the retained entries are the maximal ones in every arrival order.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::ops::{Range, RangeBounds};

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};
use serde::{Deserialize, Serialize};

use crate::decisions::Validity;
use crate::membership::Membership;
use crate::payload::Retract;
use crate::retractions::{DeviceRetractions, Retraction};
use crate::{EntryId, EntryKind, FileRef, LogChange, ShareRanges, VerifiedEntry};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileState {
    Unknown,
    /// The sharer is still sealing the file.
    Offered,
    /// The sharer withdrew its offer. A `Share` that arrives later still makes the file live.
    Abandoned,
    Live,
    /// The sharer signed different contents under this ID. The file is listed but cannot be fetched.
    Conflicted,
    /// By its sharer, or by an admin's discard after the sharer has left.
    Retracted,
    /// Every `Share` of the file is void.
    Voided,
    /// An unconfirmed retraction hides the file. Users see it as retracted.
    Withdrawn,
}

impl FileState {
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Live | Self::Conflicted)
    }

    /// Whether the file is hidden, but an admin can make it live again. It keeps its copies meanwhile.
    pub fn is_restorable(self) -> bool {
        matches!(self, Self::Voided | Self::Withdrawn)
    }

    /// Whether users see the file as retracted.
    pub fn is_retracted(self) -> bool {
        matches!(self, Self::Retracted | Self::Withdrawn)
    }
}

impl fmt::Display for FileState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "unknown",
            Self::Offered => "offered",
            Self::Abandoned => "abandoned",
            Self::Live => "live",
            Self::Conflicted => "conflicted",
            Self::Retracted | Self::Withdrawn => "retracted",
            Self::Voided => "voided",
        })
    }
}

#[derive(Clone, Default)]
struct DeviceFiles {
    /// The run ID and counter of each file that has entries.
    numbers: BTreeSet<(u64, u32, FileRef)>,
    retractions: DeviceRetractions,
    /// The entries inside `Preserve`s, by run ID and counter.
    preserved: BTreeMap<(u64, u32), Preserved>,
}

#[derive(Clone)]
enum Preserved {
    /// The entries have no effect until the sharing device retracts their file.
    Inactive(Vec<VerifiedEntry>),
    /// They are in the file's bucket, in place of the compacted entries.
    Active,
}

impl DeviceFiles {
    fn has_preserved_entries(&self, number: ShareNumber) -> bool {
        matches!(self.preserved.get(&(number.run_id, number.counter)), Some(Preserved::Active))
    }
}

#[derive(Clone, Default)]
pub(crate) struct FileTable {
    /// Each bucket is sorted by file ID, kind and entry ID. It has several files only if their references collide.
    buckets: BTreeMap<FileRef, Vec<VerifiedEntry>>,
    devices: HashMap<DeviceId, DeviceFiles>,
    /// The authors of the `Preserve`s of each preserved entry.
    preservers: HashMap<EntryId, Vec<DeviceId>>,
}

impl FileTable {
    /// Adds an `Offer`, `Abandon`, `Share` or `Grant`. Returns `false` if it is obsolete.
    pub fn add_entry(&mut self, file_id: FileId, entry: &VerifiedEntry, change: &mut LogChange) -> bool {
        if self.is_compacted(file_id) {
            return false;
        }
        let (bucket, kind) = (self.open_bucket(file_id), entry.kind());
        // Each of these kinds supersedes those before it.
        let stages = [EntryKind::Offer, EntryKind::Abandon, EntryKind::Share];
        for stage in stages.into_iter().filter(|_| kind != EntryKind::Grant) {
            let range = find_range(bucket, (file_id, stage), |other| (get_file_id(other), other.kind()));
            if stage < kind {
                change.dropped.extend(bucket.drain(range));
            } else if stage > kind && !range.is_empty() {
                return false;
            }
        }
        self.insert_into_bucket(entry.clone(), change);
        true
    }

    fn open_bucket(&mut self, file_id: FileId) -> &mut Vec<VerifiedEntry> {
        self.buckets.entry(FileRef::new(file_id)).or_insert_with(|| Vec::with_capacity(1))
    }

    fn insert_into_bucket(&mut self, entry: VerifiedEntry, change: &mut LogChange) {
        let file_id = get_file_id(&entry);
        let get_key = |entry: &VerifiedEntry| (get_file_id(entry), entry.kind(), entry.id());
        let bucket = self.open_bucket(file_id);
        // Each holder of a file preserves the same entries.
        let Err(index) = bucket.binary_search_by_key(&get_key(&entry), get_key) else { return };
        bucket.insert(index, entry);
        let ShareNumber { device, run_id, counter } = file_id.share_number();
        self.devices.entry(device).or_default().numbers.insert((run_id, counter, FileRef::new(file_id)));
        change.changed_files.push(file_id);
    }

    /// Adds the `Share` or `Grant` from inside a `Preserve` that `author` has signed.
    pub fn preserve_entry(&mut self, entry: VerifiedEntry, author: DeviceId, change: &mut LogChange) {
        self.preservers.entry(entry.id()).or_default().push(author);
        let number = get_file_id(&entry).share_number();
        let device = self.devices.entry(number.device).or_default();
        let initial =
            if device.retractions.has_own(number) { Preserved::Active } else { Preserved::Inactive(Vec::new()) };
        match device.preserved.entry((number.run_id, number.counter)).or_insert(initial) {
            Preserved::Inactive(entries) => entries.push(entry),
            Preserved::Active => self.insert_into_bucket(entry, change),
        }
    }

    /// Returns `false` if the retraction is obsolete.
    pub fn add_retraction(
        &mut self,
        entry: &VerifiedEntry,
        retract: Retract,
        membership: &Membership,
        change: &mut LogChange,
    ) -> bool {
        let Retract { device_id, ranges } = retract;
        let retraction = Retraction { entry: entry.clone(), ranges: ranges.clone() };
        let retractions = &mut self.devices.entry(device_id).or_default().retractions;
        if entry.is_own_retraction() {
            if !retractions.add_own(retraction, &mut change.dropped) {
                return false;
            }
            self.compact_files(device_id, &ranges, change);
            self.activate_preserved_entries(device_id, &ranges, change);
        } else {
            if retractions.is_superseded(&ranges) {
                return false;
            }
            retractions.voidable.add_retraction(retraction, device_id, membership);
            change.changed_files.extend(self.list_files_in_ranges(device_id, &ranges));
        }
        change.changed_files.extend(self.list_files_in_ranges(device_id, &ranges.get_guard_ranges()));
        true
    }

    pub fn add_persistent_retraction(
        &mut self,
        entry: &VerifiedEntry,
        retract: Retract,
        membership: &Membership,
        change: &mut LogChange,
    ) {
        let Retract { device_id, ranges } = retract;
        change.changed_files.extend(self.list_files_in_ranges(device_id, &ranges));
        let retractions = &mut self.devices.entry(device_id).or_default().retractions;
        retractions.persistent.add_retraction(Retraction { entry: entry.clone(), ranges }, device_id, membership);
    }

    /// Makes the sibling's retraction in `entry` permanent, unless compaction has dropped it.
    pub fn finalize_retraction(&mut self, entry: &VerifiedEntry, retract: &Retract, change: &mut LogChange) {
        if self.devices.entry(retract.device_id).or_default().retractions.finalize_entry(entry, &mut change.dropped) {
            self.compact_files(retract.device_id, &retract.ranges, change);
            change
                .changed_files
                .extend(self.list_files_in_ranges(retract.device_id, &retract.ranges.get_guard_ranges()));
        }
    }

    /// Drops the entries of the files in `ranges`, except preserved ones.
    fn compact_files(&mut self, device_id: DeviceId, ranges: &ShareRanges, change: &mut LogChange) {
        for file_id in self.list_files_in_ranges(device_id, ranges) {
            let (number, file_ref) = (file_id.share_number(), FileRef::new(file_id));
            let device = self.devices.entry(device_id).or_default();
            if device.has_preserved_entries(number) {
                continue;
            }
            device.numbers.remove(&(number.run_id, number.counter, file_ref));
            let bucket = self.open_bucket(file_id);
            change.dropped.extend(bucket.extract_if(.., |other| get_file_id(other) == file_id));
            if bucket.is_empty() {
                self.buckets.remove(&file_ref);
            }
            change.changed_files.push(file_id);
        }
    }

    fn activate_preserved_entries(&mut self, device_id: DeviceId, ranges: &ShareRanges, change: &mut LogChange) {
        let (preserved, mut entries) = (&mut self.devices.entry(device_id).or_default().preserved, Vec::new());
        for range in ranges.as_slice() {
            for (_, state) in preserved.range_mut((range.run_id, range.first)..=(range.run_id, range.last)) {
                if let Preserved::Inactive(inactive) = std::mem::replace(state, Preserved::Active) {
                    entries.extend(inactive);
                }
            }
        }
        entries.into_iter().for_each(|entry| self.insert_into_bucket(entry, change));
    }

    pub fn get_preservers(&self, entry_id: EntryId) -> &[DeviceId] {
        self.preservers.get(&entry_id).map_or(&[], Vec::as_slice)
    }

    pub fn get_retractions(&self, device_id: DeviceId) -> Option<&DeviceRetractions> {
        self.devices.get(&device_id).map(|device| &device.retractions)
    }

    pub fn is_compacted(&self, file_id: FileId) -> bool {
        self.get_retractions(file_id.device()).is_some_and(|all| all.is_compacted(file_id.share_number()))
    }

    /// Returns `Void` if no retraction covers `file_id`.
    pub fn get_retraction_validity(&self, file_id: FileId, membership: &Membership) -> Validity {
        let retractions = self.get_retractions(file_id.device());
        retractions.map_or(Validity::Void, |all| all.get_validity(file_id.share_number(), membership))
    }

    /// Must follow a change of the member of `device_id`.
    pub fn invalidate_device(&mut self, device_id: DeviceId) {
        self.devices.entry(device_id).and_modify(|device| device.retractions.invalidate_unions());
    }

    /// Must follow a change that can void or restore entries.
    pub fn invalidate_all_devices(&mut self) {
        self.devices.values_mut().for_each(|device| device.retractions.invalidate_unions());
    }

    /// Returns the entries of `file_id` by kind and entry ID.
    pub fn get_entries(&self, file_id: FileId) -> &[VerifiedEntry] {
        let bucket = self.get_bucket(FileRef::new(file_id));
        &bucket[find_range(bucket, file_id, get_file_id)]
    }

    fn get_bucket(&self, file_ref: FileRef) -> &[VerifiedEntry] {
        self.buckets.get(&file_ref).map_or(&[], Vec::as_slice)
    }

    pub fn resolve_reference(&self, file_ref: FileRef) -> impl Iterator<Item = FileId> {
        split_bucket(self.get_bucket(file_ref)).map(|(file_id, _)| file_id)
    }

    /// Returns the files of `device_id` that have entries, by share number.
    pub fn list_device_files(&self, device_id: DeviceId) -> Vec<FileId> {
        self.iter_device_files(device_id, ..).collect()
    }

    /// Like `list_device_files`, for the share numbers in `ranges`.
    pub fn list_files_in_ranges(&self, device_id: DeviceId, ranges: &ShareRanges) -> Vec<FileId> {
        let bounds = (ranges.as_slice().iter())
            .map(|range| (range.run_id, range.first, FileRef::MIN)..=(range.run_id, range.last, FileRef::MAX));
        bounds.flat_map(|bounds| self.iter_device_files(device_id, bounds)).collect()
    }

    fn iter_device_files(
        &self,
        device_id: DeviceId,
        bounds: impl RangeBounds<(u64, u32, FileRef)>,
    ) -> impl Iterator<Item = FileId> {
        let numbers = self.devices.get(&device_id).map(|device| device.numbers.range(bounds)).into_iter().flatten();
        numbers.flat_map(move |&(run_id, counter, file_ref)| {
            let number = ShareNumber { device: device_id, run_id, counter };
            self.resolve_reference(file_ref).filter(move |file_id| file_id.share_number() == number)
        })
    }

    /// Iterates over the files in `range` and their entries, by reference and ID.
    pub fn iter_files(&self, range: impl RangeBounds<FileRef>) -> impl Iterator<Item = (FileId, &[VerifiedEntry])> {
        self.buckets.range(range).flat_map(|(_, bucket)| split_bucket(bucket))
    }

    /// Returns the state of `file_id` and the `Share` or `Offer` that describes it.
    pub fn get_state(&self, file_id: FileId, membership: &Membership) -> (FileState, Option<&VerifiedEntry>) {
        self.derive_state(file_id, self.get_entries(file_id), membership)
    }

    /// Like `get_state`, for a caller that has the `entries` of the file.
    pub fn derive_state<'a>(
        &self,
        file_id: FileId,
        entries: &'a [VerifiedEntry],
        membership: &Membership,
    ) -> (FileState, Option<&'a VerifiedEntry>) {
        let device_id = file_id.device();
        let select_kind = |kind| &entries[find_range(entries, kind, VerifiedEntry::kind)];
        let shares = select_kind(EntryKind::Share);
        let best_validity = shares.iter().map(|share| membership.get_validity(share)).max();
        let mut best_shares = shares.iter().filter(|share| Some(membership.get_validity(share)) == best_validity);
        let (state, entry) = if let Some(share) = best_shares.next() {
            let state = match best_validity {
                Some(Validity::Void) => FileState::Voided,
                _ if best_shares.any(|other| !have_equal_content(share, other)) => FileState::Conflicted,
                _ => FileState::Live,
            };
            (state, Some(share))
        } else if let Some(offer) = select_kind(EntryKind::Offer).first() {
            // A removed device cannot complete its offer.
            (if membership.is_current(device_id) { FileState::Offered } else { FileState::Abandoned }, Some(offer))
        } else if !select_kind(EntryKind::Abandon).is_empty() {
            (FileState::Abandoned, None)
        } else {
            (FileState::Unknown, None)
        };
        let (Some(device), number) = (self.devices.get(&device_id), file_id.share_number()) else {
            return (state, entry);
        };
        // Only a file without entries, or with preserved ones, can be compacted. A scan of all files skips that search.
        let is_compacted =
            (entries.is_empty() || device.has_preserved_entries(number)) && device.retractions.is_compacted(number);
        let get_validity =
            if is_compacted { DeviceRetractions::get_validity } else { DeviceRetractions::get_uncompacted_validity };
        let state = match get_validity(&device.retractions, number, membership) {
            Validity::Void if !is_compacted || !shares.is_empty() => state,
            Validity::Unconfirmed if !shares.is_empty() => FileState::Withdrawn,
            _ => FileState::Retracted,
        };
        let is_discarded = state == FileState::Voided && shares.iter().any(|share| membership.is_discarded(share));
        (if is_discarded { FileState::Retracted } else { state }, entry)
    }
}

pub(crate) fn get_file_id(entry: &VerifiedEntry) -> FileId {
    entry.file_id().expect("the file table stores only entries that name a file")
}

/// Returns the indexes of the `entries` that have `key`. They must be sorted by `get_key`.
fn find_range<K: Ord>(entries: &[VerifiedEntry], key: K, get_key: impl Fn(&VerifiedEntry) -> K) -> Range<usize> {
    entries.partition_point(|entry| get_key(entry) < key)..entries.partition_point(|entry| get_key(entry) <= key)
}

fn split_bucket(mut bucket: &[VerifiedEntry]) -> impl Iterator<Item = (FileId, &[VerifiedEntry])> {
    std::iter::from_fn(move || {
        let file_id = get_file_id(bucket.first()?);
        let entry_count = 1 + bucket[1..].partition_point(|entry| get_file_id(entry) == file_id);
        Some((file_id, bucket.split_off(..entry_count)?))
    })
}

pub(crate) fn have_equal_content(left: &VerifiedEntry, right: &VerifiedEntry) -> bool {
    let get_content = |share: &VerifiedEntry| {
        share.describe_file().map(|(description, manifest)| (description.size_bytes, description.kind, manifest))
    };
    get_content(left) == get_content(right)
}
