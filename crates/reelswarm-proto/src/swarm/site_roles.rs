//! A coordinator's choice of importers and neighbours among the fetchers of its site. It sends no message.
//!
//! The site is a group that imports each stripe once, and so is each zone in it. One rule fills both roles: the stripes
//! are spread over the group's fastest members, by their `import_weight`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use reelswarm_crypto::DeviceId;

use super::message::{MAX_IMPORT_WEIGHT, MIN_IMPORT_WEIGHT};
use super::piece_set::{STRIPE_COUNT, Stripes};
use super::profile::{Profile, RateLevel, ZoneId, get_prefix};

/// A stripe moves only if that divides its importer's stripes per weight by more than this.
const MIN_REASSIGNMENT_GAIN: f64 = 1.2;

/// A zone under this part of the size of the median member's zone is likely to have a narrow uplink, such as a desk switch.
/// It gets few stripes of the site, and supplies no other zone.
const SMALL_ZONE_DIVISOR: usize = 2;
const SMALL_ZONE_WEIGHT: u8 = 20;
/// Its importers have one supplier for each stripe, and this many more. One busy sender alone cannot keep a stripe going.
const SPARE_SUPPLIER_COUNT: usize = 2;

type Importers = [Option<DeviceId>; STRIPE_COUNT];

#[derive(Clone, Copy, PartialEq)]
pub struct Member {
    pub import_weight: u8,
    pub profile: Profile,
    pub lagging_stripes: Stripes,
    pub needs_suppliers: bool,
}

/// The stripes that a fetcher imports for its site, and for its zone.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Duties {
    pub zone: ZoneId,
    pub site_stripes: Stripes,
    pub zone_stripes: Stripes,
}

impl Duties {
    pub fn is_importer(self) -> bool {
        self.site_stripes != Stripes::NONE || self.zone_stripes != Stripes::NONE
    }
}

#[derive(Default)]
pub struct SiteRoles {
    members: BTreeMap<DeviceId, Member>,
    site_importers: Importers,
    /// For each stripe, the fastest importer that has left, and its rate. It has probably finished.
    predecessors: [Option<(RateLevel, DeviceId)>; STRIPE_COUNT],
    /// Empty while all members are in one zone.
    zone_importers: BTreeMap<ZoneId, Importers>,
    large_zones: BTreeSet<ZoneId>,
    /// For each stripe, the importers that supply each other, in the order in which a piece should reach them.
    backbones: [Vec<DeviceId>; STRIPE_COUNT],
    has_changed: bool,
}

impl SiteRoles {
    pub fn members(&self) -> &BTreeMap<DeviceId, Member> {
        &self.members
    }

    pub fn site_importers(&self) -> &Importers {
        &self.site_importers
    }

    pub fn iterate_importers(&self) -> impl Iterator<Item = DeviceId> {
        self.zone_importers.values().chain([&self.site_importers]).flatten().flatten().copied()
    }

    pub fn has_zones(&self) -> bool {
        !self.zone_importers.is_empty()
    }

    pub fn insert_member(&mut self, device: DeviceId, member: Member) {
        self.has_changed |= self.members.insert(device, member) != Some(member);
    }

    pub fn remove_member(&mut self, device: DeviceId) {
        let Some(member) = self.members.remove(&device) else { return };
        self.has_changed = true;
        for stripe in get_stripes(&self.site_importers, device).iterate_indexes() {
            self.predecessors[stripe] = self.predecessors[stripe].max(Some((member.profile.proven_rate, device)));
        }
    }

    pub fn set_zone(&mut self, device: DeviceId, zone: ZoneId) {
        self.members.entry(device).and_modify(|member| member.profile.zone = zone);
        self.has_changed = true;
    }

    pub fn get_duties(&self, device: DeviceId) -> Duties {
        let zone = self.members.get(&device).map_or(ZoneId::REST, |member| member.profile.zone);
        let zone_stripes = self.zone_importers.get(&zone).map(|importers| get_stripes(importers, device));
        Duties {
            zone,
            site_stripes: get_stripes(&self.site_importers, device),
            zone_stripes: zone_stripes.unwrap_or_default(),
        }
    }

