//! Selects the pins of retracted files that need further holders.
//!
//! The driver calls [`Replica::review_retained_pins`] every few seconds, and runs each task that
//! [`Replica::start_retained_pin_task`] returns after a review or a notification.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;

use super::{Replica, RetainedPin, RetainedPinAction, RetainedPinTask};
use crate::sync::SyncState;

impl Replica {
    /// Queues the tasks that are due. Takes time proportional to the number of local copies.
    pub fn review_retained_pins(&mut self, now: Duration) {
        self.handle_tick(now);
        if self.core.synchronizer.get_request_state() == SyncState::Ready && !self.is_removed() {
            let tasks = self.list_retained_pin_tasks();
            self.durability.retention_queue.replace_tasks(&tasks, self.core.now);
        }
    }

    /// Exactly one [`Self::finish_retained_pin_task`] has to follow each task.
    pub fn start_retained_pin_task(&mut self) -> Option<RetainedPinTask> {
        loop {
            let (pin, action) = self.durability.admit_retention_task()?;
            match self.get_retained_pin_task(pin) {
                Some(task) if task.action == action => return Some(task),
                Some(_) => self.durability.retention_queue.finish_task(pin, false, self.core.now),
                None => self.durability.retention_queue.remove_pin(pin),
            }
            self.is_notification_pending = true;
        }
    }

    pub fn finish_retained_pin_task(&mut self, task: &RetainedPinTask, has_succeeded: bool, now: Duration) {
        let now = self.advance_clock(now);
        match (task.pin, task.action, has_succeeded) {
            (RetainedPin::Forgotten(file_ref), _, true) => self.durability.remove_forgotten_pin(file_ref),
            // A lack of space then selects further pins.
            (RetainedPin::Recorded(file_id), RetainedPinAction::Handover, false) => {
                self.durability.copies.record_blocked_release(file_id)
            }
            _ => {}
        }
        self.durability.retention_queue.finish_task(task.pin, has_succeeded, now);
        self.is_notification_pending = true;
        self.advance_state();
    }

    /// Queues the replacement of the copy that `reporter_id` has lost, unless the file has enough pins without it.
    pub fn record_loss_report(&mut self, file_id: FileId, reporter_id: DeviceId, now: Duration) {
        let (now, pin) = (self.advance_clock(now), RetainedPin::Recorded(file_id));
        // Two holders that have both lost their copies would otherwise end each other's delays.
        if !self.has_complete_pin(file_id) {
            return;
        }
        self.durability.retention_queue.add_report(pin, reporter_id);
        match self.get_retained_pin_task(pin) {
            Some(task) => self.durability.retention_queue.enqueue_task(&task, now),
            None => self.durability.retention_queue.remove_report(pin, reporter_id),
        }
        self.is_notification_pending = true;
        self.advance_state();
    }

    /// Returns whether this device has replaced the reported copy and still has its own, or `None` while it tries.
    pub fn poll_loss_report(&self, file_id: FileId, reporter_id: DeviceId) -> Option<bool> {
        let (queue, pin) = (&self.durability.retention_queue, RetainedPin::Recorded(file_id));
        let has_pin = self.has_complete_pin(file_id);
        if has_pin && queue.has_report(pin, reporter_id) {
            queue.has_failed(pin).then_some(false)
        } else {
            Some(has_pin)
        }
    }

    fn has_complete_pin(&self, file_id: FileId) -> bool {
        self.durability.copies.get_copy(file_id).is_some_and(|copy| copy.is_pinned() && copy.is_complete())
    }

    /// Takes time proportional to the number of local copies.
    pub fn list_retained_pin_tasks(&self) -> Vec<RetainedPinTask> {
        let copies = self.durability.copies.iter_copies().filter(|(_, copy)| copy.retention().is_some());
        let pins = copies.map(|(file_id, _)| RetainedPin::Recorded(file_id));
        let pins = pins.chain(self.durability.iter_forgotten_pins().map(RetainedPin::Forgotten));
        pins.filter_map(|pin| self.get_retained_pin_task(pin)).collect()
    }

    pub fn get_retained_pin_task(&self, pin: RetainedPin) -> Option<RetainedPinTask> {
        let (log, own_id) = (&self.core.log, self.core.device_id);
        let file_id = match pin {
            RetainedPin::Recorded(file_id) => file_id,
            RetainedPin::Forgotten(file_ref) => {
                let mut holders = log.list_retracted_pinners(file_ref);
                holders.retain(|&holder| holder != own_id);
                return Some(RetainedPinTask { pin, action: RetainedPinAction::ReportLoss, holders, size_bytes: None });
            }
        };
        let copy = self.durability.copies.get_copy(file_id).filter(|copy| copy.is_pinned())?;
        copy.retention().filter(|_| log.is_validly_retracted(file_id))?;
        let is_present = |&holder: &DeviceId| {
            holder != own_id
                && !self.durability.retention_queue.has_report(pin, holder)
                && log.is_current(holder)
                && !self.durability.is_absent(holder)
        };
        let recorded_ids = &copy.record().other_holders;
        let mut holders = [&recorded_ids[..], &log.list_pinners(file_id)].concat();
        holders.retain(is_present);
        holders.sort();
        holders.dedup();
        let is_cancelled_share = copy.record().is_unsaved_share
            && holders.is_empty()
            && !self.durability.retention_queue.has_any_report(pin);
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
        Some(RetainedPinTask { pin, action, holders, size_bytes: Some(copy.size_bytes()) })
    }

    /// Whether a drain or a lack of space ends the pin of the retracted `file_id`. No other holder may count on it then.
    pub fn is_releasing_retained_pin(&self, file_id: FileId) -> bool {
        self.durability.is_draining() || self.durability.copies.is_excess_pin(file_id)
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
