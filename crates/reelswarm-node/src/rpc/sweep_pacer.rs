//! Decides when a sweep starts each request, and when it ends. It performs no I/O.
//!
//! Each request is a TCP flow of its own, so TCP does not keep a sweep from overflowing a slow link. A window does. A
//! sleeping device never frees its place in the window, so a request counts only for as long as an answer usually takes.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// Each request takes a descriptor, and on a LAN an entry of the ARP table, of which Linux has 1,024.
const MAX_PENDING_REQUEST_COUNT: usize = 1000;
/// The window grows by one with each answer, and shrinks by one with each that has taken `CONGESTED_ANSWER_DURATION`.
const INITIAL_WINDOW: usize = 64;
const MIN_WINDOW: usize = 16;
/// TCP repeats a lost SYN after this time.
const CONGESTED_ANSWER_DURATION: Duration = Duration::from_secs(1);
/// A request counts toward the window for this time, or for twice the duration of recent answers.
const MIN_COUNTED_DURATION: Duration = Duration::from_millis(200);
/// Covers three round trips between continents.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(1100);
/// A sweep continues while answers arrive at least this often.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(250);

pub(super) struct SweepPacer {
    /// The start time of each pending request, by its index.
    start_times: BTreeMap<usize, Instant>,
    started_count: usize,
    window: usize,
    smoothed_answer: Duration,
    slowest_answer: Duration,
    previous_slowest_answer: Duration,
    last_start_time: Instant,
    last_answer_time: Instant,
}

impl SweepPacer {
    pub fn new(previous_slowest_answer: Duration, now: Instant) -> Self {
        Self {
            start_times: BTreeMap::new(),
            started_count: 0,
            window: INITIAL_WINDOW,
            smoothed_answer: Duration::ZERO,
            slowest_answer: Duration::ZERO,
            previous_slowest_answer,
            last_start_time: now,
            last_answer_time: now,
        }
    }

    pub fn slowest_answer(&self) -> Duration {
        self.slowest_answer
    }

    /// Returns `None` if a request has to end first.
    pub fn compute_next_start_time(&self) -> Option<Instant> {
        let counted_duration = MIN_COUNTED_DURATION.max(2 * self.smoothed_answer);
        let oldest_in_window = self.start_times.values().nth_back(self.window - 1);
        let start_time = oldest_in_window.map_or(self.last_start_time, |time| *time + counted_duration);
        (self.start_times.len() < MAX_PENDING_REQUEST_COUNT).then_some(start_time)
    }

    /// Returns the index of the request.
    pub fn record_start(&mut self, now: Instant) -> usize {
        (self.started_count, self.last_start_time) = (self.started_count + 1, now);
        self.start_times.insert(self.started_count, now);
        self.started_count
    }

    /// `answer_duration` is `None` if the request has failed.
    pub fn record_end(&mut self, index: usize, answer_duration: Option<Duration>, now: Instant) {
        self.start_times.remove(&index);
        let Some(duration) = answer_duration else { return };
        self.window =
            if duration < CONGESTED_ANSWER_DURATION { self.window + 1 } else { MIN_WINDOW.max(self.window - 1) };
        self.smoothed_answer = (7 * self.smoothed_answer + duration) / 8;
        (self.slowest_answer, self.last_answer_time) = (self.slowest_answer.max(duration), now);
    }

    /// Returns when the pending devices count as silent, if no further request starts.
    pub fn compute_end_time(&self) -> Instant {
        let answer_timeout = MIN_ANSWER_TIMEOUT.max(2 * self.slowest_answer.max(self.previous_slowest_answer));
        (self.last_start_time + answer_timeout).max(self.last_answer_time + MAX_ANSWER_GAP)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Sweeps 1,000 devices, of which `sleeping_tenths` in ten never answer. The others take `delay`, and then `link_time`
    /// of one shared link. Returns the duration of the sweep and of its slowest answer, in milliseconds.
    fn simulate_sweep(sleeping_tenths: usize, delay: Duration, link_time: Duration) -> (u128, u128) {
        let origin = Instant::now();
        let (mut pacer, mut now, mut link_free_time) = (SweepPacer::new(Duration::ZERO, origin), origin, origin);
        let mut answers = BTreeSet::<(Instant, usize, Instant)>::new();
        while pacer.started_count < 1000 || !answers.is_empty() {
            let start_time = pacer.compute_next_start_time().filter(|_| pacer.started_count < 1000);
            if let Some(start_time) = start_time.filter(|time| answers.first().is_none_or(|answer| *time < answer.0)) {
                now = now.max(start_time);
                let index = pacer.record_start(now);
                if index % 10 >= sleeping_tenths {
                    link_free_time = link_free_time.max(now) + link_time;
                    answers.insert((link_free_time + delay, index, now));
                }
            } else if let Some((time, index, start_time)) = answers.pop_first() {
                assert!(start_time < time && (pacer.started_count < 1000 || time <= pacer.compute_end_time()));
                now = time;
                pacer.record_end(index, Some(time - start_time), now);
            }
        }
        let end_time = if pacer.start_times.is_empty() { now } else { pacer.compute_end_time() };
        ((end_time - origin).as_millis(), pacer.slowest_answer.as_millis())
    }

    #[test]
    fn sweep_waits_for_every_answer_and_not_for_sleeping_devices() {
        let (milliseconds, link_time) = (Duration::from_millis, Duration::from_micros(30));
        assert!(simulate_sweep(0, milliseconds(300), link_time).0 < 1500);
        assert!(simulate_sweep(3, milliseconds(60), link_time).0 < 1500);
        assert!(simulate_sweep(9, milliseconds(5), link_time).0 < 3000);
    }

    #[test]
    fn queue_of_a_slow_link_stays_below_the_timeout_of_a_request() {
        let (duration, slowest_answer) = simulate_sweep(0, Duration::from_millis(20), Duration::from_millis(10));
        assert!(duration < 10_500 && slowest_answer < 3000, "duration={duration}, slowest_answer={slowest_answer}");
    }

    #[test]
    fn slow_answer_of_the_previous_sweep_extends_the_wait() {
        let origin = Instant::now();
        assert_eq!(SweepPacer::new(Duration::from_secs(2), origin).compute_end_time() - origin, Duration::from_secs(4));
    }
}
