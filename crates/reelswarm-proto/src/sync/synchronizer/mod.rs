//! The state of synchronization, and the inputs that mirror the log.

mod backlog;
mod catch_up;
mod dispatch;
mod readiness;

use std::time::Duration;

use rand::rngs::StdRng;
use reelswarm_crypto::{DeviceId, Digest};
use reelswarm_log::InboundAccess;
use reelswarm_log::{Charge, EntryId};

pub use self::catch_up::CATCH_UP_TIMEOUT;
use self::catch_up::CatchUp;
pub(crate) use self::readiness::Readiness;
use self::readiness::{MINORITY_TIMEOUT, PartialReconciliations};
use super::gossip::Gossip;
use super::index::{EntryIndex, Partition};
use super::intake::{Intake, Source};
use super::message::SetSummary;
use super::neighbours::Neighbours;
use super::peers::{Peers, Presence};
use super::precedence::Precedence;
use super::propagation::PropagationTracker;
use super::pulls::{MAX_PULLS_PER_PEER, PullTable};
use super::reconciler::Reconciler;
use super::submission::Submitter;
use super::successors::SuccessorTable;
use super::verification::VerificationQueue;
use super::{BatchId, EntryClass, EntryOrigin, EntryReader, EntrySummary, IndexOrigin, Outbox, SyncAction, SyncState};
use crate::rate_limit::{Rate, RateLimiter};

/// Messages from one peer. The excess is dropped.
const PEER_MESSAGE_RATE: Rate = Rate { burst_tokens: 8192, tokens_per_second: 2048 };
/// Entries of one author that are gossiped. The excess is left to reconciliation.
const AUTHOR_GOSSIP_RATE: Rate = Rate { burst_tokens: 1024, tokens_per_second: 32 };
/// Bytes from one peer that are verified and then refused. A peer that exceeds this is muted.
const PEER_REFUSAL_RATE: Rate = Rate { burst_tokens: 8 << 20, tokens_per_second: 256 << 10 };
/// Larger urgent entries are announced, because flooding delivers several copies to each device.
const MAX_FLOODED_ENTRY_BYTES: usize = 2048;
/// Entries of one session that are announced. Beyond that, the neighbours are told to reconcile.
const MAX_ANNOUNCED_ENTRIES_PER_SESSION: usize = MAX_PULLS_PER_PEER;
/// A device without subscriptions is isolated when it has received no reply for this long.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Neighbours' roots are expected to differ for this long after an entry was gossiped.
const GOSSIP_SETTLING_TIME: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The synchronization state machine of one device. See the module documentation for the caller's obligations.
pub struct Synchronizer {
    now: Duration,
    index: EntryIndex,
    peers: Peers,
    neighbours: Neighbours,
    gossip: Gossip,
    pulls: PullTable,
    submitter: Submitter,
    propagation: PropagationTracker,
    reconciler: Reconciler,
    successors: SuccessorTable,
    precedence: Precedence,
    verification: VerificationQueue,
    message_limiter: RateLimiter,
    gossip_limiter: RateLimiter,
    intake: Intake,
    refusal_limiter: RateLimiter,
    outbox: Outbox,
    state: SyncState,
    index_origin: IndexOrigin,
    /// See [`Self::record_history`].
    has_history: bool,
    has_reconciled: bool,
    has_reached_group: bool,
    /// Set from a start or a long suspension until the device has the entries of an up-to-date peer or of a quorum. After
    /// this time, it answers like an isolated device.
    quorum_deadline: Option<Duration>,
    is_resuming: bool,
    partial_reconciliations: PartialReconciliations,
    catch_up: CatchUp,
    has_unannounced_entries: bool,
    isolation_deadline: Duration,
    gossip_settling_deadline: Duration,
    next_expiry_time: Duration,
}

