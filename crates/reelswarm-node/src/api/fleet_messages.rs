//! The messages about the other devices of the group.

use serde::{Deserialize, Serialize};

use super::messages::Check;
use crate::fleet::{DeviceHealth, FleetStatus};
use crate::retention::RecoverableFile;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetFleet {}

#[derive(Debug, Serialize, Deserialize)]
pub struct FleetReport {
    #[serde(flatten)]
    pub status: FleetStatus,
    /// The same facts as sentences, as `doctor` prints them.
    pub checks: Vec<Check>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListDevices {
    pub site: Option<String>,
    /// Omits the healthy devices.
    #[serde(default)]
    pub is_unhealthy: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DeviceList {
    pub devices: Vec<DeviceHealth>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RecoverableList {
    pub files: Vec<RecoverableFile>,
    /// Names the devices that did not answer.
    #[serde(default)]
    pub warnings: Vec<String>,
}
