//! One daemon's end of a link to a peer: the handshake, the write queues, the primary connection and the lanes.

use std::collections::VecDeque;

use reelswarm_proto::link::{
    MAX_PRIMARY_PIECE_BYTES, MAX_UNSENT_BYTES, count_additional_lanes, get_max_unsent_lane_bytes,
};
use reelswarm_proto::swarm::{PieceHeader, SwarmId, SwarmMessage};

use super::congestion::CongestionControl;
use super::flow::{FlowReceiver, FlowSender};
use super::packet::{Address, Frame, Packet, PacketKind};
use super::router::Router;
use crate::plan::Environment;

const TLS_RECORD_BYTES: usize = 16384;
const TLS_OVERHEAD_BYTES: usize = 22;
/// TCP, TLS and the link's own greeting take three round trips.
const HANDSHAKE_STEP_COUNT: u8 = 6;
const HANDSHAKE_STEP_BYTES: usize = 150;
/// From a piece that finds no idle lane until further lanes are open.
const LANE_SETUP_ROUND_TRIPS: f64 = 3.5;
/// The kernel checks the limit on unsent bytes only before it allocates a buffer of up to this size.
const SOCKET_BUFFER_BYTES: u32 = 64 << 10;
const SILENCE_TIMEOUT_S: f64 = 20.0;

pub enum PeerEvent {
    Message(Box<SwarmMessage>),
    Piece(Box<PieceHeader>),
    PieceSent(SwarmId, u32),
    Disconnected,
}

/// The inputs and outputs of one event.
pub struct Context<'a> {
    pub now_s: f64,
    pub environment: &'a Environment,
    pub router: &'a mut Router,
    /// (node, peer, event).
    pub peer_events: &'a mut VecDeque<(usize, usize, PeerEvent)>,
}

pub struct SilenceTimeout;

struct Connection {
    sender: FlowSender,
    /// The piece whose write has not returned.
    blocked_piece: Option<(SwarmId, u32)>,
    next_send_s: f64,
    has_pacing_timer: bool,
    is_idle_lane: bool,
}

/// Frames with their sizes.
type WriteQueue = VecDeque<(usize, Frame)>;

pub struct Endpoint {
    pub address: Address,
    pub peer_address: Address,
    /// The frames that wait for the handshake, or `None` once it has ended.
    waiting_frames: Option<WriteQueue>,
    /// Messages, then pieces.
    primary_queues: [WriteQueue; 2],
    lane_queue: WriteQueue,
    /// Both are by flow index.
    connections: Vec<Connection>,
    receivers: Vec<FlowReceiver>,
    /// The lane that became idle last takes the next piece.
    idle_lanes: Vec<usize>,
    lane_open_s: Option<f64>,
    max_batch_bytes: usize,
}

impl Endpoint {
    pub fn new(address: Address, peer_address: Address, context: &mut Context<'_>) -> Self {
        let mut endpoint = Self {
            address,
            peer_address,
            waiting_frames: Some(WriteQueue::new()),
            primary_queues: Default::default(),
            lane_queue: WriteQueue::new(),
            connections: Vec::new(),
            receivers: Vec::new(),
            idle_lanes: Vec::new(),
            lane_open_s: None,
            max_batch_bytes: context.router.compute_max_batch_bytes(address.node, peer_address.node),
        };
        endpoint.add_connection(context.environment.uses_bbr, context);
        if peer_address.nonce.is_none() {
            endpoint.send_frame(HANDSHAKE_STEP_BYTES, Frame::Handshake { step: 1 }, context);
        }
        endpoint
    }

