//! Every system call whose behaviour differs between Linux and macOS, or between file systems.

/// In tests, returns the error that the test injected for the system call. Expands to nothing otherwise.
macro_rules! fail_if_injected {
    ($call:ident) => {
        #[cfg(feature = "fault-injection")]
        $crate::fault_injection::intercept_call($crate::fault_injection::SystemCall::$call)?;
    };
}

#[cfg(feature = "fault-injection")]
pub mod fault_injection;
mod mounts;
mod serial_number;
mod slab;
mod socket_owner;
mod superblock;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(target_os = "macos", path = "macos.rs")]
mod system;
mod uncached;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{CWD, FallocateFlags, RenameFlags, SeekFrom};
use rustix::io::Errno;

pub use mounts::{
    MOUNT_NAME, find_device_root, find_mount_point, is_mounted, is_own_thread, list_named_mounts,
    may_store_zeros_as_holes, read_mount_id, read_mount_table,
};
pub use serial_number::read_serial_number;
pub use slab::SlabSlot;
pub use socket_owner::is_client_owned_by_user;
pub use superblock::has_common_superblock;
pub use system::{
    AccessMonitor, USER_ATTRIBUTE_PREFIX, advise_cache, evict_cached_pages, has_exact_timestamps, has_stable_inodes,
    has_visible_writer, is_every_write_observable, lacks_holes, may_delay_frees, probe_lease, protect_dirty_pages,
    start_mapping_search,
};
pub use uncached::{READ_ALIGNMENT_BYTES, UncachedFile};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseOutcome {
    /// Nothing on this machine can write to the file without opening it first.
    Granted,
    /// The file is open or mapped for writing.
    Refused,
    Unavailable,
}

/// A smaller source or output displaces little, and stays cached for the programs that open it next.
const MIN_EVICTED_BYTES: u64 = 1 << 30;
/// The largest unit of the page cache, which is evicted only as a whole.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

/// A hint about a byte range of a file. It changes no data, so its failure is ignored.
#[derive(Clone, Copy)]
pub enum CacheAdvice {
    /// Starts reading the range into the page cache.
    Prefetch,
    /// Frees its clean pages.
    Evict,
}

/// Whether `error` means that the file system lacks the operation. `link` reports that as `EPERM`.
pub fn is_unsupported(error: &io::Error) -> bool {
    let codes = [Errno::NOTSUP, Errno::OPNOTSUPP, Errno::NOSYS, Errno::INVAL, Errno::NOTTY, Errno::PERM];
    Errno::from_io_error(error).is_some_and(|code| codes.contains(&code))
}

/// Maps the errors of [`is_unsupported`] to `None`.
pub fn allow_unsupported<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_unsupported(&error) => Ok(None),
        result => result.map(Some),
    }
}

pub fn write_at(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    fail_if_injected!(Write);
    #[cfg(feature = "fault-injection")]
    if fault_injection::intercept_call(fault_injection::SystemCall::KeepWrite).is_err() {
        return Ok(());
    }
    file.write_all_at(bytes, offset)
}

/// A network volume may report a failed write only here. Dropping a `File` discards that error.
#[allow(unsafe_code)]
pub fn close_file(file: File) -> io::Result<()> {
    fail_if_injected!(Close);
    // SAFETY: `into_raw_fd` has ended the ownership of the descriptor, so nothing else uses or closes it.
    check_status(unsafe { libc::close(file.into_raw_fd()) })
}

/// Makes `file` survive power loss, including a flush of the drive's cache.
pub fn sync_file(file: &File) -> io::Result<()> {
    fail_if_injected!(Sync);
    system::sync_file(file)
}

/// Writes `file` to its drive. It is durable after the next [`sync_file`] on the same volume.
pub fn flush_file(file: &File) -> io::Result<()> {
    fail_if_injected!(Sync);
    Ok(rustix::io::retry_on_intr(|| rustix::fs::fsync(file))?)
}

