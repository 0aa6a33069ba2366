//! Backup and restoration of the root key. The daemon reads the key for each use, so neither needs a restart.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use reelswarm_crypto::SigningKey;
use reelswarm_store::{delete_file, sync_parent_directory};
use reelswarm_sys::sync_file;

use crate::data_directory::{DataDirectory, FILE_MODE, describe_io_error, replace_private_file};
use crate::error::{ErrorKind, NodeError};
use crate::identity::{DeviceIdentity, encode_root_key, read_group_root_key, read_root_key};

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
    export_root_key(directory, &root_key, output_path)?;
    if should_delete_original {
        delete_file(&key_path).map_err(describe_io_error("delete", &key_path))?;
    }
    Ok(())
}

/// Installs the backup at `input_path` on any device of the key's group.
pub fn restore_root_key(directory: &DataDirectory, input_path: &Path) -> Result<(), NodeError> {
    let identity = DeviceIdentity::load(directory)?;
    let log = identity.admission_chain.build_log(identity.group_id).map_err(NodeError::other)?;
    save_root_key(directory, &read_group_root_key(input_path, log.root_id())?)
}

/// Writes `root_key` durably to the new file `output_path`, which must be outside `directory`.
pub(super) fn export_root_key(
    directory: &DataDirectory,
    root_key: &SigningKey,
    output_path: &Path,
) -> Result<(), NodeError> {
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
    file.write_all(encode_root_key(root_key).as_bytes())
        .and_then(|()| sync_file(&file))
        .and_then(|()| sync_parent_directory(output_path))
        .inspect_err(|_| _ = delete_file(output_path))
        .map_err(describe_io_error("write", output_path))
}

pub(super) fn save_root_key(directory: &DataDirectory, root_key: &SigningKey) -> Result<(), NodeError> {
    let path = directory.root_key_path();
    replace_private_file(&path, encode_root_key(root_key).as_bytes()).map_err(describe_io_error("write", &path))
}
