//! Keeps overlapping removals from relying on each other's targets.
//!
//! One device runs one checked removal at a time. Across admins, a removal is first announced to its targets and to the
//! admins, and then to the devices on which it relies. Each reply lists the targets of other admins, which do not count.
//! In any cycle of removals, the last one to finish its first step therefore finds that it cannot rely on its witness.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use tokio::time::Instant;

use crate::replica::ReplicaHandle;
use crate::rpc::{AnnounceRemoval, RpcClient, RpcRouter};

/// Outlasts the check and the gossip of a removal. A refused one is withdrawn at once.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_mins(10);

/// The removals that admins have announced to this device.
#[derive(Clone)]
pub(crate) struct Announcements {
    replica: ReplicaHandle,
    rpc: RpcClient,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    /// The time of each announcement, by the admin's device and the target.
    times: Mutex<HashMap<(DeviceId, DeviceId), Instant>>,
}

impl Announcements {
    pub(crate) fn new(rpc: RpcClient) -> Self {
        Self { replica: rpc.replica().clone(), rpc, state: Arc::default() }
    }

    pub(crate) fn add_handlers(&self, router: &mut RpcRouter) {
        router.add_handler(self, async |this, peer, request| Ok(this.record_announcement(peer, request)));
    }

    /// Returns the union of the replies. A device that is off, or runs an earlier build, adds nothing.
    pub(super) async fn announce_removal(
        &self,
        target_ids: &BTreeSet<DeviceId>,
        mut receiver_ids: BTreeSet<DeviceId>,
        is_withdrawn: bool,
    ) -> BTreeSet<DeviceId> {
        let (request, own_id) =
            (AnnounceRemoval { target_ids: target_ids.clone(), is_withdrawn }, self.replica.device_id());
        let own_reply = self.replica.is_admin(own_id).then(|| self.record_announcement(own_id, request.clone()));
        receiver_ids.remove(&own_id);
        let replies = self.rpc.query_devices(receiver_ids, |id| self.rpc.send_request(id, request.clone())).await;
        replies.into_iter().filter_map(|(_, reply)| reply.ok()).chain(own_reply).flatten().collect()
    }

    fn record_announcement(&self, peer: DeviceId, request: AnnounceRemoval) -> BTreeSet<DeviceId> {
        let AnnounceRemoval { mut target_ids, is_withdrawn } = request;
        let (group, own_id) =
            (self.replica.get_group_view(), self.replica.is_removed().then(|| self.replica.device_id()));
        target_ids.retain(|&target_id| group.is_current(target_id));
        let mut announcements = self.state.times.lock();
        announcements.retain(|(admin_id, target_id), time| {
            time.elapsed() < ANNOUNCEMENT_LIFETIME && !(*admin_id == peer && target_ids.contains(target_id))
        });
        if !is_withdrawn {
            announcements.extend(target_ids.into_iter().map(|target_id| ((peer, target_id), Instant::now())));
        }
        let keys = announcements.keys().filter(|(admin_id, _)| *admin_id != peer && group.is_current(*admin_id));
        keys.map(|(_, target_id)| *target_id).chain(own_id).collect()
    }
}
