//! Lists the tree of a recursive watch, and divides it into items: files, and directories that are frame sequences.
//!
//! Invariant: an item is never inside another one, and a directory with a subdirectory is never shared.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use reelswarm_media::{HISTORY_DIRECTORY_NAME, group_frames, has_video_name};
use reelswarm_store::check_not_private;
use reelswarm_sys::read_mount_table;
use tokio::time::Instant;

use super::directory::{DirectoryIdentity, get_directory_times};
use super::is_export_name;
use super::schedule::{DirectoryTimes, ListingSchedule};
use super::state::WatchState;
use crate::config::Watch;
use crate::data_directory::describe_io_error;
use crate::error::NodeError;
use crate::local_path::LocalPath;
use crate::replica::ReplicaHandle;

/// The frames of a sequence that lacks a directory of its own are shared singly up to this count. Each share is an entry
/// in the log of every device.
pub(super) const MAX_SEPARATE_FRAME_COUNT: usize = 100;
/// Bounds the memory of the listings to about 200 MB.
const MAX_ENTRY_COUNT: usize = 1_000_000;

/// Changes with the entries of a directory, and when another one takes its path.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct DirectoryVersion {
    pub device_number: u64,
    pub inode: u64,
    times: DirectoryTimes,
}

impl DirectoryVersion {
    pub fn new(metadata: &Metadata) -> Self {
        Self { device_number: metadata.dev(), inode: metadata.ino(), times: get_directory_times(metadata) }
    }
}

/// The paths in a directory that can be exports, sorted.
#[derive(PartialEq)]
pub(super) struct Entries {
    pub sequences: Vec<Vec<PathBuf>>,
    other_files: Vec<PathBuf>,
    subdirectories: Vec<PathBuf>,
    /// Set if the directory is on another volume than its parent.
    pub volume: Option<DirectoryIdentity>,
}

pub(super) struct Listing {
    pub schedule: ListingSchedule<DirectoryVersion>,
    pub entries: Result<Entries, NodeError>,
    /// The result of the latest [`Tree::list_items`].
    pub is_item: bool,
}

#[derive(Default)]
pub(super) struct Tree {
    pub listings: BTreeMap<PathBuf, Listing>,
    pub entry_count: usize,
    pub refresh_time: Option<Instant>,
}

impl Entries {
    fn read(directory: &Path, is_mount_point: bool) -> Result<Self, NodeError> {
        check_not_private(directory)?;
        let (mut files, mut subdirectories) = (Vec::new(), Vec::new());
        for entry in fs::read_dir(directory).map_err(describe_io_error("list", directory))? {
            let entry = entry.map_err(describe_io_error("list", directory))?;
            // A symbolic link would share something outside the tree.
            match entry.file_type().ok().filter(|_| is_export_name(&entry.file_name())) {
                Some(file_type) if file_type.is_file() => files.push(entry.path()),
                Some(file_type) if file_type.is_dir() => subdirectories.push(entry.path()),
                _ => {}
            }
        }
        files.sort_unstable();
        subdirectories.sort_unstable();
        let read_volume = || DirectoryIdentity::read_blocking(&LocalPath::resolve(directory)?);
        let volume = is_mount_point.then(read_volume).transpose().map_err(describe_io_error("inspect", directory))?;
        let (sequences, other_files) = group_frames(files);
        Ok(Self { sequences, other_files, subdirectories, volume })
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &PathBuf> {
        self.sequences.iter().flatten().chain(&self.other_files)
    }

    /// Omits the frames of the sequences that can only be shared with their directory.
    fn iter_separate_files(&self) -> impl Iterator<Item = &PathBuf> {
        let short_sequences = self.sequences.iter().filter(|frames| frames.len() <= MAX_SEPARATE_FRAME_COUNT);
        short_sequences.flatten().chain(&self.other_files)
    }

    /// Whether the directory has mostly frames, and is shared as a whole. A short sequence does not take along a clip, or
    /// a file that `has_record` as an item of its own.
    fn is_sequence(&self, has_record: impl Fn(&PathBuf) -> bool) -> bool {
        let frame_count: usize = self.sequences.iter().map(Vec::len).filter(|count| *count > 1).sum();
        2 * frame_count > self.iter_files().count()
            && self.subdirectories.iter().all(|path| path.ends_with(HISTORY_DIRECTORY_NAME))
            && (frame_count > MAX_SEPARATE_FRAME_COUNT
                || !self.iter_files().any(|path| has_video_name(path) || has_record(path)))
    }
}

impl Tree {
    /// Blocks. Lists the directories below `root` that have changed, and the others after `listing_delay`. Returns whether
    /// any entry has changed.
    pub fn refresh(&mut self, root: &Path, listing_delay: Duration, now: Instant) -> Result<bool, NodeError> {
        let mut previous_listings = std::mem::take(&mut self.listings);
        let (mut pending_directories, mut has_changed) = (vec![(root.to_owned(), None)], false);
        let bind_mounts = list_mount_points(root);
        (self.entry_count, self.refresh_time) = (0, Some(now));
        while let Some((path, parent_device_number)) = pending_directories.pop() {
            let metadata = match if path == root { fs::metadata(&path) } else { fs::symlink_metadata(&path) } {
                Ok(metadata) if path != root && !metadata.is_dir() => continue,
                Err(error) if path != root && error.kind() == io::ErrorKind::NotFound => continue,
                result => result.map_err(describe_io_error("inspect", &path)),
            };
            let version = metadata.as_ref().map(DirectoryVersion::new).unwrap_or_default();
            let listing = match previous_listings.remove(&path) {
                Some(listing) if !listing.schedule.is_due(&version, now) => listing,
                previous => {
                    let is_mount_point = parent_device_number
                        .is_some_and(|number| number != version.device_number || bind_mounts.contains(&path));
                    let entries = metadata.and_then(|_| Entries::read(&path, is_mount_point));
                    has_changed |= previous.as_ref().is_none_or(|previous| previous.entries != entries);
                    let (schedule, is_item) = previous.map(|previous| (previous.schedule, previous.is_item)).unzip();
                    let schedule = ListingSchedule::new(version, schedule, listing_delay, now);
                    Listing { schedule, entries, is_item: is_item.unwrap_or(false) }
                }
            };
            match &listing.entries {
                Ok(entries) => {
                    self.entry_count += entries.iter_files().count() + entries.subdirectories.len();
                    let subdirectories = entries.subdirectories.iter().cloned();
                    pending_directories.extend(subdirectories.map(|path| (path, Some(version.device_number))));
                }
                Err(error) if path == root => return Err(error.clone()),
                Err(_) => {}
            }
            if self.entry_count > MAX_ENTRY_COUNT {
                let message = format!("{root:?} has over {MAX_ENTRY_COUNT} entries; watch its subdirectories");
                return Err(NodeError::refusal(message));
            }
            self.listings.insert(path, listing);
        }
        Ok(has_changed || !previous_listings.is_empty())
    }

