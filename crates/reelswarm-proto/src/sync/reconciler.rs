//! Decides with which peers to run a reconciliation session, and when.
//!
//! After a partition, many devices of a site find the same large difference at once, and one of them suffices: gossip
//! spreads what it pulls. Each therefore waits for a random time, and gives up if the entries start to arrive meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, Digest};

use super::message::SetSummary;
use super::peers::{Peers, SiteId};
use super::precedence::Precedence;
use super::session::{Necessity, Session};

/// Concurrent sessions. A further one starts only while all are stalled or long, and replaces the least productive.
const MAX_SESSION_COUNT: usize = 3;
/// Peers with a different root that wait for a session. Others are reported again by a later probe.
const MAX_CANDIDATE_COUNT: usize = 16;
/// A session that has inserted nothing for this long no longer delays other sessions.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Nor does a session of this age, so that a peer cannot block the others by delivering entries slowly.
const MAX_EXCLUSIVE_DURATION: Duration = Duration::from_secs(10);
const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// Applies to a backlog from another site, whose link is most congested right after a heal.
const BACKLOG_REPLY_TIMEOUT: Duration = Duration::from_secs(12);
/// A session that has inserted nothing for this long is abandoned, even if its peer keeps replying.
const INSERT_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer whose root this device had within this time has nothing new.
const ROOT_HISTORY_DURATION: Duration = Duration::from_secs(3);
const MAX_ROOT_HISTORY_LENGTH: usize = 64;
/// The longest random delay of a session with another site, for each other device of this site.
const BACKOFF_PER_SITE_PEER: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Entries from a site which show that a device of this site is pulling from it.
const SUPPRESSING_ENTRY_COUNT: usize = 4;
/// Sessions that list a large difference even if the peer is behind. One that never catches up may still have new entries.
const COMPLETE_SESSION_PROBABILITY: f64 = 0.125;

struct Candidate {
    summary: SetSummary,
    start_time: Duration,
    necessity: Necessity,
    postponed_session: Option<Box<Session>>,
}

#[derive(Default)]
pub(super) struct Reconciler {
    pub sessions: BTreeMap<DeviceId, Session>,
    pub last_start_time: Duration,
    candidates: BTreeMap<DeviceId, Candidate>,
    /// Roots of this device, oldest first, with the last time at which each was current.
    root_history: VecDeque<(Digest, Duration)>,
}

