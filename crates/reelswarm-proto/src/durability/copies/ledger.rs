//! The only judgement of free space (invariant I14): whether bytes fit, and which copies have to go for them.
//!
//! Every copy and every staged output counts with its full size from its reservation. The ledger compares that sum with
//! the *capacity*: the free bytes plus those that the copies and outputs occupy. Only other data changes the capacity,
//! so a preallocation, a transfer or a deletion between two measurements is neither missed nor counted twice.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{FileId, MAX_FILE_BYTES};

use super::pending_frees::PendingFrees;
use crate::error::ReplicaError;

/// The reserve is half of the capacity, within these percentages of the volume. A fixed percentage would either leave
/// an empty workstation too little for a fetch, or refuse every replica on a disk that the user's files mostly fill.
const MIN_RESERVE_PERCENT: u64 = 2;
const MAX_RESERVE_PERCENT: u64 = 20;
const MAX_STORAGE_RESERVE_PERCENT: u64 = 5;
/// Of the smallest reserve, a fetch or share leaves this much to the entry database and the copies' metadata.
const MAX_FLOOR_BYTES: u64 = 256 << 20;
/// A new replica leaves this fraction of the reserve in addition, so that a small write does not start its handover.
const HYSTERESIS_DIVISOR: u64 = 8;
/// Where a deletion may free nothing, a reservation evicts at most this fraction of its bytes between two measurements.
const EVICTION_STEP_DIVISOR: u64 = 4;
/// The files that a fetch creates: the staging directory, the output and its record, and one for the entry database.
const RESERVATION_INODE_COUNT: u64 = 4;

/// One measurement of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolumeSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// The part of the sizes of this device's copies and staged outputs that is already missing from `free_bytes`.
    pub allocated_bytes: u64,
    /// The total, since the start of the process, of the bytes that deletions of copies have not freed at once.
    pub unfreed_bytes: u64,
    /// The file system has snapshots, or frees blocks some time after a deletion.
    pub may_delay_frees: bool,
    /// `u64::MAX` if the file system has no such limit.
    pub free_inode_count: u64,
}

impl VolumeSpace {
    pub const fn new_empty(total_bytes: u64) -> Self {
        let (unfreed_bytes, may_delay_frees, free_inode_count) = (0, false, u64::MAX);
        Self {
            total_bytes,
            free_bytes: total_bytes,
            allocated_bytes: 0,
            unfreed_bytes,
            may_delay_frees,
            free_inode_count,
        }
    }

    pub(super) fn get_capacity(self) -> u64 {
        self.free_bytes.saturating_add(self.allocated_bytes)
    }
}

/// What a reservation covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpacePurpose {
    /// The ciphertext of a replica or a `seed`. Only this purpose must leave the whole reserve.
    Store,
    /// That of a repair that has found no other room. It must leave half of the reserve.
    Repair,
    /// That of a removed device's upload, which is the file's only copy. It must leave the smallest reserve.
    Rescue,
    /// That of the user's share.
    Share,
    /// Only an output, on the store's volume.
    Fetch,
    /// Only an output, on another volume.
    FetchToVolume { volume_id: u64, space: VolumeSpace },
}

impl SpacePurpose {
    pub fn is_output(self) -> bool {
        matches!(self, Self::Fetch | Self::FetchToVolume { .. })
    }

    fn is_own_work(self) -> bool {
        !matches!(self, Self::Store | Self::Repair | Self::Rescue)
    }
}

/// Protects a copy from eviction, and holds the space of its plaintext, until it is given to `Replica::release_lease`.
#[derive(Debug)]
#[must_use]
pub struct SpaceLease {
    pub(super) file_id: FileId,
    size_bytes: u64,
    pub(super) purpose: SpacePurpose,
}

