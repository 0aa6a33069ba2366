//! Stores and compacts the entries that concern files, and derives the state of a file from them.
//!
//! Invariant: compaction never reads membership. One entry supersedes another only by their contents, and that
//! relation is transitive, so the retained entries are the maximal ones in every arrival order.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::ops::RangeBounds;

use reelswarm_crypto::{DeviceId, FileId, ShareNumber};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::payload::{FileView, Retract};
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
    /// The sharing device was removed, and no removal names the share as a survivor.
    Voided,
}

impl FileState {
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Live | Self::Conflicted)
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
            Self::Retracted => "retracted",
            Self::Voided => "voided",
        })
    }
}

/// One result of a search, borrowed from the log.
pub struct FileMatch<'a> {
    pub file_id: &'a FileId,
    pub state: FileState,
    /// The `Share` or `Offer` that `view` reads.
    pub entry: &'a VerifiedEntry,
    pub view: FileView<'a>,
}

#[derive(Clone)]
pub(crate) struct Retraction {
    pub entry: VerifiedEntry,
    pub ranges: ShareRanges,
    /// Whether the sharing device itself signed it. No removal voids such a retraction.
    pub is_permanent: bool,
}

impl Retraction {
    /// A sibling's retraction supersedes nothing: a removal could void it while naming its subset as a survivor.
    fn supersedes(&self, other: &Self) -> bool {
        self.is_permanent
            && self.ranges.is_superset(&other.ranges)
            && (!other.is_permanent || self.ranges != other.ranges || self.entry.id() < other.entry.id())
    }
}

/// Compaction among the entries of one file ID: a `Share` drops an `Abandon`, and both drop an `Offer`.
fn supersedes_kind(kind: EntryKind, other: EntryKind) -> bool {
    use EntryKind::{Abandon, Offer, Share};
    matches!((kind, other), (Share, Offer | Abandon) | (Abandon, Offer))
}

#[derive(Clone, Default)]
struct DeviceFiles {
    /// The run ID and counter of each file that has entries.
    numbers: BTreeSet<(u64, u32, FileRef)>,
    retractions: Vec<Retraction>,
}

#[derive(Clone, Default)]
pub(crate) struct FileTable {
    /// Each bucket is sorted by file ID and entry ID. It has several files only if their references collide.
    buckets: BTreeMap<FileRef, Vec<(FileId, VerifiedEntry)>>,
    devices: HashMap<DeviceId, DeviceFiles>,
}

impl FileTable {
    /// Adds an `Offer`, `Abandon`, `Share` or `Grant`. Returns `false` if it is obsolete.
    pub fn add_entry(&mut self, file_id: FileId, entry: &VerifiedEntry, change: &mut LogChange) -> bool {
        if self.is_permanently_retracted(file_id) {
            return false;
        }
        let file_ref = FileRef::new(file_id);
        let bucket = self.buckets.entry(file_ref).or_default();
        if bucket.iter().any(|(id, other)| *id == file_id && supersedes_kind(other.kind(), entry.kind())) {
            return false;
        }
        let dropped =
            bucket.extract_if(.., |(id, other)| *id == file_id && supersedes_kind(entry.kind(), other.kind()));
        change.dropped.extend(dropped.map(|(_, other)| other));
        let index = bucket.partition_point(|(id, other)| (*id, other.id()) < (file_id, entry.id()));
        bucket.reserve_exact(1);
        bucket.insert(index, (file_id, entry.clone()));
        let number = file_id.share_number();
        self.devices.entry(number.device).or_default().numbers.insert((number.run_id, number.counter, file_ref));
        change.changed_files.push(file_id);
        true
    }

    /// Returns `false` if the retraction is obsolete.
    pub fn add_retraction(&mut self, entry: &VerifiedEntry, retract: Retract, change: &mut LogChange) -> bool {
        let Retract { device_id, ranges } = retract;
        let retraction = Retraction { entry: entry.clone(), ranges, is_permanent: entry.author() == device_id };
        let device = self.devices.entry(device_id).or_default();
        if device.retractions.iter().any(|other| other.supersedes(&retraction)) {
            return false;
        }
        let dropped = device.retractions.extract_if(.., |other| retraction.supersedes(other));
        change.dropped.extend(dropped.map(|other| other.entry));

        for range in retraction.ranges.as_slice() {
            let bounds = (range.run_id, range.first, FileRef::MIN)..=(range.run_id, range.last, FileRef::MAX);
            for key @ (run_id, counter, file_ref) in device.numbers.range(bounds).copied().collect::<Vec<_>>() {
                let number = ShareNumber { device: device_id, run_id, counter };
                let bucket = self.buckets.get_mut(&file_ref).expect("`numbers` lists only files that have entries");
                change.changed_files.extend(bucket.iter().map(|(id, _)| *id).filter(|id| id.share_number() == number));
                if retraction.is_permanent {
                    let dropped = bucket.extract_if(.., |(id, _)| id.share_number() == number);
                    change.dropped.extend(dropped.map(|(_, other)| other));
                    if bucket.is_empty() {
                        self.buckets.remove(&file_ref);
                    }
                    device.numbers.remove(&key);
                }
            }
        }
        device.retractions.reserve_exact(1);
        device.retractions.push(retraction);
        true
    }

    /// Returns the retractions of files shared by `device_id`, in arrival order.
    pub fn get_retractions(&self, device_id: DeviceId) -> &[Retraction] {
        self.devices.get(&device_id).map_or(&[], |device| &device.retractions)
    }

    fn iter_covering_retractions(&self, file_id: FileId) -> impl Iterator<Item = &Retraction> {
        let number = file_id.share_number();
        self.get_retractions(number.device).iter().filter(move |other| other.ranges.contains_range(number.into()))
    }

