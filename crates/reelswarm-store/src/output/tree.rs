//! Unpacks a directory's packed stream directly into a staged tree, in any order once the listing is complete.
//!
//! Every entry is created exclusively as soon as the listing is complete, so a name that the volume considers equal to
//! another fails early. Directories come first, so no path can traverse a symbolic link. Writes do not wait for the
//! creation of other files, and no file stays open beyond the next sync.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags};

use super::WriteOutcome;
use super::block_usage::BlockUsage;
use super::lazy_file::{LazyFile, release_file};
use super::verification::check_tree_names;
use crate::attributes::{apply_table, build_timestamps, report_losses};
use crate::digests::DigestTable;
use crate::error::{IoContext, Result, StoreError};
use crate::listing::{self, Entry, EntryKind, PackedListing};
use crate::name_rules::{check_link_creation, explain_refusal};
use crate::parallel::map_in_parallel;
use crate::read_back::{ReadBack, find_unrestricted_mode};
use crate::warnings::Warnings;

/// Covers the oldest and the newest missing pieces, between which the swarm alternates.
const MAX_OPEN_FILE_COUNT: usize = 32;
/// The limit on other volumes. It only saves changes of modes, and dozens of fetches have to fit into 256 descriptors.
const MAX_OPEN_GUARDED_FILE_COUNT: usize = 2;

type OpenFiles = VecDeque<(usize, Arc<File>)>;

pub(super) struct StagedTree {
    root: LazyFile,
    /// The files of the latest writes by entry index. `None` unless their holes would be filled when they are closed, or
    /// they are guarded, so that each `open` changes their mode twice.
    open_files: Option<Mutex<OpenFiles>>,
    max_open_file_count: usize,
    read_back: Arc<ReadBack>,
    size_bytes: u64,
    pub(super) block_usage: BlockUsage,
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
    pub fn create(path: &Path, size_bytes: u64, read_back: Arc<ReadBack>) -> io::Result<Self> {
        fs::create_dir(path)?;
        Ok(Self { block_usage: BlockUsage::measure_volume(path)?, ..Self::new(path, size_bytes, read_back) })
    }

    /// Returns `None` unless the tree at `path` has exactly the entries of `listing`, and no file is too long.
    pub fn open(path: &Path, listing: Arc<PackedListing>, read_back: Arc<ReadBack>) -> Option<Self> {
        let has_entries = listing.entries().iter().all(|entry| measure_item(path, entry).is_some());
        (has_entries && check_tree_names(path, &listing).is_ok()).then(|| {
            let (tree, entries) = (Self::new(path, listing.stream_bytes(), read_back), listing.entries());
            for (index, entry) in entries.iter().enumerate().filter(|(_, entry)| is_file(entry)) {
                tree.read_back.guard().add_file(index, || fs::symlink_metadata(path.join(entry.staged_path())));
            }
            let dirty_flags = entries.iter().map(|_| AtomicBool::new(true)).collect();
            let creation_flags = entries.iter().map(|_| Mutex::new(true)).collect();
            tree.created.get_or_init(|| CreatedEntries { listing, dirty_flags, creation_flags });
            tree
        })
    }

    fn new(path: &Path, size_bytes: u64, read_back: Arc<ReadBack>) -> Self {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let root = LazyFile::new(path, move |path| Ok(rustix::fs::open(path, flags, Mode::empty())?.into()));
        let fills_holes = reelswarm_sys::fills_holes(path);
        Self {
            root,
            open_files: (read_back.guard().is_intact() || fills_holes).then(Mutex::default),
            max_open_file_count: if fills_holes { MAX_OPEN_FILE_COUNT } else { MAX_OPEN_GUARDED_FILE_COUNT },
            read_back,
            size_bytes,
            block_usage: BlockUsage::default(),
            stream_prefix: Mutex::default(),
            created: OnceLock::new(),
        }
    }

    pub fn get_listing(&self) -> Option<&Arc<PackedListing>> {
        self.created.get().map(|created| &created.listing)
    }

    /// As [`Self::get_listing`], after the last write.
    pub fn require_listing(&self) -> Result<&PackedListing> {
        self.require_entries().map(|created| &*created.listing)
    }

    fn require_entries(&self) -> Result<&CreatedEntries> {
        self.created.get().ok_or_else(|| listing::build_error("the stream ends inside the listing"))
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
        if !bytes.starts_with(created.listing.get_encoded_part(offset, bytes.len())) {
            return Err(listing::build_error(
                "its sharer has signed two versions of it; ask for it to be shared again",
            ));
        }
        for segment in created.listing.split_range(offset, bytes.len()) {
            self.ensure_created(created, segment.entry_index)?;
            let entry = &created.listing.entries()[segment.entry_index];
            self.write_segment(segment.entry_index, entry, segment.file_offset, &bytes[segment.buffer_range])
                .add_context("write", entry.relative_path())?;
            created.dirty_flags[segment.entry_index].store(true, Ordering::Release);
            if segment.file_offset == 0 {
                self.block_usage.record_allocation(entry);
            }
        }
        Ok(WriteOutcome::Written)
    }

