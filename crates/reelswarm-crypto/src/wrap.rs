//! Key wraps: to one device with HPKE, or under a symmetric key with a random salt.
//!
//! `context` is authenticated, not stored: unwrapping needs the same bytes. It should name the purpose of the wrap.

use curve25519_dalek::MontgomeryPoint;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::identifier::{concatenate_bytes, copy_field};
use crate::secret::{derive_cipher, derive_secret, generate_secret, open_value, seal_value};
use crate::{
    AgreementKey, AgreementPublicKey, CryptoError, Digest, DirectWrap, EpochKey, EpochWrap, KEY_BYTES, StorageKey,
    WrappableKey,
};

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;

const DIRECT_WRAP_INFO: &[u8] = b"reelswarm v1 direct wrap";
const EPOCH_WRAP_CONTEXT: &str = "reelswarm v1 epoch wrap";
const STORAGE_WRAP_CONTEXT: &str = "reelswarm v1 storage wrap";
const STORAGE_KEY_ID_CONTEXT: &str = "reelswarm v1 storage key id";

impl AgreementPublicKey {
    /// Rejects a small-order key, to which nothing can be wrapped. Admission must call this.
    pub fn validate_key(&self) -> Result<(), CryptoError> {
        // A clamped scalar is a multiple of the cofactor, so it maps the small-order points to zero.
        if MontgomeryPoint(*self.as_bytes()).mul_clamped([0; KEY_BYTES]).to_bytes() == [0; KEY_BYTES] {
            return Err(CryptoError::WeakAgreementKey);
        }
        Ok(())
    }

    /// Seals `key` to this public key. Fails only if [`Self::validate_key`] fails.
    pub fn wrap_key(
        &self,
        context: &[u8],
        key: &impl WrappableKey,
        rng: &mut impl CryptoRng,
    ) -> Result<DirectWrap, CryptoError> {
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(
            &OpModeS::Base,
            &decode_x25519_key(self.as_bytes()),
            DIRECT_WRAP_INFO,
            key.expose_secret(),
            context,
            rng,
        )
        .map_err(|_| CryptoError::WeakAgreementKey)?;
        Ok(DirectWrap::from_bytes(concatenate_bytes(&[&encapsulated_key.to_bytes(), &ciphertext])))
    }
}

impl AgreementKey {
    pub fn public_key(&self) -> AgreementPublicKey {
        AgreementPublicKey::from_bytes(Kem::sk_to_pk(&decode_x25519_key(self.expose_secret())).to_bytes().into())
    }

    pub fn unwrap_key<Key: WrappableKey>(&self, context: &[u8], wrap: &DirectWrap) -> Result<Key, CryptoError> {
        let secret = hpke::single_shot_open::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &decode_x25519_key(self.expose_secret()),
            &decode_x25519_key(&copy_field(wrap.as_bytes(), 0)),
            DIRECT_WRAP_INFO,
            &wrap.as_bytes()[KEY_BYTES..],
            context,
        )
        .map(Zeroizing::new)
        .map_err(|_| CryptoError::UnwrapFailed)?;
        Ok(Key::from_secret(copy_field(&secret, 0)))
    }
}

impl EpochKey {
    pub fn wrap_key(&self, context: &[u8], key: &impl WrappableKey, rng: &mut impl CryptoRng) -> EpochWrap {
        wrap_with_salt(EPOCH_WRAP_CONTEXT, self, context, key, rng)
    }

    pub fn unwrap_key<Key: WrappableKey>(&self, context: &[u8], wrap: &EpochWrap) -> Result<Key, CryptoError> {
        unwrap_with_salt(EPOCH_WRAP_CONTEXT, self, context, wrap)
    }
}

impl StorageKey {
    /// Names the key without revealing it.
    pub fn compute_id(&self) -> Digest {
        Digest::from_bytes(*derive_secret(STORAGE_KEY_ID_CONTEXT, self.expose_secret(), &[]))
    }

    /// The wrap has the layout of one under an epoch key.
    pub fn wrap_key(&self, context: &[u8], key: &impl WrappableKey, rng: &mut impl CryptoRng) -> EpochWrap {
        wrap_with_salt(STORAGE_WRAP_CONTEXT, self, context, key, rng)
    }

    pub fn unwrap_key<Key: WrappableKey>(&self, context: &[u8], wrap: &EpochWrap) -> Result<Key, CryptoError> {
        unwrap_with_salt(STORAGE_WRAP_CONTEXT, self, context, wrap)
    }
}

/// Seals `key` under a single-use key derived from `wrapping_key` and a random 256-bit salt.
fn wrap_with_salt(
    derivation_context: &str,
    wrapping_key: &impl WrappableKey,
    context: &[u8],
    key: &impl WrappableKey,
    rng: &mut impl CryptoRng,
) -> EpochWrap {
    let salt = *generate_secret(rng);
    let cipher = derive_cipher(derivation_context, wrapping_key.expose_secret(), &salt);
    EpochWrap::from_bytes(concatenate_bytes(&[&salt, &seal_value(&cipher, context, key.expose_secret())]))
}

fn unwrap_with_salt<Key: WrappableKey>(
    derivation_context: &str,
    wrapping_key: &impl WrappableKey,
    context: &[u8],
    wrap: &EpochWrap,
) -> Result<Key, CryptoError> {
    let cipher = derive_cipher(derivation_context, wrapping_key.expose_secret(), &wrap.as_bytes()[..KEY_BYTES]);
    open_value(&cipher, context, copy_field(wrap.as_bytes(), KEY_BYTES))
        .map(Key::from_secret)
        .ok_or(CryptoError::UnwrapFailed)
}

fn decode_x25519_key<Key: Deserializable>(bytes: &[u8; KEY_BYTES]) -> Key {
    Key::from_bytes(bytes).expect("every 32-byte string encodes an X25519 key")
}
