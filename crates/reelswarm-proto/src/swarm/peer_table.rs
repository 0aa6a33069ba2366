//! The peers of one exchange, with the totals that every event needs.
//!
//! An event usually changes one peer of dozens. The table records each mutable access, so an event visits only the peers
//! that have changed, and no caller has to invalidate anything. `journal/swarm-event-cost.md` has the gains.

use std::ops::{Deref, Index, IndexMut};
use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::peer::Peer;
use super::profile::{DevicePrefix, get_prefix};

/// Above the 8 importers of each of 12 sites. A [`PeerMask`] has one bit for each.
pub const MAX_PEER_COUNT: usize = u128::BITS as usize;

/// A set of indexes into the table. It iterates in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PeerMask(u128);

impl PeerMask {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    fn from_count(count: usize) -> Self {
        Self(u128::MAX.unbounded_shr((MAX_PEER_COUNT - count) as u32))
    }

    fn set_bit(&mut self, index: usize, is_set: bool) {
        self.0 = self.0 & !(1 << index) | u128::from(is_set) << index;
    }
}

impl Iterator for PeerMask {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let index = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(index)
    }
}

/// What all peers amount to. The counts are by route.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PeerTotals {
    /// Without the first claim from each source, which is outside the window.
    pub claim_counts: [usize; 2],
    /// The upload slots that have not timed out: of the preferred peers, and of all.
    pub slot_counts: [[usize; 2]; 2],
    /// The part of each that neighbours in other zones have.
    pub cross_zone_slot_counts: [usize; 2],
    pub slow_uplink_counts: [usize; 2],
    /// The peers whose offers wait for an answer.
    pub senders: PeerMask,
    /// The peers that could claim more pieces than they have been offered.
    receivers: PeerMask,
    /// Those of them that are in other zones.
    pub cross_zone_receivers: PeerMask,
    /// Those that play a window of the file, and have no slot.
    pub waiting_players: PeerMask,
}

/// The part of one peer in [`PeerTotals`].
#[derive(Clone, Copy, Default)]
struct PeerSummary {
    route_index: u8,
    is_deferred: bool,
    is_in_other_zone: bool,
    has_slow_uplink: bool,
    claim_count: u32,
    slot_count: u32,
    /// After this time, `slot_count` is too high.
    slot_expiry_time: Duration,
    next_offer_time: Duration,
}

impl PeerTotals {
    /// `sign` is 1 to add `summary`, and -1 to subtract it.
    fn add_summary(&mut self, summary: &PeerSummary, sign: isize) {
        let add_count = |counts: &mut [usize; 2], count: u32| {
            let total = &mut counts[usize::from(summary.route_index)];
            *total = total.strict_add_signed(sign * count as isize);
        };
        add_count(&mut self.claim_counts, summary.claim_count);
        add_count(&mut self.slow_uplink_counts, summary.has_slow_uplink.into());
        for counts in &mut self.slot_counts[usize::from(summary.is_deferred)..] {
            add_count(counts, summary.slot_count);
        }
        if summary.is_in_other_zone {
            for total in &mut self.cross_zone_slot_counts[usize::from(summary.is_deferred)..] {
                *total = total.strict_add_signed(sign * summary.slot_count as isize);
            }
        }
    }
}

pub struct PeerTable {
    /// The role of this device.
    is_source: bool,
    /// These three are by index.
    peers: Vec<Peer>,
    id_prefixes: Vec<DevicePrefix>,
    summaries: Vec<PeerSummary>,
    totals: PeerTotals,
    /// At most the earliest `slot_expiry_time`.
    slot_expiry_time: Duration,
    /// The peers that may have changed since their summary, and since [`Self::take_changes`].
    unsummarized_peers: PeerMask,
    changed_peers: PeerMask,
}

impl PeerTable {
    pub fn new(is_source: bool) -> Self {
        let (peers, id_prefixes, summaries, totals, unsummarized_peers, changed_peers) = Default::default();
        let slot_expiry_time = Duration::MAX;
        Self { is_source, peers, id_prefixes, summaries, totals, slot_expiry_time, unsummarized_peers, changed_peers }
    }

