//! Lets events accumulate during a fast transfer, so that one wakeup and one packet of messages serve many pieces.

use std::time::Duration;

/// Above this many events in a tick, which is about 2 Gbit/s, events are handled in batches.
const BATCHING_EVENT_COUNT: usize = 300;
/// A window holds far more than this delay.
const BATCH_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct EventBatcher {
    /// Since the last tick.
    event_count: usize,
    is_batching: bool,
}

impl EventBatcher {
    pub fn record_event(&mut self) {
        self.event_count += 1;
    }

    pub fn handle_tick(&mut self) {
        self.is_batching = std::mem::take(&mut self.event_count) > BATCHING_EVENT_COUNT;
    }

    /// Returns how long the engine sleeps after a batch.
    pub fn get_delay(&self) -> Option<Duration> {
        self.is_batching.then_some(BATCH_DELAY)
    }
}
