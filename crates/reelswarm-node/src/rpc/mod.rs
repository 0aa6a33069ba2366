//! Requests to other devices, outside the links that the replica and the swarm use.
//!
//! [`RpcClient`] sends a typed [`Request`] to one device, or to many in a survey. [`RpcRouter`] checks the sender's access
//! and calls the handler of the component that answers. Replies with pieces use a stream instead.

mod client;
mod enrollment_messages;
mod messages;
mod path_probe;
mod payloads;
mod router;
mod stream;
mod survey;
mod sweep;
mod sweep_pacer;

pub(crate) use self::client::{RpcClient, RpcError, dial_and_request};
pub(crate) use self::enrollment_messages::{
    FindSponsors, QueryGatewayAccess, RequestApproval, SponsorList, Voucher, VoucherTerms,
};
pub(crate) use self::messages::{
    AnnounceRemoval, FindRedeemer, FindSite, Join, Ping, Present, QueryAdoptions, QueryCopies, QueryDelivery,
    QueryHealth, QueryInventory, QueryPins, QueryReinstatement, QueryWitness, ReportDeliveries, ReportInventory,
    Request, RetentionRequest, TokenSecret,
};
#[cfg(test)]
pub(crate) use self::messages::{GuestMessage, GuestReply, Reply};
pub(crate) use self::path_probe::PathFault;
pub use self::payloads::{Backlog, DeliveryState, DeliveryStatus};
pub(crate) use self::payloads::{
    DeviceReport, HealthReport, InventoryItem, InventoryPage, StorageReport, WitnessAnswer, WitnessQuery,
    WitnessedRetraction,
};
pub(crate) use self::router::RpcRouter;
pub(crate) use self::stream::{run_commit, run_step};
