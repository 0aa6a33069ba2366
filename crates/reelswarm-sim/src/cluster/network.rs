//! Links between processes, with partitions, delay and loss.
//!
//! Control messages are also reordered, duplicated and silently dropped, which the real transport never does. Transfer
//! messages keep the transport's guarantee: they arrive in order, and a loss closes the link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;
use reelswarm_log::VerifiedEntry;
use reelswarm_proto::replica::Event;

use super::Scenario;
use super::machine::list_credentials;
use super::world::{ProcessEvent, World, WorldEvent};

pub(crate) enum Packet<S: Scenario> {
    Control(Vec<u8>),
    Transfer(S::TransferPacket),
}

#[derive(Clone, Copy)]
struct Endpoint {
    machine_index: usize,
    process_id: u64,
    /// When the latest ordered packet reaches this endpoint.
    last_arrival_time: Duration,
}

struct Link {
    endpoints: [Endpoint; 2],
    is_accepted: bool,
}

impl Link {
    fn get_remote_endpoint(&mut self, machine_index: usize) -> &mut Endpoint {
        &mut self.endpoints[usize::from(self.endpoints[0].machine_index == machine_index)]
    }
}

#[derive(Default)]
pub(crate) struct Network {
    /// The open links, by ID.
    links: BTreeMap<u64, Link>,
    last_link_id: u64,
    /// The machines that can neither dial nor be dialed.
    pub offline_machines: BTreeSet<usize>,
    /// The blocked pairs of sender and receiver in each active partition.
    pub partitions: BTreeMap<u64, BTreeSet<(usize, usize)>>,
    /// The probability that a control message is lost, that it is duplicated, and that it is delayed by seconds.
    pub error_probability: f64,
}

impl Network {
    /// Returns the ID and the two machine indexes of each open link.
    pub fn list_links(&self) -> Vec<(u64, [usize; 2])> {
        self.links
            .iter()
            .map(|(&link_id, link)| (link_id, link.endpoints.map(|endpoint| endpoint.machine_index)))
            .collect()
    }
}

impl<S: Scenario> World<S> {
    pub fn send_packet(&mut self, machine_index: usize, peer: DeviceId, packet: Packet<S>) {
        let Some(link_id) = self.get_or_dial_link(machine_index, peer) else {
            let event = ProcessEvent::Replica(Event::Disconnected(peer));
            return self.schedule_process_event(machine_index, Duration::from_millis(1), event);
        };
        let probability = self.network.error_probability;
        if let Packet::Control(bytes) = &packet {
            if self.rng.random_bool(probability) {
                return;
            }
            if self.rng.random_bool(probability) {
                self.transmit_packet(machine_index, link_id, Packet::Control(bytes.clone()));
            }
        } else if self.rng.random_bool(probability / 4.0) {
            return self.close_link(link_id, 2000);
        }
        self.transmit_packet(machine_index, link_id, packet);
    }

    fn transmit_packet(&mut self, sender_index: usize, link_id: u64, packet: Packet<S>) {
        let is_late = self.rng.random_bool(self.network.error_probability);
        let mut delay = if is_late { self.draw_delay(100, 8000) } else { self.draw_delay(1, 60) };
        let Some(link) = self.network.links.get_mut(&link_id) else { return };
        let receiver = link.get_remote_endpoint(sender_index);
        if !matches!(packet, Packet::Control(_)) {
            receiver.last_arrival_time = receiver.last_arrival_time.max(self.now + delay);
            delay = receiver.last_arrival_time - self.now;
        }
        let Endpoint { machine_index, process_id, .. } = *receiver;
        if !self.is_blocked(sender_index, machine_index) {
            let event = ProcessEvent::Packet { link_id, packet };
            self.schedule_event(delay, WorldEvent::Process { machine_index, process_id, event });
        } else if !matches!(packet, Packet::Control(_)) {
            self.close_link(link_id, 8000);
        }
    }

    pub fn is_blocked(&self, sender_index: usize, receiver_index: usize) -> bool {
        self.network.partitions.values().any(|pairs| pairs.contains(&(sender_index, receiver_index)))
    }