/// A copy that may be deleted.
pub(super) struct Candidate {
    pub file_id: FileId,
    pub size_bytes: u64,
    /// It is retracted, and cannot be fetched again, so it goes only to restore the smallest reserve.
    pub is_retained: bool,
    /// Peers are downloading it. If a fetch or share has pushed it into the reserve, it stays until they finish,
    /// or they would need a more distant source.
    pub is_served: bool,
}

/// The copies to delete for a reservation.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct EvictionPlan {
    pub file_ids: Vec<FileId>,
    /// The reservation has to be repeated after the next measurement, which shows whether the deletions freed space.
    pub is_partial: bool,
}

/// The total size of copies above which a candidate of each kind is deleted.
struct EvictionLimits {
    cached_bytes: u64,
    served_bytes: u64,
    retained_bytes: u64,
}

#[derive(Clone, Copy)]
struct Volume {
    total_bytes: u64,
    /// The capacity without the reserved outputs. It is negative if other data has taken their space.
    copy_capacity_bytes: i128,
}

impl Volume {
    fn new(space: VolumeSpace, output_bytes: u64) -> Self {
        let capacity_bytes = i128::from(space.get_capacity());
        Self { total_bytes: space.total_bytes, copy_capacity_bytes: capacity_bytes - i128::from(output_bytes) }
    }

    fn get_min_reserve(self) -> u64 {
        self.total_bytes / 100 * MIN_RESERVE_PERCENT
    }

    fn get_floor(self) -> u64 {
        self.get_min_reserve().min(MAX_FLOOR_BYTES)
    }

    /// Returns the total size of copies that leaves `margin_bytes` free.
    fn get_limit(self, margin_bytes: u64) -> u64 {
        (self.copy_capacity_bytes - i128::from(margin_bytes)).clamp(0, u64::MAX.into()) as u64
    }
}

pub(super) struct SpaceLedger {
    quota_bytes: u64,
    max_reserve_percent: u64,
    /// Its capacity includes the pending frees.
    volume: Volume,
    pending_frees: PendingFrees,
    may_delay_frees: bool,
    free_inode_count: u64,
    /// The capacity for copies after the last reservation of a fetch or share. Other data has taken any loss since.
    leased_capacity_bytes: Option<i128>,
    copy_bytes: u64,
    /// The reserved plaintext by volume ID. `None` is the store's volume.
    output_bytes: BTreeMap<Option<u64>, u64>,
}

impl SpaceLedger {
    pub fn new(quota_bytes: Option<u64>, space: VolumeSpace, copy_bytes: u64) -> Self {
        Self {
            pending_frees: PendingFrees::new(space),
            may_delay_frees: space.may_delay_frees,
            free_inode_count: space.free_inode_count,
            leased_capacity_bytes: None,
            quota_bytes: quota_bytes.unwrap_or(u64::MAX),
            max_reserve_percent: MAX_RESERVE_PERCENT,
            volume: Volume::new(space, 0),
            copy_bytes,
            output_bytes: BTreeMap::new(),
        }
    }

    pub fn copy_bytes(&self) -> u64 {
        self.copy_bytes
    }

    pub fn is_over_quota(&self) -> bool {
        self.copy_bytes > self.quota_bytes
    }

    pub fn set_storage_role(&mut self, is_storage: bool) {
        self.max_reserve_percent = if is_storage { MAX_STORAGE_RESERVE_PERCENT } else { MAX_RESERVE_PERCENT };
    }

    pub fn record_measurement(&mut self, space: VolumeSpace, now: Duration) {
        self.pending_frees.record_measurement(space, now);
        self.volume = Volume::new(space, self.get_output_bytes(None));
        self.volume.copy_capacity_bytes += i128::from(self.pending_frees.get_pending_bytes());
        (self.may_delay_frees, self.free_inode_count) = (space.may_delay_frees, space.free_inode_count);
    }

    pub fn add_copy(&mut self, size_bytes: u64) {
        self.copy_bytes += size_bytes;
    }

