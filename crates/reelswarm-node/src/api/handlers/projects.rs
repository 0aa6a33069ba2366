//! Projects and their rosters.

use std::collections::BTreeSet;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{AuthorError, MemberId, ProjectAction, ProjectCommand, ProjectId};
use reelswarm_proto::replica::Command;

use crate::api::Services;
use crate::api::messages::Change;
use crate::api::project_messages::{
    AddProjectMembers, ChangedProject, CloseProject, CreateProject, ListProjects, ProjectList, RemoveProjectMembers,
    RequireAudience,
};
use crate::catalog::{NamedDevice, ProjectSummary, select_member};
use crate::error::{ErrorKind, NodeError};

/// The first release that knows projects and discards.
const PROJECT_RELEASE_LEVEL: u32 = 2;
const PROJECT_WIRE_VERSION: u16 = 5;

pub async fn list_projects(services: &Services, _: ListProjects) -> Result<ProjectList, NodeError> {
    let projects = services.catalog.list_projects();
    let is_audience_required = services.replica.read_log(|log| log.get_projects().is_audience_required());
    let member_ids = BTreeSet::from_iter(projects.iter().flat_map(|project| &project.member_ids));
    let outdated_devices = list_outdated_devices(services, |id| is_audience_required || member_ids.contains(&id));
    Ok(ProjectList { projects, is_audience_required, outdated_devices })
}

pub async fn create_project(services: &Services, request: CreateProject) -> Result<Change<ChangedProject>, NodeError> {
    let name = request.name.trim().to_owned();
    services.catalog.check_project_name(&name)?;
    services.replica.run_command(Command::ChangeProjects(ProjectCommand::Create { name: name.clone() })).await?;
    report_project(services, services.catalog.resolve_project(&name)?).await
}

pub async fn add_members(services: &Services, request: AddProjectMembers) -> Result<Change<ChangedProject>, NodeError> {
    let project_id = services.catalog.resolve_project(&request.project)?;
    let member_ids = resolve_members(&request.members, |selector| services.catalog.resolve_member(selector))?;
    if request.request_history && find_project(services, project_id)?.is_closed {
        return Err(NodeError::refusal("the project is closed, so its sharers are asked to retract their files"));
    }
    update_project(services, project_id, ProjectAction::AddMembers(member_ids.clone())).await?;
    if request.request_history {
        update_project(services, project_id, ProjectAction::RequestHistory(member_ids)).await?;
    }
    report_project(services, project_id).await
}

pub async fn close_project(services: &Services, request: CloseProject) -> Result<Change<ChangedProject>, NodeError> {
    let project_id = services.catalog.resolve_project(&request.project)?;
    update_project(services, project_id, ProjectAction::Close).await?;
    report_project(services, project_id).await
}

pub async fn remove_members(
    services: &Services,
    request: RemoveProjectMembers,
) -> Result<Change<ChangedProject>, NodeError> {
    let project_id = services.catalog.resolve_project(&request.project)?;
    // A suspended member is not current, and would be on the roster again after its reinstatement.
    let resolve_member = |selector: &str| {
        let member_id = services.replica.read_log(|log| {
            let is_on_roster = |id| {
                log.get_member_id(id).is_some_and(|member_id| log.get_projects().is_on_roster(project_id, member_id))
            };
            select_member(log, selector, |device_id| is_on_roster(device_id) && !log.has_valid_removal(device_id))
        });
        member_id?.map_or_else(|| services.catalog.resolve_member(selector), Ok)
    };
    let member_ids = resolve_members(&request.members, resolve_member)?;
    update_project(services, project_id, ProjectAction::RemoveMembers(member_ids)).await?;
    report_project(services, project_id).await
}

fn resolve_members(
    selectors: &[String],
    resolve_member: impl Fn(&str) -> Result<MemberId, NodeError>,
) -> Result<Vec<MemberId>, NodeError> {
    if selectors.is_empty() {
        return Err(NodeError::new(ErrorKind::Usage, "`members` must name at least one member"));
    }
    selectors.iter().map(|selector| resolve_member(selector)).collect()
}

async fn update_project(services: &Services, project_id: ProjectId, action: ProjectAction) -> Result<(), NodeError> {
    services.replica.run_command(Command::ChangeProjects(ProjectCommand::Update { project_id, action })).await.map(drop)
}

pub async fn require_audience(services: &Services, request: RequireAudience) -> Result<Change<ProjectList>, NodeError> {
    let command = ProjectCommand::Require { is_required: request.is_required };
    services.replica.run_command(Command::ChangeProjects(command)).await?;
    Ok(services.report_change(list_projects(services, ListProjects {}).await?).await)
}

pub(super) fn find_project(services: &Services, project_id: ProjectId) -> Result<ProjectSummary, NodeError> {
    let project = services.catalog.list_projects().into_iter().find(|project| project.project_id == project_id);
    Ok(project.ok_or(AuthorError::UnknownProject(project_id))?)
}

async fn report_project(services: &Services, project_id: ProjectId) -> Result<Change<ChangedProject>, NodeError> {
    let project = find_project(services, project_id)?;
    let outdated_devices = list_outdated_devices(services, |member_id| project.member_ids.contains(&member_id));
    Ok(services.report_change(ChangedProject { project, outdated_devices }).await)
}

/// The log also tells the release of a sleeping device, but only a link shows a rollback.
pub(super) fn list_outdated_devices(services: &Services, is_included: impl Fn(MemberId) -> bool) -> Vec<NamedDevice> {
    let mut devices: Vec<(DeviceId, Option<u32>)> = services.replica.read_log(|log| {
        let device_ids = log.iter_current_device_ids().filter(|&id| log.get_member_id(id).is_some_and(&is_included));
        // A device whose daemon has not run yet has published no level.
        device_ids.map(|id| (id, log.get_machine_id(id).map(|_| log.get_release_level(id)))).collect()
    });
    devices.retain(|&(device_id, level)| {
        level.is_some_and(|level| level < PROJECT_RELEASE_LEVEL)
            || services.fleet.get_wire_version(device_id).is_some_and(|version| version < PROJECT_WIRE_VERSION)
    });
    let mut devices =
        services.replica.read_log(|log| Vec::from_iter(devices.iter().map(|&(id, _)| NamedDevice::new(log, id))));
    devices.sort();
    devices
}
