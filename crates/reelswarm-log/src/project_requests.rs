//! What the admins ask of the sharers of a project: to reshare its history, or to retract it after its end.
//!
//! A request changes no file and gives no key. It is open for as long as the log shows a file that it concerns, so its
//! acceptance needs no entry of its own.

use std::collections::BTreeSet;

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

use crate::{Audience, FileState, KeyHolderIndex, Log, MemberId, ProjectId, RemovalTarget};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Reshare,
    Retract,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProjectRequest {
    pub kind: RequestKind,
    pub project_id: ProjectId,
    pub sharer_id: MemberId,
    /// Not empty.
    pub file_ids: Vec<FileId>,
    /// Everyone to whom a reshare would give a key, also those for whom no admin has asked.
    pub recipient_ids: BTreeSet<MemberId>,
    /// The project's current members, of which `recipient_ids` lack a key.
    pub member_ids: BTreeSet<MemberId>,
}

impl Log {
    /// Returns at most one request for each project and sharer that pass `is_included`.
    pub fn list_requests(&self, is_included: impl Fn(ProjectId, MemberId) -> bool) -> Vec<ProjectRequest> {
        let (mut requests, mut key_holders) = (Vec::new(), None);
        for (project_id, project) in self.get_projects().iter_projects() {
            let sharer_ids = Vec::from_iter(project.added_ids.iter().filter(|&&id| is_included(project_id, id)));
            let requested_ids = if sharer_ids.is_empty() { BTreeSet::new() } else { project.list_history_members() };
            if !project.is_closed && requested_ids.is_empty() {
                continue;
            }
            let member_ids = self.list_audience_members(Audience::Project(project_id));
            for &sharer_id in sharer_ids {
                let (mut file_ids, mut recipient_ids) =
                    (self.list_project_files(project_id, sharer_id), BTreeSet::new());
                file_ids.retain(|&file_id| {
                    if project.is_closed || self.get_file_state(file_id) != FileState::Live {
                        return project.is_closed;
                    }
                    let index = key_holders.get_or_insert_with(|| KeyHolderIndex::new(self));
                    let holder_ids = BTreeSet::from_iter(index.list_members(&index.get_holders(self, file_id)));
                    let keyless_ids = &member_ids - &holder_ids;
                    let is_requested = !keyless_ids.is_disjoint(&requested_ids);
                    recipient_ids.extend(keyless_ids.into_iter().filter(|_| is_requested));
                    is_requested
                });
                if !file_ids.is_empty() {
                    let kind = if project.is_closed { RequestKind::Retract } else { RequestKind::Reshare };
                    let member_ids = member_ids.clone();
                    requests.push(ProjectRequest { kind, project_id, sharer_id, file_ids, recipient_ids, member_ids });
                }
            }
        }
        requests
    }

    /// Leaves out the shares of a stolen device that no admin has confirmed (I13).
    fn list_project_files(&self, project_id: ProjectId, sharer_id: MemberId) -> Vec<FileId> {
        let device_ids = self.list_covered_devices(RemovalTarget::Member(sharer_id)).into_iter();
        let is_included = |&file_id: &FileId| {
            let state = self.get_file_state(file_id);
            (state.is_listed() || state == FileState::Offered)
                && self.get_file_audience(file_id) == Audience::Project(project_id)
                && !self.is_file_unconfirmed(file_id)
        };
        device_ids.flat_map(|device_id| self.list_device_files(device_id)).filter(is_included).collect()
    }
}
