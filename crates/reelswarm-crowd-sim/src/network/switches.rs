//! The tree of switches below one site's router, and the route of a packet through it.

use super::link::Link;
use super::packet::Hop;
use crate::plan::{Environment, Site};

struct SwitchLinks {
    /// The uplink and the downlink. A shared medium uses the downlink for both directions.
    links: [Link; 2],
    is_shared_medium: bool,
}

pub struct Switches {
    first_node: usize,
    switches: Vec<SwitchLinks>,
    /// For each node of the site, the switches from the router down to it.
    chains: Vec<Vec<usize>>,
}

impl Switches {
    pub fn new(site: &Site, first_node: usize, environment: &Environment) -> Self {
        let mut chains = vec![Vec::new(); site.node_links.len()];
        for (index, switch) in site.switches.iter().enumerate() {
            let mut chain = Vec::from_iter(std::iter::successors(Some(index), |index| site.switches[*index].parent));
            chain.reverse();
            switch.nodes.iter().for_each(|node| chains[*node].clone_from(&chain));
        }
        let switches = site.switches.iter().map(|switch| SwitchLinks {
            links: [switch.uplink.up_mbit_s, switch.uplink.down_mbit_s]
                .map(|mbit_s| Link::new(mbit_s, environment).with_buffer(switch.buffer_ms)),
            is_shared_medium: switch.is_shared_medium,
        });
        Self { first_node, switches: switches.collect(), chains }
    }

    pub fn get_uplink(&mut self, source: usize, depth: u8) -> &mut Link {
        let switch = &mut self.switches[self.chains[source - self.first_node][usize::from(depth)]];
        &mut switch.links[usize::from(switch.is_shared_medium)]
    }

    pub fn get_downlink(&mut self, destination: usize, depth: u8) -> &mut Link {
        &mut self.switches[self.chains[destination - self.first_node][usize::from(depth)]].links[1]
    }

    pub fn iterate_links(&self) -> impl Iterator<Item = &[Link; 2]> {
        self.switches.iter().map(|switch| &switch.links)
    }

    /// Returns the cost of a byte on the slowest switch link of this site that lies between the two nodes.
    pub fn get_max_seconds_per_byte(&self, source: usize, destination: usize) -> f64 {
        let common_count = self.count_common_switches(source, destination);
        let chains = [source, destination].into_iter().filter_map(|node| self.get_chain(node));
        let indexes = chains.flat_map(|chain| &chain[common_count..]);
        indexes.map(|index| self.switches[*index].links[1].seconds_per_byte).fold(0.0, f64::max)
    }

    pub fn compute_next_hop(&self, hop: Hop, source: usize, destination: usize) -> Hop {
        let descend = |depth: usize| match self.get_chain(destination) {
            None => Hop::SiteUplink,
            Some(chain) if depth < chain.len() => Hop::SwitchDownlink(depth as u8),
            Some(_) => Hop::Downlink,
        };
        let ascend = |depth: usize| match depth > self.count_common_switches(source, destination) {
            true => Hop::SwitchUplink(depth as u8 - 1),
            false => descend(depth),
        };
        match hop {
            Hop::Uplink => ascend(self.chains[source - self.first_node].len()),
            Hop::SwitchUplink(depth) => ascend(depth.into()),
            Hop::SiteUplink => Hop::SitePair,
            Hop::SitePair => Hop::SiteDownlink,
            Hop::SiteDownlink => descend(0),
            Hop::SwitchDownlink(depth) => descend(usize::from(depth) + 1),
            Hop::Downlink | Hop::Delivery => Hop::Delivery,
        }
    }

    /// Returns `None` for a node of another site.
    fn get_chain(&self, node: usize) -> Option<&[usize]> {
        self.chains.get(node.checked_sub(self.first_node)?).map(Vec::as_slice)
    }

    /// Counts the switches whose uplinks a packet between the two nodes does not cross. It crosses a shared medium twice.
    fn count_common_switches(&self, source: usize, destination: usize) -> usize {
        let [first, second] = [source, destination].map(|node| self.get_chain(node).unwrap_or_default());
        first
            .iter()
            .zip(second)
            .take_while(|(first, second)| first == second && !self.switches[**first].is_shared_medium)
            .count()
    }
}