impl Reconciler {
    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty() && self.candidates.is_empty()
    }

    /// Returns the time until the next candidate becomes due.
    pub fn get_start_delay(&self, now: Duration) -> Option<Duration> {
        self.candidates
            .values()
            .map(|candidate| candidate.start_time)
            .filter(|&time| time > now)
            .min()
            .map(|time| time - now)
    }

    /// Returns whether a session with a peer that is not itself syncing is running or waiting.
    pub fn has_ready_source(&self) -> bool {
        self.sessions.values().any(|session| !session.peer_summary.is_syncing)
            || self.candidates.values().any(|candidate| !candidate.summary.is_syncing)
    }

    /// Only `Necessity::Required` changes the schedule of an existing candidate.
    pub fn add_candidate(&mut self, peer: DeviceId, summary: SetSummary, start_time: Duration, necessity: Necessity) {
        if let Some(candidate) = self.candidates.get_mut(&peer) {
            candidate.summary = summary;
            if necessity == Necessity::Required {
                (candidate.start_time, candidate.necessity) = (candidate.start_time.min(start_time), necessity);
            }
        } else if self.candidates.len() < MAX_CANDIDATE_COUNT {
            self.candidates.insert(peer, Candidate { summary, start_time, necessity, postponed_session: None });
        }
    }

    /// Adds `peer`, which is in another site, after a random delay.
    pub fn add_suppressible_candidate(
        &mut self,
        peer: DeviceId,
        summary: SetSummary,
        peers: &mut Peers,
        now: Duration,
    ) {
        let max_delay = MAX_BACKOFF.min(BACKOFF_PER_SITE_PEER * peers.count_own_site_peers() as u32);
        let necessity = Necessity::Suppressible { remaining_count: SUPPRESSING_ENTRY_COUNT };
        self.add_candidate(peer, summary, now + max_delay.mul_f64(peers.rng.random()), necessity);
    }

    /// Lets the candidate `peer` continue `session`, which saves three round trips.
    pub fn store_postponed_session(&mut self, peer: DeviceId, session: Session) {
        self.candidates.entry(peer).and_modify(|candidate| candidate.postponed_session = Some(Box::new(session)));
    }

    /// Records that a new entry by a device of `site` has arrived.
    pub fn record_arrival(&mut self, site: Option<SiteId>, peers: &Peers) {
        self.candidates.retain(|&peer, candidate| match &mut candidate.necessity {
            Necessity::Suppressible { remaining_count } if peers.get_site(peer) == site => {
                *remaining_count -= 1;
                *remaining_count > 0
            }
            _ => true,
        });
    }

    /// Records that another device of this site has started to pull from `site`.
    pub fn suppress_candidates(&mut self, site: SiteId, peers: &Peers) {
        (0..SUPPRESSING_ENTRY_COUNT).for_each(|_| self.record_arrival(Some(site), peers));
    }

    pub fn has_peer(&self, peer: DeviceId) -> bool {
        self.sessions.contains_key(&peer) || self.candidates.contains_key(&peer)
    }

    pub fn clear_candidates(&mut self) {
        self.candidates.clear();
    }

    pub fn remove_peer(&mut self, peer: DeviceId) {
        self.sessions.remove(&peer);
        self.candidates.remove(&peer);
    }

    /// Returns the peers whose session or candidate was removed.
    pub fn remove_muted_peers(&mut self, peers: &Peers) -> Vec<DeviceId> {
        let sessions = self.sessions.extract_if(.., |peer, _| peers.is_muted(*peer)).map(|(peer, _)| peer);
        sessions.chain(self.candidates.extract_if(.., |peer, _| peers.is_muted(*peer)).map(|(peer, _)| peer)).collect()
    }

    pub fn record_root(&mut self, root: Digest, now: Duration) {
        self.root_history.retain(|&(other, time)| other != root && now < time + ROOT_HISTORY_DURATION);
        if self.root_history.len() == MAX_ROOT_HISTORY_LENGTH {
            self.root_history.pop_front();
        }
        self.root_history.push_back((root, now));
    }

    /// Removes and returns the candidates whose entries this device has, as its root history shows.
    pub fn take_covered_candidates(&mut self) -> Vec<(DeviceId, SetSummary)> {
        let is_covered =
            |candidate: &Candidate| self.root_history.iter().any(|(root, _)| *root == candidate.summary.root);
        let covered = self.candidates.extract_if(.., |_, candidate| is_covered(candidate));
        covered.map(|(peer, candidate)| (peer, candidate.summary)).collect()
    }

    /// Abandons the sessions that timed out, and starts at most one.
    pub fn schedule_sessions(
        &mut self,
        peers: &mut Peers,
        precedence: &Precedence,
        is_up_to_date: bool,
        now: Duration,
    ) {
        self.sessions.retain(|_, session| {
            let is_backlog = matches!(session.necessity, Necessity::Suppressible { .. });
            let reply_timeout = peers.adapt_timeout(if is_backlog { BACKLOG_REPLY_TIMEOUT } else { REPLY_TIMEOUT });
            let is_silent = session.is_awaiting_reply() && now >= session.last_reply_time + reply_timeout;
            !is_silent && now < session.last_insert_time + INSERT_TIMEOUT
        });
        let stall_timeout = peers.adapt_timeout(STALL_TIMEOUT);
        let is_recent = |session: &Session| now < session.start_time + MAX_EXCLUSIVE_DURATION;
        if self.sessions.values().any(|session| is_recent(session) && now < session.last_insert_time + stall_timeout) {
            return;
        }
        let due_candidates = self
            .candidates
            .iter()
            .filter(|(peer, candidate)| now >= candidate.start_time && !self.sessions.contains_key(peer));
        let next = due_candidates.min_by_key(|(_, candidate)| (candidate.summary.is_syncing, candidate.start_time));
        let Some((&peer, &Candidate { summary, necessity, .. })) = next else { return };
        if self.sessions.len() == MAX_SESSION_COUNT {
            let old_sessions = self.sessions.iter().filter(|(_, session)| !is_recent(session));
            let Some((&evicted_peer, _)) = old_sessions.min_by_key(|(_, session)| session.inserted_count) else {
                return;
            };
            self.sessions.remove(&evicted_peer);
        }
        let mut session = match self.candidates.remove(&peer).and_then(|candidate| candidate.postponed_session) {
            Some(session) => session.resume(necessity, now),
            None => Session::new(summary, necessity, &mut peers.rng, now),
        };
        session.is_from_silent_site =
            !peers.is_in_own_site(peer) && peers.get_site(peer).is_some_and(|site| precedence.is_silent(site, now));
        // The entries of a site that was cut off are urgent even if they are few beside those that it lacks.
        session.should_sample =
            is_up_to_date && !session.is_from_silent_site && !peers.rng.random_bool(COMPLETE_SESSION_PROBABILITY);
        self.sessions.insert(peer, session);
        self.last_start_time = now;
    }
}
