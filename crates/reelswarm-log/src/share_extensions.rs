//! Carries further data about a file in its `Offer`, `Share` or `Grant`, as direct wraps to a key that no device can have.
//!
//! Every release accepts such wraps and ignores them (invariant I15), and a retraction compacts them with their entry.
//! The wraps join to a list of items, each a tag and a length-prefixed value. A reader skips the items that it does not know.

use reelswarm_crypto::{DeviceId, DirectWrap};
use serde::{Deserialize, Serialize};

use crate::payload::{Payload, Wraps, encode_value};
use crate::{EntryId, FileRef, MemberId, ProjectId, VerifiedEntry};

/// Not a point of the curve, so no admission accepts it.
pub(crate) const EXTENSION_RECIPIENT: DeviceId = {
    let mut bytes = [0; _];
    bytes[0] = 2;
    DeviceId::from_bytes(bytes)
};

/// Ends the list, since the last wrap is padded with zeros.
const PADDING_TAG: u8 = 0;
const PROJECT_TAG: u8 = 1;
const SEALED_DESCRIPTION_TAG: u8 = 2;
const RECIPIENTS_TAG: u8 = 3;
const ADOPTION_TAG: u8 = 4;
const ADOPTION_SAVED_TAG: u8 = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShareExtension {
    /// The other wraps of the entry are for the members of this project only.
    Project(ProjectScope),
    /// The name and tags of a project file, under its key.
    SealedDescription(Vec<u8>),
    /// The sharer has sent the file to these. It gives them no key. The Unix time is its clock's, and no input of the index.
    Recipients(Vec<Recipient>, u64),
    /// The file has the content of this one, whose sharer has left.
    Adoption(FileRef),
    /// The sharing device has the receipts that save this adoption.
    AdoptionSaved,
}

/// A project, and the state of its roster in the view of an entry's author.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProjectScope {
    pub project_id: ProjectId,
    /// The latest changes of the roster. They cite the earlier ones.
    pub change_ids: Vec<EntryId>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Recipient {
    Member(MemberId),
    Device(DeviceId),
    Site(String),
    Project(ProjectId),
}

impl ShareExtension {
    fn encode(&self) -> Vec<u8> {
        encode_value(&match self {
            Self::Project(scope) => (PROJECT_TAG, encode_value(scope)),
            Self::SealedDescription(sealed) => (SEALED_DESCRIPTION_TAG, sealed.clone()),
            Self::Recipients(recipients, sent_at) => (RECIPIENTS_TAG, encode_value(&(recipients, sent_at))),
            Self::Adoption(original_ref) => (ADOPTION_TAG, encode_value(original_ref)),
            Self::AdoptionSaved => (ADOPTION_SAVED_TAG, Vec::new()),
        })
    }

    fn decode(tag: u8, value: &[u8]) -> Option<Self> {
        match tag {
            PROJECT_TAG => postcard::from_bytes(value).ok().map(Self::Project),
            SEALED_DESCRIPTION_TAG => Some(Self::SealedDescription(value.to_vec())),
            RECIPIENTS_TAG => postcard::from_bytes(value).ok().map(|(list, sent_at)| Self::Recipients(list, sent_at)),
            ADOPTION_TAG => postcard::from_bytes(value).ok().map(Self::Adoption),
            ADOPTION_SAVED_TAG => Some(Self::AdoptionSaved),
            _ => None,
        }
    }
}

/// Returns the direct wraps that carry `extensions`. They count toward `MAX_DIRECT_WRAPS`, and precede a version link.
pub fn wrap_extensions(extensions: &[ShareExtension]) -> Vec<(DeviceId, DirectWrap)> {
    let mut bytes = Vec::from_iter(extensions.iter().flat_map(ShareExtension::encode));
    bytes.resize(bytes.len().next_multiple_of(DirectWrap::LENGTH), PADDING_TAG);
    bytes.as_chunks().0.iter().map(|chunk| (EXTENSION_RECIPIENT, DirectWrap::from_bytes(*chunk))).collect()
}

impl Wraps {
    /// Stops at an item that is cut off, and skips one whose value is malformed.
    pub fn read_extensions(&self) -> Vec<ShareExtension> {
        let chunks = self.devices.iter().filter(|(device_id, _)| *device_id == EXTENSION_RECIPIENT);
        let bytes = Vec::from_iter(chunks.flat_map(|(_, wrap)| *wrap.as_bytes()));
        let (mut extensions, mut remainder) = (Vec::new(), &bytes[..]);
        while let Ok(((tag, value), rest)) = postcard::take_from_bytes::<(u8, &[u8])>(remainder)
            && tag != PADDING_TAG
        {
            extensions.extend(ShareExtension::decode(tag, value));
            remainder = rest;
        }
        extensions
    }
}

impl VerifiedEntry {
    /// Returns the extensions of an `Offer`, `Share` or `Grant`, whatever its author and validity.
    pub fn read_extensions(&self) -> Vec<ShareExtension> {
        let wraps = self.decode_payload().and_then(Payload::into_file_wraps);
        wraps.map_or_else(Vec::new, |(_, wraps)| wraps.read_extensions())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_extensions() -> Vec<ShareExtension> {
        let project_id = ProjectId::from_bytes([1; 32]);
        vec![
            ShareExtension::Project(ProjectScope { project_id, change_ids: vec![EntryId::from_bytes([2; 32])] }),
            ShareExtension::SealedDescription(vec![0; 200]),
            ShareExtension::Recipients(vec![Recipient::Site("london".into()), Recipient::Project(project_id)], 7),
        ]
    }

    #[test]
    fn extensions_survive_a_round_trip_between_other_wraps() {
        let other_wrap = (DeviceId::from_bytes([9; 32]), DirectWrap::from_bytes([9; _]));
        let devices = [vec![other_wrap], wrap_extensions(&build_extensions()), vec![other_wrap]].concat();
        assert_eq!(Wraps { epochs: Vec::new(), devices }.read_extensions(), build_extensions());
        assert!(wrap_extensions(&[]).is_empty());
    }

    #[test]
    fn unknown_and_truncated_items_are_skipped() {
        let mut devices = wrap_extensions(&build_extensions());
        let mut bytes = *devices[0].1.as_bytes();
        bytes[0] = u8::MAX;
        devices[0].1 = DirectWrap::from_bytes(bytes);
        assert_eq!(Wraps { epochs: Vec::new(), devices: devices.clone() }.read_extensions(), build_extensions()[1..]);
        devices.truncate(2);
        assert_eq!(Wraps { epochs: Vec::new(), devices }.read_extensions(), []);
    }

    #[test]
    fn no_device_can_have_the_key_of_the_recipient() {
        assert!(EXTENSION_RECIPIENT.validate_key().is_err());
    }
}
