//! Bounds the queue of a source while a peer plays its file.
//!
//! A piece that waits for seconds costs a crowd nothing, but stalls a player. A lossy path needs just as many pieces in
//! flight, so no fixed limit serves both. This one starts closed, and shrinks only while that costs no rate. It still slows
//! a crowd behind congested switches, so it ends with the last player. `journal/source-flight-limit.md` has the measurements.

use std::time::Duration;

use super::source_queue::SourceQueue;

/// An older piece takes no slot, so a frozen importer holds up no other.
const MAX_PIECE_AGE: Duration = Duration::from_secs(2);
/// The uplink is full above this fraction of its peak rate. A queue alone may be that of a burst or of other traffic.
const FULL_RATE_FRACTION: f64 = 0.93;
/// The change of the limit at each tick. An idle uplink delays the whole crowd, so growth is the quicker.
const SHRINK_FRACTION: f64 = 0.04;
const GROWTH_FRACTION: f64 = 0.15;

#[derive(Default)]
pub struct FlightLimit {
    /// How many pieces in flight take no upload slot.
    exempt_count: f64,
    /// Of the confirmations at the ticks. It never decays, or it would follow a rate that the limit itself has lowered.
    peak_rate: f64,
}

impl FlightLimit {
    /// Returns how many upload slots the pieces in flight take.
    pub fn count_slots(&self, queue: &SourceQueue, now: Duration) -> usize {
        queue.count_pieces_since(now.saturating_sub(MAX_PIECE_AGE)).saturating_sub(self.exempt_count as usize)
    }

    /// `has_queue` is that of the device's uplink. The limit is `window_size` plus the exempt pieces.
    pub fn handle_tick(&mut self, queue: &SourceQueue, has_queue: bool, window_size: usize, now: Duration) {
        let flight_count = queue.count_pieces_since(now.saturating_sub(MAX_PIECE_AGE)) as f64;
        let rate = queue.get_confirmation_rate(now);
        self.peak_rate = self.peak_rate.max(rate);
        if has_queue && rate >= FULL_RATE_FRACTION * self.peak_rate {
            let count = self.exempt_count.min(flight_count);
            self.exempt_count = (count - SHRINK_FRACTION * (count + window_size as f64)).max(0.0);
        } else if flight_count > self.exempt_count {
            self.exempt_count += GROWTH_FRACTION * (self.exempt_count + window_size as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use reelswarm_crypto::DeviceId;

    use super::*;
    use crate::swarm::TICK_INTERVAL;

    const WINDOW_SIZE: usize = 10;
    const MAX_CLAIM_COUNT: usize = 300;
    /// The uplink carries this many pieces in one tick.
    const UPLINK_COUNT: usize = 20;

    /// Each piece takes `path_ticks` after the uplink. Returns the mean pieces in flight and confirmed at one tick.
    fn simulate_uploads(path_ticks: usize, has_foreign_queue: impl Fn(u32) -> bool) -> (usize, usize) {
        let (mut limit, mut queue, receiver) =
            (FlightLimit::default(), SourceQueue::default(), DeviceId::from_bytes([1; 32]));
        let (mut queued_count, mut path, mut totals) = (0, VecDeque::from(vec![0; path_ticks]), (0, 0));
        for tick in 0..300 {
            let now = TICK_INTERVAL * tick;
            while limit.count_slots(&queue, now) < WINDOW_SIZE
                && queue.count_pieces_since(Duration::ZERO) < MAX_CLAIM_COUNT
            {
                queue.record_upload(receiver, true, now);
                queued_count += 1;
            }
            limit.handle_tick(&queue, queued_count > UPLINK_COUNT || has_foreign_queue(tick), WINDOW_SIZE, now);
            let (flight_count, sent_count) = (queue.count_pieces_since(Duration::ZERO), queued_count.min(UPLINK_COUNT));
            queued_count -= sent_count;
            path.push_back(sent_count);
            let confirmed_count = path.pop_front().unwrap();
            (0..confirmed_count).for_each(|_| queue.record_confirmation(receiver, now + TICK_INTERVAL));
            if tick >= 200 {
                totals = (totals.0 + flight_count, totals.1 + confirmed_count);
            }
        }
        (totals.0 / 100, totals.1 / 100)
    }

    #[test]
    fn limit_follows_the_path_and_keeps_the_uplink_full() {
        for path_ticks in [2, 8] {
            let (flight_count, confirmed_count) = simulate_uploads(path_ticks, |_| false);
            assert!(flight_count < UPLINK_COUNT * (path_ticks + 3), "path_ticks={path_ticks} {flight_count}");
            assert!(confirmed_count >= UPLINK_COUNT - 1, "path_ticks={path_ticks} {confirmed_count}");
        }
    }

    #[test]
    fn queue_of_other_traffic_does_not_starve_the_source() {
        let (_, confirmed_count) = simulate_uploads(4, |tick| tick > 50);
        assert!(confirmed_count >= UPLINK_COUNT * 3 / 4, "confirmed_count={confirmed_count}");
    }
}
