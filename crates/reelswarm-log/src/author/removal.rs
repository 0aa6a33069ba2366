//! Signs removals and their finalization.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, SigningKey};

use super::{Author, AuthorResult};
use crate::decisions::{TrustLevel, Validity};
use crate::limits::{MAX_CONFIRMED_RANGES, MAX_FINALIZED_IDS, MAX_SURVIVORS};
use crate::payload::{Finalize, Payload, RemovalTarget, Remove, Retract};
use crate::retractions::{Retraction, unite_ranges};
use crate::{AuthorError, EntryId, EntryKind, FileChange, Log, ShareRange, ShareRanges, VerifiedEntry, sign_entry};

/// The admissions that each part of a split removal repeats. It exceeds what a member's quota permits.
const MAX_REPEATED_ADMISSIONS: usize = MAX_SURVIVORS / 2;
/// The `Revoke`s that each part repeats. Only a stolen admin signs more, and its rejection voids those.
const MAX_REPEATED_REVOCATIONS: usize = MAX_SURVIVORS / 4;

impl<'a> Author<'a> {
    /// Checks that this device has the authority to remove `target`.
    pub fn check_removal(&self, target: RemovalTarget) -> Result<(), AuthorError> {
        self.select_removal_key(target).map(|_| ())
    }

    /// Removes `target` and keeps every entry of it that is valid in this log. Insert the result, then call
    /// `rotate_epoch`. Shares exclude the target without that rotation too, at the cost of direct wraps.
    /// The last entry of the result is a `Remove`.
    pub fn remove_target(&self, target: RemovalTarget) -> AuthorResult {
        self.sign_target_removal(target, &[], false)
    }

    /// Like `remove_target`, but the removal omits the `undone` changes, and a rejection of its devices accompanies it.
    pub fn remove_and_reject(&self, target: RemovalTarget, undone: &[FileChange]) -> AuthorResult {
        self.sign_target_removal(target, undone, true)
    }

    fn sign_target_removal(&self, target: RemovalTarget, undone: &[FileChange], is_rejected: bool) -> AuthorResult {
        let signing_key = self.select_removal_key(target)?;
        let (membership, devices) = (&self.log.membership, self.log.list_covered_devices(target));
        if devices.is_empty() || self.log.is_target_removed(target) {
            return Err(AuthorError::UnknownTarget(target));
        }
        let undone_ids = self.log.list_exclusive_entries(undone);
        // What a restriction does not name becomes unconfirmed, as it would have been under a suspension.
        let is_kept = |entry: &VerifiedEntry| {
            can_survive(entry)
                && membership.get_trust_level(entry) == TrustLevel::Valid
                && !undone_ids.contains(&entry.id())
        };
        // A suspension can name a share that a later retraction has compacted, and that only a `Preserve` still has.
        // The `Grant`s of such a file are preserved too, and a sibling may have signed them.
        let member = devices.iter().find_map(|&device_id| self.log.get_member_id(device_id)).map(RemovalTarget::Member);
        let sharer_ids = self.log.list_covered_devices(member.unwrap_or(target));
        let file_ids = sharer_ids.into_iter().flat_map(|device_id| self.log.files.list_device_files(device_id));
        let preserved_entries = file_ids
            .filter(|&file_id| self.log.files.is_compacted(file_id) && !self.log.is_validly_retracted(file_id))
            .flat_map(|file_id| self.log.files.get_entries(file_id));
        let survivors = self
            .log
            .entries
            .iter()
            .chain(preserved_entries)
            .filter(|entry| devices.contains(&entry.author()) && is_kept(entry));
        let removals = self.sign_removals(signing_key, target, survivors.collect())?;
        let removal_id = removals[0].id();
        // The citations go first, so that no entry is unconfirmed in between.
        let mut entries = Vec::new();
        for &device_id in &devices {
            let undone_retractions =
                undone.iter().filter(|change| change.is_retraction && change.file_id.device() == device_id);
            let undone_ranges = undone_retractions.map(|change| change.file_id.share_number().into()).collect();
            let ranges = self.list_retracted_ranges(device_id).subtract(&undone_ranges);
            entries.extend(self.sign_confirmations(signing_key, removal_id, device_id, &ranges)?);
            // The `Reject` serves older releases, and the `Revoke` overrides a concurrent removal that keeps the changes.
            let changes = Vec::from_iter(undone.iter().copied().filter(|change| change.author == device_id));
            entries.extend(self.sign_revocations(signing_key, removal_id, device_id, &changes, None)?);
            // A rejection that cites a suspension would end with it.
            if is_rejected || self.log.has_valid_reject(device_id) {
                entries.extend(self.sign_rejections(signing_key, removal_id, device_id, &[])?);
            }
        }
        Ok([entries, removals].concat())
    }

