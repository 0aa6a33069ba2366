//! Lists a directory tree without following symbolic links.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::error::{IoContext, Result, StoreError};
use crate::listing::{Entry, EntryKind, MAX_DIRECTORY_ENTRY_COUNT};
use crate::system_names::is_excluded_name;

/// Returns `root` and everything below it in path order, each with the result of `summarize` for its metadata.
/// Recycle bins, snapshots and similar system items below `root` are neither listed nor opened.
pub(crate) fn scan_tree<T>(root: &Path, summarize: impl Fn(&Metadata) -> T) -> Result<Vec<(Entry, T)>> {
    scan_entries(root, is_excluded_name, summarize)
}

/// As [`scan_tree`], with the system items.
pub(crate) fn scan_whole_tree<T>(root: &Path, summarize: impl Fn(&Metadata) -> T) -> Result<Vec<(Entry, T)>> {
    scan_entries(root, |_| false, summarize)
}

fn scan_entries<T>(
    root: &Path,
    is_excluded: fn(&OsStr) -> bool,
    summarize: impl Fn(&Metadata) -> T,
) -> Result<Vec<(Entry, T)>> {
    let mut entries = Vec::new();
    let mut pending_paths = vec![PathBuf::new()];
    while let Some(relative_path) = pending_paths.pop() {
        let path = root.join(&relative_path);
        // A directory is inspected before it is listed, so an entry added in between changes its version.
        let metadata = fs::symlink_metadata(&path).add_context("inspect", &path)?;
        if metadata.is_dir() {
            for child in fs::read_dir(&path).add_context("list", &path)? {
                let name = child.add_context("list", &path)?.file_name();
                if !is_excluded(&name) {
                    pending_paths.push(relative_path.join(name));
                }
                if entries.len() + pending_paths.len() >= MAX_DIRECTORY_ENTRY_COUNT {
                    let reason = format!("it has over {MAX_DIRECTORY_ENTRY_COUNT} entries; share its subdirectories");
                    return Err(StoreError::UnsupportedSource { path: root.to_owned(), reason });
                }
            }
        }
        let entry = Entry {
            path: relative_path.into_os_string().into_vec(),
            modified_seconds: metadata.mtime(),
            modified_nanoseconds: metadata.mtime_nsec() as u32,
            kind: read_entry_kind(&path, &metadata)?,
        };
        entries.push((entry, summarize(&metadata)));
    }
    entries.sort_unstable_by(|(left, _), (right, _)| left.path.cmp(&right.path));
    Ok(entries)
}

pub(crate) fn read_entry_kind(path: &Path, metadata: &Metadata) -> Result<EntryKind> {
    if metadata.is_file() {
        Ok(EntryKind::File { size_bytes: metadata.len(), is_executable: metadata.mode() & 0o100 != 0 })
    } else if metadata.is_dir() {
        Ok(EntryKind::Directory)
    } else if metadata.is_symlink() {
        Ok(EntryKind::Symlink {
            target: fs::read_link(path).add_context("read link", path)?.into_os_string().into_vec(),
        })
    } else {
        let reason = "it is a FIFO, socket or device; only regular files and directories can be shared".into();
        Err(StoreError::UnsupportedSource { path: path.to_owned(), reason })
    }
}
