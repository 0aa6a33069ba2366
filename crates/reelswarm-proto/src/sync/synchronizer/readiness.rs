//! Derives the device's [`SyncState`] from finished sessions, replies and suspensions.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::{ISOLATION_TIMEOUT, Synchronizer};
use crate::sync::{Presence, SyncMessage, SyncState};

/// How long a device that has reconciled only with syncing peers waits for a ready one.
const READY_PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer interval between two calls means that the process was suspended.
const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(15);

impl Synchronizer {
    pub(super) fn poll_sessions(&mut self) {
        let now = self.now;
        self.reconciler.record_root(self.index.get_root(), now);
        if self.reconciler.remove_muted_peers(&self.peers) && self.state == SyncState::Syncing {
            // This device has all that it takes from that peer. It would otherwise stay syncing if no other answers.
            self.record_reconciliation(true);
        }
        for summary in self.reconciler.take_covered_candidates() {
            self.record_reconciliation(summary.is_syncing);
        }
        while !self.reconciler.is_idle() {
            self.reconciler.schedule_sessions(&mut self.peers, now);
            let mut finished_sessions = self.reconciler.sessions.extract_if(.., |&peer, session| {
                session.poll_requests(peer, &self.index, &mut self.verification, &mut self.outbox, now)
            });
            let Some((_, session)) = finished_sessions.next() else { return };
            self.record_reconciliation(session.is_peer_syncing || session.has_refusals);
            self.report_unannounced_entries();
        }
    }

    /// Records that this device has all that it takes from one peer. With `is_partial`, it first waits for another.
    fn record_reconciliation(&mut self, is_partial: bool) {
        if is_partial && self.peers.len() > 1 {
            self.ready_peer_deadline.get_or_insert(self.now + READY_PEER_TIMEOUT);
        } else {
            self.set_state(SyncState::Ready);
        }
    }

    pub(super) fn record_reply(&mut self, peer: DeviceId) {
        self.peers.record_presence(peer, Presence::Reachable, self.now);
        self.isolation_deadline = self.now + self.peers.adapt_timeout(ISOLATION_TIMEOUT);
        if self.state == SyncState::Isolated {
            self.set_state(SyncState::Syncing);
        }
    }

    pub(super) fn update_state(&mut self) {
        if self.peers.is_empty() || self.neighbours.has_subscriptions() {
            self.isolation_deadline = self.now + self.peers.adapt_timeout(ISOLATION_TIMEOUT);
        }
        let is_wait_over = self.ready_peer_deadline.is_some_and(|deadline| self.now >= deadline);
        if self.now >= self.isolation_deadline {
            self.set_state(SyncState::Isolated);
        } else if self.peers.is_empty() || (is_wait_over && !self.reconciler.has_ready_source()) {
            self.set_state(SyncState::Ready);
        }
    }

    pub(super) fn set_state(&mut self, state: SyncState) {
        self.ready_peer_deadline = None;
        if std::mem::replace(&mut self.state, state) != state && state == SyncState::Ready {
            self.relay.resume_queues(|_| true);
            // Ready peers did not pull from this device while it was syncing.
            self.has_unannounced_entries = true;
            self.report_unannounced_entries();
        }
    }

    pub(super) fn report_unannounced_entries(&mut self) {
        if self.state == SyncState::Ready && std::mem::take(&mut self.has_unannounced_entries) {
            let summary = self.summarize_set();
            for peer in self.neighbours.list_neighbours() {
                self.outbox.send_message(peer, SyncMessage::SetChanged { summary });
            }
        }
    }

    pub(super) fn advance_clock(&mut self, now: Duration) {
        if now >= self.now + SUSPENSION_THRESHOLD && !self.peers.is_empty() {
            // The neighbours have ended their subscriptions, and the links may be bound to a previous address.
            for peer in std::mem::take(&mut self.neighbours).list_neighbours() {
                self.outbox.disconnect_peer(peer);
            }
            self.now = now;
            self.restart_reconciliation();
        }
        self.now = now;
    }
}
