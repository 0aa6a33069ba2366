//! Which files depend on an unconfirmed entry, and how much of them the group takes from removed devices (I13).

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::{TrustLevel, Validity};
use crate::{EntryKind, FileState, Keyring, Log, RemovalTarget, VerifiedEntry};

impl Log {
    /// Whether an unconfirmed or restricted entry lists or offers `file_id`, or an unconfirmed retraction or decision hides it.
    pub fn is_file_unconfirmed(&self, file_id: FileId) -> bool {
        let (state, entry) = self.files.get_state(file_id, &self.membership);
        entry.is_some_and(|entry| self.is_state_unconfirmed(state, entry))
    }

    /// `entry` describes the file that has `state`.
    pub(crate) fn is_state_unconfirmed(&self, state: FileState, entry: &VerifiedEntry) -> bool {
        let (membership, author) = (&self.membership, entry.author());
        match state {
            // No decision covers the retractions of a device whose admission is void, and none would list its void shares.
            FileState::Withdrawn => {
                membership.get_admission_validity(author) != Validity::Void
                    || membership.get_validity(entry) != Validity::Void
            }
            FileState::Voided => entry.file_id().is_some_and(|file_id| self.is_share_disputed(file_id)),
            // A restriction may be an honest removal, so what it does not name resolves no name and is no latest version.
            FileState::Live | FileState::Conflicted | FileState::Offered => {
                !self.may_receive_keys(author) && membership.get_trust_level(entry) != TrustLevel::Valid
            }
            FileState::Unknown | FileState::Abandoned | FileState::Retracted => false,
        }
    }

    /// Whether the retraction of `file_id` is not valid, or the log has a `Share` of it and none that is valid.
    pub fn is_recovery_unconfirmed(&self, file_id: FileId) -> bool {
        if self.is_discarded(file_id) {
            let is_valid = |share| self.membership.get_trust_level_before_discard(share) == TrustLevel::Valid;
            return !self.iter_shares(file_id).all(is_valid);
        }
        !self.is_validly_retracted(file_id)
            || self.get_share_validity(file_id).is_some_and(|validity| validity != Validity::Valid)
    }

    /// Whether a current device takes a copy of `file_id` from the removed `uploader`. It takes a void share only from
    /// another member, whose copy shows that the share may have been saved. The unconfirmed shares of one member that
    /// the group holds or takes total at most `max_bytes`, unless current devices held more before. So do the void ones.
    pub fn is_rescuable(&self, file_id: FileId, uploader: DeviceId, max_bytes: u64) -> bool {
        let state = self.get_file_state(file_id);
        (state == FileState::Live || state.is_restorable())
            && self.get_share_validity(file_id).is_some_and(|validity| {
                validity == Validity::Valid
                    || (!self.is_own_void_share(file_id, uploader) && self.fits_limit(file_id, validity, max_bytes))
            })
    }

    /// Whether an admin has voided the share of `file_id`, and `device_id` belongs to its sharer.
    pub fn is_own_void_share(&self, file_id: FileId, device_id: DeviceId) -> bool {
        self.get_share_validity(file_id) == Some(Validity::Void)
            && self.get_member_id(device_id) == self.get_member_id(file_id.device())
    }

    /// Charges the shares that have a holder first, and the others by ID. Every device thus accepts the same files, and
    /// concurrent uploads to many devices gain nothing.
    fn fits_limit(&self, file_id: FileId, validity: Validity, max_bytes: u64) -> bool {
        let target = self.get_member_id(file_id.device()).map(RemovalTarget::Member);
        let device_ids = target.into_iter().flat_map(|target| self.list_covered_devices(target));
        let file_ids = device_ids.flat_map(|device_id| self.list_device_files(device_id)).filter(|&other_id| {
            self.get_share_validity(other_id) == Some(validity) && self.get_file_state(other_id) != FileState::Retracted
        });
        let mut files = Vec::from_iter(file_ids.map(|other_id| (self.list_holders(other_id).is_empty(), other_id)));
        files.sort_unstable();
        let mut charged_bytes = 0_u64;
        for (lacks_holder, other_id) in files {
            // A second `Share` with a smaller size must not lower the charge.
            let sizes = self.iter_shares(other_id).filter_map(|share| Some(share.view_file()?.size_bytes));
            let total_bytes = charged_bytes.saturating_add(sizes.max().unwrap_or(0));
            let is_accepted = !lacks_holder || total_bytes <= max_bytes;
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
