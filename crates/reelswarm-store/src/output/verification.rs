//! Establishes that the volume holds a staged output: its names, kinds, sizes and bytes.
//!
//! A successful write proves none of them. A server may drop it, a name may denote an alternate data stream, and another
//! program may change or replace the staging.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::tree::measure_content;
use super::{Content, StagedOutput};
use crate::attributes::FileMetadata;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::open_for_reading;
use crate::listing::{EntryKind, PackedListing};
use crate::name_rules::{describe_unlisted_name, fold_name};
use crate::parallel::map_in_parallel;
use crate::read_back::{Location, ProgressCheck};
use crate::system_names::is_system_path;

impl StagedOutput {
    /// Lets `chunk` of the stream be read back before the end. Follows its write, or its check after a restart.
    pub(crate) fn queue_read(&self, chunk: Range<u64>) {
        self.read_back.record_write(chunk);
    }

    /// Whether a sync would let [`Self::read_behind_writes`] read more.
    pub(crate) fn has_unsynced_chunks(&self) -> bool {
        self.read_back.needs_sync()
    }

    /// Reads the queued chunks that are synced and due, while `is_open` holds. Returns whether to repeat the call.
    pub(crate) fn read_behind_writes(
        &self,
        is_open: impl Fn() -> bool + Sync,
        is_expected: impl Fn(Range<u64>, &[u8]) -> bool + Sync,
    ) -> bool {
        let path = self.content_path();
        self.locate_content(&path)
            .is_ok_and(|location| self.read_back.read_behind_writes(location, is_open, is_expected))
    }

    /// Syncs the complete content, and reads those `chunks` of its stream from the volume that have no valid earlier read.
    /// `is_expected` gets each of them with its bytes, or `None` if the volume lacks some. No write is in progress.
    pub(crate) fn read_back(
        &self,
        chunks: impl Iterator<Item = Range<u64>>,
        should_continue: impl ProgressCheck,
        is_expected: impl Fn(Range<u64>, Option<&[u8]>) -> bool + Sync,
    ) -> Result<()> {
        let final_stamp = *self.final_stamp.lock();
        let is_unchanged = final_stamp.is_some() && final_stamp == Some(self.check_items()?);
        if !is_unchanged {
            if let Content::Tree(tree) = &self.content {
                tree.create_missing_entries()?;
            }
            self.sync_for_final_pass()?;
            let stamp = self.check_items()?;
            *self.final_stamp.lock() = Some(stamp);
        }
        let path = self.content_path();
        let location = self.locate_content(&path)?;
        self.read_back.start_final_pass(location, chunks, is_unchanged);
        let is_intact = self.read_back.continue_final_pass(location, should_continue, |chunk, bytes| match bytes {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(is_expected(chunk, None)),
            bytes => Ok(is_expected(chunk, Some(bytes.add_context("read back", &self.path)?))),
        })?;
        if self.read_back.has_due_chunks() {
            return Err(self.describe_loss());
        }
        is_intact.then_some(()).ok_or_else(|| StoreError::ReadBackMismatch { path: self.path.clone() })
    }

    pub(crate) fn count_verified_bytes(&self) -> u64 {
        self.read_back.count_verified_bytes()
    }

    /// Makes the next [`Self::read_back`] read every chunk.
    pub(crate) fn discard_reads(&self) {
        *self.final_stamp.lock() = None;
        self.read_back.guard().invalidate();
    }

    fn locate_content<'a>(&'a self, path: &'a Path) -> Result<Location<'a>> {
        match &self.content {
            Content::File(_) => Ok(Location::File { path, start_offset: 0 }),
            Content::Tree(tree) => Ok(Location::Tree { root: path, listing: tree.require_listing()? }),
        }
    }

