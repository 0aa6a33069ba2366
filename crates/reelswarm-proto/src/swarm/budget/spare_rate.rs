//! Estimates what one direction of a site's link can carry beside its highest class.
//!
//! Delay alone cannot tell a full site link from the full uplinks of all senders. So it only starts an experiment: the
//! lower classes yield, which shows the rate of the highest class without them. They then get the difference between
//! that and the earlier total. If the link was not the bottleneck, this is nearly all that they had.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

const AVERAGED_ROUND_COUNT: usize = 3;
/// The lower classes yield until the highest has not grown by this factor for `PLATEAU_DURATION`.
const MIN_GROWTH_FACTOR: f64 = 1.1;
const PLATEAU_DURATION: Duration = Duration::from_millis(1500);
/// That time starts once their pieces in flight have arrived: once they exceed their budget by less than this part of
/// the total.
const DRAINED_FRACTION: f64 = 0.15;
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(5);
/// They yield at least this part of the total, or the queue would remain, and a starved transfer could not grow.
const MIN_YIELDED_FRACTION: f64 = 0.5;
/// The multiple of its rate that is reserved for the highest class meanwhile, and afterwards. A small or slow transfer
/// thus does not idle the link.
const YIELDING_RESERVE_FACTOR: f64 = 3.0;
const RESERVE_FACTOR: f64 = 1.1;
/// The lower classes yield again if the highest falls below this part of that rate during congestion.
const MIN_TOP_FRACTION: f64 = 0.85;
/// On a full link, its loss is about the rate of the others. Outside these multiples, it has another cause.
const DISPLACEMENT_RANGE: Range<f64> = 0.1..2.0;
/// After this many rounds without a lower class, the rate of the highest is known without an experiment.
const MIN_SOLO_ROUND_COUNT: u32 = 8;
/// The weight of one round in which the highest class exceeds that rate.
const TOP_RATE_GAIN: f64 = 0.05;
/// The part of that rate that outlasts an experiment.
const TOP_RATE_RETENTION: f64 = 0.9;
/// A probe raises their budget by this part of the total in each round. Without congestion, it at least doubles it.
const PROBE_STEP_FRACTION: f64 = 0.15;
/// A budget of this many times the total ends.
const MAX_BUDGET_FACTOR: f64 = 10.0;
/// A probe has found more capacity if it raised the total by this factor. Otherwise the pause before the next doubles.
const MIN_PROBE_GAIN: f64 = 1.2;
const MIN_PROBE_PAUSE: Duration = Duration::from_secs(8);
const MAX_PROBE_PAUSE: Duration = Duration::from_secs(32);
/// The least pause while the highest class congests the link alone.
const CONGESTED_PROBE_PAUSE: Duration = Duration::from_secs(16);

/// In bytes per second.
#[derive(Clone, Copy, Default)]
pub struct ClassRates {
    pub top: f64,
    pub lower: f64,
}

impl ClassRates {
    fn total(self) -> f64 {
        self.top + self.lower
    }
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unlimited,
    Yielding {
        plateau_rate: f64,
        end_time: Duration,
    },
    Sharing(Share),
}

#[derive(Clone, Copy)]
struct Share {
    budget: f64,
    /// The rate of the highest class without the others.
    top_rate: f64,
    start_time: Duration,
    /// Whether the highest class took up most of what the others yielded.
    is_link_full: bool,
}

impl Share {
    /// Returns whether the highest class has lost rate, by an amount that the others can explain.
    fn is_displacing_top(&self, rates: ClassRates) -> bool {
        rates.top < MIN_TOP_FRACTION * self.top_rate
            && DISPLACEMENT_RANGE.contains(&((self.top_rate - rates.top) / rates.lower))
    }
}

/// It is valid for one highest class.
#[derive(Default)]
pub struct SpareRateEstimator {
    state: State,
    recent_rates: VecDeque<ClassRates>,
    /// When the lower classes last began to yield.
    congested_total_rate: f64,
    congested_top_rate: f64,
    /// The least that the present experiment concludes, since the pieces of the others may still fill the link.
    min_top_rate: f64,
    drain_end_time: Duration,
    probe_pause: Duration,
    solo_round_count: u32,
}

