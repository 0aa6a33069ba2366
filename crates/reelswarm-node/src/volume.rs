//! Tells a directory on a mounted volume from the bare mount point, which has the same path on the enclosing volume.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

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

/// Returns the highest ancestor of the canonical `path` that has the same device number.
pub(crate) fn find_device_root(path: &Path) -> io::Result<&Path> {
    let device_number = path.metadata()?.dev();
    let is_on_device = |ancestor: &&Path| ancestor.metadata().is_ok_and(|metadata| metadata.dev() == device_number);
    Ok(path.ancestors().take_while(is_on_device).last().unwrap_or(path))
}

/// A bind mount can have the device number of its parent, so Linux's table of mounts is read as well.
fn find_mount_point(path: &Path) -> io::Result<&Path> {
    let (device_root, mounted_paths) = (find_device_root(path)?, read_mount_table("/proc/self/mounts"));
    let is_mount_point =
        |ancestor: &&Path| *ancestor == device_root || mounted_paths.iter().any(|mounted| mounted == ancestor);
    Ok(path.ancestors().find(is_mount_point).unwrap_or(device_root))
}

/// Returns the mount points of a table in the format of fstab(5). A system without that table has none.
fn read_mount_table(table_path: &str) -> Vec<PathBuf> {
    let content = fs::read(table_path).unwrap_or_default();
    let text = String::from_utf8_lossy(&content);
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    lines.filter_map(|line| Some(line.split_ascii_whitespace().nth(1)?.replace("\\040", " ").into())).collect()
}
