//! Simulates a flash crowd: the production [`Swarm`] on every node, over a model of TCP and the links.
//!
//! Disks and CPU time are not modelled.

mod flow;
mod link;
mod plan;
#[cfg(test)]
mod tests;
mod transport;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::{DeviceId, FileId, FileKey, PieceLayout, ShareNumber};
use reelswarm_node::transport::FRAME_HEADER_BYTES;
use reelswarm_proto::swarm::{
    Answer, MAX_IDLE_TIME, Role, Swarm, SwarmAction, SwarmDirectory, SwarmId, SwarmMessage, TICK_INTERVAL,
};

use self::link::{Link, Topology};
pub use self::plan::{CrowdPlan, CrowdResult};
use self::transport::{Frame, NodeState, PeerEvent, Transport};
use crate::schedule::Schedule;

const SIGNATURE_BYTES: usize = 64;
/// A fetch starts up to this long after its fetcher arrives: the offer's gossip and the command take that long.
const MAX_START_DELAY: Duration = Duration::from_millis(300);

struct Directory {
    node_sites: Rc<[usize]>,
    own_index: usize,
    holders: Rc<RefCell<Vec<DeviceId>>>,
}

fn to_device_id(node_index: usize) -> DeviceId {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&(node_index as u32).to_le_bytes());
    DeviceId::from_bytes(bytes)
}

fn to_node_index(device: DeviceId) -> usize {
    u32::from_le_bytes(*device.as_bytes().first_chunk().expect("a device ID has 32 bytes")) as usize
}

impl SwarmDirectory for Directory {
    fn is_same_site(&self, device: DeviceId) -> bool {
        self.node_sites[to_node_index(device)] == self.node_sites[self.own_index]
    }

    fn is_reachable(&self, _: DeviceId) -> bool {
        true
    }

    fn list_holders(&self, _: FileId) -> Vec<DeviceId> {
        self.holders.borrow().clone()
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        let mut devices = (0..).map(to_device_id);
        self.node_sites.chunk_by(PartialEq::eq).map(|site| devices.by_ref().take(site.len()).collect()).collect()
    }
}

fn measure_frame(value: &impl serde::Serialize) -> usize {
    FRAME_HEADER_BYTES + postcard::experimental::serialized_size(value).expect("a message is serializable")
}

enum NodeEvent {
    Start,
    Tick,
    SetState(NodeState),
}

struct Node {
    swarm: Swarm<Directory>,
    stored_count: u32,
    finish_time: Option<Duration>,
    last_piece_time: Duration,
    /// The peers whose connections timed out while this node slept.
    lost_peers: Vec<usize>,
}

impl Node {
    fn serve_file(&mut self, file_id: FileId, layout: PieceLayout, now: Duration) {
        let pieces: Vec<u32> = (0..layout.piece_count()).collect();
        self.swarm.add_file(file_id, layout, &pieces, Role::Source, now);
        self.last_piece_time = now;
    }
}

struct Simulation {
    file_id: FileId,
    swarm_id: SwarmId,
    layout: PieceLayout,
    nodes: Vec<Node>,
    holders: Rc<RefCell<Vec<DeviceId>>>,
    transport: Transport,
    now: Duration,
    schedule: Schedule<(usize, NodeEvent)>,
    unfinished_count: usize,
    decline_count: usize,
    duplicate_count: usize,
    is_piece_sent: Vec<bool>,
    source_finish_time: Duration,
}

pub fn simulate_crowd(plan: &CrowdPlan) -> anyhow::Result<CrowdResult> {
    let mut rng = StdRng::seed_from_u64(plan.seed);
    let mut simulation = Simulation::new(plan, &mut rng)?;
    simulation.schedule_plan(plan, &mut rng);
    simulation.run_until(Duration::from_secs_f64(plan.timeout_s));
    Ok(simulation.summarize(plan))
}

