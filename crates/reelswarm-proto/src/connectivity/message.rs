//! The control messages of the connectivity protocol, and the proof with which a joiner uses a gateway.

use reelswarm_crypto::{DeviceId, Signature, SigningKey, verify_signature};
use serde::{Deserialize, Serialize};

use crate::durability::encode_value;

/// No `ControlMessage` has these variant indexes, so a release that does not know one ignores its messages.
const MESSAGE_PREFIX: u8 = 126;
const CALLBACK_PREFIX: u8 = 127;
const PASS_CONTEXT: &str = "reelswarm gateway pass";

/// Matches an answer or a connection with its request.
pub type DialNonce = [u8; 8];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectivityMessage {
    /// Keeps the link to a broker open.
    Register,
    Registered,
    /// Asks a broker whether it has a link to `target`, and with `should_dial` to send it `DialRequested`.
    FindDevice {
        target: DeviceId,
        nonce: DialNonce,
        should_dial: bool,
    },
    DeviceFound {
        nonce: DialNonce,
        has_link: bool,
    },
    DialRequested {
        requester: DeviceId,
        nonce: DialNonce,
    },
    /// Asks the receiver to dial the sender, if these are the sender's addresses in its log.
    RequestTest(Vec<String>),
    TestResult(TestOutcome),
    /// As `DialRequested`, with the sender as the requester. Wire version 4 has only this message.
    #[serde(skip)]
    Callback(DialNonce),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TestOutcome {
    Reached,
    Failed,
    /// The tester has other addresses or is busy, or a failure could be that of its own network.
    Inconclusive,
}

impl ConnectivityMessage {
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Callback(nonce) => encode_value(&(CALLBACK_PREFIX, nonce)),
            message => encode_value(&(MESSAGE_PREFIX, message)),
        }
    }

    /// Returns `None` for any other control message.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        match bytes.split_first()? {
            (&MESSAGE_PREFIX, body) => postcard::from_bytes(body).ok(),
            (&CALLBACK_PREFIX, nonce) => nonce.try_into().ok().map(Self::Callback),
            _ => None,
        }
    }
}

/// Part of a token. Whoever presents it to a gateway is forwarded to the device that has signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayPass {
    /// In Unix seconds.
    expires_at: u64,
    signature: Signature,
}

impl GatewayPass {
    pub fn sign(signing_key: &SigningKey, expires_at: u64) -> Self {
        Self { expires_at, signature: signing_key.sign(PASS_CONTEXT, &expires_at.to_le_bytes()) }
    }

    pub fn is_valid_for(&self, target: DeviceId, unix_seconds: u64) -> bool {
        unix_seconds <= self.expires_at
            && verify_signature(target, PASS_CONTEXT, &self.expires_at.to_le_bytes(), &self.signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::ControlMessage;

    #[test]
    fn messages_round_trip_and_are_no_control_message_of_an_earlier_release() {
        let callback = ConnectivityMessage::Callback([3; 8]);
        assert_eq!(callback.to_bytes(), [127, 3, 3, 3, 3, 3, 3, 3, 3]);
        for message in [callback, ConnectivityMessage::Register, ConnectivityMessage::RequestTest(vec!["a:1".into()])] {
            assert_eq!(ControlMessage::from_bytes(&message.to_bytes()), None);
            assert_eq!(ConnectivityMessage::from_bytes(&message.to_bytes()), Some(message));
        }
    }

    #[test]
    fn pass_is_valid_only_for_its_signer_and_until_its_signed_expiry() {
        let [signer, other] = [1, 2].map(|byte| SigningKey::from_secret([byte; 32]));
        let pass = GatewayPass::sign(&signer, 100);
        assert!(pass.is_valid_for(signer.device_id(), 100));
        assert!(!pass.is_valid_for(signer.device_id(), 101) && !pass.is_valid_for(other.device_id(), 100));
        assert!(!GatewayPass { expires_at: 200, ..pass }.is_valid_for(signer.device_id(), 100));
    }
}
