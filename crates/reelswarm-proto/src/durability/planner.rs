//! Decides which devices should pin a file. Saving, repair, handover and the move to better devices all use this ranking.
//!
//! One set of holders is better than another if, in this order, it is on more machines, spans two members so that no
//! removal takes every copy, has more storage devices, or covers more sites.
//!
//! A file that is at risk takes the cheapest transfer to another machine and member instead, and moves later.
//!
//! Invariant: a holder gives way to a candidate only if that makes the set strictly better. Costs and free space choose
//! only among candidates, so pins cannot move back and forth. Earlier releases have the same order of sets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{InboundAccess, Log, MachineId, MemberId};

use super::StoreUsage;
use super::cost::{LinkRank, TransferCost};
use crate::sync::SiteId;

/// The pins of a file, where there is room, unless storage devices of two members have it. The death of a laptop is
/// noticed only after days, and it may be asleep when the other holder dies.
const SPARE_COPY_COUNT: usize = 3;
const SITE_PIN_RELEASE_LEVEL: u32 = 2;

/// What the log says about a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Location {
    /// `None` counts as a machine of its own.
    machine_id: Option<MachineId>,
    member_id: Option<MemberId>,
    /// `None` until the device has published its `DeviceInfo`.
    site_id: Option<SiteId>,
    is_storage: bool,
    accepts_connections: bool,
    /// Its release adds no second site to storage devices that are all in one.
    is_outdated: bool,
}

/// What a device adds to a set of other holders. Higher is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LocationRank {
    pub adds_machine: bool,
    adds_second_member: bool,
    is_storage: bool,
    adds_site: bool,
}

impl LocationRank {
    /// Returns the part of the rank that no cost outweighs.
    pub fn get_diversity(self) -> (bool, bool) {
        (self.adds_machine, self.adds_second_member)
    }
}

/// What decides between two candidates that are equally diverse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Priority {
    /// The file is not saved, or has one copy left, so the cheapest transfer wins.
    Speed,
    /// The file can wait, so the holder from which it need not move again wins.
    #[default]
    Location,
}

/// How much a file prefers a device, apart from ties. Higher is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Preference {
    diversity: (bool, bool),
    urgent_cost: Option<Reverse<TransferCost>>,
    location: LocationRank,
    cost: Reverse<TransferCost>,
}

impl Preference {
    pub fn new(priority: Priority, location: LocationRank, cost: TransferCost) -> Self {
        let urgent_cost = (priority == Priority::Speed).then_some(Reverse(cost));
        // A transfer that can wait must not cross a site link only to avoid a load.
        let cost =
            TransferCost { needs_transfer: cost.needs_transfer, is_remote: cost.is_remote, ..Default::default() };
        Self { diversity: location.get_diversity(), urgent_cost, location, cost: Reverse(cost) }
    }
}

/// A device that would accept a pin.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub device_id: DeviceId,
    /// How often it has failed to store this file.
    pub failure_count: u32,
    /// It is fetching for another requester. Joining that replica keeps concurrent repairs from creating a surplus.
    pub is_replicating: bool,
    /// It has refused the pin only because of its other transfers.
    pub is_busy: bool,
    pub cost: TransferCost,
    pub link_rank: LinkRank,
    pub has_copy: bool,
    pub fetch_count: u32,
    pub free_bytes: u64,
    /// `None` if the device runs an earlier release.
    pub usage: Option<StoreUsage>,
}

impl Candidate {
    pub fn new(device_id: DeviceId) -> Self {
        let (failure_count, is_replicating, is_busy, cost, link_rank, has_copy, fetch_count, free_bytes) =
            Default::default();
        let usage = Some(StoreUsage::default());
        Self {
            device_id,
            failure_count,
            is_replicating,
            is_busy,
            cost,
            link_rank,
            has_copy,
            fetch_count,
            free_bytes,
            usage,
        }
    }
}

/// The input of [`PlacementPlanner::compute_desired_holders`]. No device is both a holder and a candidate.
#[derive(Clone, Copy)]
pub(super) struct Placement<'a> {
    pub file_id: FileId,
    pub priority: Priority,
    pub copy_count: usize,
    /// The devices that have a pin, or are fetching for one.
    pub holders: &'a [DeviceId],
    /// Those of `holders` that give way to a better candidate.
    pub movable_holders: &'a [DeviceId],
    pub candidates: &'a [Candidate],
}

