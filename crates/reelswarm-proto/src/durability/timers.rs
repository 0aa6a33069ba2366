//! A set of keys ordered by deadline, and the clock that continues across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) struct TimerSet<Key> {
    deadlines: BTreeMap<Key, Duration>,
    queue: BTreeSet<(Duration, Key)>,
}

impl<Key> Default for TimerSet<Key> {
    fn default() -> Self {
        Self { deadlines: BTreeMap::new(), queue: BTreeSet::new() }
    }
}

impl<Key: Copy + Ord> TimerSet<Key> {
    /// Keeps the existing deadline of `key` if it is earlier.
    pub fn schedule_timer(&mut self, key: Key, deadline: Duration) {
        if self.deadlines.get(&key).is_none_or(|&existing| deadline < existing) {
            self.cancel_timer(key);
            self.deadlines.insert(key, deadline);
            self.queue.insert((deadline, key));
        }
    }

    pub fn cancel_timer(&mut self, key: Key) {
        if let Some(deadline) = self.deadlines.remove(&key) {
            self.queue.remove(&(deadline, key));
        }
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.queue.first().map(|&(deadline, _)| deadline)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Key> {
        let &(_, key) = self.queue.first().filter(|(deadline, _)| *deadline <= now)?;
        self.cancel_timer(key);
        Some(key)
    }
}

/// Measures the total running time of all daemon processes.
#[derive(Clone, Copy)]
pub(super) struct UptimeClock {
    pub start_time: Duration,
    pub start_uptime: Duration,
}

impl UptimeClock {
    pub fn get_uptime(self, now: Duration) -> Duration {
        self.start_uptime.saturating_add(now.saturating_sub(self.start_time))
    }
}
