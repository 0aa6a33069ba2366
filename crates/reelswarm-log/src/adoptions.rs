//! The files of members who have left, and the shares with which other members have adopted them.
//!
//! An adoption is an ordinary share with a [`ShareExtension::Adoption`], and changes nothing about its original. Once it is
//! saved, its device says so in a `Grant` without a key. Every release stores both, and compacts them with the file (I15).

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};

use crate::decisions::Validity;
use crate::version_link::VersionLink;
use crate::{
    AuthorError, EntryKind, FileRef, FileState, Log, MemberId, Payload, RemovalTarget, Remove, Revoke, ShareExtension,
    VerifiedEntry, Wraps,
};

/// Bounds a chain of adoptions, in which members can construct a cycle.
const MAX_CHAIN_LENGTH: usize = 16;

/// The files that have named each original. The queries check a file's present entry, so nothing is removed.
pub(crate) type AdoptionTable = BTreeMap<FileRef, BTreeSet<FileId>>;

pub(crate) fn find_original_ref(extensions: Vec<ShareExtension>) -> Option<FileRef> {
    extensions.into_iter().find_map(|item| if let ShareExtension::Adoption(it) = item { Some(it) } else { None })
}

impl VerifiedEntry {
    /// Whether this is the `Grant` that reports an adoption as saved.
    pub fn is_adoption_report(&self) -> bool {
        self.kind() == EntryKind::Grant && self.read_extensions().contains(&ShareExtension::AdoptionSaved)
    }
}

impl Log {
    pub(crate) fn index_adoption(&mut self, file_id: FileId, wraps: &Wraps) {
        if let Some(original_ref) = find_original_ref(wraps.read_extensions()) {
            self.adoptions.entry(original_ref).or_default().insert(file_id);
        }
    }

    /// Whether valid removals have ended the member. One that a rejection would reinstate has not left.
    pub fn has_member_left(&self, member_id: MemberId) -> bool {
        let device_ids = self.list_covered_devices(RemovalTarget::Member(member_id));
        device_ids.iter().any(|&device_id| self.has_valid_removal(device_id))
            && !device_ids.iter().any(|&device_id| self.is_current(device_id) || self.is_suspended(device_id))
    }

    pub fn require_former_member(&self, member_id: MemberId) -> Result<(), AuthorError> {
        let name = self.get_member_name(member_id).unwrap_or_default();
        self.has_member_left(member_id).then_some(()).ok_or_else(|| AuthorError::MemberNotRemoved(name.to_owned()))
    }

    /// Returns the file that `file_id` adopts. The claim counts only if both have one audience and one size.
    pub fn find_original(&self, file_id: FileId) -> Option<FileId> {
        let get_size = |file_id| Some(self.get_describing_entry(file_id)?.1.view_file()?.size_bytes);
        let original_ref = find_original_ref(self.get_describing_entry(file_id)?.1.read_extensions())?;
        let audience = self.get_file_audience(file_id);
        self.files.resolve_reference(original_ref).find(|&original_id| {
            !self.is_current(original_id.device())
                && self.get_file_audience(original_id) == audience
                && audience.project_id().is_none_or(|project_id| self.is_project_member_file(project_id, file_id))
                && get_size(original_id) == get_size(file_id)
        })
    }

    /// Iterates over the original of `file_id`, the original of that, and so on.
    pub fn iter_originals(&self, file_id: FileId) -> impl Iterator<Item = FileId> {
        std::iter::successors(self.find_original(file_id), |&id| self.find_original(id)).take(MAX_CHAIN_LENGTH)
    }

    /// Iterates over the listed and the offered adoptions of `original_id`.
    pub fn iter_adoptions(&self, original_id: FileId) -> impl Iterator<Item = FileId> {
        let file_ids = self.adoptions.get(&FileRef::new(original_id)).into_iter().flatten().copied();
        file_ids.filter(move |&id| self.is_listed_or_offered(id) && self.find_original(id) == Some(original_id))
    }

    /// Returns an adoption of `original_id` that is not known to be saved. No copy of the original expires meanwhile.
    pub fn find_pending_adoption(&self, original_id: FileId) -> Option<FileId> {
        self.iter_adoptions(original_id).find(|&file_id| !self.is_adoption_saved(file_id))
    }

    /// Returns the listed and the offered adoptions by `device_id` that it has not reported as saved.
    pub fn list_unreported_adoptions(&self, device_id: DeviceId) -> Vec<FileId> {
        let file_ids = self.adoptions.values().flatten().copied().filter(|file_id| file_id.device() == device_id);
        file_ids.filter(|&file_id| self.is_listed_or_offered(file_id) && !self.is_adoption_saved(file_id)).collect()
    }

    fn is_adoption_saved(&self, file_id: FileId) -> bool {
        self.get_file_state(file_id) == FileState::Live
            && self.files.get_entries(file_id).iter().any(|entry| {
                entry.author() == file_id.device()
                    && entry.is_adoption_report()
                    && self.membership.get_validity(entry) == Validity::Valid
            })
    }

    fn is_listed_or_offered(&self, file_id: FileId) -> bool {
        let state = self.get_file_state(file_id);
        state.is_listed() || state == FileState::Offered
    }