    fn write_segment(&self, entry_index: usize, entry: &Entry, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let find_file = |open_files: &Mutex<OpenFiles>| {
            open_files.lock().iter().find(|(other, _)| *other == entry_index).map(|(_, file)| file.clone())
        };
        let guard = self.read_back.guard();
        let file = match self.open_files.as_ref().and_then(find_file) {
            Some(file) => file,
            None => guard.open_for_writing(entry_index, self.root.get_file()?, entry.staged_path())?.into(),
        };
        guard.run_write(entry_index, &file, || reelswarm_sys::write_at(&file, offset, bytes))?;
        let Some(mut open_files) = self.open_files.as_ref().map(Mutex::lock) else { return release_file(file) };
        // Such a volume is local, and reports its errors to the sync.
        open_files.retain(|(other, _)| *other != entry_index);
        open_files.push_front((entry_index, file));
        let oldest_file = (open_files.len() > self.max_open_file_count).then(|| open_files.pop_back());
        drop((open_files, oldest_file));
        Ok(())
    }

    /// Makes the files writable that were created for a guard, by this handle or an earlier one. Must follow the last write.
    pub fn restore_modes(&self) -> Result<()> {
        let files = Vec::from_iter(self.require_listing()?.entries().iter().filter(|entry| is_file(entry)));
        map_in_parallel(files.len(), |index| {
            let entry = files[index];
            let restore_mode = || {
                let path = self.root.path().join(entry.staged_path());
                let mode = find_unrestricted_mode(fs::symlink_metadata(&path)?.mode());
                mode.map_or(Ok(()), |mode| fs::set_permissions(&path, Permissions::from_mode(mode)))
            };
            reelswarm_sys::allow_unsupported(restore_mode())
                .map(drop)
                .add_context("set the mode of", entry.relative_path())
        })
        .map(drop)
    }

    /// Evicts `range` of the packed stream from the page cache.
    pub fn evict_range(&self, range: Range<u64>) {
        let Some(listing) = self.get_listing() else { return };
        for segment in listing.split_range(range.start, (range.end - range.start) as usize) {
            if let Ok(file) = self.open_entry(&listing.entries()[segment.entry_index], OFlags::RDONLY, Mode::empty()) {
                reelswarm_sys::advise_cache(&file, segment.file_range(), reelswarm_sys::CacheAdvice::Evict);
            }
        }
    }

    pub fn close_descriptors(&self) -> io::Result<()> {
        self.open_files.iter().for_each(|open_files| open_files.lock().clear());
        self.root.close()
    }

    /// Keeps the tables and the chain files in memory, and applies the attributes.
    /// Must follow the last write, and precede [`Self::restore_modification_times`]: a resource fork changes the mtime.
    pub fn load_tables(&self, warnings: &mut Warnings) -> Result<()> {
        let Some(listing) = self.get_listing() else { return Ok(()) };
        let open_entry = |entry: &Entry| self.open_entry(entry, OFlags::RDONLY, Mode::empty());
        let read_entry = |entry: &Entry| {
            let mut content = Vec::new();
            let result = open_entry(entry).and_then(|mut file| file.read_to_end(&mut content));
            result.map(|_| content).add_context("read", entry.relative_path())
        };
        let read_chain_file = |index: usize| Ok((index, read_entry(&listing.entries()[index])?));
        let chain_files = listing.iter_chain_files().map(read_chain_file).collect::<Result<BTreeMap<_, _>>>()?;
        listing.chain_files.get_or_init(|| chain_files);
        for entry in listing.entries().iter().filter(|entry| entry.is_table()) {
            let table = read_entry(entry)?;
            match entry.is_attribute_table() {
                true => apply_table(listing.attribute_table.get_or_init(|| table), listing, open_entry, warnings),
                false => _ = listing.digest_table.set(DigestTable::from_content(&table)),
            }
        }
        Ok(())
    }

    /// Must follow the last write. Also fails if an entry was removed from the staged tree.
    pub fn restore_modification_times(&self, warnings: &mut Warnings) -> Result<()> {
        let created = self.require_entries()?;
        let item_warnings = map_in_parallel(created.dirty_flags.len(), |index| {
            let (entry, mut warnings) = (&created.listing.entries()[index], Warnings::default());
            let (path, times) =
                (entry.staged_path(), build_timestamps(entry.modified_seconds, entry.modified_nanoseconds));
            let status = (self.root.get_file())
                .and_then(|root| {
                    let result = rustix::fs::utimensat(&root, path, &times, AtFlags::SYMLINK_NOFOLLOW);
                    reelswarm_sys::allow_unsupported(result.map_err(Into::into))?;
                    Ok(rustix::fs::statat(&root, path, AtFlags::SYMLINK_NOFOLLOW)?)
                })
                .add_context("set the modification time of", entry.relative_path())?;
            let is_executable = matches!(entry.kind, EntryKind::File { is_executable: true, .. });
            if !entry.is_table() {
                report_losses(&status, entry.modified_seconds, is_executable, entry.relative_path(), &mut warnings);
            }
            created.dirty_flags[index].store(true, Ordering::Release);
            Ok::<_, StoreError>(warnings.into_messages())
        })?;
        item_warnings.into_iter().flatten().for_each(|message| warnings.add_message(message));
        Ok(())
    }

