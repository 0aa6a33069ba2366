//! Finds out whether two directories take their space from one file system.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;

/// Each Btrfs subvolume has its own `st_dev`, but all have the device number of their superblock in Linux's table of
/// mounts. Returns `false` on a system without that table.
pub fn has_common_superblock(first_directory: &Path, second_directory: &Path) -> bool {
    let [first, second] = [first_directory, second_directory].map(read_superblock_device);
    first.is_some() && first == second
}

/// Returns the field `major:minor` of proc_pid_mountinfo(5).
fn read_superblock_device(directory: &Path) -> Option<String> {
    let table = fs::read("/proc/self/mountinfo").ok()?;
    let handle = File::open(directory).ok()?;
    let description = fs::read_to_string(format!("/proc/self/fdinfo/{}", handle.as_raw_fd())).ok()?;
    let mount_id = description.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
    let table = String::from_utf8_lossy(&table);
    let line = table.lines().find(|line| line.split(' ').next() == Some(mount_id))?;
    line.split(' ').nth(2).map(str::to_owned)
}
