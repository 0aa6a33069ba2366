//! Writes pieces to one file from several threads.

use std::fs::File;
use std::io;

use parking_lot::Mutex;

use crate::platform;

/// Huge pages are requested for this much of a file at a time, which takes about a millisecond.
const REGION_BYTES: u64 = 8 << 20;
/// Huge pages would save a smaller file at most 40 ms of CPU time.
const MIN_HUGE_PAGE_FILE_BYTES: u64 = 128 << 20;

pub(crate) struct BulkWriter {
    /// For each region, whether to request huge pages before its next write.
    ///
    /// The lock is held during each write. The kernel serializes writes to one file too, but its waiters spin.
    pending_regions: Mutex<Vec<bool>>,
}

impl BulkWriter {
    pub fn new(file_bytes: u64) -> Self {
        let region_count = if file_bytes < MIN_HUGE_PAGE_FILE_BYTES { 0 } else { file_bytes / REGION_BYTES };
        Self { pending_regions: Mutex::new(vec![true; region_count as usize]) }
    }

    pub fn write_at(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut pending_regions, region_index) = (self.pending_regions.lock(), offset / REGION_BYTES);
        if pending_regions.get_mut(region_index as usize).is_some_and(std::mem::take)
            && let Err(error) = platform::request_huge_pages(file, region_index * REGION_BYTES, REGION_BYTES as usize)
            && error.kind() != io::ErrorKind::WouldBlock
        {
            // The volume has no use for the request, or memory is fragmented. The write is correct either way.
            pending_regions.clear();
        }
        platform::write_at(file, offset, bytes)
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
