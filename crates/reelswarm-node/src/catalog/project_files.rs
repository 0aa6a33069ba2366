//! The decrypted names and tags of project files, and what a missing one means for a name that a user types.
//!
//! Invariant: a name never selects a file of a project that has a later file whose name this device cannot read.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{
    Audience, EntryId, FileSnapshot, FileState, Log, MemberId, PrivateDescription, ProjectId, ResolveError,
    VerifiedEntry, are_names_equivalent,
};

use super::Catalog;

#[derive(Clone)]
pub(super) struct OpenedFile {
    pub project_id: ProjectId,
    /// `None` without the key.
    pub private: Option<Arc<PrivateDescription>>,
}

/// The project files of one snapshot, by the entry that describes each.
#[derive(Default)]
pub(super) struct OpenedFiles {
    /// The [`Log::key_version`] at which the keys were missing.
    key_version: u64,
    files: HashMap<EntryId, OpenedFile>,
}

impl OpenedFiles {
    pub fn get_file(&self, entry: &VerifiedEntry) -> Option<&OpenedFile> {
        self.files.get(&entry.id())
    }

    pub fn get_description(&self, entry: &VerifiedEntry) -> Option<&PrivateDescription> {
        self.get_file(entry)?.private.as_deref()
    }
}

/// The names of the projects, and whose files count for each.
pub(super) struct ProjectLabels {
    projects: HashMap<ProjectId, (String, BTreeSet<MemberId>)>,
    member_ids: HashMap<DeviceId, MemberId>,
}

impl ProjectLabels {
    pub fn new(log: &Log) -> Self {
        let projects = log.get_projects().iter_projects();
        let projects =
            HashMap::from_iter(projects.map(|(id, project)| (id, (project.name.clone(), project.added_ids.clone()))));
        let device_ids = log.iter_member_names().map(|(device_id, _)| device_id).take_while(|_| !projects.is_empty());
        Self { member_ids: device_ids.filter_map(|id| Some((id, log.get_member_id(id)?))).collect(), projects }
    }

    /// As [`find_project_name`].
    pub fn get_name(&self, project_id: ProjectId, sharing_device: DeviceId) -> Option<&str> {
        let (name, added_ids) = self.projects.get(&project_id)?;
        added_ids.contains(self.member_ids.get(&sharing_device)?).then_some(name)
    }
}

/// Returns `None` if the sharer of `file_id` has never been in the project, since anyone can name one in a share.
pub(crate) fn find_project_name(log: &Log, project_id: ProjectId, file_id: FileId) -> Option<String> {
    let project =
        log.get_projects().get_project(project_id).filter(|_| log.is_project_member_file(project_id, file_id));
    project.map(|project| project.name.clone())
}

/// Whether the file of `unreadable`, whose name `device_id` cannot decrypt, may be a later cut than that of `matched`.
pub(crate) fn may_be_later_cut(
    log: &Log,
    device_id: DeviceId,
    unreadable: &VerifiedEntry,
    matched: &VerifiedEntry,
) -> bool {
    // An adoption has the time of its original, but another link and a later roster.
    let original_id = matched.file_id().and_then(|file_id| log.iter_originals(file_id).last());
    let matched = original_id.and_then(|file_id| log.get_describing_entry(file_id)).map_or(matched, |(_, entry)| entry);
    let (Some(project_id), Some(file), Some(matched_file)) =
        (matched.read_project_id(), unreadable.view_file(), matched.view_file())
    else {
        return false;
    };
    // Within one second, a member of the project has just been added, and a former member has just been removed.
    let is_member = log.is_in_audience(Audience::Project(project_id), device_id);
    let is_later = (file.shared_at_unix_seconds, !is_member) > (matched_file.shared_at_unix_seconds, false);
    // A link and a cited roster do not depend on the sharer's clock.
    let is_later_version = || {
        unreadable.read_version_number() > matched.read_version_number()
            && (log.get_version_stack(matched_file.file_id))
                .is_ok_and(|stack| stack.iter_versions().any(|version| version.file_id == file.file_id))
    };
    unreadable.read_project_id() == Some(project_id)
        && (is_later || is_later_version() || log.get_projects().cites_later_update(unreadable, matched))
        && log.is_project_member_file(project_id, file.file_id)
}