    /// Whether an admin has discarded `file_id`. Its state is then `Retracted`, and its entries stay in the log.
    pub fn is_discarded(&self, file_id: FileId) -> bool {
        !self.is_current(file_id.device())
            && self.get_file_state(file_id) == FileState::Retracted
            && self.files.get_entries(file_id).iter().any(|entry| self.membership.is_discarded(entry))
    }

    /// Returns the discarded files whose shares `revoke` lists. None unless it is a discard.
    pub fn list_discarded_files(&self, revoke: &Revoke) -> Vec<FileId> {
        let entry_ids = BTreeSet::from_iter(revoke.entry_ids.iter().copied());
        let is_listed = |id| self.files.get_entries(id).iter().any(|entry| entry_ids.contains(&entry.id()));
        let file_ids = entry_ids.contains(&Revoke::DISCARD_MARKER).then(|| self.list_device_files(revoke.device_id));
        file_ids.into_iter().flatten().filter(|&id| is_listed(id) && self.is_discarded(id)).collect()
    }

    /// Returns the file whose discard `removal` undoes. Such a removal names the discard and the entries of only that file.
    pub fn find_restored_file(&self, removal: &Remove) -> Option<FileId> {
        let survivors = || removal.survivors.iter().filter_map(|&entry_id| self.get_entry(entry_id));
        let share = survivors().find(|entry| entry.kind() == EntryKind::Share)?;
        let is_discard = |entry: &VerifiedEntry| match entry.decode_payload() {
            Some(Payload::Revoke(revoke)) => {
                [Revoke::DISCARD_MARKER, share.id()].iter().all(|entry_id| revoke.entry_ids.contains(entry_id))
            }
            _ => false,
        };
        let (discards, others): (Vec<_>, Vec<_>) = survivors().partition(|entry| entry.kind() == EntryKind::Revoke);
        share.file_id().filter(|_| {
            matches!(removal.target, RemovalTarget::Device(_))
                && others.iter().all(|entry| entry.file_id() == share.file_id())
                && discards.into_iter().any(is_discard)
        })
    }

    /// Returns the file that an adoption of `original_id` replaces: the adoption of its nearest adopted ancestor.
    pub(crate) fn find_adopted_ancestor(&self, original_id: FileId) -> Result<Option<FileId>, AuthorError> {
        let (link, versions) = (self.get_version_link(original_id), self.list_original_versions(original_id));
        let adopted_versions =
            versions.into_iter().filter_map(|(number, id)| Some((number, id, self.iter_adoptions(id).next()?)));
        let adopted_versions = BTreeSet::from_iter(adopted_versions);
        if adopted_versions.last().is_some_and(|&(number, ..)| number > link.number()) {
            return Err(AuthorError::LaterVersionAdopted(original_id));
        }
        let ancestor = adopted_versions.into_iter().rfind(|&(number, id, _)| link.may_descend_from(number, id));
        Ok(ancestor.map(|(.., adoption_id)| adoption_id))
    }

    /// Whether `file_id` lacks an adoption, although an ancestor has one that no adoption of a later version follows.
    pub fn is_missing_from_adopted_stack(&self, file_id: FileId) -> bool {
        self.get_version_link(file_id).number() > 1
            && self.get_file_state(file_id) == FileState::Live
            && !self.is_share_lost(file_id)
            && self.iter_adoptions(file_id).next().is_none()
            && self.find_adopted_ancestor(file_id).is_ok_and(|adoption_id| adoption_id.is_some())
    }

    /// Returns a version that follows or forks from the original of `head_id`, or else an adoption of such a version.
    /// `head_id` is the last of its own stack, which an interrupted or a concurrent `adopt` has then left incomplete.
    pub fn find_later_original(&self, head_id: FileId) -> Option<FileId> {
        let is_live =
            |&file_id: &FileId| self.get_file_state(file_id) == FileState::Live && !self.is_share_lost(file_id);
        self.iter_originals(head_id).find_map(|original_id| {
            let versions = self.list_original_versions(original_id);
            let &(head_number, _) = versions.iter().find(|&&(_, id)| id == original_id)?;
            let later_versions =
                versions.iter().rev().filter(|&&(number, id)| number >= head_number && id != original_id);
            later_versions.flat_map(|&(_, id)| std::iter::once(id).chain(self.iter_adoptions(id))).find(is_live)
        })
    }

    /// Returns the number and the ID of each version of `original_id`. A discarded one is in no stack, but keeps its link.
    fn list_original_versions(&self, original_id: FileId) -> BTreeSet<(u32, FileId)> {
        let read_link = |file_id| {
            let (_, entry) = self.get_describing_entry(file_id)?;
            Some(entry.read_version_link().unwrap_or_else(|| VersionLink::new_first(file_id)))
        };
        let Some(VersionLink { first_ref, .. }) = read_link(original_id) else { return BTreeSet::new() };
        let sharer_id = self.get_member_id(original_id.device());
        let file_ids = self.files.resolve_reference(first_ref).chain(self.iter_linked_files(first_ref));
        let own_ids = file_ids.filter(|id| self.get_member_id(id.device()) == sharer_id);
        own_ids.filter_map(|id| Some((read_link(id)?.number(), id))).collect()
    }
}
