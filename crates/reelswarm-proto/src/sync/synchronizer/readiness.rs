//! Derives the device's [`SyncState`] from finished sessions, replies and suspensions (invariant I4).
//!
//! Devices that have all just started or woken become ready together, because they may be the survivors of a group and
//! have to repair. But they may all be stale, so without a quorum they vouch neither for answers nor for other devices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::{ISOLATION_TIMEOUT, Synchronizer};
use crate::sync::message::SetSummary;
use crate::sync::quorum::is_quorum;
use crate::sync::reconciler::Reconciler;
use crate::sync::{IndexOrigin, Presence, SyncMessage, SyncState};

/// How long a device that has reconciled only with syncing peers searches the group for a ready one.
const READY_PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same after a start, while the device has fewer syncing peers than [`RESTART_PEER_COUNT`]. Both disks may be old.
pub(super) const MINORITY_TIMEOUT: Duration = Duration::from_secs(30);
/// Syncing peers that restart a stopped group together with this device. A majority of the group also does.
const RESTART_PEER_COUNT: usize = 2;
const QUORUM_SEARCH_FANOUT: usize = 2;
/// A longer interval between two calls means that the process may have missed entries. It is four poll intervals.
const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(1);
/// After a longer one, the neighbours have ended their subscriptions, and the links may be bound to a previous address.
const LINK_RESET_THRESHOLD: Duration = Duration::from_secs(15);

/// The reconciliations that did not suffice by themselves: the peer was syncing, or some of its entries were refused.
#[derive(Default)]
pub(super) struct PartialReconciliations {
    peers: BTreeSet<DeviceId>,
    /// `peers` and this device. A short suspension does not clear it.
    responders: BTreeMap<DeviceId, IndexOrigin>,
    /// When the device stops waiting for a ready peer.
    deadline: Option<Duration>,
    /// Whether `peers` include an up-to-date one, or form a quorum.
    has_quorum: bool,
}

/// Every result of a [`Synchronizer`] for which a request can wait. The replica sends a notification when it changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Readiness {
    state: SyncState,
    request_state: SyncState,
    is_resuming: bool,
    has_reached_group: bool,
    is_propagated: bool,
    is_caught_up: bool,
}

impl Synchronizer {
    pub(crate) fn get_readiness(&self) -> Readiness {
        Readiness {
            state: self.state,
            request_state: self.get_request_state(),
            is_resuming: self.is_resuming,
            has_reached_group: self.has_reached_group(),
            is_propagated: self.is_propagated(),
            is_caught_up: self.is_caught_up(),
        }
    }

    /// Whether this process has ever been ready.
    pub fn has_reconciled(&self) -> bool {
        self.has_reconciled
    }

    /// Whether this process has ever had the entries of an up-to-date peer or of a quorum.
    pub fn has_reached_group(&self) -> bool {
        self.has_reconciled && self.has_reached_group
    }

    /// Returns the state that applies to users' requests. Unlike [`Self::get_state`], it is ready only while the device is
    /// up to date.
    pub fn get_request_state(&self) -> SyncState {
        let is_minority = self.quorum_deadline.is_some_and(|deadline| self.now >= deadline) && !self.has_ready_source();
        match self.state {
            SyncState::Ready if is_minority && !self.is_resuming => SyncState::Isolated,
            SyncState::Ready if !self.is_up_to_date() => SyncState::Syncing,
            state => state,
        }
    }

    /// Whether the device has not reconciled since it was last suspended. After a short suspension, which may be only
    /// scheduling delay, the state stays [`SyncState::Ready`] meanwhile, so that replicas and repairs continue.
    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    /// Whether a session is loading the entries of a ready peer.
    pub fn has_ready_source(&self) -> bool {
        self.reconciler.has_ready_source()
    }

    /// The caller stores it with the entries, and restores it with [`Self::set_index_origin`].
    pub fn get_index_origin(&self) -> IndexOrigin {
        self.index_origin
    }

    pub fn set_index_origin(&mut self, origin: IndexOrigin) {
        self.index_origin = origin;
    }

    /// Records that this device has published its first state, so that it was empty because it is new.
    pub fn record_first_publication(&mut self) {
        if self.index_origin == IndexOrigin::Empty {
            self.index_origin = IndexOrigin::New;
        }
    }

