//! Asks many devices at once for a report that a user waits for, and does not wait for the timeouts of sleeping ones.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::RpcClient;
use super::sweep_pacer::SweepPacer;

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
        // A handshake takes about 1 ms of processor time, so each request is a task that any worker can run.
        let (mut requests, mut pending) = (requests.peekable(), JoinSet::new());
        let mut pacer = SweepPacer::new(*self.slowest_answer.lock(), Instant::now());
        while requests.peek().is_some() || !pending.is_empty() {
            let start_time = requests.peek().and_then(|_| pacer.compute_next_start_time());
            tokio::select! {
                biased;
                Some(Ok((index, duration))) = pending.join_next() => pacer.record_end(index, duration, Instant::now()),
                () = sleep_until(start_time.unwrap_or_else(Instant::now)), if start_time.is_some() => {
                    let index = pacer.record_start(Instant::now());
                    pending.spawn(time_request(index, requests.next().expect("`start_time` needs a request")));
                }
                () = sleep_until(pacer.compute_end_time()), if requests.peek().is_none() => break,
            }
        }
        *self.slowest_answer.lock() = pacer.slowest_answer();
        let Ok(permit) = self.background_permit.clone().try_acquire_owned() else { return };
        let slowest_answer = self.slowest_answer.clone();
        tokio::spawn(async move {
            while let Some(Ok((_, duration))) = pending.join_next().await {
                let mut slowest = slowest_answer.lock();
                *slowest = slowest.max(duration.unwrap_or_default());
            }
            drop(permit);
        });
    }
}

/// The duration is `None` if `request` gets no answer.
async fn time_request(index: usize, request: impl Future<Output = bool>) -> (usize, Option<Duration>) {
    let start_time = Instant::now();
    (index, request.await.then(|| start_time.elapsed()))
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

    #[tokio::test]
    async fn sweep_asks_every_device_and_ends_without_the_silent_ones() {
        let answer_count = Arc::new(AtomicUsize::new(0));
        let create_request = |index| {
            let answer_count = answer_count.clone();
            async move {
                if index < 200 {
                    pending::<()>().await;
                }
                answer_count.fetch_add(1, Ordering::Relaxed);
                true
            }
        };
        Sweeper::new().run_requests((0..300).map(create_request)).await;
        assert_eq!(answer_count.load(Ordering::Relaxed), 100);
    }
}
