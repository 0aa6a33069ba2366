//! Everything that a device knows about one of its copies. Only the `CopyTable` changes it.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId, MAX_FILE_BYTES};
use reelswarm_log::Log;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::verification::Verification;
use crate::durability::records::decode_record;
use crate::durability::{Nonce, PinId};
use crate::error::ReplicaError;

/// The uptime after its last use for which a partial copy is expected to be resumed.
const RESUMPTION_PERIOD: Duration = Duration::from_hours(1);

/// The durable part of a copy's state. `docs/formats/durability.md` specifies its encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRecord {
    pub size_bytes: u64,
    pub last_use_uptime: Duration,
    pub is_seeded: bool,
    pub pin: Option<Pin>,
    /// Set by `unseed`. Release 0.1.0 also set it for a lowered quota, so it is ignored beside `is_seeded`.
    pub is_release_requested: bool,
    pub retention: Option<Retention>,
    /// The user ran `seed`, as opposed to fetching or sharing the file.
    pub is_kept: bool,
    /// The file is no longer retracted, so `retention` only keeps its entries.
    pub is_retraction_undone: bool,
    /// The strongest check of every piece since the copy was last changed. The scrub finds later decay.
    pub verification: RecordedVerification,
    /// No ciphertext is stored or reserved: the copy stands for an output, or for a running fetch of one.
    pub is_output_only: bool,
    /// This device's grace period minus the time that remained when another holder uploaded this copy.
    pub inherited_grace_seconds: i64,
    /// The other devices with a pin during the grace period. Those of earlier releases do not announce it.
    pub other_holders: Vec<DeviceId>,
    /// This device has sealed the copy. The retraction of a saved share clears it.
    pub is_unsaved_share: bool,
}

/// The state of the published output from which a file can be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OutputState {
    /// There is none, or it was edited, moved or deleted.
    #[default]
    Missing,
    Unmounted,
    Available,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordedVerification {
    #[default]
    None,
    /// Written by earlier releases for a seal or a fetch. It supports no release, because the write may have been faulty.
    Hashed,
    ReadFromDrive,
}

impl CopyRecord {
    /// A record of an earlier release ends before the last fields, which then have their default values.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ReplicaError> {
        decode_record(&[bytes, &[0; 7]].concat())
    }
}

/// The part of a record that `seed` and `unseed` change.
#[derive(Clone, Copy, Default)]
pub struct SeedIntent {
    pub(super) is_seeded: bool,
    pub(super) is_kept: bool,
    pub(super) is_release_requested: bool,
}

/// The copies that may be deleted for space, from the least to the most valuable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EvictionClass {
    /// Cache of a file whose output can be served instead.
    Redundant,
    /// Cache in its grace period.
    Retracted,
    Unseeded,
    Fetched,
    /// The pieces of a fetch that was recently cancelled or interrupted.
    Resumable,
    /// No holder of a pin answers, so it may be the last copy.
    Unconfirmed,
    Kept,
    /// A pin in its grace period.
    Retained,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub pin_id: PinId,
    /// The only releaser and nonce for which this pin yields a takeover receipt.
    pub takeover: Option<(DeviceId, Nonce)>,
}

/// The grace period of a copy whose file is retracted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub start_uptime: Duration,
    /// The `Share` and `Grant` entries that compaction dropped, which recovery needs.
    pub entries: Vec<ByteBuf>,
}

