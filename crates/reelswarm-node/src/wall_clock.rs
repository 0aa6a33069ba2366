//! The wall clock, for labels and local schedules. Nothing in the index depends on it.

use std::time::{Duration, SystemTime};

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn get_unix_seconds() -> u64 {
    get_unix_time().as_secs()
}
