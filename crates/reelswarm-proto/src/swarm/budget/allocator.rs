//! Divides one direction of a site's link among the flows of all its devices. It holds only expiring state.
//!
//! Only a configured limit slows the highest active class. The lower classes share what the link has to spare, and at
//! least their weighted part.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::division::{compute_contenders, divide_rate};
use super::message::{FlowReport, LinkGrant, LinkReport, MAX_FLOW_COUNT};
use super::spare_rate::{ClassRates, SpareRateEstimator};
use super::{GRANT_LIFETIME, REPORT_INTERVAL};
use crate::swarm::TrafficClass;

/// The weight of one round in `delayed_fractions`.
const DELAY_GAIN: f64 = 0.5;
/// The link becomes congested once this part of the lower classes' devices are delayed. It stays so while the second
/// part of them are, and of the highest class's.
const CONGESTION_START_FRACTION: f64 = 0.35;
const CONGESTION_END_FRACTION: f64 = 0.15;

struct Reporter {
    report: LinkReport,
    /// By flow.
    granted_rates: Vec<Option<f64>>,
    report_time: Duration,
}

#[derive(Default)]
pub struct Allocator {
    reporters: BTreeMap<DeviceId, Reporter>,
    /// The highest class that has traffic.
    top_class: Option<TrafficClass>,
    /// The recent part of the devices that were delayed: those with only lower classes, and the others.
    delayed_fractions: [f64; 2],
    is_congested: bool,
    estimator: SpareRateEstimator,
    next_round_time: Duration,
}

impl Allocator {
    /// The rates that all devices hold at any time add up to at most `limit`.
    pub fn handle_report(
        &mut self,
        device: DeviceId,
        mut report: LinkReport,
        limit: Option<f64>,
        now: Duration,
    ) -> LinkGrant {
        self.reporters.retain(|_, reporter| now < reporter.report_time + GRANT_LIFETIME);
        if self.reporters.is_empty() {
            *self = Self::default();
        }
        report.flows.truncate(MAX_FLOW_COUNT);
        self.reporters.insert(device, Reporter { report, granted_rates: Vec::new(), report_time: now });
        let (devices, mut flows): (Vec<DeviceId>, Vec<FlowReport>) = (self.reporters.iter())
            .flat_map(|(device, reporter)| reporter.report.flows.iter().map(|flow| (*device, *flow)))
            .unzip();
        raise_to_file_classes(&mut flows);
        let has_top_ended = flows.iter().all(|flow| self.is_lower(flow));
        if now >= self.next_round_time || has_top_ended {
            self.next_round_time = now + REPORT_INTERVAL;
            self.finish_round(&flows, now);
        }
        let all_rates = self.compute_rates(&flows, limit).into_iter().zip(devices);
        let mut rates = Vec::from_iter(all_rates.filter(|(_, owner)| *owner == device).map(|(rate, _)| rate));
        if let Some(limit) = limit {
            // The other devices keep their rates until their own next reports.
            let held_rate: f64 = self.reporters.values().flat_map(|other| other.granted_rates.iter().flatten()).sum();
            let factor = (limit - held_rate).max(0.0) / rates.iter().flatten().sum::<f64>();
            rates.iter_mut().flatten().for_each(|rate| *rate *= factor.min(1.0));
        }
        let reporter = self.reporters.get_mut(&device).expect("it was inserted above");
        reporter.granted_rates = rates;
        let rates = reporter.report.flows.iter().zip(&reporter.granted_rates);
        rates.map(|(flow, rate)| (flow.swarm_id, rate.map(|rate| rate as u64))).collect()
    }

    fn is_lower(&self, flow: &FlowReport) -> bool {
        Some(flow.demand.class) < self.top_class
    }

    fn sum_rates(&self, flows: &[FlowReport]) -> ClassRates {
        let sum =
            |is_lower| flows.iter().filter(|flow| self.is_lower(flow) == is_lower).map(|flow| flow.rate as f64).sum();
        ClassRates { top: sum(false), lower: sum(true) }
    }

    fn finish_round(&mut self, flows: &[FlowReport], now: Duration) {
        let top_class = flows.iter().filter(|flow| flow.rate > 0).map(|flow| flow.demand.class).max();
        if std::mem::replace(&mut self.top_class, top_class) != top_class {
            self.estimator = SpareRateEstimator::default();
        }
        self.detect_congestion();
        let rates = self.sum_rates(flows);
        match flows.iter().any(|flow| self.is_lower(flow)) {
            true => self.estimator.record_round(rates, self.is_congested, now),
            false => self.estimator.record_solo_round(rates.top, now),
        }
    }

    /// The highest class nearly always fills some link, so it matters most whether the lower ones are delayed too.
    fn detect_congestion(&mut self) {
        let mut samples = [Vec::new(), Vec::new()];
        for Reporter { report, .. } in self.reporters.values_mut() {
            let has_top_flow = report.flows.iter().any(|flow| Some(flow.demand.class) >= self.top_class);
            samples[usize::from(has_top_flow)].extend(report.is_delayed.take().map(f64::from));
        }
        for (fraction, samples) in self.delayed_fractions.iter_mut().zip(samples).filter(|pair| !pair.1.is_empty()) {
            *fraction += DELAY_GAIN * (samples.iter().sum::<f64>() / samples.len() as f64 - *fraction);
        }
        let [lower_fraction, top_fraction] = self.delayed_fractions;
        let threshold = if self.is_congested { CONGESTION_END_FRACTION } else { CONGESTION_START_FRACTION };
        self.is_congested = lower_fraction > threshold && top_fraction > CONGESTION_END_FRACTION;
    }

