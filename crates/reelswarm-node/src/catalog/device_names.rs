//! Names devices in replies and messages, and resolves their names.

use std::fmt;

use reelswarm_crypto::DeviceId;
use reelswarm_log::Log;
use serde::Deserialize;
use serde::Serialize;

use super::{CandidateKind, select_candidate};
use crate::error::NodeError;
use crate::text::{abbreviate_id, fold_member_name, join_names};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamedDevice {
    pub member: String,
    pub site: String,
    /// `None` until the device has published one, which releases up to 0.3 do not.
    pub name: Option<String>,
    pub device_id: DeviceId,
}

impl NamedDevice {
    pub(crate) fn new(log: &Log, device_id: DeviceId) -> Self {
        let member = log.get_device(device_id).map(|device| device.member_name.to_owned()).unwrap_or_default();
        let site = log.get_last_device_info(device_id).map(|info| info.site.clone()).unwrap_or_default();
        Self { member, site, name: log.get_device_name(device_id).map(str::to_owned), device_id }
    }
}

impl fmt::Display for NamedDevice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} ({})", self.member, abbreviate_id(self.device_id))?;
        self.name.iter().try_for_each(|name| write!(formatter, " on {name:?}"))
    }
}

/// Names the first few of `devices`, and counts the others.
pub fn name_devices<'a>(devices: impl ExactSizeIterator<Item = &'a NamedDevice>) -> String {
    let device_count = devices.len();
    join_names(devices.map(NamedDevice::to_string), device_count)
}

/// Returns the one of `device_ids` with the ID prefix or the name `selector`. Names are compared like those of members.
pub(crate) fn select_device(
    log: &Log,
    device_ids: impl IntoIterator<Item = DeviceId>,
    selector: &str,
    kind: &CandidateKind,
) -> Result<DeviceId, NodeError> {
    let folded_name = fold_member_name(selector);
    let has_name = |id| log.get_device_name(id).is_some_and(|name| fold_member_name(name) == folded_name);
    select_candidate(device_ids.into_iter().map(|id| (id, has_name(id).then_some(selector))), selector, kind)
}
