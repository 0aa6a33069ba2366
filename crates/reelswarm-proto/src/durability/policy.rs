//! Runs the step that `risk` derives for each file: waits for its delay and a slot, and repeats it if it fails.

use std::time::Duration;

use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileDescription, FileState, MAX_COPY_COUNT, MIN_COPY_COUNT};

use super::collection::{Collection, Purpose};
use super::contact::Contact;
use super::planner::Priority;
use super::queue::QueuePosition;
use super::reachability::PING_TIMEOUT;
use super::release::SuccessorSearch;
use super::risk::{Facts, Risk, Role, Step, derive_step};
use super::search::{BACKOFF_START_AGE, Demand, MAX_BACKOFF_INTERVAL, SEARCH_TIMEOUT};
use super::shares::SourceWatch;
use super::standby::Standby;
use super::{Backlog, Context, Durability, is_replicated};

const COLLECTION_TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Applies while no request is in progress, so that thousands of shares that cannot be saved cost little CPU time.
const IDLE_COLLECTION_TICK_INTERVAL: Duration = Duration::from_secs(4);
/// A search that has found no device for this long gives its slot to a file that has not been tried yet.
const PREEMPTION_AGE: Duration = Duration::from_secs(2);
/// The mean delay before a background collection is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// It grows to this bound, which it reaches after 22 minutes of failures.
const MAX_RETRY_DELAY: Duration = Duration::from_mins(10);
/// The bound of that delay for a release that keeps failing although it makes other holders reread their copies, and for
/// the replacement of a holder that is probably asleep.
const MAX_COSTLY_RETRY_DELAY: Duration = Duration::from_hours(1);
/// The delay of a rebalancing doubles after each attempt, up to both of these bounds.
const MAX_REBALANCE_BACKOFF_EXPONENT: u32 = 9;
const MAX_REBALANCE_DELAY: Duration = Duration::from_hours(2);
/// The same for a pin that is surplus or lacks room, whose release has to find the hours in which the others are awake.
const MAX_SURPLUS_DELAY: Duration = Duration::from_mins(20);
/// How long a holder leaves a missing spare pin to another holder that answers pings.
const BACKUP_DELAY: Duration = Duration::from_hours(2);
/// Lets a crowd finish, and a storage device answer, before a spare pin goes to a workstation.
const MAX_SPARE_DELAY: Duration = Duration::from_mins(5);
/// A spare pin waits for this fraction of the absence delay, 12 hours by default, if an absent holder would make it
/// surplus. Most partitions end sooner, and the file is protected again before a failure that follows a day later.
const RETURN_DELAY_DIVISOR: u32 = 6;
/// A move waits for such a return for at most this many absence delays of a storage device, 6 hours by default. An outage
/// of one then costs a copy in the LAN for each of its files, and none across sites.
const MOVE_RETURN_DELAY_FACTOR: u32 = 6;
/// Another holder makes a move to a storage device after this fraction of the absence delay, 6 hours by default.
/// A move waits for a busy storage device for as long.
const MOVER_TIMEOUT_DIVISOR: u32 = 12;
/// A repair with a running replica is evaluated more often than this.
const REPAIR_TICK_TIMEOUT: Duration = Duration::from_secs(10);
/// A rebalancing that only had to wait is repeated after this fraction of the time for which it has been waiting.
const POSTPONEMENT_DIVISOR: u32 = 4;
/// A message that precedes an attempt to place a spare pin by at most this much confirms its sender.
const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(5);

/// The timers and the running collection of one file. It decides only when a step runs, never which one.
/// An idle file has no plan.
#[derive(Default)]
pub(super) struct Plan {
    pub collection: Option<Box<Collection>>,
    /// The result of [`derive_step`], and since when its purpose has been the same.
    step: Option<(Step, Duration)>,
    /// Since when the file has had fewer pins than its target.
    shortage_time: Option<Duration>,
    /// From when on a spare pin may end that shortage.
    spare_time: Option<Duration>,
    backoff: Option<Backoff>,
    standby: Standby,
    source_watch: SourceWatch,
    successor_search: SuccessorSearch,
}

/// The attempts that a file has had with one purpose.
#[derive(Clone, Copy)]
struct Backoff {
    purpose: Purpose,
    attempt_count: u32,
    first_end_time: Duration,
    last_end_time: Duration,
    retry_time: Duration,
    /// The last attempt has found a holder, and had to wait for it.
    is_postponed: bool,
}

