//! Remembers the piece store's volume. After an unmount, or on another drive, the path alone looks like an empty store.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use reelswarm_store::PieceStore;
use reelswarm_sys::find_device_root;
use serde::{Deserialize, Serialize};

use super::RestoreGeneration;
use super::record::Record;
use super::volume::VolumeIdentity;
use crate::data_directory::{DataDirectory, describe_io_error, read_optional_file, replace_private_file};
use crate::error::NodeError;

/// Both paths are canonical.
#[derive(PartialEq, Serialize, Deserialize)]
struct StoreVolume {
    store_path: Vec<u8>,
    mount_point: Vec<u8>,
}

impl Record for StoreVolume {
    const TYPE_NAME: &'static str = "store-volume";
}

/// The record of an earlier release ends after `volume`, and that release ignores the other fields.
#[derive(PartialEq, Serialize, Deserialize)]
struct IdentifiedVolume {
    volume: StoreVolume,
    volume_id: Option<u64>,
    created_at: Option<SystemTime>,
    generation: RestoreGeneration,
}

impl Record for IdentifiedVolume {
    const TYPE_NAME: &'static str = StoreVolume::TYPE_NAME;
}

impl IdentifiedVolume {
    fn read_identity(directory: &DataDirectory, volume: StoreVolume) -> Result<Self, NodeError> {
        let [store_path, mount_point] =
            [&volume.store_path, &volume.mount_point].map(|bytes| Path::new(OsStr::from_bytes(bytes)));
        let VolumeIdentity { volume_id, created_at, .. } =
            VolumeIdentity::read(store_path, mount_point).map_err(describe_io_error("inspect", store_path))?;
        Ok(Self { volume, volume_id, created_at, generation: RestoreGeneration::read(directory)? })
    }

    fn load_record(directory: &DataDirectory) -> Result<Option<Self>, NodeError> {
        Ok(read_optional_file(&directory.store_volume_path())?.and_then(|bytes| Self::decode(&bytes).ok()))
    }

    /// Whether this is provably the `expected` volume, or the data directory was restored, which may be on new hardware.
    fn may_get_empty_store(&self, expected: &Self) -> bool {
        self.generation != expected.generation
            || (self == expected && (self.volume_id.is_some() || self.created_at.is_some()))
    }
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

/// Fails if the existing directory `store_path` was last used on a volume that is not mounted now, and another one would
/// get an empty store in its place.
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
        (Some(expected), Ok(actual)) if actual == expected && !PieceStore::exists(store_path) => {
            let actual = IdentifiedVolume::read_identity(directory, actual)?;
            if IdentifiedVolume::load_record(directory)?.is_some_and(|expected| actual.may_get_empty_store(&expected)) {
                return Ok(());
            }
            Err(NodeError::other(format!(
                "{} has no store, and may be on another drive than before; connect the store's drive, or delete {} to start an empty store there",
                store_path.display(),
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
    if volume.mount_point == inspect_path(directory.path())?.mount_point {
        return Ok(());
    }
    let has_mount_point = StoreVolume::load_record(directory)?.as_ref() == Some(&volume);
    let volume = IdentifiedVolume::read_identity(directory, volume)?;
    if IdentifiedVolume::load_record(directory)?.as_ref() == Some(&volume) {
        return Ok(());
    }
    match replace_private_file(&record_path, &volume.encode()) {
        Err(error) if has_mount_point => tracing::warn!(%error, "cannot record the identity of the store's volume"),
        result => result.map_err(describe_io_error("write", &record_path))?,
    }
    Ok(())
}
