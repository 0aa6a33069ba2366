//! Mutual TLS 1.3 between device keys.
//!
//! A *link* is everything that connects this device to one peer: a primary connection for messages
//! and small pieces, and *lanes*, which are further connections that carry only large pieces (see `lane`).
//! Links are dialed on demand, by any route that `dial` finds. Delivery is ordered per link and best effort: every loss of a
//! message is followed by [`LinkEvent::Disconnected`].
//!
//! Invariant: only a device that [`PeerDirectory::is_current`] accepts gets a link. Any other
//! device gets at most one bounded request and response as a *guest*, or an [`UploadStream`].

mod address_race;
mod callback;
mod connection;
mod connectivity;
mod dial;
mod event_loop;
mod forwarding;
mod frame;
mod gateway;
mod handshake;
mod handshake_pacer;
mod lane;
mod lane_reader;
mod link;
mod link_path;
mod link_state;
mod listener;
mod piece_queue;
mod rate_limit;
mod record_socket;
mod resolver;
#[cfg(test)]
mod route_tests;
mod send_queue;
mod socket;
#[cfg(test)]
mod tests;
mod tls;
mod upload;
#[cfg(test)]
mod vector_tests;
mod write_pacer;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, Digest, SigningKey, hash_piece};
use reelswarm_log::InboundAccess;
use reelswarm_proto::connectivity::Roster;
use reelswarm_store::PooledBuffer;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use self::connectivity::Connectivity;
pub use self::connectivity::ConnectivityStatus;
pub(crate) use self::event_loop::spawn_on_event_loop;
pub use self::forwarding::{Gateway, GatewayAccess, locate_gateways, request_as_guest};
use self::frame::FrameKind;
pub use self::frame::{FRAME_HEADER_BYTES, MAX_CONTROL_MESSAGE_BYTES, MAX_GUEST_REQUEST_BYTES};
use self::gateway::ForwardedConnections;
use self::handshake_pacer::HandshakePacer;
use self::link::LinkHandle;
pub use self::listener::ListenerHandle;
use self::rate_limit::RateLimiters;
pub use self::rate_limit::RateLimits;
pub use self::upload::UploadStream;
use self::write_pacer::WritePacer;

/// Capacity of each event channel. When one is full, connections stop reading from their sockets.
const EVENT_QUEUE_LENGTH: usize = 64;

/// What the transport needs to know about the group. Calls must not block.
pub trait PeerDirectory: Send + Sync + 'static {
    fn is_current(&self, peer: DeviceId) -> bool;
    /// Returns `None` if the site and addresses of `peer` are unknown.
    fn locate_peer(&self, peer: DeviceId) -> Option<PeerLocation>;
    /// Reports the address at the other end of a new link, before any event of that link.
    /// It is `None` for a link through a gateway.
    fn record_link_address(&self, _peer: DeviceId, _ip: Option<std::net::IpAddr>) {}
    /// Returns the limit of this device's site that applies now, in bytes per second.
    fn get_site_limit(&self) -> Option<std::num::NonZeroU64> {
        None
    }
    fn get_roster(&self) -> Arc<Roster> {
        Arc::default()
    }
    /// Returns what this device publishes at its start.
    fn get_own_access(&self) -> InboundAccess {
        InboundAccess::Direct
    }
}

#[derive(Clone, Debug, Default)]
pub struct PeerLocation {
    /// `HOST:PORT` strings, which a dial races.
    pub addresses: Vec<String>,
    /// `None` for a peer in the site of this device.
    pub remote_site: Option<String>,
}

#[derive(Debug)]
pub enum LinkEvent {
    Connected(DeviceId),
    /// The link closed or the dial failed. Messages may have been lost.
    Disconnected(DeviceId),
    /// The peer does not count this device as current. `Disconnected` follows.
    Refused(DeviceId),
    Message(DeviceId, Vec<u8>),
}

