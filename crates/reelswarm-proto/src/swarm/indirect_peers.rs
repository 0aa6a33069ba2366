//! Spares the uplinks of the devices that accept connections.
//!
//! Devices that accept none cannot supply each other, so all their pieces come from the others, whose uplinks then limit
//! the site. `journal/unreachable-devices.md` has the gain of each rule.

use super::Context;
use super::exchange::Exchange;
use super::peer::Peer;

/// A smaller lead is noise.
const MIN_LEAD_PIECES: u32 = 10;

impl Exchange {
    /// A neighbour that accepts connections, and is ahead of one that does not, gets only the slots that the latter leaves.
    pub fn defer_direct_peers(&mut self, context: &Context<'_>) {
        let is_direct = |peer: &Peer| context.directory.accepts_connections(peer.id);
        let indirect_peers =
            self.peers.iter().filter(|peer| is_neighbour(peer) && !peer.is_deferred && !is_direct(peer));
        let Some(min_count) = indirect_peers.map(|peer| peer.pieces.len()).min() else { return };
        self.peers.update_peers(
            |peer| is_neighbour(peer) && peer.pieces.len() > min_count + MIN_LEAD_PIECES && is_direct(peer),
            |peer| peer.is_deferred = true,
        );
    }

    /// Whether this device can have links to all peers of an importer. In the site of a sharer that accepts connections,
    /// those are that sharer and importers elsewhere, which accept them too.
    pub fn can_import(&self, context: &Context<'_>) -> bool {
        let (directory, sharer) = (context.directory, self.file_id.device());
        directory.accepts_connections(context.own_id)
            || (directory.is_same_site(sharer)
                && directory.accepts_connections(sharer)
                && self.peers.iter().any(is_neighbour))
    }
}

fn is_neighbour(peer: &Peer) -> bool {
    peer.is_open && peer.is_mesh() && peer.is_fetching() && !peer.is_relay
}
