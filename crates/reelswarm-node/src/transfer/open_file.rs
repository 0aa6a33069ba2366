//! The part of a session that only the engine uses: its phase, its counters and its checkpoints.

use std::sync::Arc;
use std::time::Duration;

use reelswarm_proto::swarm::{Bottleneck, Swarm, TrafficClass};
use tokio::task::spawn_blocking;

use super::directory::LogDirectory;
use super::session::{Session, SessionEvent};
use super::{JobClasses, Phase, TransferProgress};
use crate::error::NodeError;

/// A crash loses at most about this much of a download, and the final sync has about this much to write.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_BYTES: u64 = 64 << 20;
/// A fetch without a piece for this long reports why it waits.
const STALL_REPORT_DELAY: Duration = Duration::from_secs(3);
const RECENT_UPLOAD_PERIOD: Duration = Duration::from_secs(5);

pub struct OpenFile {
    pub session: Arc<Session>,
    pub open_time: Duration,
    pub is_sealing: bool,
    /// The class of each running fetch.
    pub fetch_classes: Vec<TrafficClass>,
    pub downloaded_bytes: u64,
    pub uploaded_bytes: u64,
    pub last_download_time: Duration,
    pub last_upload_time: Duration,
    pub unsynced_bytes: u64,
    /// `None` while a checkpoint runs.
    pub checkpoint_time: Option<Duration>,
}

impl OpenFile {
    pub fn new(session: Arc<Session>, now: Duration) -> Self {
        Self {
            session,
            open_time: now,
            is_sealing: false,
            fetch_classes: Vec::new(),
            downloaded_bytes: 0,
            uploaded_bytes: 0,
            last_download_time: now,
            last_upload_time: now,
            unsynced_bytes: 0,
            checkpoint_time: Some(now),
        }
    }

    pub fn get_phase(&self) -> Phase {
        match (self.is_sealing, self.fetch_classes.len()) {
            (true, _) => Phase::Sealing,
            (false, 0) => Phase::Serving,
            (false, _) => Phase::Fetching,
        }
    }

    /// Returns `None` without a fetch. A job's fetch starts in the default class, which one of `job_classes` replaces.
    pub fn get_traffic_class(&self, job_classes: &JobClasses) -> Option<TrafficClass> {
        let mut job_classes = job_classes.get(&self.session.file_id).cloned().unwrap_or_default();
        job_classes.sort_unstable();
        let replace_class =
            |&class| if class == TrafficClass::default() { job_classes.pop().unwrap_or(class) } else { class };
        self.fetch_classes.iter().map(replace_class).max()
    }

    pub fn has_recent_upload(&self, now: Duration) -> bool {
        self.uploaded_bytes > 0 && now < self.last_upload_time + RECENT_UPLOAD_PERIOD
    }

    pub fn get_idle_time(&self, now: Duration) -> Duration {
        now - self.last_upload_time.max(self.last_download_time)
    }

    /// Checkpoints become more frequent towards the end, since a fetch has to wait for the last one.
    pub fn start_due_checkpoint(&mut self, stored_count: u32, now: Duration) {
        let layout = self.session.copy.layout();
        let missing_bytes = u64::from(layout.piece_count() - stored_count) * layout.piece_bytes() as u64;
        let max_unsynced_bytes = CHECKPOINT_BYTES.min(missing_bytes / 4);
        let is_due = |time| now > time + CHECKPOINT_INTERVAL || self.unsynced_bytes > max_unsynced_bytes;
        if self.unsynced_bytes > 0 && self.checkpoint_time.is_some_and(is_due) {
            self.start_checkpoint();
        }
    }

    pub fn start_checkpoint(&mut self) {
        (self.unsynced_bytes, self.checkpoint_time) = (0, None);
        let session = self.session.clone();
        spawn_blocking(move || {
            let result = session.copy.checkpoint().map_err(NodeError::from);
            session.list_writers().iter().for_each(|writer| writer.sync_output());
            session.report_event(SessionEvent::Checkpointed(result));
        });
    }

    pub fn describe_progress(&self, swarm: &Swarm<LogDirectory>, now: Duration) -> TransferProgress {
        let (layout, phase) = (self.session.copy.layout(), self.get_phase());
        let (stored_count, peer_count) =
            (swarm.count_stored_pieces(self.session.swarm_id), swarm.count_peers(self.session.swarm_id));
        let is_waiting = phase == Phase::Fetching && stored_count < layout.piece_count();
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
        TransferProgress {
            bottleneck,
            file_id: self.session.file_id,
            phase,
            size_bytes: layout.size_bytes(),
            completed_bytes: (u64::from(stored_count) * layout.piece_bytes() as u64).min(layout.size_bytes()),
            downloaded_bytes: self.downloaded_bytes,
            uploaded_bytes: self.uploaded_bytes,
            peer_count,
            waiting_reason: waiting_reason.filter(|_| is_waiting).map(String::from),
        }
    }
}
