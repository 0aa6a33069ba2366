//! Moves packets over the links of one site.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::link::{Link, SharedLink};
use super::packet::{Hop, Packet, PacketKind};
use super::switches::Switches;
use crate::group::Group;
use crate::plan::{Environment, LinkRates, Plan};
use crate::report::Report;
use crate::schedule::Schedule;
use crate::to_duration;

/// Ethernet, IP and TCP headers of one segment, and the size of an acknowledgement.
const HEADER_BYTES: usize = 66;
/// A batch occupies the slowest link of its sender's site for at most this long, unless it has the minimum size.
const MAX_BATCH_S: f64 = 0.005;
/// Holds the smallest piece with its headers.
const MIN_BATCH_LIMIT_BYTES: usize = 17 << 10;
/// A full queue drops single segments. In a batch of this many, the others cause a fast retransmission.
const MIN_RECOVERABLE_SEGMENT_COUNT: usize = 4;

/// The path from this site to one site.
struct Path {
    link: SharedLink,
    delay_s: f64,
    loss_probability: f64,
    /// The times in which one of the two sites is cut off.
    partitions: Vec<Range<f64>>,
}

pub struct Router {
    /// Packets for other sites, with the index of each site.
    pub outbound_packets: Vec<(usize, Box<Packet>)>,
    pub group: Arc<Group>,
    site_index: usize,
    first_node: usize,
    environment: Environment,
    /// Each is an uplink and a downlink.
    node_links: Vec<[Link; 2]>,
    site_links: [Link; 2],
    switches: Switches,
    paths: Vec<Path>,
    schedule: Schedule<Box<Packet>>,
    rng: StdRng,
}

impl Router {
    pub fn new(plan: &Plan, group: &Arc<Group>, site_index: usize, first_node: usize, rng: &mut StdRng) -> Self {
        let site = &plan.sites[site_index];
        let create_links =
            |rates: &LinkRates| [rates.up_mbit_s, rates.down_mbit_s].map(|mbit_s| Link::new(mbit_s, &plan.environment));
        let paths =
            (0..plan.sites.len()).map(|index| (index, plan.compute_path(site_index, index))).map(|(index, pair)| {
                Path {
                    partitions: plan
                        .partitions
                        .iter()
                        .filter(|partition| [site_index, index].contains(&partition.0))
                        .map(|(_, start_s, duration_s)| *start_s..start_s + duration_s)
                        .collect(),
                    link: SharedLink::new(pair.mbit_s, site.node_links.len(), &plan.environment),
                    delay_s: pair.round_trip_ms / 2e3,
                    loss_probability: pair.loss_percent / 100.0,
                }
            });
        Self {
            outbound_packets: Vec::new(),
            group: group.clone(),
            site_index,
            first_node,
            environment: plan.environment,
            node_links: site
                .node_links
                .iter()
                .map(create_links)
                .map(|[uplink, downlink]| [uplink, downlink.with_buffer(site.port_buffer_ms)])
                .collect(),
            site_links: create_links(&site.wan).map(|link| link.with_buffer(site.buffer_ms)),
            switches: Switches::new(site, first_node, &plan.environment),
            paths: paths.collect(),
            schedule: Schedule::default(),
            rng: StdRng::from_rng(rng),
        }
    }

    fn is_local(&self, node: usize) -> bool {
        self.group.node_sites[node] == self.site_index
    }

    /// Excludes queueing.
    pub fn get_round_trip_s(&self, peer: usize) -> f64 {
        2.0 * self.paths[self.group.node_sites[peer]].delay_s
    }

    pub fn compute_max_batch_bytes(&self, node: usize, peer: usize) -> usize {
        let mut seconds_per_byte = self.node_links[node - self.first_node][0].seconds_per_byte;
        seconds_per_byte = seconds_per_byte.max(self.switches.get_max_seconds_per_byte(node, peer));
        if !self.is_local(peer) {
            let path = &self.paths[self.group.node_sites[peer]];
            seconds_per_byte =
                seconds_per_byte.max(self.site_links[0].seconds_per_byte).max(path.link.seconds_per_byte);
        }
        ((MAX_BATCH_S / seconds_per_byte) as usize).max(MIN_BATCH_LIMIT_BYTES).max(self.environment.segment_bytes)
    }

    pub fn pause_links(&mut self, node: usize, duration_s: f64, now_s: f64) {
        self.node_links[node - self.first_node].iter_mut().for_each(|link| link.pause_queue(duration_s, now_s));
    }

    pub fn get_next_time(&self) -> Duration {
        self.schedule.get_next_time()
    }

    /// Handles the next event, and returns its packet if that has reached its destination.
    pub fn poll_packet(&mut self, now_s: f64) -> Option<Box<Packet>> {
        let packet = self.schedule.pop()?;
        if packet.hop == Hop::Delivery {
            return Some(packet);
        }
        self.forward_packet(packet, now_s);
        None
    }

    /// Schedules the next hop of `packet`, which must be in this site.
    pub fn accept_packet(&mut self, packet: Box<Packet>) {
        self.schedule
            .push(to_duration(if packet.hop == Hop::Delivery { packet.tail_s } else { packet.head_s }), packet);
    }

