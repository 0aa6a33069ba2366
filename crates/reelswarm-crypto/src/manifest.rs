//! Signed piece hashes, and the manifest root that the log records for them.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{CryptoError, Digest, FileId, PieceLayout, Signature, SignatureBatch, SigningKey, verify_signature};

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
        check_index(layout, piece_index)?;
        let message = encode_message(file_id, layout, piece_index, self.hash);
        verify_signature(file_id.device(), PIECE_HASH_CONTEXT, &message, &self.signature)
    }

    /// Succeeds if [`Self::verify`] would for each (index, hash) of `pieces`, in about a third of the time for eight.
    pub fn verify_batch(
        file_id: FileId,
        layout: PieceLayout,
        pieces: &[(u32, Self)],
        rng: &mut impl CryptoRng,
    ) -> Result<(), CryptoError> {
        let mut batch = SignatureBatch::new();
        for &(piece_index, Self { hash, signature }) in pieces {
            check_index(layout, piece_index)?;
            let message = encode_message(file_id, layout, piece_index, hash);
            batch.push(file_id.device(), PIECE_HASH_CONTEXT, &message, &signature);
        }
        batch.verify(rng)
    }
}

fn check_index(layout: PieceLayout, piece_index: u32) -> Result<(), CryptoError> {
    let piece_count = layout.piece_count();
    if piece_index < piece_count { Ok(()) } else { Err(CryptoError::InvalidPieceIndex { piece_index, piece_count }) }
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
