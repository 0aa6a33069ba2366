//! Finds the sets of nodes whose paths among themselves are faster than their paths to the others.
//!
//! All latencies are base 2 logarithms. A slow machine makes all its paths slow, and a fast one makes them all fast, so
//! each test compares a path with other paths of its receiver and also with other paths of its sender.

use std::collections::BTreeMap;

use super::profile::ZoneId;

/// The error of the mean latency of paths with a total weight of 1.
const NOISE: f32 = 1.0;
/// Two clusters merge if the paths between them are faster than their other paths by this much, beyond the noise. A node
/// leaves its cluster if its paths are slower by as much.
const MIN_MERGE_CONTRAST: f32 = 0.45;
/// A cluster is behind a bottleneck if its paths to others are slower by this much, beyond the noise.
const MIN_BOTTLENECK_CONTRAST: f32 = 0.6;
/// This quantile of a cluster's outside paths is taken to cross its bottleneck.
const OUTSIDE_QUANTILE: f32 = 0.7;
/// The delay terms fit this quantile, since some outside paths of an incomplete cluster cross no link.
const FIT_QUANTILE: f32 = 0.6;
const FIT_PASS_COUNT: usize = 2;
/// A term has the noise of the paths that it fits, so a discount is relative to at least this part of their latency.
const MIN_SCALE_FRACTION: f32 = 0.6;
const MIN_OUTSIDE_PATH_COUNT: usize = 3;
/// A node without a cluster could have this quantile of its paths on all of them.
const BASELINE_QUANTILE: f32 = 0.2;
const SEVERE_CONTRAST: f32 = 3.0;
const MAX_REQUIRED_WEIGHT: f32 = 2.0;
const MAX_PASS_COUNT: usize = 12;

#[derive(Clone, Copy)]
pub struct Path {
    /// The receiver, then the sender.
    pub nodes: [usize; 2],
    pub latency: f32,
    pub is_receiver_behind: bool,
    /// It grows with the number of pieces.
    pub weight: f32,
}

#[derive(Clone, Copy, Default)]
pub struct Mean {
    sum: f32,
    pub weight: f32,
}

impl Mean {
    pub fn add_sample(&mut self, value: f32, weight: f32) {
        self.sum += value * weight;
        self.weight += weight;
    }

    pub fn get_value(self) -> Option<f32> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }

    fn compute_error(self) -> f32 {
        NOISE / self.weight.sqrt()
    }
}

pub fn find_quantile(values: &mut [f32], quantile: f32) -> Option<f32> {
    let index = (quantile * values.len().checked_sub(1)? as f32).round() as usize;
    Some(*values.select_nth_unstable_by(index, f32::total_cmp).1)
}

#[derive(Clone, Default)]
pub struct Cluster {
    pub nodes: Vec<usize>,
    pub inside: Mean,
    /// Whether an inside path leads to a node that keeps up with its neighbours.
    keeps_up: bool,
    /// The typical latency of the paths that enter it, and of those that leave it.
    pub outside: [Option<f32>; 2],
}

impl Cluster {
    /// Returns whether all its nodes are slower than their neighbours. Those neighbours then explain no slow path, however
    /// long the queues of their other receivers make them look.
    fn is_behind(&self) -> bool {
        self.inside.weight > 0.0 && !self.keeps_up
    }

    fn compute_contrast(&self) -> Option<f32> {
        Some((self.outside.into_iter().flatten().reduce(f32::max)? - self.inside.get_value()?).max(0.0))
    }

    pub fn is_severely_congested(&self) -> bool {
        self.compute_contrast() >= Some(SEVERE_CONTRAST)
    }

    /// Returns the weight of the paths between two clusters that decides whether they merge. A few pieces prove little,
    /// since a congested link with a short queue is fast for each piece that loses no packet. They suffice only for a
    /// single node, and only while the congestion is severe.
    pub fn compute_required_weight(&self, other: &Self) -> f32 {
        let (smaller, larger) = if self.nodes.len() < other.nodes.len() { (self, other) } else { (other, self) };
        let weight = larger.compute_contrast().map_or(1.0, |contrast| (SEVERE_CONTRAST / contrast).powi(2));
        weight.max(smaller.nodes.len() as f32).min(MAX_REQUIRED_WEIGHT)
    }
}

