//! Stages the plaintext of a fetch on the destination volume and publishes it atomically.
//!
//! Invariant: no content appears at the output path until every byte is written, synced and read back, and the
//! operation that makes it appear fails if the path exists. The parent of the output path is never created.

mod block_usage;
mod cache_window;
mod lazy_file;
mod reservation;
mod staging;
#[cfg(test)]
mod tests;
mod tree;
mod verification;

use std::fs::{self, File, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use reelswarm_crypto::ShareKind;
use reelswarm_sys::CacheAdvice;
use rustix::fs::CWD;

pub(crate) use self::block_usage::{BlockUsage, VolumeOutputs, count_tree_bytes, measure_block_bytes};
use self::cache_window::CacheWindow;
use self::lazy_file::LazyFile;
pub(crate) use self::staging::{DEFERRED_NAME, STAGING_PREFIX, StagingDirectory};
use self::tree::StagedTree;
pub(crate) use self::tree::measure_item;
pub(crate) use self::verification::check_tree_names;
use crate::attributes::FileMetadata;
use crate::bulk_writer::BulkWriter;
use crate::error::{IoContext, Result, StoreError, allow_missing, check_range};
use crate::file_io::sync_directory;
use crate::listing::PackedListing;
use crate::name_rules::explain_refusal;
use crate::ranges::RangeSet;
use crate::read_back::{DescriptorUse, DriveLoad, ReadBack, WriteGuard, find_unrestricted_mode};
use crate::warnings::Warnings;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteOutcome {
    Written,
    /// Nothing was written, because part of a directory's listing before this offset has not been written yet.
    /// Retry in ascending order of offset after another write succeeds.
    Deferred,
}

/// Dropping it keeps the staged content.
pub(crate) struct StagedOutput {
    path: PathBuf,
    size_bytes: u64,
    content: Content,
    staging: StagingDirectory,
    written_ranges: Mutex<RangeSet>,
    /// `None` if the output stays cached.
    cache_window: Option<Mutex<CacheWindow>>,
    /// The kernel reports a writeback error once, so syncs are serialized and a failure is permanent.
    has_sync_failed: Mutex<bool>,
    /// Whether the sync of a final pass covers every write. It is set under the lock of `has_sync_failed`.
    has_final_sync: AtomicBool,
    writer: BulkWriter,
    /// Each byte before a write reaches the drive, as a zero if it is missing.
    lacks_holes: bool,
    read_back: Arc<ReadBack>,
    /// Covers the timestamps that the items had at the start of the last final pass. A write resets it.
    final_stamp: Mutex<Option<blake3::Hash>>,
}

enum Content {
    File(LazyFile),
    Tree(Box<StagedTree>),
}

impl Content {
    fn new_file(path: &Path, read_back: Arc<ReadBack>) -> Self {
        read_back.guard().add_file(0, || fs::symlink_metadata(path));
        Self::File(LazyFile::new(path, move |path| read_back.guard().open_for_writing(0, CWD, path)))
    }
}

impl StagedOutput {
    /// Creates the content in the empty `staging`. `path` is a result of [`resolve_output_path`].
    pub(crate) fn create(path: &Path, staging: StagingDirectory, kind: ShareKind, size_bytes: u64) -> Result<Self> {
        // The staged content has another name, so the volume would otherwise refuse this one after the download.
        let probe_path = staging.0.join(path.file_name().unwrap_or_default());
        explain_refusal(File::create_new(&probe_path).map(drop), "stage", path)?;
        verification::check_names(&staging.0, &[path])?;
        fs::remove_file(probe_path).add_context("stage", path)?;
        let (content_path, read_back) = (staging.content_path(), create_read_back(&staging, size_bytes));
        let content = match kind {
            ShareKind::File => {
                let mode = read_back.guard().restrict_mode(0o666);
                let file = File::options().write(true).create_new(true).mode(mode).open(&content_path);
                let file = file.add_context("stage", path)?;
                if !reelswarm_sys::fills_holes(&content_path) && !reelswarm_sys::lacks_holes(&staging.0) {
                    reelswarm_sys::allocate_file(&file, size_bytes).add_context("allocate", path)?;
                }
                drop(file);
                Content::new_file(&content_path, read_back.clone())
            }
            ShareKind::Directory => {
                let tree = StagedTree::create(&content_path, size_bytes, read_back.clone());
                Content::Tree(tree.add_context("stage", path)?.into())
            }
        };
        Ok(Self::new(path, staging, content, size_bytes, read_back))
    }

    /// Continues a file, or the directory of `listing`. The caller verifies the `written_ranges` before it publishes.
    pub(crate) fn open(
        path: &Path,
        staging: StagingDirectory,
        listing: Option<Arc<PackedListing>>,
        size_bytes: u64,
        written_ranges: impl Iterator<Item = Range<u64>>,
    ) -> Result<Self> {
        let (content_path, read_back) = (staging.content_path(), create_read_back(&staging, size_bytes));
        let content = match listing {
            Some(listing) => {
                StagedTree::open(&content_path, listing, read_back.clone()).map(Box::new).map(Content::Tree)
            }
            // A write would also change the file under its other name, which belongs to the user.
            None if staging.may_be_linked() => None,
            None => fs::symlink_metadata(&content_path)
                .is_ok_and(|metadata| metadata.is_file() && metadata.len() <= size_bytes)
                .then(|| Content::new_file(&content_path, read_back.clone())),
        };
        let content = content.ok_or(StoreError::StagingLost { path: content_path })?;
        let output = Self::new(path, staging, content, size_bytes, read_back);
        written_ranges.for_each(|range| output.written_ranges.lock().insert(range));
        Ok(output)
    }

    fn new(
        path: &Path,
        staging: StagingDirectory,
        content: Content,
        size_bytes: u64,
        read_back: Arc<ReadBack>,
    ) -> Self {
        let (written_ranges, has_sync_failed, writer, final_stamp) = Default::default();
        let cache_window = reelswarm_sys::should_evict(&staging.0, size_bytes).then(|| Mutex::new(CacheWindow::new()));
        Self {
            path: path.to_owned(),
            size_bytes,
            content,
            lacks_holes: reelswarm_sys::lacks_holes(&staging.0),
            staging,
            written_ranges,
            cache_window,
            has_sync_failed,
            has_final_sync: false.into(),
            writer,
            read_back,
            final_stamp,
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the device number of the staging's volume, and the load of its drive.
    pub(crate) fn inspect_drive(&self) -> Option<(u64, Arc<DriveLoad>)> {
        Some((fs::metadata(&self.staging.0).ok()?.dev(), self.read_back.drive_load().clone()))
    }

    /// Whether writes should ascend.
    pub(crate) fn lacks_holes(&self) -> bool {
        self.lacks_holes
    }

    pub(crate) fn content_path(&self) -> PathBuf {
        self.staging.content_path()
    }

    /// Returns `None` for a file, and for a directory until its whole listing has been written.
    pub(crate) fn get_listing(&self) -> Option<&Arc<PackedListing>> {
        let Content::Tree(tree) = &self.content else { return None };
        tree.get_listing()
    }

    /// Returns the length of the start of the stream that is known to be needed before any other byte can be written.
    pub(crate) fn get_missing_listing_bytes(&self) -> Option<usize> {
        let Content::Tree(tree) = &self.content else { return None };
        tree.get_listing().is_none().then(|| tree.get_listing_bytes())
    }

    /// Returns the part of the size that is preallocated or written.
    pub(crate) fn count_allocated_bytes(&self) -> u64 {
        let written_bytes = self.written_ranges.lock().count_bytes();
        let Content::File(_) = &self.content else { return written_bytes };
        reelswarm_sys::get_allocated_bytes(fs::metadata(self.staging.content_path()))
            .clamp(written_bytes, self.size_bytes)
    }

    fn count_unallocated_bytes(&self) -> u64 {
        self.size_bytes - self.count_allocated_bytes()
    }

    /// Returns `None` for a file.
    pub(crate) fn get_block_usage(&self) -> Option<&BlockUsage> {
        let Content::Tree(tree) = &self.content else { return None };
        Some(&tree.block_usage)
    }

    /// Writes `bytes` at `offset` of the file or of the directory's packed stream.
    pub(crate) fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<WriteOutcome> {
        check_range(offset, bytes.len(), self.size_bytes)?;
        self.read_back.admit_write(bytes.len());
        match &self.content {
            Content::File(file) => {
                let guard = self.read_back.guard();
                file.write_with(|file| guard.run_write(0, file, || self.writer.write_at(file, offset, bytes)))
                    .add_context("write", &self.path)?;
            }
            Content::Tree(tree) => {
                if tree.write_at(offset, bytes)? == WriteOutcome::Deferred {
                    return Ok(WriteOutcome::Deferred);
                }
            }
        }
        self.record_write(offset..offset + bytes.len() as u64);
        Ok(WriteOutcome::Written)
    }

    pub(crate) fn record_write(&self, range: Range<u64>) {
        self.cache_window.iter().for_each(|window| window.lock().record_write(range.clone()));
        self.written_ranges.lock().insert(range);
        *self.final_stamp.lock() = None;
        self.has_final_sync.store(false, Ordering::Release);
    }

    /// Writes dirty pages to disk, and leaves no descriptor open. Runs concurrently with writes.
    pub(crate) fn sync(&self) -> Result<()> {
        let has_sync_failed = self.has_sync_failed.lock();
        // Opening a read-only file for writing changes its ctime and refuses its lease, so it would all be read again.
        if self.has_final_sync.load(Ordering::Acquire) && !*has_sync_failed {
            return Ok(());
        }
        self.sync_content(has_sync_failed)
    }

    /// As [`Self::sync`], which then does nothing until the next write.
    fn sync_for_final_pass(&self) -> Result<()> {
        let has_sync_failed = self.has_sync_failed.lock();
        self.has_final_sync.store(true, Ordering::Release);
        self.sync_content(has_sync_failed)
    }

    fn sync_content(&self, mut has_sync_failed: MutexGuard<bool>) -> Result<()> {
        if *has_sync_failed {
            return Err(StoreError::EarlierSyncFailed { path: self.path.clone() });
        }
        // Only clean pages can be evicted, so the ranges are taken before the sync.
        let old_ranges = self.cache_window.as_ref().map(|window| window.lock().take_old_ranges());
        let result = self.read_back.run_sync(|| match &self.content {
            Content::File(file) => file.get_file().and_then(|file| reelswarm_sys::sync_file(&file)),
            Content::Tree(tree) => tree.sync_entries(),
        });
        old_ranges.into_iter().flatten().for_each(|range| match &self.content {
            Content::File(file) => {
                _ = file.get_file().map(|file| reelswarm_sys::advise_cache(&file, range, CacheAdvice::Evict))
            }
            Content::Tree(tree) => tree.evict_range(range),
        });
        let result = result.and(self.close_descriptor());
        *has_sync_failed = result.is_err();
        result.add_context("sync", &self.path)
    }

    /// The next write opens it again.
    pub(crate) fn close_descriptor(&self) -> io::Result<()> {
        match &self.content {
            Content::File(file) => file.close(),
            Content::Tree(tree) => tree.close_descriptors(),
        }
    }

    /// Sets the times and attributes, makes the content durable, and describes what it lacks. No write is in progress.
    fn finish(&self, metadata: &FileMetadata) -> Result<Vec<String>> {
        let (written_bytes, size_bytes) = (self.written_ranges.lock().count_bytes(), self.size_bytes);
        if written_bytes != size_bytes {
            return Err(StoreError::IncompleteOutput { path: self.path.clone(), written_bytes, size_bytes });
        }
        let mut warnings = Warnings::default();
        match &self.content {
            Content::Tree(tree) => {
                // The write that failed to create an entry may have been cancelled, and another has then written its piece.
                tree.create_missing_entries()?;
                tree.restore_modes()?;
                tree.load_tables(&mut warnings)?;
                tree.restore_modification_times(&mut warnings)?;
            }
            Content::File(file) => {
                let file = file.get_file().add_context("open", &self.path)?;
                if let Some(mode) = file.metadata().ok().and_then(|actual| find_unrestricted_mode(actual.mode())) {
                    let result = file.set_permissions(Permissions::from_mode(mode));
                    reelswarm_sys::allow_unsupported(result).add_context("set the mode of", &self.path)?;
                }
                metadata.apply(&file, &self.path, &mut warnings);
            }
        }
        self.sync_for_final_pass().map(|()| warnings.into_messages())
    }

    /// Makes the output visible. The caller has verified the digest, and [`Self::finish_verified`] has succeeded.
    pub(crate) fn publish(&self) -> Result<()> {
        let kind = if matches!(self.content, Content::File(_)) { ShareKind::File } else { ShareKind::Directory };
        match self.staging.publish_content(kind, &self.path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                return Err(StoreError::OutputExists { path: self.path.clone() });
            }
            result => result.add_context("publish", &self.path)?,
        }
        sync_directory(self.path.parent().expect("a resolved output path has a parent"))
    }
}

fn create_read_back(staging: &StagingDirectory, size_bytes: u64) -> Arc<ReadBack> {
    ReadBack::new(size_bytes, WriteGuard::new(&staging.0, size_bytes, DescriptorUse::Temporary)).into()
}

/// Returns the absolute form of `path` and its parent directory. The existence test only saves a futile download;
/// publishing does not rely on it.
pub(crate) fn resolve_output_path(path: &Path) -> Result<(PathBuf, PathBuf)> {
    // Collecting the components drops a trailing slash, with which `lstat` would follow a symbolic link.
    let path: PathBuf = std::path::absolute(path).add_context("resolve", path)?.components().collect();
    let is_existing = explain_refusal(allow_missing(fs::symlink_metadata(&path)), "inspect", &path)?.is_some();
    let Some(parent_directory) = path.parent().filter(|_| !is_existing).map(Path::to_owned) else {
        return Err(StoreError::OutputExists { path });
    };
    fs::read_dir(&parent_directory).add_context("open the output directory", &parent_directory)?;
    Ok((path, parent_directory))
}
