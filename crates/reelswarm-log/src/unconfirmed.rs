//! Queries for the admins who remove devices and decide about what those have signed.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::{TrustLevel, Validity};
use crate::files::have_equal_content;
use crate::payload::{Payload, RemovalTarget, Remove};
use crate::{EntryKind, FileState, Log, VerifiedEntry};

/// What an unconfirmed entry does to the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    /// The target gets no keys. It has no links either, unless the author is rejected.
    Suspension(RemovalTarget),
    /// The device is not current, but would be if the entry were confirmed.
    Admission(DeviceId),
    Share(FileId),
    Withdrawal(FileId),
    /// The unconfirmed shares of the device are hidden.
    Rejection(DeviceId),
    /// The share is hidden, although a removal may keep it.
    Revocation(FileId),
    /// The devices that have the key only through this entry cannot fetch the file by name.
    Reshare(FileId),
    /// The retracted file keeps its copies, and would be listed if the entry were confirmed.
    Restoration(FileId),
}

/// Identifies an effect across changes of the log. Several entries can have the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnconfirmedEffect {
    pub author: DeviceId,
    pub effect: Effect,
}

impl Log {
    /// Returns the sorted effects of the unconfirmed entries of validly removed devices, and of the devices that those
    /// have admitted without a confirmation. The entries of a suspended device follow the decision about its suspension.
    pub fn list_unconfirmed_effects(&self) -> Vec<UnconfirmedEffect> {
        self.list_device_effects(&self.add_dependent_devices(self.list_removed_devices()))
    }

    /// Returns the devices that have a valid removal.
    pub fn list_removed_devices(&self) -> BTreeSet<DeviceId> {
        let device_ids = self.membership.iter_devices().filter(|(_, is_current)| !is_current);
        device_ids.map(|(admission, _)| admission.device_id).filter(|&id| self.has_valid_removal(id)).collect()
    }

    /// Returns the part of [`Log::list_unconfirmed_effects`] that a decision about `target` covers.
    pub fn list_target_effects(&self, target: RemovalTarget) -> Vec<UnconfirmedEffect> {
        self.list_device_effects(&self.list_decided_devices(target))
    }

    /// Returns the devices that a decision about `target` covers: its validly removed devices, and transitively those that
    /// they have admitted and that are removed siblings or lack a valid admission.
    pub fn list_decided_devices(&self, target: RemovalTarget) -> BTreeSet<DeviceId> {
        let mut device_ids = self.list_covered_devices(target);
        device_ids.retain(|&device_id| self.has_valid_removal(device_id));
        self.add_dependent_devices(device_ids)
    }

    fn add_dependent_devices(&self, mut device_ids: BTreeSet<DeviceId>) -> BTreeSet<DeviceId> {
        let mut dependents = BTreeMap::<DeviceId, Vec<DeviceId>>::new();
        for (admission, _) in self.membership.iter_devices().filter(|(_, is_current)| !is_current) {
            let is_sibling = self.get_member_id(admission.inviter) == Some(admission.member_id);
            if admission.get_validity() != Validity::Valid
                || (is_sibling && self.has_valid_removal(admission.device_id))
            {
                dependents.entry(admission.inviter).or_default().push(admission.device_id);
            }
        }
        let mut worklist = Vec::from_iter(device_ids.iter().copied());
        while let Some(device_id) = worklist.pop() {
            worklist.extend(dependents.remove(&device_id).into_iter().flatten().filter(|id| device_ids.insert(*id)));
        }
        device_ids
    }

    fn list_device_effects(&self, device_ids: &BTreeSet<DeviceId>) -> Vec<UnconfirmedEffect> {
        let effects = self.list_effective_entries(device_ids).into_iter().flat_map(|(entry, effects)| {
            effects.into_iter().map(|effect| UnconfirmedEffect { author: entry.author(), effect })
        });
        BTreeSet::from_iter(effects).into_iter().collect()
    }

