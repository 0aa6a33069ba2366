//! How one piece is made from ranges of the base and from gaps.

use std::ops::{DerefMut, Range};

use reelswarm_crypto::{Digest, FileKey, PieceCipher, PieceLayout, RangeDecryptor, ResealedPiece, TAG_BYTES};
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::matcher::Match;

/// Bounds a recipe to 13 kB, and the reads that it causes.
const MAX_COPY_COUNT: usize = 1024;
/// A recipe costs about half of this.
const MIN_COPIED_BYTES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum RecipeError {
    #[error("the sharer has not signed and sealed the recipe for this piece")]
    NotAuthentic,
    #[error("the recipe is malformed, or its ranges exceed the piece or the base")]
    Malformed,
    #[error("the gaps have {actual} bytes, expected {expected}")]
    GapLength { expected: usize, actual: usize },
    #[error("this device has not opened the base")]
    MissingBase,
    #[error("cannot read the base: {0}")]
    UnreadableBase(#[from] std::io::Error),
    #[error("the rebuilt piece does not have the signed hash")]
    HashMismatch,
}

/// A gap, followed by a range of the base.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct RangeCopy {
    gap_bytes: u32,
    base_offset: u64,
    length: u32,
}

/// Its copies lie within `plaintext_bytes`. The rest of the piece is a further gap.
#[derive(Clone, Debug)]
pub struct Recipe {
    piece_hash: Digest,
    copies: Vec<RangeCopy>,
    plaintext_bytes: usize,
}

impl Recipe {
    /// `matches` are those of the piece's segment. Returns `None` if a recipe would save nothing.
    pub fn new(layout: PieceLayout, piece_index: u32, piece_hash: Digest, matches: &[Match]) -> Option<Self> {
        let (mut offset, plaintext_bytes) = (layout.plaintext_offset(piece_index), layout.plaintext_len(piece_index));
        let (end_offset, mut copies) = (offset + plaintext_bytes as u64, Vec::new());
        let matches = &matches[matches.partition_point(|range| range.offset + range.length <= offset)..];
        for range in matches.iter().take_while(|range| range.offset < end_offset).take(MAX_COPY_COUNT) {
            let (start, end) = (range.offset.max(offset), (range.offset + range.length).min(end_offset));
            let base_offset = range.base_offset + (start - range.offset);
            copies.push(RangeCopy { gap_bytes: (start - offset) as u32, base_offset, length: (end - start) as u32 });
            offset = end;
        }
        let recipe = Self { piece_hash, copies, plaintext_bytes };
        (recipe.count_gap_bytes() + MIN_COPIED_BYTES <= plaintext_bytes).then_some(recipe)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.piece_hash, &self.copies)).expect("encoding into a Vec cannot fail")
    }

    pub(crate) fn decode(bytes: &[u8], plaintext_bytes: usize) -> Result<Self, RecipeError> {
        let (piece_hash, copies): (_, Vec<RangeCopy>) = postcard::from_bytes(bytes).or(Err(RecipeError::Malformed))?;
        let end: u64 = copies.iter().map(|copy| u64::from(copy.gap_bytes) + u64::from(copy.length)).sum();
        if copies.len() > MAX_COPY_COUNT || end > plaintext_bytes as u64 {
            return Err(RecipeError::Malformed);
        }
        Ok(Self { piece_hash, copies, plaintext_bytes })
    }

    pub fn piece_hash(&self) -> Digest {
        self.piece_hash
    }

    pub fn count_gap_bytes(&self) -> usize {
        self.plaintext_bytes - self.copies.iter().map(|copy| copy.length as usize).sum::<usize>()
    }

    /// Returns consecutive ranges of the piece, each with its offset in the base unless it is a gap.
    fn list_ranges(&self) -> Vec<(Range<usize>, Option<u64>)> {
        let (mut ranges, mut position) = (Vec::new(), 0);
        for copy in &self.copies {
            let start = position + copy.gap_bytes as usize;
            ranges.extend([(position..start, None), (start..start + copy.length as usize, Some(copy.base_offset))]);
            position = start + copy.length as usize;
        }
        ranges.push((position..self.plaintext_bytes, None));
        ranges.retain(|(range, _)| !range.is_empty());
        ranges
    }

    /// Copies the gaps of the piece `ciphertext` to `gaps`, which has [`Self::count_gap_bytes`] bytes.
    pub fn extract_gaps(&self, ciphertext: &[u8], mut gaps: &mut [u8]) {
        for (range, _) in self.list_ranges().into_iter().filter(|(_, base_offset)| base_offset.is_none()) {
            gaps.split_off_mut(..range.len()).expect("gaps has room for every gap").copy_from_slice(&ciphertext[range]);
        }
    }
}

/// Rebuilds the pieces of one share.
pub struct PieceBuilder<Base> {
    base: Base,
    cipher: PieceCipher,
    decryptor: RangeDecryptor,
}

impl<Base: Content> PieceBuilder<Base> {
    pub fn new(file_key: &FileKey, base: Base) -> Self {
        Self { base, cipher: PieceCipher::new(file_key), decryptor: RangeDecryptor::new(file_key) }
    }

    /// `buffer` has the length of the piece's ciphertext.
    pub fn rebuild_piece<Buffer: DerefMut<Target = [u8]>>(
        &self,
        piece_index: u32,
        recipe: &Recipe,
        mut gaps: &[u8],
        mut buffer: Buffer,
    ) -> Result<ResealedPiece<Buffer>, RecipeError> {
        assert_eq!(buffer.len(), recipe.plaintext_bytes + TAG_BYTES, "buffer length of piece {piece_index}");
        if gaps.len() != recipe.count_gap_bytes() {
            return Err(RecipeError::GapLength { expected: recipe.count_gap_bytes(), actual: gaps.len() });
        }
        for (range, base_offset) in recipe.list_ranges() {
            let part = &mut buffer[range.clone()];
            match base_offset {
                Some(offset) if offset.saturating_add(part.len() as u64) > self.base.size_bytes() => {
                    return Err(RecipeError::Malformed);
                }
                Some(offset) => self.base.read_at(offset, part)?,
                None => {
                    part.copy_from_slice(gaps.split_off(..range.len()).expect("the length of gaps was checked"));
                    self.decryptor.decrypt_range(piece_index, range.start, part);
                }
            }
        }
        self.cipher.reseal_piece(piece_index, buffer, recipe.piece_hash).ok_or(RecipeError::HashMismatch)
    }
}
