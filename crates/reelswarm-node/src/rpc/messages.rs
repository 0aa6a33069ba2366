//! Invitation tokens, and the requests that a device may send to a peer that does not count it as a member.

use std::collections::BTreeSet;
use std::io;

use reelswarm_crypto::{DeviceId, FileId, SigningKey};
use reelswarm_log::{GroupId, Invitation, JoinRequest, TokenId};
use serde::{Deserialize, Serialize};

use crate::data_directory::{EntryList, Record};
use crate::error::NodeError;
use crate::removal::InventoryPage;
use crate::retention::WitnessQuery;
use crate::transport::request_as_guest;

pub(crate) type TokenSecret = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(crate) struct Token {
    pub group_id: GroupId,
    /// The joiner reveals `secret` only to a TLS peer that proves this key.
    pub inviter: DeviceId,
    pub inviter_addresses: Vec<String>,
    pub invitation: Invitation,
    pub secret: TokenSecret,
}

impl Record for Token {
    const TYPE_NAME: &'static str = "invite";
}

#[derive(Serialize, Deserialize)]
pub(crate) enum GuestMessage {
    /// Redeems a token. The reply holds the joiner's admission chain and its contacts.
    Join { secret: TokenSecret, request: Box<JoinRequest>, site: String },
    /// Presents the sender's admission chain, `DeviceInfo` and any reinstatement. The reply proves its removal, or is empty.
    Present(EntryList),
    /// Tests reachability. The reply is empty.
    Ping,
    /// Asks which of these files the receiver holds. Only a current device gets a positive [`CopyReply`].
    QueryCopies(Vec<FileId>),
    /// The reply proves that the sender's removal was undone, or is empty.
    QueryReinstatement,
    /// Only for current devices. The reply is the admission chain of the device that used the token, or empty.
    FindRedeemer(TokenId),
    /// The reply has the receiver's wire version and, for an admin's device, the state of its store.
    QueryHealth,
    /// Only for an admin's device. The reply is one page of the receiver's copies.
    QueryInventory { removal_proof: EntryList, previous_id: Option<FileId> },
    /// From a removed device to an admin's. The reply says whether that needs further pages.
    ReportInventory(InventoryPage),
    /// Only for an admin's device, which is checking a removal. The reply lists the targets of other admins.
    AnnounceRemoval { target_ids: BTreeSet<DeviceId>, is_withdrawn: bool },
    /// Only for current devices. The reply has what the receiver has seen and the log does not keep.
    QueryWitness(WitnessQuery),
}

impl Record for GuestMessage {
    const TYPE_NAME: &'static str = "guest-message";
}

/// Decodes as its message, because a receiver ignores the bytes that follow one.
#[derive(Serialize, Deserialize)]
pub(crate) struct PaddedMessage(pub GuestMessage, pub Vec<u8>);

impl Record for PaddedMessage {
    const TYPE_NAME: &'static str = GuestMessage::TYPE_NAME;
}

pub(crate) type GuestReply = Result<EntryList, NodeError>;

impl Record for GuestReply {
    const TYPE_NAME: &'static str = "guest-reply";
}

pub(crate) type CopyReply = Result<Vec<bool>, NodeError>;

impl Record for CopyReply {
    const TYPE_NAME: &'static str = "copy-reply";
}

impl GuestMessage {
    /// After an I/O error the peer may or may not have acted on the message. Every message may be sent again.
    pub async fn send(&self, signing_key: &SigningKey, peer: DeviceId, addresses: &[String]) -> io::Result<GuestReply> {
        decode_reply(request_as_guest(signing_key, addresses, peer, &self.encode()).await?)
    }
}

pub(crate) fn decode_reply<R: Record>(reply: Vec<u8>) -> io::Result<R> {
    R::decode(&reply).map_err(|error| io::Error::other(format!("cannot decode the reply: {error}")))
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::AgreementKey;
    use reelswarm_log::Role;

    use super::*;
    use crate::data_directory::fuzz_record;

    #[test]
    fn corrupt_tokens_messages_and_replies_are_refused() {
        let (signing_key, agreement_key) = (SigningKey::from_secret([1; 32]), AgreementKey::from_secret([2; 32]));
        let (group_id, inviter, secret) = (GroupId::from_bytes([3; 32]), signing_key.device_id(), [4; 16]);
        let invitation = Invitation::Member { name: "ben".into(), role: Role::Regular };
        let request =
            JoinRequest::sign(&signing_key, agreement_key.public_key(), group_id, inviter, invitation.clone());
        fuzz_record(&Token { group_id, inviter, inviter_addresses: vec!["127.0.0.1:7400".into()], invitation, secret });
        fuzz_record(&GuestMessage::Join { secret, request: Box::new(request), site: "london".into() });
        fuzz_record(&GuestMessage::QueryCopies(vec![FileId::from_bytes([5; FileId::LENGTH])]));
        fuzz_record(&CopyReply::Ok(vec![true]));
        fuzz_record(&GuestReply::Err(NodeError::other("refused")));
    }
}