    /// Returns `None` if `peer` has no known address, no process listens there, or either machine is offline.
    fn get_or_dial_link(&mut self, machine_index: usize, peer: DeviceId) -> Option<u64> {
        let device_id = self.machines[machine_index].device.device_id;
        let process = self.machines[machine_index].get_process();
        if let Some(&link_id) = process.links.get(&peer) {
            return Some(link_id);
        }
        let local = Endpoint { machine_index, process_id: process.process_id, last_arrival_time: self.now };
        let peer_index: usize = process.replica.log().get_device_info(peer)?.addresses.first()?.parse().ok()?;
        if [machine_index, peer_index].iter().any(|index| self.network.offline_machines.contains(index)) {
            return None;
        }
        let peer_process = self.machines[peer_index].process.as_ref()?;
        let remote = Endpoint { machine_index: peer_index, process_id: peer_process.process_id, ..local };
        let Network { links, last_link_id, .. } = &mut self.network;
        // Simultaneous dials yield one link.
        let crossing_id =
            peer_process.links.get(&device_id).copied().filter(|link_id| {
                links.get(link_id).is_some_and(|link| link.endpoints[1].process_id == local.process_id)
            });
        let link_id = crossing_id.unwrap_or_else(|| {
            *last_link_id += 1;
            links.insert(*last_link_id, Link { endpoints: [local, remote], is_accepted: false });
            *last_link_id
        });
        self.machines[machine_index].get_process().links.insert(peer, link_id);
        Some(link_id)
    }

    /// Drops the packets in flight. Each endpoint notices after at most `max_delay_milliseconds`.
    pub fn close_link(&mut self, link_id: u64, max_delay_milliseconds: u32) {
        if let Some(link) = self.network.links.remove(&link_id) {
            for Endpoint { machine_index, process_id, .. } in link.endpoints {
                let (delay, event) = (self.draw_delay(1, max_delay_milliseconds), ProcessEvent::LinkClosed { link_id });
                self.schedule_event(delay, WorldEvent::Process { machine_index, process_id, event });
            }
        }
    }

    pub fn handle_closed_link(&mut self, machine_index: usize, link_id: u64) {
        let links = &mut self.machines[machine_index].get_process().links;
        let closed_link = links.extract_if(.., |_, other_id| *other_id == link_id).next();
        if let Some((peer, _)) = closed_link {
            self.report_event(machine_index, Event::Disconnected(peer));
        }
    }

    pub fn receive_packet(&mut self, machine_index: usize, link_id: u64, packet: Packet<S>) {
        let Some(link) = self.network.links.get_mut(&link_id) else { return };
        let sender = *link.get_remote_endpoint(machine_index);
        if !(link.is_accepted || self.accept_link(machine_index, link_id, sender)) {
            return;
        }
        let peer = self.machines[sender.machine_index].device.device_id;
        match packet {
            Packet::Control(bytes) => self.report_event(machine_index, Event::Message { peer, bytes }),
            Packet::Transfer(packet) => S::receive_transfer_packet(self, machine_index, peer, packet),
        }
    }

    fn accept_link(&mut self, machine_index: usize, link_id: u64, dialer: Endpoint) -> bool {
        let peer = self.machines[dialer.machine_index].device.device_id;
        if !self.machines[machine_index].get_replica().log().is_current(peer) {
            self.present_credentials(dialer.machine_index, machine_index);
            self.close_link(link_id, 100);
            return false;
        }
        let old_id = self.machines[machine_index].get_process().links.insert(peer, link_id);
        if let Some(old_id) = old_id.filter(|&old_id| old_id != link_id) {
            self.close_link(old_id, 100);
            self.report_event(machine_index, Event::Disconnected(peer));
        }
        self.network.links.entry(link_id).and_modify(|link| link.is_accepted = true);
        self.report_event(machine_index, Event::Connected(peer));
        let event = ProcessEvent::Replica(Event::Connected(self.machines[machine_index].device.device_id));
        self.schedule_process_event(dialer.machine_index, Duration::ZERO, event);
        true
    }

    /// Models the daemon's guest protocol: a refused device proves its admission, or learns of its removal.
    fn present_credentials(&mut self, guest_index: usize, host_index: usize) {
        if self.is_blocked(host_index, guest_index) {
            return;
        }
        let (guest, host_log) =
            (self.machines[guest_index].get_replica(), self.machines[host_index].get_replica().log());
        let mut entries = list_credentials(guest.log(), guest.device_id());
        entries.retain(|entry| !host_log.contains_entry(entry.id()));
        let mut authors = entries.iter().map(VerifiedEntry::author).chain([guest.device_id()]);
        let (receiver_index, mut entries) = match authors.find(|&author| host_log.is_removed(author)) {
            Some(removed_id) => (guest_index, host_log.list_removal_proof(removed_id)),
            None => (host_index, entries),
        };
        // A removed machine dials for days, and the verification of known entries would take a third of a run.
        entries.retain(|entry| !self.machines[receiver_index].get_replica().log().contains_entry(entry.id()));
        let event = Event::EntriesReceived(entries.iter().map(|entry| entry.as_bytes().to_vec()).collect());
        let delay = self.draw_delay(10, 500);
        self.schedule_process_event(receiver_index, delay, ProcessEvent::Replica(event));
    }
}
