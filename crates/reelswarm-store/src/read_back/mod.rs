//! Reads content back from its volume: behind its writes where possible, and the rest in a final pass.
//!
//! A successful write does not show that the volume has the bytes. Outputs, selections and stored copies all use this
//! module, and differ in how they check a *chunk*, which is a range of their stream that is written at once.
//!
//! Invariant: a read from before the final pass counts only if the [`WriteGuard`] is intact at that pass. Every anomaly
//! invalidates the guard for good: a change by another program, a failed read or check, and a second write of a chunk.
//! The final pass then reads everything, and only it reports damage.

mod drive_load;
mod guard;
mod progress;
mod queue;
mod reader;
mod seek_cost;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reelswarm_crypto::MAX_PIECE_BYTES;

pub(crate) use self::drive_load::DriveLoad;
pub(crate) use self::guard::{DescriptorUse, WriteGuard, find_unrestricted_mode};
pub use self::progress::{ProgressTable, ReadBackProgress};
use self::queue::{BatchLimits, MAX_BATCH_BYTES, ReadQueue};
pub(crate) use self::reader::Location;
use self::reader::StreamReader;
use self::seek_cost::{ReadLength, SeekCost};
use crate::error::Result;
use crate::ranges::RangeSet;

/// On ext4, each write of the file waits for its pending direct reads, so these are short.
const TRAILING_LIMITS: BatchLimits = BatchLimits { min_count: 1, max_count: 8 };
/// A busy drive gets a shorter read only if none of this length is due, and [`SeekCost`] allows it.
const BUSY_LIMITS: BatchLimits = BatchLimits { min_count: 4, ..TRAILING_LIMITS };
/// After a longer read, the writes that have waited for it go first, and only one thread reads behind them.
const SLOW_READ_TIME: Duration = Duration::from_millis(8);
/// Those writes have ended after a pause of this part of the read's time.
const WRITE_PAUSE_DIVISOR: u32 = 32;
/// A chunk is read only after its sync, so the bytes of the largest sync are still unread at the end. On a slow drive, the
/// writes are paced so that a sync covers this part of the content, or `MIN_PACED_SYNC_BYTES`.
const PACED_SYNC_DIVISOR: u64 = 64;
const MIN_PACED_SYNC_BYTES: u64 = 32 << 20;
/// One write waits at most `PACING_STEP_COUNT` times this long.
const PACING_STEP: Duration = Duration::from_millis(10);
const PACING_STEP_COUNT: usize = 100;
/// Behind the writes, further threads start only for this many due chunks.
const MIN_PARALLEL_CHUNK_COUNT: usize = 128;
/// A stopping daemon waits for one call of [`ReadBack::read_behind_writes`].
const MAX_TRAILING_DURATION: Duration = Duration::from_secs(3);
/// Some threads hash while the others wait for the drive.
const THREAD_COUNT: usize = 3;

/// Gets a chunk, and its bytes or the error of their read. Returns whether they are as expected.
pub(crate) trait ChunkCheck: Fn(Range<u64>, io::Result<&[u8]>) -> Result<bool> + Sync {}
impl<T: Fn(Range<u64>, io::Result<&[u8]>) -> Result<bool> + Sync> ChunkCheck for T {}

/// Gets the number of bytes that have been read back intact, before each read. Returns whether to continue.
pub trait ProgressCheck: Fn(u64) -> bool + Sync {}
impl<T: Fn(u64) -> bool + Sync> ProgressCheck for T {}

pub(crate) struct ReadBack {
    size_bytes: u64,
    guard: WriteGuard,
    drive_load: Arc<DriveLoad>,
    state: Mutex<State>,
    /// Held during reads, so that the final pass starts only after every earlier check has ended.
    pass_lock: Mutex<()>,
}

struct State {
    queue: ReadQueue,
    /// The ranges whose read has started.
    started_ranges: RangeSet,
    verified_ranges: RangeSet,
    is_final: bool,
    seek_cost: SeekCost,
}

impl State {
    /// Returns the chunks of the next read, and its length if the drive is busy.
    fn take_batch(&mut self, is_busy: bool) -> Option<(Vec<Range<u64>>, Option<ReadLength>)> {
        let (chunks, length) = if self.is_final {
            (self.queue.take_batch(BatchLimits::NONE)?, None)
        } else if !is_busy {
            (self.queue.take_batch(TRAILING_LIMITS)?, None)
        } else if let Some(chunks) = self.queue.take_batch(BUSY_LIMITS) {
            (chunks, Some(ReadLength::Long))
        } else {
            self.seek_cost.allows_short_read().then_some(())?;
            (self.queue.take_batch(TRAILING_LIMITS)?, Some(ReadLength::Short))
        };
        self.started_ranges.insert(join_chunks(&chunks));
        Some((chunks, length))
    }
}

