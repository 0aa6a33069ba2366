//! Detects whether a file or directory has changed.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use reelswarm_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::error::{IoContext, Result};
use crate::file_io::open_for_reading;
use crate::listing::{Entry, EntryKind};
use crate::scan::{LinkPolicy, scan_source, scan_whole_tree};
use crate::system_names::is_system_path;

/// Finder writes this file when a user only looks at a directory.
const FINDER_METADATA_NAME: &str = ".DS_Store";
/// The resolution of FAT, the coarsest to which a copy rounds an mtime.
const MAX_MTIME_ROUNDING: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Covers the name of the root, and the path, size and mtime of each file.
    pub content: Digest,
    /// Covers the ctimes, which also advance if a writer restores the mtime.
    pub activity: Digest,
    /// Covers the path and size of each file.
    pub layout: Digest,
    /// Covers the mtime of each file, rounded down to the resolution of FAT.
    pub coarse_times: Digest,
    /// The latest mtime of a file.
    pub modified_at: SystemTime,
    /// The latest ctime of a file.
    pub changed_at: SystemTime,
    pub size_bytes: u64,
    pub file_count: usize,
    /// For each volume other than that of the root's parent, the relative path of its first directory and its creation time.
    pub mount_points: BTreeSet<(Vec<u8>, Option<SystemTime>)>,
}

impl Fingerprint {
    /// Whether a volume has appeared since `earlier`, at a new path or in place of another.
    pub fn has_new_volume(&self, earlier: &Self) -> bool {
        !self.mount_points.is_subset(&earlier.mount_points)
    }

    pub fn has_replaced_volume(&self, earlier: &Self) -> bool {
        let mut new_volumes = self.mount_points.difference(&earlier.mount_points);
        new_volumes.any(|(path, _)| earlier.mount_points.iter().any(|(earlier_path, _)| earlier_path == path))
    }

    /// Whether the two differ only as after a copy that keeps the mtimes, possibly rounded.
    pub fn may_be_copy_of(&self, original: &Self) -> bool {
        let [actual, expected] =
            [self, original].map(|value| value.modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default());
        self.layout == original.layout
            && actual.abs_diff(expected) < MAX_MTIME_ROUNDING
            && (actual <= expected || actual.subsec_nanos() == 0)
    }
}

/// Tells the files of an item from others that have replaced them under the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentities {
    /// The latest creation time of a file. `None` if the volume has no creation times.
    created_at: Option<Duration>,
    #[serde(default)]
    root_inode: u64,
    #[serde(default)]
    file_count: usize,
    /// Covers the path and creation time of each file.
    digest: Digest,
}

impl FileIdentities {
    pub fn read(path: &Path, link_policy: LinkPolicy) -> Result<Self> {
        Self::read_until(path, link_policy, Some(Duration::MAX))
    }

    /// Whether the item at `path` still has all of these files. A file that replaces one of them is newer, and one that
    /// was moved in can be older, in which case only their number is known.
    pub fn are_kept_in(self, path: &Path, link_policy: LinkPolicy) -> Result<bool> {
        let actual = Self::read_until(path, link_policy, self.created_at)?;
        Ok(actual == self || (actual.root_inode == self.root_inode && actual.file_count > self.file_count))
    }

    fn read_until(path: &Path, link_policy: LinkPolicy, max_time: Option<Duration>) -> Result<Self> {
        let get_time = |metadata: &Metadata| metadata.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok();
        let (mut hasher, mut created_at) = (blake3::Hasher::new(), None);
        let (root_inode, mut file_count) = (fs::symlink_metadata(path).add_context("inspect", path)?.ino(), 0);
        for (entry, time) in scan_source(path, link_policy, |_, metadata, _| get_time(metadata))? {
            if let Some(time) = time.filter(|time| is_user_file(&entry) && Some(*time) <= max_time) {
                hasher.update(&entry.path).update(&[0]).update(&time.as_nanos().to_le_bytes());
                file_count += 1;
                created_at = created_at.max(Some(time));
            }
        }
        Ok(Self { created_at, root_inode, file_count, digest: Digest::from_bytes(hasher.finalize().into()) })
    }
}

/// Returns the BLAKE3 hash of a file. That of a directory covers the paths and bytes of the user's files, and no times.
pub fn compute_content_digest(path: &Path, link_policy: LinkPolicy) -> Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    let entries: Vec<(Entry, PathBuf)> = scan_source(path, link_policy, |path, _, _| path.to_owned())?;
    for (entry, path) in entries.iter().filter(|(entry, _)| is_user_file(entry)) {
        let (is_link, hash) = match &entry.kind {
            EntryKind::Symlink { target } => (true, blake3::hash(target)),
            _ => {
                let file = open_for_reading(path).add_context("open", path)?;
                (false, blake3::Hasher::new().update_reader(file).add_context("read", path)?.finalize())
            }
        };
        if entry.path.is_empty() {
            return Ok(Digest::from_bytes(hash.into()));
        }
        hasher.update(&entry.path).update(&[0, is_link.into()]).update(hash.as_bytes());
    }
    Ok(Digest::from_bytes(hasher.finalize().into()))
}