    pub fn sync_entries(&self) -> io::Result<()> {
        let Some(created) = self.created.get() else { return Ok(()) };
        let root = self.root.get_file()?;
        if reelswarm_sys::allow_unsupported(reelswarm_sys::sync_volume(&root))?.is_none() {
            for (entry, is_dirty) in created.listing.entries().iter().zip(&created.dirty_flags) {
                if !matches!(entry.kind, EntryKind::Symlink { .. }) && is_dirty.swap(false, Ordering::AcqRel) {
                    match reelswarm_sys::flush_file(&self.open_entry(entry, OFlags::RDONLY, Mode::empty())?) {
                        Err(error) if entry.kind == EntryKind::Directory && reelswarm_sys::is_unsupported(&error) => {}
                        result => result?,
                    }
                }
            }
        }
        reelswarm_sys::allow_unsupported(reelswarm_sys::sync_file(&root)).map(drop)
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
            self.create_missing_entries()?;
            check_tree_names(self.root.path(), &created.listing)?;
        }
        Ok(WriteOutcome::Written)
    }

    fn create_directories(&self, listing: Arc<PackedListing>) -> Result<CreatedEntries> {
        listing.check_stream_size(self.size_bytes)?;
        let staging_directory = self.root.path().parent().expect("a tree is inside its staging directory");
        self.block_usage.reserve_blocks(staging_directory, listing.entries())?;
        let (entries, is_directory) = (listing.entries(), |entry: &Entry| entry.kind == EntryKind::Directory);
        for (entry_index, entry) in entries.iter().enumerate().skip(1).filter(|(_, entry)| is_directory(entry)) {
            self.create_entry(entry_index, entry, entries)?;
        }
        let dirty_flags = entries.iter().map(|_| AtomicBool::new(false)).collect();
        let creation_flags = entries.iter().map(is_directory).map(Mutex::new).collect();
        Ok(CreatedEntries { listing, dirty_flags, creation_flags })
    }

    pub fn create_missing_entries(&self) -> Result<()> {
        let Some(created) = self.created.get() else { return Ok(()) };
        (0..created.creation_flags.len()).try_for_each(|entry_index| self.ensure_created(created, entry_index))
    }

    fn ensure_created(&self, created: &CreatedEntries, entry_index: usize) -> Result<()> {
        let (entries, mut is_created) = (created.listing.entries(), created.creation_flags[entry_index].lock());
        if !*is_created {
            self.create_entry(entry_index, &entries[entry_index], entries)?;
            *is_created = true;
        }
        Ok(())
    }

    pub(super) fn create_entry(&self, entry_index: usize, entry: &Entry, entries: &[Entry]) -> Result<()> {
        let path = entry.relative_path();
        let root = self.root.get_file().add_context("create", path)?;
        let result = match &entry.kind {
            EntryKind::Directory => rustix::fs::mkdirat(root, path, Mode::from_raw_mode(0o777)).map_err(Into::into),
            EntryKind::Symlink { target } => rustix::fs::symlinkat(&target[..], root, path).map_err(Into::into),
            EntryKind::File { is_executable, .. } => {
                let guard = self.read_back.guard();
                let mode = Mode::from_raw_mode(guard.restrict_mode(if *is_executable { 0o777 } else { 0o666 }) as _);
                let result = self.open_entry(entry, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode);
                result.map(|file| guard.add_file(entry_index, || file.metadata()))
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
        if matches!(entry.kind, EntryKind::Symlink { .. }) {
            return check_link_creation(result, path);
        }
        explain_refusal(result, "create", path)
    }

    fn get_inode(&self, entry: &Entry) -> Option<u64> {
        rustix::fs::statat(self.root.get_file().ok()?, entry.relative_path(), AtFlags::SYMLINK_NOFOLLOW)
            .ok()
            .map(|stat| stat.st_ino)
    }

    fn open_entry(&self, entry: &Entry, flags: OFlags, mode: Mode) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(self.root.get_file()?, entry.staged_path(), flags, mode)?.into())
    }
}

fn is_file(entry: &Entry) -> bool {
    matches!(entry.kind, EntryKind::File { .. })
}

/// Returns the length of the content that `entry` has below `root`, unless it is missing, of another kind or too long.
pub(crate) fn measure_item(root: &Path, entry: &Entry) -> Option<u64> {
    let path = root.join(entry.staged_path());
    measure_content(&path, &fs::symlink_metadata(&path).ok()?, entry)
}

/// As [`measure_item`], for the item at `path` that has `metadata`.
pub(super) fn measure_content(path: &Path, metadata: &fs::Metadata, entry: &Entry) -> Option<u64> {
    match &entry.kind {
        EntryKind::Directory => metadata.is_dir().then_some(0),
        EntryKind::File { size_bytes, .. } => {
            Some(metadata.len()).filter(|length| metadata.is_file() && length <= size_bytes)
        }
        EntryKind::Symlink { target } => (fs::read_link(path).ok()?.as_os_str().as_bytes() == target).then_some(0),
    }
}
