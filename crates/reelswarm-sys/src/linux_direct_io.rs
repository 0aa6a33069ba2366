//! Direct reads that stall the writers of their file as little as possible.
//!
//! On ext4 and XFS, a direct `pread` holds the inode lock until the drive has answered, and each buffered write waits for
//! that lock. An asynchronous read holds it only during its submission. On ext4 of Linux 7.3, a write still waits for the
//! pending reads; `journal/read-back.md` has the measurements.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::READ_ALIGNMENT_BYTES;

thread_local! {
    /// `None` if the kernel lacks asynchronous I/O, or its limit is reached.
    static CONTEXT: Option<AioContext> = AioContext::new();
}

/// Returns `false` unless the kernel confirms direct I/O for `file`. With data journaling, compression or encryption,
/// a file system accepts `O_DIRECT` and still reads its cache.
pub(crate) fn enable_direct_reads(file: &File, has_writers: bool) -> bool {
    if has_writers && CONTEXT.with(Option::is_none) {
        return false;
    }
    let is_supported = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|status| {
        let alignments = [status.stx_dio_mem_align, status.stx_dio_offset_align];
        status.stx_mask & StatxFlags::DIOALIGN.bits() != 0
            && alignments.iter().all(|&bytes| (1..=READ_ALIGNMENT_BYTES as u32).contains(&bytes))
    });
    // Btrfs decides for each extent.
    is_supported && !super::is_on_btrfs(file) && rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

pub(crate) fn read_asynchronously(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    CONTEXT.with(|context| match context {
        Some(context) => context.read_at(file, offset, buffer),
        None => file.read_at(buffer, offset),
    })
}

/// `struct iocb` of <linux/aio_abi.h>. The `libc` crate has it only for glibc. Opcode 0 is a read.
#[repr(C)]
#[derive(Default)]
struct Request {
    data: u64,
    key_and_flags: u64,
    opcode_and_priority: u32,
    descriptor: u32,
    address: u64,
    length: u64,
    offset: u64,
    reserved: [u64; 2],
}

struct AioContext(libc::c_ulong);

#[allow(unsafe_code)]
impl AioContext {
    fn new() -> Option<Self> {
        let mut handle: libc::c_ulong = 0;
        // SAFETY: the call writes only `handle`.
        (unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut handle) } == 0).then(|| Self(handle))
    }

    fn read_at(&self, file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let (address, length) = (buffer.as_mut_ptr().expose_provenance() as u64, buffer.len() as u64);
        let mut request =
            Request { descriptor: file.as_raw_fd() as u32, address, length, offset, ..Default::default() };
        // `struct io_event`, whose third field is the result.
        let (mut requests, mut event) = ([&raw mut request], [0_i64; 4]);
        // SAFETY: the kernel writes to `buffer` only until it reports the event, and this function does not return earlier.
        unsafe {
            if libc::syscall(libc::SYS_io_submit, self.0, 1_usize, requests.as_mut_ptr()) != 1 {
                return Err(io::Error::last_os_error());
            }
            while libc::syscall(libc::SYS_io_getevents, self.0, 1_usize, 1_usize, event.as_mut_ptr(), 0_usize) != 1 {}
        }
        usize::try_from(event[2]).map_err(|_| io::Error::from_raw_os_error(-event[2] as i32))
    }
}

#[allow(unsafe_code)]
impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: no request is pending.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
