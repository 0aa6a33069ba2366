//! Queries about members and their devices.

use std::collections::BTreeSet;

use reelswarm_log::{Device, DeviceInfo, Member, Role};

use super::{Control, DeviceSummary, MemberSummary};

impl Control {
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

    /// Returns a warning if members are listed although a rejected admin has removed them or their devices.
    pub fn describe_restrictions(&self) -> Option<String> {
        let replica = self.lock_replica();
        let log = replica.log();
        let device_ids = log.iter_current_device_ids().filter(|&device_id| log.is_restricted(device_id));
        let names =
            BTreeSet::from_iter(device_ids.filter_map(|id| Some(format!("{:?}", log.get_device(id)?.member_name))));
        (!names.is_empty()).then(|| {
            format!(
                "a rejected admin has removed devices of {}, which stay in the group without new keys until an admin \
                 decides; review that with `reelswarm unconfirmed`",
                Vec::from_iter(names).join(", ")
            )
        })
    }
}

fn summarize_device(device: Device) -> DeviceSummary {
    let DeviceInfo { site, addresses, is_storage } = device.info.cloned().unwrap_or_default();
    DeviceSummary { device_id: device.device_id, site, addresses, is_admin: device.role == Role::Admin, is_storage }
}
