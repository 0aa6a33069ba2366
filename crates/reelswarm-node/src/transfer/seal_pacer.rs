//! Keeps sealing just ahead of a fast upload, so that each piece is sent while it is still in the piece cache.
//!
//! A slow or absent upload never delays sealing: its CPU cost is small, and the source should be released early.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use reelswarm_crypto::PieceLayout;

use super::piece_cache::CacheCapacity;

/// An upload is fast while it advances by `SAMPLE_BYTES` within `MAX_SAMPLE_TIME`, which is 2.7 Gbit/s.
const SAMPLE_BYTES: usize = 16 << 20;
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(50);

pub struct SealPacer {
    progress: Mutex<UploadProgress>,
    upload_advanced: Condvar,
}

struct UploadProgress {
    sample_piece_count: u32,
    max_lead_count: u32,
    highest_index: u32,
    /// The value of `highest_index` and the time at the start of the current sample.
    sample_start: (u32, Instant),
    was_last_sample_fast: bool,
}

impl UploadProgress {
    fn record_upload(&mut self, index: u32, now: Instant) {
        self.highest_index = self.highest_index.max(index);
        let (start_index, start_time) = self.sample_start;
        if self.highest_index >= start_index + self.sample_piece_count {
            self.was_last_sample_fast = now < start_time + MAX_SAMPLE_TIME;
            self.sample_start = (self.highest_index, now);
        }
    }

    /// Returns the time until which sealing piece `index` waits, unless the upload advances.
    fn get_deadline(&self, index: u32, now: Instant) -> Option<Instant> {
        let deadline = self.sample_start.1 + MAX_SAMPLE_TIME;
        (self.was_last_sample_fast && index > self.highest_index + self.max_lead_count && now < deadline)
            .then_some(deadline)
    }
}

impl SealPacer {
    pub fn new(layout: PieceLayout) -> Self {
        let progress = UploadProgress {
            sample_piece_count: (SAMPLE_BYTES / layout.piece_bytes()) as u32,
            // The remaining quarter holds pieces that are uploaded out of order.
            max_lead_count: CacheCapacity::new(layout, 1, 0.0).recent_count as u32 * 3 / 4,
            highest_index: 0,
            sample_start: (0, Instant::now()),
            was_last_sample_fast: false,
        };
        Self { progress: Mutex::new(progress), upload_advanced: Condvar::new() }
    }

    pub fn record_upload(&self, index: u32) {
        let mut progress = self.progress.lock();
        progress.record_upload(index, Instant::now());
        // One wakeup covers several pieces.
        if index.is_multiple_of(progress.max_lead_count.div_ceil(8)) {
            self.upload_advanced.notify_all();
        }
    }

    /// Blocks while piece `index` is too far ahead of a fast upload.
    pub fn wait_for_upload(&self, index: u32) {
        let mut progress = self.progress.lock();
        while let Some(deadline) = progress.get_deadline(index, Instant::now()) {
            self.upload_advanced.wait_until(&mut progress, deadline);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_upload_that_keeps_advancing_delays_sealing() {
        let mut progress = SealPacer::new(PieceLayout::new(2 << 30).unwrap()).progress.into_inner();
        let (sample_count, far_index) = (progress.sample_piece_count, 5000);
        let mut now = progress.sample_start.1;
        assert_eq!(progress.get_deadline(far_index, now), None, "no upload");

        now += 2 * MAX_SAMPLE_TIME;
        progress.record_upload(sample_count, now);
        assert_eq!(progress.get_deadline(far_index, now), None, "slow upload");

        now += MAX_SAMPLE_TIME / 2;
        progress.record_upload(2 * sample_count, now);
        assert_eq!(progress.get_deadline(far_index, now), Some(now + MAX_SAMPLE_TIME));
        assert_eq!(progress.get_deadline(2 * sample_count + progress.max_lead_count, now), None, "small lead");

        now += MAX_SAMPLE_TIME;
        (0..2 * sample_count).for_each(|index| progress.record_upload(index, now));
        assert_eq!(progress.get_deadline(far_index, now), None, "repeated pieces");
    }
}
