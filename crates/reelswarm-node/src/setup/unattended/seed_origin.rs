//! Detects a disk image that was taken while its machine waited to enrol. Its copies would derive the same keys.
//!
//! The record also marks an enrolment that is not finished: it is deleted once the keychain has had the new keys.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use reelswarm_store::{allow_missing, delete_file};

use crate::data_directory::{DataDirectory, describe_io_error, read_optional_file, replace_private_file};
use crate::error::NodeError;

/// The leading dot lets `init` and `join` use a directory that has only this file.
pub(super) fn get_origin_path(directory: &DataDirectory) -> PathBuf {
    directory.path().join(".enrollment-origin")
}

/// Deletes a seed that another machine or directory has created. The caller holds the directory's lock.
pub(super) fn delete_copied_seed(directory: &DataDirectory) -> Result<(), NodeError> {
    // Unlike the ctime, these survive the `chown` and `chmod` with which device management enforces permissions.
    let metadata = fs::metadata(directory.path()).map_err(describe_io_error("inspect", directory.path()))?;
    let origin = format!("{:?}", (machine_uid::get().ok(), metadata.ino(), metadata.created().ok()));
    let (path, digest) = (get_origin_path(directory), blake3::hash(origin.as_bytes()));
    match read_optional_file(&path)? {
        Some(content) if content == digest.as_bytes() => return Ok(()),
        Some(_) => {
            tracing::warn!("the data directory is a copy from an unfinished enrolment, so this machine gets new keys");
            let seed_path = directory.setup_seed_path();
            allow_missing(delete_file(&seed_path)).map_err(describe_io_error("delete", &seed_path))?;
        }
        None => {}
    }
    replace_private_file(&path, digest.as_bytes()).map_err(describe_io_error("write", &path))
}
