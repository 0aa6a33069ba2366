//! Keys, signatures, key wraps, piece sealing and manifests.
//!
//! This crate composes library primitives and performs no I/O. Every function that needs randomness takes the RNG as
//! a parameter, so a simulation can replay a seed. `docs/formats/pieces.md` specifies the constructions.

mod error;
mod identifier;
mod lane;
mod layout;
mod manifest;
mod piece;
mod recipe;
mod secret;
mod signature;
mod wrap;

pub use error::CryptoError;
pub use identifier::{
    AgreementPublicKey, DeviceId, Digest, DirectWrap, EpochWrap, FileId, SealedDigest, ShareKind, ShareNumber,
    Signature,
};
pub use lane::LaneCipher;
pub use layout::{MAX_FILE_BYTES, MAX_PIECE_BYTES, MIN_PIECE_BYTES, PieceLayout, TAG_BYTES};
pub use manifest::{SignedHash, compute_manifest_root};
pub use piece::{
    PieceCipher, PieceSealer, RangeDecryptor, ResealedPiece, SubtreeHash, combine_subtrees, hash_piece,
    hash_plaintext_piece, hash_split_piece,
};
pub use recipe::RecipeKey;
pub use secret::{AgreementKey, EpochKey, FileKey, KEY_BYTES, StorageKey, WrappableKey};
pub use signature::{SignatureBatch, SigningKey, verify_signature};
