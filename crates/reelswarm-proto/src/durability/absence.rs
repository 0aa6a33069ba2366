//! Detects holders that have been unreachable for so long that their pins no longer count.
//!
//! Pings go to devices, not files, so their rate is independent of the number of copies that two devices have in common.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};

use super::timers::TimerSet;
use super::{Context, Durability, DurabilityMessage, Output};

const PINGS_PER_ABSENCE_DELAY: u32 = 8;
const MIN_PING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PING_INTERVAL: Duration = Duration::from_hours(1);
/// Pings of this process that a holder must leave unanswered before it is unreachable or absent.
const MIN_UNANSWERED_PINGS: u32 = 2;

#[derive(Default)]
struct MonitoredHolder {
    file_ids: BTreeSet<FileId>,
    /// The uptime of the first unanswered ping.
    unreachable_since: Option<Duration>,
    unanswered_ping_count: u32,
    is_absent: bool,
    last_contact_time: Duration,
}

#[derive(Default)]
pub(super) struct AbsenceMonitor {
    holders: BTreeMap<DeviceId, MonitoredHolder>,
    holders_by_file: BTreeMap<FileId, Vec<DeviceId>>,
    ping_timers: TimerSet<DeviceId>,
}

impl AbsenceMonitor {
    pub fn new(unreachable_since: Vec<(DeviceId, Duration)>, now: Duration) -> Self {
        let mut monitor = Self::default();
        for (device_id, uptime) in unreachable_since {
            monitor.holders.entry(device_id).or_default().unreachable_since = Some(uptime);
            monitor.ping_timers.schedule_timer(device_id, now + MAX_PING_INTERVAL);
        }
        monitor
    }

    pub fn list_unreachable_devices(&self) -> Vec<(DeviceId, Duration)> {
        self.holders.iter().filter_map(|(device_id, holder)| Some((*device_id, holder.unreachable_since?))).collect()
    }

    pub fn is_absent(&self, device_id: DeviceId) -> bool {
        self.holders.get(&device_id).is_some_and(|holder| holder.is_absent)
    }

    pub fn has_contact_since(&self, device_id: DeviceId, time: Duration) -> bool {
        self.holders.get(&device_id).is_some_and(|holder| holder.last_contact_time >= time)
    }

    pub fn get_monitored_holders(&self, file_id: FileId) -> &[DeviceId] {
        self.holders_by_file.get(&file_id).map_or(&[], Vec::as_slice)
    }

    /// Adds the files of `device_id` to `marked_files` if it was absent.
    pub fn record_contact(&mut self, device_id: DeviceId, marked_files: &mut BTreeSet<FileId>, now: Duration) {
        if let Some(holder) = self.holders.get_mut(&device_id) {
            holder.last_contact_time = now;
            holder.unreachable_since = None;
            holder.unanswered_ping_count = 0;
            if std::mem::take(&mut holder.is_absent) {
                marked_files.extend(&holder.file_ids);
            }
        }
    }
}

impl Durability {
    /// Replaces the devices whose absence triggers an evaluation of `file_id`.
    pub(super) fn monitor_holders(&mut self, file_id: FileId, device_ids: &[DeviceId], context: Context) {
        if self.absence.get_monitored_holders(file_id) == device_ids {
            return;
        }
        for &device_id in device_ids {
            let file_ids = &mut self.absence.holders.entry(device_id).or_default().file_ids;
            if file_ids.insert(file_id) && file_ids.len() == 1 {
                self.schedule_ping(device_id, context);
            }
        }
        for device_id in self.absence.holders_by_file.remove(&file_id).unwrap_or_default() {
            if !device_ids.contains(&device_id) {
                self.absence.holders.entry(device_id).and_modify(|holder| _ = holder.file_ids.remove(&file_id));
            }
        }
        if !device_ids.is_empty() {
            self.absence.holders_by_file.insert(file_id, device_ids.to_vec());
        }
    }

    pub(super) fn send_due_pings(&mut self, context: Context) {
        while let Some(device_id) = self.absence.ping_timers.pop_due(context.now) {
            let (uptime, absence_delay) = (self.get_uptime(context.now), self.get_absence_delay(device_id, context));
            let holder = self.absence.holders.get_mut(&device_id).expect("every ping timer has a holder");
            if holder.file_ids.is_empty() {
                self.absence.holders.remove(&device_id);
                continue;
            }
            if context.is_ready() {
                let unreachable_time = uptime.saturating_sub(*holder.unreachable_since.get_or_insert(uptime));
                if holder.unanswered_ping_count >= MIN_UNANSWERED_PINGS
                    && unreachable_time >= absence_delay
                    && !std::mem::replace(&mut holder.is_absent, true)
                {
                    self.marked_files.extend(&holder.file_ids);
                }
                holder.unanswered_ping_count += 1;
                self.outputs.push(Output::Send(device_id, DurabilityMessage::Ping));
            } else {
                // An offline laptop would otherwise find every holder absent, and repair all its files on its return.
                holder.unreachable_since = None;
            }
            self.schedule_ping(device_id, context);
        }
    }

    fn get_absence_delay(&self, device_id: DeviceId, context: Context) -> Duration {
        let delay = self.settings.absence_delay;
        if context.is_storage(device_id) { delay.min(self.settings.storage_absence_delay) } else { delay }
    }

    fn schedule_ping(&mut self, device_id: DeviceId, context: Context) {
        let interval = self.get_absence_delay(device_id, context) / PINGS_PER_ABSENCE_DELAY;
        let interval = interval.clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL);
        self.absence.ping_timers.schedule_timer(device_id, context.now + self.rng.random_range(interval / 2..interval));
    }
}
