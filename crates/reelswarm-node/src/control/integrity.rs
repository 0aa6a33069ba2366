//! Checks a stored copy before a receipt. An unchanged ctime shows that no process wrote to it after its verification.

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;

use super::Control;
use crate::blocking::run_blocking;
use crate::maintenance::{CopyCondition, verify_copy};

impl Control {
    /// Reads every piece.
    pub(super) async fn check_copy_content(&self, file_id: FileId) -> Event {
        // Read first, so that a write during the verification causes another one.
        let change_time = self.read_change_time(file_id).await;
        let (Ok(CopyCondition::Intact), Some(change_time)) =
            (verify_copy(self.store(), file_id, None).await, change_time)
        else {
            return Event::CopyDamaged(file_id);
        };
        self.0.verified_change_times.lock().insert(file_id, change_time);
        Event::CopyVerified(file_id)
    }

    pub(super) async fn check_copy_presence(&self, file_id: FileId) -> Event {
        match self.read_change_time(file_id).await {
            None => Event::CopyDamaged(file_id),
            Some(time) if self.0.verified_change_times.lock().get(&file_id) == Some(&time) => {
                Event::CopyPresent(file_id)
            }
            Some(_) => Event::CopyModified(file_id),
        }
    }

    /// Keeps an earlier value, because only the seal or fetch that created a copy has hashed all of its pieces.
    pub(super) async fn record_first_commit(&self, file_id: FileId) {
        if let Some(change_time) = self.read_change_time(file_id).await {
            self.0.verified_change_times.lock().entry(file_id).or_insert(change_time);
        }
    }

    /// Returns `None` unless the store has the committed copy.
    async fn read_change_time(&self, file_id: FileId) -> Option<(i64, i64)> {
        let store = self.store().clone();
        let summary = run_blocking(move || store.get_copy_summary(file_id)).await.ok()??;
        summary.is_committed.then_some(summary.change_time)
    }
}