    /// Returns the members that a device with `profile` should exchange all pieces with: those of its zone that can keep
    /// up with it.
    pub fn iterate_equals(&self, profile: Profile) -> impl Iterator<Item = DeviceId> {
        let is_equal = move |other: Profile| other.zone == profile.zone && !other.is_slower_than(profile.proven_rate);
        self.members.iter().filter(move |(_, member)| is_equal(member.profile)).map(|(device, _)| *device)
    }

    pub fn sample_neighbours(
        &self,
        device: DeviceId,
        profile: Profile,
        count: usize,
        rng: &mut StdRng,
    ) -> Vec<DeviceId> {
        self.iterate_equals(profile).filter(|other| *other != device).sample(rng, count)
    }

    /// Returns the faster devices that imported `stripes` before `device`. What they have need not enter the site again.
    pub fn iterate_predecessors(&self, device: DeviceId, stripes: Stripes) -> impl Iterator<Item = DeviceId> {
        let is_faster = move |rate| self.members.get(&device).is_some_and(|member| member.profile.is_slower_than(rate));
        let predecessors = stripes.iterate_indexes().filter_map(|stripe| self.predecessors[stripe]);
        predecessors.filter(move |(rate, _)| is_faster(*rate)).map(|(_, predecessor)| predecessor)
    }

    /// Returns the members of other zones from which `device` gets its stripes.
    ///
    /// An importer in the backbone has three that precede it. So the fast importers are connected without the slow ones,
    /// and a piece reaches `n` zones in about `log2(n)` steps. Any other has a few arbitrary members of the large zones.
    pub fn list_suppliers(&self, device: DeviceId, stripes: Stripes) -> BTreeSet<DeviceId> {
        let (mut suppliers, mut extra_count) = (BTreeSet::new(), 0);
        for backbone in stripes.iterate_indexes().map(|stripe| &self.backbones[stripe]) {
            match backbone.iter().position(|importer| *importer == device) {
                None => extra_count += 1,
                Some(0) => {}
                Some(index) => {
                    suppliers.extend([index - 1, index.saturating_sub(2), (index - 1) / 2].map(|index| backbone[index]))
                }
            }
        }
        if self.members.get(&device).is_some_and(|member| member.needs_suppliers) {
            extra_count = STRIPE_COUNT;
        }
        if extra_count > 0
            && let Some(importer) = self.members.get(&device)
        {
            let is_able = |member: &Member| {
                member.import_weight > MIN_IMPORT_WEIGHT
                    && member.profile.zone != importer.profile.zone
                    && self.large_zones.contains(&member.profile.zone)
            };
            let mut candidates =
                Vec::from_iter(self.members.iter().filter(|(_, member)| is_able(member)).map(|(other, _)| *other));
            // The order depends only on the pair, so the choice changes little when members come and go.
            let to_number = |device| u32::from_le_bytes(get_prefix(device));
            candidates.sort_by_cached_key(|other| mix_bits(to_number(*other), to_number(device)));
            suppliers.extend(candidates.into_iter().take(extra_count + SPARE_SUPPLIER_COUNT));
            if suppliers.is_empty() {
                suppliers.extend(stripes.iterate_indexes().filter_map(|stripe| self.site_importers[stripe]));
            }
        }
        suppliers
    }

