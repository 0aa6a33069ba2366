//! Chooses the devices that store a file. Candidates are probed in parallel, so an unreachable one costs little.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::MemberId;

use super::collection::Collection;
use super::contact::Contact;
use super::{Context, DurabilityMessage, HolderStatus, Operation, Output};
use crate::sync::Presence;

/// The best-ranked candidates of one probe batch. A random device joins them.
const PREFERRED_PROBE_COUNT: usize = 4;
/// Further devices of a batch that are known to be running, in case no preferred one is. A save needs two members.
const LIVE_PROBE_COUNT: usize = 2;
/// The interval between probe batches is a quarter of the search's age, within these bounds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Probe intervals before a device is probed again, so that the batches in between reach other devices.
const REPROBE_INTERVAL_COUNT: u32 = 3;
/// Bounds the memory of a search that goes through a large group without success.
const MAX_CONTACTS: usize = 64;
/// How long the reply to a probe qualifies its sender as a replica.
const PROBE_VALIDITY: Duration = Duration::from_secs(5);
/// How long the best reply waits for a candidate with a better location rank, and for one with an equal rank.
const BETTER_CANDIDATE_DELAY: Duration = Duration::from_millis(500);
const EQUAL_CANDIDATE_DELAY: Duration = Duration::from_millis(20);
/// Stalled replicas that keep fetching beside their replacements. If the source is the bottleneck, the one with the
/// most bytes must not start over.
const MAX_STALLED_REPLICAS: usize = 1;
/// A replica without progress for this long is cancelled even if it has no replacement.
const REPLICA_TIMEOUT: Duration = Duration::from_mins(2);

/// What a collection still lacks.
pub(super) struct Demand<'a> {
    pub replica_count: usize,
    /// The request that makes a device a replica.
    pub operation: Operation,
    /// Receipts for the entry or the key are missing.
    pub needs_receipts: bool,
    /// The devices that keep their pins. Other members and sites than theirs are preferred.
    pub holders: &'a [DeviceId],
}

#[derive(Default)]
pub(super) struct Search {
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

    pub fn get_age(&self, now: Duration) -> Duration {
        self.start_time.map_or(Duration::ZERO, |start_time| now - start_time)
    }
}

/// A pseudorandom order of devices for each file, the same on every device (rendezvous hashing).
pub(super) fn compute_affinity(file_id: FileId, device_id: DeviceId) -> [u8; 32] {
    blake3::keyed_hash(file_id.commitment().as_bytes(), device_id.as_bytes()).into()
}

impl Collection {
    /// Restarts the search because a new candidate may exist. Returns whether a search is running.
    pub fn expedite_probes(&mut self, now: Duration) -> bool {
        self.search.next_probe_time = self.search.next_probe_time.min(now + MIN_PROBE_INTERVAL / 4);
        self.search.start_time.is_some()
    }

