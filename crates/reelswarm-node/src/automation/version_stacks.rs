//! Links each share of a watch to the earlier shares of the same item.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::table::REMOVED_EXTENSION;
use crate::blocking::run_blocking;
use crate::catalog::find_file_name;
use crate::data_directory::{decode_line, list_record_paths};
use crate::error::NodeError;
use crate::local_path::LocalPath;

/// The first version of each item. Unlike a later one, it identifies the stack after its retraction too.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct VersionStacks(BTreeMap<String, FileId>);

/// The fields of a watch's state that another watch can inherit.
#[derive(Deserialize)]
struct InheritedState {
    /// Absent in the state of an earlier release.
    directory: Option<InheritedDirectory>,
    stacks: VersionStacks,
}

#[derive(Deserialize)]
struct InheritedDirectory {
    path: LocalPath,
}

impl VersionStacks {
    /// Returns the stacks of the other watches, removed or not, on the canonical `directory`. They belong to its items,
    /// so a change of a rule must not end them. `state_path` is that of the new watch.
    pub async fn load_inherited(state_path: &Path, directory: &LocalPath) -> Result<Self, NodeError> {
        let (state_path, directory) = (state_path.to_owned(), directory.clone());
        run_blocking(move || {
            let mut paths = list_record_paths(state_path.parent().expect("the path is inside the data directory"))?;
            paths
                .retain(|path| path.extension().is_some_and(|actual| actual == "state" || actual == REMOVED_EXTENSION));
            paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
            let mut stacks = Self::default();
            for path in paths {
                // The damaged state of another rule must not stop this one.
                if let Ok(Ok(state)) = decode_line::<InheritedState>(&fs::read(&path).unwrap_or_default(), &path)
                    && (path.file_stem() == state_path.file_stem()
                        || state.directory.is_some_and(|other| other.path == directory))
                {
                    stacks.0.extend(state.stacks.0);
                }
            }
            Ok::<_, NodeError>(stacks)
        })
        .await
    }

    /// Returns the version that the next share of `path` replaces. After a fork, it prefers the branch of the watch.
    pub fn select_replaced(&self, replica: &Replica, path: &Path) -> Option<FileId> {
        let first_id = *self.0.get(&build_key(path))?;
        let (stack, name) = (replica.log().get_version_stack(first_id).ok()?, path.file_name()?.to_string_lossy());
        let versions = stack
            .iter_versions()
            .filter(|version| matches!(version.state, FileState::Live | FileState::Offered) && !version.is_unconfirmed);
        let replaced = versions.max_by_key(|version| {
            let has_same_name = find_file_name(replica, version.file_id).is_some_and(|other| other == name);
            (!version.is_replaced, version.file_id.device() == first_id.device(), has_same_name)
        });
        replaced.map(|version| version.file_id)
    }

    pub fn start_stack(&mut self, path: &Path, first_id: FileId) {
        self.0.insert(build_key(path), first_id);
    }

    /// Iterates over the key and the first version of each item.
    pub fn iter_first_versions(&self) -> impl Iterator<Item = (String, FileId)> {
        self.0.iter().map(|(key, file_id)| (key.clone(), *file_id))
    }

    pub fn contains_item(&self, path: &Path) -> bool {
        self.0.contains_key(&build_key(path))
    }

    pub fn retain_items<'a>(&mut self, paths: impl Iterator<Item = &'a PathBuf>) {
        self.0 = paths.filter_map(|path| self.0.remove_entry(&build_key(path))).collect();
    }
}

/// Distinguishes names that are not UTF-8, which a lossy conversion would link to each other.
pub(super) fn build_key(path: &Path) -> String {
    path.file_name().unwrap_or_default().as_bytes().escape_ascii().to_string()
}
