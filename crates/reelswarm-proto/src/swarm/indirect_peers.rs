//! Spares the uplinks of the devices that accept connections.
//!
//! Indirect devices, which accept none, usually cannot supply each other. All their pieces then come from the direct ones,
//! whose uplinks limit the site, so those get their own pieces from the indirect ones. `journal/unreachable-devices.md` has
//! the gain of each rule.

use super::Context;
use super::exchange::Exchange;
use super::peer::Peer;

/// A direct device has no upload to spare if one in this many of its neighbours is indirect.
const NEIGHBOURS_PER_INDIRECT_PEER: usize = 4;

impl Exchange {
    /// A supplier gives direct neighbours only the slots that the indirect ones leave. Call it at each tick.
    pub fn prefer_indirect_peers(&mut self, context: &mut Context<'_>) {
        let has_changed = |peer: &Peer| peer.is_indirect == context.directory.accepts_connections(peer.id);
        self.peers.update_peers(has_changed, |peer| peer.is_indirect ^= true);
        let is_supplier = self.supplies_indirect_peers(context);
        if is_supplier {
            self.peers.update_peers(|peer| is_neighbour(peer) && !peer.is_indirect, |peer| peer.is_deferred = true);
        }
        let feeds_suppliers = !context.directory.accepts_connections(context.own_id)
            && self.peers.iter().any(is_neighbour)
            && !self.peers.iter().any(|peer| is_neighbour(peer) && peer.is_indirect);
        context.uplink.set_oversubscribed(self.swarm_id, is_supplier || feeds_suppliers);
    }

    /// Whether its uploads have no substitute. They delay its own download, which then says nothing about its link.
    pub fn supplies_indirect_peers(&self, context: &Context<'_>) -> bool {
        let neighbours = || self.peers.iter().filter(|peer| is_neighbour(peer));
        let indirect_count = neighbours().filter(|peer| peer.is_indirect).count();
        indirect_count * NEIGHBOURS_PER_INDIRECT_PEER >= neighbours().count().max(1)
            && !self.is_source
            && context.directory.accepts_connections(context.own_id)
    }

    /// An importer needs links to the sharer and to the importers of other sites, so of two sites at most one can have
    /// indirect importers. That is the site of a direct sharer, where they also take over the exports of the direct devices.
    pub fn should_import(&self, context: &Context<'_>) -> bool {
        let (directory, sharer) = (context.directory, self.file_id.device());
        let is_beside_sharer = directory.is_same_site(sharer) && directory.accepts_connections(sharer);
        if directory.accepts_connections(context.own_id) {
            !(is_beside_sharer && self.supplies_indirect_peers(context))
        } else {
            is_beside_sharer && self.peers.iter().any(is_neighbour)
        }
    }
}

fn is_neighbour(peer: &Peer) -> bool {
    peer.is_open && peer.is_mesh() && peer.is_fetching()
}