    pub fn has_replicas(&self) -> bool {
        self.contacts.values().any(Contact::is_replica)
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
        let mut missing_count = demand.replica_count.saturating_sub(self.iter_active_replicas(now).count());
        while missing_count > 0 {
            let coverage = self.compute_coverage(demand, context);
            let Some(device_id) = self.find_best_candidate(demand, &coverage, context) else { break };
            let selection_time = *self.search.selection_start_time.get_or_insert(now)
                + self.get_selection_delay(device_id, &coverage, context);
            if now < selection_time {
                return Some(selection_time);
            }
            self.contacts.entry(device_id).and_modify(|contact| contact.start_replica(demand.operation, now));
            missing_count -= 1;
        }
        self.search.selection_start_time = None;
        if missing_count == 0 && !demand.needs_receipts {
            self.search.start_time = None;
            return None;
        }
        self.search.start_time.get_or_insert(now);
        if now >= self.search.next_probe_time {
            self.probe_candidates(demand, missing_count, rng, context);
        }
        Some(self.search.next_probe_time)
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

    fn compute_coverage<'a>(&self, demand: &Demand, context: Context<'a>) -> Coverage<'a> {
        let device_ids = demand.holders.iter().copied().chain(self.iter_active_replicas(context.now));
        let (member_ids, site_names) =
            device_ids.map(|device_id| (context.log.get_member_id(device_id), context.get_site(device_id))).collect();
        Coverage { member_ids, site_names }
    }

    fn find_best_candidate(&self, demand: &Demand, coverage: &Coverage, context: Context) -> Option<DeviceId> {
        let score_candidate = |(&device_id, contact): (&DeviceId, &Contact)| {
            if contact.is_replica() || context.now > contact.last_reply_time + PROBE_VALIDITY {
                return None;
            }
            // Joining another requester's replica keeps concurrent repairs from creating surplus copies. A takeover
            // cannot join one, because it needs a pin of its own.
            let (is_replicating, has_copy, fetch_count, free_bytes) = match contact.status? {
                HolderStatus::Available { free_bytes, has_copy, fetch_count } => {
                    (false, has_copy, fetch_count, free_bytes)
                }
                HolderStatus::Fetching { .. } if demand.operation == Operation::Store => (true, true, 0, 0),
                _ => return None,
            };
            let load_score = (has_copy, Reverse(fetch_count), free_bytes.checked_ilog2());
            let affinity = compute_affinity(self.file_id, device_id);
            let failure_score = Reverse(contact.selection_count);
            Some((
                (failure_score, is_replicating, rank_location(device_id, coverage, context), load_score, affinity),
                device_id,
            ))
        };
        self.contacts.iter().filter_map(score_candidate).max().map(|(_, device_id)| device_id)
    }

    fn get_selection_delay(&self, candidate_id: DeviceId, coverage: &Coverage, context: Context) -> Duration {
        let awaited = self.contacts.iter().filter(|(_, contact)| !contact.is_replica() && contact.is_awaiting_reply());
        let best_awaited_rank = awaited.map(|(&device_id, _)| rank_location(device_id, coverage, context)).max();
        if best_awaited_rank.is_some() && self.contacts[&candidate_id].selection_count > 0 {
            return BETTER_CANDIDATE_DELAY;
        }
        match best_awaited_rank.cmp(&Some(rank_location(candidate_id, coverage, context))) {
            std::cmp::Ordering::Greater => BETTER_CANDIDATE_DELAY,
            std::cmp::Ordering::Equal => EQUAL_CANDIDATE_DELAY,
            std::cmp::Ordering::Less => Duration::ZERO,
        }
    }

    fn probe_candidates(&mut self, demand: &Demand, missing_count: usize, rng: &mut StdRng, context: Context) {
        let now = context.now;
        let interval = (self.search.get_age(now) / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        self.search.next_probe_time = now + interval;
        let is_candidate = |device_id: &DeviceId| match self.contacts.get(device_id) {
            Some(contact) => {
                !contact.is_replica()
                    && contact
                        .claim
                        .is_none_or(|claim| claim.pin_id.is_none() || (demand.needs_receipts && !claim.has_key))
                    && now >= contact.last_request_time + interval * REPROBE_INTERVAL_COUNT
            }
            None => *device_id != context.device_id && !demand.holders.contains(device_id),
        };
        let coverage = self.compute_coverage(demand, context);
        let own_member_id = context.log.get_member_id(context.device_id);
        let mut candidates: Vec<DeviceId> = context.log.iter_current_device_ids().filter(is_candidate).collect();
        candidates.sort_by_cached_key(|&device_id| {
            let contact = self.contacts.get(&device_id);
            Reverse((
                contact.is_some_and(|contact| contact.is_holder),
                Reverse(
                    contact
                        .map(|contact| contact.last_request_time)
                        .filter(|_| self.search.get_age(now) > Duration::ZERO),
                ),
                rank_location(device_id, &coverage, context),
                context.log.get_holding(device_id, self.file_id).is_seeded,
                context.log.get_member_id(device_id) != own_member_id,
                compute_affinity(self.file_id, device_id),
            ))
        });
        let preferred_count = (PREFERRED_PROBE_COUNT + missing_count.saturating_sub(1)).min(candidates.len());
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

/// The members and sites that have or are fetching a pinned copy.
struct Coverage<'a> {
    member_ids: BTreeSet<Option<MemberId>>,
    site_names: BTreeSet<&'a str>,
}

/// Higher is better: the pins span two members, so that no removal takes them all; then a new site; then the storage role.
fn rank_location(device_id: DeviceId, coverage: &Coverage, context: Context) -> (bool, bool, bool) {
    let (member_id, info) = (context.log.get_member_id(device_id), context.log.get_device_info(device_id));
    (
        coverage.member_ids.iter().any(|&other_id| other_id != member_id),
        info.is_some_and(|info| !coverage.site_names.contains(info.site.as_str())),
        info.is_some_and(|info| info.is_storage),
    )
}
