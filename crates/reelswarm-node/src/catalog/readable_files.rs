//! Follows the set of files that this device can read: those that are live and confirmed, and whose key it has.

use std::collections::{HashMap, HashSet};

use reelswarm_crypto::{FileId, ShareKind};
use reelswarm_log::{FileMatch, FileSnapshot, FileState};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::project_files::ProjectLabels;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadableFile {
    pub file_id: FileId,
    /// Of a project file, the private name.
    pub name: String,
    pub size_bytes: u64,
    pub sharer: String,
    /// Absent if the whole group gets the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    pub is_directory: bool,
    pub shared_at: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReadableChanges {
    pub added: Vec<ReadableFile>,
    pub removed: Vec<FileId>,
}

pub(crate) struct ReadableFiles {
    catalog: Catalog,
    /// The inputs of the previous scan: the files, the log's `key_version`, and whether this device was removed.
    inputs: Option<(FileSnapshot, u64, bool)>,
    /// Whether the key of each live file was usable at that `key_version`.
    key_states: HashMap<FileId, bool>,
    reported_ids: HashSet<FileId>,
}

impl ReadableFiles {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, inputs: None, key_states: HashMap::new(), reported_ids: HashSet::new() }
    }

    /// Returns the difference from the previous call, or all files. It blocks for a scan unless the log is unchanged.
    pub fn take_changes(&mut self) -> ReadableChanges {
        let (snapshot, key_version, is_removed) = self.catalog.replica.read_replica(|replica| {
            (replica.log().snapshot_files(), replica.log().key_version(), replica.is_removed())
        });
        match &self.inputs {
            Some((_, version, was_removed)) if (*version, *was_removed) != (key_version, is_removed) => {
                self.key_states.clear()
            }
            Some((previous, ..)) if previous.has_same_shards(&snapshot) => return ReadableChanges::default(),
            _ => {}
        }
        let mut files = Vec::from_iter(snapshot.iter_file_views(|state| state == FileState::Live && !is_removed));
        files.retain(|file| !snapshot.is_file_unconfirmed(file.view.file_id));
        self.check_new_keys(&files);
        files.retain(|file| self.key_states[&file.view.file_id]);

        let readable_ids = HashSet::<_>::from_iter(files.iter().map(|file| file.view.file_id));
        let removed = Vec::from_iter(self.reported_ids.extract_if(|file_id| !readable_ids.contains(file_id)));
        files.retain(|file| !self.reported_ids.contains(&file.view.file_id));
        let added = self.describe_files(&snapshot, files);
        self.reported_ids.extend(added.iter().map(|file| file.file_id));
        self.inputs = Some((snapshot, key_version, is_removed));
        ReadableChanges { added, removed }
    }

    fn check_new_keys(&mut self, files: &[FileMatch]) {
        let file_ids = files.iter().map(|file| file.view.file_id);
        let new_ids = Vec::from_iter(file_ids.filter(|file_id| !self.key_states.contains_key(file_id)));
        self.catalog.replica.read_in_batches(&new_ids, |replica, batch| {
            let has_key =
                |file_id| replica.unwrap_file_key(file_id).is_ok() && !replica.is_delivery_unconfirmed(file_id);
            self.key_states.extend(batch.iter().map(|&file_id| (file_id, has_key(file_id))));
        });
    }

    /// Omits a file whose sharer has never been in the project that it names, since anyone can name one.
    fn describe_files(&self, snapshot: &FileSnapshot, files: Vec<FileMatch>) -> Vec<ReadableFile> {
        let (member_names, labels): (HashMap<_, _>, _) = self.catalog.replica.read_log(|log| {
            (log.iter_member_names().map(|(id, name)| (id, name.to_owned())).collect(), ProjectLabels::new(log))
        });
        let opened_files = self.catalog.open_project_files(snapshot);
        let describe_file = |FileMatch { entry, view, .. }| {
            let (name, project) = match opened_files.get_file(entry) {
                Some(opened) => {
                    (&*opened.private.as_ref()?.name, Some(labels.get_name(opened.project_id, entry.author())?))
                }
                None => (view.name, None),
            };
            Some(ReadableFile {
                file_id: view.file_id,
                name: name.to_owned(),
                size_bytes: view.size_bytes,
                sharer: member_names.get(&entry.author())?.clone(),
                project: project.map(str::to_owned),
                is_directory: view.kind == ShareKind::Directory,
                shared_at: view.shared_at_unix_seconds,
            })
        };
        files.into_iter().filter_map(describe_file).collect()
    }
}