/// Network file systems that reject the sync of a directory update its entries synchronously.
pub fn sync_open_directory(handle: &File) -> io::Result<()> {
    allow_unsupported(sync_file(handle)).map(drop)
}

/// Makes every file on the volume of `file` durable with one call. May be unsupported.
pub fn sync_volume(file: &File) -> io::Result<()> {
    fail_if_injected!(SyncVolume);
    system::sync_volume(file)
}

/// Whether the volume of `path` writes zeros to the holes of a file when that is synced or closed. That stalls the
/// writers of a partial file for as long as writing all of it takes.
pub fn fills_holes(path: &Path) -> bool {
    #[cfg(feature = "fault-injection")]
    if fault_injection::intercept_call(fault_injection::SystemCall::KeepHoles).is_err() {
        return true;
    }
    system::fills_holes(path)
}

/// Extends the empty `file` to `size_bytes`, and reserves its blocks where that takes no pass over the data.
pub fn allocate_file(file: &File, size_bytes: u64) -> io::Result<()> {
    if size_bytes > 0 && system::should_preallocate(file)? {
        allow_unsupported(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, size_bytes).map_err(Into::into))?;
    }
    file.set_len(size_bytes)
}

/// Frees the blocks that [`allocate_file`] has reserved and no write has used. No write is in progress.
pub fn release_unwritten_blocks(file: &File) -> io::Result<()> {
    let (size_bytes, mut offset) = (file.metadata()?.len(), 0);
    while offset < size_bytes {
        let hole_start = rustix::fs::seek(file, SeekFrom::Hole(offset))?;
        offset = match rustix::fs::seek(file, SeekFrom::Data(hole_start)) {
            Err(Errno::NXIO) => size_bytes,
            result => result?,
        };
        if offset <= hole_start {
            break;
        }
        system::punch_hole(file, hole_start..offset)?;
    }
    Ok(())
}

/// Whether the plaintext at `path` is evicted from the page cache after its use.
pub fn should_evict(path: &Path, size_bytes: u64) -> bool {
    size_bytes >= MIN_EVICTED_BYTES && system::supports_eviction(path)
}

/// Makes the next read of `range` come from the volume, also while other parts of the read-only `file` are written.
pub fn evict_cached_range(file: &File, range: Range<u64>) -> io::Result<()> {
    system::evict_aligned_range(
        file,
        range.start - range.start % MAX_FOLIO_BYTES..range.end.next_multiple_of(MAX_FOLIO_BYTES),
    )
}

/// `renameat2(RENAME_NOREPLACE)` on Linux, `renameatx_np(RENAME_EXCL)` on macOS. May be unsupported.
pub fn rename_no_replace(source: &Path, destination: &Path) -> io::Result<()> {
    fail_if_injected!(RenameNoReplace);
    Ok(rustix::fs::renameat_with(CWD, source, CWD, destination, RenameFlags::NOREPLACE)?)
}

/// Replaces `destination`, unless that is a directory with entries.
pub fn rename(source: &Path, destination: &Path) -> io::Result<()> {
    fail_if_injected!(Rename);
    fs::rename(source, destination)
}

/// Never replaces `destination`. May be unsupported.
pub fn create_hard_link(source: &Path, destination: &Path) -> io::Result<()> {
    fail_if_injected!(HardLink);
    fs::hard_link(source, destination)
}

/// Does not follow a symbolic link. A volume without extended attributes has none.
pub fn list_attribute_names(path: &Path) -> io::Result<Vec<Vec<u8>>> {
    let list_names = |buffer: &mut [u8]| rustix::fs::llistxattr(path, buffer);
    let list = allow_unsupported(read_sized_value(|| rustix::fs::llistxattr_query(path), list_names, usize::MAX))?;
    Ok(list.unwrap_or_default().split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(Vec::from).collect())
}

/// Does not follow a symbolic link. Fails if the value exceeds `max_bytes`.
pub fn read_attribute(path: &Path, name: &[u8], max_bytes: usize) -> io::Result<Vec<u8>> {
    let read_value = |buffer: &mut [u8]| rustix::fs::lgetxattr(path, name, buffer);
    read_sized_value(|| rustix::fs::lgetxattr_query(path, name), read_value, max_bytes)
}

