//! Space accounting: the quota, eviction, leases and garbage collection.
//!
//! Every copy counts with its full size from its creation, so concurrent fetches cannot exceed the quota together.

use std::time::Duration;

use reelswarm_crypto::{FileId, MAX_FILE_BYTES};

use super::{CopyState, CopyTable};
use crate::error::ReplicaError;

impl CopyTable {
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn has_replica_space(&self, file_id: FileId, size_bytes: u64) -> bool {
        self.select_evictions(file_id, size_bytes, self.get_replica_margin()).is_ok()
    }

    /// Creates the copy for another device's request. [`Self::has_replica_space`] must have returned `true`.
    pub fn allocate_replica(&mut self, file_id: FileId, size_bytes: u64, now: Duration) {
        let copy = self.allocate_copy(file_id, size_bytes, self.get_replica_margin(), now);
        copy.expect("the caller has checked the space").is_provisional = true;
    }

    pub fn set_free_bytes(&mut self, free_bytes: u64) {
        self.free_bytes = free_bytes;
    }

    pub fn reserve_space(&mut self, file_id: FileId, size_bytes: u64, now: Duration) -> Result<(), ReplicaError> {
        // The fetch that this module started holds one lease. Any other belongs to a user, whose pieces are kept.
        let own_lease_count = u32::from(self.fetches.contains(&file_id));
        let copy = self.allocate_copy(file_id, size_bytes, 0, now)?;
        copy.lease_count += 1;
        copy.is_provisional &= copy.lease_count <= own_lease_count;
        Ok(())
    }

    pub fn release_lease(&mut self, file_id: FileId) {
        self.copies.entry(file_id).and_modify(|copy| copy.lease_count = copy.lease_count.saturating_sub(1));
        self.needs_quota_check = true;
        self.mark_file(file_id);
    }

    /// Returns the copy of `file_id`. A new one must fit, after evictions, with `margin_bytes` of the volume to spare.
    pub(super) fn allocate_copy(
        &mut self,
        file_id: FileId,
        size_bytes: u64,
        margin_bytes: u64,
        now: Duration,
    ) -> Result<&mut CopyState, ReplicaError> {
        for evicted_id in self.select_evictions(file_id, size_bytes, margin_bytes)? {
            self.delete_copy(evicted_id);
        }
        Ok(self.register_copy(file_id, size_bytes, now))
    }

    /// Returns the copies whose deletion makes room for `file_id`. Nothing is evicted for a copy that cannot fit.
    fn select_evictions(
        &self,
        file_id: FileId,
        size_bytes: u64,
        margin_bytes: u64,
    ) -> Result<Vec<FileId>, ReplicaError> {
        if size_bytes > MAX_FILE_BYTES {
            return Err(ReplicaError::FileTooLarge { size_bytes });
        }
        let quota_bytes = self.settings.quota_bytes.unwrap_or(u64::MAX);
        let mut quota_deficit = (self.used_bytes + size_bytes).saturating_sub(quota_bytes);
        let mut volume_deficit = size_bytes.saturating_add(margin_bytes).saturating_sub(self.free_bytes);
        let mut evictions = Vec::new();
        if self.copies.contains_key(&file_id) || (quota_deficit == 0 && volume_deficit == 0) {
            return Ok(evictions);
        }
        for (evicted_id, copy) in self.list_evictable_copies() {
            // The share of the volume that a partial copy occupies is unknown.
            let volume_bytes = if copy.is_complete { copy.record.size_bytes } else { 0 };
            if quota_deficit > 0 || volume_deficit > 0 {
                evictions.push(evicted_id);
                quota_deficit = quota_deficit.saturating_sub(copy.record.size_bytes);
                volume_deficit = volume_deficit.saturating_sub(volume_bytes);
            }
        }
        match (quota_deficit, volume_deficit) {
            (0, 0) => Ok(evictions),
            (0, missing_bytes) => Err(ReplicaError::VolumeFull { size_bytes, missing_bytes }),
            (missing_bytes, _) => Err(ReplicaError::QuotaExceeded { size_bytes, missing_bytes, quota_bytes }),
        }
    }

    /// Returns the free space that a new replica must leave: the configured minimum and what running fetches need.
    fn get_replica_margin(&self) -> u64 {
        let remaining_bytes = self
            .fetches
            .iter()
            .map(|&file_id| self.copies[&file_id].size_bytes().saturating_sub(self.get_fetched_bytes(file_id)));
        self.settings.min_free_bytes.saturating_add(remaining_bytes.sum())
    }

    /// Returns the space for replicas that is available without eviction.
    pub fn get_available_bytes(&self) -> u64 {
        let quota_remainder = self.settings.quota_bytes.unwrap_or(u64::MAX).saturating_sub(self.used_bytes);
        quota_remainder.min(self.free_bytes.saturating_sub(self.get_replica_margin()))
    }

    /// Returns unseeded copies before seeded ones, and the least recently used first.
    fn list_evictable_copies(&self) -> Vec<(FileId, &CopyState)> {
        self.list_copies_by_use(|_, copy| copy.is_evictable())
    }

    fn list_copies_by_use(&self, filter: impl Fn(FileId, &CopyState) -> bool) -> Vec<(FileId, &CopyState)> {
        let copies = self.copies.iter().map(|(file_id, copy)| (*file_id, copy));
        let mut copies: Vec<_> = copies.filter(|(file_id, copy)| filter(*file_id, copy)).collect();
        copies.sort_by_key(|(_, copy)| (copy.record.is_seeded, copy.record.last_use_uptime));
        copies
    }

    /// Deletes the evictable copies that are not seeded, and returns their total size.
    pub fn collect_garbage(&mut self) -> u64 {
        let copies = self.list_evictable_copies().into_iter().filter(|(_, copy)| !copy.record.is_seeded);
        let file_ids: Vec<FileId> = copies.map(|(file_id, _)| file_id).collect();
        file_ids.into_iter().map(|file_id| self.delete_copy(file_id)).sum()
    }

    /// Returns below a lowered quota: evicts cached copies, and requests the release of pins if that is not enough.
    pub fn enforce_limits(&mut self) {
        if !std::mem::take(&mut self.needs_quota_check) {
            return;
        }
        let Some(quota_bytes) = self.settings.quota_bytes.filter(|&quota_bytes| self.used_bytes > quota_bytes) else {
            return;
        };
        let evictable_ids: Vec<FileId> = self.list_evictable_copies().into_iter().map(|(file_id, _)| file_id).collect();
        for file_id in evictable_ids {
            if self.used_bytes > quota_bytes {
                self.delete_copy(file_id);
            }
        }
        let kept_pins = self.list_copies_by_use(|_, copy| {
            copy.is_pinned() && !copy.record.is_release_requested && copy.record.retention.is_none()
        });
        let kept_pins: Vec<_> =
            kept_pins.into_iter().map(|(file_id, copy)| (file_id, copy.record.size_bytes)).collect();
        let mut kept_bytes: u64 = kept_pins.iter().map(|(_, size_bytes)| size_bytes).sum();
        for (file_id, size_bytes) in kept_pins {
            if kept_bytes > quota_bytes {
                kept_bytes -= size_bytes;
                self.update_record(file_id, |record| record.is_release_requested = true);
            }
        }
    }
}
