//! Decides which devices have been away for so long that their pins no longer count.
//!
//! Each device knows when any member of the group last heard from each other device, and refreshes that table from a
//! gossip neighbour. A laptop therefore learns what happened while it slept, and so does a device that holds nothing.
//!
//! Invariants:
//! - Reports carry durations, not clock readings, so the offset between two clocks has no effect.
//! - A device becomes absent only after this device has merged a report since it last slept or was offline, and has
//!   pinged it without an answer. A wall clock that steps forward looks like sleep, so the next report corrects it.
//! - A silence that the lag of the reports can explain is shown to users only after unanswered pings.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

use super::availability::{AvailabilityRecord, AvailabilityTable};
use super::message::{DevicePrefix, Silence};
use super::{Context, DurabilityMessage, Output, Settings};
use crate::version::Appended;

/// The first reading of the detector's clock, so that it can represent times before the start of the process.
const CLOCK_ORIGIN: Duration = Duration::from_hours(100 * 365 * 24);
/// Smaller gains of the wall clock are slewing or scheduling delay.
const MIN_DOWNTIME: Duration = Duration::from_secs(1);
/// A wall clock that loses more than this may have hidden a downtime.
const MAX_BACKWARD_STEP: Duration = Duration::from_mins(10);
/// Reports, and pings to each monitored holder, in one absence delay.
const CHECKS_PER_DELAY: u32 = 8;
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REPORT_INTERVAL: Duration = Duration::from_mins(10);
const MAX_PING_INTERVAL: Duration = Duration::from_hours(1);
/// An overdue device is absent after this many unanswered pings, each followed by a quarter of the report interval.
const CONFIRMING_PING_COUNT: u32 = 2;
const MAX_CONFIRMATION_INTERVAL: Duration = Duration::from_mins(1);
/// Neighbours that are asked after a reconnection, since one of them may have been away too.
const INITIAL_REPORT_COUNT: usize = 3;
/// Neighbours are in one site, so in each report interval about this many devices also ask a device of another site.
const REMOTE_REPORT_COUNT: usize = 100;
const REPORT_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A shorter silence can be the time that reports take to cross a large group.
const MAX_REPORT_LAG: Duration = Duration::from_hours(2);
/// The delay of a machine that is normally on is this fraction of the absence delay, and at least the minimum.
const NORMALLY_ON_DELAY_DIVISOR: u32 = 12;
const MIN_NORMALLY_ON_DELAY: Duration = Duration::from_hours(6);

/// Returns for how long a workstation that is normally on may be silent before it counts as absent.
pub fn compute_normally_on_delay(absence_delay: Duration) -> Duration {
    (absence_delay / NORMALLY_ON_DELAY_DIVISOR).max(MIN_NORMALLY_ON_DELAY).min(absence_delay)
}

/// The state that survives a restart. Durations are milliseconds before the write.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct DetectorRecord {
    unix_time_ms: Option<u64>,
    observation_ms: u64,
    uninformed_ms: u64,
    silences: Vec<Silence>,
}

/// This device's own attempts to reach a monitored, suspected or overdue device, since its last message.
#[derive(Default)]
struct Probe {
    is_monitored: bool,
    is_absent: bool,
    /// On the replica's clock.
    contact_time: Option<Duration>,
    next_ping_time: Duration,
    confirming_ping_count: u32,
    /// The pings since the silence became long enough to report.
    suspicion_ping_count: u32,
    is_unreachable: bool,
    /// The sum of the intervals of the unanswered pings.
    unanswered_duration: Duration,
}

/// Its times are on a clock of its own: the replica's, plus every sleep and downtime that the wall clock has shown.
pub(super) struct FailureDetector {
    absence_delay: Duration,
    storage_absence_delay: Duration,
    clock_offset: Duration,
    /// The last reading of the wall clock, and the replica's time of that reading.
    wall_clock: Option<(Duration, Duration)>,
    last_seen_times: BTreeMap<DevicePrefix, Duration>,
    /// Stands in for the last-seen time of a device that nobody has reported. It is never passed on.
    observation_start_time: Duration,
    /// A report has been merged since this device last slept or was offline.
    is_informed: bool,
    /// The last time at which `is_informed` was true. Silence after it says nothing about another device.
    informed_time: Duration,
    availability: AvailabilityTable,
    probes: BTreeMap<DeviceId, Probe>,
    recent_senders: Vec<DeviceId>,
    /// The latest sender in another site, unless it has been asked for a report since.
    remote_sender: Option<DeviceId>,
    next_request_time: Duration,
    next_review_time: Duration,
}

