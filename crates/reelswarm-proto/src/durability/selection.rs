//! Chooses replicas among the devices that have answered a search.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::cost::{CostModel, NOMINAL_BYTES_PER_SECOND};
use super::planner::{Candidate, Placement, Preference};
use super::queue::Activity;
use super::search::MIN_PROBE_INTERVAL;
use super::{Context, DeviceReport, HolderStatus, Refusal};

/// How long the best reply waits for a candidate that may be preferable, if the file is at risk and if it is not.
const URGENT_SELECTION_DELAY: Duration = Duration::from_millis(500);
const BACKGROUND_SELECTION_DELAY: Duration = Duration::from_secs(3);
/// For a candidate that can only win a tie, it waits for this fraction of a transfer, within these bounds.
const TIE_DELAY_FRACTION: f64 = 0.01;
const MIN_TIE_DELAY: Duration = Duration::from_millis(20);
const MAX_TIE_DELAY: Duration = Duration::from_millis(200);
/// A repair takes a device that runs this many fetches only if no other one answers, because it would be slow there.
const OVERLOAD_FETCH_COUNT: u32 = 16;
/// A repair of a file whose holder is probably asleep leaves a device with this many to those whose holder is gone.
const MAX_PRECAUTION_FETCH_COUNT: u32 = 8;

impl Collection {
    /// Returns the desired holders that have neither a pin nor a request for one, the best first.
    pub fn list_missing_holders(&self, holders: &[DeviceId], copy_count: usize, model: &CostModel) -> Vec<Candidate> {
        let context = model.context;
        let candidates = self.contacts.keys().filter_map(|&device_id| self.describe_candidate(device_id, model));
        let candidates = &Vec::from_iter(candidates.filter(|candidate| self.is_eligible(candidate, holders, model)));
        let (file_id, priority) = (self.file_id, self.search.priority);
        let mut placement = Placement { file_id, priority, copy_count, holders, movable_holders: &[], candidates };
        let all_holders = [holders, &[context.device_id]].concat();
        let mut pinners = all_holders.clone();
        let device_ids = if self.purpose == Purpose::Rebalance {
            pinners.retain(|device_id| !self.contacts.get(device_id).is_some_and(Contact::is_replica));
            (placement.holders, placement.movable_holders) = (&all_holders, &pinners);
            context.planner.compute_target_holders(Placement { copy_count: self.required_copy_count, ..placement })
        } else {
            context.planner.compute_desired_holders(placement)
        };
        let missing_ids = device_ids.into_iter().filter(|device_id| !placement.holders.contains(device_id));
        missing_ids.filter_map(|id| candidates.iter().find(|candidate| candidate.device_id == id)).copied().collect()
    }

    /// Returns `None` unless the device has just said that it would take a pin, or is worth waiting for.
    fn describe_candidate(&self, device_id: DeviceId, model: &CostModel) -> Option<Candidate> {
        let (contact, is_storage) = (&self.contacts[&device_id], model.context.planner.is_storage(device_id));
        let mut candidate = Candidate { failure_count: contact.selection_count, ..Candidate::new(device_id) };
        let status = contact.status.filter(|_| !contact.is_replica())?;
        match status {
            HolderStatus::Refused(Refusal::Busy) if is_storage && self.search.awaits_storage && !contact.is_holder => {
                (candidate.is_busy, candidate.failure_count) = (true, 0);
            }
            _ if !contact.has_recent_reply(model.context.now) => return None,
            HolderStatus::Available { free_bytes, has_copy, fetch_count } => {
                candidate = Candidate { free_bytes, has_copy, fetch_count, ..candidate };
            }
            HolderStatus::Cached => candidate.has_copy = true,
            HolderStatus::Fetching { .. } => candidate.is_replicating = true,
            _ => return None,
        }
        let mut report = contact.report.unwrap_or_else(|| {
            DeviceReport::from_fetch_count(candidate.fetch_count.saturating_sub(candidate.has_copy.into()), is_storage)
        });
        report.has_every_piece |= status == HolderStatus::Cached;
        Some(Candidate {
            cost: model.compute_cost(device_id, report),
            link_rank: model.rank_link(device_id, report.link),
            usage: contact.report.map(|report| report.usage),
            ..candidate
        })
    }

