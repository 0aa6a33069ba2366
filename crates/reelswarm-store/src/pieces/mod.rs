//! The piece store: a directory with one file for each stored share.
//!
//! A store that was deleted is created again, empty, so that its copies are repaired. A store on an unplugged volume
//! is unavailable, and nothing is written to its mount point.

mod copy;
mod format;
mod state;
#[cfg(test)]
mod tests;
mod usage;
#[cfg(test)]
mod vector_tests;

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use reelswarm_crypto::{FileId, PieceLayout};
use rustix::io::Errno;

pub use self::copy::StoredCopy;
use self::usage::Allocations;
pub use self::usage::{OutputAllocation, VolumeUsage};
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{open_private_file, sync_directory};
use crate::output::{self, StagedOutput};

const MARKER_FILE_NAME: &str = "reelswarm-store";
const COPY_SUFFIX: &str = ".copy";
/// Loading a copy holds the lock of its shard, so it delays the lookup of only 1 in 64 other copies.
const SHARD_COUNT: usize = 64;
/// With fewer free inodes, a deletion waits for the transfers of the copy to close it.
const LOW_INODE_COUNT: u64 = 16;
const HANDLE_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const HANDLE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The device and inode numbers.
type FileIdentity = (u64, u64);
type OpenCopies = HashMap<FileId, Weak<StoredCopy>>;

pub struct PieceStore {
    directory: PathBuf,
    /// The parent of `directory`, or `directory` if that is a mount point, with its identity when the store opened.
    volume_directory: (PathBuf, FileIdentity),
    shards: [Mutex<OpenCopies>; SHARD_COUNT],
    /// The store's volume. Its lock is acquired after that of a shard.
    allocations: Mutex<Allocations>,
    /// The other volumes that have had outputs, by device number. A hanging one blocks only its own outputs.
    output_allocations: Mutex<HashMap<u64, Arc<Mutex<Allocations>>>>,
}

/// What the header and the last record of a stored copy say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopySummary {
    pub file_id: FileId,
    /// The plaintext size, or the file length if the header is unreadable.
    pub size_bytes: u64,
    pub is_committed: bool,
    /// The seconds and nanoseconds of the file's ctime. Every write advances it, and no process can restore it.
    pub change_time: (i64, i64),
}