impl Synchronizer {
    pub fn new(own_device: DeviceId, rng: StdRng, now: Duration) -> Self {
        Self {
            now,
            index: EntryIndex::default(),
            peers: Peers::new(own_device, rng),
            neighbours: Neighbours::default(),
            gossip: Gossip::default(),
            pulls: PullTable::default(),
            submitter: Submitter::default(),
            propagation: PropagationTracker::default(),
            reconciler: Reconciler::default(),
            successors: SuccessorTable::default(),
            precedence: Precedence::default(),
            verification: VerificationQueue::default(),
            message_limiter: RateLimiter::new(PEER_MESSAGE_RATE),
            gossip_limiter: RateLimiter::new(AUTHOR_GOSSIP_RATE),
            intake: Intake::new(),
            refusal_limiter: RateLimiter::new(PEER_REFUSAL_RATE),
            outbox: Outbox::default(),
            state: SyncState::Syncing,
            index_origin: IndexOrigin::Group,
            has_history: false,
            has_reconciled: false,
            has_reached_group: false,
            quorum_deadline: Some(now + MINORITY_TIMEOUT),
            is_resuming: false,
            partial_reconciliations: PartialReconciliations::default(),
            catch_up: CatchUp::default(),
            has_unannounced_entries: false,
            isolation_deadline: now + ISOLATION_TIMEOUT,
            gossip_settling_deadline: now,
            next_expiry_time: now,
        }
    }

    /// Returns the state as of the last [`Self::poll_actions`]. The only device of a group is ready.
    pub fn get_state(&self) -> SyncState {
        self.state
    }

    pub fn get_presence(&self, device: DeviceId) -> Presence {
        self.peers.get_presence(device, self.now)
    }

    pub fn list_neighbours(&self) -> Vec<DeviceId> {
        self.neighbours.list_neighbours().into_iter().collect()
    }

    /// Returns the fingerprint of the whole entry set.
    pub fn get_root(&self) -> Digest {
        self.index.get_root()
    }

    /// Returns the longest time until the next [`Self::poll_actions`] that keeps the timers accurate.
    pub fn get_poll_interval(&self) -> Duration {
        // The timeouts of pulls and sessions rarely expire, and tolerate the idle interval.
        let interval = if self.submitter.is_idle() { IDLE_POLL_INTERVAL } else { SUBMISSION_POLL_INTERVAL };
        let delays = [self.gossip.get_flush_delay(self.now), self.reconciler.get_start_delay(self.now)];
        delays.into_iter().flatten().fold(interval.min(self.propagation.get_poll_interval()), Duration::min)
    }

    /// Adds a current device, which may be this one, or updates its site. Messages from other devices are ignored.
    pub fn set_device(&mut self, device: DeviceId, site: Option<&str>) {
        if self.peers.set_device(device, site) {
            self.neighbours.reset_search_backoff();
        }
    }

    /// Must follow [`Self::set_device`].
    pub fn set_storage_role(&mut self, device: DeviceId, is_storage: bool) {
        self.peers.set_storage_role(device, is_storage);
    }

    /// Must follow [`Self::set_device`].
    pub fn set_access(&mut self, device: DeviceId, access: InboundAccess) {
        self.peers.set_access(device, access);
    }

    /// Records that the log shows an earlier reconciliation of `device`, so that an empty database of it is a lost one.
    pub fn record_established_device(&mut self, device: DeviceId) {
        self.peers.record_established_device(device);
    }

    pub fn remove_device(&mut self, device: DeviceId) {
        self.handle_disconnect(device, self.now);
        self.peers.remove_device(device);
        self.catch_up.remove_peer(device);
    }