    pub fn is_permanently_retracted(&self, file_id: FileId) -> bool {
        self.iter_covering_retractions(file_id).any(|retraction| retraction.is_permanent)
    }

    /// Iterates over the entries of `file_id` by entry ID.
    pub fn iter_entries(&self, file_id: FileId) -> impl Iterator<Item = &VerifiedEntry> {
        self.get_records(file_id).iter().map(|(_, entry)| entry)
    }

    fn get_records(&self, file_id: FileId) -> &[(FileId, VerifiedEntry)] {
        self.iter_bucket(FileRef::new(file_id)).find(|records| records[0].0 == file_id).unwrap_or_default()
    }

    fn iter_bucket(&self, file_ref: FileRef) -> impl Iterator<Item = &[(FileId, VerifiedEntry)]> {
        self.buckets.get(&file_ref).into_iter().flat_map(|bucket| split_bucket(bucket))
    }

    pub fn resolve_reference(&self, file_ref: FileRef) -> impl Iterator<Item = FileId> {
        self.iter_bucket(file_ref).map(|records| records[0].0)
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

    /// Returns the state of `file_id` and the `Share` or `Offer` that describes it.
    pub fn get_state(&self, file_id: FileId, membership: &Membership) -> (FileState, Option<&VerifiedEntry>) {
        self.derive_state(file_id, self.get_records(file_id), membership)
    }

    /// Like `get_state` for every file in `range` that has entries, by reference and ID.
    pub fn iter_states<'a>(
        &'a self,
        membership: &'a Membership,
        range: impl RangeBounds<FileRef>,
    ) -> impl Iterator<Item = (FileId, FileState, Option<&'a VerifiedEntry>)> {
        self.buckets.range(range).flat_map(|(_, bucket)| split_bucket(bucket)).map(|records| {
            let (state, entry) = self.derive_state(records[0].0, records, membership);
            (records[0].0, state, entry)
        })
    }

    /// Like `iter_states` for the files that pass `filter`. Deriving a state costs more than reading a view, so it
    /// first skips the files with no matching entry.
    pub fn search_states<'a>(
        &'a self,
        membership: &'a Membership,
        filter: impl Fn(&FileView) -> bool,
    ) -> impl Iterator<Item = FileMatch<'a>> {
        (0..=u8::MAX).flat_map(|shard| self.list_described_files(shard)).filter_map(move |records| {
            let view_match = |entry: &'a VerifiedEntry| entry.view_file().filter(|view| filter(view));
            let first_match = records.iter().find_map(|(_, entry)| view_match(entry))?;
            let (state, entry) = self.derive_state(records[0].0, records, membership);
            let view = if records.len() == 1 { first_match } else { view_match(entry?)? };
            Some(FileMatch { file_id: &records[0].0, state, entry: entry?, view })
        })
    }

    /// Returns the records of the files in `shard` that have an `Offer` or `Share`. In this short loop the cache misses
    /// on their entries overlap, and a shard is small enough to stay in the cache until it is decoded.
    fn list_described_files(&self, shard: u8) -> Vec<&[(FileId, VerifiedEntry)]> {
        let buckets = self.buckets.range(FileRef::get_shard_range(shard));
        let mut files: Vec<_> = buckets.flat_map(|(_, bucket)| split_bucket(bucket)).collect();
        files.retain(|records| {
            records.iter().any(|(_, entry)| matches!(entry.kind(), EntryKind::Offer | EntryKind::Share))
        });
        files
    }

    fn derive_state<'a>(
        &self,
        file_id: FileId,
        records: &'a [(FileId, VerifiedEntry)],
        membership: &Membership,
    ) -> (FileState, Option<&'a VerifiedEntry>) {
        let device_id = file_id.device();
        let iter_kind = |kind| records.iter().map(|(_, entry)| entry).filter(move |entry| entry.kind() == kind);
        let mut valid_shares = iter_kind(EntryKind::Share).filter(|entry| membership.is_valid(entry));
        let (state, entry) = if let Some(share) = valid_shares.next() {
            let is_conflicted = valid_shares.any(|other| !have_equal_content(share, other));
            (if is_conflicted { FileState::Conflicted } else { FileState::Live }, Some(share))
        } else if let Some(share) = iter_kind(EntryKind::Share).next() {
            (FileState::Voided, Some(share))
        } else if let Some(offer) = iter_kind(EntryKind::Offer).next() {
            // A removed device cannot complete its offer.
            (if membership.is_current(device_id) { FileState::Offered } else { FileState::Abandoned }, Some(offer))
        } else if iter_kind(EntryKind::Abandon).next().is_some() {
            (FileState::Abandoned, None)
        } else {
            (FileState::Unknown, None)
        };
        // A permanent retraction would have dropped `records`, so a scan of all files searches few ranges.
        let may_be_retracted =
            records.is_empty() || self.get_retractions(device_id).iter().any(|retraction| !retraction.is_permanent);
        let is_retracted = may_be_retracted
            && self
                .iter_covering_retractions(file_id)
                .any(|retraction| retraction.is_permanent || membership.is_valid_for(&retraction.entry, device_id));
        (if is_retracted { FileState::Retracted } else { state }, entry)
    }
}

fn split_bucket(bucket: &[(FileId, VerifiedEntry)]) -> impl Iterator<Item = &[(FileId, VerifiedEntry)]> {
    bucket.chunk_by(|left, right| left.0 == right.0)
}

fn have_equal_content(left: &VerifiedEntry, right: &VerifiedEntry) -> bool {
    let get_content = |share: &VerifiedEntry| {
        share.describe_file().map(|(description, manifest)| (description.size_bytes, description.kind, manifest))
    };
    get_content(left) == get_content(right)
}
