//! Reads an output as the stream that its sharer sealed. A file is open only during one call, so that the user can
//! eject its volume.

use std::fs;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use reelswarm_crypto::{Digest, PieceLayout};
use rustix::io::Errno;

use super::record::Publication;
use crate::file_io::open_for_reading;
use crate::listing::{EntryKind, PackedListing};
use crate::parallel::map_in_parallel;

/// Fills `buffer` from `offset` of the file at `path`, or of the packed stream of the directory with `listing`.
pub(crate) fn read_content(
    path: &Path,
    listing: Option<&PackedListing>,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    let Some(listing) = listing else { return open_for_reading(path)?.read_exact_at(buffer, offset) };
    let listing_part = listing.get_encoded_part(offset, buffer.len());
    buffer[..listing_part.len()].copy_from_slice(listing_part);
    listing.split_range(offset, buffer.len()).try_for_each(|segment| {
        let (entry, buffer) = (&listing.entries()[segment.entry_index], &mut buffer[segment.buffer_range]);
        if let Some(table) = listing.digest_table.get().filter(|_| entry.is_digest_table()) {
            table.read_at(segment.file_offset, buffer);
            return Ok(());
        }
        let attribute_table = listing.attribute_table.get().filter(|_| entry.is_attribute_table());
        match attribute_table.or(listing.get_chain_file(segment.entry_index)) {
            Some(content) => content.get(segment.file_offset as usize..).unwrap_or_default().read_exact(buffer),
            None => open_for_reading(&path.join(entry.staged_path()))?.read_exact_at(buffer, segment.file_offset),
        }
    })
}

pub(crate) fn get_piece_range(layout: PieceLayout, index: u32) -> Range<u64> {
    layout.plaintext_offset(index)..layout.plaintext_offset(index) + layout.plaintext_len(index) as u64
}

/// The size and the mtime of a file. Players and file managers change its ctime and extended attributes.
pub(super) type FileStamp = [i64; 3];

/// Returns `None` for an entry that is not read from the output. A single file has `entry_index` 0.
pub(super) fn read_stamp(
    path: &Path,
    listing: Option<&PackedListing>,
    entry_index: usize,
) -> io::Result<Option<FileStamp>> {
    let metadata = match listing.map(|listing| &listing.entries()[entry_index]) {
        Some(entry) if entry.is_table() || !matches!(entry.kind, EntryKind::File { .. }) => return Ok(None),
        Some(_) if listing.and_then(|listing| listing.get_chain_file(entry_index)).is_some() => return Ok(None),
        Some(entry) => fs::symlink_metadata(path.join(entry.relative_path()))?,
        None => fs::symlink_metadata(path)?,
    };
    Ok(Some([metadata.len() as i64, metadata.mtime(), metadata.mtime_nsec()]))
}

/// Also returns the stamp of each entry. Ignores added files.
pub(super) fn inspect_content(
    path: &Path,
    listing: Option<&PackedListing>,
) -> io::Result<(Publication, Vec<Option<FileStamp>>)> {
    fs::symlink_metadata(path)?;
    let entry_count = listing.map_or(1, |listing| listing.entries().len());
    let stamps = map_in_parallel(entry_count, |index| read_stamp(path, listing, index))?;
    let (mut hasher, mut file_count) = (blake3::Hasher::new(), 0);
    for stamp in stamps.iter().flatten() {
        hasher.update(stamp.map(i64::to_le_bytes).as_flattened());
        file_count += 1;
    }
    Ok((Publication { fingerprint: Digest::from_bytes(hasher.finalize().into()), file_count }, stamps))
}

/// Whether `error` says that the output has changed. A drive that is pulled out stays mounted, and reports `EIO`.
pub(super) fn is_lasting_error(error: &io::Error) -> bool {
    use io::ErrorKind::{IsADirectory, NotADirectory, NotFound, PermissionDenied, UnexpectedEof};
    matches!(error.kind(), IsADirectory | NotADirectory | NotFound | PermissionDenied | UnexpectedEof)
        || matches!(Errno::from_io_error(error), Some(Errno::LOOP | Errno::SPIPE))
}
