//! The read rate of the background scrub.

use serde::{Deserialize, Deserializer};

use crate::quantity;

/// A tenth of one hard disk's throughput.
const MIN_AUTOMATIC_BYTES_PER_SECOND: u64 = 20_000_000;
/// The duration of a pass over a store that is too large for the lowest automatic rate: 83 MB/s for 100 TB.
const MAX_AUTOMATIC_PASS_SECONDS: u64 = 14 * 24 * 3600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScrubRate {
    #[default]
    Automatic,
    /// Bytes per second. `None` is unlimited.
    Fixed(Option<u64>),
}

impl ScrubRate {
    /// Returns the rate for a store whose copies have `stored_bytes`. `None` is unlimited.
    pub fn get_bytes_per_second(self, stored_bytes: u64) -> Option<u64> {
        match self {
            Self::Automatic => Some((stored_bytes / MAX_AUTOMATIC_PASS_SECONDS).max(MIN_AUTOMATIC_BYTES_PER_SECOND)),
            Self::Fixed(bytes_per_second) => bytes_per_second,
        }
    }
}

impl<'de> Deserialize<'de> for ScrubRate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        quantity::deserialize_rate_limit(deserializer).map(Self::Fixed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_automatic_rate_grows_with_the_store() {
        let list_rates = |rate: ScrubRate| [1 << 40, 100_000_000_000_000].map(|bytes| rate.get_bytes_per_second(bytes));
        assert_eq!(list_rates(ScrubRate::Automatic), [Some(20_000_000), Some(82_671_957)]);
        assert_eq!(list_rates(ScrubRate::Fixed(Some(1000))), [Some(1000); 2]);
    }
}
