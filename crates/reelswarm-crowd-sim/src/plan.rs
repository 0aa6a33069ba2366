//! The input of one simulation. `bench/simulate.py` writes it.
//!
//! Nodes are numbered through all sites in order. Times are seconds from the start. A rate of 0 is unlimited.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use anyhow::ensure;
use reelswarm_proto::swarm::TrafficLimits;
use serde::Deserialize;

/// Bounds the step of the simulation, after which a completed copy appears in the list of holders.
const MAX_STEP_S: f64 = 0.05;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct LinkRates {
    pub up_mbit_s: f64,
    pub down_mbit_s: f64,
}

/// A switch or a Wi-Fi cell inside a site.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Switch {
    pub uplink: LinkRates,
    /// The nodes that are attached to it directly, numbered from 0 in each site.
    pub nodes: Vec<usize>,
    /// The index of an earlier switch of the site, or `None` for the site's router.
    pub parent: Option<usize>,
    /// The queue of each direction of the uplink. 0 selects that of the environment.
    pub buffer_ms: f64,
    /// Every packet to or from one of its nodes uses the one capacity `uplink.down_mbit_s`.
    pub is_shared_medium: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Site {
    pub wan: LinkRates,
    pub node_links: Vec<LinkRates>,
    /// Of each direction of the link between the site and the core.
    pub delay_ms: f64,
    /// The queue of each direction of that link. 0 selects that of the environment.
    pub buffer_ms: f64,
    pub switches: Vec<Switch>,
    /// The queue in front of each node's downlink. 0 selects that of the environment.
    pub port_buffer_ms: f64,
}

/// The configured `lan_rate_limit` and `wan_rate_limit` of a daemon.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct RateLimits {
    pub lan_mbit_s: f64,
    pub wan_mbit_s: f64,
}

