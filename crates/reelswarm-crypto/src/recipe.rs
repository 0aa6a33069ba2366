//! The key of the recipes that describe one share in terms of another.

use aws_lc_rs::aead::{Aad, LessSafeKey};

use crate::piece::build_nonce;
use crate::secret::{derive_cipher, derive_secret};
use crate::{DeviceId, Digest, FileKey, KEY_BYTES};

const RECIPE_KEY_CONTEXT: &str = "reelswarm v1 recipe key";
const PROOF_KEY_CONTEXT: &str = "reelswarm v1 recipe proof key";

/// Only a device with both file keys can derive it.
pub struct RecipeKey {
    cipher: LessSafeKey,
    proof_key: zeroize::Zeroizing<[u8; KEY_BYTES]>,
}

impl RecipeKey {
    pub fn new(file_key: &FileKey, base_key: &FileKey) -> Self {
        let (secret, base_secret) = (file_key.expose_secret(), base_key.expose_secret());
        Self {
            cipher: derive_cipher(RECIPE_KEY_CONTEXT, secret, base_secret),
            proof_key: derive_secret(PROOF_KEY_CONTEXT, secret, base_secret),
        }
    }

    /// `piece_index` is the nonce, so only the sharer calls this, and once for each index.
    pub fn seal_recipe(&self, piece_index: u32, mut recipe: Vec<u8>) -> Vec<u8> {
        self.cipher
            .seal_in_place_append_tag(build_nonce(piece_index), Aad::empty(), &mut recipe)
            .expect("a recipe is within the AES-GCM length limit");
        recipe
    }

    pub fn open_recipe(&self, piece_index: u32, sealed_recipe: &[u8]) -> Option<Vec<u8>> {
        let mut buffer = sealed_recipe.to_vec();
        Some(self.cipher.open_in_place(build_nonce(piece_index), Aad::empty(), &mut buffer).ok()?.to_vec())
    }

    /// Returns the value with which `device_id` shows that it has both file keys.
    pub fn compute_proof(&self, device_id: DeviceId) -> Digest {
        blake3::keyed_hash(&self.proof_key, device_id.as_bytes()).into()
    }

    /// Compares in constant time.
    pub fn verify_proof(&self, device_id: DeviceId, proof: Digest) -> bool {
        blake3::keyed_hash(&self.proof_key, device_id.as_bytes()) == *proof.as_bytes()
    }
}
