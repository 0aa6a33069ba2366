//! Establishes that only this process has changed some files while it was writing them.
//!
//! Its own writes advance the ctime, so a comparison at the end would show nothing. Three means replace that:
//!
//! - Each file is read-only from its creation, so the kernel refuses other programs, unless they run as root or change the
//!   mode first.
//! - The inode, the mode and the ctime are compared before each own write and recorded after it. That shows a replacement,
//!   a new mode and a write by root, unless all of that happens during an own write.
//! - On Linux, the kernel also reports each write of another process, and a lease shows a mapping that is still open.
//!
//! Where the mode does not restrain this process's own user, as for root, the last one is required.

use std::collections::HashMap;
use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard, RwLock};
use reelswarm_sys::{AccessMonitor, LeaseOutcome};
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags};

use crate::file_io::open_for_reading;
use crate::parallel::map_in_parallel;

/// Smaller content is read in a few milliseconds after its last write.
pub(crate) const MIN_GUARDED_BYTES: u64 = 8 << 20;
/// Other users cannot enter the directories that have guarded files.
const OWNER_WRITE_MODE: u32 = 0o200;
/// Lets the writers of a directory's files proceed in parallel.
const SHARD_COUNT: usize = 16;

/// How the writer holds its files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DescriptorUse {
    /// No descriptor is open at the end.
    Temporary,
    /// One descriptor stays open from the creation, so no lease is granted. Instead, no other process may open the file.
    Permanent,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Stamp {
    /// The device, the inode, the mode and the link count, which no write changes.
    identity: [u64; 4],
    change_time: (i64, i64),
}

