//! Forwards new entries to the neighbours.
//!
//! Gossip is best effort: whatever a limit or a timeout drops here is delivered by reconciliation.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use super::message::{MAX_ANNOUNCED_IDS, SyncMessage, read_payload};
use super::neighbours::Neighbours;
use super::peers::Peers;
use super::{EntryClass, EntryReader, EntrySummary, Outbox};
use crate::rate_limit::{Rate, TokenBucket};

/// Rounds of announcements. Under sustained load they are batched, because packet headers exceed their payload.
const ANNOUNCEMENT_RATE: Rate = Rate { burst_tokens: 8, tokens_per_second: 5 };
/// Rounds with only background entries. In a storm of `seed` commands they are most of the traffic.
const BACKGROUND_ANNOUNCEMENT_RATE: Rate = Rate { burst_tokens: 32, tokens_per_second: 1 };
/// Background entries that fill an announcement enough to justify its headers, so that it does not wait for more.
const FULL_ANNOUNCEMENT_ID_COUNT: usize = 32;
/// The part of `recent_entry_count` that decays in each second.
const DECAY_DIVISOR: usize = 8;
/// A storm is a burst of this many entries, or a sustained rate of about 8 a second.
const STORM_ENTRY_COUNT: usize = 64;
/// Messages that answer one `Pull`, which limits the bytes that a small request can cause.
const MAX_MESSAGES_PER_PUSH: usize = 4;

struct Forward {
    entry_id: EntryId,
    /// Peers that are known to have the entry.
    sources: Vec<DeviceId>,
}

#[derive(Default)]
pub(super) struct Gossip {
    /// The forwarded entries, decaying exponentially.
    recent_entry_count: usize,
    queued_pushes: Vec<Forward>,
    queued_announcements: Vec<Forward>,
    /// Whether `queued_announcements` is full, or has an entry of another class than `Background`.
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

/// Returns the time until `bucket` has one token.
fn get_token_delay(bucket: &TokenBucket, rate: Rate, now: Duration) -> Duration {
    let mut charged_bucket = bucket.clone();
    charged_bucket.charge_tokens(rate, 1, now);
    charged_bucket.get_delay(rate, now)
}

impl Gossip {
    /// Returns the time until the queued announcements are due.
    pub fn get_flush_delay(&self, now: Duration) -> Option<Duration> {
        let foreground_delay =
            self.has_foreground_announcement.then(|| get_token_delay(&self.foreground_bucket, ANNOUNCEMENT_RATE, now));
        let background_delay = get_token_delay(&self.background_bucket, BACKGROUND_ANNOUNCEMENT_RATE, now);
        (!self.queued_announcements.is_empty()).then(|| background_delay.min(foreground_delay.unwrap_or(Duration::MAX)))
    }

    /// Whether the group writes so many entries that a dial or a session for each would cost more than the entries.
    pub fn is_storm(&self) -> bool {
        self.recent_entry_count >= STORM_ENTRY_COUNT
    }

    /// Must be called once a second.
    pub fn decay_entry_count(&mut self) {
        self.recent_entry_count -= self.recent_entry_count.div_ceil(DECAY_DIVISOR);
    }

    /// Queues a new entry for the neighbours other than `sources`. With `should_push`, those in this site get it
    /// without an announcement.
    pub fn forward_entry(&mut self, entry: EntrySummary, sources: Vec<DeviceId>, should_push: bool) {
        let entry_id = entry.entry_id;
        // The limit ends a storm about 5 s after its last entry.
        self.recent_entry_count = (self.recent_entry_count + 1).min(2 * STORM_ENTRY_COUNT);
        let is_full = self.queued_announcements.len() >= FULL_ANNOUNCEMENT_ID_COUNT;
        self.has_foreground_announcement |= is_full || (!should_push && entry.class != EntryClass::Background);
        let queue = if should_push { &mut self.queued_pushes } else { &mut self.queued_announcements };
        queue.push(Forward { entry_id, sources });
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
