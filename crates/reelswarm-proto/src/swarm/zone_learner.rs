//! A coordinator's search for the zones of its site, from the latencies that fetchers and relays report.
//!
//! A bottleneck shows only while it is congested. So the zones persist, and each round changes them only as far as recent
//! latencies demand: right zones remove the evidence, and wrong ones bring it back. `journal/zones.md` has the measurements.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::DeviceId;

use super::pace::MIN_RELATIVE_RATE;
use super::path_graph::{Clustering, Mean, Path, find_quantile};
use super::probe_planner::plan_probes;
use super::profile::{DevicePrefix, PathSample, Profile, ZoneId, get_prefix};
use super::rate_classes::RateClasses;

/// Further samples of one report are ignored.
pub const MAX_SAMPLE_COUNT: usize = 48;
/// The work of a round grows with the nodes, so a site of over 250 has fewer rounds.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
const ROUND_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
const MIN_REPORT_COUNT: usize = 4;
/// A path counts until its receiver has sent this many reports without it.
const MAX_PATH_AGE: u8 = 5;
/// It also ends once its receiver's mean latency has grown by this much. A path from before the congestion would look near.
const MAX_LATENCY_GROWTH: f32 = 1.0;
/// A path has a weight of 1 with this many pieces. Successive pieces meet the same queues, so more count by their root.
const UNIT_WEIGHT_PIECES: f32 = 3.0;
const MAX_PATH_WEIGHT: f32 = 4.0;
/// An outlier leaves its zone if its paths inside it are slower than its others by this much.
const MIN_STRANGER_CONTRAST: f32 = 1.0;
/// A slow machine looks like one behind a bottleneck. So after this many rounds that move no node, its probes back off.
const EAGER_ROUND_COUNT: u32 = 2;
const PROBE_BACKOFF_FACTOR: u32 = 3;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(64);

/// A zone has settled once most of its nodes have been in it for this long.
const SETTLING_TIME: Duration = Duration::from_secs(6);
/// A zone with this many nodes has settled at once. A right merge saves one copy, and a wrong one costs one for every few nodes.
const LARGE_ZONE_SIZE: usize = 8;

/// A settled node stays in its zone while its rate is near this quantile of its class in the site.
const USUAL_RATE_QUANTILE: f32 = 0.6;

struct PathRecord {
    latency: f32,
    piece_count: f32,
    age: u8,
    /// The mean of the report with its latest sample.
    usual_latency: f32,
}

#[derive(Default)]
struct NodeRecord {
    /// By sender.
    paths: BTreeMap<DevicePrefix, PathRecord>,
    download_rate: Option<f32>,
    has_been_behind: bool,
    probe_round_count: u32,
    next_probe_time: Duration,
    settling_time: Duration,
}

pub struct Round {
    pub moves: Vec<(DeviceId, ZoneId)>,
    /// The first device opens the second, and they exchange a few pieces.
    pub probes: Vec<[DeviceId; 2]>,
}

#[derive(Default)]
pub struct ZoneLearner {
    records: BTreeMap<DeviceId, NodeRecord>,
    /// Since the latest round.
    report_count: usize,
    next_round_time: Duration,
    /// Whether the latest round moved a node.
    has_new_zones: bool,
    /// Those that had a bottleneck in the latest round.
    congested_zones: BTreeSet<ZoneId>,
}

