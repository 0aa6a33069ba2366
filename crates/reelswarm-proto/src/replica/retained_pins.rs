//! Selects the pins of retracted files that need further holders.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::Replica;

pub struct RetainedPinTask {
    pub file_id: FileId,
    /// The other devices that had a pin, and that are neither removed nor overdue.
    pub holders: Vec<DeviceId>,
    /// Whether this device's pin is to end. Otherwise another holder is gone.
    pub is_handover: bool,
}

impl Replica {
    /// Takes time proportional to the number of local copies.
    pub fn list_retained_pin_tasks(&self) -> Vec<RetainedPinTask> {
        let context = self.core.get_context();
        let copies = self.durability.copies.iter_copies();
        let pins = copies.filter(|(_, copy)| copy.get_complete_pin_id().is_some() && copy.retention().is_some());
        let tasks = pins.filter_map(|(file_id, copy)| {
            let (mut holders, is_handover) = (copy.record().other_holders.clone(), self.durability.is_draining());
            holders.retain(|&holder| context.log.is_current(holder) && !self.durability.is_absent(holder));
            let is_due = is_handover || holders.len() < copy.record().other_holders.len();
            (is_due && context.log.is_validly_retracted(file_id)).then_some(RetainedPinTask {
                file_id,
                holders,
                is_handover,
            })
        });
        tasks.collect()
    }

    /// Returns `None` unless the local copy of `file_id` is in its grace period.
    pub fn get_remaining_grace_period(&self, file_id: FileId) -> Option<Duration> {
        self.durability.copies.get_remaining_grace_period(file_id, self.core.now)
    }

    /// Whether this device may take a pin for another device, and confirm it.
    pub fn accepts_pins(&self) -> bool {
        self.core.refusal.is_none() && !self.durability.is_draining()
    }

    /// Returns the number of copies that the pins of the distinct `device_ids` count as.
    pub fn count_machines(&self, device_ids: &[DeviceId]) -> usize {
        self.core.planner.count_machines(device_ids)
    }
}
