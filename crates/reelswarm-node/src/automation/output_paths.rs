//! Chooses the directory of each output of a subscription. It creates nothing: the job does that.
//!
//! Invariant: a path has only visible components below the rule's directory, and none of its existing directories is a
//! symbolic link, a data directory or an output.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use reelswarm_store::check_not_private;

use crate::blocking::run_blocking;
use crate::config::Subscription;
use crate::data_directory::describe_io_error;
use crate::error::{ErrorKind, NodeError};
use crate::jobs::{
    NameAllocator, decode_output_time, derive_output_name, is_output_time, read_delivery_time, split_share_path,
};
use crate::text::fold_text;

/// The deeper directories of a name become a part of the output's own name.
const MAX_DEPTH: usize = 32;
/// The same for a longer path. It leaves 400 bytes of `PATH_MAX` for a staging directory and the output's name.
const MAX_DIRECTORY_PATH_BYTES: usize = if cfg!(target_os = "macos") { 1024 } else { 4096 } - 400;
/// Leaves room for the suffix of a substitute within 255 bytes.
const MAX_SUBSTITUTE_STEM_BYTES: usize = 230;

impl Subscription {
    /// Programs run what is in some visible subdirectories of a home directory, such as `bin` or `Library/LaunchAgents`.
    pub(super) async fn check_root_directory(&self) -> Result<(), NodeError> {
        let Some(home_directory) = std::env::home_dir().filter(|_| self.preserve_paths) else { return Ok(()) };
        match tokio::try_join!(tokio::fs::canonicalize(home_directory), tokio::fs::canonicalize(&*self.directory)) {
            Ok((home_directory, directory)) if home_directory.starts_with(&directory) => {
                let message = format!(
                    "preserving paths in {directory:?} would let any member add files throughout your home directory; \
                     use a directory of its own"
                );
                Err(NodeError::new(ErrorKind::Usage, message))
            }
            _ => Ok(()),
        }
    }
}

/// The paths that are taken below the directory of `rule`, for one batch of files.
pub(super) struct OutputPaths<'a> {
    rule: &'a Subscription,
    /// The outputs of the unfinished jobs.
    pending_paths: BTreeSet<PathBuf>,
    names: BTreeMap<PathBuf, NameAllocator>,
}

impl<'a> OutputPaths<'a> {
    pub fn new(rule: &'a Subscription, pending_paths: impl Iterator<Item = PathBuf>) -> Self {
        Self { rule, pending_paths: pending_paths.collect(), names: BTreeMap::new() }
    }

    /// Returns the directory of the share `share_name`, and the rest of that name.
    pub async fn select_directory(&self, share_name: &str) -> (PathBuf, String) {
        let mut directory = self.rule.directory.to_path_buf();
        if !self.rule.preserve_paths {
            return (directory, share_name.to_owned());
        }
        let (mut names, last_name) = split_share_path(share_name);
        let mut depth = 0;
        for name in names.iter().take(MAX_DEPTH) {
            let path = self.select_subdirectory(&directory, &derive_output_name(name)).await;
            if path.as_os_str().len() > MAX_DIRECTORY_PATH_BYTES {
                break;
            }
            (directory, depth) = (path, depth + 1);
        }
        names.push(last_name);
        (directory, names[depth..].join("/"))
    }

    /// Returns `name` in `parent`, or the first usable one of `NAME_directory`, `NAME_directory_02` and so on.
    async fn select_subdirectory(&self, parent: &Path, name: &str) -> PathBuf {
        let (stem, mut path) = (&name[..name.floor_char_boundary(MAX_SUBSTITUTE_STEM_BYTES)], parent.join(name));
        let mut index = 0;
        while !self.is_usable_directory(&path).await {
            index += 1;
            path.set_file_name(if index == 1 {
                format!("{stem}_directory")
            } else {
                format!("{stem}_directory_{index:02}")
            });
        }
        path
    }

