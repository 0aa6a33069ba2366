//! Passes the keys of this member's files on to the devices that were left out of their wraps, but are entitled to them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{
    Audience, EntryKind, FileState, Invitation, LogChange, MemberId, Payload, ShareRange, ShareRanges, VerifiedEntry,
};
use serde::de::DeserializeOwned;

use super::{Core, Replica, ReplicaError};
use crate::durability::encode_value;
use crate::sync::SyncState;

const RECORD_KEY: &[u8] = b"omitted-devices";
const OFFLINE_FILES_KEY: &[u8] = b"offline-files";

/// Lets the other entries of a decision and its `Rekey` arrive first. The random part spreads the devices of one member,
/// so that usually only one of them signs.
const GRANT_DELAY: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(6);

type OmittedRanges = BTreeMap<DeviceId, ShareRanges>;

pub(super) struct WithheldKeys {
    /// The share numbers whose wraps omit a device whose removal may still lose its validity. Recording them in the
    /// log at once would cost a permanent entry for each run, as long as any such removal is not finalized.
    omitted_ranges: OmittedRanges,
    /// Replaces `omitted_ranges` if the outstanding write succeeds.
    written_ranges: Option<OmittedRanges>,
    /// The files that this device has shared or reshared since it was last ready. They survive a restart.
    offline_files: BTreeSet<FileId>,
    has_changed_offline_files: bool,
    /// For each of those, the members whose admissions arrived in the next catch-up.
    missed_members: BTreeMap<FileId, BTreeSet<MemberId>>,
    grant_time: Option<Duration>,
}

impl Replica {
    /// Returns the live files that this device shared while it was out of date, with the members that it did not know then. Those
    /// may have joined after the share, so only a reshare gives them the key.
    pub fn list_missed_members(&self) -> Vec<(FileId, &BTreeSet<MemberId>)> {
        let files = self.maintenance.withheld_keys.missed_members.iter().map(|(file_id, members)| (*file_id, members));
        files.filter(|(file_id, _)| self.core.log.get_file_state(*file_id) == FileState::Live).collect()
    }
}

fn load_record<T: DeserializeOwned + Default>(
    local_records: &[(Vec<u8>, Vec<u8>)],
    key: &[u8],
) -> Result<T, ReplicaError> {
    let Some((_, value)) = local_records.iter().find(|(other, _)| other == key) else { return Ok(T::default()) };
    postcard::from_bytes(value).map_err(ReplicaError::InvalidRecord)
}

impl WithheldKeys {
    pub fn load(local_records: &[(Vec<u8>, Vec<u8>)], now: Duration) -> Result<Self, ReplicaError> {
        Ok(Self {
            omitted_ranges: load_record(local_records, RECORD_KEY)?,
            written_ranges: None,
            offline_files: load_record(local_records, OFFLINE_FILES_KEY)?,
            has_changed_offline_files: false,
            missed_members: BTreeMap::new(),
            grant_time: Some(now + GRANT_DELAY.start),
        })
    }

