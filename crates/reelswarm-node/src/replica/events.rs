//! Passes changes of the log to subscriptions.

use reelswarm_crypto::FileId;
use reelswarm_log::{EntryKind, LogChange};
use tokio::sync::broadcast;

use super::ReplicaHandle;

/// A receiver that falls further behind gets an error, and scans the index instead.
pub(super) const INDEX_EVENT_CAPACITY: usize = 1024;

/// A change that may affect which files are fetchable.
#[derive(Clone, Copy, Debug)]
pub(crate) enum IndexEvent {
    /// An `Offer`, `Share` or `Grant` has arrived, possibly inside a `Preserve`.
    File(FileId),
    /// A key epoch has arrived.
    Epoch,
    /// A `Retract` or an `Abandon` has arrived.
    Retraction,
    /// Any file may have changed.
    Unspecified,
}

impl ReplicaHandle {
    pub(crate) fn subscribe_index_events(&self) -> broadcast::Receiver<IndexEvent> {
        self.0.index_events.subscribe()
    }

    pub(super) fn publish_log_changes(&self, changes: &[LogChange]) {
        // Sending fails if there is no subscription.
        let send_event = |event| _ = self.0.index_events.send(event);
        for entry in changes.iter().flat_map(|change| &change.added) {
            match (entry.kind(), entry.file_id()) {
                (EntryKind::Offer | EntryKind::Share | EntryKind::Grant, Some(id)) => send_event(IndexEvent::File(id)),
                (EntryKind::Admit | EntryKind::Rekey, _) => send_event(IndexEvent::Epoch),
                (EntryKind::Project, _) => send_event(IndexEvent::Unspecified),
                (EntryKind::Retract | EntryKind::Abandon, _) => send_event(IndexEvent::Retraction),
                _ => {}
            }
        }
        let has_preservation =
            |change: &&LogChange| change.added.iter().any(|entry| entry.kind() == EntryKind::Preserve);
        for change in changes.iter().filter(has_preservation) {
            change.changed_files.iter().for_each(|&file_id| send_event(IndexEvent::File(file_id)));
        }
        if changes.iter().any(|change| change.is_validity_changed) {
            send_event(IndexEvent::Unspecified);
        }
    }
}
