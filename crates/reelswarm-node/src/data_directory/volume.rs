//! Tells a directory on a mounted volume from the bare mount point, which has the same path on the enclosing volume,
//! and from another volume at that path.

use std::fs::{self, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use reelswarm_sys::{find_mount_point, is_mounted, read_mount_table, read_serial_number};
use serde::{Deserialize, Serialize};

use crate::blocking::run_blocking;
use crate::data_directory::{DataDirectory, describe_io_error};
use crate::error::NodeError;
use crate::local_path::{LocalPath, check_directory, is_output_directory};

/// Rules and running jobs notice an unmount within this time.
pub(crate) const VOLUME_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A volume without creation times reports the epoch of Unix or of FAT, which is before 1981.
const MIN_CREATION_TIME: Duration = Duration::from_hours(11 * 365 * 24);

/// What a directory's volume keeps when it is mounted again. A volume may have none of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeIdentity {
    /// `f_fsid`, unless it is small enough to be a device number.
    pub(crate) volume_id: Option<u64>,
    pub(crate) created_at: Option<SystemTime>,
    pub(crate) directory_created_at: Option<SystemTime>,
    /// Read only if there is no `volume_id`.
    serial_number: Option<u64>,
}

impl VolumeIdentity {
    pub(crate) fn read(directory: &Path, mount_point: &Path) -> io::Result<Self> {
        let volume_id = rustix::fs::statvfs(directory).ok().map(|volume| volume.f_fsid);
        let volume_id = volume_id.filter(|id| *id > u64::from(u32::MAX));
        Ok(Self {
            volume_id,
            serial_number: volume_id.is_none().then(|| read_serial_number(directory)).flatten(),
            created_at: get_creation_time(&fs::metadata(mount_point)?),
            directory_created_at: get_creation_time(&fs::metadata(directory)?),
        })
    }

    /// An update of the system can change the values of a volume, but not the exact creation time of a directory.
    fn is_other_volume(self, expected: Self) -> bool {
        let is_exact =
            |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(|age| age.subsec_nanos() != 0);
        let has_other_serial_number = expected.serial_number.is_some() && self.serial_number != expected.serial_number;
        (has_other_serial_number || (self.volume_id, self.created_at) != (expected.volume_id, expected.created_at))
            && !(self.directory_created_at == expected.directory_created_at
                && self.directory_created_at.is_some_and(is_exact))
    }
}

