//! Writes pieces to one file from several threads.

use std::fs::File;
use std::io;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::platform;

/// Huge pages are requested for this much of a file at a time, which takes about a millisecond.
const REGION_BYTES: u64 = 8 << 20;
/// Huge pages would save a smaller file at most 40 ms of CPU time.
const MIN_HUGE_PAGE_FILE_BYTES: u64 = 128 << 20;
/// One writer prepares the region that is this far ahead, so that the others do not wait for it.
const LOOKAHEAD_REGION_COUNT: usize = 2;

pub(crate) struct BulkWriter {
    /// The kernel serializes writes to one file, and its waiters spin. Waiters on this lock sleep.
    write_lock: Mutex<()>,
    regions: Vec<Region>,
    /// Set if the volume has no use for the request, or memory is fragmented. Writes are correct either way.
    has_request_failed: AtomicBool,
}

struct Region {
    is_claimed: AtomicBool,
    huge_page_request: Once,
}

impl BulkWriter {
    pub fn new(file_bytes: u64) -> Self {
        let region_count = if file_bytes < MIN_HUGE_PAGE_FILE_BYTES { 0 } else { file_bytes / REGION_BYTES };
        let regions = (0..region_count).map(|_| Region { is_claimed: false.into(), huge_page_request: Once::new() });
        Self { write_lock: Mutex::new(()), regions: regions.collect(), has_request_failed: false.into() }
    }

    pub fn write_at(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let region_index = (offset / REGION_BYTES) as usize;
        let later_index = region_index + LOOKAHEAD_REGION_COUNT;
        if self.regions.get(later_index).is_some_and(|region| !region.is_claimed.swap(true, Ordering::Relaxed)) {
            self.prepare_region(file, later_index);
        }
        self.prepare_region(file, region_index);
        let _guard = self.write_lock.lock();
        platform::write_at(file, offset, bytes)
    }

    fn prepare_region(&self, file: &File, region_index: usize) {
        let Some(region) = self.regions.get(region_index) else { return };
        region.huge_page_request.call_once(|| {
            let offset = region_index as u64 * REGION_BYTES;
            if !self.has_request_failed.load(Ordering::Relaxed)
                && let Err(error) = platform::request_huge_pages(file, offset, REGION_BYTES as usize)
                && error.kind() != io::ErrorKind::WouldBlock
            {
                self.has_request_failed.store(true, Ordering::Relaxed);
            }
        });
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn huge_page_request_changes_neither_content_nor_length() {
        for file_bytes in [REGION_BYTES, 100] {
            let file = tempfile::tempfile_in("/dev/shm").unwrap();
            file.set_len(file_bytes).and_then(|()| file.write_all_at(b"old", 0)).unwrap();
            BulkWriter::new(MIN_HUGE_PAGE_FILE_BYTES).write_at(&file, 4, b"new").unwrap();
            let mut content = [1; 8];
            file.read_exact_at(&mut content, 0).unwrap();
            assert_eq!((&content, file.metadata().unwrap().len()), (b"old\0new\0", file_bytes));
        }
    }
}
