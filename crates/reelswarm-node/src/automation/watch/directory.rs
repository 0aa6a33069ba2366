//! Tells whether a path still denotes the directory that a watch has listed. Device numbers cannot: two drives get the
//! same number in turn, and one drive gets different ones.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use reelswarm_sys::{find_mount_point, read_mount_id};
use serde::{Deserialize, Serialize};

use super::schedule::DirectoryTimes;
use crate::blocking::run_blocking;
use crate::data_directory::{VolumeIdentity, describe_io_error, get_change_time};
use crate::error::NodeError;
use crate::local_path::LocalPath;

/// The timestamps of a file system lag behind the clock by up to a kernel tick.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DirectoryIdentity {
    /// Canonical.
    pub path: LocalPath,
    pub mount_point: LocalPath,
    volume_id: Option<u64>,
    volume_created_at: Option<SystemTime>,
    mount_id: Option<String>,
    inode: u64,
    created_at: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DirectoryMatch {
    Same,
    /// It was created on the same volume after the earlier one was listed.
    Recreated,
    Different,
    /// The volume has no stable identifier, so only its items can tell.
    Unknown,
}

impl DirectoryIdentity {
    pub async fn read(directory: &LocalPath) -> Result<Self, NodeError> {
        let directory = directory.clone();
        run_blocking(move || Self::read_blocking(&directory).map_err(describe_io_error("inspect", &directory))).await
    }

    pub fn read_blocking(directory: &LocalPath) -> io::Result<Self> {
        let path = directory.canonicalize()?;
        let mount_point = find_mount_point(&path)?;
        let volume = VolumeIdentity::read(&path, mount_point)?;
        Ok(Self {
            path: LocalPath::resolve(&path)?,
            mount_point: LocalPath::resolve(mount_point)?,
            volume_id: volume.volume_id,
            volume_created_at: volume.created_at,
            mount_id: read_mount_id(&path),
            inode: path.metadata()?.ino(),
            created_at: volume.directory_created_at,
        })
    }

    /// `earlier` was the directory at the time `listed_at`.
    pub fn compare_with(&self, earlier: &Self, listed_at: SystemTime) -> DirectoryMatch {
        let volume = (self.volume_id, self.volume_created_at);
        let is_same_mount =
            volume == (earlier.volume_id, earlier.volume_created_at) && self.mount_point == earlier.mount_point;
        if is_same_mount
            && self.created_at.is_some()
            && (&self.path, self.created_at) == (&earlier.path, earlier.created_at)
        {
            DirectoryMatch::Same
        } else if !is_same_mount || (volume == (None, None) && (self.mount_id.is_none() || self != earlier)) {
            if self.created_at == earlier.created_at { DirectoryMatch::Unknown } else { DirectoryMatch::Different }
        } else if self.inode == earlier.inode && self.created_at <= earlier.created_at {
            // macOS moves the creation time back if the mtime is set to an earlier time.
            DirectoryMatch::Same
        } else if self.created_at.is_some_and(|time| time + TIMESTAMP_RESOLUTION >= listed_at) {
            DirectoryMatch::Recreated
        } else {
            DirectoryMatch::Different
        }
    }
}

pub(super) async fn read_directory_times(directory: &LocalPath) -> Result<DirectoryTimes, NodeError> {
    let metadata = tokio::fs::metadata(&**directory).await.map_err(describe_io_error("inspect", directory))?;
    Ok(get_directory_times(&metadata))
}

pub(super) fn get_directory_times(metadata: &Metadata) -> DirectoryTimes {
    [get_change_time(metadata), (metadata.mtime(), metadata.mtime_nsec())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stable_identifier_proves_that_a_directory_is_the_same() {
        let get_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let build_identity = |(volume_id, inode, seconds): (Option<u64>, u64, Option<u64>)| DirectoryIdentity {
            path: LocalPath::resolve("/usb/exports").unwrap(),
            mount_point: LocalPath::resolve("/usb").unwrap(),
            volume_id,
            volume_created_at: None,
            mount_id: None,
            inode,
            created_at: seconds.map(get_time),
        };
        for (earlier, later, expected) in [
            ((Some(1), 2, None), (Some(1), 2, None), DirectoryMatch::Same),
            ((None, 2, Some(5)), (None, 3, Some(5)), DirectoryMatch::Same),
            ((Some(1), 2, Some(5)), (Some(1), 2, Some(20)), DirectoryMatch::Recreated),
            ((Some(1), 2, Some(5)), (Some(1), 3, Some(6)), DirectoryMatch::Different),
            ((Some(1), 2, Some(5)), (Some(7), 2, Some(20)), DirectoryMatch::Different),
            ((None, 2, Some(5)), (None, 2, Some(20)), DirectoryMatch::Different),
            ((Some(1), 2, Some(5)), (Some(7), 2, Some(5)), DirectoryMatch::Unknown),
            ((None, 1, None), (None, 1, None), DirectoryMatch::Unknown),
        ] {
            let actual = build_identity(later).compare_with(&build_identity(earlier), get_time(10));
            assert_eq!(actual, expected, "earlier={earlier:?} later={later:?}");
        }
    }
}