impl FailureDetector {
    pub fn new(settings: &Settings, record: DetectorRecord, availability: AvailabilityRecord, now: Duration) -> Self {
        let convert_age = |age_ms| (now + CLOCK_ORIGIN).saturating_sub(Duration::from_millis(age_ms));
        let silences = record.silences.into_iter();
        Self {
            absence_delay: settings.absence_delay,
            storage_absence_delay: settings.storage_absence_delay.min(settings.absence_delay),
            clock_offset: CLOCK_ORIGIN,
            wall_clock: record.unix_time_ms.map(|unix_time_ms| (Duration::from_millis(unix_time_ms), now)),
            last_seen_times: silences.map(|silence| (silence.device, convert_age(silence.duration_ms))).collect(),
            observation_start_time: convert_age(record.observation_ms),
            is_informed: false,
            informed_time: convert_age(record.uninformed_ms),
            availability: AvailabilityTable::new(availability, now + CLOCK_ORIGIN),
            probes: BTreeMap::new(),
            recent_senders: Vec::new(),
            remote_sender: None,
            next_request_time: Duration::ZERO,
            next_review_time: Duration::ZERO,
        }
    }

    pub fn to_record(&self, now: Duration) -> DetectorRecord {
        DetectorRecord {
            unix_time_ms: self.get_unix_time(now).map(convert_to_ms),
            observation_ms: self.get_age_ms(self.observation_start_time, now),
            uninformed_ms: self.get_age_ms(self.informed_time, now),
            silences: self.list_silences(now),
        }
    }

    pub fn to_availability_record(&self, now: Duration) -> AvailabilityRecord {
        self.availability.to_record(now + self.clock_offset)
    }

    pub fn get_unix_time(&self, now: Duration) -> Option<Duration> {
        self.wall_clock.map(|(unix_time, reading_time)| unix_time + now.saturating_sub(reading_time))
    }

    pub fn set_wall_time(&mut self, unix_time: Duration, now: Duration) {
        let expected_time = self.get_unix_time(now).unwrap_or(unix_time);
        self.wall_clock = Some((unix_time, now));
        if unix_time >= expected_time + MIN_DOWNTIME {
            self.clock_offset += unix_time - expected_time;
            self.require_report();
        } else if unix_time + MAX_BACKWARD_STEP < expected_time {
            self.last_seen_times.clear();
            self.availability = AvailabilityTable::new(AvailabilityRecord::default(), now + self.clock_offset);
            self.observation_start_time = now + self.clock_offset;
            self.require_report();
        }
    }

    /// Whether the pins of `device_id` have to be replaced.
    pub fn is_absent(&self, device_id: DeviceId) -> bool {
        self.probes.get(&device_id).is_some_and(|probe| probe.is_absent)
    }

    /// Whether a user can rely on the pins of `device_id`. After a long silence, a count does not wait for pings.
    pub fn is_counted(&self, device_id: DeviceId, context: Context) -> bool {
        let is_overdue = |silence| silence >= self.get_delay(device_id, context);
        !self.is_absent(device_id) && !self.get_outage_duration(device_id, context).is_some_and(is_overdue)
    }

    /// Returns for how long nobody has heard from `device_id`, if that is too long for a running device.
    pub fn get_outage_duration(&self, device_id: DeviceId, context: Context) -> Option<Duration> {
        let is_unreachable = self.probes.get(&device_id).is_some_and(|probe| probe.is_unreachable);
        Some(self.get_silence(device_id, context)).filter(|&silence| is_unreachable || silence >= MAX_REPORT_LAG)
    }

    /// Whether the monitored device `device_id` has sent this device a message since the replica's `time`.
    pub fn has_contact_since(&self, device_id: DeviceId, time: Duration) -> bool {
        self.probes.get(&device_id).is_some_and(|probe| probe.contact_time >= Some(time))
    }

    /// Pings `device_id` from now on, so that false reports cannot keep its pins counted for ever.
    pub fn monitor_device(&mut self, device_id: DeviceId, context: Context) {
        let next_ping_time = context.now + self.clock_offset + self.get_ping_interval(device_id, context) / 2;
        self.probes.entry(device_id).or_insert_with(|| Probe { next_ping_time, ..Probe::default() }).is_monitored =
            true;
    }

