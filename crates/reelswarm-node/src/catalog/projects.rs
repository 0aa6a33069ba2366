//! Resolves and describes projects. Two names are the same if [`fold_member_name`] maps them to one string.

use std::collections::{BTreeSet, HashMap};

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Audience, AuthorError, Log, MemberId, ProjectId};
use serde::{Deserialize, Serialize};

use super::{CandidateKind, Catalog, select_candidate};
use crate::error::{ErrorKind, NodeError};
use crate::text::fold_member_name;

const PROJECTS: CandidateKind =
    CandidateKind { noun: "project", list_command: "project list", error_kind: ErrorKind::Other };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProjectSummary {
    pub project_id: ProjectId,
    pub name: String,
    /// The names of the members on its roster that are still in the group, sorted.
    pub members: Vec<String>,
    /// In the order of `members`.
    pub member_ids: Vec<MemberId>,
    pub file_count: usize,
    pub is_closed: bool,
}

impl Catalog {
    /// Returns the project with the name or ID prefix `selector`.
    pub fn resolve_project(&self, selector: &str) -> Result<ProjectId, NodeError> {
        self.replica.read_log(|log| {
            let projects = log.get_projects().iter_projects();
            let candidates =
                projects.map(|(id, project)| (id, is_same_name(&project.name, selector).then_some(selector)));
            select_candidate(candidates, selector, &PROJECTS)
        })
    }

    /// Returns the audience that the options `--project` and `--everyone` name, if any.
    pub fn resolve_audience(
        &self,
        project: Option<&str>,
        is_for_everyone: bool,
    ) -> Result<Option<Audience>, NodeError> {
        match (project, is_for_everyone) {
            (Some(_), true) => {
                Err(NodeError::new(ErrorKind::Usage, "expected either `project` or `everyone`, but not both"))
            }
            (Some(selector), false) => Ok(Some(Audience::Project(self.resolve_project(selector)?))),
            (None, _) => Ok(is_for_everyone.then_some(Audience::Everyone)),
        }
    }

    /// Fails unless a new project may take `name`.
    pub fn check_project_name(&self, name: &str) -> Result<(), NodeError> {
        if fold_member_name(name).is_empty() || name.contains(',') {
            let message = format!("the project name {name:?} must have a visible character, and no comma");
            return Err(NodeError::new(ErrorKind::Usage, message));
        }
        self.replica.read_log(|log| {
            let other = log.get_projects().iter_projects().find(|(_, other)| is_same_name(&other.name, name));
            other.map_or(Ok(()), |(_, other)| Err(AuthorError::DuplicateProjectName(other.name.clone()).into()))
        })
    }

    /// Sorted by name, then by ID.
    pub fn list_projects(&self) -> Vec<ProjectSummary> {
        let mut file_counts = HashMap::<(ProjectId, DeviceId), usize>::new();
        for file in
            self.replica.read_log(Log::snapshot_files).iter_project_files().filter(|file| file.state.is_listed())
        {
            *file_counts.entry((file.project_id, file.entry.author())).or_default() += 1;
        }
        self.replica.read_log(|log| {
            let current_ids = BTreeSet::from_iter(log.iter_current_device_ids().filter_map(|id| log.get_member_id(id)));
            let mut projects = Vec::from_iter(log.get_projects().iter_projects().map(|(project_id, project)| {
                let members = project
                    .roster
                    .intersection(&current_ids)
                    .filter_map(|&id| Some((log.get_member_name(id)?.to_owned(), id)));
                let (members, member_ids) = BTreeSet::from_iter(members).into_iter().unzip();
                let is_counted = |&(id, device_id): &(ProjectId, DeviceId)| {
                    id == project_id
                        && log.get_member_id(device_id).is_some_and(|sharer| project.added_ids.contains(&sharer))
                };
                let file_count = file_counts.iter().filter(|(key, _)| is_counted(key)).map(|(_, count)| count).sum();
                ProjectSummary {
                    project_id,
                    name: project.name.clone(),
                    members,
                    member_ids,
                    file_count,
                    is_closed: project.is_closed,
                }
            }));
            projects.sort_by(|left, right| left.name.cmp(&right.name));
            projects
        })
    }
}

fn is_same_name(left: &str, right: &str) -> bool {
    fold_member_name(left) == fold_member_name(right)
}
