//! The messages that send a file, and that report who has it.

use reelswarm_crypto::FileId;
use serde::{Deserialize, Serialize};

use crate::delivery::FileDelivery;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendFile {
    pub file: String,
    /// Each is a member, `device:NAME`, `site:NAME` or `project:NAME`.
    pub recipients: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetDelivery {
    pub file: String,
    /// Asks no device, and has a `fetching_count` of 0.
    #[serde(default)]
    pub is_local: bool,
    /// For a client that repeats the request. Asks only some of the recipients and known fetchers, in turn.
    #[serde(default)]
    pub is_poll: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub file_id: FileId,
    pub size_bytes: u64,
    pub sites: Vec<SiteDelivery>,
    #[serde(flatten)]
    pub progress: FileDelivery,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SiteDelivery {
    pub site: String,
    pub device_count: usize,
    /// Devices that have announced that they seed the file.
    pub complete_count: usize,
    pub fetching_count: usize,
}
