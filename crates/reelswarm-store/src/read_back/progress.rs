//! The final passes that users are waiting for.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use reelswarm_crypto::FileId;

pub struct ReadBackProgress {
    pub file_id: FileId,
    pub size_bytes: u64,
    verified_bytes: AtomicU64,
}

impl ReadBackProgress {
    pub fn verified_bytes(&self) -> u64 {
        self.verified_bytes.load(Ordering::Relaxed)
    }

    pub fn set_verified_bytes(&self, verified_bytes: u64) {
        self.verified_bytes.store(verified_bytes, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct ProgressTable(Mutex<Vec<Weak<ReadBackProgress>>>);

impl ProgressTable {
    /// The entry lasts until the result is dropped.
    pub fn add_entry(&self, file_id: FileId, size_bytes: u64) -> Arc<ReadBackProgress> {
        let progress = Arc::new(ReadBackProgress { file_id, size_bytes, verified_bytes: AtomicU64::new(0) });
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&progress));
        progress
    }

    pub fn list_entries(&self) -> Vec<Arc<ReadBackProgress>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}