/// The volume that an output was requested for. It can be ejected while the fetch waits for an entry, a key or a listing.
#[derive(Clone)]
pub struct ExpectedVolume(Shared<BoxFuture<'static, (Option<LocalPath>, Option<VolumeIdentity>)>>);

impl ExpectedVolume {
    /// Without `mount_point`, any volume is accepted.
    pub(crate) fn new(mount_point: Option<LocalPath>, identity: Option<VolumeIdentity>) -> Self {
        Self(std::future::ready((mount_point, identity)).boxed().shared())
    }

    /// Expects the present volume of `output_path`, which may name the output's directory with a final slash. The
    /// inspection runs in a task, so that a hung volume does not delay the request beyond its timeout.
    pub(crate) fn inspect(output_path: LocalPath) -> Self {
        let task = tokio::spawn(async move {
            let is_directory = is_output_directory(&output_path).await;
            let directory = if is_directory { &*output_path } else { output_path.parent()? };
            check_same_volume(directory, None, None).await.ok()
        });
        Self(task.map(|result| result.ok().flatten().unzip()).boxed().shared())
    }

    /// Fails if the volume is no longer mounted at the directory of `output_path`. Returns its mount point, unless any
    /// volume is accepted.
    pub(crate) async fn check_mounted(&self, output_path: &Path) -> Result<Option<LocalPath>, NodeError> {
        let (mount_point, identity) = self.0.clone().await;
        match output_path.parent().filter(|_| mount_point.is_some()) {
            Some(directory) => check_same_volume(directory, mount_point, identity).await.map(|(path, _)| Some(path)),
            None => Ok(None),
        }
    }
}

fn get_creation_time(metadata: &Metadata) -> Option<SystemTime> {
    metadata.created().ok().filter(|time| *time >= SystemTime::UNIX_EPOCH + MIN_CREATION_TIME)
}

/// The volume of the data directory is no foreign drive, although a restore can have replaced it.
pub(crate) async fn is_data_volume(directory: &DataDirectory, mount_point: Option<&LocalPath>) -> bool {
    check_volume(directory.path(), None).await.ok().as_ref() == mount_point
}

/// As [`check_volume`], and also fails if the volume at `mount_point` is not the `expected` one.
pub(crate) async fn check_same_volume(
    directory: &Path,
    mount_point: Option<LocalPath>,
    expected: Option<VolumeIdentity>,
) -> Result<(LocalPath, VolumeIdentity), NodeError> {
    let (actual_path, directory) = (check_volume(directory, mount_point.clone()).await?, directory.to_owned());
    run_blocking(move || {
        let actual =
            VolumeIdentity::read(&directory, &actual_path).map_err(describe_io_error("inspect", &directory))?;
        if mount_point.as_ref() == Some(&actual_path)
            && expected.is_some_and(|expected| actual.is_other_volume(expected))
        {
            let message = format!("the volume of {directory:?} is not mounted; another one is at {:?}", &*actual_path);
            return Err(NodeError::other(message).into_transient());
        }
        Ok((actual_path, actual))
    })
    .await
}

/// Returns the mount point of the volume of `directory`. Fails if the directory is missing, or lies below an unmounted
/// mount point: `expected`, or one that the system declares.
pub(crate) async fn check_volume(directory: &Path, expected: Option<LocalPath>) -> Result<LocalPath, NodeError> {
    check_directory(directory).await.map_err(NodeError::into_transient)?;
    let directory = directory.to_owned();
    run_blocking(move || {
        let path = fs::canonicalize(&directory).map_err(describe_io_error("inspect", &directory))?;
        let actual = find_mount_point(&path).map_err(describe_io_error("inspect", &directory))?;
        let declared_paths = read_mount_table("/etc/fstab");
        let needs_volume = |ancestor: &&Path| {
            expected.as_deref() == Some(*ancestor)
                || declared_paths.iter().any(|declared| declared == ancestor)
                || (cfg!(target_os = "macos") && ancestor.parent() == Some(Path::new("/Volumes")))
        };
        match path.ancestors().take_while(|ancestor| *ancestor != actual).find(needs_volume) {
            None => LocalPath::resolve(actual).map_err(NodeError::other),
            Some(mount_point) => {
                let message = format!("the volume of {directory:?} is not mounted at {mount_point:?}; connect it");
                Err(NodeError::other(message).into_transient())
            }
        }
    })
    .await
}

/// Fails if an empty directory below `item` is an unmounted mount point: one of the relative `expected_paths`, or one that
/// the system declares.
pub(crate) async fn check_inner_volumes(item: &Path, expected_paths: Vec<PathBuf>) -> Result<(), NodeError> {
    let item = item.to_owned();
    run_blocking(move || {
        let root = fs::canonicalize(&item).map_err(describe_io_error("inspect", &item))?;
        let declared_paths = read_mount_table("/etc/fstab").into_iter().filter(|path| path.starts_with(&root));
        let is_bare =
            |path: &PathBuf| fs::read_dir(path).is_ok_and(|mut names| names.next().is_none()) && !is_mounted(path);
        match declared_paths.chain(expected_paths.iter().map(|path| root.join(path))).find(is_bare) {
            None => Ok(()),
            Some(path) => {
                Err(NodeError::other(format!("no volume is mounted at {path:?}; connect it, or delete that directory")))
            }
        }
    })
    .await
}