/// A view of the current devices. Every query is a pure function.
#[derive(Default)]
pub(crate) struct PlacementPlanner {
    /// Sorted by device.
    locations: Vec<(DeviceId, Location)>,
    is_single_machine: bool,
    has_several_sites: bool,
}

/// A pseudorandom order of devices for each file, the same on every device (rendezvous hashing).
pub(super) fn compute_affinity(file_id: FileId, device_id: DeviceId) -> [u8; 32] {
    blake3::keyed_hash(file_id.commitment().as_bytes(), device_id.as_bytes()).into()
}

/// Counts those of `other_ids` that precede `device_id` in the order of `file_id`.
pub(super) fn count_predecessors(file_id: FileId, device_id: DeviceId, other_ids: &[DeviceId]) -> usize {
    let affinity = compute_affinity(file_id, device_id);
    other_ids.iter().filter(|&&other_id| compute_affinity(file_id, other_id) > affinity).count()
}

impl PlacementPlanner {
    /// Reads the devices `device_ids` from the log again, and forgets those that are not current.
    pub fn update_devices(&mut self, log: &Log, device_ids: impl IntoIterator<Item = DeviceId>) {
        for device_id in device_ids {
            let location = log.is_current(device_id).then(|| Self::locate_device(log, device_id));
            match (self.locations.binary_search_by_key(&device_id, |&(other_id, _)| other_id), location) {
                (Ok(index), Some(location)) => self.locations[index].1 = location,
                (Ok(index), None) => _ = self.locations.remove(index),
                (Err(index), Some(location)) => self.locations.insert(index, (device_id, location)),
                (Err(_), None) => {}
            }
        }
        self.summarize_locations();
    }

    fn locate_device(log: &Log, device_id: DeviceId) -> Location {
        let (info, machine_id) = (log.get_device_info(device_id), log.get_machine_id(device_id));
        Location {
            machine_id,
            member_id: log.get_member_id(device_id),
            site_id: info.map(|info| SiteId::from_name(&info.site)),
            is_outdated: machine_id.is_some() && log.get_release_level(device_id) < SITE_PIN_RELEASE_LEVEL,
            is_storage: info.is_some_and(|info| info.is_storage),
            accepts_connections: info
                .is_some_and(|info| !info.addresses.is_empty() && info.access != InboundAccess::Indirect),
        }
    }

    fn summarize_locations(&mut self) {
        let mut machine_ids = self.locations.iter().filter_map(|(_, location)| location.machine_id).peekable();
        let first_id = machine_ids.next();
        self.is_single_machine = machine_ids.peek().is_some() && machine_ids.all(|id| Some(id) == first_id);
        let mut site_ids = self.locations.iter().filter_map(|(_, location)| location.site_id);
        let first_id = site_ids.next();
        self.has_several_sites = site_ids.any(|id| Some(id) != first_id);
    }

    /// Whether the whole group runs on one machine. Each device then counts as a machine.
    pub fn is_single_machine(&self) -> bool {
        self.is_single_machine
    }

    pub(super) fn is_storage(&self, device_id: DeviceId) -> bool {
        self.get_location(device_id).is_storage
    }

    pub(super) fn iter_storage_devices(&self) -> impl Iterator<Item = DeviceId> {
        self.locations.iter().filter(|(_, location)| location.is_storage).map(|&(device_id, _)| device_id)
    }

    /// Whether `other_ids` are at least as good a set of holders with `candidate_id` as with `holder_id`.
    pub(super) fn can_replace_holder(
        &self,
        candidate_id: DeviceId,
        holder_id: DeviceId,
        other_ids: &[DeviceId],
    ) -> bool {
        self.rank_location(candidate_id, other_ids) >= self.rank_location(holder_id, other_ids)
    }

    pub(super) fn accepts_connections(&self, device_id: DeviceId) -> bool {
        self.get_location(device_id).accepts_connections
    }

    pub(super) fn is_outdated(&self, device_id: DeviceId) -> bool {
        self.get_location(device_id).is_outdated
    }

    pub(super) fn has_same_site(&self, first_id: DeviceId, second_id: DeviceId) -> bool {
        self.get_location(first_id).site_id == self.get_location(second_id).site_id
    }

