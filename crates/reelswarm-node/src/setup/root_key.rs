//! Backup and restoration of the root key. The daemon reads the key for each use, so neither needs a restart.

use std::io;
use std::path::Path;

use reelswarm_crypto::SigningKey;
use reelswarm_store::delete_file;

use crate::data_directory::{DataDirectory, create_private_file, describe_io_error, replace_private_file};
use crate::error::{ErrorKind, NodeError};
use crate::identity::{DeviceIdentity, encode_root_key, read_root_key};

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
    create_private_file(output_path, encode_root_key(&root_key).as_bytes()).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            NodeError::new(ErrorKind::OutputExists, format!("{} exists; choose another path", output_path.display()))
        }
        _ => describe_io_error("write", output_path)(error),
    })?;
    if should_delete_original {
        delete_file(&key_path).map_err(describe_io_error("delete", &key_path))?;
    }
    Ok(())
}

/// Installs the backup at `input_path` on any device of the key's group.
pub fn restore_root_key(directory: &DataDirectory, input_path: &Path) -> Result<(), NodeError> {
    let identity = DeviceIdentity::load(directory)?;
    let log = identity.admission_chain.build_log(identity.group_id).map_err(NodeError::other)?;
    let root_key = read_root_key(input_path)?
        .ok_or_else(|| NodeError::other(format!("{} does not exist", input_path.display())))?;
    if log.root_id() != Some(root_key.device_id()) {
        return Err(NodeError::other(format!("{} is the root key of another group", input_path.display())));
    }
    save_root_key(directory, &root_key)
}

pub(super) fn save_root_key(directory: &DataDirectory, root_key: &SigningKey) -> Result<(), NodeError> {
    let path = directory.root_key_path();
    replace_private_file(&path, encode_root_key(root_key).as_bytes()).map_err(describe_io_error("write", &path))
}
