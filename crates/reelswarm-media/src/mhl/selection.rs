//! Verifies some items of a share against a history that is not among them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use reelswarm_store::Result;

use super::hashing::HashCache;
use super::history::History;
use super::ignore::IgnoreRules;
use super::{HISTORY_DIRECTORY_NAME, build_error, verify_original_hash};

/// `documents` has the content of each file of the history directory by its name. `file_paths` are relative to `root`.
/// Stops without an error once `is_cancelled` returns `true`.
pub fn verify_selected_files(
    root: &Path,
    file_paths: &[String],
    mut documents: BTreeMap<String, Vec<u8>>,
    is_cancelled: impl Fn() -> bool,
) -> Result<()> {
    let mut history = History::parse(Path::new(HISTORY_DIRECTORY_NAME), |path| {
        let content = path.file_name().and_then(|name| documents.remove(name.to_str()?));
        String::from_utf8(content.ok_or_else(|| build_error(path, "the share's history lacks this file"))?)
            .map_err(|_| build_error(path, "this file of the share's history is not in UTF-8"))
    })?;
    history.remove_link_patterns();
    let present_paths = BTreeSet::from_iter(file_paths.iter().map(String::as_str));
    history.rename_equivalent_paths(&present_paths);
    let ignore_rules = IgnoreRules::new(&history.ignore_patterns);
    let mut paths =
        present_paths.into_iter().filter(|path| !ignore_rules.is_ignored(path)).take_while(|_| !is_cancelled());
    paths.try_for_each(|path| verify_original_hash(root, path, &history, &mut HashCache::default()))
}
