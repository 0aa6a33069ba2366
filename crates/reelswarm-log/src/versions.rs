//! Orders the versions of a file by their links, and selects the latest.
//!
//! Invariants: a stack is a function of the entry set. It has the files of one member only, so a link to another
//! member's file changes nothing about that file (P2). An unconfirmed entry never selects the latest version (I13).

use std::collections::{BTreeSet, HashSet};

use reelswarm_crypto::FileId;

use crate::files::get_file_id;
use crate::version_link::{LINKED_ANCESTOR_COUNT, ShortRef, VersionLink};
use crate::{EntryKind, FileRef, FileState, FileView, Log, VerifiedEntry, VersionError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    pub file_id: FileId,
    pub state: FileState,
    /// An unconfirmed entry lists or hides the file.
    pub is_unconfirmed: bool,
    /// A later version that is not unconfirmed descends from this one.
    pub is_replaced: bool,
    link: VersionLink,
    entry: VerifiedEntry,
}

impl Version {
    /// Counts from 1. Versions that replace the same file have equal numbers.
    pub fn number(&self) -> u32 {
        self.link.number()
    }

    pub fn view_file(&self) -> FileView<'_> {
        self.entry.view_file().expect("the entry of a version is an Offer or a Share")
    }

    /// How the links of later versions refer to this one.
    fn get_position(&self) -> (u32, ShortRef) {
        (self.number(), FileRef::new(self.file_id).to_short_ref())
    }

    /// Iterates over the positions of this version and of its linked ancestors.
    fn iter_positions(&self) -> impl Iterator<Item = (u32, ShortRef)> {
        self.link.iter_ancestors().chain([self.get_position()])
    }

    fn is_visible(&self) -> bool {
        self.state.is_listed() || self.state == FileState::Offered
    }
}

/// The files of one member that descend from one first version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionStack {
    /// By number and file ID. At least one is visible; the others include those that an unconfirmed entry hides.
    versions: Vec<Version>,
    /// The listed files that have left the stack, because they pass [`Log::is_share_lost`]. In the same order.
    lost_versions: Vec<Version>,
}

impl VersionStack {
    fn new(mut versions: Vec<Version>, is_lost: impl Fn(FileId) -> bool) -> Option<Self> {
        let has_other_version = versions.iter().any(|version| version.is_visible() && !is_lost(version.file_id));
        versions.sort_unstable_by_key(|version| (version.number(), version.file_id));
        let lost_versions = versions.extract_if(.., |version| has_other_version && is_lost(version.file_id)).collect();
        let confirmed_versions = versions.iter().filter(|version| !version.is_unconfirmed);
        let ancestors: HashSet<_> =
            confirmed_versions.clone().flat_map(|version| version.link.iter_ancestors()).collect();
        let positions = BTreeSet::from_iter(confirmed_versions.clone().flat_map(Version::iter_positions));
        let numbers = Vec::from_iter(positions.into_iter().map(|(number, _)| number));
        let forked_numbers: HashSet<_> =
            numbers.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect();
        let highest = confirmed_versions.clone().next_back().cloned();
        // No link reaches this far back, and the versions in between may all be retracted. So a version counts as an
        // ancestor, unless a link or its time shows that it may be on another branch.
        let is_distant_ancestor = |version: &Version, highest: &Version| {
            highest.number().saturating_sub(version.number()) > LINKED_ANCESTOR_COUNT as u32
                && !version.iter_positions().any(|(number, _)| forked_numbers.contains(&number))
                && (version.number() == 1
                    || version.view_file().shared_at_unix_seconds <= highest.view_file().shared_at_unix_seconds)
        };
        for version in &mut versions {
            version.is_replaced = ancestors.contains(&version.get_position())
                || highest.as_ref().is_some_and(|highest| is_distant_ancestor(version, highest));
        }
        versions.iter().any(Version::is_visible).then_some(Self { versions, lost_versions })
    }

    pub fn is_lost(&self, file_id: FileId) -> bool {
        self.lost_versions.iter().any(|version| version.file_id == file_id)
    }

