//! Simulates a flash crowd: the production [`Swarm`] on every node, over a bandwidth model.

mod link;
mod scenario;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{DeviceId, FileId, FileKey, PieceLayout, ShareNumber};
use reelswarm_proto::swarm::{
    Answer, PieceHeader, Role, Swarm, SwarmAction, SwarmDirectory, SwarmMessage, TICK_INTERVAL,
};

use self::link::{HEADER_BYTES, Link, SEGMENT_BYTES, compute_wire_bytes};
pub use self::scenario::{CrowdResult, CrowdScenario};

const SHARER_INDEX: usize = 0;
/// TCP, TLS and the link's own greeting take three round trips.
const HANDSHAKE_STEP_COUNT: u8 = 6;
const HANDSHAKE_STEP_BYTES: usize = 150;
const FRAME_HEADER_BYTES: usize = 4;
const SIGNATURE_BYTES: usize = 64;
/// Receivers acknowledge batches of segments of about this size.
const ACKNOWLEDGED_BYTES: usize = 15_000;
const LAN_DELAY: Duration = Duration::from_micros(200);

#[derive(Clone, Copy)]
struct Topology {
    node_count: usize,
    site_count: usize,
    own_index: usize,
}

fn to_device_id(node_index: usize) -> DeviceId {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&(node_index as u32).to_le_bytes());
    DeviceId::from_bytes(bytes)
}

fn to_node_index(device: DeviceId) -> usize {
    u32::from_le_bytes(*device.as_bytes().first_chunk().expect("a device ID has 32 bytes")) as usize
}

impl SwarmDirectory for Topology {
    fn is_same_site(&self, device: DeviceId) -> bool {
        to_node_index(device) % self.site_count == self.own_index % self.site_count
    }

    fn is_reachable(&self, _: DeviceId) -> bool {
        true
    }

    fn list_holders(&self, _: FileId) -> Vec<DeviceId> {
        vec![to_device_id(SHARER_INDEX)]
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        let list_devices = |site| (site..self.node_count).step_by(self.site_count).map(to_device_id).collect();
        (0..self.site_count).map(list_devices).collect()
    }
}

fn measure_frame(value: &impl serde::Serialize) -> usize {
    FRAME_HEADER_BYTES + postcard::experimental::serialized_size(value).expect("a message is serializable")
}

enum Content {
    Handshake { step: u8 },
    Message(SwarmMessage),
    Piece(PieceHeader),
}

struct Packet {
    sender: usize,
    receiver: usize,
    wire_bytes: usize,
    content: Content,
}

enum Event {
    Start(usize),
    Tick(usize),
    PieceSent {
        sender: usize,
        receiver: usize,
        index: u32,
    },
    /// The packet has reached the link at `hop_index` of its path, or its receiver.
    Forward {
        packet: Box<Packet>,
        hop_index: usize,
    },
}

struct Node {
    swarm: Swarm<Topology>,
    /// By peer: the packets that wait for the handshake, or `None` once it has ended.
    connections: BTreeMap<usize, Option<Vec<Packet>>>,
    stored_count: u32,
    finish_time: Option<Duration>,
    freeze_time: Duration,
}

struct Simulation {
    scenario: CrowdScenario,
    file_id: FileId,
    layout: PieceLayout,
    nodes: Vec<Node>,
    /// The uplink and the downlink of each node, then those of each site.
    links: Vec<Link>,
    now: Duration,
    /// (time, sequence number, index into `events`).
    schedule: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<Event>>,
    free_event_indexes: Vec<usize>,
    event_count: u64,
    unfinished_count: usize,
    decline_count: usize,
    is_piece_sent: Vec<bool>,
    source_finish_time: Duration,
}

