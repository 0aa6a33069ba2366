//! Verifies a staged selection against the share's ASC MHL histories that it does not include.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use reelswarm_media::{MAX_HISTORY_BYTES, split_history_path, verify_selected_files};
use reelswarm_store::{EntryKind, Selection, ShareListing, StoreError};

use super::error::run_cancellable_step;
use super::{RangeReader, run_blocking};
use crate::error::NodeError;

#[derive(Default)]
struct SharedHistory {
    /// The name of its chain file and of each manifest, with its offsets in the share.
    documents: Vec<(String, Range<u64>)>,
    has_unselected_document: bool,
    /// The selected files, relative to the root of the history.
    file_paths: Vec<String>,
}

/// Returns the prefix of each history that has a document which fails `is_match`. No generation can follow a part of it.
pub(super) fn list_partial_histories(listing: &ShareListing, is_match: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let paths = listing.iter_items().filter_map(|(entry, _)| str::from_utf8(&entry.path).ok());
    let documents = paths.filter_map(|path| Some((path, split_history_path(path)?.0)));
    documents.filter(|(path, _)| !is_match(path)).map(|(_, prefix)| prefix.to_owned()).collect()
}

/// The selection is staged at `content_path`. Errors name its items below `output_path`.
pub(super) async fn verify_histories(
    selection: Arc<Selection>,
    reader: &mut RangeReader,
    (content_path, output_path): (PathBuf, PathBuf),
) -> Result<(), NodeError> {
    for (prefix, history) in run_blocking(move || Ok::<_, NodeError>(find_histories(&selection))).await? {
        if history.documents.iter().map(|(_, offsets)| offsets.end - offsets.start).sum::<u64>() > MAX_HISTORY_BYTES {
            let reason = format!("the existing history exceeds {MAX_HISTORY_BYTES} bytes");
            return Err(StoreError::MhlFailed { path: output_path.join(prefix), reason }.into());
        }
        let mut documents = BTreeMap::new();
        for (name, offsets) in history.documents {
            documents.insert(name, reader.read_range(offsets).await?);
        }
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
    for (path, offsets, is_selected) in iter_files() {
        if let Some((prefix, name)) = split_history_path(path) {
            let history = histories.entry(prefix.to_owned()).or_default();
            history.documents.push((name.to_owned(), offsets));
            history.has_unselected_document |= !is_selected;
        }
    }
    for (path, ..) in iter_files().filter(|(.., is_selected)| *is_selected) {
        for prefix_length in path.match_indices('/').map(|(index, _)| index + 1).chain([0]) {
            if let Some(history) = histories.get_mut(&path[..prefix_length]) {
                history.file_paths.push(path[prefix_length..].to_owned());
            }
        }
    }
    histories.retain(|_, history| history.has_unselected_document && !history.file_paths.is_empty());
    histories
}