    /// Returns the unconfirmed entries of `device_ids` that have effects, with those. The order is unspecified.
    pub(crate) fn list_effective_entries(&self, device_ids: &BTreeSet<DeviceId>) -> Vec<(&VerifiedEntry, Vec<Effect>)> {
        let entries = self.entries.iter().filter(|entry| device_ids.contains(&entry.author()));
        // Only the file table has the shares and grants inside `Preserve`s. A grant can be for a sibling's file.
        let member_ids = BTreeSet::from_iter(device_ids.iter().filter_map(|&device_id| self.get_member_id(device_id)));
        let sharers = self.membership.iter_devices().filter(|(admission, _)| member_ids.contains(&admission.member_id));
        let file_ids = sharers.flat_map(|(admission, _)| self.files.list_device_files(admission.device_id));
        let file_entries = file_ids.flat_map(|file_id| {
            let grants = self.files.get_entries(file_id).iter().filter(|entry| entry.kind() == EntryKind::Grant);
            grants.chain(self.files.get_state(file_id, &self.membership).1)
        });
        (entries.filter(|entry| !matches!(entry.kind(), EntryKind::Share | EntryKind::Grant)))
            .chain(file_entries.filter(|entry| device_ids.contains(&entry.author())))
            .map(|entry| (entry, self.list_entry_effects(entry)))
            .filter(|(_, effects)| !effects.is_empty())
            .collect()
    }

    fn list_entry_effects(&self, entry: &VerifiedEntry) -> Vec<Effect> {
        let (membership, decisions) = (&self.membership, self.membership.decisions());
        // The validity of an own retraction depends on its ranges, not on its entry.
        if !entry.is_own_retraction() && membership.get_validity(entry) != Validity::Unconfirmed {
            return Vec::new();
        }
        let is_decision = || membership.get_decision_validity(entry) == Validity::Unconfirmed;
        let is_cited =
            |device_id, removal_id| membership.iter_removals(device_id).any(|removal| removal.entry.id() == removal_id);
        let effect = match entry.decode_payload() {
            Some(Payload::Remove(Remove { target, .. })) => {
                let mut removals = decisions.get_removals(target).iter().chain(decisions.get_restrictions(target));
                (!self.is_target_removed(target) && removals.any(|other| other.entry == *entry))
                    .then_some(Effect::Suspension(target))
            }
            Some(Payload::Admit(admit)) if self.has_valid_removal(entry.author()) => {
                let device_id = admit.request.device_id;
                (membership.get_admission_validity(device_id) == Validity::Unconfirmed
                    && !self.has_valid_removal(device_id))
                .then_some(Effect::Admission(device_id))
            }
            Some(Payload::Share { file_id, .. }) => {
                self.get_file_state(file_id).is_listed().then_some(Effect::Share(file_id))
            }
            Some(Payload::Grant { file_id, .. }) => (self.get_file_state(file_id).is_listed()
                && self.get_member_id(entry.author()) == self.get_member_id(file_id.device()))
            .then_some(Effect::Reshare(file_id)),
            Some(Payload::RevokeRetractions { removal_id, device_id, retract })
                if is_decision() && is_cited(device_id, removal_id) =>
            {
                let mut file_ids = self.files.list_files_in_ranges(retract.device_id, &retract.ranges);
                file_ids.retain(|&file_id| self.get_file_state(file_id) == FileState::Withdrawn);
                return file_ids.into_iter().map(Effect::Restoration).collect();
            }
            Some(Payload::Retract(retract) | Payload::PersistentRetract(retract))
                if self.get_member_id(entry.author()) == self.get_member_id(retract.device_id) =>
            {
                let is_undecided = |file_id: FileId| {
                    membership.get_own_retraction_validity(file_id.share_number()) == Validity::Unconfirmed
                        && membership.get_admission_validity(entry.author()) != Validity::Void
                };
                let mut file_ids = self.files.list_files_in_ranges(retract.device_id, &retract.ranges);
                file_ids.retain(|&file_id| {
                    self.get_file_state(file_id) == FileState::Withdrawn
                        && (!entry.is_own_retraction() || is_undecided(file_id))
                });
                return file_ids.into_iter().map(Effect::Withdrawal).collect();
            }
            Some(Payload::Reject { removal_id, device_id, .. }) if is_decision() => (is_cited(device_id, removal_id)
                && !self.has_valid_reject(device_id))
            .then_some(Effect::Rejection(device_id)),
            Some(Payload::Revoke(revoke)) if is_decision() && is_cited(revoke.device_id, revoke.removal_id) => {
                let entry_ids = BTreeSet::from_iter(revoke.entry_ids);
                let is_hidden = |share: &VerifiedEntry| {
                    entry_ids.contains(&share.id()) && membership.get_trust_level(share) == TrustLevel::Disputed
                };
                let mut file_ids = self.files.list_device_files(revoke.device_id);
                file_ids.retain(|&file_id| matches!(self.files.get_state(file_id, membership), (FileState::Voided, Some(share)) if is_hidden(share)));
                return file_ids.into_iter().map(Effect::Revocation).collect();
            }
            _ => None,
        };
        Vec::from_iter(effect)
    }

