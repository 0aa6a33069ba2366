//! The hidden directory beside an output path in which the output is staged, and the move of its content to that path.

use std::collections::{HashSet, VecDeque};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use reelswarm_crypto::ShareKind;
use rustix::fs::{Mode, OFlags};

use super::reservation::{Reservation, is_empty, remove_empty};
use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{move_without_replacing, sync_parent_directory};
use crate::system_names::is_excluded_name;

pub(crate) const STAGING_PREFIX: &str = ".reelswarm-staging-";
const CONTENT_NAME: &str = "content";
/// Holds the pieces of a directory that arrive before its listing.
pub(crate) const DEFERRED_NAME: &str = "deferred";
/// Exists while the output path may be a reservation of this staging.
const RESERVATION_MARKER_NAME: &str = "reserving";
/// Exists once the output may be a hard link of the content.
const LINK_MARKER_NAME: &str = "linking";
/// A reservation is created right after its marker. FAT rounds times to 2 s.
const MAX_RESERVATION_DELAY_SECONDS: u64 = 4;
/// The search also runs, in vain, if the user has deleted the directory of the output.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct StagingDirectory(pub PathBuf);

impl StagingDirectory {
    /// Fails unless a volume is mounted at `mount_point`. The parent is opened before that check, so a later unmount
    /// cannot redirect the creation to the bare mount point. No path below this directory resolves there either.
    pub fn create(&self, mount_point: &Path, output_path: &Path) -> Result<()> {
        let (parent_path, name) = self.0.parent().zip(self.0.file_name()).expect("a staging has a parent and a name");
        let parent = rustix::fs::open(parent_path, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        if !reelswarm_sys::is_mounted(mount_point) {
            return Err(StoreError::VolumeUnmounted { path: output_path.to_owned() });
        }
        let result = parent.and_then(|parent| rustix::fs::mkdirat(parent, name, Mode::RWXU));
        result.map_err(io::Error::from).add_context("create a staging directory in", parent_path)
    }

    pub fn content_path(&self) -> PathBuf {
        self.0.join(CONTENT_NAME)
    }

    /// If the user has renamed an ancestor of this directory below `mount_point`, returns its present path. Another
    /// directory may have taken the name of that ancestor.
    pub fn follow_rename(self, mount_point: &Path) -> Self {
        if self.0.exists() {
            return self;
        }
        // Another volume cannot have it, and might not answer.
        let mounted_paths = reelswarm_sys::read_mount_table("/proc/self/mounts");
        let search_siblings = |ancestor: &Path| {
            let (siblings, remainder) = (fs::read_dir(ancestor.parent()?).ok()?, self.0.strip_prefix(ancestor).ok()?);
            let directories =
                siblings.map_while(Result::ok).filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
            let paths = directories.map(|entry| entry.path()).filter(|path| !mounted_paths.contains(path));
            paths.map(|path| path.join(remainder)).find(|path| path.is_dir())
        };
        let mut ancestors = self.0.ancestors().skip(1).take_while(|ancestor| *ancestor != mount_point);
        ancestors.find_map(search_siblings).map_or(self, Self)
    }

    /// If the directory of the output has moved to another parent, searches the volume for this one, nearest directories
    /// first. `staged_at` is the time of its creation.
    pub fn follow_move(self, mount_point: &Path, staged_at: Option<SystemTime>) -> Self {
        let (Some(name), Some(parent)) = (self.0.file_name(), self.0.parent()) else { return self };
        let is_new =
            |metadata: fs::Metadata| metadata.created().ok().zip(staged_at).is_some_and(|(time, start)| time > start);
        if self.0.exists() || !parent.metadata().map_or(true, is_new) {
            return self;
        }
        let start = parent.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
        let Some(start) = start.filter(|path| path.starts_with(mount_point)) else { return self };
        let mut skipped_paths = HashSet::<_>::from_iter(reelswarm_sys::read_mount_table("/proc/self/mounts"));
        let device_number = start.metadata().ok().map(|metadata| metadata.dev());
        let (deadline, mut queue) = (Instant::now() + SEARCH_TIMEOUT, VecDeque::from([start.clone()]));
        skipped_paths.insert(start.clone());
        let mut top = start;
        while let Some(directory) = queue.pop_front().filter(|_| Instant::now() < deadline) {
            // Another device number is another volume or a snapshot.
            if directory.metadata().ok().map(|metadata| metadata.dev()) != device_number {
                continue;
            } else if directory.join(name).is_dir() {
                return Self(directory.join(name));
            }
            let entries = fs::read_dir(&directory).into_iter().flatten().map_while(Result::ok);
            let children = entries.take_while(|_| Instant::now() < deadline).filter(|entry| {
                let name = entry.file_name();
                entry.file_type().is_ok_and(|kind| kind.is_dir())
                    && (!is_excluded_name(&name) || name.as_encoded_bytes().starts_with(b".Trash"))
            });
            queue.extend(children.map(|entry| entry.path()).filter(|path| skipped_paths.insert(path.clone())));
            if directory == top && top != mount_point && top.pop() {
                skipped_paths.insert(top.clone());
                queue.push_back(top.clone());
            }
        }
        self
    }

    /// Whether the staged file may have a second name. Some volumes report a link count of 1 for every file.
    pub fn may_be_linked(&self) -> bool {
        !matches!(self.0.join(LINK_MARKER_NAME).try_exists(), Ok(false))
            || fs::symlink_metadata(self.content_path()).is_ok_and(|metadata| metadata.nlink() > 1)
    }

    /// Fails with `EEXIST` if `output_path` exists.
    pub fn publish_content(&self, kind: ShareKind, output_path: &Path) -> io::Result<()> {
        let prepare_link = || self.create_marker(LINK_MARKER_NAME, output_path);
        if move_without_replacing(kind, &self.content_path(), output_path, prepare_link)? {
            return Ok(());
        }
        allow_missing(fs::remove_file(self.0.join(LINK_MARKER_NAME)))?;
        // The last resort of invariant I9.
        self.create_marker(RESERVATION_MARKER_NAME, output_path)?;
        let result = Reservation::create(kind, output_path)
            .and_then(|reservation| reservation.replace_with(&self.content_path()));
        let _ = fs::remove_file(self.0.join(RESERVATION_MARKER_NAME));
        result
    }

    /// Records durably that `output_path` is about to be created. Fails with `EEXIST` if it exists.
    fn create_marker(&self, name: &str, output_path: &Path) -> io::Result<()> {
        if allow_missing(fs::symlink_metadata(output_path))?.is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let marker_path = self.0.join(name);
        reelswarm_sys::sync_file(&File::create(&marker_path)?)?;
        sync_parent_directory(&marker_path)
    }

    /// Removes the reservation that a crash has left at `output_path`. The volume's clock has set both times.
    pub fn release_reservation(&self, output_path: &Path) -> io::Result<()> {
        let marker_path = self.0.join(RESERVATION_MARKER_NAME);
        let Some(marker) = allow_missing(fs::symlink_metadata(&marker_path))? else { return Ok(()) };
        let is_own = |actual: &Metadata| actual.mtime().abs_diff(marker.mtime()) <= MAX_RESERVATION_DELAY_SECONDS;
        if self.content_path().exists() && is_empty(output_path, is_own) {
            remove_empty(output_path)?;
        }
        fs::remove_file(marker_path)
    }

    /// Succeeds if the directory is missing.
    pub fn remove(&self) -> io::Result<()> {
        if !allow_missing(fs::symlink_metadata(&self.0))?.is_some_and(|metadata| metadata.is_dir()) {
            return Ok(());
        }
        // A clone of this device may still write there. The rename keeps it from publishing a partial tree.
        let _ = fs::rename(self.content_path(), self.0.join("discarded"));
        allow_missing(fs::remove_dir_all(&self.0)).map(drop)
    }
}
