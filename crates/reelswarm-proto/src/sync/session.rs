//! One reconciliation session, which pulls the entries that one peer has and this device lacks.
//!
//! All state is on the requesting side, which also sets the pace. Every received entry is applied at once, so a session
//! with another peer continues where a failed one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use super::index::{EntryIndex, FANOUT, MAX_DEPTH, Partition, Prefix};
use super::message::{
    MAX_ENTRIES_PER_MESSAGE, MAX_LISTED_IDS_PER_QUERY, MAX_RANGES_PER_QUERY, PushedEntry, RangeQuery, RangeReply,
    RangeSummary, SetSummary, ShortId, SyncMessage,
};
use super::verification::VerificationQueue;
use super::{BatchId, Outbox};

/// Up to this many IDs cost fewer bytes than splitting their range and listing one part.
const SPARSE_LIST_LIMIT: u16 = 8;
/// The longest ID list that is requested for a range of which most entries are missing.
const DENSE_LIST_LIMIT: u16 = 512;
/// Bounds on unanswered requests plus unverified batches. The maximum fills 100 Mbit/s at a round trip of 100 ms.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 24;
/// The window shrinks when a reply takes longer, so that gossip does not queue behind a bulk load on a slow link.
const TARGET_REPLY_DELAY: Duration = Duration::from_millis(400);
/// No range is queried while this many missing IDs wait for their request.
const MAX_MISSING_IDS: usize = 4096;
/// A difference is large if finding it lists more IDs than this, which it does from about 75 entries.
const LARGE_DIFFERENCE_ID_COUNT: usize = 512;
/// Fewer missing entries take only a few packets, and arrive before a pause of transfers would take effect.
const MIN_BACKLOG_ENTRY_COUNT: usize = 32;
/// Differing ranges that are listed to tell who is behind. They take about 3 kB.
const SAMPLE_RANGE_COUNT: usize = 16;
/// A depth-first traversal of a real index stays far below this many queued ranges.
const MAX_QUEUED_RANGES: usize = 131_072;

/// The peer's reply does not match the request, or describes an impossible index.
pub(super) struct ProtocolViolation;

/// What may still prevent a session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Necessity {
    Required,
    /// The session starts, but a large difference may postpone it once.
    Postponable,
    /// The candidate is dropped when `remaining_count` further entries from its site arrive before it is due.
    Suppressible {
        remaining_count: usize,
    },
}

enum Request {
    Ranges(Vec<RangeQuery>),
    Entries(Vec<EntryId>),
}

pub(super) struct Session {
    pub peer_summary: SetSummary,
    pub necessity: Necessity,
    /// Whether the intake refused an entry of this peer, which another peer may still deliver.
    pub has_refusals: bool,
    /// Whether the peer has compacted an entry since it listed it. The successor may be in a range that was listed before.
    pub has_omissions: bool,
    pub start_time: Duration,
    /// When the peer last replied, or was last sent a request while it had none to answer.
    pub last_reply_time: Duration,
    pub last_insert_time: Duration,
    pub inserted_count: usize,
    /// The entries that the peer has listed and that this device lacked, without superseded ones.
    found_count: usize,
    /// Whether the peer is in another site, from which no entry had arrived lately when the session started.
    pub is_from_silent_site: bool,
    /// Whether the session lists a sample of a large difference first, and ends if nothing of that is missing.
    pub should_sample: bool,
    listed_range_count: usize,
    /// Both describe the current traversal of the membership partition.
    has_inserted_entries: bool,
    has_declined_entries: bool,
    partition: Partition,
    salt: [u8; 8],
    queued_ranges: Vec<RangeQuery>,
    missing_ids: Vec<EntryId>,
    requests: BTreeMap<u32, (Request, Duration)>,
    next_request_id: u32,
    window: usize,
    /// The newest batch that may contain an entry that this session received.
    last_batch_id: BatchId,
}

const ROOT_QUERY: RangeQuery = RangeQuery { prefix: Prefix::ROOT, max_listed_ids: SPARSE_LIST_LIMIT };

impl Session {
    pub fn new(peer_summary: SetSummary, necessity: Necessity, rng: &mut StdRng, now: Duration) -> Self {
        Self {
            peer_summary,
            necessity,
            has_refusals: false,
            has_omissions: false,
            start_time: now,
            last_reply_time: now,
            last_insert_time: now,
            inserted_count: 0,
            found_count: 0,
            is_from_silent_site: false,
            should_sample: false,
            listed_range_count: 0,
            has_inserted_entries: false,
            has_declined_entries: false,
            partition: Partition::Membership,
            salt: rng.random(),
            queued_ranges: vec![ROOT_QUERY],
            missing_ids: Vec::new(),
            requests: BTreeMap::new(),
            // Random, so that a late reply to an earlier session or process matches no request.
            next_request_id: rng.random(),
            window: MIN_WINDOW,
            last_batch_id: BatchId::default(),
        }
    }

