//! Decides when the work on the pins of retracted files runs. The driver runs it, because the swarm serves no such file.
//!
//! Invariants:
//! - A file has at most one running task.
//! - Uploads rank below all work on live files, but one may always run.
//! - A report waits for another holder's upload, so it takes no upload slot. Two devices could otherwise block each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;

use super::Durability;
use super::queue::{QueuePosition, RepairQueue};
use super::risk::Risk;

/// The delay after a failure doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(5);
/// Fills the upload slots of two holders.
const MAX_RUNNING_REPORT_COUNT: usize = 16;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RetainedPin {
    Recorded(FileId),
    /// This device has lost the pin together with its record. Its action is [`RetainedPinAction::ReportLoss`].
    Forgotten(FileRef),
}

#[derive(Debug)]
pub struct RetainedPinTask {
    pub pin: RetainedPin,
    pub action: RetainedPinAction,
    /// The other devices that had a pin, and that are neither removed nor overdue, nor have reported a loss.
    pub holders: Vec<DeviceId>,
    /// `None` for a forgotten pin.
    pub size_bytes: Option<u64>,
}

#[derive(Clone, PartialEq, Eq)]
enum Phase {
    Waiting {
        retry_time: Duration,
    },
    /// With the devices whose reports the task answers.
    Running {
        reporter_ids: BTreeSet<DeviceId>,
    },
    /// Another holder has replaced the lost copy, whose record stays until the grace period ends.
    Reported,
}

struct Attempts {
    action: RetainedPinAction,
    failure_count: u32,
    phase: Phase,
}

#[derive(Default)]
pub(crate) struct RetentionQueue {
    attempts: BTreeMap<RetainedPin, Attempts>,
    uploads: RepairQueue,
    /// With their numbers of failures.
    waiting_reports: BTreeSet<(u32, RetainedPin)>,
    running_reports: BTreeSet<RetainedPin>,
    /// The holders that have reported the loss of their copies, until a task has replaced those.
    reporter_ids: BTreeMap<RetainedPin, BTreeSet<DeviceId>>,
}

impl RetentionQueue {
    /// Forgets the pins that are not in `tasks`, and queues those that are due.
    pub fn replace_tasks(&mut self, tasks: &[RetainedPinTask], now: Duration) {
        let pins = BTreeSet::from_iter(tasks.iter().map(|task| task.pin));
        let ended_pins = self.attempts.keys().filter(|&pin| !pins.contains(pin) && !self.is_running(*pin));
        Vec::from_iter(ended_pins.copied()).into_iter().for_each(|pin| self.remove_pin(pin));
        tasks.iter().for_each(|task| self.enqueue_task(task, now));
    }

    /// Another action than the previous one starts without a delay.
    pub fn enqueue_task(&mut self, &RetainedPinTask { pin, action, size_bytes, .. }: &RetainedPinTask, now: Duration) {
        if self.is_running(pin) {
            return;
        }
        self.leave_queues(pin);
        let attempts = self.attempts.remove(&pin).filter(|attempts| attempts.action == action);
        let attempts =
            attempts.unwrap_or(Attempts { action, failure_count: 0, phase: Phase::Waiting { retry_time: now } });
        let (attempt_count, size_bytes) = (attempts.failure_count, size_bytes.unwrap_or_default());
        if matches!(attempts.phase, Phase::Waiting { retry_time } if now >= retry_time) {
            let risk = match action {
                RetainedPinAction::Repair => Some(Risk::SingleCopy),
                RetainedPinAction::RecordHolders => Some(Risk::MissingCopy),
                RetainedPinAction::Handover => Some(Risk::Handover),
                RetainedPinAction::ReportLoss | RetainedPinAction::ReleaseInaccessible => None,
            };
            if let (RetainedPin::Recorded(file_id), Some(risk)) = (pin, risk) {
                self.uploads.request_slot(file_id, QueuePosition { risk, attempt_count, size_bytes });
            } else {
                self.waiting_reports.insert((attempt_count, pin));
            }
        }
        self.attempts.insert(pin, attempts);
    }

    /// Ends the delay of `pin`. Call [`Self::enqueue_task`] or [`Self::remove_report`] next.
    pub fn add_report(&mut self, pin: RetainedPin, reporter_id: DeviceId) {
        self.reporter_ids.entry(pin).or_default().insert(reporter_id);
        if !self.is_running(pin) {
            self.leave_queues(pin);
            self.attempts.remove(&pin);
        }
    }

    pub fn remove_report(&mut self, pin: RetainedPin, reporter_id: DeviceId) {
        self.reporter_ids.entry(pin).and_modify(|device_ids| _ = device_ids.remove(&reporter_id));
        self.reporter_ids.extract_if(pin..=pin, |_, device_ids| device_ids.is_empty()).for_each(drop);
    }

    pub fn has_report(&self, pin: RetainedPin, device_id: DeviceId) -> bool {
        self.reporter_ids.get(&pin).is_some_and(|device_ids| device_ids.contains(&device_id))
    }

    pub fn has_any_report(&self, pin: RetainedPin) -> bool {
        self.reporter_ids.contains_key(&pin)
    }

    /// Whether the last task of `pin` has failed, and no other has started.
    pub fn has_failed(&self, pin: RetainedPin) -> bool {
        self.attempts.get(&pin).is_some_and(|attempts| attempts.failure_count > 0) && !self.is_running(pin)
    }

