//! Recognizes the items that a watch handled under release 0.1.0, whose fingerprints also covered system files.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use reelswarm_crypto::Digest;
use reelswarm_store::{Fingerprint, compute_whole_fingerprint};
use serde::{Deserialize, Serialize};

use crate::blocking::run_blocking;
use crate::data_directory::describe_io_error;
use crate::error::NodeError;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FingerprintMigration {
    /// When release 0.1.0 last wrote the state file.
    saved_at: Option<SystemTime>,
    /// The items that were present at the upgrade and have not been inspected since.
    pending_names: BTreeSet<String>,
}

impl FingerprintMigration {
    pub async fn new(state_path: &Path, item_paths: &BTreeSet<PathBuf>) -> Result<Self, NodeError> {
        let saved_at = tokio::fs::metadata(state_path).await.and_then(|metadata| metadata.modified());
        let saved_at = Some(saved_at.map_err(describe_io_error("inspect", state_path))?);
        Ok(Self { saved_at, pending_names: item_paths.iter().map(|path| get_item_name(path)).collect() })
    }

    pub fn count_pending_items(&self) -> usize {
        self.pending_names.len()
    }

    /// Returns whether the item at `path` was pending, and is one of the `handled_versions` apart from system files.
    pub async fn migrate_item(
        &mut self,
        path: &Path,
        fingerprint: &Fingerprint,
        handled_versions: &BTreeSet<Digest>,
    ) -> bool {
        if !self.pending_names.remove(&get_item_name(path)) {
            return false;
        }
        let (path, is_old) = (path.to_owned(), Some(fingerprint.changed_at) <= self.saved_at);
        match run_blocking(move || compute_whole_fingerprint(&path)).await {
            // After a change of a system file, the stored fingerprint cannot be reproduced, and the ctimes decide.
            Ok(whole) => {
                handled_versions.contains(&whole.content) || (is_old && Some(whole.changed_at) > self.saved_at)
            }
            Err(_) => is_old,
        }
    }
}

fn get_item_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
