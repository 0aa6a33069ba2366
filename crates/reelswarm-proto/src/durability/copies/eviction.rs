//! Ranks the copies for the [`SpaceLedger`](super::SpaceLedger), and carries out its decisions.

use std::collections::BTreeSet;
use std::time::Duration;

use reelswarm_crypto::FileId;

use super::ledger::{Candidate, EvictionPlan};
use super::state::EvictionClass;
use super::{Context, CopyState, CopyTable, SpaceLease, SpacePurpose, VolumeSpace};
use crate::error::ReplicaError;
use crate::sync::SyncState;

impl CopyTable {
    pub fn used_bytes(&self) -> u64 {
        self.ledger.copy_bytes()
    }

    pub fn handle_measurement(&mut self, space: VolumeSpace, now: Duration) {
        self.ledger.record_measurement(space, now);
        self.needs_limit_check = true;
    }

    pub fn set_served_copies(&mut self, file_ids: BTreeSet<FileId>) {
        self.served_ids = file_ids;
    }

    pub fn set_unconfirmed_copies(&mut self, file_ids: BTreeSet<FileId>) {
        self.unconfirmed_ids = file_ids;
    }

    pub fn reserve_space(
        &mut self,
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
        now: Duration,
    ) -> Result<SpaceLease, ReplicaError> {
        let copy = self.allocate_copy(file_id, size_bytes, purpose, now)?;
        copy.lease_count += 1;
        copy.output_lease_count += u32::from(purpose.is_output());
        copy.rescue_lease_count += u32::from(purpose == SpacePurpose::Rescue);
        // The fetch that this table started holds one lease. Any other on the ciphertext is a user's, who keeps it.
        copy.is_provisional &= copy.lease_count - copy.output_lease_count <= u32::from(copy.fetched_bytes.is_some());
        Ok(self.ledger.create_lease(file_id, size_bytes, purpose))
    }

    /// Fails as the reservation of an output on the store's volume would. Without `may_evict`, no cache counts as room.
    pub fn check_output_space(
        &self,
        file_id: FileId,
        size_bytes: u64,
        may_evict: bool,
        now: Duration,
    ) -> Result<(), ReplicaError> {
        let list_candidates = || if may_evict { self.list_candidates(Some(file_id), now) } else { Vec::new() };
        match self.ledger.plan_reservation(size_bytes, false, SpacePurpose::Fetch, list_candidates, now) {
            Err(ReplicaError::EvictionPending) if may_evict => Ok(()),
            result => result.map(drop),
        }
    }

    pub fn release_lease(&mut self, lease: SpaceLease, now: Duration) {
        // A leased copy is never deleted, so this only renews its time of use.
        let copy = self.register_use(lease.file_id, 0, now);
        copy.lease_count -= 1;
        copy.output_lease_count -= u32::from(lease.purpose.is_output());
        copy.rescue_lease_count -= u32::from(lease.purpose == SpacePurpose::Rescue);
        self.ledger.release_lease(lease);
        // The volume is checked at its next measurement, which shows whether the output was published or removed.
        self.needs_limit_check |= self.ledger.is_over_quota();
    }

    /// Whether this device has room to pin `file_id` for another device, or to go on fetching it for that.
    pub fn has_replica_space(&self, file_id: FileId, size_bytes: u64, purpose: SpacePurpose) -> bool {
        let (admission_limit, copy_limit) = match purpose {
            SpacePurpose::Repair => (self.ledger.get_repair_limit(), self.ledger.get_repair_limit()),
            _ => (self.ledger.get_admission_limit(), self.ledger.get_copy_limit()),
        };
        let is_within = |limit, bytes| self.used_bytes() <= limit || self.totals.pinned_bytes() + bytes <= limit;
        match self.get_copy(file_id).filter(|copy| copy.is_allocated()) {
            // The limit is that of an existing copy, so that allocating the copy cannot reverse the answer.
            None => {
                is_within(admission_limit, size_bytes)
                    && self.plan_reservation(file_id, size_bytes, purpose, Duration::ZERO).is_ok()
            }
            Some(copy) if copy.is_pinned() => true,
            Some(copy) if copy.is_requested => is_within(copy_limit, 0),
            Some(copy) => is_within(admission_limit, copy.size_bytes()),
        }
    }

    /// Creates the copy for another device's request. [`Self::has_replica_space`] must have returned `true`.
    pub fn allocate_replica(&mut self, file_id: FileId, size_bytes: u64, purpose: SpacePurpose, now: Duration) {
        let copy = self.allocate_copy(file_id, size_bytes, purpose, now);
        copy.expect("the caller has checked the space").is_provisional = true;
    }

    /// Returns the room for further pins, including what the cache occupies.
    pub fn get_available_bytes(&self) -> u64 {
        self.ledger.get_admission_limit().saturating_sub(self.totals.pinned_bytes())
    }

    /// Deletes the cached copies that are neither kept with `seed` nor unconfirmed, forgets the outputs, and returns the freed bytes.
    pub fn collect_garbage(&mut self) -> u64 {
        let is_kept = |copy: &CopyState| copy.record.is_kept && !copy.is_in_grace_period;
        let copies = self.iter_copies().filter(|(_, copy)| copy.is_evictable() && !is_kept(copy));
        let file_ids =
            Vec::from_iter(copies.map(|(file_id, _)| file_id).filter(|id| !self.unconfirmed_ids.contains(id)));
        file_ids.into_iter().map(|file_id| self.delete_copy(file_id)).sum()
    }

