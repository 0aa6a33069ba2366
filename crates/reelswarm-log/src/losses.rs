//! The shares that have failed after sealing, because their only copy was lost before they were saved.
//!
//! A `Loss` changes no list and is never compacted, so that releases that ignore it keep the same index and entries (I15).

use std::collections::BTreeMap;

use reelswarm_crypto::FileId;

use crate::decisions::Validity;
use crate::{FileState, Log, VerifiedEntry};

/// The highest version and flag of each file's `Loss` entries, with that entry.
pub(crate) type LossTable = BTreeMap<FileId, ((u64, bool), VerifiedEntry)>;

impl Log {
    pub(crate) fn add_loss(&mut self, entry: &VerifiedEntry, file_id: FileId, value: (u64, bool)) {
        if self.losses.get(&file_id).is_none_or(|(other, _)| *other < value) {
            self.losses.insert(file_id, (value, entry.clone()));
        }
    }

    /// Whether the sharing device reports the live `file_id` as lost, and no device lists a copy. The latter protects a
    /// saved file from a sharing device that was restored from a backup. Its own copy counts only with the epochs of its key.
    pub fn is_share_lost(&self, file_id: FileId) -> bool {
        self.losses.get(&file_id).is_some_and(|((_, is_lost), entry)| {
            *is_lost
                && self.membership.get_validity(entry) == Validity::Valid
                && self.get_file_state(file_id) == FileState::Live
                && (self.list_holders(file_id).into_iter())
                    .all(|(id, _)| id == file_id.device() && !self.has_dependencies(file_id))
        })
    }
}