impl ZoneLearner {
    pub fn record_report(&mut self, receiver: DeviceId, samples: &[PathSample]) {
        if samples.is_empty() {
            return;
        }
        self.report_count += 1;
        let paths = &mut self.records.entry(receiver).or_default().paths;
        let mut mean = Mean::default();
        samples.iter().for_each(|sample| mean.add_sample(sample.get_log_latency(), sample.piece_count.into()));
        let usual_latency = mean.get_value().unwrap_or(0.0);
        paths.retain(|_, path| {
            (path.piece_count, path.age) = (path.piece_count.min(UNIT_WEIGHT_PIECES), path.age + 1);
            path.age <= MAX_PATH_AGE && usual_latency < path.usual_latency + MAX_LATENCY_GROWTH
        });
        for sample in samples.iter().take(MAX_SAMPLE_COUNT).filter(|sample| sample.piece_count > 0) {
            let path = paths.entry(sample.sender).or_insert(PathRecord {
                latency: 0.0,
                piece_count: 0.0,
                age: 0,
                usual_latency,
            });
            (path.piece_count, path.age) = (path.piece_count + f32::from(sample.piece_count), 0);
            path.usual_latency = usual_latency;
            let fraction = f32::from(sample.piece_count) / path.piece_count;
            path.latency = ((1.0 - fraction) * path.latency.exp2() + fraction * sample.get_log_latency().exp2()).log2();
        }
    }

    pub fn record_rate(&mut self, device: DeviceId, download_rate: u32) {
        self.records.entry(device).or_default().download_rate = Some(download_rate as f32);
    }

    pub fn is_congested(&self, zone: ZoneId) -> bool {
        self.congested_zones.contains(&zone)
    }

    pub fn is_round_due(&self, now: Duration) -> bool {
        now >= self.next_round_time && self.report_count >= MIN_REPORT_COUNT
    }

    /// `nodes` has the profile of each fetcher and relay, with its present zone.
    pub fn run_round(&mut self, nodes: &BTreeMap<DeviceId, Profile>, rng: &mut StdRng, now: Duration) -> Round {
        self.next_round_time = now + MIN_ROUND_INTERVAL.max(ROUND_INTERVAL_PER_NODE * nodes.len() as u32);
        self.report_count = 0;
        self.records.retain(|device, _| nodes.contains_key(device));
        let (devices, zones): (Vec<DeviceId>, _) =
            nodes.iter().map(|(device, profile)| (*device, profile.zone)).unzip();
        let (profiles, mut paths) = (Vec::from_iter(nodes.values().copied()), self.list_paths(nodes));
        let classes = RateClasses::new(&profiles);
        classes.normalize_latencies(&mut paths);
        let clustering = Clustering::new(zones, paths);
        // A wrong zone shows only after seconds, when the probes have already backed off.
        for (device, record) in self.records.iter_mut().filter(|(_, record)| !record.has_been_behind) {
            if nodes[device].is_behind {
                (record.has_been_behind, record.probe_round_count, record.next_probe_time) = (true, 0, now);
            }
        }
        let is_progressing = std::mem::take(&mut self.has_new_zones);
        let probes = plan_probes(&clustering, |node| self.start_probe_round(devices[node], is_progressing, now), rng);
        let probes = probes.into_iter().map(|nodes| nodes.map(|node| devices[node])).collect();
        let mut new_zones = name_zones(&clustering, rng);
        let congested_nodes = (0..devices.len()).filter(|node| clustering.has_bottleneck[clustering.labels[*node]]);
        self.congested_zones = congested_nodes.map(|node| new_zones[node]).collect();
        let mut zone_sizes = BTreeMap::<ZoneId, usize>::new();
        clustering.zones.iter().for_each(|zone| *zone_sizes.entry(*zone).or_default() += 1);
        let is_content = |node: usize| {
            let has_settled = zone_sizes[&clustering.zones[node]] >= LARGE_ZONE_SIZE
                || self.records.get(&devices[node]).is_none_or(|record| now >= record.settling_time);
            // A zone with a bottleneck inside is wrong, even if its members keep up at the cost of other zones.
            has_settled && !nodes[&devices[node]].is_starved && !clustering.is_separated[node]
        };
        keep_settled_zones(&clustering.zones, &mut new_zones, is_content);
        // An idle relay is fast on any path that is only slightly congested, and outside the zones it does no harm.
        for node in (0..devices.len()).filter(|node| nodes[&devices[*node]].is_relay) {
            if !clustering.clusters[clustering.labels[node]].is_severely_congested() {
                new_zones[node] = clustering.zones[node];
            }
        }
        list_strangers(&clustering).into_iter().for_each(|node| new_zones[node] = ZoneId::REST);
        // Most wrong moves are of nodes that have nothing to gain.
        let get_rate = |node: usize| self.records.get(&devices[node]).and_then(|record| record.download_rate);
        let min_rates = [false, true].map(|is_fast| {
            let mut rates = Vec::from_iter(
                (0..devices.len()).filter(|node| classes.is_fast[*node] == is_fast).filter_map(get_rate),
            );
            find_quantile(&mut rates, USUAL_RATE_QUANTILE).map(|rate| MIN_RELATIVE_RATE as f32 * rate)
        });
        for (node, profile) in profiles.iter().enumerate().filter(|(_, profile)| profile.zone != ZoneId::REST) {
            if is_content(node) && !profile.is_behind && get_rate(node) > min_rates[usize::from(classes.is_fast[node])]
            {
                new_zones[node] = profile.zone;
            }
        }
        classes.list_misplaced_nodes(&clustering.paths).into_iter().for_each(|(node, zone)| new_zones[node] = zone);
        let moves =
            Vec::from_iter(devices.into_iter().zip(new_zones).filter(|(device, zone)| nodes[device].zone != *zone));
        // Latencies from before and after a move differ, which would look like a further bottleneck.
        for (device, _) in &moves {
            self.records.insert(*device, NodeRecord { settling_time: now + SETTLING_TIME, ..NodeRecord::default() });
        }
        self.has_new_zones = !moves.is_empty();
        Round { moves, probes }
    }

