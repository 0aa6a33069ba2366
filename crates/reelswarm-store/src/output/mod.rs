//! Stages the plaintext of a fetch on the destination volume and publishes it atomically.
//!
//! Invariant: nothing appears at the output path until every byte is written and synced, and the operation that
//! makes it appear fails if the path exists. The parent of the output path is never created.

mod ranges;
mod staging;
#[cfg(test)]
mod tests;
mod tree;

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use reelswarm_crypto::ShareKind;

use self::ranges::RangeSet;
use self::staging::StagingDirectory;
pub(crate) use self::staging::remove_registered_staging;
use self::tree::StagedTree;
use crate::bulk_writer::BulkWriter;
use crate::error::{IoContext, Result, StoreError, allow_missing, check_range};
use crate::platform::{self, CacheAdvice};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Written,
    /// Nothing was written, because part of a directory's listing before this offset has not been written yet.
    /// Retry in ascending order of offset after another write succeeds.
    Deferred,
}

/// Dropping it removes whatever has not been published.
pub struct StagedOutput {
    path: PathBuf,
    parent_directory: PathBuf,
    size_bytes: u64,
    content: Content,
    /// `None` for an unnamed file. Declared after `content`, because NFS cannot remove a directory with an open file.
    staging: Option<StagingDirectory>,
    written_ranges: Mutex<RangeSet>,
    /// The ranges that the next [`Self::sync`] evicts from the page cache. `None` if the output stays cached.
    evictable_ranges: Option<Mutex<RangeSet>>,
    /// The kernel reports a writeback error once, so syncs are serialized and a failure is permanent.
    has_sync_failed: Mutex<bool>,
    writer: BulkWriter,
}

enum Content {
    File(File),
    Tree(StagedTree),
}

impl StagedOutput {
    #[cfg(test)]
    fn create(path: impl AsRef<Path>, kind: ShareKind, size_bytes: u64) -> Result<Self> {
        Self::create_registered(path.as_ref(), kind, size_bytes, None)
    }

