//! The files of projects: who is in their audience, and how their keys, names and tags are kept from all others.
//!
//! A project file is an ordinary `Offer` and `Share` with a placeholder for its name, so every release lists, pins and
//! compacts it (I15). Its wraps have other associated data. An earlier release therefore cannot open them, and so cannot
//! reshare the file to the whole group.

use std::collections::BTreeSet;

use reelswarm_crypto::{DeviceId, DirectWrap, FileId, FileKey, TAG_BYTES};
use serde::{Deserialize, Serialize};

use crate::adoptions::find_original_ref;
use crate::limits::MAX_DIRECT_WRAPS;
use crate::payload::encode_value;
use crate::{
    AuthorError, EntryKind, FileDescription, Keyring, Log, MAX_FILE_RECORD_BYTES, MemberId, ProjectId, ProjectScope,
    ShareExtension, VerifiedEntry,
};

const PLACEHOLDER_PREFIX: &str = "project-file-";
const PLACEHOLDER_DIGIT_COUNT: usize = 12;
/// A sealed description is a multiple of this long, which hides the length of most names.
const DESCRIPTION_BLOCK_BYTES: usize = 208;
/// The encoded name and tags of a project file.
pub const MAX_PRIVATE_DESCRIPTION_BYTES: usize = 4 * DESCRIPTION_BLOCK_BYTES - TAG_BYTES;
/// A scope cites at most this many changes. More exist only after three admins have changed a roster concurrently.
pub(crate) const MAX_SCOPE_CHANGES: usize = 2;
/// The wraps of the largest scope and description with an original, and the terminal link.
const MAX_EXTENSION_WRAPS: usize = 13;
/// What the extensions of a project file leave of [`MAX_FILE_RECORD_BYTES`].
pub const MAX_PROJECT_RECORD_BYTES: usize = MAX_FILE_RECORD_BYTES - MAX_EXTENSION_WRAPS * DirectWrap::LENGTH;

const _: () = assert!(MAX_EXTENSION_WRAPS < MAX_DIRECT_WRAPS);

/// Who gets the key of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Audience {
    Everyone,
    Project(ProjectId),
}

impl Audience {
    pub fn new(project_id: Option<ProjectId>) -> Self {
        project_id.map_or(Self::Everyone, Self::Project)
    }

    pub fn project_id(self) -> Option<ProjectId> {
        if let Self::Project(project_id) = self { Some(project_id) } else { None }
    }

    /// Returns the length of the longest file record that a `Share` for this audience has room for.
    pub fn get_record_limit(self) -> usize {
        if self == Self::Everyone { MAX_FILE_RECORD_BYTES } else { MAX_PROJECT_RECORD_BYTES }
    }

    /// Returns the associated data of the wraps of the key of `file_id`.
    pub(crate) fn build_wrap_context(self, file_id: FileId) -> Vec<u8> {
        let suffix: &[u8] = if self == Self::Everyone { b"" } else { b"project" };
        [file_id.as_bytes(), suffix].concat()
    }
}

/// The name and tags of a project file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrivateDescription {
    pub name: String,
    pub tags: Vec<String>,
}

/// Returns the name and tags that `description` had.
pub(crate) fn replace_with_placeholder(description: &mut FileDescription, file_id: FileId) -> PrivateDescription {
    let placeholder = format!("{PLACEHOLDER_PREFIX}{}", &file_id.to_string()[..PLACEHOLDER_DIGIT_COUNT]);
    let name = std::mem::replace(&mut description.name, placeholder);
    PrivateDescription { name, tags: std::mem::take(&mut description.tags) }
}

/// Replaces the name and tags in `description` with a placeholder, and returns them sealed.
pub(crate) fn conceal_description(
    description: &mut FileDescription,
    file_id: FileId,
    file_key: &FileKey,
) -> Result<ShareExtension, AuthorError> {
    description.validate()?;
    let mut encoded = encode_value(&replace_with_placeholder(description, file_id));
    if encoded.len() > MAX_PRIVATE_DESCRIPTION_BYTES {
        return Err(AuthorError::DescriptionTooLong { size_bytes: encoded.len() });
    }
    encoded.resize((encoded.len() + TAG_BYTES).next_multiple_of(DESCRIPTION_BLOCK_BYTES) - TAG_BYTES, 0);
    Ok(ShareExtension::SealedDescription(file_key.seal_description(encoded)))
}

pub(crate) fn find_scope(extensions: Vec<ShareExtension>) -> Option<ProjectScope> {
    extensions.into_iter().find_map(|item| if let ShareExtension::Project(scope) = item { Some(scope) } else { None })
}

impl VerifiedEntry {
    pub(crate) fn read_project_scope(&self) -> Option<ProjectScope> {
        find_scope(self.read_extensions())
    }

