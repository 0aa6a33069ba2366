//! Carries the position of a file among its versions in its `Offer` and `Share`, as a last direct wrap to a key that no
//! device can have.
//!
//! Every release accepts such a wrap and ignores it (invariant I15). A link describes the whole path from the first
//! version, so it keeps its meaning when retractions compact the versions in between (I2).
//!
//! A project file ends with a terminal link, and has its own link before that. Releases that know no audiences read only
//! the last wrap and cannot succeed its number, so they give no next version to the whole group.

use reelswarm_crypto::{DeviceId, DirectWrap, FileId};
use serde::{Deserialize, Serialize};

use crate::payload::encode_value;
use crate::{Audience, EntryKind, FileRef, VerifiedEntry};

/// As many as fit into one wrap.
pub const LINKED_ANCESTOR_COUNT: usize = 16;

/// The neutral element of the curve, which no admission accepts.
pub(crate) const LINK_RECIPIENT: DeviceId = {
    let mut bytes = [0; _];
    bytes[0] = 1;
    DeviceId::from_bytes(bytes)
};

/// A recipient and a wrap, each after its length.
const ENCODED_WRAP_BYTES: usize = 1 + DeviceId::LENGTH + 1 + DirectWrap::LENGTH;

/// The start of a file reference. It only has to distinguish the versions with one number in one stack.
pub(crate) type ShortRef = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionLink {
    pub first_ref: FileRef,
    /// Big-endian.
    number: [u8; 4],
    /// The replaced file first. Zero before the first version.
    ancestors: [ShortRef; LINKED_ANCESTOR_COUNT],
}

impl VersionLink {
    /// The position of a file that replaces no other.
    pub fn new_first(file_id: FileId) -> Self {
        Self { first_ref: FileRef::new(file_id), number: 1_u32.to_be_bytes(), ancestors: Default::default() }
    }

    /// The position of a file that no other can replace.
    fn new_terminal(file_id: FileId) -> Self {
        Self { number: u32::MAX.to_be_bytes(), ..Self::new_first(file_id) }
    }

    pub fn number(&self) -> u32 {
        u32::from_be_bytes(self.number)
    }

    /// Returns the link of a file that replaces `file_id`, whose link is `self`. `None` if the number overflows.
    pub fn build_successor(mut self, file_id: FileId) -> Option<Self> {
        self.number = self.number().checked_add(1)?.to_be_bytes();
        self.ancestors.rotate_right(1);
        self.ancestors[0] = FileRef::new(file_id).to_short_ref();
        Some(self)
    }

    /// Iterates over the numbers and references of the nearest ancestors.
    pub fn iter_ancestors(&self) -> impl Iterator<Item = (u32, ShortRef)> {
        (1..self.number()).rev().zip(self.ancestors)
    }

    /// Whether version `number` of the same stack, `file_id`, is a linked ancestor or too distant for a link.
    pub fn may_descend_from(&self, number: u32, file_id: FileId) -> bool {
        self.number().saturating_sub(number) > LINKED_ANCESTOR_COUNT as u32
            || self.iter_ancestors().any(|ancestor| ancestor == (number, FileRef::new(file_id).to_short_ref()))
    }

    fn to_wrap(self) -> (DeviceId, DirectWrap) {
        let bytes = encode_value(&self).try_into().expect("the fields of a link have DirectWrap::LENGTH bytes");
        (LINK_RECIPIENT, DirectWrap::from_bytes(bytes))
    }
}

/// Returns the last wraps of an `Offer` or `Share` of `file_id`. `link` is `None` for a first version.
pub(crate) fn wrap_links(
    file_id: FileId,
    audience: Audience,
    link: Option<VersionLink>,
) -> impl Iterator<Item = (DeviceId, DirectWrap)> {
    let terminal_link = audience.project_id().map(|_| VersionLink::new_terminal(file_id));
    link.into_iter().chain(terminal_link).map(VersionLink::to_wrap)
}

impl VerifiedEntry {
    /// Returns `None` unless this is the `Offer` or `Share` of a file that replaces another.
    pub fn read_version_number(&self) -> Option<u32> {
        self.read_version_link().map(|link| link.number())
    }

    /// As [`Self::read_version_number`], but returns what every release lists: `u32::MAX` for a project file.
    pub fn read_listed_version_number(&self) -> Option<u32> {
        self.decode_trailing_link(0).map(|link| link.number())
    }

    pub(crate) fn read_version_link(&self) -> Option<VersionLink> {
        let link = self.decode_trailing_link(0)?;
        if link.number() == u32::MAX && self.read_project_id().is_some() {
            return self.decode_trailing_link(1);
        }
        Some(link)
    }

    /// Decodes only the wrap that `skipped_count` further ones follow.
    fn decode_trailing_link(&self, skipped_count: usize) -> Option<VersionLink> {
        let payload_bytes = matches!(self.kind(), EntryKind::Offer | EntryKind::Share).then(|| self.payload_bytes())?;
        let wrap_bytes = payload_bytes.rchunks_exact(ENCODED_WRAP_BYTES).nth(skipped_count)?;
        let (recipient, wrap): (DeviceId, DirectWrap) = postcard::from_bytes(wrap_bytes).ok()?;
        let link: VersionLink = postcard::from_bytes((recipient == LINK_RECIPIENT).then_some(wrap.as_bytes())?).ok()?;
        (link.number() > 1).then_some(link)
    }
}