impl Simulation {
    fn new(plan: &CrowdPlan, rng: &mut StdRng) -> anyhow::Result<Self> {
        let layout = PieceLayout::new(plan.size_bytes)?;
        let share_number = ShareNumber { device: to_device_id(plan.sharer), run_id: 0, counter: 0 };
        let file_id = FileKey::generate(rng).compute_file_id(share_number);
        let topology = Topology::new(&plan.sites);
        let node_sites: Rc<[usize]> = topology.node_sites.as_slice().into();
        let holders = Rc::new(RefCell::new(vec![share_number.device]));
        let create_node = |own_index| {
            let directory = Directory { node_sites: node_sites.clone(), own_index, holders: holders.clone() };
            let swarm = Swarm::new(to_device_id(own_index), directory, StdRng::from_rng(rng));
            Node { swarm, stored_count: 0, finish_time: None, last_piece_time: Duration::ZERO, lost_peers: Vec::new() }
        };
        let mut nodes: Vec<Node> = (0..node_sites.len()).map(create_node).collect();
        nodes[plan.sharer].serve_file(file_id, layout, Duration::ZERO);
        Ok(Self {
            file_id,
            swarm_id: file_id.into(),
            layout,
            nodes,
            holders,
            transport: Transport::new(topology),
            now: Duration::ZERO,
            schedule: Schedule::default(),
            unfinished_count: plan.fetchers.len(),
            decline_count: 0,
            duplicate_count: 0,
            is_piece_sent: vec![false; layout.piece_count() as usize],
            source_finish_time: Duration::ZERO,
        })
    }

    fn schedule_plan(&mut self, plan: &CrowdPlan, rng: &mut StdRng) {
        for index in 0..self.nodes.len() {
            self.schedule.push(TICK_INTERVAL.mul_f64(rng.random()), (index, NodeEvent::Tick));
        }
        for index in &plan.fetchers {
            let arrival_time = Duration::from_secs_f64(plan.arrivals_s.get(index).copied().unwrap_or_default());
            self.schedule.push(arrival_time + MAX_START_DELAY.mul_f64(rng.random()), (*index, NodeEvent::Start));
        }
        let sleeps = plan.sleeps.iter().flat_map(|&(index, start_s, duration_s)| {
            [(index, start_s, NodeState::Asleep), (index, start_s + duration_s, NodeState::Awake)]
        });
        let kills = plan.fetchers.sample(rng, plan.kill_count).map(|index| (*index, plan.kill_at_s, NodeState::Killed));
        for (index, time_s, state) in sleeps.chain(kills) {
            self.schedule.push(Duration::from_secs_f64(time_s), (index, NodeEvent::SetState(state)));
        }
    }

    fn run_until(&mut self, timeout: Duration) {
        while self.unfinished_count > 0 && self.now < timeout {
            let transport_time = self.transport.get_next_time();
            self.now = transport_time.min(self.schedule.get_next_time());
            if self.now == transport_time {
                self.transport.handle_next_event(self.now);
            } else if let Some((index, event)) = self.schedule.pop() {
                self.handle_node_event(index, event);
            }
            while let Some((index, peer_index, event)) = self.transport.peer_events.pop_front() {
                self.handle_peer_event(index, peer_index, event);
            }
        }
    }

    fn handle_node_event(&mut self, index: usize, event: NodeEvent) {
        let node = &mut self.nodes[index];
        match event {
            NodeEvent::Start => node.swarm.add_file(self.file_id, self.layout, &[], Role::Fetcher, self.now),
            NodeEvent::Tick => {
                self.schedule.push(self.now + TICK_INTERVAL, (index, NodeEvent::Tick));
                if self.transport.node_states[index] == NodeState::Awake {
                    if node.finish_time.is_some() && self.now > node.last_piece_time + MAX_IDLE_TIME {
                        node.swarm.remove_file(self.file_id, self.now);
                    }
                    node.swarm.handle_tick(self.now);
                }
            }
            NodeEvent::SetState(state) => {
                self.transport.node_states[index] = state;
                self.unfinished_count -= usize::from(state == NodeState::Killed && node.finish_time.is_none());
                if state != NodeState::Asleep {
                    let disconnects = node.lost_peers.drain(..).map(|peer| (index, peer, PeerEvent::Disconnected));
                    self.transport.peer_events.extend(disconnects);
                    self.transport.close_connections(index);
                }
            }
        }
        self.execute_actions(index);
    }

