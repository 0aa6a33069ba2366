//! The current devices by site, and what this device has recently observed about their reachability.
//!
//! Invariant (I5): presence is local, expiring soft state. It is never gossiped and never enters the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use reelswarm_crypto::DeviceId;
use reelswarm_log::InboundAccess;
use serde::{Deserialize, Serialize};

use super::message::truncate_hash;

/// How long an observation is valid. Shorter than the transport's idle timeout, so a reachable peer needs no dial.
const PRESENCE_LIFETIME: Duration = Duration::from_secs(45);
/// How long a peer is ignored after it violated the protocol.
const BAN_DURATION: Duration = Duration::from_secs(10);
/// How long no entries are taken from a peer that sent many refused ones. Its requests are still answered.
const MUTE_DURATION: Duration = Duration::from_secs(10);
/// Limits how far one slow peer can extend the timeouts.
const MAX_ROUND_TRIP_SAMPLE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// The latest recent observation is a reply from the device.
    Reachable,
    Unknown,
    /// The latest recent observation is a timeout, a failed dial or a closed link.
    Unreachable,
}

/// The truncated hash of a site name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SiteId([u8; 8]);

impl SiteId {
    pub fn from_name(name: &str) -> Self {
        Self(truncate_hash(blake3::hash(name.as_bytes()).as_bytes()))
    }
}

pub(super) struct Peers {
    own_device: DeviceId,
    own_site: Option<SiteId>,
    /// Every current device but this one.
    sites_by_device: BTreeMap<DeviceId, Option<SiteId>>,
    /// The keys of `sites_by_device`, sorted, for sampling.
    devices: Vec<DeviceId>,
    devices_by_site: BTreeMap<SiteId, Vec<DeviceId>>,
    /// May include this device.
    storage_devices: BTreeSet<DeviceId>,
    /// Those that accept no connection, which may include this one.
    indirect_devices: BTreeSet<DeviceId>,
    /// The devices that have reconciled at some time, which may include this one.
    established_devices: BTreeSet<DeviceId>,
    observations: BTreeMap<DeviceId, (Presence, Duration)>,
    ban_deadlines: BTreeMap<DeviceId, Duration>,
    mute_deadlines: BTreeMap<DeviceId, Duration>,
    smoothed_round_trip: Duration,
    pub rng: StdRng,
}

fn insert_sorted(devices: &mut Vec<DeviceId>, device: DeviceId) {
    if let Err(index) = devices.binary_search(&device) {
        devices.insert(index, device);
    }
}

impl Peers {
    pub fn new(own_device: DeviceId, rng: StdRng) -> Self {
        Self {
            own_device,
            own_site: None,
            sites_by_device: BTreeMap::new(),
            devices: Vec::new(),
            devices_by_site: BTreeMap::new(),
            storage_devices: BTreeSet::new(),
            indirect_devices: BTreeSet::new(),
            established_devices: BTreeSet::new(),
            observations: BTreeMap::new(),
            ban_deadlines: BTreeMap::new(),
            mute_deadlines: BTreeMap::new(),
            smoothed_round_trip: Duration::ZERO,
            rng,
        }
    }

    /// Returns whether `device` is new or its site changed.
    pub fn set_device(&mut self, device: DeviceId, site_name: Option<&str>) -> bool {
        let site = site_name.map(SiteId::from_name);
        if device == self.own_device {
            return std::mem::replace(&mut self.own_site, site) != site;
        }
        if self.sites_by_device.get(&device) == Some(&site) {
            return false;
        }
        self.remove_device(device);
        self.sites_by_device.insert(device, site);
        insert_sorted(&mut self.devices, device);
        if let Some(site) = site {
            insert_sorted(self.devices_by_site.entry(site).or_default(), device);
        }
        true
    }

    pub fn set_storage_role(&mut self, device: DeviceId, is_storage: bool) {
        if is_storage {
            self.storage_devices.insert(device);
        } else {
            self.storage_devices.remove(&device);
        }
    }

    pub fn set_access(&mut self, device: DeviceId, access: InboundAccess) {
        if access == InboundAccess::Indirect {
            self.indirect_devices.insert(device);
        } else {
            self.indirect_devices.remove(&device);
        }
    }

    pub fn accepts_connections(&self, device: DeviceId) -> bool {
        !self.indirect_devices.contains(&device)
    }

    pub fn record_established_device(&mut self, device: DeviceId) {
        self.established_devices.insert(device);
    }

    pub fn is_established(&self, device: DeviceId) -> bool {
        self.established_devices.contains(&device)
    }

    /// Returns the other storage devices, if this device is one.
    pub fn list_storage_peers(&self) -> Vec<DeviceId> {
        let is_storage = self.storage_devices.contains(&self.own_device);
        self.storage_devices.iter().copied().filter(|&device| is_storage && self.is_allowed(device)).collect()
    }

    pub fn is_storage(&self, device: DeviceId) -> bool {
        self.storage_devices.contains(&device)
    }

    pub fn get_own_device(&self) -> DeviceId {
        self.own_device
    }