    pub fn remove_copy(&mut self, size_bytes: u64) {
        self.copy_bytes -= size_bytes;
        self.free_inode_count = self.free_inode_count.saturating_add(1);
    }

    /// [`Self::plan_reservation`] must have accepted the same arguments.
    pub fn create_lease(&mut self, file_id: FileId, size_bytes: u64, purpose: SpacePurpose) -> SpaceLease {
        if let Some(output_bytes) = self.find_output_bytes(purpose) {
            *output_bytes += size_bytes;
        }
        self.volume = self.project_volume(size_bytes, purpose);
        if purpose.is_own_work() {
            self.leased_capacity_bytes = Some(self.volume.copy_capacity_bytes);
        }
        SpaceLease { file_id, size_bytes, purpose }
    }

    /// The output now counts as other data. The next measurement shows whether it was published.
    pub fn release_lease(&mut self, lease: SpaceLease) {
        if let Some(output_bytes) = self.find_output_bytes(lease.purpose) {
            *output_bytes -= lease.size_bytes;
        }
    }

    /// Returns the total size of copies above which cache is evicted and pins are handed over.
    pub fn get_copy_limit(&self) -> u64 {
        self.volume.get_limit(self.get_reserve(self.volume)).min(self.quota_bytes)
    }

    fn has_other_data_grown(&self, earlier_capacity_bytes: i128) -> bool {
        let tolerance_bytes = self.get_reserve(self.volume) / HYSTERESIS_DIVISOR;
        self.volume.copy_capacity_bytes + i128::from(tolerance_bytes) < earlier_capacity_bytes
    }

    /// Returns the total size of copies up to which replicas are accepted.
    pub fn get_admission_limit(&self) -> u64 {
        self.volume.get_limit(self.get_admission_margin(self.volume)).min(self.quota_bytes)
    }

    /// Returns the total size of copies up to which [`SpacePurpose::Repair`] is accepted.
    pub fn get_repair_limit(&self) -> u64 {
        self.volume.get_limit(self.get_repair_margin(self.volume)).min(self.quota_bytes)
    }

    /// Returns the copies to delete for a reservation, which includes the ciphertext if `is_new_copy`. Nothing is
    /// evicted for a reservation that cannot fit. `list_candidates` returns the least valuable copy first.
    pub fn plan_reservation(
        &self,
        size_bytes: u64,
        is_new_copy: bool,
        purpose: SpacePurpose,
        list_candidates: impl Fn() -> Vec<Candidate>,
        now: Duration,
    ) -> Result<EvictionPlan, ReplicaError> {
        if size_bytes > MAX_FILE_BYTES {
            return Err(ReplicaError::FileTooLarge { size_bytes });
        }
        if let SpacePurpose::FetchToVolume { volume_id, space } = purpose {
            let volume = Volume::new(space, self.get_output_bytes(Some(volume_id)));
            let available_bytes = volume.get_limit(volume.get_floor());
            if size_bytes > available_bytes {
                return Err(ReplicaError::OutputVolumeFull { needed_bytes: size_bytes, available_bytes });
            }
        }
        if !is_new_copy && purpose != SpacePurpose::Fetch {
            return Ok(EvictionPlan::default());
        }
        let (volume, is_own_work) = (self.project_volume(size_bytes, purpose), purpose.is_own_work());
        let (new_bytes, margin_bytes) = (if is_new_copy { size_bytes } else { 0 }, self.get_admission_margin(volume));
        let mut limits = self.get_eviction_limits(volume, margin_bytes);
        if !is_own_work {
            // Another member must not be able to end a grace period by sharing large files.
            (limits.served_bytes, limits.retained_bytes) = (limits.cached_bytes, u64::MAX);
        }
        let (mut evictions, copy_bytes) = select_evictions(self.copy_bytes + new_bytes, limits, &list_candidates);
        if is_new_copy && copy_bytes > self.quota_bytes {
            let (missing_bytes, quota_bytes) = (copy_bytes - self.quota_bytes, self.quota_bytes);
            return Err(ReplicaError::QuotaExceeded { size_bytes, missing_bytes, quota_bytes });
        }
        let margin_bytes = match purpose {
            SpacePurpose::Store => margin_bytes,
            SpacePurpose::Repair => self.get_repair_margin(volume),
            SpacePurpose::Rescue => volume.get_min_reserve(),
            _ => volume.get_floor(),
        };
        let kept_bytes = copy_bytes - new_bytes;
        let needed_bytes = new_bytes + if purpose == SpacePurpose::Fetch { size_bytes } else { 0 };
        let available_bytes = self.volume.get_limit(margin_bytes).saturating_sub(kept_bytes);
        if needed_bytes > available_bytes {
            return Err(ReplicaError::VolumeFull { needed_bytes, available_bytes, margin_bytes });
        }
        self.add_inode_evictions(&mut evictions, list_candidates);
        let margin_bytes = margin_bytes.min(self.get_repair_margin(volume));
        self.limit_evictions(evictions, needed_bytes, margin_bytes, is_own_work, now)
    }

