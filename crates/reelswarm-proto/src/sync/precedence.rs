//! Decides when the transfers of a site give way to synchronization.
//!
//! Routers treat all flows alike, so on a link that a crowd fills, a session gets only one flow's share, and each hop of
//! gossip waits in full queues. The device that finds a *backlog*, the entries of a site that was cut off, therefore floods
//! a notice through its own site. Transfers on slow links pause for as long as the notices continue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::peers::SiteId;
use crate::rate_limit::{Rate, TokenBucket};

/// A site from which no new entry has arrived for this long may have been cut off. In a storm, reconciliation also finds
/// many missing entries, but more often than this.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(10);
/// How long one notice is in force. It covers the next notice, or the gossip of the last entries.
const NOTICE_DURATION: Duration = Duration::from_secs(3);
/// For this long after a notice, a device that is still behind takes precedence again by itself.
const CONVERGENCE_DURATION: Duration = Duration::from_secs(20);
/// A device sends notices at most this often, so several sessions in a site cost no more than one.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the notices that can be in transit in a site.
const MAX_NONCE_COUNT: usize = 64;
/// Milliseconds of precedence. Whatever its peers send, a device transfers for three quarters of the time.
const PRECEDENCE_RATE: Rate = Rate { burst_tokens: 25_000, tokens_per_second: 250 };

#[derive(Default)]
pub(super) struct Precedence {
    /// When the latest new entry by a device of each site arrived.
    arrival_times: BTreeMap<SiteId, Duration>,
    /// Of the latest notices, oldest first.
    nonces: VecDeque<u32>,
    next_notice_time: Duration,
    end_time: Duration,
    convergence_end_time: Duration,
    budget: TokenBucket,
}

impl Precedence {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end_time
    }

    pub fn is_converging(&self, now: Duration) -> bool {
        now < self.convergence_end_time
    }

    pub fn record_arrival(&mut self, site: SiteId, now: Duration) {
        self.arrival_times.insert(site, now);
    }

    pub fn is_silent(&self, site: SiteId, now: Duration) -> bool {
        self.arrival_times.get(&site).is_none_or(|&time| now >= time + SILENCE_THRESHOLD)
    }

    pub fn is_notice_due(&self, now: Duration) -> bool {
        now >= self.next_notice_time
    }

    /// Returns whether the notice, which may be this device's own, has to be sent to the neighbours.
    pub fn handle_notice(&mut self, nonce: u32, now: Duration) -> bool {
        if self.nonces.contains(&nonce) {
            return false;
        }
        if self.nonces.len() == MAX_NONCE_COUNT {
            self.nonces.pop_front();
        }
        self.nonces.push_back(nonce);
        self.convergence_end_time = now + CONVERGENCE_DURATION;
        self.extend(now);
        let is_due = self.is_notice_due(now);
        if is_due {
            self.next_notice_time = now + NOTICE_INTERVAL;
        }
        is_due
    }

    /// Keeps the precedence for another `NOTICE_DURATION`, if the budget allows.
    pub fn extend(&mut self, now: Duration) {
        let end_time = now + NOTICE_DURATION;
        let added_ms = end_time.saturating_sub(self.end_time.max(now)).as_millis() as u64;
        if added_ms > 0 && self.budget.take_tokens(PRECEDENCE_RATE, added_ms, now) {
            self.end_time = end_time;
        }
    }
}
