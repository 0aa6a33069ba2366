//! Signs the adoption and the discarding of the files of a member who has left.

use std::collections::{BTreeMap, BTreeSet};

use rand::CryptoRng;
use reelswarm_crypto::{FileId, FileKey};

use super::{Author, AuthorResult};
use crate::{
    Audience, AuthorError, FileChange, FileDescription, FileRef, FileState, MAX_COPY_COUNT, MIN_COPY_COUNT, MemberId,
    RemovalTarget, Revoke, ShareExtension, Wraps, wrap_extensions,
};

/// The result of [`Author::plan_adoption`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AdoptionPlan {
    /// The files to adopt. Each inner list has versions of one stack, oldest first.
    pub stacks: Vec<Vec<FileId>>,
    pub refusals: BTreeMap<FileId, AuthorError>,
    /// The files that have an adoption already.
    pub adopted_ids: Vec<FileId>,
}

impl Author<'_> {
    /// Adds to `plan` the stack of `file_id`, from the first version that is in `selected_ids`, and removes its versions from
    /// that set. It adds either the latest version or none, so that the new stack never ends with an earlier cut.
    pub fn plan_adoption(&self, file_id: FileId, selected_ids: &mut BTreeSet<FileId>, plan: &mut AdoptionPlan) {
        let stack = self.log.get_version_stack(file_id).ok().filter(|stack| !stack.is_lost(file_id));
        let versions = Vec::from_iter(stack.iter().flat_map(|stack| stack.iter_versions()));
        let numbers = versions.iter().filter(|version| selected_ids.remove(&version.file_id));
        let Some(first_number) = numbers.map(|version| version.number()).min() else {
            selected_ids.remove(&file_id);
            plan.refusals.extend(self.check_adoption(file_id).err().map(|error| (file_id, error)));
            return;
        };
        let (mut file_ids, mut refused_head_id) = (Vec::new(), None);
        for version in versions.into_iter().filter(|version| version.number() >= first_number) {
            match self.check_adoption(version.file_id) {
                Ok(_) => file_ids.push(version.file_id),
                Err(AuthorError::AlreadyAdopted(_)) => plan.adopted_ids.push(version.file_id),
                Err(error) => {
                    refused_head_id = refused_head_id.or((!version.is_replaced).then_some(version.file_id));
                    plan.refusals.insert(version.file_id, error);
                }
            }
        }
        match refused_head_id {
            Some(head_id) => {
                plan.refusals.extend(file_ids.into_iter().map(|id| (id, AuthorError::LatestVersionRefused(head_id))))
            }
            None => plan.stacks.extend((!file_ids.is_empty()).then_some(file_ids)),
        }
    }

    /// Returns the description of an adoption of `original_id` by this device, and the file that it would replace.
    pub fn check_adoption(&self, original_id: FileId) -> Result<(FileDescription, Option<FileId>), AuthorError> {
        let (log, audience) = (self.log, self.log.get_file_audience(original_id));
        self.require_quota()?;
        self.require_state(original_id, FileState::Live)?;
        let (_, share) = log.get_describing_entry(original_id).expect("a live file has a Share");
        log.require_former_member(log.get_member_id(share.author()).expect("the author of a stored entry is known"))?;
        if log.iter_adoptions(original_id).next().is_some() {
            return Err(AuthorError::AlreadyAdopted(original_id));
        }
        if log.is_file_unconfirmed(original_id) || self.keyring.is_file_key_unconfirmed(log, original_id) {
            return Err(AuthorError::UnconfirmedFile(original_id));
        }
        if audience.project_id().is_some_and(|project_id| !log.is_project_member_file(project_id, original_id)) {
            return Err(AuthorError::UnconfirmedProject(original_id));
        }
        if log.is_share_lost(original_id) {
            return Err(AuthorError::NoCopy(original_id));
        }
        log.select_audience(self.device_id(), Some(audience), None)?;
        self.keyring.unwrap_file_key(log, original_id).ok_or(AuthorError::NoOriginalKey(original_id))?;
        let (mut description, _) = share.describe_file().expect("a Share has a description");
        // The removal may have left too few devices to save that many copies.
        let device_count = u8::try_from(log.current_device_count()).unwrap_or(u8::MAX);
        description.copy_count = description.copy_count.min(device_count).clamp(MIN_COPY_COUNT, MAX_COPY_COUNT);
        if audience != Audience::Everyone {
            let private = self.keyring.open_description(log, share, || log.list_file_entries(original_id));
            let private = private.ok_or(AuthorError::NoOriginalKey(original_id))?;
            (description.name, description.tags) = (private.name, private.tags);
        }
        let replaced_id = log.find_adopted_ancestor(original_id)?;
        replaced_id.map(|replaced_id| self.require_sharer(replaced_id)).transpose()?;
        Ok((description, replaced_id))
    }

    /// Offers `file_id` with the audience and the description of `original_id`. It keeps the time too, so that no name takes
    /// it for a later cut.
    pub fn offer_adoption(
        &self,
        file_id: FileId,
        file_key: &FileKey,
        original_id: FileId,
        rng: &mut impl CryptoRng,
    ) -> AuthorResult {
        let (description, replaced_id) = self.check_adoption(original_id)?;
        let link = replaced_id.map(|replaced_id| self.build_version_link(replaced_id)).transpose()?;
        let (audience, original_ref) = (self.log.get_file_audience(original_id), Some(FileRef::new(original_id)));
        self.sign_offer((file_id, file_key), description, link, audience, original_ref, rng)
    }

    /// The caller has the receipts that save this device's adoption `file_id`.
    pub fn report_saved_adoption(&self, file_id: FileId) -> AuthorResult {
        self.require_current()?;
        let devices = wrap_extensions(&[ShareExtension::AdoptionSaved]);
        Ok(vec![self.sign_grant(file_id, Wraps { epochs: Vec::new(), devices })?])
    }

    /// Checks that this device may discard files of `member_id`.
    pub fn check_discard_authority(&self, member_id: MemberId) -> Result<(), AuthorError> {
        let target = RemovalTarget::Member(member_id);
        self.log.require_former_member(member_id)?;
        self.select_removal_key(target)?;
        // Removals of its devices do not cover one whose admission has yet to arrive.
        let name = self.log.get_member_name(member_id).unwrap_or_default();
        self.log.is_target_removed(target).then_some(()).ok_or_else(|| AuthorError::OnlyDevicesRemoved(name.to_owned()))
    }

    /// Checks that `file_id` is listed or voided, and that no admin has yet to decide about it.
    pub fn check_discard(&self, file_id: FileId) -> Result<(), AuthorError> {
        if !matches!(self.log.get_file_state(file_id), FileState::Conflicted | FileState::Voided) {
            self.require_state(file_id, FileState::Live)?;
        }
        (!self.log.is_file_unconfirmed(file_id)).then_some(()).ok_or(AuthorError::UnconfirmedFile(file_id))
    }

    /// Hides `file_ids` of the removed `member_id`, and lets their holders free them after the grace period.
    pub fn discard_files(&self, member_id: MemberId, file_ids: &[FileId]) -> AuthorResult {
        let (log, target) = (self.log, RemovalTarget::Member(member_id));
        self.check_discard_authority(member_id)?;
        let mut changes_by_device = BTreeMap::<_, Vec<_>>::new();
        for &file_id in file_ids {
            if log.get_member_id(file_id.device()) != Some(member_id) {
                return Err(AuthorError::NotSharer(file_id));
            }
            self.check_discard(file_id)?;
            if let Some(adoption_id) = log.find_pending_adoption(file_id) {
                return Err(AuthorError::PendingAdoption(adoption_id));
            }
            let change = FileChange { author: file_id.device(), file_id, is_retraction: false };
            changes_by_device.entry(change.author).or_default().push(change);
        }
        let removals = log.membership.decisions().get_removals(target).iter().filter(|removal| removal.is_valid);
        let removal_id = removals.map(|removal| removal.entry.id()).min().expect("the member is removed");
        let signing_key = self.select_removal_key(target)?;
        let results = changes_by_device.into_iter().map(|(device_id, changes)| {
            self.sign_revocations(signing_key, removal_id, device_id, &changes, Some(Revoke::DISCARD_MARKER))
        });
        Ok(results.collect::<Result<Vec<_>, _>>()?.concat())
    }
}
