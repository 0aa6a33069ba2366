//! A discrete-event network of synchronizers. Entries are unsigned byte strings, so that 1,000 nodes run quickly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use crate::sync::link_model::{HANDSHAKE_BYTES, LinkModel, MESSAGE_OVERHEAD_BYTES};
use crate::sync::message::RangeReply;
use crate::sync::*;

pub const ENTRY_BYTES: usize = 400;

pub fn get_device_id(node_index: usize) -> DeviceId {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(node_index as u64).to_be_bytes());
    DeviceId::from_bytes(bytes)
}

fn get_node_index(device: DeviceId) -> usize {
    u64::from_be_bytes(*device.as_bytes().first_chunk().unwrap()) as usize
}

pub fn encode_entry(author_index: usize, class: EntryClass, number: u32) -> Vec<u8> {
    let mut encoding = [&[class as u8][..], get_device_id(author_index).as_bytes(), &number.to_be_bytes()].concat();
    encoding.extend_from_slice(&[0; ENTRY_BYTES][encoding.len()..]);
    encoding
}

/// Stands in for verification: `None` means that the entry is invalid.
pub fn summarize_entry(encoding: &[u8]) -> Option<EntrySummary> {
    let (class_index, rest) = encoding.split_first()?;
    Some(EntrySummary {
        entry_id: EntryId::from_bytes(blake3::hash(encoding).into()),
        author: DeviceId::from_bytes(*rest.first_chunk()?),
        class: *[EntryClass::Membership, EntryClass::Urgent, EntryClass::Background].get(usize::from(*class_index))?,
        size_bytes: encoding.len(),
    })
}

impl EntryReader for BTreeMap<EntryId, Vec<u8>> {
    fn read_entry(&self, entry_id: EntryId) -> Option<Vec<u8>> {
        self.get(&entry_id).cloned()
    }
}

pub struct Node {
    pub synchronizer: Synchronizer,
    pub entries: BTreeMap<EntryId, Vec<u8>>,
    /// The node runs no timers and drops every message without an error.
    pub is_frozen: bool,
    pub is_dial_out_only: bool,
    /// Every entry that the node verified, in order.
    pub verified_entries: Vec<EntrySummary>,
    next_poll_time: Duration,
}

#[derive(Debug, Default)]
pub struct Traffic {
    pub wire_bytes: usize,
    pub announcement_count: usize,
    pub entry_copy_count: usize,
    pub cross_site_copy_count: usize,
    /// By the site of the responder.
    pub listed_id_counts_by_site: BTreeMap<usize, usize>,
    /// These two include lost messages.
    pub cross_site_probe_count: usize,
    pub submission_dial_count: usize,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub traffic: Traffic,
    /// Returns whether messages from the first node index to the second are lost.
    pub is_blocked: fn(usize, usize) -> bool,
    site_count: usize,
    /// A destination with a message and its sender, or with `None` for a timer.
    events: BTreeMap<(Duration, u64), (usize, Option<Delivery>)>,
    event_count: u64,
    links: LinkModel,
    entry_count: u32,
}

type Delivery = (usize, SyncMessage);

impl Cluster {
    /// Node `index` is in site `index % site_count`.
    pub fn new(node_count: usize, site_count: usize, rng_seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(rng_seed);
        let site_names: Vec<_> = (0..site_count).map(|index| index.to_string()).collect();
        let create_node = |index| {
            let mut synchronizer = Synchronizer::new(get_device_id(index), StdRng::from_rng(&mut rng), Duration::ZERO);
            for peer_index in 0..node_count {
                synchronizer.set_device(get_device_id(peer_index), Some(&site_names[peer_index % site_count]));
            }
            Node {
                synchronizer,
                entries: BTreeMap::new(),
                is_frozen: false,
                is_dial_out_only: false,
                verified_entries: Vec::new(),
                next_poll_time: Duration::from_millis(rng.random_range(0..250)),
            }
        };
        let mut cluster = Self {
            nodes: (0..node_count).map(create_node).collect(),
            now: Duration::ZERO,
            traffic: Traffic::default(),
            is_blocked: |_, _| false,
            site_count,
            events: BTreeMap::new(),
            event_count: 0,
            links: LinkModel::default(),
            entry_count: 0,
        };
        for index in 0..node_count {
            cluster.schedule_event(cluster.nodes[index].next_poll_time, index, None);
        }
        cluster
    }

    fn insert_entry(&mut self, node_index: usize, encoding: Vec<u8>, origin: EntryOrigin) -> EntryId {
        let summary = summarize_entry(&encoding).unwrap();
        self.nodes[node_index].entries.insert(summary.entry_id, encoding);
        self.nodes[node_index].synchronizer.insert_entry(summary, origin);
        summary.entry_id
    }

    pub fn publish_entry(&mut self, node_index: usize, class: EntryClass) -> EntryId {
        self.entry_count += 1;
        let encoding = encode_entry(node_index, class, self.entry_count);
        let entry_id = self.insert_entry(node_index, encoding, EntryOrigin::Local);
        self.poll_node(node_index);
        entry_id
    }

    /// Stores `entry_count` new entries on each of `node_indexes`, without gossip.
    pub fn preload_entries(&mut self, node_indexes: &[usize], class: EntryClass, entry_count: u32) {
        for number in self.entry_count + 1..=self.entry_count + entry_count {
            for &node_index in node_indexes {
                self.insert_entry(node_index, encode_entry(number as usize % 64, class, number), EntryOrigin::Disk);
            }
        }
        self.entry_count += entry_count;
    }

