//! Admits background work in order of risk, and bounds how much of it runs at once.
//!
//! Invariants:
//! - Work never waits for work of a lower risk.
//! - Work waits for work of a higher risk only while that transfers a copy, so work that cannot succeed blocks nothing
//!   below it. Within one risk it gives way to first attempts; see [`RepairQueue::has_waiting_first_attempt`].

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::FileId;

use super::risk::Risk;

/// The order in which waiting files start: by risk, then those that have failed least often, then the smallest, which
/// protects the most files in a given time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueuePosition {
    pub risk: Risk,
    pub attempt_count: u32,
    pub size_bytes: u64,
}

/// What the work in a slot is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    Searching,
    Uploading,
    /// Its replicas have the data, or a nearer source than this device.
    Delegating,
}

struct Slot {
    risk: Risk,
    activity: Activity,
}

#[derive(Default)]
pub(super) struct RepairQueue {
    slots: BTreeMap<FileId, Slot>,
    positions: BTreeMap<FileId, QueuePosition>,
    waiting_files: BTreeMap<Risk, BTreeSet<(QueuePosition, FileId)>>,
}

const MAX_SLOT_COUNT: usize = 8;
/// Repairs and handovers that do not use this device's link leave their slots to other files, up to this number.
const MAX_DELEGATED_COUNT: usize = 56;

/// Bounds the traffic that one lost device causes. The transfers of higher risks count toward each bound.
fn get_slot_count(risk: Risk) -> usize {
    match risk {
        Risk::SingleCopy | Risk::MissingCopy | Risk::Handover => MAX_SLOT_COUNT,
        Risk::WeakHolders => 4,
        Risk::SurplusPin | Risk::None | Risk::Imbalance => 2,
    }
}

impl RepairQueue {
    /// Returns whether `file_id` may start. Otherwise it waits until [`Self::admit_file`] returns it.
    pub fn request_slot(&mut self, file_id: FileId, position: QueuePosition) -> bool {
        if self.slots.get(&file_id).is_some_and(|slot| slot.risk == position.risk) {
            return true;
        }
        self.remove_file(file_id);
        self.positions.insert(file_id, position);
        self.waiting_files.entry(position.risk).or_default().insert((position, file_id));
        false
    }

    /// Ends the wait of `file_id`, or frees its slot.
    pub fn remove_file(&mut self, file_id: FileId) {
        self.slots.remove(&file_id);
        if let Some(position) = self.positions.remove(&file_id) {
            self.waiting_files.entry(position.risk).or_default().remove(&(position, file_id));
        }
    }

    /// Gives a slot to the first waiting file for which one is free.
    pub fn admit_file(&mut self) -> Option<FileId> {
        let is_delegated = |slot: &&Slot| slot.activity == Activity::Delegating && slot.risk <= Risk::Handover;
        let has_free_slot = |risk: Risk| {
            let slots = self.slots.values();
            let slots =
                slots.filter(|slot| slot.risk == risk || (slot.risk < risk && slot.activity != Activity::Searching));
            slots.clone().count() - slots.filter(is_delegated).count().min(MAX_DELEGATED_COUNT) < get_slot_count(risk)
        };
        let mut first_files = self.waiting_files.values().filter_map(BTreeSet::first);
        let &(QueuePosition { risk, .. }, file_id) = first_files.find(|(position, _)| has_free_slot(position.risk))?;
        self.remove_file(file_id);
        self.slots.insert(file_id, Slot { risk, activity: Activity::Searching });
        Some(file_id)
    }

    /// As [`Self::admit_file`], but all work shares the slots that the transfers of `higher` leave, and at least one.
    pub fn admit_file_below(&mut self, higher: &Self) -> Option<FileId> {
        let transfer_count = higher.slots.values().filter(|slot| slot.activity == Activity::Uploading).count();
        (self.slots.is_empty() || self.slots.len() + transfer_count < MAX_SLOT_COUNT).then(|| self.admit_file())?
    }

