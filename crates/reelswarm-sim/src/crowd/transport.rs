//! The daemon's transport over the bandwidth model: handshakes, lanes, retransmissions and timeouts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use reelswarm_node::transport::{LAN_LANE_COUNT, MAX_PRIMARY_PIECE_BYTES, WAN_LANE_COUNT};
use reelswarm_proto::swarm::{PieceHeader, SwarmMessage};

use super::flow::{Flow, SEGMENT_BYTES};
use super::link::Topology;
use crate::schedule::Schedule;

/// Ethernet, IP and TCP headers of one segment, and the size of an acknowledgement.
const HEADER_BYTES: usize = 66;
const TLS_RECORD_BYTES: usize = 16384;
const TLS_OVERHEAD_BYTES: usize = 22;
/// TCP, TLS and the link's own greeting take three round trips.
const HANDSHAKE_STEP_COUNT: u8 = 6;
const HANDSHAKE_STEP_BYTES: usize = 150;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);

pub enum Frame {
    Handshake { step: u8 },
    Message(SwarmMessage),
    Piece(PieceHeader),
}

pub enum PeerEvent {
    Received(Frame),
    PieceSent(u32),
    Disconnected,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NodeState {
    Awake,
    /// Answers no packet.
    Asleep,
    /// Resets every connection.
    Killed,
}

#[derive(Clone, Copy)]
struct FlowId {
    connection_index: usize,
    sender: usize,
    receiver: usize,
    is_lane: bool,
}

struct Connection {
    /// By direction, the primary flow and one flow that stands for all lanes.
    flows: [[Flow<Frame>; 2]; 2],
    /// By direction, the frames that wait for the handshake with their sizes, or `None` once it has ended.
    waiting_frames: [Option<Vec<(usize, Frame)>>; 2],
}

struct Batch {
    flow_id: FlowId,
    range: Range<usize>,
    first_send_time: Duration,
    send_time: Duration,
    retransmission_count: u32,
    /// The next link of the path.
    hop_index: usize,
}

enum Event {
    Forward(Batch),
    Acknowledge(Batch),
}

pub struct Transport {
    pub topology: Topology,
    pub node_states: Vec<NodeState>,
    pub drop_count: usize,
    /// (node, peer, event).
    pub peer_events: VecDeque<(usize, usize, PeerEvent)>,
    /// `None` once closed.
    connections: Vec<Option<Box<Connection>>>,
    /// By node and peer.
    connection_indexes: Vec<BTreeMap<usize, usize>>,
    schedule: Schedule<Event>,
}

impl Transport {
    pub fn new(topology: Topology) -> Self {
        let node_count = topology.node_sites.len();
        Self {
            topology,
            node_states: vec![NodeState::Awake; node_count],
            drop_count: 0,
            peer_events: VecDeque::new(),
            connections: Vec::new(),
            connection_indexes: vec![BTreeMap::new(); node_count],
            schedule: Schedule::default(),
        }
    }

    pub fn get_next_time(&self) -> Duration {
        self.schedule.get_next_time()
    }

    pub fn handle_next_event(&mut self, now: Duration) {
        match self.schedule.pop().expect("get_next_time returned the time of an event") {
            Event::Forward(batch) => self.forward_batch(batch, now),
            Event::Acknowledge(batch) => {
                if let Some(flow) = self.get_flow(batch.flow_id) {
                    flow.handle_acknowledgement(batch.range.len(), now - batch.send_time);
                    self.flush_flow(batch.flow_id, now);
                }
            }
        }
    }

    pub fn send_frame(&mut self, sender: usize, receiver: usize, frame_bytes: usize, frame: Frame, now: Duration) {
        let connection_index = *self.connection_indexes[sender].entry(receiver).or_insert(self.connections.len());
        if connection_index == self.connections.len() {
            self.connection_indexes[receiver].insert(sender, connection_index);
            let is_same_site = self.topology.node_sites[sender] == self.topology.node_sites[receiver];
            let lane_count = if is_same_site { LAN_LANE_COUNT } else { WAN_LANE_COUNT };
            let flows = std::array::from_fn(|_| [Flow::new(1), Flow::new(lane_count)]);
            let waiting_frames = [Some(Vec::new()), Some(Vec::new())];
            self.connections.push(Some(Box::new(Connection { flows, waiting_frames })));
            self.send_frame(sender, receiver, HANDSHAKE_STEP_BYTES, Frame::Handshake { step: 1 }, now);
        }
        let connection = self.connections[connection_index].as_mut().expect("an indexed connection is open");
        let direction = usize::from(sender < receiver);
        match &mut connection.waiting_frames[direction] {
            Some(frames) if !matches!(frame, Frame::Handshake { .. }) => frames.push((frame_bytes, frame)),
            _ => {
                let is_piece = matches!(frame, Frame::Piece(_));
                let is_lane = is_piece && frame_bytes > MAX_PRIMARY_PIECE_BYTES;
                let tls_bytes = frame_bytes + frame_bytes.div_ceil(TLS_RECORD_BYTES) * TLS_OVERHEAD_BYTES;
                connection.flows[direction][usize::from(is_lane)].queue_frame(frame, tls_bytes, is_piece);
                self.flush_flow(FlowId { connection_index, sender, receiver, is_lane }, now);
            }
        }
    }