impl SpareRateEstimator {
    /// Returns the budget of the lower classes. `None` is unlimited.
    pub fn get_budget(&self) -> Option<f64> {
        match self.state {
            State::Unlimited => None,
            State::Yielding { .. } => {
                let top_rate = self.recent_rates.front().map_or(0.0, |rates| rates.top).max(self.min_top_rate);
                let reserve =
                    (YIELDING_RESERVE_FACTOR * top_rate).max(MIN_YIELDED_FRACTION * self.congested_total_rate);
                Some((self.congested_total_rate - reserve).max(0.0))
            }
            State::Sharing(share) => Some(share.budget).filter(|budget| budget.is_finite()),
        }
    }

    /// Records a round in which only the highest class had flows.
    pub fn record_solo_round(&mut self, top_rate: f64, now: Duration) {
        let top_rate = self.update_mean_rates(ClassRates { top: top_rate, lower: 0.0 }).top;
        self.solo_round_count += 1;
        if self.solo_round_count >= MIN_SOLO_ROUND_COUNT {
            self.state = State::Sharing(match self.state {
                State::Sharing(share) if share.is_link_full => Share { top_rate, ..share },
                _ => Share { budget: f64::INFINITY, top_rate, start_time: now, is_link_full: false },
            });
        }
    }

    pub fn record_round(&mut self, rates: ClassRates, is_congested: bool, now: Duration) {
        self.solo_round_count = 0;
        let mean_rates = self.update_mean_rates(rates);
        let yielding = State::Yielding { plateau_rate: rates.top, end_time: now + PLATEAU_DURATION };
        self.state = match self.state {
            State::Unlimited if !is_congested => State::Unlimited,
            State::Sharing(share) if !is_congested || !share.is_displacing_top(mean_rates) => {
                State::Sharing(self.probe_link(share, mean_rates, is_congested, now))
            }
            State::Unlimited | State::Sharing(_) => {
                self.probe_pause = match mean_rates.total() > MIN_PROBE_GAIN * self.congested_total_rate {
                    true => Duration::ZERO,
                    false => (2 * self.probe_pause).clamp(MIN_PROBE_PAUSE, MAX_PROBE_PAUSE),
                };
                self.congested_total_rate = mean_rates.total().max(rates.total());
                self.congested_top_rate = mean_rates.top;
                self.drain_end_time = now + MAX_DRAIN_DURATION;
                self.min_top_rate = match self.state {
                    State::Sharing(share) => TOP_RATE_RETENTION * share.top_rate,
                    _ => 0.0,
                };
                yielding
            }
            State::Yielding { plateau_rate, .. } if is_congested && rates.top > MIN_GROWTH_FACTOR * plateau_rate => {
                yielding
            }
            State::Yielding { plateau_rate, .. } if is_congested && self.is_draining(rates, now) => {
                State::Yielding { plateau_rate, end_time: now + PLATEAU_DURATION }
            }
            State::Yielding { end_time, .. } if now < end_time => {
                // The pieces that were in flight still arrive.
                self.congested_total_rate = self.congested_total_rate.max(mean_rates.total());
                self.state
            }
            State::Yielding { .. } => {
                let budget = (self.congested_total_rate - RESERVE_FACTOR * rates.top.max(self.min_top_rate)).max(0.0);
                let is_link_full = 2.0 * budget < self.congested_total_rate - self.congested_top_rate;
                let top_rate = mean_rates.top.min(rates.top).max(self.min_top_rate);
                State::Sharing(Share { budget, top_rate, start_time: now, is_link_full })
            }
        };
    }

    fn is_draining(&self, rates: ClassRates, now: Duration) -> bool {
        let max_rate = self.get_budget().unwrap_or(f64::INFINITY) + DRAINED_FRACTION * self.congested_total_rate;
        now < self.drain_end_time && rates.lower > max_rate
    }

