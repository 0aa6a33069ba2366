//! The pieces of one file that were sealed or received last. Most uploads of a file in transit are of these pieces, and
//! serving one from memory takes no thread, no read and no second hash.
//!
//! Invariant: a cached piece was verified and stored, and its buffer is immutable (I7).

use std::collections::VecDeque;
use std::sync::Arc;

use reelswarm_crypto::{PieceLayout, Signature};
use reelswarm_proto::swarm::PieceHeader;
use reelswarm_store::PooledBuffer;

use crate::transport::LoadedPiece;

/// The memory for the newest pieces, in all caches together.
const MAX_RECENT_BYTES: usize = 32 << 20;
/// On most links, a piece is forwarded within a few windows of its arrival.
const MAX_RECENT_COUNT: usize = 128;
/// A fast crowd is further apart, so a piece that a peer lacks stays for this much of the download.
const RETENTION_SECONDS: f64 = 0.25;
/// Bounds all caches together, with those pieces.
const MAX_TOTAL_BYTES: usize = 128 << 20;
/// The pieces that no peer lacks are looked for after this many insertions.
const INSERTIONS_PER_SCAN: usize = 8;

#[derive(Clone)]
pub struct VerifiedPiece {
    pub signature: Signature,
    pub ciphertext: Arc<PooledBuffer>,
}

impl VerifiedPiece {
    pub fn attach_header(self, header: &PieceHeader) -> LoadedPiece {
        let header = postcard::to_stdvec(&(header, self.signature)).expect("a header is serializable");
        LoadedPiece { header, payload: self.ciphertext }
    }
}

/// In pieces. The default keeps none.
#[derive(Clone, Copy, Default)]
pub struct CacheCapacity {
    /// The newest pieces, which stay whether or not a peer lacks them.
    pub recent_count: usize,
    pub total_count: usize,
}

impl CacheCapacity {
    /// Returns the capacity of one of `cache_count` caches.
    pub fn new(layout: PieceLayout, cache_count: usize, download_bytes_per_second: f64) -> Self {
        let recent_count = (MAX_RECENT_BYTES / cache_count / layout.piece_bytes()).min(MAX_RECENT_COUNT);
        // Below the rate at which this exceeds `MAX_RECENT_BYTES`, a second read of a few pieces costs little.
        let retained_bytes =
            ((download_bytes_per_second * RETENTION_SECONDS) as usize).min(MAX_TOTAL_BYTES / cache_count);
        let retained_count = retained_bytes.saturating_sub(MAX_RECENT_BYTES / cache_count) / layout.piece_bytes();
        Self { recent_count, total_count: recent_count + retained_count }
    }
}

#[derive(Default)]
pub struct PieceCache {
    /// Oldest first.
    pieces: VecDeque<(u32, VerifiedPiece)>,
    capacity: CacheCapacity,
    insertion_count: usize,
}

impl PieceCache {
    pub fn set_capacity(&mut self, capacity: CacheCapacity) {
        self.capacity = capacity;
        self.pieces.drain(..self.pieces.len().saturating_sub(capacity.total_count));
    }

    pub fn insert_piece(&mut self, index: u32, piece: VerifiedPiece) {
        self.pieces.push_back((index, piece));
        self.insertion_count += 1;
        self.set_capacity(self.capacity);
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn is_scan_due(&self) -> bool {
        self.insertion_count >= INSERTIONS_PER_SCAN
    }

    /// Removes the pieces that are neither recent nor needed.
    pub fn evict_pieces(&mut self, is_needed: impl Fn(u32) -> bool) {
        self.insertion_count = 0;
        let mut old_positions = 0..self.pieces.len().saturating_sub(self.capacity.recent_count);
        self.pieces.retain(|(index, _)| old_positions.next().is_none() || is_needed(*index));
    }

    pub fn get_piece(&self, index: u32) -> Option<VerifiedPiece> {
        self.pieces.iter().rfind(|(cached_index, _)| *cached_index == index).map(|(_, piece)| piece.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_piece_stays_while_it_is_needed_and_there_is_room() {
        let piece = VerifiedPiece { signature: Signature::from_bytes([0; _]), ciphertext: PooledBuffer::new(0).into() };
        let mut cache = PieceCache::default();
        cache.set_capacity(CacheCapacity { recent_count: 2, total_count: 6 });
        for index in 0..50 {
            cache.insert_piece(index, piece.clone());
            cache.evict_pieces(|index| index % 10 == 0);
        }
        let cached_indexes = Vec::from_iter((0..50).filter(|index| cache.get_piece(*index).is_some()));
        assert_eq!(cached_indexes, [20, 30, 40, 48, 49]);
    }

    #[test]
    fn only_a_fast_download_gets_more_memory() {
        let layout = PieceLayout::new(60_000_000_000).unwrap();
        let count_bytes =
            |cache_count, rate| CacheCapacity::new(layout, cache_count, rate).total_count * layout.piece_bytes();
        assert_eq!([count_bytes(1, 120e6), count_bytes(1, 3e9), count_bytes(4, 3e9)], [32 << 20, 128 << 20, 32 << 20]);
    }
}
