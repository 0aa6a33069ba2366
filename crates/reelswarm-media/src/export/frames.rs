//! Whether an image has all the data that its header announces, or its trailer.

use std::io;

use super::reader::{MAX_ELEMENT_COUNT, MediaReader};

/// Ends JPEG and JPEG 2000 data, whose entropy coders never produce it.
const END_MARKER: &[u8] = b"\xff\xd9";

/// DPX and Cineon, with the file's size at `field_offset`. All ones mean that the size is undefined.
pub(super) fn has_declared_size(reader: MediaReader, field_offset: u64) -> io::Result<bool> {
    let declared_bytes = reader.read_integer(field_offset, 4)?;
    Ok(declared_bytes <= reader.size_bytes || declared_bytes == u32::MAX.into())
}

/// Some writers declare too large a size, so a file that has all the pixels of its image is complete too.
pub(super) fn is_complete_dpx(reader: MediaReader) -> io::Result<bool> {
    if has_declared_size(reader, 16)? {
        return Ok(true);
    }
    let (data_offset, element_count) = (reader.read_integer(4, 4)?, reader.read_integer(770, 2)?);
    let (width, height) = (reader.read_integer(772, 4)?, reader.read_integer(776, 4)?);
    let [descriptor, _, _, bit_depth] = reader.read_array(800)?;
    let (is_filled, is_compressed) = (reader.read_integer(804, 2)? != 0, reader.read_integer(806, 2)? == 1);
    let row_sample_count = width
        * match descriptor {
            1..=8 => 1,
            100 => 2,
            50 | 101 | 102 => 3,
            51 | 52 | 103 => 4,
            _ => return Ok(false),
        };
    let row_bytes = match bit_depth {
        10 if is_filled => row_sample_count.div_ceil(3) * 4,
        12 if is_filled => row_sample_count * 2,
        _ => (row_sample_count * u64::from(bit_depth)).div_ceil(8),
    };
    // Not every writer pads a row to 32 bits.
    let [unpadded_bytes, padded_bytes] =
        [row_bytes, row_bytes.next_multiple_of(4)].map(|bytes| bytes.saturating_mul(height));
    let data_bytes = reader.size_bytes.saturating_sub(data_offset);
    Ok(element_count == 1
        && !is_compressed
        && unpadded_bytes > 0
        && (data_bytes == unpadded_bytes || data_bytes >= padded_bytes))
}

pub(super) fn is_complete_png(reader: MediaReader) -> io::Result<bool> {
    Ok(reader.find_trailer(b"IEND\xae\x42\x60\x82", 0)?.is_some())
}

pub(super) fn is_complete_jpeg_2000(reader: MediaReader) -> io::Result<bool> {
    Ok(reader.find_trailer(END_MARKER, 0)?.is_some())
}

/// Skips the segments before the scan, since a thumbnail in them has an end marker of its own.
pub(super) fn is_complete_jpeg(reader: MediaReader) -> io::Result<bool> {
    let mut offset = 2;
    for _ in 0..MAX_ELEMENT_COUNT {
        if !matches!(reader.read_array(offset)?, [0xff, 0xc0..=0xcf | 0xdb..=0xfe]) {
            break;
        }
        offset = reader.skip_bytes(offset + 2, reader.read_integer(offset + 2, 2)?)?;
    }
    Ok(reader.find_trailer(END_MARKER, offset)?.is_some())
}

