//! Adds the holders that a file lacks. Candidates are probed in parallel, so an unreachable one costs little.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::DeviceId;

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::cost::CostModel;
use super::planner::{Priority, compute_affinity};
use super::{Context, Operation, Output};
use crate::sync::Presence;

/// A background collection that finds no replica for this long yields its slot.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_secs(15);
/// The best-ranked candidates of one probe batch. A random device joins them.
const PREFERRED_PROBE_COUNT: usize = 4;
/// The same for a file that is at risk and has at least `LARGE_FILE_BYTES`. During a crowd, few devices are idle.
const LARGE_FILE_PROBE_COUNT: usize = 12;
const LARGE_FILE_BYTES: u64 = 32_000_000;
/// The storage devices near a holder that join a batch, since those of other sites outrank them.
const NEAR_STORAGE_PROBE_COUNT: usize = 2;
/// How long a move waits for the holders to say whether they are repairing.
const HOLDER_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Further devices of a batch that are known to be running, in case no preferred one is. A save needs two members.
const LIVE_PROBE_COUNT: usize = 2;
/// The interval between probe batches is a quarter of the search's age, within these bounds.
pub(super) const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Work that has found no device for this long backs off, up to `MAX_BACKOFF_INTERVAL`.
pub(super) const BACKOFF_START_AGE: Duration = Duration::from_mins(2);
pub(super) const MAX_BACKOFF_INTERVAL: Duration = Duration::from_mins(2);
/// Probe intervals before a device is probed again, so that the batches in between reach other devices.
const REPROBE_INTERVAL_COUNT: u32 = 3;
/// Bounds the memory of a search that goes through a large group without success.
const MAX_CONTACTS: usize = 64;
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
    pub priority: Priority,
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
    /// A rebalancing waits for a busy storage device instead of choosing a worse holder, which would cost a second
    /// transfer. It also waits while one of the file's storage devices is repairing.
    pub awaits_storage: bool,
    /// It has had to wait, so it ends without a further search.
    pub is_postponed: bool,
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
        let sources = &holders.clone();
        let model = CostModel { file_id: self.file_id, size_bytes: self.size_bytes, sources, context };
        holders.extend(self.iter_active_replicas(now).filter(|&id| Some(id) != self.trial.get_incumbent()));
        for candidate in self.list_missing_holders(&holders, copy_count, &model) {
            let (device_id, delay) = (candidate.device_id, self.get_selection_delay(&candidate, &holders, &model));
            let selection_time = *self.search.selection_start_time.get_or_insert(now) + delay;
            if now < selection_time {
                return Some(selection_time);
            }
            let mut must_wait = candidate.is_busy;
            if self.search.awaits_storage && !must_wait && candidate.cost.needs_transfer {
                let is_repairing = self.poll_repairing_holders(sources, context);
                if is_repairing.is_none() && now < selection_time + HOLDER_REPLY_TIMEOUT {
                    return Some(selection_time + HOLDER_REPLY_TIMEOUT);
                }
                must_wait = is_repairing == Some(true);
            }
            if must_wait {
                self.search.is_postponed = true;
                continue;
            }
            self.trial.record_selection(device_id, now);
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
        if (missing_count == 0 && !demand.needs_receipts) || self.search.is_postponed {
            self.search.start_time = None;
            return None;
        }
        self.search.start_time.get_or_insert(now);
        if now >= self.search.next_probe_time {
            self.probe_candidates(&Demand { replica_count: missing_count, holders: &holders, ..*demand }, rng, &model);
        }
        Some(self.search.next_probe_time)
    }

    /// Returns whether a storage device among `holders` is repairing, or `None` until each one has answered or timed out.
    fn poll_repairing_holders(&mut self, holders: &[DeviceId], context: Context) -> Option<bool> {
        let (mut has_every_answer, mut is_repairing) = (true, false);
        for &device_id in holders.iter().filter(|&&device_id| context.planner.is_storage(device_id)) {
            let contact = self.contacts.entry(device_id).or_insert_with(|| Contact::new(context.now));
            has_every_answer &= contact.status.is_some() || contact.is_unreachable;
            is_repairing |= contact.report.is_some_and(|report| report.is_repairing);
        }
        has_every_answer.then_some(is_repairing)
    }

    pub fn cancel_stalled_replicas(&mut self, outputs: &mut Vec<Output>, now: Duration) {
        let is_stalled = |contact: &Contact| contact.is_replica() && contact.is_stalled(self.size_bytes, now);
        let mut stalled: Vec<_> = self.contacts.iter().filter(|(_, contact)| is_stalled(contact)).collect();
        stalled.sort_by_key(|(_, contact)| (contact.is_unreachable, Reverse(contact.completed_bytes)));
        let expired = stalled.into_iter().enumerate().filter(|(index, (_, contact))| {
            *index >= MAX_STALLED_REPLICAS || contact.get_idle_time(self.size_bytes, now) >= REPLICA_TIMEOUT
        });
        for device_id in Vec::from_iter(expired.map(|(_, (&device_id, _))| device_id)) {
            self.cancel_replica(device_id, outputs);
        }
    }

    pub fn iter_active_replicas(&self, now: Duration) -> impl Iterator<Item = DeviceId> {
        let is_active = move |contact: &Contact| contact.is_replica() && !contact.is_stalled(self.size_bytes, now);
        self.contacts.iter().filter(move |(_, contact)| is_active(contact)).map(|(&device_id, _)| device_id)
    }

    fn probe_candidates(&mut self, demand: &Demand, rng: &mut StdRng, model: &CostModel) {
        let (context, now) = (model.context, model.context.now);
        let interval = self.search.get_probe_interval(now);
        self.search.next_probe_time = now + interval;
        let is_rebalance = self.purpose == Purpose::Rebalance;
        let all_holders = [demand.holders, &[context.device_id]].concat();
        let is_useful = |device_id| {
            !is_rebalance || self.search.accepts_spare || context.planner.improves_holders(device_id, &all_holders)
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
                self.estimate_preference(device_id, demand.holders, model),
                context.log.get_member_id(device_id) != own_member_id,
                compute_affinity(self.file_id, device_id),
            ))
        });
        let is_large = self.search.priority == Priority::Speed && self.size_bytes >= LARGE_FILE_BYTES;
        let preferred_count =
            if is_large && demand.replica_count > 0 { LARGE_FILE_PROBE_COUNT } else { PREFERRED_PROBE_COUNT };
        let preferred_count = (preferred_count + demand.replica_count.saturating_sub(1)).min(candidates.len());
        let (preferred, others) = candidates.split_at(preferred_count);
        let (neighbours, mut live_devices) = (context.synchronizer.list_neighbours(), others.to_vec());
        live_devices.retain(|device_id| {
            neighbours.contains(device_id) || context.synchronizer.get_presence(*device_id) == Presence::Reachable
        });
        let near_storage = others.iter().filter(|&&id| context.planner.is_storage(id) && !model.is_remote(id));
        let preferred = preferred.iter().chain(near_storage.take(NEAR_STORAGE_PROBE_COUNT));
        for &device_id in preferred.chain(live_devices.sample(rng, LIVE_PROBE_COUNT)).chain(others.choose(rng)) {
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
