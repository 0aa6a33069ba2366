//! Links each share of a watch to the earlier shares of the same item.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, Log};
use serde::{Deserialize, Serialize};

/// The first version of each item. Unlike a later one, it identifies the stack after its retraction too.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct VersionStacks(BTreeMap<String, FileId>);

impl VersionStacks {
    /// Returns the version that the next share of `path` replaces. After a fork, it prefers the branch of the watch.
    pub fn select_replaced(&self, log: &Log, path: &Path) -> Option<FileId> {
        let first_id = *self.0.get(&build_key(path))?;
        let (stack, name) = (log.get_version_stack(first_id).ok()?, path.file_name()?.to_string_lossy());
        let versions = stack
            .iter_versions()
            .filter(|version| matches!(version.state, FileState::Live | FileState::Offered) && !version.is_unconfirmed);
        let replaced = versions.max_by_key(|version| {
            (!version.is_replaced, version.file_id.device() == first_id.device(), version.view_file().name == name)
        });
        replaced.map(|version| version.file_id)
    }

    pub fn start_stack(&mut self, path: &Path, first_id: FileId) {
        self.0.insert(build_key(path), first_id);
    }

    pub fn contains_item(&self, path: &Path) -> bool {
        self.0.contains_key(&build_key(path))
    }

    pub fn retain_items<'a>(&mut self, paths: impl Iterator<Item = &'a PathBuf>) {
        self.0 = paths.filter_map(|path| self.0.remove_entry(&build_key(path))).collect();
    }
}

/// Distinguishes names that are not UTF-8, which a lossy conversion would link to each other.
fn build_key(path: &Path) -> String {
    path.file_name().unwrap_or_default().as_bytes().escape_ascii().to_string()
}
