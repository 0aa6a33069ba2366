//! Remembers the `Share` and `Grant` entries that retractions have just compacted (I13).
//!
//! A retraction by a removed device compacts like any other, and the holders that would republish the entries may all be
//! offline. The name of the file must stay reserved meanwhile, or the retraction would pass it to another file.

use std::collections::VecDeque;
use std::time::Duration;

use reelswarm_log::{EntryKind, Log, LogChange, VerifiedEntry};

/// For a retraction that seems valid. Once a removal shows otherwise, the devices that had that removal first republish
/// the entries, so this only has to cover a short lag.
const ENTRY_LIFETIME: Duration = Duration::from_hours(1);

/// In ascending order of expiry.
#[derive(Default)]
pub(super) struct CompactedEntries(VecDeque<(Duration, VerifiedEntry)>);

impl CompactedEntries {
    pub fn handle_log_change(&mut self, change: &LogChange, log: &Log, now: Duration) {
        let expired_count = self.0.partition_point(|(expiry_time, _)| now >= *expiry_time);
        let expired_entries = self.0.drain(..expired_count).map(|(_, entry)| entry);
        let renewed_entries = Vec::from_iter(expired_entries.filter(|entry| log.is_wrongly_compacted(entry)));
        let dropped_entries =
            change.dropped.iter().filter(|entry| matches!(entry.kind(), EntryKind::Share | EntryKind::Grant));
        let entries = renewed_entries.into_iter().chain(dropped_entries.cloned());
        self.0.extend(entries.map(|entry| (now + ENTRY_LIFETIME, entry)));
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &VerifiedEntry> {
        self.0.iter().map(|(_, entry)| entry)
    }
}
