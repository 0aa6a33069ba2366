//! Sends and forwards the notices that give synchronization [precedence](crate::sync::precedence) over transfers.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::DeviceId;

use super::Synchronizer;
use crate::sync::{SiteId, SyncMessage};

/// This many announced and missing entries are part of a backlog, rather than of the current writes.
const MIN_AWAITED_ENTRY_COUNT: usize = 32;
/// About ten round trips between distant sites, which is what a session takes without queues.
const SLOW_SESSION_DURATION: Duration = Duration::from_millis(2500);

impl Synchronizer {
    /// Whether this device or its site is catching up with another site, so that transfers on slow links have to pause.
    pub fn has_backlog(&self) -> bool {
        self.precedence.is_active(self.now)
    }

    /// A notice from another site means that this device serves the backlog, and is not forwarded.
    pub(super) fn handle_backlog_notice(&mut self, peer: DeviceId, nonce: u32, source_site: SiteId) {
        if self.peers.is_in_own_site(peer) {
            self.flood_notice(nonce, source_site, Some(peer));
        } else {
            self.precedence.extend(self.now);
        }
    }

    pub(super) fn is_awaiting_backlog(&self) -> bool {
        self.pulls.count_missing_entries() >= MIN_AWAITED_ENTRY_COUNT
    }

    pub(super) fn poll_backlog(&mut self) {
        // A device with a slow link needs longer than its site.
        let has_slow_session =
            || self.reconciler.sessions.values().any(|session| self.now >= session.start_time + SLOW_SESSION_DURATION);
        if self.precedence.is_converging(self.now) && (self.is_awaiting_backlog() || has_slow_session()) {
            self.precedence.extend(self.now);
        }
        // A device that has just started or woken lacks only what its site already has.
        if !self.is_up_to_date() || !self.precedence.is_notice_due(self.now) {
            return;
        }
        let sessions = self.reconciler.sessions.iter().filter(|(_, session)| session.has_found_backlog());
        let sources: Vec<_> = sessions.filter_map(|(&peer, _)| Some((peer, self.peers.get_site(peer)?))).collect();
        for (peer, source_site) in sources {
            let nonce = self.peers.rng.random();
            self.flood_notice(nonce, source_site, None);
            self.outbox.send_message(peer, SyncMessage::Backlog { nonce, source_site });
        }
    }

    fn flood_notice(&mut self, nonce: u32, source_site: SiteId, sender: Option<DeviceId>) {
        // Once entries arrive, only they suppress other sessions, so that one that has become slow gets help.
        if self.precedence.is_silent(source_site, self.now) {
            self.reconciler.suppress_candidates(source_site, &self.peers);
        }
        if self.precedence.handle_notice(nonce, self.now) {
            for peer in self.neighbours.list_neighbours() {
                if Some(peer) != sender && self.peers.is_in_own_site(peer) {
                    self.outbox.send_message(peer, SyncMessage::Backlog { nonce, source_site });
                }
            }
        }
    }
}
