//! The wall clock, for labels and local schedules. Nothing in the index depends on it.

use std::time::SystemTime;

pub fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
