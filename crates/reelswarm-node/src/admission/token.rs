//! The text that an inviter gives to a joiner.

use reelswarm_crypto::DeviceId;
use reelswarm_log::{GroupId, Invitation};
use reelswarm_proto::version::Appended;
use serde::{Deserialize, Serialize};

use crate::data_directory::Record;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::TokenSecret;
use crate::transport::GatewayAccess;

#[derive(Serialize, Deserialize)]
pub(crate) struct Token {
    pub group_id: GroupId,
    /// The joiner reveals `secret` only to a TLS peer that proves this key.
    pub inviter: DeviceId,
    pub inviter_addresses: Vec<String>,
    pub invitation: Invitation,
    pub secret: TokenSecret,
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub gateway_access: Appended<Option<GatewayAccess>>,
}

impl Token {
    pub fn get_gateway_access(&self) -> Option<&GatewayAccess> {
        self.gateway_access.0.as_ref()?.as_ref()
    }

    pub fn parse_argument(text: &str) -> Result<Self, NodeError> {
        Self::decode_text(text).map_err(|error| {
            let message =
                format!("the token is invalid: {error}. Copy the whole token that `reelswarm invite` printed");
            NodeError::new(ErrorKind::Usage, message)
        })
    }
}

impl Record for Token {
    const TYPE_NAME: &'static str = "invite";
}

#[cfg(test)]
mod tests {
    use reelswarm_log::Role;

    use super::*;
    use crate::data_directory::fuzz_record;

    #[test]
    fn corrupt_token_is_refused() {
        let (group_id, inviter, secret) = (GroupId::from_bytes([3; 32]), DeviceId::from_bytes([1; 32]), [4; 16]);
        let invitation = Invitation::Member { name: "ben".into(), role: Role::Regular };
        fuzz_record(&Token {
            group_id,
            inviter,
            inviter_addresses: vec!["127.0.0.1:7400".into()],
            invitation,
            secret,
            gateway_access: Appended(Some(None)),
        });
    }
}