impl PieceStore {
    /// Opens the store in `directory`, or creates it if its parent exists.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        if !directory.as_ref().join(MARKER_FILE_NAME).exists() {
            initialize_store(directory.as_ref())?;
        }
        Self::open_existing(directory)
    }

    /// Opens the store in `directory`. Returns [`StoreError::StoreUnavailable`] if there is none.
    fn open_existing(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        if !directory.join(MARKER_FILE_NAME).exists() {
            return Err(StoreError::StoreUnavailable { path: directory.to_owned() });
        }
        check_store_version(&directory.join(MARKER_FILE_NAME))?;
        let directory = fs::canonicalize(directory).add_context("resolve", directory)?;
        let parent = directory.parent().unwrap_or(&directory);
        let is_mount_point = read_identity(parent)?.0 != read_identity(&directory)?.0;
        let volume_path = if is_mount_point { &directory } else { parent };
        let volume_directory = (volume_path.to_owned(), read_identity(volume_path)?);
        let store = Self {
            directory,
            volume_directory,
            shards: std::array::from_fn(|_| Mutex::default()),
            allocations: Mutex::default(),
            output_allocations: Mutex::default(),
        };
        // A killed process can leave a commit marker in the page cache. It must be durable before it backs a receipt.
        for file_id in store.list_file_ids()? {
            let path = store.get_copy_path(file_id);
            match File::open(&path) {
                Err(error) if is_unreadable(&error) => {}
                file => file.and_then(|file| reelswarm_sys::flush_file(&file)).add_context("sync", &path)?,
            }
        }
        sync_directory(&store.directory)?;
        Ok(store)
    }

    /// Opens the copy of `file_id`, or creates it. The caller has reserved its space.
    pub fn create_copy(&self, file_id: FileId, layout: PieceLayout) -> Result<Arc<StoredCopy>> {
        let mut shard = self.lock_shard(file_id);
        let existing_copy = self.find_copy(&mut shard, file_id)?;
        if let Some(copy) = existing_copy.as_ref().filter(|copy| copy.layout() != layout) {
            let reason = format!("size is {} bytes, expected {}", layout.size_bytes(), copy.layout().size_bytes());
            return Err(StoreError::CopyMismatch { file_id, reason });
        }
        let mut allocations = self.allocations.lock();
        allocations.register_copy(file_id, layout.size_bytes());
        if let Some(copy) = existing_copy {
            return Ok(copy);
        }
        // An existing file has a torn or corrupt header. Writing it again recovers the pieces that its log lists.
        let path = self.get_copy_path(file_id);
        let file = open_private_file(&path, true).add_context("create", &path)?;
        if file.metadata().add_context("inspect", &path)?.len() == 0 {
            reelswarm_sys::allocate_file(&file, format::get_log_offset(layout))
                .inspect_err(|_| drop(fs::remove_file(&path)))
                .add_context("allocate", &path)?;
        }
        drop(allocations);
        reelswarm_sys::write_at(&file, 0, &format::encode_header(file_id, layout)).add_context("write", &path)?;
        Ok(register_copy(&mut shard, StoredCopy::load(file, path, file_id, layout)?))
    }

    /// Returns the same handle while one is alive and valid. A copy holds one descriptor until its last handle drops.
    pub fn open_copy(&self, file_id: FileId) -> Result<Option<Arc<StoredCopy>>> {
        self.find_copy(&mut self.lock_shard(file_id), file_id)
    }

    /// Lists the copies in file ID order, without replaying their logs. An unreadable copy is listed as uncommitted.
    /// From then on, [`Self::measure_volume`] counts them.
    pub fn list_copies(&self) -> Result<Vec<CopySummary>> {
        let summaries =
            self.list_file_ids()?.into_iter().filter_map(|file_id| self.get_copy_summary(file_id).transpose());
        let summaries: Vec<CopySummary> = summaries.collect::<Result<_>>()?;
        summaries.iter().for_each(|summary| self.allocations.lock().register_copy(summary.file_id, summary.size_bytes));
        Ok(summaries)
    }

    pub fn get_copy_summary(&self, file_id: FileId) -> Result<Option<CopySummary>> {
        let shard = self.lock_shard(file_id);
        let open_copy = shard.get(&file_id).and_then(Weak::upgrade);
        let path = self.get_copy_path(file_id);
        let (metadata, file) = match self.open_copy_file(file_id) {
            Err(StoreError::Io { cause, .. }) if is_unreadable(&cause) => (fs::symlink_metadata(&path).ok(), None),
            result => match result? {
                Some((file, _)) => (Some(file.metadata().add_context("inspect", &path)?), Some(file)),
                None => (None, None),
            },
        };
        let Some(metadata) = metadata else {
            // Another program may have deleted the file.
            self.allocations.lock().remove_copy(file_id);
            return Ok(None);
        };
        let layout = match file.as_ref().map(|file| format::read_header(file, file_id, &path)) {
            None | Some(Err(StoreError::Io { .. })) => None,
            Some(result) => result?,
        };
        // During a commit the marker is readable before it is durable, so an open handle has to agree.
        let is_committed = layout.is_some()
            && file
                .is_some_and(|file| format::ends_with_commit_marker(&file, file_id, metadata.len()).unwrap_or(false))
            && open_copy.is_none_or(|copy| copy.is_committed());
        let size_bytes = layout.map_or(metadata.len(), |layout| layout.size_bytes());
        let change_time = (metadata.ctime(), metadata.ctime_nsec());
        Ok(Some(CopySummary { file_id, size_bytes, is_committed, change_time }))
    }

    /// Durably deletes the copy of `file_id`, if there is one, and invalidates its handles.
    pub fn delete_copy(&self, file_id: FileId) -> Result<()> {
        let mut shard = self.lock_shard(file_id);
        let open_copy = shard.remove(&file_id).and_then(|copy| copy.upgrade()).inspect(|copy| copy.revoke_handle());
        let (path, mut allocations) = (self.get_copy_path(file_id), self.allocations.lock());
        let handle = open_copy.as_ref().map(Arc::downgrade).unwrap_or_default();
        allocations.track_deletion(file_id, &path, || {
            self.check_available()?;
            allow_missing(fs::remove_file(&path)).add_context("delete", &path)?;
            if let Some(copy) = open_copy {
                copy.free_blocks();
            }
            Ok(())
        })?;
        drop((allocations, shard));
        let deadline = Instant::now() + HANDLE_CLOSE_TIMEOUT;
        // Unlike the blocks, the inode stays allocated until the last handle closes.
        while handle.strong_count() > 0
            && reelswarm_sys::read_free_inode_count(&self.directory) < LOW_INODE_COUNT
            && Instant::now() < deadline
        {
            thread::sleep(HANDLE_POLL_INTERVAL);
        }
        sync_directory(&self.directory)
    }

    /// Creates an unnamed file, because the mode and the mount flags do not show every volume that refuses writes.
    pub fn check_writable(&self) -> Result<()> {
        self.check_available()?;
        tempfile::tempfile_in(&self.directory).map(drop).add_context("write to", &self.directory)
    }

    /// Makes Btrfs free the blocks of deleted copies now, instead of at its next commit. Syncs the whole volume.
    pub fn expedite_frees(&self) -> Result<()> {
        let directory = File::open(&self.directory).add_context("open directory", &self.directory)?;
        reelswarm_sys::allow_unsupported(reelswarm_sys::sync_volume(&directory))
            .map(drop)
            .add_context("sync", &self.directory)
    }

    pub fn get_free_bytes(&self) -> Result<u64> {
        Ok(self.measure_volume()?.free_bytes)
    }

    pub fn measure_volume(&self) -> Result<VolumeUsage> {
        self.check_available()?;
        self.allocations.lock().measure_volume(&self.directory, |file_id| self.get_copy_path(file_id))
    }

    /// Returns the device number and the usage of the volume of `output_path`, or `None` if that is the store's volume.
    /// Fails if `output_path` exists.
    pub fn measure_output_volume(&self, output_path: &Path) -> Result<Option<(u64, VolumeUsage)>> {
        let (_, directory) = output::resolve_output_path(output_path)?;
        let Some((device_number, allocations)) = self.find_other_volume(&directory)? else { return Ok(None) };
        let usage = allocations.lock().measure_volume(&directory, |file_id| self.get_copy_path(file_id))?;
        Ok(Some((device_number, usage)))
    }

    /// Counts the output that `open_output` returns among the allocations of the volume of `output_directory`.
    pub(crate) fn allocate_output(
        &self,
        output_directory: &Path,
        open_output: impl FnOnce() -> Result<StagedOutput>,
    ) -> Result<Arc<OutputAllocation>> {
        let other_volume = self.find_other_volume(output_directory)?;
        let mut allocations = other_volume.as_ref().map_or(&self.allocations, |(_, other)| other.as_ref()).lock();
        let output = Arc::new(OutputAllocation(Arc::new(open_output()?)));
        allocations.register_output(&output);
        Ok(output)
    }

    /// Fails while the store's volume is unplugged.
    pub(crate) fn get_directory(&self) -> Result<&Path> {
        self.check_available().map(|()| &*self.directory)
    }

    fn find_other_volume(&self, directory: &Path) -> Result<Option<(u64, Arc<Mutex<Allocations>>)>> {
        self.check_available()?;
        let device_number = read_identity(directory)?.0;
        let find_volume = || (device_number, self.output_allocations.lock().entry(device_number).or_default().clone());
        Ok((device_number != read_identity(&self.directory)?.0).then(find_volume))
    }

    fn find_copy(&self, shard: &mut OpenCopies, file_id: FileId) -> Result<Option<Arc<StoredCopy>>> {
        if let Some(copy) = shard.get(&file_id).and_then(Weak::upgrade) {
            if copy.is_file_intact() {
                return Ok(Some(copy));
            }
            copy.revoke_handle();
        }
        let Some((file, path)) = self.open_copy_file(file_id)? else { return Ok(None) };
        let Some(layout) = format::read_header(&file, file_id, &path)? else { return Ok(None) };
        Ok(Some(register_copy(shard, StoredCopy::load(file, path, file_id, layout)?)))
    }

    fn open_copy_file(&self, file_id: FileId) -> Result<Option<(File, PathBuf)>> {
        self.check_available()?;
        let path = self.get_copy_path(file_id);
        Ok(allow_missing(open_private_file(&path, false)).add_context("open", &path)?.map(|file| (file, path)))
    }

    fn list_file_ids(&self) -> Result<Vec<FileId>> {
        self.check_available()?;
        let mut file_ids = Vec::new();
        for entry in fs::read_dir(&self.directory).add_context("list", &self.directory)? {
            let name = entry.add_context("list", &self.directory)?.file_name();
            file_ids.extend(name.to_str().and_then(|name| name.strip_suffix(COPY_SUFFIX)?.parse::<FileId>().ok()));
        }
        file_ids.sort_unstable();
        Ok(file_ids)
    }

    /// After an unmount the path is missing, or is an empty mount point on another device.
    fn check_available(&self) -> Result<()> {
        if self.directory.join(MARKER_FILE_NAME).exists() {
            return Ok(());
        }
        let (volume_path, expected) = &self.volume_directory;
        if read_identity(volume_path).is_ok_and(|identity| identity == *expected) {
            return initialize_store(&self.directory);
        }
        Err(StoreError::StoreUnavailable { path: self.directory.clone() })
    }

    fn get_copy_path(&self, file_id: FileId) -> PathBuf {
        self.directory.join(format!("{file_id}{COPY_SUFFIX}"))
    }

    fn lock_shard(&self, file_id: FileId) -> MutexGuard<'_, OpenCopies> {
        self.shards[usize::from(file_id.as_bytes()[0]) % SHARD_COUNT].lock()
    }
}

