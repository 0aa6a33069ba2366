//! Decides which queued jobs run. Performs no I/O and reads no clock.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_proto::swarm::TrafficClass;
use tokio::time::Instant;

use super::JobId;

/// Enough concurrent fetches to hide each one's start-up; more would only delay the first result.
pub(super) const MAX_ACTIVE_JOBS: usize = 4;
/// The active jobs may be limited by their holders, so jobs with other holders may raise their number to this.
const MAX_SUPPLEMENTED_JOBS: usize = 8;
/// Such a job starts when the active ones have run for this long, and is sought at this interval.
const SUPPLEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// The waiting jobs whose holders one search looks up. The next search continues behind them.
const MAX_SEARCHED_JOBS: usize = 500;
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
    /// The attempt has stalled and still needs its peers, so other jobs may have taken its slot.
    has_lost_slot: bool,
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
            has_lost_slot: false,
            failure_count: 0,
            retry_time: now,
        }
    }

    pub fn record_start(&mut self, now: Instant) {
        (self.last_start_time, self.last_progress_time) = (now, now);
        self.has_lost_slot = self.is_stalled;
    }

    /// `completed_bytes` is `None` if the attempt needs no peer, and 0 until its transfer has opened the stored copy.
    pub fn record_progress(&mut self, completed_bytes: Option<u64>, now: Instant) {
        if completed_bytes.is_none_or(|bytes| bytes != 0 && bytes != self.completed_bytes) {
            self.completed_bytes = completed_bytes.unwrap_or_default();
            (self.last_progress_time, self.is_stalled) = (now, false);
        }
        self.is_stalled |= now - self.last_progress_time >= STALL_TIMEOUT;
        self.has_lost_slot = completed_bytes.is_some() && (self.has_lost_slot || self.is_stalled);
    }

    /// Whether the delay of the last retry has passed.
    pub fn is_due(&self, now: Instant) -> bool {
        self.retry_time <= now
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

impl Candidate<'_> {
    fn is_stalled(&self) -> bool {
        self.activity.is_some_and(|activity| activity.is_stalled)
    }

    fn has_slot(&self) -> bool {
        self.is_running && self.activity.is_none_or(|activity| !activity.has_lost_slot)
    }

    fn get_running_time(&self, now: Instant) -> Option<Duration> {
        self.activity.filter(|_| self.is_running).map(|activity| now - activity.last_start_time)
    }
}

#[derive(Default)]
pub(super) struct JobSelector {
    next_search_time: Option<Instant>,
    search_offset: usize,
}

impl JobSelector {
    /// Selects by priority, then in the order of `candidates`. Stalled jobs get the slots that remain. A job below the
    /// highest active priority gets only the bandwidth that the others leave.
    pub fn select_jobs(
        &mut self,
        mut candidates: Vec<Candidate>,
        list_holders: impl Fn(JobId) -> Vec<DeviceId>,
        now: Instant,
    ) -> BTreeMap<JobId, TrafficClass> {
        candidates.retain(|job| job.activity.is_none_or(|activity| activity.is_due(now)));
        candidates.sort_by_key(|job| Reverse(job.priority));
        let (mut stalled_jobs, ready_jobs): (Vec<_>, Vec<_>) = candidates.iter().partition(|job| job.is_stalled());
        let top_priority = ready_jobs.first().map_or(i32::MIN, |job| job.priority);
        // A restart repeats a job's decryption, so it is stopped only when one of a higher priority starts, which may
        // need the space of its staged output.
        let mut min_running_priority = i32::MIN;
        let (mut selected_jobs, mut waiting_jobs) = (Vec::new(), Vec::new());
        let has_top_slot = |job: &Candidate| job.has_slot() && job.priority == top_priority;
        // The slots of the running jobs that come later in the order.
        let mut reserved_count = ready_jobs.iter().filter(|job| has_top_slot(job)).count();
        for job in ready_jobs {
            reserved_count -= usize::from(has_top_slot(job));
            let has_free_slot = selected_jobs.len() + reserved_count < MAX_ACTIVE_JOBS;
            if job.is_running && job.priority >= min_running_priority && (job.has_slot() || has_free_slot) {
                selected_jobs.push(job);
            } else if job.priority == top_priority && has_free_slot {
                selected_jobs.push(job);
                min_running_priority = top_priority;
            } else {
                waiting_jobs.push(job);
            }
        }
        selected_jobs.extend(self.find_supplement(&selected_jobs, &waiting_jobs, list_holders, now));

        stalled_jobs.retain(|job| job.priority >= if job.is_running { min_running_priority } else { top_priority });
        stalled_jobs.sort_by_key(|job| {
            let is_within_slice = job.get_running_time(now).is_some_and(|time| time < STALLED_TIME_SLICE);
            (!is_within_slice, job.is_running, job.activity.map(|activity| activity.last_start_time), job.job_id)
        });
        let classify_job = |&Candidate { job_id, priority, .. }| {
            (job_id, if priority < top_priority { TrafficClass::Repair } else { TrafficClass::Fetch { priority } })
        };
        selected_jobs.into_iter().chain(stalled_jobs).take(MAX_STARTED_JOBS).map(classify_job).collect()
    }

