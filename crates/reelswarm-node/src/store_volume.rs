//! Remembers the mount point of the piece store's volume. After an unmount, the path alone looks like an empty store.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use reelswarm_sys::find_device_root;
use serde::{Deserialize, Serialize};

use crate::data_directory::{DataDirectory, describe_io_error, read_optional_file, replace_private_file};
use crate::error::NodeError;
use crate::record::Record;

/// Both paths are canonical.
#[derive(PartialEq, Serialize, Deserialize)]
struct StoreVolume {
    store_path: Vec<u8>,
    mount_point: Vec<u8>,
}

impl Record for StoreVolume {
    const TYPE_NAME: &'static str = "store-volume";
}

impl StoreVolume {
    fn inspect_path(store_path: &Path) -> io::Result<Self> {
        let store_path = fs::canonicalize(store_path)?;
        let mount_point = find_device_root(&store_path)?;
        let [store_path, mount_point] = [&store_path, mount_point].map(|path| path.as_os_str().as_bytes().to_vec());
        Ok(Self { store_path, mount_point })
    }

    fn load_record(directory: &DataDirectory) -> Result<Option<Self>, NodeError> {
        let path = directory.store_volume_path();
        read_optional_file(&path)?.map(|bytes| Self::decode(&bytes)).transpose().map_err(|error| {
            let advice = "check that the volume of the store is mounted, and delete that file";
            NodeError::other(format!("cannot read {}: {error}; {advice}", path.display()))
        })
    }
}

/// Fails if the existing directory `store_path` was last used on a volume that is not mounted now.
pub(crate) fn check_store_volume(directory: &DataDirectory, store_path: &Path) -> Result<(), NodeError> {
    match (StoreVolume::load_record(directory)?, StoreVolume::inspect_path(store_path)) {
        // Both mount points are prefixes of one path, so the shorter one belongs to the enclosing volume.
        (Some(expected), Ok(actual))
            if actual.store_path == expected.store_path && actual.mount_point.len() < expected.mount_point.len() =>
        {
            Err(NodeError::other(format!(
                "the volume of the store {} is not mounted at {}; connect it, or delete {} to use the directory as it is",
                store_path.display(),
                OsStr::from_bytes(&expected.mount_point).display(),
                directory.store_volume_path().display()
            )))
        }
        _ => Ok(()),
    }
}

/// Writes nothing if the record is current or the store shares the data directory's volume, so a full disk can start.
pub(crate) fn record_store_volume(directory: &DataDirectory, store_path: &Path) -> Result<(), NodeError> {
    let inspect_path = |path| StoreVolume::inspect_path(path).map_err(describe_io_error("inspect", path));
    let (volume, record_path) = (inspect_path(store_path)?, directory.store_volume_path());
    if volume.mount_point == inspect_path(directory.path())?.mount_point
        || StoreVolume::load_record(directory)?.as_ref() == Some(&volume)
    {
        return Ok(());
    }
    replace_private_file(&record_path, &volume.encode()).map_err(describe_io_error("write", &record_path))
}
