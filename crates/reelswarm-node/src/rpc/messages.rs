//! The requests that a device can send on a guest connection, which carries one request and its reply.
//!
//! To add one, append it to `define_messages!`, implement [`Request`], and register a handler with the router.

use std::any::TypeId;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;
use reelswarm_log::{Invitation, JoinRequest, TokenId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::enrollment_messages::{FindSponsors, QueryGatewayAccess, RequestApproval};
use super::payloads::{DeliveryStatus, HealthReport, InventoryPage, WitnessAnswer, WitnessQuery};
use crate::data_directory::{EntryList, Record};
use crate::error::NodeError;

/// Covers the three round trips of a request on a congested link.
const CONGESTED_TIMEOUT: Duration = Duration::from_secs(6);

pub(crate) type TokenSecret = [u8; 16];

/// Who may send a request. The text is the reason that other senders get.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    /// Any holder of a key. The handler decides what the sender may learn.
    Anyone,
    /// A current device, if the receiver is not removed either.
    CurrentDevice(&'static str),
    AdminDevice(&'static str),
}

/// After an error the peer may or may not have acted on a request, so every request can be sent again.
pub(crate) trait Request: Into<GuestMessage> + TryFrom<GuestMessage> + Send + 'static {
    type Reply: Serialize + DeserializeOwned + Send;
    /// The [`Record::TYPE_NAME`] of the reply.
    const REPLY_TYPE_NAME: &'static str = "guest-reply";
    const ACCESS: Access;
    /// Without one, the timeouts of the transport apply, so that a busy device does not count as silent.
    const TIMEOUT: Option<Duration> = None;

    /// Encodes the reply to a sender that lacks [`Self::ACCESS`].
    fn encode_refusal(error: NodeError) -> Vec<u8> {
        Reply::<Self>(Err(error)).encode()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Reply<R: Request>(pub Result<R::Reply, NodeError>);

impl<R: Request> Record for Reply<R> {
    const TYPE_NAME: &'static str = R::REPLY_TYPE_NAME;
}

/// The form in which every release refuses a request that it cannot decode.
pub(crate) type GuestReply = Reply<Ping>;

/// Each variant has the name of its request type, and contains the request unless that is a unit struct.
macro_rules! define_messages {
    (@request $unit:ident) => { $unit };
    (@request $variant:ident $binding:ident) => { $binding };
    ($($variant:ident $(($binding:ident: $request:ty))?,)*) => {
        /// The encoding of every request. The index of a variant never changes.
        #[derive(Serialize, Deserialize)]
        pub(crate) enum GuestMessage {
            $($variant $(($request))?),*
        }

        impl GuestMessage {
            pub(super) const REQUEST_TYPES: &[TypeId] = &[$(TypeId::of::<$variant>()),*];

            pub(super) fn get_request_type(&self) -> TypeId {
                match self {
                    $(Self::$variant { .. } => TypeId::of::<$variant>()),*
                }
            }
        }

        $(
            impl From<$variant> for GuestMessage {
                fn from(define_messages!(@request $variant $($binding)?): $variant) -> Self {
                    Self::$variant $(($binding))?
                }
            }

            impl TryFrom<GuestMessage> for $variant {
                type Error = ();

                fn try_from(message: GuestMessage) -> Result<Self, ()> {
                    let GuestMessage::$variant $(($binding))? = message else { return Err(()) };
                    Ok(define_messages!(@request $variant $($binding)?))
                }
            }
        )*
    };
}

define_messages! {
    Join(request: Join),
    Present(request: Present),
    Ping,
    QueryCopies(request: QueryCopies),
    QueryReinstatement,
    FindRedeemer(request: FindRedeemer),
    QueryHealth,
    QueryInventory(request: QueryInventory),
    ReportInventory(request: ReportInventory),
    AnnounceRemoval(request: AnnounceRemoval),
    QueryWitness(request: QueryWitness),
    FindSite(request: FindSite),
    QueryPins(request: QueryPins),
    QuerySourceAddress,
    QueryDelivery(request: QueryDelivery),
    ReportDeliveries(request: ReportDeliveries),
    FindSponsors(request: FindSponsors),
    RequestApproval(request: RequestApproval),
    QueryGatewayAccess(request: QueryGatewayAccess),
    QueryAdoptions,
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

/// Redeems a token.
#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub secret: TokenSecret,
    pub request: Box<JoinRequest>,
    pub site: String,
}

impl Request for Join {
    /// The joiner's admission chain and its contacts.
    type Reply = EntryList;
    const ACCESS: Access = Access::Anyone;
}

/// Asks for the site of the first of `addresses` that is in a declared network. It needs a token, and does not redeem it.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindSite {
    pub secret: TokenSecret,
    pub invitation: Invitation,
    pub addresses: Vec<IpAddr>,
}

impl Request for FindSite {
    type Reply = Option<String>;
    const ACCESS: Access = Access::Anyone;
}

/// Presents the sender's admission chain, `DeviceInfo` and any reinstatement.
#[derive(Serialize, Deserialize)]
pub(crate) struct Present(pub EntryList);

impl Request for Present {
    /// Proves the sender's removal, or is empty.
    type Reply = EntryList;
    const ACCESS: Access = Access::Anyone;
}

/// Asks for the address from which this connection comes. It differs from the sender's own behind a NAT.
#[derive(Serialize, Deserialize)]
pub(crate) struct QuerySourceAddress;

impl Request for QuerySourceAddress {
    /// `None` unless the sender has dialed the receiver directly.
    type Reply = Option<IpAddr>;
    const ACCESS: Access = Access::Anyone;
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

/// Tests reachability.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl Request for Ping {
    /// Empty.
    type Reply = EntryList;
    const ACCESS: Access = Access::Anyone;
}

/// Asks which of these files the receiver holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryCopies(pub Vec<FileId>);

impl Request for QueryCopies {
    type Reply = Vec<bool>;
    const REPLY_TYPE_NAME: &'static str = "copy-reply";
    const ACCESS: Access = Access::CurrentDevice("only current devices exchange their holdings");

    fn encode_refusal(error: NodeError) -> Vec<u8> {
        Ping::encode_refusal(error)
    }
}

/// As [`QueryCopies`], but a copy without a pin does not count.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryPins(pub Vec<FileId>);

impl Request for QueryPins {
    type Reply = Vec<bool>;
    const REPLY_TYPE_NAME: &'static str = QueryCopies::REPLY_TYPE_NAME;
    const ACCESS: Access = QueryCopies::ACCESS;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryReinstatement;

impl Request for QueryReinstatement {
    /// Proves that the sender's removal was undone, or is empty.
    type Reply = EntryList;
    const ACCESS: Access = Access::Anyone;
}

/// Only a current device gets an answer, also from a removed one.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindRedeemer(pub TokenId);

impl Request for FindRedeemer {
    /// The admission chain of the device that used the token, or empty.
    type Reply = EntryList;
    const ACCESS: Access = Access::Anyone;
    const TIMEOUT: Option<Duration> = Some(Duration::from_secs(3));
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryHealth;

impl Request for QueryHealth {
    type Reply = HealthReport;
    const ACCESS: Access = Access::Anyone;
    /// Also covers the receiver's check of its store.
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

/// Asks for the page of the receiver's copies that follows `previous_id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryInventory {
    pub removal_proof: EntryList,
    pub previous_id: Option<FileId>,
}

impl Request for QueryInventory {
    type Reply = InventoryPage;
    const REPLY_TYPE_NAME: &'static str = "inventory-reply";
    const ACCESS: Access = Access::AdminDevice("only an admin's device receives an inventory");
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

/// From a removed device to an admin's.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportInventory(pub InventoryPage);

impl Request for ReportInventory {
    /// Whether the receiver needs further pages.
    type Reply = bool;
    const REPLY_TYPE_NAME: &'static str = "inventory-report-reply";
    const ACCESS: Access = Access::Anyone;
}

/// The sender is checking the removal of `target_ids`, or has refused it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AnnounceRemoval {
    pub target_ids: BTreeSet<DeviceId>,
    pub is_withdrawn: bool,
}

impl Request for AnnounceRemoval {
    /// The devices that other admins are removing, and the receiver if it is removed.
    type Reply = BTreeSet<DeviceId>;
    const REPLY_TYPE_NAME: &'static str = "removal-announcement-reply";
    const ACCESS: Access = Access::AdminDevice("only an admin's device announces a removal");
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueryWitness(pub WitnessQuery);

impl Request for QueryWitness {
    type Reply = WitnessAnswer;
    const REPLY_TYPE_NAME: &'static str = "witness-reply";
    const ACCESS: Access = Access::CurrentDevice("only current devices exchange their records");
}

/// Asks how far the receiver has got with a file.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryDelivery(pub FileId);

impl Request for QueryDelivery {
    /// `None` if it has not fetched the file, and knows of no send to it.
    type Reply = Option<DeliveryStatus>;
    const ACCESS: Access = Access::CurrentDevice("only current devices exchange the state of a delivery");
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

/// The sender has verified an output of each of these files, which the receiver has shared.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportDeliveries(pub Vec<FileId>);

impl Request for ReportDeliveries {
    type Reply = ();
    const ACCESS: Access = QueryDelivery::ACCESS;
}

/// Asks which files the receiver's running `adopt` has selected. The log shows an adoption only after its download.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueryAdoptions;

impl Request for QueryAdoptions {
    type Reply = Vec<FileId>;
    const ACCESS: Access = Access::CurrentDevice("only current devices exchange their adoptions");
    const TIMEOUT: Option<Duration> = Some(CONGESTED_TIMEOUT);
}

/// The first message of a stream between current devices, which concerns retracted files.
#[derive(Serialize, Deserialize)]
pub(crate) enum RetentionRequest {
    /// Asks for the copies that match a selector, or else for all pinned ones. The reply is a `HeldFile` for each, and
    /// then `None`.
    Find(Option<String>),
    /// The reply is the pieces from `first_index` on.
    Read { file_id: FileId, first_index: u32 },
    /// A `HeldFile` follows, which `holders` are to pin. The receiver replies with the index of its first missing piece,
    /// receives the rest, and confirms its pin with an empty message.
    Pin { holders: Vec<DeviceId>, should_reread: bool },
    /// The sender has lost its pinned copy. An empty message confirms that two machines have pins without it.
    ReportLoss(FileRef),
}

#[cfg(test)]
mod tests {
    use reelswarm_crypto::{AgreementKey, SigningKey};
    use reelswarm_log::{GroupId, Invitation, Role};

    use super::*;
    use crate::data_directory::fuzz_record;

    #[test]
    fn corrupt_messages_and_replies_are_refused() {
        let (signing_key, agreement_key) = (SigningKey::from_secret([1; 32]), AgreementKey::from_secret([2; 32]));
        let (group_id, inviter, secret) = (GroupId::from_bytes([3; 32]), signing_key.device_id(), [4; 16]);
        let invitation = Invitation::Member { name: "ben".into(), role: Role::Regular };
        let request = JoinRequest::sign(&signing_key, agreement_key.public_key(), group_id, inviter, invitation);

        fuzz_record(&GuestMessage::from(Join { secret, request: Box::new(request), site: "london".into() }));
        fuzz_record(&GuestMessage::from(QueryCopies(vec![FileId::from_bytes([5; FileId::LENGTH])])));
        fuzz_record(&Reply::<QueryCopies>(Ok(vec![true])));
        fuzz_record(&Reply::<Ping>(Err(NodeError::other("refused"))));
    }
}
