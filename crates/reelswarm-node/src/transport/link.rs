//! The life cycle of one link: dialing, attaching connections, detecting silence and closing.
//!
//! If both sides dial at once, the link keeps both primary connections. Each side writes on the one
//! that it attached first and reads from both, so no message is lost or reordered.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use reelswarm_proto::connectivity::{ConnectivityMessage, LinkSummary, Roster};
use reelswarm_proto::link::{MAX_FORWARDED_LANE_COUNT, MAX_WAN_LANE_COUNT, count_additional_lanes};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout_at};

use super::connection::{Message, WriteQueues, run_lane, run_primary};
use super::dial::{Route, dial_device, dial_lane};
use super::event_loop::select_lane_loop;
use super::frame::FrameKind;
use super::handshake::{Hello, HelloReply, LinkNonce, exchange_hello, write_handshake};
use super::link_path::LinkPath;
use super::link_state::LinkState;
use super::piece_queue::PieceQueue;
use super::socket::configure_lane;
use super::tls::TlsStream;
use super::{LinkEvent, OutgoingPiece, PeerLocation, Shared, SwarmEvent, connectivity, spawn_on_event_loop};

/// A peer that lets more than this accumulate is not reading, and its link is closed.
const MAX_QUEUED_MESSAGE_BYTES: usize = 8 << 20;
const MAX_QUEUE_LENGTH: usize = 8192;
const MAX_CONNECTION_COUNT: usize = 2 * (1 + MAX_WAN_LANE_COUNT);

const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A peer that answers nothing for this many intervals is frozen or cut off. Closing its link
/// avoids TCP's retransmission backoff, which would delay recovery by minutes after a partition.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;
const MAX_IDLE_INTERVAL_COUNT: u32 = 15;
/// A link whose connections stay open is not replaced before this age. A device and its clone each dial again as soon as
/// the other has replaced its link, and they detect each other only if both have the time to reconcile.
const MIN_AGE_FOR_REPLACEMENT: Duration = Duration::from_secs(1);

pub struct Connection {
    pub stream: TlsStream,
    pub peer_nonce: LinkNonce,
    pub is_lane: bool,
    /// Whether the peer has sent the `Hello`. After a reverse dial, that is the side that has accepted the connection.
    pub is_inbound: bool,
    pub route: Route,
}

#[derive(Clone)]
pub struct LinkHandle {
    state: Arc<LinkState>,
    messages: mpsc::Sender<Message>,
    primary_pieces: PieceQueue,
    lane_pieces: PieceQueue,
    inbound_connections: mpsc::Sender<Box<Connection>>,
}

impl LinkHandle {
    pub async fn wait_until_closed(&self) {
        self.messages.closed().await;
    }

    pub fn queue_message(&self, kind: FrameKind, payload: Vec<u8>) {
        let queued_bytes = self.state.queued_message_bytes.fetch_add(payload.len(), Ordering::Relaxed);
        if queued_bytes > MAX_QUEUED_MESSAGE_BYTES || self.messages.try_send((kind, payload)).is_err() {
            self.close();
        }
    }

    pub fn queue_connectivity(&self, message: &ConnectivityMessage) {
        self.queue_message(FrameKind::Control, message.to_bytes());
    }

    pub fn queue_piece(&self, piece_bytes: usize, piece: Arc<dyn OutgoingPiece>) {
        let queue = if self.state.request_lanes(piece_bytes) { &self.lane_pieces } else { &self.primary_pieces };
        if queue.push_piece(piece) > MAX_QUEUE_LENGTH {
            self.close();
        }
    }

    pub fn get_gateway(&self) -> Option<DeviceId> {
        self.state.route.lock().and_then(Route::get_gateway)
    }

    /// Returns the gateway, if it has forwarded data since the previous call.
    pub fn take_active_gateway(&self) -> Option<DeviceId> {
        self.get_gateway().filter(|_| self.state.has_fresh_data.swap(false, Ordering::Relaxed))
    }

    /// Whether `gateway` forwards this link, and no data has arrived since the last activity check.
    pub fn is_silent_through(&self, gateway: DeviceId) -> bool {
        self.get_gateway() == Some(gateway) && !self.state.has_received_data.load(Ordering::Relaxed)
    }

    pub fn close(&self) {
        self.state.close_requested.notify_one();
    }
}

