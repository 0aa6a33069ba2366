//! Decides from the log whether a transfer may continue.

use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_log::{FileState, Log};

use super::TransferKind;
use crate::error::ErrorClass;
use crate::replica::Replica;

/// How long a transfer waits for the `Share` of a removed device's offer: the time in which the group converges (P1).
pub const MISSING_SHARE_TIMEOUT: Duration = Duration::from_secs(30);

/// The entries of a file that have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileProgress {
    Unknown,
    Offered,
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailability {
    #[error("this device was removed from the group")]
    Removed,
    #[error("it was retracted, or its share failed")]
    Withdrawn,
    #[error("its sharer signed two different contents for it")]
    Conflicted,
    /// The log has the offer and the removal of its device, but neither a `Share` nor a holder. Entries arrive in any
    /// order, so this is final only after [`MISSING_SHARE_TIMEOUT`].
    #[error("its sharing device was removed before it completed the share")]
    Interrupted,
}

impl Unavailability {
    pub fn classify(self) -> ErrorClass {
        if self == Self::Removed { ErrorClass::NotPermitted } else { ErrorClass::UnknownFile }
    }
}

pub fn check_availability(
    replica: &Replica,
    file_id: FileId,
    kind: TransferKind,
) -> Result<FileProgress, Unavailability> {
    if replica.is_removed() { Err(Unavailability::Removed) } else { find_file_progress(replica.log(), file_id, kind) }
}

/// A file that an admin can restore is still replicated, but no user gets it.
pub fn find_file_progress(log: &Log, file_id: FileId, kind: TransferKind) -> Result<FileProgress, Unavailability> {
    let is_replicated = matches!(kind, TransferKind::Replica | TransferKind::Rescue);
    let has_entry = || log.get_file(file_id).is_some();
    match log.get_file_state(file_id) {
        FileState::Offered if has_entry() => Ok(FileProgress::Offered),
        FileState::Live if has_entry() => Ok(FileProgress::Shared),
        FileState::Unknown | FileState::Offered | FileState::Live => Ok(FileProgress::Unknown),
        state if is_replicated && state.is_restorable() && has_entry() => Ok(FileProgress::Shared),
        FileState::Conflicted => Err(Unavailability::Conflicted),
        // An `Abandon` would have compacted the offer. A device announces a copy only once it has the `Share`.
        FileState::Abandoned if has_entry() => match log.list_holders(file_id).is_empty() {
            true => Err(Unavailability::Interrupted),
            false => Ok(FileProgress::Unknown),
        },
        FileState::Abandoned | FileState::Retracted | FileState::Voided | FileState::Withdrawn => {
            Err(Unavailability::Withdrawn)
        }
    }
}