    fn probe_link(&self, mut share: Share, mean_rates: ClassRates, is_congested: bool, now: Duration) -> Share {
        share.top_rate += TOP_RATE_GAIN * (mean_rates.top - share.top_rate).max(0.0);
        let min_pause = if is_congested && share.is_link_full { CONGESTED_PROBE_PAUSE } else { Duration::ZERO };
        if now >= share.start_time + self.probe_pause.max(min_pause) {
            let step = (PROBE_STEP_FRACTION * mean_rates.total()).max(if is_congested { 0.0 } else { share.budget });
            share.budget += step;
            if share.budget > MAX_BUDGET_FACTOR * mean_rates.total() {
                share.budget = f64::INFINITY;
            }
        }
        share
    }

    fn update_mean_rates(&mut self, rates: ClassRates) -> ClassRates {
        self.recent_rates.truncate(AVERAGED_ROUND_COUNT - 1);
        self.recent_rates.push_front(rates);
        let count = self.recent_rates.len() as f64;
        self.recent_rates.iter().fold(ClassRates::default(), |mean, rates| ClassRates {
            top: mean.top + rates.top / count,
            lower: mean.lower + rates.lower / count,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean rates in five minutes. On a full link, each class gets a part in proportion to its demand.
    fn simulate_link(capacity: f64, max_rates: ClassRates, is_always_delayed: bool) -> ClassRates {
        let (mut estimator, mut mean_rates) = (SpareRateEstimator::default(), ClassRates::default());
        for round in 0..600 {
            let lower = estimator.get_budget().unwrap_or(f64::INFINITY).min(max_rates.lower);
            let factor = (capacity / (max_rates.top + lower)).min(1.0);
            let rates = ClassRates { top: factor * max_rates.top, lower: factor * lower };
            estimator.record_round(rates, is_always_delayed || factor < 1.0, Duration::from_millis(500) * round);
            mean_rates.top += rates.top / 600.0;
            mean_rates.lower += rates.lower / 600.0;
        }
        mean_rates
    }

    #[test]
    fn highest_class_gets_a_link_that_it_can_fill() {
        let rates = simulate_link(100.0, ClassRates { top: 101.0, lower: 400.0 }, false);
        assert!(rates.top > 96.0, "top={}", rates.top);
    }

    #[test]
    fn lower_classes_get_what_the_highest_cannot_use() {
        let rates = simulate_link(100.0, ClassRates { top: 40.0, lower: 400.0 }, false);
        assert!(rates.top > 38.0 && rates.lower > 50.0, "top={}, lower={}", rates.top, rates.lower);
    }

    #[test]
    fn experiment_outlasts_the_pieces_that_the_lower_classes_have_in_flight() {
        let mut estimator = SpareRateEstimator::default();
        for round in 0..8 {
            estimator.record_round(ClassRates { top: 1.0, lower: 99.0 }, true, Duration::from_millis(500) * round);
            assert_eq!(estimator.get_budget(), Some(50.0), "round={round}");
        }
    }

    #[test]
    fn later_flows_yield_only_if_the_highest_class_loses_rate() {
        for (top, expected) in [(100.0, None), (50.0, Some(0.0))] {
            let mut estimator = SpareRateEstimator::default();
            (0..10).for_each(|round| estimator.record_solo_round(100.0, Duration::from_millis(500) * round));
            for round in 10..13 {
                estimator.record_round(ClassRates { top, lower: 50.0 }, true, Duration::from_millis(500) * round);
            }
            assert_eq!(estimator.get_budget(), expected, "top={top}");
        }
    }

    #[test]
    fn delay_of_other_links_costs_one_experiment() {
        let rates = simulate_link(1000.0, ClassRates { top: 100.0, lower: 100.0 }, true);
        assert!(rates.lower > 99.0, "lower={}", rates.lower);
    }
}