/// Calls `action` with the link to `peer`, which is dialed if it does not exist.
pub fn with_link(shared: &Arc<Shared>, peer: DeviceId, action: impl FnOnce(&LinkHandle)) {
    action(shared.links.lock().entry(peer).or_insert_with(|| spawn_link(shared, peer, true)));
}

/// Returns `None` also while the link is being dialed.
pub fn get_open_link(shared: &Shared, peer: DeviceId) -> Option<LinkHandle> {
    shared.links.lock().get(&peer).filter(|link| link.state.route.lock().is_some()).cloned()
}

pub fn list_open_routes(shared: &Shared) -> Vec<(DeviceId, Route)> {
    shared.links.lock().iter().filter_map(|(peer, link)| Some((*peer, (*link.state.route.lock())?))).collect()
}

pub fn summarize_links(shared: &Shared, roster: &Roster) -> LinkSummary {
    let mut routes = list_open_routes(shared);
    routes.retain(|(peer, _)| roster.get_access(*peer) == InboundAccess::Direct);
    LinkSummary {
        direct_count: routes.iter().filter(|(_, route)| matches!(route, Route::Direct(_))).count(),
        forwarded_count: routes.iter().filter(|(_, route)| matches!(route, Route::Forwarded(_))).count(),
    }
}

pub fn attach_inbound(shared: &Arc<Shared>, peer: DeviceId, connection: Box<Connection>) {
    let mut links = shared.links.lock();
    if !connection.is_lane || links.contains_key(&peer) {
        let link = links.entry(peer).or_insert_with(|| spawn_link(shared, peer, false));
        // A full queue drops the connection, which the dialer sees as a failed dial.
        let _ = link.inbound_connections.try_send(connection);
    }
}

fn spawn_link(shared: &Arc<Shared>, peer: DeviceId, should_dial: bool) -> LinkHandle {
    let (messages, message_queue) = mpsc::channel(MAX_QUEUE_LENGTH);
    let (primary_pieces, lane_pieces) = Default::default();
    let (inbound_connections, inbound_queue) = mpsc::channel(MAX_CONNECTION_COUNT);
    let handle = LinkHandle { state: Arc::default(), messages, primary_pieces, lane_pieces, inbound_connections };
    let link = Link {
        shared: shared.clone(),
        peer,
        handle: handle.clone(),
        nonce: rand::random(),
        peer_nonce: None,
        open_time: Instant::now(),
        path: None,
        was_path_outdated: false,
        primary_queues: Some(WriteQueues { messages: Some(message_queue), pieces: handle.primary_pieces.clone() }),
        inbound_queue,
        dials: JoinSet::new(),
        connections: JoinSet::new(),
        dialed_lane_count: 0,
        silent_interval_count: 0,
        idle_interval_count: 0,
    };
    spawn_on_event_loop(link.run(should_dial));
    handle
}

enum CloseReason {
    Requested,
    Idle,
    Refused,
    Failed(io::Error),
    /// The peer has started a new link, of which this is the first connection.
    Replaced(Box<Connection>),
}

struct Link {
    shared: Arc<Shared>,
    peer: DeviceId,
    handle: LinkHandle,
    nonce: LinkNonce,
    peer_nonce: Option<LinkNonce>,
    /// When `peer_nonce` was set.
    open_time: Instant,
    /// Of the first connection.
    path: Option<LinkPath>,
    /// At the previous check.
    was_path_outdated: bool,
    /// Taken by the first primary connection.
    primary_queues: Option<WriteQueues>,
    inbound_queue: mpsc::Receiver<Box<Connection>>,
    dials: JoinSet<Result<Box<Connection>, CloseReason>>,
    connections: JoinSet<io::Result<()>>,
    /// Includes the failed dials, so a peer that accepts no further lane is not dialed without end.
    dialed_lane_count: usize,
    silent_interval_count: u32,
    idle_interval_count: u32,
}

impl Link {
    async fn run(mut self, should_dial: bool) {
        if should_dial {
            self.start_dial(None);
        }
        let Err(reason) = self.serve().await;
        let (shared, peer) = (self.shared.clone(), self.peer);
        self.handle.state.route.lock().take();
        connectivity::handle_disconnect(&shared, peer);
        self.connections.shutdown().await;
        match &reason {
            CloseReason::Refused => drop(shared.control_events.send(LinkEvent::Refused(peer)).await),
            CloseReason::Failed(error) => tracing::debug!(%peer, %error, "link failed"),
            _ => {}
        }
        // The events are sent under the lock, so that they precede every event of the next link and
        // follow every message that is lost with this one.
        let permits = (shared.control_events.reserve().await, shared.swarm_events.reserve().await);
        {
            let mut links = shared.links.lock();
            links.remove(&peer);
            if let (Ok(control_permit), Ok(swarm_permit)) = permits {
                control_permit.send(LinkEvent::Disconnected(peer));
                swarm_permit.send(SwarmEvent::Disconnected(peer));
            }
        }
        if let CloseReason::Replaced(connection) = reason {
            attach_inbound(&shared, peer, connection);
        }
    }

