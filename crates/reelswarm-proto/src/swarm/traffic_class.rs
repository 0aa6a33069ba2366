//! The order in which transfers get a device's uplink and downlink.

use serde::{Deserialize, Serialize};

/// Why a device downloads a file. A later variant, and a higher `priority`, takes precedence. No class starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrafficClass {
    /// Handovers, repair of a file with several copies, and jobs that only use what those of a higher priority leave.
    Repair,
    /// A second copy: the first replica of a pending share, or the repair of a file with one copy.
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