    /// Returns the last lost version that descends from `head_id`, unless another version replaces `head_id`.
    pub(crate) fn find_lost_successor(&self, head_id: FileId) -> Option<FileId> {
        let head = self.versions.iter().find(|version| version.file_id == head_id && !version.is_replaced)?;
        let find_successor = |version: &&Version| {
            let position = version.get_position();
            (self.lost_versions.iter()).rfind(|lost| lost.link.iter_ancestors().any(|ancestor| ancestor == position))
        };
        std::iter::successors(Some(head), find_successor).skip(1).last().map(|version| version.file_id)
    }

    /// Iterates over the listed and offered versions, oldest first.
    pub fn iter_versions(&self) -> impl Iterator<Item = &Version> {
        self.versions.iter().filter(|version| version.is_visible())
    }

    /// Returns the only version that is not replaced.
    pub fn select_latest(&self) -> Result<&Version, VersionError> {
        let heads = Vec::from_iter(self.versions.iter().filter(|version| !version.is_replaced));
        match heads[..] {
            _ if heads.iter().any(|version| version.is_unconfirmed) => Err(VersionError::Unconfirmed),
            [latest] => Ok(latest),
            _ => Err(VersionError::Forked(heads.iter().map(|version| version.file_id).collect())),
        }
    }
}

impl Log {
    /// Returns the stack of a listed or offered file. The ID of a first version identifies its stack in any state,
    /// once the admission of its device has arrived.
    pub fn get_version_stack(&self, file_id: FileId) -> Result<VersionStack, VersionError> {
        self.build_version_stack(file_id, [])
    }

    /// Selects the latest version in the stack of `file_id`. Of `compacted_entries`, each `Share` that passes
    /// [`Self::is_wrongly_compacted`] counts as a version that an unconfirmed entry hides.
    pub fn select_latest_version<'a>(
        &self,
        file_id: FileId,
        compacted_entries: impl IntoIterator<Item = &'a VerifiedEntry>,
    ) -> Result<FileId, VersionError> {
        Ok(self.build_version_stack(file_id, compacted_entries)?.select_latest()?.file_id)
    }

    fn build_version_stack<'a>(
        &self,
        file_id: FileId,
        compacted_entries: impl IntoIterator<Item = &'a VerifiedEntry>,
    ) -> Result<VersionStack, VersionError> {
        let (first_ref, sharer) = (self.get_version_link(file_id).first_ref, self.get_member_id(file_id.device()));
        let file_ids = self.files.resolve_reference(first_ref).chain(self.iter_linked_files(first_ref));
        let retained_versions = file_ids.collect::<HashSet<_>>().into_iter().filter_map(|id| self.find_version(id));
        let compacted_versions = (compacted_entries.into_iter())
            .filter(|entry| entry.kind() == EntryKind::Share && self.is_wrongly_compacted(entry))
            .map(|share| build_version(share, FileState::Retracted, true));
        let versions = retained_versions.chain(compacted_versions).filter(|version| {
            version.link.first_ref == first_ref && self.get_member_id(version.file_id.device()) == sharer
        });
        VersionStack::new(versions.collect(), |file_id| self.is_share_lost(file_id))
            .ok_or_else(|| VersionError::NotLive { file_id, state: self.get_file_state(file_id) })
    }

    /// Ignores the link of a retracted file, which only a log that has not compacted it could read.
    pub(crate) fn get_version_link(&self, file_id: FileId) -> VersionLink {
        self.find_version(file_id).map_or_else(|| VersionLink::new_first(file_id), |version| version.link)
    }

    fn find_version(&self, file_id: FileId) -> Option<Version> {
        let (state, entry) = self.files.get_state(file_id, &self.membership);
        let version = build_version(entry?, state, self.is_state_unconfirmed(state, entry?));
        (version.is_visible() || version.is_unconfirmed).then_some(version)
    }
}

fn build_version(entry: &VerifiedEntry, state: FileState, is_unconfirmed: bool) -> Version {
    let file_id = get_file_id(entry);
    let link = entry.read_version_link().unwrap_or_else(|| VersionLink::new_first(file_id));
    Version { file_id, state, is_unconfirmed, is_replaced: false, link, entry: entry.clone() }
}
