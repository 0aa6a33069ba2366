//! The payloads of entries. The order of fields and variants is part of the format.

use std::fmt;

use reelswarm_crypto::{
    AgreementPublicKey, DeviceId, Digest, DirectWrap, EpochWrap, FileId, SealedDigest, ShareKind, Signature,
    SigningKey, verify_signature,
};
use serde::{Deserialize, Serialize};

use crate::{
    DeviceInfo, EntryError, EntryId, FileRef, GroupId, MachineId, MemberId, ProjectChange, ShareRanges, SiteChange,
    TokenId,
};

const JOIN_REQUEST_CONTEXT: &str = "reelswarm v1 join request";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Genesis(Genesis),
    Admit(Admit),
    Remove(Remove),
    Rekey(Epoch),
    DeviceInfo {
        version: u64,
        info: DeviceInfo,
    },
    Retract(Retract),
    /// Announces a file that is still being sealed.
    Offer {
        file_id: FileId,
        description: FileDescription,
        wraps: Wraps,
    },
    /// Withdraws the offers of `file_id`. Unlike `Retract` it has no effect on a `Share`, so a device that cannot know
    /// whether sealing completed may sign it.
    Abandon {
        file_id: FileId,
    },
    Share {
        file_id: FileId,
        description: FileDescription,
        manifest: Manifest,
        wraps: Wraps,
    },
    /// Gives the key of `file_id` to the devices that are current now.
    Grant {
        file_id: FileId,
        wraps: Wraps,
    },
    Holdings(Holdings),
    Finalize(Finalize),
    Machine {
        version: u64,
        machine_id: MachineId,
    },
    Invite(Invite),
    /// Keeps the own retractions of a device valid after its removal. A list of survivors cannot do that, because a
    /// later superset replaces the named entry.
    ConfirmRetractions {
        removal_id: EntryId,
        retract: Retract,
    },
    /// Voids the unconfirmed entries of one device that the removal covers. Citing it by hash keeps an admin from
    /// deciding about its own later entries in advance.
    Reject {
        removal_id: EntryId,
        device_id: DeviceId,
        /// Of the device's `Remove`s, only these become void. One that the admin has not seen may be honest, so it
        /// still withholds new keys from its target.
        suspension_ids: Vec<EntryId>,
    },
    /// The encoding of a `Share` or `Grant` that a retraction by the sharing device has compacted.
    Preserve(Vec<u8>),
    /// A sibling's retraction that is never compacted, and counts for preserved files.
    PersistentRetract(Retract),
    Revoke(Revoke),
    Withhold(Withhold),
    /// Voids the retractions that the removed `device_id` has signed for a sibling, but only for the share numbers in
    /// `retract`. A `Revoke` voids such an entry for all of its files.
    RevokeRetractions {
        removal_id: EntryId,
        device_id: DeviceId,
        retract: Retract,
    },
    /// Says whether the only copy of the author's unsaved share `file_id` is lost. The highest `version` counts.
    Loss {
        file_id: FileId,
        version: u64,
        is_lost: bool,
    },
    /// The author has removed a watch. Only that device can tell which one.
    Unwatch {
        token: Digest,
    },
    /// How long the author keeps a retracted file. The highest `version` counts.
    GracePeriod {
        version: u64,
        seconds: u64,
    },
    Site(SiteChange),
    /// What users call the author. The highest `version` counts.
    DeviceName {
        version: u64,
        name: String,
    },
    Project(ProjectChange),
}

impl Payload {
    /// The file of an `Offer`, `Abandon`, `Share` or `Grant`.
    pub fn file_id(&self) -> Option<FileId> {
        match self {
            Self::Offer { file_id, .. }
            | Self::Abandon { file_id }
            | Self::Share { file_id, .. }
            | Self::Grant { file_id, .. } => Some(*file_id),
            _ => None,
        }
    }

    /// Returns the file of an `Offer`, `Share` or `Grant` and the wraps of its key.
    pub fn into_file_wraps(self) -> Option<(FileId, Wraps)> {
        match self {
            Self::Offer { file_id, wraps, .. }
            | Self::Share { file_id, wraps, .. }
            | Self::Grant { file_id, wraps } => Some((file_id, wraps)),
            _ => None,
        }
    }
}

/// Defines a group. Its author is the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub group_name: String,
}

/// A property of a device, not of its member: an admin's other devices are regular.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Regular,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Invitation {
    /// The joiner becomes the first device of a new member.
    Member { name: String, role: Role },
    /// The joiner becomes another device of the inviter's member.
    Device { member_id: MemberId },
}

/// Announces a token for a new member, which replaces the tokens with a lower `version` for the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// Equal for all spellings of one name.
    pub name_digest: Digest,
    pub version: u64,
    pub token_id: TokenId,
    /// The former members with this name that the inviter knew. The admission of a further one ends the token.
    pub former_member_count: u64,
}

/// A joiner's signed consent to one admission. Without it, any member could claim another's device as its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    pub device_id: DeviceId,
    pub agreement_key: AgreementPublicKey,
    /// The device that creates the `Admit`, even if it signs with the root key.
    pub inviter: DeviceId,
    pub invitation: Invitation,
    pub signature: Signature,
}

impl JoinRequest {
    pub fn sign(
        signing_key: &SigningKey,
        agreement_key: AgreementPublicKey,
        group_id: GroupId,
        inviter: DeviceId,
        invitation: Invitation,
    ) -> Self {
        let message = encode_value(&(group_id, agreement_key, inviter, &invitation));
        let signature = signing_key.sign(JOIN_REQUEST_CONTEXT, &message);
        Self { device_id: signing_key.device_id(), agreement_key, inviter, invitation, signature }
    }