    async fn serve(&mut self) -> Result<std::convert::Infallible, CloseReason> {
        let state = self.handle.state.clone();
        let mut checks = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(connection) = self.inbound_queue.recv() => self.attach(connection).await?,
                Some(Ok(result)) = self.dials.join_next() => match result {
                    Ok(connection) => self.attach(connection).await?,
                    Err(reason) if self.peer_nonce.is_none() => return Err(reason),
                    Err(_) => {}
                },
                Some(result) = self.connections.join_next() => {
                    let error = result.map_or_else(|error| Some(error.into()), Result::err);
                    return Err(error.map_or(CloseReason::Requested, CloseReason::Failed));
                }
                () = state.lanes_required.notified(), if self.get_lane_route().is_some() && self.dials.is_empty() => self.dial_lanes(),
                () = state.close_requested.notified() => return Err(CloseReason::Requested),
                _ = checks.tick() => self.check_activity()?,
            }
        }
    }

    /// Returns whether the peer is in this site. A new device's site may become known after its link opens.
    fn update_site(&self) -> bool {
        let is_same_site =
            self.shared.directory.locate_peer(self.peer).is_some_and(|location| location.remote_site.is_none());
        self.handle.state.is_same_site.store(is_same_site, Ordering::Relaxed);
        is_same_site
    }

    fn get_lane_route(&self) -> Option<Route> {
        self.handle.state.route.lock().filter(|route| matches!(route, Route::Direct(_) | Route::Forwarded(_)))
    }

    fn dial_lanes(&mut self) {
        if let Some(route) = self.get_lane_route().filter(|_| self.handle.state.are_all_lanes_busy()) {
            // One link leaves most descriptors to the others.
            let mut max_count = self.shared.lane_permits.available_permits().div_ceil(4);
            if matches!(route, Route::Forwarded(_)) {
                max_count = max_count.min(MAX_FORWARDED_LANE_COUNT.saturating_sub(self.dialed_lane_count));
            }
            let count = count_additional_lanes(self.update_site(), self.dialed_lane_count).min(max_count);
            self.dialed_lane_count += count;
            (0..count).for_each(|_| self.start_dial(Some(route)));
        }
    }

    fn list_peer_addresses(&self) -> Vec<String> {
        self.shared.directory.locate_peer(self.peer).unwrap_or_default().addresses
    }

    fn check_membership(&self) -> Result<(), CloseReason> {
        if self.shared.directory.is_current(self.peer) { Ok(()) } else { Err(CloseReason::Requested) }
    }

    /// Dials a lane by `lane_route`, or else the primary connection.
    fn start_dial(&mut self, lane_route: Option<Route>) {
        let (shared, peer, is_lane) = (self.shared.clone(), self.peer, lane_route.is_some());
        let hello = if is_lane { Hello::Lane(self.nonce) } else { Hello::Primary(self.nonce) };
        self.dials.spawn(async move {
            let PeerLocation { addresses, remote_site } = shared.directory.locate_peer(peer).unwrap_or_default();
            let result = match lane_route {
                // A lane that fails is not dialed again, so no pacer may refuse it.
                Some(route) => dial_lane(&shared, &addresses, peer, route).await,
                None => {
                    let pacer = remote_site.map(|site| shared.handshake_pacers.lock().entry(site).or_default().clone());
                    dial_device(&shared, &addresses, peer, pacer.as_deref()).await
                }
            };
            let (mut stream, route) = result.map_err(CloseReason::Failed)?;
            let on_version = |version| shared.record_peer_version(peer, version);
            match exchange_hello(&mut stream, hello, on_version).await.map_err(CloseReason::Failed)? {
                HelloReply::Accepted(peer_nonce) => {
                    Ok(Box::new(Connection { stream, peer_nonce, is_lane, is_inbound: false, route }))
                }
                HelloReply::Refused => Err(CloseReason::Refused),
            }
        });
    }

    async fn attach(&mut self, connection: Box<Connection>) -> Result<(), CloseReason> {
        self.check_membership()?;
        let is_same_link = self.peer_nonce == Some(connection.peer_nonce);
        if connection.is_lane && !is_same_link {
            return Ok(());
        }
        if self.peer_nonce.is_none() {
            (self.peer_nonce, self.open_time) = (Some(connection.peer_nonce), Instant::now());
            let remote_address = connection.stream.get_ref().0.socket().peer_addr().map_err(CloseReason::Failed)?;
            let peer_ip = (!connection.route.has_gateway()).then(|| remote_address.ip().to_canonical());
            self.shared.directory.record_link_address(self.peer, peer_ip);
            self.path = Some(LinkPath::new(remote_address, &self.list_peer_addresses()));
            let _ = self.shared.control_events.send(LinkEvent::Connected(self.peer)).await;
        } else if !is_same_link && connection.is_inbound {
            let _ = timeout_at(self.open_time + MIN_AGE_FOR_REPLACEMENT, self.connections.join_next()).await;
            return Err(CloseReason::Replaced(connection));
        } else if !is_same_link {
            return Err(CloseReason::Requested);
        }
        let lane_permit = connection.is_lane.then(|| self.shared.lane_permits.clone().try_acquire_owned());
        if self.connections.len() == MAX_CONNECTION_COUNT
            || (connection.is_inbound && matches!(lane_permit, Some(Err(_))))
        {
            return Ok(());
        }
        let Connection { mut stream, is_lane, is_inbound, route, .. } = *connection;
        let is_same_site = self.update_site();
        let queues = if is_lane {
            configure_lane(stream.get_ref().0.socket(), is_same_site).map_err(CloseReason::Failed)?;
            self.handle.state.lane_count.fetch_add(1, Ordering::Relaxed);
            Some(WriteQueues { messages: None, pieces: self.handle.lane_pieces.clone() })
        } else {
            let lane_route = self.get_lane_route();
            *self.handle.state.route.lock() = lane_route.or(Some(route));
            self.primary_queues.take()
        };
        let (shared, state, peer, nonce) = (self.shared.clone(), self.handle.state.clone(), self.peer, self.nonce);
        let task = async move {
            let _lane_permit = lane_permit;
            if is_inbound {
                write_handshake(&mut stream, HelloReply::Accepted(nonce)).await?;
            }
            match queues {
                // Boxed, so that the task of a primary connection does not reserve memory for it.
                Some(queues) if is_lane => Box::pin(run_lane(&shared, &state, peer, stream, queues)).await,
                queues => run_primary(&shared, &state, peer, stream, queues).await,
            }
        };
        if is_lane {
            self.connections.spawn_on(task, select_lane_loop());
        } else {
            self.connections.spawn(task);
        }
        Ok(())
    }

    fn check_activity(&mut self) -> Result<(), CloseReason> {
        self.check_membership()?;
        // The interval in between lets this link carry the new address to the peer, which may be the first to dial again.
        let is_path_outdated = self.path.as_ref().is_some_and(|path| path.is_outdated(&self.list_peer_addresses()));
        if std::mem::replace(&mut self.was_path_outdated, is_path_outdated) && is_path_outdated {
            return Err(CloseReason::Failed(io::Error::other("another path is preferred now")));
        }
        self.update_site();
        let state = &self.handle.state;
        let [has_sent, has_received, has_received_keepalive] =
            [&state.has_sent_data, &state.has_received_data, &state.has_received_keepalive]
                .map(|flag| flag.swap(false, Ordering::Relaxed));
        if !has_sent && state.needs_keepalive.load(Ordering::Relaxed) {
            self.handle.queue_message(FrameKind::Keepalive, Vec::new());
        }
        if has_received || has_received_keepalive {
            self.silent_interval_count = 0;
        } else if has_sent || self.silent_interval_count > 0 {
            self.silent_interval_count += 1;
        }
        let is_active = has_sent || has_received || has_received_keepalive;
        self.idle_interval_count = if is_active { 0 } else { self.idle_interval_count + 1 };
        if self.silent_interval_count >= MAX_SILENT_INTERVAL_COUNT {
            Err(CloseReason::Failed(io::ErrorKind::TimedOut.into()))
        } else if self.idle_interval_count >= MAX_IDLE_INTERVAL_COUNT {
            Err(CloseReason::Idle)
        } else {
            Ok(())
        }
    }
}
