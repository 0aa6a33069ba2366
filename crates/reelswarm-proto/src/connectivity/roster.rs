//! Computes from the log which devices forward to, pass on requests to, and test a given device.

use std::collections::BTreeMap;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{DeviceInfo, InboundAccess};

use crate::sync::SiteId;

/// The gateways that one device uses. Further ones share the load.
pub const MAX_GATEWAY_COUNT: usize = 3;
/// Leaves room for workstations, in case the storage devices run a release without brokers.
const MAX_STORAGE_BROKER_COUNT: usize = 3;
/// With half of the workstations asleep and no server, all of them are absent for one site in 4,000.
const MAX_BROKER_COUNT: usize = 12;

#[derive(Clone, Copy)]
struct Device {
    site: SiteId,
    access: InboundAccess,
    is_storage: bool,
}

/// The current devices that have published their addresses.
#[derive(Default)]
pub struct Roster {
    devices: BTreeMap<DeviceId, Device>,
    gateways: Vec<DeviceId>,
}

impl Roster {
    pub fn new<'a>(devices: impl IntoIterator<Item = (DeviceId, &'a DeviceInfo)>) -> Self {
        let devices = BTreeMap::from_iter(devices.into_iter().map(|(id, info)| {
            (id, Device { site: SiteId::from_name(&info.site), access: info.access, is_storage: info.is_storage })
        }));
        let gateways = devices.iter().filter(|(_, device)| device.access == InboundAccess::Gateway);
        Self { gateways: gateways.map(|(id, _)| *id).collect(), devices }
    }

    pub fn get_access(&self, device: DeviceId) -> InboundAccess {
        self.devices.get(&device).map(|device| device.access).unwrap_or_default()
    }

    fn get_site(&self, device: DeviceId) -> Option<SiteId> {
        Some(self.devices.get(&device)?.site)
    }

    /// Returns the gateways that forward to `target`, those of its site first.
    pub fn list_gateways(&self, target: DeviceId) -> Vec<DeviceId> {
        let mut gateways = Vec::from_iter(self.gateways.iter().copied().filter(|gateway| *gateway != target));
        gateways.sort_by_cached_key(|gateway| {
            let hash = blake3::Hasher::new().update(target.as_bytes()).update(gateway.as_bytes()).finalize();
            (self.get_site(*gateway) != self.get_site(target), *hash.as_bytes())
        });
        gateways.truncate(MAX_GATEWAY_COUNT);
        gateways
    }

    /// Returns the devices to which `target` tries to keep a link, in order: gateways, storage devices, and others.
    /// The devices of one site get the same ones, so that a dialer needs one link for all of them.
    pub fn list_brokers(&self, target: DeviceId) -> Vec<DeviceId> {
        let site = self.get_site(target);
        let list_candidates = |is_storage| {
            let candidates = self.devices.iter().filter(move |(id, device)| {
                **id != target && device.access == InboundAccess::Direct && device.is_storage == is_storage
            });
            let local_candidates = candidates.clone().filter(move |(_, device)| Some(device.site) == site);
            local_candidates.chain(candidates.filter(move |(_, device)| Some(device.site) != site)).map(|(id, _)| *id)
        };
        let others = list_candidates(true).take(MAX_STORAGE_BROKER_COUNT).chain(list_candidates(false));
        self.list_gateways(target).into_iter().chain(others).take(MAX_BROKER_COUNT).collect()
    }

    /// Returns the other devices, each with how much a connection from it says about `target`. The devices behind one
    /// NAT reach each other, so it says most if the device is in another site or a gateway, and accepts connections.
    pub(super) fn iter_testers(&self, target: DeviceId) -> impl Iterator<Item = (DeviceId, u8)> + Clone {
        let site = self.get_site(target);
        self.devices.iter().filter(move |(id, _)| **id != target).map(move |(id, device)| {
            let weight = match device.access {
                InboundAccess::Indirect => 0,
                InboundAccess::Direct if Some(device.site) == site => 1,
                InboundAccess::Direct | InboundAccess::Gateway => 2,
            };
            (*id, weight)
        })
    }

    /// Whether a connection from `peer` shows that `target` accepts connections: no other device would say more.
    pub(super) fn is_conclusive_tester(&self, target: DeviceId, peer: DeviceId) -> bool {
        let mut testers = self.iter_testers(target);
        let weight = testers.clone().find(|(id, _)| *id == peer).map(|(_, weight)| weight);
        weight.is_some_and(|weight| testers.all(|(_, other)| other <= weight))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use InboundAccess::{Direct, Gateway, Indirect};

    use super::*;

    pub fn to_device(index: u8) -> DeviceId {
        DeviceId::from_bytes([index; 32])
    }

    /// Each device has its index as its ID. A site whose name ends with `+` marks a storage device.
    pub fn create_roster(devices: &[(&str, InboundAccess)]) -> Roster {
        let infos = Vec::from_iter(devices.iter().map(|&(site, access)| DeviceInfo {
            site: site.trim_end_matches('+').into(),
            is_storage: site.ends_with('+'),
            access,
            ..DeviceInfo::default()
        }));
        Roster::new((0..).map(to_device).zip(&infos))
    }

    #[test]
    fn brokers_are_gateways_then_storage_devices_then_others_and_each_kind_starts_in_the_site() {
        let roster = create_roster(&[
            ("a", Indirect),
            ("b", Direct),
            ("a", Direct),
            ("b+", Direct),
            ("a+", Direct),
            ("b", Gateway),
            ("a", Gateway),
            ("a+", Indirect),
        ]);
        assert_eq!(roster.list_brokers(to_device(0)), [6, 5, 4, 3, 2, 1].map(to_device));
    }

    #[test]
    fn many_gateways_share_the_devices() {
        let roster = create_roster(&[vec![("a", Gateway); 6], vec![("home", Indirect); 60]].concat());
        let mut counts = BTreeMap::<_, usize>::new();
        (6..66)
            .flat_map(|index| roster.list_gateways(to_device(index)))
            .for_each(|id| *counts.entry(id).or_default() += 1);
        assert!(counts.len() == 6 && counts.values().all(|count| (20..=40).contains(count)), "{counts:?}");
    }
}
