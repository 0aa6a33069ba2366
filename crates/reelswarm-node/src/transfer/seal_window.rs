//! Bounds the sealed pieces that wait for their commit or their release, and uses the time of a slow commit.
//!
//! On a slow disk, a commit waits behind the copy's writes, and a window for each commit would starve the upload. While
//! that lasts, the threads record the hashes of later pieces. Those are read twice, and are then released without a wait.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use reelswarm_crypto::PieceLayout;

use super::WORKER_COUNT;

/// For all pipelines together. It covers a commit of 20 ms at 10 Gbit/s.
const MAX_PENDING_BYTES: usize = 32 << 20;
const SLOW_COMMIT_TIME: Duration = Duration::from_millis(20);
/// The second read of a hashed piece should find it in the page cache.
const MAX_LOOKAHEAD_BYTES: usize = 1 << 30;

static WINDOW_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Each pipeline has its own part of the memory, so that a hung source blocks no other share.
pub struct SealWindow<'a> {
    piece_bytes: usize,
    indexes: &'a [u32],
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    slot_count: usize,
    /// The slots that were ever taken, which is about the position of sealing in `indexes`.
    taken_count: usize,
    /// The position in `indexes` up to which pieces were hashed ahead.
    hashed_count: usize,
    commit_start_time: Option<Instant>,
}

pub enum SealTask<'a> {
    Seal(WindowSlot<'a>),
    Hash(u32),
}

pub struct WindowSlot<'a>(&'a SealWindow<'a>);

impl<'a> SealWindow<'a> {
    /// `indexes` are the pieces to seal, in their usual order.
    pub fn new(layout: PieceLayout, indexes: &'a [u32]) -> Self {
        WINDOW_COUNT.fetch_add(1, Ordering::Relaxed);
        Self { piece_bytes: layout.piece_bytes(), indexes, state: Mutex::default(), changed: Condvar::new() }
    }

    pub fn get_capacity(&self) -> usize {
        (MAX_PENDING_BYTES / WINDOW_COUNT.load(Ordering::Relaxed) / self.piece_bytes).max(*WORKER_COUNT)
    }

    pub fn wait_for_task(&self) -> SealTask<'_> {
        let mut state = self.state.lock();
        while state.slot_count >= self.get_capacity() {
            let position = state.hashed_count.max(state.taken_count);
            if state.commit_start_time.is_some_and(|time| time.elapsed() >= SLOW_COMMIT_TIME)
                && position < state.taken_count + MAX_LOOKAHEAD_BYTES / self.piece_bytes
                && let Some(&index) = self.indexes.get(position)
            {
                state.hashed_count = position + 1;
                return SealTask::Hash(index);
            }
            self.changed.wait_for(&mut state, SLOW_COMMIT_TIME / 2);
        }
        (state.slot_count, state.taken_count) = (state.slot_count + 1, state.taken_count + 1);
        SealTask::Seal(WindowSlot(self))
    }

    pub fn run_commit<T>(&self, commit: impl FnOnce() -> T) -> T {
        self.state.lock().commit_start_time = Some(Instant::now());
        let result = commit();
        self.state.lock().commit_start_time = None;
        result
    }
}

impl Drop for SealWindow<'_> {
    fn drop(&mut self) {
        WINDOW_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Drop for WindowSlot<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.slot_count -= 1;
        // One wakeup covers several pieces.
        if state.slot_count <= self.0.get_capacity() * 7 / 8 {
            self.0.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_window_hashes_the_following_pieces_during_a_slow_commit() {
        let indexes = Vec::from_iter(5..10_000);
        let window = SealWindow::new(PieceLayout::new(4 << 30).unwrap(), &indexes);
        let mut slots = Vec::new();
        let hashed_index = window.run_commit(|| {
            loop {
                match window.wait_for_task() {
                    SealTask::Seal(slot) => slots.push(slot),
                    SealTask::Hash(index) => break index,
                }
            }
        });
        assert_eq!(hashed_index, indexes[slots.len()]);
        slots.clear();
        assert!(matches!(window.wait_for_task(), SealTask::Seal(_)));
    }
}