    /// Continues a postponed session at the ranges that it had reached.
    pub fn resume(self, necessity: Necessity, now: Duration) -> Self {
        Self { necessity, start_time: now, last_insert_time: now, ..self }
    }

    pub fn is_awaiting_reply(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn has_query(&self) -> bool {
        self.requests.values().any(|(request, _)| matches!(request, Request::Ranges(_)))
    }

    pub fn is_difference_large(&self) -> bool {
        let listed_id_count: usize = self.queued_ranges.iter().map(|range| usize::from(range.max_listed_ids)).sum();
        listed_id_count > LARGE_DIFFERENCE_ID_COUNT
    }

    /// Whether the session has found the entries of a site that was cut off.
    pub fn has_found_backlog(&self) -> bool {
        self.is_from_silent_site && self.found_count >= MIN_BACKLOG_ENTRY_COUNT
    }

    /// Whether the sample shows that the large difference consists of entries that the peer lacks.
    pub fn is_peer_behind(&self) -> bool {
        self.is_sampling() && self.listed_range_count >= SAMPLE_RANGE_COUNT
    }

    fn is_sampling(&self) -> bool {
        self.should_sample
            && self.partition == Partition::Content
            && self.found_count == 0
            && self.is_difference_large()
    }

    pub fn record_insertion(&mut self, now: Duration) {
        self.inserted_count += 1;
        self.last_insert_time = now;
        self.has_inserted_entries = true;
    }

    pub fn record_declined_entry(&mut self) {
        self.has_declined_entries = true;
    }

    fn take_request(&mut self, request_id: u32, now: Duration) -> Option<Request> {
        let (request, send_time) = self.requests.remove(&request_id)?;
        let window = if now < send_time + TARGET_REPLY_DELAY { self.window + 1 } else { self.window - 1 };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        self.last_reply_time = now;
        Some(request)
    }

    pub fn handle_range_replies(
        &mut self,
        request_id: u32,
        replies: Vec<RangeReply>,
        index: &EntryIndex,
        verification: &VerificationQueue,
        now: Duration,
    ) -> Result<(), ProtocolViolation> {
        let queries = match self.take_request(request_id, now) {
            None => return Ok(()),
            Some(Request::Ranges(queries)) if queries.len() == replies.len() => queries,
            Some(_) => return Err(ProtocolViolation),
        };
        for (query, reply) in queries.into_iter().zip(replies) {
            match reply {
                RangeReply::Ids(mut ids) if ids.len() <= usize::from(query.max_listed_ids) => {
                    ids.retain(|&id| !index.contains(id));
                    self.found_count += ids.iter().filter(|&&id| !verification.is_declined(id)).count();
                    self.listed_range_count += 1;
                    self.missing_ids.extend(ids);
                }
                RangeReply::Children(children) if query.prefix.depth < MAX_DEPTH => {
                    self.queue_differing_children(query.prefix, &children, index);
                }
                _ => return Err(ProtocolViolation),
            }
        }
        if self.queued_ranges.len() > MAX_QUEUED_RANGES { Err(ProtocolViolation) } else { Ok(()) }
    }

    fn queue_differing_children(
        &mut self,
        parent: Prefix,
        children: &[Option<RangeSummary>; FANOUT],
        index: &EntryIndex,
    ) {
        // The salt permutes the traversal, so that concurrent sessions rarely request the same entries.
        for digit in (0..FANOUT).map(|digit| digit ^ (usize::from(self.salt[0]) % FANOUT)) {
            let Some(remote) = children[digit] else { continue };
            let prefix = parent.append_digit(digit);
            let local = index.summarize_range(self.partition, prefix, self.salt);
            if local == Some(remote) {
                continue;
            }
            let is_mostly_missing = local.map_or(0, |local| local.entry_count) <= remote.entry_count / 2;
            let max_listed_ids = if prefix.depth == MAX_DEPTH {
                DENSE_LIST_LIMIT
            } else if is_mostly_missing && remote.entry_count <= u32::from(DENSE_LIST_LIMIT) {
                remote.entry_count as u16 + SPARSE_LIST_LIMIT
            } else {
                SPARSE_LIST_LIMIT
            };
            self.queued_ranges.push(RangeQuery { prefix, max_listed_ids });
        }
    }

    /// Returns whether the reply answers a request of this session. Removes the `entries` that were not requested, or
    /// that gossip has delivered since the request.
    pub fn handle_entries(
        &mut self,
        request_id: u32,
        handled_count: usize,
        entries: &mut Vec<PushedEntry>,
        index: &EntryIndex,
        now: Duration,
    ) -> Result<bool, ProtocolViolation> {
        match self.take_request(request_id, now) {
            None => Ok(false),
            Some(Request::Entries(ids)) if (1..=ids.len()).contains(&handled_count) => {
                self.has_omissions |= entries.len() < handled_count;
                self.missing_ids.extend(&ids[handled_count..]);
                let missing_ids: BTreeSet<_> =
                    ids.into_iter().filter(|&id| !index.contains(id)).map(ShortId::from).collect();
                entries.retain(|entry| missing_ids.contains(&entry.short_id));
                Ok(true)
            }
            Some(_) => Err(ProtocolViolation),
        }
    }

    pub fn await_batch(&mut self, batch_id: BatchId) {
        self.last_batch_id = batch_id;
    }

    /// Fills the request window. Returns true once every entry that the peer listed has been received and applied.
    pub fn poll_requests(
        &mut self,
        peer: DeviceId,
        index: &EntryIndex,
        verification: &mut VerificationQueue,
        outbox: &mut Outbox,
        now: Duration,
    ) -> bool {
        if self.requests.is_empty() {
            self.last_reply_time = now;
        }
        let batch_count = verification.count_session_batches(peer);
        while self.requests.len() + batch_count < self.window {
            let Some(request) = self.build_request(index, verification) else {
                if !self.requests.is_empty() || !verification.is_finished_through(self.last_batch_id) {
                    return false;
                }
                if self.partition == Partition::Content {
                    return true;
                }
                self.finish_membership_traversal(verification);
                continue;
            };
            let (request_id, partition, salt) = (self.next_request_id, self.partition, self.salt);
            let message = match &request {
                Request::Ranges(ranges) => {
                    SyncMessage::QueryRanges { request_id, partition, salt, ranges: ranges.clone() }
                }
                Request::Entries(ids) => SyncMessage::GetEntries { request_id, entry_ids: ids.clone() },
            };
            outbox.send_message(peer, message);
            self.requests.insert(request_id, (request, now));
            self.next_request_id = request_id.wrapping_add(1);
        }
        false
    }

    /// An admission may have been declined because it arrived before that of its author. The traversal is therefore
    /// repeated until it declines nothing or inserts nothing.
    fn finish_membership_traversal(&mut self, verification: &mut VerificationQueue) {
        if self.has_inserted_entries {
            verification.clear_declined_entries();
        }
        if !(self.has_inserted_entries && self.has_declined_entries) {
            (self.partition, self.listed_range_count) = (Partition::Content, 0);
        }
        (self.has_inserted_entries, self.has_declined_entries) = (false, false);
        self.queued_ranges.push(ROOT_QUERY);
    }

    fn build_request(&mut self, index: &EntryIndex, verification: &VerificationQueue) -> Option<Request> {
        // One query stays in flight during a bulk load, so that the IDs do not run out for a round trip.
        let has_query = self.has_query();
        let missing_id_limit = if has_query { MAX_ENTRIES_PER_MESSAGE } else { MAX_MISSING_IDS };
        if self.queued_ranges.is_empty() || self.missing_ids.len() >= missing_id_limit {
            let ids = std::iter::from_fn(|| self.missing_ids.pop());
            let ids = ids.filter(|&id| !index.contains(id) && !verification.is_declined(id));
            let ids: Vec<_> = ids.take(MAX_ENTRIES_PER_MESSAGE).collect();
            if !ids.is_empty() {
                return Some(Request::Entries(ids));
            }
        }
        let max_range_count = match (self.is_sampling(), has_query) {
            (false, _) => MAX_RANGES_PER_QUERY,
            (true, false) => SAMPLE_RANGE_COUNT,
            (true, true) => 0,
        };
        let mut listed_id_count = 0;
        let mut fits_query = |range: &mut RangeQuery| {
            listed_id_count += usize::from(range.max_listed_ids);
            listed_id_count <= MAX_LISTED_IDS_PER_QUERY
        };
        let ranges = std::iter::from_fn(|| self.queued_ranges.pop_if(&mut fits_query));
        let ranges: Vec<_> = ranges.take(max_range_count).collect();
        (!ranges.is_empty()).then_some(Request::Ranges(ranges))
    }
}
