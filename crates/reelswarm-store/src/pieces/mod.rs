//! The piece store: a directory with one file for each stored share.

mod copy;
mod format;
mod inventory;
mod location;
mod state;
#[cfg(test)]
mod tests;
mod usage;
#[cfg(test)]
mod vector_tests;
mod verification;

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use reelswarm_crypto::{DeviceId, FileId, MIN_PIECE_BYTES, PieceLayout};
use rustix::io::Errno;

pub use self::copy::StoredCopy;
use self::copy::{COPY_MODE, GUARDED_COPY_MODE, has_guarded_mode};
pub use self::inventory::VerifiedCopy;
use self::location::{StoreLocation, read_device_number};
use self::state::CopyState;
use self::usage::Allocations;
pub use self::usage::{OutputAllocation, VolumeUsage};
pub use self::verification::CopyVerification;
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{open_private_file, sync_directory};
use crate::output::{self, StagedOutput};
use crate::read_back::{DescriptorUse, ProgressTable, WriteGuard};

const COPY_SUFFIX: &str = ".copy";
/// Loading a copy holds the lock of its shard, so it delays the lookup of only 1 in 64 other copies.
const SHARD_COUNT: usize = 64;
/// With fewer free inodes, a deletion waits for the transfers of the copy to close it.
const LOW_INODE_COUNT: u64 = 16;
const HANDLE_CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const HANDLE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A shard that stays locked for this long is waiting for the drive.
const SHARD_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// A drive that has answered a read counts as working for this long.
const DRIVE_READ_VALIDITY: Duration = Duration::from_mins(1);

type OpenCopies = HashMap<FileId, Weak<StoredCopy>>;

pub struct PieceStore {
    directory: PathBuf,
    location: StoreLocation,
    /// The copies whose log was damaged at its last replay, so that its last marker proves nothing.
    damaged_log_ids: Mutex<HashSet<FileId>>,
    /// The copies whose owner or mode has denied this process access.
    denied_ids: Mutex<HashSet<FileId>>,
    shards: [Mutex<OpenCopies>; SHARD_COUNT],
    /// The store's volume. Its lock is acquired after that of a shard.
    allocations: Mutex<Allocations>,
    /// The other volumes that have had outputs, by device number. A hanging one blocks only its own outputs.
    output_allocations: Mutex<HashMap<u64, Arc<Mutex<Allocations>>>>,
    read_backs: ProgressTable,
    /// The end of the last read by [`Self::check_readable`], or of the opening. `None` after a failed read.
    drive_read_time: Mutex<Option<Instant>>,
    pending_read_count: AtomicUsize,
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
    /// The same of its mtime, which a backup keeps.
    pub modification_time: (i64, i64),
}

impl CopySummary {
    fn new(file_id: FileId, size_bytes: u64, is_committed: bool, metadata: &fs::Metadata) -> Self {
        let change_time = (metadata.ctime(), metadata.ctime_nsec());
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        Self { file_id, size_bytes, is_committed, change_time, modification_time }
    }
}

