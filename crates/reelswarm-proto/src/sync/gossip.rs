//! Forwards new entries to the neighbours, and pulls the entries that they announce.
//!
//! Gossip is best effort: whatever a limit or a timeout drops here is delivered by reconciliation.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use super::message::{MAX_ANNOUNCED_IDS, MAX_ENTRIES_PER_MESSAGE, ShortId, SyncMessage, read_payload};
use super::neighbours::Neighbours;
use super::peers::Peers;
use super::{EntryClass, EntryReader, EntrySummary, Outbox};
use crate::rate_limit::{Rate, TokenBucket};

/// Rounds of announcements. Under sustained load they are batched, because packet headers exceed their payload.
const ANNOUNCEMENT_RATE: Rate = Rate { burst_tokens: 8, tokens_per_second: 5 };
/// Rounds with only background entries. In a storm of `seed` commands they are most of the traffic.
const BACKGROUND_ANNOUNCEMENT_RATE: Rate = Rate { burst_tokens: 32, tokens_per_second: 1 };
const PULL_TIMEOUT: Duration = Duration::from_millis(400);
/// Missing entries that are tracked because one peer announced them first. Its further announcements are dropped.
const MAX_PULLS_PER_PEER: usize = MAX_ANNOUNCED_IDS;
/// Missing entries that are tracked in total.
const MAX_PULL_COUNT: usize = 8 * MAX_PULLS_PER_PEER;
/// Alternative sources that are remembered for one missing entry.
const MAX_SOURCES_PER_PULL: usize = 8;
/// Messages that answer one `Pull`, which limits the bytes that a small request can cause.
const MAX_MESSAGES_PER_PUSH: usize = 4;

struct Pull {
    /// The peers that announced the entry, in order.
    sources: Vec<DeviceId>,
    requested_count: usize,
    deadline: Duration,
}

struct Forward {
    entry_id: EntryId,
    /// Peers that are known to have the entry.
    sources: Vec<DeviceId>,
}

#[derive(Default)]
pub(super) struct Gossip {
    pulls: BTreeMap<ShortId, Pull>,
    queued_pushes: Vec<Forward>,
    queued_announcements: Vec<Forward>,
    /// Whether `queued_announcements` has an entry of another class than `Background`.
    has_foreground_announcement: bool,
    foreground_bucket: TokenBucket,
    background_bucket: TokenBucket,
}

pub(super) fn push_entries(peer: DeviceId, mut entry_ids: &[EntryId], reader: &impl EntryReader, outbox: &mut Outbox) {
    for _ in 0..MAX_MESSAGES_PER_PUSH {
        let (entries, handled_count) = read_payload(reader, entry_ids);
        if entries.is_empty() {
            return;
        }
        outbox.send_message(peer, SyncMessage::Push { entries });
        entry_ids = &entry_ids[handled_count..];
    }
}

fn select_entries(forwards: &[Forward], peer: DeviceId) -> Vec<EntryId> {
    forwards.iter().filter(|forward| !forward.sources.contains(&peer)).map(|forward| forward.entry_id).collect()
}

impl Gossip {
    pub fn is_idle(&self) -> bool {
        self.pulls.is_empty() && self.queued_announcements.is_empty()
    }

    /// Queues a new entry for the neighbours. With `should_push`, those in this site get it without an announcement.
    pub fn forward_entry(&mut self, entry: EntrySummary, source: Option<DeviceId>, should_push: bool) {
        let entry_id = entry.entry_id;
        self.has_foreground_announcement |= !should_push && entry.class != EntryClass::Background;
        let mut sources = self.pulls.remove(&entry_id.into()).map(|pull| pull.sources).unwrap_or_default();
        sources.extend(source);
        let queue = if should_push { &mut self.queued_pushes } else { &mut self.queued_announcements };
        queue.push(Forward { entry_id, sources });
    }

    pub fn cancel_pull(&mut self, entry_id: EntryId) {
        self.pulls.remove(&entry_id.into());
    }

    pub fn handle_announcement(&mut self, peer: DeviceId, missing_ids: &[ShortId], now: Duration) {
        let mut peer_pull_count = self.pulls.values().filter(|pull| pull.sources[0] == peer).count();
        for &short_id in missing_ids {
            if let Some(pull) = self.pulls.get_mut(&short_id) {
                if pull.sources.len() < MAX_SOURCES_PER_PULL && !pull.sources.contains(&peer) {
                    pull.sources.push(peer);
                }
            } else if peer_pull_count < MAX_PULLS_PER_PEER && self.pulls.len() < MAX_PULL_COUNT {
                peer_pull_count += 1;
                self.pulls.insert(short_id, Pull { sources: vec![peer], requested_count: 0, deadline: now });
            }
        }
    }

    /// Requests each missing entry from its next source once the previous request has timed out.
    pub fn poll_pulls(&mut self, peers: &Peers, outbox: &mut Outbox, now: Duration) {
        let mut requests: BTreeMap<DeviceId, Vec<ShortId>> = BTreeMap::new();
        self.pulls.retain(|&short_id, pull| {
            if now < pull.deadline {
                return true;
            }
            let Some(&source) = pull.sources.get(pull.requested_count) else { return false };
            pull.requested_count += 1;
            pull.deadline = now + peers.adapt_timeout(PULL_TIMEOUT);
            requests.entry(source).or_default().push(short_id);
            true
        });
        for (peer, short_ids) in requests {
            for chunk in short_ids.chunks(MAX_ENTRIES_PER_MESSAGE) {
                outbox.send_message(peer, SyncMessage::Pull { short_ids: chunk.to_vec() });
            }
        }
    }

    pub fn flush_queues(
        &mut self,
        reader: &impl EntryReader,
        neighbours: &Neighbours,
        peers: &Peers,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let pushes = std::mem::take(&mut self.queued_pushes);
        let mut announcements = Vec::new();
        let is_foreground_due =
            self.has_foreground_announcement && self.foreground_bucket.take_tokens(ANNOUNCEMENT_RATE, 1, now);
        if is_foreground_due
            || (!self.queued_announcements.is_empty()
                && self.background_bucket.take_tokens(BACKGROUND_ANNOUNCEMENT_RATE, 1, now))
        {
            self.has_foreground_announcement = false;
            announcements = std::mem::take(&mut self.queued_announcements);
        } else if pushes.is_empty() {
            return;
        }
        for peer in neighbours.list_neighbours() {
            let mut announced_ids = select_entries(&announcements, peer);
            if peers.is_in_own_site(peer) {
                push_entries(peer, &select_entries(&pushes, peer), reader, outbox);
            } else {
                announced_ids.extend(select_entries(&pushes, peer));
            }
            for chunk in announced_ids.chunks(MAX_ANNOUNCED_IDS) {
                let short_ids = chunk.iter().map(|&entry_id| entry_id.into()).collect();
                outbox.send_message(peer, SyncMessage::Announce { short_ids });
            }
        }
    }
}
