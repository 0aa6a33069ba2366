//! Establishes that the volume holds a staged output: its names, kinds, sizes and bytes.
//!
//! A successful write proves none of them. A server may drop it, a name may denote an alternate data stream, and another
//! program may change or replace the staging. The ctime cannot show such a change while the fetch itself is writing.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::{Content, StagedOutput, measure_item};
use crate::attributes::FileMetadata;
use crate::buffer::PooledBuffer;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{bypass_page_cache, open_for_reading};
use crate::listing::{EntryKind, PackedListing};
use crate::name_rules::{describe_unlisted_name, fold_name};
use crate::system_names::is_system_path;

const MAX_FOLIO_BYTES: u64 = 2 << 20;

impl StagedOutput {
    /// Syncs the complete content, and reads the `chunks` of its stream from the volume. `is_expected` gets the index of
    /// each chunk and its bytes, or `None` if the volume lacks some. Reads nothing if no item has changed since a call
    /// that succeeded. No write is in progress.
    pub(crate) fn read_back(
        &self,
        chunks: impl Iterator<Item = Range<u64>>,
        mut is_expected: impl FnMut(usize, Option<&[u8]>) -> Result<bool>,
    ) -> Result<()> {
        let verified_stamp = *self.verified_stamp.lock();
        if verified_stamp.is_some() && verified_stamp == Some(self.check_items()?) {
            return Ok(());
        }
        if let Content::Tree(tree) = &self.content {
            tree.create_missing_entries()?;
        }
        self.sync()?;
        let (stamp, mut open_file, mut is_intact) = (self.check_items()?, None, true);
        for (index, chunk) in chunks.enumerate() {
            let mut buffer = PooledBuffer::new((chunk.end - chunk.start) as usize);
            let bytes = match self.read_uncached(&mut open_file, chunk.start, &mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
                result => result.map(|()| Some(&buffer[..])).add_context("read back", &self.path)?,
            };
            is_intact &= is_expected(index, bytes)?;
        }
        *self.verified_stamp.lock() = is_intact.then_some(stamp);
        is_intact.then_some(()).ok_or_else(|| StoreError::ReadBackMismatch { path: self.path.clone() })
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
        let (root, mut hasher) = (self.content_path(), blake3::Hasher::new());
        let mut inspect_item = |path: &Path| {
            self.require_item(fs::symlink_metadata(path)).inspect(|item| {
                let fields = [item.dev() as i64, item.mtime(), item.mtime_nsec(), item.ctime(), item.ctime_nsec()];
                hasher.update(fields.map(i64::to_le_bytes).as_flattened());
            })
        };
        let content = inspect_item(&root)?;
        let Content::Tree(tree) = &self.content else {
            let is_intact = content.is_file() && content.len() == self.size_bytes;
            return is_intact.then(|| hasher.finalize()).ok_or_else(|| self.describe_loss());
        };
        let listing = tree.require_listing()?;
        for (index, entry) in listing.entries().iter().enumerate() {
            inspect_item(&root.join(entry.staged_path()))?;
            let Range { start, end } = listing.get_content_range(index);
            // On exFAT, macOS rewrites `._NAME` when `NAME` gets its attributes.
            let is_metadata = !entry.is_table() && is_system_path(entry.relative_path());
            if measure_item(&root, entry) != Some(end - start) && !is_metadata {
                return Err(self.describe_loss());
            }
        }
        check_tree_names(&root, listing).map(|()| hasher.finalize())
    }

    /// `open_file` keeps the last file and its entry index between calls, so that the kernel reads ahead.
    fn read_uncached(&self, open_file: &mut Option<(usize, File)>, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut read_file = |entry_index: usize, path: &Path, offset: u64, buffer: &mut [u8]| -> io::Result<()> {
            let file = match open_file.take() {
                Some((index, file)) if index == entry_index => file,
                _ => open_for_reading(path).inspect(bypass_page_cache)?,
            };
            file.read_exact_at(buffer, offset)?;
            if self.cache_window.is_some() {
                // A folio is evicted only by a range that covers all of it.
                let range = offset - offset % MAX_FOLIO_BYTES..offset + buffer.len() as u64;
                reelswarm_sys::advise_cache(&file, range, reelswarm_sys::CacheAdvice::Evict);
            }
            *open_file = Some((entry_index, file));
            Ok(())
        };
        let root = self.content_path();
        let Some(listing) = self.get_listing() else { return read_file(0, &root, offset, buffer) };
        let listing_part = listing.get_encoded_part(offset, buffer.len());
        buffer[..listing_part.len()].copy_from_slice(listing_part);
        listing.split_range(offset, buffer.len()).try_for_each(|segment| {
            let path = root.join(listing.entries()[segment.entry_index].staged_path());
            read_file(segment.entry_index, &path, segment.file_offset, &mut buffer[segment.buffer_range])
        })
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
