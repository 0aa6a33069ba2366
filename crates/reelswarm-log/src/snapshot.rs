//! Searches the files of a log as of one moment, so that a long search needs no lock on the log.

use std::collections::HashSet;
use std::sync::Arc;

use reelswarm_crypto::FileId;
use unicode_normalization::UnicodeNormalization;

use crate::limits::MIN_ID_PREFIX_DIGITS;
use crate::{FileState, FileView, ProjectId, ResolveError, VerifiedEntry};

/// The state of each file of a shard that has a `Share` or `Offer`, with the one that describes it.
pub(crate) type ShardFiles = Arc<[(FileState, VerifiedEntry)]>;

pub struct FileSnapshot {
    pub(crate) shards: Vec<ShardFiles>,
    pub(crate) project_shards: Vec<Arc<[ProjectFile]>>,
    pub(crate) unconfirmed_ids: HashSet<FileId>,
}

/// A file whose `Share` or `Offer` names a project.
pub struct ProjectFile {
    pub project_id: ProjectId,
    pub state: FileState,
    pub entry: VerifiedEntry,
}

/// One result of a search, borrowed from a snapshot.
pub struct FileMatch<'a> {
    pub state: FileState,
    /// The `Share` or `Offer` that `view` reads.
    pub entry: &'a VerifiedEntry,
    pub view: FileView<'a>,
}

impl FileSnapshot {
    /// Iterates over the files whose state passes `filter`, unsorted. Copies no text and decodes no manifest.
    pub fn iter_file_views(&self, filter: impl Fn(FileState) -> bool) -> impl Iterator<Item = FileMatch<'_>> {
        let files = self.shards.iter().flat_map(prefetch_entries).filter(move |(state, _)| filter(*state));
        files.filter_map(|(state, entry)| Some(FileMatch { state: *state, entry, view: entry.view_file()? }))
    }

    /// Returns `true` only if no file has changed between the two snapshots. It compares no entries.
    pub fn has_same_shards(&self, other: &Self) -> bool {
        self.shards.iter().zip(&other.shards).all(|(left, right)| Arc::ptr_eq(left, right))
    }

    /// The order is unspecified.
    pub fn iter_project_files(&self) -> impl Iterator<Item = &ProjectFile> {
        self.project_shards.iter().flat_map(|shard| shard.iter())
    }

    /// As [`Log::is_file_unconfirmed`](crate::Log::is_file_unconfirmed).
    pub fn is_file_unconfirmed(&self, file_id: FileId) -> bool {
        self.unconfirmed_ids.contains(&file_id)
    }

    /// Resolves the name or ID prefix of exactly one listed or offered file. No kind of match outranks another, because
    /// any member could then take over a selector by choosing a name.
    ///
    /// Refuses a `query` that matches an unconfirmed file, also a hidden one: a removed device could otherwise choose
    /// between two files of one name by retracting the other.
    pub fn resolve_file(&self, query: &str) -> Result<FileId, ResolveError> {
        self.resolve_with_aliases(query, &HashSet::new())
    }

    /// As [`Self::resolve_file`], where `query` also matches `aliased_ids`, such as the files that have it as a private name.
    pub fn resolve_with_aliases(&self, query: &str, aliased_ids: &HashSet<FileId>) -> Result<FileId, ResolveError> {
        let files =
            self.iter_file_views(|state| state.is_listed() || state.is_restorable() || state == FileState::Offered);
        let mut files: Vec<_> = files
            .filter(|file| !file.state.is_restorable() || self.is_file_unconfirmed(file.view.file_id))
            .filter(|file| file.view.matches_selector(query) || aliased_ids.contains(&file.view.file_id))
            .map(|file| (file.view.file_id, file.state))
            .collect();
        files.sort_unstable();
        let (unconfirmed_files, valid_files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|(file_id, _)| self.is_file_unconfirmed(*file_id));
        let file_ids = Vec::from_iter(valid_files.into_iter().map(|(file_id, _)| file_id));
        if !unconfirmed_files.is_empty() {
            let shares = unconfirmed_files.into_iter().filter(|(_, state)| state.is_listed());
            let unconfirmed_ids = shares.map(|(file_id, _)| file_id).collect();
            return Err(ResolveError::Unconfirmed { query: query.into(), valid_ids: file_ids, unconfirmed_ids });
        }
        match file_ids[..] {
            [] => Err(ResolveError::Unknown(query.into())),
            [file_id] => Ok(file_id),
            _ => Err(ResolveError::Ambiguous { query: query.into(), file_ids }),
        }
    }
}

impl FileView<'_> {
    /// Whether `selector` is the name of this file or a prefix of its ID.
    pub fn matches_selector(&self, selector: &str) -> bool {
        are_names_equivalent(self.name, selector) || has_hex_prefix(&self.file_id, selector)
    }
}

/// A listing appends a slash to a directory, and a keyboard composes the accents that macOS stores decomposed.
pub fn are_names_equivalent(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|name| name.trim_end_matches('/'));
    if left.is_ascii() && right.is_ascii() { left == right } else { left.nfd().eq(right.nfd()) }
}

/// The cache misses of this short loop overlap, and a shard stays in the cache until it is decoded.
pub(crate) fn prefetch_entries(files: &ShardFiles) -> &[(FileState, VerifiedEntry)] {
    files.iter().for_each(|(_, entry)| _ = std::hint::black_box(entry.file_id()));
    files
}

fn has_hex_prefix(file_id: &FileId, prefix: &str) -> bool {
    let mut digits = file_id.as_bytes().iter().flat_map(|byte| [byte >> 4, byte & 0xf]).map(u32::from);
    prefix.len() >= MIN_ID_PREFIX_DIGITS
        && prefix.chars().all(|character| digits.next().is_some_and(|digit| character.to_digit(16) == Some(digit)))
}
