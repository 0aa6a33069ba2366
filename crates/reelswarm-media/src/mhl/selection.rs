//! Verifies some items of a share against a history that is not among them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use reelswarm_store::Result;
use unicode_normalization::UnicodeNormalization;

use super::hashing::HashCache;
use super::history::History;
use super::ignore::IgnoreRules;
use super::{HISTORY_DIRECTORY_NAME, build_error, iter_required_paths, verify_original_hash};

/// `documents` has the content of each file of the history directory by its name. `file_paths` are relative to `root`.
/// Stops without an error once `is_cancelled` returns `true`.
pub fn verify_selected_files(
    root: &Path,
    file_paths: &[String],
    documents: BTreeMap<String, Vec<u8>>,
    is_cancelled: impl Fn() -> bool,
) -> Result<()> {
    verify_listed_files(root, file_paths, parse_documents(documents)?, &mut HashCache::default(), is_cancelled)
}

/// Whether another generation of the history in `documents` needs one of `paths`, which are relative to its root.
pub fn requires_any_path(documents: BTreeMap<String, Vec<u8>>, paths: &[String]) -> Result<bool> {
    let mut history = parse_documents(documents)?;
    history.remove_link_patterns();
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let paths = BTreeSet::from_iter(paths.iter().map(|path| String::from_iter(path.nfc())));
    Ok(iter_required_paths(&history, &ignore_rules).any(|path| paths.contains(&String::from_iter(path.nfc()))))
}

fn parse_documents(mut documents: BTreeMap<String, Vec<u8>>) -> Result<History> {
    History::parse(Path::new(HISTORY_DIRECTORY_NAME), |path| {
        let content = path.file_name().and_then(|name| documents.remove(name.to_str()?));
        String::from_utf8(content.ok_or_else(|| build_error(path, "the share's history lacks this file"))?)
            .map_err(|_| build_error(path, "this file of the share's history is not in UTF-8"))
    })
}

/// Verifies those of `file_paths` that `history` lists and does not ignore.
pub(super) fn verify_listed_files(
    root: &Path,
    file_paths: &[String],
    mut history: History,
    cache: &mut HashCache,
    is_cancelled: impl Fn() -> bool,
) -> Result<()> {
    history.remove_link_patterns();
    let present_paths = BTreeSet::from_iter(file_paths.iter().map(String::as_str));
    history.rename_equivalent_paths(&present_paths);
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let mut paths =
        present_paths.into_iter().filter(|path| !ignore_rules.is_ignored(path)).take_while(|_| !is_cancelled());
    paths.try_for_each(|path| verify_original_hash(root, path, &history, cache))
}
