//! Folds `Project` entries into the projects, their rosters, and the rule that every share names its audience.
//!
//! Invariant: only a valid entry widens an audience. An entry that narrows one counts whatever becomes of its admin,
//! because it may be honest, until a valid entry cites it.
//!
//! The entries change no list of files and are never compacted, so releases that ignore them keep the same index (I15).

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

use crate::decisions::Validity;
use crate::limits::MAX_PROJECT_LIST_LENGTH;
use crate::validation::{check_label, check_length};
use crate::{EntryError, EntryId, Log, MemberId, ProjectId, ProjectScope, Role, VerifiedEntry};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProjectChange {
    /// The ID of this entry identifies the project. Its roster is empty.
    Create { name: String },
    Update {
        project_id: ProjectId,
        /// The latest updates that the author knew, and the removals that an addition ends.
        parent_ids: Vec<EntryId>,
        action: ProjectAction,
    },
    /// Whether a share must name a project or the whole group.
    Require { is_required: bool, replaced_ids: Vec<EntryId> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProjectAction {
    AddMembers(Vec<MemberId>),
    RemoveMembers(Vec<MemberId>),
    /// The project takes no further file, and its sharers are asked to retract theirs.
    Close,
    /// Asks the sharers to reshare the files that these members cannot read. It lapses with a member's next removal.
    RequestHistory(Vec<MemberId>),
}

impl ProjectChange {
    pub(crate) fn validate(&self) -> Result<(), EntryError> {
        match self {
            Self::Create { name } => check_label("project name", name),
            Self::Update { parent_ids, action, .. } => {
                if let ProjectAction::AddMembers(member_ids)
                | ProjectAction::RemoveMembers(member_ids)
                | ProjectAction::RequestHistory(member_ids) = action
                {
                    check_length("member list", member_ids.len(), 1..=MAX_PROJECT_LIST_LENGTH)?;
                }
                check_length("parent list", parent_ids.len(), 0..=MAX_PROJECT_LIST_LENGTH)
            }
            Self::Require { replaced_ids, .. } => {
                check_length("replaced entry list", replaced_ids.len(), 0..=MAX_PROJECT_LIST_LENGTH)
            }
        }
    }
}

/// Every `Project` entry, with or without authority, by author.
pub(crate) type ProjectTable = BTreeMap<DeviceId, Vec<(VerifiedEntry, ProjectChange)>>;

/// An update that an admin device has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Update {
    is_valid: bool,
    parent_ids: Vec<EntryId>,
    action: ProjectAction,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Project {
    /// Unique, unless two admins created it concurrently.
    pub name: String,
    /// The members that get the keys of new files, as long as they are in the group.
    pub roster: BTreeSet<MemberId>,
    /// The members that have ever been on the roster. Only their files belong to the project.
    pub added_ids: BTreeSet<MemberId>,
    pub is_closed: bool,
    updates: BTreeMap<EntryId, Update>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Projects {
    projects: BTreeMap<ProjectId, Project>,
    /// The `Require` entries that no valid one replaces, and what each says.
    pub(crate) requirements: BTreeMap<EntryId, bool>,
}

/// What some updates say about each member.
#[derive(Default)]
struct Tally {
    added_ids: BTreeSet<MemberId>,
    /// The removals that no valid addition of that member cites.
    open_removals: BTreeSet<(MemberId, EntryId)>,
}

impl Tally {
    fn new<'a>(updates: impl Iterator<Item = (&'a EntryId, &'a Update)> + Clone) -> Self {
        let mut tally = Self::default();
        for (entry_id, update) in updates.clone() {
            if let ProjectAction::RemoveMembers(member_ids) = &update.action {
                tally.open_removals.extend(member_ids.iter().map(|member_id| (*member_id, *entry_id)));
            }
        }
        for (_, update) in updates.filter(|(_, update)| update.is_valid) {
            if let ProjectAction::AddMembers(member_ids) = &update.action {
                let member_ids = BTreeSet::from_iter(member_ids.iter().copied());
                (tally.open_removals)
                    .retain(|(id, removal)| !member_ids.contains(id) || !update.parent_ids.contains(removal));
                tally.added_ids.extend(member_ids);
            }
        }
        tally
    }

    fn compute_roster(&self) -> BTreeSet<MemberId> {
        &self.added_ids - &self.open_removals.iter().map(|(member_id, _)| *member_id).collect()
    }
}

impl Project {
    /// Returns the updates that no other cites, valid ones first.
    pub(crate) fn list_latest_updates(&self) -> Vec<EntryId> {
        let cited_ids = BTreeSet::from_iter(self.updates.values().flat_map(|update| &update.parent_ids));
        let mut entry_ids = Vec::from_iter(self.updates.keys().filter(|id| !cited_ids.contains(id)).copied());
        entry_ids.sort_by_key(|entry_id| !self.updates[entry_id].is_valid);
        entry_ids
    }

    /// Returns the removals that keep one of `member_ids` off the roster.
    pub(crate) fn list_open_removals(&self, member_ids: &BTreeSet<MemberId>) -> BTreeSet<EntryId> {
        let removals = Tally::new(self.updates.iter()).open_removals.into_iter();
        removals.filter(|(member_id, _)| member_ids.contains(member_id)).map(|(_, entry_id)| entry_id).collect()
    }

    /// Returns the members on the roster that a valid request names, if that cites each of their removals.
    pub(crate) fn list_history_members(&self) -> BTreeSet<MemberId> {
        let mut requested_ids = BTreeSet::new();
        for (entry_id, update) in self.updates.iter().filter(|(_, update)| update.is_valid) {
            let ProjectAction::RequestHistory(member_ids) = &update.action else { continue };
            let (cited_updates, mut member_ids) =
                (self.list_cited_updates(&[*entry_id]), BTreeSet::from_iter(member_ids));
            for (_, later) in self.updates.iter().filter(|(entry_id, _)| !cited_updates.contains_key(entry_id)) {
                if let ProjectAction::RemoveMembers(removed_ids) = &later.action {
                    member_ids.retain(|member_id| !removed_ids.contains(member_id));
                }
            }
            requested_ids.extend(member_ids);
        }
        &requested_ids & &self.roster
    }

    /// Returns the members that are on the roster now, and that were on it after `change_ids` and the updates that those
    /// cite, except for removals that are not valid. Hashes link the updates, so no admin can backdate an addition.
    fn list_entitled_members(&self, change_ids: &[EntryId]) -> BTreeSet<MemberId> {
        let updates = self.list_cited_updates(change_ids);
        let valid_updates = updates.iter().map(|(id, update)| (*id, *update)).filter(|(_, update)| update.is_valid);
        &Tally::new(valid_updates).compute_roster() & &self.roster
    }

    /// Returns `change_ids`, and the updates that they cite directly or through others.
    fn list_cited_updates(&self, change_ids: &[EntryId]) -> BTreeMap<&EntryId, &Update> {
        let (mut updates, mut worklist) = (BTreeMap::new(), change_ids.to_vec());
        while let Some(entry_id) = worklist.pop() {
            if let Some((entry_id, update)) = self.updates.get_key_value(&entry_id)
                && updates.insert(entry_id, update).is_none()
            {
                worklist.extend(&update.parent_ids);
            }
        }
        updates
    }
}

impl Projects {
    pub fn get_project(&self, project_id: ProjectId) -> Option<&Project> {
        self.projects.get(&project_id)
    }

    pub fn is_empty(&self) -> bool {
        self.projects.is_empty()
    }

    /// Iterates by project ID.
    pub fn iter_projects(&self) -> impl Iterator<Item = (ProjectId, &Project)> {
        self.projects.iter().map(|(project_id, project)| (*project_id, project))
    }

    pub fn is_on_roster(&self, project_id: ProjectId, member_id: MemberId) -> bool {
        self.get_project(project_id).is_some_and(|project| project.roster.contains(&member_id))
    }

    /// Whether a share must name a project or the whole group.
    pub fn is_audience_required(&self) -> bool {
        self.requirements.values().any(|is_required| *is_required)
    }

    /// Whether the author of `entry` had seen an update of its project that the author of `other` had not.
    pub fn cites_later_update(&self, entry: &VerifiedEntry, other: &VerifiedEntry) -> bool {
        let Some((scope, other_scope)) = entry.read_project_scope().zip(other.read_project_scope()) else {
            return false;
        };
        scope.change_ids != other_scope.change_ids
            && self.get_project(scope.project_id).is_some_and(|project| {
                let known_updates = project.list_cited_updates(&other_scope.change_ids);
                scope.change_ids.iter().any(|entry_id| !known_updates.contains_key(entry_id))
            })
    }

    /// Returns the members that may still get the key of an entry with `scope` without a reshare.
    pub(crate) fn list_entitled_members(&self, scope: &ProjectScope) -> BTreeSet<MemberId> {
        let project = self.get_project(scope.project_id);
        project.map(|project| project.list_entitled_members(&scope.change_ids)).unwrap_or_default()
    }
}

impl Log {
    pub fn get_projects(&self) -> &Projects {
        self.projects.get_or_init(|| self.compute_projects())
    }

    fn compute_projects(&self) -> Projects {
        let is_admin = |author| self.membership.iter_admissions(author).any(|admission| admission.role == Role::Admin);
        let entries = self.project_changes.iter().filter(|(author, _)| is_admin(**author)).flat_map(|(_, all)| all);
        let (mut names, mut updates) = (Vec::new(), BTreeMap::<ProjectId, BTreeMap<_, _>>::new());
        let (mut requirements, mut replaced_requirements) = (BTreeMap::new(), BTreeSet::<EntryId>::new());
        for (entry, change) in entries {
            let is_valid = self.membership.get_decision_validity(entry) == Validity::Valid;
            match change.clone() {
                ProjectChange::Create { name } => {
                    names.push((ProjectId::from_bytes(*entry.id().as_bytes()), name, is_valid));
                }
                ProjectChange::Update { project_id, parent_ids, action } => {
                    updates.entry(project_id).or_default().insert(entry.id(), Update { is_valid, parent_ids, action });
                }
                ProjectChange::Require { is_required, replaced_ids } => {
                    requirements.insert(entry.id(), is_required);
                    replaced_requirements.extend(replaced_ids.iter().filter(|_| is_valid));
                }
            }
        }
        requirements.retain(|entry_id, _| !replaced_requirements.contains(entry_id));
        let projects = names.into_iter().filter_map(|(project_id, name, is_valid)| {
            let updates = updates.remove(&project_id).unwrap_or_default();
            let tally = Tally::new(updates.iter());
            let is_closed = updates.values().any(|update| update.is_valid && update.action == ProjectAction::Close);
            // Another admin's update confirms a project whose creator was removed.
            let exists = is_valid || updates.values().any(|update| update.is_valid);
            let roster = tally.compute_roster();
            exists.then_some((project_id, Project { name, roster, added_ids: tally.added_ids, is_closed, updates }))
        });
        Projects { projects: projects.collect(), requirements }
    }
}
