//! The task that drives the swarm state machine. It never blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use reelswarm_crypto::{DeviceId, FileId, PieceLayout, TAG_BYTES};
use reelswarm_proto::swarm::{
    DeltaMode, MAX_IDLE_TIME, PieceHeader, Swarm, SwarmAction, SwarmId, SwarmMessage, TICK_INTERVAL,
};
use reelswarm_proto::transfer::{ExchangeChange, FileUse, ReaderId, StepFailure};
use reelswarm_store::{PieceCopy, PooledBuffer};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior};

use super::claimed_piece::ClaimedPiece;
use super::delta::{advance_negotiation, send_notice};
use super::directory::LogDirectory;
use super::error::StepError;
use super::open_file::OpenFile;
use super::piece_cache::CacheCapacity;
use super::piece_io::{ReceivedPiece, queue_piece};
use super::reader::ReaderGuard;
use super::relay::{RelayDriver, RelayEvent};
use super::serving_slots::{ServedFile, ServingSlots};
use super::session::{PieceVerdict, Session, SessionEvent, SessionGuard};
use super::stall_monitor::StallMonitor;
use super::storage::Target;
use super::{JobClasses, Phase, Transfers};
use crate::error::NodeError;
use crate::replica::FileAvailability;
use crate::transport::{SwarmEvent, TransportStatistics};

/// Above this many events in a tick, which is about 2 Gbit/s, events are handled in batches with `BATCH_DELAY` between
/// them. One wakeup and one packet of messages then serve many pieces. A window holds far more than that delay.
const BATCHING_EVENT_COUNT: usize = 300;
const BATCH_DELAY: Duration = Duration::from_millis(1);
/// The memory of the pieces that are kept only for readers, in all files together.
const MAX_READER_BYTES: usize = 64 << 20;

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
    transfers: Transfers,
    swarm: Swarm<LogDirectory>,
    files: BTreeMap<SwarmId, OpenFile>,
    relay: RelayDriver,
    count_requests: Vec<(SwarmId, DeviceId, oneshot::Sender<u32>)>,
    now: Duration,
    /// Events since the last tick.
    event_count: usize,
    is_batching: bool,
    stall_monitor: StallMonitor,
    directory: LogDirectory,
    /// The replica's changes since the last query of availability.
    changes: watch::Receiver<u64>,
    is_query_running: bool,
    job_classes: JobClasses,
    /// Requested files whose copies are being opened.
    loading_ids: BTreeSet<FileId>,
}

impl Engine {
    pub fn new(transfers: Transfers) -> Self {
        let replica = transfers.context.replica.clone();
        let directory = LogDirectory::new(replica.clone(), transfers.context.transport.clone());
        let swarm = Swarm::new(replica.device_id(), directory.clone(), rand::make_rng());
        Self {
            relay: RelayDriver::new(transfers.clone()),
            transfers,
            swarm,
            files: BTreeMap::new(),
            count_requests: Vec::new(),
            now: Duration::ZERO,
            event_count: 0,
            is_batching: false,
            stall_monitor: StallMonitor::default(),
            directory,
            changes: replica.subscribe_changes(),
            is_query_running: false,
            job_classes: JobClasses::new(),
            loading_ids: BTreeSet::new(),
        }
    }

