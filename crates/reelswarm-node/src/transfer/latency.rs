//! Decides whether a piece is read or written on the event loop or on a blocking thread.
//!
//! Handing a small piece to another thread and back costs more CPU time than the piece itself
//! (`journal/cpu-per-piece.md`). One slow operation moves the file's work to blocking threads.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::transport::MAX_PRIMARY_PIECE_BYTES;

const MAX_QUICK_DURATION: Duration = Duration::from_millis(50);
/// After a slow operation, blocking threads are used for this many times its duration.
const OFFLOAD_FACTOR: u32 = 50;

/// The time from which the event loop may do the work. `None` until a blocking thread has tried the volume.
#[derive(Default)]
pub struct IoLatency(Mutex<Option<Instant>>);

impl IoLatency {
    pub fn is_quick(&self, piece_bytes: usize) -> bool {
        piece_bytes <= MAX_PRIMARY_PIECE_BYTES && self.0.lock().is_some_and(|time| Instant::now() >= time)
    }

    pub fn measure<T>(&self, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = operation();
        let duration = start_time.elapsed();
        let offload_duration = if duration > MAX_QUICK_DURATION { duration * OFFLOAD_FACTOR } else { Duration::ZERO };
        let mut quick_time = self.0.lock();
        *quick_time = (*quick_time).max(Some(start_time + offload_duration));
        result
    }
}
