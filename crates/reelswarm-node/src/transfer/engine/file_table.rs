//! The open files and their exchanges in the swarm, from opening to closing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reelswarm_crypto::{FileId, PieceLayout};
use reelswarm_proto::replica::{Event, LinkReport};
use reelswarm_proto::swarm::{DeltaMode, MAX_IDLE_TIME, Swarm, SwarmDirectory, SwarmId};
use reelswarm_proto::transfer::{ExchangeChange, FileUse, StepFailure};
use reelswarm_store::{PieceCopy, PooledBuffer};

use super::availability::AvailabilityQuery;
use super::memory::{resize_caches, resize_windows};
use crate::error::NodeError;
use crate::replica::FileAvailability;
use crate::transfer::delta::advance_negotiation;
use crate::transfer::directory::LogDirectory;
use crate::transfer::error::StepError;
use crate::transfer::link_memory::LinkMemory;
use crate::transfer::open_file::OpenFile;
use crate::transfer::piece_cache::CacheCapacity;
use crate::transfer::serving_slots::{ServedFile, ServingSlots};
use crate::transfer::session::Session;
use crate::transfer::storage::Target;
use crate::transfer::{JobClasses, Phase, Transfers};
use crate::wall_clock::get_unix_seconds;

pub struct FileTable {
    pub transfers: Transfers,
    pub swarm: Swarm<LogDirectory>,
    pub files: BTreeMap<SwarmId, OpenFile>,
    pub availability: AvailabilityQuery,
    /// The time of the current event.
    pub now: Duration,
    directory: LogDirectory,
    link_memory: LinkMemory,
    job_classes: JobClasses,
}

impl FileTable {
    pub fn new(transfers: Transfers) -> Self {
        let replica = transfers.context.replica.clone();
        let directory = LogDirectory::new(replica.clone(), transfers.context.transport.clone());
        let mut swarm = Swarm::new(replica.device_id(), directory.clone(), rand::make_rng());
        let link_memory = LinkMemory::load(transfers.context.learned_link_path.clone());
        swarm.set_learned_link(link_memory.get_link());
        Self {
            transfers,
            swarm,
            link_memory,
            files: BTreeMap::new(),
            availability: AvailabilityQuery::new(replica.subscribe_changes()),
            now: Duration::ZERO,
            directory,
            job_classes: JobClasses::new(),
        }
    }

    pub fn open_file(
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
        self.availability.mark_changed();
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

    pub fn release_use(&mut self, swarm_id: SwarmId, file_use: FileUse) {
        self.availability.mark_changed();
        let OpenFile { session, uses, .. } = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        let is_complete =
            session.storage.list_present_pieces().len() == session.storage.layout().piece_count() as usize;
        match uses.release_use(file_use, is_complete) {
            Some(ExchangeChange::Close) => self.close_served_file(swarm_id),
            change => self.refresh_exchange(swarm_id, change),
        }
    }

    /// Gives the state machine the pieces that the copies really have. It can forget a piece only through a restart.
    pub fn refresh_exchange(&mut self, swarm_id: SwarmId, change: Option<ExchangeChange>) {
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
            resize_caches(&self.files, &self.swarm, self.now);
        }
        self.update_traffic_class(swarm_id);
        self.update_requests(swarm_id);
        self.request_listing(swarm_id);
    }

    /// Until a directory has its listing, and on a volume without holes, a piece that arrives early is written twice.
    pub fn request_listing(&mut self, swarm_id: SwarmId) {
        let file = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        let (storage, previous_count) = (&file.session.storage, file.urgent_piece_count);
        file.urgent_piece_count = previous_count.max(storage.count_ordered_pieces());
        if file.urgent_piece_count > previous_count && file.uses.get_phase() == Phase::Fetching {
            self.update_requests(swarm_id);
        }
    }