fn is_user_file(entry: &Entry) -> bool {
    entry.kind != EntryKind::Directory && !is_system_path(entry.relative_path())
}

/// The size of a file, and the seconds and nanoseconds of its mtime and ctime. `None` for a directory.
type FileSummary = Option<(u64, [[i64; 2]; 2])>;

/// Omits system files. Follows no symbolic link in the last component of `path`.
pub fn compute_fingerprint(path: &Path, link_policy: LinkPolicy) -> Result<Fingerprint> {
    let (mut device_numbers, mut mount_points) = (BTreeSet::new(), BTreeSet::new());
    let scan_directory = || {
        let entries = scan_source(path, link_policy, |_, metadata, _| (summarize_file(metadata), metadata.dev()))?;
        device_numbers.insert(fs::metadata(path.join("..")).add_context("inspect the parent of", path)?.dev());
        for (entry, (summary, device_number)) in &entries {
            if summary.is_none() && device_numbers.insert(*device_number) {
                mount_points.insert((entry.path.clone(), read_volume_creation_time(&path.join(entry.relative_path()))));
            }
        }
        Ok(entries.into_iter().map(|(entry, (summary, _))| (entry, summary)).collect())
    };
    let fingerprint = hash_files(path, path, scan_directory, |relative_path| !is_system_path(relative_path))?;
    Ok(Fingerprint { mount_points, ..fingerprint })
}

fn read_volume_creation_time(directory: &Path) -> Option<SystemTime> {
    reelswarm_sys::find_mount_point(&directory.canonicalize().ok()?).ok()?.metadata().ok()?.created().ok()
}

/// Omits only `.DS_Store`, like the fingerprints that the watches of release 0.1.0 stored.
pub fn compute_whole_fingerprint(path: &Path) -> Result<Fingerprint> {
    compute_partial_fingerprint(path, path, |_| true)
}

/// As [`compute_whole_fingerprint`], but covers only the files whose relative path passes `filter`. The result is
/// the one that `path` has after a move to `final_path`.
pub fn compute_partial_fingerprint(
    path: &Path,
    final_path: &Path,
    filter: impl Fn(&Path) -> bool,
) -> Result<Fingerprint> {
    let is_covered = |relative_path: &Path| !relative_path.ends_with(FINDER_METADATA_NAME) && filter(relative_path);
    hash_files(path, final_path, || scan_whole_tree(path, summarize_file), is_covered)
}

fn summarize_file(metadata: &Metadata) -> FileSummary {
    let times = [[metadata.mtime(), metadata.mtime_nsec()], [metadata.ctime(), metadata.ctime_nsec()]];
    (!metadata.is_dir()).then_some((metadata.len(), times))
}

fn hash_files(
    path: &Path,
    final_path: &Path,
    scan_directory: impl FnOnce() -> Result<Vec<(Entry, FileSummary)>>,
    is_covered: impl Fn(&Path) -> bool,
) -> Result<Fingerprint> {
    let files = match summarize_file(&fs::symlink_metadata(path).add_context("inspect", path)?) {
        Some(summary) => vec![(Vec::new(), summary)],
        None => scan_directory()?
            .into_iter()
            .filter(|(entry, _)| is_covered(entry.relative_path()))
            .filter_map(|(entry, summary)| Some((entry.path, summary?)))
            .collect(),
    };
    let [modified_at, changed_at] = [0, 1].map(|index| {
        let [seconds, nanoseconds] = files.iter().map(|(_, (_, times))| times[index]).max().unwrap_or_default();
        SystemTime::UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32)
    });
    let (mut content, mut activity, mut total_bytes) = (blake3::Hasher::new(), blake3::Hasher::new(), 0u64);
    let (mut layout, mut coarse_times) = (blake3::Hasher::new(), blake3::Hasher::new());
    content.update(final_path.file_name().unwrap_or_default().as_encoded_bytes()).update(&[0]);
    for (relative_path, (size_bytes, [modified_time, changed_time])) in &files {
        content.update(relative_path).update(&[0]).update(&size_bytes.to_le_bytes());
        layout.update(relative_path).update(&[0]).update(&size_bytes.to_le_bytes());
        content.update(modified_time.map(i64::to_le_bytes).as_flattened());
        coarse_times.update(&modified_time[0].div_euclid(MAX_MTIME_ROUNDING.as_secs() as i64).to_le_bytes());
        activity.update(changed_time.map(i64::to_le_bytes).as_flattened());
        total_bytes = total_bytes.saturating_add(*size_bytes);
    }
    let [content, activity, layout, coarse_times] =
        [content, activity, layout, coarse_times].map(|hasher| Digest::from_bytes(hasher.finalize().into()));
    Ok(Fingerprint {
        content,
        activity,
        layout,
        coarse_times,
        modified_at,
        changed_at,
        size_bytes: total_bytes,
        file_count: files.len(),
        mount_points: BTreeSet::new(),
    })
}
