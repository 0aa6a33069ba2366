//! The division of a share into pieces, which is a function of its size alone.
//!
//! The function is part of the format: no entry or stored copy records the piece size, so its constants cannot change.

use std::ops::Range;

use crate::CryptoError;

/// The length of the AES-GCM tag at the end of each sealed piece.
pub const TAG_BYTES: usize = 16;
/// Keeps the tag, hash and signature overhead at 0.7% of the payload.
pub const MIN_PIECE_BYTES: usize = 16 << 10;
/// Bounds the memory of one piece buffer.
pub const MAX_PIECE_BYTES: usize = 4 << 20;
/// Bounds a share to 524,288 pieces, or 56 MiB of tags, hashes and signatures.
pub const MAX_FILE_BYTES: u64 = 2 << 40;

/// A crowd's forwarding delay grows with the piece size, and its messages and CPU time with the piece count.
/// Their sum is least near this multiple of the square root of the file size.
const PIECE_SIZE_FACTOR: u64 = 4;
/// A crowd finishes about 100 pieces after its sharer, so a small file gets up to this many pieces too.
const SMALL_FILE_PIECE_COUNT: u64 = 2048;
/// Larger pieces add store-and-forward latency, so they are used only to stay within `PREFERRED_MAX_PIECE_COUNT`.
const PREFERRED_MAX_PIECE_BYTES: u64 = 256 << 10;
const PREFERRED_MAX_PIECE_COUNT: u64 = 131_072;

/// Methods that take a `piece_index` panic unless it is less than [`Self::piece_count`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PieceLayout {
    size_bytes: u64,
    piece_bytes: u32,
    piece_count: u32,
}

impl PieceLayout {
    pub fn new(size_bytes: u64) -> Result<Self, CryptoError> {
        if size_bytes > MAX_FILE_BYTES {
            return Err(CryptoError::FileTooLarge { size_bytes });
        }
        let piece_bytes = (PIECE_SIZE_FACTOR * size_bytes.isqrt())
            .min(size_bytes / SMALL_FILE_PIECE_COUNT)
            .clamp(MIN_PIECE_BYTES as u64, PREFERRED_MAX_PIECE_BYTES)
            .max(size_bytes.div_ceil(PREFERRED_MAX_PIECE_COUNT))
            .min(MAX_PIECE_BYTES as u64)
            .next_power_of_two();
        let piece_count = size_bytes.div_ceil(piece_bytes).max(1);
        Ok(Self { size_bytes, piece_bytes: piece_bytes as u32, piece_count: piece_count as u32 })
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The plaintext length of every piece except the last. A power of two.
    pub fn piece_bytes(&self) -> usize {
        self.piece_bytes as usize
    }

    /// At least 1: an empty file has one empty piece.
    pub fn piece_count(&self) -> u32 {
        self.piece_count
    }

    /// Returns the pieces that overlap the plaintext `offsets`, which end within the file.
    pub fn find_pieces(&self, offsets: &Range<u64>) -> Range<u32> {
        let piece_bytes = u64::from(self.piece_bytes);
        if offsets.is_empty() {
            0..0
        } else {
            (offsets.start / piece_bytes) as u32..offsets.end.div_ceil(piece_bytes) as u32
        }
    }

    pub fn plaintext_offset(&self, piece_index: u32) -> u64 {
        assert!(piece_index < self.piece_count, "piece_index {piece_index} is out of range for {self:?}");
        u64::from(piece_index) * u64::from(self.piece_bytes)
    }

    pub fn plaintext_len(&self, piece_index: u32) -> usize {
        (self.size_bytes - self.plaintext_offset(piece_index)).min(self.piece_bytes.into()) as usize
    }

    pub fn ciphertext_len(&self, piece_index: u32) -> usize {
        self.plaintext_len(piece_index) + TAG_BYTES
    }
}