    pub fn get_state(&self, node_index: usize) -> SyncState {
        self.nodes[node_index].synchronizer.get_state()
    }

    /// Returns whether the nodes that are not frozen have equal entries.
    pub fn is_converged(&self) -> bool {
        let mut nodes = self.nodes.iter().filter(|node| !node.is_frozen);
        let first = nodes.next().unwrap();
        nodes.all(|node| node.entries.len() == first.entries.len() && node.entries.keys().eq(first.entries.keys()))
    }

    pub fn count_duplicate_verifications(&self) -> usize {
        let count_duplicates = |node: &Node| {
            let distinct_ids: BTreeSet<_> = node.verified_entries.iter().map(|entry| entry.entry_id).collect();
            node.verified_entries.len() - distinct_ids.len()
        };
        self.nodes.iter().map(count_duplicates).sum()
    }

    /// Returns the simulated time until `condition` held.
    #[track_caller]
    pub fn run_until(&mut self, timeout_seconds: u64, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!((self.now - start_time).as_secs() < timeout_seconds, "condition false after {timeout_seconds} s");
            self.advance_clock(Duration::from_millis(10));
        }
        self.now - start_time
    }

    pub fn advance_seconds(&mut self, seconds: u64) {
        self.advance_clock(Duration::from_secs(seconds));
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= end_time) {
            let ((time, _), (node_index, delivery)) = event.remove_entry();
            self.now = time;
            let node = &mut self.nodes[node_index];
            match delivery {
                Some((sender, message)) if !node.is_frozen => {
                    node.synchronizer.handle_message(get_device_id(sender), message, &node.entries, time);
                }
                None if time == node.next_poll_time => node.next_poll_time = Duration::MAX,
                _ => continue,
            }
            self.poll_node(node_index);
        }
        self.now = end_time;
    }

    fn schedule_event(&mut self, time: Duration, node_index: usize, delivery: Option<Delivery>) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node_index, delivery));
    }

    fn poll_node(&mut self, node_index: usize) {
        let mut has_input = !self.nodes[node_index].is_frozen;
        while std::mem::take(&mut has_input) {
            let node = &mut self.nodes[node_index];
            for action in node.synchronizer.poll_actions(&node.entries, self.now) {
                match action {
                    SyncAction::Send { peer, message } => self.send_message(node_index, get_node_index(peer), message),
                    SyncAction::Disconnect { peer } => self.links.close_link([node_index, get_node_index(peer)]),
                    SyncAction::Verify { batch_id, entries } => {
                        self.nodes[node_index].apply_batch(batch_id, entries, self.now);
                        has_input = true;
                    }
                }
            }
        }
        let poll_time = self.now + self.nodes[node_index].synchronizer.get_poll_interval();
        if poll_time < self.nodes[node_index].next_poll_time {
            self.nodes[node_index].next_poll_time = poll_time;
            self.schedule_event(poll_time, node_index, None);
        }
    }

    fn send_message(&mut self, sender: usize, receiver: usize, message: SyncMessage) {
        assert!(message.is_within_limits(), "node {sender} exceeds a message limit");
        let is_cross_site = sender % self.site_count != receiver % self.site_count;
        self.traffic.wire_bytes += MESSAGE_OVERHEAD_BYTES + postcard::to_stdvec(&message).unwrap().len();
        match &message {
            SyncMessage::Probe { .. } if is_cross_site => self.traffic.cross_site_probe_count += 1,
            SyncMessage::Submit { sequence: 0, .. } => self.traffic.submission_dial_count += 1,
            SyncMessage::RangeReplies { replies, .. } => {
                let count_ids = |reply: &_| if let RangeReply::Ids(ids) = reply { ids.len() } else { 0 };
                for id_count in replies.iter().map(count_ids).filter(|&id_count| id_count > 0) {
                    *self.traffic.listed_id_counts_by_site.entry(sender % self.site_count).or_default() += id_count;
                }
            }
            _ => {}
        }
        if (self.is_blocked)(sender, receiver) || self.nodes[receiver].is_frozen {
            return;
        }
        if !self.links.is_open([sender, receiver], self.now) {
            if self.nodes[receiver].is_dial_out_only {
                return;
            }
            self.traffic.wire_bytes += 2 * HANDSHAKE_BYTES;
        }
        let arrival_time = self.links.transmit_message([sender, receiver], is_cross_site, self.now);
        let copy_count = match &message {
            SyncMessage::Push { entries } | SyncMessage::Submit { entries, .. } => entries.len(),
            SyncMessage::Entries { entries, .. } => entries.len(),
            _ => 0,
        };
        self.traffic.announcement_count += usize::from(matches!(message, SyncMessage::Announce { .. }));
        self.traffic.entry_copy_count += copy_count;
        self.traffic.cross_site_copy_count += if is_cross_site { copy_count } else { 0 };
        self.schedule_event(arrival_time, receiver, Some((sender, message)));
    }
}

impl Node {
    pub fn apply_batch(&mut self, batch_id: BatchId, encodings: Vec<Vec<u8>>, now: Duration) {
        let (entry_count, mut valid_ids) = (encodings.len(), Vec::new());
        for encoding in encodings {
            let Some(summary) = summarize_entry(&encoding) else { continue };
            valid_ids.push(summary.entry_id);
            self.verified_entries.push(summary);
            self.entries.insert(summary.entry_id, encoding);
            self.synchronizer.insert_entry(summary, EntryOrigin::Batch(batch_id));
        }
        self.synchronizer.finish_batch(batch_id, &valid_ids, entry_count - valid_ids.len(), now);
    }
}
