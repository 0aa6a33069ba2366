//! The macOS implementation of the platform calls. macOS has no `syncfs`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::StatFs;
use rustix::io::Errno;

use crate::{CacheAdvice, LeaseOutcome};

/// Extended attributes have no namespaces.
pub const USER_ATTRIBUTE_PREFIX: &[u8] = b"";
/// From <netinet/tcp.h>. The `libc` crate lacks it.
pub(crate) const TCP_NOTSENT_LOWAT: libc::c_int = 0x201;

/// `fsync` leaves data in the drive's cache; `F_FULLFSYNC` flushes it. SMB mounts may support only `fsync`.
/// An I/O error is never retried, because the retry could succeed without the data.
pub(crate) fn sync_file(file: &File) -> io::Result<()> {
    match rustix::io::retry_on_intr(|| rustix::fs::fcntl_fullfsync(file)).map_err(io::Error::from) {
        Err(error) if crate::is_unsupported(&error) => crate::flush_file(file),
        result => result,
    }
}

pub(crate) fn sync_volume(_file: &File) -> io::Result<()> {
    Err(Errno::NOTSUP.into())
}

/// Time Machine takes hourly snapshots of APFS volumes, and a file server may take its own.
pub fn may_delay_frees(_path: &Path) -> bool {
    true
}

/// HFS+ has no sparse files. It remembers unwritten ranges only until `F_FULLFSYNC` or the last `close`.
pub(crate) fn fills_holes(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|volume| has_type(&volume, b"hfs\0"))
}

/// Whether the volume of `directory` writes zeros to the drive for each gap before a write.
pub fn lacks_holes(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|volume| has_type(&volume, b"exfat\0"))
}

/// Whether the ctime and [`start_mapping_search`] together show each write to `file`. Other volumes may have writers on
/// other machines, cache their attributes, or store no ctime. `lsof` does not list the mappings of other users.
pub fn is_every_write_observable(file: &File, _lease: LeaseOutcome) -> bool {
    let user_id = rustix::process::geteuid().as_raw();
    rustix::fs::fstatfs(file).is_ok_and(|volume| is_local_disk(&volume))
        && file.metadata().is_ok_and(|metadata| metadata.uid() == user_id && metadata.mode() & 0o022 == 0)
}

/// Whether an item on the volume of `path` is known to keep its inode number when the kernel evicts it from its cache.
pub fn has_stable_inodes(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|volume| is_local_disk(&volume))
}

/// Whether only this machine writes to the volume of `path`, and that enforces modes and has a ctime in nanoseconds.
pub fn has_exact_timestamps(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|volume| has_type(&volume, b"apfs\0"))
}

pub(crate) fn is_on_local_volume(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|volume| is_local_disk(&volume))
}

fn is_local_disk(volume: &StatFs) -> bool {
    has_type(volume, b"apfs\0") || has_type(volume, b"hfs\0")
}

fn has_type(volume: &StatFs, terminated_name: &[u8]) -> bool {
    volume.f_fstypename.map(|byte| byte as u8).starts_with(terminated_name)
}

/// `rustix::fs::fallocate` is `F_PREALLOCATE` followed by `ftruncate`.
pub(crate) fn should_preallocate(_file: &File) -> io::Result<bool> {
    Ok(true)
}

/// `range` starts at a block boundary. The call refuses a partial block at its end.
#[allow(unsafe_code)]
pub(crate) fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    let block_bytes = u64::from(rustix::fs::fstatfs(file)?.f_bsize).max(1);
    let length = (range.end - range.start) / block_bytes * block_bytes;
    let hole = libc::fpunchhole_t { fp_flags: 0, reserved: 0, fp_offset: range.start as i64, fp_length: length as i64 };
    // SAFETY: `hole` outlives the call, which only reads it.
    crate::check_status(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_PUNCHHOLE, &raw const hole) })
}

/// Drops the pages of `file` from the page cache.
pub fn evict_cached_pages(file: &File) -> io::Result<()> {
    evict_aligned_range(file, 0..u64::MAX)
}