    /// Returns the current devices, including this one.
    pub fn iter_group(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.iter().copied().chain([self.own_device])
    }

    /// Whether `devices` and this device are in more than half of the sites.
    pub fn covers_most_sites(&self, devices: &[DeviceId]) -> bool {
        let sites =
            BTreeSet::from_iter(devices.iter().filter_map(|&device| self.get_site(device)).chain(self.own_site));
        2 * sites.len() > self.list_remote_sites().count() + 1
    }

    pub fn remove_device(&mut self, device: DeviceId) {
        self.storage_devices.remove(&device);
        self.indirect_devices.remove(&device);
        let Some(site) = self.sites_by_device.remove(&device) else { return };
        self.devices.retain(|other| *other != device);
        if let Some(devices) = site.and_then(|site| self.devices_by_site.get_mut(&site)) {
            devices.retain(|other| *other != device);
            self.devices_by_site.retain(|_, devices| !devices.is_empty());
        }
    }

    pub fn len(&self) -> usize {
        self.devices.len()
    }

    pub fn is_empty(&self) -> bool {
        self.devices.is_empty()
    }

    /// Returns whether `device` is another current device that is not banned.
    pub fn is_allowed(&self, device: DeviceId) -> bool {
        self.sites_by_device.contains_key(&device) && !self.ban_deadlines.contains_key(&device)
    }

    pub fn get_site(&self, device: DeviceId) -> Option<SiteId> {
        self.sites_by_device.get(&device).copied().flatten()
    }

    pub fn is_in_own_site(&self, device: DeviceId) -> bool {
        self.own_site.is_some() && self.get_site(device) == self.own_site
    }

    pub fn get_own_site(&self) -> Option<SiteId> {
        self.own_site
    }

    pub fn count_own_site_peers(&self) -> usize {
        self.own_site.and_then(|site| self.devices_by_site.get(&site)).map_or(0, Vec::len)
    }

    pub fn list_remote_sites(&self) -> impl Iterator<Item = SiteId> {
        self.devices_by_site.keys().copied().filter(|site| Some(*site) != self.own_site)
    }

    /// Draws at most `count` distinct devices of `site`, or of the whole group, whatever their presence.
    pub fn sample_devices(
        &mut self,
        site: Option<SiteId>,
        count: usize,
        is_eligible: impl Fn(DeviceId) -> bool,
    ) -> Vec<DeviceId> {
        /// Additional draws that replace ineligible devices.
        const SPARE_DRAW_COUNT: usize = 16;
        let devices = site.map_or(Some(&self.devices), |site| self.devices_by_site.get(&site));
        let Some(devices) = devices else { return Vec::new() };
        let sample = devices.sample(&mut self.rng, count + SPARE_DRAW_COUNT).copied();
        sample.filter(|device| !self.ban_deadlines.contains_key(device) && is_eligible(*device)).take(count).collect()
    }

    pub fn record_presence(&mut self, device: DeviceId, presence: Presence, now: Duration) {
        if self.sites_by_device.contains_key(&device) {
            self.observations.insert(device, (presence, now));
        }
    }

    pub fn get_presence(&self, device: DeviceId, now: Duration) -> Presence {
        match self.observations.get(&device) {
            Some(&(presence, observed_at)) if now < observed_at + PRESENCE_LIFETIME => presence,
            _ => Presence::Unknown,
        }
    }

    /// Returns the reachable device of `site` that replied last.
    pub fn find_reachable_device(&self, site: SiteId, now: Duration) -> Option<DeviceId> {
        let is_candidate =
            |device| self.get_site(device) == Some(site) && self.get_presence(device, now) == Presence::Reachable;
        let candidates = self.observations.iter().filter(|(device, _)| is_candidate(**device));
        candidates.max_by_key(|(_, (_, observed_at))| *observed_at).map(|(device, _)| *device)
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.smoothed_round_trip = (self.smoothed_round_trip * 3 + round_trip.min(MAX_ROUND_TRIP_SAMPLE)) / 4;
    }

    /// Extends `idle_timeout` by the queueing delay that recent probes met, so that load does not multiply retries.
    pub fn adapt_timeout(&self, idle_timeout: Duration) -> Duration {
        idle_timeout + self.smoothed_round_trip * 3
    }

    pub fn ban_device(&mut self, device: DeviceId, now: Duration) {
        self.ban_deadlines.insert(device, now + BAN_DURATION);
    }

    pub fn mute_device(&mut self, device: DeviceId, now: Duration) {
        self.mute_deadlines.insert(device, now + MUTE_DURATION);
    }

    pub fn is_muted(&self, device: DeviceId) -> bool {
        self.mute_deadlines.contains_key(&device)
    }

    pub fn remove_expired_records(&mut self, now: Duration) {
        self.mute_deadlines.retain(|_, deadline| now < *deadline);
        self.observations.retain(|_, (_, observed_at)| now < *observed_at + PRESENCE_LIFETIME);
        self.ban_deadlines.retain(|_, deadline| now < *deadline);
    }
}
