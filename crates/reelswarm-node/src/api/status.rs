//! Results of queries about the daemon. Their serialized field names are part of the local API.

use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

use crate::replica::NodeState;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    /// The daemon has been ready since it started. Until then, queries need the local view.
    #[serde(default)]
    pub has_reconciled: bool,
    pub group_id: String,
    pub group_name: String,
    pub member: String,
    pub member_id: String,
    pub device_id: DeviceId,
    pub site: String,
    pub is_admin: bool,
    pub is_removed: bool,
    pub is_draining: bool,
    /// Another running daemon has this device's identity.
    pub is_clone_detected: bool,
    pub member_count: usize,
    pub device_count: usize,
    pub file_count: usize,
    /// Files that an unconfirmed entry of a removed device lists or hides.
    pub unconfirmed_file_count: usize,
    pub index_digest: String,
    /// Ciphertext in the piece store, pinned and cached.
    pub stored_bytes: u64,
    pub pinned_bytes: u64,
    pub quota_bytes: Option<u64>,
    /// Conditions that need an operator, one sentence each.
    pub warnings: Vec<String>,
}
