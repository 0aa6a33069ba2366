//! The directories between the `root_directory` of a job and its output. Another member has chosen their names.
//!
//! Invariant: each of them is a directory and not a symbolic link, so the output stays below `root_directory`.

use std::io;
use std::path::Path;

use reelswarm_store::sync_parent_directory;

use super::output_marker::delete_stale_marker;
use super::{Job, get_output_directory};
use crate::blocking::run_blocking;
use crate::data_directory::{check_same_volume, describe_io_error};
use crate::error::NodeError;

/// Returns them outermost first.
fn list_parents(job: &Job) -> Vec<&Path> {
    let root_directory = job.get_root_directory();
    let mut parents = Vec::from_iter(job.path.ancestors().skip(1).take_while(|path| *path != root_directory));
    parents.reverse();
    parents
}

/// Creates the missing ones. Each is synced, because the job that has created it may not have done so yet.
pub(super) async fn create_parents(job: &Job) -> Result<(), NodeError> {
    for parent in list_parents(job) {
        check_same_volume(get_output_directory(parent), job.mount_point.clone(), job.volume).await?;
        let path = parent.to_owned();
        run_blocking(move || create_parent(&path)).await?;
        check_parent(parent).await?;
    }
    Ok(())
}

fn create_parent(path: &Path) -> Result<(), NodeError> {
    delete_stale_marker(path);
    match std::fs::create_dir(path) {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidInput | io::ErrorKind::InvalidFilename) => {
            Err(NodeError::other(format!("the volume refuses the name of the directory {path:?}: {error}")))
        }
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(describe_io_error("create", path)(error)),
        _ => sync_parent_directory(path).map_err(describe_io_error("sync", path)),
    }
}

pub(super) async fn check_parents(job: &Job) -> Result<(), NodeError> {
    for parent in list_parents(job) {
        check_parent(parent).await?;
    }
    Ok(())
}

async fn check_parent(path: &Path) -> Result<(), NodeError> {
    if tokio::fs::symlink_metadata(path).await.map_err(describe_io_error("inspect", path))?.is_dir() {
        return Ok(());
    }
    let message = format!("{path:?} is a file or a symbolic link, expected a directory; move it away");
    Err(NodeError::other(message).into_transient())
}
