//! Positional reads of header fields. A read beyond the end fails with `UnexpectedEof`, which means a truncated file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::fs::SeekFrom;
use rustix::io::Errno;

/// Bounds the boxes, chunks, segments or attributes that are read from one file. Later ones are not checked.
pub(super) const MAX_ELEMENT_COUNT: usize = 100_000;
/// Bounds the search for a trailer. The longest is an MXF footer, with about 40 bytes of index for each frame.
const MAX_TRAILER_BYTES: u64 = 16 << 20;
const SEARCH_BLOCK_BYTES: u64 = 16 << 10;
/// How long a final hole holds a file on a volume that may have made it from silence or black pixels.
const AMBIGUOUS_HOLE_DELAY: Duration = Duration::from_secs(600);
/// Linux evicts a group of pages only as a whole.
const MAX_CACHED_FOLIO_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy)]
pub(super) struct MediaReader<'a> {
    file: &'a File,
    pub size_bytes: u64,
    is_little_endian: bool,
}

impl<'a> MediaReader<'a> {
    /// Integers are big-endian.
    pub fn new(file: &'a File) -> io::Result<Self> {
        Ok(Self { file, size_bytes: file.metadata()?.len(), is_little_endian: false })
    }

    pub fn to_little_endian(self) -> Self {
        Self { is_little_endian: true, ..self }
    }

    /// Returns the start of the file, padded with zeros.
    pub fn read_signature(self) -> io::Result<[u8; 16]> {
        let mut signature = [0; 16];
        self.file.read_exact_at(&mut signature[..self.size_bytes.min(16) as usize], 0).map(|()| signature)
    }

    pub fn read_array<const N: usize>(self, offset: u64) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.fill_buffer(offset, &mut bytes).map(|()| bytes)
    }

    /// Reads an unsigned integer of `length` bytes, which is at most 8.
    pub fn read_integer(self, offset: u64, length: u64) -> io::Result<u64> {
        let bytes = &mut [0; 8][..length as usize];
        self.fill_buffer(offset, bytes)?;
        if self.is_little_endian {
            bytes.reverse();
        }
        Ok(bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte)))
    }

    /// Returns `offset + length`, if that is within the file.
    pub fn skip_bytes(self, offset: u64, length: u64) -> io::Result<u64> {
        offset.checked_add(length).filter(|end| *end <= self.size_bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// Returns the offset of the last occurrence of `pattern` at or after `min_offset`.
    pub fn find_trailer(self, pattern: &[u8], min_offset: u64) -> io::Result<Option<u64>> {
        let (min_offset, mut end) =
            (min_offset.max(self.size_bytes.saturating_sub(MAX_TRAILER_BYTES)), self.size_bytes);
        while end > min_offset {
            let start = end.saturating_sub(SEARCH_BLOCK_BYTES).max(min_offset);
            let mut block = vec![0; (self.size_bytes.min(end + pattern.len() as u64) - start) as usize];
            self.fill_buffer(start, &mut block)?;
            if let Some(index) = block.windows(pattern.len()).rposition(|window| window == pattern) {
                return Ok(Some(start + index as u64));
            }
            end = start;
        }
        Ok(None)
    }

    /// Reads everything from `offset` on, which must be within the file.
    pub fn is_zero_from(self, offset: u64) -> io::Result<bool> {
        let mut bytes = vec![0; (self.size_bytes - offset) as usize];
        self.fill_buffer(offset, &mut bytes).map(|()| bytes.iter().all(|byte| *byte == 0))
    }

    /// Whether the last byte was never written, as in a copy whose size was set first.
    pub fn ends_with_hole(self) -> bool {
        // A preallocated block counts as data while any reader has left it in the page cache.
        let range = self.size_bytes.saturating_sub(MAX_CACHED_FOLIO_BYTES)..self.size_bytes + MAX_CACHED_FOLIO_BYTES;
        reelswarm_sys::advise_cache(self.file, range, reelswarm_sys::CacheAdvice::Evict);
        rustix::fs::seek(self.file, SeekFrom::Data(self.size_bytes.saturating_sub(1))) == Err(Errno::NXIO)
    }

    /// As [`Self::ends_with_hole`], for a format whose data can end with zeros.
    pub fn has_unwritten_end(self) -> io::Result<bool> {
        Ok(self.ends_with_hole()
            && (!reelswarm_sys::may_store_zeros_as_holes(self.file) || self.read_age()? < AMBIGUOUS_HOLE_DELAY))
    }

    /// Returns the time since the last modification.
    pub fn read_age(self) -> io::Result<Duration> {
        Ok(self.file.metadata()?.modified()?.elapsed().unwrap_or_default())
    }

    fn fill_buffer(self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.skip_bytes(offset, buffer.len() as u64)?;
        self.file.read_exact_at(buffer, offset)
    }
}
