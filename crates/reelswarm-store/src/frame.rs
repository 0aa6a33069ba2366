//! Checksummed frames, of which the metadata of stored copies and the records of outputs consist.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use reelswarm_crypto::FileId;

const CHECKSUM_BYTES: usize = 16;
const LENGTH_BYTES: usize = size_of::<u32>();
pub(crate) const FRAME_OVERHEAD_BYTES: usize = LENGTH_BYTES + CHECKSUM_BYTES;
/// Bounds the allocation that a corrupt length field can cause.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 1 << 20;

pub(crate) fn encode_frame(file_id: FileId, offset: u64, payload: &[u8]) -> Vec<u8> {
    assert!(payload.len() <= MAX_PAYLOAD_BYTES, "frame payload has {} bytes", payload.len());
    [&(payload.len() as u32).to_le_bytes(), payload, &compute_checksum(file_id, offset, payload)].concat()
}

/// Returns the payload and the end offset of the frame at `offset`, or `None` if no valid frame starts there.
pub(crate) fn read_frame(file: &File, file_id: FileId, offset: u64) -> io::Result<Option<(Vec<u8>, u64)>> {
    let try_read = |buffer: &mut [u8], offset| match file.read_exact_at(buffer, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    };
    let mut length = [0; LENGTH_BYTES];
    if !try_read(&mut length, offset)? || u32::from_le_bytes(length) as usize > MAX_PAYLOAD_BYTES {
        return Ok(None);
    }
    let payload_bytes = u32::from_le_bytes(length) as usize;
    let mut payload = vec![0; payload_bytes + CHECKSUM_BYTES];
    if !try_read(&mut payload, offset + LENGTH_BYTES as u64)? {
        return Ok(None);
    }
    let end = offset + (LENGTH_BYTES + payload.len()) as u64;
    let checksum = payload.split_off(payload_bytes);
    Ok((checksum == compute_checksum(file_id, offset, &payload)).then_some((payload, end)))
}

/// Covers `file_id` and `offset`, so a stale block of another file or position is not a valid frame.
fn compute_checksum(file_id: FileId, offset: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut checksum = [0; CHECKSUM_BYTES];
    let mut hasher = blake3::Hasher::new();
    hasher.update(file_id.as_bytes()).update(&offset.to_le_bytes()).update(payload).finalize_xof().fill(&mut checksum);
    checksum
}