    fn is_eligible(&self, candidate: &Candidate, holders: &[DeviceId], model: &CostModel) -> bool {
        match self.purpose {
            // A handover cannot join another requester's replica, because it needs a pin of its own.
            Purpose::Release => !candidate.is_replicating && !self.contacts[&candidate.device_id].has_refused_takeover,
            Purpose::Rebalance => candidate.failure_count == 0,
            Purpose::Repair if self.search.is_optional => {
                candidate.is_replicating || candidate.fetch_count < MAX_PRECAUTION_FETCH_COUNT
            }
            Purpose::Repair => {
                candidate.is_replicating
                    || candidate.fetch_count < OVERLOAD_FETCH_COUNT
                    || self.search.get_age(model.context.now) >= MIN_PROBE_INTERVAL
            }
            Purpose::Save => self.trial.get_incumbent().is_none_or(|incumbent_id| {
                let get_diversity = |device_id| model.context.planner.rank_location(device_id, holders).get_diversity();
                candidate.failure_count == 0
                    && !candidate.cost.is_throttled
                    && get_diversity(candidate.device_id) >= get_diversity(incumbent_id)
            }),
        }
    }

    pub fn describe_activity(&self, holders: &[DeviceId], context: Context) -> Activity {
        let is_delegated = |(&device_id, contact): (&DeviceId, &Contact)| {
            let is_near = |&other_id: &DeviceId| context.planner.has_same_site(device_id, other_id);
            contact.report.is_some_and(|report| report.has_every_piece)
                || (holders.iter().any(is_near) && !is_near(&context.device_id))
        };
        match self.contacts.iter().filter(|(_, contact)| contact.is_replica()).map(is_delegated).min() {
            None => Activity::Searching,
            Some(false) => Activity::Uploading,
            Some(true) => Activity::Delegating,
        }
    }

    /// Returns the highest preference that the log leaves possible for a device that has not answered.
    pub fn estimate_preference(&self, device_id: DeviceId, holders: &[DeviceId], model: &CostModel) -> Preference {
        let location = model.context.planner.rank_location(device_id, holders);
        Preference::new(self.search.priority, location, model.estimate_min_cost(device_id))
    }

    /// Returns for how long `candidate` waits for the replies that are outstanding.
    pub fn get_selection_delay(&self, candidate: &Candidate, holders: &[DeviceId], model: &CostModel) -> Duration {
        let awaited = self.contacts.iter().filter(|(_, contact)| !contact.is_replica() && contact.is_awaiting_reply());
        let preferences = awaited.map(|(&device_id, _)| self.estimate_preference(device_id, holders, model));
        let Some(best_awaited) = preferences.max() else { return Duration::ZERO };
        let location = model.context.planner.rank_location(candidate.device_id, holders);
        let preference = Preference::new(self.search.priority, location, candidate.cost);
        let is_background = self.purpose == Purpose::Rebalance;
        if best_awaited > preference || candidate.failure_count > 0 || candidate.is_busy {
            if is_background { BACKGROUND_SELECTION_DELAY } else { URGENT_SELECTION_DELAY }
        } else if best_awaited < preference {
            Duration::ZERO
        } else if is_background {
            URGENT_SELECTION_DELAY
        } else {
            let transfer_seconds = self.size_bytes as f64 / NOMINAL_BYTES_PER_SECOND;
            Duration::from_secs_f64(TIE_DELAY_FRACTION * transfer_seconds).clamp(MIN_TIE_DELAY, MAX_TIE_DELAY)
        }
    }
}