    /// Whether a valid `Reject` of `device_id` cites one of its valid or unconfirmed removals.
    pub fn has_valid_reject(&self, device_id: DeviceId) -> bool {
        self.membership
            .iter_removals(device_id)
            .any(|removal| self.membership.decisions().has_valid_reject(removal, device_id))
    }

    /// Whether `file_id` is voided only by a decision that is not fully valid, and may therefore be a thief's.
    pub fn is_share_disputed(&self, file_id: FileId) -> bool {
        let is_disputed = |entry: &VerifiedEntry| {
            entry.kind() == EntryKind::Share && self.membership.get_trust_level(entry) == TrustLevel::Disputed
        };
        self.get_file_state(file_id) == FileState::Voided && self.files.get_entries(file_id).iter().any(is_disputed)
    }

    /// Returns the `Share` that a restoration of `file_id` makes valid, unless the candidates differ in content.
    ///
    /// A stolen device can put a second share of a compacted file into a `Preserve`, so those of current devices
    /// count. Once all of these have been removed too, those of other members do.
    pub fn find_restorable_share(&self, file_id: FileId) -> Option<&VerifiedEntry> {
        if !self.files.is_compacted(file_id) {
            return self.files.get_state(file_id, &self.membership).1.filter(|entry| entry.kind() == EntryKind::Share);
        }
        let list_shares = |is_trusted: &dyn Fn(DeviceId) -> bool| {
            let shares = self.files.get_entries(file_id).iter().filter(|entry| entry.kind() == EntryKind::Share);
            Vec::from_iter(
                shares.filter(|share| self.files.get_preservers(share.id()).iter().any(|&id| is_trusted(id))),
            )
        };
        let mut shares = list_shares(&|id| self.is_current(id));
        if shares.is_empty() {
            shares = list_shares(&|id| !self.membership.have_common_member(id, file_id.device()));
        }
        shares.first().copied().filter(|first| shares.iter().all(|other| have_equal_content(first, other)))
    }

    /// Returns the `Grant`s of `file_id` by removed devices of its sharer that are not valid.
    ///
    /// An admin that has undone the share has seen it, so the removals name the grants that existed then. A void one was
    /// rejected by itself, and is left out.
    pub fn list_restorable_grants(&self, file_id: FileId) -> Vec<&VerifiedEntry> {
        let (membership, entries) = (&self.membership, self.files.get_entries(file_id));
        let is_share_undone = !self.files.is_compacted(file_id)
            && (membership.iter_removals(file_id.device()))
                .flat_map(|removal| membership.decisions().get_revocations(removal, file_id.device()))
                .any(|revocation| revocation.is_valid && entries.iter().any(|entry| revocation.has_entry(entry.id())));
        let is_restorable = |entry: &&VerifiedEntry| {
            entry.kind() == EntryKind::Grant
                && self.get_member_id(entry.author()) == self.get_member_id(file_id.device())
                && self.has_valid_removal(entry.author())
                && match membership.get_validity(entry) {
                    Validity::Valid => false,
                    Validity::Unconfirmed => true,
                    Validity::Void => !is_share_undone,
                }
        };
        entries.iter().filter(is_restorable).collect()
    }

    /// Unlike [`Log::is_removed`], this is false for a device that is only suspended or lacks a valid admission.
    pub fn has_valid_removal(&self, device_id: DeviceId) -> bool {
        !self.is_current(device_id) && self.membership.iter_valid_removals(device_id).next().is_some()
    }

    /// Whether only unconfirmed removals keep `device_id` from being current.
    pub fn is_suspended(&self, device_id: DeviceId) -> bool {
        !self.is_current(device_id)
            && !self.has_valid_removal(device_id)
            && self.membership.get_admission_validity(device_id) == Validity::Valid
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
