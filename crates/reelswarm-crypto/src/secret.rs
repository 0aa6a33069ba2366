//! Secret key types, and the values derived from a file key.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::identifier::{concatenate_bytes, copy_field};
use crate::{CryptoError, Digest, FileId, SealedDigest, ShareNumber, TAG_BYTES};

pub const KEY_BYTES: usize = 32;
const SEALED_VALUE_BYTES: usize = KEY_BYTES + TAG_BYTES;
const COMMITMENT_CONTEXT: &str = "reelswarm v1 file key commitment";
const DIGEST_KEY_CONTEXT: &str = "reelswarm v1 digest key";
const RECORD_KEY_CONTEXT: &str = "reelswarm v1 file record key";
const DESCRIPTION_KEY_CONTEXT: &str = "reelswarm v2 file description key";
const TABLE_KEY_CONTEXT: &str = "reelswarm v1 output table key";

/// A key that can be the payload of a key wrap.
pub trait WrappableKey {
    fn from_secret(secret: [u8; KEY_BYTES]) -> Self;
    fn expose_secret(&self) -> &[u8; KEY_BYTES];
}

macro_rules! define_secret_key {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone)]
        pub struct $name(Zeroizing<[u8; KEY_BYTES]>);

        impl $name {
            pub fn generate(rng: &mut impl CryptoRng) -> Self {
                Self(generate_secret(rng))
            }

            pub fn from_secret(secret: [u8; KEY_BYTES]) -> Self {
                Self(Zeroizing::new(secret))
            }

            pub fn expose_secret(&self) -> &[u8; KEY_BYTES] {
                &self.0
            }
        }

        impl WrappableKey for $name {
            fn from_secret(secret: [u8; KEY_BYTES]) -> Self {
                Self::from_secret(secret)
            }

            fn expose_secret(&self) -> &[u8; KEY_BYTES] {
                self.expose_secret()
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}(<redacted>)", stringify!($name))
            }
        }
    };
}

define_secret_key! {
    /// The X25519 private key of a device.
    AgreementKey
}
define_secret_key! {
    /// The symmetric key of a membership epoch.
    EpochKey
}
define_secret_key! {
    /// The key in the system's keychain, under which a device stores its other secrets.
    StorageKey
}
define_secret_key! {
    /// The key of one share. The piece key, the digest key and the commitment are derived from it.
    FileKey
}

impl FileKey {
    /// Returns the file ID that commits to this key under `share_number`.
    pub fn compute_file_id(&self, share_number: ShareNumber) -> FileId {
        let commitment = derive_secret(COMMITMENT_CONTEXT, self.expose_secret(), &share_number.to_bytes());
        FileId::new(Digest::from_bytes(*commitment), share_number)
    }

    /// Must follow every unwrap: otherwise a sharer could give different keys to different members.
    pub fn verify_commitment(&self, file_id: FileId) -> Result<(), CryptoError> {
        if self.compute_file_id(file_id.share_number()) != file_id {
            return Err(CryptoError::CommitmentMismatch { file_id });
        }
        Ok(())
    }

    /// The nonce is fixed, so a file key must seal only one value of `digest`.
    pub fn seal_digest(&self, digest: Digest) -> SealedDigest {
        SealedDigest::from_bytes(seal_value(&self.derive_digest_cipher(), &[], digest.as_bytes()))
    }

    pub fn open_digest(&self, sealed_digest: &SealedDigest) -> Result<Digest, CryptoError> {
        open_value(&self.derive_digest_cipher(), &[], *sealed_digest.as_bytes())
            .map(Digest::from_bytes)
            .ok_or(CryptoError::DigestAuthenticationFailed)
    }

    /// Encrypts the metadata of a single file. The nonce is fixed, so a file key must seal only one `record`.
    pub fn seal_record(&self, record: Vec<u8>) -> Vec<u8> {
        self.seal_bytes(RECORD_KEY_CONTEXT, &[], record)
    }

    pub fn open_record(&self, sealed_record: Vec<u8>) -> Result<Vec<u8>, CryptoError> {
        self.open_bytes(RECORD_KEY_CONTEXT, &[], sealed_record).ok_or(CryptoError::RecordAuthenticationFailed)
    }

