//! Signs `Offer`, `Abandon`, `Share`, `Grant`, `Loss`, `Retract`, `PersistentRetract` and `Preserve` entries.

use std::collections::BTreeMap;

use rand::CryptoRng;
use reelswarm_crypto::{DeviceId, DirectWrap, FileId, FileKey};

use super::{Author, AuthorResult};
use crate::adoptions::find_original_ref;
use crate::decisions::Validity;
use crate::file_record::wrap_record;
use crate::limits::{MAX_DIRECT_WRAPS, MAX_RETRACT_RANGES};
use crate::payload::{FileDescription, Manifest, Payload, Retract, Wraps};
use crate::project_files::{MAX_SCOPE_CHANGES, conceal_description, replace_with_placeholder};
use crate::retractions::Retraction;
use crate::version_link::{VersionLink, wrap_links};
use crate::{
    Audience, AuthorError, FileRef, FileState, Project, ProjectScope, ShareExtension, ShareRange, ShareRanges,
    VerifiedEntry, wrap_extensions,
};

impl Author<'_> {
    /// Announces a file before it is sealed, so that fetchers can start. It becomes the next version of `replaced_id`.
    /// [`Log::select_audience`](crate::Log::select_audience) decides about `audience`.
    pub fn offer_file(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        description: FileDescription,
        replaced_id: Option<FileId>,
        audience: Option<Audience>,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        self.require_quota()?;
        let link = replaced_id.map(|replaced_id| self.build_version_link(replaced_id)).transpose()?;
        let audience = self.log.select_audience(self.device_id(), audience, replaced_id)?;
        self.sign_offer((file_id, file_key), description, link, audience, None, rng)
    }

    pub(super) fn sign_offer(
        &self,
        (file_id, file_key): (FileId, &FileKey),
        mut description: FileDescription,
        link: Option<VersionLink>,
        audience: Audience,
        original_ref: Option<FileRef>,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        // The later files of this run follow this offer, so today's members are entitled to their keys too.
        let range = ShareRange { last: u32::MAX, ..file_id.share_number().into() };
        let sealed =
            audience.project_id().map(|_| conceal_description(&mut description, file_id, file_key)).transpose()?;
        let mut extensions = self.wrap_file_extensions(audience, sealed, original_ref);
        extensions.extend(wrap_links(file_id, audience, link));
        let (mut entries, wraps) = self.wrap_file_key(file_id, file_key, audience, range, &extensions, rng)?;
        entries.push(self.sign_payload(&Payload::Offer { file_id, description, wraps })?);
        Ok(entries)
    }

    pub(super) fn build_version_link(&self, replaced_id: FileId) -> Result<VersionLink, AuthorError> {
        if self.log.get_file_state(replaced_id) != FileState::Offered {
            self.require_state(replaced_id, FileState::Live)?;
        }
        self.require_sharer(replaced_id)?;
        if self.log.is_file_unconfirmed(replaced_id) {
            return Err(AuthorError::UnconfirmedFile(replaced_id));
        }
        // A link past a lost version would be a fork for releases that ignore its `Loss`, and once its copy returns.
        let lost_id =
            self.log.get_version_stack(replaced_id).ok().and_then(|stack| stack.find_lost_successor(replaced_id));
        let parent_id = lost_id.unwrap_or(replaced_id);
        self.log.get_version_link(parent_id).build_successor(parent_id).ok_or(AuthorError::VersionOverflow(replaced_id))
    }

    /// Withdraws the offer of `file_id`. It has no effect if a `Share` of `file_id` exists on any node.
    pub fn abandon_offer(&self, file_id: FileId) -> AuthorResult {
        self.require_current()?;
        Ok(vec![self.sign_payload(&Payload::Abandon { file_id })?])
    }

    /// Publishes whether the only copy of this device's unsaved share `file_id` is lost, unless the log says so already.
    pub fn report_loss(&self, file_id: FileId, is_lost: bool) -> AuthorResult {
        self.require_current()?;
        let (version, was_lost) = self.log.losses.get(&file_id).map_or((0, false), |(value, _)| *value);
        if is_lost == was_lost {
            return Ok(Vec::new());
        }
        Ok(vec![self.sign_payload(&Payload::Loss { file_id, version: version.saturating_add(1), is_lost })?])
    }

    /// `record` is the metadata of a single file, or empty. The `Share` repeats the project, the sealed description,
    /// the original and the version link of the `Offer`.
    pub fn share_file(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        mut description: FileDescription,
        manifest: Manifest,
        record: &[u8],
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        let (_, offer) = self.log.files.get_state(file_id, &self.log.membership);
        let audience = self.log.get_file_audience(file_id);
        let sealed = offer.and_then(VerifiedEntry::read_sealed_description).map(ShareExtension::SealedDescription);
        if audience != Audience::Everyone {
            replace_with_placeholder(&mut description, file_id);
        }
        let mut extensions = wrap_record(file_key, record);
        let original_ref = offer.and_then(|offer| find_original_ref(offer.read_extensions()));
        extensions.extend(self.wrap_file_extensions(audience, sealed, original_ref));
        extensions.extend(wrap_links(file_id, audience, offer.and_then(VerifiedEntry::read_version_link)));
        let (mut entries, wraps) =
            self.wrap_file_key(file_id, file_key, audience, file_id.share_number().into(), &extensions, rng)?;
        entries.push(self.sign_payload(&Payload::Share { file_id, description, manifest, wraps })?);
        Ok(entries)
    }

    /// Gives the key of a live file of this member to the current devices of its audience.
    pub fn grant_file(&self, file_id: FileId, rng: &mut impl CryptoRng) -> AuthorResult {
        self.require_sharer(file_id)?;
        self.require_state(file_id, FileState::Live)?;
        self.require_quota()?;
        let file_key = self.keyring.unwrap_file_key(self.log, file_id).ok_or(AuthorError::NoFileKey(file_id))?;
        let (audience, range) = (self.log.get_file_audience(file_id), file_id.share_number().into());
        let extensions = self.wrap_file_extensions(audience, None, None);
        let (mut entries, wraps) = self.wrap_file_key(file_id, &file_key, audience, range, &extensions, rng)?;
        entries.push(self.sign_grant(file_id, wraps)?);
        Ok(entries)
    }

    pub(super) fn sign_grant(&self, file_id: FileId, wraps: Wraps) -> Result<VerifiedEntry, AuthorError> {
        let grant = self.sign_payload(&Payload::Grant { file_id, wraps })?;
        if self.log.files.is_compacted(file_id) { self.preserve_entry(&grant) } else { Ok(grant) }
    }

    /// Republishes the compacted `Share` and `Grant` `entries` of `file_id` that the log lacks, unless the file is validly
    /// retracted. An admin can then make it live again.
    pub fn preserve_file(&self, file_id: FileId, entries: &[VerifiedEntry]) -> AuthorResult {
        self.require_current()?;
        let is_needed = self.log.files.is_compacted(file_id) && !self.log.is_validly_retracted(file_id);
        // Only what a current device has preserved can be restored, and a restricted one leaves the number erased.
        let is_sufficient = |&id: &DeviceId| self.log.may_receive_keys(id) || id == self.device_id();
        let is_missing =
            |entry: &&VerifiedEntry| is_needed && !self.log.files.get_preservers(entry.id()).iter().any(is_sufficient);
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
        let results = ranges_by_device.into_iter().map(|(device_id, ranges)| {
            self.sign_retractions(device_id, &ranges.into_iter().collect(), device_id != self.device_id())
        });
        Ok(results.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// Repeats the valid retractions of this device's `file_ids` that siblings have signed, which makes them permanent and
    /// compacts them.
    pub fn reissue_retractions(&self, file_ids: &[FileId]) -> AuthorResult {
        self.require_current()?;
        let Some(retractions) = self.log.files.get_retractions(self.device_id()) else { return Ok(Vec::new()) };
        let is_needed = |file_id: &&FileId| {
            file_id.device() == self.device_id()
                && retractions.get_sibling_validity(file_id.share_number(), &self.log.membership) == Validity::Valid
        };
        let ranges = file_ids.iter().filter(is_needed).map(|file_id| file_id.share_number().into()).collect();
        self.sign_retractions(self.device_id(), &ranges, true)
    }

    fn sign_retractions(&self, device_id: DeviceId, ranges: &ShareRanges, has_guards: bool) -> AuthorResult {
        let mut entries = Vec::new();
        for chunk in ranges.as_slice().chunks(if has_guards { MAX_RETRACT_RANGES / 2 } else { MAX_RETRACT_RANGES }) {
            let mut ranges: ShareRanges = chunk.iter().copied().collect();
            // A removed device can also retract the guard numbers, which compacts this `Retract`, and then be rejected.
            if !self.log.may_receive_keys(device_id) {
                let retract = Retract { device_id, ranges: ranges.clone() };
                entries.push(self.sign_payload(&Payload::PersistentRetract(retract))?);
            } else if has_guards {
                ranges = ranges.union(&ranges.get_guard_ranges());
            }
            let ranges = self.merge_retractions(device_id, ranges);
            entries.push(self.sign_payload(&Payload::Retract(Retract { device_id, ranges }))?);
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

    /// Returns the wraps that name the project of `audience` and its present roster, followed by the other arguments.
    fn wrap_file_extensions(
        &self,
        audience: Audience,
        sealed_description: Option<ShareExtension>,
        original_ref: Option<FileRef>,
    ) -> Vec<(DeviceId, DirectWrap)> {
        let scope = audience.project_id().map(|project_id| {
            let project = self.log.get_projects().get_project(project_id);
            let change_ids =
                project.into_iter().flat_map(Project::list_latest_updates).take(MAX_SCOPE_CHANGES).collect();
            ShareExtension::Project(ProjectScope { project_id, change_ids })
        });
        let extensions = scope.into_iter().chain(sealed_description).chain(original_ref.map(ShareExtension::Adoption));
        wrap_extensions(&Vec::from_iter(extensions))
    }

    /// Returns the entries that have to precede the wraps. `range` is what a `Withhold` covers, if one is needed.
    /// `extensions` follow the direct wraps, and carry data instead of a key.
    fn wrap_file_key(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        audience: Audience,
        range: ShareRange,
        extensions: &[(DeviceId, DirectWrap)],
        rng: &mut impl CryptoRng,
    ) -> Result<(Vec<VerifiedEntry>, Wraps), AuthorError> {
        let mut entries =
            self.record_withheld_keys(&ShareRanges::from_iter([range]), self.log.list_withheld_members())?;
        // A project gets an epoch at once. Its members' new devices inherit that even from an earlier release.
        let max_direct_wraps =
            if audience == Audience::Everyone { MAX_DIRECT_WRAPS.saturating_sub(extensions.len()) } else { 0 };
        let context = audience.build_wrap_context(file_id);
        let mut wraps = self.wrap_within_limit(file_key, &context, audience, max_direct_wraps, &mut entries, rng)?;
        wraps.devices.extend(extensions);
        Ok((entries, wraps))
    }

    pub(super) fn require_sharer(&self, file_id: FileId) -> Result<(), AuthorError> {
        let is_sharer = Some(self.require_current()?.member_id) == self.log.get_member_id(file_id.device());
        is_sharer.then_some(()).ok_or(AuthorError::NotSharer(file_id))
    }

    pub(super) fn require_state(&self, file_id: FileId, expected: FileState) -> Result<(), AuthorError> {
        let actual = self.log.get_file_state(file_id);
        (actual == expected).then_some(()).ok_or(AuthorError::UnexpectedFileState { file_id, actual, expected })
    }
}