    pub fn send_frame(&mut self, frame_bytes: usize, frame: Frame, context: &mut Context<'_>) {
        let is_piece = matches!(frame, Frame::Piece(_));
        if let Some(frames) = self.waiting_frames.as_mut().filter(|_| !matches!(frame, Frame::Handshake { .. })) {
            frames.push_back((frame_bytes, frame));
        } else if is_piece && frame_bytes > MAX_PRIMARY_PIECE_BYTES && self.request_lanes(context) {
            self.lane_queue.push_back((frame_bytes, frame));
            if let Some(flow_index) = self.idle_lanes.pop() {
                self.connections[flow_index].is_idle_lane = false;
                self.flush_connection(flow_index, context);
            }
        } else {
            let tls_bytes = frame_bytes + frame_bytes.div_ceil(TLS_RECORD_BYTES) * TLS_OVERHEAD_BYTES;
            let Connection { sender, has_pacing_timer, next_send_s, .. } = &mut self.connections[0];
            // Most frames are short messages on an idle connection, and each queue that they skip saves a cache miss.
            if sender.can_send_at_once(tls_bytes, &frame) && !*has_pacing_timer && context.now_s >= *next_send_s {
                let mut packet = Packet::new(PacketKind::Data, self.address, self.peer_address, 0, context.now_s);
                packet.batch = Some(sender.send_message(tls_bytes, frame, context.now_s));
                return context.router.forward_packet(packet, context.now_s);
            }
            self.primary_queues[usize::from(is_piece)].push_back((tls_bytes, frame));
            self.flush_connection(0, context);
        }
    }

    pub fn handle_packet(&mut self, mut packet: Box<Packet>, context: &mut Context<'_>) -> Result<(), SilenceTimeout> {
        let (flow_index, now_s) = (packet.flow_index, context.now_s);
        match (packet.kind, &mut packet.batch) {
            (PacketKind::Data, _) => self.receive_data(packet, context),
            (PacketKind::Acknowledgement, Some(batch)) => {
                self.connections[flow_index].sender.handle_acknowledgement(batch, now_s);
                self.flush_connection(flow_index, context);
            }
            (PacketKind::Loss, Some(batch)) => {
                let deadline_s = batch.first_send_s + SILENCE_TIMEOUT_S;
                if now_s >= deadline_s {
                    return Err(SilenceTimeout);
                }
                let send_s = self.connections[flow_index].sender.handle_loss(batch, now_s);
                packet.kind = PacketKind::Retransmission;
                context.router.schedule_delivery(packet, send_s.min(deadline_s));
            }
            (PacketKind::Retransmission, Some(batch)) => {
                (batch.send_s, batch.retransmission_count) = (now_s, batch.retransmission_count + 1);
                packet.convert_to_reply(PacketKind::Data, now_s);
                context.router.forward_packet(packet, now_s);
            }
            (PacketKind::Pacing, _) => {
                let connection = &mut self.connections[flow_index];
                (connection.has_pacing_timer, connection.next_send_s) = (false, now_s);
                self.flush_connection(flow_index, context);
            }
            _ => unreachable!("the network handles resets, and every other packet has a batch"),
        }
        Ok(())
    }

    fn add_connection(&mut self, uses_bbr: bool, context: &mut Context<'_>) {
        let round_trip_s = context.router.get_round_trip_s(self.peer_address.node);
        let congestion =
            CongestionControl::new(uses_bbr, context.environment.segment_bytes, round_trip_s, context.now_s);
        self.connections.push(Connection {
            sender: FlowSender::new(congestion, round_trip_s),
            blocked_piece: None,
            next_send_s: 0.0,
            has_pacing_timer: false,
            is_idle_lane: false,
        });
        self.flush_connection(self.connections.len() - 1, context);
    }

    /// Returns whether a lane is open.
    fn request_lanes(&mut self, context: &mut Context<'_>) -> bool {
        let (peer, now_s) = (self.peer_address.node, context.now_s);
        if self.lane_open_s.take_if(|open_s| now_s >= *open_s).is_some() {
            let is_local = context.router.group.has_same_label(self.address.node, peer);
            for _ in 0..count_additional_lanes(is_local, self.connections.len() - 1) {
                self.add_connection(!is_local && context.environment.allows_bbr, context);
            }
        }
        if self.idle_lanes.is_empty() {
            self.lane_open_s.get_or_insert(now_s + LANE_SETUP_ROUND_TRIPS * context.router.get_round_trip_s(peer));
        }
        self.connections.len() > 1
    }

