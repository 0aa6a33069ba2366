//! What a daemon waits for before it serves the API, and how commands learn of it.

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

/// The reason for a wait, in a file that is locked for as long as the wait lasts.
pub(crate) struct WaitNotice {
    path: PathBuf,
    /// Completes "the daemon is waiting".
    subject: &'static str,
    reason: Option<String>,
    file: Option<File>,
}

impl WaitNotice {
    pub fn new(directory: &DataDirectory, subject: &'static str) -> Self {
        Self { path: directory.wait_notice_path(), subject, reason: None, file: None }
    }

    /// Logs and publishes `reason`, unless it is the previous one. Returns whether it is new.
    pub fn report_reason(&mut self, reason: &str) -> bool {
        let is_new = self.reason.as_deref() != Some(reason);
        if is_new {
            tracing::warn!(reason, "waiting {}", self.subject);
            self.publish_reason(reason);
        }
        is_new
    }

    /// Logs nothing. A failure only costs the explanation that commands print.
    pub fn publish_reason(&mut self, reason: &str) {
        let options = File::options().write(true).create(true).truncate(true).mode(FILE_MODE).clone();
        let text = format!("{}: {reason}", self.subject);
        let write_text =
            |mut file: File| file.write_all(text.as_bytes()).and_then(|()| file.lock_shared()).map(|()| file);
        (self.reason, self.file) = (Some(reason.to_owned()), options.open(&self.path).and_then(write_text).ok());
    }
}

impl Drop for WaitNotice {
    fn drop(&mut self) {
        drop(fs::remove_file(&self.path));
    }
}

/// Returns the subject and the reason if a daemon is waiting.
pub(crate) fn find_daemon_wait(directory: &DataDirectory) -> Option<String> {
    let file = File::open(directory.wait_notice_path()).ok()?;
    matches!(file.try_lock(), Err(TryLockError::WouldBlock)).then(|| std::io::read_to_string(file).ok())?
}

/// Blocks until the keychain gives the keys. The caller holds the directory's lock.
pub(crate) fn wait_for_identity(directory: &DataDirectory) -> Result<DeviceIdentity, NodeError> {
    let (mut retry_delay, mut notice) = (MIN_RETRY_DELAY, WaitNotice::new(directory, "for the keychain"));
    loop {
        // `keys unprotect` may have replaced the file.
        let stored_identity = StoredIdentity::load(directory)?;
        if stored_identity.storage_key_id().is_some() && notice.reason.is_none() {
            notice.publish_reason("it has not answered yet; look for its prompt");
        }
        match stored_identity.unlock(load_storage_key) {
            Ok(identity) => return Ok(identity),
            Err(error) => notice.report_reason(&error.message),
        };
        sleep(retry_delay);
        retry_delay = (retry_delay * 2).min(MAX_RETRY_DELAY);
    }
}