/// `labels` has the cluster of each node, as the index of one of its nodes. The result is indexed by label.
fn describe_clusters(labels: &[usize], paths: &[Path]) -> Vec<Cluster> {
    let mut clusters = vec![Cluster::default(); labels.len()];
    let mut outside_latencies = vec![[Vec::new(), Vec::new()]; labels.len()];
    labels.iter().enumerate().for_each(|(node, label)| clusters[*label].nodes.push(node));
    for path in paths {
        match path.nodes.map(|node| labels[node]) {
            [first, second] if first == second => {
                clusters[first].inside.add_sample(path.latency, path.weight);
                clusters[first].keeps_up |= !path.is_receiver_behind;
            }
            ends => (0..2).for_each(|end| outside_latencies[ends[end]][end].push(path.latency)),
        }
    }
    for (cluster, latencies) in clusters.iter_mut().zip(outside_latencies) {
        cluster.outside = latencies.map(|mut latencies| {
            find_quantile(&mut latencies, OUTSIDE_QUANTILE).filter(|_| latencies.len() >= MIN_OUTSIDE_PATH_COUNT)
        });
    }
    clusters
}

/// Returns labels under which the nodes with equal keys form a cluster.
fn label_nodes<K: Ord>(keys: impl IntoIterator<Item = K>) -> Vec<usize> {
    let mut first_nodes = BTreeMap::new();
    keys.into_iter().enumerate().map(|(node, key)| *first_nodes.entry(key).or_insert(node)).collect()
}

/// Merges clusters, corrects the nodes that a lucky path has misled, and merges again.
fn improve_clusters(mut labels: Vec<usize>, paths: &[Path]) -> Vec<usize> {
    merge_clusters(&mut labels, paths);
    labels = release_misplaced_nodes(&labels, paths);
    merge_clusters(&mut labels, paths);
    labels
}

/// Returns `labels` with a cluster of its own for each node whose paths inside its cluster are slow in either direction.
fn release_misplaced_nodes(labels: &[usize], paths: &[Path]) -> Vec<usize> {
    let mut node_means = vec![[Mean::default(); 2]; labels.len()];
    let mut cluster_latencies = vec![Vec::new(); labels.len()];
    for path in paths.iter().filter(|path| labels[path.nodes[0]] == labels[path.nodes[1]]) {
        (0..2).for_each(|end| node_means[path.nodes[end]][end].add_sample(path.latency, path.weight));
        cluster_latencies[labels[path.nodes[0]]].push(path.latency);
    }
    let medians = Vec::from_iter(cluster_latencies.into_iter().map(|mut values| find_quantile(&mut values, 0.5)));
    label_nodes(labels.iter().zip(node_means).enumerate().map(|(node, (label, means))| {
        let is_slow = |mean: Mean| {
            mean.get_value() > medians[*label].map(|median| median + MIN_MERGE_CONTRAST + mean.compute_error())
        };
        (*label, means.into_iter().any(is_slow).then_some(node))
    }))
}

/// The paths between two clusters, by direction.
#[derive(Default)]
struct Connection([Mean; 2]);

impl Connection {
    fn pool_directions(&self) -> Mean {
        Mean { sum: self.0[0].sum + self.0[1].sum, weight: self.0[0].weight + self.0[1].weight }
    }

    /// Returns by how much these paths are faster than the outside paths of both clusters, beyond the noise. Direction
    /// `d` enters `clusters[d]`. A link may be congested in one direction only, so the clusters can show the contrast as
    /// receivers, as senders, or one as each.
    fn compute_contrast(&self, clusters: [&Cluster; 2]) -> f32 {
        let compare = |side: usize, end: usize| Some(clusters[side].outside[end]? - self.0[side ^ end].get_value()?);
        let [first, second] = [0, 1].map(|side| [0, 1].map(|end| compare(side, end)));
        let pair_ends = |ends: [usize; 2]| Some(first[ends[0]]?.min(second[ends[1]]?));
        let [as_receivers, as_senders] = [[0, 0], [1, 1]].map(pair_ends);
        let mut mixed = Mean::default();
        for (contrast, direction) in [[0, 1], [1, 0]].map(pair_ends).into_iter().zip(self.0) {
            contrast.into_iter().for_each(|contrast| mixed.add_sample(contrast, direction.weight));
        }
        let contrast = [as_receivers, as_senders, mixed.get_value()].into_iter().flatten().fold(0.0, f32::max);
        contrast - self.pool_directions().compute_error()
    }

