//! The policy of a transfer: when it may run, which space it reserves, when it is retried, and which role it gives its
//! file in the swarm. A driver executes each [`Step`] and reports the result.

mod availability;
mod file_uses;
mod read_windows;
#[cfg(test)]
mod tests;

use reelswarm_crypto::FileId;

pub use self::availability::{
    FileProgress, MISSING_SHARE_TIMEOUT, Unavailability, check_availability, find_file_progress,
};
pub use self::file_uses::{ExchangeChange, FileUse, FileUses, Phase};
pub use self::read_windows::{MAX_READER_BYTES, ReadWindows, ReaderId};
use crate::replica::{Event, Replica, SpacePurpose};

/// A copy that loses pieces this many times during one transfer is on a failing disk.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TransferKind {
    /// Seals the user's source into the store.
    Seal,
    /// Completes or repairs the sealed copy, for a pin or a `seed`.
    Replica,
    /// Writes only the user's output.
    Output,
    /// Stores the upload of a removed device.
    Rescue,
}

impl TransferKind {
    /// The driver replaces [`SpacePurpose::Fetch`] for an output on another volume.
    pub fn get_space_purpose(self) -> SpacePurpose {
        match self {
            Self::Seal => SpacePurpose::Share,
            Self::Replica => SpacePurpose::Store,
            Self::Output => SpacePurpose::Fetch,
            Self::Rescue => SpacePurpose::Rescue,
        }
    }

    /// Returns what the driver reports after the last step, while it holds the lease. A seal ends with a command.
    pub fn build_completion_event(self, file_id: FileId) -> Option<Event> {
        match self {
            Self::Seal => None,
            Self::Output => Some(Event::OutputPublished(file_id)),
            Self::Replica | Self::Rescue => Some(Event::CopyCompleted { file_id, should_seed: self == Self::Rescue }),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Obtain a lease, which lasts until the transfer ends.
    Reserve,
    /// Open or create the copy, and add the file to the swarm.
    Open,
    /// Wait until the copy has every piece.
    Transfer,
    /// Check the pieces against the manifest root, and sync them.
    Commit,
    Finish,
}

/// Why a step has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepFailure {
    /// A piece was corrupt or missing, or the copy was deleted. The pieces that remain are kept.
    LostPieces,
    /// A full or failing volume, or content that its sharer signed wrongly.
    Other,
}

/// One seal or fetch of one file.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    file_id: FileId,
    kind: TransferKind,
    step: Step,
    attempt_count: usize,
}

impl Transfer {
    pub fn new(file_id: FileId, kind: TransferKind) -> Self {
        Self { file_id, kind, step: Step::Reserve, attempt_count: 1 }
    }

    /// Returns the step to execute, or `None` while that waits for an entry. An error ends the transfer, also during a
    /// step, so poll after each change of the log.
    pub fn poll_step(&self, replica: &Replica) -> Result<Option<Step>, Unavailability> {
        let is_ready = match check_availability(replica, self.file_id, self.kind)? {
            FileProgress::Unknown => false,
            FileProgress::Offered => self.step < Step::Commit || self.kind == TransferKind::Seal,
            FileProgress::Shared => true,
        };
        Ok(is_ready.then_some(self.step))
    }

    pub fn complete_step(&mut self) {
        self.step = match self.step {
            Step::Reserve => Step::Open,
            Step::Open => Step::Transfer,
            Step::Transfer => Step::Commit,
            Step::Commit | Step::Finish => Step::Finish,
        };
    }

    /// Returns whether the transfer continues. A seal never does: its source may have changed (invariant I8).
    pub fn retry_step(&mut self, failure: StepFailure) -> bool {
        let can_retry = failure == StepFailure::LostPieces
            && self.kind != TransferKind::Seal
            && self.attempt_count < MAX_ATTEMPT_COUNT;
        if can_retry {
            (self.step, self.attempt_count) = (self.step.min(Step::Open), self.attempt_count + 1);
        }
        can_retry
    }
}
