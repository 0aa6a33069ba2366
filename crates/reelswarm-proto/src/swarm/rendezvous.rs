//! Finds the coordinator of one file in one site: the best-ranked device that answers.
//!
//! Every device ranks a site's devices by the same hash, so no election is needed. If two devices
//! disagree, the site has two coordinators for a while, which costs only duplicate imports.

use std::time::Duration;

use reelswarm_crypto::DeviceId;

use super::SwarmDirectory;
use super::message::SwarmId;

/// With half of a site asleep, all of them are unreachable for one file in four billion.
const CANDIDATE_COUNT: usize = 32;
const LIKELY_COORDINATOR_COUNT: usize = 6;
/// Until a candidate has answered, the number of contacted candidates doubles at this interval.
const RACE_INTERVAL: Duration = Duration::from_millis(800);
/// Exceeds the round-trip time of a saturated link.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// If no device of another site answers, it is probably cut off, and every dial would connect at once when it returns.
/// The race then starts again with this many candidates, which double at the longer interval.
const RETRY_CANDIDATE_COUNT: usize = 2;
const RETRY_RACE_INTERVAL: Duration = Duration::from_secs(30);

pub struct Rendezvous {
    /// Best rank first.
    candidates: Vec<DeviceId>,
    /// Requests go to this many of the best candidates. After an answer, the last of them is the coordinator.
    contacted_count: usize,
    has_answer: bool,
    is_retrying: bool,
    deadline: Option<Duration>,
}

impl Rendezvous {
    pub fn new(swarm_id: SwarmId, mut site_devices: Vec<DeviceId>, directory: &dyn SwarmDirectory) -> Self {
        site_devices.sort_by_cached_key(|device| {
            let hash = blake3::Hasher::new().update(&swarm_id.0).update(device.as_bytes()).finalize();
            (!directory.accepts_connections(*device), *hash.as_bytes())
        });
        site_devices.truncate(CANDIDATE_COUNT);
        site_devices.shrink_to_fit();
        Self {
            contacted_count: site_devices.len().min(1),
            candidates: site_devices,
            has_answer: false,
            is_retrying: false,
            deadline: None,
        }
    }

    pub fn list_likely_coordinators(mut self) -> Vec<DeviceId> {
        self.candidates.truncate(LIKELY_COORDINATOR_COUNT);
        self.candidates
    }

    /// Starts again with `newer` if the site's devices have changed in a way that affects the recipients.
    pub fn update_candidates(&mut self, newer: Self) {
        if newer.candidates.starts_with(self.recipients()) {
            self.candidates = newer.candidates;
        } else {
            *self = newer;
        }
    }

    /// The coordinator and every better candidate, since one of those may have woken up.
    pub fn recipients(&self) -> &[DeviceId] {
        &self.candidates[..self.contacted_count]
    }

    /// Returns the devices to send a request to: the recipients if `is_request_due`, and further
    /// candidates if an earlier request has timed out.
    pub fn poll_recipients(&mut self, is_request_due: bool, now: Duration) -> &[DeviceId] {
        let start = if is_request_due { 0 } else { self.contacted_count };
        if self.deadline.take_if(|deadline| now >= *deadline).is_some() {
            self.has_answer = false;
            self.contacted_count = (2 * self.contacted_count).min(self.candidates.len());
        }
        if start < self.contacted_count {
            self.deadline.get_or_insert(now + if self.has_answer { ANSWER_TIMEOUT } else { RACE_INTERVAL });
        }
        &self.candidates[start..self.contacted_count]
    }

    /// Ends a race that has reached every candidate without an answer. Call it before [`Self::poll_recipients`].
    pub fn back_off_if_unanswered(&mut self, now: Duration) {
        let has_timed_out = self.deadline.is_some_and(|deadline| now >= deadline);
        if has_timed_out && (self.is_retrying || (!self.has_answer && self.contacted_count == self.candidates.len())) {
            let is_exhausted = self.contacted_count == self.candidates.len();
            let count = if is_exhausted { RETRY_CANDIDATE_COUNT } else { 2 * self.contacted_count };
            self.contacted_count = count.min(self.candidates.len());
            (self.is_retrying, self.deadline) = (true, Some(now + RETRY_RACE_INTERVAL));
        }
    }

    /// Returns whether `device` is now the coordinator.
    pub fn handle_answer(&mut self, device: DeviceId) -> bool {
        let Some(rank) = self.recipients().iter().position(|candidate| *candidate == device) else { return false };
        (self.contacted_count, self.has_answer, self.is_retrying, self.deadline) = (rank + 1, true, false, None);
        true
    }

    pub fn handle_disconnect(&mut self, device: DeviceId, now: Duration) {
        if !self.is_retrying && self.recipients().last() == Some(&device) {
            self.deadline = Some(now);
        }
    }
}
