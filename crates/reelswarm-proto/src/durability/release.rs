//! Decides when this device may end its pin. `docs/formats/durability.md` has the safety argument.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};

use super::announcements::BackgroundChange;
use super::collection::{Collection, Purpose, Tally};
use super::contact::{Contact, POLL_INTERVAL};
use super::planner::compute_affinity;
use super::risk::is_pin_surplus;
use super::round::count_missing_successors;
use super::search::{Demand, SEARCH_TIMEOUT};
use super::{Context, Durability, DurabilityMessage, Nonce, Output};

/// Limits how long a release that has enough other pins searches for a successor. It outlives the release's pauses.
#[derive(Default)]
pub(super) struct SuccessorSearch {
    deadline: Option<Duration>,
    /// The holders that have not answered an attempt, and when that was found.
    unreachable_holders: BTreeMap<DeviceId, Duration>,
    next_ping_time: Duration,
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
            || ((self.is_draining || self.displacement.has_file(file_id))
                && self.copies.get_copy(file_id).is_some_and(|copy| copy.is_pinned()))
    }

    /// A releaser confirms its pin only to devices that precede it, so one of two concurrent releasers can finish.
    pub(super) fn should_withhold_pin(&self, file_id: FileId, peer: DeviceId) -> bool {
        self.get_collection(file_id).is_some_and(|collection| collection.is_releasing)
            && compute_affinity(file_id, peer) < compute_affinity(file_id, self.device_id)
    }

    /// Another device may rely on a pin that was just confirmed, so only later receipts may release it. A rebalancing
    /// that still adds holders withholds no pin, so a restart of its round could restart a releaser's without end.
    pub(super) fn restart_release_round(&mut self, file_id: FileId, now: Duration) {
        let collection = self.plans.get_mut(&file_id).and_then(|plan| plan.collection.as_deref_mut());
        if let Some(collection) = collection.filter(|collection| collection.is_releasing) {
            collection.round.handle_own_confirmation(Nonce(self.rng.random()), now);
            collection.repeat_requests(now);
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
        holders.retain(|&device_id| collection.search.accepts_machine(device_id, context));
        collection.search.is_spare_release =
            collection.search.is_background && context.planner.count_machines(&holders) >= required_count;
        // A query can make a holder reread its copy, so none is asked while the release lacks a successor.
        let has_successor =
            collection.contacts.values().any(|contact| contact.selection_count > 0 || contact.is_holder);
        let mut awaited_count = self.count_reachable_holders(&holders, collection, search, context.now);
        if has_successor || awaited_count >= required_count {
            collection.query_holders(&holders, context.now);
            awaited_count = collection.count_awaited_holders(context.now);
        }
        let tally = collection.tally_receipts(context);
        // One member's pins end together with its removal, and it can admit any number of devices. They suffice only
        // for a requested release, after a search for a successor.
        let has_enough_pins = tally.copy_count >= required_count && awaited_count == 0;
        let has_search_failed = search.poll_failure(collection, has_enough_pins, context.now);
        let is_surplus = |tally: &Tally| {
            tally.copy_count >= required_count && (tally.pinning_members.len() >= 2 || has_search_failed)
        };
        let is_sufficient =
            |tally: &Tally| is_surplus(tally) || count_missing_successors(tally.copy_count, tally.has_takeover) == 0;
        if self.release_pin(collection, is_sufficient, context) {
            return true;
        }
        let expected_count = tally.copy_count + awaited_count;
        let may_be_surplus = is_surplus(&tally) || (awaited_count > 0 && expected_count >= required_count);
        // The successor of a displaced pin would be displaced by the same request, and the pin would circulate.
        let is_displaced = !self.is_draining && !self.copies.should_release_pin(file_id);
        let replica_count = if may_be_surplus || is_displaced {
            0
        } else {
            count_missing_successors(expected_count, tally.has_takeover)
        };
        holders.extend(tally.pinning_devices);
        self.meet_demand(
            collection,
            &Demand { replica_count, needs_receipts: may_be_surplus, holders: &holders },
            context,
        );
        is_displaced && !may_be_surplus
    }

    /// Counts `holders`, except those that have been silent since an earlier request. Those are pinged instead.
    fn count_reachable_holders(
        &mut self,
        holders: &[DeviceId],
        collection: &Collection,
        search: &mut SuccessorSearch,
        now: Duration,
    ) -> usize {
        for (&device_id, _) in collection.contacts.iter().filter(|(_, contact)| contact.is_unreachable) {
            search.unreachable_holders.entry(device_id).or_insert(now);
        }
        search
            .unreachable_holders
            .retain(|&id, &mut time| holders.contains(&id) && !self.detector.has_contact_since(id, time));
        if now >= search.next_ping_time {
            search.next_ping_time = now + POLL_INTERVAL;
            self.outputs.extend(search.unreachable_holders.keys().map(|&id| Output::Send(id, DurabilityMessage::Ping)));
        }
        holders.len() - search.unreachable_holders.len()
    }

    /// Adds the desired holders, and then releases the pin if they exclude this device. Returns whether the collection
    /// is over.
    pub(super) fn advance_rebalance(&mut self, collection: &mut Collection, context: Context) -> bool {
        let (file_id, copy_count) = (collection.file_id, collection.required_copy_count);
        let is_complete = self.copies.get_copy(file_id).is_some_and(|copy| copy.is_complete());
        let (successor_id, planner) = (collection.successor_id, context.planner);
        let is_surplus = |others: &[DeviceId]| match successor_id {
            None => is_pin_surplus(file_id, context.device_id, copy_count, is_complete, others, planner),
            Some(successor_id) => {
                let remaining_ids = Vec::from_iter(others.iter().copied().filter(|&id| id != successor_id));
                others.contains(&successor_id)
                    && planner.count_machines(others) >= copy_count
                    && planner.can_replace_holder(successor_id, context.device_id, &remaining_ids)
            }
        };
        let mut holders = self.list_present_pinners(file_id, context);
        if !collection.is_releasing {
            holders.extend(collection.tally_receipts(context).pinning_devices);
            holders.sort();
            holders.dedup();
            if let Some(successor_id) = successor_id {
                let has_pin = collection.poll_successor(successor_id, &holders, &mut self.outputs, context);
                if has_pin != Some(true) {
                    return has_pin.is_some();
                }
            } else {
                let demand = Demand { replica_count: 0, needs_receipts: false, holders: &holders };
                self.meet_demand(collection, &demand, context);
                if collection.has_replicas() || collection.contacts.values().any(Contact::is_awaiting_reply) {
                    return false;
                }
                if !is_surplus(&holders) {
                    return !collection.search.is_running() || collection.search.get_age(context.now) >= SEARCH_TIMEOUT;
                }
            }
            collection.is_releasing = true;
            // This device may have confirmed its pin since the last nonce was drawn.
            collection.start_round(&mut self.rng, context.now);
        }
        collection.query_holders(&holders, context.now);
        let is_sufficient = |tally: &Tally| tally.pinning_members.len() >= 2 && is_surplus(&tally.pinning_devices);
        self.release_pin(collection, is_sufficient, context) || !collection.is_awaiting_holders(context.now)
    }

    /// Ends the pin if the confirmed receipts satisfy `is_sufficient`, and returns whether it did.
    fn release_pin(
        &mut self,
        collection: &mut Collection,
        is_sufficient: impl Fn(&Tally) -> bool,
        context: Context,
    ) -> bool {
        let is_confirmed = collection.confirm_release(is_sufficient, &mut self.rng, context);
        if is_confirmed {
            self.copies.end_pin(collection.file_id);
            if collection.search.is_background {
                if collection.purpose == Purpose::Release {
                    self.displacement.release_time = Some(self.read_clocks(context).unix_time);
                }
                self.announcements.defer_change(
                    collection.file_id,
                    BackgroundChange::Release,
                    self.read_clocks(context),
                );
            }
        }
        is_confirmed
    }
}