    /// Returns whether an importer of the site has changed.
    pub fn assign_importers(&mut self) -> bool {
        if !std::mem::take(&mut self.has_changed) {
            return false;
        }
        let previous_importers = self.site_importers;
        let mut zones = BTreeMap::<ZoneId, BTreeMap<DeviceId, Member>>::new();
        for (device, member) in &self.members {
            zones.entry(member.profile.zone).or_default().insert(*device, *member);
        }
        let mut sizes = Vec::from_iter(self.members.values().map(|member| zones[&member.profile.zone].len()));
        sizes.sort_unstable();
        let usual_size = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        let mut candidates = self.members.clone();
        let mut rates = Vec::from_iter(self.members.values().map(|member| member.profile.possible_rate));
        rates.sort_unstable();
        for Member { import_weight, profile, .. } in candidates.values_mut() {
            // A fast machine may have joined a zone by mistake, and has no other way to prove its rate.
            if is_small_zone(zones[&profile.zone].len(), usual_size)
                && !profile.proven_rate.is_above(rates[rates.len() / 2])
            {
                *import_weight = (*import_weight).min(SMALL_ZONE_WEIGHT);
            }
        }
        spread_stripes(&mut self.site_importers, &candidates, Stripes::ALL);
        if zones.len() == 1 {
            zones.clear();
        }
        self.zone_importers.retain(|zone, _| zones.contains_key(zone));
        for (zone, members) in &zones {
            let (importers, mut free_stripes) = (self.zone_importers.entry(*zone).or_default(), Stripes::NONE);
            for (stripe, site_importer) in self.site_importers.into_iter().enumerate() {
                match site_importer.filter(|device| members.contains_key(device)) {
                    Some(device) => importers[stripe] = Some(device),
                    None => free_stripes.0 |= 1 << stripe,
                }
            }
            spread_stripes(importers, members, free_stripes);
        }
        self.large_zones = zones
            .iter()
            .filter(|(_, members)| !is_small_zone(members.len(), usual_size))
            .map(|(zone, _)| *zone)
            .collect();
        let top_rate = find_top_rate(&self.members);
        for (stripe, order) in self.backbones.iter_mut().enumerate() {
            *order = self.zone_importers.values().filter_map(|importers| importers[stripe]).collect();
            order.sort_by_cached_key(|device| {
                let Member { import_weight, profile, .. } = self.members[device];
                Reverse((
                    self.site_importers[stripe] == Some(*device),
                    import_weight > MIN_IMPORT_WEIGHT,
                    !profile.is_slower_than(top_rate),
                    zones[&profile.zone].len().ilog2(),
                    // Each stripe has another order, so every zone exports about one copy.
                    mix_bits(profile.zone.0, stripe as u32),
                ))
            });
            let is_in_backbone = |device: &DeviceId| {
                let Member { import_weight, profile, .. } = self.members[device];
                import_weight > MIN_IMPORT_WEIGHT && !is_small_zone(zones[&profile.zone].len(), usual_size)
            };
            order.truncate(order.iter().rposition(is_in_backbone).map_or(order.len(), |index| index + 1));
        }
        self.site_importers != previous_importers
    }
}

/// Returns an arbitrary rank, which is the same at each call.
fn mix_bits(first: u32, second: u32) -> u64 {
    let mut hasher = DefaultHasher::new();
    (first, second).hash(&mut hasher);
    hasher.finish()
}

fn is_small_zone(size: usize, usual_size: usize) -> bool {
    size * SMALL_ZONE_DIVISOR < usual_size
}

fn get_stripes(importers: &Importers, device: DeviceId) -> Stripes {
    Stripes::from_fn(|stripe| importers[stripe] == Some(device))
}

/// Returns the highest proven rate of the members that are fit to import.
fn find_top_rate(members: &BTreeMap<DeviceId, Member>) -> RateLevel {
    let fit_members = members.values().filter(|member| member.import_weight > MIN_IMPORT_WEIGHT);
    fit_members.map(|member| member.profile.proven_rate).max().unwrap_or_default()
}