#[derive(Debug)]
pub enum SwarmEvent {
    Disconnected(DeviceId),
    Message(DeviceId, Vec<u8>),
    /// A lane computes `payload_hash` while the payload is in its processor's cache. A primary connection has none.
    Piece {
        peer: DeviceId,
        header: Vec<u8>,
        payload: PooledBuffer,
        payload_hash: Option<PayloadHash>,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct PayloadHash {
    pub digest: Digest,
    /// Shows the speed of the processor, with which the receiver compares its disk.
    pub compute_time: Duration,
}

impl PayloadHash {
    fn compute(payload: &[u8]) -> Self {
        let start_time = Instant::now();
        Self { digest: hash_piece(payload), compute_time: start_time.elapsed() }
    }
}

/// A request from a device that proved possession of the key `peer` and may not be a member.
#[derive(Debug)]
pub struct GuestRequest {
    pub peer: DeviceId,
    /// `None` if this device has dialed the connection at the request of `peer`.
    pub remote_address: Option<SocketAddr>,
    pub payload: Vec<u8>,
    pub reply: oneshot::Sender<Vec<u8>>,
}

/// A piece that is queued for a peer. It is loaded only when a connection is ready to write it, so
/// queued pieces take no memory. It is dropped once it is written, a lane between sites has taken it, or its
/// link has closed.
pub trait OutgoingPiece: Send + Sync + 'static {
    /// Returns the piece if it is in memory. Does not block.
    fn get_cached(&self) -> Option<LoadedPiece>;
    /// Returns the piece, or `None` to send nothing. May block on the disk.
    fn load(&self) -> Option<LoadedPiece>;
}

pub struct LoadedPiece {
    pub header: Vec<u8>,
    pub payload: Arc<PooledBuffer>,
}

pub struct TransportEvents {
    pub control: mpsc::Receiver<LinkEvent>,
    pub swarm: mpsc::Receiver<SwarmEvent>,
    pub guests: mpsc::Receiver<GuestRequest>,
    pub uploads: mpsc::Receiver<UploadStream>,
}

/// Totals since the start of the daemon, without TLS and TCP overhead.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransportStatistics {
    pub link_count: usize,
    pub sent_message_bytes: u64,
    pub received_message_bytes: u64,
    pub sent_piece_bytes: u64,
    pub received_piece_bytes: u64,
}

#[derive(Default)]
struct ByteCounters {
    messages: AtomicU64,
    pieces: AtomicU64,
}

struct Shared {
    own_id: DeviceId,
    tls: tls::TlsIdentity,
    directory: Arc<dyn PeerDirectory>,
    links: Mutex<HashMap<DeviceId, LinkHandle>>,
    pending_requests: Mutex<callback::PendingRequests>,
    connectivity: Connectivity,
    /// They may take half of the descriptors, two each.
    forwarded_connections: ForwardedConnections,
    /// The latest wire version of each peer that was current when it stated one, and the Unix time of that.
    peer_versions: Mutex<HashMap<DeviceId, (u16, u64)>>,
    /// By the name of each other site that was dialed.
    handshake_pacers: Mutex<HashMap<String, Arc<HandshakePacer>>>,
    /// Lanes are optional, so they may take only a quarter of the process's descriptors.
    lane_permits: Arc<Semaphore>,
    rate_limiters: RateLimiters,
    write_pacer: WritePacer,
    sent_bytes: ByteCounters,
    received_bytes: ByteCounters,
    control_events: mpsc::Sender<LinkEvent>,
    swarm_events: mpsc::Sender<SwarmEvent>,
    guest_requests: mpsc::Sender<GuestRequest>,
    uploads: mpsc::Sender<UploadStream>,
    /// Runs the forwarded connections and the reads of pieces, which must not delay the event loop.
    worker_runtime: tokio::runtime::Handle,
}

impl Shared {
    fn record_peer_version(&self, peer: DeviceId, version: u16) {
        // Anyone can connect with a new key, so only current devices get an element.
        if self.directory.is_current(peer) {
            self.peer_versions.lock().insert(peer, (version, crate::wall_clock::get_unix_seconds()));
        }
    }
}

#[derive(Clone)]
pub struct Transport(Arc<Shared>);

