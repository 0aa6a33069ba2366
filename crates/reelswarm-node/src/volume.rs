//! Tells a directory on a mounted volume from the bare mount point, which has the same path on the enclosing volume.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use reelswarm_sys::{find_mount_point, is_mounted, read_mount_table};

use crate::blocking::run_blocking;
use crate::data_directory::describe_io_error;
use crate::error::NodeError;
use crate::local_path::{LocalPath, check_directory};

/// Rules and running jobs notice an unmount within this time.
pub(crate) const VOLUME_POLL_INTERVAL: Duration = Duration::from_secs(1);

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