    /// As [`Self::finish`], after `verify_content` has called [`Self::read_back`]. Fails if the content is replaced meanwhile.
    pub(crate) fn finish_verified(
        &self,
        metadata: &FileMetadata,
        verify_content: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<String>> {
        // An open item keeps its inode number on every volume.
        let content = self.require_item(open_for_reading(&self.content_path()))?;
        verify_content()?;
        let warnings = self.finish(metadata)?;
        self.check_items()?;
        let expected = self.require_item(content.metadata())?;
        let actual = self.require_item(fs::symlink_metadata(self.content_path()))?;
        let is_same_item = (actual.dev(), actual.ino()) == (expected.dev(), expected.ino());
        is_same_item.then_some(warnings).ok_or_else(|| self.describe_loss())
    }

    pub(crate) fn describe_loss(&self) -> StoreError {
        StoreError::StagingLost { path: self.path.clone() }
    }

    /// Checks the name, kind and size of each item. Returns a hash of their devices and timestamps.
    fn check_items(&self) -> Result<blake3::Hash> {
        let root = self.content_path();
        let encode_stamp = |item: &fs::Metadata| {
            [item.dev() as i64, item.mtime(), item.mtime_nsec(), item.ctime(), item.ctime_nsec()].map(i64::to_le_bytes)
        };
        let (content, mut hasher) = (self.require_item(fs::symlink_metadata(&root))?, blake3::Hasher::new());
        hasher.update(encode_stamp(&content).as_flattened());
        let Content::Tree(tree) = &self.content else {
            let is_intact = content.is_file() && content.len() == self.size_bytes;
            return is_intact.then(|| hasher.finalize()).ok_or_else(|| self.describe_loss());
        };
        let listing = tree.require_listing()?;
        let stamps = map_in_parallel(listing.entries().len(), |index| {
            let (entry, Range { start, end }) = (&listing.entries()[index], listing.get_content_range(index));
            let path = root.join(entry.staged_path());
            let item = self.require_item(fs::symlink_metadata(&path))?;
            // On exFAT, macOS rewrites `._NAME` when `NAME` gets its attributes.
            let is_metadata = !entry.is_table() && is_system_path(entry.relative_path());
            let is_intact = is_metadata || measure_content(&path, &item, entry) == Some(end - start);
            is_intact.then(|| encode_stamp(&item)).ok_or_else(|| self.describe_loss())
        })?;
        hasher.update(stamps.as_flattened().as_flattened());
        check_tree_names(&root, listing).map(|()| hasher.finalize())
    }

    fn require_item<T>(&self, result: io::Result<T>) -> Result<T> {
        allow_missing(result).add_context("inspect", &self.path)?.ok_or_else(|| self.describe_loss())
    }
}

/// Fails unless each directory below `root` lists exactly its entries of `listing`, apart from system items.
pub(crate) fn check_tree_names(root: &Path, listing: &PackedListing) -> Result<()> {
    let (entries, mut children) = (listing.entries(), BTreeMap::<_, Vec<_>>::new());
    for entry in entries[1..].iter().filter(|entry| !entry.is_table()) {
        children.entry(listing.find_parent(&entry.path)).or_default().push(entry.relative_path());
    }
    let mut directories = entries.iter().enumerate().filter(|(_, entry)| entry.kind == EntryKind::Directory);
    directories.try_for_each(|(index, entry)| {
        check_names(&root.join(entry.relative_path()), &children.remove(&Some(index)).unwrap_or_default())
    })
}

/// Fails unless `directory` lists exactly the last components of `expected_paths`. A volume may add or hide system items.
pub(super) fn check_names(directory: &Path, expected_paths: &[&Path]) -> Result<()> {
    let mut actual_names = HashMap::<_, Vec<_>>::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let name = entry.add_context("list", directory)?.file_name();
        actual_names.entry(fold_name(&name)).or_default().push(name);
    }
    for path in expected_paths {
        let name = path.file_name().unwrap_or_default();
        if actual_names.get_mut(&fold_name(name)).and_then(Vec::pop).is_none() && !is_system_path(name.as_ref()) {
            return Err(match fs::symlink_metadata(directory.join(name)) {
                Ok(_) => describe_unlisted_name(path),
                Err(_) => StoreError::StagingLost { path: directory.join(name) },
            });
        }
    }
    let added_name = actual_names.into_values().flatten().find(|name| !is_system_path(name.as_ref()));
    added_name.map_or(Ok(()), |name| Err(StoreError::StagingLost { path: directory.join(name) }))
}
