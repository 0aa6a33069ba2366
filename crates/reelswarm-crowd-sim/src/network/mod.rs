//! The daemons' transport in one site: opens and closes the endpoints of links, and gives them their packets.

mod congestion;
mod endpoint;
mod flow;
mod limiter;
mod link;
mod packet;
mod router;
mod switches;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;

pub use self::endpoint::PeerEvent;
use self::endpoint::{Context, Endpoint};
use self::limiter::{DelayedPiece, Direction, Limiter};
pub use self::packet::Frame;
use self::packet::{Address, Packet, PacketKind};
use self::router::Router;
use crate::group::Group;
use crate::plan::{Environment, Plan};
use crate::schedule::Schedule;
use crate::to_duration;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NodeState {
    Awake,
    /// Answers no packet.
    Asleep,
    /// Resets every connection.
    Killed,
}

struct Host {
    state: NodeState,
    /// By peer.
    endpoints: Vec<Option<Box<Endpoint>>>,
}

pub struct Network {
    pub router: Router,
    environment: Environment,
    first_node: usize,
    hosts: Vec<Host>,
    limiter: Limiter,
    delayed_pieces: Schedule<DelayedPiece>,
    /// A received piece that its rate limit has just let pass.
    released_piece: Option<DelayedPiece>,
    last_nonce: u32,
    peer_events: VecDeque<(usize, usize, PeerEvent)>,
}

impl Network {
    pub fn new(plan: &Plan, group: &Arc<Group>, site_index: usize, first_node: usize, rng: &mut StdRng) -> Self {
        let create_host =
            |_| Host { state: NodeState::Awake, endpoints: group.node_sites.iter().map(|_| None).collect() };
        let hosts = (first_node..).take(plan.sites[site_index].node_links.len()).map(create_host).collect();
        Self {
            router: Router::new(plan, group, site_index, first_node, rng),
            environment: plan.environment,
            first_node,
            hosts,
            limiter: Limiter::new(plan, group),
            delayed_pieces: Schedule::default(),
            released_piece: None,
            last_nonce: 0,
            peer_events: VecDeque::new(),
        }
    }

    pub fn get_next_time(&self) -> Duration {
        self.router.get_next_time().min(self.delayed_pieces.get_next_time())
    }

    /// Returns (node, peer, event).
    pub fn poll_peer_event(&mut self, now_s: f64) -> Option<(usize, usize, PeerEvent)> {
        loop {
            let piece = match self.released_piece.take() {
                Some(piece) => piece,
                None => match self.peer_events.pop_front()? {
                    (node, peer, PeerEvent::Piece(header)) => {
                        let group = &self.router.group;
                        let frame_bytes = group.files[group.get_file_index(header.swarm_id)].layout.piece_bytes();
                        let piece = DelayedPiece { node, peer, direction: Direction::Receive, frame_bytes, header };
                        let Some(piece) = self.limit_piece(piece, now_s) else { continue };
                        piece
                    }
                    event => return Some(event),
                },
            };
            return Some((piece.node, piece.peer, PeerEvent::Piece(piece.header)));
        }
    }

    pub fn get_node_state(&self, node: usize) -> NodeState {
        self.hosts[node - self.first_node].state
    }

    /// The daemon closes its links when it wakes, and the kernel does when the daemon is killed.
    pub fn set_node_state(&mut self, node: usize, state: NodeState, now_s: f64) {
        let host = &mut self.hosts[node - self.first_node];
        host.state = state;
        if state != NodeState::Asleep {
            (0..host.endpoints.len()).for_each(|peer| self.close_endpoint(node, peer, now_s));
        }
    }

    pub fn send_frame(&mut self, node: usize, peer: usize, frame_bytes: usize, frame: Frame, now_s: f64) {
        let Frame::Piece(header) = frame else { return self.write_frame(node, peer, frame_bytes, frame, now_s) };
        if let Some(piece) =
            self.limit_piece(DelayedPiece { node, peer, direction: Direction::Send, frame_bytes, header }, now_s)
        {
            self.write_frame(node, peer, frame_bytes, Frame::Piece(piece.header), now_s);
        }
    }

