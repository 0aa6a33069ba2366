//! Decides for each file whether this device has to save, repair or release it, and when that is complete.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileDescription, FileState, MAX_COPY_COUNT, MIN_COPY_COUNT};

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::placement::{Demand, compute_affinity};
use super::release::SuccessorSearch;
use super::{Context, Durability, DurabilityMessage, HolderStatus, Operation, Output};
use crate::sync::SyncState;

/// Repairs, releases and resumed shares that run at once. It bounds the traffic that one lost device causes.
const MAX_BACKGROUND_COLLECTIONS: usize = 8;
const COLLECTION_TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Applies while no request is in progress, so that thousands of shares that cannot be saved cost little CPU time.
const IDLE_COLLECTION_TICK_INTERVAL: Duration = Duration::from_secs(4);
/// A background collection that finds no replica for this long yields its slot.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(15);
/// The mean delay before a background collection is repeated. It also lets new pins reach the log.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// Lets the two holdings entries of a handover arrive in either order.
const REPAIR_DELAY: Duration = Duration::from_secs(3);
/// Added for each holder that precedes this device, so that normally only the first one repairs.
const REPAIR_STAGGER: Duration = Duration::from_secs(10);
/// Doubles after each failed attempt, because every attempt makes the reachable holders reread their copies.
const SURPLUS_RELEASE_DELAY: Duration = Duration::from_mins(1);
const MAX_SURPLUS_BACKOFF_EXPONENT: u32 = 10;
/// The seeders of a file that monitor its pins, and pin their cached copy if no pin holder can repair it.
const STANDBY_SEEDER_COUNT: usize = 3;
const STANDBY_DELAY: Duration = Duration::from_secs(10);
/// Limits how often a seeder reads a file's holders, which change hundreds of times during a crowd.
const REVIEW_INTERVAL_PER_SEEDER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Plan {
    pub collection: Option<Box<Collection>>,
    /// A condition that needs action, and since when it has held.
    trigger: Option<(Purpose, Duration)>,
    /// The purpose of the last collection, and the earliest time for another one with it.
    retry: Option<(Purpose, Duration)>,
    next_review_time: Duration,
    surplus_attempt_count: u32,
    /// The log has listed enough pins at some time, so a shortage is not just a holdings entry in transit.
    was_fully_replicated: bool,
    /// A pin has disappeared. The remaining holders then count only if they answer, since the lost holder may have
    /// been the only one that knew of their absence.
    has_lost_pin: bool,
    successor_search: SuccessorSearch,
}

pub(super) fn get_required_copy_count(description: &FileDescription) -> usize {
    description.copy_count.clamp(MIN_COPY_COUNT, MAX_COPY_COUNT).into()
}

pub(super) fn list_other_pinners(file_id: FileId, context: Context) -> Vec<DeviceId> {
    let mut device_ids = context.log.list_pinners(file_id);
    device_ids.retain(|&device_id| device_id != context.device_id);
    device_ids
}

/// Counts the devices that precede this one in the order of `file_id`.
fn compute_own_rank(file_id: FileId, device_ids: &[DeviceId], context: Context) -> usize {
    let own_affinity = compute_affinity(file_id, context.device_id);
    device_ids.iter().filter(|&&device_id| compute_affinity(file_id, device_id) > own_affinity).count()
}

/// Whether this device is among the `copy_count` best of itself and `other_holders`: distinct sites, then distinct
/// members, storage devices and seeders.
fn is_preferred_holder(file_id: FileId, other_holders: &[DeviceId], copy_count: usize, context: Context) -> bool {
    let mut holders = [other_holders, &[context.device_id]].concat();
    holders.sort_by_cached_key(|&device_id| {
        let is_seeded = context.log.get_holding(device_id, file_id).is_seeded;
        Reverse((context.is_storage(device_id), is_seeded, compute_affinity(file_id, device_id)))
    });
    let (mut sites, mut members) = (BTreeSet::new(), BTreeSet::new());
    let rank_holder = |device_id| {
        let novelty = (sites.insert(context.get_site(device_id)), members.insert(context.log.get_member_id(device_id)));
        (Reverse(novelty), device_id)
    };
    let mut ranked: Vec<_> = holders.into_iter().map(rank_holder).collect();
    ranked.sort_by_key(|&(novelty, _)| novelty);
    ranked.iter().take(copy_count).any(|&(_, device_id)| device_id == context.device_id)
}

