//! Filters, sorts and pages the file list. Only the files of the requested page are copied out of the log.
//!
//! The search reads a snapshot, because gossip and transfers wait for the lock on the replica.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use reelswarm_crypto::{DeviceId, FileId, ShareKind};
use reelswarm_log::{FileMatch, FileSnapshot, FileState, ProjectId, VerifiedEntry};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::project_files::{OpenedFiles, ProjectLabels};
use super::views::FileSummary;

/// Ties are ordered by name, then by file ID.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileOrder {
    #[default]
    Name,
    /// By the private name where this device has one. Only this order differs between devices.
    PrivateName,
    Newest,
    Largest,
}

/// What the filter of a listing can read.
pub struct FileAttributes<'a> {
    /// Like `tags`, the private one where this device has the key of a project file.
    pub name: &'a str,
    /// `None` if the sharer has never been in the project that the share names.
    pub project_id: Option<ProjectId>,
    pub sharing_device: DeviceId,
    pub size_bytes: u64,
    pub tags: &'a [&'a str],
    pub shared_at: u64,
    /// Returns whether this device seeds or pins the file. It costs a lookup that most filters do not need.
    pub is_held: &'a dyn Fn() -> bool,
}

/// One page of a listing. It shares the entries with the log, and stays valid while the log changes.
pub struct FileSelection {
    files: Vec<(FileState, VerifiedEntry)>,
    snapshot: FileSnapshot,
    member_names: HashMap<DeviceId, String>,
    opened_files: Arc<OpenedFiles>,
    labels: ProjectLabels,
    /// The number of matches on all pages.
    pub match_count: usize,
}

impl FileSelection {
    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    pub fn into_summaries(self) -> impl Iterator<Item = FileSummary> {
        self.files.into_iter().map(move |(state, entry)| {
            let file = entry.view_file().expect("the search has decoded `entry`");
            let project_id = self.opened_files.get_file(&entry).map(|opened| opened.project_id);
            let private = self.opened_files.get_description(&entry);
            FileSummary {
                project_id,
                project: project_id.and_then(|id| self.labels.get_name(id, entry.author())).map(str::to_owned),
                private_name: private.map(|private| private.name.clone()),
                private_tags: private.map(|private| private.tags.clone()),
                file_id: file.file_id,
                name: file.name.to_owned(),
                size_bytes: file.size_bytes,
                sharer: self.member_names.get(&entry.author()).cloned().unwrap_or_default(),
                is_conflicted: state == FileState::Conflicted,
                is_unconfirmed: self.snapshot.is_file_unconfirmed(file.file_id),
                is_directory: file.kind == ShareKind::Directory,
                tags: file.tags.iter().map(|&tag| tag.to_owned()).collect(),
                shared_at: file.shared_at_unix_seconds,
                version_number: entry.read_listed_version_number(),
                project_version_number: project_id.and_then(|_| entry.read_version_number()),
            }
        })
    }
}

impl Catalog {
    /// Sorts the listed files that pass `is_match`, and returns those at the indexes in `page`.
    pub fn search_files(
        &self,
        is_match: impl Fn(&FileAttributes) -> bool,
        order: FileOrder,
        page: Range<usize>,
    ) -> FileSelection {
        self.select_files(FileState::is_listed, is_match, order, page)
    }

    /// Returns the listed and the voided files that pass `is_match`.
    pub fn search_stored_files(&self, is_match: impl Fn(&FileAttributes) -> bool) -> FileSelection {
        let is_stored = |state: FileState| state.is_listed() || state == FileState::Voided;
        self.select_files(is_stored, is_match, FileOrder::PrivateName, 0..usize::MAX)
    }

    /// Returns the shares that a removal missed.
    pub fn list_voided_files(&self) -> Vec<FileSummary> {
        self.select_files(|state| state == FileState::Voided, |_| true, FileOrder::Name, 0..usize::MAX)
            .into_summaries()
            .collect()
    }

    fn select_files(
        &self,
        is_included: fn(FileState) -> bool,
        is_match: impl Fn(&FileAttributes) -> bool,
        order: FileOrder,
        page: Range<usize>,
    ) -> FileSelection {
        let (member_names, labels, snapshot): (HashMap<_, _>, _, _) = self.replica.read_log(|log| {
            (
                log.iter_member_names().map(|(device_id, name)| (device_id, name.to_owned())).collect(),
                ProjectLabels::new(log),
                log.snapshot_files(),
            )
        });
        let held_ids = LazyCell::new(|| self.list_held_files());
        let opened_files = self.open_project_files(&snapshot);
        let files = snapshot.iter_file_views(is_included).filter(|FileMatch { view: file, entry, .. }| {
            let opened_file = opened_files.get_file(entry);
            let private = opened_file.and_then(|opened| opened.private.as_deref());
            let private_tags = private.map(|private| Vec::from_iter(private.tags.iter().map(String::as_str)));
            is_match(&FileAttributes {
                name: private.map_or(file.name, |private| &private.name),
                project_id: opened_file
                    .map(|opened| opened.project_id)
                    .filter(|&id| labels.get_name(id, entry.author()).is_some()),
                sharing_device: file.file_id.device(),
                size_bytes: file.size_bytes,
                tags: private_tags.as_ref().unwrap_or(&file.tags),
                shared_at: file.shared_at_unix_seconds,
                is_held: &|| held_ids.contains(&file.file_id),
            })
        });
        // A row is a third of the size of a view, and only the rows of the page are decoded again.
        let rows = Vec::from_iter(files.map(|FileMatch { state, entry, view }| {
            let (priority, name) = match order {
                FileOrder::Name => (0, view.name),
                FileOrder::PrivateName => {
                    (0, opened_files.get_description(entry).map_or(view.name, |private| &private.name))
                }
                FileOrder::Newest => (view.shared_at_unix_seconds, view.name),
                FileOrder::Largest => (view.size_bytes, view.name),
            };
            ((Reverse(priority), name), (state, entry))
        }));
        let match_count = rows.len();
        let files = select_page(rows, page, |(_, entry)| entry.file_id());
        let files = files.map(|(state, entry)| (state, entry.clone())).collect();
        FileSelection { files, snapshot, member_names, opened_files, labels, match_count }
    }

    fn list_held_files(&self) -> HashSet<FileId> {
        let copies = self.replica.read_replica(|replica| replica.list_local_copies().into_iter());
        copies
            .filter(|copy| (copy.is_complete || copy.has_output) && (copy.is_seeded || copy.is_pinned))
            .map(|copy| copy.file_id)
            .collect()
    }
}

/// Returns the values that a sort by key would put at the indexes in `page`, without sorting those after it.
/// `get_second_key` orders the rows with equal keys.
fn select_page<K: Ord, V, L: Ord>(
    mut rows: Vec<(K, V)>,
    page: Range<usize>,
    get_second_key: fn(&V) -> L,
) -> impl Iterator<Item = V> {
    let compare_keys = |left: &(K, V), right: &(K, V)| {
        left.0.cmp(&right.0).then_with(|| get_second_key(&left.1).cmp(&get_second_key(&right.1)))
    };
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
        let permutation: Vec<_> = (0..101).map(|index| index * 37 % 101).map(|key| (key / 4, key)).collect();
        for page in [0..0, 0..1, 10..60, 50..100, 50..101, 90..200, 200..300] {
            let expected = page.start..page.end.min(101);
            assert!(select_page(permutation.clone(), page.clone(), |value| *value).eq(expected), "page={page:?}");
        }
    }
}
