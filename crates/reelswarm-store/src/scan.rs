//! Lists a directory tree.

use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use reelswarm_sys::{MOUNT_NAME, list_named_mounts};

use crate::error::{IoContext, Result, StoreError};
use crate::listing::{Entry, EntryKind, MAX_DIRECTORY_ENTRY_COUNT, is_contained_target};
use crate::private_files::{check_apart_from_mounts, check_item_not_private};
use crate::system_names::{is_excluded_name, is_system_path};

/// What a scan does with a symbolic link whose target may be outside the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkPolicy {
    /// Lists the link, which a share refuses.
    Keep,
    /// Lists its target under the name of the link.
    FollowExternal,
}

impl LinkPolicy {
    pub fn new(should_follow_links: bool) -> Self {
        if should_follow_links { Self::FollowExternal } else { Self::Keep }
    }
}

/// The root of a scan, or the target of a followed link.
struct Subtree {
    path: PathBuf,
    /// Its name in the scan.
    relative_path: PathBuf,
    /// The canonical paths of the followed links that lead to it.
    link_paths: Vec<PathBuf>,
}

/// Returns `root` and everything below it in path order, each with the result of `summarize` for its metadata.
/// Recycle bins, snapshots and similar system items below `root` are neither listed nor opened.
pub fn scan_tree<T>(root: &Path, summarize: impl Fn(&Metadata) -> T) -> Result<Vec<(Entry, T)>> {
    scan_entries(root, LinkPolicy::Keep, is_excluded_name, |_, metadata, _| Ok(summarize(metadata)))
}

/// As [`scan_tree`], with the system items.
pub fn scan_whole_tree<T>(root: &Path, summarize: impl Fn(&Metadata) -> T) -> Result<Vec<(Entry, T)>> {
    scan_entries(root, LinkPolicy::Keep, |_| false, |_, metadata, _| Ok(summarize(metadata)))
}

/// As [`scan_tree`]. `summarize` also gets the path of each item, and whether that is the target of a followed link.
/// Fails if the tree has a private item of a data directory, or an item of a `reelswarm mount`.
pub(crate) fn scan_source<T>(
    root: &Path,
    link_policy: LinkPolicy,
    mut summarize: impl FnMut(&Path, &Metadata, bool) -> T,
) -> Result<Vec<(Entry, T)>> {
    let mount_points = list_named_mounts(MOUNT_NAME);
    check_apart_from_mounts(root, &mount_points)?;
    scan_entries(root, link_policy, is_excluded_name, |path, metadata, is_followed| {
        // The listing is sent before any file is opened, so the mount's refusal of an open would not protect the names.
        if is_followed {
            check_apart_from_mounts(path, &mount_points)?;
        }
        check_item_not_private(path).map(|()| summarize(path, metadata, is_followed))
    })
}

fn scan_entries<T>(
    root: &Path,
    link_policy: LinkPolicy,
    is_excluded: fn(&OsStr) -> bool,
    mut summarize: impl FnMut(&Path, &Metadata, bool) -> Result<T>,
) -> Result<Vec<(Entry, T)>> {
    let mut entries = Vec::new();
    let subtree = Subtree { path: root.to_owned(), relative_path: PathBuf::new(), link_paths: Vec::new() };
    // Each path is relative to its subtree.
    let mut pending_paths = vec![(Rc::new(subtree), PathBuf::new())];
    while let Some((subtree, inner_path)) = pending_paths.pop() {
        let [path, relative_path] = [&subtree.path, &subtree.relative_path].map(|base| join_path(base, &inner_path));
        let (metadata, kind, names) = match inspect_item(&path) {
            Err(StoreError::Io { cause, .. }) if is_inaccessible(&cause) && is_system_path(&relative_path) => continue,
            result => result?,
        };
        if let (EntryKind::Symlink { target }, LinkPolicy::FollowExternal) = (&kind, link_policy)
            && !is_contained_target(inner_path.as_os_str().as_bytes(), target)
        {
            pending_paths.push((Rc::new(follow_link(&subtree, &path, relative_path)?), PathBuf::new()));
            continue;
        }
        for name in names.into_iter().flatten() {
            let name = name.add_context("list", &path)?.file_name();
            if !is_excluded(&name) {
                pending_paths.push((subtree.clone(), inner_path.join(name)));
            }
            if entries.len() + pending_paths.len() >= MAX_DIRECTORY_ENTRY_COUNT {
                let reason = format!("it has over {MAX_DIRECTORY_ENTRY_COUNT} entries; share its subdirectories");
                return Err(StoreError::UnsupportedSource { path: root.to_owned(), reason });
            }
        }
        let entry = Entry {
            path: relative_path.into_os_string().into_vec(),
            modified_seconds: metadata.mtime(),
            modified_nanoseconds: metadata.mtime_nsec() as u32,
            kind,
        };
        let is_followed = !subtree.link_paths.is_empty() && inner_path.as_os_str().is_empty();
        entries.push((entry, summarize(&path, &metadata, is_followed)?));
    }
    entries.sort_unstable_by(|(left, _), (right, _)| left.path.cmp(&right.path));
    Ok(entries)
}

/// Adds no trailing slash for an empty `suffix`.
fn join_path(base: &Path, suffix: &Path) -> PathBuf {
    if suffix.as_os_str().is_empty() { base.to_owned() } else { base.join(suffix) }
}

/// A directory is inspected before it is listed, so an entry added in between changes its version.
fn inspect_item(path: &Path) -> Result<(Metadata, EntryKind, Option<fs::ReadDir>)> {
    let metadata = fs::symlink_metadata(path).add_context("inspect", path)?;
    let kind = read_entry_kind(path, &metadata)?;
    let names = metadata.is_dir().then(|| fs::read_dir(path)).transpose().add_context("list", path)?;
    Ok((metadata, kind, names))
}

/// Whether an item has disappeared, or belongs to another user.
pub(crate) fn is_inaccessible(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied)
}

fn follow_link(parent: &Subtree, link_path: &Path, relative_path: PathBuf) -> Result<Subtree> {
    let refuse_link = |defect: String| {
        let reason = format!("it is a symbolic link to {:?}, {defect}", fs::read_link(link_path).unwrap_or_default());
        StoreError::UnsupportedSource { path: link_path.to_owned(), reason }
    };
    let path = fs::canonicalize(link_path)
        .map_err(|error| refuse_link(format!("which cannot be opened: {error}; connect its volume")))?;
    let link_directory = fs::canonicalize(link_path.with_file_name(".")).add_context("resolve", link_path)?;
    let link_paths =
        [&parent.link_paths[..], &[link_directory.join(link_path.file_name().unwrap_or_default())]].concat();
    if link_paths.iter().any(|other| other.starts_with(&path)) {
        return Err(refuse_link("which contains the link, so it cannot be followed".into()));
    }
    Ok(Subtree { path, relative_path, link_paths })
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
