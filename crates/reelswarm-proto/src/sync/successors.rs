//! Keeps a peer's session from missing both an entry and the one that supersedes it.
//!
//! The successor may be in a range that the session has already found equal. So it is pushed before the next listing.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::EntryId;

use super::index::EntryIndex;

/// Exceeds the time for which a session requests entries between two queries.
const SESSION_LIFETIME: Duration = Duration::from_secs(120);

struct RemoteSession {
    salt: [u8; 8],
    expiry_time: Duration,
    successor_ids: Vec<EntryId>,
}

/// The latest session of each peer.
#[derive(Default)]
pub(super) struct SuccessorTable(BTreeMap<DeviceId, RemoteSession>);

impl SuccessorTable {
    pub fn record_successor(&mut self, entry_id: EntryId) {
        self.0.values_mut().for_each(|session| session.successor_ids.push(entry_id));
    }

    /// Records a query, and returns the successors since the previous one of the session with `salt`.
    pub fn take_successors(
        &mut self,
        peer: DeviceId,
        salt: [u8; 8],
        index: &EntryIndex,
        now: Duration,
    ) -> Vec<EntryId> {
        let session = RemoteSession { salt, expiry_time: now + SESSION_LIFETIME, successor_ids: Vec::new() };
        let previous = self.0.insert(peer, session).filter(|previous| previous.salt == salt);
        previous.into_iter().flat_map(|previous| previous.successor_ids).filter(|&id| index.contains(id)).collect()
    }

    pub fn remove_expired_sessions(&mut self, now: Duration) {
        self.0.retain(|_, session| now < session.expiry_time);
    }
}
