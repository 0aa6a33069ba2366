//! Infers from one file's syncs whether its drive keeps up. The page cache hides that from the writes. Performs no I/O.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// While a sync has run for longer, the drive does not keep up with the writes.
const MAX_SYNC_DURATION: Duration = Duration::from_millis(500);
/// Lasts until the next sync can have exceeded `MAX_SYNC_DURATION`.
const BACKLOG_EXPIRY: Duration = MAX_SYNC_DURATION.saturating_mul(2);
/// Paced writes get at least this part of the drive's rate, so that the peers see no stall.
const MIN_PACE_FRACTION: f64 = 0.5;

#[derive(Default)]
pub struct DriveLoad(Mutex<State>);

#[derive(Default)]
struct State {
    /// Since the start of the last sync.
    written_bytes: u64,
    /// Its start, and the bytes that it covers.
    running_sync: Option<(Instant, u64)>,
    backlog_end_time: Option<Instant>,
    /// The bytes per second of the last sync, if that was slow.
    slow_rate: Option<f64>,
}

impl DriveLoad {
    pub(super) fn record_write(&self, byte_count: u64) {
        self.0.lock().written_bytes += byte_count;
    }

    pub(super) fn record_sync_start(&self, now: Instant) {
        let mut state = self.0.lock();
        state.running_sync = Some((now, std::mem::take(&mut state.written_bytes)));
    }

    pub(super) fn record_sync_end(&self, now: Instant) {
        let mut state = self.0.lock();
        let slow_sync = state.running_sync.take().filter(|(time, _)| now > *time + MAX_SYNC_DURATION);
        state.slow_rate = slow_sync.map(|(time, byte_count)| byte_count as f64 / (now - time).as_secs_f64());
        state.backlog_end_time = slow_sync.map(|_| now + BACKLOG_EXPIRY).or(state.backlog_end_time);
    }

    /// After the last write, a backlog lasts until its chunks are read.
    pub(super) fn record_read(&self, now: Instant) {
        let mut state = self.0.lock();
        if state.written_bytes == 0 && state.backlog_end_time.is_some_and(|time| now < time) {
            state.backlog_end_time = Some(now + BACKLOG_EXPIRY);
        }
    }

    pub(super) fn has_slow_sync(&self, now: Instant) -> bool {
        self.0.lock().running_sync.is_some_and(|(time, _)| now > time + MAX_SYNC_DURATION)
    }

    /// Unlike [`Self::has_slow_sync`], it also holds between two slow syncs.
    pub fn has_backlog(&self, now: Instant) -> bool {
        self.has_slow_sync(now) || self.0.lock().backlog_end_time.is_some_and(|time| now < time)
    }

    /// Returns `false` while the writes are ahead of the pace at which the next sync covers `max_sync_bytes`.
    /// One slow sync delays no write.
    pub(super) fn is_write_due(&self, max_sync_bytes: u64, now: Instant) -> bool {
        let state = self.0.lock();
        state.running_sync.zip(state.slow_rate).is_none_or(|((start_time, syncing_bytes), rate)| {
            let pace = rate * (max_sync_bytes as f64 / syncing_bytes.max(1) as f64).max(MIN_PACE_FRACTION);
            state.written_bytes as f64 <= pace * now.saturating_duration_since(start_time).as_secs_f64()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_SYNC_BYTES: u64 = 40_000_000;

    /// Writes at 100 MB/s during each sync, as far as that is due. Returns the megabytes that each next sync covers.
    fn run_syncs(drive_rates_mb_s: &[u64]) -> Vec<u64> {
        let (load, mut now, mut syncing_bytes) = (DriveLoad::default(), Instant::now(), 20_000_000);
        load.record_write(syncing_bytes);
        let run_sync = |rate_mb_s: &u64| {
            load.record_sync_start(now);
            for _ in 0..std::mem::take(&mut syncing_bytes).div_ceil(rate_mb_s * 1000) {
                now += Duration::from_millis(1);
                if load.is_write_due(MAX_SYNC_BYTES, now) {
                    load.record_write(100_000);
                    syncing_bytes += 100_000;
                }
            }
            load.record_sync_end(now);
            syncing_bytes / 1_000_000
        };
        drive_rates_mb_s.iter().map(run_sync).collect()
    }

    #[test]
    fn syncs_of_a_slow_drive_converge_to_the_limit() {
        assert_eq!(run_syncs(&[20; 5]), [100, 50, 40, 40, 40]);
    }

    #[test]
    fn single_stall_of_a_fast_drive_delays_no_write_until_it_has_ended() {
        let actual = run_syncs(&[1000, 1, 1000, 1000]);
        assert_eq!(actual[..2], [2, 200]);
    }

    #[test]
    fn reads_extend_a_backlog_only_after_the_last_write() {
        for (written_bytes, expected) in [(0, true), (1, false)] {
            let (load, start_time) = (DriveLoad::default(), Instant::now());
            load.record_sync_start(start_time);
            load.record_write(written_bytes);
            load.record_sync_end(start_time + BACKLOG_EXPIRY);
            load.record_read(start_time + BACKLOG_EXPIRY * 3 / 2);
            assert_eq!(load.has_backlog(start_time + BACKLOG_EXPIRY * 9 / 4), expected);
        }
    }

    #[test]
    fn backlog_lasts_from_one_slow_sync_to_the_next_and_ends_with_fast_ones() {
        let (load, start_time) = (DriveLoad::default(), Instant::now());
        let get_time = |milliseconds| start_time + Duration::from_millis(milliseconds);
        for (start_ms, end_ms, expected) in [
            (0, 400, [false, false]),
            (500, 1100, [false, true]),
            (1200, 3000, [true, true]),
            (3900, 4100, [true, false]),
        ] {
            load.record_sync_start(get_time(start_ms));
            let has_initial_backlog = load.has_backlog(get_time(start_ms));
            load.record_sync_end(get_time(end_ms));
            assert_eq!([has_initial_backlog, load.has_backlog(get_time(end_ms))], expected, "start_ms={start_ms}");
        }
    }
}