    /// Records that an entry has arrived that only a reconciled device signs. A peer of an empty device may have lost its
    /// database too, and then supplies none.
    pub fn record_history(&mut self) {
        self.has_history = true;
    }

    /// Returns to the state of a new process.
    pub fn restart_reconciliation(&mut self) {
        (self.has_reconciled, self.has_reached_group) = (false, false);
        self.quorum_deadline = Some(self.now + MINORITY_TIMEOUT);
        self.discard_sessions();
        self.set_state(SyncState::Syncing);
    }

    /// Detects a suspension. Every input that has the time does so too.
    pub fn advance_clock(&mut self, now: Duration) {
        let interval = now.saturating_sub(std::mem::replace(&mut self.now, now));
        if self.peers.is_empty() {
            return;
        }
        if interval >= LINK_RESET_THRESHOLD {
            for peer in std::mem::take(&mut self.neighbours).list_neighbours() {
                self.outbox.disconnect_peer(peer);
            }
            self.quorum_deadline = Some(now);
            self.set_state(SyncState::Syncing);
        } else if interval >= SUSPENSION_THRESHOLD && self.state != SyncState::Isolated {
            self.neighbours.restart_probes(now);
        } else {
            return;
        }
        self.is_resuming = true;
        self.discard_sessions();
    }

    /// Keeps the deadline of the partial reconciliations, which a host that stalls repeatedly would never reach.
    fn discard_sessions(&mut self) {
        self.reconciler = Reconciler::default();
        self.partial_reconciliations.peers.clear();
        self.isolation_deadline = self.now + ISOLATION_TIMEOUT;
    }

    pub(super) fn is_up_to_date(&self) -> bool {
        self.is_operating() && self.quorum_deadline.is_none()
    }

    fn is_operating(&self) -> bool {
        self.state == SyncState::Ready && !self.is_resuming
    }

    pub(super) fn needs_ready_peer(&self) -> bool {
        !self.is_up_to_date() && !self.reconciler.has_ready_source()
    }

    pub(super) fn poll_sessions(&mut self) {
        let now = self.now;
        self.reconciler.record_root(self.index.get_root(), now);
        for peer in self.reconciler.remove_muted_peers(&self.peers) {
            // This device has all that it takes from that peer. It would otherwise stay syncing if no other answers.
            self.record_reconciliation(peer, None, true);
        }
        for (peer, summary) in self.reconciler.take_covered_candidates() {
            self.record_reconciliation(peer, Some(summary), false);
        }
        while !self.reconciler.is_idle() {
            let is_up_to_date = self.is_up_to_date();
            self.reconciler.schedule_sessions(&mut self.peers, &self.precedence, is_up_to_date, now);
            let mut finished_sessions = self.reconciler.sessions.extract_if(.., |&peer, session| {
                session.poll_requests(peer, &self.index, &mut self.verification, &mut self.outbox, now)
            });
            let Some((peer, session)) = finished_sessions.next() else { return };
            if !session.has_omissions {
                self.record_reconciliation(peer, Some(session.peer_summary), session.has_refusals);
            } else if !self.is_up_to_date() {
                self.probe_peer(peer);
            }
            self.report_unannounced_entries();
        }
    }

    /// Records that this device has all entries that it takes from `peer`.
    fn record_reconciliation(&mut self, peer: DeviceId, summary: Option<SetSummary>, has_refusals: bool) {
        self.catch_up.record_reconciliation(peer);
        if self.is_up_to_date() {
            return;
        }
        let is_new_peer = self.partial_reconciliations.peers.insert(peer);
        let peer_count = self.partial_reconciliations.peers.len();
        let is_peer_syncing = summary.is_some_and(|summary| summary.is_syncing);
        let origin = summary.map_or(IndexOrigin::Group, SetSummary::get_origin);
        self.partial_reconciliations
            .responders
            .extend([(peer, origin), (self.peers.get_own_device(), self.index_origin)]);
        let has_started_empty = self.index_origin == IndexOrigin::Empty;
        let has_sources = !has_started_empty || peer_count >= RESTART_PEER_COUNT;
        self.partial_reconciliations.has_quorum = self.partial_reconciliations.has_quorum
            || !is_peer_syncing
            || peer_count >= self.peers.len()
            || (has_sources && is_quorum(&self.peers, &self.partial_reconciliations.responders));
        if !(is_peer_syncing || has_refusals) || peer_count >= self.peers.len() {
            return self.set_state(SyncState::Ready);
        }
        if is_new_peer && self.quorum_deadline.is_some() && !self.partial_reconciliations.has_quorum {
            self.extend_quorum_search();
        }
        if self.is_operating() && !self.partial_reconciliations.has_quorum {
            return;
        }
        let mut timeout = self.peers.adapt_timeout(READY_PEER_TIMEOUT);
        if is_peer_syncing && !self.has_reconciled && peer_count < RESTART_PEER_COUNT {
            if has_started_empty && !self.has_history {
                return;
            }
            if has_started_empty || peer_count < self.peers.len().div_ceil(2) {
                timeout = MINORITY_TIMEOUT;
            }
        }
        let deadline = self.partial_reconciliations.deadline.get_or_insert(Duration::MAX);
        *deadline = (self.now + timeout).min(*deadline);
    }

