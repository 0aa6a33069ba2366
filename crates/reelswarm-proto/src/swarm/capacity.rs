//! Measures how fast this device can move the pieces of one file.
//!
//! Among slower devices, a fast one receives no more than they do. But several of them lack each new piece, so its
//! uploads show its rate within a second or two. The measurement therefore takes the better of both directions.

use std::collections::VecDeque;
use std::time::Duration;

use super::link_scheduler::Direction;
use super::profile::{Profile, RateLevel};

/// A rate is measured over the last `MIN_SPAN_SECONDS` to `HISTORY_LEN` ticks. Only pieces count that were both claimed
/// and delivered in that span, so no queue can inflate it.
const MIN_SPAN_SECONDS: f64 = 0.29;
const HISTORY_LEN: usize = 80;
/// A link may pass this many pieces at once after a pause.
const BURST_PIECES: f64 = 2.0;
/// Pieces count as moving for this long after each.
const MAX_PIECE_GAP: Duration = Duration::from_millis(300);
/// A peak falls with this time constant while pieces move, because a laptop changes networks.
const PEAK_SECONDS: f64 = 60.0;
/// After `t` seconds, the true rate may be higher by `UNCERTAIN_SECONDS / t` of the peak, and by `UNCERTAIN_PIECES / t`.
const UNCERTAIN_SECONDS: f64 = 0.5;
const UNCERTAIN_PIECES: f64 = 12.0;
/// The rate of an earlier transfer counts for this long, in which the device gets the roles that let it show it again.
const REMEMBERED_SECONDS: f64 = 5.0;
const TRIAL_DURATION: Duration = Duration::from_secs(2);
/// A device reports each piece at once for this long.
const PROMPT_SECONDS: f64 = 2.0;
/// The fractions of its peak download rate at which a fetcher becomes starved, and recovers.
const STARVED_FRACTIONS: [f64; 2] = [0.7, 0.8];

/// The start and the end of the latest trial.
#[derive(Default)]
struct Trial {
    proven_rate: RateLevel,
    active_seconds: f64,
    end_time: Duration,
}

#[derive(Default)]
pub struct CapacityMeter {
    /// In bytes per second, by direction.
    peak_rates: [f64; 2],
    /// For each recent tick, the latest first: its time, and by direction the delivered pieces that were claimed after it.
    history: VecDeque<(Duration, [u32; 2])>,
    last_piece_time: Option<Duration>,
    /// The time in which pieces have moved.
    active_seconds: f64,
    remembered_rate: RateLevel,
    trial: Trial,
}

impl CapacityMeter {
    pub fn new(remembered_rate: RateLevel) -> Self {
        Self { remembered_rate, ..Self::default() }
    }

    pub fn record_delivery(&mut self, direction: Direction, claim_time: Duration, now: Duration) {
        self.last_piece_time = Some(now);
        if let Some((_, counts)) = self.history.iter_mut().find(|(time, _)| *time <= claim_time) {
            counts[direction as usize] += 1;
        }
    }

    pub fn has_sufficient_samples(&self) -> bool {
        self.active_seconds > PROMPT_SECONDS
    }

    /// A device that is faster than its neighbours may be much faster, which they cannot show. So it leaves its possible
    /// rate open for a moment, in which fast devices serve it as an equal. It does so again at a higher rate, or
    /// once the transfer has lasted twice as long.
    pub fn start_trial(&mut self, proven_rate: RateLevel, now: Duration) {
        let trial = &self.trial;
        if proven_rate.is_above(trial.proven_rate)
            || self.active_seconds > 2.0 * trial.active_seconds + REMEMBERED_SECONDS
        {
            self.trial = Trial { proven_rate, active_seconds: self.active_seconds, end_time: now + TRIAL_DURATION };
        }
    }

    /// In bytes per second.
    pub fn get_peak_rate(&self, direction: Direction) -> f64 {
        self.peak_rates[direction as usize]
    }

    pub fn is_settled(&self) -> bool {
        self.active_seconds > REMEMBERED_SECONDS
    }

    /// Call it at each tick. `download_rate` is in bytes per second.
    pub fn update_profile(&mut self, profile: &mut Profile, piece_bytes: f64, download_rate: f64, now: Duration) {
        self.update_peaks(piece_bytes, now);
        let peak_rate = self.peak_rates[0].max(self.peak_rates[1]);
        let uncertainty = (UNCERTAIN_SECONDS * peak_rate + UNCERTAIN_PIECES * piece_bytes) / self.active_seconds;
        let min_level = if self.is_settled() { RateLevel(0) } else { self.remembered_rate };
        let [proven_rate, possible_rate] =
            [peak_rate, peak_rate + uncertainty].map(|rate| RateLevel::from_rate(rate).max(min_level));
        let possible_rate = if now < self.trial.end_time { RateLevel::MAX } else { possible_rate };
        let has_changed = |first: RateLevel, second: RateLevel| first.is_above(second) || second.is_above(first);
        if has_changed(proven_rate, profile.proven_rate) || has_changed(possible_rate, profile.possible_rate) {
            (profile.proven_rate, profile.possible_rate) = (proven_rate, possible_rate);
        }
        profile.is_starved = download_rate
            < STARVED_FRACTIONS[usize::from(profile.is_starved)] * self.peak_rates[Direction::Down as usize];
    }

    fn update_peaks(&mut self, piece_bytes: f64, now: Duration) {
        let is_active = self.last_piece_time.is_some_and(|time| now < time + MAX_PIECE_GAP);
        if let Some((time, _)) = self.history.front().filter(|_| is_active) {
            let seconds = (now - *time).min(MAX_PIECE_GAP).as_secs_f64();
            self.active_seconds += seconds;
            self.peak_rates = self.peak_rates.map(|rate| rate * (-seconds / PEAK_SECONDS).exp());
        }
        let mut piece_counts = [-BURST_PIECES; 2];
        for (time, counts) in &self.history {
            let span_seconds = (now - *time).as_secs_f64().max(MIN_SPAN_SECONDS);
            for direction in 0..2 {
                piece_counts[direction] += f64::from(counts[direction]);
                let rate = piece_counts[direction] * piece_bytes / span_seconds;
                self.peak_rates[direction] = self.peak_rates[direction].max(rate);
            }
        }
        self.history.push_front((now, [0; 2]));
        self.history.truncate(HISTORY_LEN);
    }
}
