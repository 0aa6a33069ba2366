//! The bandwidth model: each direction of each link is a FIFO queue behind a token bucket.
//!
//! The bucket and buffer sizes are those of the testbed.

use std::time::Duration;

use super::plan::{LinkRates, Site};

const LAN_DELAY: Duration = Duration::from_micros(100);

pub struct Link {
    pub carried_bytes: usize,
    pub burst_bytes: usize,
    nanoseconds_per_byte: f64,
    delay: Duration,
    burst_time: Duration,
    buffer_time: Duration,
    /// The time at which the bucket is empty.
    empty_time: Duration,
}

impl Link {
    fn new(mbit_s: f64, delay: Duration) -> Self {
        let bytes_per_second = mbit_s * 125_000.0;
        let burst_bytes = (0.004 * bytes_per_second).max(16384.0);
        Self {
            carried_bytes: 0,
            burst_bytes: burst_bytes as usize,
            nanoseconds_per_byte: 1e9 / bytes_per_second,
            delay,
            burst_time: Duration::from_secs_f64(burst_bytes / bytes_per_second),
            buffer_time: Duration::from_secs_f64((196_608.0 / bytes_per_second).max(0.020)),
            empty_time: Duration::ZERO,
        }
    }

    pub fn is_full(&self, now: Duration) -> bool {
        self.empty_time > now + self.buffer_time
    }

    /// Queues `wire_bytes` and returns the time at which they reach the other end.
    pub fn transmit(&mut self, wire_bytes: usize, now: Duration) -> Duration {
        self.carried_bytes += wire_bytes;
        self.empty_time = self.empty_time.max(now.saturating_sub(self.burst_time))
            + Duration::from_nanos((wire_bytes as f64 * self.nanoseconds_per_byte) as u64);
        self.empty_time.max(now) + self.delay
    }
}

pub struct Topology {
    /// The uplink and the downlink of each node, then those of each site.
    pub links: Vec<Link>,
    pub node_sites: Vec<usize>,
}

impl Topology {
    pub fn new(sites: &[Site]) -> Self {
        let create_links =
            |rates: LinkRates, delay| [Link::new(rates.up_mbit_s, delay), Link::new(rates.down_mbit_s, delay)];
        let node_links = sites.iter().flat_map(|site| &site.node_links).map(|rates| create_links(*rates, LAN_DELAY));
        let site_links = sites.iter().map(|site| create_links(site.wan, Duration::from_secs_f64(site.delay_ms / 1e3)));
        Self {
            links: node_links.chain(site_links).flatten().collect(),
            node_sites: sites.iter().enumerate().flat_map(|(index, site)| vec![index; site.node_links.len()]).collect(),
        }
    }

    /// Returns the index of the link at `hop_index` of the path, or `None` past its end.
    pub fn find_link(&self, sender: usize, receiver: usize, hop_index: usize) -> Option<usize> {
        let [sender_site, receiver_site] = [sender, receiver].map(|node| self.node_sites.len() + self.node_sites[node]);
        if sender_site == receiver_site {
            [2 * sender, 2 * receiver + 1].get(hop_index).copied()
        } else {
            [2 * sender, 2 * sender_site, 2 * receiver_site + 1, 2 * receiver + 1].get(hop_index).copied()
        }
    }

    pub fn get_uplink(&self, node: usize) -> &Link {
        &self.links[2 * node]
    }

    pub fn get_downlink(&self, node: usize) -> &Link {
        &self.links[2 * node + 1]
    }

    pub fn iterate_site_downlinks(&self) -> impl Iterator<Item = &Link> {
        self.links[2 * self.node_sites.len() + 1..].iter().step_by(2)
    }
}
