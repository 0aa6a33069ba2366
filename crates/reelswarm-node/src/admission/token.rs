//! The text that an inviter gives to a joiner.

use reelswarm_crypto::DeviceId;
use reelswarm_log::{GroupId, Invitation};
use reelswarm_proto::version::Appended;
use serde::{Deserialize, Serialize};

use crate::data_directory::Record;
use crate::error::{ErrorKind, NodeError};
use crate::rpc::{TokenSecret, Voucher};
use crate::transport::{Gateway, GatewayAccess};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Token {
    pub group_id: GroupId,
    /// The joiner reveals `secret` only to a TLS peer that proves this key.
    pub inviter: DeviceId,
    pub inviter_addresses: Vec<String>,
    pub invitation: Invitation,
    pub secret: TokenSecret,
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub gateway_access: Appended<Option<GatewayAccess>>,
    #[serde(default, skip_serializing_if = "Appended::is_absent")]
    pub enrollment: Appended<Option<TokenEnrollment>>,
}

/// The part of a token with which several machines enrol by themselves.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TokenEnrollment {
    pub voucher: Voucher,
    /// Devices that know the present addresses of the inviter and of the member's devices.
    pub contacts: Vec<Gateway>,
}

impl Token {
    pub fn get_enrollment(&self) -> Option<&TokenEnrollment> {
        self.enrollment.0.as_ref()?.as_ref()
    }

    /// Omits contacts until the text decodes, which it does not if long DNS names make it exceed its limit.
    pub fn encode_within_limit(mut self) -> String {
        loop {
            let text = self.encode_text();
            let contacts = self.enrollment.0.iter_mut().flatten().map(|enrollment| &mut enrollment.contacts).next();
            if Self::decode_text(&text).is_ok() || contacts.and_then(Vec::pop).is_none() {
                return text;
            }
        }
    }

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
impl Token {
    pub fn build_sample(secret: TokenSecret) -> Self {
        Self {
            group_id: GroupId::from_bytes([3; 32]),
            inviter: DeviceId::from_bytes([1; 32]),
            inviter_addresses: vec!["127.0.0.1:7400".into()],
            invitation: Invitation::Member { name: "ben".into(), role: reelswarm_log::Role::Regular },
            secret,
            gateway_access: Appended(Some(None)),
            enrollment: Appended(Some(None)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data_directory::fuzz_record;

    #[test]
    fn corrupt_token_is_refused() {
        fuzz_record(&Token::build_sample([4; 16]));
    }
}
