//! The signed envelope, which is the same in every format version, and its verification.
//!
//! Layout: version (1 byte), group ID (32), author (32), payload, signature (64). The entry ID is the hash of
//! everything before the signature, and the signature covers the entry ID.

use std::borrow::Borrow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use rand::CryptoRng;
use reelswarm_crypto::{DeviceId, FileId, Signature, SignatureBatch, SigningKey, verify_signature};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_ENTRY_BYTES;
use crate::payload::{FileDescription, FileView, Manifest, Payload, encode_value};
use crate::validation::{check_field, check_length};
use crate::{EntryError, EntryId, GroupId};

/// The latest format version. Each kind of entry is written in the version that introduced it.
pub const ENTRY_VERSION: u8 = 2;

/// The group ID field of a `Genesis` entry, which cannot contain its own hash.
pub(crate) const GENESIS_GROUP_ID: GroupId = GroupId::from_bytes([0; 32]);

const SIGNATURE_CONTEXT: &str = "reelswarm log entry";
const ID_HASH_KEY: &[u8; 32] = b"reelswarm log entry identifier  ";
const ID_BYTES: usize = 32;
const GROUP_OFFSET: usize = 1;
const AUTHOR_OFFSET: usize = 33;
const PAYLOAD_OFFSET: usize = 65;
/// Of the file ID or device ID that starts a payload, after the tag and its length.
const LEADING_ID_OFFSET: usize = PAYLOAD_OFFSET + 2;
const SIGNATURE_BYTES: usize = 64;

/// The variants are in the order of the payload tags, which is also a good order for a bulk transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EntryKind {
    Genesis,
    Admit,
    Remove,
    Rekey,
    DeviceInfo,
    Retract,
    Offer,
    Abandon,
    Share,
    Grant,
    Holdings,
    Finalize,
    Machine,
    Invite,
    ConfirmRetractions,
    Reject,
    Preserve,
    PersistentRetract,
    Revoke,
    Withhold,
    RevokeRetractions,
    Loss,
    Unwatch,
    GracePeriod,
    Site,
    DeviceName,
    Project,
    /// An entry of a later release.
    Unknown,
}

impl EntryKind {
    fn from_tag(tag: u8) -> Self {
        use EntryKind::*;
        let kinds = [
            Genesis,
            Admit,
            Remove,
            Rekey,
            DeviceInfo,
            Retract,
            Offer,
            Abandon,
            Share,
            Grant,
            Holdings,
            Finalize,
            Machine,
            Invite,
            ConfirmRetractions,
            Reject,
            Preserve,
            PersistentRetract,
            Revoke,
            Withhold,
            RevokeRetractions,
            Loss,
            Unwatch,
            GracePeriod,
            Site,
            DeviceName,
            Project,
        ];
        kinds.get(usize::from(tag)).copied().unwrap_or(Unknown)
    }

    fn version(self) -> u8 {
        if self <= Self::Finalize { 1 } else { 2 }
    }

    pub fn is_membership(self) -> bool {
        self <= Self::Rekey
            || matches!(self, Self::ConfirmRetractions | Self::Reject | Self::Revoke | Self::RevokeRetractions)
    }
}

/// An entry whose encoding, limits and signature have been checked. Whether its author has authority is for the fold
/// to decide. Clones share one allocation, which holds the ID followed by the encoded entry.
#[derive(Clone)]
pub struct VerifiedEntry(Arc<[u8]>);

impl VerifiedEntry {
    /// Reads an entry that this node verified before it stored it. Never call this on bytes from a peer.
    pub fn from_trusted_bytes(bytes: &[u8]) -> Result<Self, EntryError> {
        Self::from_trusted_record(compute_entry_id(bytes)?, bytes)
    }

    /// Like [`Self::from_trusted_bytes`], for a store whose checksum also covers `entry_id`. It saves the hashing.
    pub fn from_trusted_record(entry_id: EntryId, bytes: &[u8]) -> Result<Self, EntryError> {
        check_entry_length(bytes)?;
        Self::parse(entry_id, bytes).map(|(entry, _)| entry)
    }

