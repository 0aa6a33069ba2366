//! The model of the daemon around one production [`Swarm`]: its jobs, sealing, and piece reads and writes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_proto::link::FRAME_HEADER_BYTES;
use reelswarm_proto::swarm::{
    LearnedLink, MAX_IDLE_TIME, PieceHeader, PriorityRanges, Role, Swarm, SwarmAction, SwarmMessage, TICK_INTERVAL,
    TrafficClass, ZoneId,
};

use crate::disk::Disk;
use crate::group::{Directory, Group, to_device_id, to_node};
use crate::network::{Frame, Network, NodeState, PeerEvent};
use crate::plan::{Environment, Plan, RateLimits, Viewing};
use crate::report::{FetchReport, PROGRESS_STEP_COUNT, RelayReport, Report};
use crate::schedule::Schedule;
use crate::to_duration;
use crate::viewer::Viewer;

const SIGNATURE_BYTES: usize = 64;
/// The daemon seals one piece on each core at a time.
const SEAL_WORKER_COUNT: usize = 4;
/// The job queue runs this many fetches at a time, if their holders differ. Replica fetches are not jobs.
const MAX_ACTIVE_JOB_COUNT: usize = 8;
/// A probed device that completes the file before the replica pins it after this time.
const CACHED_COPY_DELAY_S: f64 = 1.0;

pub enum DaemonEvent {
    Tick,
    SetState(NodeState),
    Share { file_index: usize },
    Fetch { file_index: usize, class: TrafficClass },
    Play { file_index: usize, viewing: Viewing },
    Buffered { index: u32 },
    Played { file_index: usize },
    Sealed { file_index: usize, indexes: Vec<u32> },
    Stored { file_index: usize, index: u32 },
    Relayed { file_index: usize, index: u32, relay_number: usize },
    Loaded { file_index: usize, peer: usize, header: Box<PieceHeader> },
    Committed { file_index: usize },
}

/// The inputs and outputs of one event.
pub struct Context<'a> {
    pub now: Duration,
    pub now_s: f64,
    pub group: &'a Group,
    pub environment: &'a Environment,
    pub network: &'a mut Network,
    pub schedule: &'a mut Schedule<(usize, DaemonEvent)>,
}

/// A file that this node shares or fetches.
#[derive(Default)]
struct LocalCopy {
    /// `None` for the sharer, and once every piece is stored.
    fetch_class: Option<TrafficClass>,
    /// It writes a sealed copy, besides any output.
    is_replica: bool,
    /// Whether the swarm has the file.
    is_open: bool,
    is_stored: Vec<bool>,
    stored_count: usize,
    /// By piece, for [`Disk::is_cached`]. Empty if the disk is unlimited.
    write_offsets: Vec<u64>,
    last_piece_time: Duration,
    /// By piece, when the sharer first sent it. Empty on other nodes.
    first_send_times_s: Vec<Option<f64>>,
    /// The sharer has sealed every earlier piece. It seals those of `seal_priorities` first.
    seal_index: u32,
    seal_priorities: PriorityRanges,
    report: FetchReport,
}

impl LocalCopy {
    fn is_job(&self) -> bool {
        self.fetch_class > Some(TrafficClass::Replica)
    }
}

pub struct Daemon {
    node: usize,
    swarm: Swarm<Directory>,
    /// By file index.
    copies: BTreeMap<usize, LocalCopy>,
    /// With the index of its file.
    viewer: Option<(usize, Viewer)>,
    disk: Option<Disk>,
    /// The configured limits. The network enforces them.
    rate_limits: RateLimits,
    rng: StdRng,
    message_count: usize,
    /// The number of relays that have ended.
    relay_number: usize,
    relay_report: RelayReport,
}

