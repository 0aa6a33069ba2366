//! Backup and restoration of the root key. The daemon reads the key for each use, so neither needs a restart.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::{DeviceId, SigningKey, StorageKey};
use reelswarm_store::{allow_missing, delete_file, sync_parent_directory};
use reelswarm_sys::sync_file;
use serde::{Deserialize, Serialize};

use crate::data_directory::{
    DataDirectory, FILE_MODE, Record, StoredIdentity, describe_io_error, encode_root_key, read_group_root_key,
    read_optional_file, read_root_key, replace_private_file,
};
use crate::error::{ErrorKind, NodeError};

/// The export that an unfinished `init` has begun. It has only the public half of the root key.
#[derive(Serialize, Deserialize)]
struct PendingExport {
    root_id: DeviceId,
    path: Vec<u8>,
}

impl Record for PendingExport {
    const TYPE_NAME: &'static str = "setup-export";
}

pub(super) fn get_pending_export_path(directory: &DataDirectory) -> PathBuf {
    directory.path().join("setup-export")
}

/// Returns the key that an interrupted `init` of `directory` has exported to `path`. Deletes an export that it left empty.
pub(super) fn load_export(directory: &DataDirectory, path: &Path) -> Result<Option<SigningKey>, NodeError> {
    let content = read_optional_file(&get_pending_export_path(directory))?;
    let Some(export) = content.and_then(|content| PendingExport::decode(&content).ok()) else { return Ok(None) };
    if let Ok(root_key) = read_group_root_key(path, Some(export.root_id)) {
        File::open(path)
            .and_then(|file| sync_file(&file))
            .and_then(|()| sync_parent_directory(path))
            .map_err(describe_io_error("write", path))?;
        return Ok(Some(root_key));
    }
    let is_empty = path.symlink_metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0);
    if is_empty && export.path == path.as_os_str().as_bytes() {
        delete_file(path).map_err(describe_io_error("delete", path))?;
    }
    Ok(None)
}

/// Exports the root key of a group that does not exist yet, so that [`load_export`] finds it after a crash.
pub(super) fn export_new_root_key(
    directory: &DataDirectory,
    root_key: &SigningKey,
    path: &Path,
) -> Result<(), NodeError> {
    // An interrupted `init` without `--root-key` may have left the key of its group.
    let stale_path = directory.root_key_path();
    allow_missing(delete_file(&stale_path)).map_err(describe_io_error("delete", &stale_path))?;
    // An existing file is not this setup's, and fails the export.
    if path.symlink_metadata().is_err() {
        let export = PendingExport { root_id: root_key.device_id(), path: path.as_os_str().as_bytes().to_vec() };
        let record_path = get_pending_export_path(directory);
        replace_private_file(&record_path, &export.encode()).map_err(describe_io_error("write", &record_path))?;
    }
    export_key(directory, &encode_root_key(root_key, None), path)
}

/// Writes the root key to `output_path`, which must not exist. The original is deleted only once the copy is durable.
pub fn back_up_root_key(
    directory: &DataDirectory,
    output_path: &Path,
    should_delete_original: bool,
) -> Result<(), NodeError> {
    let key_path = directory.root_key_path();
    let root_key = read_root_key(&key_path)?.ok_or_else(|| {
        let message = "this device does not have the root key; run the command on the device that created the group";
        NodeError::new(ErrorKind::NotPermitted, message)
    })?;
    export_key(directory, &encode_root_key(&root_key, None), output_path)?;
    if should_delete_original {
        delete_file(&key_path).map_err(describe_io_error("delete", &key_path))?;
    }
    Ok(())
}

/// Installs the backup at `input_path` on any device of the key's group.
pub fn restore_root_key(directory: &DataDirectory, input_path: &Path) -> Result<(), NodeError> {
    let identity = StoredIdentity::load(directory)?;
    let root_key = read_group_root_key(input_path, identity.build_log()?.root_id())?;
    save_root_key(directory, &root_key, identity.load_storage_key()?.as_ref())
}

/// Writes `key_text` durably to the new file `output_path`, which must be outside `directory`.
pub(super) fn export_key(directory: &DataDirectory, key_text: &str, output_path: &Path) -> Result<(), NodeError> {
    let parent_path = output_path.parent().and_then(|path| path.canonicalize().ok());
    if parent_path.zip(directory.path().canonicalize().ok()).is_some_and(|(parent, data)| parent.starts_with(data)) {
        let message =
            format!("{} is inside the data directory; choose a path on a removable drive", output_path.display());
        return Err(NodeError::new(ErrorKind::Usage, message));
    }
    // The file system of a removable drive may have neither hard links nor a rename that does not replace.
    let result = File::options().write(true).create_new(true).mode(FILE_MODE).open(output_path);
    let mut file = result.map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            NodeError::new(ErrorKind::OutputExists, format!("{} exists; choose another path", output_path.display()))
        }
        _ => describe_io_error("create", output_path)(error),
    })?;
    file.write_all(key_text.as_bytes())
        .and_then(|()| sync_file(&file))
        .and_then(|()| sync_parent_directory(output_path))
        .inspect_err(|_| _ = delete_file(output_path))
        .map_err(describe_io_error("write", output_path))
}

pub(super) fn save_root_key(
    directory: &DataDirectory,
    root_key: &SigningKey,
    storage_key: Option<&StorageKey>,
) -> Result<(), NodeError> {
    let path = directory.root_key_path();
    replace_private_file(&path, encode_root_key(root_key, storage_key).as_bytes())
        .map_err(describe_io_error("write", &path))
}
