//! Publishes this device's addresses and storage role.
//!
//! A new storage role waits until the device has caught up. Most storage devices are a quorum because they are always on
//! (I4). That says nothing about the index of a device that was a workstation until this start.

use reelswarm_log::{DeviceInfo, InboundAccess};
use reelswarm_proto::replica::Command;

use super::ReplicaHandle;

/// Returns the information that a starting device publishes. `published` is what its log has.
pub(crate) fn withhold_new_storage_role(configured: DeviceInfo, published: Option<&DeviceInfo>) -> DeviceInfo {
    let access = match (configured.access, published.map(|info| info.access)) {
        // It is the result of a test, which holds until the next one.
        (InboundAccess::Direct, Some(InboundAccess::Indirect)) => InboundAccess::Indirect,
        (access, _) => access,
    };
    DeviceInfo {
        is_storage: configured.is_storage && published.is_none_or(|info| info.is_storage),
        access,
        ..configured
    }
}

impl ReplicaHandle {
    /// Returns the addresses that this device publishes.
    pub(crate) fn get_addresses(&self) -> Vec<String> {
        self.0.device_info.lock().addresses.clone()
    }

    pub(crate) fn publish_addresses(&self, addresses: Vec<String>) {
        let mut info = self.0.device_info.lock();
        if info.addresses != addresses {
            tracing::info!(?addresses, "publishing new addresses");
            info.addresses = addresses;
            // The replica retries the write by itself.
            drop(self.run_command(Command::SetDeviceInfo(info.clone())));
        }
    }

    /// Does nothing until the device has caught up.
    pub(crate) fn publish_access(&self, access: InboundAccess) {
        let mut info = self.0.device_info.lock();
        if info.access != access && self.has_reconciled() {
            info.access = access;
            // The replica retries the write by itself.
            drop(self.run_command(Command::SetDeviceInfo(info.clone())));
        }
    }

    /// Runs on each device that is configured as a storage device.
    pub(super) async fn publish_storage_role(self) {
        self.wait_until(|| self.has_reconciled().then_some(())).await;
        let mut info = self.0.device_info.lock();
        if !std::mem::replace(&mut info.is_storage, true) {
            // The replica retries the write by itself.
            drop(self.run_command(Command::SetDeviceInfo(info.clone())));
        }
    }
}
