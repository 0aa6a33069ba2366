//! Adds the holders that a file lacks. Candidates are probed in parallel, so an unreachable one costs little.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::DeviceId;

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::planner::{Placement, compute_affinity};
use super::{Context, DurabilityMessage, Operation, Output};
use crate::sync::Presence;

/// A background collection that finds no replica for this long yields its slot.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(15);
/// The best-ranked candidates of one probe batch. A random device joins them.
const PREFERRED_PROBE_COUNT: usize = 4;
/// Further devices of a batch that are known to be running, in case no preferred one is. A save needs two members.
const LIVE_PROBE_COUNT: usize = 2;
/// The interval between probe batches is a quarter of the search's age, within these bounds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Work that has found no device for this long backs off, up to `MAX_BACKOFF_INTERVAL`.
pub(super) const BACKOFF_START_AGE: Duration = Duration::from_mins(2);
pub(super) const MAX_BACKOFF_INTERVAL: Duration = Duration::from_mins(2);
/// Probe intervals before a device is probed again, so that the batches in between reach other devices.
const REPROBE_INTERVAL_COUNT: u32 = 3;
/// Bounds the memory of a search that goes through a large group without success.
const MAX_CONTACTS: usize = 64;
/// How long the best reply waits for a candidate with a better location rank, and for one with an equal rank.
const BETTER_CANDIDATE_DELAY: Duration = Duration::from_millis(500);
const EQUAL_CANDIDATE_DELAY: Duration = Duration::from_millis(20);
/// A repair takes a device that runs this many fetches only if no other one answers, because it would be slow there.
const OVERLOAD_FETCH_COUNT: u32 = 16;
/// A repair of a file whose holder is probably asleep leaves a device with this many to those whose holder is gone.
const MAX_PRECAUTION_FETCH_COUNT: u32 = 8;
/// Stalled replicas that keep fetching beside their replacements. If the source is the bottleneck, the one with the
/// most bytes must not start over.
const MAX_STALLED_REPLICAS: usize = 1;
/// A replica without progress for this long is cancelled even if it has no replacement.
const REPLICA_TIMEOUT: Duration = Duration::from_mins(2);

/// What a collection still lacks.
pub(super) struct Demand<'a> {
    pub replica_count: usize,
    /// Receipts for the entry or the key are missing.
    pub needs_receipts: bool,
    /// The devices that have pins, except this one if it is to release its own. A device may occur twice.
    pub holders: &'a [DeviceId],
}

#[derive(Default)]
pub(super) struct Search {
    /// A rebalancing also asks the devices that are no better than the holders, for a spare pin.
    pub accepts_spare: bool,
    /// The file has its required number of pins on devices that are not absent, and loses none.
    pub is_optional: bool,
    /// The pin that is to be released for space is a spare one, so no other spare pin gives way to it.
    pub is_spare_release: bool,
    /// No user waits for the result.
    pub is_background: bool,
    /// This device is draining. Its machine may be retired, so no other daemon on it is asked or counted.
    pub excludes_own_machine: bool,
    /// The devices that are not probed.
    pub excluded_ids: BTreeSet<DeviceId>,
    /// Since when the demand has been unmet.
    start_time: Option<Duration>,
    next_probe_time: Duration,
    /// Since when a candidate has been available.
    selection_start_time: Option<Duration>,
}

impl Search {
    pub fn postpone_probes(&mut self, now: Duration) {
        self.next_probe_time = now + MIN_PROBE_INTERVAL;
    }

    pub fn accepts_machine(&self, device_id: DeviceId, context: Context) -> bool {
        !self.excludes_own_machine || context.planner.rank_location(device_id, &[context.device_id]).adds_machine
    }

    pub fn is_running(&self) -> bool {
        self.start_time.is_some()
    }

    pub fn get_probe_interval(&self, now: Duration) -> Duration {
        let backoff_interval = (self.get_age(now).saturating_sub(BACKOFF_START_AGE) / 16).min(MAX_BACKOFF_INTERVAL);
        (self.get_age(now) / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL).max(backoff_interval)
    }

    pub fn get_age(&self, now: Duration) -> Duration {
        self.start_time.map_or(Duration::ZERO, |start_time| now - start_time)
    }
}

impl Collection {
    /// Restarts the search because a new candidate may exist. Returns whether a search is running.
    pub fn expedite_probes(&mut self, now: Duration) -> bool {
        self.search.next_probe_time = self.search.next_probe_time.min(now + MIN_PROBE_INTERVAL / 4);
        self.search.is_running()
    }

    pub fn has_replicas(&self) -> bool {
        self.contacts.values().any(Contact::is_replica)
    }

