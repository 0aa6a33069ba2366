//! Signs `Project` entries.

use std::collections::BTreeSet;

use super::{Author, AuthorResult};
use crate::limits::MAX_PROJECT_LIST_LENGTH;
use crate::{AuthorError, EntryId, MemberId, Payload, Project, ProjectAction, ProjectChange, ProjectId};

/// What an admin asks for.
#[derive(Clone, Debug)]
pub enum ProjectCommand {
    Create { name: String },
    Update { project_id: ProjectId, action: ProjectAction },
    Require { is_required: bool },
}

impl Author<'_> {
    pub fn change_projects(&self, command: ProjectCommand) -> AuthorResult {
        self.select_admin_key(false)?;
        self.require_quota()?;
        let projects = self.log.get_projects();
        let changes = match command {
            ProjectCommand::Create { name } if projects.iter_projects().any(|(_, other)| other.name == name) => {
                return Err(AuthorError::DuplicateProjectName(name));
            }
            ProjectCommand::Create { name } => vec![ProjectChange::Create { name }],
            ProjectCommand::Update { project_id, action } => {
                let project = projects.get_project(project_id).ok_or(AuthorError::UnknownProject(project_id))?;
                build_updates(project_id, project, action)
            }
            ProjectCommand::Require { is_required } if is_required == projects.is_audience_required() => Vec::new(),
            ProjectCommand::Require { is_required } => split_ids(projects.requirements.keys().copied().collect())
                .map(|replaced_ids| ProjectChange::Require { is_required, replaced_ids })
                .collect(),
        };
        changes.into_iter().map(|change| self.sign_payload(&Payload::Project(change))).collect()
    }
}

/// Leaves out the members that `action` would not affect.
fn build_updates(project_id: ProjectId, project: &Project, action: ProjectAction) -> Vec<ProjectChange> {
    let mut parent_ids = BTreeSet::from_iter(project.list_latest_updates());
    let split_members = |member_ids: BTreeSet<MemberId>, build_action: fn(Vec<MemberId>) -> ProjectAction| {
        Vec::from_iter(split_ids(member_ids).filter(|chunk| !chunk.is_empty()).map(build_action))
    };
    let actions = match action {
        ProjectAction::AddMembers(member_ids) => {
            let member_ids = &BTreeSet::from_iter(member_ids) - &project.roster;
            parent_ids.extend(project.list_open_removals(&member_ids));
            split_members(member_ids, ProjectAction::AddMembers)
        }
        // It is also signed for a member that is not on the roster here, since it outranks an addition on its way.
        ProjectAction::RemoveMembers(ids) => split_members(BTreeSet::from_iter(ids), ProjectAction::RemoveMembers),
        ProjectAction::RequestHistory(ids) => split_members(BTreeSet::from_iter(ids), ProjectAction::RequestHistory),
        ProjectAction::Close => Vec::from_iter((!project.is_closed).then_some(action)),
    };
    let parent_lists: Vec<Vec<EntryId>> = split_ids(parent_ids).collect();
    let build_update = |action: &ProjectAction, parent_ids: &Vec<EntryId>| ProjectChange::Update {
        project_id,
        parent_ids: parent_ids.clone(),
        action: action.clone(),
    };
    actions.iter().flat_map(|action| parent_lists.iter().map(|parent_ids| build_update(action, parent_ids))).collect()
}

/// An empty set has one chunk.
fn split_ids<T: Copy>(ids: BTreeSet<T>) -> impl Iterator<Item = Vec<T>> {
    let ids = Vec::from_iter(ids);
    Vec::from_iter(super::removal::split_list(&ids, MAX_PROJECT_LIST_LENGTH).map(<[T]>::to_vec)).into_iter()
}
