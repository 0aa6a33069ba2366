//! Filters, sorts and pages the file list. Only the files of the requested page are copied out of the log.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use reelswarm_crypto::ShareKind;
use reelswarm_log::{FileState, FileView};

use super::{Control, FileSummary};

/// What the filter of a listing can read.
pub struct FileAttributes<'a> {
    pub name: &'a str,
    pub sharer: &'a str,
    pub size_bytes: u64,
    pub tags: &'a [&'a str],
    pub shared_at: u64,
    /// Returns whether this device seeds or pins the file. It costs a lookup that most filters do not need.
    pub is_held: &'a dyn Fn() -> bool,
}

impl Control {
    /// Orders the listed files that pass `is_match` by descending `get_priority`, then by name and ID. Returns those at
    /// the indexes in `page`, and the number of matches.
    pub fn search_files(
        &self,
        is_match: impl Fn(&FileAttributes) -> bool,
        get_priority: impl Fn(&FileView) -> u64,
        page: Range<usize>,
    ) -> (Vec<FileSummary>, usize) {
        self.summarize_files(FileState::is_listed, is_match, get_priority, page)
    }

    /// Returns the shares that a removal missed.
    pub fn list_voided_files(&self) -> Vec<FileSummary> {
        self.summarize_files(|state| state == FileState::Voided, |_| true, |_| 0, 0..usize::MAX).0
    }

    fn summarize_files(
        &self,
        is_included: fn(FileState) -> bool,
        is_match: impl Fn(&FileAttributes) -> bool,
        get_priority: impl Fn(&FileView) -> u64,
        page: Range<usize>,
    ) -> (Vec<FileSummary>, usize) {
        let replica = self.lock_replica();
        let member_names: HashMap<_, _> = replica.log().iter_member_names().collect();
        let get_sharer = |file: &FileView| member_names.get(&file.file_id.device()).copied().unwrap_or_default();
        let files = replica.log().search_file_views(|file| {
            let get_copy = || replica.get_local_copy(file.file_id);
            is_match(&FileAttributes {
                name: file.name,
                sharer: get_sharer(file),
                size_bytes: file.size_bytes,
                tags: &file.tags,
                shared_at: file.shared_at_unix_seconds,
                is_held: &|| get_copy().is_some_and(|copy| copy.is_complete && (copy.is_seeded || copy.is_pinned)),
            })
        });
        // A row is a third of the size of a view, and only the rows of the page are decoded again.
        let rows: Vec<_> = files
            .filter(|file| is_included(file.state))
            .map(|file| ((Reverse(get_priority(&file.view)), file.view.name, file.file_id), (file.state, file.entry)))
            .collect();
        let match_count = rows.len();
        let summaries = select_page(rows, page).map(|(state, entry)| {
            let file = entry.view_file().expect("the search has decoded `entry`");
            FileSummary {
                file_id: file.file_id,
                name: file.name.to_owned(),
                size_bytes: file.size_bytes,
                sharer: get_sharer(&file).to_owned(),
                is_conflicted: state == FileState::Conflicted,
                is_directory: file.kind == ShareKind::Directory,
                tags: file.tags.iter().map(|&tag| tag.to_owned()).collect(),
                shared_at: file.shared_at_unix_seconds,
            }
        });
        (summaries.collect(), match_count)
    }
}

/// Returns the values that a sort by key would put at the indexes in `page`, without sorting those after it.
fn select_page<K: Ord, V>(mut rows: Vec<(K, V)>, page: Range<usize>) -> impl Iterator<Item = V> {
    let compare_keys = |left: &(K, V), right: &(K, V)| left.0.cmp(&right.0);
    if page.end < rows.len() {
        rows.select_nth_unstable_by(page.end, compare_keys);
        rows.truncate(page.end);
    }
    rows.sort_unstable_by(compare_keys);
    rows.into_iter().skip(page.start).map(|(_, value)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_equals_the_same_range_of_a_full_sort() {
        let permutation: Vec<_> = (0..101).map(|index| index * 37 % 101).map(|key| (key, key)).collect();
        for page in [0..0, 0..1, 10..60, 50..100, 50..101, 90..200, 200..300] {
            let expected = page.start..page.end.min(101);
            assert!(select_page(permutation.clone(), page.clone()).eq(expected), "page={page:?}");
        }
    }
}
