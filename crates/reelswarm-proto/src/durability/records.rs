//! The local records of durability. `docs/formats/durability.md` specifies their encoding.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::availability::AvailabilityRecord;
use super::detector::DetectorRecord;
use crate::error::ReplicaError;
use crate::version::Appended;

const KEY_PREFIX: &[u8] = b"replica/";

/// A later format of a value gets a new variant, so an older program refuses the record instead of misreading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum RecordKey {
    Device,
    Copy(FileId),
    Share(FileId),
    Presence,
}

impl RecordKey {
    pub fn encode_key(self) -> Vec<u8> {
        [KEY_PREFIX, &encode_value(&self)].concat()
    }

    /// Returns `None` for a key of another component.
    pub fn decode_key(bytes: &[u8]) -> Result<Option<Self>, ReplicaError> {
        bytes.strip_prefix(KEY_PREFIX).map(decode_record).transpose()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DeviceRecord {
    /// Total running time of all daemon processes, plus the downtime that another machine's clock has confirmed.
    pub uptime: Duration,
    pub is_draining: bool,
    /// Written by version 0.1.0, and ignored.
    pub unreachable_since: Vec<(DeviceId, Duration)>,
    pub forgotten_pins: Appended<BTreeSet<FileRef>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct PresenceRecord {
    pub detector: DetectorRecord,
    pub confirmed_reading: Option<ClockReading>,
    pub availability: Appended<AvailabilityRecord>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClockReading {
    pub unix_time: Duration,
    pub uptime: Duration,
}

/// The final state of a share of this device. A live share without a record is pending.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ShareRecord {
    Saved,
    Failed { reason: String },
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes every message and record")
}

pub(super) fn decode_record<Record: DeserializeOwned>(bytes: &[u8]) -> Result<Record, ReplicaError> {
    postcard::from_bytes(bytes).map_err(ReplicaError::InvalidRecord)
}
