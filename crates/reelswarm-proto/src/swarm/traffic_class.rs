//! The order in which transfers get a device's uplink and downlink.

use serde::{Deserialize, Serialize};

/// A file has at least this many times the weight of all files of a lower class together.
const CLASS_WEIGHT_RATIO: f64 = 8.0;
/// No file has more than this many times the weight of a class or of a file in its own, so none starves.
const MAX_WEIGHT_RATIO: f64 = 64.0;
/// A fetch or a first replica is small beside a file of this many times its size.
const SMALL_FILE_RATIO: u64 = 16;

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

/// What decides the share of a link that a file gets.
#[derive(Clone, Copy)]
pub struct FileDemand {
    pub demand: Demand,
    pub size_bytes: u64,
    /// The number of files of its class on the link, at least 1.
    pub class_size: f64,
}

impl FileDemand {
    /// Returns the weight of this file over that of `other`. Beside any fetch, first replicas have at least
    /// `min_replica_weight`, and those of under `short_replica_bytes` count as small.
    pub fn compute_weight_ratio(self, other: Self, min_replica_weight: f64, short_replica_bytes: f64) -> f64 {
        if (self.demand.class, self.size_bytes) > (other.demand.class, other.size_bytes) {
            return other.compute_weight_ratio(self, min_replica_weight, short_replica_bytes).recip();
        }
        let crowd_ratio = 2f64.powi(i32::from(self.demand.crowd_exponent) - i32::from(other.demand.crowd_exponent));
        let is_small = self.size_bytes.saturating_mul(SMALL_FILE_RATIO) < other.size_bytes;
        let clamp_ratio = |ratio: f64| ratio.clamp(MAX_WEIGHT_RATIO.recip(), MAX_WEIGHT_RATIO);
        let lower_ratio = clamp_ratio(crowd_ratio.min(1.0) / CLASS_WEIGHT_RATIO);
        let class_ratio = match (self.demand.class, other.demand.class) {
            (class, other_class) if class == other_class => {
                // The large file loses the same number of bytes, however quickly the small one takes them.
                let is_preferred = is_small && class != TrafficClass::Repair;
                return clamp_ratio(if is_preferred { crowd_ratio.max(1.0) * CLASS_WEIGHT_RATIO } else { crowd_ratio });
            }
            (TrafficClass::Repair, _) | (_, TrafficClass::Playback) => lower_ratio,
            _ if is_small => 1.0,
            (TrafficClass::Replica, _) if (self.size_bytes as f64) < short_replica_bytes => 1.0,
            (TrafficClass::Replica, _) => lower_ratio.max(min_replica_weight),
            _ => lower_ratio,
        };
        class_ratio / self.class_size
    }
}
