//! Asks other devices about a file, and lists their answers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{Addressees, Log};
use reelswarm_proto::rate_limit::{Rate, TokenBucket};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Deliveries;
use crate::catalog::NamedDevice;
use crate::error::ErrorKind;
use crate::rpc::DeliveryState::{Failed, Fetching, Queued, Unknown, Unsupported, Verified};
use crate::rpc::{DeliveryStatus, QueryDelivery, RpcError};
use crate::text::truncate_peer_text;
use crate::wall_clock::get_unix_seconds;

/// The devices that all polls together may ask. The requests compete with the sharer's pieces, and a device that finishes
/// reports that by itself.
const POLL_RATE: Rate = Rate { burst_tokens: 40, tokens_per_second: 5 };
/// A poll asks a device again after this time if it is making progress, and after the second one if not.
const ACTIVE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// An answer counts as silence after this time, plus the time that polls need to ask every unverified device once.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(30);
/// The answers about a further file replace those about the one that was queried least recently.
const MAX_OBSERVED_FILE_COUNT: usize = 16;

/// Which devices without a verified output a query asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Refresh {
    Nobody,
    /// Some of the recipients, seeders and known fetchers, in turn.
    Poll,
    Everyone,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileDelivery {
    /// A member counts once, and a site once for each of its devices.
    pub recipient_count: usize,
    pub verified_recipient_count: usize,
    /// The missing ones first, then by state and member.
    pub devices: Vec<DeviceDelivery>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DeviceDelivery {
    #[serde(flatten)]
    pub device: NamedDevice,
    #[serde(flatten)]
    pub status: DeliveryStatus,
    /// When this device received the state, in seconds since the Unix epoch.
    pub reported_at: Option<u64>,
    pub is_recipient: bool,
    /// False if the device is verified, or is a recipient only through a member that has a verified device.
    pub is_missing: bool,
}

#[derive(Clone)]
struct Answer {
    /// `None` if the device has nothing to do with the file.
    status: Option<DeliveryStatus>,
    time: Instant,
    reported_at: u64,
}

#[derive(Clone)]
struct Observation {
    request_time: Instant,
    /// The start of the latest finished query that has asked the device. An earlier answer no longer counts.
    min_answer_time: Instant,
    answer: Option<Answer>,
}

impl Observation {
    fn get_current_answer(&self, max_age: Duration) -> Option<&Answer> {
        self.answer.as_ref().filter(|answer| answer.time >= self.min_answer_time && answer.time.elapsed() < max_age)
    }

    fn get_last_status(&self) -> Option<&DeliveryStatus> {
        self.answer.as_ref()?.status.as_ref()
    }

    fn is_poll_due(&self) -> bool {
        let status = self.get_current_answer(MAX_ANSWER_AGE).and_then(|answer| answer.status.as_ref());
        let is_active = status.is_some_and(|status| matches!(status.state, Queued | Fetching));
        self.request_time.elapsed() >= if is_active { ACTIVE_POLL_INTERVAL } else { IDLE_POLL_INTERVAL }
    }
}

type Observations = HashMap<DeviceId, Observation>;

#[derive(Default)]
pub(super) struct ObservationTable {
    /// The most recently queried file is last.
    files: Vec<(FileId, Observations)>,
    poll_bucket: TokenBucket,
    /// The origin of the times of `poll_bucket`.
    first_poll_time: Option<Instant>,
}

impl ObservationTable {
    fn open_file(&mut self, file_id: FileId) -> &mut Observations {
        let entry = self.files.extract_if(.., |(other_id, _)| *other_id == file_id).next();
        self.files.drain(..self.files.len().saturating_sub(MAX_OBSERVED_FILE_COUNT - 1));
        &mut self.files.push_mut(entry.unwrap_or_else(|| (file_id, HashMap::new()))).1
    }

    /// Returns whether a poll may ask one more device.
    fn take_poll_request(&mut self, now: Instant) -> bool {
        self.poll_bucket.take_tokens(POLL_RATE, 1, now - *self.first_poll_time.get_or_insert(now))
    }
}

/// What this device knows about the delivery of one file.
struct Evidence {
    addressees: Addressees,
    recipient_ids: BTreeSet<DeviceId>,
    seeder_ids: BTreeSet<DeviceId>,
    verification_times: BTreeMap<DeviceId, u64>,
    observations: Observations,
}

impl Evidence {
    /// Returns the devices that are sent the file, or have fetched it, or may have.
    fn list_involved_devices(&self) -> BTreeSet<DeviceId> {
        // A seeder has either fetched the file or only stores it, and its answer tells which.
        let seeder_ids =
            self.seeder_ids.iter().filter(|id| self.observations.get(id).is_none_or(|it| it.answer.is_none()));
        let fetcher_ids = self.observations.iter().filter_map(|(device_id, observation)| {
            let state = observation.get_last_status()?.state;
            (state != Unsupported || self.seeder_ids.contains(device_id)).then_some(device_id)
        });
        self.recipient_ids
            .iter()
            .chain(self.verification_times.keys())
            .chain(seeder_ids)
            .chain(fetcher_ids)
            .copied()
            .collect()
    }

    fn select_polled_devices(&self) -> Vec<DeviceId> {
        let mut device_ids = Vec::from_iter(self.list_involved_devices());
        device_ids.retain(|device_id| self.observations.get(device_id).is_none_or(Observation::is_poll_due));
        device_ids
            .sort_by_key(|device_id| self.observations.get(device_id).map(|observation| observation.request_time));
        device_ids
    }

    /// Returns the status of the device and the time of its report.
    fn describe_device(&self, log: &Log, device_id: DeviceId, max_age: Duration) -> (DeliveryStatus, Option<u64>) {
        if let Some(&reported_at) = self.verification_times.get(&device_id) {
            return (DeliveryStatus::new(Verified), Some(reported_at));
        }
        let observation = self.observations.get(&device_id);
        let (state, reason) = match observation.map(|observation| observation.get_current_answer(max_age)) {
            _ if !log.is_current(device_id) => (Failed, "it was removed from the group"),
            Some(Some(Answer { status: Some(status), reported_at, .. })) => {
                return (status.clone(), Some(*reported_at));
            }
            Some(Some(_)) => (Unknown, "the send has not reached it yet"),
            Some(None) => (Unknown, "it does not answer"),
            None => (Unknown, "it has not been asked yet"),
        };
        (DeliveryStatus::with_reason(state, reason), None)
    }

    fn summarize_delivery(&self, log: &Log) -> FileDelivery {
        let is_verified = |device_id: &DeviceId| self.verification_times.contains_key(device_id);
        let (verified, missing): (Vec<_>, Vec<_>) =
            self.addressees.values().partition(|ids| ids.iter().any(is_verified));
        let missing_ids = BTreeSet::from_iter(missing.into_iter().flatten());
        let device_ids = self.list_involved_devices();
        let unverified_count = (device_ids.len() - self.verification_times.len()) as u64;
        let max_age = MAX_ANSWER_AGE + Duration::from_secs(unverified_count / POLL_RATE.tokens_per_second);
        let describe_device = |device_id| {
            let ((status, reported_at), device) =
                (self.describe_device(log, device_id, max_age), NamedDevice::new(log, device_id));
            let is_recipient = self.recipient_ids.contains(&device_id);
            let is_missing = if is_recipient { missing_ids.contains(&device_id) } else { status.state != Verified };
            DeviceDelivery { device, status, reported_at, is_recipient, is_missing }
        };
        let mut devices = Vec::from_iter(device_ids.into_iter().map(describe_device));
        devices.sort_by_cached_key(|it| (!it.is_missing, !it.is_recipient, it.status.state, it.device.clone()));
        FileDelivery { recipient_count: self.addressees.len(), verified_recipient_count: verified.len(), devices }
    }
}

impl Deliveries {
    /// Asks the devices that `refresh` selects.
    pub async fn refresh_delivery(&self, file_id: FileId, refresh: Refresh) {
        let (evidence, group) = (self.collect_evidence(file_id), self.0.replica.list_current_devices());
        let mut device_ids = match refresh {
            Refresh::Nobody => return,
            Refresh::Poll => evidence.select_polled_devices(),
            Refresh::Everyone => group.clone(),
        };
        device_ids.retain(|id| !evidence.verification_times.contains_key(id) && group.binary_search(id).is_ok());
        let start_time = Instant::now();
        device_ids.retain(|_| refresh != Refresh::Poll || self.0.observations.lock().take_poll_request(start_time));
        if device_ids.is_empty() {
            return;
        }
        let update_observations = |update: fn(&mut Observation, Instant)| {
            let mut table = self.0.observations.lock();
            let observations = table.open_file(file_id);
            for &device_id in &device_ids {
                let first = Observation { request_time: start_time, min_answer_time: start_time, answer: None };
                update(observations.entry(device_id).or_insert(first), start_time);
            }
        };
        update_observations(|observation, time| observation.request_time = time);
        self.0.rpc.sweep_devices(device_ids.clone(), |device_id| self.clone().query_device(file_id, device_id)).await;
        update_observations(|observation, time| observation.min_answer_time = time.max(observation.min_answer_time));
    }

    pub fn summarize_delivery(&self, file_id: FileId) -> FileDelivery {
        let evidence = self.collect_evidence(file_id);
        self.0.replica.read_log(|log| evidence.summarize_delivery(log))
    }

    fn collect_evidence(&self, file_id: FileId) -> Evidence {
        let (addressees, mut seeder_ids) = self.0.replica.read_log(|log| {
            let recipients = log.list_recipients(file_id).into_keys().collect();
            (log.expand_recipients(file_id, &recipients), BTreeSet::from_iter(log.list_seeders(file_id)))
        });
        seeder_ids.remove(&file_id.device());
        let observations = self.0.observations.lock().open_file(file_id).clone();
        let verification_times = self.0.verifications.lock().list_devices(file_id);
        let recipient_ids = addressees.values().flatten().copied().collect();
        Evidence { addressees, recipient_ids, seeder_ids, verification_times, observations }
    }

    /// Returns whether the device has answered.
    async fn query_device(self, file_id: FileId, device_id: DeviceId) -> bool {
        let result = match device_id == self.0.replica.device_id() {
            true => self.get_own_status(file_id).await.map_err(RpcError::Refused),
            false => self.0.rpc.send_request(device_id, QueryDelivery(file_id)).await,
        };
        let mut status = match result {
            Ok(status) => status,
            // This is how every release refuses a request that it cannot decode.
            Err(RpcError::Refused(error)) if error.kind == ErrorKind::Other => {
                Some(DeliveryStatus::with_reason(Unsupported, "it needs an upgrade to receive a send or to report"))
            }
            Err(_) => return false,
        };
        status.iter_mut().flat_map(|status| &mut status.reason).for_each(truncate_peer_text);
        if status.as_ref().is_some_and(|status| status.state == Verified) {
            self.record_verification(file_id, device_id);
        }
        let answer = Some(Answer { status, time: Instant::now(), reported_at: get_unix_seconds() });
        self.0.observations.lock().open_file(file_id).entry(device_id).and_modify(|it| it.answer = answer);
        true
    }
}