    /// Whether the group has several sites, and the loss of one would take every one of `holders`.
    pub(super) fn is_in_one_site(&self, holders: &[DeviceId]) -> bool {
        self.has_several_sites && holders.iter().all(|&device_id| self.has_same_site(device_id, holders[0]))
    }

    pub(super) fn device_count(&self) -> usize {
        self.locations.len()
    }

    /// Like [`Self::compute_desired_holders`], with a spare holder if the desired ones need it. No pin moves only to
    /// improve the spare: a third site is not worth a transfer, and its only machine is often a small laptop.
    pub(super) fn compute_target_holders(&self, placement: Placement) -> Vec<DeviceId> {
        let desired = self.compute_desired_holders(placement);
        let copy_count = self.compute_target_count(placement.copy_count, &desired);
        if copy_count == placement.copy_count {
            let site_holder = self.select_site_holder(&desired, placement);
            return desired.into_iter().chain(site_holder).collect();
        }
        let new_holders = desired.into_iter().filter(|device_id| !placement.holders.contains(device_id));
        let holders = &Vec::from_iter(placement.holders.iter().copied().chain(new_holders));
        self.compute_desired_holders(Placement { copy_count, holders, movable_holders: &[], ..placement })
    }

    /// Returns the device that keeps a further pin in a second site, if all of `desired` are in one.
    fn select_site_holder(&self, desired: &[DeviceId], placement: Placement) -> Option<DeviceId> {
        if desired.len() < placement.copy_count || !self.is_in_one_site(desired) {
            return None;
        }
        let holders = placement.holders.iter().map(|&id| Candidate { is_replicating: true, ..Candidate::new(id) });
        // An earlier release would end that pin as a surplus, and be asked again.
        let candidates = placement.candidates.iter().copied().filter(|candidate| candidate.usage.is_some());
        let ranked = holders.chain(candidates).map(|other| (self.rank_location(other.device_id, desired), other));
        let eligible = ranked.filter(|(rank, _)| rank.adds_machine && rank.adds_site);
        let best =
            eligible.max_by_key(|(rank, other)| rank_device(placement.file_id, Priority::Location, *rank, other));
        best.map(|(_, candidate)| candidate.device_id)
    }

    /// Returns the number of pins that the group keeps, where there is room, of a file that has `holders`.
    pub(super) fn compute_target_count(&self, required_count: usize, holders: &[DeviceId]) -> usize {
        let locations = holders.iter().map(|&device_id| self.get_location(device_id));
        let mut member_ids = locations.filter(|location| location.is_storage).map(|location| location.member_id);
        let first_id = member_ids.next();
        let has_two_storage_members = member_ids.any(|member_id| Some(member_id) != first_id);
        if has_two_storage_members { required_count } else { required_count.max(SPARE_COPY_COUNT) }
    }

    /// Whether no device could outrank one of `holders`, or add a spare pin. It spares most idle files the planning.
    pub(super) fn is_best_set(&self, holders: &[DeviceId]) -> bool {
        self.compute_target_count(0, holders) == 0
            && (0..holders.len()).all(|index| {
                let rank = self.rank_location(holders[index], &holders[..index]);
                rank.adds_machine && rank.is_storage && (rank.adds_site || !self.has_several_sites)
            })
    }

    /// Whether `holders` would be a better set with `candidate_id` instead of one of them, or gain a second site.
    pub(super) fn improves_holders(&self, candidate_id: DeviceId, holders: &[DeviceId]) -> bool {
        let rank = self.rank_location(candidate_id, holders);
        (rank.adds_machine && rank.adds_site && self.is_in_one_site(holders))
            || (0..holders.len()).any(|index| {
                let others = [&holders[..index], &holders[index + 1..]].concat();
                self.rank_location(candidate_id, &others) > self.rank_location(holders[index], &others)
            })
    }

