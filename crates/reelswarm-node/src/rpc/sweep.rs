//! Asks many devices at once for a report that a user waits for, and does not wait for the timeouts of sleeping ones.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::RpcClient;

/// At about 3 kB a handshake, a sweep takes 50 Mbit/s.
const REQUEST_INTERVAL: Duration = Duration::from_micros(500);
/// Each request takes a descriptor, and on a LAN an entry of the ARP table, of which Linux has 1,024.
const MAX_PENDING_REQUEST_COUNT: usize = 1000;
/// Covers three round trips between continents.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(1100);
/// A sweep continues while answers arrive at least this often.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(250);

struct SweepProgress {
    last_start_time: Instant,
    last_answer_time: Instant,
    slowest_answer: Duration,
}

impl SweepProgress {
    fn new(now: Instant) -> Self {
        Self { last_start_time: now, last_answer_time: now, slowest_answer: Duration::ZERO }
    }

    fn record_answer(&mut self, duration: Duration, now: Instant) {
        (self.slowest_answer, self.last_answer_time) = (self.slowest_answer.max(duration), now);
    }

    /// Returns when the pending devices count as silent, if no further request starts.
    fn compute_end_time(&self, previous_slowest: Duration) -> Instant {
        let answer_timeout = MIN_ANSWER_TIMEOUT.max(2 * self.slowest_answer.max(previous_slowest));
        (self.last_start_time + answer_timeout).max(self.last_answer_time + MAX_ANSWER_GAP)
    }
}

/// Carries the evidence of slow devices from one sweep to the next.
#[derive(Clone)]
pub(super) struct Sweeper {
    /// The longest time that an answer to the latest sweep has taken.
    slowest_answer: Arc<Mutex<Duration>>,
    /// The requests of only one sweep outlive it.
    background_permit: Arc<Semaphore>,
}

impl Sweeper {
    pub fn new() -> Self {
        Self { slowest_answer: Arc::default(), background_permit: Arc::new(Semaphore::new(1)) }
    }

    async fn run_requests<F>(&self, requests: impl Iterator<Item = F>)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let (mut requests, mut pending) = (requests.peekable(), FuturesUnordered::new());
        let (mut next_start_time, mut progress) = (Instant::now(), SweepProgress::new(Instant::now()));
        let previous_slowest = *self.slowest_answer.lock();
        while requests.peek().is_some() || !pending.is_empty() {
            let may_start = requests.peek().is_some() && pending.len() < MAX_PENDING_REQUEST_COUNT;
            tokio::select! {
                biased;
                Some(duration) = pending.next() => if let Some(duration) = duration {
                    progress.record_answer(duration, Instant::now());
                },
                () = sleep_until(next_start_time), if may_start => {
                    pending.extend(requests.next().map(time_request));
                    (next_start_time, progress.last_start_time) = (next_start_time + REQUEST_INTERVAL, Instant::now());
                }
                () = sleep_until(progress.compute_end_time(previous_slowest)), if requests.peek().is_none() => break,
            }
        }
        *self.slowest_answer.lock() = progress.slowest_answer;
        let Ok(permit) = self.background_permit.clone().try_acquire_owned() else { return };
        let slowest_answer = self.slowest_answer.clone();
        tokio::spawn(async move {
            while let Some(duration) = pending.next().await {
                let mut slowest = slowest_answer.lock();
                *slowest = slowest.max(duration.unwrap_or_default());
            }
            drop(permit);
        });
    }
}

/// Returns `None` if `request` gets no answer.
async fn time_request(request: impl Future<Output = bool>) -> Option<Duration> {
    let start_time = Instant::now();
    request.await.then(|| start_time.elapsed())
}

impl RpcClient {
    /// Runs a request for each of `device_ids`. Its future stores the answer, and returns whether there was one.
    ///
    /// Returns once the remaining devices have been silent for twice as long as the slowest answer has taken. Their requests
    /// continue, and a late answer makes the next sweep wait longer.
    pub(crate) async fn sweep_devices<F>(&self, device_ids: Vec<DeviceId>, create_request: impl FnMut(DeviceId) -> F)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        self.sweeper.run_requests(self.rank_devices(device_ids).into_iter().map(create_request)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn slow_and_recent_answers_extend_a_sweep() {
        let (origin, milliseconds) = (Instant::now(), Duration::from_millis);
        let compute_duration = |answer_duration, answer_time, previous_slowest| {
            let mut progress = SweepProgress::new(origin);
            progress.record_answer(milliseconds(answer_duration), origin + milliseconds(answer_time));
            (progress.compute_end_time(milliseconds(previous_slowest)) - origin).as_millis()
        };
        assert_eq!(compute_duration(10, 10, 0), 1100);
        assert_eq!(compute_duration(900, 900, 0), 1800);
        assert_eq!(compute_duration(10, 1000, 0), 1250);
        assert_eq!(compute_duration(10, 10, 2000), 4000);
    }

    #[tokio::test]
    async fn sweep_asks_every_device_and_ends_without_the_silent_ones() {
        let answer_count = Arc::new(AtomicUsize::new(0));
        let create_request = |index| {
            let answer_count = answer_count.clone();
            async move {
                if index < MAX_PENDING_REQUEST_COUNT - 1 {
                    pending::<()>().await;
                }
                answer_count.fetch_add(1, Ordering::Relaxed);
                true
            }
        };
        Sweeper::new().run_requests((0..MAX_PENDING_REQUEST_COUNT + 99).map(create_request)).await;
        assert_eq!(answer_count.load(Ordering::Relaxed), 100);
    }
}
