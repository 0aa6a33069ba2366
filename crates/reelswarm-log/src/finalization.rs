//! Folds `Finalize` entries, with which the root key lets the log compact what removed devices leave behind.
//!
//! An admin's removal and a sibling's retraction can both be voided later, so neither may drop an entry by itself.
//! Nothing voids an entry of the root key, or one that it has finalized. It only confirms: a removal by a device that is
//! no admin, or a retraction by another member, stays without effect.

use std::collections::HashSet;

use reelswarm_crypto::DeviceId;

use crate::payload::{Finalize, Payload};
use crate::{EntryKind, Log, LogChange, VerifiedEntry};

#[derive(Clone, Default)]
pub(crate) struct Finalizations {
    device_ids: HashSet<DeviceId>,
    /// Finalized retractions that have not been applied, because their author is not known to be a sibling of the
    /// sharing device.
    unapplied_retractions: Vec<VerifiedEntry>,
}

impl Log {
    /// A finalized device is current until its removal arrives, but it can never hold a file.
    pub fn is_finalized(&self, device_id: DeviceId) -> bool {
        self.finalizations.device_ids.contains(&device_id)
    }

    pub(crate) fn add_finalization(&mut self, finalizer: &VerifiedEntry, finalize: Finalize, change: &mut LogChange) {
        for device_id in finalize.device_ids {
            self.finalizations.device_ids.insert(device_id);
            // The removal may not have arrived yet.
            if self.is_current(device_id) {
                self.holdings.set_indexed(device_id, false);
                change.is_validity_changed = true;
            }
            change.dropped.extend(self.holdings.take_slots(device_id));
        }
        for entry_id in finalize.entry_ids {
            let stored_entry = self.get_entry(entry_id).cloned();
            if self.membership.finalize_entry(entry_id, stored_entry.as_ref(), finalizer) {
                self.finalizations.unapplied_retractions.extend(stored_entry);
            }
        }
    }

    /// Ends an insertion: applies the finalized retractions for which `change` has supplied the last missing entry.
    pub(crate) fn apply_finalized_retractions(&mut self, change: &mut LogChange) {
        use EntryKind::{Admit, Finalize, Retract};
        let unapplied_retractions = &mut self.finalizations.unapplied_retractions;
        if !change.added.iter().any(|entry| matches!(entry.kind(), Admit | Retract | Finalize)) {
            return;
        }
        unapplied_retractions
            .extend(change.added.iter().filter(|entry| self.membership.is_finalized(entry.id())).cloned());
        unapplied_retractions.retain(|entry| {
            let Some(Payload::Retract(retract)) = entry.decode_payload() else { return false };
            let is_sibling = self.membership.have_common_member(entry.author(), retract.device_id);
            if is_sibling {
                self.files.finalize_retraction(entry, &retract, change);
            }
            !is_sibling
        });
    }
}
