//! Measures how fast this device can move the pieces of one file.
//!
//! Among slower devices, a fast one receives no more than they do. But several of them lack each new piece, so its
//! uploads show its rate within a second or two. The measurement therefore takes the better of both directions.

use std::collections::VecDeque;
use std::time::Duration;

use super::profile::{Profile, RateLevel};

/// A rate is measured over the last `MIN_SPAN_SECONDS` to `HISTORY_LEN` ticks.
const MIN_SPAN_SECONDS: f64 = 0.29;
const HISTORY_LEN: usize = 80;
/// This many pieces of each span do not count, since they may have been waiting in a queue.
const QUEUED_PIECES: f64 = 8.0;
/// A peak falls with this time constant while pieces move, because a laptop changes networks.
const PEAK_SECONDS: f64 = 60.0;
/// After `t` seconds, the true rate may be higher by `UNCERTAIN_SECONDS / t` of the peak, and by `UNCERTAIN_PIECES / t`.
const UNCERTAIN_SECONDS: f64 = 0.5;
const UNCERTAIN_PIECES: f64 = 12.0;
/// The rate of an earlier transfer counts for this long, in which the device gets the roles that let it show it again.
const TRIAL_SECONDS: f64 = 5.0;
/// The fractions of its peak download rate at which a fetcher becomes starved, and recovers.
const STARVED_FRACTIONS: [f64; 2] = [0.7, 0.8];
/// Each change of a profile is a message to every peer, so a smaller change is not published.
const MIN_LEVEL_CHANGE: u8 = 2;

#[derive(Default)]
pub struct CapacityMeter {
    /// The pieces so far, and the peak in bytes per second: of uploads, then of downloads.
    piece_counts: [u32; 2],
    peak_rates: [f64; 2],
    /// `piece_counts` at each recent tick since the first piece, the latest first.
    history: VecDeque<(Duration, [u32; 2])>,
    /// The time in which pieces have moved.
    active_seconds: f64,
    remembered_rate: RateLevel,
}

impl CapacityMeter {
    pub fn new(remembered_rate: RateLevel) -> Self {
        Self { remembered_rate, ..Self::default() }
    }

    pub fn record_upload(&mut self) {
        self.piece_counts[0] += 1;
    }

    pub fn record_download(&mut self) {
        self.piece_counts[1] += 1;
    }

    pub fn is_settled(&self) -> bool {
        self.active_seconds > TRIAL_SECONDS
    }

    /// Call it at each tick. `download_rate` is in bytes per second.
    pub fn update_profile(&mut self, profile: &mut Profile, piece_bytes: f64, download_rate: f64, now: Duration) {
        self.update_peaks(piece_bytes, now);
        let peak_rate = self.peak_rates[0].max(self.peak_rates[1]);
        let uncertainty = (UNCERTAIN_SECONDS * peak_rate + UNCERTAIN_PIECES * piece_bytes) / self.active_seconds;
        let min_level = if self.is_settled() { RateLevel(0) } else { self.remembered_rate };
        let [proven_rate, possible_rate] =
            [peak_rate, peak_rate + uncertainty].map(|rate| RateLevel::from_rate(rate).max(min_level));
        let has_changed = |first: RateLevel, second: RateLevel| first.0.abs_diff(second.0) >= MIN_LEVEL_CHANGE;
        if has_changed(proven_rate, profile.proven_rate) || has_changed(possible_rate, profile.possible_rate) {
            (profile.proven_rate, profile.possible_rate) = (proven_rate, possible_rate);
        }
        profile.is_starved = download_rate < STARVED_FRACTIONS[usize::from(profile.is_starved)] * self.peak_rates[1];
    }

    fn update_peaks(&mut self, piece_bytes: f64, now: Duration) {
        if let Some((time, _)) = self.history.get(1).filter(|(_, counts)| *counts != self.piece_counts) {
            let seconds = (now - *time).as_secs_f64().min(1.0) / 2.0;
            self.active_seconds += seconds;
            self.peak_rates = self.peak_rates.map(|rate| rate * (-seconds / PEAK_SECONDS).exp());
        }
        for (time, counts) in &self.history {
            let span_seconds = (now - *time).as_secs_f64();
            for direction in (0..2).filter(|_| span_seconds >= MIN_SPAN_SECONDS) {
                let piece_count = f64::from(self.piece_counts[direction] - counts[direction]) - QUEUED_PIECES;
                self.peak_rates[direction] = self.peak_rates[direction].max(piece_count * piece_bytes / span_seconds);
            }
        }
        self.history.push_front((now, self.piece_counts));
        self.history.truncate(if self.piece_counts == [0; 2] { 2 } else { HISTORY_LEN });
    }
}