    /// Reports an entry that the log has stored. Repeated calls for one entry have no effect.
    pub fn insert_entry(&mut self, entry: EntrySummary, origin: EntryOrigin) {
        let partition = if entry.class == EntryClass::Membership { Partition::Membership } else { Partition::Content };
        if !self.index.insert(partition, entry.entry_id) {
            return;
        }
        let mut should_push = entry.class == EntryClass::Urgent && entry.size_bytes <= MAX_FLOODED_ENTRY_BYTES;
        let mut sources = self.pulls.remove_pull(entry.entry_id.into());
        match origin {
            EntryOrigin::Disk => return,
            EntryOrigin::Local => self.submitter.enqueue_entry(entry, self.gossip.is_storm(), &self.peers),
            EntryOrigin::External => {}
            EntryOrigin::Batch(batch_id) => {
                let Some(batch) = self.verification.get_batch(batch_id) else { return };
                sources.push(batch.peer);
                let author_site = self.peers.get_site(entry.author);
                // Every author on this side of a healed partition gets this entry, so none of them dials.
                self.submitter.resume_queues(false, |site| author_site == Some(site));
                self.reconciler.record_arrival(author_site, &self.peers);
                author_site.into_iter().for_each(|site| self.precedence.record_arrival(site, self.now));
                if batch.is_from_session {
                    should_push = false;
                    let session = self.reconciler.sessions.get_mut(&batch.peer);
                    let is_bulk_load = session.is_none_or(|session| {
                        session.record_insertion(self.now);
                        session.inserted_count > MAX_ANNOUNCED_ENTRIES_PER_SESSION
                    });
                    if is_bulk_load || !self.is_up_to_date() {
                        self.has_unannounced_entries = true;
                        return;
                    }
                }
            }
        }
        if self.gossip_limiter.take_tokens(entry.author, 1, self.now) {
            self.gossip.forward_entry(entry, sources, should_push);
            self.gossip_settling_deadline = self.now + GOSSIP_SETTLING_TIME;
        } else {
            self.has_unannounced_entries = true;
        }
    }

    /// Replaces the entry set with that of `other`. The two share the memory of every range that neither changes,
    /// which lets a simulation hold 10,000 large sets.
    pub fn copy_entry_set(&mut self, other: &Self) {
        self.index = other.index.clone();
    }

    /// Reports an entry that the log has compacted.
    pub fn remove_entry(&mut self, entry_id: EntryId) {
        self.index.remove(entry_id);
        self.propagation.remove_entry(entry_id.into());
    }

    /// Reports a stored entry that has compacted another, if no session of a peer may miss both.
    pub fn record_successor(&mut self, entry_id: EntryId) {
        self.successors.record_successor(entry_id);
    }

    /// Reports an entry that the log will never store again, so that sessions do not request it.
    pub fn record_superseded_entry(&mut self, entry_id: EntryId) {
        self.verification.superseded_ids.insert(entry_id);
    }

    /// Makes [`Self::is_propagated`] false until another device has the stored entry `entry_id`.
    pub fn track_propagation(&mut self, entry_id: EntryId) {
        if self.index.contains(entry_id) && !self.peers.is_empty() {
            self.propagation.insert_entry(entry_id.into(), self.now);
        }
    }

    /// Whether each tracked entry has reached another device, or the group has no other device.
    pub fn is_propagated(&self) -> bool {
        self.propagation.is_idle() || self.peers.is_empty()
    }

    /// Returns the peer that delivered the unfinished batch `batch_id`.
    pub fn get_batch_peer(&self, batch_id: BatchId) -> Option<DeviceId> {
        self.verification.get_batch(batch_id).map(|batch| batch.peer)
    }

    /// Returns whether a received entry with this `charge` is stored now. If not, a later session requests it again.
    pub fn accept_charge(&mut self, charge: Charge, now: Duration) -> bool {
        self.advance_clock(now);
        let source = match charge.peer.filter(|&peer| self.neighbours.is_drawn(peer)) {
            None => Source::Unsolicited,
            Some(peer) if !self.is_up_to_date() && self.reconciler.sessions.contains_key(&peer) => Source::CatchUp,
            Some(_) => Source::Drawn,
        };
        let running_count = self.neighbours.draws.estimate_running_count(self.peers.len().max(1) as u64);
        let is_accepted = self.intake.accept_charge(charge, source, running_count, &mut self.peers.rng, now);
        if let Some(peer) = charge.peer.filter(|_| !is_accepted) {
            self.reconciler.sessions.entry(peer).and_modify(|session| session.has_refusals = true);
            if !self.refusal_limiter.take_tokens(peer, charge.cost_bytes, now) {
                self.peers.mute_device(peer, now);
            }
        }
        is_accepted
    }