impl Plan {
    pub fn reset_backoff(&mut self) {
        self.backoff = None;
    }

    pub fn has_work(&self) -> bool {
        self.collection.is_some() || self.step.is_some() || self.shortage_time.is_some() || self.backoff.is_some()
    }

    /// Whether a move of the `Balancer` is running, or waits for its first attempt.
    pub fn is_balancing(&self) -> bool {
        match &self.collection {
            Some(collection) => collection.successor_id.is_some(),
            None => self.backoff.is_none() && self.get_step().is_some_and(|step| step.risk == Risk::Imbalance),
        }
    }

    /// Whether too few holders confirm their pins.
    fn needs_repair(&self) -> bool {
        self.get_step().is_some_and(|step| step.purpose == Purpose::Repair)
    }

    fn get_step(&self) -> Option<Step> {
        self.step.map(|(step, _)| step)
    }

    fn get_backoff(&self, purpose: Purpose) -> Option<Backoff> {
        self.backoff.filter(|backoff| backoff.purpose == purpose)
    }

    /// Returns the time from which `step`, which has been necessary since `start_time`, may run.
    fn get_due_time(&self, step: Step, start_time: Duration) -> Duration {
        match self.get_backoff(step.purpose).filter(|_| step.purpose == Purpose::Rebalance) {
            Some(Backoff { attempt_count, first_end_time, last_end_time, is_postponed, .. }) => {
                let delay = match is_postponed {
                    true => (last_end_time - first_end_time) / POSTPONEMENT_DIVISOR,
                    false => step.delay * (1 << attempt_count.min(MAX_REBALANCE_BACKOFF_EXPONENT)),
                };
                let max_delay = if step.role == Role::Surplus { MAX_SURPLUS_DELAY } else { MAX_REBALANCE_DELAY };
                last_end_time.max(start_time) + delay.min(max_delay)
            }
            None => start_time + step.delay,
        }
    }
}

pub(super) fn get_required_copy_count(description: &FileDescription) -> usize {
    description.copy_count.clamp(MIN_COPY_COUNT, MAX_COPY_COUNT).into()
}

impl Durability {
    pub(super) fn get_collection(&self, file_id: FileId) -> Option<&Collection> {
        self.plans.get(&file_id)?.collection.as_deref()
    }

    /// Leaves out the work that another holder does first, so that sums over devices count each file once.
    pub fn get_backlog(&self) -> Backlog {
        let mut backlog = Backlog::default();
        for (&file_id, plan) in &self.plans {
            let size_bytes = self.copies.get_copy(file_id).map_or(0, |copy| copy.size_bytes());
            let purpose = plan
                .get_step()
                .filter(|step| !matches!(step.role, Role::Backup | Role::BackupMover))
                .map(|step| step.purpose);
            if purpose == Some(Purpose::Repair) {
                backlog.repair_file_count += 1;
                backlog.repair_bytes += size_bytes;
            } else if purpose.is_some() || self.should_release_pin(file_id) {
                backlog.move_file_count += 1;
                backlog.move_bytes += size_bytes;
            }
        }
        backlog
    }

    /// Whether this device is replacing lost pins, which has precedence over every move from or to it.
    pub(super) fn is_repairing(&self, now: Duration) -> bool {
        self.last_repair_time.is_some_and(|time| now < time + REPAIR_TICK_TIMEOUT)
    }

    /// Whether a repair is replacing the pin of `device_id`, which does not answer.
    pub(super) fn is_pin_in_doubt(&self, file_id: FileId, device_id: DeviceId) -> bool {
        self.reachability.is_unreachable(device_id) && self.plans.get(&file_id).is_some_and(Plan::needs_repair)
    }

