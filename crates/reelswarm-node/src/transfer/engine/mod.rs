//! The task that drives the swarm state machine: it passes messages, pieces and commands in, and executes the actions.
//! It never blocks.

mod availability;
mod batching;
mod copy_loader;
mod file_table;
mod memory;
mod session_events;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use reelswarm_crypto::{DeviceId, PieceLayout, TAG_BYTES};
use reelswarm_proto::swarm::{PieceHeader, SwarmAction, SwarmId, SwarmMessage, TICK_INTERVAL};
use reelswarm_proto::transfer::{FileUse, ReaderId};
use reelswarm_store::PieceCopy;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use self::batching::EventBatcher;
use self::copy_loader::CopyLoader;
use self::file_table::FileTable;
use self::session_events::handle_session_event;
use super::claimed_piece::ClaimedPiece;
use super::delta::{advance_negotiation, send_notice};
use super::fetcher_count::CountRequests;
use super::open_file::OpenFile;
use super::piece_io::{ReceivedPiece, queue_piece};
use super::reader::ReaderGuard;
use super::relay::{RelayDriver, RelayEvent};
use super::session::{Session, SessionEvent, SessionGuard};
use super::stall_monitor::StallMonitor;
use super::storage::Target;
use super::{JobClasses, Phase, Transfers};
use crate::replica::FileAvailability;
use crate::transport::{SwarmEvent, TransportStatistics};

/// How soon placement learns of a new zone, rate or rate limit.
const LINK_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The channel has no bound of its own: each event ends a piece, a load or a command, and those are bounded.
pub type EngineSender = mpsc::UnboundedSender<EngineEvent>;

/// This device's own count, and the reply of each likely coordinator, best rank first within a site. The channel of an
/// unreachable device is closed.
type FetcherCounts = (u32, Vec<(DeviceId, oneshot::Receiver<u32>)>);

pub enum EngineEvent {
    Acquire {
        availability: FileAvailability,
        sources: Vec<PieceCopy>,
        target: Arc<Target>,
        file_use: FileUse,
        reply: oneshot::Sender<SessionGuard>,
    },
    OpenReader {
        availability: FileAvailability,
        sources: Vec<PieceCopy>,
        layout: PieceLayout,
        file_use: FileUse,
        reply: oneshot::Sender<ReaderGuard>,
    },
    Availability(Vec<(FileAvailability, Phase)>),
    SetJobClasses(JobClasses),
    Loaded(FileAvailability, Vec<PieceCopy>),
    CountFetchers(SwarmId, oneshot::Sender<FetcherCounts>),
    Session(Arc<Session>, SessionEvent),
    Relay(RelayEvent),
    ListChangedSessions(oneshot::Sender<Vec<Arc<Session>>>),
}

pub struct Engine {
    table: FileTable,
    relay: RelayDriver,
    loader: CopyLoader,
    count_requests: CountRequests,
    batcher: EventBatcher,
    stall_monitor: StallMonitor,
}

