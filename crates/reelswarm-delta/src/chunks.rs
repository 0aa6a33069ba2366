//! Content-defined chunks. They only locate a match, whose exact ends are then found by comparison, so their size is
//! not part of any format.

use std::ops::Range;

use fastcdc::v2020::FastCDC;

const MIN_CHUNK_BYTES: usize = 128;
const AVERAGE_CHUNK_BYTES: usize = 1024;
pub(crate) const MAX_CHUNK_BYTES: usize = 4096;

/// Returns the range and the hash of each chunk of `data`.
pub(crate) fn iterate_chunks(data: &[u8]) -> impl Iterator<Item = (Range<usize>, u64)> {
    FastCDC::new(data, MIN_CHUNK_BYTES, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES)
        .filter(|chunk| chunk.length >= MIN_CHUNK_BYTES)
        .map(|chunk| chunk.offset..chunk.offset + chunk.length)
        .map(|range| (range.clone(), xxhash_rust::xxh3::xxh3_64(&data[range])))
}

/// A chunk that ends without a boundary is nearly always padding, which occurs everywhere and locates nothing.
pub(crate) fn is_padding(range: &Range<usize>) -> bool {
    range.len() == MAX_CHUNK_BYTES
}
