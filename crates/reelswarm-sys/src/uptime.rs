//! A monotonic clock that keeps running while the system sleeps, unlike [`std::time::Instant`].

use std::time::Duration;

#[cfg(target_os = "linux")]
const CLOCK_ID: libc::clockid_t = libc::CLOCK_BOOTTIME;
#[cfg(target_os = "macos")]
const CLOCK_ID: libc::clockid_t = libc::CLOCK_MONOTONIC;

#[allow(unsafe_code)]
pub fn read_uptime() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`, which the call only writes.
    super::check_status(unsafe { libc::clock_gettime(CLOCK_ID, &raw mut time) }).expect("the system has CLOCK_ID");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
