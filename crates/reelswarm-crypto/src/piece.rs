//! Sealing and hashing of single pieces.

use std::ops::DerefMut;

use aws_lc_rs::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::cipher::{AES_256, DecryptingKey, DecryptionContext, UnboundCipherKey};
use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::secret::{derive_cipher, derive_secret};
use crate::{CryptoError, Digest, FileKey, PieceLayout, TAG_BYTES};

const PIECE_KEY_CONTEXT: &str = "reelswarm v1 piece key";
const AES_BLOCK_BYTES: usize = 16;
/// GCM encrypts the first block of a message with this counter value.
const FIRST_BLOCK_COUNTER: u32 = 2;

/// The sharer's AES-256-GCM under the piece key of one share.
pub struct PieceSealer(LessSafeKey);

impl PieceSealer {
    pub fn new(file_key: &FileKey) -> Self {
        Self(derive_cipher(PIECE_KEY_CONTEXT, file_key.expose_secret(), &[]))
    }

    /// Encrypts `buffer` in place, except for its last `TAG_BYTES`, which receive the tag.
    ///
    /// `piece_index` is the nonce, so ciphertexts of two plaintexts with one index must never leave the process.
    pub fn seal_piece(&self, piece_index: u32, buffer: &mut [u8]) {
        let (data, tag_bytes) = buffer.split_last_chunk_mut::<TAG_BYTES>().expect("buffer has room for the tag");
        let tag = self.0.seal_in_place_separate_tag(build_nonce(piece_index), Aad::empty(), data);
        tag_bytes.copy_from_slice(tag.expect("a piece is within the AES-GCM length limit").as_ref());
    }
}

/// A piece that was sealed again, and equals the one that its sharer sealed (invariant I8).
pub struct ResealedPiece<Buffer>(Buffer);

impl<Buffer> ResealedPiece<Buffer> {
    pub fn into_ciphertext(self) -> Buffer {
        self.0
    }
}

/// Every other device's use of the piece key. It yields no ciphertext that the sharer has not produced.
pub struct PieceCipher(PieceSealer);

impl PieceCipher {
    pub fn new(file_key: &FileKey) -> Self {
        Self(PieceSealer::new(file_key))
    }

    /// As [`PieceSealer::seal_piece`], but erases `buffer` and returns `None` unless the result has `expected_hash`.
    pub fn reseal_piece<Buffer: DerefMut<Target = [u8]>>(
        &self,
        piece_index: u32,
        mut buffer: Buffer,
        expected_hash: Digest,
    ) -> Option<ResealedPiece<Buffer>> {
        self.0.seal_piece(piece_index, &mut buffer);
        if hash_piece(&buffer) == expected_hash {
            return Some(ResealedPiece(buffer));
        }
        buffer.zeroize();
        None
    }

    /// Decrypts `ciphertext` into `plaintext`, which is `TAG_BYTES` shorter. After an error its content is unspecified.
    pub fn open_piece(&self, piece_index: u32, ciphertext: &[u8], plaintext: &mut [u8]) -> Result<(), CryptoError> {
        let open = |(data, tag): (&[u8], &[u8; TAG_BYTES])| {
            self.0.0.open_separate_gather(build_nonce(piece_index), Aad::empty(), data, tag, plaintext).ok()
        };
        ciphertext.split_last_chunk().and_then(open).ok_or(CryptoError::PieceAuthenticationFailed { piece_index })
    }
}

/// Decrypts any byte range of a piece, with the AES-CTR that GCM contains. It authenticates nothing, so the result is
/// only a guess until [`PieceCipher::reseal_piece`] has accepted it.
pub struct RangeDecryptor(DecryptingKey);

impl RangeDecryptor {
    pub fn new(file_key: &FileKey) -> Self {
        let secret = derive_secret(PIECE_KEY_CONTEXT, file_key.expose_secret(), &[]);
        let key = UnboundCipherKey::new(&AES_256, secret.as_slice()).and_then(DecryptingKey::ctr);
        Self(key.expect("AES-256 accepts a 32-byte key"))
    }

    /// `buffer` has the ciphertext from `offset` of the piece, and receives the plaintext.
    pub fn decrypt_range(&self, piece_index: u32, offset: usize, buffer: &mut [u8]) {
        let decrypt_blocks = |block_index: usize, blocks: &mut [u8]| {
            let counter = u128::from(piece_index) << 32 | u128::from(FIRST_BLOCK_COUNTER + block_index as u32);
            let context = DecryptionContext::Iv128(counter.to_be_bytes().into());
            self.0.decrypt(blocks, context).expect("CTR mode accepts any length");
        };
        let (head, blocks) = buffer.split_at_mut(buffer.len().min(offset.next_multiple_of(AES_BLOCK_BYTES) - offset));
        if !head.is_empty() {
            let (mut block, start) = ([0; AES_BLOCK_BYTES], offset % AES_BLOCK_BYTES);
            block[start..][..head.len()].copy_from_slice(head);
            decrypt_blocks(offset / AES_BLOCK_BYTES, &mut block);
            head.copy_from_slice(&block[start..][..head.len()]);
        }
        decrypt_blocks(offset.div_ceil(AES_BLOCK_BYTES), blocks);
    }
}

pub(crate) fn build_nonce(index: u32) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - size_of::<u32>()..].copy_from_slice(&index.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Returns the content address of a sealed piece. `ciphertext` includes the tag.
pub fn hash_piece(ciphertext: &[u8]) -> Digest {
    blake3::hash(ciphertext).into()
}

/// As [`hash_piece`], for a piece whose tag is stored elsewhere.
pub fn hash_split_piece(data: &[u8], tag: &[u8; TAG_BYTES]) -> Digest {
    blake3::Hasher::new().update(data).update(tag).finalize().into()
}

/// The BLAKE3 chaining value of one plaintext piece, or the root hash if the file has only one piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubtreeHash(ChainingValue);

impl SubtreeHash {
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

/// Panics unless `plaintext` has length `layout.plaintext_len(piece_index)`.
pub fn hash_plaintext_piece(layout: PieceLayout, piece_index: u32, plaintext: &[u8]) -> SubtreeHash {
    assert_eq!(plaintext.len(), layout.plaintext_len(piece_index), "plaintext length of piece {piece_index}");
    if layout.piece_count() == 1 {
        return SubtreeHash(blake3::hash(plaintext).into());
    }
    let offset = layout.plaintext_offset(piece_index);
    SubtreeHash(blake3::Hasher::new().set_input_offset(offset).update(plaintext).finalize_non_root())
}

/// Returns the BLAKE3 hash of the whole plaintext. `subtrees` has one element per piece, in index order.
pub fn combine_subtrees(layout: PieceLayout, subtrees: &[SubtreeHash]) -> Digest {
    assert_eq!(subtrees.len(), layout.piece_count() as usize, "subtree count");
    if let [root] = subtrees {
        return Digest::from_bytes(root.0);
    }
    let [left, right] = hash_children(subtrees);
    merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// Returns the chaining values of the two children of the node that covers `subtrees`, which has at least 2 elements.
fn hash_children(subtrees: &[SubtreeHash]) -> [ChainingValue; 2] {
    let (left, right) = subtrees.split_at(subtrees.len().next_power_of_two() / 2);
    [left, right].map(|child| match child {
        [leaf] => leaf.0,
        _ => {
            let [left, right] = hash_children(child);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}
