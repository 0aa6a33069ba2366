//! Forwards connections, if this device is a gateway.
//!
//! Invariant: the bytes of a requester go only to an address that has just proved to be the current device
//! that it has named. A member therefore cannot reach another service by publishing that service's address.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use reelswarm_proto::connectivity::{ConnectivityMessage, GatewayPass};
use reelswarm_store::PooledBuffer;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::address_race::race_addresses;
use super::callback::Callback;
use super::dial::race_with_fallback;
use super::forwarding::{ForwardingRefusal, ForwardingReply, grant_socket, request_socket};
use super::frame::{MAX_GUEST_REQUEST_BYTES, MAX_GUEST_RESPONSE_BYTES};
use super::handshake::{GUEST_TIMEOUT, HANDSHAKE_TIMEOUT, Hello, write_handshake};
use super::link::get_open_link;
use super::rate_limit::Direction;
use super::send_queue::LaneWriter;
use super::socket::{configure_lane, configure_socket};
use super::tls::TlsStream;
use crate::wall_clock::get_unix_seconds;

/// Of one device, and of all holders of tokens together. It holds the requests of a survey.
const MAX_REQUESTER_CONNECTION_COUNT: usize = 512;
/// One read. A connection holds a buffer only while it forwards.
const BUFFER_BYTES: usize = 64 << 10;
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// The holder of a token gets one guest exchange: this many bytes from it and to it, and this much time.
const MAX_GUEST_BYTES: [usize; 2] = [2 * MAX_GUEST_REQUEST_BYTES, 2 * MAX_GUEST_RESPONSE_BYTES];
const MAX_GUEST_DURATION: Duration = GUEST_TIMEOUT.saturating_add(HANDSHAKE_TIMEOUT);
/// A target that has a link but has not published its failed test yet is asked to call back after this time.
const CALLBACK_DELAY: Duration = Duration::from_millis(500);
/// Below the requester's timeout, so that it learns the reason.
const TARGET_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) struct ForwardedConnections {
    max_count: usize,
    /// By requester, which is `None` for the holder of a token.
    counts: Mutex<HashMap<Option<DeviceId>, usize>>,
    pub forwarded_bytes: AtomicU64,
}

impl ForwardedConnections {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, counts: Mutex::default(), forwarded_bytes: AtomicU64::new(0) }
    }

    pub fn count_connections(&self) -> usize {
        self.counts.lock().values().sum()
    }
}

/// One admitted request, which counts against the limits until it is dropped.
struct Session {
    shared: Arc<Shared>,
    requester: Option<DeviceId>,
    target: DeviceId,
}

/// Returns as soon as the request is refused or has a task of its own.
pub(super) async fn handle_request(
    shared: &Arc<Shared>,
    mut stream: TlsStream,
    peer: DeviceId,
    target: DeviceId,
    pass: Option<GatewayPass>,
) -> io::Result<()> {
    let session = match Session::admit(shared, peer, target, pass) {
        Ok(session) => session,
        Err(refusal) => return write_handshake(&mut stream, ForwardingReply::Err(refusal)).await,
    };
    shared.worker_runtime.spawn(async move {
        if let Err(error) = session.forward_stream(stream).await {
            tracing::debug!(%peer, %target, %error, "forwarded connection failed");
        }
    });
    Ok(())
}

impl Session {
    fn admit(
        shared: &Arc<Shared>,
        peer: DeviceId,
        target: DeviceId,
        pass: Option<GatewayPass>,
    ) -> Result<Self, ForwardingRefusal> {
        if shared.connectivity.get_access() != InboundAccess::Gateway {
            return Err(ForwardingRefusal::NoGateway);
        }
        let requester = pass.is_none().then_some(peer);
        if !are_current(shared, requester, target)
            || pass.is_some_and(|pass| !pass.is_valid_for(target, get_unix_seconds()))
        {
            return Err(ForwardingRefusal::NotPermitted);
        }
        let (connections, mut counts) = (&shared.forwarded_connections, shared.forwarded_connections.counts.lock());
        // No requester takes more than it leaves to the others.
        let free_count = connections.max_count - counts.values().sum::<usize>();
        if counts.get(&requester).copied().unwrap_or(0) >= MAX_REQUESTER_CONNECTION_COUNT.min(free_count) {
            return Err(ForwardingRefusal::Busy);
        }
        *counts.entry(requester).or_default() += 1;
        Ok(Self { shared: shared.clone(), requester, target })
    }

