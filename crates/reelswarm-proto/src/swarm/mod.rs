//! Decides which piece of which file moves between which devices.
//!
//! Invariant: payloads never pass through this module, and it performs no I/O. The driver delivers
//! events, calls [`Swarm::handle_tick`] every [`TICK_INTERVAL`] unless [`Swarm::is_idle`], and
//! drains [`Swarm::poll_action`] after every call. Messages between two devices must arrive in
//! order, and any loss must be followed by [`Swarm::handle_disconnect`].

mod bottleneck;
mod budget;
mod capacity;
mod coordinator;
mod delay;
mod delay_samples;
mod delta;
mod deputy;
mod direct_import;
mod discovery;
mod download;
mod exchange;
mod flight_limit;
mod importer_judge;
mod indirect_peers;
mod interest_policy;
mod link_scheduler;
mod log_precedence;
mod message;
mod meter;
mod open_requests;
mod pace;
mod path_graph;
mod peer;
mod peer_link;
mod peer_table;
mod piece_picker;
mod piece_set;
mod priority_ranges;
mod probe_planner;
mod profile;
mod rate_classes;
mod reader_requests;
mod relay_roster;
mod rendezvous;
mod reporter;
mod sender_choice;
mod sent_pieces;
mod site_roles;
mod source_queue;
mod standing;
mod stripe_monitor;
mod stripe_relay;
mod stripe_router;
mod supply;
mod traffic_class;
mod uplink_trial;
mod upload;
mod volunteering;
mod window;
mod zone_learner;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, FileId, PieceLayout};

pub use self::bottleneck::Bottleneck;
use self::budget::Budgets;
pub use self::budget::TrafficLimits;
use self::coordinator::Coordinator;
pub use self::delta::{DeltaMode, DeltaNotice};
use self::discovery::Discovery;
use self::exchange::Exchange;
use self::link_scheduler::{Direction, LinkScheduler};
pub use self::message::{Answer, PieceHeader, SwarmId, SwarmMessage, Update};
pub use self::open_requests::RequestedFile;
use self::open_requests::{OpenRequest, OpenRequests};
use self::peer::Peer;
use self::peer_link::PeerLinks;
pub use self::piece_picker::PieceRequest;
use self::piece_set::Stripes;
pub use self::priority_ranges::PriorityRanges;
pub use self::profile::{LearnedLink, RateLevel, ZoneId};
use self::rendezvous::Rendezvous;
pub use self::traffic_class::{Demand, TrafficClass};
use self::volunteering::Volunteer;

pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The driver closes a served copy after this long without a piece. A later request opens it as a source.
pub const MAX_IDLE_TIME: Duration = Duration::from_secs(20);
/// A direction counts as idle while the other has more than this many times its rate.
const MAX_DUPLEX_RATIO: f64 = 30.0;
/// Far above the files in transit at peak. It bounds the memory that announcements can occupy.
const MAX_COORDINATED_FILE_COUNT: usize = 1024;
/// One peer may use this part of each limit on the state that peers create.
const PEER_SHARE_DIVISOR: usize = 8;

/// What the swarm needs to know from the log.
pub trait SwarmDirectory {
    fn is_same_site(&self, device: DeviceId) -> bool;
    /// Whether `device` has recently been heard from. It only orders dials.
    fn is_reachable(&self, device: DeviceId) -> bool;
    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId>;
    /// Returns the current devices of each site.
    fn list_site_devices(&self) -> Vec<Vec<DeviceId>>;
    /// A device that accepts no connection gets a role in its site only if no other device can take it.
    fn accepts_connections(&self, _device: DeviceId) -> bool {
        true
    }
    /// While this device visits another site, returns any device of that site. `list_site_devices` ignores visits.
    fn find_visited_device(&self) -> Option<DeviceId> {
        None
    }
    /// See [`crate::sync::Synchronizer::has_backlog`].
    fn has_log_backlog(&self) -> bool {
        false
    }
    /// The limits that apply now.
    fn get_traffic_limits(&self) -> TrafficLimits {
        TrafficLimits::default()
    }
}