    /// Encrypts the name and tags of a project file. The nonce is fixed, so a file key must seal only one `description`.
    pub fn seal_description(&self, description: Vec<u8>) -> Vec<u8> {
        self.seal_bytes(DESCRIPTION_KEY_CONTEXT, &[], description)
    }

    pub fn open_description(&self, sealed_description: Vec<u8>) -> Option<Vec<u8>> {
        self.open_bytes(DESCRIPTION_KEY_CONTEXT, &[], sealed_description)
    }

    /// Encrypts plaintext that an output's record keeps, under a single-use key derived from a random 256-bit salt.
    pub fn seal_tables(&self, tables: Vec<u8>, rng: &mut impl CryptoRng) -> Vec<u8> {
        let salt = *generate_secret(rng);
        let mut sealed_tables = self.seal_bytes(TABLE_KEY_CONTEXT, &salt, tables);
        sealed_tables.extend(salt);
        sealed_tables
    }

    pub fn open_tables(&self, mut sealed_tables: Vec<u8>) -> Option<Vec<u8>> {
        let salt = sealed_tables.split_off(sealed_tables.len().checked_sub(KEY_BYTES)?);
        self.open_bytes(TABLE_KEY_CONTEXT, &salt, sealed_tables)
    }

    /// Uses the all-zero nonce, so each pair of `context` and `salt` must seal only one value.
    fn seal_bytes(&self, context: &str, salt: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
        derive_cipher(context, self.expose_secret(), salt)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key([0; NONCE_LEN]), Aad::empty(), &mut bytes)
            .expect("metadata is within the AES-GCM length limit");
        bytes
    }

    fn open_bytes(&self, context: &str, salt: &[u8], mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let cipher = derive_cipher(context, self.expose_secret(), salt);
        let bytes = cipher.open_in_place(Nonce::assume_unique_for_key([0; NONCE_LEN]), Aad::empty(), &mut sealed);
        bytes.ok().map(|bytes| bytes.to_vec())
    }

    fn derive_digest_cipher(&self) -> LessSafeKey {
        derive_cipher(DIGEST_KEY_CONTEXT, self.expose_secret(), &[])
    }
}

pub(crate) fn generate_secret(rng: &mut impl CryptoRng) -> Zeroizing<[u8; KEY_BYTES]> {
    let mut secret = Zeroizing::new([0; KEY_BYTES]);
    rng.fill_bytes(secret.as_mut_slice());
    secret
}

pub(crate) fn derive_secret(context: &str, secret: &[u8; KEY_BYTES], suffix: &[u8]) -> Zeroizing<[u8; KEY_BYTES]> {
    let key_material = Zeroizing::new([secret, suffix].concat());
    Zeroizing::new(blake3::derive_key(context, &key_material))
}

pub(crate) fn derive_cipher(context: &str, secret: &[u8; KEY_BYTES], salt: &[u8]) -> LessSafeKey {
    let key = derive_secret(context, secret, salt);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_slice()).expect("AES-256 accepts a 32-byte key"))
}

/// Seals `value` with the all-zero nonce. `cipher` must seal no other value.
pub(crate) fn seal_value(cipher: &LessSafeKey, context: &[u8], value: &[u8; KEY_BYTES]) -> [u8; SEALED_VALUE_BYTES] {
    let mut buffer = *value;
    let tag = cipher
        .seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; NONCE_LEN]), Aad::from(context), &mut buffer)
        .expect("32 bytes are within the AES-GCM length limit");
    concatenate_bytes(&[&buffer, tag.as_ref()])
}

pub(crate) fn open_value(
    cipher: &LessSafeKey,
    context: &[u8],
    sealed_value: [u8; SEALED_VALUE_BYTES],
) -> Option<[u8; KEY_BYTES]> {
    let mut buffer = Zeroizing::new(sealed_value);
    let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
    cipher.open_in_place(nonce, Aad::from(context), buffer.as_mut_slice()).ok().map(|value| copy_field(value, 0))
}
