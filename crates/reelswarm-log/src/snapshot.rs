//! Searches the files of a log as of one moment, so that a long search needs no lock on the log.

use std::sync::Arc;

use reelswarm_crypto::FileId;

use crate::limits::MIN_ID_PREFIX_DIGITS;
use crate::{FileState, FileView, ResolveError, VerifiedEntry};

/// The state of each file of a shard that has a `Share` or `Offer`, with the one that describes it.
pub(crate) type ShardFiles = Arc<[(FileState, VerifiedEntry)]>;

pub struct FileSnapshot(pub(crate) Vec<ShardFiles>);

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
        let files = self.0.iter().flat_map(prefetch_entries).filter(move |(state, _)| filter(*state));
        files.filter_map(|(state, entry)| Some(FileMatch { state: *state, entry, view: entry.view_file()? }))
    }

    /// Resolves the name of one listed or offered file. Only if no file has that name is `query` an ID prefix.
    pub fn resolve_file(&self, query: &str) -> Result<FileId, ResolveError> {
        let (mut named_ids, mut prefixed_ids) = (Vec::new(), Vec::new());
        for file in self.iter_file_views(|state| state.is_listed() || state == FileState::Offered) {
            if file.view.name == query {
                named_ids.push(file.view.file_id);
            } else if has_hex_prefix(&file.view.file_id, query) {
                prefixed_ids.push(file.view.file_id);
            }
        }
        let mut file_ids = if named_ids.is_empty() { prefixed_ids } else { named_ids };
        file_ids.sort_unstable();
        match file_ids[..] {
            [] => Err(ResolveError::Unknown(query.into())),
            [file_id] => Ok(file_id),
            _ => Err(ResolveError::Ambiguous { query: query.into(), file_ids }),
        }
    }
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
