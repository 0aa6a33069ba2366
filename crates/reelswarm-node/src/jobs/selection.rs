//! Decides which queued jobs run. Performs no I/O and reads no clock.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::JobId;

/// Enough concurrent fetches to hide each one's start-up; more would only delay the first result.
pub(super) const MAX_ACTIVE_JOBS: usize = 4;
/// Includes stalled jobs. Each started job holds file descriptors and reserved disk space.
const MAX_STARTED_JOBS: usize = 64;
/// A job without progress for this long no longer counts as active, so an offline seeder cannot block the queue.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Stalled jobs beyond `MAX_STARTED_JOBS` run round-robin in slices of this length. Each restart decrypts the stored
/// pieces again.
const STALLED_TIME_SLICE: Duration = Duration::from_secs(60);
/// The first retry is delayed by the duration of the failed attempt, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_FIRST_RETRY_DELAY: Duration = Duration::from_secs(60);
/// Each further failure doubles the delay, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 6;

/// What this process has observed of the attempts of one job.
pub(super) struct Activity {
    completed_bytes: u64,
    last_progress_time: Instant,
    last_start_time: Instant,
    /// Outlasts the attempt, so that the next one does not preempt a job that makes progress.
    is_stalled: bool,
    failure_count: u32,
    retry_time: Instant,
}

impl Activity {
    pub fn new(now: Instant) -> Self {
        Self {
            completed_bytes: 0,
            last_progress_time: now,
            last_start_time: now,
            is_stalled: false,
            failure_count: 0,
            retry_time: now,
        }
    }

    pub fn record_start(&mut self, now: Instant) {
        (self.last_start_time, self.last_progress_time) = (now, now);
    }

    /// `completed_bytes` is `None` if the attempt needs no peer, and 0 until its transfer has opened the stored copy.
    pub fn record_progress(&mut self, completed_bytes: Option<u64>, now: Instant) {
        if completed_bytes.is_none_or(|bytes| bytes != 0 && bytes != self.completed_bytes) {
            self.completed_bytes = completed_bytes.unwrap_or_default();
            (self.last_progress_time, self.is_stalled) = (now, false);
        }
        self.is_stalled |= now - self.last_progress_time >= STALL_TIMEOUT;
    }

    pub fn schedule_retry(&mut self, now: Instant) {
        let first_delay = (now - self.last_start_time).clamp(MIN_RETRY_DELAY, MAX_FIRST_RETRY_DELAY);
        self.retry_time = now + first_delay * (1 << self.failure_count.min(MAX_BACKOFF_EXPONENT));
        (self.failure_count, self.is_stalled) = (self.failure_count + 1, true);
    }
}

pub(super) struct Candidate<'a> {
    pub job_id: JobId,
    pub priority: i32,
    pub is_running: bool,
    /// `None` before the first attempt.
    pub activity: Option<&'a Activity>,
}

/// Selects by priority, then in the order of `candidates`. An active job excludes all jobs of a lower priority, which
/// would share its bandwidth. Stalled jobs get the slots that remain.
pub(super) fn select_jobs(mut candidates: Vec<Candidate>, now: Instant) -> BTreeSet<JobId> {
    candidates.retain(|job| job.activity.is_none_or(|activity| activity.retry_time <= now));
    candidates.sort_by_key(|job| Reverse(job.priority));
    let (mut selected_ids, mut stalled_jobs, mut min_priority) = (BTreeSet::new(), Vec::new(), i32::MIN);
    for job in candidates {
        if job.priority < min_priority {
            break;
        } else if let Some(activity) = job.activity.filter(|activity| activity.is_stalled) {
            let is_within_slice = job.is_running && now - activity.last_start_time < STALLED_TIME_SLICE;
            stalled_jobs.push((Reverse(is_within_slice), job.is_running, activity.last_start_time, job.job_id));
        // A started job is not preempted for one of equal priority, since a restart repeats its decryption.
        } else if selected_ids.len() < if job.is_running { MAX_STARTED_JOBS } else { MAX_ACTIVE_JOBS } {
            selected_ids.insert(job.job_id);
            min_priority = job.priority;
        }
    }
    stalled_jobs.sort_unstable();
    stalled_jobs.truncate(MAX_STARTED_JOBS - selected_ids.len());
    selected_ids.extend(stalled_jobs.into_iter().map(|(.., job_id)| job_id));
    selected_ids
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Job `n` has `priorities[n]`.
    struct SimulatedQueue {
        priorities: Vec<i32>,
        activities: BTreeMap<JobId, Activity>,
        running_ids: BTreeSet<JobId>,
        now: Instant,
    }

    impl SimulatedQueue {
        fn new(priorities: Vec<i32>) -> Self {
            Self { priorities, activities: BTreeMap::new(), running_ids: BTreeSet::new(), now: Instant::now() }
        }

        /// Only `progressing_id` receives data.
        fn advance_one_second(&mut self, progressing_id: Option<JobId>) {
            self.now += Duration::from_secs(1);
            for job_id in &self.running_ids {
                let activity = self.activities.get_mut(job_id).unwrap();
                let completed_bytes = activity.completed_bytes + u64::from(Some(*job_id) == progressing_id);
                activity.record_progress(Some(completed_bytes), self.now);
            }
            let candidates = (0..).map(JobId).zip(&self.priorities).map(|(job_id, &priority)| {
                let (is_running, activity) = (self.running_ids.contains(&job_id), self.activities.get(&job_id));
                Candidate { job_id, priority, is_running, activity }
            });
            let selected_ids = select_jobs(candidates.collect(), self.now);
            assert!(selected_ids.len() <= MAX_STARTED_JOBS);
            for &job_id in selected_ids.difference(&self.running_ids) {
                self.activities.entry(job_id).or_insert(Activity::new(self.now)).record_start(self.now);
            }
            self.running_ids = selected_ids;
        }
    }

    #[test]
    fn stalled_jobs_beyond_the_limit_rotate_and_never_delay_a_progressing_job() {
        for stalled_priority in [0, 1] {
            let mut queue = SimulatedQueue::new(vec![stalled_priority; 200]);
            (0..300).for_each(|_| queue.advance_one_second(None));
            queue.priorities.push(0);
            let mut started_ids = BTreeSet::<JobId>::new();
            for _ in 0..4 * STALLED_TIME_SLICE.as_secs() {
                queue.advance_one_second(Some(JobId(200)));
                assert!(queue.running_ids.contains(&JobId(200)));
                started_ids.extend(&queue.running_ids);
            }
            assert_eq!(started_ids.len(), 201);
        }
    }

    #[test]
    fn retries_back_off_and_do_not_preempt_a_progressing_job() {
        let mut queue = SimulatedQueue::new(vec![1, 0]);
        let mut start_seconds = Vec::new();
        for second in 0..200 {
            queue.advance_one_second(Some(JobId(1)));
            assert_eq!(queue.running_ids.contains(&JobId(1)), second > 0);
            if queue.running_ids.remove(&JobId(0)) {
                queue.activities.get_mut(&JobId(0)).unwrap().schedule_retry(queue.now);
                start_seconds.push(second);
            }
        }
        assert_eq!(start_seconds, [0, 1, 3, 7, 15, 31, 63, 127, 191]);
    }
}
