//! Decides for each file whether this device has to save, repair, rebalance or release it, and when that is complete.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileDescription, FileState, Holding, MAX_COPY_COUNT, MIN_COPY_COUNT};

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::planner::{Candidate, compute_affinity};
use super::records::ShareRecord;
use super::release::{SuccessorSearch, is_own_pin_undesired};
use super::search::{BACKOFF_START_AGE, Demand, MAX_BACKOFF_INTERVAL, SEARCH_TIMEOUT};
use super::shares::ANNOUNCEMENT_TIMEOUT;
use super::standby::Standby;
use super::{Context, Durability, HolderStatus, is_replicated};

/// Repairs, releases and resumed shares that run at once. It bounds the traffic that one lost device causes.
pub(super) const MAX_BACKGROUND_COLLECTIONS: usize = 8;
/// Rebalancing has slots of its own, so that it never delays a repair.
pub(super) const MAX_REBALANCE_COLLECTIONS: usize = 4;
const COLLECTION_TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Applies while no request is in progress, so that thousands of shares that cannot be saved cost little CPU time.
const IDLE_COLLECTION_TICK_INTERVAL: Duration = Duration::from_secs(4);
/// The mean delay before a background collection is repeated. It also lets new pins reach the log.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// The bound of that delay for a release that keeps failing although it makes other holders reread their copies.
const MAX_REREAD_RETRY_DELAY: Duration = Duration::from_hours(1);
/// Lets the two holdings entries of a handover arrive in either order.
const REPAIR_DELAY: Duration = Duration::from_secs(3);
/// Added for each holder that precedes this device, so that normally only the first one repairs.
pub(super) const REPAIR_STAGGER: Duration = Duration::from_secs(10);
/// The delays before a pin moves to a better device, and before a surplus pin ends. The second lets a handover finish
/// first. Both double after each failed attempt, up to 85 minutes and 8.5 hours.
const MOVE_DELAY: Duration = Duration::from_secs(10);
const SURPLUS_DELAY: Duration = Duration::from_mins(1);
const MAX_REBALANCE_BACKOFF_EXPONENT: u32 = 9;

#[derive(Default)]
pub(super) struct Plan {
    pub collection: Option<Box<Collection>>,
    /// A condition that needs action, and since when it has held.
    trigger: Option<(Purpose, Duration)>,
    /// The purpose of the last collection, and the earliest time for another one with it.
    retry: Option<(Purpose, Duration)>,
    standby: Standby,
    rebalance_attempt_count: u32,
    /// When the first of the present series of collections ended without success.
    first_failure_time: Option<Duration>,
    /// The most bytes that any replica has had since the pending share lost its source.
    max_replica_bytes: u64,
    /// The other devices whose pins the log listed at the last evaluation.
    pinners: Vec<DeviceId>,
    /// The log has listed enough pins at some time, so a shortage is not just a holdings entry in transit.
    was_fully_replicated: bool,
    /// A pin has disappeared, and none is to spare. Until a repair succeeds, holders count only if they answer.
    has_lost_pin: bool,
    /// The holders that an unfinished repair could neither reach nor replace. Users do not see their pins counted.
    pub unreachable_holders: Vec<DeviceId>,
    successor_search: SuccessorSearch,
}

impl Plan {
    pub fn reset_backoff(&mut self) {
        self.rebalance_attempt_count = 0;
        if self.first_failure_time.take().is_some() {
            self.retry = None;
        }
    }
}

pub(super) fn get_required_copy_count(description: &FileDescription) -> usize {
    description.copy_count.clamp(MIN_COPY_COUNT, MAX_COPY_COUNT).into()
}

/// Counts the devices that precede this one in the order of `file_id`.
pub(super) fn compute_own_rank(file_id: FileId, device_ids: &[DeviceId], context: Context) -> usize {
    let own_affinity = compute_affinity(file_id, context.device_id);
    device_ids.iter().filter(|&&device_id| compute_affinity(file_id, device_id) > own_affinity).count()
}

impl Durability {
    pub(super) fn get_collection(&self, file_id: FileId) -> Option<&Collection> {
        self.plans.get(&file_id)?.collection.as_deref()
    }