impl Stamp {
    fn new(metadata: io::Result<Metadata>) -> Option<Self> {
        metadata.ok().map(|metadata| Self {
            identity: [metadata.dev(), metadata.ino(), metadata.mode().into(), metadata.nlink()],
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

#[derive(Default)]
struct FileState {
    /// From the end of the last own change.
    stamp: Option<Stamp>,
    writer_count: u32,
    /// Whether the mode restrains this user. `None` until the first read.
    is_protected: Option<bool>,
}

impl FileState {
    fn has_stamp(&self, actual: Option<Stamp>) -> bool {
        self.stamp.zip(actual).is_some_and(|(expected, actual)| {
            actual.identity == expected.identity && (self.writer_count > 0 || actual == expected)
        })
    }
}

/// A file is named by its entry index, which is 0 for a single file.
pub(crate) struct WriteGuard {
    is_intact: AtomicBool,
    descriptor_use: DescriptorUse,
    shards: [Mutex<HashMap<usize, FileState>>; SHARD_COUNT],
    monitor: RwLock<Option<AccessMonitor>>,
}

impl WriteGuard {
    /// For `size_bytes` on the volume of `path`.
    pub fn new(path: &Path, size_bytes: u64, descriptor_use: DescriptorUse) -> Self {
        if size_bytes < MIN_GUARDED_BYTES || !reelswarm_sys::has_exact_timestamps(path) {
            return Self::new_void();
        }
        Self { is_intact: true.into(), descriptor_use, monitor: AccessMonitor::new().ok().into(), ..Self::new_void() }
    }

    /// Returns a guard that proves nothing.
    pub fn new_void() -> Self {
        let (is_intact, shards, monitor) = Default::default();
        Self { is_intact, descriptor_use: DescriptorUse::Temporary, shards, monitor }
    }

    /// Once this is false, it stays so.
    pub fn is_intact(&self) -> bool {
        self.is_intact.load(Ordering::Acquire)
    }

    pub fn invalidate(&self) {
        self.is_intact.store(false, Ordering::Release);
    }

    /// Returns the mode with which to create a file that is to end with `mode`.
    pub fn restrict_mode(&self, mode: u32) -> u32 {
        if self.is_intact() { mode & !OWNER_WRITE_MODE } else { mode }
    }

    /// Adds a file that has been read-only since its creation.
    pub fn add_file(&self, index: usize, read_metadata: impl FnOnce() -> io::Result<Metadata>) {
        if self.is_intact() {
            let metadata = read_metadata();
            self.require(metadata.as_ref().is_ok_and(|metadata| metadata.mode() & OWNER_WRITE_MODE == 0));
            self.lock_shard(index).insert(index, FileState { stamp: Stamp::new(metadata), ..FileState::default() });
        }
    }

    /// Opens `path`, which is relative to `directory`, whether or not it is read-only.
    pub fn open_for_writing(&self, index: usize, directory: impl rustix::fd::AsFd, path: &Path) -> io::Result<File> {
        let open_file = |flags: OFlags| -> io::Result<File> {
            let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
            Ok(rustix::fs::openat(&directory, path, flags, Mode::empty())?.into())
        };
        match open_file(OFlags::WRONLY) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            result => return result,
        }
        let (file, mut files) = (open_file(OFlags::RDONLY)?, self.lock_shard(index));
        let (permissions, state) = (file.metadata()?.permissions(), files.entry(index).or_default());
        self.require(state.has_stamp(Stamp::new(file.metadata())));
        file.set_permissions(Permissions::from_mode(permissions.mode() | OWNER_WRITE_MODE))?;
        let result = open_file(OFlags::WRONLY);
        file.set_permissions(permissions)?;
        state.stamp = Stamp::new(file.metadata());
        result
    }

    /// Runs `write`, which is this process's own change of `file`.
    pub fn run_write<T>(&self, index: usize, file: &File, write: impl FnOnce() -> T) -> T {
        if !self.is_intact() {
            return write();
        }
        self.update_state(index, file, |state, stamp| {
            self.require(state.has_stamp(stamp));
            state.writer_count += 1;
        });
        let result = write();
        self.update_state(index, file, |state, stamp| {
            self.require(state.has_stamp(stamp));
            (state.stamp, state.writer_count) = (stamp, state.writer_count - 1);
        });
        result
    }

    /// Gives `file` its final `mode`. Only the ctime and the kernel's reports cover the time after this call.
    pub fn end_protection(&self, index: usize, file: &File, mode: u32) -> io::Result<()> {
        self.update_state(index, file, |state, stamp| {
            self.require(state.has_stamp(stamp));
            let result = file.set_permissions(Permissions::from_mode(mode));
            state.stamp = Stamp::new(file.metadata());
            result
        })
    }

    /// Precedes each read of `file`, which was opened as `path`.
    pub fn watch_file(&self, index: usize, file: &File, path: &Path) {
        if !self.is_intact() {
            return;
        }
        self.update_state(index, file, |state, stamp| {
            self.require(state.has_stamp(stamp));
            if state.is_protected.is_none() {
                // An inherited ACL can also grant what the mode denies.
                let is_protected = rustix::fs::accessat(CWD, path, Access::WRITE_OK, AtFlags::EACCESS).is_err();
                let includes_opens = self.descriptor_use == DescriptorUse::Permanent;
                let is_watched = self.query_monitor(|monitor| monitor.watch_file(file, includes_opens).is_ok());
                self.require(is_protected || is_watched);
                state.is_protected = Some(is_protected);
            }
        });
    }

    /// Empties the kernel's queue of events, which is bounded.
    pub fn poll_monitor(&self) {
        // The lock lasts until the guard is invalid, so that `finish` cannot miss an event that another thread has taken.
        let monitor = self.monitor.write();
        self.require(!monitor.as_ref().is_some_and(AccessMonitor::take_foreign_access));
    }

    /// Ends the guard. Returns whether each file that was read is still at `get_path`, and has had only own changes since.
    /// No write is in progress.
    pub fn finish(&self, get_path: impl Fn(usize) -> PathBuf + Sync) -> bool {
        let check_file = |(&index, state): (&usize, &FileState)| {
            let Some(is_protected) = state.is_protected else { return true };
            let Ok(file) = open_for_reading(&get_path(index)) else { return false };
            let lease = match self.descriptor_use {
                DescriptorUse::Temporary => reelswarm_sys::probe_lease(&file).unwrap_or(LeaseOutcome::Unavailable),
                DescriptorUse::Permanent => LeaseOutcome::Granted,
            };
            let is_monitored =
                || lease == LeaseOutcome::Granted && self.query_monitor(|monitor| monitor.is_watching(&file));
            lease != LeaseOutcome::Refused
                && (is_protected || is_monitored())
                && state.has_stamp(Stamp::new(file.metadata()))
        };
        if self.is_intact() {
            let shards = self.shards.each_ref().map(Mutex::lock);
            let files = Vec::from_iter(shards.iter().flat_map(|files| files.iter()));
            self.require(
                map_in_parallel(files.len(), |index| check_file(files[index]).then_some(()).ok_or(())).is_ok(),
            );
        }
        // A mapping that has ended before the lease has left its event by now.
        self.poll_monitor();
        *self.monitor.write() = None;
        self.is_intact.swap(false, Ordering::AcqRel)
    }

    fn require(&self, condition: bool) {
        if !condition {
            self.invalidate();
        }
    }

    fn query_monitor(&self, query: impl FnOnce(&AccessMonitor) -> bool) -> bool {
        self.monitor.read().as_ref().is_some_and(query)
    }

    /// `update` also gets the present stamp of `file`.
    fn update_state<T>(&self, index: usize, file: &File, update: impl FnOnce(&mut FileState, Option<Stamp>) -> T) -> T {
        let mut files = self.lock_shard(index);
        update(files.entry(index).or_default(), Stamp::new(file.metadata()))
    }

    fn lock_shard(&self, index: usize) -> MutexGuard<'_, HashMap<usize, FileState>> {
        self.shards[index % SHARD_COUNT].lock()
    }
}

/// Returns `mode` as it was before [`WriteGuard::restrict_mode`], unless it is that already.
pub(crate) fn find_unrestricted_mode(mode: u32) -> Option<u32> {
    (mode & OWNER_WRITE_MODE == 0).then_some(mode & 0o7777 | OWNER_WRITE_MODE)
}
