//! Gives the key of a share to the members that had joined before it, but whose admissions reached this device later (M5).
//!
//! The log cannot tell them from later joiners, who get no key (B14). So a witness states a lower bound on the age of the
//! admission, which has to exceed an upper bound on the age of the share. This device must have known the witness at the
//! share, so that one could pass the key on anyway.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::RngExt;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{EntryKind, FileState, Invitation, Log, MemberId, Payload, VerifiedEntry};
use reelswarm_proto::replica::Command;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Control;
use super::witnesses::{WitnessQuery, ask_witnesses};
use crate::wall_clock::get_unix_time;

/// Every device that has shared a file asks the inviter, so they spread over at most this time for each device.
const MAX_DELAY_PER_DEVICE: Duration = Duration::from_millis(20);
/// Before each attempt. Only silent inviters cause a further one.
const ATTEMPT_DELAYS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(10), Duration::from_mins(10), Duration::from_hours(12)];
/// Of the inviters, and likewise of the other devices.
const MAX_WITNESS_COUNT: usize = 4;
/// Twice the largest difference between the rates of two clocks that NTP slews.
const CLOCK_RATE_TOLERANCE: f64 = 0.002;

/// A time before the key of a share was wrapped.
#[derive(Clone, Copy)]
pub(super) struct ShareTime {
    instant: Instant,
    uptime: Duration,
    unix_time: Duration,
}

impl ShareTime {
    pub fn read_clocks() -> Self {
        Self { instant: Instant::now(), uptime: reelswarm_sys::read_uptime(), unix_time: get_unix_time() }
    }

    /// The uptime omits the pause of a virtual machine, and the wall clock can be set back.
    fn compute_max_age(self, now: Self) -> Duration {
        let age = now.uptime.saturating_sub(self.uptime).max(now.unix_time.saturating_sub(self.unix_time));
        age.saturating_add(age.mul_f64(CLOCK_RATE_TOLERANCE))
    }
}

#[derive(Default)]
struct State {
    /// A time at which the log had the admission of each device.
    arrival_times: HashMap<DeviceId, Instant>,
    /// The shares of this process.
    share_times: Vec<(FileId, ShareTime)>,
    /// The first devices of the members that have arrived after such a share, with their inviters.
    unchecked_joiners: BTreeMap<DeviceId, DeviceId>,
}

impl State {
    fn was_known(&self, device_id: DeviceId, time: ShareTime) -> bool {
        self.arrival_times.get(&device_id).is_some_and(|arrival_time| *arrival_time < time.instant)
    }

    /// Returns the shares that omit `joiner_id`, although `witness_id` has just known that device for `age`.
    fn list_owed_files(&self, joiner_id: DeviceId, witness_id: DeviceId, age: Duration, now: ShareTime) -> Vec<FileId> {
        let shares = self.share_times.iter().filter(|&&(_, time)| {
            !self.was_known(joiner_id, time) && self.was_known(witness_id, time) && time.compute_max_age(now) < age
        });
        shares.map(|(file_id, _)| *file_id).collect()
    }
}

pub(super) struct AdmissionTimes {
    state: Mutex<State>,
    has_joiners: Notify,
}

impl AdmissionTimes {
    pub fn new(log: &Log) -> Self {
        let now = Instant::now();
        let arrival_times = log.iter_member_names().map(|(device_id, _)| (device_id, now)).collect();
        Self { state: Mutex::new(State { arrival_times, ..State::default() }), has_joiners: Notify::new() }
    }

    pub fn record_share(&self, file_id: FileId, time: ShareTime) {
        self.state.lock().share_times.push((file_id, time));
    }

    /// `entry` is in the log.
    pub fn record_entry(&self, entry: &VerifiedEntry) {
        let payload = (entry.kind() == EntryKind::Admit).then(|| entry.decode_payload()).flatten();
        let Some(Payload::Admit(admit)) = payload else { return };
        let (request, mut state) = (admit.request, self.state.lock());
        state.arrival_times.entry(request.device_id).or_insert_with(Instant::now);
        if matches!(request.invitation, Invitation::Member { .. }) && !state.share_times.is_empty() {
            state.unchecked_joiners.insert(request.device_id, request.inviter);
            self.has_joiners.notify_one();
        }
    }

    /// The ages omit sleep and earlier processes.
    pub fn list_ages(&self, device_ids: &BTreeSet<DeviceId>) -> Vec<(DeviceId, Duration)> {
        let state = self.state.lock();
        device_ids.iter().filter_map(|id| Some((*id, state.arrival_times.get(id)?.elapsed()))).collect()
    }
}