/// Asks for the length first, because macOS fills a short buffer with the start of a resource fork and reports no error.
fn read_sized_value(
    get_length: impl Fn() -> rustix::io::Result<usize>,
    read_value: impl Fn(&mut [u8]) -> rustix::io::Result<usize>,
    max_bytes: usize,
) -> io::Result<Vec<u8>> {
    /// Covers a value that grows between the two calls.
    const SLACK_BYTES: usize = 4096;
    let mut value = match get_length()? {
        0 => return Ok(Vec::new()),
        length if length <= max_bytes => vec![0; length + SLACK_BYTES],
        length => return Err(io::Error::other(format!("it has {length} bytes, and the limit is {max_bytes}"))),
    };
    let length = read_value(&mut value)?;
    Ok(value[..length].to_vec())
}

pub fn write_attribute(file: &File, name: &[u8], value: &[u8]) -> io::Result<()> {
    fail_if_injected!(WriteAttribute);
    Ok(rustix::fs::fsetxattr(file, name, value, rustix::fs::XattrFlags::empty())?)
}

/// Returns the total and the free bytes of the volume of `path`, without the blocks that only root can allocate.
pub fn read_volume_size(path: &Path) -> io::Result<(u64, u64)> {
    // On macOS, the counts of `statvfs` have 32 bits.
    #[cfg(target_os = "macos")]
    let volume = rustix::fs::statfs(path).map(|volume| (u64::from(volume.f_bsize), volume));
    #[cfg(not(target_os = "macos"))]
    let volume = rustix::fs::statvfs(path).map(|volume| (volume.f_frsize, volume));
    let (block_bytes, volume) = volume?;
    // A volume that reports no capacity (unlimited tmpfs, FUSE without statfs) has no known limit.
    if volume.f_blocks == 0 {
        return Ok((0, u64::MAX));
    }
    let block_count = volume.f_blocks.saturating_sub(volume.f_bfree).saturating_add(volume.f_bavail);
    Ok((block_count.saturating_mul(block_bytes), volume.f_bavail.saturating_mul(block_bytes)))
}

/// Returns `u64::MAX` for a volume that allocates inodes on demand, or does not report them.
pub fn read_free_inode_count(path: &Path) -> u64 {
    rustix::fs::statvfs(path).ok().filter(|volume| volume.f_files > 0).map_or(u64::MAX, |volume| volume.f_ffree)
}

/// Returns 0 for a file that cannot be inspected.
pub fn get_allocated_bytes(metadata: io::Result<fs::Metadata>) -> u64 {
    const STAT_BLOCK_BYTES: u64 = 512;
    metadata.map_or(0, |metadata| metadata.blocks() * STAT_BLOCK_BYTES)
}

/// Sets `TCP_NOTSENT_LOWAT`, which `socket2` and `rustix` do not offer on macOS.
pub fn limit_unsent_bytes(socket: impl AsFd, max_bytes: u32) -> io::Result<()> {
    set_socket_option(socket, libc::IPPROTO_TCP, system::TCP_NOTSENT_LOWAT, max_bytes)
}

/// Sets `SO_RCVLOWAT`: the socket is reported as readable only once `min_bytes` have arrived.
pub fn set_receive_threshold(socket: impl AsFd, min_bytes: u32) -> io::Result<()> {
    set_socket_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, min_bytes)
}

#[allow(unsafe_code)]
fn set_socket_option(socket: impl AsFd, level: libc::c_int, option: libc::c_int, value: u32) -> io::Result<()> {
    // SAFETY: `value` has 4 bytes, which the call only reads.
    check_status(unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, option, (&raw const value).cast(), 4) })
}

/// Whether this process ignores `SIGHUP`, as it does under `nohup`.
#[allow(unsafe_code)]
pub fn is_hangup_ignored() -> bool {
    // SAFETY: zeros are a valid `sigaction`. Without a new action, the call only writes the current one to `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
