//! Sends one request and decodes its reply.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, SigningKey};
use reelswarm_proto::connectivity::GatewayPass;
use tokio::time::timeout;

use super::enrollment_messages::{Voucher, VoucherTerms};
use super::messages::{GuestReply, Ping, Reply, Request};
use super::sweep::Sweeper;
use crate::data_directory::Record;
use crate::error::NodeError;
use crate::replica::ReplicaHandle;
use crate::transport::{GatewayAccess, PeerDirectory, Transport, locate_gateways, request_as_guest};

#[derive(Debug, thiserror::Error)]
pub(crate) enum RpcError {
    /// No valid reply has arrived.
    #[error(transparent)]
    Unreachable(#[from] io::Error),
    #[error("the device did not answer within {0:?}")]
    Timeout(Duration),
    /// The device runs, but denies the request, fails at it, or has a release that does not know it.
    #[error(transparent)]
    Refused(NodeError),
}

#[derive(Clone)]
pub struct RpcClient {
    replica: ReplicaHandle,
    pub(super) transport: Transport,
    pub(super) signing_key: Arc<SigningKey>,
    pub(super) sweeper: Sweeper,
}

impl RpcClient {
    pub(crate) fn new(replica: ReplicaHandle, transport: Transport, signing_key: Arc<SigningKey>) -> Self {
        Self { replica, transport, signing_key, sweeper: Sweeper::new() }
    }

    pub(crate) fn replica(&self) -> &ReplicaHandle {
        &self.replica
    }

    /// Also reaches a removed `peer`, and a current one that accepts no connection.
    pub(crate) async fn send_request<R: Request>(&self, peer: DeviceId, request: R) -> Result<R::Reply, RpcError> {
        let (addresses, payload) = (self.get_last_addresses(peer), request.into().encode());
        receive_reply::<R>(self.transport.request_as_guest(&addresses, peer, &payload)).await
    }

    /// Whether `peer` answers. It allows the whole handshake timeout, so that a busy device does not count as silent.
    pub(crate) async fn ping_device(&self, peer: DeviceId) -> bool {
        self.send_request(peer, Ping).await.is_ok()
    }

    /// Returns `None` unless `peer` has stated its wire version since this daemon started.
    pub(crate) fn get_peer_version(&self, peer: DeviceId) -> Option<u16> {
        self.transport.get_peer_version(peer)
    }

    /// Returns what a token needs so that its holder reaches this device through gateways, if the group has any.
    pub(crate) fn issue_gateway_access(&self, expires_at: u64) -> Option<GatewayAccess> {
        let gateway_ids = self.replica.get_roster().list_gateways(self.replica.device_id());
        let mut gateways = locate_gateways(&self.replica, gateway_ids);
        // The first one is `advertise`. The holder of a token learns no other.
        gateways.iter_mut().for_each(|gateway| gateway.addresses.truncate(1));
        (!gateways.is_empty())
            .then(|| GatewayAccess { gateways, pass: GatewayPass::sign(&self.signing_key, expires_at) })
    }

    pub(crate) fn sign_voucher(&self, terms: VoucherTerms) -> Voucher {
        Voucher::sign(&self.signing_key, terms)
    }

    fn get_last_addresses(&self, peer: DeviceId) -> Vec<String> {
        self.replica
            .read_log(|log| log.get_last_device_info(peer).map(|info| info.addresses.clone()))
            .unwrap_or_default()
    }
}

/// As [`RpcClient::send_request`], but only to `addresses` or through the gateways of `access`. It needs no running daemon.
pub(crate) async fn dial_and_request<R: Request>(
    signing_key: &SigningKey,
    peer: DeviceId,
    addresses: &[String],
    access: Option<&GatewayAccess>,
    request: R,
) -> Result<R::Reply, RpcError> {
    receive_reply::<R>(request_as_guest(signing_key, addresses, access, peer, &request.into().encode())).await
}

async fn receive_reply<R: Request>(exchange: impl Future<Output = io::Result<Vec<u8>>>) -> Result<R::Reply, RpcError> {
    let bytes = match R::TIMEOUT {
        Some(duration) => timeout(duration, exchange).await.map_err(|_| RpcError::Timeout(duration))??,
        None => exchange.await?,
    };
    decode_reply::<R>(&bytes)
}

pub(super) fn decode_reply<R: Request>(bytes: &[u8]) -> Result<R::Reply, RpcError> {
    match Reply::<R>::decode(bytes) {
        Ok(Reply(result)) => result.map_err(RpcError::Refused),
        Err(error) => Err(match GuestReply::decode(bytes) {
            Ok(Reply(Err(refusal))) => RpcError::Refused(refusal),
            _ => io::Error::other(format!("cannot decode the reply: {error}")).into(),
        }),
    }
}
