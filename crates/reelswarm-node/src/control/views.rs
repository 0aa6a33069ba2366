//! Results of the control plane's queries. Their serialized field names are part of the local API.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::replica::FileDurability;
use serde::{Deserialize, Serialize};

/// Whether the local index can be trusted to be recent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Syncing,
    Ready,
    Isolated,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    /// The daemon has been ready since it started. Until then, queries need the local view.
    #[serde(default)]
    pub has_reconciled: bool,
    pub group_id: String,
    pub group_name: String,
    pub member: String,
    pub member_id: String,
    pub device_id: DeviceId,
    pub site: String,
    pub is_admin: bool,
    pub is_removed: bool,
    pub is_draining: bool,
    /// Another running daemon has this device's identity.
    pub is_clone_detected: bool,
    pub member_count: usize,
    pub device_count: usize,
    pub file_count: usize,
    /// Files that an unconfirmed entry of a removed device lists or hides.
    pub unconfirmed_file_count: usize,
    pub index_digest: String,
    /// Ciphertext in the piece store, pinned and cached.
    pub stored_bytes: u64,
    pub pinned_bytes: u64,
    pub quota_bytes: Option<u64>,
    /// Conditions that need an operator, one sentence each.
    pub warnings: Vec<String>,
}

/// A live file. Every field is a function of the entry set, so members with equal entries have equal values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileSummary {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    /// The name of the member who shared the file.
    pub sharer: String,
    pub is_conflicted: bool,
    /// A removed device shared the file, and no admin has confirmed that. Only its full ID fetches it.
    pub is_unconfirmed: bool,
    pub is_directory: bool,
    pub tags: Vec<String>,
    /// The sharer's clock, in seconds since the Unix epoch. It is a label and orders nothing.
    pub shared_at: u64,
    /// Present if the file was shared as the next version of another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version_number: Option<u32>,
}

/// One version of a file. Like a [`FileSummary`], it is a function of the entry set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionSummary {
    pub file_id: FileId,
    pub name: String,
    pub version_number: u32,
    pub size_bytes: u64,
    pub shared_at: u64,
    pub is_directory: bool,
    /// False for every version while the latest is ambiguous or depends on an unconfirmed entry.
    pub is_latest: bool,
    /// A later version descends from this one.
    pub is_replaced: bool,
    pub is_sealing: bool,
    pub is_unconfirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeederSummary {
    pub device_id: DeviceId,
    pub member: String,
    pub site: String,
    /// Present only after a probe, since reachability differs between devices.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_reachable: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberSummary {
    pub name: String,
    pub member_id: String,
    pub is_admin: bool,
    pub devices: Vec<DeviceSummary>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceSummary {
    pub device_id: DeviceId,
    pub site: String,
    pub addresses: Vec<String>,
    pub is_admin: bool,
    pub is_storage: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShareState {
    Pending,
    Saved,
    Failed,
    /// Another device shared the file, and only that device has the receipts.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareStatus {
    pub file_id: FileId,
    pub state: ShareState,
    /// What is missing while the share is pending, or why it failed.
    pub reason: Option<String>,
    pub required_copy_count: usize,
    /// Pinned copies on different machines, except those of holders that have been away for their repair delay.
    pub copies_by_site: BTreeMap<String, usize>,
    /// Present only after a probe, which `status FILE` makes for a live file that is not pending.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_holders: Option<KeyHolders>,
    pub unreachable_holders: Vec<UnreachableHolder>,
    /// The whole group runs on one machine, so each device counts as a copy.
    pub is_single_machine: bool,
    /// The metadata that the share lacks, and a fork of its versions. Present only in the reply that starts the share.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// A device with a pinned copy, from which no member of the group has heard for some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreachableHolder {
    pub device_id: DeviceId,
    pub member: String,
    pub site: String,
    pub unreachable_seconds: u64,
    /// Whether `copies_by_site` still includes the copy.
    pub is_counted: bool,
}

/// The current members that can derive the key of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyHolders {
    pub member_count: usize,
    /// Those with such a device that answers. The probe stops at `required_member_count`.
    pub reachable_member_count: usize,
    pub required_member_count: usize,
    /// The cause and the remedy, if too few are reachable.
    pub advice: Option<String>,
}

impl KeyHolders {
    pub fn is_at_risk(&self) -> bool {
        self.reachable_member_count < self.required_member_count
    }
}

/// A file with fewer pinned copies than its sharer required, or with too few key holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AtRiskFile {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    pub copy_count: usize,
    pub required_copy_count: usize,
    /// `None` unless the file is live.
    pub key_holders: Option<KeyHolders>,
}

impl From<FileDurability> for AtRiskFile {
    fn from(file: FileDurability) -> Self {
        let FileDurability { file_id, name, size_bytes, required_copy_count, pinned_copy_count, .. } = file;
        Self { file_id, name, size_bytes, copy_count: pinned_copy_count, required_copy_count, key_holders: None }
    }
}

/// A retracted file whose copy some device keeps until the grace period ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverableFile {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    /// The longest of the holders' remaining grace periods.
    pub remaining_seconds: u64,
    /// This device is one of the holders.
    pub is_local: bool,
    /// Its share or its retraction is not valid, so only its full ID recovers it.
    pub is_unconfirmed: bool,
}

/// The device can be retired once `pinned_file_count` is 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainStatus {
    pub is_draining: bool,
    pub pinned_file_count: usize,
    /// Those of `pinned_file_count` whose shares are voided.
    pub voided_file_count: usize,
    pub pinned_bytes: u64,
    /// Names the outdated devices, while the drain waits for receivers of retracted files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_reason: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    pub checked_file_count: usize,
    pub checked_bytes: u64,
    /// Copies with corrupt or missing pieces. Their repair has started.
    pub damaged_files: Vec<FileId>,
}

/// Whom an invitation admits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Invitee {
    Member {
        name: String,
    },
    /// A new member whose device is an admin. The inviting device needs the root key.
    Admin {
        name: String,
    },
    /// Another device of the inviting device's member.
    Device,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub token: String,
    /// Seconds since the Unix epoch, on the inviting device's clock.
    pub expires_at: u64,
}
