//! Queries about members and their devices.

use std::collections::BTreeMap;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Device, DeviceInfo, Member, Role};

use super::{Control, DeviceSummary, MemberSummary};

impl Control {
    pub fn get_site(&self, device_id: DeviceId) -> Option<String> {
        if device_id == self.device_id() {
            return Some(self.0.device_info.site.clone());
        }
        self.lock_replica().log().get_device_info(device_id).map(|info| info.site.clone())
    }

    /// Returns the current devices that have published their site, sorted.
    pub fn list_site_devices(&self) -> BTreeMap<String, Vec<DeviceId>> {
        let replica = self.lock_replica();
        let mut devices_by_site = BTreeMap::<&str, Vec<DeviceId>>::new();
        for device_id in replica.log().iter_current_device_ids() {
            if let Some(info) = replica.log().get_device_info(device_id) {
                devices_by_site.entry(&info.site).or_default().push(device_id);
            }
        }
        devices_by_site.into_iter().map(|(site, devices)| (site.to_owned(), devices)).collect()
    }

    /// Sorted by name, then by ID.
    pub fn list_members(&self) -> Vec<MemberSummary> {
        let replica = self.lock_replica();
        let summarize_member = |member: Member| {
            let devices = member.devices.iter().filter_map(|&device_id| replica.log().get_device(device_id));
            let devices: Vec<_> = devices.map(summarize_device).collect();
            let is_admin = devices.iter().any(|device| device.is_admin);
            MemberSummary { name: member.name, member_id: member.member_id.to_string(), is_admin, devices }
        };
        replica.log().list_members().into_iter().map(summarize_member).collect()
    }
}

fn summarize_device(device: Device) -> DeviceSummary {
    let DeviceInfo { site, addresses, is_storage } = device.info.cloned().unwrap_or_default();
    DeviceSummary { device_id: device.device_id, site, addresses, is_admin: device.role == Role::Admin, is_storage }
}
