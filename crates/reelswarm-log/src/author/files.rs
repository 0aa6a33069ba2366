//! Signs `Offer`, `Abandon`, `Share`, `Grant`, `Retract`, `PersistentRetract` and `Preserve` entries.

use std::collections::BTreeMap;

use rand::CryptoRng;
use reelswarm_crypto::{DeviceId, FileId, FileKey};

use super::{Author, AuthorResult};
use crate::limits::MAX_RETRACT_RANGES;
use crate::payload::{FileDescription, Manifest, Payload, Retract, Wraps};
use crate::retractions::Retraction;
use crate::{AuthorError, FileState, ShareRange, ShareRanges, VerifiedEntry};

impl Author<'_> {
    /// Announces a file before it is sealed, so that fetchers can start.
    pub fn offer_file(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        description: FileDescription,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        self.require_quota()?;
        self.sign_with_wraps(file_id, file_key, rng, |wraps| Payload::Offer { file_id, description, wraps })
    }

    /// Withdraws the offer of `file_id`. It has no effect if a `Share` of `file_id` exists on any node.
    pub fn abandon_offer(&self, file_id: FileId) -> AuthorResult {
        self.require_current()?;
        Ok(vec![self.sign_payload(&Payload::Abandon { file_id })?])
    }

    pub fn share_file(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        description: FileDescription,
        manifest: Manifest,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        self.sign_with_wraps(file_id, file_key, rng, |wraps| Payload::Share { file_id, description, manifest, wraps })
    }

    /// Gives the key of a live file of this member to the current devices.
    pub fn grant_file(&self, file_id: FileId, rng: &mut impl CryptoRng) -> AuthorResult {
        self.require_sharer(file_id)?;
        self.require_state(file_id, FileState::Live)?;
        self.require_quota()?;
        let file_key = self.keyring.unwrap_file_key(self.log, file_id).ok_or(AuthorError::NoFileKey(file_id))?;
        let mut entries = self.sign_with_wraps(file_id, &file_key, rng, |wraps| Payload::Grant { file_id, wraps })?;
        if let Some(grant) = entries.last_mut().filter(|_| self.log.files.is_compacted(file_id)) {
            *grant = self.preserve_entry(grant)?;
        }
        Ok(entries)
    }

    /// Republishes the compacted `Share` and `Grant` `entries` of `file_id` that the log lacks, unless the file is validly
    /// retracted. An admin can then make it live again.
    pub fn preserve_file(&self, file_id: FileId, entries: &[VerifiedEntry]) -> AuthorResult {
        self.require_current()?;
        let is_needed = self.log.files.is_compacted(file_id) && !self.log.is_validly_retracted(file_id);
        let is_missing = |entry: &&VerifiedEntry| is_needed && !self.log.files.get_entries(file_id).contains(entry);
        entries.iter().filter(is_missing).map(|entry| self.preserve_entry(entry)).collect()
    }

    fn preserve_entry(&self, entry: &VerifiedEntry) -> Result<VerifiedEntry, AuthorError> {
        self.sign_payload(&Payload::Preserve(entry.as_bytes().to_vec()))
    }

    /// Retracts files of this member. For a file of another device, the retraction only hides the file until that
    /// device reissues it or the root key finalizes it.
    pub fn retract_files(&self, file_ids: &[FileId]) -> AuthorResult {
        let mut ranges_by_device: BTreeMap<DeviceId, Vec<ShareRange>> = BTreeMap::new();
        for &file_id in file_ids {
            self.require_sharer(file_id)?;
            if !self.log.is_permanently_retracted(file_id) {
                let number = file_id.share_number();
                ranges_by_device.entry(number.device).or_default().push(number.into());
            }
        }
        let mut entries = Vec::new();
        for (device_id, ranges) in ranges_by_device {
            for chunk in ShareRanges::from_iter(ranges).as_slice().chunks(MAX_RETRACT_RANGES) {
                let ranges: ShareRanges = chunk.iter().copied().collect();
                // A removed device can sign a retraction that compacts this one and is then rejected.
                if !self.log.is_current(device_id) {
                    let retract = Retract { device_id, ranges: ranges.clone() };
                    entries.push(self.sign_payload(&Payload::PersistentRetract(retract))?);
                }
                let ranges = self.merge_retractions(device_id, ranges);
                entries.push(self.sign_payload(&Payload::Retract(Retract { device_id, ranges }))?);
            }
        }
        Ok(entries)
    }

    /// Adds to `ranges` as many whole permanent retractions for `device_id` as fit, so that the new entry supersedes
    /// them. Those with the same run IDs come first, because their ranges can coalesce.
    fn merge_retractions(&self, device_id: DeviceId, ranges: ShareRanges) -> ShareRanges {
        let Some(retractions) = self.log.files.get_retractions(device_id) else { return ranges };
        let mut candidates: Vec<&Retraction> = if device_id == self.device_id() {
            retractions.own.iter().collect()
        } else {
            // A sibling's entry supersedes them only once it is finalized, so only one entry repeats each.
            let is_repeated =
                |ranges| retractions.voidable.retractions.iter().any(|other| other.is_strict_superset(ranges));
            retractions.finalized.iter().filter(|other| !is_repeated(&other.ranges)).collect()
        };
        candidates.sort_by_cached_key(|retraction| {
            let has_run = |other: &ShareRange| ranges.as_slice().iter().any(|range| range.run_id == other.run_id);
            let others = retraction.ranges.as_slice();
            (!others.iter().any(has_run), others.len(), retraction.entry.id())
        });
        candidates.into_iter().fold(ranges, |ranges, retraction| {
            let merged = ranges.union(&retraction.ranges);
            if merged.as_slice().len() <= MAX_RETRACT_RANGES { merged } else { ranges }
        })
    }

    fn sign_with_wraps(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        rng: &mut impl CryptoRng,
        build_payload: impl FnOnce(Wraps) -> Payload,
    ) -> AuthorResult {
        let mut entries = Vec::new();
        let wraps = self.wrap_for_group(file_key, file_id.as_bytes(), &mut entries, rng)?;
        entries.push(self.sign_payload(&build_payload(wraps))?);
        Ok(entries)
    }

    fn require_sharer(&self, file_id: FileId) -> Result<(), AuthorError> {
        let is_sharer = Some(self.require_current()?.member_id) == self.log.get_member_id(file_id.device());
        is_sharer.then_some(()).ok_or(AuthorError::NotSharer(file_id))
    }

    pub(super) fn require_state(&self, file_id: FileId, expected: FileState) -> Result<(), AuthorError> {
        let actual = self.log.get_file_state(file_id);
        (actual == expected).then_some(()).ok_or(AuthorError::UnexpectedFileState { file_id, actual, expected })
    }
}
