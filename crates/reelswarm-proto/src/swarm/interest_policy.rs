//! Decides what an exchange accepts from each peer, and when a peer is told of a changed profile.

use super::delta::DeltaMode;
use super::exchange::Exchange;
use super::message::Interest;
use super::peer::Peer;
use super::piece_set::Stripes;
use super::profile::Profile;
use super::traffic_class::Demand;
use super::window::Route;
use crate::version::Appended;

/// All inputs of the decision except the peer. While they stay equal, only the peers that have changed are visited.
#[derive(Clone, Copy, PartialEq)]
pub struct InterestPolicy {
    is_source: bool,
    piece_count: u32,
    is_fetching: bool,
    ignores_zones: bool,
    ignores_relays: bool,
    imports_backlog: bool,
    mesh_stripes: Stripes,
    import_stripes: Stripes,
    zone_stripes: Stripes,
    demand: Demand,
    has_slow_uplink: bool,
    profile: Profile,
}

impl InterestPolicy {
    fn update_peer(&self, peer: &mut Peer) {
        peer.is_in_other_zone = peer.is_open
            && peer.get_route(self.is_source) == Route::Mesh
            && peer.get_profile().zone != self.profile.zone;
        if peer.needs_profile(self.profile) {
            peer.pending_update.profile = Appended(Some(self.profile));
        }
        let stripes = match (self.is_fetching, peer.is_mesh()) {
            (false, _) => Stripes::NONE,
            _ if peer.is_relay && self.ignores_relays => Stripes::NONE,
            // A site whose fetchers are all in one zone has no zone importers, but may have a holder in another zone.
            _ if peer.is_in_other_zone && !peer.is_probed() && !self.ignores_zones => {
                let is_holder = peer.is_holder(self.piece_count);
                let site_stripes = if is_holder { self.import_stripes } else { Stripes::NONE };
                self.zone_stripes.union(site_stripes).union(peer.backlog_stripes)
            }
            // One stripe does not fill a relay's uplink in a small site, and such a neighbour has uploads to spare.
            (true, true) if peer.is_indirect => Stripes::ALL,
            (true, true) => self.mesh_stripes,
            // The source would send it first copies, which the importers of those stripes could not get from it.
            (true, false) if self.imports_backlog && !peer.is_source && peer.rate_order.is_ge() => Stripes::ALL,
            (true, false) => self.import_stripes,
        };
        let interest = Interest { stripes, demand: self.demand, has_slow_uplink: self.has_slow_uplink };
        if std::mem::replace(&mut peer.sent_interest, interest) != interest {
            peer.pending_update.interest = Some(interest);
        }
    }
}

impl Exchange {
    pub fn ignores_zones(&self) -> bool {
        self.is_mesh_stalled || self.supply.needs_suppliers || self.is_selective()
    }

    pub fn update_interests(&mut self) {
        let policy = InterestPolicy {
            is_source: self.is_source,
            piece_count: self.layout.piece_count(),
            is_fetching: self.is_fetching(),
            ignores_zones: self.ignores_zones(),
            ignores_relays: self.delta_mode == DeltaMode::Rebuilding,
            imports_backlog: self.supply.imports_backlog,
            mesh_stripes: self.mesh_stripes,
            import_stripes: self.import_stripes,
            zone_stripes: self.zone_stripes,
            demand: self.demand,
            has_slow_uplink: self.has_slow_uplink,
            profile: self.profile,
        };
        if self.interest_policy.replace(policy) != Some(policy) {
            self.peers.record_change_of_all();
        }
        self.peers.changed_peers().for_each(|peer_index| policy.update_peer(&mut self.peers[peer_index]));
    }
}