    /// Returns the replicas of this collection that have confirmed their pins.
    pub fn list_new_pinners(&self) -> Vec<DeviceId> {
        let contacts = self.contacts.iter().filter(|(_, contact)| contact.selection_count > 0 && contact.has_pin());
        contacts.map(|(&device_id, _)| device_id).collect()
    }

    /// Probes candidates and selects replicas until `demand` is met. Returns the time of a pending selection.
    pub fn place_replicas(
        &mut self,
        demand: &Demand,
        rng: &mut StdRng,
        outputs: &mut Vec<Output>,
        context: Context,
    ) -> Option<Duration> {
        let now = context.now;
        self.cancel_stalled_replicas(outputs, now);
        let mut holders = BTreeSet::from_iter(demand.holders.iter().copied());
        // The log may list a pin that its holder has lost.
        holders
            .retain(|id| self.contacts.get(id).is_none_or(|contact| !contact.is_replica() && !contact.is_available()));
        let mut holders = Vec::from_iter(holders);
        let copy_count = context.planner.count_machines(&holders) + demand.replica_count;
        holders.extend(self.iter_active_replicas(now));
        for device_id in self.list_missing_holders(&holders, copy_count, context) {
            let delay = self.get_selection_delay(device_id, &holders, context);
            let selection_time = *self.search.selection_start_time.get_or_insert(now) + delay;
            if now < selection_time {
                return Some(selection_time);
            }
            let operation = if self.purpose == Purpose::Release { Operation::Takeover } else { Operation::Store };
            self.contacts.entry(device_id).and_modify(|contact| contact.start_replica(operation, now));
            holders.push(device_id);
        }
        self.search.selection_start_time = None;
        let is_successor =
            |contact: &Contact| contact.is_replica() || (contact.selection_count > 0 && contact.has_pin());
        let missing_count = match self.purpose {
            Purpose::Rebalance => usize::from(!self.contacts.values().any(is_successor)),
            _ => copy_count.saturating_sub(context.planner.count_machines(&holders)),
        };
        if missing_count == 0 && !demand.needs_receipts {
            self.search.start_time = None;
            return None;
        }
        self.search.start_time.get_or_insert(now);
        if now >= self.search.next_probe_time {
            self.probe_candidates(&Demand { replica_count: missing_count, holders: &holders, ..*demand }, rng, context);
        }
        Some(self.search.next_probe_time)
    }

    /// Returns the desired holders that have neither a pin nor a request for one, the best first.
    fn list_missing_holders(&self, holders: &[DeviceId], copy_count: usize, context: Context) -> Vec<DeviceId> {
        let candidates = self.contacts.iter().filter_map(|(&id, contact)| contact.to_candidate(id, context.now));
        let candidates = &Vec::from_iter(candidates.filter(|candidate| match self.purpose {
            // A handover cannot join another requester's replica, because it needs a pin of its own.
            Purpose::Release => !candidate.is_replicating && !self.contacts[&candidate.device_id].has_refused_takeover,
            Purpose::Rebalance => candidate.failure_count == 0,
            Purpose::Repair if self.search.is_optional => {
                candidate.is_replicating || candidate.fetch_count < MAX_PRECAUTION_FETCH_COUNT
            }
            Purpose::Repair => {
                candidate.is_replicating
                    || candidate.fetch_count < OVERLOAD_FETCH_COUNT
                    || self.search.get_age(context.now) >= MIN_PROBE_INTERVAL
            }
            Purpose::Save => true,
        }));
        let mut placement = Placement { file_id: self.file_id, copy_count, holders, movable_holders: &[], candidates };
        let all_holders = [holders, &[context.device_id]].concat();
        let mut pinners = all_holders.clone();
        let mut device_ids = if self.purpose == Purpose::Rebalance {
            pinners.retain(|device_id| !self.contacts.get(device_id).is_some_and(Contact::is_replica));
            (placement.holders, placement.movable_holders) = (&all_holders, &pinners);
            context.planner.compute_target_holders(Placement { copy_count: self.required_copy_count, ..placement })
        } else {
            context.planner.compute_desired_holders(placement)
        };
        device_ids.retain(|device_id| !placement.holders.contains(device_id));
        device_ids
    }

    fn cancel_stalled_replicas(&mut self, outputs: &mut Vec<Output>, now: Duration) {
        let is_stalled = |contact: &Contact| contact.is_replica() && contact.is_stalled(self.size_bytes, now);
        let mut stalled: Vec<_> = self.contacts.iter_mut().filter(|(_, contact)| is_stalled(contact)).collect();
        stalled.sort_by_key(|(_, contact)| (contact.is_unreachable, Reverse(contact.completed_bytes)));
        for (index, (&peer, contact)) in stalled.into_iter().enumerate() {
            if index >= MAX_STALLED_REPLICAS || contact.get_idle_time(self.size_bytes, now) >= REPLICA_TIMEOUT {
                (contact.operation, contact.status) = (Operation::Query, None);
                outputs.push(Output::Send(peer, DurabilityMessage::Cancel { file_id: self.file_id }));
            }
        }
    }

