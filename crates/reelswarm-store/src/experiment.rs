//! Temporary switches for the comparisons in journal/large-files.md: `REELSWARM_EXPERIMENT=name=value,...`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::LazyLock;

static SWITCHES: LazyLock<String> = LazyLock::new(|| std::env::var("REELSWARM_EXPERIMENT").unwrap_or_default());

pub fn get_switch(name: &str) -> u64 {
    SWITCHES.split(',').find_map(|item| item.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(0)
}

pub fn advise(file: &File, offset: u64, length: u64, advice: i32) {
    unsafe { libc::posix_fadvise(file.as_raw_fd(), offset as i64, length as i64, advice) };
}

pub fn start_writeback(file: &File, offset: u64, length: usize) {
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, length as i64, libc::SYNC_FILE_RANGE_WRITE) };
}

pub fn reopen_direct(file: &File, is_writable: bool) -> File {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    File::options().read(true).write(is_writable).custom_flags(libc::O_DIRECT).open(path).unwrap()
}

pub fn write_dontcache(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let flags = rustix::io::ReadWriteFlags::from_bits_retain(0x80);
    assert_eq!(rustix::io::pwritev2(file, &[io::IoSlice::new(bytes)], offset, flags)?, bytes.len());
    Ok(())
}
