//! Errors of verification, authoring and file lookup.

use reelswarm_crypto::{DeviceId, FileId};
use thiserror::Error;

use crate::limits::{AUTHORING_QUOTA_BYTES, MIN_ID_PREFIX_DIGITS};
use crate::{FileState, GroupId, MAX_PRIVATE_DESCRIPTION_BYTES, ProjectId, RemovalTarget};

/// File IDs that the message of an ambiguous query names.
const MAX_LISTED_CANDIDATES: usize = 5;

/// Why bytes are not an entry. The verdict depends only on the bytes and the group ID, so it is permanent.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum EntryError {
    #[error("{field} has length {length}, expected {min} to {max}")]
    InvalidLength { field: &'static str, length: usize, min: usize, max: usize },
    #[error("{field} is invalid: {requirement}")]
    InvalidField { field: &'static str, requirement: &'static str },
    #[error("entry payload cannot be decoded: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("entry payload is not in canonical encoding")]
    NotCanonical,
    #[error("entry belongs to group {actual}, expected {expected}")]
    OtherGroup { actual: GroupId, expected: GroupId },
    #[error("signature does not match device key {signer}")]
    InvalidSignature { signer: DeviceId },
    #[error("device {author} signed an entry for file {file_id}, whose ID names another device")]
    ForeignFile { author: DeviceId, file_id: FileId },
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum AuthorError {
    #[error("this device was removed from the group or never admitted; ask an admin for a new invitation")]
    NotCurrent,
    #[error("this device is not an admin; run the command on an admin device")]
    NotAdmin,
    #[error("admitting or removing an admin needs the root key; pass its file with --root-key")]
    RootKeyRequired,
    #[error("the root key belongs to another group")]
    WrongRootKey,
    #[error("file {0} was shared by another member; run the command on a device of its sharer")]
    NotSharer(FileId),
    #[error("this device has no key for file {0}; run the command on the device that shared it")]
    NoFileKey(FileId),
    #[error("file {file_id} is {actual}, expected a {expected} file")]
    UnexpectedFileState { file_id: FileId, actual: FileState, expected: FileState },
    #[error(
        "a removed device shared file {0}, and that entry is unconfirmed; ask an admin to run `reelswarm unconfirmed`"
    )]
    UnconfirmedFile(FileId),
    #[error("file {0} has the highest possible version number; share the new file without --replaces")]
    VersionOverflow(FileId),
    #[error("a member named {0:?} already exists; choose another name")]
    DuplicateMemberName(String),
    #[error("device {0} was already admitted; join with a new data directory")]
    DuplicateDevice(DeviceId),
    #[error("{0} is unknown or already removed")]
    UnknownTarget(RemovalTarget),
    #[error("{0} is not removed; `reelswarm unconfirmed` lists the removed devices with undecided entries")]
    TargetNotRemoved(RemovalTarget),
    #[error(
        "no current device has republished the share of file {0}, or they differ in content; `reelswarm recover` on a holder decrypts its copy"
    )]
    NoRestorableShare(FileId),
    #[error("the join request was signed for another inviting device or member")]
    WrongInviter,
    #[error("another admin device has signed a site change with the highest possible version; remove that device")]
    SiteVersionOverflow,
    #[error("a project named {0:?} already exists; choose another name")]
    DuplicateProjectName(String),
    #[error("no project has the ID {0}; `reelswarm project list` shows the projects")]
    UnknownProject(ProjectId),
    #[error("this member is not in project {0:?}; ask an admin to run `reelswarm project add`")]
    NotOnRoster(String),
    #[error("project {0:?} is closed, and takes no further file")]
    ProjectClosed(String),
    #[error("this group requires an audience for each share; pass --project NAME, or --everyone for the whole group")]
    AudienceRequired,
    #[error(
        "file {0} has another audience, which its versions keep; leave out --project and --everyone, or share without \
         --replaces"
    )]
    OtherAudience(FileId),
    #[error(
        "the name and tags have {size_bytes} bytes, and those of a project file may have {MAX_PRIVATE_DESCRIPTION_BYTES}; \
         pass a shorter --name or fewer tags"
    )]
    DescriptionTooLong { size_bytes: usize },
    #[error("member {0:?} is not removed, or only by an unconfirmed entry; only its own devices can change its files")]
    MemberNotRemoved(String),
    #[error("only the devices of {0:?} are removed; end the member with `reelswarm remove MEMBER` first")]
    OnlyDevicesRemoved(String),
    #[error("file {0} is already adopted")]
    AlreadyAdopted(FileId),
    #[error("this device has no key for file {0}; a member who can fetch it has to adopt it")]
    NoOriginalKey(FileId),
    #[error("file {0} names a project that its sharer has never been in")]
    UnconfirmedProject(FileId),
    #[error("the only copy of file {0} was lost before it was saved")]
    NoCopy(FileId),
    #[error("a later version of file {0} is already adopted; to keep this one, fetch it and share it")]
    LaterVersionAdopted(FileId),
    #[error("its latest version, file {0}, cannot be adopted")]
    LatestVersionRefused(FileId),
    #[error("the whole group would get the key of file {0}; pass --everyone to adopt it")]
    GroupAdoptionNotRequested(FileId),
    #[error("only earlier versions of file {0} are adopted; adopt it too, or pass its ID to discard it")]
    OnlyEarlierVersionAdopted(FileId),
    #[error("nothing was discarded, because the adoption {0} is not saved yet; wait, or ask its sharer to retract it")]
    PendingAdoption(FileId),
    #[error("every holdings slot of this device is full; unseed some files")]
    TooManyHoldings,
    #[error(
        "this member's entries use {used_bytes} bytes of the group's index, and the limit is {AUTHORING_QUOTA_BYTES}; \
         retract some files on the devices that shared them"
    )]
    QuotaExceeded { used_bytes: u64 },
    #[error(transparent)]
    Invalid(#[from] EntryError),
}

