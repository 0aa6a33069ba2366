//! Decides whether the directory at the store's path is this device's store, and creates a store only where that is safe.
//!
//! A path does not identify a store: its drive can be unplugged or swapped, and several devices can be configured with it.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use reelswarm_crypto::DeviceId;
use reelswarm_sys::is_mounted;

use crate::error::{IoContext, Result, StoreError, allow_missing};
use crate::file_io::{open_private_file, sync_directory};

const MARKER_FILE_NAME: &str = "reelswarm-store";
/// Followed by a device ID. The file is empty, so that a full volume can take it.
const OWNER_FILE_PREFIX: &str = "reelswarm-owner-";

/// The root directories of two drives can have equal device and inode numbers. Their creation times differ.
#[derive(Clone, Copy, PartialEq, Eq)]
struct DirectoryIdentity {
    device_number: u64,
    inode_number: u64,
    creation_time: Option<SystemTime>,
}

pub(super) struct StoreLocation {
    /// Canonical.
    pub directory: PathBuf,
    owner_id: Option<DeviceId>,
    /// The directory is never created, because the user has chosen its path.
    is_configured: bool,
    /// The store is available while this file exists.
    sentinel_path: PathBuf,
    /// While the directory, or its parent, has this identity, a missing sentinel means that the store was deleted, and
    /// not unplugged. `None` where an identity cannot show that.
    identity: Option<DirectoryIdentity>,
    parent_identity: Option<DirectoryIdentity>,
}

impl StoreLocation {
    /// Creates the store unless it exists. With `is_configured`, it never creates `directory` itself.
    pub fn open(directory: &Path, owner_id: Option<DeviceId>, is_configured: bool) -> Result<Self> {
        if !has_marker(directory) {
            if !is_configured {
                create_directory(directory)?;
            }
            create_empty_file(&directory.join(MARKER_FILE_NAME))?;
        }
        let directory = fs::canonicalize(directory).add_context("resolve", directory)?;
        let marker_path = directory.join(MARKER_FILE_NAME);
        check_store_version(&marker_path)?;
        let owner_path = owner_id.map(|owner_id| claim_store(&directory, owner_id)).transpose()?.flatten();

        let read_unique_identity = |path: &Path| {
            read_identity(path).ok().filter(|identity| identity.creation_time.is_some() || !is_mounted(path))
        };
        let parent = directory.parent().filter(|_| !is_mounted(&directory));
        let (identity, parent_identity) = (read_unique_identity(&directory), parent.and_then(read_unique_identity));
        let sentinel_path = owner_path.unwrap_or(marker_path);
        Ok(Self { directory, owner_id, is_configured, sentinel_path, identity, parent_identity })
    }

    /// Fails unless the store is at its path. A store that was deleted is created again, so that its copies are repaired.
    pub fn check_available(&self) -> Result<()> {
        if self.sentinel_path.exists() {
            return Ok(());
        }
        if !self.is_volume_present() || (self.is_configured && !self.directory.is_dir()) {
            return Err(StoreError::StoreUnavailable { path: self.directory.clone() });
        }
        if !self.is_configured {
            create_directory(&self.directory)?;
        }
        self.owner_id.map(|owner_id| claim_store(&self.directory, owner_id)).transpose()?;
        create_empty_file(&self.directory.join(MARKER_FILE_NAME))
    }

    /// Whether the store has left its path although its volume is there.
    pub fn is_deleted(&self) -> bool {
        matches!(self.sentinel_path.try_exists(), Ok(false)) && self.is_volume_present()
    }

    fn is_volume_present(&self) -> bool {
        let has_identity = |path: &Path, expected| read_identity(path).is_ok_and(|actual| Some(actual) == expected);
        has_identity(&self.directory, self.identity)
            || (self.directory.parent().is_some_and(|parent| has_identity(parent, self.parent_identity))
                && !is_mounted(&self.directory))
    }
}

pub(super) fn has_marker(directory: &Path) -> bool {
    directory.join(MARKER_FILE_NAME).exists()
}

pub(super) fn read_device_number(path: &Path) -> Result<u64> {
    Ok(read_identity(path)?.device_number)
}

fn read_identity(path: &Path) -> Result<DirectoryIdentity> {
    let metadata = fs::metadata(path).add_context("inspect", path)?;
    let creation_time = metadata.created().ok().filter(|&time| time > UNIX_EPOCH);
    Ok(DirectoryIdentity { device_number: metadata.dev(), inode_number: metadata.ino(), creation_time })
}

/// Fails if the store names another owner. Returns the file that names `owner_id`, unless the volume refuses new files.
///
/// The file is created before the listing, so of two devices that start together at most one succeeds.
fn claim_store(directory: &Path, owner_id: DeviceId) -> Result<Option<PathBuf>> {
    let own_path = directory.join(format!("{OWNER_FILE_PREFIX}{owner_id}"));
    let was_owner = own_path.exists();
    let is_owner = was_owner || create_empty_file(&own_path).is_ok();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let entry = entry.add_context("list", directory)?;
        if entry.file_name().as_encoded_bytes().starts_with(OWNER_FILE_PREFIX.as_bytes()) && entry.path() != own_path {
            if is_owner && !was_owner {
                fs::remove_file(&own_path).add_context("delete", &own_path)?;
            }
            return Err(StoreError::StoreOfOtherDevice { path: directory.to_owned(), owner_path: entry.path() });
        }
    }
    Ok(is_owner.then_some(own_path))
}

/// Never creates the parent of `directory`.
fn create_directory(directory: &Path) -> Result<()> {
    match allow_missing(DirBuilder::new().mode(0o700).create(directory)) {
        Ok(None) => Err(StoreError::StoreUnavailable { path: directory.to_owned() }),
        Ok(Some(())) => sync_directory(&directory.join("..")),
        Err(_) if directory.is_dir() => Ok(()),
        Err(error) => Err(error).add_context("create", directory),
    }
}

fn create_empty_file(path: &Path) -> Result<()> {
    open_private_file(path, true).map(drop).add_context("create", path)
}

/// The marker of version 1 is empty. That of a later layout has its decimal version, and other content is damage.
fn check_store_version(marker_path: &Path) -> Result<()> {
    match String::from_utf8_lossy(&fs::read(marker_path).add_context("read", marker_path)?).trim().parse() {
        Ok(version @ 2..) => Err(StoreError::UnsupportedVersion { path: marker_path.to_owned(), version }),
        _ => Ok(()),
    }
}
