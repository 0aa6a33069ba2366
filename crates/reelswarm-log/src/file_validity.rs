//! Which files depend on an unconfirmed entry, and how much of them the group takes from removed devices (I13).

use reelswarm_crypto::FileId;

use crate::decisions::Validity;
use crate::{EntryKind, FileState, Keyring, Log, VerifiedEntry};

impl Log {
    /// Whether an unconfirmed `Share` lists `file_id`, or an unconfirmed retraction or decision hides it.
    pub fn is_file_unconfirmed(&self, file_id: FileId) -> bool {
        let (state, entry) = self.files.get_state(file_id, &self.membership);
        entry.is_some_and(|entry| self.is_state_unconfirmed(state, entry))
    }

    /// `entry` describes the file that has `state`.
    pub(crate) fn is_state_unconfirmed(&self, state: FileState, entry: &VerifiedEntry) -> bool {
        state == FileState::Withdrawn
            || (state == FileState::Voided && entry.file_id().is_some_and(|file_id| self.is_share_disputed(file_id)))
            || (state.is_listed() && self.membership.get_validity(entry) != Validity::Valid)
    }

    /// Whether the retraction of `file_id` is not valid, or the log has a `Share` of it and none that is valid.
    pub fn is_recovery_unconfirmed(&self, file_id: FileId) -> bool {
        !self.is_validly_retracted(file_id)
            || self.get_share_validity(file_id).is_some_and(|validity| validity != Validity::Valid)
    }

    /// Whether a current device takes a copy of `file_id` from a removed one. It takes no void share. The unconfirmed
    /// shares of one member that the group holds or takes total at most `max_unconfirmed_bytes`, unless current devices
    /// held more before.
    pub fn is_rescuable(&self, file_id: FileId, max_unconfirmed_bytes: u64) -> bool {
        (matches!(self.get_file_state(file_id), FileState::Live | FileState::Withdrawn)
            || self.is_share_disputed(file_id))
            && match self.get_share_validity(file_id) {
                Some(Validity::Valid) => true,
                Some(Validity::Unconfirmed) => self.fits_unconfirmed_limit(file_id, max_unconfirmed_bytes),
                Some(Validity::Void) | None => false,
            }
    }

    /// Charges the shares that have a holder first, and the others by ID. Every device thus accepts the same files, and
    /// concurrent uploads to many devices gain nothing.
    fn fits_unconfirmed_limit(&self, file_id: FileId, max_unconfirmed_bytes: u64) -> bool {
        let member_id = self.get_member_id(file_id.device());
        let file_ids = self.iter_unconfirmed_files().filter(|&other_id| {
            self.get_member_id(other_id.device()) == member_id
                && self.get_share_validity(other_id) == Some(Validity::Unconfirmed)
        });
        let mut files = Vec::from_iter(file_ids.map(|other_id| (self.list_holders(other_id).is_empty(), other_id)));
        files.sort_unstable();
        let mut charged_bytes = 0_u64;
        for (lacks_holder, other_id) in files {
            // A second `Share` with a smaller size must not lower the charge.
            let sizes = self.iter_shares(other_id).filter_map(|share| Some(share.view_file()?.size_bytes));
            let total_bytes = charged_bytes.saturating_add(sizes.max().unwrap_or(0));
            let is_accepted = !lacks_holder || total_bytes <= max_unconfirmed_bytes;
            if other_id == file_id {
                return is_accepted;
            } else if is_accepted {
                charged_bytes = total_bytes;
            }
        }
        false
    }

    /// A disputed share counts as unconfirmed, because a thief may have hidden it.
    fn get_share_validity(&self, file_id: FileId) -> Option<Validity> {
        if self.is_share_disputed(file_id) {
            return Some(Validity::Unconfirmed);
        }
        self.iter_shares(file_id).map(|share| self.membership.get_validity(share)).max()
    }

    fn iter_shares(&self, file_id: FileId) -> impl Iterator<Item = &VerifiedEntry> {
        self.files.get_entries(file_id).iter().filter(|entry| entry.kind() == EntryKind::Share)
    }
}

impl Keyring {
    /// Whether this device has the key of `file_id` only through unconfirmed entries.
    pub fn is_file_key_unconfirmed(&self, log: &Log, file_id: FileId) -> bool {
        let (valid_entries, unconfirmed_entries): (Vec<_>, Vec<_>) = (log.list_file_entries(file_id).into_iter())
            .partition(|entry| log.membership.get_validity(entry) == Validity::Valid);
        !unconfirmed_entries.is_empty()
            && self.recover_file_key(log, &valid_entries).is_none()
            && self.recover_file_key(log, &unconfirmed_entries).is_some()
    }
}
