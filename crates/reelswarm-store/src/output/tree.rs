//! Unpacks a directory's packed stream directly into a staged tree, in any order once the listing is complete.
//!
//! Every entry is created exclusively as soon as the listing is complete, so a name that the volume considers equal to
//! another fails early. Directories come first, so no path can traverse a symbolic link. Writes do not wait for the
//! creation of other files, and a file is open only during a write.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, Timespec, Timestamps, UTIME_OMIT};

use super::WriteOutcome;
use super::lazy_file::LazyFile;
use crate::error::{IoContext, Result, StoreError};
use crate::listing::{self, Entry, EntryKind, PackedListing};
use crate::platform;

pub(super) struct StagedTree {
    pub root: LazyFile,
    size_bytes: u64,
    /// The start of the stream, until it contains the whole listing.
    stream_prefix: Mutex<Vec<u8>>,
    created: OnceLock<CreatedEntries>,
}

struct CreatedEntries {
    listing: Arc<PackedListing>,
    /// For each entry, whether it changed after its last flush.
    dirty_flags: Vec<AtomicBool>,
    /// For each entry, whether it exists.
    creation_flags: Vec<Mutex<bool>>,
}

impl StagedTree {
    pub fn create(path: &Path, size_bytes: u64) -> io::Result<Self> {
        fs::create_dir(path).map(|()| Self::new(path, size_bytes))
    }

    /// Returns `None` unless the tree at `path` has every entry of `listing`, and no file is longer than it should be.
    pub fn open(path: &Path, listing: Arc<PackedListing>) -> Option<Self> {
        let is_intact = |entry: &Entry| {
            let path = path.join(entry.relative_path());
            fs::symlink_metadata(&path).is_ok_and(|metadata| match &entry.kind {
                EntryKind::Directory => metadata.is_dir(),
                EntryKind::File { size_bytes, .. } => metadata.is_file() && metadata.len() <= *size_bytes,
                EntryKind::Symlink { target } => {
                    fs::read_link(&path).is_ok_and(|actual| actual.as_os_str().as_bytes() == target)
                }
            })
        };
        listing.entries().iter().all(is_intact).then(|| {
            let (tree, entries) = (Self::new(path, listing.stream_bytes()), listing.entries());
            let dirty_flags = entries.iter().map(|_| AtomicBool::new(true)).collect();
            let creation_flags = entries.iter().map(|_| Mutex::new(true)).collect();
            tree.created.get_or_init(|| CreatedEntries { listing, dirty_flags, creation_flags });
            tree
        })
    }

    fn new(path: &Path, size_bytes: u64) -> Self {
        let root = LazyFile::new(path, OFlags::RDONLY | OFlags::DIRECTORY);
        Self { root, size_bytes, stream_prefix: Mutex::default(), created: OnceLock::new() }
    }

    pub fn get_listing(&self) -> Option<&Arc<PackedListing>> {
        self.created.get().map(|created| &created.listing)
    }

