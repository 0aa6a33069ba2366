//! Finds the ranges that one segment of a source has in common with the base.
//!
//! While the two agree, they are only compared. After a difference, the source is chunked until a chunk occurs in the
//! base near the expected offset, which skips a changed header or audio packet, or among the base's samples, which
//! follows a cut. So the memory does not grow with the file, and unchanged data is never chunked.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use crate::chunks::{MAX_CHUNK_BYTES, is_padding, iterate_chunks};
use crate::content::Content;
use crate::samples::SampleIndex;

/// A multiple of every piece size.
pub const SEGMENT_BYTES: usize = 8 << 20;
const _: () = assert!(SEGMENT_BYTES.is_multiple_of(reelswarm_crypto::MAX_PIECE_BYTES));

/// The base is chunked in blocks of this size.
const BLOCK_BYTES: u64 = 64 << 10;
/// The search extends this many times the length of the gap around the expected offset, up to a frame of a 4K master.
const SEARCH_RADIUS_FACTOR: usize = 4;
const MAX_SEARCH_RADIUS_BYTES: usize = 4 << 20;
/// A comparison reads the first size, and doubles it up to the second.
const COMPARISON_BYTES: Range<usize> = (4 << 10)..(128 << 10);

/// `length` bytes of the source from `offset` equal those of the base from `base_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Match {
    pub offset: u64,
    pub base_offset: u64,
    pub length: u64,
}

pub struct Matcher<Base> {
    base: Base,
    samples: SampleIndex,
    /// The offset in the base minus that in the source, at the end of the segment that was matched last.
    last_shift: AtomicI64,
}

impl<Base: Content> Matcher<Base> {
    pub fn new(base: Base, samples: SampleIndex) -> Self {
        Self { base, samples, last_shift: AtomicI64::new(0) }
    }

    /// Returns disjoint matches in ascending order. `data` is the source from `offset`.
    pub fn match_segment(&self, offset: u64, data: &[u8]) -> io::Result<Vec<Match>> {
        let mut search = SegmentSearch {
            base: &self.base,
            samples: &self.samples,
            offset,
            data,
            chunk_offsets: HashMap::new(),
            chunked_blocks: HashSet::new(),
            buffer: vec![0; COMPARISON_BYTES.end],
            matches: Vec::new(),
        };
        let shift = search.match_range(0..data.len(), self.last_shift.load(Ordering::Relaxed), true)?;
        if !search.matches.is_empty() {
            self.last_shift.store(shift, Ordering::Relaxed);
        }
        Ok(search.matches)
    }
}

/// A position is an index of `data`.
struct SegmentSearch<'a> {
    base: &'a dyn Content,
    samples: &'a SampleIndex,
    offset: u64,
    data: &'a [u8],
    /// The offsets of the chunks of `chunked_blocks`, by hash.
    chunk_offsets: HashMap<u64, Vec<u64>>,
    chunked_blocks: HashSet<u64>,
    buffer: Vec<u8>,
    matches: Vec<Match>,
}

