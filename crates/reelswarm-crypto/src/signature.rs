//! Domain-separated Ed25519 signatures. Verification follows ZIP-215, so single and batch verification agree.

use std::fmt;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKeyBytes, batch};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{CryptoError, DeviceId, KEY_BYTES, Signature, secret::generate_secret};

#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_secret(*generate_secret(rng))
    }

    pub fn from_secret(seed: [u8; KEY_BYTES]) -> Self {
        Self(Zeroizing::new(seed.into()))
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_secret(&self) -> &[u8; KEY_BYTES] {
        self.0.as_bytes()
    }

    pub fn device_id(&self) -> DeviceId {
        DeviceId::from_bytes(self.0.verification_key().into())
    }

    /// Signs `message`. `context` is a constant that is unique to the message type.
    pub fn sign(&self, context: &str, message: &[u8]) -> Signature {
        Signature::from_bytes(self.0.sign(&hash_message(context, message)).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SigningKey(<redacted>)")
    }
}

impl DeviceId {
    /// Rejects a key that key generation cannot produce. Admission must call this, because ZIP-215 accepts
    /// small-order keys, under which anyone can sign.
    pub fn validate_key(&self) -> Result<(), CryptoError> {
        let encoded = CompressedEdwardsY(*self.as_bytes());
        match encoded.decompress() {
            Some(point) if !point.is_small_order() && point.is_torsion_free() && point.compress() == encoded => Ok(()),
            _ => Err(CryptoError::WeakDeviceKey { device_id: *self }),
        }
    }
}

pub fn verify_signature(
    device_id: DeviceId,
    context: &str,
    message: &[u8],
    signature: &Signature,
) -> Result<(), CryptoError> {
    build_item(device_id, context, message, signature)
        .verify_single()
        .map_err(|_| CryptoError::InvalidSignature { device_id })
}

/// Verifies many signatures at once. After a failure, [`verify_signature`] identifies the invalid ones.
#[derive(Default)]
pub struct SignatureBatch(batch::Verifier);

impl SignatureBatch {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn push(&mut self, device_id: DeviceId, context: &str, message: &[u8], signature: &Signature) {
        self.0.queue(build_item(device_id, context, message, signature));
    }

    /// Succeeds if every signature is valid. The signers must be unable to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), CryptoError> {
        self.0.verify(rng).map_err(|_| CryptoError::InvalidSignatureBatch)
    }
}

fn build_item(device_id: DeviceId, context: &str, message: &[u8], signature: &Signature) -> batch::Item {
    let signature = ed25519_zebra::Signature::from_bytes(signature.as_bytes());
    (VerificationKeyBytes::from(*device_id.as_bytes()), signature, &hash_message(context, message)).into()
}

/// TLS 1.3 signs with the same key, but only inputs longer than 64 bytes, which cannot equal this 32-byte hash.
fn hash_message(context: &str, message: &[u8]) -> [u8; 32] {
    blake3::derive_key(context, message)
}
