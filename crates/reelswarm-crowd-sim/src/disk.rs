//! A disk behind a page cache. Reads and writes have separate queues. The read-back of outputs yields to other reads.

use crate::plan::{DiskRates, Environment, to_seconds_per_byte};

pub struct Disk {
    read_seconds_per_byte: f64,
    write_seconds_per_byte: f64,
    max_dirty_bytes: f64,
    page_cache_bytes: u64,
    written_bytes: u64,
    read_end_s: f64,
    write_end_s: f64,
    read_back_end_s: f64,
}

impl Disk {
    pub fn new(rates: DiskRates, environment: &Environment) -> Self {
        Self {
            read_seconds_per_byte: to_seconds_per_byte(rates.read_mbit_s),
            write_seconds_per_byte: to_seconds_per_byte(rates.write_mbit_s),
            max_dirty_bytes: environment.max_dirty_mb * 1e6,
            page_cache_bytes: (environment.page_cache_mb * 1e6) as u64,
            written_bytes: 0,
            read_end_s: 0.0,
            write_end_s: 0.0,
            read_back_end_s: 0.0,
        }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// `write_offset` is the value of [`Self::written_bytes`] when the data was written.
    pub fn is_cached(&self, write_offset: u64) -> bool {
        self.written_bytes - write_offset < self.page_cache_bytes
    }

    /// Returns the time at which the read returns.
    pub fn read_bytes(&mut self, byte_count: usize, now_s: f64) -> f64 {
        let duration_s = byte_count as f64 * self.read_seconds_per_byte;
        if self.read_back_end_s > self.write_end_s.max(now_s) {
            self.read_back_end_s += duration_s;
        }
        self.read_end_s = self.read_end_s.max(now_s) + duration_s;
        self.read_end_s
    }

    /// Returns the time at which the write returns, which can be before its data is on the disk.
    pub fn write_bytes(&mut self, byte_count: usize, now_s: f64) -> f64 {
        self.written_bytes += byte_count as u64;
        self.write_end_s = self.write_end_s.max(now_s) + byte_count as f64 * self.write_seconds_per_byte;
        now_s.max(self.write_end_s - self.max_dirty_bytes * self.write_seconds_per_byte)
    }

    /// Reads the latest write again, once it is on the disk.
    pub fn queue_read_back(&mut self, byte_count: usize) {
        let start_s = self.read_back_end_s.max(self.write_end_s);
        self.read_back_end_s = start_s + byte_count as f64 * self.read_seconds_per_byte;
    }

    /// Returns the time at which all writes are on the disk and read back.
    pub fn compute_sync_end_s(&self, now_s: f64) -> f64 {
        self.write_end_s.max(self.read_back_end_s).max(now_s)
    }
}
