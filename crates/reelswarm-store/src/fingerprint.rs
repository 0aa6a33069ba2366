//! Detects from metadata alone whether a file or directory has changed.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use reelswarm_crypto::Digest;

use crate::error::{IoContext, Result};
use crate::listing::Entry;
use crate::scan::{LinkPolicy, scan_source, scan_whole_tree};
use crate::system_names::is_system_path;

/// Finder writes this file when a user only looks at a directory.
const FINDER_METADATA_NAME: &str = ".DS_Store";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// Covers the name of the root, and the path, size and mtime of each file.
    pub content: Digest,
    /// Covers the ctimes, which also advance if a writer restores the mtime.
    pub activity: Digest,
    /// The latest ctime of a file.
    pub changed_at: SystemTime,
    pub size_bytes: u64,
    pub file_count: usize,
}

/// The size of a file, and the seconds and nanoseconds of its mtime and ctime. `None` for a directory.
type FileSummary = Option<(u64, [[i64; 2]; 2])>;

/// Omits system files. Follows no symbolic link in the last component of `path`.
pub fn compute_fingerprint(path: &Path, link_policy: LinkPolicy) -> Result<Fingerprint> {
    let scan_directory = || scan_source(path, link_policy, |_, metadata, _| summarize_file(metadata));
    hash_files(path, scan_directory, |relative_path| !is_system_path(relative_path))
}

/// Omits only `.DS_Store`, like the fingerprints that the watches of release 0.1.0 stored.
pub fn compute_whole_fingerprint(path: &Path) -> Result<Fingerprint> {
    compute_partial_fingerprint(path, |_| true)
}

/// As [`compute_whole_fingerprint`], but covers only the files whose relative path passes `filter`.
pub fn compute_partial_fingerprint(path: &Path, filter: impl Fn(&Path) -> bool) -> Result<Fingerprint> {
    let is_covered = |relative_path: &Path| !relative_path.ends_with(FINDER_METADATA_NAME) && filter(relative_path);
    hash_files(path, || scan_whole_tree(path, summarize_file), is_covered)
}

fn summarize_file(metadata: &Metadata) -> FileSummary {
    let times = [[metadata.mtime(), metadata.mtime_nsec()], [metadata.ctime(), metadata.ctime_nsec()]];
    (!metadata.is_dir()).then_some((metadata.len(), times))
}

fn hash_files(
    path: &Path,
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
    let [seconds, nanoseconds] =
        files.iter().map(|(_, (_, [_, changed_time]))| *changed_time).max().unwrap_or_default();
    let changed_at = SystemTime::UNIX_EPOCH + Duration::new(seconds.max(0) as u64, nanoseconds as u32);
    let (mut content, mut activity, mut total_bytes) = (blake3::Hasher::new(), blake3::Hasher::new(), 0u64);
    content.update(path.file_name().unwrap_or_default().as_encoded_bytes()).update(&[0]);
    for (relative_path, (size_bytes, [modified_time, changed_time])) in &files {
        content.update(relative_path).update(&[0]).update(&size_bytes.to_le_bytes());
        content.update(modified_time.map(i64::to_le_bytes).as_flattened());
        activity.update(changed_time.map(i64::to_le_bytes).as_flattened());
        total_bytes = total_bytes.saturating_add(*size_bytes);
    }
    let [content, activity] = [content, activity].map(|hasher| Digest::from_bytes(hasher.finalize().into()));
    Ok(Fingerprint { content, activity, changed_at, size_bytes: total_bytes, file_count: files.len() })
}
