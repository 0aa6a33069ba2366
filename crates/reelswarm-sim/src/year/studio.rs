//! The load that a studio puts on each storage device: `--studio`.

use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::operations::Operation;
use super::world::{World, YearEvent};
use super::{DAY, GIGABYTE};

/// Each storage device is in a site of its own.
pub(super) const STORAGE_COUNT: usize = 3;
/// Holds a month of shares.
pub(super) const STORAGE_VOLUME_BYTES: u64 = 400_000 * GIGABYTE;
/// A simulated editor shares as much as a hundred real ones, so its volume is this many times larger.
pub(super) const EDITOR_VOLUME_FACTOR: u64 = 8;
const DAILY_SHARE_COUNT: usize = 530;
const OUTAGE_DURATION: Duration = Duration::from_hours(6);
/// Within the working hours of all but the last site.
pub(super) const FIRST_OUTAGE_TIME: Duration = Duration::from_hours(2 * 24 + 5);

impl World {
    /// `working_hours` has a machine index and its delays for each editor who works today.
    pub fn schedule_studio_shares(&mut self, working_hours: &[(usize, Range<Duration>)]) {
        for _ in 0..DAILY_SHARE_COUNT {
            let (machine_index, delays) = working_hours.choose(&mut self.rng).expect("the founder always works");
            self.schedule_operation(*machine_index, delays.clone(), Operation::Share);
        }
    }

    /// Cuts a storage device off, once a week.
    pub fn start_storage_outage(&mut self) {
        self.schedule_after(7 * DAY, YearEvent::StorageOutage);
        let machines = self.list_machines(|index| self.machines[index].info.is_storage);
        let machine_index = *machines.choose(&mut self.rng).expect("a studio has storage devices");
        self.partition_network(&[machine_index], OUTAGE_DURATION);
    }
}
