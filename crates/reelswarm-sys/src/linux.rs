//! The Linux implementation of the platform calls.

#[path = "linux_direct_io.rs"]
mod direct_io;
#[path = "linux_monitor.rs"]
mod monitor;

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

pub(crate) use libc::TCP_NOTSENT_LOWAT;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;

pub(crate) use self::direct_io::{enable_direct_reads, read_asynchronously};
pub use self::monitor::AccessMonitor;
use crate::{CacheAdvice, LeaseOutcome};

/// The only namespace that affects neither access nor execution.
pub const USER_ATTRIBUTE_PREFIX: &[u8] = b"user.";

// Values of `f_type`, from <linux/magic.h>.
const BTRFS_MAGIC: u32 = 0x9123_683e;
const EXFAT_MAGIC: u32 = 0x2011_bab0;
const EXT4_MAGIC: u32 = 0xef53;
const FUSE_MAGIC: u32 = 0x6573_5546;
const TMPFS_MAGIC: u32 = 0x0102_1994;
const XFS_MAGIC: u32 = 0x5846_5342;
const CIFS_MAGIC: u32 = 0xff53_4d42;
const NFS_MAGIC: u32 = 0x6969;
const SMB2_MAGIC: u32 = 0xfe53_4d42;
/// From <asm-generic/fcntl.h>. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

pub(crate) fn sync_file(file: &File) -> io::Result<()> {
    file.sync_all()
}

/// `syncfs` can succeed on FUSE without reaching the server, so only local file systems use it.
pub(crate) fn sync_volume(file: &File) -> io::Result<()> {
    match get_file_system_type(file)? {
        BTRFS_MAGIC | EXT4_MAGIC | TMPFS_MAGIC | XFS_MAGIC => Ok(rustix::fs::syncfs(file)?),
        _ => Err(Errno::NOTSUP.into()),
    }
}

/// Whether the volume of `path` may keep the blocks of a deleted file, until its next commit or in a snapshot.
pub fn may_delay_frees(path: &Path) -> bool {
    !rustix::fs::statfs(path).is_ok_and(|volume| matches!(volume.f_type as u32, EXT4_MAGIC | TMPFS_MAGIC | XFS_MAGIC))
}

pub(crate) fn fills_holes(_path: &Path) -> bool {
    false
}

/// Whether the volume of `directory` writes zeros to the drive for each gap before a write, as exFAT does. The type of a
/// FUSE volume does not tell that, so this may create a file in the private `directory`.
pub fn lacks_holes(directory: &Path) -> bool {
    const PROBE_BYTES: u64 = 1 << 20;
    let probe_volume = || -> io::Result<bool> {
        let path = directory.join("sparse");
        let result = File::create(&path).and_then(|file| file.set_len(PROBE_BYTES)).and_then(|()| path.metadata());
        fs::remove_file(path)?;
        Ok(crate::get_allocated_bytes(result) >= PROBE_BYTES)
    };
    match rustix::fs::statfs(directory).map(|volume| volume.f_type as u32) {
        Ok(EXFAT_MAGIC) => true,
        // Only a volume on a block device has a major number. sshfs derives its block counts from the lengths.
        Ok(FUSE_MAGIC) => {
            rustix::fs::stat(directory).is_ok_and(|status| rustix::fs::major(status.st_dev) != 0)
                && probe_volume().unwrap_or(false)
        }
        _ => false,
    }
}

/// On tmpfs, `fallocate` allocates every page, which would delay the first piece in proportion to the size.
pub(crate) fn should_preallocate(file: &File) -> io::Result<bool> {
    get_file_system_type(file).map(is_local_disk)
}

pub(crate) fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(rustix::fs::fallocate(file, flags, range.start, range.end - range.start)?)
}

/// Drops the clean pages of `file` from the page cache.
pub fn evict_cached_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// A folio that a neighbouring write has made dirty would stay cached, so the range is written first.
pub(crate) fn evict_aligned_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    write_dirty_pages(file, range.start, range.end - range.start, flags)?;
    Ok(rustix::fs::fadvise(file, range.start, NonZeroU64::new(range.end - range.start), Advice::DontNeed)?)
}

/// Eviction reopens the files of a directory, which takes a round trip on a network volume.
pub(crate) fn supports_eviction(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|volume| is_local_disk(volume.f_type as u32))
}

pub fn advise_cache(file: &File, range: Range<u64>, advice: CacheAdvice) {
    let advice = match advice {
        CacheAdvice::Prefetch => Advice::WillNeed,
        CacheAdvice::Evict => Advice::DontNeed,
    };
    // A length of `None` would mean the rest of the file.
    if let Some(length) = NonZeroU64::new(range.end - range.start) {
        let _ = rustix::fs::fadvise(file, range.start, Some(length), advice);
    }
}

