//! Whether a video or audio container has been finalized.

use std::io;
use std::time::Duration;

use super::reader::{MAX_ELEMENT_COUNT, MediaReader};

/// The index of a movie, of an image, and of one segment of a stream.
const INDEX_BOX_TYPES: [[u8; 4]; 3] = [*b"moov", *b"meta", *b"moof"];
/// The keys of MXF partition packs, without their status byte (SMPTE ST 377-1).
pub(super) const MXF_HEADER_KEY: &[u8] = b"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x02";
const MXF_FOOTER_KEY: [u8; 14] = *b"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01\x04";
/// Some writers count headers or an unwritten padding byte in the size of a chunk.
const MAX_SIZE_ERROR_BYTES: u64 = 64;
/// Some writers fill the last sector of a file with zeros.
const MAX_PADDING_BYTES: u64 = 4096;
/// An oversized last chunk looks like a copy that is about to end, until the file has been unchanged for this long.
const OVERSIZED_CHUNK_DELAY: Duration = Duration::from_secs(600);

/// QuickTime and MP4. An encoder writes the index last, or first together with the final size of the media data.
/// With `has_playlist`, a fragmented file is part of a stream and has no trailer.
pub(super) fn is_complete_movie(reader: MediaReader, has_playlist: bool) -> io::Result<bool> {
    let (mut offset, mut has_index) = (0, false);
    for _ in 0..MAX_ELEMENT_COUNT {
        if reader.size_bytes - offset < 8 {
            break;
        }
        let (box_type, box_bytes) = read_box_header(reader, offset)?;
        let (is_index, is_media) = (INDEX_BOX_TYPES.contains(&box_type), box_type == *b"mdat");
        if !(8..=reader.size_bytes - offset).contains(&box_bytes) {
            // A truncated box, or the unstructured trailer that some cameras append.
            return Ok(has_index && !is_index && !is_media);
        } else if box_type == *b"moov" && !has_playlist && is_fragmented(reader, offset + 8, offset + box_bytes)? {
            // The file is valid after each fragment. Only the optional random access box shows that none follows.
            return Ok(reader.read_array(reader.size_bytes - 12)? == *b"mfro");
        }
        (offset, has_index) = (offset + box_bytes, has_index || is_index);
        if is_media && offset == reader.size_bytes && reader.ends_with_hole() {
            return Ok(false);
        }
    }
    Ok(has_index)
}

/// `offset..end` holds the children of the `moov` box.
fn is_fragmented(reader: MediaReader, mut offset: u64, end: u64) -> io::Result<bool> {
    for _ in 0..MAX_ELEMENT_COUNT {
        if end.saturating_sub(offset) < 8 {
            break;
        }
        let (box_type, box_bytes) = read_box_header(reader, offset)?;
        if box_type == *b"mvex" {
            return Ok(true);
        }
        offset = offset.saturating_add(box_bytes);
    }
    Ok(false)
}

/// Returns the type of a box, and its size including the header.
fn read_box_header(reader: MediaReader, offset: u64) -> io::Result<([u8; 4], u64)> {
    let box_bytes = match reader.read_integer(offset, 4)? {
        0 => reader.size_bytes - offset,
        1 => reader.read_integer(offset + 8, 8)?,
        size => size,
    };
    Ok((reader.read_array(offset + 4)?, box_bytes))
}

/// Requires the footer partition and everything that follows it, such as the random index pack. The header's status
/// proves nothing: a streamed file keeps an open header, and a writer that knows the duration closes it at the start.
pub(super) fn is_complete_mxf(reader: MediaReader) -> io::Result<bool> {
    const FOOTER_PARTITION_FIELD_OFFSET: u64 = 24;
    let footer_offset = match reader.read_integer(locate_klv_value(reader, 0)?.0 + FOOTER_PARTITION_FIELD_OFFSET, 8)? {
        0 => reader.find_trailer(&MXF_FOOTER_KEY, 0)?,
        offset => (reader.read_array(offset)? == MXF_FOOTER_KEY).then_some(offset),
    };
    let Some(mut offset) = footer_offset else { return Ok(false) };
    for _ in 0..MAX_ELEMENT_COUNT {
        // Every key starts with the same byte. Anything else is padding.
        if offset == reader.size_bytes || reader.read_array(offset)? != [MXF_FOOTER_KEY[0]] {
            break;
        }
        offset = locate_klv_value(reader, offset)?.1;
    }
    Ok(true)
}