impl Engine {
    pub fn new(transfers: Transfers) -> Self {
        let (loader, count_requests, batcher, stall_monitor) = Default::default();
        let (table, relay) = (FileTable::new(transfers.clone()), RelayDriver::new(transfers));
        Self { table, relay, loader, count_requests, batcher, stall_monitor }
    }

    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<EngineEvent>,
        mut network: mpsc::Receiver<SwarmEvent>,
    ) {
        let (start_time, mut ticks) = (Instant::now(), tokio::time::interval(TICK_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut link_reports = tokio::time::interval(LINK_REPORT_INTERVAL);
        link_reports.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(event) = events.recv() => {
                    self.table.now = start_time.elapsed();
                    self.handle_event(event);
                }
                Some(event) = network.recv() => {
                    self.table.now = start_time.elapsed();
                    self.handle_network_event(event);
                }
                _ = ticks.tick(), if !self.table.swarm.is_idle() => {
                    self.table.now = start_time.elapsed();
                    self.handle_tick();
                }
                _ = link_reports.tick() => self.table.report_link(),
            }
            let has_backlog = network.capacity() == 0;
            for event in (0..events.len()).map_while(|_| events.try_recv().ok()) {
                self.handle_event(event);
            }
            for event in (0..network.len()).map_while(|_| network.try_recv().ok()) {
                self.handle_network_event(event);
            }
            self.loader.load_requested_files(&self.table);
            while let Some(action) = self.table.swarm.poll_action() {
                self.execute_action(action);
            }
            if self.table.swarm.is_idle() {
                self.stall_monitor = StallMonitor::default();
            }
            if let Some(delay) = self.batcher.get_delay().filter(|_| !has_backlog) {
                tokio::time::sleep(delay).await;
            }
        }
    }

    fn handle_network_event(&mut self, event: SwarmEvent) {
        self.batcher.record_event();
        let (peer, result) = match event {
            SwarmEvent::Disconnected(peer) => {
                self.count_requests.remove_peer(peer);
                self.table.files.values_mut().for_each(|file| file.negotiation.remove_peer(peer));
                return self.table.swarm.handle_disconnect(peer, self.table.now);
            }
            SwarmEvent::Message(peer, bytes) => {
                (peer, postcard::from_bytes(&bytes).map(|message| self.handle_message(peer, message)))
            }
            SwarmEvent::Piece { peer, header, payload, payload_hash } => (
                peer,
                ReceivedPiece::decode(peer, &header, payload, payload_hash)
                    .map(|(header, piece)| self.handle_piece(&header, piece)),
            ),
        };
        if let Err(error) = result {
            tracing::debug!(%peer, %error, "ignored a swarm message that is malformed or of a later version");
        }
    }

    fn handle_message(&mut self, peer: DeviceId, message: SwarmMessage) {
        self.table.transfers.context.transport.charge_peer(peer, message.compute_cost());
        if let SwarmMessage::FetcherCount(swarm_id, count) = message {
            self.count_requests.handle_reply(swarm_id, peer, count);
        }
        if let SwarmMessage::Prioritize(swarm_id, indexes) = &message
            && let Some(file) = self.table.files.get(swarm_id)
        {
            file.session.seal_order.lock().prioritize_pieces(indexes.clone());
        }
        if let &SwarmMessage::Close(swarm_id) = &message {
            self.table.files.entry(swarm_id).and_modify(|file| file.negotiation.remove_peer(peer));
        }
        if let SwarmMessage::Delta(swarm_id, notice) = &message
            && let Some(file) = self.table.files.get_mut(swarm_id)
        {
            file.negotiation.handle_notice(peer, *notice.clone());
            advance_negotiation(file, &self.table.transfers, &mut self.table.swarm, self.table.now);
        }
        self.send_notice_with_open(peer, &message);
        self.table.swarm.handle_message(peer, message, self.table.now);
    }

    /// A peer drops a notice until it has opened the file, so the notice also answers the peer's `Open`.
    fn send_notice_with_open(&self, peer: DeviceId, message: &SwarmMessage) {
        if let &SwarmMessage::Open { file_id, .. } = message
            && let Some(file) = self.table.files.get(&file_id.into())
        {
            send_notice(file, &self.table.transfers, [peer]);
        }
    }

    fn handle_piece(&mut self, header: &PieceHeader, piece: ReceivedPiece) {
        let (peer, payload_bytes) = (piece.peer, piece.ciphertext.len());
        self.table.transfers.context.transport.charge_peer(peer, header.compute_cost());
        let session = self.table.files.get(&header.swarm_id).map(|file| &file.session);
        let layout = session.map(|session| session.storage.layout()).or(self.relay.get_layout(header.swarm_id));
        if session.is_some_and(|session| session.recipes.get().is_some()) {
            self.table.swarm.record_received_payload(header.swarm_id, payload_bytes);
        }
        if layout.is_some_and(|layout| payload_bytes <= layout.piece_bytes() + TAG_BYTES)
            && self.table.swarm.handle_piece(peer, header, self.table.now)
        {
            match session {
                Some(session) => queue_piece(session, piece),
                None => self.relay.start_verification(piece),
            }
        }
    }

    fn handle_event(&mut self, event: EngineEvent) {
        self.batcher.record_event();
        match event {
            EngineEvent::Acquire { availability, sources, target, file_use, reply } => {
                // Each finished command leaves its copy open for serving, so a burst of them would use up the descriptors.
                self.table.close_excess_files();
                let session = self.table.open_file(
                    &availability,
                    target.copy.layout(),
                    sources,
                    Some(file_use),
                    Some(target.clone()),
                );
                // If the command was cancelled, the guard is dropped here and releases the session.
                let _ = reply.send(SessionGuard { session, target, file_use });
            }
            EngineEvent::OpenReader { availability, sources, layout, file_use, reply } => {
                self.table.close_excess_files();
                let session = self.table.open_file(&availability, layout, sources, Some(file_use), None);
                let reader_id = ReaderId(rand::random());
                handle_session_event(&mut self.table, &session, SessionEvent::RangesRequested(reader_id, Vec::new()));
                let _ = reply.send(ReaderGuard { session, reader_id, file_use });
            }
            EngineEvent::Availability(files) => {
                self.table.availability.finish_query();
                files.iter().for_each(|(availability, phase)| self.table.handle_availability(availability, *phase));
            }
            EngineEvent::SetJobClasses(classes) => self.table.set_job_classes(classes),
            EngineEvent::Loaded(availability, copies) => {
                self.loader.handle_load(&mut self.table, &availability, copies)
            }
            EngineEvent::Session(session, event) => handle_session_event(&mut self.table, &session, event),
            EngineEvent::Relay(event) => self.relay.handle_event(event, &mut self.table.swarm, self.table.now),
            EngineEvent::CountFetchers(swarm_id, reply) => {
                let coordinators = self.table.swarm.request_fetcher_counts(swarm_id, self.table.now);
                let replies = self.count_requests.add_requests(swarm_id, coordinators);
                let _ = reply.send((self.table.swarm.count_fetchers(swarm_id), replies));
            }
            EngineEvent::ListChangedSessions(reply) => {
                let changed_files = self.table.files.values().filter(|file| file.downloaded_bytes > 0);
                let _ = reply.send(changed_files.map(|file| file.session.clone()).collect());
            }
        }
    }

    fn handle_tick(&mut self) {
        let transport = &self.table.transfers.context.transport;
        let TransportStatistics { sent_piece_bytes, received_piece_bytes, .. } = transport.get_statistics();
        if self.stall_monitor.handle_tick(SystemTime::now(), sent_piece_bytes + received_piece_bytes) {
            transport.disconnect_all();
        }
        self.batcher.handle_tick();
        self.relay.start_due_check(self.table.now);
        self.table.handle_tick();
    }

    fn execute_action(&mut self, action: SwarmAction) {
        let context = &self.table.transfers.context;
        match action {
            SwarmAction::Send { peer, message } => {
                self.send_notice_with_open(peer, &message);
                context.transport.send_swarm(peer, postcard::to_stdvec(&message).expect("a message is serializable"));
            }
            SwarmAction::LoadRelayedFile(file_id) => self.relay.start_lookup(file_id, RelayEvent::Loaded),
            SwarmAction::DropRelayedPiece(index) => self.relay.remove_piece(index),
            SwarmAction::EndRelay => self.relay.end_relay(),
            SwarmAction::SendPiece { peer, header, .. } if self.relay.get_layout(header.swarm_id).is_some() => {
                self.relay.send_piece(peer, header);
            }
            SwarmAction::SendPiece { peer, header, .. } => {
                let Some(OpenFile { session, negotiation, .. }) = self.table.files.get(&header.swarm_id) else {
                    return;
                };
                let piece =
                    ClaimedPiece::new(session.clone(), peer, negotiation.select_form(peer, header.index), header);
                context.transport.send_piece(peer, session.storage.layout().piece_bytes(), Arc::new(piece));
            }
            // `load_requested_files` opens it when it has a slot.
            SwarmAction::LoadFile(_) => {}
        }
    }
}
