//! The group's root key, in `root.key` and in its backups.

use std::path::Path;

use reelswarm_crypto::{DeviceId, Digest, EpochWrap, SigningKey, StorageKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::identity::Secret;
use super::keychain::load_storage_key;
use super::read_optional_file;
use super::record::Record;
use crate::error::NodeError;

const MAX_KEY_FILE_BYTES: u64 = 64 << 10;
const WRAP_CONTEXT: &[u8] = b"root key";

/// One line of text, which can be printed or kept in a password manager.
#[derive(Serialize, Deserialize)]
struct RootKeyRecord(Secret);

impl Record for RootKeyRecord {
    const TYPE_NAME: &'static str = "root-key";
}

/// `root.key` on a device whose keys are under the keychain.
#[derive(Serialize, Deserialize)]
struct ProtectedRootKey {
    storage_key_id: Digest,
    wrap: EpochWrap,
}

impl Record for ProtectedRootKey {
    const TYPE_NAME: &'static str = "protected-root-key";
}

pub(crate) fn encode_root_key(root_key: &SigningKey, storage_key: Option<&StorageKey>) -> Zeroizing<String> {
    let secret = Secret(*root_key.expose_secret());
    let text = match storage_key {
        Some(key) => {
            let wrap = key.wrap_key(WRAP_CONTEXT, &secret, &mut rand::rng());
            ProtectedRootKey { storage_key_id: key.compute_id(), wrap }.encode_text()
        }
        None => RootKeyRecord(secret).encode_text(),
    };
    Zeroizing::new(text + "\n")
}

/// Returns the text of a file that should have a key of the kind `description`, or `None` if `path` does not exist.
pub(crate) fn read_key_file(path: &Path, description: &str) -> Result<Option<Zeroizing<String>>, NodeError> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file() || metadata.len() > MAX_KEY_FILE_BYTES) {
        return Err(NodeError::other(format!(
            "{} is not a valid {description}: expected a regular file of at most {MAX_KEY_FILE_BYTES} bytes",
            path.display()
        )));
    }
    let content = read_optional_file(path)?.map(Zeroizing::new);
    Ok(content.map(|content| Zeroizing::new(String::from_utf8_lossy(&content).into_owned())))
}

/// Returns `None` if `path` does not exist.
pub(crate) fn read_root_key(path: &Path) -> Result<Option<SigningKey>, NodeError> {
    open_root_key(path, load_storage_key)
}

/// As [`read_root_key`], with `load_key` in place of the keychain.
pub(crate) fn open_root_key(
    path: &Path,
    load_key: impl FnOnce(Digest) -> Result<StorageKey, NodeError>,
) -> Result<Option<SigningKey>, NodeError> {
    let Some(text) = read_key_file(path, "root key")? else { return Ok(None) };
    let secret = match ProtectedRootKey::decode_text(&text) {
        Ok(ProtectedRootKey { storage_key_id, wrap }) => {
            load_key(storage_key_id)?.unwrap_key(WRAP_CONTEXT, &wrap).map_err(NodeError::other)?
        }
        Err(_) => RootKeyRecord::decode_text(&text)
            .map(|RootKeyRecord(secret)| secret)
            .map_err(|error| NodeError::other(format!("{} is not a valid root key: {error}", path.display())))?,
    };
    Ok(Some(SigningKey::from_secret(secret.0)))
}

/// Fails unless `path` holds the key whose public half is `root_id`.
pub(crate) fn read_group_root_key(path: &Path, root_id: Option<DeviceId>) -> Result<SigningKey, NodeError> {
    let root_key =
        read_root_key(path)?.ok_or_else(|| NodeError::other(format!("{} does not exist", path.display())))?;
    if root_id != Some(root_key.device_id()) {
        return Err(NodeError::other(format!("{} is the root key of another group", path.display())));
    }
    Ok(root_key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_directory::record::fuzz_record;

    #[test]
    fn corrupt_root_key_records_are_refused() {
        fuzz_record(&RootKeyRecord(Secret([1; 32])));
    }
}
