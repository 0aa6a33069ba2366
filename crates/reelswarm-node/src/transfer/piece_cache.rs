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

/// The memory of all caches together.
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// A piece is forwarded within a few windows of its arrival.
const MAX_PIECE_COUNT: usize = 128;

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

/// Returns the capacity in pieces of one of `cache_count` caches.
pub fn compute_cache_capacity(layout: PieceLayout, cache_count: usize) -> usize {
    (MAX_TOTAL_BYTES / cache_count / layout.piece_bytes()).min(MAX_PIECE_COUNT)
}

#[derive(Default)]
pub struct PieceCache {
    pieces: VecDeque<(u32, VerifiedPiece)>,
    capacity: usize,
}

impl PieceCache {
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.pieces.drain(..self.pieces.len().saturating_sub(capacity));
    }

    pub fn insert_piece(&mut self, index: u32, piece: VerifiedPiece) {
        self.pieces.push_back((index, piece));
        self.set_capacity(self.capacity);
    }

    pub fn get_piece(&self, index: u32) -> Option<VerifiedPiece> {
        self.pieces.iter().rfind(|(cached_index, _)| *cached_index == index).map(|(_, piece)| piece.clone())
    }
}