    pub fn finish_task(&mut self, pin: RetainedPin, has_succeeded: bool, now: Duration) {
        self.leave_queues(pin);
        let Some(attempts) = self.attempts.get_mut(&pin) else { return };
        if !has_succeeded {
            let delay = MIN_RETRY_DELAY.saturating_mul(2u32.saturating_pow(attempts.failure_count));
            attempts.phase = Phase::Waiting { retry_time: now + delay.min(MAX_RETRY_DELAY) };
            attempts.failure_count += 1;
            return;
        }
        let phase = std::mem::replace(&mut attempts.phase, Phase::Reported);
        if attempts.action != RetainedPinAction::ReportLoss {
            // The next review repeats a task that is still necessary.
            (attempts.failure_count, attempts.phase) = (0, Phase::Waiting { retry_time: now });
        }
        if let Phase::Running { reporter_ids } = phase {
            reporter_ids.into_iter().for_each(|reporter_id| self.remove_report(pin, reporter_id));
        }
    }

    pub fn remove_pin(&mut self, pin: RetainedPin) {
        self.leave_queues(pin);
        self.attempts.remove(&pin);
        self.reporter_ids.remove(&pin);
    }

    fn is_running(&self, pin: RetainedPin) -> bool {
        self.attempts.get(&pin).is_some_and(|attempts| matches!(attempts.phase, Phase::Running { .. }))
    }

    fn leave_queues(&mut self, pin: RetainedPin) {
        if let RetainedPin::Recorded(file_id) = pin {
            self.uploads.remove_file(file_id);
        }
        self.running_reports.remove(&pin);
        self.waiting_reports.remove(&(self.attempts.get(&pin).map_or(0, |attempts| attempts.failure_count), pin));
    }

    fn admit_task(&mut self, live_queue: &RepairQueue) -> Option<(RetainedPin, RetainedPinAction)> {
        let pin = match self.uploads.admit_file_below(live_queue) {
            Some(file_id) => RetainedPin::Recorded(file_id),
            None if self.running_reports.len() < MAX_RUNNING_REPORT_COUNT => {
                let (_, pin) = self.waiting_reports.pop_first()?;
                self.running_reports.insert(pin);
                pin
            }
            None => return None,
        };
        let attempts = self.attempts.get_mut(&pin).expect("`enqueue_task` has recorded each queued pin");
        attempts.phase = Phase::Running { reporter_ids: self.reporter_ids.get(&pin).cloned().unwrap_or_default() };
        Some((pin, attempts.action))
    }
}

impl Durability {
    /// Marks the first queued task that has a slot as running.
    pub fn admit_retention_task(&mut self) -> Option<(RetainedPin, RetainedPinAction)> {
        self.retention_queue.admit_task(&self.queue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_task(number: u8, action: RetainedPinAction) -> RetainedPinTask {
        let pin = RetainedPin::Recorded(FileId::from_bytes([number; FileId::LENGTH]));
        RetainedPinTask { pin, action, holders: Vec::new(), size_bytes: Some(1) }
    }

    fn admit_tasks(queue: &mut RetentionQueue, tasks: &[RetainedPinTask], seconds: u64) -> Vec<RetainedPin> {
        queue.replace_tasks(tasks, Duration::from_secs(seconds));
        std::iter::from_fn(|| queue.admit_task(&RepairQueue::default())).map(|(pin, _)| pin).collect()
    }

    #[test]
    fn reports_take_no_upload_slot_and_no_task_runs_twice() {
        let action = |number| if number < 40 { RetainedPinAction::ReportLoss } else { RetainedPinAction::Repair };
        let tasks = Vec::from_iter((0..80).map(|number| build_task(number, action(number))));
        let mut queue = RetentionQueue::default();
        let pins = admit_tasks(&mut queue, &tasks, 0);
        assert_eq!(pins, Vec::from_iter(tasks[40..48].iter().chain(&tasks[..16]).map(|task| task.pin)));
        assert_eq!(admit_tasks(&mut queue, &tasks, 2), []);
        queue.finish_task(tasks[0].pin, true, Duration::from_secs(2));
        assert_eq!(admit_tasks(&mut queue, &tasks, 4), [tasks[16].pin]);
    }

    #[test]
    fn file_that_keeps_failing_does_not_delay_the_retry_of_another() {
        let tasks = [0, 1].map(|number| build_task(number, RetainedPinAction::Repair));
        let mut queue = RetentionQueue::default();
        let mut fail_tasks = |tasks, seconds| {
            let pins = admit_tasks(&mut queue, tasks, seconds);
            pins.iter().for_each(|&pin| queue.finish_task(pin, false, Duration::from_secs(seconds)));
            pins
        };
        let attempt_times = Vec::from_iter((0..100).filter(|&seconds| !fail_tasks(&tasks[..1], seconds).is_empty()));
        assert_eq!(attempt_times, [0, 2, 6, 14, 30, 62]);
        assert_eq!([100, 102].map(|seconds| fail_tasks(&tasks, seconds)), [[tasks[1].pin]; 2]);
    }

    #[test]
    fn report_that_arrives_during_a_task_outlasts_it() {
        let (tasks, mut queue) = ([build_task(0, RetainedPinAction::Repair)], RetentionQueue::default());
        let (pin, reporter_id) = (tasks[0].pin, DeviceId::from_bytes([1; 32]));
        assert_eq!(admit_tasks(&mut queue, &tasks, 0), [pin]);
        queue.add_report(pin, reporter_id);
        queue.finish_task(pin, true, Duration::ZERO);
        assert!(queue.has_report(pin, reporter_id));
        assert_eq!(admit_tasks(&mut queue, &tasks, 0), [pin]);
        queue.finish_task(pin, true, Duration::ZERO);
        assert!(!queue.has_report(pin, reporter_id));
    }
}
