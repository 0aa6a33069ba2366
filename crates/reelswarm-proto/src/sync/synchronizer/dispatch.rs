//! Checks each received message, and routes it to the overlay, gossip or reconciliation.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::Synchronizer;
use crate::sync::gossip::push_entries;
use crate::sync::message::{SetSummary, read_payload};
use crate::sync::session::{Necessity, ProtocolViolation, Session};
use crate::sync::{EntryReader, Presence, PushedEntry, SyncMessage};

/// Lets the gossip in flight arrive before a root mismatch starts a session.
const MISMATCH_DELAY: Duration = Duration::from_millis(200);
/// The interval between sessions with neighbours while gossip never settles.
const BUSY_SESSION_INTERVAL: Duration = Duration::from_secs(8);
/// The same after a heal. A device that has missed gossip should notice that while transfers are paused.
const BACKLOG_SESSION_INTERVAL: Duration = Duration::from_secs(2);

impl Synchronizer {
    pub fn handle_message(&mut self, peer: DeviceId, message: SyncMessage, reader: &impl EntryReader, now: Duration) {
        self.advance_clock(now);
        if !self.peers.is_allowed(peer) || !self.message_limiter.take_tokens(peer, 1, now) {
            return;
        }
        if !message.is_within_limits() || self.dispatch_message(peer, message, reader).is_err() {
            self.ban_peer(peer);
        }
    }

    fn dispatch_message(
        &mut self,
        peer: DeviceId,
        message: SyncMessage,
        reader: &impl EntryReader,
    ) -> Result<(), ProtocolViolation> {
        let now = self.now;
        match message {
            SyncMessage::Probe { summary, should_subscribe, has_other_links, timestamp_ms } => {
                self.handle_probe(peer, summary, should_subscribe, has_other_links, timestamp_ms);
            }
            SyncMessage::ProbeReply { summary, is_subscribed, timestamp_ms } => {
                let is_neighbour = self.neighbours.is_neighbour(peer);
                if self.neighbours.handle_reply(
                    peer,
                    timestamp_ms,
                    is_subscribed,
                    &mut self.peers,
                    &mut self.outbox,
                    now,
                ) {
                    self.record_reply(peer);
                    self.compare_roots(peer, summary, is_neighbour);
                    self.schedule_catch_up(peer, summary);
                }
            }
            SyncMessage::Unsubscribe => self.neighbours.remove_subscriber(peer),
            SyncMessage::SetChanged { summary } => {
                if self.is_up_to_date() {
                    self.reconciler.add_candidate(peer, summary, now, Necessity::Required);
                } else {
                    self.probe_peer(peer);
                }
            }
            SyncMessage::Push { entries } => {
                self.pulls.handle_push(peer, &entries);
                self.handle_push(peer, entries);
            }
            SyncMessage::Announce { .. } if self.peers.is_muted(peer) => {}
            SyncMessage::Announce { mut short_ids } => {
                short_ids.retain(|&short_id| {
                    self.index.resolve_short_id(short_id).is_none()
                        && !self.verification.superseded_ids.contains_short_id(short_id)
                });
                self.pulls.handle_announcement(peer, &short_ids);
            }
            SyncMessage::Pull { short_ids } => {
                let entry_ids: Vec<_> = short_ids.iter().filter_map(|&id| self.index.resolve_short_id(id)).collect();
                push_entries(peer, &entry_ids, reader, &mut self.outbox);
            }
            SyncMessage::Submit { sequence, entries } => {
                self.handle_push(peer, entries);
                self.outbox.send_message(peer, SyncMessage::SubmitReply { sequence });
            }
            SyncMessage::SubmitReply { sequence } => {
                self.record_reply(peer);
                self.submitter.handle_reply(peer, sequence, &self.peers);
            }
            SyncMessage::QueryRanges { request_id, partition, salt, ranges } => {
                let successor_ids = self.successors.take_successors(peer, salt, &self.index, now);
                push_entries(peer, &successor_ids, reader, &mut self.outbox);
                let replies = ranges.into_iter().map(|range| self.index.answer_query(partition, range, salt)).collect();
                self.outbox.send_message(peer, SyncMessage::RangeReplies { request_id, replies });
            }
            SyncMessage::RangeReplies { request_id, replies } => {
                if let Some(session) = self.reconciler.sessions.get_mut(&peer) {
                    session.handle_range_replies(request_id, replies, &self.index, &self.verification, now)?;
                    self.record_reply(peer);
                    self.reconciler.sessions.retain(|_, session| !session.is_peer_behind());
                    self.postpone_large_session(peer);
                }
            }
            SyncMessage::GetEntries { request_id, entry_ids } => {
                let (entries, handled_count) = read_payload(reader, &entry_ids);
                let handled_count = handled_count as u16;
                self.outbox.send_message(peer, SyncMessage::Entries { request_id, handled_count, entries });
            }
            SyncMessage::Entries { request_id, handled_count, mut entries } => {
                if let Some(session) = self.reconciler.sessions.get_mut(&peer)
                    && session.handle_entries(request_id, handled_count.into(), &mut entries, &self.index, now)?
                {
                    self.verification.submit_batch(peer, true, entries, &mut self.outbox);
                    session.await_batch(self.verification.get_last_batch_id());
                    self.record_reply(peer);
                }
            }
            SyncMessage::Backlog { nonce, source_site } => self.handle_backlog_notice(peer, nonce, source_site),
        }
        Ok(())
    }