impl Daemon {
    pub fn new(plan: &Plan, group: &Arc<Group>, node: usize, rng: &mut StdRng) -> Self {
        let mut swarm = Swarm::new(
            to_device_id(node),
            Directory { group: group.clone(), node, limits: plan.get_traffic_limits(node) },
            StdRng::from_rng(rng),
        );
        if let Some(zone) = plan.remembered_zones.get(&node) {
            swarm.set_learned_link(LearnedLink { zone: ZoneId(*zone), ..LearnedLink::default() });
        }
        Self {
            node,
            swarm,
            copies: BTreeMap::new(),
            viewer: None,
            disk: plan.disks.get(&node).map(|rates| Disk::new(*rates, &plan.environment)),
            rate_limits: plan.rate_limits.get(&node).copied().unwrap_or_default(),
            rng: StdRng::from_rng(rng),
            message_count: 0,
            relay_number: 0,
            relay_report: RelayReport::default(),
        }
    }

    pub fn handle_event(&mut self, event: DaemonEvent, context: &mut Context<'_>) {
        match event {
            DaemonEvent::Tick => self.handle_tick(context),
            DaemonEvent::SetState(state) => context.network.set_node_state(self.node, state, context.now_s),
            DaemonEvent::Share { file_index } => {
                let copy = self.create_copy(file_index, context);
                copy.first_send_times_s = vec![None; copy.is_stored.len()];
                self.open_copy(file_index, context);
                self.seal_pieces(file_index, &[], context);
            }
            DaemonEvent::Fetch { file_index, class } => {
                let copy = self.create_copy(file_index, context);
                if copy.stored_count < copy.is_stored.len() {
                    copy.is_replica |= class <= TrafficClass::Replica;
                    copy.fetch_class = copy.fetch_class.max(Some(class));
                    self.select_fetches(context);
                }
            }
            DaemonEvent::Play { file_index, viewing } => {
                let viewer = Viewer::start(&context.group.files[file_index], viewing, &mut self.swarm, context.now);
                self.viewer = Some((file_index, viewer));
            }
            DaemonEvent::Buffered { index } => {
                self.viewer.iter_mut().for_each(|(_, viewer)| viewer.store_piece(index, &mut self.swarm, context.now))
            }
            DaemonEvent::Played { file_index } => {
                self.swarm.remove_file(context.group.files[file_index].file_id, context.now)
            }
            DaemonEvent::Sealed { file_index, indexes } => {
                self.seal_pieces(file_index, &indexes, context);
                self.handle_stored_pieces(file_index, &indexes, context);
            }
            DaemonEvent::Stored { file_index, index } => self.handle_stored_pieces(file_index, &[index], context),
            DaemonEvent::Relayed { file_index, index, relay_number } if relay_number == self.relay_number => {
                self.relay_report.downloaded_count += 1;
                self.swarm.handle_stored_pieces(context.group.files[file_index].swarm_id, [index], context.now);
            }
            DaemonEvent::Relayed { .. } => {}
            DaemonEvent::Loaded { file_index, peer, header } => self.send_piece(file_index, peer, header, context),
            DaemonEvent::Committed { file_index } => {
                self.get_copy(file_index).report.completion_s = Some(context.now_s)
            }
        }
        self.execute_actions(context);
    }

    pub fn handle_peer_event(&mut self, peer: usize, event: PeerEvent, context: &mut Context<'_>) {
        let (device, now) = (to_device_id(peer), context.now);
        match event {
            PeerEvent::Disconnected => self.swarm.handle_disconnect(device, now),
            PeerEvent::Message(message) => {
                if let SwarmMessage::Prioritize(swarm_id, indexes) = &*message
                    && let Some(copy) = self.copies.get_mut(&context.group.get_file_index(*swarm_id))
                {
                    copy.seal_priorities.insert_range(indexes.clone());
                }
                self.swarm.handle_message(device, *message, now)
            }
            PeerEvent::Piece(header) => self.handle_piece(peer, &header, context),
            PeerEvent::PieceSent(swarm_id, index) => {
                if let Some(copy) = self.copies.get_mut(&context.group.get_file_index(swarm_id)) {
                    copy.last_piece_time = now;
                    copy.report.uploaded_count += 1;
                    if let Some(time_s) = copy.first_send_times_s.get_mut(index as usize) {
                        time_s.get_or_insert(context.now_s);
                    }
                } else if self.viewer.is_none() {
                    self.relay_report.uploaded_count += 1;
                }
                self.swarm.handle_piece_sent(swarm_id, device, index, now);
            }
        }
        self.execute_actions(context);
    }

