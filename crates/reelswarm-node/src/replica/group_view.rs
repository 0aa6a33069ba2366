//! What the data path reads of the log. It never waits for the replica's lock, which a query or a bulk load can hold.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{DeviceInfo, InboundAccess, Log, Sites};
use reelswarm_proto::connectivity::Roster;
use reelswarm_proto::replica::Replica;
use reelswarm_proto::sync::Presence;

use super::visits::find_visited_site;
use crate::sites::get_active_rate;

/// A change of one device copies only the devices whose IDs have the same high bits.
const SHARD_BITS: u32 = 6;

type DeviceShard = BTreeMap<DeviceId, Option<DeviceInfo>>;

fn get_shard_index(device_id: DeviceId) -> usize {
    usize::from(device_id.as_bytes()[0] >> (u8::BITS - SHARD_BITS))
}

/// An immutable snapshot of the current devices, with their sites and addresses. Only the visits change.
pub struct GroupView {
    /// The log's `device_version`.
    pub(crate) version: u64,
    own_id: DeviceId,
    /// From the configuration. The log lags behind it until the first reconciliation.
    own_site: String,
    sites: Sites,
    shards: Vec<Arc<DeviceShard>>,
    visited_sites: RwLock<BTreeMap<DeviceId, String>>,
    /// The peers whose latest link has passed through a gateway.
    forwarded_ids: RwLock<BTreeSet<DeviceId>>,
    roster: OnceLock<Arc<Roster>>,
}

impl GroupView {
    pub(crate) fn new(log: &Log, own_id: DeviceId, own_site: &str) -> Self {
        Self::from_shards(log, own_id, own_site, vec![Arc::default(); 1 << SHARD_BITS], log.iter_current_device_ids())
    }

    /// Returns the next snapshot, in which only `changed_ids` differ.
    pub(crate) fn apply_changes(&self, log: &Log, changed_ids: impl IntoIterator<Item = DeviceId>) -> Self {
        Self::from_shards(log, self.own_id, &self.own_site, self.shards.clone(), changed_ids)
    }

    fn from_shards(
        log: &Log,
        own_id: DeviceId,
        own_site: &str,
        mut shards: Vec<Arc<DeviceShard>>,
        changed_ids: impl IntoIterator<Item = DeviceId>,
    ) -> Self {
        for device_id in changed_ids {
            let shard = Arc::make_mut(&mut shards[get_shard_index(device_id)]);
            match log.is_current(device_id) {
                true => shard.insert(device_id, log.get_device_info(device_id).cloned()),
                false => shard.remove(&device_id),
            };
        }
        Self {
            version: log.device_version(),
            own_id,
            own_site: own_site.to_owned(),
            sites: log.compute_sites(),
            visited_sites: RwLock::default(),
            shards,
            forwarded_ids: RwLock::default(),
            roster: OnceLock::new(),
        }
    }

    /// Returns the limit that applies now to the site in which this device is, in bytes per second.
    pub fn get_site_limit(&self) -> Option<NonZeroU64> {
        get_active_rate(self.sites.limits.get(self.visited_sites.read().get(&self.own_id).unwrap_or(&self.own_site))?)
    }

    pub(crate) fn sites(&self) -> &Sites {
        &self.sites
    }

    /// Iterates by device ID.
    fn iter_infos(&self) -> impl Iterator<Item = (DeviceId, &DeviceInfo)> {
        self.shards.iter().flat_map(|shard| shard.iter()).filter_map(|(&id, info)| Some((id, info.as_ref()?)))
    }

    pub(crate) fn iter_peer_infos(&self) -> impl Iterator<Item = (DeviceId, &DeviceInfo)> {
        self.iter_infos().filter(|(id, _)| *id != self.own_id)
    }

    pub fn own_site(&self) -> &str {
        &self.own_site
    }

    pub fn is_current(&self, device_id: DeviceId) -> bool {
        self.shards[get_shard_index(device_id)].contains_key(&device_id)
    }

