//! The files that cannot be rebuilt from other devices: the device's keys and the group's root key.

use std::path::Path;

use reelswarm_crypto::{AgreementKey, DeviceId, SigningKey};
use reelswarm_log::{GroupId, Log};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::contacts::EntryList;
use super::record::Record;
use crate::data_directory::{DataDirectory, create_private_file, describe_io_error, read_optional_file};
use crate::error::NodeError;

const MAX_ROOT_KEY_FILE_BYTES: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
struct Secret([u8; 32]);

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

/// Written once, as the last step of `init` or `join`. Its existence marks a complete data directory.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeviceIdentity {
    pub group_id: GroupId,
    signing_key: Secret,
    agreement_key: Secret,
    /// Proves this device's membership when the entry database is lost.
    pub admission_chain: EntryList,
}

impl Record for DeviceIdentity {
    const TYPE_NAME: &'static str = "identity";
}

impl DeviceIdentity {
    /// `log` must contain the admission of `signing_key`.
    pub fn new(log: &Log, signing_key: &SigningKey, agreement_key: &AgreementKey) -> Self {
        Self {
            group_id: log.group_id(),
            signing_key: Secret(*signing_key.expose_secret()),
            agreement_key: Secret(*agreement_key.expose_secret()),
            admission_chain: log.list_admission_chain(signing_key.device_id()).into_iter().collect(),
        }
    }

    pub fn load(directory: &DataDirectory) -> Result<Self, NodeError> {
        let path = directory.identity_path();
        let content = read_optional_file(&path)?.map(Zeroizing::new).ok_or_else(|| {
            let directory = directory.path().display();
            NodeError::other(format!("{directory} holds no device; run `reelswarm init` or `reelswarm join` first"))
        })?;
        Self::decode(&content).map_err(|error| {
            let path = path.display();
            NodeError::other(format!("cannot use {path}: {error}. Restore it from a backup, or join as a new device"))
        })
    }

    pub fn save(&self, directory: &DataDirectory) -> Result<(), NodeError> {
        let path = directory.identity_path();
        create_private_file(&path, &Zeroizing::new(self.encode())).map_err(describe_io_error("write", &path))
    }

    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_secret(self.signing_key.0)
    }

    pub fn to_agreement_key(&self) -> AgreementKey {
        AgreementKey::from_secret(self.agreement_key.0)
    }
}

/// The content of `root.key` and of its backups: one line of text, which can be printed or kept in a password manager.
#[derive(Serialize, Deserialize)]
struct RootKeyRecord(Secret);

impl Record for RootKeyRecord {
    const TYPE_NAME: &'static str = "root-key";
}

pub(crate) fn encode_root_key(root_key: &SigningKey) -> Zeroizing<String> {
    Zeroizing::new(RootKeyRecord(Secret(*root_key.expose_secret())).encode_text() + "\n")
}

/// Returns `None` if `path` does not exist.
pub(crate) fn read_root_key(path: &Path) -> Result<Option<SigningKey>, NodeError> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file() || metadata.len() > MAX_ROOT_KEY_FILE_BYTES) {
        return Err(NodeError::other(format!(
            "{} is not a valid root key: expected a regular file of at most {MAX_ROOT_KEY_FILE_BYTES} bytes",
            path.display()
        )));
    }
    let Some(content) = read_optional_file(path)?.map(Zeroizing::new) else { return Ok(None) };
    let RootKeyRecord(secret) = RootKeyRecord::decode_text(&String::from_utf8_lossy(&content))
        .map_err(|error| NodeError::other(format!("{} is not a valid root key: {error}", path.display())))?;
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
    fn corrupt_identity_and_root_key_records_are_refused() {
        fuzz_record(&RootKeyRecord(Secret([1; 32])));
        let log = Log::new(GroupId::from_bytes([2; 32]));
        fuzz_record(&DeviceIdentity::new(&log, &SigningKey::from_secret([3; 32]), &AgreementKey::from_secret([4; 32])));
    }
}