    pub fn add_to_report(&self, group: &Group, is_killed: bool, report: &mut Report) {
        report.message_count += self.message_count;
        report.relays.extend((self.relay_report != RelayReport::default()).then_some((self.node, self.relay_report)));
        if let Some((file_index, viewer)) = &self.viewer {
            report.shares[*file_index].viewings.insert(self.node, viewer.report);
        }
        for (&file_index, copy) in &self.copies {
            let share = &mut report.shares[file_index];
            if group.files[file_index].sharer == self.node {
                share.sharer_copies = f64::from(copy.report.uploaded_count) / f64::from(share.piece_count);
                share.source_finish_s =
                    copy.first_send_times_s.iter().try_fold(0.0, |last_s, time_s| Some(f64::max(last_s, (*time_s)?)));
            } else if !is_killed {
                share.fetches.insert(self.node, copy.report.clone());
                if let Some(completion_s) = copy.report.completion_s
                    && group.files[file_index].candidates.contains(&self.node)
                {
                    let pin_s = completion_s + if share.replica == Some(self.node) { 0.0 } else { CACHED_COPY_DELAY_S };
                    share.saved_s = Some(share.saved_s.map_or(pin_s, |saved_s| saved_s.min(pin_s)));
                }
            }
        }
    }

    fn schedule_event(&self, time_s: f64, event: DaemonEvent, context: &mut Context<'_>) {
        context.schedule.push(to_duration(time_s), (self.node, event));
    }

    fn get_copy(&mut self, file_index: usize) -> &mut LocalCopy {
        self.copies.get_mut(&file_index).expect("only a shared or fetched file has events")
    }

    fn create_copy(&mut self, file_index: usize, context: &Context<'_>) -> &mut LocalCopy {
        let piece_count = context.group.files[file_index].layout.piece_count() as usize;
        self.copies.entry(file_index).or_insert_with(|| LocalCopy {
            is_stored: vec![false; piece_count],
            write_offsets: vec![0; if self.disk.is_some() { piece_count } else { 0 }],
            ..LocalCopy::default()
        })
    }

    fn open_copy(&mut self, file_index: usize, context: &Context<'_>) {
        let (file, copy) = (&context.group.files[file_index], self.get_copy(file_index));
        (copy.is_open, copy.last_piece_time) = (true, context.now);
        let indexes = Vec::from_iter((0..file.layout.piece_count()).filter(|index| copy.is_stored[*index as usize]));
        let role = copy.fetch_class.map_or(Role::Source, Role::Fetcher);
        self.swarm.add_file(file.file_id, file.layout, &indexes, role, context.now);
    }

    fn close_copies(&mut self, should_close: impl Fn(&LocalCopy) -> bool, context: &Context<'_>) {
        for (file_index, copy) in self.copies.iter_mut().filter(|(_, copy)| copy.is_open && should_close(copy)) {
            copy.is_open = false;
            self.swarm.remove_file(context.group.files[*file_index].file_id, context.now);
        }
    }

    /// Starts every replica fetch, and the jobs that the job queue has room for.
    fn select_fetches(&mut self, context: &Context<'_>) {
        let mut fetches =
            Vec::from_iter(self.copies.iter().filter_map(|(index, copy)| Some((*index, copy.fetch_class?))));
        fetches.sort_by_key(|(_, class)| Reverse(*class));
        for (rank, &(file_index, class)) in fetches.iter().enumerate() {
            let copy = &self.copies[&file_index];
            let class = if copy.is_job() && class < fetches[0].1 { TrafficClass::Repair } else { class };
            if !copy.is_open && (!copy.is_job() || rank < MAX_ACTIVE_JOB_COUNT) {
                self.open_copy(file_index, context);
            }
            self.swarm.set_traffic_class(context.group.files[file_index].swarm_id, class, context.now);
        }
    }