    fn compute_rates(&self, flows: &[FlowReport], limit: Option<f64>) -> Vec<Option<f64>> {
        let (mut contenders, mut rates) = (compute_contenders(flows), vec![None; flows.len()]);
        if let Some(budget) = self.estimator.get_budget() {
            let (lower_indexes, top_indexes): (Vec<usize>, Vec<usize>) =
                (0..flows.len()).partition(|index| self.is_lower(&flows[*index]));
            let top_weight: f64 = top_indexes.iter().map(|index| contenders[*index].weight).sum();
            let rate_per_weight = self.sum_rates(flows).top / top_weight;
            let lower_contenders = Vec::from_iter(lower_indexes.iter().map(|index| contenders[*index]));
            let min_budget =
                lower_contenders.iter().map(|lower| lower.max_rate.min(lower.weight * rate_per_weight)).sum();
            for (index, rate) in lower_indexes.into_iter().zip(divide_rate(budget.max(min_budget), &lower_contenders)) {
                rates[index] = Some(rate);
                contenders[index].max_rate = rate.min(contenders[index].max_rate);
            }
        }
        for (rate, share) in rates.iter_mut().zip(limit.into_iter().flat_map(|limit| divide_rate(limit, &contenders))) {
            *rate = Some(rate.unwrap_or(share).min(share));
        }
        rates
    }
}

/// The flows of one file supply each other, so a crowd must not yield to its own viewers.
fn raise_to_file_classes(flows: &mut [FlowReport]) {
    let mut classes = BTreeMap::new();
    for flow in flows.iter() {
        let class = classes.entry(flow.swarm_id).or_insert(flow.demand.class);
        *class = flow.demand.class.max(*class);
    }
    flows.iter_mut().for_each(|flow| flow.demand.class = classes[&flow.swarm_id]);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::swarm::{Demand, SwarmId};

    fn create_report(file_index: u8, class: TrafficClass, rate: u64) -> LinkReport {
        let (swarm_id, demand) = (SwarmId([file_index; _]), Demand { class, crowd_exponent: 0 });
        let flows = vec![FlowReport { swarm_id, demand, size_bytes: 1 << 30, rate, is_limited: false }];
        LinkReport { is_delayed: Some(true), flows }
    }

    /// Returns the grant of a fetch of file 0 after each of `reports` of another device.
    fn list_grants(reports: [LinkReport; 2]) -> [Option<u64>; 2] {
        let (mut allocator, mut now) = (Allocator::default(), Duration::ZERO);
        let [fetcher, other] = [0, 1].map(|byte| DeviceId::from_bytes([byte; _]));
        let fetch_report = create_report(0, TrafficClass::default(), 1000);
        allocator.handle_report(fetcher, fetch_report.clone(), None, now);
        now += REPORT_INTERVAL;
        reports.map(|report| {
            allocator.handle_report(fetcher, fetch_report.clone(), None, now - Duration::from_millis(1));
            allocator.handle_report(other, report, None, now);
            allocator.handle_report(fetcher, fetch_report.clone(), None, now)[0].1
        })
    }

    #[test]
    fn fetch_yields_to_the_playback_of_another_file_only_until_that_ends() {
        let grants = list_grants([create_report(1, TrafficClass::Playback, 100), LinkReport::default()]);
        assert_eq!(grants.map(|rate| rate.is_some()), [true, false]);
    }

    #[test]
    fn fetch_does_not_yield_to_the_playback_of_its_own_file() {
        assert_eq!(list_grants([(); 2].map(|()| create_report(0, TrafficClass::Playback, 100))), [None; 2]);
    }

    #[test]
    fn granted_rates_never_add_up_to_more_than_the_limit() {
        let (mut rng, mut allocator) = (StdRng::seed_from_u64(1), Allocator::default());
        let (mut held_rates, mut max_total_rate) = (BTreeMap::new(), 0);
        for now in (0..5000).map(|step| Duration::from_millis(20) * step) {
            let device = DeviceId::from_bytes([rng.random_range(0..30); _]);
            let flows = Vec::from_iter((0..rng.random_range(0..4)).map(|file_index| FlowReport {
                swarm_id: SwarmId([file_index; _]),
                demand: Demand {
                    class: TrafficClass::Fetch { priority: rng.random_range(0..3) },
                    crowd_exponent: rng.random(),
                },
                size_bytes: rng.random::<u64>() >> rng.random_range(0..64),
                rate: rng.random::<u64>() >> rng.random_range(0..64),
                is_limited: rng.random(),
            }));
            let report = LinkReport { is_delayed: Some(rng.random()), flows };
            let grant = allocator.handle_report(device, report, Some(1e6), now);
            held_rates.insert(device, (grant.iter().map(|(_, rate)| rate.unwrap()).sum::<u64>(), now));
            held_rates.retain(|_, (_, time)| now < *time + GRANT_LIFETIME);
            max_total_rate = max_total_rate.max(held_rates.values().map(|(rate, _)| rate).sum());
        }
        assert!((990_000..=1_000_000).contains(&max_total_rate), "max_total_rate={max_total_rate}");
    }
}