    /// Returns by how much these paths are faster than the `terms` of both clusters explain, beyond half of the noise.
    /// Beside congested clusters, any two others have a contrast, but no such discount.
    fn compute_discount(&self, clusters: [&Cluster; 2], terms: [[Option<f32>; 2]; 2]) -> Option<f32> {
        let mut discount = Mean::default();
        for (receiver, mean) in self.0.into_iter().enumerate() {
            let (sender, latency) = (1 - receiver, mean.get_value());
            if let [Some(first), Some(second), Some(latency)] = [terms[receiver][0], terms[sender][1], latency] {
                let outside = clusters[receiver].outside[0]?.min(clusters[sender].outside[1]?);
                let scale = (first + second).max(MIN_SCALE_FRACTION * outside.exp2());
                discount.add_sample((scale / (scale - first - second + latency.exp2())).log2(), mean.weight);
            }
        }
        Some(discount.get_value()? - discount.compute_error() / 2.0)
    }
}

/// Explains the latency of each path between two clusters as the sum of a term of the receiving cluster and one of the
/// sending cluster. Returns both terms by label. They are not logarithms.
///
/// Queues add up, so the sum fits every path that crosses the links of both clusters, whichever of them is congested. Only
/// a path that avoids a congested link is faster.
fn fit_delay_terms(labels: &[usize], paths: &[Path]) -> Vec<[Option<f32>; 2]> {
    let samples = Vec::from_iter(paths.iter().filter_map(|path| {
        let ends = path.nodes.map(|node| labels[node]);
        (ends[0] != ends[1]).then(|| (ends, path.latency.exp2()))
    }));
    let (mut terms, mut residuals) = (vec![[None; 2]; labels.len()], vec![Vec::new(); labels.len()]);
    for [end, other_end] in [[1, 0], [0, 1]].repeat(FIT_PASS_COUNT) {
        let mut other_terms = Vec::from_iter(terms.iter().filter_map(|terms| terms[other_end]));
        let usual_term = find_quantile(&mut other_terms, 0.5).unwrap_or(0.0);
        for (ends, latency) in &samples {
            residuals[ends[end]].push(latency - terms[ends[other_end]][other_end].unwrap_or(usual_term));
        }
        for (terms, residuals) in terms.iter_mut().zip(&mut residuals) {
            terms[end] = find_quantile(residuals, FIT_QUANTILE).filter(|_| residuals.len() >= MIN_OUTSIDE_PATH_COUNT);
            residuals.clear();
        }
    }
    terms
}

/// Merges clusters while the paths between two are nearer to their inside paths than to their outside paths, and faster
/// than their delay terms explain.
fn merge_clusters(labels: &mut [usize], paths: &[Path]) {
    for _ in 0..MAX_PASS_COUNT {
        let clusters = describe_clusters(labels, paths);
        let terms = fit_delay_terms(labels, paths);
        // By pair, the smaller cluster first.
        let mut connections = BTreeMap::<[usize; 2], Connection>::new();
        for path in paths.iter().filter(|path| labels[path.nodes[0]] != labels[path.nodes[1]]) {
            let mut ends = path.nodes.map(|node| labels[node]);
            ends.sort_by_key(|label| (clusters[*label].nodes.len(), *label));
            let direction = usize::from(ends[1] == labels[path.nodes[0]]);
            connections.entry(ends).or_default().0[direction].add_sample(path.latency, path.weight);
        }
        let mut merges = Vec::from_iter(connections.into_iter().filter_map(|(ends, connection)| {
            let (pair, latency) = (ends.map(|label| &clusters[label]), connection.pool_directions());
            let references =
                pair.into_iter().filter(|cluster| cluster.is_behind() || !pair.iter().any(|other| other.is_behind()));
            let inside = references.filter_map(|cluster| cluster.inside.get_value()).reduce(f32::max);
            let excess = latency.get_value()? - inside.unwrap_or(f32::INFINITY);
            let contrast = connection.compute_contrast(pair);
            let is_proven = latency.weight >= pair[0].compute_required_weight(pair[1])
                && connection.compute_discount(pair, ends.map(|label| terms[label])) >= Some(MIN_MERGE_CONTRAST);
            (is_proven && contrast > MIN_MERGE_CONTRAST && 2.0 * excess < contrast).then_some((contrast, ends))
        }));
        if merges.is_empty() {
            return;
        }
        merges.sort_by(|first, second| second.0.total_cmp(&first.0));
        let (mut new_labels, mut has_grown) = (Vec::from_iter(0..labels.len()), vec![false; labels.len()]);
        for (_, [smaller, larger]) in merges {
            if !has_grown[smaller] && new_labels[smaller] == smaller && new_labels[larger] == larger {
                (new_labels[smaller], has_grown[larger]) = (larger, true);
            }
        }
        labels.iter_mut().for_each(|label| *label = new_labels[*label]);
    }
}

