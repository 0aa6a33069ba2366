//! Loads the entries of given devices on request, so that a decision rests on everything that a quorum knows.
//!
//! A ready device can lack entries for tens of seconds after a partition has healed, although every device answers.
//!
//! Invariant: a peer counts only through a root that it has reported since the request, or a session that began after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::Synchronizer;
use crate::sync::IndexOrigin;
use crate::sync::message::SetSummary;
use crate::sync::quorum::is_quorum;
use crate::sync::session::Necessity;

/// No probe is sent after this time. It covers the convergence after a heal.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// The shortest time between two probes of one peer.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Leaves room for other peers among the reconciler's candidates.
const MAX_CONCURRENT_PEER_COUNT: usize = 12;

#[derive(Default)]
struct AwaitedPeer {
    /// The reconciler has a candidate or a session that stems from a reply since the request.
    is_scheduled: bool,
    next_probe_time: Duration,
}

#[derive(Default)]
pub(super) struct CatchUp {
    awaited_peers: BTreeMap<DeviceId, AwaitedPeer>,
    deadline: Duration,
}

impl CatchUp {
    pub fn remove_peer(&mut self, peer: DeviceId) {
        self.awaited_peers.remove(&peer);
    }

    pub fn record_reconciliation(&mut self, peer: DeviceId) {
        if self.awaited_peers.get(&peer).is_some_and(|awaited| awaited.is_scheduled) {
            self.remove_peer(peer);
        }
    }
}

impl Synchronizer {
    /// Whether `voter_ids` are a quorum of the current devices, or half of them with `tie_breaker_id`.
    pub fn is_removal_quorum(&self, voter_ids: &BTreeSet<DeviceId>, tie_breaker_id: DeviceId) -> bool {
        is_quorum(&self.peers, &voter_ids.iter().map(|&device| (device, IndexOrigin::Group)).collect())
            || (2 * voter_ids.len() == self.peers.len() + 1 && voter_ids.contains(&tie_breaker_id))
    }

    /// Whether this device may check the removal of `removed_ids`, given that its peers `answering_ids` answer.
    ///
    /// A member can have most devices of a small group. If only its devices are silent, they have saved no share by themselves.
    pub fn has_removal_quorum(
        &self,
        answering_ids: &BTreeSet<DeviceId>,
        removed_ids: &BTreeSet<DeviceId>,
        tie_breaker_id: DeviceId,
    ) -> bool {
        let voter_ids = answering_ids | &[self.peers.get_own_device()].into();
        let is_accounted_for = |device| voter_ids.contains(&device) || removed_ids.contains(&device);
        !answering_ids.is_empty()
            && (self.is_removal_quorum(&voter_ids, tie_breaker_id) || self.peers.iter_group().all(is_accounted_for))
    }

    /// Replaces the previous request, and ignores the devices that are not current.
    pub fn start_catch_up(&mut self, peers: &BTreeSet<DeviceId>, now: Duration) {
        self.advance_clock(now);
        let peers =
            self.peers.iter_group().filter(|&peer| peers.contains(&peer) && peer != self.peers.get_own_device());
        let awaited_peers = peers.map(|peer| (peer, AwaitedPeer::default())).collect();
        self.catch_up = CatchUp { awaited_peers, deadline: now + CATCH_UP_TIMEOUT };
    }

    /// Whether this device has all entries that the peers of [`Self::start_catch_up`] had at that call.
    pub fn is_caught_up(&self) -> bool {
        self.catch_up.awaited_peers.is_empty()
    }

    /// `summary` is from the reply to a probe.
    pub(super) fn schedule_catch_up(&mut self, peer: DeviceId, summary: SetSummary) {
        if let Some(awaited) = self.catch_up.awaited_peers.get_mut(&peer)
            && !self.reconciler.sessions.contains_key(&peer)
        {
            awaited.is_scheduled = true;
            self.reconciler.remove_peer(peer);
            self.reconciler.add_candidate(peer, summary, self.now, Necessity::Required);
        }
    }

    /// Probes each awaited peer that has not answered, or whose session was abandoned.
    pub(super) fn poll_catch_up(&mut self, summary: SetSummary) {
        for (&peer, awaited) in self.catch_up.awaited_peers.iter_mut().take(MAX_CONCURRENT_PEER_COUNT) {
            awaited.is_scheduled &= self.reconciler.has_peer(peer);
            if !awaited.is_scheduled && (awaited.next_probe_time..self.catch_up.deadline).contains(&self.now) {
                awaited.next_probe_time = self.now + RETRY_INTERVAL;
                self.neighbours.send_probe(peer, false, summary, &mut self.outbox, self.now);
            }
        }
    }
}