    fn list_paths(&self, nodes: &BTreeMap<DeviceId, Profile>) -> Vec<Path> {
        let indexes = BTreeMap::from_iter(nodes.keys().copied().map(get_prefix).zip(0..));
        let mut paths = Vec::new();
        for (receiver, (device, profile)) in nodes.iter().enumerate() {
            for (prefix, path) in self.records.get(device).into_iter().flat_map(|record| &record.paths) {
                if let Some(&sender) = indexes.get(prefix).filter(|sender| **sender != receiver) {
                    let unit_count = path.piece_count / UNIT_WEIGHT_PIECES;
                    let weight = unit_count.min(unit_count.sqrt()).min(MAX_PATH_WEIGHT);
                    paths.push(Path {
                        nodes: [receiver, sender],
                        latency: path.latency,
                        is_receiver_behind: profile.is_behind,
                        weight,
                    });
                }
            }
        }
        paths
    }

    /// Returns whether the device may probe now, and if so postpones its next round.
    fn start_probe_round(&mut self, device: DeviceId, is_progressing: bool, now: Duration) -> bool {
        let record = self.records.entry(device).or_default();
        let is_due = now >= record.next_probe_time;
        if is_due {
            record.probe_round_count += u32::from(!is_progressing);
            let factor =
                PROBE_BACKOFF_FACTOR.saturating_pow(record.probe_round_count.saturating_sub(EAGER_ROUND_COUNT));
            record.next_probe_time = now + MIN_PROBE_INTERVAL.saturating_mul(factor).min(MAX_PROBE_INTERVAL);
        }
        is_due
    }
}

/// Returns the new zone of each node. A cluster behind a bottleneck becomes a zone, and keeps the ID of a zone of which it
/// has the largest part, so that few nodes move.
fn name_zones(clustering: &Clustering, rng: &mut StdRng) -> Vec<ZoneId> {
    let Clustering { zones, clusters, has_bottleneck, .. } = clustering;
    let mut part_sizes = BTreeMap::<(ZoneId, usize), usize>::new();
    for (label, cluster) in clusters.iter().enumerate() {
        cluster.nodes.iter().for_each(|node| *part_sizes.entry((zones[*node], label)).or_default() += 1);
    }
    let mut parts = Vec::from_iter(part_sizes.into_iter().filter(|((zone, _), _)| *zone != ZoneId::REST));
    parts.sort_by_key(|(_, size)| Reverse(*size));
    let (mut owners, mut names) = (BTreeMap::new(), BTreeMap::new());
    for ((zone, label), _) in parts {
        if *owners.entry(zone).or_insert(label) == label {
            names.entry(label).or_insert(zone);
        }
    }
    let mut new_zones = zones.to_vec();
    for (label, cluster) in clusters.iter().enumerate().filter(|(label, _)| has_bottleneck[*label]) {
        let zone = names.get(&label).copied().unwrap_or_else(|| ZoneId(rng.random_range(1..=u32::MAX)));
        cluster.nodes.iter().for_each(|node| new_zones[*node] = zone);
    }
    new_zones
}