    /// Ends `batch_id`. `invalid_count` counts the entries that no correct peer sends: those that are malformed, badly
    /// signed or of another group. An entry of an unknown author is not invalid.
    pub fn finish_batch(&mut self, batch_id: BatchId, valid_ids: &[EntryId], invalid_count: usize, now: Duration) {
        self.advance_clock(now);
        let Some(batch) = self.verification.remove_batch(batch_id) else { return };
        for &entry_id in valid_ids {
            self.pulls.remove_pull(entry_id.into());
            if batch.is_from_session && !self.index.contains(entry_id) {
                // A refused entry has to be requested from the next peer, which may forward it.
                if self.reconciler.sessions.get(&batch.peer).is_some_and(|session| !session.has_refusals) {
                    self.verification.decline_entry(entry_id, now);
                }
                self.reconciler.sessions.entry(batch.peer).and_modify(|session| session.record_declined_entry());
            }
        }
        if invalid_count > 0 {
            self.ban_peer(batch.peer);
        }
    }

    /// Reports a closed link, a failed dial, or a peer that refused this device.
    pub fn handle_disconnect(&mut self, peer: DeviceId, now: Duration) {
        self.advance_clock(now);
        self.peers.record_presence(peer, Presence::Unreachable, now);
        self.neighbours.remove_peer(peer, now);
        self.reconciler.remove_peer(peer);
        self.pulls.handle_disconnect(peer);
    }

    /// Runs the timers and returns everything that the inputs since the last call have caused.
    pub fn poll_actions(&mut self, reader: &impl EntryReader, now: Duration) -> Vec<SyncAction> {
        self.advance_clock(now);
        self.poll_sessions();
        self.poll_backlog();
        self.update_state();
        let (summary, needs_ready_peer) = (self.summarize_set(), self.needs_ready_peer());
        self.neighbours.is_backlog_queued = self.has_backlog();
        self.neighbours.poll_timers(summary, needs_ready_peer, &mut self.peers, &mut self.outbox, now);
        self.poll_catch_up(summary);
        self.submitter.poll_queues(reader, &mut self.peers, &mut self.outbox, now);
        self.gossip.flush_queues(reader, &self.neighbours, &self.peers, &mut self.outbox, now);
        self.pulls.poll_requests(&self.peers, &mut self.outbox, now);
        self.propagation.poll_pulls(&self.neighbours, &mut self.outbox, now);
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + EXPIRY_INTERVAL;
            self.gossip.decay_entry_count();
            self.remove_expired_records();
            self.report_unannounced_entries();
        }
        std::mem::take(&mut self.outbox.0)
    }

    fn summarize_set(&self) -> SetSummary {
        let root = self.index.get_root();
        if self.is_up_to_date() {
            SetSummary { root, is_syncing: false }
        } else {
            SetSummary::new_syncing(root, self.index_origin)
        }
    }

    fn ban_peer(&mut self, peer: DeviceId) {
        self.handle_disconnect(peer, self.now);
        self.peers.ban_device(peer, self.now);
        self.outbox.disconnect_peer(peer);
    }

    fn remove_expired_records(&mut self) {
        self.peers.remove_expired_records(self.now);
        self.verification.remove_expired_records(self.now);
        self.intake.remove_expired_records(self.now);
        self.successors.remove_expired_sessions(self.now);
        for limiter in [&mut self.message_limiter, &mut self.gossip_limiter, &mut self.refusal_limiter] {
            limiter.remove_full_buckets(self.now);
        }
    }
}
