//! Finds out whether another device has stored an entry of this device.
//!
//! Gossip is not acknowledged, and a `SubmitReply` precedes verification. The author therefore pulls the entry back from
//! its neighbours: only a device that has inserted the entry can answer.

use std::collections::BTreeSet;
use std::time::Duration;

use super::message::MAX_ENTRIES_PER_MESSAGE;
use super::neighbours::Neighbours;
use super::{Outbox, ShortId, SyncMessage};

/// The interval between two rounds of `Pull` messages grows by half within these bounds.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PULL_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct PropagationTracker {
    pending_ids: BTreeSet<ShortId>,
    pull_interval: Duration,
    next_pull_time: Duration,
}

impl PropagationTracker {
    pub fn is_idle(&self) -> bool {
        self.pending_ids.is_empty()
    }

    pub fn get_poll_interval(&self) -> Duration {
        if self.is_idle() { Duration::MAX } else { self.pull_interval }
    }

    pub fn insert_entry(&mut self, short_id: ShortId, now: Duration) {
        self.pending_ids.insert(short_id);
        (self.pull_interval, self.next_pull_time) = (MIN_PULL_INTERVAL, now + MIN_PULL_INTERVAL);
    }

    /// Call it when a peer has sent the entry, or when the log has compacted it.
    pub fn remove_entry(&mut self, short_id: ShortId) {
        self.pending_ids.remove(&short_id);
    }

    pub fn poll_pulls(&mut self, neighbours: &Neighbours, outbox: &mut Outbox, now: Duration) {
        if self.is_idle() || now < self.next_pull_time {
            return;
        }
        self.pull_interval = MAX_PULL_INTERVAL.min(self.pull_interval * 3 / 2);
        self.next_pull_time = now + self.pull_interval;
        let short_ids: Vec<_> = self.pending_ids.iter().copied().take(MAX_ENTRIES_PER_MESSAGE).collect();
        for peer in neighbours.list_neighbours() {
            outbox.send_message(peer, SyncMessage::Pull { short_ids: short_ids.clone() });
        }
    }
}
