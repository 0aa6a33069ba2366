//! The messages about the machines that wait for this member's approval.

use serde::{Deserialize, Serialize};

use crate::admission::WaitingMachine;

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListWaitingMachines {
    /// The client will name the machines that it approves, so the daemon does not record this list as shown.
    #[serde(default)]
    pub is_preview: bool,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApproveMachines {
    /// IDs or their prefixes. Without any, all waiting machines, unless the latest shown list lacked one of them.
    #[serde(default)]
    pub machines: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MachineList {
    pub machines: Vec<WaitingMachine>,
}
