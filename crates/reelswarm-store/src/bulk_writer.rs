//! Limits the threads that write to one file at a time.
//!
//! The kernel serializes such writes, and its waiters spin. Waiters here sleep instead.

use std::fs::File;
use std::io;
use std::sync::LazyLock;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Waking a thread takes about half as long as writing a piece. So if there are spare cores, one thread does wait in the
/// kernel, and its write starts without that delay.
static MAX_WRITER_COUNT: LazyLock<usize> =
    LazyLock::new(|| if std::thread::available_parallelism().is_ok_and(|count| count.get() >= 8) { 2 } else { 1 });

#[derive(Default)]
pub(crate) struct BulkWriter {
    writer_count: Mutex<usize>,
    write_finished: Condvar,
}

impl BulkWriter {
    pub fn write_at(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut writer_count = self.writer_count.lock();
        self.write_finished.wait_while(&mut writer_count, |count| *count == *MAX_WRITER_COUNT);
        *writer_count += 1;
        let result = MutexGuard::unlocked(&mut writer_count, || reelswarm_sys::write_at(file, offset, bytes));
        *writer_count -= 1;
        self.write_finished.notify_one();
        result
    }
}
