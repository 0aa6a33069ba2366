//! Links each share of a watch to the earlier shares of the same item.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use reelswarm_crypto::FileId;
use reelswarm_log::FileState;
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::tracked_map::TrackedMap;
use crate::catalog::find_file_name;

/// The first version of each item. Unlike a later one, it identifies the stack after its retraction too.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct VersionStacks(pub TrackedMap<FileId>);

impl VersionStacks {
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
}

/// Distinguishes names that are not UTF-8, which a lossy conversion would link to each other.
pub(super) fn build_key(path: &Path) -> String {
    path.file_name().unwrap_or_default().as_bytes().escape_ascii().to_string()
}