    /// Writes frames to the socket, and sends its bytes, until both block.
    fn flush_connection(&mut self, flow_index: usize, context: &mut Context<'_>) {
        let (connection, now_s) = (&mut self.connections[flow_index], context.now_s);
        let (node, peer) = (self.address.node, self.peer_address.node);
        let is_local = context.router.group.has_same_label(node, peer);
        let threshold_bytes = if flow_index == 0 { MAX_UNSENT_BYTES } else { get_max_unsent_lane_bytes(is_local) };
        let max_unsent_bytes = (threshold_bytes + threshold_bytes.min(SOCKET_BUFFER_BYTES)) as usize;
        loop {
            while connection.sender.count_unsent_bytes() > 0 && !connection.has_pacing_timer {
                if now_s < connection.next_send_s {
                    connection.has_pacing_timer = true;
                    let timer = Packet::new(PacketKind::Pacing, self.peer_address, self.address, flow_index, now_s);
                    context.router.schedule_delivery(timer, connection.next_send_s);
                    break;
                }
                let Some(batch) = connection.sender.send_batch(self.max_batch_bytes, now_s) else { break };
                let mut packet = Packet::new(PacketKind::Data, self.address, self.peer_address, flow_index, now_s);
                if batch.delivery_state.is_some() {
                    let (tail_delay_s, next_delay_s) =
                        connection.sender.congestion.compute_pacing_delays_s(batch.range.len());
                    (packet.tail_s, connection.next_send_s) = (now_s + tail_delay_s, now_s + next_delay_s);
                }
                packet.batch = Some(batch);
                context.router.forward_packet(packet, now_s);
            }
            if connection.sender.count_unsent_bytes() > max_unsent_bytes || connection.is_idle_lane {
                return;
            }
            if let Some((swarm_id, index)) = connection.blocked_piece.take() {
                context.peer_events.push_back((node, peer, PeerEvent::PieceSent(swarm_id, index)));
            }
            let next_frame = match flow_index {
                0 => self.primary_queues.iter_mut().find_map(VecDeque::pop_front),
                _ => self.lane_queue.pop_front(),
            };
            let Some((frame_bytes, frame)) = next_frame else {
                if flow_index > 0 {
                    connection.is_idle_lane = true;
                    self.idle_lanes.push(flow_index);
                }
                return;
            };
            match &frame {
                Frame::Piece(header) if flow_index > 0 && !is_local => {
                    context.peer_events.push_back((node, peer, PeerEvent::PieceSent(header.swarm_id, header.index)));
                }
                Frame::Piece(header) => connection.blocked_piece = Some((header.swarm_id, header.index)),
                _ => {}
            }
            connection.sender.write_frame(frame_bytes, frame);
        }
    }

    fn receive_data(&mut self, mut packet: Box<Packet>, context: &mut Context<'_>) {
        let (flow_index, duration_s) = (packet.flow_index, packet.tail_s - packet.head_s);
        let batch = packet.batch.as_mut().expect("a data packet has a batch");
        if self.receivers.len() <= flow_index {
            self.receivers.resize_with(flow_index + 1, FlowReceiver::default);
            if flow_index >= self.connections.len() {
                self.lane_open_s = Some(context.now_s);
            }
        }
        let mut first_frame = self.receivers[flow_index].receive_batch(batch);
        if batch.delivery_state.is_some() {
            // The sender measures the round trip of one segment, not of the batch.
            batch.send_s += duration_s;
            packet.convert_to_reply(PacketKind::Acknowledgement, context.now_s);
            context.router.forward_packet(packet, context.now_s);
        }
        while let Some(frame) = first_frame.take().or_else(|| self.receivers[flow_index].read_frame()) {
            let (node, peer) = (self.address.node, self.peer_address.node);
            match frame {
                Frame::Message(message) => context.peer_events.push_back((node, peer, PeerEvent::Message(message))),
                Frame::Piece(header) => context.peer_events.push_back((node, peer, PeerEvent::Piece(header))),
                Frame::Handshake { step } => self.continue_handshake(step + 1, context),
            }
        }
    }

    fn continue_handshake(&mut self, step: u8, context: &mut Context<'_>) {
        if step <= HANDSHAKE_STEP_COUNT {
            self.send_frame(HANDSHAKE_STEP_BYTES, Frame::Handshake { step }, context);
        }
        if step >= HANDSHAKE_STEP_COUNT {
            for (frame_bytes, frame) in self.waiting_frames.take().unwrap_or_default() {
                self.send_frame(frame_bytes, frame, context);
            }
        }
    }
}