    fn handle_tick(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        context.schedule.push(now + TICK_INTERVAL, (self.node, DaemonEvent::Tick));
        if !self.swarm.is_idle() && context.network.get_node_state(self.node) == NodeState::Awake {
            self.close_copies(|copy| copy.fetch_class.is_none() && now > copy.last_piece_time + MAX_IDLE_TIME, context);
            self.swarm.handle_tick(now);
            if let Some((file_index, viewer)) = &mut self.viewer {
                viewer.read_pieces(&mut self.swarm, now);
                if viewer.report.is_finished {
                    context.schedule.push(now, (self.node, DaemonEvent::Played { file_index: *file_index }));
                }
            }
            for (file_index, copy) in &mut self.copies {
                if let Some(bottleneck) = self.swarm.get_bottleneck(context.group.files[*file_index].swarm_id) {
                    *copy.report.bottlenecks_s.entry(bottleneck).or_default() += TICK_INTERVAL.as_secs_f64();
                }
            }
            let mean_pause_s = context.environment.pause_ms / 1e3;
            if self.rng.random::<f64>() * mean_pause_s
                < context.environment.pause_fraction * TICK_INTERVAL.as_secs_f64()
            {
                let pause_s = sample_exponential(mean_pause_s, &mut self.rng);
                context.network.router.pause_links(self.node, pause_s, context.now_s);
            }
        }
    }

    /// `sealed_indexes` are about to be stored.
    fn seal_pieces(&mut self, file_index: usize, sealed_indexes: &[u32], context: &mut Context<'_>) {
        let (layout, copy, mut indexes) =
            (context.group.files[file_index].layout, self.get_copy(file_index), Vec::new());
        while indexes.len() < SEAL_WORKER_COUNT && copy.seal_index < layout.piece_count() {
            let is_pending = |index: u32| {
                copy.is_stored.get(index as usize) == Some(&false)
                    && !sealed_indexes.contains(&index)
                    && !indexes.contains(&index)
            };
            let index = copy.seal_priorities.find_piece(is_pending, |_| true).unwrap_or(copy.seal_index);
            copy.seal_index += u32::from(index == copy.seal_index);
            if is_pending(index) {
                indexes.push(index);
            }
        }
        let byte_count = indexes.len() * layout.piece_bytes();
        let mut end_s = context.now_s + byte_count as f64 * context.environment.seal_ms_per_mb / 1e9;
        if let Some(disk) = &mut self.disk {
            end_s =
                end_s.max(disk.read_bytes(byte_count, context.now_s)).max(disk.write_bytes(byte_count, context.now_s));
        }
        if !indexes.is_empty() {
            self.schedule_event(end_s, DaemonEvent::Sealed { file_index, indexes }, context);
        }
    }

    fn handle_piece(&mut self, peer: usize, header: &PieceHeader, context: &mut Context<'_>) {
        let (file_index, index) = (context.group.get_file_index(header.swarm_id), header.index);
        let is_needed = self.swarm.handle_piece(to_device_id(peer), header, context.now);
        let piece_bytes = context.group.files[file_index].layout.ciphertext_len(index);
        let mean_delay_s = piece_bytes as f64 * context.environment.store_ms_per_mb / 1e9;
        if is_needed && self.swarm.get_relayed_file().is_some() {
            let end_s = context.now_s + sample_exponential(mean_delay_s, &mut self.rng);
            let event = DaemonEvent::Relayed { file_index, index, relay_number: self.relay_number };
            return self.schedule_event(end_s, event, context);
        }
        if is_needed && self.viewer.as_ref().is_some_and(|viewer| viewer.0 == file_index) {
            let end_s = context.now_s + sample_exponential(mean_delay_s, &mut self.rng);
            return self.schedule_event(end_s, DaemonEvent::Buffered { index }, context);
        }
        let Some(copy) = self.copies.get_mut(&file_index) else { return };
        copy.report.imported_count += u32::from(context.group.node_sites[peer] != context.group.node_sites[self.node]);
        if !is_needed {
            copy.report.duplicate_count += 1;
            return;
        }
        let mut end_s = context.now_s + sample_exponential(mean_delay_s, &mut self.rng);
        if let Some(disk) = &mut self.disk {
            copy.write_offsets[index as usize] = disk.written_bytes();
            let target_count = usize::from(copy.is_replica) + usize::from(copy.is_job());
            end_s = end_s.max(disk.write_bytes(piece_bytes * target_count.max(1), context.now_s));
            disk.queue_read_back(piece_bytes);
        }
        self.schedule_event(end_s, DaemonEvent::Stored { file_index, index }, context);
    }

