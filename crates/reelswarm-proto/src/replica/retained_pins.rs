//! Selects the pins of retracted files that need further holders.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::Replica;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RetainedPinAction {
    /// Another holder is gone, or none is known.
    Repair,
    /// This device's pin is to end.
    Handover,
    /// This device's copy is damaged or lost, so another holder has to repair the file.
    ReportLoss,
}

pub struct RetainedPinTask {
    pub file_id: FileId,
    /// The other devices that had a pin, and that are neither removed nor overdue.
    pub holders: Vec<DeviceId>,
    pub action: RetainedPinAction,
}

impl Replica {
    /// Takes time proportional to the number of local copies.
    pub fn list_retained_pin_tasks(&self) -> Vec<RetainedPinTask> {
        let copies = self.durability.copies.iter_copies().filter(|(_, copy)| copy.retention().is_some());
        copies.filter_map(|(file_id, _)| self.get_retained_pin_task(file_id, None)).collect()
    }

    /// `lost_holder` has reported the loss of its copy.
    pub fn get_retained_pin_task(&self, file_id: FileId, lost_holder: Option<DeviceId>) -> Option<RetainedPinTask> {
        let (log, own_id) = (&self.core.log, self.core.device_id);
        let copy = self.durability.copies.get_copy(file_id).filter(|copy| copy.is_pinned())?;
        copy.retention().filter(|_| log.is_validly_retracted(file_id))?;
        let is_present = |&holder: &DeviceId| {
            holder != own_id
                && Some(holder) != lost_holder
                && log.is_current(holder)
                && !self.durability.is_absent(holder)
        };
        let recorded_ids = &copy.record().other_holders;
        let mut holders = [&recorded_ids[..], &log.list_pinners(file_id)].concat();
        holders.retain(is_present);
        holders.sort();
        holders.dedup();
        // A sharer that has retracted its share and knows of no other pin has never saved it.
        let is_cancelled_share = file_id.device() == own_id && holders.is_empty() && lost_holder.is_none();
        let action = if !copy.is_complete() {
            RetainedPinAction::ReportLoss
        } else if self.durability.is_draining() {
            RetainedPinAction::Handover
        } else if !recorded_ids.iter().all(is_present) || (recorded_ids.is_empty() && !is_cancelled_share) {
            RetainedPinAction::Repair
        } else {
            return None;
        };
        Some(RetainedPinTask { file_id, holders, action })
    }

    /// How long this device keeps a retracted file.
    pub fn grace_period(&self) -> Duration {
        self.durability.grace_period()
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
