//! Asks devices one after another, with overlapping requests, until their answers suffice.
//!
//! The log lists what devices once announced. Only an answer shows that a device still runs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;

use tokio::time::sleep;

use super::messages::GuestMessage;
use crate::control::Control;

/// A survey of 2,000 sleeping devices takes 20 s and one timeout. One that the first devices satisfy dials few others.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// Each request takes a descriptor.
const MAX_PENDING_REQUEST_COUNT: usize = 512;

pub(crate) trait Survey {
    type Answer;

    fn is_complete(&self) -> bool;
    /// Returns `None` if no answer of `device_id` could change the result.
    fn create_request(&self, device_id: DeviceId) -> Option<BoxFuture<'static, Self::Answer>>;
    fn record_answer(&mut self, answer: Self::Answer);
}

/// Asks this device first, then those that are most likely to answer.
pub(crate) async fn run_survey(control: &Control, survey: &mut impl Survey, mut device_ids: Vec<DeviceId>) {
    device_ids.shuffle(&mut rand::rng());
    control.read_replica(|replica| {
        device_ids.sort_by_cached_key(|&device_id| {
            let is_storage = replica.log().get_device_info(device_id).is_some_and(|info| info.is_storage);
            (device_id != control.device_id(), replica.synchronizer().get_presence(device_id), !is_storage)
        });
    });
    let (mut device_ids, mut requests) = (device_ids.into_iter(), FuturesUnordered::new());
    while !survey.is_complete() {
        if requests.len() < MAX_PENDING_REQUEST_COUNT {
            requests.extend(device_ids.find_map(|device_id| survey.create_request(device_id)));
        }
        tokio::select! {
            biased;
            answer = requests.next() => match answer {
                Some(answer) => survey.record_answer(answer),
                None => return,
            },
            () = sleep(REQUEST_INTERVAL), if device_ids.len() > 0 => {}
        }
    }
}

/// Allows the whole handshake timeout, so that a busy device does not count as silent.
pub(crate) fn ping_device(control: Control, device_id: DeviceId) -> BoxFuture<'static, bool> {
    Box::pin(async move { control.send_guest_message(device_id, GuestMessage::Ping).await.is_ok() })
}

struct PingSurvey<'a, F> {
    control: &'a Control,
    answering_ids: BTreeSet<DeviceId>,
    is_needed: F,
    pending_ids: BTreeSet<DeviceId>,
}

impl<F: Fn(DeviceId, &BTreeSet<DeviceId>) -> bool> Survey for PingSurvey<'_, F> {
    type Answer = (DeviceId, bool);

    fn is_complete(&self) -> bool {
        !self.pending_ids.iter().any(|&device_id| (self.is_needed)(device_id, &self.answering_ids))
    }

    fn create_request(&self, device_id: DeviceId) -> Option<BoxFuture<'static, Self::Answer>> {
        let ping =
            (self.is_needed)(device_id, &self.answering_ids).then(|| ping_device(self.control.clone(), device_id))?;
        Some(Box::pin(async move { (device_id, ping.await) }))
    }

    fn record_answer(&mut self, (device_id, has_answer): Self::Answer) {
        self.pending_ids.remove(&device_id);
        self.answering_ids.extend(has_answer.then_some(device_id));
    }
}

/// Returns the other devices among `device_ids` that answer. `is_needed` says whether a device's answer still matters,
/// given the devices that have answered.
pub(crate) async fn ping_devices(
    control: &Control,
    mut device_ids: BTreeSet<DeviceId>,
    is_needed: impl Fn(DeviceId, &BTreeSet<DeviceId>) -> bool,
) -> BTreeSet<DeviceId> {
    device_ids.remove(&control.device_id());
    let mut survey = PingSurvey { control, answering_ids: BTreeSet::new(), is_needed, pending_ids: device_ids.clone() };
    run_survey(control, &mut survey, Vec::from_iter(device_ids)).await;
    survey.answering_ids
}