/// `path` is canonical. The mode of a link in `/proc/PID/fd` is the access mode of its descriptor.
pub fn has_visible_writer(path: &Path) -> io::Result<bool> {
    let processes = fs::read_dir("/proc")?.flatten();
    let descriptor_lists = processes.filter_map(|process| fs::read_dir(process.path().join("fd")).ok());
    Ok(descriptor_lists.flat_map(|list| list.map_while(Result::ok)).any(|descriptor| {
        fs::read_link(descriptor.path()).is_ok_and(|target| target.starts_with(path))
            && descriptor.metadata().is_ok_and(|metadata| !metadata.permissions().readonly())
    }))
}

/// The kernel refuses a read lease while anything can write to `file`: also a process of another user, such as a file
/// server, or a memory mapping. Leases are unavailable for a file that another user owns.
///
/// Two threads must not probe one descriptor: the end of a lease resets its signal.
#[allow(unsafe_code)]
pub fn probe_lease(file: &File) -> io::Result<LeaseOutcome> {
    // These clients also refuse a lease whenever their server has not delegated the file.
    if matches!(get_file_system_type(file)?, CIFS_MAGIC | NFS_MAGIC | SMB2_MAGIC) {
        return Ok(LeaseOutcome::Unavailable);
    }
    // SAFETY: each command below takes an integer and accesses no memory of this process.
    let call_fcntl =
        |command, value: libc::c_int| crate::check_status(unsafe { libc::fcntl(file.as_raw_fd(), command, value) });
    // A writer that arrives during the lease causes a signal. SIGIO, the default, terminates; SIGURG is ignored.
    call_fcntl(F_SETSIG, libc::SIGURG)?;
    match call_fcntl(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => call_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| LeaseOutcome::Granted),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(LeaseOutcome::Refused),
        Err(_) => Ok(LeaseOutcome::Unavailable),
    }
}

/// Starts the write-back of a range, which write-protects its pages in every mapping. The fault of the next store then
/// advances the ctime.
pub fn protect_dirty_pages(file: &File, offset: u64, length: usize) -> io::Result<()> {
    write_dirty_pages(file, offset, length as u64, libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE)
}

#[allow(unsafe_code)]
fn write_dirty_pages(file: &File, offset: u64, length: u64, flags: libc::c_uint) -> io::Result<()> {
    // SAFETY: the call takes only integers.
    let status = unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, flags) };
    crate::allow_unsupported(crate::check_status(status)).map(drop)
}

/// Whether the ctime, [`probe_lease`] and [`protect_dirty_pages`] together show each write to `file`. Other volumes may
/// have writers on other machines, cache their attributes, or store no ctime. tmpfs has no write-back.
pub fn is_every_write_observable(file: &File, lease: LeaseOutcome) -> bool {
    get_file_system_type(file)
        .is_ok_and(|actual| is_local_disk(actual) || (actual == TMPFS_MAGIC && lease != LeaseOutcome::Unavailable))
}

/// Whether an item on the volume of `path` is known to keep its inode number when the kernel evicts it from its cache.
pub fn has_stable_inodes(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|volume| is_local(volume.f_type as u32))
}

/// Whether only this machine writes to the volume of `path`, and that enforces modes and has a ctime in nanoseconds.
pub fn has_exact_timestamps(path: &Path) -> bool {
    has_stable_inodes(path)
}

pub(crate) fn is_on_local_volume(file: &File) -> bool {
    get_file_system_type(file).is_ok_and(is_local)
}

fn is_on_btrfs(file: &File) -> bool {
    get_file_system_type(file).is_ok_and(|actual| actual == BTRFS_MAGIC)
}

/// Finds nothing: [`probe_lease`] and [`protect_dirty_pages`] cover mappings.
pub fn start_mapping_search(_paths: &[PathBuf]) -> Arc<OnceLock<bool>> {
    Arc::new(false.into())
}

fn is_local(file_system_type: u32) -> bool {
    is_local_disk(file_system_type) || file_system_type == TMPFS_MAGIC
}

fn is_local_disk(file_system_type: u32) -> bool {
    matches!(file_system_type, BTRFS_MAGIC | EXT4_MAGIC | XFS_MAGIC)
}

fn get_file_system_type(file: &File) -> io::Result<u32> {
    Ok(rustix::fs::fstatfs(file)?.f_type as u32)
}