    pub fn iter_active_replicas(&self, now: Duration) -> impl Iterator<Item = DeviceId> {
        let is_active = move |contact: &Contact| contact.is_replica() && !contact.is_stalled(self.size_bytes, now);
        self.contacts.iter().filter(move |(_, contact)| is_active(contact)).map(|(&device_id, _)| device_id)
    }

    fn get_selection_delay(&self, candidate_id: DeviceId, holders: &[DeviceId], context: Context) -> Duration {
        let awaited = self.contacts.iter().filter(|(_, contact)| !contact.is_replica() && contact.is_awaiting_reply());
        let best_awaited_rank = awaited.map(|(&device_id, _)| context.planner.rank_location(device_id, holders)).max();
        if best_awaited_rank.is_some() && self.contacts[&candidate_id].selection_count > 0 {
            return BETTER_CANDIDATE_DELAY;
        }
        match best_awaited_rank.cmp(&Some(context.planner.rank_location(candidate_id, holders))) {
            std::cmp::Ordering::Greater => BETTER_CANDIDATE_DELAY,
            std::cmp::Ordering::Equal => EQUAL_CANDIDATE_DELAY,
            std::cmp::Ordering::Less => Duration::ZERO,
        }
    }

    fn probe_candidates(&mut self, demand: &Demand, rng: &mut StdRng, context: Context) {
        let now = context.now;
        let interval = self.search.get_probe_interval(now);
        self.search.next_probe_time = now + interval;
        let is_rebalance = self.purpose == Purpose::Rebalance;
        let rank_location = |device_id| context.planner.rank_location(device_id, demand.holders);
        let all_holders = [demand.holders, &[context.device_id]].concat();
        let is_useful = |device_id| {
            !is_rebalance || self.search.accepts_spare || context.planner.outranks_holder(device_id, &all_holders)
        };
        let is_candidate = |&device_id: &DeviceId| match self.contacts.get(&device_id) {
            Some(contact) => {
                let claim = self.round.get_latest_claim(device_id);
                !is_rebalance
                    && !contact.is_replica()
                    && claim.is_none_or(|claim| claim.pin_id.is_none() || (demand.needs_receipts && !claim.has_key))
                    && now >= contact.last_request_time + interval * REPROBE_INTERVAL_COUNT
            }
            None => {
                !all_holders.contains(&device_id)
                    && !self.search.excluded_ids.contains(&device_id)
                    && is_useful(device_id)
                    && self.search.accepts_machine(device_id, context)
            }
        };
        let own_member_id = context.log.get_member_id(context.device_id);
        let mut candidates: Vec<DeviceId> = context.log.iter_current_device_ids().filter(is_candidate).collect();
        if is_rebalance && candidates.is_empty() {
            self.search.start_time = None;
        }
        candidates.sort_by_cached_key(|&device_id| {
            let contact = self.contacts.get(&device_id);
            Reverse((
                contact.is_some_and(|contact| contact.is_holder),
                Reverse(
                    contact
                        .map(|contact| contact.last_request_time)
                        .filter(|_| self.search.get_age(now) > Duration::ZERO),
                ),
                rank_location(device_id),
                context.log.get_holding(device_id, self.file_id).is_seeded,
                context.log.get_member_id(device_id) != own_member_id,
                compute_affinity(self.file_id, device_id),
            ))
        });
        let preferred_count = (PREFERRED_PROBE_COUNT + demand.replica_count.saturating_sub(1)).min(candidates.len());
        let (preferred, others) = candidates.split_at(preferred_count);
        let (neighbours, mut live_devices) = (context.synchronizer.list_neighbours(), others.to_vec());
        live_devices.retain(|device_id| {
            neighbours.contains(device_id) || context.synchronizer.get_presence(*device_id) == Presence::Reachable
        });
        for &device_id in preferred.iter().chain(live_devices.sample(rng, LIVE_PROBE_COUNT)).chain(others.choose(rng)) {
            self.contacts.entry(device_id).or_insert_with(|| Contact::new(now)).needs_request = true;
        }
        self.prune_contacts();
    }

    /// Forgets the contacts that were asked longest ago, except holders and replicas.
    fn prune_contacts(&mut self) {
        while self.contacts.len() > MAX_CONTACTS {
            let contacts = self.contacts.iter().filter(|(_, contact)| !contact.is_holder && !contact.is_replica());
            let oldest = contacts.min_by_key(|(_, contact)| (contact.needs_request, contact.last_request_time));
            let Some((&device_id, _)) = oldest else { return };
            self.contacts.remove(&device_id);
        }
    }
}