/// macOS lacks `posix_fadvise`. `range` starts at a page boundary.
#[allow(unsafe_code)]
pub(crate) fn evict_aligned_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let size_bytes = file.metadata()?.len().min(range.end).saturating_sub(range.start) as usize;
    if size_bytes == 0 {
        return Ok(());
    }
    let (descriptor, offset) = (file.as_raw_fd(), range.start as i64);
    // SAFETY: the kernel chooses the address, and the mapping is never dereferenced.
    unsafe {
        let address =
            libc::mmap(std::ptr::null_mut(), size_bytes, libc::PROT_READ, libc::MAP_SHARED, descriptor, offset);
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let result = crate::check_status(libc::msync(address, size_bytes, libc::MS_SYNC | libc::MS_INVALIDATE));
        result.and(crate::check_status(libc::munmap(address, size_bytes)))
    }
}

/// `F_NOCACHE` still reads cached pages.
pub(crate) fn enable_direct_reads(_file: &File, _has_writers: bool) -> bool {
    false
}

pub(crate) fn read_asynchronously(_file: &File, _offset: u64, _buffer: &mut [u8]) -> io::Result<usize> {
    Err(Errno::NOTSUP.into())
}

/// No interface without an entitlement reports which process has written a file, so this type has no value.
pub enum AccessMonitor {}

impl AccessMonitor {
    pub fn new() -> io::Result<Self> {
        Err(Errno::NOTSUP.into())
    }

    pub fn watch_file(&self, _file: &File, _includes_opens: bool) -> io::Result<()> {
        match *self {}
    }

    pub fn is_watching(&self, _file: &File) -> bool {
        match *self {}
    }

    pub fn take_foreign_access(&self) -> bool {
        match *self {}
    }
}

/// macOS lacks `posix_fadvise`.
pub(crate) fn supports_eviction(_path: &Path) -> bool {
    false
}

pub fn advise_cache(file: &File, range: Range<u64>, advice: CacheAdvice) {
    if let CacheAdvice::Prefetch = advice {
        let _ = rustix::fs::fcntl_rdadvise(file, range.start, range.end - range.start);
    }
}

/// `lsof` prints the field `aw` or `au` for a descriptor with write access.
pub fn has_visible_writer(path: &Path) -> io::Result<bool> {
    has_lsof_field(&[path.to_owned()], &[b"aw", b"au"])
}

/// Determines in the background whether a process has a file of `paths` open for writing or mapped. `lsof` prints
/// `ftxt` for a mapping, whatever its protection. A failed search counts as a match.
pub fn start_mapping_search(paths: &[PathBuf]) -> Arc<OnceLock<bool>> {
    let (paths, result) = (paths.to_owned(), Arc::new(OnceLock::new()));
    let thread_result = result.clone();
    std::thread::spawn(move || thread_result.set(has_lsof_field(&paths, &[b"aw", b"au", b"ftxt"]).unwrap_or(true)));
    result
}

/// The exit status of `lsof` is also 1 if it finds no descriptor, so only the output counts.
fn has_lsof_field(paths: &[PathBuf], fields: &[&[u8]]) -> io::Result<bool> {
    let (directories, files): (Vec<_>, Vec<_>) = paths.iter().partition(|path| path.is_dir());
    let mut command = std::process::Command::new("/usr/sbin/lsof");
    command.args(["-w", "-F", "af"]);
    for directory in directories {
        command.arg("+D").arg(directory);
    }
    let output = command.arg("--").args(files).output()?;
    Ok(output.stdout.split(|byte| *byte == b'\n').any(|line| fields.contains(&line)))
}

/// macOS grants leases only to processes with a private entitlement.
pub fn probe_lease(_file: &File) -> io::Result<LeaseOutcome> {
    Ok(LeaseOutcome::Unavailable)
}

/// Does nothing: macOS has no such call, and [`start_mapping_search`] covers mappings.
pub fn protect_dirty_pages(_file: &File, _offset: u64, _length: usize) -> io::Result<()> {
    Ok(())
}