    pub(super) fn advance_plan(&mut self, file_id: FileId, state: FileState, context: Context) {
        let mut plan = self.plans.remove(&file_id).unwrap_or_default();
        let is_connected = context.is_connected();
        if self.review_standby(file_id, state, &mut plan.standby, context) {
            let lacks_room = !self.copies.pin_cached_copy(file_id, context.now);
            plan.standby.record_pin_attempt(lacks_room);
            if lacks_room {
                self.timers.schedule_timer(file_id, context.now + super::standby::RECHECK_INTERVAL);
            }
        }
        let is_available =
            (state == FileState::Offered || is_replicated(state)) && context.log.is_current(self.device_id);
        if !(is_available && is_connected && self.should_release_pin(file_id)) {
            plan.successor_search = SuccessorSearch::default();
        }
        if is_available && is_connected {
            if state == FileState::Live && file_id.device() == self.device_id {
                self.review_share_source(file_id, &mut plan.source_watch, plan.collection.as_deref(), context);
            }
            let step = self.choose_step(file_id, state, &mut plan, context);
            self.apply_step(file_id, step, &mut plan, context);
            self.advance_collection(file_id, state, &mut plan, context);
            if plan.needs_repair() || plan.get_backoff(Purpose::Release).is_some() {
                self.copies.record_blocked_release(file_id);
            }
        } else if !is_available || plan.collection.is_none() {
            self.end_collection(file_id, &mut plan);
            plan.step = plan.step.filter(|_| is_available);
        }
        let is_active = plan.has_work() || plan.standby.is_active(context.now) || self.should_release_pin(file_id);
        if plan.collection.is_some()
            || (is_available && ((is_active && self.copies.has_copy(file_id)) || self.is_unsaved_share(file_id, state)))
        {
            self.plans.insert(file_id, plan);
        }
    }

    /// Returns the step that is due now. For a collection that continues, only its purpose matters.
    fn choose_step(&mut self, file_id: FileId, state: FileState, plan: &mut Plan, context: Context) -> Option<Step> {
        let (previous_step, now) = (plan.step.take(), context.now);
        let previous_shortage_time = plan.shortage_time.take();
        let get_required_count = || Some(get_required_copy_count(&context.log.get_file(file_id)?.description));
        if self.is_unsaved_share(file_id, state) {
            return Some(Step::new(Purpose::Save, Risk::MissingCopy, get_required_count()?));
        }
        if plan.standby.needs_remote_pin() && self.may_serve(file_id, context.log) {
            // The new holder places the further pins.
            let pin_count = context.planner.count_machines(&self.list_present_pinners(file_id, context));
            let step = Step::new(Purpose::Repair, Risk::SingleCopy, pin_count + 1);
            plan.step = Some((step, now));
            return Some(step);
        }
        let Some(copy) = self.copies.get_copy(file_id).filter(|copy| is_replicated(state) && copy.is_pinned()) else {
            plan.reset_backoff();
            return None;
        };
        if self.has_share_failed(file_id) && context.log.is_share_lost(file_id) {
            // A further holder would make a share that nobody can read count as a version again.
            return None;
        }
        let (other_holders, rescue_time) = (self.list_present_pinners(file_id, context), copy.rescue_time);
        let mut reachable_holders = other_holders.clone();
        reachable_holders.retain(|&device_id| !self.reachability.is_unreachable(device_id));
        let facts = Facts {
            file_id,
            device_id: self.device_id,
            required_count: get_required_count()?,
            is_complete: copy.is_complete(),
            should_release: self.should_release_pin(file_id),
            is_rescued: rescue_time.is_some(),
            other_holders: &other_holders,
            reachable_holders: &reachable_holders,
            candidates: &Vec::from_iter(self.representatives.iter().map(|&(device_id, _)| device_id)),
            spare_delay: self.get_spare_delay(),
            mover_timeout: self.get_mover_timeout(),
        };
        other_holders.iter().for_each(|&device_id| self.detector.monitor_device(device_id, context));
        let balancing_step =
            Step { role: Role::Mover, ..Step::new(Purpose::Rebalance, Risk::Imbalance, facts.required_count) };
        let is_balanced = self.balancer.get_target(file_id).is_some() && !facts.should_release;
        let step = derive_step(&facts, context.planner).or(is_balanced.then_some(balancing_step));
        if let Some(time) = rescue_time {
            if !self.reachability.refresh_devices(&other_holders, time, now) {
                self.timers.schedule_timer(file_id, now + PING_TIMEOUT);
            } else if step.is_none_or(|step| step.purpose != Purpose::Repair) {
                self.copies.set_rescue_time(file_id, None);
            }
        }
        if facts.lacks_pins(context.planner) {
            let shortage_time = *plan.shortage_time.insert(previous_shortage_time.unwrap_or(now));
            self.reachability.refresh_devices(&other_holders, shortage_time, now);
        }
        plan.spare_time = plan.shortage_time.map(|time| time + self.get_return_delay(&facts, context));
        let is_new_shortage = plan.shortage_time.is_some() && previous_shortage_time.is_none();
        // A repair that only was a precaution may have backed off for an hour.
        let get_repair_count = |step: Step| (step.purpose == Purpose::Repair).then_some(step.copy_count);
        let repair_counts =
            previous_step.and_then(|(step, _)| get_repair_count(step)).zip(step.and_then(get_repair_count));
        let has_lost_pin = repair_counts.is_some_and(|(previous_count, count)| count < previous_count);
        let is_surplus = |step: Step| step.role == Role::Surplus;
        let is_new_surplus = step.is_some_and(is_surplus) && !previous_step.is_some_and(|(step, _)| is_surplus(step));
        if is_new_shortage || has_lost_pin || is_new_surplus || (step.is_none() && !facts.should_release) {
            plan.reset_backoff();
        }
        let previous_purpose = previous_step.map(|(previous, _)| previous.purpose);
        let is_continued = previous_purpose == step.map(|step| step.purpose);
        self.has_visible_change |= !is_continued;
        let start_time = previous_step.filter(|_| is_continued && !is_new_shortage).map_or(now, |(_, time)| time);
        plan.step = step.map(|step| (step, start_time));

        let max_move_delay = self
            .settings
            .storage_absence_delay
            .saturating_mul(MOVE_RETURN_DELAY_FACTOR)
            .min(self.settings.absence_delay);
        let due_step = step.filter(|&step| {
            let return_time = match step.role {
                _ if step.adds_only_spare() => plan.spare_time,
                Role::Mover => plan.spare_time.min(plan.shortage_time.map(|time| time + max_move_delay)),
                _ => None,
            };
            let due_time = plan.get_due_time(step, start_time).max(return_time.unwrap_or_default());
            if now < due_time {
                self.timers.schedule_timer(file_id, due_time);
            }
            now >= due_time
        });
        let release = Step::new(Purpose::Release, Risk::Handover, facts.required_count);
        let due_step = due_step.or(facts.should_release.then_some(release));
        // A change of purpose would discard the pieces of a replica, and a rebalancing ends by itself.
        let running = plan.collection.as_deref().filter(|collection| match collection.purpose {
            Purpose::Save => false,
            Purpose::Repair => collection.has_replicas(),
            Purpose::Release => collection.has_replicas() && facts.should_release,
            Purpose::Rebalance => !facts.should_release && (!plan.needs_repair() || collection.has_replicas()),
        });
        running.map(|collection| Step::new(collection.purpose, Risk::None, collection.required_copy_count)).or(due_step)
    }