impl PieceStore {
    /// Opens the store in `directory` whatever its owner, or creates it if its parent exists.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        StoreLocation::open(directory.as_ref(), None, false).map(Self::open_location)
    }

    /// Opens or creates the store of `owner_id`. Fails if it is another device's store. With `is_configured`, `directory`
    /// must exist.
    pub fn open_owned(directory: &Path, owner_id: DeviceId, is_configured: bool) -> Result<Self> {
        StoreLocation::open(directory, Some(owner_id), is_configured).map(Self::open_location)
    }

    pub fn exists(directory: &Path) -> bool {
        location::has_marker(directory)
    }

    fn open_location(location: StoreLocation) -> Self {
        Self {
            directory: location.directory.clone(),
            location,
            damaged_log_ids: Mutex::default(),
            denied_ids: Mutex::default(),
            shards: std::array::from_fn(|_| Mutex::default()),
            allocations: Mutex::default(),
            output_allocations: Mutex::default(),
            read_backs: ProgressTable::default(),
            drive_read_time: Mutex::new(Some(Instant::now())),
            pending_read_count: AtomicUsize::default(),
        }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The outputs and new copies of this device that are in their final read-back.
    pub fn read_backs(&self) -> &ProgressTable {
        &self.read_backs
    }

    /// Whether the store was deleted or renamed, as opposed to unplugged.
    pub fn is_deleted(&self) -> bool {
        self.location.is_deleted()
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
        allocations.register_copy(file_id, layout.size_bytes(), 0);
        if let Some(copy) = existing_copy {
            return Ok(copy);
        }
        // An existing file has a damaged header. Writing it again recovers the pieces that its log lists.
        let path = self.get_copy_path(file_id);
        let file = open_private_file(&path, true).add_context("create", &path)?;
        let (mut header, mut guard) = (format::encode_header(file_id, layout), WriteGuard::new_void());
        if file.metadata().add_context("inspect", &path)?.len() > 0 {
            // A write of less than a page would first read the block, which may be unreadable.
            header.resize(MIN_PIECE_BYTES, 0);
        } else {
            reelswarm_sys::allocate_file(&file, format::get_log_offset(layout))
                .inspect_err(|_| drop(fs::remove_file(&path)))
                .add_context("allocate", &path)?;
            guard = WriteGuard::new(&path, layout.size_bytes(), DescriptorUse::Permanent);
            if guard.is_intact() {
                // The guard notices a failure.
                let _ = file.set_permissions(Permissions::from_mode(GUARDED_COPY_MODE));
            }
        }
        drop(allocations);
        reelswarm_sys::write_at(&file, 0, &header).add_context("write", &path)?;
        Ok(self.register_copy(&mut shard, StoredCopy::load(file, path, file_id, layout, guard)?))
    }

    /// Returns the same handle while one is alive and valid. A copy holds one descriptor until its last handle drops.
    pub fn open_copy(&self, file_id: FileId) -> Result<Option<Arc<StoredCopy>>> {
        self.find_copy(&mut self.lock_shard(file_id), file_id)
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
        let layout = file.as_ref().map_or(Ok(None), |file| format::read_header(file, file_id, &path))?;
        // During a commit the marker is readable before it is durable, so an open handle has to agree.
        let is_committed = file
            .zip(layout)
            .is_some_and(|(file, layout)| self.has_committed_log(&file, file_id, layout, metadata.len()))
            && open_copy.is_none_or(|copy| copy.is_committed());
        let size_bytes = layout.map_or(metadata.len(), |layout| layout.size_bytes());
        Ok(Some(CopySummary::new(file_id, size_bytes, is_committed, &metadata)))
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

    /// Reads the first byte of the copy of `file_id` from the drive, if there is one. It takes no lock, so it blocks
    /// only if the volume does.
    pub fn check_readable(&self, file_id: Option<FileId>) -> Result<()> {
        self.check_available()?;
        let Some(path) = file_id.map(|file_id| self.get_copy_path(file_id)) else { return Ok(()) };
        let Some(file) = allow_missing(File::open(&path)).add_context("open", &path)? else { return Ok(()) };
        self.pending_read_count.fetch_add(1, Ordering::Relaxed);
        let _ = reelswarm_sys::evict_cached_range(&file, 0..1);
        let result = file.read_at(&mut [0], 0).map(drop).add_context("read", &path);
        self.pending_read_count.fetch_sub(1, Ordering::Relaxed);
        *self.drive_read_time.lock() = result.is_ok().then(Instant::now);
        result
    }

    /// As [`Self::check_readable`], unless the drive has just answered. Precedes an answer that counts the copy.
    pub fn check_drive(&self, file_id: FileId) -> Result<()> {
        if self.has_read_drive(DRIVE_READ_VALIDITY) { Ok(()) } else { self.check_readable(Some(file_id)) }
    }

    /// Whether the drive may stay asleep: it has answered within `max_idle_duration`, no copy is open, and nothing waits for it.
    pub fn is_drive_idle(&self, max_idle_duration: Duration) -> bool {
        let is_unused = |copies: MutexGuard<OpenCopies>| copies.values().all(|copy| copy.strong_count() == 0);
        self.has_read_drive(max_idle_duration)
            && self.pending_read_count.load(Ordering::Relaxed) == 0
            && self.shards.iter().all(|shard| shard.try_lock_for(SHARD_LOCK_TIMEOUT).is_some_and(is_unused))
    }

    fn has_read_drive(&self, max_age: Duration) -> bool {
        self.drive_read_time.lock().is_some_and(|time| time.elapsed() < max_age)
    }

    /// Creates an unnamed file, because the mode and the mount flags do not show every volume that refuses writes.
    /// Also fails while a copy denies access.
    pub fn check_writable(&self) -> Result<()> {
        self.check_available()?;
        let denied_ids = self.denied_ids.lock().clone();
        for file_id in denied_ids {
            let path = self.get_copy_path(file_id);
            if open_private_file(&path, false).is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
                return Err(StoreError::CopyAccessDenied { path });
            }
            self.denied_ids.lock().remove(&file_id);
        }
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

    /// Returns the size of the blocks of the store's volume. It writes one.
    pub fn measure_block_bytes(&self) -> Result<u64> {
        output::measure_block_bytes(self.get_directory()?).add_context("write to", &self.directory)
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
        let device_number = read_device_number(directory)?;
        let find_volume = || (device_number, self.output_allocations.lock().entry(device_number).or_default().clone());
        let is_other_volume = device_number != read_device_number(&self.directory)?
            && !reelswarm_sys::has_common_superblock(directory, &self.directory);
        Ok(is_other_volume.then(find_volume))
    }

    fn find_copy(&self, shard: &mut OpenCopies, file_id: FileId) -> Result<Option<Arc<StoredCopy>>> {
        if let Some(copy) = shard.get(&file_id).and_then(Weak::upgrade) {
            if copy.is_file_intact() {
                return Ok(Some(copy));
            }
            copy.revoke_handle();
        }
        let Some((mut file, path)) = self.open_copy_file(file_id)? else { return Ok(None) };
        // The handle that created the copy has ended before its commit.
        if has_guarded_mode(&file) && file.set_permissions(Permissions::from_mode(COPY_MODE)).is_ok() {
            file = open_private_file(&path, false).add_context("open", &path)?;
        }
        let Some(layout) = format::read_header(&file, file_id, &path)? else { return Ok(None) };
        Ok(Some(self.register_copy(shard, StoredCopy::load(file, path, file_id, layout, WriteGuard::new_void())?)))
    }

    fn register_copy(&self, shard: &mut OpenCopies, copy: StoredCopy) -> Arc<StoredCopy> {
        if copy.has_damaged_log() {
            self.damaged_log_ids.lock().insert(copy.file_id());
        }
        let copy = Arc::new(copy);
        shard.retain(|_, handle| handle.strong_count() > 0);
        shard.insert(copy.file_id(), Arc::downgrade(&copy));
        copy
    }

    /// Reads only the last marker, unless the log is known to be damaged.
    fn has_committed_log(&self, file: &File, file_id: FileId, layout: PieceLayout, file_bytes: u64) -> bool {
        if self.damaged_log_ids.lock().contains(&file_id) {
            if !CopyState::replay_log(file, file_id, layout).state.is_committed {
                return false;
            }
            self.damaged_log_ids.lock().remove(&file_id);
        }
        format::ends_with_commit_marker(file, file_id, file_bytes).unwrap_or(false)
    }

    fn open_copy_file(&self, file_id: FileId) -> Result<Option<(File, PathBuf)>> {
        self.check_available()?;
        let path = self.get_copy_path(file_id);
        // A volume that has become read-only can still be evacuated.
        let result = open_private_file(&path, false).or_else(|error| match error.kind() {
            io::ErrorKind::ReadOnlyFilesystem => File::open(&path),
            io::ErrorKind::PermissionDenied => {
                let result = File::open(&path);
                let is_own_guard = |file: &File| {
                    has_guarded_mode(file) && file.metadata().is_ok_and(|metadata| is_own_file(&metadata))
                };
                if !result.as_ref().is_ok_and(is_own_guard) {
                    self.denied_ids.lock().insert(file_id);
                }
                result
            }
            _ => Err(error),
        });
        Ok(allow_missing(result).add_context("open", &path)?.map(|file| (file, path)))
    }

    fn check_available(&self) -> Result<()> {
        self.location.check_available()
    }

    fn get_copy_path(&self, file_id: FileId) -> PathBuf {
        self.directory.join(format!("{file_id}{COPY_SUFFIX}"))
    }

    fn lock_shard(&self, file_id: FileId) -> MutexGuard<'_, OpenCopies> {
        self.shards[usize::from(file_id.as_bytes()[0]) % SHARD_COUNT].lock()
    }
}

fn is_own_file(metadata: &fs::Metadata) -> bool {
    metadata.uid() == rustix::process::geteuid().as_raw()
}

/// Whether `error`, from opening a file, concerns that file and not the resources of this process.
fn is_unreadable(error: &io::Error) -> bool {
    !matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}