pub fn simulate_crowd(scenario: CrowdScenario) -> CrowdResult {
    let mut rng = StdRng::seed_from_u64(scenario.seed);
    let mut simulation = Simulation::new(scenario.clone(), &mut rng);
    let bound = simulation.compute_bound(1);
    let mut survivors = Vec::new();
    for index in (1..scenario.node_count).sample(&mut rng, scenario.fetcher_count) {
        let (up_factor, down_factor) = match rng.random::<f64>() {
            draw if draw < scenario.laptop_fraction => (0.1, 1.0),
            draw if draw < scenario.laptop_fraction + scenario.slow_fraction => (0.1, 0.1),
            draw if draw > 1.0 - scenario.fast_fraction => (3.0, 3.0),
            _ => (1.0, 1.0),
        };
        simulation.links[2 * index] = Link::new(scenario.node_mbit_s * up_factor);
        simulation.links[2 * index + 1] = Link::new(scenario.node_mbit_s * down_factor);
        let start_time = Duration::from_secs_f64(rng.random::<f64>() * scenario.arrival_spread_s);
        simulation.schedule_event(start_time, Event::Start(index));
        if rng.random_bool(scenario.frozen_fraction) {
            simulation.nodes[index].freeze_time = bound / 2;
        } else {
            survivors.push(index);
        }
    }
    simulation.unfinished_count = survivors.len();
    simulation.run_until(bound * 30 + Duration::from_secs(60));
    simulation.summarize(&survivors, bound)
}

impl Simulation {
    fn new(scenario: CrowdScenario, rng: &mut StdRng) -> Self {
        let CrowdScenario { node_count, site_count, .. } = scenario;
        let layout = PieceLayout::new(scenario.size_mb * 1_000_000).expect("size_mb is within the file size limit");
        let share_number = ShareNumber { device: to_device_id(SHARER_INDEX), run_id: 0, counter: 0 };
        let file_id = FileKey::generate(rng).compute_file_id(share_number);
        let create_node = |own_index| Node {
            swarm: Swarm::new(
                to_device_id(own_index),
                Topology { node_count, site_count, own_index },
                StdRng::from_rng(rng),
            ),
            connections: BTreeMap::new(),
            stored_count: 0,
            finish_time: None,
            freeze_time: Duration::MAX,
        };
        let mut nodes: Vec<Node> = (0..node_count).map(create_node).collect();
        let pieces: Vec<u32> = (0..layout.piece_count()).collect();
        nodes[SHARER_INDEX].swarm.add_file(file_id, layout, &pieces, Role::Source, Duration::ZERO);
        let mut links = vec![Link::new(scenario.node_mbit_s); 2 * node_count];
        for site in 0..site_count {
            let is_slow = scenario.slow_site && site == site_count - 1;
            links.extend(vec![Link::new(if is_slow { scenario.node_mbit_s / 5.0 } else { scenario.wan_mbit_s }); 2]);
        }
        let mut simulation = Self {
            scenario,
            file_id,
            layout,
            nodes,
            links,
            now: Duration::ZERO,
            schedule: BinaryHeap::new(),
            events: Vec::new(),
            free_event_indexes: Vec::new(),
            event_count: 0,
            unfinished_count: 0,
            decline_count: 0,
            is_piece_sent: vec![false; pieces.len()],
            source_finish_time: Duration::ZERO,
        };
        for index in 0..node_count {
            simulation.schedule_event(TICK_INTERVAL.mul_f64(rng.random()), Event::Tick(index));
        }
        simulation
    }

    fn schedule_event(&mut self, time: Duration, event: Event) {
        let event_index = self.free_event_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[event_index] = Some(event);
        self.event_count += 1;
        self.schedule.push(Reverse((time.as_nanos() as u64, self.event_count, event_index)));
    }

    fn run_until(&mut self, timeout: Duration) {
        let swarm_id = self.file_id.into();
        while self.unfinished_count > 0 && self.now < timeout {
            let Reverse((time, _, event_index)) = self.schedule.pop().expect("ticks never end");
            self.now = Duration::from_nanos(time);
            self.free_event_indexes.push(event_index);
            let (now, file_id, layout) = (self.now, self.file_id, self.layout);
            match self.events[event_index].take().expect("a scheduled event is stored") {
                Event::Start(index) => {
                    self.run_node(index, |node| node.swarm.add_file(file_id, layout, &[], Role::Fetcher, now))
                }
                Event::Tick(index) => {
                    self.schedule_event(now + TICK_INTERVAL, Event::Tick(index));
                    self.run_node(index, |node| node.swarm.handle_tick(now));
                }
                Event::PieceSent { sender, receiver, index } => {
                    self.run_node(sender, |node| {
                        node.swarm.handle_piece_sent(swarm_id, to_device_id(receiver), index, now)
                    });
                }
                Event::Forward { packet, hop_index } => self.forward_packet(packet, hop_index),
            }
        }
    }

