//! Counts the devices of each site that are fetching a file, without waiting long for sleeping ones.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_proto::swarm::SwarmId;
use reelswarm_proto::sync::Presence;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Transfers;
use super::engine::EngineEvent;

/// The wait for a site of which nothing is known. It covers a new link between any two sites.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(2);
/// Covers the queues of a coordinator whose link is busy with the file.
const MIN_REPLY_DELAY: Duration = Duration::from_millis(300);
/// A request on a new link takes this many round trips, and one on an open link takes one.
const NEW_LINK_ROUND_TRIP_COUNT: u32 = 4;

/// The engine's requests to coordinators that have not answered yet.
#[derive(Default)]
pub struct CountRequests(Vec<(SwarmId, DeviceId, oneshot::Sender<u32>)>);

impl CountRequests {
    /// Returns the channel for the reply of each of `devices`.
    pub fn add_requests(
        &mut self,
        swarm_id: SwarmId,
        devices: Vec<DeviceId>,
    ) -> Vec<(DeviceId, oneshot::Receiver<u32>)> {
        self.0.retain(|(.., reply)| !reply.is_closed());
        let add_request = |device| {
            let (sender, receiver) = oneshot::channel();
            self.0.push((swarm_id, device, sender));
            (device, receiver)
        };
        devices.into_iter().map(add_request).collect()
    }

    pub fn handle_reply(&mut self, swarm_id: SwarmId, peer: DeviceId, count: u32) {
        for (.., reply) in self.0.extract_if(.., |request| (request.0, request.1) == (swarm_id, peer)) {
            let _ = reply.send(count);
        }
    }

    pub fn remove_peer(&mut self, peer: DeviceId) {
        self.0.retain(|(_, device, _)| *device != peer);
    }
}

impl Transfers {
    /// Asks the coordinator of every site how many devices are fetching the file. A site that does not answer has 0.
    pub async fn count_fetchers(&self, file_id: FileId) -> BTreeMap<String, u32> {
        let (replica, (reply, replies)) = (&self.context.replica, oneshot::channel());
        let _ = self.engine.send(EngineEvent::CountFetchers(file_id.into(), reply));
        let (own_count, replies) = replies.await.unwrap_or_default();
        let group = replica.get_group_view();
        let own_site = group.own_site().to_owned();
        let mut sites = BTreeMap::<_, (Vec<DeviceId>, Vec<_>)>::new();
        for reply in replies {
            sites.entry(group.get_site(reply.0).unwrap_or_default().to_owned()).or_default().extend([reply]);
        }
        let is_unreachable = |device_id| {
            replica.read_replica(|replica| replica.synchronizer().get_presence(device_id)) == Presence::Unreachable
        };
        let counts = sites.into_iter().map(|(site, (device_ids, replies))| {
            let is_delay_unknown = site != own_site && !device_ids.into_iter().all(is_unreachable);
            let timeout = if is_delay_unknown { MAX_REPLY_DELAY } else { MIN_REPLY_DELAY };
            async move { (site, wait_for_count(replies, timeout).await) }
        });
        let mut counts = BTreeMap::from_iter(join_all(counts).await);
        let own_site_count = counts.entry(own_site).or_default();
        *own_site_count = own_count.max(*own_site_count);
        counts
    }
}

/// `replies` are those of one site in order of rank, and the best-ranked device that answers is its coordinator. The
/// first reply measures the round trip to the site, which bounds the wait for the others.
async fn wait_for_count(replies: Vec<oneshot::Receiver<u32>>, mut timeout: Duration) -> u32 {
    // A device leaves the map when its link fails.
    let (start_time, mut counts) = (Instant::now(), BTreeMap::from_iter((0..replies.len()).map(|rank| (rank, None))));
    let replies = replies.into_iter().enumerate().map(|(rank, reply)| async move { (rank, reply.await) });
    let mut replies = FuturesUnordered::from_iter(replies);
    while counts.values().next() == Some(&None)
        && let Ok(Some((rank, reply))) = timeout_at(start_time + timeout, replies.next()).await
    {
        counts.remove(&rank);
        if let Ok(count) = reply {
            counts.insert(rank, Some(count));
            timeout = timeout.min(MIN_REPLY_DELAY + NEW_LINK_ROUND_TRIP_COUNT * start_time.elapsed());
        }
    }
    counts.into_values().flatten().next().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn best_ranked_reply_counts_and_a_sleeping_device_is_not_awaited() {
        let (senders, replies): (Vec<_>, _) = (0..4).map(|_| oneshot::channel()).unzip();
        let [_sleeping, disconnected, coordinator, idle] = senders.try_into().unwrap();
        drop(disconnected);
        idle.send(0).and_then(|()| coordinator.send(7)).unwrap();
        let count = tokio::time::timeout(Duration::from_secs(90), wait_for_count(replies, Duration::from_hours(1)));
        assert_eq!(count.await, Ok(7));
    }
}
