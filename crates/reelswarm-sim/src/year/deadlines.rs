//! Measures, for each file, the time in which the product could have ended a condition and did not.
//!
//! Transfers never pause a deadline. It includes the time that one link needs for the files that became due within a
//! day of each other, because no product can replace the pins of a storage device in a fixed time.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::FileId;

use super::oracle::SAMPLE_INTERVAL;
use super::transfer::{SITE_BYTES_PER_SECOND, WAN_BYTES_PER_SECOND};
use super::world::World;
use super::{DAY, HOUR, MINUTE, ViolationKind};

/// The time for which a save, a repair or a report may be possible and due without occurring.
const ACTION_TIMEOUT: Duration = Duration::from_hours(4);
/// The same for a change of the pins of a file that has its requested number of them.
const SETTLING_TIMEOUT: Duration = Duration::from_hours(24);

#[derive(Default, Debug)]
pub(super) struct Deadline {
    due_time: Duration,
    /// The part of `due_time` in which no replica of any file received bytes. `transfer_time` does not excuse it.
    idle_time: Duration,
    transfer_time: Duration,
    max_shortage_bytes: u64,
    /// The total traffic of repairs at the first sample.
    start_repair_bytes: Option<u64>,
}

fn get_timeout(kind: ViolationKind) -> Duration {
    match kind {
        ViolationKind::PinNotOnStorage | ViolationKind::SpareCopyMissing | ViolationKind::SurplusPin => {
            SETTLING_TIMEOUT
        }
        _ => ACTION_TIMEOUT,
    }
}

impl World {
    /// Adds one sample to the deadline of each of `conditions`, which the product could end at present.
    pub fn advance_deadlines(&mut self, conditions: &[(FileId, ViolationKind)]) {
        let mut backlog_bytes = BTreeMap::<_, u64>::new();
        for &(file_id, kind) in conditions.iter().filter(|(_, kind)| *kind != ViolationKind::CopyShortageUnreported) {
            let file = self.oracle.get_file(file_id);
            if file.deadlines.entry(kind).or_default().due_time < DAY {
                *backlog_bytes.entry(kind).or_default() += file.description.size_bytes;
            }
        }
        let (shortage_bytes, repair_bytes) =
            (self.sum_repair_bytes(), self.oracle.traffic_bytes.get("repair").copied().unwrap_or(0));
        let bytes_per_second = if self.site_count == 1 { SITE_BYTES_PER_SECOND } else { WAN_BYTES_PER_SECOND };
        let is_idle = self.now > self.oracle.last_replication_time + MINUTE;
        for &(file_id, kind) in conditions {
            let deadline = self.oracle.get_file(file_id).deadlines.entry(kind).or_default();
            if deadline.due_time < DAY {
                let transfer_time = Duration::from_secs(backlog_bytes.get(&kind).unwrap_or(&0) / bytes_per_second);
                deadline.transfer_time = deadline.transfer_time.max(transfer_time);
            }
            if kind == ViolationKind::RepairLate {
                // A repair also shares the link with those that are not due yet, as far as they have really used it.
                deadline.max_shortage_bytes = deadline.max_shortage_bytes.max(shortage_bytes);
                let used_bytes = repair_bytes - *deadline.start_repair_bytes.get_or_insert(repair_bytes);
                let used_time = Duration::from_secs(used_bytes.min(deadline.max_shortage_bytes) / bytes_per_second);
                deadline.transfer_time = deadline.transfer_time.max(used_time);
            }
            deadline.due_time += SAMPLE_INTERVAL;
            deadline.idle_time += SAMPLE_INTERVAL * u32::from(is_idle);
            let (due_hours, timeout) = (deadline.due_time.div_duration_f64(HOUR).ceil() as u64, get_timeout(kind));
            if deadline.due_time > timeout + deadline.transfer_time || deadline.idle_time > timeout {
                let description = format!("misses its {deadline:?}");
                self.report_file_violation(kind, file_id, description);
            }
            let max_hours = self.oracle.max_due_hours.entry(kind).or_default();
            *max_hours = due_hours.max(*max_hours);
        }
    }

    pub fn clear_deadline(&mut self, file_id: FileId, kind: ViolationKind) {
        self.oracle.get_file(file_id).deadlines.remove(&kind);
    }
}