    /// Returns the payload only for version 1. That of a later version cannot make an entry invalid.
    fn parse(entry_id: EntryId, bytes: &[u8]) -> Result<(Self, Option<Payload>), EntryError> {
        let entry = Self([entry_id.as_bytes(), bytes].concat().into());
        let payload = (entry.version() == 1).then(|| postcard::from_bytes(entry.payload_bytes())).transpose()?;
        Ok((entry, payload))
    }

    /// Runs every check except that of the envelope's signature.
    fn parse_and_validate(bytes: &[u8]) -> Result<Self, EntryError> {
        let (entry, payload) = Self::parse(compute_entry_id(bytes)?, bytes)?;
        payload.map_or(Ok(()), |payload| entry.validate_payload(&payload)).map(|()| entry)
    }

    fn validate_payload(&self, payload: &Payload) -> Result<(), EntryError> {
        if encode_value(payload) != self.payload_bytes() {
            return Err(EntryError::NotCanonical);
        }
        let has_genesis_group = self.read_field(GROUP_OFFSET) == *GENESIS_GROUP_ID.as_bytes();
        let is_genesis = self.kind() == EntryKind::Genesis;
        check_field(has_genesis_group == is_genesis, "group ID", "it must be zero in the Genesis entry only")?;
        payload.validate(self.group_id(), self.author())
    }

    fn check_group(self, expected: GroupId) -> Result<Self, EntryError> {
        let actual = self.group_id();
        if actual == expected { Ok(self) } else { Err(EntryError::OtherGroup { actual, expected }) }
    }

    fn check_signature(self) -> Result<Self, EntryError> {
        verify_signature(self.author(), SIGNATURE_CONTEXT, self.id().as_bytes(), &self.signature())
            .map_err(|_| EntryError::InvalidSignature { signer: self.author() })?;
        Ok(self)
    }

    fn read_field<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        *self.as_bytes()[offset..].first_chunk().expect("every constructor checks the length")
    }

    fn signature(&self) -> Signature {
        Signature::from_bytes(self.read_field(self.as_bytes().len() - SIGNATURE_BYTES))
    }

    pub(crate) fn payload_bytes(&self) -> &[u8] {
        &self.as_bytes()[PAYLOAD_OFFSET..self.as_bytes().len() - SIGNATURE_BYTES]
    }

    /// Returns a copy in a new allocation of the calling thread.
    pub fn reallocate(&self) -> Self {
        Self(self.0[..].into())
    }

    /// The encoding that is stored and sent.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0[ID_BYTES..]
    }

    pub fn id(&self) -> EntryId {
        EntryId::from_bytes(*self.borrow())
    }

    pub fn version(&self) -> u8 {
        self.as_bytes()[0]
    }

    pub fn group_id(&self) -> GroupId {
        let is_genesis = self.kind() == EntryKind::Genesis;
        GroupId::from_bytes(if is_genesis { *self.id().as_bytes() } else { self.read_field(GROUP_OFFSET) })
    }

    pub fn author(&self) -> DeviceId {
        DeviceId::from_bytes(self.read_field(AUTHOR_OFFSET))
    }

    pub fn kind(&self) -> EntryKind {
        let kind = EntryKind::from_tag(self.as_bytes()[PAYLOAD_OFFSET]);
        if kind.version() == self.version() { kind } else { EntryKind::Unknown }
    }

    /// Returns `None` for an entry that has no effect in this release.
    pub fn decode_payload(&self) -> Option<Payload> {
        let payload_bytes = (self.kind() != EntryKind::Unknown).then(|| self.payload_bytes())?;
        let payload = postcard::from_bytes(payload_bytes).ok()?;
        // An earlier release stores entries of version 2 unchecked, so even a stored one may be invalid.
        (self.version() == 1 || self.validate_payload(&payload).is_ok()).then_some(payload)
    }

    /// The file of an `Offer`, `Abandon`, `Share` or `Grant`.
    pub fn file_id(&self) -> Option<FileId> {
        let has_file = (EntryKind::Offer..=EntryKind::Grant).contains(&self.kind());
        has_file.then(|| FileId::from_bytes(self.read_field(LEADING_ID_OFFSET)))
    }

    /// Whether this is a `Retract` of its author's own files.
    pub(crate) fn is_own_retraction(&self) -> bool {
        self.kind() == EntryKind::Retract && self.read_field(LEADING_ID_OFFSET) == *self.author().as_bytes()
    }

    /// Reads the start of an `Offer` or `Share`, without decoding the manifest and the wraps.
    pub fn view_file(&self) -> Option<FileView<'_>> {
        let payload_bytes = matches!(self.kind(), EntryKind::Offer | EntryKind::Share).then(|| self.payload_bytes())?;
        let (_tag, view): (u32, FileView) = postcard::from_bytes(payload_bytes).ok()?;
        Some(view)
    }

    /// Returns the description in an `Offer` or `Share`, and the manifest of a `Share`.
    pub fn describe_file(&self) -> Option<(FileDescription, Option<Manifest>)> {
        match self.decode_payload()? {
            Payload::Offer { description, .. } => Some((description, None)),
            Payload::Share { description, manifest, .. } => Some((description, Some(manifest))),
            _ => None,
        }
    }
}