    async fn forward_stream(&self, mut stream: TlsStream) -> io::Result<()> {
        let mut target_socket = match timeout(TARGET_TIMEOUT, self.connect_target()).await {
            Ok(Ok(socket)) => socket,
            result => {
                write_handshake(&mut stream, ForwardingReply::Err(ForwardingRefusal::Unreachable)).await?;
                return result?.map(drop);
            }
        };
        let mut requester_socket = grant_socket(stream).await?;
        let is_local = [self.requester, Some(self.target)].map(|device| device.is_some_and(|id| self.is_local(id)));
        // The keepalives of a lane end the connection if either side vanishes.
        configure_lane(&requester_socket, is_local[0])?;
        configure_lane(&target_socket, is_local[1])?;
        let ((requester_reader, requester_writer), (target_reader, target_writer)) =
            (requester_socket.split(), target_socket.split());
        let max_bytes = if self.requester.is_some() { [usize::MAX; 2] } else { MAX_GUEST_BYTES };
        let requests = self.copy_bytes(requester_reader, target_writer, [is_local[0], is_local[1]], max_bytes[0]);
        let replies = self.copy_bytes(target_reader, requester_writer, [is_local[1], is_local[0]], max_bytes[1]);
        // No protocol uses a half-closed connection, so the end of either direction ends both.
        tokio::select! {
            result = requests => result,
            result = replies => result,
            Err(error) = self.check_permission() => Err(error),
        }
    }

    /// A device that accepts no connection may be at home, whatever its site is.
    fn is_local(&self, device: DeviceId) -> bool {
        let directory = &self.shared.directory;
        directory.locate_peer(device).is_some_and(|location| location.remote_site.is_none())
            && directory.get_roster().get_access(device) != InboundAccess::Indirect
    }

    /// Returns a socket on which the target awaits a TLS handshake.
    async fn connect_target(&self) -> io::Result<TcpStream> {
        let Self { shared, target, .. } = self;
        let reverse_dial = async {
            let link = get_open_link(shared, *target).ok_or(io::ErrorKind::NotConnected)?;
            let callback = Callback::register(shared, *target);
            link.queue_connectivity(&ConnectivityMessage::Callback(callback.nonce));
            request_socket(callback.receive_stream(Some(link)).await?, Hello::Tunnel).await
        };
        if shared.directory.get_roster().get_access(*target) == InboundAccess::Indirect {
            return reverse_dial.await;
        }
        let direct_dial = async {
            let addresses = shared.directory.locate_peer(*target).unwrap_or_default().addresses;
            let stream = race_addresses(&shared.tls, &addresses, *target, None).await?;
            let address = stream.get_ref().0.socket().peer_addr()?;
            if let Ok(socket) = request_socket(stream, Hello::Tunnel).await {
                return Ok(socket);
            }
            // An earlier release closes the connection, and takes a second one for that of the requester.
            let socket = TcpStream::connect(address).await?;
            configure_socket(&socket).map(|()| socket)
        };
        race_with_fallback(direct_dial.boxed(), sleep(CALLBACK_DELAY), reverse_dial.boxed()).await
    }

    /// Copies until the end of `reader`. `is_local` says for the source and the destination which rate limit applies.
    async fn copy_bytes(
        &self,
        reader: ReadHalf<'_>,
        writer: WriteHalf<'_>,
        is_local: [bool; 2],
        mut remaining_bytes: usize,
    ) -> io::Result<()> {
        let (shared, mut writer) = (&self.shared, LaneWriter(writer));
        loop {
            reader.readable().await?;
            let mut buffer = PooledBuffer::new(BUFFER_BYTES);
            let byte_count = match reader.try_read(&mut buffer) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                result => result?,
            };
            remaining_bytes = remaining_bytes.checked_sub(byte_count).ok_or(io::ErrorKind::QuotaExceeded)?;
            let wait_for_budget = |is_local: bool, direction| {
                let site_limit = shared.directory.get_site_limit().filter(|_| !is_local);
                shared.rate_limiters.wait_for_capped_budget(is_local, direction, byte_count, site_limit)
            };
            tokio::join!(
                wait_for_budget(is_local[0], Direction::Receive),
                wait_for_budget(is_local[1], Direction::Send)
            );
            writer.write_all(&buffer[..byte_count]).await?;
            writer.flush().await?;
            shared.forwarded_connections.forwarded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        }
    }

    async fn check_permission(&self) -> io::Result<Infallible> {
        let start_time = Instant::now();
        while are_current(&self.shared, self.requester, self.target)
            && (self.requester.is_some() || start_time.elapsed() < MAX_GUEST_DURATION)
        {
            sleep(MEMBERSHIP_CHECK_INTERVAL).await;
        }
        Err(io::Error::other(ForwardingRefusal::NotPermitted))
    }
}

fn are_current(shared: &Shared, requester: Option<DeviceId>, target: DeviceId) -> bool {
    [shared.own_id, target].into_iter().chain(requester).all(|device| shared.directory.is_current(device))
}

impl Drop for Session {
    fn drop(&mut self) {
        let mut counts = self.shared.forwarded_connections.counts.lock();
        if *counts.entry(self.requester).and_modify(|count| *count -= 1).or_default() == 0 {
            counts.remove(&self.requester);
        }
    }
}
