//! The part of a session that only the engine uses: its phase, its counters and its checkpoints.

use std::sync::Arc;
use std::time::Duration;

use reelswarm_proto::swarm::{Bottleneck, PieceRequest, Swarm, TrafficClass};
use reelswarm_proto::transfer::{FileUses, ReadWindows};
use tokio::task::spawn_blocking;

use super::delta::Negotiation;
use super::directory::LogDirectory;
use super::session::{Session, SessionEvent};
use super::{JobClasses, Phase, TransferProgress};
use crate::blocking::spawn_repeated;
use crate::copies::Copies;

/// A crash loses at most about this much of a download, and the final sync has about this much to write.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_BYTES: u64 = 64 << 20;
/// The first checkpoint is due after this part of a small file.
const INITIAL_CHECKPOINT_DIVISOR: u64 = 32;
/// After a longer checkpoint, the next one starts at once, because the drive has no time to lose.
const SLOW_CHECKPOINT_TIME: Duration = Duration::from_millis(500);
/// The read-back continues at the next tick after this much was written.
const READ_STEP_BYTES: u64 = 4 << 20;
/// On HFS+, a checkpoint stalls the writers, so it waits until no piece has been written for this long.
const COSTLY_CHECKPOINT_DELAY: Duration = Duration::from_secs(30);
/// A fetch without a piece for this long reports why it waits.
const STALL_REPORT_DELAY: Duration = Duration::from_secs(3);
/// A fetch without a piece for this long opens this device's copies again, since their volume may have returned.
const REOPEN_INTERVAL: Duration = Duration::from_secs(5);
/// While sealing is ahead of the upload by less than this, the fetchers would wait for any other work on the copy.
const MIN_SPARE_SEALED_BYTES: u64 = 256 << 20;
const RECENT_UPLOAD_PERIOD: Duration = Duration::from_secs(5);

pub struct OpenFile {
    pub session: Arc<Session>,
    pub open_time: Duration,
    pub uses: FileUses,
    pub negotiation: Negotiation,
    pub windows: ReadWindows,
    /// The first pieces, which the swarm fetches in order and before all others.
    pub urgent_piece_count: u32,
    pub downloaded_bytes: u64,
    pub uploaded_bytes: u64,
    pub last_download_time: Duration,
    pub last_upload_time: Duration,
    pub unsynced_bytes: u64,
    /// The bytes that were written since the read-back was last started.
    unread_bytes: u64,
    /// `None` unless a checkpoint runs.
    checkpoint_start_time: Option<Duration>,
    checkpoint_deadline: Duration,
    /// `None` while the copies are being opened again.
    pub reopen_time: Option<Duration>,
    /// `unsynced_bytes` at the previous tick, and the time since which it has had that value.
    observed_writes: (u64, Duration),
}

