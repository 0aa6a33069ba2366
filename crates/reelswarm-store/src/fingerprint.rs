//! Detects from metadata alone whether a file or directory has changed.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use reelswarm_crypto::Digest;

use crate::error::{IoContext, Result};
use crate::scan::scan_tree;

/// Finder writes this file when a user only looks at a directory.
pub(crate) const FINDER_METADATA_NAME: &str = ".DS_Store";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// Covers the name of the root, and the path, size and mtime of each file.
    pub content: Digest,
    /// Covers the ctimes, which also advance if a writer restores the mtime.
    pub activity: Digest,
    pub size_bytes: u64,
    pub file_count: usize,
}

/// Follows no symbolic link in the last component of `path` or below it.
pub fn compute_fingerprint(path: &Path) -> Result<Fingerprint> {
    compute_partial_fingerprint(path, |_| true)
}

/// Of a directory, covers only the files whose relative path passes `filter`.
pub(crate) fn compute_partial_fingerprint(path: &Path, filter: impl Fn(&Path) -> bool) -> Result<Fingerprint> {
    let summarize = |metadata: &Metadata| {
        let times = [[metadata.mtime(), metadata.mtime_nsec()], [metadata.ctime(), metadata.ctime_nsec()]];
        (!metadata.is_dir()).then_some((metadata.len(), times.map(|time| time.map(i64::to_le_bytes))))
    };
    let files = match summarize(&fs::symlink_metadata(path).add_context("inspect", path)?) {
        Some(summary) => vec![(Vec::new(), summary)],
        None => scan_tree(path, summarize)?
            .into_iter()
            .filter(|(entry, _)| {
                !entry.relative_path().ends_with(FINDER_METADATA_NAME) && filter(entry.relative_path())
            })
            .filter_map(|(entry, summary)| Some((entry.path, summary?)))
            .collect(),
    };
    let (mut content, mut activity, mut total_bytes) = (blake3::Hasher::new(), blake3::Hasher::new(), 0u64);
    content.update(path.file_name().unwrap_or_default().as_encoded_bytes()).update(&[0]);
    for (relative_path, (size_bytes, [modified_time, changed_time])) in &files {
        content.update(relative_path).update(&[0]).update(&size_bytes.to_le_bytes());
        content.update(modified_time.as_flattened());
        activity.update(changed_time.as_flattened());
        total_bytes = total_bytes.saturating_add(*size_bytes);
    }
    let [content, activity] = [content, activity].map(|hasher| Digest::from_bytes(hasher.finalize().into()));
    Ok(Fingerprint { content, activity, size_bytes: total_bytes, file_count: files.len() })
}
