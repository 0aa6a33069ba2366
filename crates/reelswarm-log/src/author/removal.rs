//! Signs removals, and the entries with which an admin decides about what a removed device has signed.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, FileId, SigningKey};

use super::{Author, AuthorResult};
use crate::decisions::Validity;
use crate::limits::{MAX_CONFIRMED_RANGES, MAX_FINALIZED_IDS, MAX_SURVIVORS};
use crate::payload::{Finalize, Payload, RemovalTarget, Remove, Retract};
use crate::retractions::unite_ranges;
use crate::{
    AuthorError, Effect, EntryId, EntryKind, FileState, Log, ShareRange, ShareRanges, VerifiedEntry, sign_entry,
};

/// The admissions that each part of a split removal repeats. It exceeds what a member's quota permits.
const MAX_REPEATED_ADMISSIONS: usize = MAX_SURVIVORS / 2;

impl<'a> Author<'a> {
    /// Checks that this device has the authority to remove `target`.
    pub fn check_removal(&self, target: RemovalTarget) -> Result<(), AuthorError> {
        self.select_removal_key(target).map(|_| ())
    }

    /// Removes `target` and keeps every entry of it that is valid in this log. Insert the result, then call
    /// `rotate_epoch`. Shares exclude the target without that rotation too, at the cost of direct wraps.
    pub fn remove_target(&self, target: RemovalTarget) -> AuthorResult {
        let signing_key = self.select_removal_key(target)?;
        let (membership, devices) = (&self.log.membership, self.log.list_covered_devices(target));
        if devices.is_empty() || self.log.is_target_removed(target) {
            return Err(AuthorError::UnknownTarget(target));
        }
        let survivors = self.log.entries.iter().filter(|entry| {
            devices.contains(&entry.author()) && can_survive(entry) && membership.get_validity(entry) == Validity::Valid
        });
        let removals = self.sign_removals(signing_key, target, survivors.collect())?;
        let retractions = devices.iter().filter_map(|&device_id| {
            let retractions = self.log.files.get_retractions(device_id)?;
            let sibling_ranges = retractions.unite_sibling_ranges(device_id, membership);
            let mut ranges = unite_ranges(&retractions.own).union(&sibling_ranges);
            if !self.log.is_current(device_id) {
                let earlier_ranges = self.list_ranges_before_suspension(device_id).into_iter();
                ranges = sibling_ranges.union(&earlier_ranges.filter(|&range| ranges.contains_range(range)).collect());
            }
            Some((device_id, ranges))
        });
        // The confirmations go first, so that no retraction is unconfirmed in between.
        Ok([self.sign_confirmations(signing_key, removals[0].id(), retractions)?, removals].concat())
    }

    /// Makes the effects of the unconfirmed entries of the removed `target` permanent. Of its admissions, which may be a
    /// thief's, only those of `admitted_ids` are confirmed.
    pub fn confirm_entries(&self, target: RemovalTarget, admitted_ids: &[DeviceId]) -> AuthorResult {
        let signing_key = self.select_removal_key(target)?;
        let (effects, mut entries) = (self.log.list_unconfirmed_effects(), Vec::new());
        for device_id in self.list_removed_devices(target)? {
            let (mut survivors, mut ranges, mut suspended_targets) = (Vec::new(), Vec::new(), BTreeSet::new());
            for effect in effects.iter().filter(|effect| effect.author == device_id) {
                match effect.effect {
                    Effect::Suspension(target) => _ = suspended_targets.insert(target),
                    Effect::Withdrawal(id) if id.device() == device_id => ranges.push(id.share_number().into()),
                    Effect::Admission(admitted_id) if !admitted_ids.contains(&admitted_id) => {}
                    // The log cannot tell which of the conflicting shares the holders have.
                    Effect::Share(file_id) if self.log.get_file_state(file_id) == FileState::Conflicted => {}
                    _ => survivors.extend(self.log.get_entry(effect.entry_id)),
                }
            }
            // Naming a suspension as a survivor would also make its own list of survivors valid.
            entries.extend(self.remove_suspended_targets(suspended_targets)?);
            if !survivors.is_empty() || !ranges.is_empty() {
                let removals = self.sign_removals(signing_key, RemovalTarget::Device(device_id), survivors)?;
                let retractions = [(device_id, ranges.into_iter().collect())];
                entries.extend(self.sign_confirmations(signing_key, removals[0].id(), retractions)?);
                entries.extend(removals);
            }
        }
        Ok(entries)
    }

