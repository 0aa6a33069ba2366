//! Results of queries about shares. Their serialized field names are part of the local API.

use std::collections::BTreeMap;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::replica::FileDurability;
use serde::{Deserialize, Serialize};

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
    /// Absent if the whole group gets the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    pub required_copy_count: usize,
    /// Pinned copies on different machines, except those of holders that have been away for their repair delay.
    pub copies_by_site: BTreeMap<String, usize>,
    /// Present only after a probe, which `status FILE` makes for a live file that is not pending.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_holders: Option<KeyHolders>,
    pub unreachable_holders: Vec<UnreachableHolder>,
    /// The whole group runs on one machine, so each device counts as a copy.
    pub is_single_machine: bool,
    /// Present only in the reply that starts a share with recipients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recipient_count: Option<usize>,
    /// The group has several sites, and `copies_by_site` has only one.
    #[serde(default)]
    pub is_single_site: bool,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RiskReport {
    pub files: Vec<AtRiskFile>,
    #[serde(default)]
    pub single_site_files: Vec<SingleSiteFile>,
}

/// A file that has its required copies, all of them in `site`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SingleSiteFile {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    pub site: String,
}

impl From<FileDurability> for SingleSiteFile {
    fn from(FileDurability { file_id, name, size_bytes, copies, .. }: FileDurability) -> Self {
        let site = copies.into_iter().find(|copy| copy.is_counted).map(|copy| copy.site).unwrap_or_default();
        Self { file_id, name, size_bytes, site }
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
