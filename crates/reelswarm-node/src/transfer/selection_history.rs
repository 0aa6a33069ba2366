//! Verifies a staged selection against the share's ASC MHL histories that it does not include.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_media::{
    HISTORY_DIRECTORY_NAME, MAX_HISTORY_BYTES, requires_any_path, split_history_path, verify_selected_files,
};
use reelswarm_store::{EntryKind, Selection, ShareListing, StoreError};

use super::RangeReader;
use super::error::run_cancellable_step;
use crate::blocking::run_blocking;
use crate::error::NodeError;

#[derive(Default)]
struct SharedHistory {
    /// The name of its chain file and of each manifest, with its offsets in the share.
    documents: Vec<(String, Range<u64>)>,
    has_unselected_document: bool,
    /// The files to look up in the history, relative to its root.
    file_paths: Vec<String>,
}

impl SharedHistory {
    fn count_bytes(&self) -> u64 {
        self.documents.iter().map(|(_, offsets)| offsets.end - offsets.start).sum()
    }

    async fn read_documents(&self, reader: &mut RangeReader) -> Result<BTreeMap<String, Vec<u8>>, NodeError> {
        let mut documents = BTreeMap::new();
        for (name, offsets) in &self.documents {
            documents.insert(name.clone(), reader.read_range(offsets.clone()).await?);
        }
        Ok(documents)
    }
}

/// Returns the prefix of each history that has or requires a file which fails `is_selected`. No generation can follow a
/// part of a history, or of its files. Also returns `listing`.
pub(super) async fn list_partial_histories(
    listing: ShareListing,
    reader: &mut RangeReader,
    is_selected: impl Fn(&str) -> bool + Send + 'static,
) -> Result<(ShareListing, BTreeSet<String>), NodeError> {
    let (mut histories, listing) =
        run_blocking(move || Ok::<_, NodeError>((find_unselected_files(&listing, is_selected), listing))).await?;
    let mut prefixes = BTreeSet::new();
    // A nested history comes before the enclosing ones, which may require its manifests.
    while let Some((prefix, history)) = histories.pop_last() {
        let mut is_partial = history.has_unselected_document;
        if !is_partial && !history.file_paths.is_empty() && history.count_bytes() <= MAX_HISTORY_BYTES {
            let documents = history.read_documents(reader).await?;
            // An invalid history stays selected, and its new generation reports the error.
            let is_required = move || requires_any_path(documents, &history.file_paths).unwrap_or(false);
            is_partial = run_blocking(move || Ok::<_, NodeError>(is_required())).await?;
        }
        if is_partial {
            for (name, _) in &history.documents {
                add_file_path(&mut histories, &format!("{prefix}{HISTORY_DIRECTORY_NAME}/{name}"));
            }
            prefixes.insert(prefix);
        }
    }
    Ok((listing, prefixes))
}

/// Returns the histories by their prefix, each with the files below it that fail `is_selected`.
fn find_unselected_files(
    listing: &ShareListing,
    is_selected: impl Fn(&str) -> bool,
) -> BTreeMap<String, SharedHistory> {
    let iter_files = || {
        let files = listing.iter_items().filter(|(entry, _)| entry.kind != EntryKind::Directory);
        files.filter_map(|(entry, offsets)| Some((str::from_utf8(&entry.path).ok()?, offsets)))
    };
    let mut histories = BTreeMap::new();
    iter_files().for_each(|(path, offsets)| add_document(&mut histories, path, offsets, || is_selected(path)));
    if histories.values().any(|history| !history.has_unselected_document) {
        iter_files().filter(|(path, _)| !is_selected(path)).for_each(|(path, _)| add_file_path(&mut histories, path));
    }
    histories
}

/// Does nothing unless `path` is a chain file or a manifest.
fn add_document(
    histories: &mut BTreeMap<String, SharedHistory>,
    path: &str,
    offsets: Range<u64>,
    is_selected: impl FnOnce() -> bool,
) {
    if let Some((prefix, name)) = split_history_path(path) {
        let history = histories.entry(prefix.to_owned()).or_default();
        history.documents.push((name.to_owned(), offsets));
        history.has_unselected_document |= !is_selected();
    }
}

/// Adds `path` to each history above it.
fn add_file_path(histories: &mut BTreeMap<String, SharedHistory>, path: &str) {
    for prefix_length in path.match_indices('/').map(|(index, _)| index + 1).chain([0]) {
        if let Some(history) = histories.get_mut(&path[..prefix_length]) {
            history.file_paths.push(path[prefix_length..].to_owned());
        }
    }
}

/// The selection is staged at `content_path`. Errors name its items below `output_path`.
pub(super) async fn verify_histories(
    selection: Arc<Selection>,
    reader: &mut RangeReader,
    (content_path, output_path): (PathBuf, PathBuf),
) -> Result<(), NodeError> {
    for (prefix, history) in run_blocking(move || Ok::<_, NodeError>(find_histories(&selection))).await? {
        if history.count_bytes() > MAX_HISTORY_BYTES {
            let reason = format!("the existing history exceeds {MAX_HISTORY_BYTES} bytes");
            return Err(StoreError::MhlFailed { path: output_path.join(prefix), reason }.into());
        }
        let documents = history.read_documents(reader).await?;
        let (root, final_root) = (content_path.join(&prefix), output_path.join(&prefix));
        run_cancellable_step(move |cancellation| {
            match verify_selected_files(&root, &history.file_paths, documents, || cancellation.is_cancelled()) {
                Err(StoreError::MhlFailed { path, reason }) => Err(StoreError::MhlFailed {
                    path: final_root.join(path.strip_prefix(&root).unwrap_or(&path)),
                    reason: format!("{reason}; nothing was written"),
                }),
                result => result,
            }
        })
        .await?;
    }
    Ok(())
}

/// Returns the histories by the prefix of the paths that they cover. A selected one is verified with its new generation.
fn find_histories(selection: &Selection) -> BTreeMap<String, SharedHistory> {
    let iter_files = || {
        let files = selection.iter_share_entries().filter(|(entry, ..)| matches!(entry.kind, EntryKind::File { .. }));
        files
            .filter_map(|(entry, offsets, is_selected)| Some((str::from_utf8(&entry.path).ok()?, offsets, is_selected)))
    };
    let mut histories = BTreeMap::<String, SharedHistory>::new();
    iter_files().for_each(|(path, offsets, is_selected)| add_document(&mut histories, path, offsets, || is_selected));
    iter_files().filter(|(.., is_selected)| *is_selected).for_each(|(path, ..)| add_file_path(&mut histories, path));
    histories.retain(|_, history| history.has_unselected_document && !history.file_paths.is_empty());
    histories
}