impl AuthorError {
    /// Whether the device lacks the authority or the key for the operation.
    pub fn is_permission_error(&self) -> bool {
        use AuthorError::*;
        matches!(
            self,
            NotCurrent
                | NotAdmin
                | RootKeyRequired
                | WrongRootKey
                | WrongInviter
                | NotSharer(_)
                | NoFileKey(_)
                | NotOnRoster(_)
                | ProjectClosed(_)
                | MemberNotRemoved(_)
                | OnlyDevicesRemoved(_)
                | NoOriginalKey(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ResolveError {
    #[error(
        "no file has the name or ID prefix {0:?}; `reelswarm list` shows the files, and a prefix needs at least \
         {MIN_ID_PREFIX_DIGITS} digits"
    )]
    Unknown(String),
    #[error("{query:?} matches {} files; use one of their IDs: {}", file_ids.len(), format_candidates(file_ids))]
    Ambiguous { query: String, file_ids: Vec<FileId> },
    /// `unconfirmed_ids` is empty if the unconfirmed entries only hide files.
    #[error(
        "{query:?} matches a file that a removed device has {}, and that entry is unconfirmed; ask an admin to run \
         `reelswarm unconfirmed`{}{}",
        if unconfirmed_ids.is_empty() { "retracted or hidden" } else { "shared" },
        format_alternative("use the full ID of a valid share", valid_ids),
        format_alternative("use the full ID if you trust the removed device", unconfirmed_ids)
    )]
    Unconfirmed { query: String, valid_ids: Vec<FileId>, unconfirmed_ids: Vec<FileId> },
    #[error(
        "{0:?} may be the name of a project file whose key has not reached this device yet; try again, or use a file ID"
    )]
    PendingName(String),
    #[error(
        "{query:?} may also be the name of a later file of its project, for which this device has no key; use the full ID \
         if you mean the earlier file: {file_id}"
    )]
    UnreadableName { query: String, file_id: FileId },
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum VersionError {
    #[error("file {file_id} is {state}; name one of its live versions, which `reelswarm list` shows")]
    NotLive { file_id: FileId, state: FileState },
    #[error(
        "the latest version is ambiguous, because none of these {} replaces another: {}; use one of the IDs until the \
         sharer retracts the others",
        .0.len(),
        format_candidates(.0)
    )]
    Forked(Vec<FileId>),
    #[error(
        "the latest version is uncertain, because a removed device has shared or hidden a version and that entry is \
         unconfirmed; ask an admin to run `reelswarm unconfirmed`"
    )]
    Unconfirmed,
}

fn format_alternative(action: &str, file_ids: &[FileId]) -> String {
    if file_ids.is_empty() { String::new() } else { format!(", or {action}: {}", format_candidates(file_ids)) }
}

fn format_candidates(file_ids: &[FileId]) -> String {
    let listed_ids: Vec<_> = file_ids.iter().take(MAX_LISTED_CANDIDATES).map(FileId::to_string).collect();
    let suffix = if listed_ids.len() < file_ids.len() { "; `reelswarm list` shows the others" } else { "" };
    listed_ids.join(", ") + suffix
}