    /// Fails if `path` exists, or if the volume cannot publish atomically.
    /// Records named staging in `registry_directory`, for [`remove_registered_staging`].
    pub(crate) fn create_registered(
        path: &Path,
        kind: ShareKind,
        size_bytes: u64,
        registry_directory: Option<&Path>,
    ) -> Result<Self> {
        let requested_path = path;
        let (path, parent_directory) = resolve_output_path(requested_path)?;
        if kind == ShareKind::File && requested_path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(StoreError::OutputNamesDirectory { path: requested_path.to_owned() });
        }
        let unnamed_file = match kind {
            ShareKind::File => platform::allow_unsupported(platform::create_unnamed_file(&parent_directory))
                .add_context("create a file in", &parent_directory)?,
            ShareKind::Directory => None,
        };
        let (staging, content) = match unnamed_file {
            Some(file) => (None, Content::File(file)),
            None => {
                let staging = StagingDirectory::create(&parent_directory, kind, registry_directory)?;
                let content = match kind {
                    ShareKind::File => File::create_new(staging.content_path()).map(Content::File),
                    ShareKind::Directory => StagedTree::create(&staging.content_path(), size_bytes).map(Content::Tree),
                };
                (Some(staging), content.add_context("stage", &path)?)
            }
        };
        if let Content::File(file) = &content {
            platform::allocate_file(file, size_bytes).add_context("allocate", &path)?;
        }
        let evictable_ranges = platform::should_evict(&parent_directory, size_bytes).then(Mutex::default);
        let (written_ranges, has_sync_failed, writer) = Default::default();
        Ok(Self {
            path,
            parent_directory,
            size_bytes,
            content,
            staging,
            written_ranges,
            evictable_ranges,
            has_sync_failed,
            writer,
        })
    }

    /// Returns the part of the size that is preallocated or written.
    pub(crate) fn count_allocated_bytes(&self) -> u64 {
        let written_bytes = self.written_ranges.lock().count_bytes();
        let Content::File(file) = &self.content else { return written_bytes };
        platform::get_allocated_bytes(file.metadata()).clamp(written_bytes, self.size_bytes)
    }

    /// Writes `bytes` at `offset` of the file or of the directory's packed stream.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<WriteOutcome> {
        check_range(offset, bytes.len(), self.size_bytes)?;
        match &self.content {
            Content::File(file) => self.writer.write_at(file, offset, bytes).add_context("write", &self.path)?,
            Content::Tree(tree) => {
                if tree.write_at(offset, bytes)? == WriteOutcome::Deferred {
                    return Ok(WriteOutcome::Deferred);
                }
            }
        }
        let range = offset..offset + bytes.len() as u64;
        if let Some(evictable_ranges) = &self.evictable_ranges {
            evictable_ranges.lock().insert(range.clone());
        }
        self.written_ranges.lock().insert(range);
        Ok(WriteOutcome::Written)
    }

    /// Writes dirty pages to disk, so that [`Self::publish`] has few left. Runs concurrently with writes.
    pub fn sync(&self) -> Result<()> {
        let mut has_sync_failed = self.has_sync_failed.lock();
        if *has_sync_failed {
            return Err(StoreError::EarlierSyncFailed { path: self.path.clone() });
        }
        let synced_ranges = self.evictable_ranges.as_ref().map(|ranges| std::mem::take(&mut *ranges.lock()));
        let result = match &self.content {
            Content::File(file) => platform::sync_file(file),
            Content::Tree(tree) => tree.sync_entries(),
        };
        *has_sync_failed = result.is_err();
        result.add_context("sync", &self.path)?;
        drop(has_sync_failed);
        synced_ranges.iter().flat_map(RangeSet::iter).for_each(|range| match &self.content {
            Content::File(file) => platform::advise_cache(file, range, CacheAdvice::Evict),
            Content::Tree(tree) => tree.evict_range(range),
        });
        Ok(())
    }

    /// Makes the output durable and visible. The caller has verified the digest, and no write is in progress.
    pub fn publish(&self) -> Result<()> {
        let (written_bytes, size_bytes) = (self.written_ranges.lock().count_bytes(), self.size_bytes);
        if written_bytes != size_bytes {
            return Err(StoreError::IncompleteOutput { path: self.path.clone(), written_bytes, size_bytes });
        }
        if let Content::Tree(tree) = &self.content {
            tree.restore_modification_times()?;
        }
        self.sync()?;
        let result = match (&self.staging, &self.content) {
            (Some(staging), _) => staging.publish_content(&self.path),
            // The second sync persists the link count, which was 0 during the first.
            (None, Content::File(file)) => {
                platform::link_unnamed_file(file, &self.path).and_then(|()| platform::sync_file(file))
            }
            (None, Content::Tree(_)) => unreachable!("a tree always has a staging directory"),
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                return Err(StoreError::OutputExists { path: self.path.clone() });
            }
            result => result.add_context("publish", &self.path)?,
        }
        platform::sync_directory(&self.parent_directory)
    }
}

/// Returns the absolute form of `path` and its parent directory. The existence test only saves a futile download;
/// publishing does not rely on it.
pub(crate) fn resolve_output_path(path: &Path) -> Result<(PathBuf, PathBuf)> {
    // Collecting the components drops a trailing slash, with which `lstat` would follow a symbolic link.
    let path: PathBuf = std::path::absolute(path).add_context("resolve", path)?.components().collect();
    let is_existing = allow_missing(fs::symlink_metadata(&path)).add_context("inspect", &path)?.is_some();
    let Some(parent_directory) = path.parent().filter(|_| !is_existing).map(Path::to_owned) else {
        return Err(StoreError::OutputExists { path });
    };
    fs::read_dir(&parent_directory).add_context("open the output directory", &parent_directory)?;
    Ok((path, parent_directory))
}
