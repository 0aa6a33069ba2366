//! Decides when this device may end its pin. `docs/formats/durability.md` has the safety argument.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{MAX_COPY_COUNT, MIN_COPY_COUNT};

use super::collection::{Collection, Purpose, Tally};
use super::placement::{Demand, compute_affinity};
use super::{Context, Durability, Operation};

/// Bounds the record of a release whose successors keep failing. The oldest ones are forgotten.
const MAX_SUCCESSOR_COUNT: usize = MAX_COPY_COUNT as usize;

impl Durability {
    pub(super) fn should_release_pin(&self, file_id: FileId) -> bool {
        let copy = self.copies.get(&file_id).filter(|copy| copy.is_pinned());
        copy.is_some_and(|copy| copy.record.is_release_requested || self.is_draining)
    }

    /// Forgets the successors of a release that has finished or was cancelled.
    pub(super) fn prune_successors(&mut self, file_id: FileId) {
        let has_successors = self.copies.get(&file_id).is_some_and(|copy| !copy.record.successor_ids.is_empty());
        if has_successors && !self.should_release_pin(file_id) {
            self.update_record(file_id, |record| record.successor_ids = Vec::new());
        }
    }

    /// The requests do not wait for the write, so that a device with a full disk can still hand over.
    fn record_successors(&mut self, collection: &Collection, now: Duration) {
        for device_id in collection.iter_active_replicas(now) {
            if !self.copies[&collection.file_id].record.successor_ids.contains(&device_id) {
                self.update_record(collection.file_id, |record| {
                    record.successor_ids.insert(0, device_id);
                    record.successor_ids.truncate(MAX_SUCCESSOR_COUNT);
                });
                self.has_unwritten_successor = true;
            }
        }
    }

    /// A releaser confirms its pin only to devices that precede it, so one of two concurrent releasers can finish.
    pub(super) fn should_withhold_pin(&self, file_id: FileId, peer: DeviceId) -> bool {
        self.get_collection(file_id).is_some_and(|collection| collection.purpose.is_release())
            && compute_affinity(file_id, peer) < compute_affinity(file_id, self.device_id)
    }

    /// Another device may rely on a pin that was just confirmed, so only later receipts may release it.
    pub(super) fn restart_release_round(&mut self, file_id: FileId, now: Duration) {
        let collection = self.plans.get_mut(&file_id).and_then(|plan| plan.collection.as_deref_mut());
        if let Some(collection) = collection.filter(|collection| collection.purpose.is_release()) {
            // That device may count the successor too, so the takeover no longer replaces this pin.
            collection.contacts.values_mut().for_each(|contact| contact.takeover_pin_id = None);
            collection.start_round(&mut self.rng, now);
            self.mark_file(file_id);
        }
    }

    /// Releases the pin against fresh receipts for a takeover and one more device's pin, or for enough other pins.
    /// Returns whether the collection is over.
    pub(super) fn advance_release(&mut self, collection: &mut Collection, context: Context) -> bool {
        let (file_id, required_count) = (collection.file_id, collection.required_copy_count);
        let mut holders = self.list_present_pinners(file_id, context);
        collection.query_holders(&holders, context.now);
        // A member can admit any number of devices, so its statements alone must not release every other copy,
        // unless this device chose one of them as its successor.
        let successor_ids = self.copies[&file_id].record.successor_ids.clone();
        let is_surplus = |tally: &Tally| {
            let has_successor = tally.pinning_devices.iter().any(|device_id| successor_ids.contains(device_id));
            tally.pinning_devices.len() >= required_count && (tally.pinning_members.len() >= 2 || has_successor)
        };
        // A takeover alone is not enough: across a partition, the other holder may hand over to the successor's clone.
        let count_missing_successors = |tally: &Tally, awaited_count| {
            let missing_count = usize::from(MIN_COPY_COUNT).saturating_sub(tally.pinning_devices.len() + awaited_count);
            missing_count.max(usize::from(!tally.has_takeover))
        };
        let is_sufficient = |tally: &Tally| is_surplus(tally) || count_missing_successors(tally, 0) == 0;
        if collection.confirm_receipts(is_sufficient, &mut self.rng, context).is_some() {
            self.update_record(file_id, |record| record.pin = None);
            self.needs_quota_check = true;
            return true;
        }
        let (tally, awaited_count) =
            (collection.tally_receipts(context.log), collection.count_awaited_holders(context.now));
        let may_be_surplus =
            is_surplus(&tally) || (awaited_count > 0 && tally.pinning_devices.len() + awaited_count >= required_count);
        if collection.purpose == Purpose::ReleaseSurplus {
            return !may_be_surplus;
        }
        let replica_count = if may_be_surplus { 0 } else { count_missing_successors(&tally, awaited_count) };
        holders.extend(tally.pinning_devices);
        let demand =
            Demand { replica_count, operation: Operation::Takeover, needs_receipts: may_be_surplus, holders: &holders };
        self.meet_demand(collection, &demand, context);
        self.record_successors(collection, context.now);
        false
    }
}
