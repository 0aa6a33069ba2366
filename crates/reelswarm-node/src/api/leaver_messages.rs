//! The requests and replies of `adopt` and `discard`.

use reelswarm_crypto::FileId;
use reelswarm_log::MemberId;
use serde::{Deserialize, Serialize};

use super::messages::{LocalPath, Seconds};
use crate::sharing::ShareState;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListLeavers {}

#[derive(Debug, Serialize, Deserialize)]
pub struct LeaverList {
    /// The removed members that have listed files, by name.
    pub leavers: Vec<Leaver>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Leaver {
    pub name: String,
    pub member_id: MemberId,
    pub file_count: usize,
    pub size_bytes: u64,
    /// The files that have an adoption, saved or not.
    pub adopted_file_count: usize,
}

/// Selects the files of a removed member that pass every given filter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaverFileSelector {
    /// A name or an ID prefix.
    pub from: String,
    /// IDs, ID prefixes or names.
    #[serde(default)]
    pub files: Vec<String>,
    pub prefix: Option<String>,
    pub tag: Option<String>,
    pub project: Option<String>,
    pub older_than_seconds: Option<Seconds>,
    #[serde(default)]
    pub is_dry_run: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdoptFiles {
    #[serde(flatten)]
    pub selector: LeaverFileSelector,
    /// Permits adoptions for the whole group where an audience is required.
    #[serde(default)]
    pub everyone: bool,
    /// Replies when the new shares are saved, instead of when they are sealed.
    #[serde(default)]
    pub should_wait: bool,
    pub timeout_seconds: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiscardFiles {
    #[serde(flatten)]
    pub selector: LeaverFileSelector,
    pub root_key_path: Option<LocalPath>,
}

/// The files that a request has changed, or that a dry run would.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LeaverFiles {
    pub member: String,
    pub file_count: usize,
    pub size_bytes: u64,
    pub files: Vec<LeaverFile>,
    /// Why files are left out, and what metadata an adoption lacks.
    pub warnings: Vec<String>,
    /// The files whose adoption was attempted and has failed, or follows a version that has.
    pub failed_file_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LeaverFile {
    /// The removed member's file.
    pub file_id: FileId,
    /// The private name, where this device can read it.
    pub name: String,
    pub project: Option<String>,
    pub size_bytes: u64,
    /// The adoption that this request has shared, or else a saved one.
    pub adoption_id: Option<FileId>,
    pub adopter: Option<String>,
    /// Of the adoption that this request has shared. Otherwise `Pending` while one is not saved yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<ShareState>,
}
