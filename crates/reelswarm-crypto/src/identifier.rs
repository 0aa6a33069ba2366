//! Fixed-length public values. Each is hexadecimal in text formats and a byte string in binary formats.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::CryptoError;

/// The lexicographic order. The derived one calls `memcmp`, which took a fifth of a busy replica's time.
#[inline]
fn compare_bytes<const LENGTH: usize>(left: &[u8; LENGTH], right: &[u8; LENGTH]) -> Ordering {
    let ((left_words, left_rest), (right_words, right_rest)) = (left.as_chunks::<8>(), right.as_chunks::<8>());
    match left_words.iter().zip(right_words).find(|(left, right)| left != right) {
        Some((left, right)) => u64::from_be_bytes(*left).cmp(&u64::from_be_bytes(*right)),
        None => left_rest.cmp(right_rest),
    }
}

macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name([u8; $length]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                compare_bytes(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $name {
            pub const LENGTH: usize = $length;

            pub const fn from_bytes(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }

            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).expect("`digits` has two elements for each byte");
                formatter.pad(str::from_utf8(&digits).expect("hexadecimal digits are ASCII"))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self:.12})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = CryptoError;

            fn from_str(text: &str) -> Result<Self, CryptoError> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| CryptoError::InvalidHex {
                    type_name: stringify!($name),
                    expected_digit_count: 2 * $length,
                })?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    serde_bytes::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_byte_string! {
    /// The Ed25519 public key of a device.
    DeviceId, 32
}
define_byte_string! {
    /// A BLAKE3 hash.
    Digest, 32
}
define_byte_string! {
    /// An Ed25519 signature.
    Signature, 64
}
define_byte_string! {
    /// The X25519 public key of a device.
    AgreementPublicKey, 32
}
define_byte_string! {
    /// A key sealed to one device with HPKE: encapsulated key, ciphertext, tag.
    DirectWrap, 80
}
define_byte_string! {
    /// A key sealed under an epoch key: salt, ciphertext, tag.
    EpochWrap, 80
}
define_byte_string! {
    /// The plaintext digest of a share, sealed under its file key: ciphertext, tag.
    SealedDigest, 48
}
define_byte_string! {
    /// The commitment to a file key, followed by the share number.
    FileId, 76
}

/// Identifies a share among those of its device. `run_id` is random for each daemon start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShareNumber {
    pub device: DeviceId,
    pub run_id: u64,
    pub counter: u32,
}

/// Whether the plaintext of a share is one file or the packed stream of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShareKind {
    File,
    Directory,
}

impl ShareNumber {
    pub(crate) fn to_bytes(self) -> [u8; 44] {
        concatenate_bytes(&[self.device.as_bytes(), &self.run_id.to_be_bytes(), &self.counter.to_be_bytes()])
    }
}

impl FileId {
    pub fn new(commitment: Digest, share_number: ShareNumber) -> Self {
        Self(concatenate_bytes(&[commitment.as_bytes(), &share_number.to_bytes()]))
    }

    pub fn commitment(&self) -> Digest {
        Digest(copy_field(&self.0, 0))
    }

    /// The device of the sharer.
    pub fn device(&self) -> DeviceId {
        DeviceId(copy_field(&self.0, 32))
    }

    pub fn share_number(&self) -> ShareNumber {
        ShareNumber {
            device: self.device(),
            run_id: u64::from_be_bytes(copy_field(&self.0, 64)),
            counter: u32::from_be_bytes(copy_field(&self.0, 72)),
        }
    }
}

impl From<blake3::Hash> for Digest {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

pub(crate) fn concatenate_bytes<const LENGTH: usize>(fields: &[&[u8]]) -> [u8; LENGTH] {
    fields.concat().try_into().expect("the lengths of fields sum to LENGTH")
}

pub(crate) fn copy_field<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..].first_chunk().expect("offset + LENGTH is within bytes")
}