    /// A directory that cannot be listed is an item too, so that it has an error and can have a record.
    pub fn list_items(&mut self, rule: &Watch, state: &WatchState, replica: &ReplicaHandle) -> BTreeSet<PathBuf> {
        let get_record = |path: &PathBuf| state.items.get(&rule.build_item_key(path));
        let has_record = |path: &PathBuf| get_record(path).is_some_and(|record| !record.was_absent);
        let is_private = |path: &PathBuf| get_record(path).is_some_and(|record| record.is_private(replica));
        let (mut paths, mut sequence_path) = (BTreeSet::new(), None);
        // The order of the map puts a directory directly before its descendants.
        for (path, listing) in &mut self.listings {
            listing.is_item = false;
            match &listing.entries {
                _ if sequence_path.is_some_and(|sequence_path| path.starts_with(sequence_path)) => {}
                Err(_) => _ = paths.insert(path.clone()),
                Ok(entries) => {
                    listing.is_item = *path != *rule.directory
                        && entries.is_sequence(has_record)
                        && (has_record(path) || !entries.iter_separate_files().any(is_private));
                    let is_match = |path: &&PathBuf| rule.is_name_match(rule.get_item_name(path));
                    if listing.is_item {
                        sequence_path = Some(path);
                        // A pattern such as `*.exr` selects a sequence by its frames.
                        let is_selected = is_match(&path) || entries.iter_files().all(|file| is_match(&file));
                        paths.extend(is_selected.then(|| path.clone()));
                    } else {
                        paths.extend(entries.iter_files().filter(is_match).cloned());
                    }
                }
            }
        }
        paths
    }
}

/// A bind mount can have the device number of its parent. Only Linux has those.
fn list_mount_points(root: &Path) -> BTreeSet<PathBuf> {
    let canonical_root = root.canonicalize().unwrap_or_else(|_| root.to_owned());
    let paths = read_mount_table("/proc/self/mounts").into_iter();
    paths.filter_map(|path| Some(root.join(path.strip_prefix(&canonical_root).ok()?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_directory_of_frames_is_a_sequence() {
        let list_frames =
            |count: usize| Vec::from_iter((0..count).map(|index| format!("plate.{index:04}.exr"))).join(" ");
        let cases = [
            (list_frames(2), true),
            (list_frames(1), false),
            (list_frames(3) + " sound.wav ascmhl/ .hidden/", true),
            (list_frames(3) + " a.txt b.txt c.txt", false),
            (list_frames(100) + " preview.mov", false),
            (list_frames(101) + " preview.mov", true),
            (list_frames(101) + " proxies/", false),
            ("IMG_0001.jpg IMG_0002.jpg".into(), false),
            ("poster_v1.png poster_v2.png".into(), false),
            ("env1.png env2.png".into(), true),
            ("still_100.png still_200.png".into(), false),
            (list_frames(200) + " " + &list_frames(150).replace("exr", "mov"), false),
        ];
        for (names, expected) in cases {
            let directory = tempfile::tempdir().unwrap();
            for name in names.split(' ') {
                let path = directory.path().join(name);
                if name.ends_with('/') { fs::create_dir(path) } else { fs::write(path, "") }.unwrap();
            }
            assert_eq!(Entries::read(directory.path(), false).unwrap().is_sequence(|_| false), expected, "{names}");
        }
    }
}
