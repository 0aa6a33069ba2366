//! Keeps overlapping removals from relying on each other's targets.
//!
//! One device runs one checked removal at a time. Across admins, a removal is first announced to its targets and to the
//! admins, and then to the devices on which it relies. Each reply lists the targets of other admins, which do not count.
//! In any cycle of removals, the last one to finish its first step therefore finds that it cannot rely on its witness.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, FileId};
use tokio::time::{Instant, timeout};

use super::inventory::InventoryTable;
use super::unconfirmed_cache::DeclinedOffers;
use crate::control::Control;
use crate::data_directory::Record;
use crate::error::NodeError;
use crate::fleet::is_admin;
use crate::retention::RetractionCache;
use crate::rpc::GuestMessage;

/// Outlasts the check and the gossip of a removal. A refused one is withdrawn at once.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_mins(10);
/// Covers the three round trips of a guest request on a congested link.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_CONCURRENT_ANNOUNCEMENT_COUNT: usize = 64;

/// The devices that other admins are removing, and the sender of the reply if it is removed.
pub(crate) type AnnouncementReply = Result<BTreeSet<DeviceId>, NodeError>;

impl Record for AnnouncementReply {
    const TYPE_NAME: &'static str = "removal-announcement-reply";
}

/// What the checks before and after a removal keep in memory.
#[derive(Default)]
pub(crate) struct RemovalState {
    lock: tokio::sync::Mutex<()>,
    /// The time of the announcement, by the admin's device and the target.
    announcements: Mutex<HashMap<(DeviceId, DeviceId), Instant>>,
    pub inventories: Mutex<InventoryTable>,
    /// The modified copies that wait for `reread_lock`, or are being read under it.
    pub reread_ids: Mutex<BTreeSet<FileId>>,
    pub reread_lock: tokio::sync::Mutex<()>,
    pub retractions: tokio::sync::Mutex<RetractionCache>,
    pub declined_offers: DeclinedOffers,
}

impl Control {
    /// Hold the guard from the planning of a checked removal until it is in the log.
    pub(crate) async fn lock_removals(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.0.removals.lock.lock().await
    }

    pub(crate) fn record_removal_announcement(
        &self,
        peer: DeviceId,
        mut target_ids: BTreeSet<DeviceId>,
        is_withdrawn: bool,
    ) -> AnnouncementReply {
        if !is_admin(self, peer) {
            return Err(NodeError::other("only an admin's device announces a removal"));
        }
        let (group, own_id) = (self.get_group_view(), self.is_removed().then(|| self.device_id()));
        target_ids.retain(|&target_id| group.is_current(target_id));
        let mut announcements = self.0.removals.announcements.lock();
        announcements.retain(|(admin_id, target_id), time| {
            time.elapsed() < ANNOUNCEMENT_LIFETIME && !(*admin_id == peer && target_ids.contains(target_id))
        });
        if !is_withdrawn {
            announcements.extend(target_ids.into_iter().map(|target_id| ((peer, target_id), Instant::now())));
        }
        let keys = announcements.keys().filter(|(admin_id, _)| *admin_id != peer && group.is_current(*admin_id));
        Ok(keys.map(|(_, target_id)| *target_id).chain(own_id).collect())
    }

    /// Returns the union of the replies. A device that is off, or runs an earlier build, adds nothing.
    pub(crate) async fn announce_removal(
        &self,
        target_ids: &BTreeSet<DeviceId>,
        mut receiver_ids: BTreeSet<DeviceId>,
        is_withdrawn: bool,
    ) -> BTreeSet<DeviceId> {
        let own_reply = self.record_removal_announcement(self.device_id(), target_ids.clone(), is_withdrawn);
        receiver_ids.remove(&self.device_id());
        let requests = stream::iter(receiver_ids).map(|receiver_id| {
            let message = GuestMessage::AnnounceRemoval { target_ids: target_ids.clone(), is_withdrawn };
            timeout(ANNOUNCEMENT_TIMEOUT, self.request_guest_reply::<AnnouncementReply>(receiver_id, message))
        });
        let replies: Vec<_> = requests.buffer_unordered(MAX_CONCURRENT_ANNOUNCEMENT_COUNT).collect().await;
        replies.into_iter().flatten().flatten().chain([own_reply]).flatten().flatten().collect()
    }
}