    /// Records that a message of any protocol arrived from `peer`. It takes effect in the next [`Self::poll_changes`].
    pub fn record_contact(&mut self, peer: DeviceId) {
        self.recent_senders.push(peer);
    }

    pub fn build_report(&self, request_time_ms: u64, now: Duration) -> DurabilityMessage {
        let (unix_time_ms, silences) = (self.get_unix_time(now).map(convert_to_ms), self.list_silences(now));
        let declarations = Appended(Some(self.availability.list_declarations(now + self.clock_offset)));
        DurabilityMessage::Report { request_time_ms, unix_time_ms, silences, declarations }
    }

    /// Dates `silences` from the request, so a report that was delayed makes no device seem more recent than it is.
    pub fn merge_report(
        &mut self,
        request_time_ms: u64,
        silences: &[Silence],
        declarations: &[Silence],
        context: Context,
    ) {
        let time = context.now + self.clock_offset;
        let request_time = Duration::from_millis(request_time_ms).min(time);
        for device_id in context.log.iter_current_device_ids() {
            let device = DevicePrefix::new(device_id);
            let find_time = |silences: &[Silence]| {
                let index = silences.binary_search_by_key(&device, |silence| silence.device).ok()?;
                Some(silences[index].get_start_time(request_time))
            };
            if let Some(declaration_time) = find_time(declarations) {
                self.availability.record_declaration(device, declaration_time);
            }
            if let Some(reported_time) = find_time(silences) {
                let last_seen_time = self.last_seen_times.entry(device).or_default();
                *last_seen_time = reported_time.max(*last_seen_time);
            }
        }
        self.is_informed |= time <= request_time + MAX_CONFIRMATION_INTERVAL;
    }

    /// Sends the messages that are due, and returns the devices for which [`Self::is_absent`] has changed.
    pub fn poll_changes(&mut self, rng: &mut StdRng, outputs: &mut Vec<Output>, context: Context) -> Vec<DeviceId> {
        let (time, mut changed_ids) = (context.now + self.clock_offset, Vec::new());
        if !context.is_ready() {
            // After a suspension, these messages may have waited in a socket's buffer.
            self.recent_senders.clear();
            self.require_report();
            return changed_ids;
        }
        for peer in self.recent_senders.drain(..) {
            self.last_seen_times.insert(DevicePrefix::new(peer), time);
            if context.get_site(peer) != context.get_site(context.device_id) {
                self.remote_sender = Some(peer);
            }
            if let Some(probe) = self.probes.get_mut(&peer) {
                changed_ids.extend(probe.is_absent.then_some(peer));
                let &mut Probe { is_monitored, next_ping_time, .. } = probe;
                *probe = Probe { is_monitored, next_ping_time, contact_time: Some(context.now), ..Probe::default() };
            }
        }
        if time >= self.next_request_time {
            let (report_count, interval) = match self.is_informed {
                true => (1, draw_interval(self.get_report_interval(), rng)),
                false => (INITIAL_REPORT_COUNT, REPORT_RETRY_DELAY),
            };
            let mut peers = Vec::from_iter(context.synchronizer.list_neighbours().sample(rng, report_count).copied());
            if self.is_informed
                && let Some(peer) = self.remote_sender.take()
                && rng.random_range(0..context.log.current_device_count().max(1)) < REMOTE_REPORT_COUNT
            {
                peers.push(peer);
            }
            // Each request starts the interval, or two devices without neighbours would answer each one with another.
            for peer in peers {
                let request = DurabilityMessage::ReportRequest { request_time_ms: convert_to_ms(time) };
                outputs.push(Output::Send(peer, request));
                self.next_request_time = time + interval;
            }
        }
        if self.is_informed {
            self.availability.extend_run(DevicePrefix::new(context.device_id), self.informed_time, time);
            self.informed_time = time;
            if time >= self.next_review_time {
                self.next_review_time = time + self.get_report_interval() / 2;
                self.probes.retain(|&device_id, _| context.log.is_current(device_id));
                let device_ids = context.log.iter_current_device_ids();
                changed_ids.extend(device_ids.filter(|&id| self.review_device(id, rng, outputs, context)));
            }
        }
        changed_ids
    }

