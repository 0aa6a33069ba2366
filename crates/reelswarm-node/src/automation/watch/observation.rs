//! Decides how long an item has to stay unchanged before a watch shares it.

use std::time::Duration;

use reelswarm_media::FrameSequence;
use reelswarm_store::Fingerprint;
use tokio::time::Instant;

use super::state::HoldReason;
use crate::error::NodeError;

/// A renderer has no file open between two frames, so a directory must also be unchanged for this multiple of the
/// longest interval at which it has gained files.
const FRAME_INTERVAL_FACTOR: u32 = 3;
/// A file that is added later than this is a separate change, and not the next frame.
const MAX_FRAME_INTERVAL: Duration = Duration::from_secs(600);
/// A longer interval than `MAX_FRAME_INTERVAL` counts if it is the median of its sequence, up to this limit.
const MAX_MEDIAN_FRAME_INTERVAL: Duration = Duration::from_hours(2);
/// The first frames of a render show no reliable interval. A sequence must be unchanged for this many quiet periods, or
/// `MAX_FRAME_INTERVAL` if that is shorter, divided by its frame count.
const FIRST_FRAME_QUIET_PERIODS: u32 = 20;
/// The mtimes on a file server may lag this much behind the local clock.
pub(super) const MAX_CLOCK_SKEW: Duration = Duration::from_hours(1);
/// Each failed share doubles the wait before the next attempt, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 7;

pub(super) struct Observation {
    pub fingerprint: Result<Fingerprint, NodeError>,
    pub change_time: Instant,
    frame_interval: Duration,
    /// Set while the item is complete, but has to stay unchanged for this long because a frame may follow.
    pub sequence_delay: Option<Duration>,
    /// The time of the latest change or attempt.
    pub wait_start_time: Instant,
    /// The item is known to be a new export, so a further attempt does not hash it again.
    pub is_new_export: bool,
    pub failure_count: u32,
    pub error: Option<NodeError>,
    /// The item matches its record, and has no pending share. Only a rescan inspects it.
    pub is_settled: bool,
    /// Set while the item matches a record that holds it.
    pub hold_reason: Option<HoldReason>,
}

impl Observation {
    pub fn new(fingerprint: Result<Fingerprint, NodeError>, previous: Option<&Self>, now: Instant) -> Self {
        let count_files = |result: &Result<Fingerprint, _>| result.as_ref().map_or(0, |value| value.file_count);
        let previous = previous.filter(|previous| now - previous.change_time <= MAX_FRAME_INTERVAL);
        let frame_interval = previous.map_or(Duration::ZERO, |previous| {
            let added_count = count_files(&fingerprint).saturating_sub(count_files(&previous.fingerprint));
            (now - previous.change_time)
                .checked_div(added_count as u32)
                .unwrap_or_default()
                .max(previous.frame_interval)
        });
        Self {
            fingerprint,
            change_time: now,
            frame_interval,
            sequence_delay: None,
            wait_start_time: now,
            is_new_export: false,
            failure_count: 0,
            error: None,
            is_settled: false,
            hold_reason: None,
        }
    }

    pub fn count_files(&self) -> usize {
        self.fingerprint.as_ref().map_or(0, |fingerprint| fingerprint.file_count)
    }

    /// An `error` that is not a failure is only a reason to wait, and causes no backoff.
    pub fn record_attempt(&mut self, error: Option<NodeError>, is_failure: bool) {
        self.failure_count += u32::from(is_failure);
        (self.error, self.wait_start_time) = (error, Instant::now());
    }

    pub fn is_due(&self, quiet_period: Duration, now: Instant) -> bool {
        now - self.change_time
            >= (self.frame_interval * FRAME_INTERVAL_FACTOR).max(self.sequence_delay.unwrap_or_default())
            && now - self.wait_start_time >= quiet_period * (1 << self.failure_count.min(MAX_BACKOFF_EXPONENT))
    }
}

/// Returns how long `sequence` must stay unchanged. It depends on mtimes, so a restart during a render does not shorten it.
pub(super) fn compute_sequence_delay(sequence: &FrameSequence, quiet_period: Duration) -> Duration {
    let intervals = &sequence.frame_intervals;
    let longest = intervals.iter().rfind(|interval| **interval <= MAX_FRAME_INTERVAL);
    let median = intervals.get(intervals.len() / 2).filter(|interval| **interval <= MAX_MEDIAN_FRAME_INTERVAL);
    let min_delay = (quiet_period * FIRST_FRAME_QUIET_PERIODS).min(MAX_FRAME_INTERVAL) / (intervals.len() as u32 + 1);
    let delay = min_delay.max(longest.max(median).copied().unwrap_or_default() * FRAME_INTERVAL_FACTOR);
    if sequence.modified_at.elapsed().is_ok_and(|age| age > delay + MAX_CLOCK_SKEW) { Duration::ZERO } else { delay }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use reelswarm_crypto::Digest;

    use super::*;
    use crate::config::Watch;

    /// `changes` are pairs of a time in seconds and a file count. Returns the seconds until the item is shared.
    fn compute_share_time(changes: &[(u64, usize)]) -> u64 {
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let observation = changes.iter().fold(None, |previous, &(seconds, file_count)| {
            let digest = Digest::from_bytes([0; _]);
            let fingerprint = Fingerprint {
                content: digest,
                activity: digest,
                layout: digest,
                coarse_times: digest,
                modified_at: SystemTime::UNIX_EPOCH,
                mount_points: Default::default(),
                size_bytes: seconds,
                file_count,
                changed_at: SystemTime::UNIX_EPOCH,
            };
            Some(Observation::new(Ok(fingerprint), previous.as_ref(), get_time(seconds)))
        });
        let observation = observation.unwrap();
        (0..10_000).find(|&seconds| observation.is_due(Duration::from_secs(30), get_time(seconds))).unwrap()
    }

    #[test]
    fn sequence_delay_covers_first_frames_and_slow_renders() {
        let cases: [(&[u64], u64, u64); 6] = [
            (&[], 0, 600),
            (&[0, 0, 0], 0, 150),
            (&[42; 9], 0, 126),
            (&[900; 9], 0, 2700),
            (&[1, 1, 1, 3000], 0, 120),
            (&[], 86_400, 0),
        ];
        for (intervals, age_seconds, expected) in cases {
            let sequence = FrameSequence {
                modified_at: SystemTime::now() - Duration::from_secs(age_seconds),
                frame_intervals: intervals.iter().copied().map(Duration::from_secs).collect(),
            };
            assert_eq!(
                compute_sequence_delay(&sequence, Watch::get_default_quiet_period()).as_secs(),
                expected,
                "{intervals:?}"
            );
        }
    }

    #[test]
    fn wait_follows_the_longest_frame_interval() {
        assert_eq!(compute_share_time(&[(0, 1), (5, 100), (10, 200)]), 40);
        assert_eq!(compute_share_time(&[(0, 0), (100, 1), (120, 2)]), 420);
        assert_eq!(compute_share_time(&[(0, 0), (300, 100)]), 330);
        assert_eq!(compute_share_time(&[(0, 1), (100, 1)]), 130);
        assert_eq!(compute_share_time(&[(0, 1), (100, 2), (5000, 3)]), 5030);
    }
}
