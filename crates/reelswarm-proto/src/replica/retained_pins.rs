//! Selects the pins of retracted files that need further holders.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;

use super::Replica;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RetainedPinAction {
    /// Another pin was announced after the retraction. The log forgets it when its device is removed.
    RecordHolders,
    /// Another holder is gone, or none is known.
    Repair,
    /// This device's pin is to end.
    Handover,
    /// This device's copy is damaged or lost, so another holder has to repair the file.
    ReportLoss,
    /// As `ReportLoss`, but a drain waits for the copy, whose drive may return. The pin ends once it has been replaced.
    ReleaseInaccessible,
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
        let is_cancelled_share = copy.record().is_unsaved_share && holders.is_empty() && lost_holder.is_none();
        let action = if !copy.is_complete() && copy.is_inaccessible && self.durability.is_draining() {
            RetainedPinAction::ReleaseInaccessible
        } else if !copy.is_complete() {
            RetainedPinAction::ReportLoss
        } else if self.durability.is_draining() || (self.is_releasing_retained_pin(file_id) && !is_cancelled_share) {
            RetainedPinAction::Handover
        } else if !recorded_ids.iter().all(is_present) || (recorded_ids.is_empty() && !is_cancelled_share) {
            RetainedPinAction::Repair
        } else if holders.iter().any(|holder| !recorded_ids.contains(holder)) {
            RetainedPinAction::RecordHolders
        } else {
            return None;
        };
        Some(RetainedPinTask { file_id, holders, action })
    }

    /// Whether a drain or a lack of space ends the pin of the retracted `file_id`. No other holder may count on it then.
    pub fn is_releasing_retained_pin(&self, file_id: FileId) -> bool {
        self.durability.is_draining() || self.durability.copies.is_excess_pin(file_id)
    }

    /// Records a failed handover of the retracted `file_id`, so that a lack of space selects further pins.
    pub fn record_blocked_handover(&mut self, file_id: FileId) {
        self.durability.copies.record_blocked_release(file_id);
    }

    /// Returns the pins that this device has lost together with their records, each with the other holders.
    pub fn list_forgotten_pins(&self) -> Vec<(FileRef, Vec<DeviceId>)> {
        let list_holders = |file_ref| {
            let mut holders = self.core.log.list_retracted_pinners(file_ref);
            holders.retain(|&holder| holder != self.core.device_id);
            (file_ref, holders)
        };
        self.durability.iter_forgotten_pins().map(list_holders).collect()
    }

    /// Call it once the loss is reported, or no holder is left to receive the report.
    pub fn remove_forgotten_pin(&mut self, file_ref: FileRef) {
        self.durability.remove_forgotten_pin(file_ref);
    }

    /// Returns the local copy in its grace period that has `file_ref`. Takes time proportional to the number of copies.
    pub fn find_retained_copy(&self, file_ref: FileRef) -> Option<FileId> {
        let copies = self.durability.copies.iter_copies().filter(|(_, copy)| copy.retention().is_some());
        copies.map(|(file_id, _)| file_id).find(|&file_id| FileRef::new(file_id) == file_ref)
    }

    /// Returns for how long no device has heard from `device_id`.
    pub fn get_silence(&self, device_id: DeviceId) -> Duration {
        self.durability.get_silence(device_id, self.core.get_context())
    }

    /// Returns an upper bound on the time since some device heard from `device_id`.
    pub fn get_contact_age(&self, device_id: DeviceId) -> Duration {
        self.durability.get_contact_age(device_id, self.core.now)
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
