//! What the log tells every daemon: the devices, their sites, the files and their holders.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock};

use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, FileId, FileKey, PieceLayout, ShareNumber};
use reelswarm_proto::swarm::{SwarmDirectory, SwarmId, TrafficLimits};

use crate::plan::{Plan, Share, to_seconds_per_byte};

/// A sharer's first batch of probes goes to this many devices in other sites, and this many in any site.
const REMOTE_CANDIDATE_COUNT: usize = 4;
const RANDOM_CANDIDATE_COUNT: usize = 3;

pub fn to_device_id(node: usize) -> DeviceId {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&(node as u32).to_le_bytes());
    DeviceId::from_bytes(bytes)
}

pub fn to_node(device: DeviceId) -> usize {
    u32::from_le_bytes(*device.as_bytes().first_chunk().expect("a device ID has 32 bytes")) as usize
}

pub struct File {
    pub file_id: FileId,
    pub swarm_id: SwarmId,
    pub layout: PieceLayout,
    pub sharer: usize,
    /// The nodes that the sharer asks whether they can be its replica.
    pub candidates: Vec<usize>,
    pub replica: Option<usize>,
    holders: RwLock<Vec<DeviceId>>,
}

impl File {
    pub fn add_holder(&self, node: usize) {
        self.holders.write().expect("no thread has panicked").push(to_device_id(node));
    }
}

pub struct Group {
    /// Where each node is, and the site that it is configured with.
    pub node_sites: Vec<usize>,
    pub node_labels: Vec<usize>,
    pub firewalled_nodes: BTreeSet<usize>,
    /// In the order of the plan's shares.
    pub files: Vec<File>,
    file_indexes: HashMap<SwarmId, usize>,
}

impl Group {
    pub fn new(plan: &Plan, rng: &mut StdRng) -> anyhow::Result<Self> {
        let node_sites = plan.sites.iter().enumerate().flat_map(|(index, site)| vec![index; site.node_links.len()]);
        let node_sites = Vec::from_iter(node_sites);
        let node_labels =
            (0..).zip(&node_sites).map(|(node, site)| *plan.site_labels.get(&node).unwrap_or(site)).collect();
        let mut group = Self {
            node_sites,
            node_labels,
            firewalled_nodes: plan.firewalled_nodes.clone(),
            files: Vec::new(),
            file_indexes: HashMap::default(),
        };
        for share in &plan.shares {
            let (sharer, layout) = (share.sharer, PieceLayout::new(share.size_bytes)?);
            let share_number = ShareNumber { device: to_device_id(sharer), run_id: 0, counter: 0 };
            let file_id = FileKey::generate(rng).compute_file_id(share_number);
            let candidates = group.sample_candidates(plan, sharer, rng);
            let replica = share.replica.or_else(|| group.select_replica(plan, share, &candidates));
            let holders = RwLock::new(vec![share_number.device]);
            group.file_indexes.insert(file_id.into(), group.files.len());
            group.files.push(File { file_id, swarm_id: file_id.into(), layout, sharer, candidates, replica, holders });
        }
        Ok(group)
    }

    pub fn has_same_label(&self, first_node: usize, second_node: usize) -> bool {
        self.node_labels[first_node] == self.node_labels[second_node]
    }

    pub fn get_file_index(&self, swarm_id: SwarmId) -> usize {
        self.file_indexes[&swarm_id]
    }

    /// The daemon replaces a replica that stops answering, so nodes that sleep or are killed are left out, like those
    /// that it cannot dial and those that would delay the end of the simulation.
    fn sample_candidates(&self, plan: &Plan, sharer: usize, rng: &mut StdRng) -> Vec<usize> {
        let mut excluded_nodes = BTreeSet::from_iter(plan.iterate_faulty_nodes().chain([sharer]));
        excluded_nodes.extend(plan.shares.iter().flat_map(|share| share.viewings.keys()));
        excluded_nodes.extend(plan.firewalled_nodes.union(&plan.unawaited_nodes));
        let mut nodes = Vec::from_iter((0..self.node_sites.len()).filter(|node| !excluded_nodes.contains(node)));
        let mut candidates = Vec::from_iter(nodes.sample(rng, RANDOM_CANDIDATE_COUNT).copied());
        nodes.retain(|node| !self.has_same_label(*node, sharer));
        candidates.extend(nodes.sample(rng, REMOTE_CANDIDATE_COUNT));
        candidates
    }

    /// Approximates the daemon's placement, with each node's load estimated from the plan.
    fn select_replica(&self, plan: &Plan, share: &Share, candidates: &[usize]) -> Option<usize> {
        let links = Vec::from_iter(plan.sites.iter().flat_map(|site| &site.node_links));
        candidates.iter().copied().max_by_key(|&node| {
            let is_running = |other: &Share, start_s: f64| {
                let duration_s = other.size_bytes as f64 * to_seconds_per_byte(links[node].down_mbit_s);
                (start_s..=start_s + duration_s).contains(&share.start_s)
            };
            let is_fetching =
                |other: &Share| other.arrivals_s.get(&node).is_some_and(|time_s| is_running(other, *time_s));
            let replicated_shares = plan.shares.iter().zip(&self.files).filter(|(_, file)| file.replica == Some(node));
            let fetch_count = replicated_shares.filter(|(other, _)| is_running(other, other.start_s)).count();
            let is_sharing = |other: &Share| other.sharer == node && is_running(other, other.start_s);
            let transfer_count =
                fetch_count + plan.shares.iter().filter(|other| is_fetching(other) || is_sharing(other)).count();
            let adds_site = !self.has_same_label(node, share.sharer);
            (adds_site, transfer_count <= usize::from(is_fetching(share)), is_fetching(share), Reverse(transfer_count))
        })
    }
}

pub struct Directory {
    pub group: Arc<Group>,
    pub node: usize,
    pub limits: TrafficLimits,
}

impl SwarmDirectory for Directory {
    fn get_traffic_limits(&self) -> TrafficLimits {
        self.limits
    }

    fn is_same_site(&self, device: DeviceId) -> bool {
        self.group.has_same_label(to_node(device), self.node)
    }

    fn accepts_connections(&self, device: DeviceId) -> bool {
        !self.group.firewalled_nodes.contains(&to_node(device))
    }

    fn is_reachable(&self, _: DeviceId) -> bool {
        true
    }

    fn list_holders(&self, file_id: FileId) -> Vec<DeviceId> {
        let file = &self.group.files[self.group.get_file_index(file_id.into())];
        file.holders.read().expect("no thread has panicked").clone()
    }

    fn list_site_devices(&self) -> Vec<Vec<DeviceId>> {
        let mut devices_by_label = BTreeMap::<usize, Vec<DeviceId>>::new();
        for (node, label) in self.group.node_labels.iter().enumerate() {
            devices_by_label.entry(*label).or_default().push(to_device_id(node));
        }
        devices_by_label.into_values().collect()
    }
}
