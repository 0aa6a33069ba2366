//! Puts the pieces for a volume without holes into ascending order, because it would fill each gap with zeros first.
//!
//! The swarm fetches them in order, but several peers deliver at different speeds.

use std::collections::BTreeMap;

use reelswarm_crypto::SignedHash;

use crate::buffer::PooledBuffer;

/// Beyond this, the lowest piece is written, and only the gap before it is written twice.
const MAX_BUFFERED_BYTES: usize = 64 << 20;

pub(super) struct ReorderBuffer {
    /// The ciphertext of the pieces that would leave a gap.
    pieces: BTreeMap<u32, (PooledBuffer, SignedHash)>,
    max_piece_count: usize,
    /// Follows the highest index that has been written.
    end_index: u32,
}

impl ReorderBuffer {
    pub fn new(piece_bytes: usize, end_index: u32) -> Self {
        Self { pieces: BTreeMap::new(), max_piece_count: MAX_BUFFERED_BYTES / piece_bytes, end_index }
    }

    pub fn insert_piece(&mut self, index: u32, ciphertext: &[u8], signed_hash: SignedHash) {
        self.pieces.insert(index, (ciphertext.into(), signed_hash));
    }

    pub fn get_piece(&self, index: u32) -> Option<(PooledBuffer, SignedHash)> {
        self.pieces.get(&index).map(|(ciphertext, signed_hash)| (ciphertext[..].into(), *signed_hash))
    }

    /// Returns the piece to write now. None remains once every piece has been inserted.
    pub fn take_due_piece(&mut self) -> Option<(u32, (PooledBuffer, SignedHash))> {
        let is_full = self.pieces.len() > self.max_piece_count;
        let entry = self.pieces.first_entry().filter(|entry| is_full || *entry.key() <= self.end_index)?;
        self.end_index = self.end_index.max(entry.key() + 1);
        Some(entry.remove_entry())
    }
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{Signature, hash_piece};

    use super::*;

    #[test]
    fn pieces_leave_in_order_unless_the_buffer_is_full() {
        let mut buffer = ReorderBuffer::new(MAX_BUFFERED_BYTES / 2, 0);
        let signed_hash = SignedHash { hash: hash_piece(b""), signature: Signature::from_bytes([0; 64]) };
        let due_indexes = [2, 1, 0, 7, 5, 4, 3, 6].map(|index| {
            buffer.insert_piece(index, b"", signed_hash);
            Vec::from_iter(std::iter::from_fn(|| buffer.take_due_piece()).map(|(index, _)| index))
        });
        assert_eq!(due_indexes, [&[][..], &[], &[0, 1, 2], &[], &[], &[4, 5], &[3], &[6, 7]]);
    }
}