    fn get_return_delay(&self, facts: &Facts, context: Context) -> Duration {
        let mut listed_holders = context.list_other_pinners(facts.file_id);
        let unlisted = facts.other_holders.iter().copied().filter(|device_id| !listed_holders.contains(device_id));
        listed_holders.extend(Vec::from_iter(unlisted));
        match (Facts { other_holders: &listed_holders, ..*facts }).lacks_pins(context.planner) {
            true => Duration::ZERO,
            false => self.settings.absence_delay / RETURN_DELAY_DIVISOR,
        }
    }

    fn get_mover_timeout(&self) -> Duration {
        self.settings.absence_delay / MOVER_TIMEOUT_DIVISOR
    }

    fn get_spare_delay(&self) -> Duration {
        self.settings.absence_delay.min(MAX_SPARE_DELAY)
    }

    /// Returns the other devices that have a pin and are not absent, including those whose announcement is in transit.
    pub(super) fn list_present_pinners(&self, file_id: FileId, context: Context) -> Vec<DeviceId> {
        let mut device_ids = context.list_other_pinners(file_id);
        device_ids.extend(self.list_unannounced_pinners(file_id));
        device_ids.retain(|&device_id| !self.detector.is_absent(device_id));
        device_ids
    }

    /// Keeps the collection that runs `step`, or replaces the collection as soon as the queue admits `step`.
    fn apply_step(&mut self, file_id: FileId, step: Option<Step>, plan: &mut Plan, context: Context) {
        if let Some(collection) = &plan.collection {
            if step.is_some_and(|step| step.purpose == collection.purpose) {
                return;
            }
            self.end_collection(file_id, plan);
        }
        let Some((step, file)) = step.and_then(|step| Some((step, context.log.get_file(file_id)?))) else {
            return self.queue.remove_file(file_id);
        };
        let (backoff, size_bytes) = (plan.get_backoff(step.purpose), file.description.size_bytes);
        if let Some(Backoff { retry_time, .. }) = backoff.filter(|backoff| context.now < backoff.retry_time) {
            self.timers.schedule_timer(file_id, retry_time);
            return self.queue.remove_file(file_id);
        }
        let shortage_age = plan.shortage_time.map(|time| context.now - time);
        if shortage_age.is_some() && step.purpose == Purpose::Rebalance {
            let (holders, min_time) =
                (self.list_present_pinners(file_id, context), context.now.saturating_sub(CONFIRMATION_VALIDITY));
            self.reachability.refresh_devices(&holders, min_time, context.now);
        }
        if (step.purpose, step.role) == (Purpose::Rebalance, Role::Backup)
            && plan.spare_time.is_none_or(|time| context.now < time + BACKUP_DELAY)
        {
            plan.backoff = Some(self.extend_backoff(step.purpose, backoff, MAX_BACKOFF_INTERVAL, context.now));
            self.mark_file(file_id);
            return self.queue.remove_file(file_id);
        }
        let attempt_count = backoff.map_or(0, |backoff| backoff.attempt_count);
        let is_new_share = step.purpose == Purpose::Save && self.is_from_this_run(file_id);
        if is_new_share
            || self.queue.request_slot(file_id, QueuePosition { risk: step.risk, attempt_count, size_bytes })
        {
            self.collecting_files.insert(file_id);
            let mut collection =
                Collection::new(file_id, size_bytes, step.copy_count, step.purpose, &mut self.rng, context.now);
            collection.successor_id = self.balancer.get_target(file_id).filter(|_| step.risk == Risk::Imbalance);
            collection.search.accepts_spare = shortage_age >= Some(self.get_spare_delay());
            collection.search.awaits_storage = step.purpose == Purpose::Rebalance
                && backoff.is_none_or(|backoff| context.now < backoff.first_end_time + self.get_mover_timeout());
            // The listed holders of a rescued file have not confirmed their copies, so its repair is no precaution.
            let is_rescued = self.copies.get_copy(file_id).is_some_and(|copy| copy.rescue_time.is_some());
            collection.search.is_optional = step.purpose == Purpose::Rebalance
                || (step.copy_count > get_required_copy_count(&file.description) && !is_rescued);
            if step.purpose == Purpose::Save || (step.risk == Risk::SingleCopy && !collection.search.is_optional) {
                collection.search.priority = Priority::Speed;
            }
            collection.search.is_background = match step.purpose {
                Purpose::Save => false,
                Purpose::Release => !self.is_draining && !self.declined_files.is_declined(file_id),
                Purpose::Repair | Purpose::Rebalance => true,
            };
            plan.collection = Some(Box::new(collection));
        }
    }

