//! Reads ranges of a stored copy, a staged file or a staged tree from its volume.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use reelswarm_sys::{READ_ALIGNMENT_BYTES, UncachedFile};

use super::guard::WriteGuard;
use crate::buffer::PooledBuffer;
use crate::file_io::open_for_reading;
use crate::listing::PackedListing;

/// Where the bytes of a stream are.
#[derive(Clone, Copy)]
pub(crate) enum Location<'a> {
    File { path: &'a Path, start_offset: u64 },
    Tree { root: &'a Path, listing: &'a PackedListing },
}

impl Location<'_> {
    pub(super) fn get_path(self, entry_index: usize) -> PathBuf {
        match self {
            Self::File { path, .. } => path.to_owned(),
            Self::Tree { root, listing } => root.join(listing.entries()[entry_index].staged_path()),
        }
    }
}

pub(super) struct StreamReader<'a> {
    location: Location<'a>,
    guard: &'a WriteGuard,
    /// The last file and its entry index. The client of a network volume reads ahead only in an open file.
    open_file: Option<(usize, UncachedFile)>,
    buffer: PooledBuffer,
    /// Receives the segments of a tree, whose offsets in the stream are not aligned. `None` until it is needed.
    segment_buffer: Option<PooledBuffer>,
}

impl<'a> StreamReader<'a> {
    /// No range is longer than `max_bytes`.
    pub fn new(location: Location<'a>, guard: &'a WriteGuard, max_bytes: usize) -> Self {
        let buffer = PooledBuffer::new(max_bytes.next_multiple_of(READ_ALIGNMENT_BYTES) + READ_ALIGNMENT_BYTES);
        Self { location, guard, open_file: None, buffer, segment_buffer: None }
    }

    pub fn read_range(&mut self, range: Range<u64>) -> io::Result<&[u8]> {
        let Self { location, guard, open_file, buffer, segment_buffer } = self;
        let length = (range.end - range.start) as usize;
        // Returns the part of `buffer` that has the requested bytes.
        let mut read_file = |entry_index: usize, offset: u64, length: usize, buffer: &mut [u8]| {
            if open_file.as_ref().is_none_or(|(index, _)| *index != entry_index) {
                let path = location.get_path(entry_index);
                let file = UncachedFile::new(open_for_reading(&path)?, guard.is_intact());
                guard.watch_file(entry_index, file.file(), &path);
                *open_file = Some((entry_index, file));
            }
            let (_, file) = open_file.as_ref().expect("the file was opened above");
            let start = (offset % READ_ALIGNMENT_BYTES as u64) as usize;
            let buffer = &mut buffer[..(start + length).next_multiple_of(READ_ALIGNMENT_BYTES)];
            file.read_at(offset - start as u64, buffer, start + length).map(|()| start..start + length)
        };
        let listing = match *location {
            Location::File { start_offset, .. } => {
                return read_file(0, start_offset + range.start, length, buffer).map(|part| &buffer[part]);
            }
            Location::Tree { listing, .. } => listing,
        };
        let segment_buffer = segment_buffer.get_or_insert_with(|| PooledBuffer::new(buffer.len()));
        let listing_part = listing.get_encoded_part(range.start, length);
        buffer[..listing_part.len()].copy_from_slice(listing_part);
        for segment in listing.split_range(range.start, length) {
            let part = read_file(segment.entry_index, segment.file_offset, segment.buffer_range.len(), segment_buffer)?;
            buffer[segment.buffer_range].copy_from_slice(&segment_buffer[part]);
        }
        Ok(&buffer[..length])
    }
}