/// TIFF, BigTIFF and DNG: the first image file directory and its last strip or tile. Either one may be last.
pub(super) fn is_complete_tiff(reader: MediaReader) -> io::Result<bool> {
    const OFFSET_TAGS: [u64; 2] = [273, 324];
    const BYTE_COUNT_TAGS: [u64; 2] = [279, 325];
    const SHORT_TYPE: u64 = 3;
    const LONG8_TYPE: u64 = 16;
    const BIG_TIFF_VERSION: u64 = 43;
    // The sizes of an offset, and of the count of a directory's entries.
    let (word_bytes, count_bytes) = if reader.read_integer(2, 2)? == BIG_TIFF_VERSION { (8, 8) } else { (4, 2) };
    let (directory_offset, entry_bytes) = (reader.read_integer(word_bytes, word_bytes)?, 4 + 2 * word_bytes);
    if directory_offset == 0 {
        return Ok(false);
    }
    let entry_count = reader.read_integer(directory_offset, count_bytes)?.min(MAX_ELEMENT_COUNT as u64);
    reader.skip_bytes(directory_offset, count_bytes + entry_bytes * entry_count + word_bytes)?;
    let mut data_end = 0_u64;
    for entry in (0..entry_count).map(|index| directory_offset + count_bytes + entry_bytes * index) {
        let tag = reader.read_integer(entry, 2)?;
        if OFFSET_TAGS.contains(&tag) || BYTE_COUNT_TAGS.contains(&tag) {
            let value_bytes = match reader.read_integer(entry + 2, 2)? {
                SHORT_TYPE => 2,
                LONG8_TYPE => 8,
                _ => 4,
            };
            let array_bytes = reader.read_integer(entry + 4, word_bytes)?.max(1).saturating_mul(value_bytes);
            let field = entry + 4 + word_bytes;
            let array_offset =
                if array_bytes <= word_bytes { field } else { reader.read_integer(field, word_bytes)? };
            let array_end = reader.skip_bytes(array_offset, array_bytes)?;
            data_end = data_end.saturating_add(reader.read_integer(array_end - value_bytes, value_bytes)?);
        }
    }
    Ok(entry_count > 0 && data_end <= reader.size_bytes)
}

/// OpenEXR. The offset table follows the headers, and is zero until the writer closes the file.
pub(super) fn is_complete_exr(reader: MediaReader) -> io::Result<bool> {
    const TILED_FLAG: u64 = 0x200;
    const DEEP_FLAG: u64 = 0x800;
    const MULTIPART_FLAG: u64 = 0x1000;
    let flags = reader.read_integer(4, 4)?;
    let (is_multipart, mut has_tiles, mut offset) = (flags & MULTIPART_FLAG != 0, false, 8);
    for _ in 0..MAX_ELEMENT_COUNT {
        // An attribute has a name, a type name, a size and a value. An empty name ends a header.
        let type_offset = skip_exr_name(reader, offset)?;
        if type_offset > offset + 1 {
            has_tiles |= reader.read_array(offset)? == *b"tiles\0";
            let size_offset = skip_exr_name(reader, type_offset)?;
            offset = reader.skip_bytes(size_offset + 4, reader.read_integer(size_offset, 4)?)?;
        } else if is_multipart && reader.read_array(type_offset)? != [0] {
            offset = type_offset;
        } else {
            offset = type_offset + u64::from(is_multipart);
            break;
        }
    }
    // The table ends where the first chunk starts.
    let (mut first_chunk, mut last_chunk) = (u64::MAX, 0);
    for entry in (offset..).step_by(8).take(MAX_ELEMENT_COUNT) {
        if entry >= first_chunk {
            break;
        }
        let chunk = reader.read_integer(entry, 8)?;
        (first_chunk, last_chunk) = (first_chunk.min(chunk), last_chunk.max(chunk));
    }
    if first_chunk == 0 || last_chunk >= reader.size_bytes {
        return Ok(false);
    } else if flags & DEEP_FLAG != 0 || (is_multipart && has_tiles) {
        // The layout of the last chunk depends on its part, so the table has to suffice.
        return Ok(true);
    }
    let coordinate_bytes = if flags & TILED_FLAG == 0 { 4 } else { 16 };
    let size_offset = last_chunk + 4 * u64::from(is_multipart) + coordinate_bytes;
    reader.skip_bytes(size_offset + 4, reader.read_integer(size_offset, 4)?).map(|_| true)
}

/// Returns the offset after a name of at most 255 bytes and its terminator. At least 8 bytes follow every name.
fn skip_exr_name(reader: MediaReader, offset: u64) -> io::Result<u64> {
    for block_offset in (offset..offset + 256).step_by(8) {
        if let Some(index) = reader.read_array::<8>(block_offset)?.iter().position(|byte| *byte == 0) {
            return Ok(block_offset + index as u64 + 1);
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