    /// Pings `device_id` if that is due, and returns whether its absence has begun or ended.
    fn review_device(
        &mut self,
        device_id: DeviceId,
        rng: &mut StdRng,
        outputs: &mut Vec<Output>,
        context: Context,
    ) -> bool {
        let (time, delay) = (self.informed_time, self.get_delay(device_id, context));
        let silence = self.get_silence(device_id, context);
        let (is_overdue, is_probed) = (silence >= delay, self.probes.contains_key(&device_id));
        // A long silence needs no ping, or every device would dial every sleeping laptop.
        let is_suspected = is_overdue
            || (silence >= delay / 2 && delay / 2 < MAX_REPORT_LAG && (is_probed || context.is_storage(device_id)));
        if !is_suspected && !is_probed {
            return false;
        }
        let confirmation_interval = (self.get_report_interval() / 4).clamp(MIN_INTERVAL, MAX_CONFIRMATION_INTERVAL);
        let ping_interval = self.get_ping_interval(device_id, context);
        let probe = self.probes.entry(device_id).or_default();
        if !is_overdue {
            probe.confirming_ping_count = 0;
        }
        if !is_suspected {
            probe.suspicion_ping_count = 0;
        }
        probe.is_unreachable = probe.suspicion_ping_count >= CONFIRMING_PING_COUNT;
        let is_absent = probe.confirming_ping_count >= CONFIRMING_PING_COUNT || probe.unanswered_duration / 2 > delay;
        if (is_overdue && !is_absent) || (is_suspected && !probe.is_unreachable) {
            probe.confirming_ping_count += u32::from(is_overdue);
            probe.suspicion_ping_count += 1;
            self.next_review_time = time + confirmation_interval;
            outputs.push(Output::Send(device_id, DurabilityMessage::Ping));
        } else if probe.is_monitored && time >= probe.next_ping_time {
            let interval = draw_interval(ping_interval, rng);
            probe.next_ping_time = time + interval;
            probe.unanswered_duration += interval;
            outputs.push(Output::Send(device_id, DurabilityMessage::Ping));
        }
        std::mem::replace(&mut probe.is_absent, is_absent) != is_absent
    }

    fn require_report(&mut self) {
        (self.is_informed, self.next_request_time) = (false, Duration::ZERO);
    }

    pub fn get_silence(&self, device_id: DeviceId, context: Context) -> Duration {
        if device_id == context.device_id {
            return Duration::ZERO;
        }
        self.informed_time.saturating_sub(self.get_last_seen_time(DevicePrefix::new(device_id)))
    }

    /// Unlike a silence, it includes the time since the last report, so it is an upper bound.
    pub fn get_contact_age(&self, device_id: DeviceId, now: Duration) -> Duration {
        let time = self.last_seen_times.get(&DevicePrefix::new(device_id));
        time.map_or(Duration::MAX, |&time| (now + self.clock_offset).saturating_sub(time))
    }

    fn get_last_seen_time(&self, device: DevicePrefix) -> Duration {
        self.last_seen_times.get(&device).copied().unwrap_or(self.observation_start_time)
    }

    /// Sorted by device.
    fn list_silences(&self, now: Duration) -> Vec<Silence> {
        let times = self.last_seen_times.iter();
        times.map(|(&device, &time)| Silence::new(device, time, now + self.clock_offset)).collect()
    }

    fn get_age_ms(&self, time: Duration, now: Duration) -> u64 {
        convert_to_ms((now + self.clock_offset).saturating_sub(time))
    }

    fn get_delay(&self, device_id: DeviceId, context: Context) -> Duration {
        let device = DevicePrefix::new(device_id);
        if context.is_storage(device_id) {
            self.storage_absence_delay
        } else if self.availability.is_normally_on(device, self.get_last_seen_time(device)) {
            compute_normally_on_delay(self.absence_delay)
        } else {
            self.absence_delay
        }
    }

    fn get_ping_interval(&self, device_id: DeviceId, context: Context) -> Duration {
        (self.get_delay(device_id, context) / CHECKS_PER_DELAY).clamp(MIN_INTERVAL, MAX_PING_INTERVAL)
    }

    fn get_report_interval(&self) -> Duration {
        (self.storage_absence_delay / CHECKS_PER_DELAY).clamp(MIN_INTERVAL, MAX_REPORT_INTERVAL)
    }
}

fn draw_interval(max_interval: Duration, rng: &mut StdRng) -> Duration {
    rng.random_range(max_interval / 2..max_interval)
}

fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