    pub fn find_peer(&self, peer_id: DeviceId) -> Option<usize> {
        let prefix = get_prefix(peer_id);
        (0..self.peers.len()).find(|index| self.id_prefixes[*index] == prefix && self.peers[*index].id == peer_id)
    }

    /// Returns its index. Panics if the table has [`MAX_PEER_COUNT`] peers.
    pub fn add_peer(&mut self, peer: Peer) -> usize {
        assert!(self.peers.len() < MAX_PEER_COUNT, "the table already has {MAX_PEER_COUNT} peers");
        self.id_prefixes.push(get_prefix(peer.id));
        self.summaries.push(PeerSummary::default());
        self.peers.push(peer);
        self.record_change(self.peers.len() - 1);
        self.peers.len() - 1
    }

    /// The last peer takes its index.
    pub fn remove_peer(&mut self, index: usize) -> Peer {
        self.id_prefixes.swap_remove(index);
        self.totals.add_summary(&self.summaries.swap_remove(index), -1);
        self.record_change(index);
        let PeerTotals { senders, receivers, cross_zone_receivers, waiting_players, .. } = &mut self.totals;
        for mask in [
            senders,
            receivers,
            cross_zone_receivers,
            waiting_players,
            &mut self.unsummarized_peers,
            &mut self.changed_peers,
        ] {
            mask.set_bit(self.summaries.len(), false);
        }
        self.peers.swap_remove(index)
    }

    /// Counts as a change of every peer. [`Self::update_peers`] changes only some.
    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, Peer> {
        self.record_change_of_all();
        self.peers.iter_mut()
    }

    /// Applies `update` to the peers that pass `filter`.
    pub fn update_peers(&mut self, filter: impl Fn(&Peer) -> bool, mut update: impl FnMut(&mut Peer)) {
        for index in 0..self.peers.len() {
            if filter(&self.peers[index]) {
                update(&mut self[index]);
            }
        }
    }

    pub fn record_change_of_all(&mut self) {
        self.changed_peers = PeerMask::from_count(self.peers.len());
        self.unsummarized_peers = self.changed_peers;
    }

    pub fn changed_peers(&self) -> PeerMask {
        self.changed_peers
    }

    pub fn take_changes(&mut self) -> PeerMask {
        std::mem::take(&mut self.changed_peers)
    }

    /// `now` must not decrease.
    pub fn compute_totals(&mut self, now: Duration) -> &PeerTotals {
        if now > self.slot_expiry_time {
            self.slot_expiry_time = Duration::MAX;
            for (index, summary) in self.summaries.iter().enumerate() {
                match now > summary.slot_expiry_time {
                    true => self.unsummarized_peers.set_bit(index, true),
                    false => self.slot_expiry_time = self.slot_expiry_time.min(summary.slot_expiry_time),
                }
            }
        }
        std::mem::take(&mut self.unsummarized_peers).for_each(|index| self.summarize_peer(index, now));
        &self.totals
    }

    /// Returns the peers that could claim a further piece, and whose pause after a decline has ended.
    pub fn find_ready_receivers(&mut self, now: Duration) -> PeerMask {
        let mut receivers = self.compute_totals(now).receivers;
        receivers.for_each(|index| receivers.set_bit(index, now >= self.summaries[index].next_offer_time));
        receivers
    }

    fn summarize_peer(&mut self, index: usize, now: Duration) {
        let peer = &self.peers[index];
        let (slot_count, slot_expiry_time) = peer.count_timely_slots(now);
        let summary = PeerSummary {
            route_index: peer.get_route(self.is_source) as u8,
            is_deferred: peer.is_deferred,
            is_in_other_zone: peer.is_in_other_zone,
            has_slow_uplink: peer.interest.has_slow_uplink,
            claim_count: peer.claims.len().saturating_sub(peer.is_source.into()) as u32,
            slot_count: slot_count as u32,
            slot_expiry_time,
            next_offer_time: peer.next_offer_time,
        };
        self.totals.add_summary(&std::mem::replace(&mut self.summaries[index], summary), -1);
        self.totals.add_summary(&summary, 1);
        self.totals.senders.set_bit(index, !peer.received_offers.is_empty());
        self.totals.receivers.set_bit(index, peer.count_unoffered_pieces() > 0);
        self.totals.cross_zone_receivers.set_bit(index, peer.is_in_other_zone && peer.count_unoffered_pieces() > 0);
        let is_waiting = peer.is_playing() && peer.is_reader() && peer.count_upload_slots() == 0;
        self.totals.waiting_players.set_bit(index, is_waiting && peer.count_unoffered_pieces() > 0);
        self.slot_expiry_time = self.slot_expiry_time.min(slot_expiry_time);
    }

