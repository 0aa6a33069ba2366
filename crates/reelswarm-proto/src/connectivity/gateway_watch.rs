//! Notices a gateway that goes silent during a transfer, long before a link times out.
//!
//! A timeout alone would have to outlast the queue of a home's router. The answer of another gateway has passed the same
//! queue, so it shows when this one's is overdue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

/// Shorter traffic is gossip, whose end is no reason for a check.
const MIN_TRAFFIC_DURATION: Duration = Duration::from_secs(2);
/// Covers a longer path and two retransmissions.
const MAX_ANSWER_LAG: Duration = Duration::from_secs(1);
/// A check that no gateway answers ends after this time.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum State {
    Forwarding { start_time: Duration },
    Checking { end_time: Duration, has_other_answer: bool },
}

#[derive(Debug, Default, PartialEq)]
pub struct WatchActions {
    /// These and all other gateways of the device are sent `Register`.
    pub checked_gateways: Vec<DeviceId>,
    /// The links that these forward are closed.
    pub silent_gateways: Vec<DeviceId>,
}

#[derive(Default)]
pub struct GatewayWatch(BTreeMap<DeviceId, State>);

impl GatewayWatch {
    /// Whether [`Self::poll_actions`] is due several times a second.
    pub fn is_active(&self) -> bool {
        !self.0.is_empty()
    }

    /// `active_gateways` have forwarded data to this device since the previous call.
    pub fn poll_actions(&mut self, active_gateways: &BTreeSet<DeviceId>, now: Duration) -> WatchActions {
        let (previous, mut actions) = (std::mem::take(&mut self.0), WatchActions::default());
        self.0.extend(active_gateways.iter().map(|gateway| (*gateway, State::Forwarding { start_time: now })));
        for (gateway, state) in previous {
            match (state, active_gateways.contains(&gateway)) {
                (State::Forwarding { .. }, true) => _ = self.0.insert(gateway, state),
                (State::Forwarding { start_time }, false) if now >= start_time + MIN_TRAFFIC_DURATION => {
                    self.0.insert(gateway, State::Checking { end_time: now + CHECK_TIMEOUT, has_other_answer: false });
                    actions.checked_gateways.push(gateway);
                }
                (State::Checking { end_time, .. }, false) if now < end_time => _ = self.0.insert(gateway, state),
                (State::Checking { has_other_answer: true, .. }, false) => actions.silent_gateways.push(gateway),
                _ => {}
            }
        }
        actions
    }

    pub fn handle_answer(&mut self, broker: DeviceId, now: Duration) {
        self.0.retain(|gateway, state| {
            let State::Checking { end_time, has_other_answer } = state else { return true };
            if !std::mem::replace(has_other_answer, true) {
                *end_time = now + MAX_ANSWER_LAG;
            }
            *gateway != broker
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::super::roster::tests::to_device;
    use super::*;

    /// Gateway 0 forwards during `active_steps`, of 250 ms each, and `answers` has steps and gateways. Returns the steps
    /// at which it is checked, and at which it is silent.
    fn run_watch(active_steps: &[Range<u32>], answers: &[(u32, u8)]) -> [Vec<u32>; 2] {
        let (mut watch, mut steps) = (GatewayWatch::default(), [Vec::new(), Vec::new()]);
        for step in 0..100 {
            let now = Duration::from_millis(250) * step;
            let gateway = active_steps.iter().any(|steps| steps.contains(&step)).then(|| to_device(0));
            let actions = watch.poll_actions(&BTreeSet::from_iter(gateway), now);
            steps[0].extend(actions.checked_gateways.iter().map(|_| step));
            steps[1].extend(actions.silent_gateways.iter().map(|_| step));
            for (_, index) in answers.iter().filter(|(answer_step, _)| *answer_step == step) {
                watch.handle_answer(to_device(*index), now);
            }
        }
        assert!(!watch.is_active());
        steps
    }

    #[test]
    fn gateway_is_silent_one_second_after_another_has_answered() {
        assert_eq!(run_watch(&[0..2, 4..20], &[(21, 1), (23, 2)]), [vec![20], vec![25]]);
    }

    #[test]
    fn gateway_is_not_silent_if_it_answers_or_forwards_again_or_no_other_answers() {
        for (resumed_steps, answers) in [(0..0, &[(32, 1), (35, 0)][..]), (24..26, &[(21, 1)]), (0..0, &[])] {
            assert_eq!(run_watch(&[0..20, resumed_steps], answers), [vec![20], vec![]], "answers={answers:?}");
        }
    }
}
