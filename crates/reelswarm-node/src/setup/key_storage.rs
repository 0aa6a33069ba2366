//! Moves a device's keys under the system's keychain and back. A running daemon is not affected.

use std::fs::File;
use std::path::Path;

use reelswarm_crypto::{Digest, StorageKey};
use serde::Serialize;

use super::delete_setup_seed;
use super::root_key::{export_key, save_root_key};
use crate::data_directory::{
    DataDirectory, Record, StorageKeyRecord, StoredIdentity, describe_io_error, load_storage_key, open_root_key,
    read_key_file, read_root_key, save_storage_key,
};
use crate::error::NodeError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyStorage {
    Keychain,
    File,
}

pub fn get_key_storage(directory: &DataDirectory) -> Result<KeyStorage, NodeError> {
    Ok(StoredIdentity::load(directory)?.storage_key_id().map_or(KeyStorage::File, |_| KeyStorage::Keychain))
}

/// A repeated call completes a conversion that was interrupted.
pub fn protect_keys(directory: &DataDirectory) -> Result<(), NodeError> {
    let (_lock, stored_identity) = lock_identity(directory)?;
    let root_key = read_root_key(&directory.root_key_path())?;
    let storage_key = match stored_identity.load_storage_key()? {
        Some(key) => key,
        None => {
            let key = StorageKey::generate(&mut rand::rng());
            save_storage_key(&key)?;
            stored_identity.unlock(load_storage_key)?.rewrite(directory, Some(&key))?;
            key
        }
    };
    root_key.map(|root_key| save_root_key(directory, &root_key, Some(&storage_key))).transpose()?;
    // The keys were derived from the seed.
    delete_setup_seed(directory)
}

/// Takes the storage key from `backup_path`, or else from the keychain. It stays there, since a backup may need it.
pub fn unprotect_keys(directory: &DataDirectory, backup_path: Option<&Path>) -> Result<(), NodeError> {
    let (_lock, stored_identity) = lock_identity(directory)?;
    let load_key = |key_id| backup_path.map_or_else(|| load_storage_key(key_id), |path| read_backup(path, key_id));
    // The root key goes first, so that a device with a plain identity needs no storage key.
    if let Some(root_key) = open_root_key(&directory.root_key_path(), load_key)? {
        save_root_key(directory, &root_key, None)?;
    }
    match stored_identity {
        StoredIdentity::Plain(_) => Ok(()),
        protected => protected.unlock(load_key)?.rewrite(directory, None),
    }
}

/// The daemon has the directory's lock file, so conversions exclude each other through the directory itself.
fn lock_identity(directory: &DataDirectory) -> Result<(File, StoredIdentity), NodeError> {
    let lock = File::open(directory.path()).and_then(|file| file.lock().map(|()| file));
    let stored_identity = StoredIdentity::load(directory)?;
    Ok((lock.map_err(describe_io_error("lock", directory.path()))?, stored_identity))
}

/// Writes the storage key to `output_path`, which must not exist.
pub fn back_up_storage_key(directory: &DataDirectory, output_path: &Path) -> Result<(), NodeError> {
    let storage_key = StoredIdentity::load(directory)?.load_storage_key()?.ok_or_else(describe_missing_protection)?;
    export_key(directory, &StorageKeyRecord::encode_key(&storage_key), output_path)
}

/// Puts the storage key at `backup_path` into the keychain.
pub fn restore_storage_key(directory: &DataDirectory, backup_path: &Path) -> Result<(), NodeError> {
    let key_id = StoredIdentity::load(directory)?.storage_key_id().ok_or_else(describe_missing_protection)?;
    save_storage_key(&read_backup(backup_path, key_id)?)
}

fn read_backup(backup_path: &Path, key_id: Digest) -> Result<StorageKey, NodeError> {
    let describe_error = |problem: &str| NodeError::other(format!("{} {problem}", backup_path.display()));
    let text = read_key_file(backup_path, "storage key")?.ok_or_else(|| describe_error("does not exist"))?;
    let record = StorageKeyRecord::decode_text(&text);
    let key = record.map_err(|error| describe_error(&format!("is not a valid storage key: {error}")))?.to_key();
    if key.compute_id() != key_id {
        return Err(describe_error("is the storage key of another device, or of another `keys protect` of this one"));
    }
    Ok(key)
}

fn describe_missing_protection() -> NodeError {
    NodeError::other("this device's keys are not under the keychain, so a backup of its data directory is enough")
}