    /// Returns below the quota and restores the reserve: evicts copies, and derives the pins to hand over.
    pub fn enforce_limits(&mut self, context: Context) {
        self.ledger.set_storage_role(context.log.get_device_info(self.device_id).is_some_and(|info| info.is_storage));
        // After a restore, reconciliation shows which copies are pinned. A device that is offline cannot wait for it.
        let may_evict = context.has_reconciled || context.synchronizer.get_state() == SyncState::Isolated;
        if !may_evict || !std::mem::take(&mut self.needs_limit_check) {
            return;
        }
        let file_ids = self.ledger.plan_evictions(|| self.list_candidates(None, context.now));
        file_ids.into_iter().for_each(|file_id| self.evict_copy(file_id));
        let excess_pins = self.select_excess_pins();
        self.marked_files.extend(excess_pins.symmetric_difference(&self.excess_pins));
        self.blocked_pins.retain(|file_id| excess_pins.contains(file_id));
        self.excess_pins = excess_pins;
    }

    /// Selects further pins beside that of `file_id`, if it is an excess pin.
    pub fn record_blocked_release(&mut self, file_id: FileId) {
        self.needs_limit_check |= self.excess_pins.contains(&file_id) && self.blocked_pins.insert(file_id);
    }

    /// Takes the pins that are leaving anyway first, then other devices' shares, this device's own, and retracted files,
    /// which end by themselves. A blocked pin stays selected, but does not count,
    /// because a later one may be smaller or have other holders that answer.
    fn select_excess_pins(&self) -> BTreeSet<FileId> {
        let (mut excess_pins, limit) = (BTreeSet::new(), self.ledger.get_copy_limit());
        let mut excess_bytes =
            if self.used_bytes() > limit { self.totals.pinned_bytes().saturating_sub(limit) } else { 0 };
        if excess_bytes == 0 {
            return excess_pins;
        }
        let mut pins: Vec<_> = self.iter_copies().filter(|(_, copy)| copy.is_pinned() && copy.is_allocated()).collect();
        pins.sort_by_key(|(file_id, copy)| {
            let (is_retracted, is_own_share) = (copy.retention().is_some(), file_id.device() == self.device_id);
            (is_retracted, !copy.is_given_up(), is_own_share, copy.is_seeded(), copy.record.last_use_uptime)
        });
        for (file_id, copy) in pins {
            if excess_bytes > 0 {
                if !self.blocked_pins.contains(&file_id) {
                    excess_bytes = excess_bytes.saturating_sub(copy.size_bytes());
                }
                excess_pins.insert(file_id);
            }
        }
        excess_pins
    }

    /// Returns the copy of `file_id`, after the evictions that make room for its ciphertext or its output.
    pub(super) fn allocate_copy(
        &mut self,
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
        now: Duration,
    ) -> Result<&mut CopyState, ReplicaError> {
        self.execute_plan(self.plan_reservation(file_id, size_bytes, purpose, now)?)?;
        Ok(match purpose.is_output() {
            true => self.register_use(file_id, size_bytes, now),
            false => self.register_copy(file_id, size_bytes, now),
        })
    }

    fn execute_plan(&mut self, plan: EvictionPlan) -> Result<(), ReplicaError> {
        plan.file_ids.into_iter().for_each(|evicted_id| self.evict_copy(evicted_id));
        if plan.is_partial { Err(ReplicaError::EvictionPending) } else { Ok(()) }
    }

    /// `now` affects which copies are chosen, but not whether a replica fits.
    fn plan_reservation(
        &self,
        file_id: FileId,
        size_bytes: u64,
        purpose: SpacePurpose,
        now: Duration,
    ) -> Result<EvictionPlan, ReplicaError> {
        let list_candidates = || self.list_candidates(Some(file_id), now);
        let is_new_copy = !purpose.is_output() && !self.has_sealed_copy(file_id);
        self.ledger.plan_reservation(size_bytes, is_new_copy, purpose, list_candidates, now)
    }

    /// Returns the copies that may be deleted, by class, and in each class the least recently used first.
    fn list_candidates(&self, excluded_id: Option<FileId>, now: Duration) -> Vec<Candidate> {
        let rank_copy = |(file_id, copy): (FileId, &CopyState)| {
            let class = copy.get_eviction_class(self.clock.get_uptime(now)).filter(|_| Some(file_id) != excluded_id)?;
            let class =
                if self.unconfirmed_ids.contains(&file_id) { class.max(EvictionClass::Unconfirmed) } else { class };
            let uptime = copy.retention().map_or(copy.record.last_use_uptime, |retention| retention.start_uptime);
            let is_retained = class == EvictionClass::Retained;
            let is_served = self.served_ids.contains(&file_id);
            Some(((class, uptime), Candidate { file_id, size_bytes: copy.size_bytes(), is_retained, is_served }))
        };
        let mut candidates: Vec<_> = self.iter_copies().filter_map(rank_copy).collect();
        candidates.sort_by_key(|&(rank, _)| rank);
        candidates.into_iter().map(|(_, candidate)| candidate).collect()
    }

    fn evict_copy(&mut self, file_id: FileId) {
        if self.copies[&file_id].may_expire {
            self.update_record(file_id, |record| record.pin = None);
        }
        self.delete_ciphertext(file_id);
    }
}
