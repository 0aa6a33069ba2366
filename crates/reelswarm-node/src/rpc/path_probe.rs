//! Finds out why the network path to another device does not work.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use tokio::time::timeout;

use super::messages::{PaddedMessage, QuerySourceAddress};
use super::{Ping, RpcClient, RpcError, dial_and_request};
use crate::data_directory::Record;
use crate::transport::PeerDirectory;

/// Covers a TCP and a TLS handshake between any two sites.
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// Fills at least one packet, also with jumbo frames.
const PADDING_BYTES: usize = 10_000;

#[derive(Debug, thiserror::Error)]
pub(crate) enum PathFault {
    #[error("does not answer")]
    Timeout,
    #[error("cannot be dialed: {0}")]
    DialFailed(#[from] io::Error),
    #[error(
        "answers small requests only, so the path to it drops large packets; lower the MTU of the VPN, or \
         clamp the TCP MSS on its router"
    )]
    LargePacketsDropped,
}

impl RpcClient {
    /// Whether `peer` answers promptly on a new connection.
    pub(crate) async fn probe_device(&self, peer: DeviceId) -> bool {
        has_answer(self.send_request(peer, Ping)).await
    }

    /// Dials the configured address, which the log lacks while the device is isolated.
    pub(crate) async fn probe_own_address(&self) -> bool {
        let (own_id, addresses) = (self.replica().device_id(), self.replica().get_addresses());
        has_answer(dial_and_request(&self.signing_key, own_id, &addresses, None, Ping)).await
    }

    /// Returns the address from which `peer`, at `address`, sees a connection of this device come.
    pub(crate) async fn query_source_address(self, peer: DeviceId, address: SocketAddr) -> Option<IpAddr> {
        dial_and_request(&self.signing_key, peer, &[address.to_string()], None, QuerySourceAddress).await.ok()?
    }

    pub(crate) async fn diagnose_path(&self, peer: DeviceId) -> Result<(), PathFault> {
        let addresses = &self.replica().locate_peer(peer).unwrap_or_default().addresses;
        let send_ping = |padding_bytes| async move {
            let request = PaddedMessage(Ping.into(), vec![0; padding_bytes]).encode();
            self.transport.request_as_guest(addresses, peer, &request).await
        };
        timeout(PING_TIMEOUT, send_ping(0)).await.map_err(|_| PathFault::Timeout)??;
        // The longer timeout keeps a path that is merely slow from being reported.
        timeout(2 * PING_TIMEOUT, send_ping(PADDING_BYTES)).await.map_err(|_| PathFault::LargePacketsDropped)??;
        Ok(())
    }
}

async fn has_answer<T>(request: impl Future<Output = Result<T, RpcError>>) -> bool {
    matches!(timeout(PING_TIMEOUT, request).await, Ok(Ok(_) | Err(RpcError::Refused(_))))
}