    fn run_node(&mut self, node_index: usize, handle_event: impl FnOnce(&mut Node)) {
        let node = &mut self.nodes[node_index];
        if self.now >= node.freeze_time {
            return;
        }
        handle_event(node);
        if node.stored_count == self.layout.piece_count() && node.finish_time.is_none() {
            node.finish_time = Some(self.now);
            self.unfinished_count -= 1;
        }
        while let Some(action) = self.nodes[node_index].swarm.poll_action() {
            let (peer, payload_bytes, content) = match action {
                SwarmAction::Send { peer, message } => {
                    if let SwarmMessage::Update(_, update) = &message {
                        let is_decline = |answer: &&Answer| !matches!(answer, Answer::Claim(_));
                        self.decline_count += update.answers.iter().filter(is_decline).count();
                    }
                    (peer, measure_frame(&message), Content::Message(message))
                }
                SwarmAction::SendPiece { peer, header, .. } => {
                    let piece_bytes = FRAME_HEADER_BYTES + self.layout.ciphertext_len(header.index);
                    let header_bytes = measure_frame(&header) + SIGNATURE_BYTES;
                    (peer, header_bytes + piece_bytes, Content::Piece(header))
                }
                SwarmAction::LoadFile(file_id) => {
                    self.nodes[node_index].swarm.remove_file(file_id, self.now);
                    continue;
                }
            };
            let wire_bytes = compute_wire_bytes(payload_bytes);
            self.send_packet(Packet { sender: node_index, receiver: to_node_index(peer), wire_bytes, content });
        }
    }

    fn send_packet(&mut self, packet: Packet) {
        let Packet { sender, receiver, .. } = packet;
        match self.nodes[sender].connections.entry(receiver).or_insert(Some(Vec::new())) {
            None => self.forward_packet(Box::new(packet), 0),
            Some(waiting_packets) => {
                waiting_packets.push(packet);
                if waiting_packets.len() == 1 {
                    self.send_handshake(sender, receiver, 1);
                }
            }
        }
    }

    fn send_handshake(&mut self, sender: usize, receiver: usize, step: u8) {
        let wire_bytes = compute_wire_bytes(HANDSHAKE_STEP_BYTES);
        self.forward_packet(Box::new(Packet { sender, receiver, wire_bytes, content: Content::Handshake { step } }), 0);
    }

    fn list_path_links(&self, sender: usize, receiver: usize) -> impl Iterator<Item = usize> + use<> {
        let [sender_site, receiver_site] =
            [sender, receiver].map(|node| self.nodes.len() + node % self.scenario.site_count);
        let site_links = (sender_site != receiver_site).then_some([2 * sender_site, 2 * receiver_site + 1]);
        [2 * sender].into_iter().chain(site_links.into_iter().flatten()).chain([2 * receiver + 1])
    }

    fn forward_packet(&mut self, packet: Box<Packet>, hop_index: usize) {
        let Packet { sender, receiver, wire_bytes, .. } = *packet;
        let Some(link_index) = self.list_path_links(sender, receiver).nth(hop_index) else {
            return self.deliver_packet(*packet);
        };
        // The acknowledgements use the opposite direction of the same link.
        self.links[link_index ^ 1].transmit(wire_bytes.div_ceil(ACKNOWLEDGED_BYTES) * HEADER_BYTES, self.now);
        let link = &mut self.links[link_index];
        let (mut departure_time, buffer_time) = (link.transmit(wire_bytes, self.now), link.buffer_time);
        match packet.content {
            Content::Piece(PieceHeader { index, .. }) if hop_index == 0 => {
                let write_time = departure_time.saturating_sub(buffer_time).max(self.now);
                self.schedule_event(write_time, Event::PieceSent { sender, receiver, index });
                if !std::mem::replace(&mut self.is_piece_sent[index as usize], true) {
                    self.source_finish_time = departure_time;
                }
            }
            Content::Piece(_) => {}
            _ => departure_time = departure_time.min(self.now + buffer_time),
        }
        let is_site_uplink = link_index >= 2 * self.nodes.len() && link_index.is_multiple_of(2);
        let delay = if is_site_uplink { Duration::from_millis(self.scenario.wan_round_trip_ms) } else { LAN_DELAY } / 2;
        self.schedule_event(departure_time + delay, Event::Forward { packet, hop_index: hop_index + 1 });
    }