    /// Returns the project that an `Offer` or `Share` names. It decodes only the name of a file without a placeholder.
    pub fn read_project_id(&self) -> Option<ProjectId> {
        let payload_bytes = matches!(self.kind(), EntryKind::Offer | EntryKind::Share).then(|| self.payload_bytes())?;
        let (_tag, _, name): (u32, FileId, &[u8]) = postcard::from_bytes(payload_bytes).ok()?;
        name.starts_with(PLACEHOLDER_PREFIX.as_bytes()).then(|| Some(self.read_project_scope()?.project_id))?
    }

    pub(crate) fn read_sealed_description(&self) -> Option<Vec<u8>> {
        self.read_project_id()?;
        let mut extensions = self.read_extensions().into_iter();
        extensions
            .find_map(|item| if let ShareExtension::SealedDescription(sealed) = item { Some(sealed) } else { None })
    }
}

impl Log {
    /// Anyone can name a project in its own share. [`Self::is_project_member_file`] says whether that counts.
    pub fn get_file_audience(&self, file_id: FileId) -> Audience {
        Audience::new(self.files.get_entries(file_id).iter().find_map(VerifiedEntry::read_project_id))
    }

    /// Returns the length of the longest file record that the `Share` of the offered `file_id` has room for.
    pub fn get_record_limit(&self, file_id: FileId) -> usize {
        let extensions = self.get_describing_entry(file_id).map(|(_, entry)| entry.read_extensions());
        let original_bytes = extensions.and_then(find_original_ref).map_or(0, |_| DirectWrap::LENGTH);
        self.get_file_audience(file_id).get_record_limit().min(MAX_FILE_RECORD_BYTES - original_bytes)
    }

    /// Whether the sharer of `file_id` is or was on the roster of `project_id`.
    pub fn is_project_member_file(&self, project_id: ProjectId, file_id: FileId) -> bool {
        let project = self.get_projects().get_project(project_id);
        project.zip(self.get_member_id(file_id.device())).is_some_and(|(project, id)| project.added_ids.contains(&id))
    }

    /// Whether the member of `device_id` belongs to `audience` now. The device itself may be removed or restricted.
    pub fn is_in_audience(&self, audience: Audience, device_id: DeviceId) -> bool {
        let is_on_roster =
            |id| self.get_member_id(device_id).is_some_and(|own| self.get_projects().is_on_roster(id, own));
        audience.project_id().is_none_or(is_on_roster)
    }

    /// Returns the members of `audience` that have a current device.
    pub fn list_audience_members(&self, audience: Audience) -> BTreeSet<MemberId> {
        let devices = self.iter_current_device_ids().filter(|&device_id| self.is_in_audience(audience, device_id));
        devices.filter_map(|device_id| self.get_member_id(device_id)).collect()
    }

    /// Returns the audience of a new share by `device_id`. A new version has that of `replaced_id`.
    pub fn select_audience(
        &self,
        device_id: DeviceId,
        requested: Option<Audience>,
        replaced_id: Option<FileId>,
    ) -> Result<Audience, AuthorError> {
        let inherited = replaced_id.map(|file_id| self.get_file_audience(file_id));
        if let Some(file_id) = replaced_id.filter(|_| requested.is_some() && requested != inherited) {
            return Err(AuthorError::OtherAudience(file_id));
        }
        let Some(Audience::Project(project_id)) = requested.or(inherited) else {
            let is_permitted = requested.is_some() || !self.get_projects().is_audience_required();
            return is_permitted.then_some(Audience::Everyone).ok_or(AuthorError::AudienceRequired);
        };
        let project = self.get_projects().get_project(project_id).ok_or(AuthorError::UnknownProject(project_id))?;
        if !self.is_in_audience(Audience::Project(project_id), device_id) {
            return Err(AuthorError::NotOnRoster(project.name.clone()));
        }
        if project.is_closed {
            return Err(AuthorError::ProjectClosed(project.name.clone()));
        }
        Ok(Audience::Project(project_id))
    }
}

impl Keyring {
    /// Decrypts the name and tags in `entry`, with a key from `key_entries`. Neither needs to be in `log`.
    pub fn open_description(
        &self,
        log: &Log,
        entry: &VerifiedEntry,
        key_entries: impl FnOnce() -> Vec<VerifiedEntry>,
    ) -> Option<PrivateDescription> {
        let (sealed, (description, _)) = (entry.read_sealed_description()?, entry.describe_file()?);
        let encoded = self.recover_file_key(log, &key_entries())?.open_description(sealed)?;
        let PrivateDescription { name, tags } = postcard::from_bytes(&encoded).ok()?;
        // Only a recipient can check these against the limits of a description.
        let description = FileDescription { name, tags, ..description };
        description.validate().ok().map(|()| PrivateDescription { name: description.name, tags: description.tags })
    }
}