/// A site's nodes after one round of clustering.
pub struct Clustering {
    /// By node: the zone before the round, and the cluster.
    pub zones: Vec<ZoneId>,
    pub labels: Vec<usize>,
    /// By label.
    pub clusters: Vec<Cluster>,
    pub has_bottleneck: Vec<bool>,
    pub paths: Vec<Path>,
    /// By node: whether a bottleneck separates it from other nodes of its zone.
    pub is_separated: Vec<bool>,
}

impl Clustering {
    /// Starts from the zones, without the parts that their inside paths set apart, and from single nodes elsewhere.
    pub fn new(zones: Vec<ZoneId>, paths: Vec<Path>) -> Self {
        let is_inside = |path: &Path| zones[path.nodes[0]] == zones[path.nodes[1]];
        let inside_paths = Vec::from_iter(paths.iter().copied().filter(is_inside));
        let parts = improve_clusters((0..zones.len()).collect(), &inside_paths);
        let has_bottleneck = detect_bottlenecks(&parts, &inside_paths);
        let is_separated = Vec::from_iter(parts.iter().map(|part| has_bottleneck[*part]));
        let is_apart = |node: usize| zones[node] == ZoneId::REST || is_separated[node];
        let keys = (0..zones.len()).map(|node| (zones[node], is_apart(node).then_some(parts[node])));
        let labels = improve_clusters(label_nodes(keys), &paths);
        let (clusters, has_bottleneck) = (describe_clusters(&labels, &paths), detect_bottlenecks(&labels, &paths));
        Self { zones, labels, clusters, has_bottleneck, paths, is_separated }
    }

    /// Returns whether the node has a zone, but belongs to no cluster.
    pub fn is_outlier(&self, node: usize) -> bool {
        self.zones[node] != ZoneId::REST && self.clusters[self.labels[node]].nodes.len() == 1
    }
}

/// Returns by label whether the cluster's outside paths are slower than the machines at both ends explain.
fn detect_bottlenecks(labels: &[usize], paths: &[Path]) -> Vec<bool> {
    let clusters = describe_clusters(labels, paths);
    let is_inside = |path: &Path| labels[path.nodes[0]] == labels[path.nodes[1]];
    let mut latencies = vec![[Vec::new(), Vec::new()]; labels.len()];
    for (path, end) in paths.iter().flat_map(|path| [(path, 0), (path, 1)]) {
        if is_inside(path) || clusters[labels[path.nodes[end]]].nodes.len() == 1 {
            latencies[path.nodes[end]][end].push(path.latency);
        }
    }
    let baselines = Vec::from_iter(latencies.into_iter().zip(labels).map(|(latencies, label)| {
        let inside = clusters[*label].inside.get_value();
        let quantile = if inside.is_some() { 0.5 } else { BASELINE_QUANTILE };
        latencies.map(|mut latencies| find_quantile(&mut latencies, quantile).or(inside).unwrap_or(f32::INFINITY))
    }));
    let mut excesses = vec![[Vec::new(), Vec::new()]; labels.len()];
    for path @ Path { nodes: [receiver, sender], .. } in paths.iter().filter(|path| !is_inside(path)) {
        let excess = path.latency - baselines[*receiver][0].max(baselines[*sender][1]);
        let is_behind = clusters[labels[*receiver]].is_behind();
        excesses[labels[*receiver]][0].push(if is_behind { path.latency - baselines[*receiver][0] } else { excess });
        excesses[labels[*sender]][1].push(excess);
    }
    let median_latency = find_quantile(&mut Vec::from_iter(paths.iter().map(|path| path.latency)), 0.5);
    let has_bottleneck = |(cluster, excesses): (&Cluster, [Vec<f32>; 2])| {
        // Two slow machines may have had one quiet moment, but only idle links are faster than the site's median.
        cluster.inside.get_value() < median_latency.map(|latency| latency + NOISE - cluster.inside.compute_error())
            && excesses.into_iter().filter(|excesses| excesses.len() >= MIN_OUTSIDE_PATH_COUNT).any(|mut excesses| {
                // The inside paths were selected for being fast, so their error counts twice.
                let error = 2.0 * cluster.inside.compute_error() + NOISE / (excesses.len() as f32).sqrt();
                find_quantile(&mut excesses, 0.5) > Some(MIN_BOTTLENECK_CONTRAST + error)
            })
    };
    clusters.iter().zip(excesses).map(has_bottleneck).collect()
}
