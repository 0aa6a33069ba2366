//! Divides a rate among flows by weighted max-min fairness.

use std::collections::BTreeMap;

use super::message::FlowReport;
use crate::swarm::traffic_class::FileDemand;
use crate::swarm::{SwarmId, TrafficClass};

/// A flow that does not wait for tokens can use this many times its rate.
const GROWTH_FACTOR: f64 = 1.25;
/// The least weight of second copies beside any fetch.
const MIN_REPLICA_WEIGHT: f64 = 0.0625;

#[derive(Clone, Copy, Debug)]
pub struct Contender {
    /// Positive.
    pub weight: f64,
    /// The most that it can use, which may be infinite.
    pub max_rate: f64,
}

/// Gives each file its weight beside the most urgent one, and divides that among the flows of the file.
pub fn compute_contenders(flows: &[FlowReport]) -> Vec<Contender> {
    let mut files = BTreeMap::<SwarmId, (FlowReport, f64)>::new();
    for flow in flows {
        let (file, flow_count) = files.entry(flow.swarm_id).or_insert((*flow, 0.0));
        (file.demand, *flow_count) = (file.demand.max(flow.demand), *flow_count + 1.0);
    }
    let mut class_sizes = BTreeMap::<TrafficClass, f64>::new();
    files.values().for_each(|(file, _)| *class_sizes.entry(file.demand.class).or_default() += 1.0);
    let to_file_demand = |file: &FlowReport| FileDemand {
        demand: file.demand,
        size_bytes: file.size_bytes,
        class_size: class_sizes[&file.demand.class],
    };
    let Some((top_file, _)) = files.values().max_by_key(|(file, _)| (file.demand, file.size_bytes)) else {
        return Vec::new();
    };
    Vec::from_iter(flows.iter().map(|flow| {
        let (file, flow_count) = &files[&flow.swarm_id];
        let weight = to_file_demand(file).compute_weight_ratio(to_file_demand(top_file), MIN_REPLICA_WEIGHT, 0.0);
        let max_rate = if flow.is_limited { f64::INFINITY } else { GROWTH_FACTOR * flow.rate as f64 };
        Contender { weight: weight / flow_count, max_rate }
    }))
}

/// Returns the rate of each contender. They add up to `total_rate`: what nobody can use is spread by weight, so that a
/// flow can speed up before its next measurement.
pub fn divide_rate(total_rate: f64, contenders: &[Contender]) -> Vec<f64> {
    let compute_level = |index: &usize| contenders[*index].max_rate / contenders[*index].weight;
    let mut indexes = Vec::from_iter(0..contenders.len());
    indexes.sort_by(|first, second| compute_level(first).total_cmp(&compute_level(second)));
    let total_weight: f64 = contenders.iter().map(|contender| contender.weight).sum();
    let (mut rates, mut free_rate, mut remaining_weight) = (vec![0.0; contenders.len()], total_rate, total_weight);
    for index in indexes {
        let Contender { weight, max_rate } = contenders[index];
        rates[index] = max_rate.min(free_rate * weight / remaining_weight.max(weight));
        free_rate = (free_rate - rates[index]).max(0.0);
        remaining_weight -= weight;
    }
    rates.iter().zip(contenders).map(|(rate, contender)| rate + free_rate * contender.weight / total_weight).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide(total_rate: f64, contenders: &[(f64, f64)]) -> Vec<f64> {
        let contenders = Vec::from_iter(contenders.iter().map(|&(weight, max_rate)| Contender { weight, max_rate }));
        divide_rate(total_rate, &contenders)
    }

    #[test]
    fn rate_that_one_flow_cannot_use_goes_to_the_others_by_weight() {
        assert_eq!(divide(100.0, &[(1.0, f64::INFINITY), (8.0, 20.0), (3.0, f64::INFINITY)]), [20.0, 20.0, 60.0]);
    }

    #[test]
    fn unused_rate_is_spread_by_weight() {
        assert_eq!(divide(100.0, &[(1.0, 10.0), (3.0, 10.0)]), [30.0, 70.0]);
    }
}
