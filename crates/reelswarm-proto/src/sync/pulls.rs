//! Requests the entries that peers have announced, each from one peer at a time.
//!
//! Each peer has a window of unanswered requests. A backlog therefore spreads over all peers that announced it, and the
//! fastest deliver most of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::Outbox;
use super::message::{MAX_ENTRIES_PER_MESSAGE, PushedEntry, ShortId, SyncMessage};
use super::peers::Peers;

const PULL_TIMEOUT: Duration = Duration::from_millis(400);
/// Added for each requested entry, which all share the downlink. It allows for entries of 250 bytes at 200 kbit/s.
const PULL_TIMEOUT_PER_ENTRY: Duration = Duration::from_millis(10);
/// Requested entries that one peer has not delivered yet.
const WINDOW_ENTRY_COUNT: usize = MAX_ENTRIES_PER_MESSAGE;
/// Missing entries that are tracked because one peer announced them first. Its further announcements are dropped.
pub(super) const MAX_PULLS_PER_PEER: usize = 4096;
/// Missing entries that are tracked in total.
const MAX_PULL_COUNT: usize = 4 * MAX_PULLS_PER_PEER;
/// Alternative sources that are remembered for one missing entry.
const MAX_SOURCES_PER_PULL: usize = 8;

struct Pull {
    first_source: DeviceId,
    /// The peers that announced the entry. The first `requested_count` were asked for it, in this order.
    sources: Vec<DeviceId>,
    requested_count: usize,
    /// When the unanswered request was sent.
    request_time: Option<Duration>,
}

impl Pull {
    /// Returns the time of the unanswered request, if it went to `peer`.
    fn get_request_time(&self, peer: DeviceId) -> Option<Duration> {
        self.request_time.filter(|_| self.sources[self.requested_count - 1] == peer)
    }
}

#[derive(Default)]
pub(super) struct PullTable {
    pulls: BTreeMap<ShortId, Pull>,
}

impl PullTable {
    pub fn is_idle(&self) -> bool {
        self.pulls.is_empty()
    }

    pub fn count_missing_entries(&self) -> usize {
        self.pulls.len()
    }

    /// Returns the peers that announced the entry.
    pub fn remove_pull(&mut self, short_id: ShortId) -> Vec<DeviceId> {
        self.pulls.remove(&short_id).map(|pull| pull.sources).unwrap_or_default()
    }

    /// A peer answers requests in order. What it has left out was superseded after its announcement, so no other source
    /// is asked for it. If it does follow, in a further message, it is accepted like any pushed entry.
    pub fn handle_push(&mut self, peer: DeviceId, entries: &[PushedEntry]) {
        let request_times = entries.iter().filter_map(|entry| self.pulls.get(&entry.short_id)?.get_request_time(peer));
        let Some(answered_time) = request_times.min() else { return };
        let pushed_ids: BTreeSet<ShortId> = entries.iter().map(|entry| entry.short_id).collect();
        self.pulls.retain(|short_id, pull| {
            pushed_ids.contains(short_id) || pull.get_request_time(peer).is_none_or(|time| time > answered_time)
        });
    }

    /// Requests from other sources what was lost with the link to `peer`.
    pub fn handle_disconnect(&mut self, peer: DeviceId) {
        let lost_pulls = self.pulls.values_mut().filter(|pull| pull.get_request_time(peer).is_some());
        lost_pulls.for_each(|pull| pull.request_time = None);
    }

    pub fn handle_announcement(&mut self, peer: DeviceId, missing_ids: &[ShortId]) {
        let mut peer_pull_count = self.pulls.values().filter(|pull| pull.first_source == peer).count();
        for &short_id in missing_ids {
            if let Some(pull) = self.pulls.get_mut(&short_id) {
                if pull.sources.len() < MAX_SOURCES_PER_PULL && !pull.sources.contains(&peer) {
                    pull.sources.push(peer);
                }
            } else if peer_pull_count < MAX_PULLS_PER_PEER && self.pulls.len() < MAX_PULL_COUNT {
                peer_pull_count += 1;
                let pull = Pull { first_source: peer, sources: vec![peer], requested_count: 0, request_time: None };
                self.pulls.insert(short_id, pull);
            }
        }
    }

    /// Requests each missing entry that has no unanswered request from a further source, if one has room in its window.
    pub fn poll_requests(&mut self, peers: &Peers, outbox: &mut Outbox, now: Duration) {
        let requested_count = self.pulls.values().filter(|pull| pull.request_time.is_some()).count();
        let timeout = peers.adapt_timeout(PULL_TIMEOUT) + PULL_TIMEOUT_PER_ENTRY * requested_count as u32;
        let mut unanswered_counts: BTreeMap<DeviceId, usize> = BTreeMap::new();
        self.pulls.retain(|_, pull| {
            pull.request_time.take_if(|time| now >= *time + timeout);
            if pull.request_time.is_some() {
                *unanswered_counts.entry(pull.sources[pull.requested_count - 1]).or_default() += 1;
            }
            pull.request_time.is_some() || pull.requested_count < pull.sources.len()
        });
        let mut requests: BTreeMap<DeviceId, Vec<ShortId>> = BTreeMap::new();
        for (&short_id, pull) in self.pulls.iter_mut().filter(|(_, pull)| pull.request_time.is_none()) {
            let sources = &mut pull.sources[pull.requested_count..];
            let has_room = |peer| unanswered_counts.get(peer).is_none_or(|&count| count < WINDOW_ENTRY_COUNT);
            let Some(index) = sources.iter().position(has_room) else { continue };
            sources[..=index].rotate_right(1);
            *unanswered_counts.entry(sources[0]).or_default() += 1;
            requests.entry(sources[0]).or_default().push(short_id);
            (pull.requested_count, pull.request_time) = (pull.requested_count + 1, Some(now));
        }
        for (peer, short_ids) in requests {
            outbox.send_message(peer, SyncMessage::Pull { short_ids });
        }
    }
}