impl Transport {
    /// Must be called inside a tokio runtime.
    pub fn start(
        signing_key: &SigningKey,
        directory: Arc<dyn PeerDirectory>,
        rate_limits: RateLimits,
    ) -> (Self, TransportEvents) {
        event_loop::start_lane_loops();
        let (control_events, control) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let (swarm_events, swarm) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let (guest_requests, guests) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let (upload_sender, uploads) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 16) as usize;
        let shared = Arc::new(Shared {
            tls: tls::TlsIdentity::new(signing_key),
            own_id: signing_key.device_id(),
            connectivity: Connectivity::new(signing_key.device_id(), directory.get_own_access()),
            forwarded_connections: ForwardedConnections::new(descriptor_limit / 4),
            directory,
            links: Mutex::default(),
            pending_requests: Mutex::default(),
            peer_versions: Mutex::default(),
            handshake_pacers: Mutex::default(),
            lane_permits: Arc::new(Semaphore::new(descriptor_limit / 4)),
            write_pacer: WritePacer::default(),
            rate_limiters: RateLimiters::new(rate_limits),
            sent_bytes: ByteCounters::default(),
            received_bytes: ByteCounters::default(),
            control_events,
            swarm_events,
            guest_requests,
            uploads: upload_sender,
            worker_runtime: tokio::runtime::Handle::current(),
        });
        (Self(shared), TransportEvents { control, swarm, guests, uploads })
    }

    pub fn accept_connections(&self, listener: TcpListener) -> ListenerHandle {
        listener::spawn_listener(self.0.clone(), listener)
    }

    pub fn get_rate_limits(&self) -> RateLimits {
        self.0.rate_limiters.get_limits()
    }

    /// Spreads the writes of pieces to other sites, of which the swarm sends `bytes_per_second`.
    pub fn set_uplink_pace(&self, bytes_per_second: Option<f64>) {
        self.0.write_pacer.set_pace(bytes_per_second);
    }

    pub fn set_rate_limits(&self, limits: RateLimits) {
        self.0.rate_limiters.set_limits(limits);
    }

    /// Queues a message of at most [`MAX_CONTROL_MESSAGE_BYTES`]. Never blocks and never calls the
    /// [`PeerDirectory`]. A full queue closes the link.
    pub fn send_control(&self, peer: DeviceId, payload: Vec<u8>) {
        link::with_link(&self.0, peer, |link| link.queue_message(FrameKind::Control, payload));
    }

    /// As [`Self::send_control`], for messages that arrive as [`SwarmEvent::Message`].
    pub fn send_swarm(&self, peer: DeviceId, payload: Vec<u8>) {
        link::with_link(&self.0, peer, |link| link.queue_message(FrameKind::Swarm, payload));
    }

    pub fn send_piece(&self, peer: DeviceId, piece_bytes: usize, piece: Arc<dyn OutgoingPiece>) {
        link::with_link(&self.0, peer, |link| link.queue_piece(piece_bytes, piece));
    }

    /// Takes `cost` units from the message budget of `peer`, in addition to the cost of the frame itself.
    pub fn charge_peer(&self, peer: DeviceId, cost: usize) {
        self.0.rate_limiters.charge_peer(peer, cost, Instant::now());
    }

    /// Closes the link to `peer` at once, discarding whatever is queued. The silent links that it forwards close too.
    pub fn disconnect(&self, peer: DeviceId) {
        let links = self.0.links.lock();
        let forwarded_links = links.values().filter(|link| link.is_silent_through(peer));
        links.get(&peer).into_iter().chain(forwarded_links).for_each(LinkHandle::close);
    }

    pub fn disconnect_all(&self) {
        self.0.links.lock().values().for_each(LinkHandle::close);
    }

    /// Returns `None` unless `peer` has stated its wire version since this transport started.
    pub fn get_peer_version(&self, peer: DeviceId) -> Option<u16> {
        self.0.peer_versions.lock().get(&peer).map(|(version, _)| *version)
    }

    /// Returns the Unix time at which `peer` last stated its wire version.
    pub fn get_last_contact_time(&self, peer: DeviceId) -> Option<u64> {
        self.0.peer_versions.lock().get(&peer).map(|(_, time)| *time)
    }

    /// Records a version that `peer` has stated outside a handshake.
    pub fn record_peer_version(&self, peer: DeviceId, version: u16) {
        self.0.record_peer_version(peer, version);
    }

    /// Returns the peers that have a link, open or being dialed.
    #[cfg(test)]
    pub fn list_peers(&self) -> Vec<DeviceId> {
        self.0.links.lock().keys().copied().collect()
    }

    pub fn get_statistics(&self) -> TransportStatistics {
        TransportStatistics {
            link_count: self.0.links.lock().len(),
            sent_message_bytes: self.0.sent_bytes.messages.load(Ordering::Relaxed),
            received_message_bytes: self.0.received_bytes.messages.load(Ordering::Relaxed),
            sent_piece_bytes: self.0.sent_bytes.pieces.load(Ordering::Relaxed),
            received_piece_bytes: self.0.received_bytes.pieces.load(Ordering::Relaxed),
        }
    }
}
