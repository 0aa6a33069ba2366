//! The disk format of a stored copy: a header, the piece data without tags, then an append-only metadata log.
//!
//! Invariant: a marker record is written only after everything before it is durable. Replay therefore trusts the
//! records up to the last marker without reading piece data, and ignores the rest.

use std::fs::File;
use std::io;
use std::path::Path;

use reelswarm_crypto::{FileId, PieceLayout, SignedHash, TAG_BYTES};
use serde::{Deserialize, Serialize};

use crate::error::{Result, StoreError};
use crate::frame::{FRAME_OVERHEAD_BYTES, encode_frame, read_frame};

const MAGIC: &[u8; 8] = b"RSWMCOPY";
const FORMAT_VERSION: u32 = 1;
/// The log starts on its own page, so a torn append cannot damage piece data.
const LOG_ALIGNMENT_BYTES: u64 = 4096;
/// An encoded item has at most 119 bytes, so a record stays under `MAX_PAYLOAD_BYTES`.
pub(super) const MAX_RECORD_ITEM_COUNT: usize = 1024;
const MARKER_FRAME_BYTES: u64 = FRAME_OVERHEAD_BYTES as u64 + 1;
/// The search for a record behind damage ends after this many bytes, which hold two records of the maximal length.
const MAX_DAMAGED_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PieceMetadata {
    pub tag: serde_bytes::ByteArray<TAG_BYTES>,
    pub signed_hash: SignedHash,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Record {
    /// The metadata of each piece that became present, or `None` for one that became absent.
    Pieces(Vec<(u32, Option<PieceMetadata>)>),
    CheckpointMarker,
    CommitMarker,
}

/// The first piece-sized slot holds the header, so each piece is aligned to the piece size.
pub(super) fn get_piece_offset(layout: PieceLayout, piece_index: u32) -> u64 {
    layout.piece_bytes() as u64 + layout.plaintext_offset(piece_index)
}

/// At least one byte separates the data from the log, so no piece write can restore the length of a truncated file.
pub(super) fn get_log_offset(layout: PieceLayout) -> u64 {
    (get_piece_offset(layout, 0) + layout.size_bytes() + 1).next_multiple_of(LOG_ALIGNMENT_BYTES)
}

pub(super) fn encode_header(file_id: FileId, layout: PieceLayout) -> Vec<u8> {
    encode_frame(file_id, 0, &[MAGIC, &FORMAT_VERSION.to_le_bytes()[..], &layout.size_bytes().to_le_bytes()].concat())
}

/// Returns `None` if the header is torn, corrupt or unreadable.
pub(super) fn read_header(file: &File, file_id: FileId, path: &Path) -> Result<Option<PieceLayout>> {
    let Ok(Some((payload, _))) = read_frame(file, file_id, 0) else { return Ok(None) };
    let Some((version, size)) = payload.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk) else {
        return Ok(None);
    };
    match u32::from_le_bytes(*version) {
        FORMAT_VERSION => Ok(size.try_into().ok().and_then(|size| PieceLayout::new(u64::from_le_bytes(size)).ok())),
        version => Err(StoreError::UnsupportedVersion { path: path.to_owned(), version }),
    }
}

pub(super) fn encode_record(file_id: FileId, offset: u64, record: &Record) -> Vec<u8> {
    encode_frame(file_id, offset, &postcard::to_stdvec(record).expect("encoding into a Vec cannot fail"))
}

/// Returns the record at `offset` and its end offset, or `None` if no valid record starts there.
pub(super) fn read_record(file: &File, file_id: FileId, offset: u64) -> io::Result<Option<(Record, u64)>> {
    Ok(read_frame(file, file_id, offset)?.and_then(|(payload, end)| Some((postcard::from_bytes(&payload).ok()?, end))))
}

/// As [`read_record`], for the first valid record at or after `offset`. Skips the rest of a block that is unreadable.
pub(super) fn find_record(file: &File, file_id: FileId, mut offset: u64) -> Option<(Record, u64)> {
    let end = file.metadata().ok()?.len().min(offset + MAX_DAMAGED_BYTES);
    while offset < end {
        match read_record(file, file_id, offset) {
            Ok(Some(result)) => return Some(result),
            Ok(None) => offset += 1,
            Err(_) => offset = (offset + 1).next_multiple_of(LOG_ALIGNMENT_BYTES),
        }
    }
    None
}

/// Tests for a commit without replaying the log.
pub(super) fn ends_with_commit_marker(file: &File, file_id: FileId, file_bytes: u64) -> io::Result<bool> {
    let last_record = read_record(file, file_id, file_bytes.saturating_sub(MARKER_FRAME_BYTES))?;
    Ok(matches!(last_record, Some((Record::CommitMarker, _))))
}