impl Durability {
    pub(super) fn get_collection(&self, file_id: FileId) -> Option<&Collection> {
        self.plans.get(&file_id)?.collection.as_deref()
    }

    pub(super) fn advance_plan(&mut self, file_id: FileId, state: FileState, context: Context) {
        let mut plan = self.plans.remove(&file_id).unwrap_or_default();
        let is_connected = context.has_reconciled && context.synchronizer.get_state() != SyncState::Isolated;
        let is_available =
            matches!(state, FileState::Offered | FileState::Live) && context.log.is_current(self.device_id);
        if !(is_available && is_connected && self.should_release_pin(file_id)) {
            plan.successor_search = SuccessorSearch::default();
        }
        if !is_available {
            self.monitor_holders(file_id, &[], context);
            self.end_collection(file_id, &mut plan);
            plan.trigger = None;
        } else if is_connected {
            let purpose = self.choose_purpose(file_id, state, &mut plan, context);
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
        if self.background_files.len() < MAX_BACKGROUND_COLLECTIONS {
            self.marked_files.extend(self.queued_files.pop_due(context.now));
        }
    }

    fn choose_purpose(
        &mut self,
        file_id: FileId,
        state: FileState,
        plan: &mut Plan,
        context: Context,
    ) -> Option<Purpose> {
        if self.is_unsaved_share(file_id, state) {
            return Some(Purpose::Save);
        }
        let copy = self.copies.get_copy(file_id).filter(|_| state == FileState::Live);
        let Some(copy) = copy.filter(|copy| copy.is_pinned() || (copy.is_complete() && copy.is_seeded())) else {
            self.monitor_holders(file_id, &[], context);
            plan.trigger = None;
            return None;
        };
        if !copy.is_pinned() {
            self.review_standby(file_id, plan, context);
            return None;
        }
        let (is_complete, should_release) = (copy.is_complete(), self.should_release_pin(file_id));
        let pinners = list_other_pinners(file_id, context);
        let predecessor_id = copy.pin().and_then(|pin| pin.takeover).map(|(device_id, _)| device_id);
        let is_lost = |device_id: &DeviceId| !pinners.contains(device_id) && Some(*device_id) != predecessor_id;
        plan.has_lost_pin |= self.absence.get_monitored_holders(file_id).iter().any(is_lost);
        self.monitor_holders(file_id, &pinners, context);
        let other_holders = self.list_present_pinners(file_id, context);
        let required_count = get_required_copy_count(&context.log.get_file(file_id)?.description);
        let holder_count = other_holders.len() + 1;
        if should_release {
            // Every holder may be releasing, and every candidate may decline a takeover but accept a repair.
            let condition = (is_complete && holder_count < required_count).then_some((Purpose::Repair, SEARCH_TIMEOUT));
            let is_repair_due = self.debounce_condition(file_id, plan, condition, context.now).is_some();
            let release = plan.collection.as_deref().filter(|collection| collection.purpose == Purpose::Release);
            let has_replicas = release.is_some_and(Collection::has_replicas);
            return Some(if is_repair_due && !has_replicas { Purpose::Repair } else { Purpose::Release });
        }
        plan.was_fully_replicated |= holder_count >= required_count;
        // A damaged holder is no source for others. It repairs its own copy, and the intact holders do the rest.
        let condition = if is_complete && (holder_count < required_count || plan.has_lost_pin) {
            let rank = compute_own_rank(file_id, &other_holders, context) as u32;
            Some((Purpose::Repair, REPAIR_DELAY + REPAIR_STAGGER * rank))
        } else if holder_count > required_count
            && !(is_complete && is_preferred_holder(file_id, &other_holders, required_count, context))
        {
            let exponent = plan.surplus_attempt_count.min(MAX_SURPLUS_BACKOFF_EXPONENT);
            Some((Purpose::ReleaseSurplus, SURPLUS_RELEASE_DELAY * (1 << exponent)))
        } else {
            plan.surplus_attempt_count = 0;
            None
        };
        self.debounce_condition(file_id, plan, condition, context.now)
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
        let mut device_ids = list_other_pinners(file_id, context);
        device_ids.retain(|&device_id| !self.absence.is_absent(device_id));
        device_ids
    }

    /// Pins a seeded copy if the file lacks pins and no holder answers a ping. Repair then restores the others.
    fn review_standby(&mut self, file_id: FileId, plan: &mut Plan, context: Context) {
        if context.now < plan.next_review_time {
            return self.timers.schedule_timer(file_id, plan.next_review_time);
        }
        let seeders = context.log.list_seeders(file_id);
        plan.next_review_time = context.now + REVIEW_INTERVAL_PER_SEEDER * seeders.len() as u32;
        let rank = compute_own_rank(file_id, &seeders, context);
        let is_standby = seeders.contains(&self.device_id) && rank < STANDBY_SEEDER_COUNT;
        self.monitor_holders(
            file_id,
            &if is_standby { list_other_pinners(file_id, context) } else { Vec::new() },
            context,
        );
        let Some(file) = is_standby.then(|| context.log.get_file(file_id)).flatten() else {
            plan.trigger = None;
            return;
        };
        let pinners = self.list_present_pinners(file_id, context);
        let lacks_pins = pinners.len() < get_required_copy_count(&file.description);
        if lacks_pins && plan.trigger.is_none() {
            self.outputs.extend(pinners.iter().map(|&device_id| Output::Send(device_id, DurabilityMessage::Ping)));
        }
        let start_time = plan.trigger.map_or(context.now, |(_, start_time)| start_time);
        let condition = lacks_pins.then_some((Purpose::Repair, STANDBY_DELAY + REPAIR_STAGGER * rank as u32));
        if self.debounce_condition(file_id, plan, condition, context.now).is_some()
            && !pinners.iter().any(|&device_id| self.absence.has_contact_since(device_id, start_time))
        {
            self.copies.create_pin(file_id, None);
            plan.has_lost_pin = true;
        }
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
        if purpose != Purpose::Save || !self.is_from_this_run(file_id) {
            if self.background_files.len() >= MAX_BACKGROUND_COLLECTIONS {
                self.queued_files.schedule_timer(file_id, context.now);
                return None;
            }
            self.background_files.insert(file_id);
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
            self.background_files.remove(&file_id);
        }
    }

    fn advance_collection(&mut self, file_id: FileId, state: FileState, plan: &mut Plan, context: Context) {
        let Some(collection) = plan.collection.as_deref_mut() else { return };
        collection.expire_contacts(context);
        let purpose = collection.purpose;
        let is_finished = match purpose {
            Purpose::Save => self.advance_save(collection, state, context),
            Purpose::Repair => self.advance_repair(collection, plan.was_fully_replicated, context),
            Purpose::Release | Purpose::ReleaseSurplus => {
                self.advance_release(collection, &mut plan.successor_search, context)
            }
        };
        // A release also pauses without contention, because it withholds its pin from some devices while it runs.
        let should_yield = purpose == Purpose::Release || self.queued_files.get_next_deadline().is_some();
        // The next attempt of a release would demand new rereads, so this one outlasts those that it has started.
        let is_active = collection.has_replicas()
            || (purpose.is_release() && collection.is_awaiting_holders(context.now))
            || plan.successor_search.is_running(context.now);
        let is_exhausted = !is_active && collection.search.get_age(context.now) >= SEARCH_TIMEOUT;
        plan.has_lost_pin &= !(purpose == Purpose::Repair && (is_finished || is_exhausted));
        if is_finished || (is_exhausted && should_yield && self.background_files.contains(&file_id)) {
            self.end_collection(file_id, plan);
            let retry_time = context.now + self.rng.random_range(RETRY_DELAY / 2..RETRY_DELAY * 3 / 2);
            plan.retry = Some((purpose, retry_time));
            if purpose == Purpose::ReleaseSurplus {
                plan.trigger = None;
                plan.surplus_attempt_count += 1;
            }
            self.mark_file(file_id);
        } else {
            collection.send_requests(&mut self.outputs, context.now);
            let is_polling = collection.contacts.values().any(Contact::is_polled);
            let interval = if is_polling { COLLECTION_TICK_INTERVAL } else { IDLE_COLLECTION_TICK_INTERVAL };
            self.timers.schedule_timer(file_id, context.now + interval);
        }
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
        holders.extend(collection.tally_receipts(context.log).pinning_devices);
        let missing_count = collection.required_copy_count.saturating_sub(holders.len());
        let replica_count = missing_count.saturating_sub(collection.count_awaited_holders(context.now));
        holders.extend(pinners);
        let holders = &Vec::from_iter(holders);
        self.meet_demand(
            collection,
            &Demand { replica_count, operation: Operation::Store, needs_receipts: false, holders },
            context,
        );
        missing_count == 0
    }
}