    pub fn get_device_info(&self, device_id: DeviceId) -> Option<&DeviceInfo> {
        self.shards[get_shard_index(device_id)].get(&device_id)?.as_ref()
    }

    pub fn get_roster(&self) -> Arc<Roster> {
        self.roster.get_or_init(|| Arc::new(Roster::new(self.iter_infos()))).clone()
    }

    pub fn get_access(&self, device_id: DeviceId) -> InboundAccess {
        self.get_device_info(device_id).map(|info| info.access).unwrap_or_default()
    }

    pub fn get_site(&self, device_id: DeviceId) -> Option<&str> {
        if device_id == self.own_id { Some(&self.own_site) } else { Some(&self.get_device_info(device_id)?.site) }
    }

    /// Compares the sites in which the two devices are, which for a visitor is not its own. A path through a gateway
    /// leaves the site, whatever the labels are.
    pub fn is_same_site(&self, device_id: DeviceId) -> bool {
        let visited_sites = self.visited_sites.read();
        let get_present_site = |id| visited_sites.get(&id).map(String::as_str).or_else(|| self.get_site(id));
        get_present_site(device_id) == get_present_site(self.own_id) && !self.forwarded_ids.read().contains(&device_id)
    }

    pub fn get_visited_site(&self, device_id: DeviceId) -> Option<String> {
        self.visited_sites.read().get(&device_id).cloned()
    }

    /// Returns any device that has published `site`.
    pub fn find_site_device(&self, site: &str) -> Option<DeviceId> {
        self.iter_peer_infos().find(|(_, info)| info.site == site).map(|(device_id, _)| device_id)
    }

    /// A peer has no `ip` if its link passes through a gateway.
    pub(super) fn update_visit(&self, device_id: DeviceId, ip: Option<IpAddr>) {
        match ip.is_none() && device_id != self.own_id {
            true => self.forwarded_ids.write().insert(device_id),
            false => self.forwarded_ids.write().remove(&device_id),
        };
        let site =
            self.get_device_info(device_id).zip(ip).and_then(|(info, ip)| find_visited_site(&self.sites, info, ip));
        // A site without devices of its own has no coordinator.
        match site.filter(|&site| site == self.own_site || self.find_site_device(site).is_some()) {
            Some(site) => self.visited_sites.write().insert(device_id, site.to_owned()),
            None => self.visited_sites.write().remove(&device_id),
        };
    }

    /// Returns the devices that have published their site, sorted.
    pub fn list_site_devices(&self) -> BTreeMap<String, Vec<DeviceId>> {
        let mut devices_by_site = BTreeMap::<&str, Vec<DeviceId>>::new();
        for (device_id, info) in self.iter_infos() {
            devices_by_site.entry(&info.site).or_default().push(device_id);
        }
        devices_by_site.into_iter().map(|(site, devices)| (site.to_owned(), devices)).collect()
    }
}

/// A snapshot of one file's holders, and of whether this device may serve it.
pub struct FileAvailability {
    pub file_id: FileId,
    pub may_serve: bool,
    /// The current devices that seed or pin the file, and whether each has answered recently.
    pub holders: Vec<(DeviceId, bool)>,
}

impl FileAvailability {
    pub fn new(replica: &Replica, file_id: FileId) -> Self {
        let (log, sharer_id) = (replica.log(), file_id.device());
        let mut holder_ids = Vec::from_iter(log.list_holders(file_id).into_iter().map(|(device_id, _)| device_id));
        // A `Share` can arrive before the holdings of its device.
        holder_ids.extend((holder_ids.is_empty() && log.is_current(sharer_id)).then_some(sharer_id));
        let is_reachable = |device_id| replica.synchronizer().get_presence(device_id) == Presence::Reachable;
        let holders = holder_ids.into_iter().map(|device_id| (device_id, is_reachable(device_id))).collect();
        Self { file_id, may_serve: replica.may_serve(file_id), holders }
    }
}
