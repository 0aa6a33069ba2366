//! The order in which transfers get a device's uplink and downlink.

use serde::{Deserialize, Serialize};

/// Why a device downloads a file. A later variant, and a higher `priority`, takes precedence. No class starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrafficClass {
    /// Repair and handover of a saved file.
    Repair,
    /// The first replicas of a pending share.
    Replica,
    Fetch {
        priority: i32,
    },
    Playback,
}

impl Default for TrafficClass {
    fn default() -> Self {
        Self::Fetch { priority: 0 }
    }
}

/// How urgently a file is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Demand {
    pub class: TrafficClass,
    /// The base 2 logarithm of the number of fetchers in all sites, rounded down.
    pub crowd_exponent: u8,
}