    /// Returns the share numbers of `device_id` whose retraction a removal keeps.
    fn list_retracted_ranges(&self, device_id: DeviceId) -> ShareRanges {
        let Some(retractions) = self.log.files.get_retractions(device_id) else { return ShareRanges::default() };
        let sibling_ranges = retractions.unite_sibling_ranges(device_id, &self.log.membership);
        let ranges = unite_ranges(&retractions.own).union(&sibling_ranges);
        if self.log.may_receive_keys(device_id) {
            return ranges;
        }
        let earlier_ranges = self.list_ranges_before_suspension(device_id).into_iter();
        sibling_ranges.union(&earlier_ranges.filter(|&range| ranges.contains_range(range)).collect())
    }

    /// Makes the valid removals permanent, so that every log can drop the holdings of the removed devices, and their
    /// shares that a sibling has validly retracted. Returns no entry without the group's root key.
    ///
    /// It leaves out what an admin may still undo: the retractions of rejected devices and of `pending_targets`, and all but
    /// the `expired_retractions`, whose grace period has ended.
    pub fn finalize_removals(
        &self,
        pending_targets: &[RemovalTarget],
        expired_retractions: &BTreeSet<FileChange>,
    ) -> AuthorResult {
        let Ok(root_key) = self.select_admin_key(true) else { return Ok(Vec::new()) };
        let Log { membership, files, .. } = self.log;
        let (mut device_ids, mut entry_ids) = (Vec::new(), BTreeSet::new());
        let pending_ids =
            BTreeSet::from_iter(pending_targets.iter().flat_map(|&target| self.log.list_covered_devices(target)));
        for device_id in self.log.list_removed_devices() {
            device_ids.extend((!self.log.is_finalized(device_id)).then_some(device_id));
            let removals = membership.iter_valid_removals(device_id).map(|removal| &removal.entry);
            let removal_ids = removals.filter(|entry| entry.author() != root_key.device_id()).map(VerifiedEntry::id);
            entry_ids.extend(removal_ids.filter(|entry_id| !membership.is_finalized(*entry_id)));
            let retractions = files.get_retractions(device_id).into_iter().flat_map(|all| &all.voidable.retractions);
            let is_final = |retraction: &&Retraction| {
                let author = retraction.entry.author();
                let is_expired =
                    |file_id| expired_retractions.contains(&FileChange { author, file_id, is_retraction: true });
                !pending_ids.contains(&author)
                    && !membership.is_rejected(author)
                    && retraction.list_ranges(Validity::Valid, device_id, membership) == retraction.ranges
                    && files.list_files_in_ranges(device_id, &retraction.ranges).into_iter().all(is_expired)
            };
            entry_ids.extend(retractions.filter(is_final).map(|retraction| retraction.entry.id()));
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

    /// Returns the share numbers that the admins who suspended or restricted `device_id` have stated as retracted.
    fn list_ranges_before_suspension(&self, device_id: DeviceId) -> Vec<ShareRange> {
        let confirmations = self.log.entries.iter().filter(|entry| entry.kind() == EntryKind::ConfirmRetractions);
        let get_ranges = |entry: &VerifiedEntry| {
            let Payload::ConfirmRetractions { removal_id, retract } = entry.decode_payload()? else { return None };
            let retract = Some(retract).filter(|retract| retract.device_id == device_id)?;
            let removal =
                self.log.membership.decisions().iter_removals().find(|removal| removal.entry.id() == removal_id)?;
            (!removal.is_valid
                && removal.entry.author() == entry.author()
                && self.log.list_covered_devices(removal.payload.target).contains(&device_id))
            .then(|| retract.ranges.as_slice().to_vec())
        };
        confirmations.filter_map(get_ranges).flatten().collect()
    }

    pub(super) fn select_removal_key(&self, target: RemovalTarget) -> Result<&'a SigningKey, AuthorError> {
        self.select_admin_key(self.log.membership.requires_root(target))
    }

    /// Signs at least one `Remove`. Each names all admissions: if the parts become unconfirmed, only the entries that
    /// all of them name stay valid.
    pub(super) fn sign_removals(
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
        let mut markers = [self.list_revocation_ids(target), vec![Remove::UNCONFIRMED_MARKER]].concat();
        let principal_id = match target {
            RemovalTarget::Device(device_id) => device_id,
            RemovalTarget::Member(member_id) => member_id.founder(),
        };
        if self.log.membership.requires_root(target) && !self.log.has_valid_removal(principal_id) {
            markers.extend(self.log.list_invitation_survivors(principal_id));
        }
        split_list(others, MAX_SURVIVORS - markers.len() - admissions.len())
            .map(|chunk| {
                let entry_ids = admissions.iter().chain(chunk).map(|entry| entry.id());
                let survivors = Vec::from_iter(BTreeSet::from_iter(entry_ids.chain(markers.iter().copied())));
                let removal = Remove { target, survivors, revoked_epochs: revoked_epochs.clone() };
                Ok(sign_entry(signing_key, self.log.group_id(), &Payload::Remove(removal))?)
            })
            .collect()
    }

    /// Returns the `Revoke`s of entries of `target`. A removal that names them overrides them for what it keeps.
    pub(super) fn list_revocation_ids(&self, target: RemovalTarget) -> Vec<EntryId> {
        let (membership, device_ids) = (&self.log.membership, self.log.list_covered_devices(target));
        let revocations = device_ids.iter().flat_map(|&device_id| {
            membership
                .iter_removals(device_id)
                .flat_map(move |removal| membership.decisions().get_revocations(removal, device_id))
        });
        // Naming an unconfirmed entry of `target` would make it valid.
        let revocations =
            revocations.filter(|revocation| revocation.is_valid || !device_ids.contains(&revocation.entry.author()));
        let ranked_ids =
            BTreeSet::from_iter(revocations.map(|revocation| (!revocation.is_valid, revocation.entry.id())));
        ranked_ids.into_iter().map(|(_, entry_id)| entry_id).take(MAX_REPEATED_REVOCATIONS).collect()
    }

    pub(super) fn sign_confirmations(
        &self,
        signing_key: &SigningKey,
        removal_id: EntryId,
        device_id: DeviceId,
        ranges: &ShareRanges,
    ) -> AuthorResult {
        let payloads = ranges.as_slice().chunks(MAX_CONFIRMED_RANGES).map(|chunk| Payload::ConfirmRetractions {
            removal_id,
            retract: Retract { device_id, ranges: chunk.iter().copied().collect() },
        });
        self.sign_decisions(signing_key, payloads)
    }

    pub(super) fn sign_rejections(
        &self,
        signing_key: &SigningKey,
        removal_id: EntryId,
        device_id: DeviceId,
        suspension_ids: &[EntryId],
    ) -> AuthorResult {
        let payloads = split_list(suspension_ids, MAX_SURVIVORS).map(|chunk| Payload::Reject {
            removal_id,
            device_id,
            suspension_ids: chunk.to_vec(),
        });
        self.sign_decisions(signing_key, payloads)
    }

    pub(super) fn sign_decisions(
        &self,
        signing_key: &SigningKey,
        payloads: impl Iterator<Item = Payload>,
    ) -> AuthorResult {
        payloads.map(|payload| Ok(sign_entry(signing_key, self.log.group_id(), &payload)?)).collect()
    }
}

/// Like `chunks`, but an empty list has one chunk.
pub(super) fn split_list<T>(list: &[T], max_length: usize) -> impl Iterator<Item = &[T]> {
    list.chunks(max_length).chain(list.is_empty().then_some(list))
}

/// Whether being named by a removal changes the effect of `entry`, in this release or in the one that wrote it.
fn can_survive(entry: &VerifiedEntry) -> bool {
    use EntryKind::*;
    matches!(
        entry.kind(),
        Admit
            | Remove
            | Retract
            | Share
            | Grant
            | ConfirmRetractions
            | Reject
            | PersistentRetract
            | Revoke
            | Withhold
            | RevokeRetractions
            | Loss
            | Site
            | Project
            | Unknown
    )
}