    /// Delivers `packet` at `time_s` without using any link.
    pub fn schedule_delivery(&mut self, mut packet: Box<Packet>, time_s: f64) {
        (packet.hop, packet.tail_s) = (Hop::Delivery, time_s);
        match self.group.node_sites[packet.destination.node] {
            site_index if site_index == self.site_index => self.accept_packet(packet),
            site_index => self.outbound_packets.push((site_index, packet)),
        }
    }

    pub fn drop_packet(&mut self, mut packet: Box<Packet>, now_s: f64) {
        let delay_s = self.get_round_trip_s(packet.source.node) / 2.0;
        packet.convert_to_reply(PacketKind::Loss, now_s);
        self.schedule_delivery(packet, now_s + delay_s);
    }

    /// A packet without bulk data sees all queues of the site as they are now, which saves an event for each hop.
    pub fn forward_packet(&mut self, mut packet: Box<Packet>, now_s: f64) {
        let batch = packet.batch.as_ref().filter(|_| packet.kind == PacketKind::Data);
        let is_bulk = batch.is_some_and(|batch| batch.delivery_state.is_some());
        let payload_bytes = batch.map_or(0, |batch| batch.range.len());
        let segment_count = if is_bulk { payload_bytes.div_ceil(self.environment.segment_bytes) } else { 1 };
        let wire_bytes = payload_bytes + segment_count * HEADER_BYTES;
        let required_bytes = if self.environment.drops_messages { 0 } else { wire_bytes };
        let destination_site = self.group.node_sites[packet.destination.node];
        let (source, destination) = (packet.source.node, packet.destination.node);
        loop {
            let link = match packet.hop {
                Hop::Uplink => &mut self.node_links[source - self.first_node][0],
                Hop::SwitchUplink(depth) => self.switches.get_uplink(source, depth),
                Hop::SiteUplink => &mut self.site_links[0],
                Hop::SitePair => self.paths[destination_site].link.get_queue(source - self.first_node, now_s),
                Hop::SiteDownlink => &mut self.site_links[1],
                Hop::SwitchDownlink(depth) => self.switches.get_downlink(destination, depth),
                Hop::Downlink => &mut self.node_links[destination - self.first_node][1],
                Hop::Delivery => return self.accept_packet(packet),
            };
            if is_bulk && link.seconds_per_byte > 0.0 && packet.head_s > now_s + 1e-6 {
                return self.accept_packet(packet);
            }
            let may_drop = is_bulk || (self.environment.drops_messages && payload_bytes > 0);
            if may_drop
                && (packet.hop != Hop::Uplink || self.environment.drops_at_uplink)
                && !link.has_room(required_bytes, now_s)
            {
                link.report.drop_count += 1;
                if segment_count < MIN_RECOVERABLE_SEGMENT_COUNT || self.environment.drops_messages {
                    return self.drop_packet(packet, now_s);
                }
                // Only a few segments cross the earlier links again, so the batch waits here for their retransmission.
                let delay_s =
                    link.buffer_s + self.get_round_trip_s(if self.is_local(source) { destination } else { source });
                (packet.head_s, packet.tail_s) = (packet.head_s + delay_s, packet.tail_s + delay_s);
                packet.batch.iter_mut().for_each(|batch| batch.has_lost_segment = true);
                return self.accept_packet(packet);
            }
            let (first_delay_s, last_delay_s) = link.queue_bytes(wire_bytes, now_s);
            packet.tail_s = (packet.tail_s + first_delay_s).max(packet.head_s + last_delay_s);
            packet.head_s += first_delay_s;
            let hop = packet.hop;
            packet.hop = self.switches.compute_next_hop(hop, source, destination);
            let Path { delay_s, loss_probability, .. } = self.paths[destination_site];
            if hop == Hop::SitePair || (hop == Hop::Uplink && destination_site == self.site_index) {
                packet.head_s += delay_s;
                packet.tail_s += delay_s;
            }
            if hop == Hop::SitePair {
                if payload_bytes > 0
                    && self.paths[destination_site].partitions.iter().any(|range| range.contains(&now_s))
                {
                    return self.drop_packet(packet, now_s);
                }
                let is_lossy = payload_bytes > 0 && loss_probability > 0.0;
                if is_lossy && !self.rng.random_bool((1.0 - loss_probability).powi(segment_count as i32)) {
                    if segment_count == 1 {
                        return self.drop_packet(packet, now_s);
                    }
                    // The other segments arrive, and cause a fast retransmission.
                    packet.tail_s += 2.0 * delay_s;
                    packet.batch.iter_mut().for_each(|batch| batch.has_lost_segment = true);
                }
                return self.outbound_packets.push((destination_site, packet));
            }
        }
    }

    pub fn add_to_report(&self, report: &mut Report) {
        let get_reports = |links: &[Link; 2]| links.each_ref().map(|link| link.report);
        report.node_links.extend(self.node_links.iter().map(get_reports));
        report.site_links.push(get_reports(&self.site_links));
        report.switch_links.extend(self.switches.iterate_links().map(get_reports));
    }
}