impl SegmentSearch<'_> {
    /// Appends the matches in `range`, starting with the expectation `shift`. Returns the expectation at its end.
    fn match_range(&mut self, mut range: Range<usize>, mut shift: i64, may_rescan: bool) -> io::Result<i64> {
        while let Some((chunk, new_shift)) = self.find_common_chunk(range.clone(), shift)? {
            let start = chunk.start - self.count_equal_bytes(range.start..chunk.start, new_shift, true)?;
            let end = chunk.end + self.count_equal_bytes(chunk.end..range.end, new_shift, false)?;
            if !is_padding(&chunk) {
                // The gap was searched for in another part of the base than the one that it precedes.
                if may_rescan && start - range.start > MAX_CHUNK_BYTES && shift.abs_diff(new_shift) > BLOCK_BYTES {
                    self.match_range(range.start..start, new_shift, false)?;
                }
                shift = new_shift;
            }
            let base_offset = self.get_base_offset(start, new_shift);
            self.matches.push(Match { offset: self.offset + start as u64, base_offset, length: (end - start) as u64 });
            range.start = end;
        }
        Ok(shift)
    }

    /// Returns the first chunk in `range` that the base has, and its shift. Prefers the occurrence nearest to `shift`.
    fn find_common_chunk(&mut self, range: Range<usize>, shift: i64) -> io::Result<Option<(Range<usize>, i64)>> {
        let mut searched_blocks = 0..0;
        for (chunk, hash) in iterate_chunks(&self.data[range.clone()]) {
            let radius = (SEARCH_RADIUS_FACTOR * chunk.end).min(MAX_SEARCH_RADIUS_BYTES) as u64;
            let chunk = range.start + chunk.start..range.start + chunk.end;
            let expected_offset = self.get_base_offset(chunk.start, shift);
            let end_offset = (expected_offset + radius).min(self.base.size_bytes());
            let blocks = expected_offset.saturating_sub(radius) / BLOCK_BYTES..end_offset.div_ceil(BLOCK_BYTES);
            if std::mem::replace(&mut searched_blocks, blocks.clone()) != blocks {
                blocks.into_iter().try_for_each(|block_index| self.chunk_block(block_index))?;
            }
            let nearby_offsets = self.chunk_offsets.get(&hash).into_iter().flatten().copied();
            let nearest_offset = nearby_offsets.min_by_key(|offset| offset.abs_diff(expected_offset));
            if let Some(base_offset) = nearest_offset.or_else(|| self.samples.find_chunk(hash)) {
                let new_shift = base_offset as i64 - (self.offset + chunk.start as u64) as i64;
                if self.count_equal_bytes(chunk.clone(), new_shift, false)? == chunk.len() {
                    return Ok(Some((chunk, new_shift)));
                }
            }
        }
        Ok(None)
    }

    fn chunk_block(&mut self, block_index: u64) -> io::Result<()> {
        if !self.chunked_blocks.insert(block_index) {
            return Ok(());
        }
        // The overlap covers the first chunks of the next block, whose boundaries depend on where it starts.
        let offset = block_index * BLOCK_BYTES;
        let length = (BLOCK_BYTES + MAX_CHUNK_BYTES as u64).min(self.base.size_bytes() - offset) as usize;
        self.base.read_at(offset, &mut self.buffer[..length])?;
        for (chunk, hash) in iterate_chunks(&self.buffer[..length]) {
            let (offsets, offset) = (self.chunk_offsets.entry(hash).or_default(), offset + chunk.start as u64);
            // One occurrence in each block bounds the time of a lookup in repetitive data.
            if offsets.last().is_none_or(|last_offset| last_offset / BLOCK_BYTES != offset / BLOCK_BYTES) {
                offsets.push(offset);
            }
        }
        Ok(())
    }

    /// Counts from the start of `range`, or from its end if `is_backward`. That end lies within the base.
    fn count_equal_bytes(&mut self, range: Range<usize>, shift: i64, is_backward: bool) -> io::Result<usize> {
        let base_bytes = match is_backward {
            true => self.get_base_offset(range.end, shift),
            false => self.base.size_bytes() - self.get_base_offset(range.start, shift),
        };
        let (max_count, mut count) = ((range.len() as u64).min(base_bytes) as usize, 0);
        while count < max_count {
            let length = count.clamp(COMPARISON_BYTES.start, COMPARISON_BYTES.end).min(max_count - count);
            let start = if is_backward { range.end - count - length } else { range.start + count };
            self.base.read_at(self.get_base_offset(start, shift), &mut self.buffer[..length])?;
            let (source_part, base_part) = (&self.data[start..][..length], &self.buffer[..length]);
            if source_part != base_part {
                let (pairs, is_equal) = (source_part.iter().zip(base_part), |(left, right): &(&u8, &u8)| left == right);
                return Ok(count
                    + if is_backward {
                        pairs.rev().take_while(is_equal).count()
                    } else {
                        pairs.take_while(is_equal).count()
                    });
            }
            count += length;
        }
        Ok(count)
    }

    fn get_base_offset(&self, position: usize, shift: i64) -> u64 {
        (self.offset + position as u64).saturating_add_signed(shift)
    }
}
