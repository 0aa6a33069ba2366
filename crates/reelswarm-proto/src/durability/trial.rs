//! Replaces the replica of a pending share that proves slow.
//!
//! A slow replica cannot be told from a slow sharer, so a second replica fetches beside it for some seconds. The one
//! that would finish later is then cancelled. The two exchange pieces, so a trial takes little from the sharer's uplink.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::collection::Collection;
use super::contact::{Contact, RATE_WINDOW};
use super::cost::CostModel;
use super::{Context, Output};

/// A replica is slow below this fraction of the expected rate.
const SLOW_RATE_FRACTION: f64 = 0.5;
/// A challenger stays only while it would finish in this fraction of the time that the incumbent needs.
const MAX_REMAINING_TIME_FRACTION: f64 = 0.75;
/// A replica that finishes sooner is not challenged.
const MIN_REMAINING_SECONDS: f64 = 10.0;
/// A challenger is judged once it has a rate, or after this time. It wins with a lead of as long.
const JUDGEMENT_TIMEOUT: Duration = RATE_WINDOW.saturating_mul(2);
/// A challenger may be as slow as the incumbent by chance. After this many trials, the sharer is taken for the limit.
const MAX_BLIND_TRIAL_COUNT: u32 = 3;
const MIN_PAUSE: Duration = Duration::from_secs(2);
/// A trial that has found no challenger in this time ends.
const CHALLENGER_SEARCH_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct ReplicaTrial {
    running: Option<RunningTrial>,
    /// The highest rate of a replica since the last trial, in bytes per second.
    peak_rate: f64,
    trial_count: u32,
    /// The pause after each trial is twice the previous one.
    pause: Duration,
    next_start_time: Duration,
    /// A trial has begun while the log listed a seeder.
    has_tried_seeders: bool,
}

struct RunningTrial {
    incumbent_id: DeviceId,
    start_time: Duration,
    /// The device, and when it was selected.
    challenger: Option<(DeviceId, Duration)>,
}

impl ReplicaTrial {
    /// Returns the replica that counts as missing, so that the search finds a challenger.
    pub fn get_incumbent(&self) -> Option<DeviceId> {
        self.running.as_ref().map(|trial| trial.incumbent_id)
    }

    pub fn record_selection(&mut self, device_id: DeviceId, now: Duration) {
        if let Some(trial) = &mut self.running {
            trial.challenger.get_or_insert((device_id, now));
        }
    }

    fn end_trial(&mut self, now: Duration) {
        self.pause = (2 * self.pause).max(MIN_PAUSE);
        self.trial_count += 1;
        (self.running, self.peak_rate, self.next_start_time) = (None, 0.0, now + self.pause);
    }
}

impl Collection {
    /// Starts or ends a trial. Only a save calls it, because the source limits the concurrent repairs of one device.
    pub fn review_replica_rates(&mut self, outputs: &mut Vec<Output>, context: Context) {
        let Some(RunningTrial { incumbent_id, start_time, challenger }) = self.trial.running else {
            return self.start_due_trial(context);
        };
        let now = context.now;
        let get_replica = |device_id| self.contacts.get(&device_id).filter(|contact| contact.is_replica());
        let Some(incumbent) = get_replica(incumbent_id).filter(|contact| !contact.is_stalled(self.size_bytes, now))
        else {
            return self.trial.end_trial(now);
        };
        let Some((challenger_id, selection_time)) = challenger else {
            if now >= start_time + CHALLENGER_SEARCH_TIMEOUT {
                self.trial.end_trial(now);
            }
            return;
        };
        let Some(challenger) = get_replica(challenger_id) else { return self.trial.end_trial(now) };
        let [incumbent_seconds, challenger_seconds] =
            [incumbent, challenger].map(|contact| contact.estimate_remaining_seconds(self.size_bytes));
        // Two replicas that the sharer limits report their progress at different times, which is no lead.
        let margin_bytes = incumbent.rate.unwrap_or(0.0) * JUDGEMENT_TIMEOUT.as_secs_f64();
        let loser_id = if challenger.completed_bytes > incumbent.completed_bytes + margin_bytes as u64 {
            incumbent_id
        } else if (challenger.rate.is_some() || now >= selection_time + JUDGEMENT_TIMEOUT)
            && challenger_seconds >= MAX_REMAINING_TIME_FRACTION * incumbent_seconds
        {
            challenger_id
        } else {
            return;
        };
        self.cancel_replica(loser_id, outputs);
        self.trial.end_trial(now);
    }

    fn start_due_trial(&mut self, context: Context) {
        let (file_id, size_bytes, now) = (self.file_id, self.size_bytes, context.now);
        let get_seconds = |contact: &Contact| contact.estimate_remaining_seconds(size_bytes);
        let replicas = self.iter_active_replicas(now).map(|device_id| (device_id, &self.contacts[&device_id]));
        let slowest = replicas
            .filter_map(|(device_id, contact)| Some((device_id, contact, contact.rate?)))
            .max_by(|left, right| get_seconds(left.1).total_cmp(&get_seconds(right.1)));
        let Some((incumbent_id, incumbent, rate)) = slowest else { return };
        let trial = &mut self.trial;
        trial.peak_rate = trial.peak_rate.max(rate);
        if get_seconds(incumbent) < MIN_REMAINING_SECONDS {
            return;
        }
        let possible_rate = context.link.estimate_possible_rate().to_rate();
        let model = CostModel { file_id, size_bytes, sources: &[], context };
        let is_throttled = model.compute_cost(incumbent_id, incumbent.report.unwrap_or_default()).is_throttled;
        let expected_rate =
            if is_throttled || trial.trial_count < MAX_BLIND_TRIAL_COUNT { possible_rate } else { trial.peak_rate };
        let is_slow = now >= trial.next_start_time
            && rate < SLOW_RATE_FRACTION * expected_rate
            && size_bytes as f64 / expected_rate < MAX_REMAINING_TIME_FRACTION * get_seconds(incumbent);
        let has_new_seeder = !trial.has_tried_seeders
            && context.log.list_seeders(file_id).iter().any(|&device_id| {
                device_id != context.device_id && !context.log.get_holding(device_id, file_id).is_pinned
            });
        if is_slow || has_new_seeder {
            trial.has_tried_seeders |= has_new_seeder;
            trial.running = Some(RunningTrial { incumbent_id, start_time: now, challenger: None });
        }
    }
}
