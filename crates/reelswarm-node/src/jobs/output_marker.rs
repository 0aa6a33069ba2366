//! The empty file beside a delivered directory that identifies it as the output of a subscription.
//!
//! Any new entry, such as a `.DS_Store`, replaces the marked mtime of a directory, and the times of its files belong to
//! the share. A file is the only evidence that every volume keeps and that every client of a file server can see.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_store::sync_parent_directory;

use crate::data_directory::describe_io_error;
use crate::error::NodeError;

const MARKER_PREFIX: &str = ".reelswarm-output-";
/// A longer name is replaced by its hash, so that the marker fits the 143 bytes of a name on eCryptfs.
const MAX_LITERAL_NAME_BYTES: usize = 120;

/// Contains the name itself, so that the volume's rules for case and normalization apply to both alike.
fn derive_marker_path(directory: &Path) -> PathBuf {
    let (mut marker_name, name) = (OsString::from(MARKER_PREFIX), directory.file_name().unwrap_or_default());
    if name.len() <= MAX_LITERAL_NAME_BYTES {
        marker_name.push(name);
    } else {
        marker_name.push(blake3::hash(name.as_encoded_bytes()).to_hex().as_str());
    }
    directory.with_file_name(marker_name)
}

/// Blocks. Must precede the publication of `directory`, so that no crash leaves that without its marker.
pub(super) fn create_output_marker(directory: &Path) -> Result<(), NodeError> {
    // A watch tells a new delivery from the earlier one of that name by the time of the marker.
    delete_stale_marker(directory);
    let path = derive_marker_path(directory);
    match File::create_new(&path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(describe_io_error("create", &path)(error)),
        _ => sync_parent_directory(&path).map_err(describe_io_error("sync", &path)),
    }
}

/// Blocks. Deletes the marker if `directory` no longer exists, and the volume permits that.
pub(super) fn delete_stale_marker(directory: &Path) {
    if fs::symlink_metadata(directory).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        let _ = fs::remove_file(derive_marker_path(directory));
    }
}

/// Blocks. Returns the time of the delivery of `directory`, or `None` if it has no marker.
pub(crate) fn read_delivery_time(directory: &Path) -> io::Result<Option<SystemTime>> {
    match fs::symlink_metadata(derive_marker_path(directory)) {
        Ok(metadata) => metadata.modified().map(Some),
        // The path of a marker can exceed `PATH_MAX`, in which case no job has published the directory.
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename) => Ok(None),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_belongs_to_one_name_and_is_stale_only_without_its_directory() {
        let root = tempfile::tempdir().unwrap();
        for name in ["a".to_owned(), "a".repeat(254)] {
            let (directory, other) = (root.path().join(&name), root.path().join(name + "b"));
            let has_marker = |path| read_delivery_time(path).unwrap().is_some();
            create_output_marker(&directory).and_then(|()| create_output_marker(&directory)).unwrap();
            fs::create_dir(&directory).unwrap();
            delete_stale_marker(&directory);
            delete_stale_marker(&other);
            assert!(has_marker(&directory) && !has_marker(&other));
            assert!(reelswarm_store::is_system_path(derive_marker_path(&directory).file_name().unwrap().as_ref()));
            fs::remove_dir(&directory).unwrap();
            delete_stale_marker(&directory);
            assert!(!has_marker(&directory));
        }
    }
}