    /// A path that cannot be inspected counts as usable, so that only its job fails, and not the rule.
    async fn is_usable_directory(&self, path: &Path) -> bool {
        if tokio::fs::symlink_metadata(path).await.is_err() {
            let fold_name = |path: &Path| path.file_name().map(|name| fold_text(&name.to_string_lossy()));
            let (parent, name) = (path.parent().unwrap_or(path), fold_name(path));
            return !self
                .iter_pending_paths(parent)
                .any(|other| other.parent() == Some(parent) && fold_name(other) == name);
        }
        let path = path.to_owned();
        let is_usable = move || {
            // A further file would mix two shares.
            let is_output = |item: &fs::Metadata| {
                item.modified().is_ok_and(|time| has_output_mark(&path, time))
                    || read_delivery_time(&path).is_ok_and(|time| time.is_some())
            };
            path.symlink_metadata().is_ok_and(|item| item.is_dir() && !is_output(&item))
                && check_not_private(&path).is_ok()
        };
        tokio::task::spawn_blocking(is_usable).await.unwrap_or(true)
    }

    fn iter_pending_paths(&self, directory: &Path) -> impl Iterator<Item = &PathBuf> {
        self.pending_paths.range(directory.to_owned()..).take_while(move |path| path.starts_with(directory))
    }

    /// Returns the names in `directory`, with those that the unfinished jobs will create.
    pub async fn load_names(&mut self, directory: &Path) -> Result<&mut NameAllocator, NodeError> {
        if !self.names.contains_key(directory) {
            let mut names = match list_directory_names(directory.to_owned()).await {
                // It does not exist yet, or its job reports the error.
                Err(_) if directory != &*self.rule.directory => Vec::new(),
                result => result?,
            };
            let pending_names =
                self.iter_pending_paths(directory).filter_map(|path| path.strip_prefix(directory).ok()?.iter().next());
            names.extend(pending_names.filter_map(OsStr::to_str).map(str::to_owned));
            self.names.insert(directory.to_owned(), NameAllocator::new(names));
        }
        Ok(self.names.get_mut(directory).expect("it has been inserted"))
    }

    /// Also takes the names of the directories that the job will create.
    pub fn add_pending_path(&mut self, path: PathBuf) {
        for (parent, child) in path.ancestors().skip(1).zip(path.ancestors()) {
            if let Some((names, name)) = self.names.get_mut(parent).zip(child.file_name()) {
                names.take_name(&name.to_string_lossy());
            }
        }
        self.pending_paths.insert(path);
    }
}

/// Whether a subscription has given the item `path` its mtime `modified_at`.
pub(super) fn has_output_mark(path: &Path, modified_at: SystemTime) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    decode_output_time(modified_at).is_some_and(|milliseconds| is_output_time(&name, milliseconds))
}

async fn list_directory_names(directory: PathBuf) -> Result<Vec<String>, NodeError> {
    run_blocking(move || {
        let list_names = || -> io::Result<Vec<String>> {
            fs::read_dir(&directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        };
        list_names().map_err(describe_io_error("list", &directory))
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::path::Component;

    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[tokio::test]
    async fn random_names_stay_below_the_directory_and_no_output_is_the_parent_of_another() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        std::os::unix::fs::symlink("..", root.join("a")).unwrap();
        fs::write(root.join("b"), "").unwrap();
        let rule = serde_json::from_value(serde_json::json!({ "directory": root, "preserve_paths": true })).unwrap();
        let (mut paths, mut rng) = (OutputPaths::new(&rule, std::iter::empty()), rand::rngs::StdRng::seed_from_u64(1));
        let mut outputs = vec![root.join("a"), root.join("b")];
        for _ in 0..300 {
            let tokens = ["/", "/", "/", ".", "..", "\\", "\0", "a", "b", "c", "C", "é", &"字".repeat(40)];
            let share_name: String =
                (0..1 << rng.random_range(0..8)).map(|_| *tokens.choose(&mut rng).unwrap()).collect();
            let (parent, name) = paths.select_directory(&share_name).await;
            let path = parent.join(paths.load_names(&parent).await.unwrap().allocate_name(&name, 0).name);
            let components = Vec::from_iter(path.strip_prefix(root).unwrap().components());
            let is_visible = |component: &Component| matches!(component, Component::Normal(name) if name.len() <= 255 && name.as_encoded_bytes()[0] != b'.');
            assert!(components.len() <= MAX_DEPTH + 1 && components.iter().all(is_visible), "{path:?}");
            assert!(outputs.iter().all(|other| !path.starts_with(other) && !other.starts_with(&path)), "{path:?}");
            paths.add_pending_path(path.clone());
            outputs.push(path);
        }
    }
}
