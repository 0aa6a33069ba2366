//! Modification times and executable modes, which a volume may ignore or clamp without an error.

use std::fs::{File, FileTimes};
use std::io;
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::{Stat, Timespec, Timestamps, UTIME_NOW};

use crate::warnings::Warnings;

/// FAT stores even seconds.
const MAX_TIME_ERROR_SECONDS: u64 = 2;

/// Also sets the access time, because some FUSE drivers ignore a call that omits it.
pub(crate) fn build_timestamps(modified_seconds: i64, modified_nanoseconds: u32) -> Timestamps {
    Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_NOW },
        last_modification: Timespec { tv_sec: modified_seconds, tv_nsec: modified_nanoseconds.into() },
    }
}

/// As [`build_timestamps`], for an open file or directory.
pub fn set_modified_time(file: &File, time: SystemTime) -> io::Result<()> {
    file.set_times(FileTimes::new().set_accessed(SystemTime::now()).set_modified(time))
}

/// Compares the `actual` status of the output `path` with the shared values.
pub(crate) fn report_losses(
    actual: &Stat,
    modified_seconds: i64,
    is_executable: bool,
    path: &Path,
    warnings: &mut Warnings,
) {
    if is_executable && actual.st_mode & 0o100 == 0 {
        warnings.add_message(format!("the volume cannot hold the executable mode of {path:?}"));
    }
    if actual.st_mtime.abs_diff(modified_seconds) > MAX_TIME_ERROR_SECONDS {
        warnings.add_message(format!("the volume cannot hold the modification time of {path:?}"));
    }
}
