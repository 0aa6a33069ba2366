//! The requests and replies of the `project` and `requests` commands.

use reelswarm_crypto::{Digest, FileId};
use reelswarm_log::ProjectId;
pub use reelswarm_log::RequestKind;
use serde::{Deserialize, Serialize};

use crate::catalog::{NamedDevice, ProjectSummary};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListProjects {}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateProject {
    pub name: String,
}

/// `project` and each of `members` are a name or an ID prefix.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveProjectMembers {
    pub project: String,
    pub members: Vec<String>,
}

/// `project` and `members` are as in [`RemoveProjectMembers`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddProjectMembers {
    pub project: String,
    pub members: Vec<String>,
    /// Asks each sharer to reshare the files that these members cannot read.
    #[serde(default)]
    pub request_history: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CloseProject {
    pub project: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetProjectStatus {
    pub project: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProjectStatus {
    #[serde(flatten)]
    pub project: ProjectSummary,
    /// One for each sharer that has not accepted yet.
    pub requests: Vec<RequestSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListRequests {}

#[derive(Debug, Serialize, Deserialize)]
pub struct RequestList {
    pub requests: Vec<RequestSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AcceptRequest {
    /// An ID or its prefix.
    pub request: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RequestSummary {
    pub request_id: Digest,
    pub kind: RequestKind,
    pub project: String,
    pub project_id: ProjectId,
    /// The sharer.
    pub member: String,
    pub is_member_removed: bool,
    pub file_count: usize,
    pub file_ids: Vec<FileId>,
    /// In the order of `file_ids`.
    pub names: Vec<String>,
    /// The members that a reshare gives a key.
    pub recipients: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequireAudience {
    pub is_required: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProjectList {
    pub projects: Vec<ProjectSummary>,
    /// A share must name a project or the whole group.
    pub is_audience_required: bool,
    /// The devices of the projects' members that cannot read their files until an upgrade. While an audience is required,
    /// every device that is too old to enforce that.
    pub outdated_devices: Vec<NamedDevice>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ChangedProject {
    #[serde(flatten)]
    pub project: ProjectSummary,
    /// The devices of its members that cannot read its files until an upgrade.
    pub outdated_devices: Vec<NamedDevice>,
}