    fn end_collection(&mut self, file_id: FileId, plan: &mut Plan) {
        self.queue.remove_file(file_id);
        if let Some(collection) = plan.collection.take() {
            collection.cancel_replicas(&mut self.outputs);
            self.collecting_files.remove(&file_id);
        }
    }

    fn advance_collection(&mut self, file_id: FileId, state: FileState, plan: &mut Plan, context: Context) {
        let Some(collection) = plan.collection.as_deref_mut() else { return };
        collection.search.excludes_own_machine = collection.purpose == Purpose::Release && self.is_draining;
        collection.expire_contacts(context);
        // The search of a repair can outlast any exclusion.
        if !collection.has_replicas() {
            collection.search.excluded_ids = self.refusals.list_excluded_devices(collection, context.now);
            if collection.search.is_optional {
                // A better candidate is awaited for seconds.
                let absent_ids = context.planner.iter_storage_devices().filter(|&id| self.detector.is_absent(id));
                collection.search.excluded_ids.extend(absent_ids);
            }
        }
        let (purpose, now) = (collection.purpose, context.now);
        let is_finished = match purpose {
            Purpose::Save => self.advance_save(collection, state, context),
            Purpose::Repair => self.advance_repair(collection, context),
            Purpose::Release => self.advance_release(collection, &mut plan.successor_search, context),
            Purpose::Rebalance => self.advance_rebalance(collection, context),
        };
        // The next attempt of a release would demand new rereads, so this one outlasts those that it has started.
        let is_active = collection.has_replicas()
            || (purpose.is_release() && collection.is_awaiting_holders(now))
            || plan.successor_search.is_running(now);
        let search_age = if is_active { Duration::ZERO } else { collection.search.get_age(now) };
        // A release also pauses without contention, because it withholds its pin from some devices while it runs.
        let is_optional = collection.search.is_optional;
        let should_pause = purpose == Purpose::Release || is_optional || self.queue.has_waiting_file(file_id);
        let should_yield = (search_age >= PREEMPTION_AGE && self.queue.has_waiting_first_attempt(file_id))
            || (search_age >= SEARCH_TIMEOUT && should_pause);
        if is_finished || should_yield {
            if matches!(purpose, Purpose::Repair | Purpose::Rebalance) {
                self.record_unannounced_pins(file_id, collection.list_new_pinners(), now);
            }
            let has_rereads = purpose == Purpose::Release && collection.contacts.values().any(Contact::has_pin);
            let is_precaution = purpose == Purpose::Repair && is_optional;
            let max_delay = match purpose {
                _ if has_rereads || is_precaution => MAX_COSTLY_RETRY_DELAY,
                Purpose::Release if collection.search.is_background => MAX_SURPLUS_DELAY,
                Purpose::Release | Purpose::Repair => MAX_RETRY_DELAY,
                Purpose::Save | Purpose::Rebalance => MAX_BACKOFF_INTERVAL,
            };
            self.refusals.record_answers(collection, now);
            let is_postponed = collection.search.is_postponed;
            self.end_collection(file_id, plan);
            let backoff = self.extend_backoff(purpose, plan.get_backoff(purpose), max_delay, now);
            let attempt_count = if is_postponed { 1 } else { backoff.attempt_count };
            plan.backoff = Some(Backoff { is_postponed, attempt_count, ..backoff });
            self.mark_file(file_id);
        } else {
            let mut holders = self.list_present_pinners(file_id, context);
            holders.retain(|&device_id| !self.reachability.is_unreachable(device_id));
            self.queue.set_activity(file_id, collection.describe_activity(&holders, context));
            if purpose == Purpose::Repair && !is_optional && collection.has_replicas() {
                self.last_repair_time = Some(now);
            }
            collection.send_requests(&mut self.outputs, now);
            let get_tick_interval = |contact: &Contact| match contact.get_steady_poll_time() {
                Some(poll_time) => Some(poll_time.saturating_sub(now).max(COLLECTION_TICK_INTERVAL / 10)),
                None => contact.is_polled().then_some(COLLECTION_TICK_INTERVAL),
            };
            let idle_interval = IDLE_COLLECTION_TICK_INTERVAL.max(collection.search.get_probe_interval(now));
            let interval = collection.contacts.values().filter_map(get_tick_interval).min().unwrap_or(idle_interval);
            self.timers.schedule_timer(file_id, now + interval);
        }
    }

