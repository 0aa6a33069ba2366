//! Drives one `Swarm` per node for one file, with a simulated clock and an upload rate per sender.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, FileKey, PieceLayout, ShareNumber};
use reelswarm_proto::swarm::{
    LearnedLink, PieceHeader, PieceRequest, RateLevel, Role, Swarm, SwarmAction, SwarmDirectory, SwarmMessage,
    TICK_INTERVAL, TrafficClass, TrafficLimits, ZoneId,
};

pub const UPLOAD_BYTES_PER_SECOND: u64 = 1_000_000;
pub const ONE_WAY_DELAY: Duration = Duration::from_millis(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(300);

fn to_device_id(node_index: usize) -> DeviceId {
    DeviceId::from_bytes([node_index as u8; 32])
}

struct StaticDirectory {
    own_site: usize,
    site_devices: Vec<Vec<DeviceId>>,
    seeder_count: usize,
    has_log_backlog: Rc<Cell<bool>>,
    limits: Rc<Cell<TrafficLimits>>,
}

impl SwarmDirectory for StaticDirectory {
    fn is_same_site(&self, device: DeviceId) -> bool {
        self.site_devices[self.own_site].contains(&device)
    }

    /// A node that has just frozen still counts as reachable.
    fn is_reachable(&self, _: DeviceId) -> bool {
        true
    }

    fn list_holders(&self, _: FileId) -> Vec<DeviceId> {
        (0..self.seeder_count).map(to_device_id).collect()
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        self.site_devices.clone()
    }

    fn has_log_backlog(&self) -> bool {
        self.has_log_backlog.get()
    }

    fn get_traffic_limits(&self) -> TrafficLimits {
        self.limits.get()
    }
}

#[derive(Clone)]
pub enum Packet {
    Message(SwarmMessage),
    Piece { header: PieceHeader, is_valid: bool },
}

enum Event {
    Tick,
    PieceSent { sender: usize, receiver: usize, index: u32 },
    Delivery { sender: usize, receiver: usize, packet: Packet },
}

pub struct Node {
    swarm: Swarm<StaticDirectory>,
    upload_end_time: Duration,
    pub upload_bytes_per_second: u64,
    /// A frozen node handles no event, and its peers get no disconnect.
    pub is_frozen: bool,
    pub sends_invalid_pieces: bool,
    /// Tells its coordinator that it is the fastest device, and its neighbours that its uplink is sound.
    pub overstates_itself: bool,
    /// As an allocator or a witness, it grants this rate to every flow.
    pub false_granted_rate: Option<u64>,
    pub has_log_backlog: Rc<Cell<bool>>,
    pub limits: Rc<Cell<TrafficLimits>>,
    /// The time of each piece that it has sent to another site, and of each that it has received from one.
    pub site_link_times: [Vec<Duration>; 2],
    site: usize,
    /// The times at which this node queued a piece for upload.
    pub upload_times: Vec<Duration>,
    /// The times at which a received piece failed verification.
    pub rejection_times: Vec<Duration>,
    pub stored_indexes: Vec<u32>,
    /// Added to the delivery of every packet to this node.
    pub download_delay: Duration,
    pub may_relay: bool,
    /// The pieces that its relay holds in memory, and their highest number.
    relayed_indexes: BTreeSet<u32>,
    pub max_relayed_count: usize,
}

pub struct Network {
    pub nodes: Vec<Node>,
    /// Every packet that a node has sent.
    pub sent_packets: Vec<Packet>,
    /// The packets for a frozen or unknown node, which `sent_packets` omits.
    pub lost_packets: Vec<Packet>,
    pub now: Duration,
    file_id: FileId,
    pub layout: PieceLayout,
    seeder_count: usize,
    /// Keyed by time and sequence number.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl Network {
    /// `node_sites` has the site index of each node. The first `seeder_count` nodes hold the file.
    pub fn new(seed: u64, node_sites: &[usize], seeder_count: usize, size_bytes: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let share_number = ShareNumber { device: to_device_id(0), run_id: 0, counter: 0 };
        let file_id = FileKey::generate(&mut rng).compute_file_id(share_number);
        let mut site_devices = vec![Vec::new(); node_sites.iter().max().unwrap() + 1];
        node_sites.iter().enumerate().for_each(|(index, site)| site_devices[*site].push(to_device_id(index)));
        let create_node = |(index, &own_site)| {
            let (has_log_backlog, limits) = (Rc::new(Cell::new(false)), Rc::<Cell<TrafficLimits>>::default());
            let directory = StaticDirectory {
                own_site,
                site_devices: site_devices.clone(),
                seeder_count,
                has_log_backlog: has_log_backlog.clone(),
                limits: limits.clone(),
            };
            Node {
                swarm: Swarm::new(to_device_id(index), directory, StdRng::from_rng(&mut rng)),
                upload_end_time: Duration::ZERO,
                upload_bytes_per_second: UPLOAD_BYTES_PER_SECOND,
                is_frozen: false,
                sends_invalid_pieces: false,
                overstates_itself: false,
                false_granted_rate: None,
                has_log_backlog,
                limits,
                site_link_times: Default::default(),
                site: own_site,
                upload_times: Vec::new(),
                rejection_times: Vec::new(),
                stored_indexes: Vec::new(),
                download_delay: Duration::ZERO,
                may_relay: false,
                relayed_indexes: BTreeSet::new(),
                max_relayed_count: 0,
            }
        };
        Self {
            nodes: node_sites.iter().enumerate().map(create_node).collect(),
            sent_packets: Vec::new(),
            lost_packets: Vec::new(),
            now: Duration::ZERO,
            file_id,
            layout: PieceLayout::new(size_bytes).unwrap(),
            seeder_count,
            events: BTreeMap::from([((TICK_INTERVAL, 0), Event::Tick)]),
            event_count: 0,
        }
    }

    pub fn set_zone(&mut self, node_index: usize, zone: ZoneId) {
        self.nodes[node_index].swarm.set_learned_link(LearnedLink { zone, ..LearnedLink::default() });
    }

    pub fn start_fetch(&mut self, fetcher: usize) {
        self.start_fetch_in_class(fetcher, TrafficClass::default());
    }

    pub fn start_fetch_in_class(&mut self, fetcher: usize, class: TrafficClass) {
        self.nodes[fetcher].swarm.add_file(self.file_id, self.layout, &[], Role::Fetcher(class), self.now);
        self.drain_actions(fetcher);
    }

    pub fn request_pieces(&mut self, fetcher: usize, requests: &[PieceRequest]) {
        self.nodes[fetcher].swarm.set_requested_pieces(self.file_id.into(), requests, self.now);
        self.drain_actions(fetcher);
    }

    pub fn drop_pieces(&mut self, fetcher: usize, indexes: &[u32]) {
        self.nodes[fetcher].swarm.drop_pieces(self.file_id.into(), indexes, self.now);
        self.drain_actions(fetcher);
    }

    pub fn count_stored_pieces(&self, fetcher: usize) -> u32 {
        self.nodes[fetcher].swarm.count_stored_pieces(self.file_id.into())
    }

    pub fn is_relaying(&self, node_index: usize) -> bool {
        self.nodes[node_index].swarm.get_relayed_file().is_some()
    }

    pub fn is_complete(&self, fetcher: usize) -> bool {
        self.count_stored_pieces(fetcher) == self.layout.piece_count()
    }

    /// Returns the elapsed time. Panics if `predicate` is still false after `FETCH_TIMEOUT`.
    #[track_caller]
    pub fn run_until(&mut self, predicate: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !predicate(self) {
            assert!(self.now < start_time + FETCH_TIMEOUT, "predicate is false after {FETCH_TIMEOUT:?}");
            self.handle_next_event();
        }
        self.now - start_time
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until(|network| network.events.keys().next().unwrap().0 > end_time);
        self.now = end_time;
    }

    pub fn deliver_packet(&mut self, sender: usize, receiver: usize, packet: Packet) {
        let (node, peer, now) = (&mut self.nodes[receiver], to_device_id(sender), self.now);
        match packet {
            _ if node.is_frozen => {}
            Packet::Message(message) => node.swarm.handle_message(peer, message, now),
            Packet::Piece { header, is_valid } => {
                if node.swarm.handle_piece(peer, &header, now) {
                    // The daemon indexes the layout with the header of every needed piece.
                    assert!(header.swarm_id == self.file_id.into() && header.index < self.layout.piece_count());
                    if is_valid {
                        node.stored_indexes.push(header.index);
                        node.relayed_indexes.extend(node.swarm.get_relayed_file().map(|_| header.index));
                        node.max_relayed_count = node.max_relayed_count.max(node.relayed_indexes.len());
                        node.swarm.handle_stored_pieces(header.swarm_id, [header.index], now);
                    } else {
                        node.rejection_times.push(now);
                        node.swarm.handle_invalid_piece(header.swarm_id, peer, header.index, now);
                    }
                }
            }
        }
        self.drain_actions(receiver);
    }

    fn schedule_event(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn handle_next_event(&mut self) {
        let ((now, _), event) = self.events.pop_first().expect("a tick is always scheduled");
        self.now = now;
        match event {
            Event::Tick => {
                self.schedule_event(now + TICK_INTERVAL, Event::Tick);
                (0..self.nodes.len()).for_each(|index| self.update_swarm(index, |swarm| swarm.handle_tick(now)));
            }
            Event::PieceSent { sender, receiver, index } => {
                let swarm_id = self.file_id.into();
                self.update_swarm(sender, |swarm| {
                    swarm.handle_piece_sent(swarm_id, to_device_id(receiver), index, now)
                });
            }
            Event::Delivery { sender, receiver, packet } => self.deliver_packet(sender, receiver, packet),
        }
    }

    fn update_swarm(&mut self, node_index: usize, update: impl FnOnce(&mut Swarm<StaticDirectory>)) {
        if !self.nodes[node_index].is_frozen {
            update(&mut self.nodes[node_index].swarm);
            self.drain_actions(node_index);
        }
    }

    fn drain_actions(&mut self, sender: usize) {
        while let Some(action) = self.nodes[sender].swarm.poll_action() {
            let node = &mut self.nodes[sender];
            match action {
                SwarmAction::Send { peer, mut message } => {
                    if node.overstates_itself {
                        overstate_ability(&mut message);
                    }
                    if let (SwarmMessage::LinkGrants(grants), Some(_)) = (&mut message, node.false_granted_rate) {
                        grants.iter_mut().flatten().for_each(|(_, rate)| *rate = node.false_granted_rate);
                    }
                    self.send_packet(sender, peer, Packet::Message(message));
                }
                SwarmAction::SendPiece { peer, header, .. } => {
                    assert!(node.swarm.get_relayed_file().is_none() || node.relayed_indexes.contains(&header.index));
                    let is_valid = !node.sends_invalid_pieces;
                    self.send_packet(sender, peer, Packet::Piece { header, is_valid });
                }
                SwarmAction::LoadFile(file_id) if file_id == self.file_id && sender < self.seeder_count => {
                    let pieces: Vec<u32> = (0..self.layout.piece_count()).collect();
                    node.swarm.add_file(file_id, self.layout, &pieces, Role::Source, self.now);
                }
                SwarmAction::LoadFile(file_id) => node.swarm.remove_file(file_id, self.now),
                SwarmAction::LoadRelayedFile(file_id) => {
                    let is_relayable = node.may_relay && file_id == self.file_id && sender >= self.seeder_count;
                    node.swarm.start_relay(is_relayable.then_some(self.layout), self.now);
                }
                SwarmAction::DropRelayedPiece(index) => assert!(node.relayed_indexes.remove(&index)),
                SwarmAction::EndRelay => node.relayed_indexes.clear(),
            }
        }
    }

    /// Pieces share the sender's uplink in FIFO order, and messages overtake them.
    /// A write to a frozen or unknown `peer` never completes.
    fn send_packet(&mut self, sender: usize, peer: DeviceId, packet: Packet) {
        let receiver = (0..self.nodes.len()).find(|index| to_device_id(*index) == peer);
        let Some(receiver) = receiver.filter(|index| !self.nodes[*index].is_frozen) else {
            return self.lost_packets.push(packet);
        };
        let mut departure_time = self.now;
        if let Packet::Piece { header: PieceHeader { index, .. }, .. } = packet {
            let node = &mut self.nodes[sender];
            let upload_seconds = self.layout.ciphertext_len(index) as f64 / node.upload_bytes_per_second as f64;
            departure_time = node.upload_end_time.max(self.now) + Duration::from_secs_f64(upload_seconds);
            node.upload_end_time = departure_time;
            node.upload_times.push(self.now);
            if self.nodes[sender].site != self.nodes[receiver].site {
                self.nodes[sender].site_link_times[0].push(departure_time);
                self.nodes[receiver].site_link_times[1].push(departure_time);
            }
            self.schedule_event(departure_time, Event::PieceSent { sender, receiver, index });
        }
        self.sent_packets.push(packet.clone());
        let delay = ONE_WAY_DELAY + self.nodes[receiver].download_delay;
        self.schedule_event(departure_time + delay, Event::Delivery { sender, receiver, packet });
    }
}

fn overstate_ability(message: &mut SwarmMessage) {
    match message {
        SwarmMessage::Announce { import_weight, report, .. } => {
            let profile = &mut report.0.as_mut().unwrap().profile;
            (*import_weight, profile.proven_rate, profile.possible_rate) = (100, RateLevel::MAX, RateLevel::MAX);
        }
        SwarmMessage::Update(_, update) => {
            update.profile.0 = None;
            update.interest.iter_mut().for_each(|interest| interest.has_slow_uplink = false);
        }
        _ => {}
    }
}
