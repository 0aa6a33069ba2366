//! Decides whether a busy drive gets short reads, from the time that they have taken. Performs no I/O.
//!
//! Pieces arrive out of order, so many are due before their neighbours are. A drive without seeks should read them at once,
//! because it cannot make up for the idle time. A rotating disk should wait, and read them with their neighbours.

use std::time::Duration;

/// Short reads may lengthen the time of all reads by this factor.
const MAX_SLOWDOWN: f64 = 1.125;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadLength {
    Short,
    Long,
}

#[derive(Default)]
pub(super) struct SeekCost {
    all_reads: ReadTotal,
    long_reads: ReadTotal,
}

#[derive(Default)]
struct ReadTotal {
    byte_count: u64,
    duration: Duration,
}

impl ReadTotal {
    fn add_read(&mut self, byte_count: u64, duration: Duration) {
        self.byte_count += byte_count;
        self.duration += duration;
    }

    fn compute_seconds_per_byte(&self) -> f64 {
        self.duration.as_secs_f64() / self.byte_count as f64
    }
}

impl SeekCost {
    pub fn record_read(&mut self, length: ReadLength, byte_count: u64, duration: Duration) {
        self.all_reads.add_read(byte_count, duration);
        if length == ReadLength::Long {
            self.long_reads.add_read(byte_count, duration);
        }
    }

    pub fn allows_short_read(&self) -> bool {
        self.long_reads.byte_count > 0
            && self.all_reads.compute_seconds_per_byte() <= MAX_SLOWDOWN * self.long_reads.compute_seconds_per_byte()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows each of 100 long reads with up to 8 short ones, at 100 MB/s. Returns the number of short reads.
    fn count_short_reads(seek_time: Duration) -> usize {
        let (mut cost, mut short_count) = (SeekCost::default(), 0);
        let compute_duration = |byte_count: u64| seek_time + Duration::from_nanos(10 * byte_count);
        assert!(!cost.allows_short_read(), "no long read has been measured");
        for _ in 0..100 {
            cost.record_read(ReadLength::Long, 2_000_000, compute_duration(2_000_000));
            for _ in 0..8 {
                if cost.allows_short_read() {
                    cost.record_read(ReadLength::Short, 250_000, compute_duration(250_000));
                    short_count += 1;
                }
            }
        }
        short_count
    }

    #[test]
    fn short_reads_are_unlimited_without_seeks_and_rare_with_them() {
        // Each short read loses 8.75 ms, less an eighth of the 3.75 ms that its bytes take in a long one of 30 ms.
        assert_eq!([0, 10].map(|seek_ms| count_short_reads(Duration::from_millis(seek_ms))), [800, 46]);
    }
}