/// Undoes the merge of each zone of which most nodes are `is_content`. Two right zones have fast paths between them, and
/// beside a third that is congested they look like one. Merging them would only bring their congestion back.
fn keep_settled_zones(zones: &[ZoneId], new_zones: &mut [ZoneId], is_content: impl Fn(usize) -> bool) {
    let mut votes = BTreeMap::<ZoneId, i32>::new();
    for (node, zone) in zones.iter().enumerate().filter(|(_, zone)| **zone != ZoneId::REST) {
        *votes.entry(*zone).or_default() += if new_zones[node] != *zone && is_content(node) { 1 } else { -1 };
    }
    for (zone, new_zone) in zones.iter().zip(new_zones).filter(|(zone, _)| votes.get(zone) > Some(&1)) {
        *new_zone = *zone;
    }
}

/// Returns the outliers whose paths to their own zone are slower than their other paths.
fn list_strangers(clustering: &Clustering) -> Vec<usize> {
    let Clustering { zones, paths, .. } = clustering;
    let mut means = vec![[Mean::default(); 2]; zones.len()];
    for path in paths {
        let is_inside = zones[path.nodes[0]] == zones[path.nodes[1]];
        path.nodes
            .into_iter()
            .for_each(|node| means[node][usize::from(is_inside)].add_sample(path.latency, path.weight));
    }
    let is_stranger = |node: &usize| {
        let [outside, inside] = means[*node];
        clustering.is_outlier(*node)
            && outside.weight >= 1.0
            && inside.get_value() > outside.get_value().map(|latency| latency + MIN_STRANGER_CONTRAST)
    };
    (0..zones.len()).filter(is_stranger).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IteratorRandom;

    use super::*;
    use crate::swarm::profile::RateLevel;

    const SEED_COUNT: u64 = 10;

    fn to_device(node: usize) -> DeviceId {
        DeviceId::from_bytes(std::array::from_fn(|index| (node >> (index % 2 * 8)) as u8))
    }

    fn learn_zones(zones: Vec<ZoneId>, seed: u64, compute_latency: impl Fn(usize, usize) -> f64) -> Vec<ZoneId> {
        run_rounds(zones, |_| Profile { is_starved: true, ..Profile::UNKNOWN }, seed, compute_latency)
    }

    /// Runs eight rounds. In each, a node gets pieces from its probes and from 12 random nodes of its zone. Every
    /// second node is an importer, with two further senders anywhere. Nodes with a proven rate all exchange pieces.
    /// `compute_latency` takes the receiver and the sender, and each sample is up to 1.7 times higher or lower.
    fn run_rounds(
        mut zones: Vec<ZoneId>,
        get_profile: impl Fn(usize) -> Profile,
        seed: u64,
        compute_latency: impl Fn(usize, usize) -> f64,
    ) -> Vec<ZoneId> {
        let (mut learner, mut rng) = (ZoneLearner::default(), StdRng::seed_from_u64(seed));
        let nodes = BTreeMap::from_iter((0..zones.len()).map(|node| (to_device(node), node)));
        let mut probes = Vec::<[usize; 2]>::new();
        for now in (1..=8).map(Duration::from_secs) {
            for receiver in 0..zones.len() {
                let members = (0..zones.len()).filter(|node| *node != receiver && zones[*node] == zones[receiver]);
                let mut senders = members.sample(&mut rng, 12);
                senders.extend((0..zones.len()).filter(|_| receiver % 2 == 0).sample(&mut rng, 2));
                let is_fast = |node: usize| get_profile(node).proven_rate > RateLevel(0);
                senders.extend((0..zones.len()).filter(|node| is_fast(receiver) && is_fast(*node)));
                senders.extend(probes.iter().filter(|ends| ends.contains(&receiver)).map(|[a, b]| a + b - receiver));
                let samples = Vec::from_iter(senders.into_iter().map(|sender| PathSample {
                    sender: get_prefix(to_device(sender)),
                    latency_level: (8.0 * compute_latency(receiver, sender).log2()) as u8 + rng.random_range(80..=92),
                    piece_count: 3,
                }));
                learner.record_report(to_device(receiver), &samples);
            }
            let create_profile = |node: usize| Profile { zone: zones[node], ..get_profile(node) };
            let profiles = nodes.iter().map(|(device, node)| (*device, create_profile(*node))).collect();
            let round = learner.run_round(&profiles, &mut rng, now);
            round.moves.into_iter().for_each(|(device, zone)| zones[nodes[&device]] = zone);
            probes = round.probes.into_iter().map(|devices| devices.map(|device| nodes[&device])).collect();
        }
        zones
    }

    /// Checks that the zones are the switches, when each path between two of them is eight times as slow.
    #[track_caller]
    fn check_zones(initial_zones: &[ZoneId], get_switch: impl Fn(usize) -> usize) {
        for seed in 0..SEED_COUNT {
            let compute_latency = |receiver, sender| if get_switch(receiver) == get_switch(sender) { 1.0 } else { 8.0 };
            let zones = learn_zones(initial_zones.to_vec(), seed, compute_latency);
            for (first, second) in (0..zones.len()).flat_map(|first| (0..first).map(move |second| (first, second))) {
                let expected = get_switch(first) == get_switch(second);
                assert_eq!(zones[first] == zones[second], expected, "seed={seed} first={first} second={second}");
            }
        }
    }

    #[test]
    fn access_switches_become_zones() {
        check_zones(&[ZoneId::REST; 96], |node| node / 16);
    }

    #[test]
    fn desk_switches_among_many_other_nodes_become_zones() {
        check_zones(&[ZoneId::REST; 150], |node| (node / 4).min(3));
    }

    #[test]
    fn zone_of_two_switches_is_split() {
        check_zones(&[ZoneId(7); 32], |node| node / 16);
    }

    #[test]
    fn zone_of_four_switches_is_split_although_its_nodes_keep_up() {
        for seed in 0..SEED_COUNT {
            let compute_latency = |receiver: usize, sender: usize| if receiver / 10 == sender / 10 { 1.0 } else { 8.0 };
            let zones = run_rounds(vec![ZoneId(7); 40], |_| Profile::UNKNOWN, seed, compute_latency);
            let is_mixed = |node: usize| (0..40).any(|other| other / 10 != node / 10 && zones[other] == zones[node]);
            assert!((0..40).all(|node| zones[node] == ZoneId::REST || !is_mixed(node)), "seed={seed} zones={zones:?}");
        }
    }

    #[test]
    fn uncongested_switches_beside_congested_ones_are_rarely_merged() {
        let get_delay = |node: usize| if node < 10 { 0.0 } else { 4.0 };
        let compute_latency = |receiver: usize, sender: usize| {
            1.0 + if receiver / 5 == sender / 5 { 0.0 } else { get_delay(receiver) + get_delay(sender) }
        };
        let initial_zones = Vec::from_iter((0..40).map(|node| ZoneId(1 + node / 5)));
        let results = (0..SEED_COUNT).map(|seed| learn_zones(initial_zones.clone(), seed, compute_latency));
        let merge_count = results.filter(|zones| zones[0] == zones[5]).count();
        assert!(merge_count <= 2, "merge_count={merge_count}");
    }

    #[test]
    fn moved_nodes_leave_their_remembered_zones() {
        let get_switch = |node: usize| (node / 8).min(2);
        let mut zones = Vec::from_iter((0..48).map(|node| [ZoneId(1), ZoneId(2), ZoneId::REST][get_switch(node)]));
        (zones[0], zones[47]) = (ZoneId(2), ZoneId(1));
        check_zones(&zones, get_switch);
    }

    /// The latencies are those of separate machines, in units of 30 ms.
    #[test]
    fn fast_machines_leave_the_zone_of_another_switch() {
        let (get_switch, is_fast) = (|node: usize| node as u32 / 30, |node: usize| node % 30 < 4);
        let get_profile = |node| match is_fast(node) {
            true => Profile { proven_rate: RateLevel(125), ..Profile::UNKNOWN },
            false => Profile { possible_rate: RateLevel(108), ..Profile::UNKNOWN },
        };
        let compute_latency = |receiver, sender| {
            let fast_count = usize::from(is_fast(receiver)) + usize::from(is_fast(sender));
            [[9.0, 5.0, 1.0], [13.0, 11.0, 10.0]][usize::from(get_switch(receiver) != get_switch(sender))][fast_count]
        };
        let expected = Vec::from_iter((0..60).map(|node| ZoneId(1 + get_switch(node))));
        for (seed, misplaced_count) in (0..SEED_COUNT).zip([1, 4].repeat(5)) {
            let mut zones = expected.clone();
            zones[..misplaced_count].fill(ZoneId(2));
            assert_eq!(run_rounds(zones, get_profile, seed, compute_latency), expected, "seed={seed}");
        }
    }

    #[test]
    fn path_from_before_the_congestion_is_forgotten() {
        for (latency_level, expected_count) in [(84, 2), (96, 1)] {
            let mut learner = ZoneLearner::default();
            for (sender, latency_level) in [([1; 4], 80), ([2; 4], latency_level)] {
                learner.record_report(to_device(0), &[PathSample { sender, latency_level, piece_count: 8 }]);
            }
            assert_eq!(learner.records[&to_device(0)].paths.len(), expected_count, "latency_level={latency_level}");
        }
    }

    #[test]
    fn slow_and_fast_machines_on_a_flat_network_form_no_zone() {
        let get_slowness = |node: usize| [0.1, 1.0, 1.0, 1.0, 8.0][node % 5];
        for seed in 0..SEED_COUNT {
            let compute_latency = |receiver, sender| 10.0 * f64::max(get_slowness(receiver), get_slowness(sender));
            assert_eq!(learn_zones(vec![ZoneId::REST; 80], seed, compute_latency), [ZoneId::REST; 80], "seed={seed}");
        }
    }

    #[test]
    fn random_reports_of_one_node_move_no_other() {
        for seed in 0..SEED_COUNT {
            let rng = std::cell::RefCell::new(StdRng::seed_from_u64(seed));
            let compute_latency =
                |receiver, _| if receiver == 0 { rng.borrow_mut().random_range(0.0..12.0f64).exp2() } else { 64.0 };
            assert_eq!(
                learn_zones(vec![ZoneId::REST; 40], seed, compute_latency)[1..],
                [ZoneId::REST; 39],
                "seed={seed}"
            );
        }
    }

    #[test]
    fn reports_occupy_bounded_memory() {
        let (mut learner, mut rng) = (ZoneLearner::default(), StdRng::seed_from_u64(1));
        for _ in 0..20 {
            let create_sample = |_| PathSample { sender: rng.random(), latency_level: rng.random(), piece_count: 1 };
            learner.record_report(to_device(0), &Vec::from_iter((0..1000).map(create_sample)));
        }
        assert_eq!(learner.records[&to_device(0)].paths.len(), MAX_SAMPLE_COUNT * usize::from(MAX_PATH_AGE + 1));
    }
}
