//! Stores and compacts the entries that concern files, and derives the state of a file from them.
//!
//! Invariant: compaction never reads membership. One entry supersedes another only by their contents, and that
//! relation is transitive, so the retained entries are the maximal ones in every arrival order.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::ops::{Range, RangeBounds};
use std::sync::OnceLock;

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::payload::Retract;
use crate::{EntryKind, FileRef, LogChange, ShareRanges, VerifiedEntry};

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

#[derive(Clone)]
pub(crate) struct Retraction {
    pub entry: VerifiedEntry,
    pub ranges: ShareRanges,
}

impl Retraction {
    pub fn is_strict_superset(&self, ranges: &ShareRanges) -> bool {
        self.ranges.is_superset(ranges) && self.ranges != *ranges
    }

    /// Compares two retractions by the sharing device.
    fn supersedes(&self, other: &Self) -> bool {
        self.ranges.is_superset(&other.ranges) && (self.ranges != other.ranges || self.entry.id() < other.entry.id())
    }
}

#[derive(Clone, Default)]
struct DeviceFiles {
    /// The run ID and counter of each file that has entries.
    numbers: BTreeSet<(u64, u32, FileRef)>,
    /// Signed by the sharing device itself. No removal voids them.
    own_retractions: Vec<Retraction>,
    /// Signed by siblings, and made permanent by the root key.
    finalized_retractions: Vec<Retraction>,
    /// All others. They supersede nothing: a removal could void one while naming its subset as a survivor.
    voidable_retractions: Vec<Retraction>,
    /// The union of the valid `voidable_retractions`. Any member can sign many, so no query of a file scans them.
    hidden_ranges: OnceLock<ShareRanges>,
}

#[derive(Clone, Default)]
pub(crate) struct FileTable {
    /// Each bucket is sorted by file ID, kind and entry ID. It has several files only if their references collide.
    buckets: BTreeMap<FileRef, Vec<VerifiedEntry>>,
    devices: HashMap<DeviceId, DeviceFiles>,
}

impl FileTable {
    /// Adds an `Offer`, `Abandon`, `Share` or `Grant`. Returns `false` if it is obsolete.
    pub fn add_entry(&mut self, file_id: FileId, entry: &VerifiedEntry, change: &mut LogChange) -> bool {
        if self.is_permanently_retracted(file_id) {
            return false;
        }
        let (file_ref, kind) = (FileRef::new(file_id), entry.kind());
        let bucket = self.buckets.entry(file_ref).or_insert_with(|| Vec::with_capacity(1));
        let get_key = |entry: &VerifiedEntry| (get_file_id(entry), entry.kind());
        // Each of these kinds supersedes those before it.
        let stages = [EntryKind::Offer, EntryKind::Abandon, EntryKind::Share];
        for stage in stages.into_iter().filter(|_| kind != EntryKind::Grant) {
            let range = find_range(bucket, (file_id, stage), get_key);
            if stage < kind {
                change.dropped.extend(bucket.drain(range));
            } else if stage > kind && !range.is_empty() {
                return false;
            }
        }
        let index = bucket.partition_point(|other| (get_key(other), other.id()) < ((file_id, kind), entry.id()));
        bucket.insert(index, entry.clone());
        let number = file_id.share_number();
        self.devices.entry(number.device).or_default().numbers.insert((number.run_id, number.counter, file_ref));
        change.changed_files.push(file_id);
        true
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
        let retraction = Retraction { entry: entry.clone(), ranges };
        let (device, is_own) = (self.devices.entry(device_id).or_default(), entry.is_own_retraction());
        let ranges = retraction.ranges.clone();
        if is_own {
            if device.own_retractions.iter().any(|other| other.supersedes(&retraction)) {
                return false;
            }
            let own = device.own_retractions.extract_if(.., |other| retraction.supersedes(other));
            let others = [&mut device.finalized_retractions, &mut device.voidable_retractions].into_iter();
            let others = others.flat_map(|others| others.extract_if(.., |other| ranges.is_superset(&other.ranges)));
            change.dropped.extend(own.chain(others).map(|other| other.entry));
            device.own_retractions.push(retraction);
        } else if device.own_retractions.iter().any(|other| other.ranges.is_superset(&ranges))
            || device.finalized_retractions.iter().any(|other| other.is_strict_superset(&ranges))
        {
            return false;
        } else {
            device.voidable_retractions.push(retraction);
            if membership.is_valid_for(entry, device_id) {
                device.hidden_ranges.take();
            }
        }
        self.retract_files(device_id, &ranges, is_own, change);
        true
    }

    /// Makes the sibling's retraction in `entry` permanent, unless compaction has dropped it.
    pub fn finalize_retraction(&mut self, entry: &VerifiedEntry, retract: &Retract, change: &mut LogChange) {
        let DeviceFiles { finalized_retractions: finalized, voidable_retractions: voidable, .. } =
            self.devices.entry(retract.device_id).or_default();
        let Some(retraction) = voidable.extract_if(.., |other| other.entry == *entry).next() else { return };
        for others in [&mut *finalized, voidable] {
            let subsets = others.extract_if(.., |other| retraction.is_strict_superset(&other.ranges));
            change.dropped.extend(subsets.map(|other| other.entry));
        }
        finalized.push(retraction);
        self.retract_files(retract.device_id, &retract.ranges, true, change);
    }