    /// Returns the local record that has to be written together with the `entries` of a command. An automatic `Grant`
    /// must not be passed here, because it entitles no later joiner.
    pub fn record_omissions(&mut self, entries: &[VerifiedEntry], core: &Core) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let ranges = ShareRanges::from_iter(entries.iter().filter_map(|entry| {
            let range = ShareRange::from(entry.file_id()?.share_number());
            match entry.kind() {
                // The later files of this run follow the offer, so they omit the same devices.
                EntryKind::Offer => Some(ShareRange { last: u32::MAX, ..range }),
                EntryKind::Share | EntryKind::Grant if !entry.is_send() => Some(range),
                _ => None,
            }
        }));
        ranges.as_slice().first()?;
        let (mut omitted_ranges, device_ids) = (self.omitted_ranges.clone(), core.log.list_revocably_removed_devices());
        omitted_ranges.retain(|id, _| !core.log.has_valid_removal(*id) || device_ids.contains(id));
        for device_id in device_ids {
            let device_ranges = omitted_ranges.entry(device_id).or_default();
            *device_ranges = device_ranges.union(&ranges);
        }
        (omitted_ranges != self.omitted_ranges)
            .then(|| (RECORD_KEY.to_vec(), Some(encode_value(&*self.written_ranges.insert(omitted_ranges)))))
    }

    /// Call it with the `entries` of each command.
    pub fn record_offline_files(&mut self, entries: &[VerifiedEntry], core: &Core) {
        let has_wraps =
            |entry: &&VerifiedEntry| matches!(entry.kind(), EntryKind::Share | EntryKind::Grant) && !entry.is_send();
        for entry in entries.iter().filter(has_wraps).filter(|_| core.synchronizer.get_state() != SyncState::Ready) {
            self.offline_files.extend(entry.file_id());
            self.has_changed_offline_files = true;
            self.grant_time.get_or_insert(core.now + GRANT_DELAY.start);
        }
    }

    pub fn take_offline_files_record(&mut self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        let encode_files = || (!self.offline_files.is_empty()).then(|| encode_value(&self.offline_files));
        std::mem::take(&mut self.has_changed_offline_files).then(|| (OFFLINE_FILES_KEY.to_vec(), encode_files()))
    }

    pub fn grant_time(&self) -> Option<Duration> {
        self.grant_time
    }

    pub fn handle_write_failure(&mut self, now: Duration) {
        (self.written_ranges, self.has_changed_offline_files) = (None, true);
        self.grant_time.get_or_insert(now);
    }

    pub fn handle_log_change(&mut self, change: &LogChange, is_local: bool, core: &Core, rng: &mut StdRng) {
        if let Some(ranges) = self.written_ranges.take_if(|_| is_local) {
            self.omitted_ranges = ranges;
        }
        let mut needs_review = change.is_validity_changed;
        for entry in &change.added {
            match (entry.kind(), entry.file_id()) {
                // An addition can end a removal that was not valid.
                (EntryKind::Project, _) => needs_review = true,
                (EntryKind::Withhold, _) => needs_review |= entry.author() == core.device_id,
                (EntryKind::Grant, Some(file_id)) if self.missed_members.contains_key(&file_id) => {
                    // A grant with only direct wraps is for entitled devices, and omits the other members.
                    let wraps = entry.decode_payload().and_then(Payload::into_file_wraps);
                    if wraps.is_some_and(|(_, wraps)| !wraps.epochs.is_empty()) {
                        self.missed_members.remove(&file_id);
                    }
                }
                (EntryKind::Admit, _) => {
                    let Some(Payload::Admit(admit)) = entry.decode_payload() else { continue };
                    let is_sibling = matches!(admit.request.invitation, Invitation::Device { .. });
                    needs_review |= is_sibling;
                    let member_id = MemberId::from_founder(admit.request.device_id);
                    let is_group_file = |id: &&FileId| core.log.get_file_audience(**id) == Audience::Everyone;
                    for &file_id in self.offline_files.iter().filter(|_| !is_sibling).filter(is_group_file) {
                        self.missed_members.entry(file_id).or_default().insert(member_id);
                    }
                }
                _ => {}
            }
        }
        if needs_review {
            self.grant_time.get_or_insert_with(|| core.now + rng.random_range(GRANT_DELAY));
        }
    }

    pub fn author_entries(&mut self, core: &Core, rng: &mut StdRng) -> Vec<VerifiedEntry> {
        if self.grant_time.take_if(|time| core.now >= *time).is_none() {
            return Vec::new();
        }
        self.has_changed_offline_files |= !std::mem::take(&mut self.offline_files).is_empty();
        let (author, log) = (core.get_author(), &core.log);
        let mut members_by_ranges = BTreeMap::<&[ShareRange], BTreeSet<_>>::new();
        for (&device_id, ranges) in self.omitted_ranges.iter().filter(|(id, _)| !log.has_valid_removal(**id)) {
            members_by_ranges.entry(ranges.as_slice()).or_default().extend(log.get_member_id(device_id));
        }
        // The grants for a new record follow its insertion.
        let records = members_by_ranges
            .into_iter()
            .map(|(ranges, member_ids)| author.record_withheld_keys(&ranges.iter().copied().collect(), member_ids));
        records.chain([author.grant_withheld_keys(rng)]).flat_map(Result::unwrap_or_default).collect()
    }
}
