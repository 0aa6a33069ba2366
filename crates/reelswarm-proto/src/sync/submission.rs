//! Carries each entry that this device authors to one device of every other site, which gossips it there.
//!
//! No other gossip crosses between large sites, so an entry enters each site once unless an acknowledgement is late.
//! A dial costs ten times the bytes of a `Holdings` entry, so those use only open links in a storm, or while
//! their site does not answer.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use super::message::{MAX_ENTRIES_PER_MESSAGE, SyncMessage, read_payload};
use super::peers::{Peers, SiteId};
use super::{EntryClass, EntryReader, EntrySummary, Outbox};

/// Entries queued for one site. Further entries are left to reconciliation.
const MAX_QUEUED_ENTRIES: usize = 4096;
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Allows for a TCP and a TLS handshake at a round trip of 100 ms. Doubles in each round.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(350);
/// After this many rounds without a delivery, the queue of a site is suspended.
const MAX_SEARCH_ROUNDS: u32 = 4;
/// Devices whose dials are raced in one round. A background entry gets at most one.
const MEMBERSHIP_SEARCH_WIDTH: usize = 2;
const URGENT_SEARCH_WIDTH: usize = 5;
/// The sequence number of a `Submit` without entries.
const SEARCH_SEQUENCE: u32 = 0;

#[derive(Default)]
struct SiteQueue {
    entry_ids: Vec<EntryId>,
    /// Devices whose dials are raced in one round. With 0, entries that no open link takes are left to reconciliation.
    search_width: usize,
    /// The sequence number of the last message with entries, and how many of `entry_ids` it covers.
    unacknowledged: Option<(u32, usize)>,
    /// When the awaited reply is late. `None` if the next message can be sent.
    deadline: Option<Duration>,
    is_searching: bool,
    search_round: u32,
    /// The queue has only entries whose delivery failed before. Another failure leaves them to reconciliation.
    is_resumed: bool,
}

#[derive(Default)]
pub(super) struct Submitter {
    queues: BTreeMap<SiteId, SiteQueue>,
    /// The newest undelivered entries for each unreachable site, as many as fit in one message.
    suspended_ids: BTreeMap<SiteId, Vec<EntryId>>,
    last_sequence: u32,
}

impl Submitter {
    pub fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn enqueue_entry(&mut self, entry: EntrySummary, is_storm: bool, peers: &Peers) {
        for site in peers.list_remote_sites() {
            let search_width = match entry.class {
                EntryClass::Urgent => URGENT_SEARCH_WIDTH,
                EntryClass::Membership => MEMBERSHIP_SEARCH_WIDTH,
                EntryClass::Background => usize::from(!is_storm && !self.suspended_ids.contains_key(&site)),
            };
            let queue = self.queues.entry(site).or_default();
            if queue.entry_ids.len() < MAX_QUEUED_ENTRIES {
                queue.entry_ids.push(entry.entry_id);
                queue.search_width = queue.search_width.max(search_width);
                queue.is_resumed = false;
            }
        }
    }

    /// Retries the suspended queues of the sites that pass `filter`. After a partition, reconciliation would take
    /// seconds to carry their entries to every site.
    pub fn resume_queues(&mut self, may_dial: bool, filter: impl Fn(SiteId) -> bool) {
        let search_width = if may_dial { URGENT_SEARCH_WIDTH } else { 0 };
        for (site, entry_ids) in self.suspended_ids.extract_if(.., |site, _| filter(*site)) {
            let resumed_queue = SiteQueue { search_width, is_resumed: true, ..SiteQueue::default() };
            self.queues.entry(site).or_insert(resumed_queue).entry_ids.extend(entry_ids);
        }
    }

    pub fn handle_reply(&mut self, peer: DeviceId, sequence: u32, peers: &Peers) {
        let Some(queue) = peers.get_site(peer).and_then(|site| self.queues.get_mut(&site)) else { return };
        if let Some((_, entry_count)) = queue.unacknowledged.take_if(|(expected, _)| *expected == sequence) {
            queue.entry_ids.drain(..entry_count);
            queue.search_round = 0;
        } else if !queue.is_searching {
            return;
        }
        queue.is_searching = false;
        queue.deadline = None;
    }

    pub fn poll_queues(&mut self, reader: &impl EntryReader, peers: &mut Peers, outbox: &mut Outbox, now: Duration) {
        self.queues.retain(|&site, queue| {
            if queue.deadline.is_some_and(|deadline| now < deadline) {
                return true;
            }
            if queue.entry_ids.is_empty() {
                return false;
            }
            if queue.deadline.is_none()
                && let Some(peer) = peers.find_reachable_device(site, now)
            {
                let (entries, entry_count) = read_payload(reader, &queue.entry_ids);
                self.last_sequence = self.last_sequence.wrapping_add(1).max(SEARCH_SEQUENCE + 1);
                queue.unacknowledged = Some((self.last_sequence, entry_count));
                queue.deadline = Some(now + peers.adapt_timeout(ACKNOWLEDGEMENT_TIMEOUT) * (1 << queue.search_round));
                outbox.send_message(peer, SyncMessage::Submit { sequence: self.last_sequence, entries });
                return true;
            }
            if queue.search_width == 0 || queue.search_round == MAX_SEARCH_ROUNDS {
                let is_unreachable = queue.search_width > 0 || self.suspended_ids.contains_key(&site);
                if is_unreachable && !queue.is_resumed {
                    let entry_ids = self.suspended_ids.entry(site).or_default();
                    entry_ids.append(&mut queue.entry_ids);
                    entry_ids.drain(..entry_ids.len().saturating_sub(MAX_ENTRIES_PER_MESSAGE));
                }
                return false;
            }
            for peer in peers.sample_devices(Some(site), queue.search_width, |_| true) {
                outbox.send_message(peer, SyncMessage::Submit { sequence: SEARCH_SEQUENCE, entries: Vec::new() });
            }
            queue.deadline = Some(now + peers.adapt_timeout(SEARCH_TIMEOUT) * (1 << queue.search_round));
            queue.is_searching = true;
            queue.search_round += 1;
            true
        });
    }
}
