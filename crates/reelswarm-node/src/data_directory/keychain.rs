//! The system's keychain: the Secret Service, or the login keychain of macOS. Every call blocks, and may prompt.
//!
//! An item is named by the ID of its key, so no write replaces another key, and backups of a device keep opening.

#[cfg(target_os = "macos")]
use apple_native_keyring_store::keychain::Store;
use keyring_core::Entry;
use keyring_core::api::CredentialStoreApi;
use reelswarm_crypto::{Digest, StorageKey};
use serde::{Deserialize, Serialize};
#[cfg(not(target_os = "macos"))]
use zbus_secret_service_keyring_store::Store;
use zeroize::Zeroizing;

use super::identity::Secret;
use super::record::Record;
use crate::error::NodeError;

const SERVICE_NAME: &str = "reelswarm";

/// The content of a keychain item, and of the file that `keys backup` writes.
#[derive(Serialize, Deserialize)]
pub(crate) struct StorageKeyRecord(Secret);

impl Record for StorageKeyRecord {
    const TYPE_NAME: &'static str = "storage-key";
}

impl StorageKeyRecord {
    pub fn encode_key(key: &StorageKey) -> Zeroizing<String> {
        Zeroizing::new(Self(Secret(*key.expose_secret())).encode_text())
    }

    pub fn to_key(&self) -> StorageKey {
        StorageKey::from_secret(self.0.0)
    }
}

pub(crate) fn load_storage_key(key_id: Digest) -> Result<StorageKey, NodeError> {
    let text = Zeroizing::new(open_item(key_id).and_then(|item| item.get_password()).map_err(describe_error)?);
    let key = StorageKeyRecord::decode_text(&text).ok().map(|record| record.to_key());
    key.filter(|key| key.compute_id() == key_id).ok_or_else(|| describe_error(keyring_core::Error::NoEntry))
}

/// Returns once the keychain has given `key` back.
pub(crate) fn save_storage_key(key: &StorageKey) -> Result<(), NodeError> {
    let (key_id, text) = (key.compute_id(), StorageKeyRecord::encode_key(key));
    open_item(key_id).and_then(|item| item.set_password(&text)).map_err(describe_error)?;
    load_storage_key(key_id).map(drop)
}

/// Connects again for each call, since the service can start later than the daemon.
fn open_item(key_id: Digest) -> keyring_core::Result<Entry> {
    Store::new()?.build(SERVICE_NAME, &key_id.to_string(), None)
}

fn describe_error(error: keyring_core::Error) -> NodeError {
    NodeError::other(match error {
        keyring_core::Error::NoEntry => "the keychain lacks this device's storage key; log in as the user who set up \
                                         the device, or run `reelswarm keys restore PATH` with a file of `keys backup`"
            .to_owned(),
        error => format!("the keychain is locked or unavailable ({error}); log in, and unlock it"),
    })
}