#[derive(Debug)]
pub enum SwarmAction {
    Send {
        peer: DeviceId,
        message: SwarmMessage,
    },
    /// The driver calls [`Swarm::handle_piece_sent`] when the piece is written or dropped.
    SendPiece {
        peer: DeviceId,
        file_id: FileId,
        header: PieceHeader,
    },
    /// A peer asks for a file. Until the driver answers with [`Swarm::add_file`] or [`Swarm::remove_file`], the file is
    /// among [`Swarm::iterate_requested_files`].
    LoadFile(FileId),
    /// A coordinator asks this device to relay the file. The driver answers with [`Swarm::start_relay`], and then keeps
    /// the file's verified pieces in memory.
    LoadRelayedFile(FileId),
    DropRelayedPiece(u32),
    EndRelay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Serves what is stored or being sealed, and fetches nothing.
    Source,
    Fetcher(TrafficClass),
}

/// The inputs and outputs of one event.
struct Context<'a> {
    own_id: DeviceId,
    now: Duration,
    directory: &'a dyn SwarmDirectory,
    rng: &'a mut StdRng,
    links: &'a mut PeerLinks,
    learned_link: &'a mut LearnedLink,
    uplink: &'a mut LinkScheduler,
    downlink: &'a mut LinkScheduler,
    budgets: &'a mut Budgets,
    actions: &'a mut VecDeque<SwarmAction>,
}

impl Context<'_> {
    fn send(&mut self, peer: DeviceId, message: SwarmMessage) {
        self.actions.push_back(SwarmAction::Send { peer, message });
    }

    /// Returns the devices in the site of `device`. A visitor gets those of the visited site, without itself, so that it
    /// ranks the same candidates as they do.
    fn list_site_devices(&self, device: DeviceId) -> Vec<DeviceId> {
        let device = self.directory.find_visited_device().filter(|_| device == self.own_id).unwrap_or(device);
        self.directory.list_site_devices().into_iter().find(|devices| devices.contains(&device)).unwrap_or(vec![device])
    }
}

/// The state that all files share.
struct Environment<D> {
    own_id: DeviceId,
    /// The time of the latest event.
    now: Duration,
    directory: D,
    rng: StdRng,
    links: PeerLinks,
    learned_link: LearnedLink,
    uplink: LinkScheduler,
    downlink: LinkScheduler,
    budgets: Budgets,
    actions: VecDeque<SwarmAction>,
}

impl<D: SwarmDirectory> Environment<D> {
    fn create_context(&mut self, now: Duration) -> Context<'_> {
        self.now = now;
        Context {
            own_id: self.own_id,
            now,
            directory: &self.directory,
            rng: &mut self.rng,
            links: &mut self.links,
            learned_link: &mut self.learned_link,
            uplink: &mut self.uplink,
            downlink: &mut self.downlink,
            budgets: &mut self.budgets,
            actions: &mut self.actions,
        }
    }
}

struct ActiveFile {
    exchange: Exchange,
    /// `None` once nothing is left to fetch.
    discovery: Option<Discovery>,
}

pub struct Swarm<D> {
    environment: Environment<D>,
    files: BTreeMap<SwarmId, ActiveFile>,
    coordinators: BTreeMap<SwarmId, Coordinator>,
    open_requests: OpenRequests,
    volunteer: Volunteer,
    delta_modes: BTreeMap<SwarmId, DeltaMode>,
}

impl<D: SwarmDirectory> Swarm<D> {
    pub fn new(own_id: DeviceId, directory: D, rng: StdRng) -> Self {
        Self {
            environment: Environment {
                own_id,
                now: Duration::ZERO,
                directory,
                rng,
                links: PeerLinks::default(),
                learned_link: LearnedLink::default(),
                uplink: LinkScheduler::new(Direction::Up),
                downlink: LinkScheduler::new(Direction::Down),
                budgets: Budgets::default(),
                actions: VecDeque::new(),
            },
            files: BTreeMap::new(),
            coordinators: BTreeMap::new(),
            open_requests: OpenRequests::default(),
            volunteer: Volunteer::default(),
            delta_modes: BTreeMap::new(),
        }
    }

    pub fn learned_link(&self) -> LearnedLink {
        self.environment.learned_link
    }

    /// Applies to the files that are added later.
    pub fn set_learned_link(&mut self, learned_link: LearnedLink) {
        self.environment.learned_link = learned_link;
    }

    pub fn is_idle(&self) -> bool {
        self.files.is_empty() && self.coordinators.is_empty()
    }

    /// Returns how many peers have an open exchange of the file with this device.
    pub fn count_peers(&self, swarm_id: SwarmId) -> usize {
        self.files.get(&swarm_id).map_or(0, |file| file.exchange.peers.iter().filter(|peer| peer.is_open).count())
    }

