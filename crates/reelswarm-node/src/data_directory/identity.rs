//! The file `identity`, which cannot be rebuilt from other devices: the device's keys, plain or under a storage key.

use reelswarm_crypto::{AgreementKey, DeviceId, Digest, EpochWrap, SigningKey, StorageKey, WrappableKey};
use reelswarm_log::{GroupId, Log};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use super::contacts::EntryList;
use super::keychain::load_storage_key;
use super::record::{Record, RecordError};
use super::{
    DataDirectory, RestoreGeneration, create_private_file, describe_io_error, read_optional_file, replace_private_file,
};
use crate::error::NodeError;

const SIGNING_KEY_CONTEXT: &[u8] = b"signing key";
const AGREEMENT_KEY_CONTEXT: &[u8] = b"agreement key";

#[derive(Serialize, Deserialize)]
pub(super) struct Secret(pub [u8; 32]);

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl WrappableKey for Secret {
    fn from_secret(secret: [u8; 32]) -> Self {
        Self(secret)
    }

    fn expose_secret(&self) -> &[u8; 32] {
        &self.0
    }
}

/// Written as the last step of `init` or `join`. Its existence marks a complete data directory.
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

    /// Fails if the keys are under a keychain that is locked.
    pub fn load(directory: &DataDirectory) -> Result<Self, NodeError> {
        StoredIdentity::load(directory)?.unlock(load_storage_key)
    }

    pub fn save(&self, directory: &DataDirectory) -> Result<(), NodeError> {
        let path = directory.identity_path();
        create_private_file(&path, &Zeroizing::new(self.encode())).map_err(describe_io_error("write", &path))
    }

    /// Replaces the file with one whose keys are under `storage_key`, or plain. That does not count as a restore.
    pub fn rewrite(&self, directory: &DataDirectory, storage_key: Option<&StorageKey>) -> Result<(), NodeError> {
        let content = Zeroizing::new(storage_key.map_or_else(|| self.encode(), |key| self.protect(key).encode()));
        let (path, generation) = (directory.identity_path(), RestoreGeneration::read(directory)?);
        replace_private_file(&path, &content).map_err(describe_io_error("write", &path))?;
        generation.continue_after_rewrite(directory)
    }

    fn protect(&self, storage_key: &StorageKey) -> ProtectedIdentity {
        let rng = &mut rand::rng();
        ProtectedIdentity {
            group_id: self.group_id,
            device_id: self.to_signing_key().device_id(),
            storage_key_id: storage_key.compute_id(),
            signing_key: storage_key.wrap_key(SIGNING_KEY_CONTEXT, &self.signing_key, rng),
            agreement_key: storage_key.wrap_key(AGREEMENT_KEY_CONTEXT, &self.agreement_key, rng),
            admission_chain: self.admission_chain.clone(),
        }
    }

    pub fn to_signing_key(&self) -> SigningKey {
        SigningKey::from_secret(self.signing_key.0)
    }

    pub fn to_agreement_key(&self) -> AgreementKey {
        AgreementKey::from_secret(self.agreement_key.0)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProtectedIdentity {
    group_id: GroupId,
    device_id: DeviceId,
    storage_key_id: Digest,
    signing_key: EpochWrap,
    agreement_key: EpochWrap,
    admission_chain: EntryList,
}

impl Record for ProtectedIdentity {
    const TYPE_NAME: &'static str = DeviceIdentity::TYPE_NAME;
    const VERSION: u8 = 2;
}

impl ProtectedIdentity {
    fn open(&self, storage_key: &StorageKey) -> Result<DeviceIdentity, NodeError> {
        let unwrap_key = |context, wrap| storage_key.unwrap_key(context, wrap).map_err(NodeError::other);
        Ok(DeviceIdentity {
            group_id: self.group_id,
            signing_key: unwrap_key(SIGNING_KEY_CONTEXT, &self.signing_key)?,
            agreement_key: unwrap_key(AGREEMENT_KEY_CONTEXT, &self.agreement_key)?,
            admission_chain: self.admission_chain.clone(),
        })
    }
}

/// The file as it is stored. Its public parts need no keychain.
pub(crate) enum StoredIdentity {
    Plain(DeviceIdentity),
    Protected(ProtectedIdentity),
}

impl StoredIdentity {
    pub fn load(directory: &DataDirectory) -> Result<Self, NodeError> {
        let path = directory.identity_path();
        let content = read_optional_file(&path)?.map(Zeroizing::new).ok_or_else(|| {
            let directory = directory.path().display();
            NodeError::other(format!("{directory} holds no device; run `reelswarm init` or `reelswarm join` first"))
        })?;
        let result = match DeviceIdentity::decode(&content) {
            Err(RecordError::UnsupportedVersion(..)) => ProtectedIdentity::decode(&content).map(Self::Protected),
            result => result.map(Self::Plain),
        };
        result.map_err(|error| {
            let path = path.display();
            NodeError::other(format!("cannot use {path}: {error}. Restore it from a backup, or join as a new device"))
        })
    }

    /// Calls `load_key` with the ID of the storage key, if the keys are under one.
    pub fn unlock(
        self,
        load_key: impl FnOnce(Digest) -> Result<StorageKey, NodeError>,
    ) -> Result<DeviceIdentity, NodeError> {
        match self {
            Self::Plain(identity) => Ok(identity),
            Self::Protected(identity) => identity.open(&load_key(identity.storage_key_id)?),
        }
    }

    pub fn storage_key_id(&self) -> Option<Digest> {
        match self {
            Self::Plain(_) => None,
            Self::Protected(identity) => Some(identity.storage_key_id),
        }
    }

    /// Returns `None` if the keys are plain.
    pub fn load_storage_key(&self) -> Result<Option<StorageKey>, NodeError> {
        self.storage_key_id().map(load_storage_key).transpose()
    }

    pub fn device_id(&self) -> DeviceId {
        match self {
            Self::Plain(identity) => identity.to_signing_key().device_id(),
            Self::Protected(identity) => identity.device_id,
        }
    }

    /// Returns a log of the admission chain alone.
    pub fn build_log(&self) -> Result<Log, NodeError> {
        let (Self::Plain(DeviceIdentity { group_id, admission_chain, .. })
        | Self::Protected(ProtectedIdentity { group_id, admission_chain, .. })) = self;
        admission_chain.build_log(*group_id).map_err(NodeError::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_directory::record::fuzz_record;

    fn build_identity() -> DeviceIdentity {
        let log = Log::new(GroupId::from_bytes([2; 32]));
        DeviceIdentity::new(&log, &SigningKey::from_secret([3; 32]), &AgreementKey::from_secret([4; 32]))
    }

    #[test]
    fn corrupt_identity_records_are_refused() {
        fuzz_record(&build_identity());
        fuzz_record(&build_identity().protect(&StorageKey::from_secret([5; 32])));
    }

    #[test]
    fn protected_identity_opens_only_with_its_storage_key() {
        let (identity, storage_key) = (build_identity(), StorageKey::from_secret([5; 32]));
        let protected = identity.protect(&storage_key);
        assert!(
            protected.encode().windows(32).all(|window| ![[3; 32], [4; 32], [5; 32]].iter().any(|key| key == window))
        );
        assert_eq!(protected.open(&storage_key).unwrap().encode(), identity.encode());
        assert!(protected.open(&StorageKey::from_secret([6; 32])).is_err());
    }

    #[test]
    fn rewrite_keeps_the_generation_and_a_later_restore_changes_it() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let (directory, identity) = (DataDirectory::new(temporary_directory.path()), build_identity());
        identity.save(&directory).unwrap();
        let generation = RestoreGeneration::read(&directory).unwrap();
        let read_change_time =
            || crate::data_directory::get_change_time(&directory.identity_path().metadata().unwrap());
        let repeat_until_changed = |write: &dyn Fn()| {
            let change_time = read_change_time();
            while read_change_time() == change_time {
                write();
            }
        };
        for storage_key in [Some(StorageKey::from_secret([5; 32])), None] {
            repeat_until_changed(&|| identity.rewrite(&directory, storage_key.as_ref()).unwrap());
            assert_eq!(RestoreGeneration::read(&directory).unwrap(), generation);
            let stored_id = StoredIdentity::load(&directory).unwrap().storage_key_id();
            assert_eq!(stored_id, storage_key.map(|key| key.compute_id()));
        }
        repeat_until_changed(&|| std::fs::write(directory.identity_path(), identity.encode()).unwrap());
        assert_ne!(RestoreGeneration::read(&directory).unwrap(), generation);
    }
}