    /// Returns a waiting job with a holder that no active job has. The capacity of the downlink is unknown, and only
    /// such a job can show that it is not full.
    fn find_supplement<'a>(
        &mut self,
        active_jobs: &[&Candidate],
        waiting_jobs: &[&'a Candidate<'a>],
        list_holders: impl Fn(JobId) -> Vec<DeviceId>,
        now: Instant,
    ) -> Option<&'a Candidate<'a>> {
        if waiting_jobs.is_empty()
            || active_jobs.len() >= MAX_SUPPLEMENTED_JOBS
            || active_jobs.iter().any(|job| job.get_running_time(now) < Some(SUPPLEMENT_INTERVAL))
            || Some(now) < self.next_search_time
        {
            return None;
        }
        let used_holders = BTreeSet::from_iter(active_jobs.iter().flat_map(|job| list_holders(job.job_id)));
        let mut searched_jobs = waiting_jobs.iter().skip(self.search_offset).take(MAX_SEARCHED_JOBS);
        let job =
            searched_jobs.find(|job| list_holders(job.job_id).iter().any(|holder| !used_holders.contains(holder)));
        let end_offset = self.search_offset + MAX_SEARCHED_JOBS;
        self.search_offset = if job.is_none() && end_offset < waiting_jobs.len() { end_offset } else { 0 };
        self.next_search_time = Some(now + SUPPLEMENT_INTERVAL);
        job.copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Job `n` has `priorities[n]`. All jobs have one holder, except for `other_holder_id`.
    struct SimulatedQueue {
        priorities: Vec<i32>,
        activities: BTreeMap<JobId, Activity>,
        other_holder_id: Option<JobId>,
        selector: JobSelector,
        running_ids: BTreeSet<JobId>,
        now: Instant,
    }

    impl SimulatedQueue {
        fn new(priorities: Vec<i32>) -> Self {
            let (activities, other_holder_id, selector, running_ids) = Default::default();
            Self { priorities, activities, other_holder_id, selector, running_ids, now: Instant::now() }
        }

        /// Only `progressing_ids` receive data. Returns the running jobs.
        fn advance_one_second(&mut self, progressing_ids: &[JobId]) -> BTreeMap<JobId, TrafficClass> {
            self.now += Duration::from_secs(1);
            for job_id in &self.running_ids {
                let activity = self.activities.get_mut(job_id).unwrap();
                let completed_bytes = activity.completed_bytes + u64::from(progressing_ids.contains(job_id));
                activity.record_progress(Some(completed_bytes), self.now);
            }
            let candidates = (0..).map(JobId).zip(&self.priorities).map(|(job_id, &priority)| {
                let (is_running, activity) = (self.running_ids.contains(&job_id), self.activities.get(&job_id));
                Candidate { job_id, priority, is_running, activity }
            });
            let list_holders = |job_id| vec![DeviceId::from_bytes([u8::from(Some(job_id) == self.other_holder_id); _])];
            let classes = self.selector.select_jobs(candidates.collect(), list_holders, self.now);
            let selected_ids = BTreeSet::from_iter(classes.keys().copied());
            assert!(selected_ids.len() <= MAX_STARTED_JOBS);
            for &job_id in selected_ids.difference(&self.running_ids) {
                self.activities.entry(job_id).or_insert(Activity::new(self.now)).record_start(self.now);
            }
            self.running_ids = selected_ids;
            classes
        }
    }

    #[test]
    fn job_with_another_holder_runs_beside_those_of_a_higher_priority_until_another_starts() {
        let mut queue = SimulatedQueue::new([vec![1], vec![0; 700]].concat());
        let job_ids = [0, 700, 701].map(JobId);
        queue.other_holder_id = Some(job_ids[1]);
        let classes = Vec::from_iter((0..20).map(|_| queue.advance_one_second(&job_ids)));
        assert_eq!(classes[1].len(), 1);
        let expected = [(job_ids[0], TrafficClass::Fetch { priority: 1 }), (job_ids[1], TrafficClass::Repair)];
        assert!(classes[4..].iter().all(|classes| *classes == BTreeMap::from(expected)), "{classes:?}");

        queue.priorities.push(1);
        assert_eq!(Vec::from_iter(queue.advance_one_second(&job_ids).into_keys()), [job_ids[0], job_ids[2]]);
    }

    #[test]
    fn stalled_jobs_beyond_the_limit_rotate_and_never_delay_a_progressing_job() {
        for stalled_priority in [0, 1] {
            let mut queue = SimulatedQueue::new(vec![stalled_priority; 200]);
            (0..300).for_each(|_| _ = queue.advance_one_second(&[]));
            queue.priorities.push(0);
            let mut started_ids = BTreeSet::<JobId>::new();
            for _ in 0..4 * STALLED_TIME_SLICE.as_secs() {
                queue.advance_one_second(&[JobId(200)]);
                assert!(queue.running_ids.contains(&JobId(200)));
                started_ids.extend(&queue.running_ids);
            }
            assert_eq!(started_ids.len(), 201);
        }
    }

    #[test]
    fn jobs_that_resume_after_an_outage_are_limited() {
        let job_ids = Vec::from_iter((0..12).map(JobId));
        // After the shorter outage, the last four jobs have not stalled.
        for (outage_seconds, expected) in [(20, &job_ids[..4]), (12, &job_ids[8..])] {
            let mut queue = SimulatedQueue::new(vec![0; 12]);
            (0..outage_seconds).for_each(|_| _ = queue.advance_one_second(&[]));
            assert_eq!(queue.running_ids.len(), job_ids.len());
            for _ in 0..10 {
                assert_eq!(Vec::from_iter(queue.advance_one_second(&job_ids).into_keys()), expected);
            }
        }
    }

    #[test]
    fn retries_back_off_and_do_not_preempt_a_progressing_job() {
        let mut queue = SimulatedQueue::new(vec![1, 0]);
        let mut start_seconds = Vec::new();
        for second in 0..200 {
            queue.advance_one_second(&[JobId(1)]);
            assert_eq!(queue.running_ids.contains(&JobId(1)), second > 0);
            if queue.running_ids.remove(&JobId(0)) {
                queue.activities.get_mut(&JobId(0)).unwrap().schedule_retry(queue.now);
                start_seconds.push(second);
            }
        }
        assert_eq!(start_seconds, [0, 1, 3, 7, 15, 31, 63, 127, 191]);
    }
}