    /// Voids the unconfirmed entries of the removed `target`, and its later ones except removals. The suspended
    /// `kept_targets` are removed first, so that they never become current.
    pub fn reject_entries(&self, target: RemovalTarget, kept_targets: &[RemovalTarget]) -> AuthorResult {
        let signing_key = self.select_admin_key(false).or_else(|error| self.select_admin_key(true).or(Err(error)))?;
        let mut entries = self.remove_suspended_targets(kept_targets.iter().copied().collect())?;
        for device_id in self.list_removed_devices(target)? {
            let removal_ids = self.log.membership.iter_valid_removals(device_id).map(|removal| removal.entry.id());
            let removal_id = removal_ids.min().expect("each listed device has a valid removal");
            let removals = self.log.membership.decisions().iter_removals();
            let suspensions = removals.filter(|removal| !removal.is_valid && removal.entry.author() == device_id);
            let suspension_ids = Vec::from_iter(BTreeSet::from_iter(suspensions.map(|removal| removal.entry.id())));
            for chunk in split_list(&suspension_ids, MAX_SURVIVORS) {
                let payload = Payload::Reject { removal_id, device_id, suspension_ids: chunk.to_vec() };
                entries.push(sign_entry(signing_key, self.log.group_id(), &payload)?);
            }
        }
        Ok(entries)
    }

    /// Makes the valid removals permanent, so that every log can drop the holdings of the removed devices, and their
    /// shares that a sibling has validly retracted. Returns no entry without the group's root key.
    pub fn finalize_removals(&self) -> AuthorResult {
        let Ok(root_key) = self.select_admin_key(true) else { return Ok(Vec::new()) };
        let Log { membership, files, .. } = self.log;
        let (mut device_ids, mut entry_ids) = (Vec::new(), BTreeSet::new());
        let known_ids = membership.iter_devices().map(|(admission, _)| admission.device_id);
        for device_id in known_ids.filter(|&device_id| self.log.has_valid_removal(device_id)) {
            device_ids.extend((!self.log.is_finalized(device_id)).then_some(device_id));
            let removals = membership.iter_valid_removals(device_id).map(|removal| &removal.entry);
            let removal_ids = removals.filter(|entry| entry.author() != root_key.device_id()).map(VerifiedEntry::id);
            entry_ids.extend(removal_ids.filter(|entry_id| !membership.is_finalized(*entry_id)));
            let retractions = files.get_retractions(device_id).into_iter().flat_map(|all| &all.voidable.retractions);
            let entries = retractions.map(|retraction| &retraction.entry);
            let is_valid = |entry: &&VerifiedEntry| membership.get_sharer_validity(entry, device_id) == Validity::Valid;
            entry_ids.extend(entries.filter(is_valid).map(VerifiedEntry::id));
        }
        let (mut device_ids, mut entry_ids) = (device_ids.into_iter(), entry_ids.into_iter());
        let payloads = std::iter::repeat_with(|| Finalize {
            device_ids: device_ids.by_ref().take(MAX_FINALIZED_IDS).collect(),
            entry_ids: entry_ids.by_ref().take(MAX_FINALIZED_IDS).collect(),
        });
        payloads
            .take_while(|finalize| *finalize != Finalize::default())
            .map(|finalize| Ok(sign_entry(root_key, self.log.group_id(), &Payload::Finalize(finalize))?))
            .collect()
    }

    /// Makes a voided file live again, with a further removal of its device that names the share.
    pub fn restore_share(&self, file_id: FileId) -> AuthorResult {
        let target = RemovalTarget::Device(file_id.device());
        let signing_key = self.select_removal_key(target)?;
        self.require_state(file_id, FileState::Voided)?;
        let survivors = self.log.files.get_state(file_id, &self.log.membership).1;
        self.sign_removals(signing_key, target, Vec::from_iter(survivors))
    }

    /// Returns the share numbers that the admins who suspended `device_id` have stated as retracted.
    fn list_ranges_before_suspension(&self, device_id: DeviceId) -> Vec<ShareRange> {
        let confirmations = self.log.entries.iter().filter(|entry| entry.kind() == EntryKind::ConfirmRetractions);
        let get_ranges = |entry: &VerifiedEntry| {
            let Payload::ConfirmRetractions { removal_id, retract } = entry.decode_payload()? else { return None };
            let removal =
                self.log.membership.iter_removals(device_id).find(|removal| removal.entry.id() == removal_id)?;
            (!removal.is_valid && removal.entry.author() == entry.author() && retract.device_id == device_id)
                .then(|| retract.ranges.as_slice().to_vec())
        };
        confirmations.filter_map(get_ranges).flatten().collect()
    }

