//! Reads a file from its volume, although the page cache may have it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::system;

/// The offset, the address and the length of each read are multiples of this.
pub const READ_ALIGNMENT_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Method {
    /// Leaves the page cache as it is.
    Direct,
    /// The same, and does not hold the lock that the writers of the file need.
    AsyncDirect,
    /// Evicts each range before its read.
    EvictRange,
    /// The whole file was evicted at the start, so that the client of a network volume can read ahead.
    EvictFile,
}

pub struct UncachedFile {
    file: File,
    method: Method,
}

impl UncachedFile {
    /// `file` is read-only. On a volume that is not local, it is synced and `has_writers` is false.
    pub fn new(file: File, has_writers: bool) -> Self {
        let method = if !system::is_on_local_volume(&file) {
            // It fails only on macOS, for a file that cannot be mapped and therefore has no cached pages.
            let _ = crate::evict_cached_pages(&file);
            Method::EvictFile
        } else if system::enable_direct_reads(&file, has_writers) {
            if has_writers { Method::AsyncDirect } else { Method::Direct }
        } else {
            Method::EvictRange
        };
        Self { file, method }
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// Reads at least `min_bytes` into `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    pub fn read_at(&self, offset: u64, buffer: &mut [u8], min_bytes: usize) -> io::Result<()> {
        if self.method == Method::EvictRange {
            crate::evict_cached_range(&self.file, offset..offset + min_bytes as u64)?;
        }
        if matches!(self.method, Method::EvictRange | Method::EvictFile) {
            return self.file.read_exact_at(&mut buffer[..min_bytes], offset);
        }
        let mut read_bytes = 0;
        while read_bytes < min_bytes {
            let (offset, buffer) = (offset + read_bytes as u64, &mut buffer[read_bytes..]);
            let length = match self.method {
                Method::AsyncDirect => system::read_asynchronously(&self.file, offset, buffer)?,
                _ => self.file.read_at(buffer, offset)?,
            };
            read_bytes += length;
            if read_bytes < min_bytes && (length == 0 || !length.is_multiple_of(READ_ALIGNMENT_BYTES)) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}
