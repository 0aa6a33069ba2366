//! Lets events accumulate during a fast transfer, so that one wakeup and one packet of messages serve many pieces.

use std::time::Duration;

use reelswarm_proto::swarm::TICK_INTERVAL;

/// With fewer events in a tick, a batch would be too small to save work.
const MIN_EVENT_COUNT: u32 = 100;
/// The events of about two pieces. A larger batch spreads a fast crowd beyond its piece caches.
const BATCH_EVENT_COUNT: u32 = 10;
/// The resolution of the timer.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// Half of the jitter that the swarm tolerates in its measurements of queues.
const MAX_DELAY: Duration = Duration::from_millis(4);
/// The windows of a new transfer are small, so a delay would limit its rate. They have grown after this many ticks.
const STARTUP_TICK_COUNT: u32 = 4;

#[derive(Default)]
pub struct EventBatcher {
    /// Since the last tick.
    event_count: u32,
    /// The consecutive ticks that had at least `BATCH_EVENT_COUNT` events.
    active_tick_count: u32,
    delay: Option<Duration>,
}

impl EventBatcher {
    pub fn record_event(&mut self) {
        self.event_count = self.event_count.saturating_add(1);
    }

    pub fn handle_tick(&mut self) {
        let event_count = std::mem::take(&mut self.event_count);
        self.active_tick_count =
            if event_count < BATCH_EVENT_COUNT { 0 } else { self.active_tick_count.saturating_add(1) };
        let compute_delay = || (TICK_INTERVAL * BATCH_EVENT_COUNT / event_count).clamp(MIN_DELAY, MAX_DELAY);
        self.delay =
            (event_count >= MIN_EVENT_COUNT && self.active_tick_count > STARTUP_TICK_COUNT).then(compute_delay);
    }

    /// Returns how long the engine sleeps after a batch.
    pub fn get_delay(&self) -> Option<Duration> {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_delays_ms(event_counts: &[u32]) -> Vec<Option<u128>> {
        let mut batcher = EventBatcher::default();
        let run_tick = |&event_count| {
            (0..event_count).for_each(|_| batcher.record_event());
            batcher.handle_tick();
            batcher.get_delay().map(|delay| delay.as_millis())
        };
        event_counts.iter().map(run_tick).collect()
    }

    #[test]
    fn delay_is_absent_at_low_rates_and_shrinks_at_high_ones() {
        let delays_ms = list_delays_ms(&[10, 10, 10, 10, 100, 99, 500, 5000]);
        assert_eq!(delays_ms[4..], [Some(4), None, Some(2), Some(1)]);
    }

    #[test]
    fn each_transfer_starts_without_a_delay() {
        let delays_ms = list_delays_ms(&[5000, 5000, 5000, 5000, 5000, 9, 5000]);
        assert_eq!(delays_ms, [None, None, None, None, Some(1), None, None]);
    }
}