    /// Returns the length of the listing, or that of its header until the header has been written.
    pub fn get_listing_bytes(&self) -> usize {
        let header = self.stream_prefix.lock().first_chunk().map(listing::decode_header);
        header.and_then(Result::ok).map_or(listing::HEADER_BYTES, |(listing_bytes, _)| listing_bytes)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<WriteOutcome> {
        if self.created.get().is_none() && self.extend_prefix(offset, bytes)? == WriteOutcome::Deferred {
            return Ok(WriteOutcome::Deferred);
        }
        // While the listing is incomplete, `bytes` lies entirely inside it.
        let Some(created) = self.created.get() else { return Ok(WriteOutcome::Written) };
        for segment in created.listing.split_range(offset, bytes.len()) {
            self.ensure_created(created, segment.entry_index)?;
            let entry = &created.listing.entries()[segment.entry_index];
            self.open_entry(entry, OFlags::WRONLY, Mode::empty())
                .and_then(|file| platform::write_at(&file, segment.file_offset, &bytes[segment.buffer_range]))
                .add_context("write", entry.relative_path())?;
            created.dirty_flags[segment.entry_index].store(true, Ordering::Release);
        }
        Ok(WriteOutcome::Written)
    }

    /// Must follow the last write. Also fails if an entry was removed from the staged tree.
    pub fn restore_modification_times(&self) -> Result<()> {
        let created = self.created.get().ok_or_else(|| listing::build_error("the stream ends inside the listing"))?;
        for (entry, is_dirty) in created.listing.entries().iter().zip(&created.dirty_flags) {
            let times = Timestamps {
                last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
                last_modification: Timespec {
                    tv_sec: entry.modified_seconds,
                    tv_nsec: entry.modified_nanoseconds.into(),
                },
            };
            (self.root.get_file())
                .and_then(|root| {
                    Ok(rustix::fs::utimensat(root, entry.relative_path(), &times, AtFlags::SYMLINK_NOFOLLOW)?)
                })
                .add_context("set the modification time of", entry.relative_path())?;
            is_dirty.store(true, Ordering::Release);
        }
        Ok(())
    }

    pub fn sync_entries(&self) -> io::Result<()> {
        let Some(created) = self.created.get() else { return Ok(()) };
        let root = self.root.get_file()?;
        if platform::allow_unsupported(platform::sync_volume(&root))?.is_none() {
            for (entry, is_dirty) in created.listing.entries().iter().zip(&created.dirty_flags) {
                if !matches!(entry.kind, EntryKind::Symlink { .. }) && is_dirty.swap(false, Ordering::AcqRel) {
                    match platform::flush_file(&self.open_entry(entry, OFlags::RDONLY, Mode::empty())?) {
                        Err(error) if entry.kind == EntryKind::Directory && platform::is_unsupported(&error) => {}
                        result => result?,
                    }
                }
            }
        }
        platform::allow_unsupported(platform::sync_file(&root)).map(drop)
    }

    /// Appends to the buffered start of the stream, and creates the entries once that contains the listing.
    fn extend_prefix(&self, offset: u64, bytes: &[u8]) -> Result<WriteOutcome> {
        let mut prefix = self.stream_prefix.lock();
        if self.created.get().is_some() {
            return Ok(WriteOutcome::Written);
        }
        let Some(overlap_bytes) = (prefix.len() as u64).checked_sub(offset) else { return Ok(WriteOutcome::Deferred) };
        prefix.extend_from_slice(bytes.get(overlap_bytes as usize..).unwrap_or_default());
        if let Some(header) = prefix.first_chunk()
            && let Some(encoded_listing) = prefix.get(..listing::decode_header(header)?.0)
        {
            let created = self.create_directories(Arc::new(PackedListing::decode(encoded_listing.to_vec())?))?;
            let created = self.created.get_or_init(|| created);
            *prefix = Vec::new();
            drop(prefix);
            (0..created.creation_flags.len()).try_for_each(|entry_index| self.ensure_created(created, entry_index))?;
        }
        Ok(WriteOutcome::Written)
    }

    fn create_directories(&self, listing: Arc<PackedListing>) -> Result<CreatedEntries> {
        if listing.stream_bytes() != self.size_bytes {
            let reason = format!("it describes {} bytes, expected {}", listing.stream_bytes(), self.size_bytes);
            return Err(listing::build_error(reason));
        }
        let (entries, is_directory) = (listing.entries(), |entry: &Entry| entry.kind == EntryKind::Directory);
        for entry in entries[1..].iter().filter(|entry| is_directory(entry)) {
            self.create_entry(entry, entries)?;
        }
        let dirty_flags = entries.iter().map(|_| AtomicBool::new(false)).collect();
        let creation_flags = entries.iter().map(is_directory).map(Mutex::new).collect();
        Ok(CreatedEntries { listing, dirty_flags, creation_flags })
    }

    fn ensure_created(&self, created: &CreatedEntries, entry_index: usize) -> Result<()> {
        let (entries, mut is_created) = (created.listing.entries(), created.creation_flags[entry_index].lock());
        if !*is_created {
            self.create_entry(&entries[entry_index], entries)?;
            *is_created = true;
        }
        Ok(())
    }

    pub(super) fn create_entry(&self, entry: &Entry, entries: &[Entry]) -> Result<()> {
        let path = entry.relative_path();
        let root = self.root.get_file().add_context("create", path)?;
        let result = match &entry.kind {
            EntryKind::Directory => rustix::fs::mkdirat(root, path, Mode::from_raw_mode(0o777)).map_err(Into::into),
            EntryKind::Symlink { target } => rustix::fs::symlinkat(&target[..], root, path).map_err(Into::into),
            EntryKind::File { is_executable, .. } => {
                let mode = Mode::from_raw_mode(if *is_executable { 0o777 } else { 0o666 });
                self.open_entry(entry, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode).map(drop)
            }
        };
        // The volume decides which names are equal, so the other name is found by inode and not by case folding.
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
            && let Some(inode) = self.get_inode(entry)
            && let Some(other) =
                entries.iter().find(|other| other.path != entry.path && self.get_inode(other) == Some(inode))
        {
            let names = if other.path < entry.path { [other, entry] } else { [entry, other] };
            let [first, second] = names.map(|entry| entry.relative_path().to_owned());
            return Err(StoreError::NameCollision { first, second });
        }
        result.add_context("create", path)
    }

    fn get_inode(&self, entry: &Entry) -> Option<u64> {
        rustix::fs::statat(self.root.get_file().ok()?, entry.relative_path(), AtFlags::SYMLINK_NOFOLLOW)
            .ok()
            .map(|stat| stat.st_ino)
    }

    fn open_entry(&self, entry: &Entry, flags: OFlags, mode: Mode) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(self.root.get_file()?, entry.relative_path(), flags, mode)?.into())
    }
}