impl ReadBack {
    pub fn new(size_bytes: u64, guard: WriteGuard) -> Self {
        let (started_ranges, verified_ranges, is_final, seek_cost) = Default::default();
        let state = State { queue: ReadQueue::new(size_bytes), started_ranges, verified_ranges, is_final, seek_cost };
        Self { size_bytes, guard, drive_load: Arc::default(), state: Mutex::new(state), pass_lock: Mutex::new(()) }
    }

    pub fn guard(&self) -> &WriteGuard {
        &self.guard
    }

    pub fn drive_load(&self) -> &Arc<DriveLoad> {
        &self.drive_load
    }

    /// Precedes a write. Blocks for up to a second if the page cache would otherwise run far ahead of a slow drive.
    pub fn admit_write(&self, byte_count: usize) {
        let max_sync_bytes = (self.size_bytes / PACED_SYNC_DIVISOR).max(MIN_PACED_SYNC_BYTES);
        let is_early = |_: &_| self.guard.is_intact() && !self.drive_load.is_write_due(max_sync_bytes, Instant::now());
        (0..PACING_STEP_COUNT).take_while(is_early).for_each(|_| thread::sleep(PACING_STEP));
        self.drive_load.record_write(byte_count as u64);
    }

    /// Follows the write of `chunk`, once its check can succeed.
    pub fn record_write(&self, chunk: Range<u64>) {
        let mut state = self.state.lock();
        if state.started_ranges.overlaps(&chunk) {
            self.guard.invalidate();
        } else if self.guard.is_intact() {
            state.queue.push_write(chunk);
        }
    }

    /// Whether a sync would let more chunks be read before the final pass.
    pub fn needs_sync(&self) -> bool {
        self.guard.is_intact() && self.state.lock().queue.has_unsynced_chunks()
    }