#[derive(Default)]
pub struct CopyState {
    /// Changed only through `CopyTable::update_record`.
    pub(super) record: CopyRecord,
    /// The piece store has the committed ciphertext.
    pub(super) is_complete: bool,
    /// The store lacked the recorded ciphertext at the start, and the ledger has not admitted it again.
    pub is_unallocated: bool,
    /// The copy was withdrawn in an outage of the store, and may return intact.
    pub is_inaccessible: bool,
    pub(super) output: OutputState,
    /// The completed bytes of the outstanding `Output::FetchCopy`.
    pub(super) fetched_bytes: Option<u64>,
    pub(super) is_being_reread: bool,
    pub(super) lease_count: u32,
    /// Those of the leases that cover an output.
    pub(super) output_lease_count: u32,
    /// Those of the leases that belong to uploads of removed devices.
    pub(super) rescue_lease_count: u32,
    /// When such an upload created the pin, until enough other holders have answered since.
    pub rescue_time: Option<Duration>,
    /// The copy was found without a current record. The log tells after reconciliation whether it was pinned.
    pub(super) is_unrecorded: bool,
    /// The file is retracted for good, so its pin may end without a handover.
    pub(super) may_expire: bool,
    /// `may_expire` holds, this device is the sharer and `MIN_RETENTION` has passed, so a nearly full volume may delete the pin.
    pub(super) may_end_early: bool,
    /// The file is retracted, and only eviction or `gc` may delete this copy yet.
    pub(super) is_in_grace_period: bool,
    /// A retraction that is not valid has compacted the `Share`, which no holder has republished yet.
    pub(super) awaits_preservation: bool,
    /// This device has accepted another device's request to pin the copy.
    pub(super) is_requested: bool,
    /// No device that is present has a pin of the file, so this cached copy may be the last one.
    pub(super) is_repair_source: bool,
    /// The copy exists only for another device's request, and is deleted if that ends before the copy is complete.
    pub(super) is_provisional: bool,
    /// Until when the fetch continues without a request.
    pub(super) resume_deadline: Duration,
    pub(super) verification: Option<Verification>,
    pub(super) is_checking_presence: bool,
    /// A presence check supports only the decisions that are made when its result arrives.
    pub(super) presence_time: Option<Duration>,
    /// Damage has been reported to this process, possibly before the copy was complete.
    pub(super) has_damage_report: bool,
    /// A repair has left the copy damaged, and no reread has succeeded since. Its pin is not announced meanwhile.
    pub has_recurring_damage: bool,
    /// A backup may have read the copy while it was written. Its pin is not announced before a reread.
    pub(super) may_be_torn: bool,
    pub(super) damage_time: Option<Duration>,
    pub(super) fetch_retry_time: Duration,
}

impl CopyState {
    pub(super) fn new(record: CopyRecord) -> Self {
        Self { record: CopyRecord { size_bytes: record.size_bytes.min(MAX_FILE_BYTES), ..record }, ..Self::default() }
    }

    pub(super) fn with_size(size_bytes: u64) -> Self {
        Self::new(CopyRecord { size_bytes, ..CopyRecord::default() })
    }

    pub fn record(&self) -> &CopyRecord {
        &self.record
    }

    pub fn size_bytes(&self) -> u64 {
        self.record.size_bytes
    }

