//! Signed entries, membership, key epochs and the fold.
//!
//! [`verify_entry`] turns bytes into a [`VerifiedEntry`], [`Log`] folds and compacts a set of them and answers
//! queries, [`Keyring`] derives the keys that one device may know, and [`Author`] signs new entries.
//! `docs/formats/entries.md` specifies the encoding and the rules.
//!
//! The crate performs no I/O, reads no clock and takes its randomness as a parameter.

mod adoptions;
mod author;
mod decisions;
mod device_info;
mod entry;
mod epochs;
mod erased_files;
mod error;
mod file_changes;
mod file_record;
mod file_validity;
mod files;
mod finalization;
mod fold;
mod holdings;
mod ids;
mod interner;
mod invitations;
mod key_holders;
mod keyring;
mod limits;
mod losses;
mod membership;
mod payload;
mod postponed;
mod project_files;
mod project_requests;
mod projects;
mod query;
mod ranges;
mod register;
mod retractions;
mod sends;
mod shards;
mod share_extensions;
mod sites;
mod snapshot;
mod unconfirmed;
mod usage;
mod validation;
mod version_link;
mod versions;
mod withholding;

pub use author::registers::{FIRST_MACHINE_VERSION, RELEASE_LEVEL};
pub use author::{AdoptionPlan, Author, ProjectCommand, create_group};
pub use device_info::{DeviceInfo, InboundAccess};
pub use entry::{
    ENTRY_VERSION, EntryKind, VerifiedEntry, compute_entry_id, sign_entry, sign_envelope, verify_entries, verify_entry,
};
pub use error::{AuthorError, EntryError, ResolveError, VersionError};
pub use file_changes::FileChange;
pub use file_record::MAX_FILE_RECORD_BYTES;
pub use files::FileState;
pub use fold::{InsertOutcome, Log, LogChange};
pub use ids::{EntryId, FileRef, GroupId, MachineId, MemberId, ProjectId, TokenId};
pub use key_holders::{KeyHolderIndex, KeyHolderSet};
pub use keyring::Keyring;
pub use limits::*;
pub use payload::{
    Admit, Epoch, FileDescription, FileView, Finalize, Genesis, Holding, Holdings, Invitation, Invite, JoinRequest,
    Manifest, Payload, RemovalTarget, Remove, Retract, Revoke, Role, Withhold, Wraps,
};
pub use project_files::{Audience, MAX_PRIVATE_DESCRIPTION_BYTES, MAX_PROJECT_RECORD_BYTES, PrivateDescription};
pub use project_requests::{ProjectRequest, RequestKind};
pub use projects::{Project, ProjectAction, ProjectChange, Projects};
pub use query::{Device, File, Member};
pub use ranges::{ShareRange, ShareRanges};
pub use sends::Addressees;
pub use share_extensions::{ProjectScope, Recipient, ShareExtension, wrap_extensions};
pub use sites::{MINUTES_PER_DAY, SiteAction, SiteChange, SiteLimit, Sites, WeeklySchedule};
pub use snapshot::{FileMatch, FileSnapshot, ProjectFile, are_names_equivalent};
pub use unconfirmed::{Effect, UnconfirmedEffect};
pub use usage::{Account, Charge};
pub use version_link::LINKED_ANCESTOR_COUNT;
pub use versions::{Version, VersionStack};