    pub fn update_requests(&mut self, swarm_id: SwarmId) {
        let file = self.files.get_mut(&swarm_id).expect("callers pass an open file");
        file.update_requests(&mut self.swarm, self.now);
        self.update_result(&self.files[&swarm_id].session);
    }

    pub fn update_result(&self, session: &Session) {
        let is_complete = self.swarm.count_stored_pieces(session.swarm_id) == session.storage.layout().piece_count();
        let result = is_complete.then_some(Ok(()));
        session.result.send_if_modified(|current| std::mem::replace(current, result.clone()) != result);
        session.change.notify_waiters();
    }

    /// `error` reaches any fetch that still waits for the file.
    pub fn close_file(&mut self, swarm_id: SwarmId, error: StepError) {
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

    pub fn close_lost_file(&mut self, file_id: FileId) {
        let error = NodeError::other(format!("the stored copy of file {file_id} was lost")).into_transient();
        self.close_file(file_id.into(), StepError { failure: StepFailure::LostPieces, error });
    }

    pub fn rank_served_files(&self) -> ServingSlots {
        let files = self.files.iter().filter(|(_, file)| file.get_phase() == Phase::Serving);
        let describe_file = |(&swarm_id, file): (_, &OpenFile)| ServedFile {
            file_id: file.session.file_id,
            demand: self.swarm.get_upload_demand(swarm_id),
            open_time: file.open_time,
        };
        ServingSlots::new(files.map(describe_file).collect())
    }

    pub fn close_excess_files(&mut self) {
        self.rank_served_files().iterate_excess_files().for_each(|file_id| self.close_served_file(file_id.into()));
    }

    /// `phase` is that of the file before the query. A copy that was still incomplete then may be served by now.
    pub fn handle_availability(&mut self, availability: &FileAvailability, phase: Phase) {
        let Some(file) = self.files.get(&availability.file_id.into()) else { return };
        if !availability.may_serve && [phase, file.get_phase()] == [Phase::Serving; 2] {
            self.close_served_file(file.session.swarm_id);
        } else {
            self.directory.update_file(availability);
        }
    }

    pub fn set_job_classes(&mut self, classes: JobClasses) {
        let previous_classes = std::mem::replace(&mut self.job_classes, classes);
        for file_id in Vec::from_iter(self.job_classes.keys().copied().chain(previous_classes.into_keys())) {
            self.update_traffic_class(file_id.into());
        }
    }

    pub fn resize_windows(&mut self) {
        resize_windows(&mut self.files).into_iter().for_each(|swarm_id| self.update_requests(swarm_id));
    }

    pub fn handle_tick(&mut self) {
        self.close_idle_files();
        self.replace_blocked_sessions();
        self.report_served_copies();
        self.availability.start_due_query(self.files.values(), &self.transfers);
        self.swarm.handle_tick(self.now);
        self.transfers.context.transport.set_uplink_pace(self.swarm.get_uplink_pace());
        self.swarm.set_learned_link(self.link_memory.update_link(self.swarm.learned_link(), get_unix_seconds()));
        resize_caches(&self.files, &self.swarm, self.now);
        for file in self.files.values_mut() {
            file.start_due_checkpoint(&self.swarm, self.now);
            file.start_due_reads(&self.swarm);
            file.start_due_reopening(&self.swarm, &self.transfers.context.copies, self.now);
            self.transfers.progress.lock().insert(file.session.file_id, file.describe_progress(&self.swarm, self.now));
        }
    }

    pub fn report_link(&self) {
        let link = LinkReport::new(self.swarm.learned_link(), self.directory.get_traffic_limits());
        self.transfers.context.replica.report_event(Event::LinkChanged(link));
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

    fn update_traffic_class(&mut self, swarm_id: SwarmId) {
        let get_class = |file: &OpenFile| file.uses.get_traffic_class(file.get_job_classes(&self.job_classes));
        if let Some(class) = self.files.get(&swarm_id).and_then(get_class) {
            self.swarm.set_traffic_class(swarm_id, class, self.now);
        }
    }
}