    fn deliver_packet(&mut self, Packet { sender, receiver, content, .. }: Packet) {
        let (now, peer) = (self.now, to_device_id(sender));
        match content {
            Content::Handshake { .. } if now >= self.nodes[receiver].freeze_time => {}
            Content::Handshake { step } => {
                if step < HANDSHAKE_STEP_COUNT {
                    self.send_handshake(receiver, sender, step + 1);
                }
                if step + 1 >= HANDSHAKE_STEP_COUNT {
                    let waiting_packets = self.nodes[receiver].connections.insert(sender, None);
                    waiting_packets.into_iter().flatten().flatten().for_each(|packet| self.send_packet(packet));
                }
            }
            Content::Message(message) => self.run_node(receiver, |node| node.swarm.handle_message(peer, message, now)),
            Content::Piece(header) => self.run_node(receiver, |node| {
                if node.swarm.handle_piece(peer, &header, now) {
                    node.swarm.handle_stored_pieces(header.swarm_id, [header.index], now);
                    node.stored_count += 1;
                }
            }),
        }
    }

    fn compute_file_wire_bytes(&self) -> f64 {
        self.layout.size_bytes() as f64 * (SEGMENT_BYTES + HEADER_BYTES) as f64 / SEGMENT_BYTES as f64
    }

    fn compute_bound(&self, fetcher: usize) -> Duration {
        let rates = self.list_path_links(SHARER_INDEX, fetcher).map(|index| self.links[index].bytes_per_second);
        Duration::from_secs_f64(self.compute_file_wire_bytes() / rates.fold(f64::MAX, f64::min))
    }

    fn summarize(&self, fetchers: &[usize], bound: Duration) -> CrowdResult {
        let compute_ratio = |index: &usize| {
            self.nodes[*index]
                .finish_time
                .map_or(f32::INFINITY, |time| time.div_duration_f32(self.compute_bound(*index)))
        };
        let mut ratios: Vec<f32> = fetchers.iter().map(compute_ratio).collect();
        ratios.sort_by(f32::total_cmp);
        let round = |value: f32| (value * 1000.0).round() / 1000.0;
        let get_percentile = |percent: usize| round(ratios[(percent * ratios.len()).div_ceil(100) - 1]);
        let count_copies = |link: &Link| round(link.carried_bytes as f32 / self.layout.size_bytes() as f32);
        let site_downlinks = self.links[2 * self.nodes.len() + 1..].iter().step_by(2);
        let received_bytes: usize = fetchers.iter().map(|index| self.links[2 * index + 1].carried_bytes).sum();
        CrowdResult {
            incomplete_count: self.unfinished_count,
            bound_s: round(bound.as_secs_f32()),
            p50_ratio: get_percentile(50),
            p99_ratio: get_percentile(99),
            max_ratio: get_percentile(100),
            source_ratio: round(self.source_finish_time.div_duration_f32(bound)),
            sharer_copies: count_copies(&self.links[2 * SHARER_INDEX]),
            max_wan_copies: site_downlinks.map(count_copies).fold(0.0, f32::max),
            overhead_ratio: round(
                received_bytes as f32 / fetchers.len() as f32 / self.compute_file_wire_bytes() as f32,
            ),
            declines_per_piece: round(self.decline_count as f32 / (fetchers.len() * self.is_piece_sent.len()) as f32),
        }
    }
}