    /// Counts one more attempt. One that has succeeded leaves no step, which resets the backoff.
    fn extend_backoff(
        &mut self,
        purpose: Purpose,
        previous: Option<Backoff>,
        max_delay: Duration,
        now: Duration,
    ) -> Backoff {
        let (attempt_count, first_end_time) =
            previous.map_or((1, now), |backoff| (backoff.attempt_count.saturating_add(1), backoff.first_end_time));
        let delay = ((now - first_end_time).saturating_sub(BACKOFF_START_AGE) / 2).clamp(RETRY_DELAY, max_delay);
        let retry_time = now + self.rng.random_range(delay / 2..delay * 3 / 2);
        Backoff { purpose, attempt_count, first_end_time, last_end_time: now, retry_time, is_postponed: false }
    }

    pub(super) fn meet_demand(&mut self, collection: &mut Collection, demand: &Demand, context: Context) {
        if let Some(deadline) = collection.place_replicas(demand, &mut self.rng, &mut self.outputs, context) {
            self.timers.schedule_timer(collection.file_id, deadline);
        }
    }

    /// Returns whether the file has the pins that the repair was started for.
    fn advance_repair(&mut self, collection: &mut Collection, context: Context) -> bool {
        let mut holders = self.list_present_pinners(collection.file_id, context);
        self.reachability.refresh_devices(&holders, context.now.saturating_sub(BACKOFF_START_AGE), context.now);
        holders.extend(collection.tally_receipts(context).pinning_devices);
        let has_pin =
            self.copies.get_copy(collection.file_id).is_some_and(|copy| copy.is_pinned() && copy.is_allocated());
        holders.extend(has_pin.then_some(self.device_id));
        holders.sort();
        holders.dedup();
        let replica_count = collection.required_copy_count.saturating_sub(context.planner.count_machines(&holders));
        if replica_count > 0 {
            self.meet_demand(collection, &Demand { replica_count, needs_receipts: false, holders: &holders }, context);
        }
        replica_count == 0
    }
}
