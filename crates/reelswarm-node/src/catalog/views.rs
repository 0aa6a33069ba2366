//! Results of queries about files and members. Their serialized field names are part of the local API.

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::ProjectId;
use serde::{Deserialize, Serialize};

/// A live file. Every field but the private ones is a function of the entry set, so members with equal entries have equal
/// values.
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
    /// Takes the place of `version_number` for a project file, where that is the placeholder `u32::MAX`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project_version_number: Option<u32>,
    /// Present if only a project gets the key. `name` is then a placeholder, and `tags` is empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project_id: Option<ProjectId>,
    /// Its name. Absent if the sharer has never been in it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    /// Present if this device has the key of a project file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_name: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_tags: Option<Vec<String>>,
}

/// One version of a file. Like a [`FileSummary`], it is a function of the entry set, except for `private_name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionSummary {
    pub file_id: FileId,
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_name: Option<String>,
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
    pub name: Option<String>,
    pub site: String,
    pub addresses: Vec<String>,
    pub is_admin: bool,
    pub is_storage: bool,
}