    /// Closes the connections of `node`, as the daemon does when it wakes and the kernel when it is killed.
    pub fn close_connections(&mut self, node: usize) {
        while let Some((&peer, _)) = self.connection_indexes[node].first_key_value() {
            self.close_connection(node, peer);
        }
    }

    fn close_connection(&mut self, first_node: usize, second_node: usize) {
        for (node, peer) in [(first_node, second_node), (second_node, first_node)] {
            let connection_index = self.connection_indexes[node].remove(&peer).expect("the connection is open");
            self.connections[connection_index] = None;
            self.peer_events.push_back((node, peer, PeerEvent::Disconnected));
        }
    }

    fn get_flow(&mut self, id: FlowId) -> Option<&mut Flow<Frame>> {
        let connection = self.connections[id.connection_index].as_mut()?;
        Some(&mut connection.flows[usize::from(id.sender < id.receiver)][usize::from(id.is_lane)])
    }

    fn flush_flow(&mut self, flow_id: FlowId, now: Duration) {
        let max_batch_bytes = self.topology.get_uplink(flow_id.sender).burst_bytes;
        while let Some(flow) = self.get_flow(flow_id) {
            if let Some(range) = flow.send_batch(max_batch_bytes, now) {
                let batch = Batch {
                    flow_id,
                    range,
                    first_send_time: now,
                    send_time: now,
                    retransmission_count: 0,
                    hop_index: 0,
                };
                self.forward_batch(batch, now);
            } else {
                match flow.write_frame() {
                    Some(&Frame::Piece(PieceHeader { index, .. })) => {
                        self.peer_events.push_back((flow_id.sender, flow_id.receiver, PeerEvent::PieceSent(index)));
                    }
                    Some(_) => {}
                    None => return,
                }
            }
        }
    }

    fn forward_batch(&mut self, mut batch: Batch, now: Duration) {
        let FlowId { connection_index, sender, receiver, .. } = batch.flow_id;
        if self.connections[connection_index].is_none() {
            return;
        }
        let is_lost = match self.topology.find_link(sender, receiver, batch.hop_index) {
            Some(link_index) => {
                let link = &mut self.topology.links[link_index];
                // The sender's kernel waits for room in its own queue.
                let is_full = batch.hop_index > 0 && link.is_full(now) && batch.range.len() >= SEGMENT_BYTES;
                if !is_full && self.node_states[sender] == NodeState::Awake {
                    let wire_bytes = batch.range.len() + batch.range.len().div_ceil(SEGMENT_BYTES) * HEADER_BYTES;
                    batch.hop_index += 1;
                    return self.schedule.push(link.transmit(wire_bytes, now), Event::Forward(batch));
                }
                self.drop_count += usize::from(is_full);
                true
            }
            None => self.node_states[receiver] != NodeState::Awake,
        };
        let deadline = batch.first_send_time + SILENCE_TIMEOUT;
        if !is_lost {
            self.deliver_batch(batch, now);
        } else if self.node_states[receiver] == NodeState::Killed || now >= deadline {
            self.close_connection(sender, receiver);
        } else if let Some(flow) = self.get_flow(batch.flow_id) {
            batch.send_time = deadline.min(now + flow.handle_loss(batch.retransmission_count, now));
            (batch.hop_index, batch.retransmission_count) = (0, batch.retransmission_count + 1);
            self.schedule.push(batch.send_time, Event::Forward(batch));
        }
    }

    fn deliver_batch(&mut self, batch: Batch, now: Duration) {
        let flow_id @ FlowId { connection_index, sender, receiver, .. } = batch.flow_id;
        self.get_flow(flow_id).expect("the connection is open").receive_batch(batch.range.clone());
        // The acknowledgement sees each queue as it is now, which saves an event for each hop.
        let (mut acknowledgement_time, mut hop_index) = (now, 0);
        while let Some(link_index) = self.topology.find_link(receiver, sender, hop_index) {
            acknowledgement_time += self.topology.links[link_index].transmit(HEADER_BYTES, now) - now;
            hop_index += 1;
        }
        self.schedule.push(acknowledgement_time, Event::Acknowledge(batch));
        while let Some(frame) = self.get_flow(flow_id).and_then(Flow::read_frame) {
            let Frame::Handshake { step } = frame else {
                self.peer_events.push_back((receiver, sender, PeerEvent::Received(frame)));
                continue;
            };
            if step < HANDSHAKE_STEP_COUNT {
                self.send_frame(receiver, sender, HANDSHAKE_STEP_BYTES, Frame::Handshake { step: step + 1 }, now);
            }
            if step + 1 >= HANDSHAKE_STEP_COUNT {
                let connection = self.connections[connection_index].as_mut().expect("the connection is open");
                let frames = connection.waiting_frames[usize::from(receiver < sender)].take().unwrap_or_default();
                frames.into_iter().for_each(|(bytes, frame)| self.send_frame(receiver, sender, bytes, frame, now));
            }
        }
    }
}
