//! Queries for the admins who remove devices and decide about what those have signed.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::Validity;
use crate::payload::{Payload, RemovalTarget};
use crate::{EntryId, FileState, Log, VerifiedEntry};

/// What an unconfirmed entry does to the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    Suspension(RemovalTarget),
    /// The device is not current, but would be if the entry were confirmed.
    Admission(DeviceId),
    Share(FileId),
    Withdrawal(FileId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnconfirmedEffect {
    pub author: DeviceId,
    pub effect: Effect,
    pub entry_id: EntryId,
}

impl Log {
    /// Returns the effects of the unconfirmed entries of validly removed devices, sorted. The entries of a device that
    /// is suspended, or whose admission is unconfirmed, follow the decision about that effect.
    pub fn list_unconfirmed_effects(&self) -> Vec<UnconfirmedEffect> {
        let entries = self.entries.iter().filter(|entry| self.has_valid_removal(entry.author()));
        let effects = entries.flat_map(|entry| {
            let (author, entry_id) = (entry.author(), entry.id());
            self.list_entry_effects(entry).into_iter().map(move |effect| UnconfirmedEffect { author, effect, entry_id })
        });
        BTreeSet::from_iter(effects).into_iter().collect()
    }

    fn list_entry_effects(&self, entry: &VerifiedEntry) -> Vec<Effect> {
        // The validity of an own retraction depends on its ranges, not on its entry.
        if !entry.is_own_retraction() && self.membership.get_validity(entry) != Validity::Unconfirmed {
            return Vec::new();
        }
        let effect = match entry.decode_payload() {
            Some(Payload::Remove(removal)) => {
                let removals = self.membership.decisions().get_removals(removal.target);
                let is_suspension = removals.iter().all(|other| !other.is_valid);
                (is_suspension && removals.iter().any(|other| other.entry == *entry))
                    .then_some(Effect::Suspension(removal.target))
            }
            Some(Payload::Admit(admit)) => {
                let device_id = admit.request.device_id;
                (self.membership.get_admission_validity(device_id) == Validity::Unconfirmed
                    && !self.has_valid_removal(device_id))
                .then_some(Effect::Admission(device_id))
            }
            Some(Payload::Share { file_id, .. }) => {
                let (state, share) = self.files.get_state(file_id, &self.membership);
                (state.is_listed() && share == Some(entry)).then_some(Effect::Share(file_id))
            }
            Some(Payload::Retract(retract) | Payload::PersistentRetract(retract))
                if self.get_member_id(entry.author()) == self.get_member_id(retract.device_id) =>
            {
                let mut file_ids = self.files.list_files_in_ranges(retract.device_id, &retract.ranges);
                file_ids.retain(|&file_id| self.get_file_state(file_id) == FileState::Withdrawn);
                return file_ids.into_iter().map(Effect::Withdrawal).collect();
            }
            _ => None,
        };
        Vec::from_iter(effect)
    }

    /// Unlike [`Log::is_removed`], this is false for a device that is only suspended or lacks a valid admission.
    pub fn has_valid_removal(&self, device_id: DeviceId) -> bool {
        !self.is_current(device_id) && self.membership.iter_valid_removals(device_id).next().is_some()
    }

    /// Whether a valid removal has exactly this `target`.
    pub fn is_target_removed(&self, target: RemovalTarget) -> bool {
        self.membership.decisions().get_removals(target).iter().any(|removal| removal.is_valid)
    }

    /// Returns the known devices that a removal of `target` covers.
    pub fn list_covered_devices(&self, target: RemovalTarget) -> BTreeSet<DeviceId> {
        let admissions = self.membership.iter_devices().map(|(admission, _)| admission);
        admissions.filter(|admission| admission.is_covered_by(target)).map(|admission| admission.device_id).collect()
    }

    /// Returns the devices that `device_id` has admitted, sorted. Removed ones are included.
    pub fn list_admitted_devices(&self, device_id: DeviceId) -> Vec<DeviceId> {
        let admissions = self.membership.iter_devices().map(|(admission, _)| admission);
        let admitted =
            admissions.filter(|admission| admission.inviter == device_id && admission.device_id != device_id);
        admitted.map(|admission| admission.device_id).collect()
    }
}