/// Entries that differ only in their signature are equal.
impl PartialEq for VerifiedEntry {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for VerifiedEntry {}

/// Lets a set of entries be searched by the bytes of an ID, without a second copy of each ID.
impl Borrow<[u8; ID_BYTES]> for VerifiedEntry {
    fn borrow(&self) -> &[u8; ID_BYTES] {
        self.0.first_chunk().expect("the allocation starts with the ID")
    }
}

impl Hash for VerifiedEntry {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id().as_bytes().hash(hasher);
    }
}

impl fmt::Debug for VerifiedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}({})", self.kind(), self.id())
    }
}

/// Computes the ID of unverified `bytes`.
pub fn compute_entry_id(bytes: &[u8]) -> Result<EntryId, EntryError> {
    check_entry_length(bytes)?;
    Ok(hash_body(&bytes[..bytes.len() - SIGNATURE_BYTES]))
}

fn check_entry_length(bytes: &[u8]) -> Result<(), EntryError> {
    check_length("entry", bytes.len(), PAYLOAD_OFFSET + SIGNATURE_BYTES..=MAX_ENTRY_BYTES)
}

fn hash_body(body: &[u8]) -> EntryId {
    EntryId::from_bytes(blake3::keyed_hash(ID_HASH_KEY, body).into())
}

pub fn verify_entry(bytes: &[u8], group_id: GroupId) -> Result<VerifiedEntry, EntryError> {
    VerifiedEntry::parse_and_validate(bytes)?.check_group(group_id)?.check_signature()
}

/// Returns the result of `verify_entry` for each element, checking all signatures in one batch.
pub fn verify_entries(
    encoded_entries: &[impl AsRef<[u8]>],
    group_id: GroupId,
    rng: &mut impl CryptoRng,
) -> Vec<Result<VerifiedEntry, EntryError>> {
    let parse_entry = |bytes: &[u8]| VerifiedEntry::parse_and_validate(bytes)?.check_group(group_id);
    let results: Vec<_> = encoded_entries.iter().map(|bytes| parse_entry(bytes.as_ref())).collect();
    let mut batch = SignatureBatch::default();
    for entry in results.iter().flatten() {
        batch.push(entry.author(), SIGNATURE_CONTEXT, entry.id().as_bytes(), &entry.signature());
    }
    if batch.verify(rng).is_ok() {
        return results;
    }
    // A failed batch does not say which signature is invalid.
    results.into_iter().map(|result| result?.check_signature()).collect()
}

/// Signs `payload` after checking it as a receiver would. It does not check the author's authority; `Author` does.
pub fn sign_entry(signing_key: &SigningKey, group_id: GroupId, payload: &Payload) -> Result<VerifiedEntry, EntryError> {
    let payload_bytes = encode_value(payload);
    let version = EntryKind::from_tag(payload_bytes[0]).version();
    let entry = VerifiedEntry::from_trusted_bytes(&sign_envelope(signing_key, version, group_id, &payload_bytes))?;
    entry.validate_payload(payload).map(|()| entry)
}

/// Encloses `payload_bytes` of any format `version` in a signed envelope, without checking them.
pub fn sign_envelope(signing_key: &SigningKey, version: u8, group_id: GroupId, payload_bytes: &[u8]) -> Vec<u8> {
    let mut bytes = [&[version][..], group_id.as_bytes(), signing_key.device_id().as_bytes(), payload_bytes].concat();
    let signature = signing_key.sign(SIGNATURE_CONTEXT, hash_body(&bytes).as_bytes());
    bytes.extend(signature.as_bytes());
    bytes
}
