//! What a device tells its peers and its coordinator about itself, so that roles can follow ability.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
use serde::{Deserialize, Serialize};

/// The levels of a rate or a latency in each factor of 2.
const LEVELS_PER_DOUBLING: f64 = 8.0;
/// A device is slower than another if their rates are more than this many levels apart, a factor of 1.54. That is below
/// the 2.5 between two generations of Ethernet, and above the noise of a measurement.
const MAX_CLASS_LEVEL_COUNT: u8 = 5;
const MIN_RATE: f64 = 1024.0;
const MIN_LATENCY_SECONDS: f64 = 1e-5;

/// Names the devices of a site that share a narrow link to the others, such as the uplink of a switch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ZoneId(#[serde(with = "postcard::fixint::le")] pub u32);

impl ZoneId {
    /// The devices of a site that are behind no known bottleneck. They form one zone together.
    pub const REST: Self = Self(0);
}

/// Bytes per second on a logarithmic scale. The lowest level means that nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RateLevel(pub u8);

impl RateLevel {
    pub const MAX: Self = Self(u8::MAX);

    pub fn from_rate(bytes_per_second: f64) -> Self {
        Self((LEVELS_PER_DOUBLING * (bytes_per_second / MIN_RATE).log2()).round() as u8)
    }

    /// Returns bytes per second.
    pub fn to_rate(self) -> f64 {
        MIN_RATE * (f64::from(self.0) / LEVELS_PER_DOUBLING).exp2()
    }

    /// Returns whether the rates differ by more than their rounding.
    pub fn is_above(self, other: Self) -> bool {
        self.0.saturating_sub(other.0) > 1
    }

    pub fn is_far_below(self, other: Self) -> bool {
        other.0.saturating_sub(self.0) > MAX_CLASS_LEVEL_COUNT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub zone: ZoneId,
    /// The rate at which the device has sent or received pieces.
    pub proven_rate: RateLevel,
    /// The highest rate that its measurement leaves possible. It falls to `proven_rate` as the transfer goes on.
    pub possible_rate: RateLevel,
    /// Whether it receives clearly less than it has shown that it can.
    pub is_starved: bool,
    pub is_relay: bool,
    /// Whether its own link or disk keeps it slower than its neighbours.
    pub is_behind: bool,
    /// Whether its uploads slow its download, so that its neighbours claim from it only what they cannot get elsewhere.
    pub spares_uplink: bool,
}

impl Profile {
    /// Of a device that has measured nothing, or whose release sends no profile.
    pub const UNKNOWN: Self = Self {
        zone: ZoneId::REST,
        proven_rate: RateLevel(0),
        possible_rate: RateLevel::MAX,
        is_starved: false,
        is_relay: false,
        is_behind: false,
        spares_uplink: false,
    };

    /// Returns whether the device has had the opportunity to show `rate`, and is far from it.
    pub fn is_slower_than(self, rate: RateLevel) -> bool {
        self.possible_rate.is_far_below(rate)
    }
}

/// What a device has learned about its place in the network. The driver stores it across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LearnedLink {
    pub zone: ZoneId,
    pub rate: RateLevel,
}

/// The first bytes of a device ID, which tell the fetchers of one site apart.
pub type DevicePrefix = [u8; 4];

pub fn get_prefix(device: DeviceId) -> DevicePrefix {
    *device.as_bytes().first_chunk().expect("a device ID has 32 bytes")
}

/// The time from a claim to its piece, for the pieces from one sender since the previous report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathSample {
    pub sender: DevicePrefix,
    /// The mean, on a logarithmic scale.
    pub latency_level: u8,
    pub piece_count: u8,
}

impl PathSample {
    /// Returns the base 2 logarithm of the latency, plus a constant.
    pub fn get_log_latency(self) -> f32 {
        f32::from(self.latency_level) / LEVELS_PER_DOUBLING as f32
    }
}

/// Accumulates one [`PathSample`].
#[derive(Default)]
pub struct PathMeter {
    total_latency: Duration,
    piece_count: u32,
    has_reported: bool,
}

impl PathMeter {
    pub fn piece_count(&self) -> u32 {
        self.piece_count
    }

    pub fn has_first_sample(&self) -> bool {
        self.piece_count > 0 && !self.has_reported
    }

    pub fn add_latency(&mut self, latency: Duration) {
        self.total_latency += latency;
        self.piece_count += 1;
    }

    pub fn clear_samples(&mut self) {
        (self.total_latency, self.piece_count) = Default::default();
    }

    /// `pending_time` is the age of the oldest open claim. It counts if it raises the mean, since on a path that loses
    /// packets the fast pieces arrive first.
    pub fn take_sample(&mut self, sender: DeviceId, pending_time: Duration) -> Option<PathSample> {
        let mean_latency = self.total_latency.checked_div(self.piece_count)?;
        let latency = mean_latency.max((self.total_latency + pending_time) / (self.piece_count + 1));
        let sample = PathSample {
            sender: get_prefix(sender),
            latency_level: (LEVELS_PER_DOUBLING * (latency.as_secs_f64() / MIN_LATENCY_SECONDS).log2()).round() as u8,
            piece_count: self.piece_count.try_into().unwrap_or(u8::MAX),
        };
        self.has_reported = true;
        self.clear_samples();
        Some(sample)
    }
}
