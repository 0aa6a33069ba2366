//! Estimates how many devices are running, from the answers to the probes of randomly drawn ones.

use std::collections::VecDeque;
use std::time::Duration;

const OUTCOME_LIFETIME: Duration = Duration::from_secs(60);
/// Bounds the error of a device whose own link loses probes.
const MIN_RUNNING_COUNT: u64 = 8;

/// The time of each recent outcome, and whether the device answered. Oldest first.
#[derive(Default)]
pub(super) struct DrawHistory {
    outcomes: VecDeque<(Duration, bool)>,
    answer_count: u64,
}

impl DrawHistory {
    pub fn record_outcome(&mut self, has_answered: bool, now: Duration) {
        self.outcomes.push_back((now, has_answered));
        self.answer_count += u64::from(has_answered);
    }

    pub fn remove_expired_outcomes(&mut self, now: Duration) {
        while let Some((_, has_answered)) = self.outcomes.pop_front_if(|(time, _)| now >= *time + OUTCOME_LIFETIME) {
            self.answer_count -= u64::from(has_answered);
        }
    }

    /// Counts one answer more than it has seen. The reciprocals of all devices' estimates then add up to at most 1 on
    /// average, and a device without outcomes assumes that all `peer_count` devices run.
    pub fn estimate_running_count(&self, peer_count: u64) -> u64 {
        let estimate = (peer_count * (self.answer_count + 1)).div_ceil(self.outcomes.len() as u64 + 1);
        estimate.max(MIN_RUNNING_COUNT).min(peer_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_recent_answers() {
        let mut history = DrawHistory::default();
        assert_eq!(history.estimate_running_count(2000), 2000);
        (0..39).for_each(|index| history.record_outcome(index < 3, Duration::ZERO));
        assert_eq!([3, 20, 2000].map(|peer_count| history.estimate_running_count(peer_count)), [3, 8, 200]);
        history.remove_expired_outcomes(OUTCOME_LIFETIME);
        assert_eq!(history.estimate_running_count(2000), 2000);
    }
}