    fn select_removal_key(&self, target: RemovalTarget) -> Result<&'a SigningKey, AuthorError> {
        self.select_admin_key(self.log.membership.requires_root(target))
    }

    /// Returns the devices of `target` that have a valid removal.
    fn list_removed_devices(&self, target: RemovalTarget) -> Result<BTreeSet<DeviceId>, AuthorError> {
        let mut devices = self.log.list_covered_devices(target);
        devices.retain(|&device_id| self.log.has_valid_removal(device_id));
        if devices.is_empty() { Err(AuthorError::TargetNotRemoved(target)) } else { Ok(devices) }
    }

    /// A thief can also suspend a target that does not exist.
    fn remove_suspended_targets(&self, mut targets: BTreeSet<RemovalTarget>) -> AuthorResult {
        targets.retain(|&target| !self.log.list_covered_devices(target).is_empty());
        let removals: Result<Vec<_>, _> = targets.into_iter().map(|target| self.remove_target(target)).collect();
        Ok(removals?.concat())
    }

    /// Signs at least one `Remove`. Each names all admissions: if the parts become unconfirmed, only the entries that
    /// all of them name stay valid.
    fn sign_removals(
        &self,
        signing_key: &SigningKey,
        target: RemovalTarget,
        mut survivors: Vec<&VerifiedEntry>,
    ) -> AuthorResult {
        survivors.sort_unstable_by_key(|entry| (entry.kind(), entry.id()));
        let admission_count = survivors.partition_point(|entry| entry.kind() == EntryKind::Admit);
        let (admissions, others) = survivors.split_at(admission_count.min(MAX_REPEATED_ADMISSIONS));
        // A member's devices inherit only from each other, so removing the member needs no such list.
        let mut revoked_epochs = Vec::new();
        if let RemovalTarget::Device(device_id) = target
            && !self.log.has_valid_removal(device_id)
            && let Some(admission) = self.log.membership.iter_admissions(device_id).next()
            && let Some(Payload::Admit(admit)) = admission.entry.decode_payload()
        {
            revoked_epochs.extend(admit.inherited_epochs.iter().map(|(epoch_id, _)| *epoch_id));
        }
        split_list(others, MAX_SURVIVORS - 1 - admissions.len())
            .map(|chunk| {
                let entry_ids = admissions.iter().chain(chunk).map(|entry| entry.id());
                let survivors = Vec::from_iter(BTreeSet::from_iter(entry_ids.chain([Remove::UNCONFIRMED_MARKER])));
                let removal = Remove { target, survivors, revoked_epochs: revoked_epochs.clone() };
                Ok(sign_entry(signing_key, self.log.group_id(), &Payload::Remove(removal))?)
            })
            .collect()
    }

    fn sign_confirmations(
        &self,
        signing_key: &SigningKey,
        removal_id: EntryId,
        retractions: impl IntoIterator<Item = (DeviceId, ShareRanges)>,
    ) -> AuthorResult {
        let mut entries = Vec::new();
        for (device_id, ranges) in retractions {
            for chunk in ranges.as_slice().chunks(MAX_CONFIRMED_RANGES) {
                let retract = Retract { device_id, ranges: chunk.iter().copied().collect() };
                let payload = Payload::ConfirmRetractions { removal_id, retract };
                entries.push(sign_entry(signing_key, self.log.group_id(), &payload)?);
            }
        }
        Ok(entries)
    }
}

/// Like `chunks`, but an empty list has one chunk.
fn split_list<T>(list: &[T], max_length: usize) -> impl Iterator<Item = &[T]> {
    list.chunks(max_length).chain(list.is_empty().then_some(list))
}

/// Whether being named by a removal changes the effect of `entry`, in this release or in the one that wrote it.
fn can_survive(entry: &VerifiedEntry) -> bool {
    use EntryKind::*;
    matches!(
        entry.kind(),
        Admit | Remove | Retract | Share | Grant | ConfirmRetractions | Reject | PersistentRetract | Unknown
    )
}
