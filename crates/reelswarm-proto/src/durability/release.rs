//! Decides when this device may end its pin. `docs/formats/durability.md` has the safety argument.

use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::MIN_COPY_COUNT;

use super::collection::{Collection, Purpose, Tally};
use super::placement::{Demand, compute_affinity};
use super::policy::SEARCH_TIMEOUT;
use super::{Context, Durability, Operation};

/// Limits how long a release that has enough other pins searches for a successor. It outlives the release's pauses.
#[derive(Default)]
pub(super) struct SuccessorSearch {
    deadline: Option<Duration>,
}

impl SuccessorSearch {
    pub fn is_running(&self, now: Duration) -> bool {
        self.deadline.is_some_and(|deadline| now < deadline)
    }

    /// Returns whether the search has ended without a successor.
    fn poll_failure(&mut self, collection: &Collection, has_enough_pins: bool, now: Duration) -> bool {
        // Candidates may return together with an unreachable holder.
        let reachable_holders =
            collection.contacts.values().filter(|contact| contact.is_holder && !contact.is_unreachable);
        if reachable_holders.count() < collection.required_copy_count {
            self.deadline = None;
        }
        let selection_counts = collection.iter_active_replicas(now).map(|id| collection.contacts[&id].selection_count);
        match selection_counts.min() {
            // The failure of a new successor starts a new search. One that keeps failing must not block the release.
            Some(1) => self.deadline = None,
            Some(_) => return false,
            None => self.deadline = self.deadline.or(has_enough_pins.then_some(now + SEARCH_TIMEOUT)),
        }
        self.deadline.is_some_and(|deadline| now >= deadline)
    }
}

impl Durability {
    pub(super) fn should_release_pin(&self, file_id: FileId) -> bool {
        self.copies.should_release_pin(file_id)
            || (self.is_draining && self.copies.get_copy(file_id).is_some_and(|copy| copy.is_pinned()))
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
    pub(super) fn advance_release(
        &mut self,
        collection: &mut Collection,
        search: &mut SuccessorSearch,
        context: Context,
    ) -> bool {
        let (file_id, required_count) = (collection.file_id, collection.required_copy_count);
        let mut holders = self.list_present_pinners(file_id, context);
        collection.query_holders(&holders, context.now);
        let (tally, awaited_count) =
            (collection.tally_receipts(context.log), collection.count_awaited_holders(context.now));
        // One member's pins end together with its removal, and it can admit any number of devices. They suffice only
        // for a requested release, after a search for a successor.
        let has_enough_pins = tally.pinning_devices.len() >= required_count && awaited_count == 0;
        let has_search_failed =
            collection.purpose == Purpose::Release && search.poll_failure(collection, has_enough_pins, context.now);
        let is_surplus = |tally: &Tally| {
            tally.pinning_devices.len() >= required_count && (tally.pinning_members.len() >= 2 || has_search_failed)
        };
        // A takeover alone is not enough: across a partition, the other holder may hand over to the successor's clone.
        let count_missing_successors = |tally: &Tally, awaited_count| {
            let missing_count = usize::from(MIN_COPY_COUNT).saturating_sub(tally.pinning_devices.len() + awaited_count);
            missing_count.max(usize::from(!tally.has_takeover))
        };
        let is_sufficient = |tally: &Tally| is_surplus(tally) || count_missing_successors(tally, 0) == 0;
        if collection.confirm_receipts(is_sufficient, &mut self.rng, context).is_some() {
            self.copies.end_pin(file_id);
            return true;
        }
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
        false
    }
}
