//! The daemon's wait for the keychain, and how commands learn of it before the API is served.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use super::{DataDirectory, DeviceIdentity, FILE_MODE, StoredIdentity, load_storage_key};
use crate::error::NodeError;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt can show a prompt, so one that the user dismisses must not return at once.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// The file has the reason for the wait, and is locked for as long as that lasts.
fn get_reason_path(directory: &DataDirectory) -> PathBuf {
    directory.path().join("keychain-wait")
}

/// Blocks until the keychain gives the keys. The caller holds the directory's lock.
pub(crate) fn wait_for_identity(directory: &DataDirectory) -> Result<DeviceIdentity, NodeError> {
    let (mut retry_delay, mut reported_reason) = (MIN_RETRY_DELAY, None);
    let mut reason_file = None;
    loop {
        // `keys unprotect` may have replaced the file.
        let stored_identity = StoredIdentity::load(directory)?;
        if stored_identity.storage_key_id().is_some() && reason_file.is_none() {
            reason_file = publish_reason(directory, "it has not answered yet; look for its prompt");
        }
        match stored_identity.unlock(load_storage_key) {
            Ok(identity) => {
                drop(fs::remove_file(get_reason_path(directory)));
                return Ok(identity);
            }
            Err(error) if reported_reason.as_ref() != Some(&error.message) => {
                tracing::warn!(%error, "waiting for the keychain");
                reason_file = publish_reason(directory, &error.message);
                reported_reason = Some(error.message);
            }
            Err(_) => {}
        }
        sleep(retry_delay);
        retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
    }
}

/// A failure only costs the explanation that commands print.
fn publish_reason(directory: &DataDirectory, reason: &str) -> Option<File> {
    let options = File::options().write(true).create(true).truncate(true).mode(FILE_MODE).clone();
    let mut file = options.open(get_reason_path(directory)).ok()?;
    file.write_all(reason.as_bytes()).and_then(|()| file.lock_shared()).ok().map(|()| file)
}

/// Returns the reason if a daemon is waiting for the keychain.
pub(crate) fn find_keychain_wait(directory: &DataDirectory) -> Option<String> {
    let file = File::open(get_reason_path(directory)).ok()?;
    matches!(file.try_lock(), Err(TryLockError::WouldBlock)).then(|| std::io::read_to_string(file).ok())?
}
