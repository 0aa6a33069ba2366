//! The requests and replies of the `project` commands.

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
pub struct RosterChange {
    pub project: String,
    pub members: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AddProjectMembers(pub RosterChange);

#[derive(Debug, Serialize, Deserialize)]
pub struct RemoveProjectMembers(pub RosterChange);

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
