//! Results of queries about invitations. Their serialized field names are part of the local API.

use serde::{Deserialize, Serialize};

/// Whom an invitation admits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Invitee {
    Member {
        name: String,
    },
    /// A new member whose device is an admin. The inviting device needs the root key.
    Admin {
        name: String,
    },
    /// Another device of the inviting device's member.
    Device,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub token: String,
    /// Seconds since the Unix epoch, on the inviting device's clock.
    pub expires_at: u64,
}
