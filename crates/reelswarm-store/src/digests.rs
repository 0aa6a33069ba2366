//! The digest of each item of a directory, with which a fetch of some items verifies them (P4).
//!
//! The table is the content of the listed file [`DIGEST_TABLE_NAME`], so a release that does not know it still unpacks
//! the stream. Its digests are known only once all files have been read, so their pieces are sealed last. A piece of
//! zeros on each side keeps other content out of those pieces.

use std::collections::BTreeMap;
use std::ops::Range;

use reelswarm_crypto::{MAX_PIECE_BYTES, PieceLayout, SubtreeHash};
use serde::{Deserialize, Serialize};

use crate::listing::{Entry, EntryKind, Listing, MAX_DIRECTORY_ENTRY_COUNT, PackedListing, encode_listing};

pub(crate) const DIGEST_TABLE_NAME: &str = ".reelswarm-digests";
const MAX_TABLE_BYTES: usize = MAX_DIRECTORY_ENTRY_COUNT * size_of::<Hash>() + 2 * MAX_PIECE_BYTES;

pub(crate) type Hash = [u8; 32];

impl Entry {
    pub(crate) fn is_digest_table(&self) -> bool {
        matches!(self.kind, EntryKind::File { size_bytes, .. } if size_bytes <= MAX_TABLE_BYTES as u64)
            && self.path == DIGEST_TABLE_NAME.as_bytes()
    }
}

impl Listing {
    /// Returns the stream offsets of the digests, and the length of the padding on each side.
    pub(crate) fn locate_digests(&self) -> Option<(Range<u64>, u64)> {
        let index =
            self.find_entry(DIGEST_TABLE_NAME.as_bytes()).filter(|index| self.entries()[*index].is_digest_table())?;
        let Range { start, end } = self.get_content_range(index);
        let padding_bytes = (end - start).checked_sub((self.entries().len() * size_of::<Hash>()) as u64)? / 2;
        Some((start + padding_bytes..end - padding_bytes, padding_bytes))
    }

    /// Returns this listing with a table, and the table's index. Returns `None` if that exceeds a limit of the format.
    pub(crate) fn insert_digest_table(&self) -> Option<(PackedListing, usize)> {
        let mut entries = self.entries().to_vec();
        let index = entries.partition_point(|entry| entry.path.as_slice() < DIGEST_TABLE_NAME.as_bytes());
        entries.insert(index, Entry { path: DIGEST_TABLE_NAME.into(), ..entries[0].clone() });
        let mut padding_bytes = PieceLayout::new(self.stream_bytes()).ok()?.piece_bytes();
        loop {
            let size_bytes = (entries.len() * size_of::<Hash>() + 2 * padding_bytes) as u64;
            entries[index].kind = EntryKind::File { size_bytes, is_executable: false };
            let listing = PackedListing::decode(encode_listing(&entries)).ok()?;
            // The table itself can take the share to a larger piece size.
            if PieceLayout::new(listing.stream_bytes()).ok()?.piece_bytes() <= padding_bytes {
                return Some((listing, index));
            }
            padding_bytes *= 2;
        }
    }
}

/// Returns the record of a directory, which binds its listing and its digests to its `Share`.
pub(crate) fn hash_directory(listing: &PackedListing, digests: &[u8]) -> Hash {
    blake3::Hasher::new().update(&listing.encoded).update(digests).finalize().into()
}

/// Hashes the part of a file that lies in one piece. For a whole piece, the sharer has that hash already.
pub(crate) fn hash_segment(layout: PieceLayout, segment: &[u8], hash_piece: impl FnOnce() -> SubtreeHash) -> Hash {
    if segment.len() == layout.piece_bytes() { *hash_piece().as_bytes() } else { blake3::hash(segment).into() }
}

/// The hashes of segments, by entry index and piece index. They may arrive in any order.
#[derive(Default)]
pub(crate) struct SegmentHashes(BTreeMap<(u32, u32), Hash>);

impl SegmentHashes {
    pub fn insert_hash(&mut self, entry_index: usize, piece_index: u32, hash: Hash) {
        self.0.insert((entry_index as u32, piece_index), hash);
    }

    pub fn compute_digest(&self, entry_index: usize) -> Hash {
        let (mut hasher, entry_index) = (blake3::Hasher::new(), entry_index as u32);
        self.0.range((entry_index, 0)..(entry_index + 1, 0)).for_each(|(_, hash)| _ = hasher.update(hash));
        hasher.finalize().into()
    }
}

/// The content of the table, without the zeros at its ends.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DigestTable {
    pub start_offset: u64,
    #[serde(with = "serde_bytes")]
    pub digests: Vec<u8>,
}

impl DigestTable {
    pub fn from_content(content: &[u8]) -> Self {
        let start = content.iter().position(|byte| *byte != 0).unwrap_or(0);
        let end = content.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        Self { start_offset: start as u64, digests: content[start..end].to_vec() }
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) {
        buffer.fill(0);
        let source = self.digests.get(offset.saturating_sub(self.start_offset) as usize..).unwrap_or_default();
        let target = buffer.get_mut(self.start_offset.saturating_sub(offset) as usize..).unwrap_or_default();
        let length = source.len().min(target.len());
        target[..length].copy_from_slice(&source[..length]);
    }
}