impl OpenFile {
    pub fn new(session: Arc<Session>, now: Duration) -> Self {
        Self {
            negotiation: Negotiation::new(session.file_id, session.storage.layout()),
            session,
            open_time: now,
            uses: FileUses::default(),
            windows: ReadWindows::default(),
            urgent_piece_count: 0,
            downloaded_bytes: 0,
            uploaded_bytes: 0,
            last_download_time: now,
            last_upload_time: now,
            unsynced_bytes: 0,
            unread_bytes: 0,
            checkpoint_start_time: None,
            checkpoint_deadline: now + CHECKPOINT_INTERVAL,
            reopen_time: Some(now),
            observed_writes: (0, now),
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.uses.get_phase()
    }

    pub fn get_job_classes<'a>(&self, job_classes: &'a JobClasses) -> &'a [TrafficClass] {
        job_classes.get(&self.session.file_id).map_or(&[], Vec::as_slice)
    }

    /// Tells the sealer and the swarm which pieces the readers and fetches need, and frees those that the readers have passed.
    pub fn update_requests(&mut self, swarm: &mut Swarm<LogDirectory>, now: Duration) {
        let Session { swarm_id, storage, seal_order, .. } = &*self.session;
        let mut requests = self.windows.move_windows();
        if self.get_phase() == Phase::Sealing {
            return requests.into_iter().for_each(|request| seal_order.lock().prioritize_pieces(request.indexes));
        }
        if storage.has_target() {
            requests.push(PieceRequest { indexes: 0..self.urgent_piece_count, deadline: Some(Duration::MAX) });
            requests.push(PieceRequest { indexes: 0..storage.layout().piece_count(), deadline: None });
        } else {
            // A fetch adds no piece to the memory, and copies those that are there.
            swarm.drop_pieces(*swarm_id, &storage.evict_pieces(self.windows.take_excess_pieces(&requests)), now);
        }
        swarm.set_requested_pieces(*swarm_id, &requests, now);
    }

    pub fn has_recent_upload(&self, now: Duration) -> bool {
        self.uploaded_bytes > 0 && now < self.last_upload_time + RECENT_UPLOAD_PERIOD
    }

    pub fn get_idle_time(&self, now: Duration) -> Duration {
        now - self.last_upload_time.max(self.last_download_time)
    }

    pub fn record_write(&mut self, piece_index: u32, now: Duration) {
        let byte_count = self.session.storage.layout().ciphertext_len(piece_index) as u64;
        self.unsynced_bytes += byte_count;
        self.unread_bytes += byte_count;
        self.last_download_time = now;
    }

    /// Checkpoints are more frequent at the start, so that a slow drive begins early, and towards the end, since a fetch
    /// has to wait for the last one.
    pub fn start_due_checkpoint(&mut self, swarm: &Swarm<LogDirectory>, now: Duration) {
        if self.observed_writes.0 != self.unsynced_bytes {
            self.observed_writes = (self.unsynced_bytes, now);
        }
        if now < self.observed_writes.1 + COSTLY_CHECKPOINT_DELAY && self.session.storage.has_costly_sync() {
            return;
        }
        let (size_bytes, stored_bytes) = (self.session.storage.layout().size_bytes(), self.count_stored_bytes(swarm));
        let initial_bytes = (stored_bytes / 2).max(size_bytes / INITIAL_CHECKPOINT_DIVISOR);
        let max_unsynced_bytes = CHECKPOINT_BYTES.min(initial_bytes).min((size_bytes - stored_bytes) / 4);
        let is_due = now >= self.checkpoint_deadline || self.unsynced_bytes > max_unsynced_bytes;
        if self.unsynced_bytes > 0 && self.checkpoint_start_time.is_none() && is_due {
            self.checkpoint_start_time = Some(now);
            self.start_checkpoint(self.should_read_back(swarm));
        }
    }

    pub fn finish_checkpoint(&mut self, swarm: &Swarm<LogDirectory>, now: Duration) {
        let was_slow = self.checkpoint_start_time.take().is_some_and(|time| now > time + SLOW_CHECKPOINT_TIME);
        self.checkpoint_deadline = if was_slow { now } else { now + CHECKPOINT_INTERVAL };
        if was_slow {
            self.start_due_checkpoint(swarm, now);
        }
    }

    /// Spreads the read-back over the time between two checkpoints. In one burst, it would stall the writes.
    pub fn start_due_reads(&mut self, swarm: &Swarm<LogDirectory>) {
        if self.unread_bytes >= READ_STEP_BYTES && self.should_read_back(swarm) {
            self.unread_bytes = 0;
            for target in self.session.storage.list_targets() {
                let copy = target.copy.clone();
                spawn_repeated(move || copy.read_behind_writes());
            }
        }
    }

    /// The sharer's read-back is needed only for `saved`, and can follow the sealing.
    fn should_read_back(&self, swarm: &Swarm<LogDirectory>) -> bool {
        let demand = swarm.get_upload_demand(self.session.swarm_id);
        let would_delay_fetch = self.get_phase() == Phase::Sealing
            && demand.is_some_and(|demand| demand.class > TrafficClass::Replica)
            && self.count_stored_bytes(swarm) < self.uploaded_bytes + MIN_SPARE_SEALED_BYTES;
        !would_delay_fetch
    }

    fn count_stored_bytes(&self, swarm: &Swarm<LogDirectory>) -> u64 {
        let (layout, stored_count) = (self.session.storage.layout(), swarm.count_stored_pieces(self.session.swarm_id));
        (u64::from(stored_count) * layout.piece_bytes() as u64).min(layout.size_bytes())
    }

    pub fn start_checkpoint(&mut self, should_read_back: bool) {
        self.unsynced_bytes = 0;
        let session = self.session.clone();
        spawn_blocking(move || {
            // The fetch of the copy that has failed gets the error.
            let _ = session.storage.checkpoint(|copy| {
                if should_read_back {
                    spawn_repeated(move || copy.read_behind_writes());
                }
            });
            session.report_event(SessionEvent::Checkpointed);
        });
    }

    fn is_waiting(&self, swarm: &Swarm<LogDirectory>) -> bool {
        self.get_phase() == Phase::Fetching && swarm.count_missing_pieces(self.session.swarm_id) > 0
    }

    pub fn start_due_reopening(&mut self, swarm: &Swarm<LogDirectory>, copies: &Copies, now: Duration) {
        let is_due = |time| now > self.last_download_time.max(time) + REOPEN_INTERVAL;
        if self.reopen_time.is_some_and(is_due) && self.is_waiting(swarm) {
            self.reopen_time = None;
            let (session, copies) = (self.session.clone(), copies.clone());
            spawn_blocking(move || session.report_event(SessionEvent::Reopened(copies.open_copies(session.file_id))));
        }
    }

    pub fn describe_progress(&self, swarm: &Swarm<LogDirectory>, now: Duration) -> TransferProgress {
        let (layout, phase) = (self.session.storage.layout(), self.get_phase());
        let (stored_count, peer_count) =
            (swarm.count_stored_pieces(self.session.swarm_id), swarm.count_peers(self.session.swarm_id));
        let is_partial = !self.session.storage.has_target();
        let waiting_reason = match peer_count {
            0 => Some("no seeder is reachable; the fetch continues when one comes online"),
            _ if now > self.last_download_time + STALL_REPORT_DELAY => {
                Some("no reachable seeder has the missing pieces")
            }
            _ => None,
        };
        let bottleneck = swarm.get_bottleneck(self.session.swarm_id).map(|bottleneck| match bottleneck {
            Bottleneck::Disk if !self.session.store_queue.lock().is_limited_by_disk() => Bottleneck::Cpu,
            bottleneck => bottleneck,
        });
        let count_bytes = |piece_count: u64| (piece_count * layout.piece_bytes() as u64).min(layout.size_bytes());
        let (size_bytes, completed_bytes) = match self.windows.get_progress().filter(|_| is_partial) {
            Some((read_count, total_count)) => (count_bytes(total_count), count_bytes(read_count)),
            None => (layout.size_bytes(), count_bytes(stored_count.into())),
        };
        TransferProgress {
            bottleneck,
            file_id: self.session.file_id,
            phase,
            is_playback: is_partial && self.uses.get_traffic_class(&[]) == Some(TrafficClass::Playback),
            size_bytes,
            completed_bytes,
            verified_bytes: None,
            sealed_bytes: count_bytes(self.session.storage.count_sealed_pieces() as u64),
            downloaded_bytes: self.downloaded_bytes,
            reused_bytes: self.session.recipes.get().map_or(0, |recipes| recipes.get_reused_bytes()),
            uploaded_bytes: self.uploaded_bytes,
            peer_count,
            waiting_reason: waiting_reason.filter(|_| self.is_waiting(swarm)).map(String::from),
        }
    }
}
