//! Tells the machines that are normally on from those that sleep, so that the failure of one is noticed within hours.
//!
//! Only a device knows for how long it has run, so it declares that itself in each report. Other devices pass on the
//! time of its latest declaration. A device that has been heard from long after that has stopped declaring it.
//!
//! All times are on the `FailureDetector`'s clock.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::message::{DevicePrefix, Silence};

/// Includes a weekend, so a machine that is on only for the working week never qualifies.
const MIN_RUN_DURATION: Duration = Duration::from_hours(7 * 24);
/// A restart, an upgrade or a short outage of the network does not end a run.
const MAX_INTERRUPTION: Duration = Duration::from_hours(2);
/// A declaration crosses a large group more slowly than the news that its device is running.
const MAX_DECLARATION_LAG: Duration = Duration::from_hours(3);

/// Durations are milliseconds before the write.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct AvailabilityRecord {
    run_ms: u64,
    declarations: Vec<Silence>,
}

pub(super) struct AvailabilityTable {
    /// Since when this device has been connected without a long interruption.
    run_start_time: Duration,
    declaration_times: BTreeMap<DevicePrefix, Duration>,
}

impl AvailabilityTable {
    pub fn new(record: AvailabilityRecord, time: Duration) -> Self {
        let run_start_time = time.saturating_sub(Duration::from_millis(record.run_ms));
        let declarations = record.declarations.iter().map(|silence| (silence.device, silence.get_start_time(time)));
        Self { run_start_time, declaration_times: declarations.collect() }
    }

    pub fn to_record(&self, time: Duration) -> AvailabilityRecord {
        let run_ms = time.saturating_sub(self.run_start_time).as_millis() as u64;
        AvailabilityRecord { run_ms, declarations: self.list_declarations(time) }
    }

    /// Records that this device is connected at `time`, and was last connected at `previous_time`.
    pub fn extend_run(&mut self, own_prefix: DevicePrefix, previous_time: Duration, time: Duration) {
        if time > previous_time + MAX_INTERRUPTION {
            self.run_start_time = time;
        } else if time >= self.run_start_time + MIN_RUN_DURATION {
            self.declaration_times.insert(own_prefix, time);
        }
    }

    pub fn record_declaration(&mut self, device: DevicePrefix, time: Duration) {
        let declaration_time = self.declaration_times.entry(device).or_default();
        *declaration_time = time.max(*declaration_time);
    }

    pub fn is_normally_on(&self, device: DevicePrefix, last_seen_time: Duration) -> bool {
        self.declaration_times.get(&device).is_some_and(|&time| last_seen_time <= time + MAX_DECLARATION_LAG)
    }

    /// Returns the age of each device's latest declaration, sorted by device.
    pub fn list_declarations(&self, time: Duration) -> Vec<Silence> {
        self.declaration_times.iter().map(|(&device, &start_time)| Silence::new(device, start_time, time)).collect()
    }
}
