//! A discrete-event network with delays, handshakes, partitions and sleeping devices, and no bandwidth limit.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::replica::Event;
use reelswarm_proto::sync::link_model::{HANDSHAKE_BYTES, LAN_DELAY, LinkModel, MESSAGE_OVERHEAD_BYTES};

use super::node::{Node, Output, ReplicaNode, VerificationCache};
use crate::schedule::Schedule;

/// The time to fetch a copy, and the interval between attempts while no holder is reachable.
const FETCH_DURATION: Duration = Duration::from_millis(500);
const CONDITION_INTERVAL: Duration = Duration::from_millis(20);
/// The promised convergence time, which also bounds every other wait.
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Host {
    pub device_id: DeviceId,
    pub site_index: usize,
    pub node: Node,
    /// Hosts with different values lose each other's messages.
    pub partition_index: usize,
    /// The host runs no timers and loses every message.
    pub is_asleep: bool,
    pub sent_bytes: usize,
    pub received_bytes: usize,
    tick_time: Duration,
}

enum Input {
    Tick,
    Message(DeviceId, Vec<u8>),
    FetchEnd(FileId),
}

#[derive(Default)]
pub struct Network {
    pub hosts: Vec<Host>,
    pub now: Duration,
    host_indexes: HashMap<DeviceId, usize>,
    inputs: Schedule<(usize, Input)>,
    links: LinkModel,
    cache: VerificationCache,
}

impl Network {
    pub fn add_host(&mut self, device_id: DeviceId, site_index: usize, node: Node, tick_time: Duration) {
        self.host_indexes.insert(device_id, self.hosts.len());
        self.schedule_input(tick_time, self.hosts.len(), Input::Tick);
        let (partition_index, is_asleep, sent_bytes, received_bytes) = Default::default();
        self.hosts.push(Host {
            device_id,
            site_index,
            node,
            partition_index,
            is_asleep,
            sent_bytes,
            received_bytes,
            tick_time,
        });
    }

    pub fn iter_awake_nodes(&self) -> impl Iterator<Item = &Node> {
        self.hosts.iter().filter(|host| !host.is_asleep).map(|host| &host.node)
    }

    /// The replicas are the first hosts.
    pub fn iter_replicas(&self) -> impl Iterator<Item = &ReplicaNode> {
        self.hosts.iter().map_while(|host| if let Node::Replica(node) = &host.node { Some(&**node) } else { None })
    }

    pub fn get_replica(&self, host_index: usize) -> &ReplicaNode {
        self.iter_replicas().nth(host_index).expect("`host_index` is that of a replica")
    }

    /// Calls `update` on a replica, and executes the actions that it causes.
    pub fn update_replica(&mut self, host_index: usize, update: impl FnOnce(&mut ReplicaNode, Duration)) {
        let Node::Replica(node) = &mut self.hosts[host_index].node else { panic!("host {host_index} is no replica") };
        update(node, self.now);
        self.run_host(host_index, None);
    }

    /// Returns the simulated seconds until `condition` held.
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> Result<f64> {
        let start_time = self.now;
        while !condition(self) {
            ensure!(self.now < start_time + WAIT_TIMEOUT, "expected {description} within {WAIT_TIMEOUT:?}");
            self.advance_clock(CONDITION_INTERVAL);
        }
        Ok((self.now - start_time).as_secs_f64())
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some((time, input)) = self.inputs.pop_until(end_time) {
            self.now = time;
            match input {
                (host_index, Input::Tick) if self.hosts[host_index].tick_time == self.now => {
                    self.hosts[host_index].tick_time = Duration::MAX;
                    self.run_host(host_index, None);
                }
                (_, Input::Tick) => {}
                (host_index, Input::Message(peer, bytes)) => self.run_host(host_index, Some((peer, bytes))),
                (host_index, Input::FetchEnd(file_id)) => self.finish_fetch(host_index, file_id),
            }
        }
        self.now = end_time;
    }

    fn schedule_input(&mut self, time: Duration, host_index: usize, input: Input) {
        self.inputs.push(time, (host_index, input));
    }

    fn run_host(&mut self, host_index: usize, message: Option<(DeviceId, Vec<u8>)>) {
        let host = &mut self.hosts[host_index];
        let outputs =
            if host.is_asleep { Vec::new() } else { host.node.handle_input(message, &mut self.cache, self.now) };
        let tick_time = match &host.node {
            Node::Replica(node) if !host.is_asleep => node.replica.get_next_deadline().max(self.now + LAN_DELAY),
            node => self.now + node.synchronizer().get_poll_interval(),
        };
        if tick_time < host.tick_time {
            host.tick_time = tick_time;
            self.schedule_input(tick_time, host_index, Input::Tick);
        }
        for output in outputs {
            match output {
                Output::Send(peer, bytes) => self.send_message(host_index, self.host_indexes[&peer], bytes),
                Output::Disconnect(peer) => self.links.close_link([host_index, self.host_indexes[&peer]]),
                Output::FetchCopy(file_id) => {
                    self.schedule_input(self.now + FETCH_DURATION, host_index, Input::FetchEnd(file_id))
                }
            }
        }
    }

    pub fn finish_fetch(&mut self, host_index: usize, file_id: FileId) {
        let is_source = |(index, node): (usize, &ReplicaNode)| {
            node.copies.contains(&file_id) && node.replica.may_serve(file_id) && self.is_connected(host_index, index)
        };
        if !self.iter_replicas().enumerate().any(is_source) {
            return self.schedule_input(self.now + FETCH_DURATION, host_index, Input::FetchEnd(file_id));
        }
        self.update_replica(host_index, |node, now| {
            node.copies.insert(file_id);
            node.replica.handle_event(Event::CopyCompleted { file_id, should_seed: false }, now);
        });
    }

    fn is_connected(&self, first_index: usize, second_index: usize) -> bool {
        let (first, second) = (&self.hosts[first_index], &self.hosts[second_index]);
        first.partition_index == second.partition_index && !first.is_asleep && !second.is_asleep
    }

    pub fn send_message(&mut self, sender: usize, receiver: usize, bytes: Vec<u8>) {
        let (nodes, size_bytes) = ([sender, receiver], MESSAGE_OVERHEAD_BYTES + bytes.len());
        self.hosts[sender].sent_bytes += size_bytes;
        if !self.is_connected(sender, receiver) {
            return;
        }
        self.hosts[receiver].received_bytes += size_bytes;
        if !self.links.is_open(nodes, self.now) {
            nodes.iter().for_each(|index| self.hosts[*index].sent_bytes += HANDSHAKE_BYTES);
        }
        let is_cross_site = self.hosts[sender].site_index != self.hosts[receiver].site_index;
        let arrival_time = self.links.transmit_message(nodes, is_cross_site, self.now);
        self.schedule_input(arrival_time, receiver, Input::Message(self.hosts[sender].device_id, bytes));
    }
}