    /// Returns the devices that should pin the file: at most `copy_count`, on different machines. The caller adds those
    /// that are not holders, and only then releases the holders that are not among them.
    pub(super) fn compute_desired_holders(&self, placement: Placement) -> Vec<DeviceId> {
        let Placement { file_id, priority, copy_count, holders, movable_holders, candidates } = placement;
        let mut desired = holders.to_vec();
        // A holder that is dropped early may be the best complement of the final ones, and it needs no transfer.
        let former_holders = holders.iter().map(|&id| Candidate { is_replicating: true, ..Candidate::new(id) });
        let candidates = Vec::from_iter(candidates.iter().copied().chain(former_holders));
        loop {
            let others_by_holder = self.sort_holders(file_id, &desired);
            let machine_count = self.count_machines(&desired);
            let select_candidate = |others: &[DeviceId], min_rank: Option<LocationRank>| {
                let unused = candidates.iter().filter(|candidate| !desired.contains(&candidate.device_id));
                let ranked = unused.map(|candidate| (self.rank_location(candidate.device_id, others), candidate));
                let eligible = ranked.filter(|&(rank, _)| rank.adds_machine && Some(rank) > min_rank);
                let (_, best) =
                    eligible.max_by_key(|&(rank, candidate)| rank_device(file_id, priority, rank, candidate))?;
                Some([others, &[best.device_id]].concat())
            };
            let improved = if desired.len() > copy_count.min(machine_count) {
                others_by_holder.into_iter().next().map(|(_, others)| others)
            } else if machine_count < copy_count {
                select_candidate(&desired, None)
            } else {
                // A candidate that was chosen early may be outranked once the others are known.
                let is_movable = |id: DeviceId| {
                    movable_holders.contains(&id) || !(movable_holders.is_empty() || holders.contains(&id))
                };
                let mut movable = others_by_holder.iter().filter(|pair| is_movable(pair.0));
                movable.find_map(|(id, others)| select_candidate(others, Some(self.rank_location(*id, others))))
            };
            match improved {
                Some(device_ids) => desired = device_ids,
                None => return desired,
            }
        }
    }

    /// Pairs each of `holders` with the other ones, starting with the holder that adds least to them.
    fn sort_holders(&self, file_id: FileId, holders: &[DeviceId]) -> Vec<(DeviceId, Vec<DeviceId>)> {
        let list_others = |device_id| holders.iter().copied().filter(|&other_id| other_id != device_id).collect();
        let mut pairs: Vec<(_, Vec<_>)> = holders.iter().map(|&id| (id, list_others(id))).collect();
        pairs.sort_by_cached_key(|(id, others)| {
            rank_device(file_id, Priority::Location, self.rank_location(*id, others), &Candidate::new(*id))
        });
        pairs
    }

    pub(super) fn rank_location(&self, device_id: DeviceId, other_ids: &[DeviceId]) -> LocationRank {
        let location = self.get_location(device_id);
        let mut rank = LocationRank {
            adds_machine: true,
            adds_second_member: true,
            is_storage: location.is_storage,
            adds_site: location.site_id.is_some(),
        };
        let mut first_member_id = None;
        for other in other_ids.iter().map(|&other_id| self.get_location(other_id)) {
            rank.adds_machine &=
                self.is_single_machine || location.machine_id.is_none() || other.machine_id != location.machine_id;
            rank.adds_second_member &= other.member_id != location.member_id
                && other.member_id == *first_member_id.get_or_insert(other.member_id);
            rank.adds_site &= other.site_id != location.site_id;
        }
        rank
    }

    /// Returns the number of copies that the pins of `device_ids`, which must be distinct, count as.
    pub fn count_machines(&self, device_ids: &[DeviceId]) -> usize {
        let indices = 0..device_ids.len();
        indices.filter(|&index| self.rank_location(device_ids[index], &device_ids[..index]).adds_machine).count()
    }

    /// Returns few devices, of which one outranks a holder if any device does: those with the storage role, and others
    /// of up to three members in each site. It spares each idle file a pass over the whole group.
    pub(super) fn list_representatives(&self, is_eligible: impl Fn(DeviceId) -> bool) -> Vec<(DeviceId, Location)> {
        let mut members_by_site = BTreeMap::<_, BTreeSet<_>>::new();
        let eligible = self.locations.iter().filter(|(id, location)| location.site_id.is_some() && is_eligible(*id));
        let representatives = eligible.filter(|(_, location)| {
            let member_ids = members_by_site.entry(location.site_id).or_default();
            location.is_storage || (member_ids.len() < 3 && member_ids.insert(location.member_id))
        });
        representatives.copied().collect()
    }

    fn get_location(&self, device_id: DeviceId) -> Location {
        let index = self.locations.binary_search_by_key(&device_id, |&(other_id, _)| other_id);
        index.map(|index| self.locations[index].1).unwrap_or_default()
    }
}