    pub(super) fn advance_plan(&mut self, file_id: FileId, state: FileState, context: Context) {
        let mut plan = self.plans.remove(&file_id).unwrap_or_default();
        let is_connected = context.is_connected();
        if self.review_standby(file_id, state, &mut plan.standby, context) {
            self.copies.create_pin(file_id, None);
            // No holder has answered, so the repair does not wait for their turns.
            (plan.has_lost_pin, plan.trigger) = (true, Some((Purpose::Repair, Duration::ZERO)));
        }
        let is_available =
            (state == FileState::Offered || is_replicated(state)) && context.log.is_current(self.device_id);
        if !(is_available && is_connected && self.should_release_pin(file_id)) {
            plan.successor_search = SuccessorSearch::default();
        }
        if !is_available {
            self.end_collection(file_id, &mut plan);
            plan.trigger = None;
        } else if is_connected {
            let purpose = self.choose_purpose(file_id, state, &mut plan, context);
            if purpose != Some(Purpose::Repair) {
                self.set_unreachable_holders(&mut plan, Vec::new());
            }
            if plan.collection.as_ref().map(|collection| collection.purpose) != purpose {
                self.end_collection(file_id, &mut plan);
                plan.collection = purpose.and_then(|purpose| self.start_collection(file_id, purpose, &plan, context));
            }
            self.advance_collection(file_id, state, &mut plan, context);
        }
        if plan.collection.is_some()
            || (is_available && (self.copies.has_copy(file_id) || self.is_unsaved_share(file_id, state)))
        {
            self.plans.insert(file_id, plan);
        }
        // Each evaluation wakes one waiting file, which in turn wakes the next while slots are free.
        self.marked_files.extend(self.background_slots.pop_waiting_file(context.now));
        self.marked_files.extend(self.rebalance_slots.pop_waiting_file(context.now));
    }

    fn choose_purpose(
        &mut self,
        file_id: FileId,
        state: FileState,
        plan: &mut Plan,
        context: Context,
    ) -> Option<Purpose> {
        if state == FileState::Live && file_id.device() == self.device_id {
            self.review_share_source(file_id, plan, context);
        }
        if self.is_unsaved_share(file_id, state) {
            return Some(Purpose::Save);
        }
        let copy = self.copies.get_copy(file_id).filter(|_| is_replicated(state));
        let Some(copy) = copy.filter(|copy| copy.is_pinned()) else {
            (plan.trigger, plan.pinners, plan.rebalance_attempt_count) = (None, Vec::new(), 0);
            plan.has_lost_pin = false;
            return None;
        };
        let (is_complete, should_release) = (copy.is_complete(), self.should_release_pin(file_id));
        let predecessor_id = copy.pin().and_then(|pin| pin.takeover).map(|(device_id, _)| device_id);
        let other_holders = self.monitor_pinners(file_id, context);
        let required_count = get_required_copy_count(&context.log.get_file(file_id)?.description);
        let holder_count = context.planner.count_machines(&[&other_holders[..], &[self.device_id]].concat());
        let previous_pinners = std::mem::replace(&mut plan.pinners, context.list_other_pinners(file_id));
        let is_lost = |device_id: &DeviceId| !plan.pinners.contains(device_id) && Some(*device_id) != predecessor_id;
        plan.has_lost_pin |= holder_count <= required_count && previous_pinners.iter().any(is_lost);
        if should_release {
            // Every holder may be releasing, and every candidate may decline a takeover but accept a repair.
            let condition = (is_complete && holder_count < required_count).then_some((Purpose::Repair, SEARCH_TIMEOUT));
            let is_repair_due = self.debounce_condition(file_id, plan, condition, context.now).is_some();
            let release = plan.collection.as_deref().filter(|collection| collection.purpose == Purpose::Release);
            let has_replicas = release.is_some_and(Collection::has_replicas);
            return Some(if is_repair_due && !has_replicas { Purpose::Repair } else { Purpose::Release });
        }
        plan.was_fully_replicated |= holder_count >= required_count;
        let is_rebalancing =
            plan.collection.as_ref().is_some_and(|collection| collection.purpose == Purpose::Rebalance);
        if is_rebalancing && holder_count >= required_count {
            return Some(Purpose::Rebalance);
        }
        let candidate_ids = self.representatives.iter().map(|&(device_id, _)| device_id);
        let candidate_ids = candidate_ids.filter(|id| *id != self.device_id && !other_holders.contains(id));
        let candidates = &Vec::from_iter(candidate_ids.map(Candidate::new));
        // A damaged holder is no source for others. It repairs its own copy, and the intact holders do the rest.
        let condition = if is_complete && (holder_count < required_count || plan.has_lost_pin) {
            let rank = compute_own_rank(file_id, &other_holders, context) as u32;
            Some((Purpose::Repair, REPAIR_DELAY + REPAIR_STAGGER * rank))
        } else if is_own_pin_undesired(file_id, required_count, is_complete, &other_holders, candidates, context) {
            let delay = if holder_count > required_count { SURPLUS_DELAY } else { MOVE_DELAY };
            Some((Purpose::Rebalance, delay * (1 << plan.rebalance_attempt_count.min(MAX_REBALANCE_BACKOFF_EXPONENT))))
        } else {
            plan.reset_backoff();
            None
        };
        self.debounce_condition(file_id, plan, condition, context.now)
    }