    /// Returns whether a peer lacks the piece and accepts it from this device.
    pub fn is_piece_needed(&self, swarm_id: SwarmId, index: u32) -> bool {
        self.files.get(&swarm_id).is_some_and(|file| file.exchange.peers.iter().any(|peer| peer.can_use_piece(index)))
    }

    /// In bytes per second.
    pub fn get_download_rate(&self, swarm_id: SwarmId, now: Duration) -> f64 {
        self.files.get(&swarm_id).map_or(0.0, |_| self.environment.downlink.get_file_rate(swarm_id, now))
    }

    /// Returns the highest demand of the peers that need pieces of the file from this device.
    pub fn get_upload_demand(&self, swarm_id: SwarmId) -> Option<Demand> {
        self.files.get(&swarm_id)?.exchange.get_upload_demand()
    }

    /// Returns `None` unless this device is downloading the file.
    pub fn get_bottleneck(&self, swarm_id: SwarmId) -> Option<Bottleneck> {
        let exchange = &self.files.get(&swarm_id)?.exchange;
        exchange.is_fetching().then(|| exchange.bottleneck.get_bottleneck())
    }

    /// Returns the rate of the uploads to other sites in bytes per second, while it paces them. A piece may take a
    /// router's queue longer than it should wait, so the driver spreads the writes of each.
    pub fn get_uplink_pace(&self) -> Option<f64> {
        self.environment.budgets.get_uplink_pace()
    }