    fn handle_probe(
        &mut self,
        peer: DeviceId,
        peer_summary: SetSummary,
        should_subscribe: bool,
        has_other_links: bool,
        timestamp_ms: u32,
    ) {
        // A request may have waited in a socket buffer during a suspension, so only replies end the syncing state.
        if self.is_up_to_date() {
            self.compare_roots(peer, peer_summary, self.neighbours.is_neighbour(peer));
        }
        let is_subscribed = should_subscribe && self.neighbours.accept_subscriber(peer, has_other_links, self.now);
        let summary = self.summarize_set();
        self.outbox.send_message(peer, SyncMessage::ProbeReply { summary, is_subscribed, timestamp_ms });
        if !self.neighbours.has_subscriptions() && self.get_presence(peer) != Presence::Reachable {
            self.probe_peer(peer);
        } else if self.is_missing_from_quorum(peer) {
            // No search finds a peer that accepts no inbound connection.
            self.neighbours.send_probe(peer, false, summary, &mut self.outbox, self.now);
        }
    }

    pub(super) fn probe_peer(&mut self, peer: DeviceId) {
        let summary = self.summarize_set();
        self.neighbours.send_probe(peer, true, summary, &mut self.outbox, self.now);
    }

    fn handle_push(&mut self, peer: DeviceId, mut entries: Vec<PushedEntry>) {
        entries.iter().for_each(|entry| self.propagation.remove_entry(entry.short_id));
        if self.peers.is_muted(peer) {
            return;
        }
        entries.retain(|entry| self.index.resolve_short_id(entry.short_id).is_none());
        let (has_capacity, has_new_entries) = (self.verification.has_capacity(peer), !entries.is_empty());
        if has_capacity {
            self.verification.submit_batch(peer, false, entries, &mut self.outbox);
        }
        // Before a listing, the peer pushes the successors of entries that it no longer lists. A catch-up needs them.
        let is_needed = has_new_entries && !self.is_up_to_date();
        if let Some(session) =
            self.reconciler.sessions.get_mut(&peer).filter(|session| is_needed && session.has_query())
        {
            session.has_omissions |= !has_capacity;
            session.await_batch(self.verification.get_last_batch_id());
        }
    }

    fn compare_roots(&mut self, peer: DeviceId, summary: SetSummary, is_neighbour: bool) {
        if !self.is_up_to_date() {
            self.reconciler.add_candidate(peer, summary, self.now, Necessity::Required);
            return;
        }
        let interval = if self.has_backlog() { BACKLOG_SESSION_INTERVAL } else { BUSY_SESSION_INTERVAL };
        let is_mismatch_expected =
            is_neighbour && self.is_gossip_active() && self.now < self.reconciler.last_start_time + interval;
        // A syncing peer sends `SetChanged` once it has dropped its superseded entries.
        if summary.is_syncing || is_mismatch_expected {
            return;
        }
        if self.gossip.is_storm() && self.is_remote_sample(peer) {
            self.reconciler.add_suppressible_candidate(peer, summary, &mut self.peers, self.now);
        } else {
            self.reconciler.add_candidate(peer, summary, self.now + MISMATCH_DELAY, Necessity::Postponable);
        }
    }

    /// Ends the session with `peer` and schedules another, if gossip is likely to deliver its large difference.
    fn postpone_large_session(&mut self, peer: DeviceId) {
        let is_remote_sample = self.is_remote_sample(peer);
        // After a heal, writes continue and gossip never settles, so only the backlog's own entries are awaited.
        let is_converging = self.precedence.is_converging(self.now);
        let is_gossip_pending = if is_converging { self.is_awaiting_backlog() } else { self.is_gossip_active() };
        if !self.is_up_to_date() || !(is_remote_sample || is_gossip_pending) {
            return;
        }
        let is_large = |_: &_, session: &mut Session| {
            session.necessity == Necessity::Postponable && !session.is_awaiting_reply() && session.is_difference_large()
        };
        let Some((_, session)) = self.reconciler.sessions.extract_if(peer..=peer, is_large).next() else { return };
        let summary = session.peer_summary;
        if is_remote_sample {
            self.reconciler.add_suppressible_candidate(peer, summary, &mut self.peers, self.now);
            self.reconciler.store_postponed_session(peer, session);
        } else if is_converging {
            self.reconciler.add_candidate(peer, summary, self.now + BACKLOG_SESSION_INTERVAL, Necessity::Postponable);
        } else {
            self.reconciler.add_candidate(peer, summary, self.now + BUSY_SESSION_INTERVAL, Necessity::Required);
        }
    }

    fn is_remote_sample(&self, peer: DeviceId) -> bool {
        !self.peers.is_in_own_site(peer) && !self.neighbours.is_neighbour(peer)
    }

    fn is_gossip_active(&self) -> bool {
        self.now < self.gossip_settling_deadline || !self.pulls.is_idle()
    }
}