    /// Fails this device's pending share once no complete copy is known and no replica gains pieces.
    fn review_share_source(&mut self, file_id: FileId, plan: &mut Plan, context: Context) {
        let (mut replica_bytes, mut has_complete_replica) = (0, false);
        if let Some(Collection { contacts, size_bytes, .. }) = plan.collection.as_deref() {
            replica_bytes = contacts.values().map(|contact| contact.completed_bytes).max().unwrap_or(0);
            has_complete_replica = contacts.values().any(|contact| contact.has_every_piece(*size_bytes, context.now));
        }
        // An absent holder may return, and cannot have evicted a pin.
        let is_source = |(device_id, holding): (DeviceId, Holding)| {
            device_id != self.device_id && (holding.is_pinned || !self.detector.is_absent(device_id))
        };
        let has_source = self.copies.get_copy(file_id).is_some_and(|copy| copy.is_complete())
            || has_complete_replica
            || context.log.list_holders(file_id).into_iter().any(is_source);
        match self.shares.get(&file_id) {
            Some(ShareRecord::Failed { .. }) if has_source => self.resume_share(file_id),
            Some(_) => {}
            None => {
                let has_progress = replica_bytes > plan.max_replica_bytes;
                plan.max_replica_bytes = if has_source { 0 } else { plan.max_replica_bytes.max(replica_bytes) };
                let is_lost = !has_source && !has_progress && context.is_ready();
                let condition = is_lost.then_some((Purpose::Save, ANNOUNCEMENT_TIMEOUT));
                if self.debounce_condition(file_id, plan, condition, context.now).is_some() {
                    self.fail_lost_share(file_id);
                }
            }
        }
    }

    /// Returns the purpose of `condition` once it has held without interruption for its delay.
    fn debounce_condition(
        &mut self,
        file_id: FileId,
        plan: &mut Plan,
        condition: Option<(Purpose, Duration)>,
        now: Duration,
    ) -> Option<Purpose> {
        let previous = plan.trigger.take();
        let (purpose, delay) = condition?;
        let start_time = previous.filter(|&(other, _)| other == purpose).map_or(now, |(_, start_time)| start_time);
        plan.trigger = Some((purpose, start_time));
        if now < start_time + delay {
            self.timers.schedule_timer(file_id, start_time + delay);
            return None;
        }
        Some(purpose)
    }

    pub(super) fn list_present_pinners(&self, file_id: FileId, context: Context) -> Vec<DeviceId> {
        let mut device_ids = context.list_other_pinners(file_id);
        device_ids.retain(|&device_id| !self.detector.is_absent(device_id));
        device_ids
    }

    fn monitor_pinners(&mut self, file_id: FileId, context: Context) -> Vec<DeviceId> {
        let device_ids = self.list_present_pinners(file_id, context);
        device_ids.iter().for_each(|&device_id| self.detector.monitor_device(device_id, context));
        device_ids
    }

    fn start_collection(
        &mut self,
        file_id: FileId,
        purpose: Purpose,
        plan: &Plan,
        context: Context,
    ) -> Option<Box<Collection>> {
        if let Some((_, retry_time)) = plan.retry.filter(|&(other, time)| other == purpose && context.now < time) {
            self.timers.schedule_timer(file_id, retry_time);
            return None;
        }
        let description = context.log.get_file(file_id)?.description;
        let needs_slot = purpose != Purpose::Save || !self.is_from_this_run(file_id);
        let slots = if purpose == Purpose::Rebalance { &mut self.rebalance_slots } else { &mut self.background_slots };
        if needs_slot && !slots.acquire_slot(file_id, context.now) {
            return None;
        }
        self.collecting_files.insert(file_id);
        let copy_count = get_required_copy_count(&description);
        Some(Box::new(Collection::new(
            file_id,
            description.size_bytes,
            copy_count,
            purpose,
            &mut self.rng,
            context.now,
        )))
    }

    fn end_collection(&mut self, file_id: FileId, plan: &mut Plan) {
        if let Some(collection) = plan.collection.take() {
            collection.cancel_replicas(&mut self.outputs);
            self.collecting_files.remove(&file_id);
            self.background_slots.release_slot(file_id);
            self.rebalance_slots.release_slot(file_id);
        }
    }

