//! Publishes a new storage role only after the device has caught up.
//!
//! Most storage devices are a quorum because they are always on (I4). That says nothing about the index of a device that
//! was a workstation until this start.

use reelswarm_log::DeviceInfo;
use reelswarm_proto::replica::Command;

use crate::control::Control;

/// Returns the information that a starting device publishes. `published` is what its log has.
pub(crate) fn withhold_new_storage_role(configured: DeviceInfo, published: Option<&DeviceInfo>) -> DeviceInfo {
    DeviceInfo { is_storage: configured.is_storage && published.is_none_or(|info| info.is_storage), ..configured }
}

/// Runs on each device that is configured as a storage device.
pub(crate) async fn publish_storage_role(control: Control) {
    control.wait_until(|| control.has_reconciled().then_some(())).await;
    let mut info = control.0.device_info.lock();
    if !std::mem::replace(&mut info.is_storage, true) {
        // The replica retries the write by itself.
        drop(control.run_command(Command::SetDeviceInfo(info.clone())));
    }
}
