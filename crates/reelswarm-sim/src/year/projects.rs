//! With `--project`, about half of the members may be in one project, whose roster changes every day.

use std::collections::BTreeSet;

use rand::RngExt;
use reelswarm_log::{Audience, MemberId, ProjectAction, ProjectCommand, ProjectId};
use reelswarm_proto::replica::Command;

use super::operations::Continuation;
use super::world::World;
use crate::cluster::{CheckResult, FOUNDER_INDEX};

/// The chance that an eligible member is off the roster for one day.
const ABSENCE_PROBABILITY: f64 = 0.2;

impl World {
    /// Whether the founder ever adds `member_id` to the project.
    pub fn is_eligible(&self, member_id: MemberId) -> bool {
        member_id == self.machines[FOUNDER_INDEX].device.member_id || member_id.as_bytes()[0].is_multiple_of(2)
    }

    pub fn update_roster(&mut self) -> CheckResult {
        if !self.scenario.options.has_project || !self.is_online(FOUNDER_INDEX) {
            return Ok(());
        }
        let commands = match self.find_project() {
            Some(project_id) => Vec::from_iter(
                self.draw_roster_actions(project_id).map(|action| ProjectCommand::Update { project_id, action }),
            ),
            None => vec![ProjectCommand::Create { name: "project".into() }],
        };
        for command in commands {
            self.submit_command(FOUNDER_INDEX, Command::ChangeProjects(command), Continuation::None);
        }
        self.drain_actions(FOUNDER_INDEX)
    }

    /// The founder shares with the group, because the deadline of a save presumes a key holder that is awake.
    pub fn select_audience(&self, machine_index: usize) -> Option<Audience> {
        let audience = Audience::Project(self.find_project()?);
        let machine = &self.machines[machine_index];
        (machine_index != FOUNDER_INDEX
            && machine.get_replica().log().is_in_audience(audience, machine.device.device_id))
        .then_some(audience)
    }

    fn find_project(&self) -> Option<ProjectId> {
        self.get_founder_log().get_projects().iter_projects().next().map(|(project_id, _)| project_id)
    }

    fn draw_roster_actions(&mut self, project_id: ProjectId) -> impl Iterator<Item = ProjectAction> + use<> {
        let log = self.get_founder_log();
        let member_ids = BTreeSet::from_iter(log.iter_current_device_ids().filter_map(|id| log.get_member_id(id)));
        let (mut removed_ids, added_ids): (Vec<_>, Vec<_>) = (member_ids.into_iter())
            .filter(|&member_id| self.is_eligible(member_id))
            .partition(|&member_id| log.get_projects().is_on_roster(project_id, member_id));
        let founder_id = self.machines[FOUNDER_INDEX].device.member_id;
        removed_ids.retain(|&member_id| member_id != founder_id && self.rng.random_bool(ABSENCE_PROBABILITY));
        let addition = (!added_ids.is_empty()).then_some(ProjectAction::AddMembers(added_ids));
        addition.into_iter().chain((!removed_ids.is_empty()).then_some(ProjectAction::RemoveMembers(removed_ids)))
    }
}
