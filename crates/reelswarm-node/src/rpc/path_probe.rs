//! Finds out why the network path to another device does not work.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use tokio::time::timeout;

use super::messages::{PaddedMessage, QuerySourceAddress};
use super::{Ping, RpcClient, RpcError, dial_and_request};
use crate::data_directory::Record;
use crate::transport::{PeerDirectory, request_as_guest};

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
    /// Whether `peer` accepts a new connection.
    pub(crate) async fn probe_device(&self, peer: DeviceId) -> bool {
        self.probe_addresses(peer, &self.get_last_addresses(peer)).await
    }

    /// Dials the configured address, which the log lacks while the device is isolated.
    pub(crate) async fn probe_own_address(&self) -> bool {
        self.probe_addresses(self.replica().device_id(), &self.replica().get_addresses()).await
    }

    /// Returns the address from which `peer`, at `address`, sees a connection of this device come.
    pub(crate) async fn query_source_address(self, peer: DeviceId, address: SocketAddr) -> Option<IpAddr> {
        dial_and_request(&self.signing_key, peer, &[address.to_string()], QuerySourceAddress).await.ok()?
    }

    async fn probe_addresses(&self, peer: DeviceId, addresses: &[String]) -> bool {
        let result = timeout(PING_TIMEOUT, dial_and_request(&self.signing_key, peer, addresses, Ping)).await;
        matches!(result, Ok(Ok(_) | Err(RpcError::Refused(_))))
    }

    pub(crate) async fn diagnose_path(&self, peer: DeviceId) -> Result<(), PathFault> {
        let addresses = &self.replica().locate_peer(peer).unwrap_or_default().addresses;
        let send_ping = |padding_bytes| async move {
            let request = PaddedMessage(Ping.into(), vec![0; padding_bytes]).encode();
            request_as_guest(&self.signing_key, addresses, peer, &request).await
        };
        timeout(PING_TIMEOUT, send_ping(0)).await.map_err(|_| PathFault::Timeout)??;
        // The longer timeout keeps a path that is merely slow from being reported.
        timeout(2 * PING_TIMEOUT, send_ping(PADDING_BYTES)).await.map_err(|_| PathFault::LargePacketsDropped)??;
        Ok(())
    }
}
