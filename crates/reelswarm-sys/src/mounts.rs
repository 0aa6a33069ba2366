//! Finds the mount point of a path.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The source of a `reelswarm mount` in the table of mounts.
pub const MOUNT_NAME: &str = "reelswarm";

/// Returns the highest ancestor of the canonical `path` that has the same device number.
pub fn find_device_root(path: &Path) -> io::Result<&Path> {
    let device_number = path.metadata()?.dev();
    let is_on_device = |ancestor: &&Path| ancestor.metadata().is_ok_and(|metadata| metadata.dev() == device_number);
    Ok(path.ancestors().take_while(is_on_device).last().unwrap_or(path))
}

/// A bind mount can have the device number of its parent, so Linux's table of mounts is read as well.
pub fn find_mount_point(path: &Path) -> io::Result<&Path> {
    let (device_root, mounted_paths) = (find_device_root(path)?, read_mount_table("/proc/self/mounts"));
    let is_mount_point =
        |ancestor: &&Path| *ancestor == device_root || mounted_paths.iter().any(|mounted| mounted == ancestor);
    Ok(path.ancestors().find(is_mount_point).unwrap_or(device_root))
}

/// Returns the mount points of a table in the format of fstab(5). A system without that table has none.
pub fn read_mount_table(table_path: &str) -> Vec<PathBuf> {
    select_mount_points(table_path, |_| true)
}

/// Returns the mount points whose source is `source_name`. Only Linux has any.
pub fn list_named_mounts(source_name: &str) -> Vec<PathBuf> {
    select_mount_points("/proc/self/mounts", |source| source == source_name.as_bytes())
}

/// Whether `id`, which FUSE reports for a request, is that of this process or, on Linux, of one of its threads.
pub fn is_own_thread(id: u32) -> bool {
    id == std::process::id() || Path::new(&format!("/proc/self/task/{id}")).exists()
}

fn select_mount_points(table_path: &str, is_source_selected: impl Fn(&[u8]) -> bool) -> Vec<PathBuf> {
    let content = fs::read(table_path).unwrap_or_default();
    let select_mount_point = |line: &[u8]| {
        let mut fields = line.split(|byte| matches!(byte, b' ' | b'\t')).filter(|field| !field.is_empty());
        fields.next().filter(|source| !source.starts_with(b"#") && is_source_selected(source))?;
        fields.next().map(decode_path)
    };
    content.split(|byte| *byte == b'\n').filter_map(select_mount_point).collect()
}

/// A table has a space, a tab, a newline and a backslash as octal escapes, and any other byte unchanged.
fn decode_path(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        let byte;
        (byte, field) = match field {
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
    }
}

/// Whether a volume is mounted at the canonical `mount_point`.
pub fn is_mounted(mount_point: &Path) -> bool {
    find_mount_point(mount_point).is_ok_and(|actual| actual == mount_point)
}

/// Whether the volume of `file` may turn written zeros into a hole, as ZFS does, also behind a file server.
pub fn may_store_zeros_as_holes(file: &fs::File) -> bool {
    !rustix::fs::fstatfs(file).is_ok_and(|volume| {
        #[cfg(target_os = "linux")]
        return [libc::BTRFS_SUPER_MAGIC, libc::EXT4_SUPER_MAGIC, libc::TMPFS_MAGIC, libc::XFS_SUPER_MAGIC]
            .iter()
            .any(|magic| *magic as u32 == volume.f_type as u32);
        #[cfg(target_os = "macos")]
        return volume.f_fstypename.map(|character| character as u8).starts_with(b"apfs\0");
    })
}

/// Returns a value that identifies the mount of `path` until it is unmounted, and is never reused. It needs Linux 6.8.
#[cfg(target_os = "linux")]
pub fn read_mount_id(path: &Path) -> Option<String> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    /// From <linux/stat.h>.
    const STATX_MNT_ID_UNIQUE: u32 = 0x4000;
    let status = statx(CWD, path, AtFlags::empty(), StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE)).ok()?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    (status.stx_mask & STATX_MNT_ID_UNIQUE != 0).then(|| format!("{}/{}", boot_id.trim(), status.stx_mnt_id))
}

#[cfg(target_os = "macos")]
pub fn read_mount_id(_path: &Path) -> Option<String> {
    None
}
