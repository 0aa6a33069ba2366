//! Sums over the copies that every request needs. A storage device has too many copies to add them up each time.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::FileId;

use super::CopyState;

#[derive(Default)]
pub(super) struct CopyTotals {
    pinned_sizes: BTreeMap<FileId, u64>,
    pinned_bytes: u64,
    transferring_ids: BTreeSet<FileId>,
}

impl CopyTotals {
    /// `copy` is `None` after a deletion.
    pub fn update_copy(&mut self, file_id: FileId, copy: Option<&CopyState>) {
        self.pinned_bytes -= self.pinned_sizes.remove(&file_id).unwrap_or(0);
        self.transferring_ids.remove(&file_id);
        let Some(copy) = copy else { return };
        if (copy.is_pinned() || copy.is_requested) && !copy.is_unallocated {
            self.pinned_sizes.insert(file_id, copy.size_bytes());
            self.pinned_bytes += copy.size_bytes();
        }
        if !copy.is_complete && (copy.lease_count > 0 || copy.fetched_bytes.is_some()) {
            self.transferring_ids.insert(file_id);
        }
    }

    /// Includes the replicas that are still being fetched.
    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    pub fn get_mean_pin_bytes(&self) -> u64 {
        self.pinned_bytes / self.pinned_sizes.len().max(1) as u64
    }

    pub fn iter_transferring_ids(&self) -> impl Iterator<Item = FileId> {
        self.transferring_ids.iter().copied()
    }

    pub fn transfer_count(&self) -> usize {
        self.transferring_ids.len()
    }
}