    pub fn iterate_requested_files(&self) -> impl Iterator<Item = RequestedFile> + '_ {
        self.open_requests.iterate_files()
    }

    pub fn count_stored_pieces(&self, swarm_id: SwarmId) -> u32 {
        self.files.get(&swarm_id).map_or(0, |file| file.exchange.stored_pieces.len())
    }

    /// Returns how many requested pieces are not stored.
    pub fn count_missing_pieces(&self, swarm_id: SwarmId) -> u32 {
        self.files.get(&swarm_id).map_or(0, |file| file.exchange.picker.missing_count())
    }

    /// Returns how many fetchers of the file have this device as their coordinator.
    pub fn count_fetchers(&self, swarm_id: SwarmId) -> u32 {
        self.coordinators.get(&swarm_id).map_or(0, Coordinator::fetcher_count)
    }

    /// Returns the devices that were asked. Each replies with [`SwarmMessage::FetcherCount`].
    pub fn request_fetcher_counts(&mut self, swarm_id: SwarmId, now: Duration) -> Vec<DeviceId> {
        let context = &mut self.environment.create_context(now);
        let sites = context.directory.list_site_devices().into_iter();
        let mut devices: Vec<DeviceId> = sites
            .flat_map(|devices| Rendezvous::new(swarm_id, devices, context.directory).list_likely_coordinators())
            .collect();
        devices.retain(|device| *device != context.own_id);
        devices.iter().for_each(|device| context.send(*device, SwarmMessage::CountFetchers(swarm_id)));
        devices
    }

    pub fn poll_action(&mut self) -> Option<SwarmAction> {
        loop {
            match self.environment.actions.pop_front()? {
                // This device can be its own coordinator.
                SwarmAction::Send { peer, message } if peer == self.environment.own_id => {
                    self.handle_message(peer, message, self.environment.now);
                }
                action => return Some(action),
            }
        }
    }

    /// Starts to serve `stored_pieces`, and as a fetcher to get the others. Replaces any earlier state of the file.
    pub fn add_file(&mut self, file_id: FileId, layout: PieceLayout, stored_pieces: &[u32], role: Role, now: Duration) {
        if let Some(relayed_id) = self.get_relayed_file() {
            self.remove_file(relayed_id, now);
        }
        self.insert_file(file_id, layout, stored_pieces, role, Stripes::ALL, now);
    }

    /// The exchange accepts only `mesh_stripes` from its neighbours.
    fn insert_file(
        &mut self,
        file_id: FileId,
        layout: PieceLayout,
        stored_pieces: &[u32],
        role: Role,
        mesh_stripes: Stripes,
        now: Duration,
    ) {
        let requests = self.open_requests.take_requests(file_id);
        self.remove_file(file_id, now);
        let context = &mut self.environment.create_context(now);
        let mut exchange = Exchange::new(file_id, layout, role == Role::Source, mesh_stripes, context);
        if let Role::Fetcher(class) = role {
            exchange.demand.class = class;
        }
        exchange.delta_mode = self.delta_modes.get(&exchange.swarm_id).copied().unwrap_or_default();
        context.uplink.add_file(exchange.swarm_id, layout);
        context.downlink.add_file(exchange.swarm_id, layout);
        context.budgets.read_limits(context.directory);
        exchange.update_demands(context);
        stored_pieces.iter().for_each(|index| exchange.add_stored_piece(*index, now));
        let mut discovery =
            (exchange.is_fetching() && !exchange.is_relay()).then(|| Discovery::new(&exchange, context));
        discovery.iter_mut().for_each(|discovery| discovery.advance(&mut exchange, context));
        self.files.insert(exchange.swarm_id, ActiveFile { exchange, discovery });
        for OpenRequest { peer, is_source, update } in requests {
            self.handle_message(peer, SwarmMessage::Open { file_id, is_reply: false, is_source, update }, now);
        }
    }

    /// Sets the class of this device's download of the file. An upload has the class that its receiver announces.
    pub fn set_traffic_class(&mut self, swarm_id: SwarmId, class: TrafficClass, now: Duration) {
        self.update_exchange(swarm_id, now, |exchange, context| {
            exchange.demand.class = class;
            exchange.update_demands(context);
        });
    }

    /// Replaces the pieces that a fetcher needs. [`Self::add_file`] requests all of them, without a deadline.
    pub fn set_requested_pieces(&mut self, swarm_id: SwarmId, requests: &[PieceRequest], now: Duration) {
        let context = &mut self.environment.create_context(now);
        let Some(ActiveFile { exchange, discovery }) = self.files.get_mut(&swarm_id) else { return };
        exchange.picker.set_requests(requests, &exchange.stored_pieces);
        if exchange.is_fetching() {
            exchange.peers.iter_mut().for_each(Peer::request_offers);
            exchange.send_requests(context);
            discovery.get_or_insert_with(|| Discovery::new(exchange, context)).advance(exchange, context);
        }
        exchange.advance(context);
    }

    /// Stops serving stored pieces that are not requested. A later request fetches them again.
    pub fn drop_pieces(&mut self, swarm_id: SwarmId, indexes: &[u32], now: Duration) {
        self.update_exchange(swarm_id, now, |exchange, context| {
            indexes.iter().for_each(|index| exchange.drop_piece(*index, context));
        });
    }

    /// Returns the class of this device's download of the file, or `None` if it is not downloading it.
    pub fn get_traffic_class(&self, swarm_id: SwarmId) -> Option<TrafficClass> {
        let exchange = &self.files.get(&swarm_id)?.exchange;
        exchange.is_fetching().then_some(exchange.demand.class)
    }

    pub fn remove_file(&mut self, file_id: FileId, now: Duration) {
        if self.get_relayed_file() == Some(file_id) {
            self.end_relay(now);
        }
        let (swarm_id, context) = (file_id.into(), &mut self.environment.create_context(now));
        for OpenRequest { peer, .. } in self.open_requests.take_requests(file_id) {
            context.send(peer, SwarmMessage::Close(swarm_id));
        }
        let Some(ActiveFile { mut exchange, discovery }) = self.files.remove(&swarm_id) else { return };
        while let Some(peer) = exchange.peers.last() {
            exchange.close_peer(peer.id, context);
        }
        context.uplink.remove_file(swarm_id);
        context.downlink.remove_file(swarm_id);
        context.budgets.remove_file(swarm_id);
        if let Some(discovery) = discovery {
            discovery.leave_coordinator(swarm_id, context);
        }
    }

    pub fn handle_message(&mut self, peer: DeviceId, message: SwarmMessage, now: Duration) {
        let context = &mut self.environment.create_context(now);
        match message {
            SwarmMessage::Open { file_id, is_reply, is_source, update }
                if !self.files.contains_key(&file_id.into()) =>
            {
                if is_reply || !update.offers.is_empty() || !update.answers.is_empty() {
                    return context.send(peer, SwarmMessage::Close(file_id.into()));
                }
                let (is_new_file, request) =
                    (!self.open_requests.contains_file(file_id), OpenRequest { peer, is_source, update });
                if let Some((refused_id, refused_peer)) = self.open_requests.insert_request(file_id, request, now) {
                    context.send(refused_peer, SwarmMessage::Close(refused_id.into()));
                }
                if is_new_file && self.open_requests.contains_file(file_id) {
                    context.actions.push_back(SwarmAction::LoadFile(file_id));
                }
            }
            SwarmMessage::Open { file_id, is_reply, is_source, update } => {
                self.update_exchange(file_id.into(), now, |exchange, context| {
                    exchange.handle_open(peer, is_reply, is_source, update, context);
                });
            }
            SwarmMessage::Update(swarm_id, _) if !self.files.contains_key(&swarm_id) => {
                context.send(peer, SwarmMessage::Close(swarm_id));
            }
            SwarmMessage::Update(swarm_id, update) => {
                self.update_exchange(swarm_id, now, |exchange, context| exchange.handle_update(peer, update, context));
            }
            SwarmMessage::Close(swarm_id) => {
                self.update_exchange(swarm_id, now, |exchange, _| exchange.remove_peer(peer));
            }
            SwarmMessage::Assignment(swarm_id, assignment) => match self.files.get_mut(&swarm_id) {
                Some(ActiveFile { exchange, discovery: Some(discovery) }) if exchange.is_fetching() => {
                    discovery.handle_assignment(exchange, peer, assignment, context);
                    exchange.advance(context);
                }
                _ => context.send(peer, SwarmMessage::Leave(swarm_id)),
            },
            // A visitor is too far from its own site to coordinate it, so that site turns to the next candidate.
            SwarmMessage::Announce { .. } | SwarmMessage::Importers { .. } | SwarmMessage::CountFetchers(_)
                if context.directory.find_visited_device().is_some() => {}
            SwarmMessage::Announce { swarm_id, import_weight, neighbour_count, report } => {
                if let Some(coordinator) = get_or_create_coordinator(&mut self.coordinators, swarm_id, peer) {
                    coordinator.handle_announce(peer, import_weight, neighbour_count, report.0, context);
                }
            }
            SwarmMessage::Importers { swarm_id, is_reply, table, fetcher_count } => {
                if let Some(coordinator) = get_or_create_coordinator(&mut self.coordinators, swarm_id, peer) {
                    coordinator.handle_table(peer, is_reply, table, fetcher_count, context);
                }
            }
            SwarmMessage::CountFetchers(swarm_id) => {
                let message = SwarmMessage::FetcherCount(swarm_id, self.count_fetchers(swarm_id));
                self.environment.create_context(now).send(peer, message);
            }
            SwarmMessage::FetcherCount(..) | SwarmMessage::Delta(..) => {}
            SwarmMessage::RequestRelays(file_id) => {
                self.coordinators
                    .entry(file_id.into())
                    .and_modify(|coordinator| coordinator.handle_relay_request(peer, file_id, context));
            }
            SwarmMessage::Recruit(recruitment) => self.handle_recruitment(peer, recruitment, now),
            SwarmMessage::Relaying { swarm_id, stripe, neighbour_count, report } => {
                self.coordinators.entry(swarm_id).and_modify(|coordinator| {
                    coordinator.renew_relay(peer, stripe, neighbour_count, report.0, context)
                });
            }
            SwarmMessage::Withdraw(swarm_id, index) => {
                self.update_exchange(swarm_id, now, |exchange, _| exchange.handle_withdrawal(peer, index));
            }
            SwarmMessage::Prioritize(swarm_id, indexes) => {
                self.update_exchange(swarm_id, now, |exchange, _| exchange.router.prioritize_pieces(indexes));
            }
            SwarmMessage::Request(swarm_id, pieces) => {
                self.update_exchange(swarm_id, now, |exchange, _| exchange.handle_request(peer, pieces));
            }
            SwarmMessage::Lacking(swarm_id, pieces) => {
                self.update_exchange(swarm_id, now, |exchange, _| exchange.handle_lacking_pieces(peer, &pieces));
            }
            SwarmMessage::LinkReports(reports) => budget::handle_reports(peer, *reports, context),
            SwarmMessage::LinkGrants(grants) => budget::handle_grants(peer, *grants, context),
            SwarmMessage::Leave(swarm_id) => {
                self.coordinators.entry(swarm_id).and_modify(|coordinator| coordinator.remove_device(peer));
            }
        }
    }

    /// Returns whether the piece is needed. If so, the driver must verify it, and then call
    /// [`Self::handle_stored_pieces`] or [`Self::handle_invalid_piece`].
    pub fn handle_piece(&mut self, peer: DeviceId, header: &PieceHeader, now: Duration) -> bool {
        self.update_exchange(header.swarm_id, now, |exchange, context| exchange.handle_piece(peer, header, context))
            == Some(true)
    }

    /// Reports pieces that were verified or sealed, and written.
    pub fn handle_stored_pieces(&mut self, swarm_id: SwarmId, indexes: impl IntoIterator<Item = u32>, now: Duration) {
        for index in indexes {
            self.files.entry(swarm_id).and_modify(|file| file.exchange.add_stored_piece(index, now));
            self.record_relayed_piece(swarm_id, index, now);
        }
        self.update_exchange(swarm_id, now, |_, _| ());
    }

    pub fn handle_invalid_piece(&mut self, swarm_id: SwarmId, peer: DeviceId, index: u32, now: Duration) {
        self.update_exchange(swarm_id, now, |exchange, context| exchange.handle_invalid_piece(peer, index, context));
    }

    pub fn handle_piece_sent(&mut self, swarm_id: SwarmId, peer: DeviceId, index: u32, now: Duration) {
        self.update_exchange(swarm_id, now, |exchange, _| exchange.handle_piece_sent(peer, index));
    }

    pub fn handle_disconnect(&mut self, peer: DeviceId, now: Duration) {
        let context = &mut self.environment.create_context(now);
        self.open_requests.remove_peer(peer);
        self.coordinators.values_mut().for_each(|coordinator| coordinator.handle_disconnect(peer, now));
        for ActiveFile { exchange, discovery } in self.files.values_mut() {
            discovery.iter_mut().for_each(|discovery| discovery.rendezvous.handle_disconnect(peer, now));
            if exchange.remove_peer(peer).is_some() {
                exchange.advance(context);
            }
        }
        context.links.remove_link(peer);
        context.budgets.handle_disconnect(peer, now);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.update_relay(now);
        let context = &mut self.environment.create_context(now);
        self.coordinators.retain(|_, coordinator| {
            coordinator.handle_tick(context);
            !coordinator.is_empty()
        });
        let (upload_rate, download_rate) = (context.uplink.rate().get_rate(now), context.downlink.rate().get_rate(now));
        let is_duplex = upload_rate.min(download_rate) > upload_rate.max(download_rate) / MAX_DUPLEX_RATIO;
        context.uplink.handle_tick(is_duplex, now);
        context.downlink.handle_tick(is_duplex, now);
        budget::handle_tick(context);
        let download_count = self.files.values().filter(|file| file.exchange.is_fetching()).count();
        for ActiveFile { exchange, discovery } in self.files.values_mut() {
            exchange.handle_tick(download_count, context);
            if let Some(discovery) = discovery.take_if(|_| !exchange.is_fetching()) {
                discovery.handle_completion(exchange.swarm_id, context);
                context.budgets.end_download(exchange.swarm_id);
            }
            discovery.iter_mut().for_each(|discovery| discovery.advance(exchange, context));
            exchange.advance(context);
        }
    }

    fn update_exchange<T>(
        &mut self,
        swarm_id: SwarmId,
        now: Duration,
        update: impl FnOnce(&mut Exchange, &mut Context<'_>) -> T,
    ) -> Option<T> {
        let context = &mut self.environment.create_context(now);
        let exchange = &mut self.files.get_mut(&swarm_id)?.exchange;
        let result = update(exchange, context);
        exchange.advance(context);
        Some(result)
    }
}

/// Returns whether the total of `usage` is below `limit`, and the part of `peer` below its share of `limit`.
fn has_room(usage: impl Iterator<Item = (DeviceId, usize)>, peer: DeviceId, limit: usize) -> bool {
    let (total, peer_total) = usage.fold((0, 0), |(total, peer_total), (device, amount)| {
        (total + amount, peer_total + if device == peer { amount } else { 0 })
    });
    total < limit && peer_total < limit / PEER_SHARE_DIVISOR
}

fn get_or_create_coordinator(
    coordinators: &mut BTreeMap<SwarmId, Coordinator>,
    swarm_id: SwarmId,
    peer: DeviceId,
) -> Option<&mut Coordinator> {
    let has_room = coordinators.contains_key(&swarm_id)
        || has_room(
            coordinators.values().map(|coordinator| (coordinator.creator, 1)),
            peer,
            MAX_COORDINATED_FILE_COUNT,
        );
    has_room.then(|| coordinators.entry(swarm_id).or_insert_with(|| Coordinator::new(swarm_id, peer)))
}
