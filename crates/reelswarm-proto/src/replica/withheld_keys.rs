//! Passes the keys of this member's files on to the devices that were left out of their wraps, once those are reinstated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::DeviceId;
use reelswarm_log::{EntryKind, LogChange, ShareRange, ShareRanges, VerifiedEntry};

use super::Core;

/// Lets the other entries of a decision and its `Rekey` arrive first. The random part spreads the devices of one member,
/// so that usually only one of them signs.
const GRANT_DELAY: std::ops::Range<Duration> = Duration::from_secs(2)..Duration::from_secs(6);

pub(super) struct WithheldKeys {
    /// The share numbers of this run that omit a device whose removal may still lose its validity. Recording them in the
    /// log at once would cost a permanent entry for each run, as long as any such removal is not finalized.
    omitted_ranges: BTreeMap<DeviceId, ShareRanges>,
    grant_time: Option<Duration>,
}

impl WithheldKeys {
    pub fn new(now: Duration) -> Self {
        Self { omitted_ranges: BTreeMap::new(), grant_time: Some(now + GRANT_DELAY.start) }
    }

    pub fn grant_time(&self) -> Option<Duration> {
        self.grant_time
    }

    pub fn retry_grants(&mut self, now: Duration) {
        self.grant_time.get_or_insert(now);
    }

    pub fn handle_log_change(&mut self, change: &LogChange, is_local: bool, core: &Core, rng: &mut StdRng) {
        let is_own_record =
            |entry: &VerifiedEntry| entry.kind() == EntryKind::Withhold && entry.author() == core.device_id;
        if change.is_validity_changed || change.added.iter().any(is_own_record) {
            self.grant_time.get_or_insert_with(|| core.now + rng.random_range(GRANT_DELAY));
        }
        for entry in change.added.iter().filter(|entry| is_local && entry.author() == core.device_id) {
            let range = match (entry.kind(), entry.file_id()) {
                // The later files of this run follow the offer, so they omit the same devices.
                (EntryKind::Offer, Some(file_id)) => ShareRange { last: u32::MAX, ..file_id.share_number().into() },
                (EntryKind::Share, Some(file_id)) => file_id.share_number().into(),
                _ => continue,
            };
            for device_id in core.log.list_revocably_removed_devices() {
                let ranges = self.omitted_ranges.entry(device_id).or_default();
                *ranges = ranges.union(&ShareRanges::from_iter([range]));
            }
        }
    }

    pub fn author_entries(&mut self, core: &Core, rng: &mut StdRng) -> Vec<VerifiedEntry> {
        if self.grant_time.take_if(|time| core.now >= *time).is_none() {
            return Vec::new();
        }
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
