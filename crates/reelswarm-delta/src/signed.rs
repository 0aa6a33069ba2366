//! The sharer's signatures of its choice of a base, and of each sealed recipe.

use reelswarm_crypto::{FileId, PieceLayout, RecipeKey, Signature, SigningKey, verify_signature};

use crate::recipe::{Recipe, RecipeError};

const BASE_CONTEXT: &str = "reelswarm v1 delta base";
const RECIPE_CONTEXT: &str = "reelswarm v1 recipe";

pub fn sign_base(key: &SigningKey, file_id: FileId, base_id: FileId) -> Signature {
    key.sign(BASE_CONTEXT, &encode_base(file_id, base_id))
}

pub fn verify_base(file_id: FileId, base_id: FileId, signature: &Signature) -> bool {
    verify_signature(file_id.device(), BASE_CONTEXT, &encode_base(file_id, base_id), signature).is_ok()
}

fn encode_base(file_id: FileId, base_id: FileId) -> Vec<u8> {
    [&file_id.as_bytes()[..], base_id.as_bytes()].concat()
}

/// Converts the recipes of one share to and from the form in which they are sent and stored.
pub struct RecipeCodec {
    pub file_id: FileId,
    pub layout: PieceLayout,
    pub key: RecipeKey,
}

impl RecipeCodec {
    /// Call it once for each `piece_index`.
    pub fn seal_recipe(&self, signing_key: &SigningKey, piece_index: u32, recipe: &Recipe) -> Vec<u8> {
        self.seal_bytes(signing_key, piece_index, recipe.encode())
    }

    pub(crate) fn seal_bytes(&self, signing_key: &SigningKey, piece_index: u32, encoded: Vec<u8>) -> Vec<u8> {
        let sealed = self.key.seal_recipe(piece_index, encoded);
        let signature = signing_key.sign(RECIPE_CONTEXT, &self.encode_message(piece_index, &sealed));
        [&sealed[..], signature.as_bytes()].concat()
    }

    /// Opens a recipe that a peer has sent.
    pub fn verify_recipe(&self, piece_index: u32, bytes: &[u8]) -> Result<Recipe, RecipeError> {
        let (sealed, &signature) = bytes.split_last_chunk().ok_or(RecipeError::NotAuthentic)?;
        let message = self.encode_message(piece_index, sealed);
        verify_signature(self.file_id.device(), RECIPE_CONTEXT, &message, &Signature::from_bytes(signature))
            .or(Err(RecipeError::NotAuthentic))?;
        self.open_recipe(piece_index, bytes)
    }

    /// Opens a recipe that this device has verified before.
    pub fn open_recipe(&self, piece_index: u32, bytes: &[u8]) -> Result<Recipe, RecipeError> {
        let sealed = &bytes[..bytes.len().saturating_sub(size_of::<Signature>())];
        let encoded = self.key.open_recipe(piece_index, sealed).filter(|_| piece_index < self.layout.piece_count());
        Recipe::decode(&encoded.ok_or(RecipeError::NotAuthentic)?, self.layout.plaintext_len(piece_index))
    }

    fn encode_message(&self, piece_index: u32, sealed: &[u8]) -> Vec<u8> {
        [&self.file_id.as_bytes()[..], &piece_index.to_be_bytes(), sealed].concat()
    }
}