    fn add_inode_evictions(&self, evictions: &mut Vec<Candidate>, list_candidates: impl Fn() -> Vec<Candidate>) {
        let missing_count = RESERVATION_INODE_COUNT.saturating_sub(self.free_inode_count) as usize;
        if evictions.len() < missing_count {
            let mut candidates = list_candidates();
            candidates.retain(|candidate| {
                !candidate.is_retained && evictions.iter().all(|other| other.file_id != candidate.file_id)
            });
            evictions.extend(candidates.into_iter().take(missing_count - evictions.len()));
        }
    }

    /// If `needed_bytes` fit only into the space of `evictions`, takes those in steps, and stops once a step has freed
    /// nothing. Otherwise a fetch under a snapshot would evict all cache and then fail.
    fn limit_evictions(
        &self,
        mut evictions: Vec<Candidate>,
        needed_bytes: u64,
        margin_bytes: u64,
        is_own_work: bool,
        now: Duration,
    ) -> Result<EvictionPlan, ReplicaError> {
        let pending_bytes = self.pending_frees.get_pending_bytes();
        let available_bytes = self.volume.get_limit(margin_bytes + pending_bytes);
        let missing_bytes = (self.copy_bytes + needed_bytes).saturating_sub(available_bytes).min(needed_bytes);
        let step_bytes = missing_bytes.min(needed_bytes.div_ceil(EVICTION_STEP_DIVISOR));
        if missing_bytes > 0 && pending_bytes >= step_bytes {
            return Err(match is_own_work && self.pending_frees.is_free_expected(now) {
                true => ReplicaError::EvictionPending,
                false => ReplicaError::SpaceNotFreed { needed_bytes, pending_bytes },
            });
        }
        let is_partial = missing_bytes > 0 && is_own_work && self.may_delay_frees && !evictions.is_empty();
        if is_partial {
            let mut deleted_bytes = pending_bytes;
            evictions.retain(|candidate| {
                deleted_bytes += candidate.size_bytes;
                deleted_bytes - candidate.size_bytes < step_bytes
            });
        }
        Ok(EvictionPlan { file_ids: evictions.iter().map(|candidate| candidate.file_id).collect(), is_partial })
    }

    /// Returns the copies to delete because the quota was lowered or other data has grown.
    pub fn plan_evictions(&self, list_candidates: impl FnOnce() -> Vec<Candidate>) -> Vec<FileId> {
        let reserve_bytes = self.get_reserve(self.volume);
        let mut limits = self.get_eviction_limits(self.volume, reserve_bytes);
        // Another program that writes into the reserve does not wait for uploads to end.
        if self.leased_capacity_bytes.is_none_or(|leased_bytes| self.has_other_data_grown(leased_bytes)) {
            limits.served_bytes = limits.cached_bytes;
        }
        select_evictions(self.copy_bytes, limits, list_candidates).0.iter().map(|candidate| candidate.file_id).collect()
    }

