//! Signs the entries with which an admin decides about what a removed device has signed.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId, SigningKey};

use super::{Author, AuthorResult};
use crate::decisions::Validity;
use crate::limits::MAX_CONFIRMED_RANGES;
use crate::payload::{Payload, RemovalTarget, Retract, Revoke};
use crate::{AuthorError, Effect, EntryId, FileChange, FileState, ShareRanges, UnconfirmedEffect, VerifiedEntry};

/// The changes in one `Revoke`, which leaves room for several entries of each.
const MAX_REVOKED_CHANGES: usize = 256;

impl Author<'_> {
    /// Makes those of `effects` permanent that are still unconfirmed, and no others. The effects of a device without a
    /// valid removal follow its admission.
    pub fn confirm_effects(&self, effects: &[UnconfirmedEffect]) -> AuthorResult {
        let signing_key = self.select_decision_key()?;
        let selected_effects = BTreeSet::from_iter(effects.iter().copied());
        let author_ids = effects.iter().map(|effect| effect.author).filter(|&id| self.log.has_valid_removal(id));
        // The survivors and the own retracted ranges of each author.
        let mut confirmations = BTreeMap::<DeviceId, (Vec<_>, Vec<_>)>::new();
        let (mut suspended_targets, mut rejected_ids, mut undone) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (entry, entry_effects) in self.log.list_effective_entries(&author_ids.collect()) {
            let author = entry.author();
            let is_selected =
                |effect: &Effect| selected_effects.contains(&UnconfirmedEffect { author, effect: *effect });
            let is_whole_entry_selected = entry_effects.iter().all(is_selected);
            for effect in entry_effects.into_iter().filter(is_selected) {
                self.select_removal_key(RemovalTarget::Device(author))?;
                match effect {
                    // A decision is signed again. As a survivor, it would also count with the lists that a thief chose.
                    Effect::Suspension(target) => _ = suspended_targets.insert(target),
                    Effect::Rejection(device_id) => _ = rejected_ids.insert(device_id),
                    Effect::Revocation(file_id) => {
                        undone.push(FileChange { author: file_id.device(), file_id, is_retraction: false })
                    }
                    Effect::Restoration(file_id) => {
                        if let Some(Payload::RevokeRetractions { device_id, .. }) = entry.decode_payload() {
                            undone.push(FileChange { author: device_id, file_id, is_retraction: true })
                        }
                    }
                    Effect::Withdrawal(file_id) if entry.is_own_retraction() => {
                        confirmations.entry(author).or_default().1.push(file_id.share_number().into())
                    }
                    // The log cannot tell which of the conflicting shares the holders have.
                    Effect::Share(file_id) if self.log.get_file_state(file_id) == FileState::Conflicted => {}
                    _ if is_whole_entry_selected => confirmations.entry(author).or_default().0.push(entry),
                    _ => {}
                }
            }
        }
        let mut entries = self.remove_suspended_targets(suspended_targets, &mut rejected_ids)?;
        for device_id in rejected_ids {
            entries.extend(self.reject_device(signing_key, device_id, &BTreeSet::new())?);
        }
        entries.extend(self.undo_changes(&undone)?);
        for (device_id, (survivors, ranges)) in confirmations {
            let target = RemovalTarget::Device(device_id);
            let signing_key = self.select_removal_key(target)?;
            let removals = self.sign_removals(signing_key, target, survivors)?;
            entries.extend(self.sign_confirmations(
                signing_key,
                removals[0].id(),
                device_id,
                &ranges.into_iter().collect(),
            )?);
            entries.extend(removals);
        }
        Ok(entries)
    }

    /// Voids the present and future unconfirmed entries of the devices that a decision about `target` covers. Of their
    /// removals, only the suspensions in `effects` end, and the others become restrictions. The suspended `kept_targets` are
    /// removed. They stay restricted too, so they get no keys from a device that receives the `Reject` first.
    pub fn reject_entries(
        &self,
        target: RemovalTarget,
        effects: &[UnconfirmedEffect],
        kept_targets: &[RemovalTarget],
    ) -> AuthorResult {
        let signing_key = self.select_decision_key()?;
        let mut device_ids = self.log.list_decided_devices(target);
        // The rejection of its inviter voids the entries of a device whose admission is unconfirmed.
        device_ids.retain(|&device_id| self.log.has_valid_removal(device_id));
        if device_ids.is_empty() {
            return Err(AuthorError::TargetNotRemoved(target));
        }
        let mut entries =
            self.remove_suspended_targets(kept_targets.iter().copied().collect(), &mut BTreeSet::new())?;
        let is_kept = |effect| matches!(effect, Effect::Suspension(target) if kept_targets.contains(&target));
        let effects = effects.iter().copied().filter(|effect| !is_kept(effect.effect)).collect();
        for device_id in device_ids {
            entries.extend(self.reject_device(signing_key, device_id, &effects)?);
        }
        Ok(entries)
    }

    /// Voids `changes` of removed or suspended devices, whether or not their removals keep them.
    pub fn undo_changes(&self, changes: &[FileChange]) -> AuthorResult {
        let mut entries = Vec::new();
        for device_id in BTreeSet::from_iter(changes.iter().map(|change| change.author)) {
            let target = RemovalTarget::Device(device_id);
            let signing_key = self.select_removal_key(target)?;
            let removal_id = self.select_cited_removal(device_id).ok_or(AuthorError::TargetNotRemoved(target))?;
            let changes = Vec::from_iter(changes.iter().copied().filter(|change| change.author == device_id));
            entries.extend(self.sign_revocations(signing_key, removal_id, device_id, &changes, None)?);
        }
        Ok(entries)
    }

    pub(super) fn sign_revocations(
        &self,
        signing_key: &SigningKey,
        removal_id: EntryId,
        device_id: DeviceId,
        changes: &[FileChange],
        marker: Option<EntryId>,
    ) -> AuthorResult {
        // A restoration overrides an earlier `Revoke` for good, so listing those gives a repetition a new ID.
        let mut earlier_ids = self.list_revocation_ids(RemovalTarget::Device(device_id));
        let exclusive_ids = self.log.list_exclusive_entries(changes);
        // The size of discards of one file each would otherwise grow with their number.
        let lists_change = |entry_id| match self.log.get_entry(entry_id).and_then(VerifiedEntry::decode_payload) {
            Some(Payload::Revoke(revoke)) => revoke.entry_ids.iter().any(|id| exclusive_ids.contains(id)),
            _ => false,
        };
        earlier_ids.retain(|&entry_id| marker.is_none() || lists_change(entry_id));
        let mut shared_ranges = BTreeMap::<DeviceId, Vec<_>>::new();
        for &change in changes {
            if self.log.list_change_entries(change).iter().any(|entry| !exclusive_ids.contains(&entry.id())) {
                shared_ranges.entry(change.file_id.device()).or_default().push(change.file_id.share_number().into());
            }
        }
        let range_payloads = shared_ranges.iter().flat_map(|(&sharer_id, ranges)| {
            ranges.chunks(MAX_CONFIRMED_RANGES).map(move |chunk| Payload::RevokeRetractions {
                removal_id,
                device_id,
                retract: Retract { device_id: sharer_id, ranges: chunk.iter().copied().collect() },
            })
        });
        let payloads = changes.chunks(MAX_REVOKED_CHANGES).filter_map(|changes| {
            let entries = changes.iter().flat_map(|change| self.log.list_change_entries(*change));
            let entry_ids = BTreeSet::from_iter(entries.map(VerifiedEntry::id).filter(|id| exclusive_ids.contains(id)));
            let own_retractions = changes.iter().filter(|change| self.log.is_own_retraction(**change));
            let ranges: ShareRanges = own_retractions.map(|change| change.file_id.share_number().into()).collect();
            (!entry_ids.is_empty() || !ranges.as_slice().is_empty()).then(|| {
                let entry_ids = entry_ids.into_iter().chain(earlier_ids.iter().copied()).chain(marker).collect();
                Payload::Revoke(Revoke { removal_id, device_id, entry_ids, ranges })
            })
        });
        self.sign_decisions(signing_key, payloads.chain(range_payloads))
    }

    /// Makes the void or unconfirmed share and grants of `file_id` valid, with further removals of their authors that name them.
    /// The caller checks that a discarded file still has a copy.
    pub fn restore_share(&self, file_id: FileId) -> AuthorResult {
        let (log, target) = (self.log, RemovalTarget::Device(file_id.device()));
        self.check_removal(target)?;
        let (actual, share) = (log.get_file_state(file_id), log.find_restorable_share(file_id));
        let actual = if log.is_discarded(file_id) { FileState::Voided } else { actual };
        let is_unconfirmed = |share| {
            log.has_valid_removal(file_id.device()) && log.membership.get_validity(share) == Validity::Unconfirmed
        };
        let mut survivors = log.list_restorable_grants(file_id);
        match share {
            // Restoring the share of a suspended device would remove that device.
            _ if actual == FileState::Voided && log.is_suspended(file_id.device()) => {
                return Err(AuthorError::TargetNotRemoved(target));
            }
            Some(share) if actual == FileState::Voided || (actual == FileState::Live && is_unconfirmed(share)) => {
                survivors.push(share)
            }
            None if actual == FileState::Voided => return Err(AuthorError::NoRestorableShare(file_id)),
            _ if actual == FileState::Live && !survivors.is_empty() => {}
            _ => return Err(AuthorError::UnexpectedFileState { file_id, actual, expected: FileState::Voided }),
        }
        survivors.sort_by_key(|entry| entry.author());
        let mut entries = Vec::new();
        for survivors in survivors.chunk_by(|left, right| left.author() == right.author()) {
            let target = RemovalTarget::Device(survivors[0].author());
            // Without the root key, only the grants of a sibling that was an admin are left out.
            if let Ok(signing_key) = self.select_removal_key(target) {
                entries.extend(self.sign_removals(signing_key, target, survivors.to_vec())?);
            }
        }
        Ok(entries)
    }

    /// Prefers a valid removal of `device_id` to a suspension.
    fn select_cited_removal(&self, device_id: DeviceId) -> Option<EntryId> {
        let removals = self.log.membership.iter_removals(device_id);
        removals.map(|removal| (!removal.is_valid, removal.entry.id())).min().map(|(_, removal_id)| removal_id)
    }

    /// Prefers this device's own key, and otherwise uses the root key.
    fn select_decision_key(&self) -> Result<&SigningKey, AuthorError> {
        self.select_admin_key(false).or_else(|error| self.select_admin_key(true).or(Err(error)))
    }

    /// Signs nothing if `device_id` is already rejected and has no suspension among `effects`.
    fn reject_device(
        &self,
        signing_key: &SigningKey,
        device_id: DeviceId,
        effects: &BTreeSet<UnconfirmedEffect>,
    ) -> AuthorResult {
        let membership = &self.log.membership;
        let suspensions = membership.decisions().iter_removals().filter(|removal| {
            let effect = UnconfirmedEffect { author: device_id, effect: Effect::Suspension(removal.payload.target) };
            !removal.is_valid && removal.entry.author() == device_id && effects.contains(&effect)
        });
        let suspension_ids = Vec::from_iter(BTreeSet::from_iter(suspensions.map(|removal| removal.entry.id())));
        match self.select_cited_removal(device_id) {
            Some(removal_id) if !suspension_ids.is_empty() || !membership.is_rejected(device_id) => {
                self.sign_rejections(signing_key, removal_id, device_id, &suspension_ids)
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Rejects those of `rejected_ids` that the new removals cover, and takes them out of that set.
    fn remove_suspended_targets(
        &self,
        targets: BTreeSet<RemovalTarget>,
        rejected_ids: &mut BTreeSet<DeviceId>,
    ) -> AuthorResult {
        let mut entries = Vec::new();
        for target in targets {
            let device_ids = self.log.list_covered_devices(target);
            // A thief can also suspend a target that does not exist.
            if device_ids.is_empty() {
                continue;
            }
            let removals = self.remove_target(target)?;
            let removal_id = removals.last().expect("a removal has at least one entry").id();
            for device_id in device_ids.into_iter().filter(|device_id| rejected_ids.remove(device_id)) {
                entries.extend(self.sign_rejections(self.select_removal_key(target)?, removal_id, device_id, &[])?);
            }
            entries.extend(removals);
        }
        Ok(entries)
    }
}