/// Returns the start and the end of the value that follows the 16-byte key at `offset` and its BER length.
fn locate_klv_value(reader: MediaReader, offset: u64) -> io::Result<(u64, u64)> {
    let first_byte = reader.read_integer(offset + 16, 1)?;
    let length_bytes = first_byte.saturating_sub(0x80).min(8);
    let length = if first_byte < 0x80 { first_byte } else { reader.read_integer(offset + 17, length_bytes)? };
    let start = offset + 17 + length_bytes;
    Ok((start, reader.skip_bytes(start, length)?))
}

/// WAV, BWF, RF64, AVI and AIFF. The size of the outer chunk is a placeholder, or lags behind, until the writer ends.
pub(super) fn is_complete_iff(reader: MediaReader) -> io::Result<bool> {
    let (size_offset, size_length) = if reader.read_array(12)? == *b"ds64" { (20, 8) } else { (4, 4) };
    let mut end = reader.read_integer(size_offset, size_length)?.saturating_add(8);
    if end > reader.size_bytes {
        return Ok(end - reader.size_bytes <= MAX_SIZE_ERROR_BYTES && has_complete_chunks(reader)?);
    }
    // A long AVI file has further outer chunks, and some programs append their metadata.
    for _ in 0..MAX_ELEMENT_COUNT {
        let offset = end.next_multiple_of(2);
        if reader.size_bytes - end < MAX_PADDING_BYTES && reader.is_zero_from(end)? {
            return Ok(reader.read_array(end - 8)? != *b"data\0\0\0\0" && end > 12);
        } else if offset >= reader.size_bytes || matches!(&reader.read_array(offset)?, b"ID3" | b"TAG") {
            break;
        } else if !reader.read_array::<4>(offset)?.iter().all(|byte| (b' '..=b'~').contains(byte)) {
            return Ok(false);
        }
        end = reader.skip_bytes(offset + 8, reader.read_integer(offset + 4, 4)?)?;
    }
    Ok(reader.read_array(reader.size_bytes - 8)? != *b"data\0\0\0\0")
}

/// Whether the inner chunks include media data and end with the file.
fn has_complete_chunks(reader: MediaReader) -> io::Result<bool> {
    const RF64_DATA_SIZE_OFFSET: u64 = 28;
    let (mut offset, mut has_media) = (12, false);
    for _ in 0..MAX_ELEMENT_COUNT {
        let chunk_bytes = match reader.read_integer(offset + 4, 4)? {
            0xffff_ffff => reader.read_integer(RF64_DATA_SIZE_OFFSET, 8)?,
            size => size,
        };
        has_media |= chunk_bytes > MAX_SIZE_ERROR_BYTES
            && (matches!(&reader.read_array(offset)?, b"data" | b"SSND") || reader.read_array(offset + 8)? == *b"movi");
        let end = chunk_bytes.saturating_add(offset + 8);
        if end > reader.size_bytes {
            return Ok(has_media
                && end - reader.size_bytes <= MAX_SIZE_ERROR_BYTES
                && reader.read_age()? >= OVERSIZED_CHUNK_DELAY);
        }
        offset = end.next_multiple_of(2);
        if offset >= reader.size_bytes {
            return Ok(has_media);
        }
    }
    Ok(false)
}

/// Matroska and WebM: the EBML header, then the segment. The size of an unfinished segment is 0 or all ones.
pub(super) fn is_complete_matroska(reader: MediaReader) -> io::Result<bool> {
    let mut offset = 0;
    for _ in 0..2 {
        let length = u64::from(reader.read_array::<1>(offset + 4)?[0].leading_zeros() + 1).min(8);
        let mask = (1 << (7 * length)) - 1;
        let size = reader.read_integer(offset + 4, length)? & mask;
        if size == 0 || size == mask {
            return Ok(false);
        }
        offset = reader.skip_bytes(offset + 4 + length, size)?;
    }
    Ok(true)
}