    pub fn set_activity(&mut self, file_id: FileId, activity: Activity) {
        self.slots.entry(file_id).and_modify(|slot| slot.activity = activity);
    }

    /// Whether any file waits for the slot of `file_id`.
    pub fn has_waiting_file(&self, file_id: FileId) -> bool {
        self.get_next_position(file_id).is_some()
    }

    /// Whether a file that has not failed yet waits for the slot of `file_id`.
    pub fn has_waiting_first_attempt(&self, file_id: FileId) -> bool {
        self.get_next_position(file_id).is_some_and(|position| position.attempt_count == 0)
    }

    fn get_next_position(&self, file_id: FileId) -> Option<QueuePosition> {
        Some(self.waiting_files.get(&self.slots.get(&file_id)?.risk)?.first()?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_file_id(number: u8) -> FileId {
        FileId::from_bytes([number; FileId::LENGTH])
    }

    fn enqueue_file(queue: &mut RepairQueue, number: u8, risk: Risk, attempt_count: u32, size_bytes: u64) {
        assert!(!queue.request_slot(build_file_id(number), QueuePosition { risk, attempt_count, size_bytes }));
    }

    fn admit_files(queue: &mut RepairQueue) -> Vec<FileId> {
        std::iter::from_fn(|| queue.admit_file()).collect()
    }

    #[test]
    fn files_start_by_risk_then_by_failures_then_by_size() {
        let mut queue = RepairQueue::default();
        enqueue_file(&mut queue, 0, Risk::Handover, 0, 1);
        enqueue_file(&mut queue, 1, Risk::SingleCopy, 1, 1);
        enqueue_file(&mut queue, 2, Risk::SingleCopy, 0, 9);
        enqueue_file(&mut queue, 3, Risk::SingleCopy, 0, 5);
        assert_eq!(admit_files(&mut queue), [3, 2, 1, 0].map(build_file_id));
    }

    #[test]
    fn lower_queue_gets_the_slots_that_transfers_leave_and_at_least_one() {
        for (transfer_count, expected_count) in [(0, 8), (3, 5), (8, 1)] {
            let (mut higher, mut lower) = (RepairQueue::default(), RepairQueue::default());
            (0..transfer_count).for_each(|number| enqueue_file(&mut higher, number, Risk::SingleCopy, 0, 1));
            admit_files(&mut higher).into_iter().for_each(|file_id| higher.set_activity(file_id, Activity::Uploading));
            (10..30).for_each(|number| enqueue_file(&mut lower, number, Risk::SingleCopy, 0, 1));
            assert_eq!(std::iter::from_fn(|| lower.admit_file_below(&higher)).count(), expected_count);
        }
    }

    #[test]
    fn repairs_that_need_no_upload_leave_their_slots_up_to_a_bound() {
        let mut queue = RepairQueue::default();
        (0..100).for_each(|number| enqueue_file(&mut queue, number, Risk::SingleCopy, 0, 1));
        let delegate_file = || queue.admit_file().inspect(|&file_id| queue.set_activity(file_id, Activity::Delegating));
        assert_eq!(std::iter::from_fn(delegate_file).count(), MAX_SLOT_COUNT + MAX_DELEGATED_COUNT);
    }

    #[test]
    fn moves_wait_for_repairs_that_transfer_but_not_for_those_that_search() {
        let mut queue = RepairQueue::default();
        (0..20).for_each(|number| enqueue_file(&mut queue, number, Risk::SingleCopy, 0, 1));
        let repair_ids = admit_files(&mut queue);
        assert_eq!(repair_ids.len(), 8);
        repair_ids.iter().for_each(|&file_id| queue.set_activity(file_id, Activity::Uploading));
        enqueue_file(&mut queue, 20, Risk::None, 0, 1);
        assert_eq!(admit_files(&mut queue), []);
        repair_ids.iter().for_each(|&file_id| queue.set_activity(file_id, Activity::Searching));
        assert_eq!(admit_files(&mut queue), [build_file_id(20)]);
    }
}