    fn handle_peer_event(&mut self, index: usize, peer_index: usize, event: PeerEvent) {
        let (node, peer, now) = (&mut self.nodes[index], to_device_id(peer_index), self.now);
        match event {
            _ if self.transport.node_states[index] != NodeState::Awake => return node.lost_peers.push(peer_index),
            PeerEvent::Disconnected => node.swarm.handle_disconnect(peer, now),
            PeerEvent::PieceSent(piece_index) => {
                node.last_piece_time = now;
                node.swarm.handle_piece_sent(self.swarm_id, peer, piece_index, now);
                if !std::mem::replace(&mut self.is_piece_sent[piece_index as usize], true) {
                    self.source_finish_time = now;
                }
            }
            PeerEvent::Received(Frame::Message(message)) => node.swarm.handle_message(peer, message, now),
            PeerEvent::Received(Frame::Piece(header)) if node.swarm.handle_piece(peer, &header, now) => {
                node.swarm.handle_stored_pieces(self.swarm_id, [header.index], now);
                node.stored_count += 1;
                node.last_piece_time = now;
                if node.stored_count == self.layout.piece_count() {
                    node.finish_time = Some(now);
                    self.holders.borrow_mut().push(to_device_id(index));
                    self.unfinished_count -= 1;
                }
            }
            PeerEvent::Received(_) => self.duplicate_count += 1,
        }
        self.execute_actions(index);
    }

    fn execute_actions(&mut self, index: usize) {
        while let Some(action) = self.nodes[index].swarm.poll_action() {
            let (peer, frame_bytes, frame) = match action {
                SwarmAction::Send { peer, message } => {
                    if let SwarmMessage::Update(_, update) = &message {
                        let is_decline = |answer: &&Answer| !matches!(answer, Answer::Claim(_));
                        self.decline_count += update.answers.iter().filter(is_decline).count();
                    }
                    (peer, measure_frame(&message), Frame::Message(message))
                }
                SwarmAction::SendPiece { peer, header, .. } => {
                    let piece_bytes = FRAME_HEADER_BYTES + self.layout.ciphertext_len(header.index);
                    (peer, measure_frame(&header) + SIGNATURE_BYTES + piece_bytes, Frame::Piece(header))
                }
                SwarmAction::LoadFile(file_id) if self.nodes[index].finish_time.is_some() => {
                    self.nodes[index].serve_file(file_id, self.layout, self.now);
                    continue;
                }
                SwarmAction::LoadFile(file_id) => {
                    self.nodes[index].swarm.remove_file(file_id, self.now);
                    continue;
                }
            };
            self.transport.send_frame(index, to_node_index(peer), frame_bytes, frame, self.now);
        }
    }

    fn summarize(&self, plan: &CrowdPlan) -> CrowdResult {
        let Transport { topology, node_states, drop_count, .. } = &self.transport;
        let survivors = plan.fetchers.iter().copied().filter(|index| node_states[*index] != NodeState::Killed);
        let get_completion = |index: usize| (index, self.nodes[index].finish_time.map(|time| time.as_secs_f64()));
        let count_copies = |link: &Link| link.carried_bytes as f64 / plan.size_bytes as f64;
        let received_copies: f64 = plan.fetchers.iter().map(|index| count_copies(topology.get_downlink(*index))).sum();
        let piece_count = (plan.fetchers.len() * self.is_piece_sent.len()) as f64;
        CrowdResult {
            completions_s: survivors.map(get_completion).collect(),
            source_finish_s: self.source_finish_time.as_secs_f64(),
            sharer_copies: count_copies(topology.get_uplink(plan.sharer)),
            max_wan_copies: topology.iterate_site_downlinks().map(count_copies).fold(0.0, f64::max),
            fetcher_down_copies: received_copies / plan.fetchers.len() as f64,
            declines_per_piece: self.decline_count as f64 / piece_count,
            duplicates_per_piece: self.duplicate_count as f64 / piece_count,
            drops_per_piece: *drop_count as f64 / piece_count,
        }
    }
}
