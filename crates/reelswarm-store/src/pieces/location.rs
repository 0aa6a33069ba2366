//! Decides whether the directory at the store's path is this device's store, and creates a store only where that is safe.
//!
//! A path does not identify a store: its drive can be unplugged or swapped, and several devices can be configured with it.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use reelswarm_crypto::DeviceId;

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
    /// `None` for a store inside the data directory, which belongs to that directory's device.
    owner_id: Option<DeviceId>,
    /// The store is available while this file exists.
    sentinel_path: PathBuf,
    /// While this directory keeps its identity, a missing sentinel means that the store was deleted, and not unplugged.
    anchor: Option<(PathBuf, DirectoryIdentity)>,
}

impl StoreLocation {
    /// Creates the store unless it exists. With `owner_id`, it never creates `directory` itself.
    pub fn open(directory: &Path, owner_id: Option<DeviceId>) -> Result<Self> {
        if !directory.join(MARKER_FILE_NAME).exists() {
            if owner_id.is_none() {
                create_directory(directory)?;
            }
            create_empty_file(&directory.join(MARKER_FILE_NAME))?;
        }
        let directory = fs::canonicalize(directory).add_context("resolve", directory)?;
        let marker_path = directory.join(MARKER_FILE_NAME);
        check_store_version(&marker_path)?;
        let owner_path = owner_id.map(|owner_id| claim_store(&directory, owner_id)).transpose()?.flatten();

        let parent = directory.parent().unwrap_or(&directory);
        let (identity, parent_identity) = (read_identity(&directory)?, read_identity(parent)?);
        let anchor = if identity.device_number != parent_identity.device_number {
            identity.creation_time.map(|_| (directory.clone(), identity))
        } else if owner_id.is_some() {
            Some((directory.clone(), identity))
        } else {
            Some((parent.to_owned(), parent_identity))
        };
        Ok(Self { directory, owner_id, sentinel_path: owner_path.unwrap_or(marker_path), anchor })
    }

    /// Fails unless the store is at its path. A store that was deleted is created again, so that its copies are repaired.
    pub fn check_available(&self) -> Result<()> {
        if self.sentinel_path.exists() {
            return Ok(());
        }
        let is_unchanged =
            |(path, expected): &(PathBuf, _)| read_identity(path).is_ok_and(|actual| actual == *expected);
        if !self.anchor.as_ref().is_some_and(is_unchanged) {
            return Err(StoreError::StoreUnavailable { path: self.directory.clone() });
        }
        match self.owner_id {
            Some(owner_id) => _ = claim_store(&self.directory, owner_id)?,
            None => create_directory(&self.directory)?,
        }
        create_empty_file(&self.directory.join(MARKER_FILE_NAME))
    }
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
