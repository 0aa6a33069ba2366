//! Asks devices one after another, with overlapping requests, until their answers suffice.
//!
//! The log lists what devices once announced. Only an answer shows that a device still runs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Join, Ready, join, ready};
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use reelswarm_crypto::DeviceId;
use tokio::time::sleep;

use super::RpcClient;

/// A survey of 2,000 sleeping devices takes 20 s and one timeout. One that the first devices satisfy dials few others.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// Each request takes a descriptor.
const MAX_PENDING_REQUEST_COUNT: usize = 512;
/// The requests that start without a pause if every answer is needed.
const UNPACED_REQUEST_COUNT: usize = 64;

/// Makes progress only inside [`Self::receive_answer`]. Dropping it cancels the pending requests.
pub(crate) struct Survey<F: Future> {
    device_ids: std::vec::IntoIter<DeviceId>,
    requests: FuturesUnordered<Join<Ready<DeviceId>, F>>,
    /// A request starts at once while fewer than this are pending.
    unpaced_count: usize,
}

impl<F: Future> Survey<F> {
    fn new(device_ids: Vec<DeviceId>) -> Self {
        Self { device_ids: device_ids.into_iter(), requests: FuturesUnordered::new(), unpaced_count: 0 }
    }

    /// Keeps only the `device_count` devices that are asked first.
    pub fn limit_devices(self, device_count: usize) -> Self {
        Self { device_ids: Vec::from_iter(self.device_ids.take(device_count)).into_iter(), ..self }
    }

    /// Starts further requests until one ends. Returns `None` once all devices have been asked and no request is pending.
    ///
    /// `create_request` is called at most once for each device. It returns `None` if the answer no longer matters.
    pub async fn receive_answer(
        &mut self,
        mut create_request: impl FnMut(DeviceId) -> Option<F>,
    ) -> Option<(DeviceId, F::Output)> {
        loop {
            let pending_count = self.requests.len();
            let start_count = self.unpaced_count.saturating_sub(pending_count).max(1);
            let requests = self.device_ids.by_ref().filter_map(|id| Some(join(ready(id), create_request(id)?)));
            self.requests.extend(requests.take(start_count.min(MAX_PENDING_REQUEST_COUNT - pending_count)));
            tokio::select! {
                biased;
                answer = self.requests.next() => return answer,
                () = sleep(REQUEST_INTERVAL), if self.device_ids.len() > 0 => {}
            }
        }
    }
}

impl RpcClient {
    /// The survey asks this device first, if it is among `device_ids`, then those that are most likely to answer.
    pub(crate) fn start_survey<F: Future>(&self, device_ids: impl IntoIterator<Item = DeviceId>) -> Survey<F> {
        Survey::new(self.rank_devices(Vec::from_iter(device_ids)))
    }

    pub(super) fn rank_devices(&self, mut device_ids: Vec<DeviceId>) -> Vec<DeviceId> {
        device_ids.shuffle(&mut rand::rng());
        self.replica().read_replica(|replica| {
            device_ids.sort_by_cached_key(|&device_id| {
                let is_storage = replica.log().get_device_info(device_id).is_some_and(|info| info.is_storage);
                (device_id != replica.device_id(), replica.synchronizer().get_presence(device_id), !is_storage)
            });
        });
        device_ids
    }

    /// Runs a request for each of `device_ids`, and returns the results in the order of their arrival.
    pub(crate) async fn query_devices<F: Future>(
        &self,
        device_ids: impl IntoIterator<Item = DeviceId>,
        mut create_request: impl FnMut(DeviceId) -> F,
    ) -> Vec<(DeviceId, F::Output)> {
        let mut survey = Survey { unpaced_count: UNPACED_REQUEST_COUNT, ..self.start_survey(device_ids) };
        let mut answers = Vec::new();
        while let Some(answer) = survey.receive_answer(|device_id| Some(create_request(device_id))).await {
            answers.push(answer);
        }
        answers
    }

    /// Returns the other devices among `device_ids` that answer. `is_needed` says whether a device's answer still matters,
    /// given the devices that have answered.
    pub(crate) async fn ping_devices(
        &self,
        mut device_ids: BTreeSet<DeviceId>,
        mut is_needed: impl FnMut(DeviceId, &BTreeSet<DeviceId>) -> bool,
    ) -> BTreeSet<DeviceId> {
        device_ids.remove(&self.replica().device_id());
        let (mut survey, mut answering_ids) = (self.start_survey(device_ids.clone()), BTreeSet::new());
        while device_ids.iter().any(|&device_id| is_needed(device_id, &answering_ids))
            && let Some((device_id, has_answer)) =
                survey.receive_answer(|id| is_needed(id, &answering_ids).then(|| self.ping_device(id))).await
        {
            device_ids.remove(&device_id);
            answering_ids.extend(has_answer.then_some(device_id));
        }
        answering_ids
    }
}
