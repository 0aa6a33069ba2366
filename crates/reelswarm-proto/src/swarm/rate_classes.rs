//! Lets a site's fast machines be clustered with its others. `journal/fast-machines-in-zones.md` has the measurements.
//!
//! Two fast machines have a shorter latency across a congested link than two others have inside their zone.

use std::collections::BTreeMap;

use super::path_graph::{Clustering, Mean, Path, find_quantile};
use super::profile::{Profile, ZoneId};

/// This quantile of the paths inside the zones is taken to cross no bottleneck.
const INSIDE_QUANTILE: f32 = 0.3;
/// Fast machines move only to a zone with this many other fetchers, to which their paths have this weight.
const MIN_TARGET_SIZE: usize = 6;
const MIN_TARGET_WEIGHT: f32 = 2.0;

pub struct RateClasses<'a> {
    /// Both by node.
    profiles: &'a [Profile],
    /// Whether the median fetcher is slower.
    pub is_fast: Vec<bool>,
}

impl<'a> RateClasses<'a> {
    pub fn new(profiles: &'a [Profile]) -> Self {
        let mut fetchers = Vec::from_iter(profiles.iter().filter(|profile| !profile.is_relay));
        fetchers.sort_unstable_by_key(|profile| profile.possible_rate);
        let median = fetchers.get(fetchers.len() / 2);
        let is_fast = |profile: &Profile| median.is_some_and(|median| median.is_slower_than(profile.proven_rate));
        Self { profiles, is_fast: profiles.iter().map(is_fast).collect() }
    }

    /// Multiplies the latency of each path with a fast end by the factor that such ends gain inside the zones.
    pub fn normalize_latencies(&self, paths: &mut [Path]) {
        let get_classes = |path: &Path| path.nodes.map(|node| self.is_fast[node]);
        let mut latencies = BTreeMap::<[bool; 2], Vec<f32>>::new();
        for path in paths.iter().filter(|path| self.get_zone(path.nodes[0]) == self.get_zone(path.nodes[1])) {
            latencies.entry(get_classes(path)).or_default().push(path.latency);
        }
        let references = BTreeMap::from_iter(
            latencies
                .into_iter()
                .filter_map(|(key, mut values)| Some((key, find_quantile(&mut values, INSIDE_QUANTILE)?))),
        );
        for path in paths {
            if let Some((usual, reference)) = references.get(&[false; 2]).zip(references.get(&get_classes(path))) {
                path.latency += (usual - reference).max(0.0);
            }
        }
    }

    /// Returns the fast nodes that belong in another zone, each with that zone. `paths` must be normalized.
    ///
    /// Their own queues are short, so the paths among fast machines show a bottleneck that those of the others hide. Two
    /// clusters of them cannot both be in the right zone if it is the same. The farther one moves to the nearest other zone.
    /// So do nodes without a zone, and those whose zone has no slower members, which would import across the bottleneck.
    pub fn list_misplaced_nodes(&self, paths: &[Path]) -> Vec<(usize, ZoneId)> {
        let fast_paths = paths.iter().copied().filter(|path| path.nodes.iter().all(|node| self.is_fast[*node]));
        let clustering = Clustering::new(vec![ZoneId::REST; self.profiles.len()], fast_paths.collect());
        let mut zone_sizes = BTreeMap::<ZoneId, usize>::new();
        for node in (0..self.profiles.len()).filter(|node| self.is_usual_fetcher(*node)) {
            *zone_sizes.entry(self.get_zone(node)).or_default() += 1;
        }
        let latencies = self.compute_zone_latencies(&clustering, paths);
        let mut moves = Vec::new();
        for (label, means) in &latencies {
            let has_nearer_cluster = |zone: ZoneId| {
                latencies.iter().any(|(other, other_means)| {
                    clustering.clusters[*other].nodes.iter().any(|node| self.get_zone(*node) == zone)
                        && (other_means.get(&zone).zip(means.get(&zone)))
                            .is_some_and(|(other_mean, mean)| other_mean.get_value() < mean.get_value())
                })
            };
            let find_nearest_zone = |is_eligible: &dyn Fn(ZoneId, Mean) -> bool| {
                let zones = means.iter().filter(|(zone, mean)| is_eligible(**zone, **mean));
                zones
                    .filter_map(|(zone, mean)| Some((mean.get_value()?, *zone)))
                    .min_by(|first, second| first.0.total_cmp(&second.0))
            };
            let is_target = |zone: ZoneId, mean: Mean| {
                !has_nearer_cluster(zone) && zone_sizes[&zone] >= MIN_TARGET_SIZE && mean.weight >= MIN_TARGET_WEIGHT
            };
            if let Some((latency, target)) = find_nearest_zone(&is_target)
                && find_nearest_zone(&|zone, _| has_nearer_cluster(zone)).is_some_and(|(other, _)| latency < other)
            {
                let is_wrong =
                    |zone: ZoneId| zone == ZoneId::REST || has_nearer_cluster(zone) || !zone_sizes.contains_key(&zone);
                let nodes = clustering.clusters[*label].nodes.iter().filter(|node| is_wrong(self.get_zone(**node)));
                moves.extend(nodes.map(|node| (*node, target)));
            }
        }
        moves
    }

    /// Returns, by the label of each cluster behind a bottleneck, its paths to and from the usual fetchers of each zone.
    fn compute_zone_latencies(
        &self,
        clustering: &Clustering,
        paths: &[Path],
    ) -> BTreeMap<usize, BTreeMap<ZoneId, Mean>> {
        let mut latencies = BTreeMap::<usize, BTreeMap<ZoneId, Mean>>::new();
        for (path, end) in paths.iter().flat_map(|path| [(path, 0), (path, 1)]) {
            let (label, other) = (clustering.labels[path.nodes[end]], path.nodes[1 - end]);
            if clustering.has_bottleneck[label] && self.is_usual_fetcher(other) {
                let mean = latencies.entry(label).or_default().entry(self.get_zone(other)).or_default();
                mean.add_sample(path.latency, path.weight);
            }
        }
        latencies
    }

    fn get_zone(&self, node: usize) -> ZoneId {
        self.profiles[node].zone
    }

    fn is_usual_fetcher(&self, node: usize) -> bool {
        !self.is_fast[node] && !self.profiles[node].is_relay
    }
}
