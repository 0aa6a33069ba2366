//! Queries and commands about members and their devices.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use reelswarm_crypto::DeviceId;
use reelswarm_log::{Device, DeviceInfo, Member, RemovalTarget, Role};
use reelswarm_proto::replica::Command;

use super::root_key::list_root_key_warnings;
use super::selector::{CandidateKind, select_candidate};
use super::{Control, DeviceSummary, MemberSummary};
use crate::error::{ErrorKind, NodeError};

const DEVICES: CandidateKind = CandidateKind { noun: "device", list_command: "members", error_kind: ErrorKind::Other };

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

    /// Removes the member with the name or ID prefix `member`, or only the device with the ID prefix `device`.
    /// `is_forced` skips [`Self::check_removal`]. Returns warnings for the admin.
    pub async fn remove_member(
        &self,
        member: Option<&str>,
        device: Option<&str>,
        is_forced: bool,
        root_key_path: Option<&Path>,
    ) -> Result<Vec<String>, NodeError> {
        self.wait_until_synced().await;
        let mut members = self.lock_replica().log().list_members();
        let member_id = member.map(|selector| self.resolve_member(selector)).transpose()?;
        members.retain(|member| member_id.is_none_or(|member_id| member.member_id == member_id));
        let mut device_ids: Vec<_> = members.into_iter().flat_map(|member| member.devices).collect();
        let mut target = member_id.map(RemovalTarget::Member);
        if let Some(selector) = device {
            let device_id = select_candidate(device_ids.iter().map(|&id| (id, None)), selector, &DEVICES)?;
            (target, device_ids) = (Some(RemovalTarget::Device(device_id)), vec![device_id]);
        }
        let target = target.ok_or_else(|| NodeError::new(ErrorKind::Usage, "a removal needs `member` or `device`"))?;
        // A removed device has no links, so it could not publish its own removal.
        if device_ids.contains(&self.device_id()) {
            let message = "a device cannot remove itself; run the command on another admin's device";
            return Err(NodeError::new(ErrorKind::NotPermitted, message));
        }
        let root_key = self.load_root_key(root_key_path).await?;
        if !is_forced {
            self.check_removal(&BTreeSet::from_iter(device_ids.clone())).await?;
        }
        self.run_command(Command::Remove { target, root_key }).await?;
        tracing::info!(%target, "removed from the group");
        Ok(list_root_key_warnings(self.lock_replica().log(), device_ids))
    }
}

fn summarize_device(device: Device) -> DeviceSummary {
    let DeviceInfo { site, addresses, is_storage } = device.info.cloned().unwrap_or_default();
    DeviceSummary { device_id: device.device_id, site, addresses, is_admin: device.role == Role::Admin, is_storage }
}
