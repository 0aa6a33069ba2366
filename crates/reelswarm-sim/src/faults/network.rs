//! Links between processes, with partitions, delay and loss.
//!
//! Control messages are also reordered, duplicated and silently dropped, which the real transport never does. Swarm
//! messages keep the transport's guarantee: they arrive in order, and a loss closes the link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;
use reelswarm_log::VerifiedEntry;
use reelswarm_proto::replica::Event;
use reelswarm_proto::swarm::{PieceHeader, SwarmMessage};

use super::machine::list_credentials;
use super::world::{ProcessEvent, World, WorldEvent};

pub(super) enum Packet {
    Control(Vec<u8>),
    Swarm(SwarmMessage),
    Piece(PieceHeader),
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
    is_closed: bool,
}

impl Link {
    fn get_remote_endpoint(&mut self, machine_index: usize) -> &mut Endpoint {
        &mut self.endpoints[usize::from(self.endpoints[0].machine_index == machine_index)]
    }
}

#[derive(Default)]
pub(super) struct Network {
    links: Vec<Link>,
    /// The blocked pairs of sender and receiver in each active partition.
    pub partitions: BTreeMap<u64, BTreeSet<(usize, usize)>>,
    /// The probability that a control message is lost, that it is duplicated, and that it is delayed by seconds.
    pub error_probability: f64,
}

impl World {
    pub fn send_packet(&mut self, machine_index: usize, peer: DeviceId, packet: Packet) {
        let Some(link_index) = self.get_or_dial_link(machine_index, peer) else {
            let event = ProcessEvent::Replica(Event::Disconnected(peer));
            return self.schedule_process_event(machine_index, Duration::from_millis(1), event);
        };
        let probability = self.network.error_probability;
        if let Packet::Control(bytes) = &packet {
            if self.rng.random_bool(probability) {
                return;
            }
            if self.rng.random_bool(probability) {
                self.transmit_packet(machine_index, link_index, Packet::Control(bytes.clone()));
            }
        } else if self.rng.random_bool(probability / 4.0) {
            return self.close_link(link_index, 2000);
        }
        self.transmit_packet(machine_index, link_index, packet);
    }

    fn transmit_packet(&mut self, sender_index: usize, link_index: usize, packet: Packet) {
        let is_late = self.rng.random_bool(self.network.error_probability);
        let mut delay = if is_late { self.draw_delay(100, 8000) } else { self.draw_delay(1, 60) };
        let receiver = self.network.links[link_index].get_remote_endpoint(sender_index);
        if !matches!(packet, Packet::Control(_)) {
            receiver.last_arrival_time = receiver.last_arrival_time.max(self.now + delay);
            delay = receiver.last_arrival_time - self.now;
        }
        let Endpoint { machine_index, process_id, .. } = *receiver;
        if !self.is_blocked(sender_index, machine_index) {
            let event = ProcessEvent::Packet { link_index, packet };
            self.schedule_event(delay, WorldEvent::Process { machine_index, process_id, event });
        } else if !matches!(packet, Packet::Control(_)) {
            self.close_link(link_index, 8000);
        }
    }

    fn is_blocked(&self, sender_index: usize, receiver_index: usize) -> bool {
        self.network.partitions.values().any(|pairs| pairs.contains(&(sender_index, receiver_index)))
    }

    /// Returns `None` if `peer` has no known address, or no process listens there.
    fn get_or_dial_link(&mut self, machine_index: usize, peer: DeviceId) -> Option<usize> {
        let device_id = self.machines[machine_index].device.device_id;
        let process = self.machines[machine_index].get_process();
        if let Some(&link_index) = process.links.get(&peer) {
            return Some(link_index);
        }
        let local = Endpoint { machine_index, process_id: process.process_id, last_arrival_time: self.now };
        let peer_index: usize = process.replica.log().get_device_info(peer)?.addresses.first()?.parse().ok()?;
        let peer_process = self.machines[peer_index].process.as_ref()?;
        let remote = Endpoint { machine_index: peer_index, process_id: peer_process.process_id, ..local };
        let links = &mut self.network.links;
        // Simultaneous dials yield one link.
        let crossing_index = peer_process
            .links
            .get(&device_id)
            .copied()
            .filter(|&index| !links[index].is_closed && links[index].endpoints[1].process_id == local.process_id);
        let link_index = crossing_index.unwrap_or_else(|| {
            links.push(Link { endpoints: [local, remote], is_accepted: false, is_closed: false });
            links.len() - 1
        });
        self.machines[machine_index].get_process().links.insert(peer, link_index);
        Some(link_index)
    }

    /// Drops the packets in flight. Each endpoint notices after at most `max_delay_milliseconds`.
    pub fn close_link(&mut self, link_index: usize, max_delay_milliseconds: u32) {
        if !std::mem::replace(&mut self.network.links[link_index].is_closed, true) {
            for Endpoint { machine_index, process_id, .. } in self.network.links[link_index].endpoints {
                let (delay, event) =
                    (self.draw_delay(1, max_delay_milliseconds), ProcessEvent::LinkClosed { link_index });
                self.schedule_event(delay, WorldEvent::Process { machine_index, process_id, event });
            }
        }
    }

    pub fn handle_closed_link(&mut self, machine_index: usize, link_index: usize) {
        let links = &mut self.machines[machine_index].get_process().links;
        let closed_link = links.extract_if(.., |_, index| *index == link_index).next();
        if let Some((peer, _)) = closed_link {
            self.report_event(machine_index, Event::Disconnected(peer));
        }
    }

    pub fn receive_packet(&mut self, machine_index: usize, link_index: usize, packet: Packet) {
        let link = &mut self.network.links[link_index];
        let sender = *link.get_remote_endpoint(machine_index);
        if link.is_closed || !(link.is_accepted || self.accept_link(machine_index, link_index, sender)) {
            return;
        }
        let peer = self.machines[sender.machine_index].device.device_id;
        match packet {
            Packet::Control(bytes) => self.report_event(machine_index, Event::Message { peer, bytes }),
            Packet::Swarm(message) => {
                let (process, now) = self.enter_process(machine_index);
                process.transfers.swarm.handle_message(peer, message, now);
            }
            Packet::Piece(header) => self.receive_piece(machine_index, peer, &header),
        }
    }

    fn accept_link(&mut self, machine_index: usize, link_index: usize, dialer: Endpoint) -> bool {
        let peer = self.machines[dialer.machine_index].device.device_id;
        if !self.machines[machine_index].get_replica().log().is_current(peer) {
            self.present_credentials(dialer.machine_index, machine_index);
            self.close_link(link_index, 100);
            return false;
        }
        let old_index = self.machines[machine_index].get_process().links.insert(peer, link_index);
        if let Some(old_index) = old_index.filter(|&old_index| old_index != link_index) {
            self.close_link(old_index, 100);
            self.report_event(machine_index, Event::Disconnected(peer));
        }
        self.network.links[link_index].is_accepted = true;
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
        let (receiver_index, entries) = match authors.find(|&author| host_log.is_removed(author)) {
            Some(removed_id) => (guest_index, host_log.list_removal_proof(removed_id)),
            None => (host_index, entries),
        };
        let event = Event::EntriesReceived(entries.iter().map(|entry| entry.as_bytes().to_vec()).collect());
        let delay = self.draw_delay(10, 500);
        self.schedule_process_event(receiver_index, delay, ProcessEvent::Replica(event));
    }
}
