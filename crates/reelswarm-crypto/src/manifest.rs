//! Signed batches of piece hashes, and the manifest root that the log records for them.

use serde::{Deserialize, Serialize};

use crate::{CryptoError, Digest, FileId, PieceLayout, Signature, SigningKey, verify_signature};

const BATCH_CONTEXT: &str = "reelswarm v1 hash batch";
const MANIFEST_CONTEXT: &str = "reelswarm v1 manifest root";

/// The hashes of the pieces `layout.get_batch_pieces(index)`, signed by the sharer's device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashBatch {
    pub index: u32,
    pub hashes: Vec<Digest>,
    pub signature: Signature,
}

impl HashBatch {
    pub fn sign(key: &SigningKey, file_id: FileId, layout: PieceLayout, index: u32, hashes: Vec<Digest>) -> Self {
        let signature = key.sign(BATCH_CONTEXT, &encode_batch_message(file_id, layout, index, &hashes));
        Self { index, hashes, signature }
    }

    /// Checks that `layout` has a batch with this index and hash count.
    pub fn check_length(&self, layout: PieceLayout) -> Result<(), CryptoError> {
        if self.hashes.is_empty() || self.hashes.len() != layout.get_batch_pieces(self.index).len() {
            return Err(CryptoError::InvalidBatchLength {
                batch_index: self.index,
                hash_count: self.hashes.len(),
                piece_count: layout.piece_count(),
            });
        }
        Ok(())
    }

    /// Checks the index, the hash count, and the signature under the device key in `file_id`.
    pub fn verify(&self, file_id: FileId, layout: PieceLayout) -> Result<(), CryptoError> {
        self.check_length(layout)?;
        let message = encode_batch_message(file_id, layout, self.index, &self.hashes);
        verify_signature(file_id.device(), BATCH_CONTEXT, &message, &self.signature)
    }
}

fn encode_batch_message(file_id: FileId, layout: PieceLayout, batch_index: u32, hashes: &[Digest]) -> Vec<u8> {
    let mut message =
        [&file_id.as_bytes()[..], &layout.size_bytes().to_be_bytes(), &batch_index.to_be_bytes()].concat();
    for hash in hashes {
        message.extend_from_slice(hash.as_bytes());
    }
    message
}

/// Commits to the size of a share and to `piece_hashes`, which are in index order.
pub fn compute_manifest_root(layout: PieceLayout, piece_hashes: impl Iterator<Item = Digest>) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(MANIFEST_CONTEXT);
    hasher.update(&layout.size_bytes().to_be_bytes());
    for hash in piece_hashes {
        hasher.update(hash.as_bytes());
    }
    hasher.finalize().into()
}
