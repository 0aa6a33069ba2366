//! Queries about members and their devices.

use std::collections::BTreeSet;

use reelswarm_log::{Device, DeviceInfo, Log, Member, Role};

use super::Catalog;
use super::views::{DeviceSummary, MemberSummary};
use crate::text::join_names;

impl Catalog {
    /// Sorted by name, then by ID.
    pub fn list_members(&self) -> Vec<MemberSummary> {
        self.replica.read_log(|log| {
            let summarize_member = |member: Member| {
                let devices = member.devices.iter().filter_map(|&device_id| log.get_device(device_id));
                let devices: Vec<_> = devices.map(|device| summarize_device(log, device)).collect();
                let is_admin = devices.iter().any(|device| device.is_admin);
                MemberSummary { name: member.name, member_id: member.member_id.to_string(), is_admin, devices }
            };
            log.list_members().into_iter().map(summarize_member).collect()
        })
    }

    /// Returns a warning if this device has shared files while it did not know some members.
    pub fn describe_missed_members(&self) -> Option<String> {
        self.replica.read_replica(|replica| {
        let (log, files) = (replica.log(), replica.list_missed_members());
        let file_names =
            files.iter().filter_map(|(file_id, _)| Some(format!("{:?}", log.get_file(*file_id)?.description.name)));
        let member_ids = BTreeSet::from_iter(files.iter().flat_map(|(_, member_ids)| member_ids.iter().copied()));
        let member_names = member_ids.iter().filter_map(|&id| Some(format!("{:?}", log.get_member_name(id)?)));
        (!files.is_empty()).then(|| {
            format!(
                "this device was offline when it shared {}, and gave no key to the new members {}; if they need one, run \
                 `reelswarm reshare FILE`",
                join_names(file_names, files.len()),
                join_names(member_names, member_ids.len())
            )
        })
    })
    }

    /// Returns a warning if members are listed although a rejected admin has removed them or their devices.
    pub fn describe_restrictions(&self) -> Option<String> {
        self.replica.read_log(|log| {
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
        })
    }
}

fn summarize_device(log: &Log, device: Device) -> DeviceSummary {
    let DeviceInfo { site, addresses, is_storage, .. } = device.info.cloned().unwrap_or_default();
    let name = log.get_device_name(device.device_id).map(str::to_owned);
    DeviceSummary {
        device_id: device.device_id,
        name,
        site,
        addresses,
        is_admin: device.role == Role::Admin,
        is_storage,
    }
}