    /// Reports the files in `ranges` as changed, and with `is_permanent` drops their entries.
    fn retract_files(&mut self, device_id: DeviceId, ranges: &ShareRanges, is_permanent: bool, change: &mut LogChange) {
        let numbers = &mut self.devices.entry(device_id).or_default().numbers;
        for range in ranges.as_slice() {
            let bounds = (range.run_id, range.first, FileRef::MIN)..=(range.run_id, range.last, FileRef::MAX);
            for key @ (run_id, counter, file_ref) in numbers.range(bounds).copied().collect::<Vec<_>>() {
                let number = ShareNumber { device: device_id, run_id, counter };
                let bucket = self.buckets.get_mut(&file_ref).expect("`numbers` lists only files that have entries");
                let file_ids = split_bucket(bucket).map(|(file_id, _)| file_id);
                change.changed_files.extend(file_ids.filter(|file_id| file_id.share_number() == number));
                if is_permanent {
                    change.dropped.extend(bucket.extract_if(.., |other| get_file_id(other).share_number() == number));
                    if bucket.is_empty() {
                        self.buckets.remove(&file_ref);
                    }
                    numbers.remove(&key);
                }
            }
        }
    }

    /// Returns the retractions that `device_id` signed for its own files, in arrival order.
    pub fn get_own_retractions(&self, device_id: DeviceId) -> &[Retraction] {
        self.devices.get(&device_id).map_or(&[], |device| &device.own_retractions)
    }

    pub fn get_finalized_retractions(&self, device_id: DeviceId) -> &[Retraction] {
        self.devices.get(&device_id).map_or(&[], |device| &device.finalized_retractions)
    }

    pub fn get_voidable_retractions(&self, device_id: DeviceId) -> &[Retraction] {
        self.devices.get(&device_id).map_or(&[], |device| &device.voidable_retractions)
    }

    pub fn is_permanently_retracted(&self, file_id: FileId) -> bool {
        let Some(device) = self.devices.get(&file_id.device()) else { return false };
        let range = file_id.share_number().into();
        device
            .own_retractions
            .iter()
            .chain(&device.finalized_retractions)
            .any(|other| other.ranges.contains_range(range))
    }

    /// Must follow a change of the member of `device_id`.
    pub fn invalidate_device(&mut self, device_id: DeviceId) {
        self.devices.entry(device_id).and_modify(|device| _ = device.hidden_ranges.take());
    }

    /// Must follow a change that can void or restore entries.
    pub fn invalidate_all_devices(&mut self) {
        self.devices.values_mut().for_each(|device| _ = device.hidden_ranges.take());
    }

    fn is_hidden(&self, file_id: FileId, membership: &Membership) -> bool {
        let Some(device) = self.devices.get(&file_id.device()) else { return false };
        let hidden_ranges = device.hidden_ranges.get_or_init(|| {
            let is_valid = |retraction: &&Retraction| membership.is_valid_for(&retraction.entry, file_id.device());
            device
                .voidable_retractions
                .iter()
                .filter(is_valid)
                .flat_map(|other| other.ranges.as_slice())
                .copied()
                .collect()
        });
        hidden_ranges.contains_range(file_id.share_number().into())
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
        let numbers = self.devices.get(&device_id).into_iter().flat_map(|device| &device.numbers);
        numbers
            .flat_map(|&(run_id, counter, file_ref)| {
                let number = ShareNumber { device: device_id, run_id, counter };
                self.resolve_reference(file_ref).filter(move |file_id| file_id.share_number() == number)
            })
            .collect()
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
        let mut valid_shares = shares.iter().filter(|entry| membership.is_valid(entry));
        let (state, entry) = if let Some(share) = valid_shares.next() {
            let is_conflicted = valid_shares.any(|other| !have_equal_content(share, other));
            (if is_conflicted { FileState::Conflicted } else { FileState::Live }, Some(share))
        } else if let Some(share) = shares.first() {
            (FileState::Voided, Some(share))
        } else if let Some(offer) = select_kind(EntryKind::Offer).first() {
            // A removed device cannot complete its offer.
            (if membership.is_current(device_id) { FileState::Offered } else { FileState::Abandoned }, Some(offer))
        } else if !select_kind(EntryKind::Abandon).is_empty() {
            (FileState::Abandoned, None)
        } else {
            (FileState::Unknown, None)
        };
        // A permanent retraction would have dropped `entries`, so a scan of all files searches few ranges.
        let is_retracted =
            (entries.is_empty() && self.is_permanently_retracted(file_id)) || self.is_hidden(file_id, membership);
        (if is_retracted { FileState::Retracted } else { state }, entry)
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

fn have_equal_content(left: &VerifiedEntry, right: &VerifiedEntry) -> bool {
    let get_content = |share: &VerifiedEntry| {
        share.describe_file().map(|(description, manifest)| (description.size_bytes, description.kind, manifest))
    };
    get_content(left) == get_content(right)
}