    /// Runs `sync`, which makes all earlier writes durable. Calls do not overlap.
    pub fn run_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let written_count = self.state.lock().queue.written_count();
        self.drive_load.record_sync_start(Instant::now());
        let result = sync();
        self.drive_load.record_sync_end(Instant::now());
        self.guard.poll_monitor();
        let mut state = self.state.lock();
        result.inspect(|()| state.queue.record_sync(written_count)).inspect_err(|_| self.guard.invalidate())
    }

    /// Reads the synced chunks that are due, while `is_open` holds. Returns at once if another thread is reading.
    /// Returns whether the time limit has ended the call, so that it should be repeated.
    pub fn read_behind_writes(
        &self,
        location: Location,
        is_open: impl Fn() -> bool + Sync,
        is_expected: impl Fn(Range<u64>, &[u8]) -> bool + Sync,
    ) -> bool {
        let (start_time, Some(_pass)) = (Instant::now(), self.pass_lock.try_lock()) else { return false };
        let is_active = || self.guard.is_intact() && !self.state.lock().is_final && is_open();
        let should_continue = |_| is_active() && start_time.elapsed() < MAX_TRAILING_DURATION;
        let check_chunk = |chunk, bytes: io::Result<&[u8]>| {
            if !bytes.is_ok_and(|bytes| is_expected(chunk, bytes)) {
                self.guard.invalidate();
            }
            Ok(self.guard.is_intact())
        };
        if should_continue(0) {
            let _ = self.read_due_chunks(location, should_continue, check_chunk);
        }
        is_active() && start_time.elapsed() >= MAX_TRAILING_DURATION
    }

    /// Makes those of `chunks` due that still need a read. The content is synced, and no write is in progress.
    /// `is_unchanged` says that it has not changed since the start of an earlier final pass.
    pub fn start_final_pass(&self, location: Location, chunks: impl Iterator<Item = Range<u64>>, is_unchanged: bool) {
        self.state.lock().is_final = true;
        let _pass = self.pass_lock.lock();
        let is_unchanged = self.guard.finish(|entry_index| location.get_path(entry_index)) || is_unchanged;
        let mut state = self.state.lock();
        if !is_unchanged {
            state.verified_ranges = RangeSet::default();
        }
        state.queue = ReadQueue::from_due_chunks(chunks.filter(|chunk| !state.verified_ranges.contains(chunk)));
    }

    /// Reads until no chunk is due, or `should_continue` fails. Returns whether each chunk of this call passed its check.
    pub fn continue_final_pass(
        &self,
        location: Location,
        should_continue: impl ProgressCheck,
        check_chunk: impl ChunkCheck,
    ) -> Result<bool> {
        let _pass = self.pass_lock.lock();
        self.read_due_chunks(location, should_continue, check_chunk)
    }

    pub fn has_due_chunks(&self) -> bool {
        self.state.lock().queue.has_due_chunks()
    }

    pub fn count_verified_bytes(&self) -> u64 {
        self.state.lock().verified_ranges.count_bytes()
    }

    fn read_due_chunks(
        &self,
        location: Location,
        should_continue: impl ProgressCheck,
        check_chunk: impl ChunkCheck,
    ) -> Result<bool> {
        if !self.has_due_chunks() {
            return Ok(true);
        }
        let result = Mutex::new(Ok(true));
        let take_batch = || {
            if result.lock().is_err() || !self.has_due_chunks() || !should_continue(self.count_verified_bytes()) {
                return None;
            }
            let is_busy = self.drive_load.has_slow_sync(Instant::now());
            self.state.lock().take_batch(is_busy)
        };
        let (is_final, due_count) = {
            let mut state = self.state.lock();
            (state.is_final, state.queue.count_due_chunks())
        };
        let read_batches = |is_helper: bool| {
            let max_bytes = self.size_bytes.min(MAX_BATCH_BYTES.max(MAX_PIECE_BYTES as u64));
            let mut reader = StreamReader::new(location, &self.guard, max_bytes as usize);
            while let Some((chunks, length)) = take_batch() {
                let start_time = Instant::now();
                match (self.read_batch(&mut reader, &chunks, &check_chunk), &mut *result.lock()) {
                    (Ok(true), _) | (_, Err(_)) => {}
                    (failure, result) => *result = failure,
                }
                self.drive_load.record_read(Instant::now());
                if let Some(length) = length {
                    let Range { start, end } = join_chunks(&chunks);
                    self.state.lock().seek_cost.record_read(length, end - start, start_time.elapsed());
                }
                match start_time.elapsed() {
                    read_time if is_final || read_time < SLOW_READ_TIME => {}
                    _ if is_helper => return,
                    read_time => self.wait_for_writes(read_time),
                }
            }
        };
        // The threads of a network volume would evict each other's read-ahead.
        let is_parallel = self.size_bytes > MAX_BATCH_BYTES
            && (is_final || due_count >= MIN_PARALLEL_CHUNK_COUNT)
            && reelswarm_sys::has_stable_inodes(&location.get_path(0));
        thread::scope(|scope| {
            for _ in (1..THREAD_COUNT).filter(|_| is_parallel) {
                // At the system's limit of threads, this one reads everything.
                let _ = thread::Builder::new().name("read-back".into()).spawn_scoped(scope, || read_batches(true));
            }
            read_batches(false);
        });
        result.into_inner()
    }

    /// Sleeps until the writes pause, and for at most half of `read_time`.
    fn wait_for_writes(&self, read_time: Duration) {
        let (start_time, mut previous_count) = (Instant::now(), None);
        while start_time.elapsed() < read_time / 2 {
            let count = Some(self.state.lock().queue.written_count());
            if std::mem::replace(&mut previous_count, count) == count {
                return;
            }
            thread::sleep(read_time / WRITE_PAUSE_DIVISOR);
        }
    }

    fn read_batch(&self, reader: &mut StreamReader, chunks: &[Range<u64>], check: &impl ChunkCheck) -> Result<bool> {
        let record_check = |chunk: &Range<u64>, bytes: io::Result<&[u8]>| {
            let is_intact = check(chunk.clone(), bytes)?;
            if is_intact {
                self.state.lock().verified_ranges.insert(chunk.clone());
            }
            Ok(is_intact)
        };
        let range = join_chunks(chunks);
        match (reader.read_range(range.clone()), chunks) {
            (Ok(bytes), _) => chunks.iter().try_fold(true, |is_intact, chunk| {
                let bytes = &bytes[(chunk.start - range.start) as usize..(chunk.end - range.start) as usize];
                Ok(is_intact & record_check(chunk, Ok(bytes))?)
            }),
            (Err(error), [chunk]) => record_check(chunk, Err(error)),
            // One unreadable block must not cost the other chunks.
            (Err(_), _) => chunks
                .chunks(1)
                .try_fold(true, |is_intact, chunk| Ok(is_intact & self.read_batch(reader, chunk, check)?)),
        }
    }
}

fn join_chunks(chunks: &[Range<u64>]) -> Range<u64> {
    chunks[0].start..chunks[chunks.len() - 1].end
}
