//! Identifiers of entries, groups and members, and short references to files.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use reelswarm_crypto::{DeviceId, Digest, FileId};
use serde::{Deserialize, Serialize};

/// Defines a distinct 32-byte identifier with the text form and encoding of `Digest`.
macro_rules! define_digest_newtype {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(Digest);

        impl $name {
            pub const fn from_bytes(bytes: [u8; 32]) -> Self {
                Self(Digest::from_bytes(bytes))
            }

            pub const fn as_bytes(&self) -> &[u8; 32] {
                self.0.as_bytes()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = <Digest as FromStr>::Err;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_digest_newtype! {
    /// The hash of an entry without its signature.
    EntryId
}

define_digest_newtype! {
    /// The ID of the group's `Genesis` entry.
    GroupId
}

define_digest_newtype! {
    /// The device ID of the member's first device.
    MemberId
}

define_digest_newtype! {
    /// The ID of the entry that created the project.
    ProjectId
}

define_digest_newtype! {
    /// The hash of an invitation token.
    TokenId
}

define_digest_newtype! {
    /// Equal for the devices of one group that run on the same machine.
    MachineId
}

impl GroupId {
    pub fn genesis_id(self) -> EntryId {
        EntryId(self.0)
    }
}

impl MemberId {
    pub fn from_founder(device_id: DeviceId) -> Self {
        Self::from_bytes(*device_id.as_bytes())
    }

    pub fn founder(self) -> DeviceId {
        DeviceId::from_bytes(*self.as_bytes())
    }
}

/// A truncated hash of a file ID, by which `Holdings` entries name files.
///
/// Matching the reference of somebody else's file takes about 2^96 hashes divided by the number of files. A sharer
/// that makes two of its own files collide only gives them one seeder list, on every node alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef([u8; 12]);

impl FileRef {
    pub(crate) const MIN: Self = Self([u8::MIN; 12]);
    pub(crate) const MAX: Self = Self([u8::MAX; 12]);

    pub fn new(file_id: FileId) -> Self {
        let hash = blake3::keyed_hash(b"reelswarm v1 file reference hash", file_id.as_bytes());
        Self(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
    }

    /// Returns an integer that is unique to the reference, and faster to compare.
    pub(crate) fn to_sort_key(self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..self.0.len()].copy_from_slice(&self.0);
        u128::from_le_bytes(bytes)
    }

    pub(crate) fn to_short_ref(self) -> [u8; 4] {
        *self.0.first_chunk().expect("a file reference has 12 bytes")
    }

    pub(crate) fn shard(self) -> u8 {
        self.0[0]
    }

    pub(crate) fn get_shard_range(shard: u8) -> RangeInclusive<Self> {
        let (mut first, mut last) = (Self::MIN, Self::MAX);
        (first.0[0], last.0[0]) = (shard, shard);
        first..=last
    }
}