    pub fn verify(&self, group_id: GroupId) -> Result<(), EntryError> {
        let message = encode_value(&(group_id, self.agreement_key, self.inviter, &self.invitation));
        verify_signature(self.device_id, JOIN_REQUEST_CONTEXT, &message, &self.signature)
            .map_err(|_| EntryError::InvalidSignature { signer: self.device_id })
    }
}

/// Copies of one key, each encrypted under an epoch key or to a device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wraps {
    pub epochs: Vec<(EntryId, EpochWrap)>,
    pub devices: Vec<(DeviceId, DirectWrap)>,
}

/// A fresh epoch key. The ID of the enclosing entry identifies the epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Lets each recipient check that it unwrapped the same key as all others.
    pub commitment: Digest,
    pub wraps: Wraps,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admit {
    pub request: JoinRequest,
    pub epoch: Epoch,
    /// Epoch keys of the inviter, wrapped to the joiner. Empty unless both belong to one member.
    pub inherited_epochs: Vec<(EntryId, DirectWrap)>,
    /// Likewise for the file keys that the inviter received through no epoch.
    pub inherited_files: Vec<(FileId, DirectWrap)>,
    /// The token that the joiner redeemed, for an inviter whose disk has forgotten that. The fold ignores it.
    pub token_id: Option<TokenId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RemovalTarget {
    Device(DeviceId),
    /// Every device of the member, whenever admitted.
    Member(MemberId),
}

impl fmt::Display for RemovalTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Device(device_id) => write!(formatter, "device {device_id}"),
            Self::Member(member_id) => write!(formatter, "member {member_id}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remove {
    pub target: RemovalTarget,
    /// The target's entries that stay valid, in ascending order.
    pub survivors: Vec<EntryId>,
    /// The epochs that the target inherited. A sharer that has this entry but not the target's `Admit` would
    /// otherwise consider them clean.
    pub revoked_epochs: Vec<EntryId>,
}

impl Remove {
    /// Among the survivors, makes the target's other entries unconfirmed instead of void. Release 0.1.0 ignores it.
    pub const UNCONFIRMED_MARKER: EntryId = EntryId::from_bytes([0; 32]);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retract {
    /// The device whose share numbers `ranges` lists.
    pub device_id: DeviceId,
    pub ranges: ShareRanges,
}

/// Voids single shares and retractions of a removed device, even if a removal keeps them. Only a removal that
/// also names this entry as a survivor overrides it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoke {
    pub removal_id: EntryId,
    pub device_id: DeviceId,
    /// `Share`s, and retractions of its siblings' files.
    pub entry_ids: Vec<EntryId>,
    /// The share numbers that it has retracted itself.
    pub ranges: ShareRanges,
}

impl Revoke {
    /// Among the entry IDs, lets the holders free the listed shares like retracted ones. Releases up to `8964bde` keep them.
    pub const DISCARD_MARKER: EntryId = EntryId::from_bytes([0; 32]);
}

/// A sharer's statement that `member_ids` were members when it wrapped the keys of the files in `ranges`, although it
/// left out some of their devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withhold {
    /// The author's own share numbers, or those of a sibling's files that it has reshared. Only the author acts on the
    /// latter, or a stolen device could have keys passed on that it never had.
    pub ranges: ShareRanges,
    pub member_ids: Vec<MemberId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDescription {
    pub name: String,
    pub size_bytes: u64,
    pub kind: ShareKind,
    pub tags: Vec<String>,
    /// The number of durable copies that the sharer asks for.
    pub copy_count: u8,
    /// The sharer's wall-clock time. It is a label, and no rule depends on it.
    pub shared_at_unix_seconds: u64,
}

/// The file ID and the `FileDescription` of an `Offer` or `Share`, borrowed from its encoding. The fields are in the
/// order of that encoding.
#[derive(Clone, Debug, Deserialize)]
pub struct FileView<'a> {
    pub file_id: FileId,
    pub name: &'a str,
    pub size_bytes: u64,
    pub kind: ShareKind,
    #[serde(borrow)]
    pub tags: Vec<&'a str>,
    pub copy_count: u8,
    pub shared_at_unix_seconds: u64,
}

/// What is known only after sealing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub root: Digest,
    pub sealed_digest: SealedDigest,
}

/// How a device holds a file. The default value means that it does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Holding {
    pub is_seeded: bool,
    pub is_pinned: bool,
}

impl Holding {
    pub fn is_held(self) -> bool {
        self.is_seeded || self.is_pinned
    }

    pub fn union(self, other: Self) -> Self {
        Self { is_seeded: self.is_seeded || other.is_seeded, is_pinned: self.is_pinned || other.is_pinned }
    }
}

impl From<Holding> for u8 {
    fn from(holding: Holding) -> Self {
        u8::from(holding.is_seeded) | u8::from(holding.is_pinned) << 1
    }
}

impl From<u8> for Holding {
    fn from(flags: u8) -> Self {
        Self { is_seeded: flags & 1 != 0, is_pinned: flags & 2 != 0 }
    }
}

/// One slot of a device's holdings. The device holds the union of its slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub slot: u16,
    pub version: u64,
    /// In ascending order of reference.
    pub files: Vec<(FileRef, Holding)>,
}

/// Has an effect only if the root key signs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalize {
    /// Removed devices whose holdings never count again.
    pub device_ids: Vec<DeviceId>,
    /// Removals by admins and retractions by siblings, which no removal of their authors voids any more.
    pub entry_ids: Vec<EntryId>,
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes every type of this crate")
}
