//! The compound fields of requests and replies. Their encodings are part of the wire format.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_crypto::FileId;
use reelswarm_log::FileRef;
use reelswarm_log::ShareRanges;
use reelswarm_proto::version::Appended;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct InventoryItem {
    pub file_id: FileId,
    pub is_pinned: bool,
    /// Present if the device knows that the file is retracted.
    pub remaining_grace_seconds: Option<u64>,
}

/// The items whose IDs follow `previous_id`, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct InventoryPage {
    pub previous_id: Option<FileId>,
    pub items: Vec<InventoryItem>,
    pub is_last: bool,
    pub is_removed: bool,
}

/// Asks for what the receiver has seen and the log does not keep.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WitnessQuery {
    Files(BTreeSet<FileRef>),
    /// The retractions by `device_id` of its own files in `ranges`.
    Retractions {
        device_id: DeviceId,
        ranges: ShareRanges,
    },
    /// No release sends these two indexes, and none may reuse them.
    Reserved2,
    Reserved3,
    RetractionAges(BTreeSet<FileRef>),
}

/// Each kind of query fills one field, and omits what the witness does not know.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WitnessAnswer {
    pub file_ids: Vec<FileId>,
    pub retractions: Vec<WitnessedRetraction>,
    /// Always empty. It keeps the position of the next field.
    reserved: Vec<u8>,
    /// The witness's `grace_period`, and the seconds since each retraction arrived.
    pub retraction_ages: Appended<(Duration, BTreeMap<FileId, u64>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessedRetraction {
    pub file_id: FileId,
    pub name: String,
    pub share_age_seconds: u64,
    pub retraction_age_seconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    pub wire_version: u16,
    /// Only a current admin's device receives it.
    pub storage: Option<StorageReport>,
    /// Only a current device receives it.
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub device: Appended<DeviceReport>,
}

/// Any member can read it, so it has no path and no name of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeviceReport {
    pub version: String,
    /// On the volume of the piece store.
    pub free_bytes: Option<u64>,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StorageReport {
    pub pinned_bytes: u64,
    /// The room for further pins.
    pub available_bytes: u64,
    pub is_draining: bool,
    /// Why the device cannot store a copy. It has no path.
    pub problem: Option<String>,
    pub backlog: Backlog,
}

/// The transfers of durable copies that have not finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Files that lack a copy.
    pub repair_file_count: u64,
    /// Copies that have a better location.
    pub move_file_count: u64,
    pub move_bytes: u64,
}

/// In the order in which devices are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    Failed,
    LacksKey,
    LacksInbox,
    /// The device runs a release that cannot report.
    Unsupported,
    Unknown,
    Queued,
    Fetching,
    /// The device has reported that it published a verified output of the whole file.
    Verified,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliveryStatus {
    pub state: DeliveryState,
    /// It goes to other members, so it has no path and no name of a file.
    pub reason: Option<String>,
    /// While the device is fetching.
    pub completed_bytes: Option<u64>,
}

impl DeliveryStatus {
    pub(crate) fn new(state: DeliveryState) -> Self {
        Self { state, reason: None, completed_bytes: None }
    }

    pub(crate) fn with_reason(state: DeliveryState, reason: &str) -> Self {
        Self { reason: Some(reason.to_owned()), ..Self::new(state) }
    }
}