/// The path between two sites, in addition to their own links. The rate and the loss apply to each direction.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
pub struct SitePair {
    pub sites: [usize; 2],
    pub round_trip_ms: f64,
    pub mbit_s: f64,
    pub loss_percent: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct DiskRates {
    pub read_mbit_s: f64,
    pub write_mbit_s: f64,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Share {
    pub sharer: usize,
    pub size_bytes: u64,
    pub start_s: f64,
    /// Of each of its fetches.
    pub priority: i32,
    /// `None` leaves the choice to the model of the daemon.
    pub replica: Option<usize>,
    /// By fetcher.
    pub arrivals_s: BTreeMap<usize, f64>,
    /// By node. A viewer neither shares nor fetches the file, and plays no other.
    #[serde(default)]
    pub viewings: BTreeMap<usize, Viewing>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Viewing {
    pub start_s: f64,
    pub mbit_s: f64,
    /// The start and the end of the part that it plays, as fractions of the file.
    pub fractions: [f64; 2],
}

/// The properties of the machines and their network. The defaults are those of the testbed on one host.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Environment {
    /// The TCP payload of one packet.
    pub segment_bytes: usize,
    /// Whether primary connections use BBR. Lanes do between sites, and not inside one.
    pub uses_bbr: bool,
    /// Includes the wakeups of both daemons.
    pub lan_round_trip_ms: f64,
    /// The size of each link's token bucket and of its queue, as the time that the link needs for them.
    pub burst_ms: f64,
    pub buffer_ms: f64,
    /// Whether a node's uplink is limited outside its kernel, which otherwise waits for room in its own queue.
    pub drops_at_uplink: bool,
    /// Whether a full queue also drops short messages, as one that is bounded by delay instead of bytes does.
    pub drops_messages: bool,
    /// Whether the path between two sites has a queue for each sender, and gives the busy ones equal shares of its rate.
    pub queues_by_sender: bool,
    /// The fraction of the time in which a node's links pause, and the mean of the exponentially distributed pauses.
    pub pause_fraction: f64,
    pub pause_ms: f64,
    /// A fetch starts up to this long after its fetcher arrives: the offer's gossip and the command take that long.
    pub max_start_delay_ms: f64,
    /// Syncs and the publication of the output, after the last write has reached the disk.
    pub commit_delay_ms: f64,
    /// The mean time to verify, decrypt and write a received piece. It is exponentially distributed.
    pub store_ms_per_mb: f64,
    pub seal_ms_per_mb: f64,
    /// A write blocks while more than this is not on the disk yet.
    pub max_dirty_mb: f64,
    /// A piece is read from the disk once this much was written after it.
    pub page_cache_mb: f64,
    pub allows_relays: bool,
    pub allows_bbr: bool,
}

impl Default for Environment {
    fn default() -> Self {
        Self {
            segment_bytes: 1448,
            uses_bbr: false,
            lan_round_trip_ms: 0.4,
            burst_ms: 4.0,
            buffer_ms: 20.0,
            drops_at_uplink: false,
            drops_messages: false,
            queues_by_sender: false,
            pause_fraction: 0.0,
            pause_ms: 20.0,
            max_start_delay_ms: 300.0,
            commit_delay_ms: 0.0,
            store_ms_per_mb: 4.0,
            seal_ms_per_mb: 2.0,
            max_dirty_mb: 2400.0,
            page_cache_mb: 12_000.0,
            allows_relays: true,
            allows_bbr: true,
        }
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plan {
    pub seed: u64,
    pub timeout_s: f64,
    /// Runs the sites on several threads, which pays only for hundreds of fetchers on fast links with WAN delay.
    pub uses_threads: bool,
    pub environment: Environment,
    pub sites: Vec<Site>,
    pub site_pairs: Vec<SitePair>,
    /// By node. Other disks are unlimited.
    pub disks: BTreeMap<usize, DiskRates>,
    /// By node: its configured site. The label of any other node is the index of its site.
    pub site_labels: BTreeMap<usize, usize>,
    /// By node.
    pub rate_limits: BTreeMap<usize, RateLimits>,
    /// By node: its zone from an earlier transfer.
    pub remembered_zones: BTreeMap<usize, u32>,
    /// Nodes that accept no inbound connection.
    pub firewalled_nodes: BTreeSet<usize>,
    /// The simulation ends without waiting for the fetches of these nodes.
    pub unawaited_nodes: BTreeSet<usize>,
    pub shares: Vec<Share>,
    /// (node, start, duration).
    pub sleeps: Vec<(usize, f64, f64)>,
    /// (site, start, duration) for which a site is cut off from all others.
    pub partitions: Vec<(usize, f64, f64)>,
    /// (node, time).
    pub kills: Vec<(usize, f64)>,
}

impl Plan {
    pub(crate) fn check_values(&self) -> anyhow::Result<()> {
        let Environment { segment_bytes, lan_round_trip_ms, .. } = self.environment;
        ensure!(segment_bytes > 0, "segment_bytes is 0, but must be positive");
        ensure!(lan_round_trip_ms > 0.0, "lan_round_trip_ms is {lan_round_trip_ms}, but must be positive");
        let node_count: usize = self.sites.iter().map(|site| site.node_links.len()).sum();
        for share in &self.shares {
            let is_fetcher = share.arrivals_s.contains_key(&share.sharer) || share.replica == Some(share.sharer);
            ensure!(!is_fetcher, "node {} fetches its own share", share.sharer);
            for (node, Viewing { fractions: [start, end], .. }) in &share.viewings {
                let has_copy =
                    share.arrivals_s.contains_key(node) || [Some(share.sharer), share.replica].contains(&Some(*node));
                ensure!(*node < node_count && !has_copy, "viewer {node} is no node without a copy");
                ensure!(start < end && *end <= 1.0, "viewer {node} plays from {start} to {end} of the file");
            }
        }
        let nodes =
            self.shares.iter().flat_map(|share| share.arrivals_s.keys().chain([&share.sharer]).chain(&share.replica));
        let nodes = nodes.chain(self.site_labels.keys()).chain(self.rate_limits.keys()).chain(&self.firewalled_nodes);
        for node in nodes.chain(self.disks.keys()).copied().chain(self.iterate_faulty_nodes()) {
            ensure!(node < node_count, "the plan names node {node}, but its sites have {node_count} nodes");
        }
        for site in &self.sites {
            for (index, Switch { parent, nodes, .. }) in site.switches.iter().enumerate() {
                ensure!(*parent < Some(index), "switch {index} has parent {parent:?}, which does not precede it");
                let is_valid = nodes.iter().all(|node| *node < site.node_links.len());
                ensure!(is_valid, "switch {index} has nodes {nodes:?}, but its site has {}", site.node_links.len());
            }
        }
        let partitioned_sites = self.partitions.iter().map(|partition| partition.0);
        for site in self.site_pairs.iter().flat_map(|pair| pair.sites).chain(partitioned_sites) {
            ensure!(site < self.sites.len(), "the plan names site {site}, but there are {} sites", self.sites.len());
        }
        Ok(())
    }

    pub(crate) fn get_traffic_limits(&self, node: usize) -> TrafficLimits {
        let RateLimits { lan_mbit_s, wan_mbit_s } = self.rate_limits.get(&node).copied().unwrap_or_default();
        let [lan, wan] = [lan_mbit_s, wan_mbit_s].map(|mbit_s| NonZeroU64::new((mbit_s * 1e6 / 8.0) as u64));
        TrafficLimits { lan, wan, site: None }
    }

    pub(crate) fn iterate_faulty_nodes(&self) -> impl Iterator<Item = usize> {
        self.sleeps.iter().map(|sleep| sleep.0).chain(self.kills.iter().map(|kill| kill.0))
    }

    /// Returns the path between two sites, with the whole round trip between their nodes.
    pub(crate) fn compute_path(&self, first_site: usize, second_site: usize) -> SitePair {
        let mut path = SitePair::default();
        if first_site != second_site {
            let is_match = |pair: &&SitePair| pair.sites.contains(&first_site) && pair.sites.contains(&second_site);
            path = self.site_pairs.iter().find(is_match).copied().unwrap_or_default();
            path.round_trip_ms += 2.0 * (self.sites[first_site].delay_ms + self.sites[second_site].delay_ms);
        }
        path.round_trip_ms += self.environment.lan_round_trip_ms;
        path
    }

    pub(crate) fn compute_min_site_delay_s(&self) -> f64 {
        let pairs = (0..self.sites.len()).flat_map(|first| (0..first).map(move |second| (first, second)));
        pairs.map(|(first, second)| self.compute_path(first, second).round_trip_ms / 2e3).fold(MAX_STEP_S, f64::min)
    }
}

/// Returns 0 for an unlimited rate.
pub(crate) fn to_seconds_per_byte(mbit_s: f64) -> f64 {
    if mbit_s > 0.0 { 8e-6 / mbit_s } else { 0.0 }
}
