//! Tracks the bytes of deleted copies that the file system has yet to free.
//!
//! Btrfs and ZFS free blocks seconds after a deletion, and no file system frees those that a snapshot holds. Each
//! measurement would then show the same shortage, and cause another deletion. The ledger therefore counts these bytes
//! as capacity, and deletes no more than it would on a volume that frees at once.
//!
//! A measurement does not show whose blocks were freed. A gain of capacity therefore offsets the pending bytes, but
//! ends them only once it covers half of those that were pending after the last deletion. Temporary files of other
//! programs thus cause no further deletions.

use std::time::Duration;

use super::VolumeSpace;

/// The commit interval of Btrfs, with slack. Blocks that are not free by then are probably in a snapshot.
const MAX_FREE_DELAY: Duration = Duration::from_secs(45);
/// Concurrent writes can hide a gain, so pending bytes expire. Time Machine keeps a local snapshot for 24 hours.
const MAX_PENDING_DURATION: Duration = Duration::from_hours(25);

#[derive(Default)]
pub(super) struct PendingFrees {
    /// The highest [`VolumeSpace::unfreed_bytes`] so far.
    reported_bytes: u64,
    /// The deletions since the volume last freed blocks.
    deleted_bytes: u64,
    first_deletion_time: Duration,
    last_deletion_time: Duration,
    /// The capacity that the volume would have if it had freed none of `deleted_bytes`.
    base_capacity_bytes: u64,
    /// The measured capacity above `base_capacity_bytes`.
    gained_bytes: u64,
    /// The part of `gained_bytes` that preceded the last deletion, and is therefore no evidence about that.
    earlier_gained_bytes: u64,
    /// What was still pending when the volume began to free blocks. It counts until `remainder_expiry_time`.
    remainder_bytes: u64,
    remainder_expiry_time: Duration,
    allocated_bytes: u64,
    /// The growth of `allocated_bytes` in the present and the previous period of `MAX_FREE_DELAY`.
    growth_bytes: [u64; 2],
    period_start_time: Duration,
}

impl PendingFrees {
    pub fn new(space: VolumeSpace) -> Self {
        Self { base_capacity_bytes: space.get_capacity(), allocated_bytes: space.allocated_bytes, ..Self::default() }
    }

    pub fn record_measurement(&mut self, space: VolumeSpace, now: Duration) {
        let new_bytes = space.unfreed_bytes.saturating_sub(self.reported_bytes);
        self.reported_bytes += new_bytes;
        if now >= self.first_deletion_time + MAX_PENDING_DURATION {
            self.deleted_bytes = 0;
        }
        if self.deleted_bytes == 0 {
            self.first_deletion_time = now;
        }
        if new_bytes > 0 {
            self.earlier_gained_bytes = self.gained_bytes.min(self.deleted_bytes);
            self.deleted_bytes += new_bytes;
            self.last_deletion_time = now;
        }
        let capacity_bytes = space.get_capacity();
        self.base_capacity_bytes = self.base_capacity_bytes.saturating_sub(new_bytes).min(capacity_bytes);
        self.gained_bytes = capacity_bytes - self.base_capacity_bytes;
        self.earlier_gained_bytes = self.earlier_gained_bytes.min(self.gained_bytes).min(self.deleted_bytes);
        if now >= self.remainder_expiry_time {
            self.remainder_bytes = 0;
        }
        // Btrfs also reports allocations late, so a new copy looks like a gain until the next commit.
        let growth_bytes = self.record_growth(space.allocated_bytes, new_bytes, now);
        if self.gained_bytes.saturating_sub(growth_bytes) >= self.deleted_bytes.midpoint(self.earlier_gained_bytes) {
            if self.deleted_bytes > 0 {
                self.remainder_expiry_time = now + MAX_FREE_DELAY;
            }
            self.remainder_bytes = self.get_pending_bytes();
            (self.deleted_bytes, self.gained_bytes, self.base_capacity_bytes) = (0, 0, capacity_bytes);
        }
    }

    /// Returns the bytes that were allocated in at least the last `MAX_FREE_DELAY`.
    fn record_growth(&mut self, allocated_bytes: u64, deleted_bytes: u64, now: Duration) -> u64 {
        if now >= self.period_start_time + MAX_FREE_DELAY {
            (self.growth_bytes, self.period_start_time) = ([0, self.growth_bytes[0]], now);
        }
        let previous_bytes = std::mem::replace(&mut self.allocated_bytes, allocated_bytes);
        self.growth_bytes[0] += (allocated_bytes + deleted_bytes).saturating_sub(previous_bytes);
        self.growth_bytes.iter().sum()
    }

    pub fn get_pending_bytes(&self) -> u64 {
        (self.deleted_bytes + self.remainder_bytes).saturating_sub(self.gained_bytes)
    }

    /// Whether the pending bytes may still be freed within seconds.
    pub fn is_free_expected(&self, now: Duration) -> bool {
        now < self.last_deletion_time + MAX_FREE_DELAY || self.remainder_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allocation_that_is_reported_late_ends_no_pending_bytes() {
        let space = VolumeSpace { free_bytes: 500, allocated_bytes: 100, ..VolumeSpace::new_empty(1000) };
        let mut pending_frees = PendingFrees::new(space);
        // A snapshot keeps a deleted copy of 20 bytes. A new copy of 50 bytes lowers the free bytes after 30 s.
        for (seconds, free_bytes, allocated_bytes) in
            [(2, 500, 80), (30, 500, 130), (58, 500, 130), (60, 450, 130), (300, 450, 130)]
        {
            let space = VolumeSpace { free_bytes, allocated_bytes, unfreed_bytes: 20, ..space };
            pending_frees.record_measurement(space, Duration::from_secs(seconds));
        }
        assert_eq!(pending_frees.get_pending_bytes(), 20);
    }

    #[test]
    fn gain_before_a_deletion_does_not_show_that_its_blocks_are_being_freed() {
        let space = VolumeSpace { free_bytes: 500, allocated_bytes: 0, ..VolumeSpace::new_empty(1000) };
        let mut pending_frees = PendingFrees::new(space);
        // New copies of 80 bytes hide the first free until 90 s. A snapshot keeps the second deleted copy.
        for (seconds, free_bytes, allocated_bytes, unfreed_bytes) in
            [(40, 420, 80, 0), (42, 430, 70, 10), (50, 430, 60, 20), (96, 430, 60, 20)]
        {
            let space = VolumeSpace { free_bytes, allocated_bytes, unfreed_bytes, ..space };
            pending_frees.record_measurement(space, Duration::from_secs(seconds));
        }
        assert!(!pending_frees.is_free_expected(Duration::from_secs(96)));
        assert_eq!(pending_frees.get_pending_bytes(), 10);
    }
}
