//! Signed piece hashes, and the manifest root that the log records for them.

use serde::{Deserialize, Serialize};

use crate::{CryptoError, Digest, FileId, PieceLayout, Signature, SigningKey, verify_signature};

const PIECE_HASH_CONTEXT: &str = "reelswarm v1 piece hash";
const MANIFEST_CONTEXT: &str = "reelswarm v1 manifest root";

/// The hash of one sealed piece, signed by the sharer's device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHash {
    pub hash: Digest,
    pub signature: Signature,
}

impl SignedHash {
    pub fn sign(key: &SigningKey, file_id: FileId, layout: PieceLayout, piece_index: u32, hash: Digest) -> Self {
        Self { hash, signature: key.sign(PIECE_HASH_CONTEXT, &encode_message(file_id, layout, piece_index, hash)) }
    }

    /// Checks `piece_index` against `layout`, and the signature under the device key in `file_id`.
    pub fn verify(&self, file_id: FileId, layout: PieceLayout, piece_index: u32) -> Result<(), CryptoError> {
        if piece_index >= layout.piece_count() {
            return Err(CryptoError::InvalidPieceIndex { piece_index, piece_count: layout.piece_count() });
        }
        let message = encode_message(file_id, layout, piece_index, self.hash);
        verify_signature(file_id.device(), PIECE_HASH_CONTEXT, &message, &self.signature)
    }
}

fn encode_message(file_id: FileId, layout: PieceLayout, piece_index: u32, hash: Digest) -> Vec<u8> {
    [&file_id.as_bytes()[..], &layout.size_bytes().to_be_bytes(), &piece_index.to_be_bytes(), hash.as_bytes()].concat()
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
