//! Results of queries about retracted files. Their serialized field names are part of the local API.

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

/// A retracted file whose copy some device keeps until the grace period ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverableFile {
    pub file_id: FileId,
    pub name: String,
    pub size_bytes: u64,
    /// The longest of the holders' remaining grace periods.
    pub remaining_seconds: u64,
    /// This device is one of the holders.
    pub is_local: bool,
    /// Its share or its retraction is not valid, so only its full ID recovers it.
    pub is_unconfirmed: bool,
}
