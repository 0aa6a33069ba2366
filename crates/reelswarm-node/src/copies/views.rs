//! Results of queries about stored copies. Their serialized field names are part of the local API.

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

/// The device can be retired once `pinned_file_count` is 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainStatus {
    pub is_draining: bool,
    pub pinned_file_count: usize,
    /// Those of `pinned_file_count` whose shares are voided.
    pub voided_file_count: usize,
    pub pinned_bytes: u64,
    /// Names the outdated devices, while the drain waits for receivers of retracted files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_reason: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    pub checked_file_count: usize,
    pub checked_bytes: u64,
    /// Copies with corrupt or missing pieces. Their repair has started.
    pub damaged_files: Vec<FileId>,
}