    fn record_change(&mut self, index: usize) {
        self.unsummarized_peers.set_bit(index, true);
        self.changed_peers.set_bit(index, true);
    }
}

impl Deref for PeerTable {
    type Target = [Peer];

    fn deref(&self) -> &[Peer] {
        &self.peers
    }
}

impl Index<usize> for PeerTable {
    type Output = Peer;

    fn index(&self, index: usize) -> &Peer {
        &self.peers[index]
    }
}

impl IndexMut<usize> for PeerTable {
    fn index_mut(&mut self, index: usize) -> &mut Peer {
        self.record_change(index);
        &mut self.peers[index]
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use reelswarm_crypto::PieceLayout;

    use super::*;
    use crate::swarm::peer::PieceInFlight;

    fn scan_peers(peers: &[Peer], now: Duration) -> PeerTotals {
        let mut totals = PeerTotals::default();
        for (index, peer) in peers.iter().enumerate() {
            let route_index = peer.get_route(false) as usize;
            let slot_count = peer.uploads.iter().filter(|upload| upload.time + peer.upload_timeout >= now).count();
            totals.claim_counts[route_index] += peer.claims.len();
            totals.slot_counts[0][route_index] += if peer.is_deferred { 0 } else { slot_count };
            totals.slot_counts[1][route_index] += slot_count;
            totals.cross_zone_slot_counts[0] += if peer.is_in_other_zone && !peer.is_deferred { slot_count } else { 0 };
            totals.cross_zone_slot_counts[1] += if peer.is_in_other_zone { slot_count } else { 0 };
            totals.senders.set_bit(index, !peer.received_offers.is_empty());
            totals.receivers.set_bit(index, peer.useful_pieces.len() > 0);
            totals.cross_zone_receivers.set_bit(index, peer.is_in_other_zone && peer.useful_pieces.len() > 0);
        }
        totals
    }

    #[test]
    fn totals_equal_a_scan_after_any_changes_and_timeouts() {
        let (mut rng, mut table) = (StdRng::seed_from_u64(1), PeerTable::new(false));
        let (layout, mut max_peer_count) = (PieceLayout::new(1 << 20).unwrap(), 0);
        for now in (0..20_000).map(Duration::from_millis) {
            if table.is_empty() || (table.len() < MAX_PEER_COUNT && rng.random_bool(0.1)) {
                table.add_peer(Peer::new(DeviceId::from_bytes(rng.random()), rng.random(), layout, now));
            }
            max_peer_count = max_peer_count.max(table.len());
            let index = rng.random_range(0..table.len());
            assert_eq!(table.find_peer(table[index].id), Some(index));
            match rng.random_range(0..13) {
                0 => _ = table.remove_peer(index),
                1 => table[index].claims.push_back(PieceInFlight { index: 0, time: now }),
                2 => table[index].received_offers.push_back(None),
                3 => _ = table[index].useful_pieces.insert(0),
                4 => table[index].upload_timeout = Duration::from_millis(rng.random_range(0..300)),
                5 => table.update_peers(|peer| peer.claims.len() == 1, |peer| peer.is_deferred ^= true),
                6 => table.iter_mut().skip(index).take(2).for_each(|peer| peer.is_same_site ^= true),
                7 => table[index].is_in_other_zone ^= true,
                8..11 => table[index].uploads.push_back(PieceInFlight { index: 0, time: now }),
                _ => assert_eq!(scan_peers(&table, now), *table.compute_totals(now), "now={now:?}"),
            }
        }
        assert_eq!(max_peer_count, MAX_PEER_COUNT);
    }
}