    fn get_eviction_limits(&self, volume: Volume, margin_bytes: u64) -> EvictionLimits {
        let retained_bytes = volume.get_limit(volume.get_min_reserve());
        let cached_bytes = volume.get_limit(margin_bytes).min(self.quota_bytes);
        EvictionLimits { cached_bytes, served_bytes: retained_bytes.min(self.quota_bytes), retained_bytes }
    }

    fn get_reserve(&self, volume: Volume) -> u64 {
        (volume.get_limit(0) / 2).clamp(volume.get_min_reserve(), volume.total_bytes / 100 * self.max_reserve_percent)
    }

    fn get_repair_margin(&self, volume: Volume) -> u64 {
        (self.get_reserve(volume) / 2).max(volume.get_min_reserve())
    }

    fn get_admission_margin(&self, volume: Volume) -> u64 {
        let reserve_bytes = self.get_reserve(volume);
        reserve_bytes + reserve_bytes / HYSTERESIS_DIVISOR
    }

    /// Returns the store's volume after the plaintext of a reservation is written.
    fn project_volume(&self, size_bytes: u64, purpose: SpacePurpose) -> Volume {
        let output_bytes = if purpose == SpacePurpose::Fetch { size_bytes } else { 0 };
        Volume { copy_capacity_bytes: self.volume.copy_capacity_bytes - i128::from(output_bytes), ..self.volume }
    }

    fn get_output_bytes(&self, volume_id: Option<u64>) -> u64 {
        self.output_bytes.get(&volume_id).copied().unwrap_or(0)
    }

    fn find_output_bytes(&mut self, purpose: SpacePurpose) -> Option<&mut u64> {
        let volume_id = match purpose {
            SpacePurpose::Store | SpacePurpose::Repair | SpacePurpose::Rescue | SpacePurpose::Share => return None,
            SpacePurpose::Fetch => None,
            SpacePurpose::FetchToVolume { volume_id, .. } => Some(volume_id),
        };
        Some(self.output_bytes.entry(volume_id).or_default())
    }
}