    pub fn pin(&self) -> Option<Pin> {
        self.record.pin
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether the record stands for ciphertext, and not only for an output.
    pub fn is_sealed(&self) -> bool {
        !self.record.is_output_only
    }

    /// Whether the piece store has ciphertext of the file, or space is reserved for it.
    pub fn is_allocated(&self) -> bool {
        self.is_sealed() && !self.is_unallocated
    }

    pub fn has_unmounted_output(&self) -> bool {
        self.output == OutputState::Unmounted
    }

    pub fn has_output(&self) -> bool {
        self.output == OutputState::Available
    }

    /// Whether every piece can be served. Only [`Self::is_complete`] supports a receipt.
    pub fn has_every_piece(&self) -> bool {
        self.is_complete || self.has_output()
    }

    /// Whether the user's seeding relies on the ciphertext, so that missing pieces are fetched again.
    pub(super) fn is_seeded_from_store(&self) -> bool {
        self.record.is_seeded && self.is_sealed() && (self.record.is_kept || self.output == OutputState::Missing)
    }

    pub fn is_seeded(&self) -> bool {
        self.record.is_seeded
    }

    pub fn is_pinned(&self) -> bool {
        self.record.pin.is_some()
    }

    /// Whether the user has run `unseed` since the copy was last seeded or pinned.
    pub fn is_given_up(&self) -> bool {
        self.record.is_release_requested && !self.record.is_seeded
    }

    /// Returns `None` unless the grace period is running.
    pub fn retention(&self) -> Option<&Retention> {
        self.record.retention.as_ref().filter(|_| !self.record.is_retraction_undone)
    }

    /// Whether this record or `log` has the entries that the recovery of the retracted `file_id` needs.
    pub fn has_share_entry(&self, file_id: FileId, log: &Log) -> bool {
        self.retention().is_some_and(|retention| !retention.entries.is_empty()) || log.get_file(file_id).is_some()
    }

    /// Whether this copy is not pinned yet, although no device that is present has a pin.
    pub fn is_last_unpinned_copy(&self) -> bool {
        self.is_repair_source && self.has_every_piece() && !self.is_pinned() && !self.is_unrecorded
    }

    pub fn is_unrecorded(&self) -> bool {
        self.is_unrecorded
    }

    pub fn is_checking_presence(&self) -> bool {
        self.is_checking_presence
    }

    pub fn is_stored_or_arriving(&self) -> bool {
        self.has_every_piece() || self.lease_count > 0 || self.is_provisional
    }

    /// Returns the ID of the pin if the ciphertext behind it is complete.
    pub fn get_complete_pin_id(&self) -> Option<PinId> {
        self.record.pin.filter(|_| self.is_complete).map(|pin| pin.pin_id)
    }

    pub(super) fn is_evictable(&self) -> bool {
        !self.is_pinned() && !self.is_in_use()
    }

    pub(super) fn get_eviction_class(&self, uptime: Duration) -> Option<EvictionClass> {
        let is_recent = uptime.saturating_sub(self.record.last_use_uptime) < RESUMPTION_PERIOD;
        match self.record {
            _ if self.is_in_use() || !self.is_allocated() => None,
            CopyRecord { pin: Some(_), .. } => self.may_end_early.then_some(EvictionClass::Retained),
            CopyRecord { is_kept: false, .. } if self.has_output() => Some(EvictionClass::Redundant),
            _ if self.is_in_grace_period => Some(EvictionClass::Retracted),
            CopyRecord { is_kept: true, .. } => Some(EvictionClass::Kept),
            _ if !self.is_complete && is_recent => Some(EvictionClass::Resumable),
            CopyRecord { is_seeded: true, .. } => Some(EvictionClass::Fetched),
            _ => Some(EvictionClass::Unseeded),
        }
    }

    fn is_in_use(&self) -> bool {
        self.is_unrecorded
            || self.is_being_reread
            || self.lease_count > 0
            || self.fetched_bytes.is_some()
            || self.is_requested
            || self.is_repair_source
            || self.awaits_preservation
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durability::encode_value;

    #[test]
    fn record_of_release_0_1_0_keeps_its_fields_and_loses_the_quota_flag() {
        let (pin, last_use_uptime) =
            (Some(Pin { pin_id: PinId(Default::default()), takeover: None }), Duration::from_secs(9));
        let retention = Some(Retention { start_uptime: Duration::from_secs(5), entries: vec![vec![1, 2].into()] });
        let bytes = encode_value(&(1000u64, last_use_uptime, true, pin, true, &retention));
        let copy = CopyState::new(CopyRecord::from_bytes(&bytes).unwrap());
        assert_eq!((copy.size_bytes(), copy.pin(), copy.retention()), (1000, pin, retention.as_ref()));
        assert!(copy.is_seeded() && !copy.is_given_up() && !copy.record.is_kept);
        let record = CopyRecord { is_kept: true, is_retraction_undone: true, ..copy.record };
        assert_eq!(CopyRecord::from_bytes(&encode_value(&record)), Ok(record));
    }
}
