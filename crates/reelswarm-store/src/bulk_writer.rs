//! Limits the threads that write to one file at a time.
//!
//! The kernel serializes such writes, and its waiters spin. Waiters here sleep instead.

use std::fs::File;
use std::io;
use std::sync::LazyLock;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::platform;

/// Waking a thread takes about half as long as writing a piece. So if there are spare cores, one thread does wait in the
/// kernel, and its write starts without that delay.
static MAX_WRITER_COUNT: LazyLock<usize> =
    LazyLock::new(|| if std::thread::available_parallelism().is_ok_and(|count| count.get() >= 8) { 2 } else { 1 });

#[derive(Default)]
pub(crate) struct BulkWriter {
    writer_count: Mutex<usize>,
    write_finished: Condvar,
    cached_ranges: Mutex<std::collections::VecDeque<std::ops::Range<u64>>>,
    direct_file: std::sync::OnceLock<Option<File>>,
}

fn read_switch(name: &str) -> u64 {
    std::env::var(name).map_or(0, |value| value.parse().unwrap())
}
static WINDOW: LazyLock<u64> = LazyLock::new(|| read_switch("RS_WINDOW") << 20);
static DIRECT: LazyLock<u64> = LazyLock::new(|| read_switch("RS_DIRECT"));

impl BulkWriter {
    pub fn evict_old_pages(&self, file: &File) {
        let mut ranges = self.cached_ranges.lock();
        let kept_count = ranges.front().map_or(0, |range| *WINDOW / (range.end - range.start).max(1)) as usize;
        let count = ranges.len().saturating_sub(kept_count);
        let mut old = Vec::from_iter(ranges.drain(..count));
        drop(ranges);
        old.sort_by_key(|range| range.start);
        for run in old.chunk_by(|left, right| left.end == right.start) {
            platform::advise_cache(file, run[0].start..run[run.len() - 1].end, platform::CacheAdvice::Evict);
        }
    }

    pub fn write_at(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if *DIRECT > 0 && bytes.len() % 4096 == 0 && bytes.as_ptr().addr() % 4096 == 0 {
            use std::os::{fd::AsRawFd, unix::fs::OpenOptionsExt};
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            if let Some(file) = self
                .direct_file
                .get_or_init(|| File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok())
            {
                return platform::write_at(file, offset, bytes);
            }
        }
        if *WINDOW > 0 {
            self.cached_ranges.lock().push_back(offset..offset + bytes.len() as u64);
        }
        let mut writer_count = self.writer_count.lock();
        self.write_finished.wait_while(&mut writer_count, |count| *count == *MAX_WRITER_COUNT);
        *writer_count += 1;
        let result = MutexGuard::unlocked(&mut writer_count, || platform::write_at(file, offset, bytes));
        *writer_count -= 1;
        self.write_finished.notify_one();
        result
    }
}