    fn advance_collection(&mut self, file_id: FileId, state: FileState, plan: &mut Plan, context: Context) {
        let Some(collection) = plan.collection.as_deref_mut() else { return };
        collection.expire_contacts(context);
        let purpose = collection.purpose;
        let is_finished = match purpose {
            Purpose::Save => self.advance_save(collection, state, context),
            Purpose::Repair => self.advance_repair(collection, plan.was_fully_replicated, context),
            Purpose::Release => self.advance_release(collection, &mut plan.successor_search, context),
            Purpose::Rebalance => self.advance_rebalance(collection, context),
        };
        // A release also pauses without contention, because it withholds its pin from some devices while it runs.
        let should_yield = purpose == Purpose::Release || self.background_slots.has_waiting_files();
        // The next attempt of a release would demand new rereads, so this one outlasts those that it has started.
        let is_active = collection.has_replicas()
            || (purpose.is_release() && collection.is_awaiting_holders(context.now))
            || plan.successor_search.is_running(context.now);
        let is_exhausted = !is_active && collection.search.get_age(context.now) >= SEARCH_TIMEOUT;
        plan.has_lost_pin &= !(purpose == Purpose::Repair && is_finished);
        let unreachable_holders = (purpose == Purpose::Repair && is_exhausted).then(|| {
            let contacts =
                collection.contacts.iter().filter(|(_, contact)| contact.is_holder && contact.is_unreachable);
            contacts.map(|(&device_id, _)| device_id).collect()
        });
        if is_finished || (is_exhausted && should_yield && self.background_slots.has_slot(file_id)) {
            let has_rereads = purpose == Purpose::Release && collection.contacts.values().any(Contact::has_pin);
            self.end_collection(file_id, plan);
            plan.first_failure_time = plan.first_failure_time.or(Some(context.now)).filter(|_| !is_finished);
            let failure_age = plan.first_failure_time.map_or(Duration::ZERO, |time| context.now - time);
            let max_delay = if has_rereads { MAX_REREAD_RETRY_DELAY } else { MAX_BACKOFF_INTERVAL };
            let delay = (failure_age.saturating_sub(BACKOFF_START_AGE) / 2).clamp(RETRY_DELAY, max_delay);
            let retry_time = context.now + self.rng.random_range(delay / 2..delay * 3 / 2);
            plan.retry = Some((purpose, retry_time));
            if purpose == Purpose::Rebalance {
                plan.trigger = None;
                plan.rebalance_attempt_count += 1;
            }
            self.mark_file(file_id);
        } else {
            collection.send_requests(&mut self.outputs, context.now);
            let is_polling = collection.contacts.values().any(Contact::is_polled);
            let idle_interval = IDLE_COLLECTION_TICK_INTERVAL.max(collection.search.get_probe_interval(context.now));
            let interval = if is_polling { COLLECTION_TICK_INTERVAL } else { idle_interval };
            self.timers.schedule_timer(file_id, context.now + interval);
        }
        if let Some(device_ids) = unreachable_holders {
            self.set_unreachable_holders(plan, device_ids);
        }
    }

    fn set_unreachable_holders(&mut self, plan: &mut Plan, device_ids: Vec<DeviceId>) {
        self.has_visible_change |= plan.unreachable_holders != device_ids;
        plan.unreachable_holders = device_ids;
    }

    pub(super) fn meet_demand(&mut self, collection: &mut Collection, demand: &Demand, context: Context) {
        if let Some(deadline) = collection.place_replicas(demand, &mut self.rng, &mut self.outputs, context) {
            self.timers.schedule_timer(collection.file_id, deadline);
        }
    }

    /// Returns whether the file has enough pins on reachable devices.
    fn advance_repair(&mut self, collection: &mut Collection, was_fully_replicated: bool, context: Context) -> bool {
        let (file_id, sharer_id) = (collection.file_id, collection.file_id.device());
        let pinners = self.list_present_pinners(file_id, context);
        collection.query_holders(&pinners, context.now);
        let mut holders = BTreeSet::from([self.device_id]);
        // A holder that is releasing its pin may withhold it, but it keeps the pin until it has a successor.
        holders.extend(
            pinners
                .iter()
                .filter(|device_id| matches!(collection.contacts[*device_id].status, Some(HolderStatus::Refused(_)))),
        );
        if !was_fully_replicated && sharer_id != self.device_id && context.log.is_current(sharer_id) {
            collection.query_holders(&[sharer_id], context.now);
        }
        holders.extend(collection.tally_receipts(context).pinning_devices);
        let mut holders = Vec::from_iter(holders);
        let missing_count = collection.required_copy_count.saturating_sub(context.planner.count_machines(&holders));
        let replica_count = missing_count.saturating_sub(collection.count_awaited_holders(context.now));
        holders.extend(pinners);
        self.meet_demand(collection, &Demand { replica_count, needs_receipts: false, holders: &holders }, context);
        missing_count == 0
    }
}