/// Spreads `stripes` over the fastest of `members` in proportion to their weights, moving as few as possible. A member
/// loses its stripes once it is known to be slower, and takes those of another once it has proven that it is not.
fn spread_stripes(importers: &mut Importers, members: &BTreeMap<DeviceId, Member>, stripes: Stripes) {
    let top_rate = find_top_rate(members);
    // A device of an earlier release never proves a rate. Unless the rates differ, it takes its share of the stripes.
    let has_one_class = !members.values().any(|member| member.profile.is_slower_than(top_rate));
    for stripe in stripes.iterate_indexes() {
        let compute_load = |device: DeviceId, member: &Member, added_count: u32| {
            let stripe_count = get_stripes(importers, device).0.count_ones() + added_count;
            let weight = f64::from(member.import_weight.clamp(1, MAX_IMPORT_WEIGHT)) / f64::from(MAX_IMPORT_WEIGHT);
            f64::from(stripe_count) / weight
        };
        // Only as an importer does a fast member get enough pieces to prove its rate, so a small lead earns it a stripe.
        let challenger = members
            .iter()
            .filter(|(device, member)| {
                member.import_weight == MAX_IMPORT_WEIGHT && get_stripes(importers, **device) == Stripes::NONE
            })
            .max_by_key(|(_, member)| member.profile.proven_rate);
        if let Some(((device, challenger), current)) =
            challenger.zip(importers[stripe].and_then(|device| members.get(&device)))
            && challenger.profile.proven_rate.is_above(current.profile.possible_rate)
            && !challenger.profile.proven_rate.is_far_below(top_rate)
        {
            importers[stripe] = Some(*device);
            continue;
        }
        let current = importers[stripe].and_then(|device| {
            let member = members.get(&device).filter(|member| !member.profile.is_slower_than(top_rate))?;
            Some((compute_load(device, member, 0), device))
        });
        if current.is_some_and(|(load, _)| load <= MIN_REASSIGNMENT_GAIN) {
            continue;
        }
        let able_members = members.iter().filter(|(_, member)| {
            !member.profile.proven_rate.is_far_below(top_rate) || (member.profile == Profile::UNKNOWN && has_one_class)
        });
        let others =
            able_members.map(|(device, member)| (compute_load(*device, member, 1) * MIN_REASSIGNMENT_GAIN, *device));
        let importer = current.into_iter().chain(others).min_by(|first, second| first.0.total_cmp(&second.0));
        importers[stripe] = importer.map(|(_, device)| device);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn to_device(index: usize) -> DeviceId {
        DeviceId::from_bytes([index as u8; 32])
    }

    pub fn create_member(zone: u32, rate_level: u8) -> Member {
        let (zone, rate) = (ZoneId(zone), RateLevel(rate_level));
        let profile = Profile { zone, proven_rate: rate, possible_rate: rate, ..Profile::UNKNOWN };
        Member { import_weight: MAX_IMPORT_WEIGHT, profile, lagging_stripes: Stripes::NONE, needs_suppliers: false }
    }

    /// The members arrive one after another.
    pub fn create_roles(members: impl IntoIterator<Item = Member>) -> SiteRoles {
        let mut roles = SiteRoles::default();
        for (index, member) in members.into_iter().enumerate() {
            roles.insert_member(to_device(index), member);
            roles.assign_importers();
        }
        roles
    }

    #[test]
    fn fast_member_takes_every_stripe_and_keeps_them_from_one_that_has_proven_nothing() {
        let newcomer = Member { profile: Profile::UNKNOWN, ..create_member(0, 0) };
        let roles = create_roles([create_member(0, 100); 10].into_iter().chain([create_member(0, 110), newcomer]));
        assert_eq!(roles.get_duties(to_device(10)).site_stripes, Stripes::ALL);
    }

    #[test]
    fn members_without_a_profile_share_the_stripes_of_the_only_one_that_has_a_rate() {
        let earlier_release = Member { profile: Profile::UNKNOWN, ..create_member(0, 0) };
        let roles = create_roles([create_member(0, 100)].into_iter().chain([earlier_release; 9]));
        assert_eq!(BTreeSet::from(*roles.site_importers()).len(), STRIPE_COUNT);
    }

    #[test]
    fn each_zone_imports_each_stripe_once_over_a_path_from_the_importer_of_the_site() {
        let zone_sizes = [20, 14, 12, 12].into_iter().chain([3; 20]).chain([1]);
        let members = zone_sizes.zip(0..).flat_map(|(size, zone)| vec![create_member(zone, 100); size]);
        let roles = create_roles(Vec::from_iter(members).into_iter().rev());
        for stripe in 0..STRIPE_COUNT {
            let is_importer = |device: &DeviceId| roles.get_duties(*device).zone_stripes.contains_piece(stripe as u32);
            let importers = Vec::from_iter(roles.members().keys().copied().filter(is_importer));
            let mut zones = BTreeSet::from([roles.get_duties(roles.site_importers()[stripe].unwrap()).zone]);
            for device in importers.iter().cycle().take(4 * importers.len()) {
                let suppliers = roles.list_suppliers(*device, Stripes(1 << stripe));
                if suppliers.iter().any(|supplier| zones.contains(&roles.get_duties(*supplier).zone)) {
                    zones.insert(roles.get_duties(*device).zone);
                }
            }
            assert_eq!((importers.len(), zones.len()), (25, 25), "stripe={stripe}");
        }
    }
}