/// The only ranking of devices. Higher is better.
fn rank_device(file_id: FileId, priority: Priority, location: LocationRank, candidate: &Candidate) -> impl Ord + use<> {
    let &Candidate { device_id, failure_count, is_replicating, is_busy, cost, has_copy, fetch_count, .. } = candidate;
    // The bits of a float that is not negative have its order.
    let utilization = candidate.usage.filter(|_| location.is_storage).map(|usage| usage.get_utilization().to_bits());
    let load_rank = (
        !is_busy,
        has_copy,
        Reverse((cost, utilization.unwrap_or(u64::MAX))),
        candidate.link_rank,
        Reverse(fetch_count),
    );
    let (preference, space_rank) = (Preference::new(priority, location, cost), candidate.free_bytes.checked_ilog2());
    (Reverse(failure_count), is_replicating, preference, load_rank, space_rank, compute_affinity(file_id, device_id))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use reelswarm_crypto::{FileKey, ShareNumber, SigningKey};

    use super::*;

    /// The order of sets in the module documentation.
    fn score_holders(planner: &PlacementPlanner, holders: &[DeviceId]) -> [usize; 4] {
        let locations = holders.iter().map(|&device_id| planner.get_location(device_id));
        [
            BTreeSet::from_iter(locations.clone().map(|location| location.machine_id)).len(),
            BTreeSet::from_iter(locations.clone().map(|location| location.member_id)).len().min(2),
            locations.clone().filter(|location| location.is_storage).count(),
            BTreeSet::from_iter(locations.map(|location| location.site_id)).len(),
        ]
    }

    #[test]
    fn desired_holders_are_a_local_optimum_that_no_change_of_load_moves() {
        let rng = &mut StdRng::seed_from_u64(1);
        let device_ids: Vec<_> = (0..8).map(|_| SigningKey::generate(rng).device_id()).collect();
        let file_id =
            FileKey::generate(rng).compute_file_id(ShareNumber { device: device_ids[0], run_id: 0, counter: 0 });
        for _ in 0..1000 {
            let draw_location = |&device_id| {
                let location = Location {
                    machine_id: Some(MachineId::from_bytes([rng.random_range(0..12); 32])),
                    member_id: Some(MemberId::from_founder(device_ids[rng.random_range(0..3)])),
                    site_id: Some(SiteId::from_name(&rng.random_range(0..3).to_string())),
                    is_storage: rng.random_bool(0.3),
                    accepts_connections: true,
                    is_outdated: false,
                };
                (device_id, location)
            };
            let mut planner = PlacementPlanner::default();
            planner.locations.extend(device_ids.iter().map(draw_location));
            planner.locations.sort_by_key(|&(device_id, _)| device_id);
            planner.summarize_locations();
            let (copy_count, holder_count) = (rng.random_range(2..5), rng.random_range(1..6));
            let holders: Vec<_> = device_ids.sample(rng, holder_count).copied().collect();
            let mut plan_holders = |holders: &[DeviceId]| {
                let others = device_ids.iter().filter(|device_id| !holders.contains(device_id));
                let candidates =
                    &Vec::from_iter(others.map(|&id| Candidate { fetch_count: rng.random(), ..Candidate::new(id) }));
                let priority = Priority::Location;
                let placement =
                    Placement { file_id, priority, copy_count, holders, movable_holders: holders, candidates };
                planner.compute_desired_holders(placement)
            };
            let desired = plan_holders(&holders);
            let score = score_holders(&planner, &desired);
            let expected_count = copy_count.min(score_holders(&planner, &device_ids)[0]);
            assert_eq!((desired.len(), score[0]), (expected_count, expected_count));
            assert_eq!(plan_holders(&desired), desired);
            // A file with too few copies releases no pin, so none of its pins moves.
            if expected_count < copy_count {
                assert_eq!(desired.iter().filter(|id| holders.contains(id)).count(), planner.count_machines(&holders));
                continue;
            }
            for (index, &device_id) in (0..desired.len()).flat_map(|index| device_ids.iter().map(move |id| (index, id)))
            {
                let mut alternative = desired.clone();
                alternative[index] = device_id;
                assert!(score_holders(&planner, &alternative) <= score);
            }
        }
    }
}
