//! Reads the holders of the open files from the log, on another thread, so that no piece waits for the replica's lock.

use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::EngineEvent;
use crate::replica::FileAvailability;
use crate::transfer::Transfers;
use crate::transfer::open_file::OpenFile;

pub struct AvailabilityQuery {
    /// The changes of the log since the last query.
    changes: watch::Receiver<u64>,
    is_running: bool,
}

impl AvailabilityQuery {
    pub fn new(changes: watch::Receiver<u64>) -> Self {
        Self { changes, is_running: false }
    }

    /// Causes another query although the log is unchanged.
    pub fn mark_changed(&mut self) {
        self.changes.mark_changed();
    }

    /// The result is an [`EngineEvent::Availability`], for which the caller calls [`Self::finish_query`].
    pub fn start_due_query<'a>(&mut self, files: impl ExactSizeIterator<Item = &'a OpenFile>, transfers: &Transfers) {
        if self.is_running || files.len() == 0 || !self.changes.borrow_and_update().has_changed() {
            return;
        }
        self.is_running = true;
        let files = Vec::from_iter(files.map(|file| (file.session.file_id, file.get_phase())));
        let Transfers { context, engine, .. } = transfers.clone();
        spawn_blocking(move || {
            let query = |(file_id, phase)| {
                (context.replica.read_replica(|replica| FileAvailability::new(replica, file_id)), phase)
            };
            let _ = engine.send(EngineEvent::Availability(files.into_iter().map(query).collect()));
        });
    }

    pub fn finish_query(&mut self) {
        self.is_running = false;
    }
}
