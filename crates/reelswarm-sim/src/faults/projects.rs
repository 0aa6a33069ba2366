//! Overlapping projects: the commands of admins, and the checks that no outsider gets a key or a name.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::IteratorRandom;
use reelswarm_crypto::FileId;
use reelswarm_log::{Audience, Log, MemberId, ProjectAction, ProjectCommand, ProjectId, Role};
use reelswarm_proto::replica::Command;

use super::world::{FOUNDER_INDEX, World};
use super::{CheckResult, require};

const PROJECT_COUNT: usize = 3;

/// For each project, the members that an admin has ever asked to add.
pub(super) type RequestedMembers = BTreeMap<ProjectId, BTreeSet<MemberId>>;

/// Whether an admin is removed, so that a removal from a project may have been wrong.
pub(super) fn has_removed_admin(log: &Log) -> bool {
    let devices = log.iter_member_names().filter_map(|(device_id, _)| log.get_device(device_id));
    devices.into_iter().any(|device| device.role == Role::Admin && !device.is_current)
}

impl World {
    pub fn create_projects(&mut self) -> CheckResult {
        for index in 0..PROJECT_COUNT {
            let command = ProjectCommand::Create { name: format!("project-{index}") };
            self.submit_simple_command(FOUNDER_INDEX, Command::ChangeProjects(command));
        }
        self.drain_actions(FOUNDER_INDEX)?;
        self.advance_clock(std::time::Duration::from_millis(300))?;
        (0..2 * PROJECT_COUNT).for_each(|_| self.change_roster(FOUNDER_INDEX));
        self.drain_actions(FOUNDER_INDEX)
    }

    /// Any device tries it, but only the request of an admin permits a member.
    pub fn change_roster(&mut self, machine_index: usize) {
        let replica = self.machines[machine_index].get_replica();
        let Some((project_id, _)) = replica.log().get_projects().iter_projects().choose(&mut self.rng) else { return };
        let is_admin = replica.log().get_device(replica.device_id()).is_some_and(|device| device.role == Role::Admin);
        let member_ids = self.machines.iter().map(|machine| machine.device.member_id).sample(&mut self.rng, 2);
        let action = if self.rng.random_bool(0.7) {
            self.oracle.requested_members.entry(project_id).or_default().extend(member_ids.iter().filter(|_| is_admin));
            ProjectAction::AddMembers(member_ids)
        } else {
            ProjectAction::RemoveMembers(member_ids[..1].to_vec())
        };
        self.trace_event(machine_index, format_args!("{action:?} in {project_id}"));
        self.submit_simple_command(
            machine_index,
            Command::ChangeProjects(ProjectCommand::Update { project_id, action }),
        );
    }

    /// Usually a project of the machine's member.
    pub fn choose_audience(&mut self, machine_index: usize) -> Option<Audience> {
        let (replica, is_careless) = (self.machines[machine_index].get_replica(), self.rng.random_bool(0.1));
        let audiences =
            replica.log().get_projects().iter_projects().map(|(project_id, _)| Audience::Project(project_id));
        audiences
            .filter(|&audience| is_careless || replica.log().is_in_audience(audience, replica.device_id()))
            .choose(&mut self.rng)
    }

    /// Checks every device, removed or not, against the complete log and against its own disk.
    pub fn check_project_files(&mut self, complete_log: &Log) -> CheckResult {
        let mut outsider_count = 0;
        for (machine_index, machine) in self.machines.iter().enumerate() {
            let keyring = machine.device.create_keyring();
            for (&file_id, file) in &self.oracle.files {
                let Audience::Project(project_id) = file.audience else { continue };
                let name = file.private_name.as_deref().expect("a project file has a private name");
                let stored_bytes = machine.disk.entries.values().map(|entry| entry.as_bytes());
                let mut stored_bytes = stored_bytes.chain(machine.disk.local_records.values().map(Vec::as_slice));
                let has_name =
                    stored_bytes.any(|bytes| bytes.windows(name.len()).any(|window| window == name.as_bytes()));
                require!(!has_name, "I6: machine {machine_index} stores the name of {file_id}");

                let entries = self.list_historical_entries(file_id);
                let private =
                    entries.iter().find_map(|entry| keyring.open_description(complete_log, entry, || entries.clone()));
                let is_requested = self.oracle.requested_members[&project_id].contains(&machine.device.member_id);
                outsider_count += usize::from(!is_requested);
                require!(
                    private.is_none_or(|private| private.name == name && is_requested),
                    "I6: machine {machine_index} opens the name of {file_id} outside its project, or opens another name"
                );
            }
        }
        (0..outsider_count).for_each(|_| self.count_event("check.ProjectOutsider"));
        Ok(())
    }

    /// Includes those that compaction has dropped, which a dishonest device would have kept.
    fn list_historical_entries(&self, file_id: FileId) -> Vec<reelswarm_log::VerifiedEntry> {
        self.oracle.history.values().filter(|entry| entry.file_id() == Some(file_id)).cloned().collect()
    }
}
