//! The envelope of control messages.

use serde::{Deserialize, Serialize};

use crate::durability::{DurabilityMessage, encode_value};
use crate::sync::SyncMessage;

/// The variant index is the protocol version: an incompatible change adds a variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlMessage {
    Sync(SyncMessage),
    Durability(DurabilityMessage),
}

impl ControlMessage {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Returns `None` for malformed bytes and for a message of a later version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