impl Catalog {
    /// Decrypts only what the previous call has not, a batch at a time.
    pub(super) fn open_project_files(&self, snapshot: &FileSnapshot) -> Arc<OpenedFiles> {
        let (previous, key_version) = (self.opened_files.lock().clone(), self.replica.read_log(Log::key_version));
        let find_previous = |entry: &VerifiedEntry| {
            previous.get_file(entry).filter(|file| file.private.is_some() || previous.key_version == key_version)
        };
        let (known_files, new_files): (Vec<_>, Vec<_>) =
            snapshot.iter_project_files().partition(|file| find_previous(&file.entry).is_some());
        if new_files.is_empty() && known_files.len() == previous.files.len() {
            return previous;
        }
        let known_files =
            known_files.iter().filter_map(|file| Some((file.entry.id(), find_previous(&file.entry)?.clone())));
        let mut files = HashMap::from_iter(known_files);
        self.replica.read_in_batches(&new_files, |replica, batch| {
            files.extend(batch.iter().map(|file| {
                let private = replica.open_description(&file.entry, &[]).map(Arc::new);
                (file.entry.id(), OpenedFile { project_id: file.project_id, private })
            }));
        });
        let opened_files = Arc::new(OpenedFiles { key_version, files });
        *self.opened_files.lock() = opened_files.clone();
        opened_files
    }

    /// As [`FileSnapshot::resolve_file`], where `selector` also matches the private names.
    pub(super) fn resolve_any_name(&self, snapshot: &FileSnapshot, selector: &str) -> Result<FileId, ResolveError> {
        let opened_files = self.open_project_files(snapshot);
        let (mut matches, mut unreadable_entries) = (Vec::new(), Vec::new());
        for file in snapshot.iter_project_files() {
            match opened_files.get_description(&file.entry) {
                Some(private) if are_names_equivalent(&private.name, selector) => matches.push(file),
                None if file.state.is_listed() || file.state == FileState::Offered => {
                    unreadable_entries.push(&file.entry)
                }
                _ => {}
            }
        }
        let result =
            snapshot.resolve_with_aliases(selector, &matches.iter().filter_map(|file| file.entry.file_id()).collect());
        if result.as_ref().is_ok_and(|file_id| super::selector::has_id_prefix(file_id, selector)) {
            return result;
        }
        matches.retain(|file| file.state.is_listed() || file.state == FileState::Offered);
        let get_rank = |entry: &&VerifiedEntry| {
            (entry.view_file().map(|file| file.shared_at_unix_seconds), entry.read_version_number())
        };
        let newest_match = matches.iter().map(|file| &file.entry).max_by_key(get_rank);
        let (own_id, mut error) = (self.replica.device_id(), None);
        let (own_projects, matched_project) =
            (self.list_own_projects(), newest_match.and_then(|entry| opened_files.get_file(entry)));
        let get_project_id = |entry: &VerifiedEntry| opened_files.get_file(entry).map(|file| file.project_id);
        unreadable_entries.retain(|entry| {
            get_project_id(entry).is_some_and(|id| {
                own_projects.contains(&id) || matched_project.is_some_and(|file| file.project_id == id)
            })
        });
        self.replica.read_in_batches(&unreadable_entries, |replica, batch| {
            let log = replica.log();
            for (entry, (file_id, project_id)) in
                batch.iter().filter_map(|entry| Some((entry, entry.file_id().zip(get_project_id(entry))?)))
            {
                if own_projects.contains(&project_id)
                    && log.has_unresolved_epochs(file_id)
                    && log.is_project_member_file(project_id, file_id)
                    && !log.is_share_lost(file_id)
                {
                    error = Some(ResolveError::PendingName(selector.into()));
                } else if let Some(matched) =
                    newest_match.filter(|matched| error.is_none() && may_be_later_cut(log, own_id, entry, matched))
                {
                    error = matched
                        .file_id()
                        .map(|file_id| ResolveError::UnreadableName { query: selector.into(), file_id });
                }
            }
        });
        error.map_or(result, Err)
    }

    fn list_own_projects(&self) -> BTreeSet<ProjectId> {
        self.replica.read_log(|log| {
            let project_ids = log.get_projects().iter_projects().map(|(project_id, _)| project_id);
            project_ids.filter(|&id| log.is_in_audience(Audience::Project(id), self.replica.device_id())).collect()
        })
    }
}