    pub async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<EngineEvent>,
        mut network: mpsc::Receiver<SwarmEvent>,
    ) {
        let (start_time, mut ticks) = (Instant::now(), tokio::time::interval(TICK_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(event) = events.recv() => {
                    self.now = start_time.elapsed();
                    self.handle_event(event);
                }
                Some(event) = network.recv() => {
                    self.now = start_time.elapsed();
                    self.handle_network_event(event);
                }
                _ = ticks.tick(), if !self.swarm.is_idle() => {
                    self.now = start_time.elapsed();
                    self.handle_tick();
                }
            }
            let has_backlog = network.capacity() == 0;
            for event in (0..events.len()).map_while(|_| events.try_recv().ok()) {
                self.handle_event(event);
            }
            for event in (0..network.len()).map_while(|_| network.try_recv().ok()) {
                self.handle_network_event(event);
            }
            if self.swarm.iterate_requested_files().next().is_some() {
                self.load_requested_files();
            }
            while let Some(action) = self.swarm.poll_action() {
                self.execute_action(action);
            }
            if self.swarm.is_idle() {
                self.stall_monitor = StallMonitor::default();
            }
            if self.is_batching && !has_backlog {
                tokio::time::sleep(BATCH_DELAY).await;
            }
        }
    }

    fn handle_network_event(&mut self, event: SwarmEvent) {
        self.event_count += 1;
        let (peer, result) = match event {
            SwarmEvent::Disconnected(peer) => {
                self.count_requests.retain(|(_, device, _)| *device != peer);
                self.files.values_mut().for_each(|file| file.negotiation.remove_peer(peer));
                return self.swarm.handle_disconnect(peer, self.now);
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
        self.transfers.context.transport.charge_peer(peer, message.compute_cost());
        if let SwarmMessage::FetcherCount(swarm_id, count) = message {
            for (.., reply) in self.count_requests.extract_if(.., |request| (request.0, request.1) == (swarm_id, peer))
            {
                let _ = reply.send(count);
            }
        }
        if let SwarmMessage::Prioritize(swarm_id, indexes) = &message
            && let Some(file) = self.files.get(swarm_id)
        {
            file.session.seal_order.lock().prioritize_pieces(indexes.clone());
        }
        if let &SwarmMessage::Close(swarm_id) = &message {
            self.files.entry(swarm_id).and_modify(|file| file.negotiation.remove_peer(peer));
        }
        if let SwarmMessage::Delta(swarm_id, notice) = &message
            && let Some(file) = self.files.get_mut(swarm_id)
        {
            file.negotiation.handle_notice(peer, *notice.clone());
            advance_negotiation(file, &self.transfers, &mut self.swarm, self.now);
        }
        self.send_notice_with_open(peer, &message);
        self.swarm.handle_message(peer, message, self.now);
    }

    /// A peer drops a notice until it has opened the file, so the notice also answers the peer's `Open`.
    fn send_notice_with_open(&self, peer: DeviceId, message: &SwarmMessage) {
        if let &SwarmMessage::Open { file_id, .. } = message
            && let Some(file) = self.files.get(&file_id.into())
        {
            send_notice(file, &self.transfers, [peer]);
        }
    }

    fn handle_piece(&mut self, header: &PieceHeader, piece: ReceivedPiece) {
        let (peer, payload_bytes) = (piece.peer, piece.ciphertext.len());
        self.transfers.context.transport.charge_peer(peer, header.compute_cost());
        let session = self.files.get(&header.swarm_id).map(|file| &file.session);
        let layout = session.map(|session| session.storage.layout()).or(self.relay.get_layout(header.swarm_id));
        if session.is_some_and(|session| session.recipes.get().is_some()) {
            self.swarm.record_received_payload(header.swarm_id, payload_bytes);
        }
        if layout.is_some_and(|layout| payload_bytes <= layout.piece_bytes() + TAG_BYTES)
            && self.swarm.handle_piece(peer, header, self.now)
        {
            match session {
                Some(session) => queue_piece(session, piece),
                None => self.relay.start_verification(piece),
            }
        }
    }

    fn handle_event(&mut self, event: EngineEvent) {
        self.event_count += 1;
        match event {
            EngineEvent::Acquire { availability, sources, target, file_use, reply } => {
                // Each finished command leaves its copy open for serving, so a burst of them would use up the descriptors.
                self.close_excess_files();
                let session =
                    self.open_file(&availability, target.copy.layout(), sources, Some(file_use), Some(target.clone()));
                // If the command was cancelled, the guard is dropped here and releases the session.
                let _ = reply.send(SessionGuard { session, target, file_use });
            }
            EngineEvent::OpenReader { availability, sources, layout, file_use, reply } => {
                self.close_excess_files();
                let session = self.open_file(&availability, layout, sources, Some(file_use), None);
                let reader_id = ReaderId(rand::random());
                self.handle_session_event(&session, SessionEvent::RangesRequested(reader_id, Vec::new()));
                let _ = reply.send(ReaderGuard { session, reader_id, file_use });
            }
            EngineEvent::Availability(files) => {
                self.is_query_running = false;
                files.iter().for_each(|(availability, phase)| self.handle_availability(availability, *phase));
            }
            EngineEvent::SetJobClasses(classes) => {
                let previous_classes = std::mem::replace(&mut self.job_classes, classes);
                for file_id in Vec::from_iter(self.job_classes.keys().copied().chain(previous_classes.into_keys())) {
                    self.update_traffic_class(file_id.into());
                }
            }
            EngineEvent::Loaded(availability, copies) => {
                self.loading_ids.remove(&availability.file_id);
                match copies.first().map(PieceCopy::layout) {
                    _ if self.files.contains_key(&availability.file_id.into()) => {}
                    Some(layout) => drop(self.open_file(&availability, layout, copies, None, None)),
                    None => self.swarm.remove_file(availability.file_id, self.now),
                }
                self.close_excess_files();
            }
            EngineEvent::Session(session, event) => self.handle_session_event(&session, event),
            EngineEvent::Relay(event) => self.relay.handle_event(event, &mut self.swarm, self.now),
            EngineEvent::CountFetchers(swarm_id, reply) => {
                self.count_requests.retain(|(.., reply)| !reply.is_closed());
                let coordinators = self.swarm.request_fetcher_counts(swarm_id, self.now).into_iter().map(|device| {
                    let (sender, receiver) = oneshot::channel();
                    self.count_requests.push((swarm_id, device, sender));
                    (device, receiver)
                });
                let _ = reply.send((self.swarm.count_fetchers(swarm_id), coordinators.collect()));
            }
            EngineEvent::ListChangedSessions(reply) => {
                let changed_files = self.files.values().filter(|file| file.downloaded_bytes > 0);
                let _ = reply.send(changed_files.map(|file| file.session.clone()).collect());
            }
        }
    }

    fn handle_session_event(&mut self, session: &Arc<Session>, event: SessionEvent) {
        let (swarm_id, layout, now) = (session.swarm_id, session.storage.layout(), self.now);
        let Some(file) = self.files.get_mut(&swarm_id).filter(|file| Arc::ptr_eq(&file.session, session)) else {
            return;
        };
        match event {
            SessionEvent::Sealed(index) => {
                file.unsynced_bytes += layout.ciphertext_len(index) as u64;
                file.last_download_time = now;
                self.swarm.handle_stored_pieces(swarm_id, [index], now);
                self.update_result(session);
            }
            SessionEvent::RecipesLoaded(recipes) => {
                file.negotiation.handle_load(recipes.map(|recipes| session.recipes.get_or_init(|| recipes).clone()));
                send_notice(file, &self.transfers, self.swarm.list_peers(swarm_id));
                advance_negotiation(file, &self.transfers, &mut self.swarm, now);
            }
            SessionEvent::Received { index, result: Ok(PieceVerdict::NotRebuilt), .. } => {
                if file.negotiation.record_failed_piece(index) {
                    send_notice(file, &self.transfers, self.swarm.list_peers(swarm_id));
                    advance_negotiation(file, &self.transfers, &mut self.swarm, now);
                }
                self.swarm.handle_unusable_piece(swarm_id, index, now);
            }
            SessionEvent::Received { peer, index, result: Ok(verdict) } => {
                if verdict == PieceVerdict::Invalid {
                    tracing::warn!(file_id = %session.file_id, %peer, index, "peer sent an invalid piece");
                    return self.swarm.handle_invalid_piece(swarm_id, peer, index, now);
                }
                // The only fetch that has stored it may have ended since, and the readers would wait for it forever.
                if file.windows.has_reader() && !session.storage.has_piece(index) {
                    return self.swarm.handle_unusable_piece(swarm_id, index, now);
                }
                if session.storage.is_buffered(index) {
                    file.windows.record_buffered_piece(index);
                }
                file.downloaded_bytes += layout.plaintext_len(index) as u64;
                file.unsynced_bytes += layout.ciphertext_len(index) as u64;
                file.last_download_time = now;
                self.swarm.handle_stored_pieces(swarm_id, [index], now);
                if let mut cache = session.cache.lock()
                    && cache.is_scan_due()
                {
                    cache.evict_pieces(|index| self.swarm.is_piece_needed(swarm_id, index));
                }
                self.update_result(session);
                self.request_listing(swarm_id);
            }
            // Each target has reported the error to its own fetch. The readers get the piece once those have ended.
            SessionEvent::Received { index, result: Err(_), .. } if file.windows.has_reader() => {
                self.swarm.handle_unusable_piece(swarm_id, index, now)
            }
            SessionEvent::Received { result: Err(error), .. } => self.close_file(swarm_id, error),
            SessionEvent::Checkpointed => file.checkpoint_time = Some(now),
            SessionEvent::Reopened(mut copies) => {
                file.reopen_time = Some(now);
                copies.retain(|copy| (0..copy.layout().piece_count()).all(|index| copy.has_piece(index)));
                if !copies.is_empty() && file.get_phase() == Phase::Fetching {
                    session.storage.add_copies(copies, None);
                    self.refresh_exchange(swarm_id, None);
                }
            }
            SessionEvent::Filled => file.unsynced_bytes += 1,
            SessionEvent::Sent { peer, index, payload_bytes } => {
                if session.recipes.get().is_some() {
                    self.swarm.record_sent_payload(swarm_id, payload_bytes);
                }
                file.uploaded_bytes += layout.plaintext_len(index) as u64;
                file.last_upload_time = now;
                self.swarm.handle_piece_sent(swarm_id, peer, index, now);
            }
            SessionEvent::Damaged => {
                session.is_damage_reported.swap(false, Ordering::AcqRel);
                let context = &self.transfers.context;
                // A copy is rarely damaged, and the report has to precede that of its repair.
                if session.storage.take_sealed_damage() {
                    context.copies.report_copy_damaged(session.file_id);
                }
                context.outputs.request_output_check();
                session.storage.fail_lost_targets();
                if session.storage.is_valid() || file.windows.has_reader() {
                    self.refresh_exchange(swarm_id, None);
                } else {
                    self.close_lost_file(session.file_id);
                }
            }
            SessionEvent::Released(file_use, target) => {
                session.storage.remove_target(&target);
                self.release_use(swarm_id, file_use);
            }
            SessionEvent::RangesRequested(reader_id, ranges) => {
                file.windows.set_ranges(reader_id, ranges, now);
                self.resize_windows();
                self.update_requests(swarm_id);
            }
            SessionEvent::ReaderAdvanced(reader_id, index) => {
                if file.windows.advance_reader(reader_id, index, now) {
                    self.update_requests(swarm_id);
                }
            }
            SessionEvent::ReaderClosed(reader_id, file_use) => {
                file.windows.remove_reader(reader_id);
                self.resize_windows();
                self.release_use(swarm_id, file_use);
            }
        }
    }

    fn release_use(&mut self, swarm_id: SwarmId, file_use: FileUse) {
        self.changes.mark_changed();
        let OpenFile { session, uses, .. } = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        let is_complete =
            session.storage.list_present_pieces().len() == session.storage.layout().piece_count() as usize;
        match uses.release_use(file_use, is_complete) {
            Some(ExchangeChange::Close) => self.close_served_file(swarm_id),
            change => self.refresh_exchange(swarm_id, change),
        }
    }

    fn open_file(
        &mut self,
        availability: &FileAvailability,
        layout: PieceLayout,
        sources: Vec<PieceCopy>,
        file_use: Option<FileUse>,
        target: Option<Arc<Target>>,
    ) -> Arc<Session> {
        let file_id = availability.file_id;
        let (swarm_id, now) = (file_id.into(), self.now);
        if self.files.get(&swarm_id).is_some_and(|file| file.session.storage.layout() != layout) {
            self.close_lost_file(file_id);
        }
        self.directory.update_file(availability);
        // The log may have changed since `availability` was read.
        self.changes.mark_changed();
        let mut change = (!self.files.contains_key(&swarm_id)).then_some(ExchangeChange::Restart);
        let create_file = || OpenFile::new(Session::new(file_id, layout, self.transfers.engine.clone()), now);
        let file = self.files.entry(swarm_id).or_insert_with(create_file);
        let session = file.session.clone();
        session.storage.add_copies(sources, target);
        let is_complete = session.result.borrow().is_some();
        change = file_use.and_then(|file_use| file.uses.add_use(file_use, is_complete)).or(change);
        advance_negotiation(file, &self.transfers, &mut self.swarm, now);
        self.refresh_exchange(swarm_id, change);
        session
    }

    /// Gives the state machine the pieces that the copies really have. It can forget a piece only through a restart.
    fn refresh_exchange(&mut self, swarm_id: SwarmId, change: Option<ExchangeChange>) {
        let file = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        let (session, indexes) = (file.session.clone(), file.session.storage.list_present_pieces());
        if change.is_none() {
            self.swarm.handle_stored_pieces(swarm_id, indexes.iter().copied(), self.now);
        }
        if change.is_some() || self.swarm.count_stored_pieces(swarm_id) as usize > indexes.len() {
            let role = file.uses.get_role(file.get_job_classes(&self.job_classes));
            file.urgent_piece_count = 0;
            self.swarm.add_file(session.file_id, session.storage.layout(), &indexes, role, self.now);
            // A copy may have discarded pieces that are still cached.
            session.cache.lock().set_capacity(CacheCapacity::default());
            self.resize_caches();
        }
        self.update_traffic_class(swarm_id);
        self.update_requests(swarm_id);
        self.request_listing(swarm_id);
    }

    /// Until a directory has its listing, and on a volume without holes, a piece that arrives early is written twice.
    fn request_listing(&mut self, swarm_id: SwarmId) {
        let file = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        let (storage, previous_count) = (&file.session.storage, file.urgent_piece_count);
        file.urgent_piece_count = previous_count.max(storage.count_ordered_pieces());
        if file.urgent_piece_count > previous_count && file.uses.get_phase() == Phase::Fetching {
            self.update_requests(swarm_id);
        }
    }

    fn update_requests(&mut self, swarm_id: SwarmId) {
        let file = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        file.update_requests(&mut self.swarm, self.now);
        self.update_result(&self.files[&swarm_id].session);
    }

    /// Divides `MAX_READER_BYTES` among the files that have readers.
    fn resize_windows(&mut self) {
        let file_count = self.files.values().filter(|file| file.windows.has_reader()).count();
        let resize_window = |file: &mut OpenFile| {
            let capacity_bytes = if file.windows.has_reader() { MAX_READER_BYTES / file_count } else { 0 };
            let capacity = capacity_bytes / file.session.storage.layout().piece_bytes();
            file.windows.set_capacity(capacity).then_some(file.session.swarm_id)
        };
        for swarm_id in Vec::from_iter(self.files.values_mut().filter_map(resize_window)) {
            self.update_requests(swarm_id);
        }
    }

    /// Divides the cache memory among the files whose new pieces may be uploaded.
    fn resize_caches(&self) {
        let needs_cache = |file: &&OpenFile| match file.get_phase() {
            Phase::Sealing => true,
            Phase::Fetching => self.swarm.count_peers(file.session.swarm_id) > 1,
            // The peers that are behind still claim the last pieces of a download.
            Phase::Verifying | Phase::Serving => !file.session.cache.lock().is_empty(),
        };
        let cache_count = self.files.values().filter(needs_cache).count();
        for (&swarm_id, file) in &self.files {
            let (layout, rate) = (file.session.storage.layout(), self.swarm.get_download_rate(swarm_id, self.now));
            let mut capacity = needs_cache(&file).then(|| CacheCapacity::new(layout, cache_count, rate));
            if matches!(file.get_phase(), Phase::Verifying | Phase::Serving) {
                capacity.iter_mut().for_each(|capacity| capacity.recent_count = 0);
            }
            let mut cache = file.session.cache.lock();
            cache.set_capacity(capacity.unwrap_or_default());
            cache.evict_pieces(|index| self.swarm.is_piece_needed(swarm_id, index));
            drop(cache);
            if let Some(recipes) = file.session.recipes.get() {
                recipes.resize_cache(capacity.map(|_| cache_count));
            }
        }
    }

    fn update_result(&self, session: &Session) {
        let is_complete = self.swarm.count_stored_pieces(session.swarm_id) == session.storage.layout().piece_count();
        let result = is_complete.then_some(Ok(()));
        session.result.send_if_modified(|current| std::mem::replace(current, result.clone()) != result);
        session.change.notify_waiters();
    }

    /// `error` reaches any fetch that still waits for the file.
    fn close_file(&mut self, swarm_id: SwarmId, error: StepError) {
        let Some(mut file) = self.files.remove(&swarm_id) else { return };
        file.session.result.send_replace(Some(Err(error)));
        file.session.change.notify_waiters();
        self.swarm.remove_file(file.session.file_id, self.now);
        self.swarm.set_delta_mode(swarm_id, DeltaMode::None, self.now);
        self.directory.remove_file(file.session.file_id);
        self.transfers.progress.lock().remove(&file.session.file_id);
        if file.unsynced_bytes > 0 {
            file.start_checkpoint(true);
        }
        if self.files.is_empty() {
            PooledBuffer::clear_pool();
        }
    }

    fn close_lost_file(&mut self, file_id: FileId) {
        let error = NodeError::other(format!("the stored copy of file {file_id} was lost")).into_transient();
        self.close_file(file_id.into(), StepError { failure: StepFailure::LostPieces, error });
    }

    fn rank_served_files(&self) -> ServingSlots {
        let files = self.files.iter().filter(|(_, file)| file.get_phase() == Phase::Serving);
        let describe_file = |(&swarm_id, file): (_, &OpenFile)| ServedFile {
            file_id: file.session.file_id,
            demand: self.swarm.get_upload_demand(swarm_id),
            open_time: file.open_time,
        };
        ServingSlots::new(files.map(describe_file).collect())
    }

    fn close_excess_files(&mut self) {
        self.rank_served_files().iterate_excess_files().for_each(|file_id| self.close_served_file(file_id.into()));
    }

    fn load_requested_files(&mut self) {
        let slots = self.rank_served_files();
        while let Some(file_id) = slots.select_request(
            self.swarm.iterate_requested_files().filter(|request| !self.loading_ids.contains(&request.file_id)),
            self.loading_ids.len(),
            self.now,
        ) {
            self.loading_ids.insert(file_id);
            let Transfers { context, engine, .. } = self.transfers.clone();
            spawn_blocking(move || {
                let availability = context.replica.read_replica(|replica| FileAvailability::new(replica, file_id));
                let copies = if availability.may_serve { context.copies.open_copies(file_id) } else { Vec::new() };
                let _ = engine.send(EngineEvent::Loaded(availability, copies));
            });
        }
    }

    fn report_served_copies(&self) {
        let files = self.files.values().filter(|file| file.has_recent_upload(self.now));
        self.transfers.context.copies.set_served_copies(files.map(|file| file.session.file_id).collect());
    }

    fn close_idle_files(&mut self) {
        let is_idle =
            |file: &&OpenFile| file.get_phase() == Phase::Serving && file.get_idle_time(self.now) > MAX_IDLE_TIME;
        for swarm_id in Vec::from_iter(self.files.values().filter(is_idle).map(|file| file.session.swarm_id)) {
            self.close_served_file(swarm_id);
        }
    }

    /// A system call cannot be cancelled, so the blocked workers stay with the old session.
    fn replace_blocked_sessions(&mut self) {
        let is_blocked = |file: &&OpenFile| {
            file.get_phase() == Phase::Fetching && file.session.storage.has_blocking_target(file.windows.has_reader())
        };
        for session in Vec::from_iter(self.files.values().filter(is_blocked).map(|file| file.session.clone())) {
            session.is_replaced.store(true, Ordering::Release);
            let error = NodeError::other("the volume of another fetch of this file does not respond").into_transient();
            self.close_file(session.swarm_id, error.into());
        }
    }

    fn close_served_file(&mut self, swarm_id: SwarmId) {
        self.close_file(swarm_id, NodeError::other("the copy was closed").into_transient().into());
    }

    /// Reads the availability of the open files on another thread, if it may have changed.
    fn start_availability_query(&mut self) {
        if self.is_query_running || self.files.is_empty() || !self.changes.borrow_and_update().has_changed() {
            return;
        }
        self.is_query_running = true;
        let files = Vec::from_iter(self.files.values().map(|file| (file.session.file_id, file.get_phase())));
        let Transfers { context, engine, .. } = self.transfers.clone();
        spawn_blocking(move || {
            let query = |(file_id, phase)| {
                (context.replica.read_replica(|replica| FileAvailability::new(replica, file_id)), phase)
            };
            let _ = engine.send(EngineEvent::Availability(files.into_iter().map(query).collect()));
        });
    }

    /// `phase` is that of the file before the query. A copy that was still incomplete then may be served by now.
    fn handle_availability(&mut self, availability: &FileAvailability, phase: Phase) {
        let Some(file) = self.files.get(&availability.file_id.into()) else { return };
        if !availability.may_serve && [phase, file.get_phase()] == [Phase::Serving; 2] {
            self.close_served_file(file.session.swarm_id);
        } else {
            self.directory.update_file(availability);
        }
    }

    fn update_traffic_class(&mut self, swarm_id: SwarmId) {
        let get_class = |file: &OpenFile| file.uses.get_traffic_class(file.get_job_classes(&self.job_classes));
        if let Some(class) = self.files.get(&swarm_id).and_then(get_class) {
            self.swarm.set_traffic_class(swarm_id, class, self.now);
        }
    }

    fn handle_tick(&mut self) {
        let transport = &self.transfers.context.transport;
        let TransportStatistics { sent_piece_bytes, received_piece_bytes, .. } = transport.get_statistics();
        if self.stall_monitor.handle_tick(SystemTime::now(), sent_piece_bytes + received_piece_bytes) {
            transport.disconnect_all();
        }
        self.is_batching = std::mem::take(&mut self.event_count) > BATCHING_EVENT_COUNT;
        self.close_idle_files();
        self.replace_blocked_sessions();
        self.report_served_copies();
        self.start_availability_query();
        self.relay.start_due_check(self.now);
        self.swarm.handle_tick(self.now);
        self.resize_caches();
        for file in self.files.values_mut() {
            file.start_due_checkpoint(&self.swarm, self.now);
            file.start_due_reopening(&self.swarm, &self.transfers.context.copies, self.now);
            self.transfers.progress.lock().insert(file.session.file_id, file.describe_progress(&self.swarm, self.now));
        }
    }

    fn execute_action(&mut self, action: SwarmAction) {
        let context = &self.transfers.context;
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
                let Some(OpenFile { session, negotiation, .. }) = self.files.get(&header.swarm_id) else { return };
                let piece =
                    ClaimedPiece::new(session.clone(), peer, negotiation.select_form(peer, header.index), header);
                context.transport.send_piece(peer, session.storage.layout().piece_bytes(), Arc::new(piece));
            }
            // `load_requested_files` opens it when it has a slot.
            SwarmAction::LoadFile(_) => {}
        }
    }
}