    pub(super) fn is_missing_from_quorum(&self, peer: DeviceId) -> bool {
        let PartialReconciliations { peers, has_quorum, .. } = &self.partial_reconciliations;
        self.is_operating()
            && self.quorum_deadline.is_some()
            && self.reconciler.is_idle()
            && !has_quorum
            && !peers.contains(&peer)
    }

    /// Each new syncing peer causes further probes, so a group that starts as a whole has a quorum after a few round trips.
    fn extend_quorum_search(&mut self) {
        let (summary, known_peers) = (self.summarize_set(), &self.partial_reconciliations.peers);
        for peer in self.peers.sample_devices(None, QUORUM_SEARCH_FANOUT, |peer| !known_peers.contains(&peer)) {
            self.neighbours.send_probe(peer, false, summary, &mut self.outbox, self.now);
        }
    }

    pub(super) fn record_reply(&mut self, peer: DeviceId) {
        self.peers.record_presence(peer, Presence::Reachable, self.now);
        self.isolation_deadline = self.now + self.peers.adapt_timeout(ISOLATION_TIMEOUT);
        if self.state == SyncState::Isolated {
            self.set_state(SyncState::Syncing);
            // A session that was postponed before the isolation would not find the entries written since.
            self.reconciler.clear_candidates();
            // The failed probes say nothing about the other devices.
            self.neighbours.draws = Default::default();
            self.neighbours.reset_search_backoff();
        }
    }

    pub(super) fn update_state(&mut self) {
        if self.peers.is_empty() || self.neighbours.has_subscriptions() {
            self.isolation_deadline = self.now + self.peers.adapt_timeout(ISOLATION_TIMEOUT);
        }
        let PartialReconciliations { peers, deadline, .. } = &self.partial_reconciliations;
        let is_wait_over = !peers.is_empty() && deadline.is_some_and(|deadline| self.now >= deadline);
        if self.now >= self.isolation_deadline {
            self.set_state(SyncState::Isolated);
        } else if self.peers.is_empty() || (is_wait_over && self.reconciler.is_idle()) {
            self.set_state(SyncState::Ready);
        }
    }

    fn set_state(&mut self, state: SyncState) {
        let was_up_to_date = self.is_up_to_date();
        if state == SyncState::Ready && (self.partial_reconciliations.has_quorum || self.peers.is_empty()) {
            (self.has_reached_group, self.quorum_deadline, self.index_origin) = (true, None, IndexOrigin::Group);
        }
        (self.state, self.partial_reconciliations) = (state, PartialReconciliations::default());
        if state == SyncState::Ready && !was_up_to_date {
            (self.has_reconciled, self.is_resuming) = (true, false);
            self.submitter.resume_queues(!self.gossip.is_storm(), |_| true);
            // Ready peers did not pull from this device while it was syncing.
            self.has_unannounced_entries = true;
            self.report_unannounced_entries();
        }
    }

    pub(super) fn report_unannounced_entries(&mut self) {
        if self.is_operating() && std::mem::take(&mut self.has_unannounced_entries) {
            let summary = self.summarize_set();
            for peer in self.neighbours.list_neighbours() {
                self.outbox.send_message(peer, SyncMessage::SetChanged { summary });
            }
        }
    }
}