/// Creates `directory` and its marker file, but never its parent.
fn initialize_store(directory: &Path) -> Result<()> {
    match allow_missing(DirBuilder::new().mode(0o700).create(directory)) {
        Ok(None) => return Err(StoreError::StoreUnavailable { path: directory.to_owned() }),
        Ok(Some(())) => sync_directory(&directory.join(".."))?,
        Err(_) if directory.is_dir() => {}
        Err(error) => return Err(error).add_context("create", directory),
    }
    let marker_path = directory.join(MARKER_FILE_NAME);
    open_private_file(&marker_path, true).map(drop).add_context("create", &marker_path)
}

/// The marker of version 1 is empty. That of a later layout has its decimal version, and other content is damage.
fn check_store_version(marker_path: &Path) -> Result<()> {
    match String::from_utf8_lossy(&fs::read(marker_path).add_context("read", marker_path)?).trim().parse() {
        Ok(version @ 2..) => Err(StoreError::UnsupportedVersion { path: marker_path.to_owned(), version }),
        _ => Ok(()),
    }
}

/// Whether `error`, from opening a file, concerns that file and not the resources of this process.
fn is_unreadable(error: &io::Error) -> bool {
    !matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn read_identity(path: &Path) -> Result<FileIdentity> {
    fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino())).add_context("inspect", path)
}

fn register_copy(shard: &mut OpenCopies, copy: StoredCopy) -> Arc<StoredCopy> {
    let copy = Arc::new(copy);
    shard.retain(|_, handle| handle.strong_count() > 0);
    shard.insert(copy.file_id(), Arc::downgrade(&copy));
    copy
}