    fn handle_stored_pieces(&mut self, file_index: usize, indexes: &[u32], context: &mut Context<'_>) {
        self.swarm.handle_stored_pieces(context.group.files[file_index].swarm_id, indexes.iter().copied(), context.now);
        let copy = self.get_copy(file_index);
        copy.last_piece_time = context.now;
        for &index in indexes {
            copy.stored_count += usize::from(!std::mem::replace(&mut copy.is_stored[index as usize], true));
        }
        copy.report.progress_s.resize(copy.stored_count * PROGRESS_STEP_COUNT / copy.is_stored.len(), context.now_s);
        if copy.stored_count == copy.is_stored.len() && copy.fetch_class.take().is_some() {
            let sync_end_s = self.disk.as_ref().map_or(context.now_s, |disk| disk.compute_sync_end_s(context.now_s));
            let end_s = sync_end_s + context.environment.commit_delay_ms / 1e3;
            self.schedule_event(end_s, DaemonEvent::Committed { file_index }, context);
            self.select_fetches(context);
        }
    }

    fn execute_actions(&mut self, context: &mut Context<'_>) {
        while let Some(action) = self.swarm.poll_action() {
            match action {
                SwarmAction::Send { peer, message } => {
                    self.message_count += 1;
                    let (frame_bytes, frame) = (measure_frame(&message), Frame::Message(Box::new(message)));
                    context.network.send_frame(self.node, to_node(peer), frame_bytes, frame, context.now_s);
                }
                SwarmAction::SendPiece { peer, header, .. } => {
                    self.load_piece(to_node(peer), Box::new(header), context)
                }
                SwarmAction::LoadRelayedFile(file_id) => {
                    let file_index = context.group.get_file_index(file_id.into());
                    let may_relay = context.environment.allows_relays
                        && self.rate_limits.lan_mbit_s == 0.0
                        && !self.copies.contains_key(&file_index);
                    let layout = may_relay.then_some(context.group.files[file_index].layout);
                    self.swarm.start_relay(layout, context.now);
                }
                SwarmAction::DropRelayedPiece(_) => {}
                SwarmAction::EndRelay => self.relay_number += 1,
                SwarmAction::LoadFile(file_id) => {
                    let file_index = context.group.get_file_index(file_id.into());
                    match self.copies.get(&file_index) {
                        Some(copy) if copy.fetch_class.is_none() => self.open_copy(file_index, context),
                        _ => self.swarm.remove_file(file_id, context.now),
                    }
                }
            }
        }
    }

    fn load_piece(&mut self, peer: usize, header: Box<PieceHeader>, context: &mut Context<'_>) {
        let file_index = context.group.get_file_index(header.swarm_id);
        match (&mut self.disk, self.copies.get(&file_index)) {
            (Some(disk), Some(copy)) if !disk.is_cached(copy.write_offsets[header.index as usize]) => {
                let end_s = disk.read_bytes(context.group.files[file_index].layout.piece_bytes(), context.now_s);
                self.schedule_event(end_s, DaemonEvent::Loaded { file_index, peer, header }, context);
            }
            _ => self.send_piece(file_index, peer, header, context),
        }
    }

    fn send_piece(&self, file_index: usize, peer: usize, header: Box<PieceHeader>, context: &mut Context<'_>) {
        let payload_bytes = FRAME_HEADER_BYTES + context.group.files[file_index].layout.ciphertext_len(header.index);
        let frame_bytes = measure_frame(&header) + SIGNATURE_BYTES + payload_bytes;
        context.network.send_frame(self.node, peer, frame_bytes, Frame::Piece(header), context.now_s);
    }
}

fn sample_exponential(mean: f64, rng: &mut StdRng) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}

fn measure_frame(value: &impl serde::Serialize) -> usize {
    FRAME_HEADER_BYTES + postcard::experimental::serialized_size(value).expect("a message is serializable")
}