/// Returns the candidates that bring `copy_bytes` down to their limit, and the bytes that remain.
fn select_evictions(
    mut copy_bytes: u64,
    limits: EvictionLimits,
    list_candidates: impl FnOnce() -> Vec<Candidate>,
) -> (Vec<Candidate>, u64) {
    // A deferred eviction counts as done, so that no more valuable copy is deleted instead.
    let (mut evictions, mut deferred_bytes) = (Vec::new(), 0);
    for candidate in (copy_bytes > limits.cached_bytes).then(list_candidates).unwrap_or_default() {
        let limit = if candidate.is_retained { limits.retained_bytes } else { limits.cached_bytes };
        if copy_bytes - deferred_bytes <= limit {
            continue;
        }
        if candidate.is_served && copy_bytes <= limits.served_bytes {
            deferred_bytes += candidate.size_bytes;
        } else {
            copy_bytes -= candidate.size_bytes;
            evictions.push(candidate);
        }
    }
    (evictions, copy_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE_ID: FileId = FileId::from_bytes([1; FileId::LENGTH]);
    const NOW: Duration = Duration::ZERO;

    fn plan_reservation(
        ledger: &SpaceLedger,
        size_bytes: u64,
        purpose: SpacePurpose,
        list_candidates: impl Fn() -> Vec<Candidate>,
    ) -> Result<Vec<FileId>, ReplicaError> {
        Ok(ledger.plan_reservation(size_bytes, true, purpose, list_candidates, NOW)?.file_ids)
    }

    #[test]
    fn reserve_is_proportional_from_small_volumes_to_large_ones() {
        for unit_bytes in [1 << 20, 1 << 40] {
            for (is_storage, free_percent, expected_percent) in
                [(false, 100, 80), (false, 30, 15), (false, 10, 5), (false, 3, 1), (false, 1, 0), (true, 100, 95)]
            {
                let space =
                    VolumeSpace { free_bytes: free_percent * unit_bytes, ..VolumeSpace::new_empty(100 * unit_bytes) };
                let mut ledger = SpaceLedger::new(None, space, 0);
                ledger.set_storage_role(is_storage);
                assert_eq!(ledger.get_copy_limit(), expected_percent * unit_bytes, "{space:?}");
            }
        }
        let unlimited = VolumeSpace { free_bytes: u64::MAX, allocated_bytes: 1, ..VolumeSpace::new_empty(0) };
        assert_eq!(SpaceLedger::new(None, unlimited, 1).get_admission_limit(), u64::MAX);
    }

    #[test]
    fn reserved_bytes_count_once_whether_or_not_they_are_allocated() {
        for allocated_bytes in [0, 250, 600] {
            let mut ledger = SpaceLedger::new(None, VolumeSpace::new_empty(1000), 300);
            let _lease = ledger.create_lease(FILE_ID, 300, SpacePurpose::Fetch);
            let free_bytes = 1000 - allocated_bytes;
            ledger.record_measurement(VolumeSpace { free_bytes, allocated_bytes, ..VolumeSpace::new_empty(1000) }, NOW);
            let expected = ReplicaError::VolumeFull { needed_bytes: 382, available_bytes: 380, margin_bytes: 20 };
            assert_eq!(plan_reservation(&ledger, 191, SpacePurpose::Fetch, Vec::new), Err(expected));
            assert_eq!(plan_reservation(&ledger, 190, SpacePurpose::Fetch, Vec::new), Ok(Vec::new()));
        }
    }

    #[test]
    fn served_copy_is_evicted_only_for_a_replica_other_data_or_the_smallest_reserve() {
        let list_candidates = || {
            let candidate = Candidate { file_id: FILE_ID, size_bytes: 500, is_retained: false, is_served: true };
            let file_id = FileId::from_bytes([2; FileId::LENGTH]);
            let other_candidate = Candidate { file_id, size_bytes: 400, is_served: false, ..candidate };
            vec![candidate, other_candidate]
        };
        let mut ledger = SpaceLedger::new(None, VolumeSpace::new_empty(1000), 900);
        let _lease = ledger.create_lease(FILE_ID, 400, SpacePurpose::Share);
        assert_eq!(ledger.plan_evictions(list_candidates), []);
        assert_eq!(plan_reservation(&ledger, 40, SpacePurpose::Fetch, list_candidates), Ok(Vec::new()));
        assert_eq!(plan_reservation(&ledger, 41, SpacePurpose::Fetch, list_candidates), Ok(vec![FILE_ID]));
        assert_eq!(plan_reservation(&ledger, 1, SpacePurpose::Store, list_candidates), Ok(vec![FILE_ID]));
        for (free_bytes, expected) in [(90, &[][..]), (30, &[FILE_ID])] {
            ledger.record_measurement(
                VolumeSpace { free_bytes, allocated_bytes: 900, ..VolumeSpace::new_empty(1000) },
                NOW,
            );
            assert_eq!(ledger.plan_evictions(list_candidates), expected);
        }
    }

    #[test]
    fn concurrent_outputs_share_another_volume() {
        let mut ledger = SpaceLedger::new(None, VolumeSpace::new_empty(1 << 40), 0);
        let purpose = SpacePurpose::FetchToVolume { volume_id: 7, space: VolumeSpace::new_empty(1000) };
        let lease = ledger.create_lease(FILE_ID, 600, purpose);
        let expected = ReplicaError::OutputVolumeFull { needed_bytes: 600, available_bytes: 380 };
        assert_eq!(plan_reservation(&ledger, 600, purpose, Vec::new), Err(expected));
        ledger.release_lease(lease);
        assert_eq!(plan_reservation(&ledger, 600, purpose, Vec::new), Ok(Vec::new()));
    }
}