    pub fn handle_next_event(&mut self, now_s: f64) {
        match self.delayed_pieces.pop_until(self.router.get_next_time()) {
            None => self.handle_next_packet(now_s),
            Some((_, piece)) if self.get_node_state(piece.node) == NodeState::Killed => {}
            Some((_, piece)) if piece.direction == Direction::Receive => self.released_piece = Some(piece),
            Some((_, piece)) => {
                self.write_frame(piece.node, piece.peer, piece.frame_bytes, Frame::Piece(piece.header), now_s)
            }
        }
    }

    /// Returns `piece` if no rate limit applies to it, and schedules it otherwise.
    fn limit_piece(&mut self, piece: DelayedPiece, now_s: f64) -> Option<DelayedPiece> {
        let Some(time_s) = self.limiter.charge_piece(&piece, now_s) else { return Some(piece) };
        self.delayed_pieces.push(to_duration(time_s), piece);
        None
    }

    fn write_frame(&mut self, node: usize, peer: usize, frame_bytes: usize, frame: Frame, now_s: f64) {
        if self.get_node_state(node) != NodeState::Killed {
            let (endpoint, mut context) = self.open_endpoint(node, Address { node: peer, nonce: None }, now_s);
            endpoint.send_frame(frame_bytes, frame, &mut context);
        }
    }

    fn handle_next_packet(&mut self, now_s: f64) {
        let Some(mut packet) = self.router.poll_packet(now_s) else { return };
        let (source, destination) = (packet.source, packet.destination);
        let (node, peer) = (destination.node, source.node);
        let host = &self.hosts[node - self.first_node];
        let endpoint = host.endpoints[peer].as_ref();
        let is_current = endpoint.is_some_and(|endpoint| endpoint.address == destination);
        let peer_nonce = endpoint.and_then(|endpoint| endpoint.peer_address.nonce);
        let is_acceptable = (is_current || destination.nonce.is_none()) && source.nonce >= peer_nonce;
        // A node behind a firewall is dialed in reverse, unless its peer is behind one too.
        let is_blocked = [node, peer].iter().all(|node| self.router.group.firewalled_nodes.contains(node));
        match (packet.kind, host.state) {
            (PacketKind::Data, NodeState::Asleep) => return self.router.drop_packet(packet, now_s),
            (PacketKind::Data, _) if is_blocked => {
                return self.router.drop_packet(packet, now_s);
            }
            (PacketKind::Data, NodeState::Awake) if is_acceptable && peer_nonce == source.nonce => {}
            (PacketKind::Data, NodeState::Awake) if is_acceptable => {
                if peer_nonce.is_some() {
                    self.close_endpoint(node, peer, now_s);
                }
                self.open_endpoint(node, source, now_s).0.peer_address = source;
            }
            (PacketKind::Data, _) => {
                packet.convert_to_reply(PacketKind::Reset, now_s);
                return self.router.forward_packet(packet, now_s);
            }
            (_, state) if state != NodeState::Awake || !is_current => return,
            (PacketKind::Reset, _) => return self.close_endpoint(node, peer, now_s),
            _ => {}
        }
        let (endpoint, mut context) = self.open_endpoint(node, source, now_s);
        if endpoint.handle_packet(packet, &mut context).is_err() {
            self.close_endpoint(node, peer, now_s);
        }
    }

    /// Creates the endpoint if there is none. It dials if `peer_address` has no nonce.
    fn open_endpoint(&mut self, node: usize, peer_address: Address, now_s: f64) -> (&mut Endpoint, Context<'_>) {
        let Self { environment, router, peer_events, .. } = self;
        let mut context = Context { now_s, environment, router, peer_events };
        let endpoint = self.hosts[node - self.first_node].endpoints[peer_address.node].get_or_insert_with(|| {
            self.last_nonce += 1;
            Box::new(Endpoint::new(Address { node, nonce: Some(self.last_nonce) }, peer_address, &mut context))
        });
        (endpoint, context)
    }

    fn close_endpoint(&mut self, node: usize, peer: usize, now_s: f64) {
        if let Some(endpoint) = self.hosts[node - self.first_node].endpoints[peer].take() {
            self.router.forward_packet(
                Packet::new(PacketKind::Reset, endpoint.address, endpoint.peer_address, 0, now_s),
                now_s,
            );
            self.peer_events.push_back((node, peer, PeerEvent::Disconnected));
        }
    }
}