pub(crate) async fn run_missed_member_checks(control: Control) {
    let mut checks = JoinSet::new();
    loop {
        control.0.admissions.has_joiners.notified().await;
        control.wait_until_ready().await;
        let max_delay = MAX_DELAY_PER_DEVICE * control.lock_replica().log().current_device_count() as u32;
        let delay = rand::rng().random_range(Duration::ZERO..=max_delay);
        sleep(delay).await;
        while checks.try_join_next().is_some() {}
        let joiners = std::mem::take(&mut control.0.admissions.state.lock().unchecked_joiners);
        checks.spawn(check_joiners(control.clone(), joiners));
    }
}

/// `joiners` maps each to its inviter, which has known it for the longest time.
async fn check_joiners(control: Control, mut joiners: BTreeMap<DeviceId, DeviceId>) {
    for delay in ATTEMPT_DELAYS {
        // This device has had its own admissions from their start.
        joiners.retain(|_, inviter_id| *inviter_id != control.device_id());
        if joiners.is_empty() {
            return;
        }
        sleep(delay).await;
        control.wait_until_ready().await;
        let (mut owed_files, mut answering_ids) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        let query = WitnessQuery::Admissions(joiners.keys().copied().collect());
        let (inviter_ids, other_ids): (BTreeSet<_>, _) =
            list_witnesses(&control).into_iter().partition(|id| joiners.values().any(|inviter_id| inviter_id == id));
        for witness_ids in [inviter_ids, other_ids] {
            ask_witnesses(&control, witness_ids, MAX_WITNESS_COUNT, query.clone(), |witness_id, answer| {
                let (state, now) = (control.0.admissions.state.lock(), ShareTime::read_clocks());
                answering_ids.insert(witness_id);
                for (joiner_id, age) in answer.admission_ages.into_iter().filter(|(id, _)| joiners.contains_key(id)) {
                    owed_files
                        .entry(joiner_id)
                        .or_default()
                        .extend(state.list_owed_files(joiner_id, witness_id, age, now));
                }
                ControlFlow::Continue(())
            })
            .await;
            entitle_members(&control, std::mem::take(&mut owed_files)).await;
        }
        joiners.retain(|_, inviter_id| !answering_ids.contains(inviter_id));
    }
}

/// Returns the devices that may receive keys, and that this device knew at its latest share.
fn list_witnesses(control: &Control) -> Vec<DeviceId> {
    let replica = control.lock_replica();
    let (log, state) = (replica.log(), control.0.admissions.state.lock());
    let was_known = |id| state.share_times.last().is_some_and(|&(_, time)| state.was_known(id, time));
    log.iter_current_device_ids().filter(|&id| log.may_receive_keys(id) && was_known(id)).collect()
}

async fn entitle_members(control: &Control, owed_files: BTreeMap<DeviceId, BTreeSet<FileId>>) {
    for (joiner_id, mut file_ids) in owed_files {
        file_ids.retain(|&file_id| control.lock_replica().log().get_file_state(file_id) == FileState::Live);
        if file_ids.is_empty() {
            continue;
        }
        let member_id = MemberId::from_founder(joiner_id);
        if let Err(error) = control.run_command(Command::EntitleMember { member_id, file_ids }).await {
            tracing::warn!(%member_id, %error, "cannot give keys to a member that joined before their shares");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_owed_only_if_an_earlier_device_has_known_the_joiner_for_longer_than_either_clock_shows() {
        let (minute, start) = (Duration::from_mins(1), ShareTime::read_clocks());
        let [witness_id, joiner_id] = [1, 2].map(|byte| DeviceId::from_bytes([byte; _]));
        let file_id = FileId::from_bytes([3; _]);
        let state = State {
            arrival_times: [(witness_id, start.instant), (joiner_id, start.instant + 2 * minute)].into(),
            share_times: vec![(file_id, ShareTime { instant: start.instant + minute, ..start })],
            ..State::default()
        };
        let slept = ShareTime { uptime: start.uptime + 60 * minute, unix_time: Duration::ZERO, ..start };
        let paused = ShareTime { unix_time: start.unix_time + 60 * minute, ..start };
        for now in [slept, paused] {
            assert_eq!(state.list_owed_files(joiner_id, witness_id, 61 * minute, now), [file_id]);
            assert_eq!(state.list_owed_files(joiner_id, witness_id, 60 * minute, now), []);
            assert_eq!(state.list_owed_files(joiner_id, joiner_id, 61 * minute, now), []);
        }
    }
}
