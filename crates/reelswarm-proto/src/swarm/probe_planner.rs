//! Chooses the pairs of nodes that exchange a few pieces, so that the next round of clustering knows their path.
//!
//! Random neighbours rarely share a small switch. But nodes behind a bottleneck all have slow paths, so only those probe.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::path_graph::{Clustering, find_quantile};

/// A cluster looks for the rest of its zone if its outside paths are slower than the site's median by this much.
const MIN_SUSPICIOUS_CONTRAST: f32 = 1.0;
/// In one round, a cluster opens at most this many probes for each node, and is the target of as many.
const MAX_PROBE_COUNT: usize = 6;
/// An outlier also probes this many random nodes, since it may be behind no bottleneck at all.
const OUTLIER_PROBE_COUNT: usize = 3;
/// A probe measures both directions.
const PROBE_WEIGHT: f32 = 2.0;

/// Returns pairs of nodes, of which the first opens the second. `may_probe` is called once for each node that should.
pub fn plan_probes(
    clustering: &Clustering,
    mut may_probe: impl FnMut(usize) -> bool,
    rng: &mut StdRng,
) -> Vec<[usize; 2]> {
    let Clustering { zones, labels, clusters, paths, .. } = clustering;
    let mut weights = BTreeMap::<[usize; 2], f32>::new();
    for path in paths {
        let [first, second] = path.nodes.map(|node| labels[node]);
        *weights.entry([first.min(second), first.max(second)]).or_default() += path.weight;
    }
    let (suspects, mut probes, mut target_counts) = (list_suspects(clustering, rng), Vec::new(), vec![0; labels.len()]);
    for &label in suspects.iter().rev() {
        let cluster = &clusters[label];
        if cluster.nodes.iter().filter(|node| may_probe(**node)).count() == 0 {
            continue;
        }
        let mut targets = Vec::from_iter(suspects.iter().copied().filter(|other| *other != label));
        if clustering.is_outlier(label) {
            // Its real zone may be small, but has the same latency across their common link.
            let compute_distance = |other: &usize| {
                cluster.outside[0]
                    .zip(clusters[*other].outside[0])
                    .map_or(f32::INFINITY, |(own, other)| (own - other).abs())
            };
            targets.sort_by(|first, second| compute_distance(first).total_cmp(&compute_distance(second)));
            let others = (0..zones.len()).filter(|other| zones[*other] != zones[label]);
            probes.extend(others.sample(rng, OUTLIER_PROBE_COUNT).into_iter().map(|other| [label, other]));
        }
        let mut openers = cluster.nodes.iter().cycle().take(MAX_PROBE_COUNT * cluster.nodes.len());
        'targets: for other in targets {
            let (target, key) = (&clusters[other], [label.min(other), label.max(other)]);
            let required_weight = cluster.compute_required_weight(target);
            while target_counts[other] < MAX_PROBE_COUNT * target.nodes.len()
                && weights.get(&key).is_none_or(|weight| *weight < required_weight)
            {
                let Some(opener) = openers.next() else { break 'targets };
                probes.push([*opener, *target.nodes.choose(rng).expect("a suspect has nodes")]);
                *weights.entry(key).or_default() += PROBE_WEIGHT;
                target_counts[other] += 1;
            }
        }
    }
    probes
}

/// Returns the labels of the clusters that seem to be behind a bottleneck, the largest first.
fn list_suspects(clustering: &Clustering, rng: &mut StdRng) -> Vec<usize> {
    let Clustering { clusters, has_bottleneck, paths, .. } = clustering;
    let mut all_latencies = Vec::from_iter(paths.iter().map(|path| path.latency));
    // Where most nodes are behind a bottleneck, the median is slow too, and the known bottlenecks set the scale.
    let congested_clusters = clusters.iter().zip(has_bottleneck).filter(|(_, has_bottleneck)| **has_bottleneck);
    let mut congested_latencies = Vec::from_iter(congested_clusters.flat_map(|(cluster, _)| cluster.outside).flatten());
    let thresholds = [
        find_quantile(&mut all_latencies, 0.5).map(|latency| latency + MIN_SUSPICIOUS_CONTRAST),
        find_quantile(&mut congested_latencies, 0.3).map(|latency| latency - MIN_SUSPICIOUS_CONTRAST / 2.0),
    ];
    let threshold = thresholds.into_iter().flatten().reduce(f32::min);
    let is_suspect = |label: &usize| match clusters[*label].nodes[..] {
        [] => false,
        _ if has_bottleneck[*label] || clustering.is_outlier(*label) => true,
        _ => clusters[*label].outside.into_iter().any(|latency| latency > threshold),
    };
    let mut suspects = Vec::from_iter((0..clusters.len()).filter(is_suspect));
    suspects.shuffle(rng);
    suspects.sort_by_key(|label| Reverse(clusters[*label].nodes.len()));
    suspects
}
