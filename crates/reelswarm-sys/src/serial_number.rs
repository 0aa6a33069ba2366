//! Reads the serial number of a FAT, exFAT or NTFS volume. On Linux, `statvfs` reports no ID for those.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;

/// Each type's name and its offset in the boot sector, and the offset and the length of the serial number.
const BOOT_SECTOR_LAYOUTS: [(&[u8], usize, usize, usize); 4] =
    [(b"EXFAT   ", 3, 100, 4), (b"NTFS    ", 3, 72, 8), (b"FAT32   ", 82, 67, 4), (b"FAT1", 54, 39, 4)];

/// Returns `None` for another volume, on macOS, and if udev does not list the device and this user cannot read it.
pub fn read_serial_number(path: &Path) -> Option<u64> {
    let device_number = path.metadata().ok().filter(|_| cfg!(target_os = "linux"))?.dev();
    let is_device = |path: &Path| {
        path.metadata().is_ok_and(|node| node.file_type().is_block_device() && node.rdev() == device_number)
    };
    let mut links = fs::read_dir("/dev/disk/by-uuid").into_iter().flatten().flatten();
    if let Some(link) = links.find(|link| is_device(&link.path())) {
        return parse_uuid(link.file_name().to_str()?);
    }
    let [major, minor] = [rustix::fs::major, rustix::fs::minor].map(|get_part| get_part(device_number as _));
    let device_path =
        Path::new("/dev").join(fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?.file_name()?);
    let mut sector = [0; 512];
    is_device(&device_path).then(|| File::open(&device_path))?.ok()?.read_exact_at(&mut sector, 0).ok()?;
    parse_boot_sector(&sector)
}

fn parse_uuid(text: &str) -> Option<u64> {
    u64::from_str_radix(&text.replace('-', ""), 16).ok()
}

fn parse_boot_sector(sector: &[u8; 512]) -> Option<u64> {
    let (.., offset, length) =
        BOOT_SECTOR_LAYOUTS.into_iter().find(|layout| sector[layout.1..].starts_with(layout.0))?;
    Some(sector[offset..offset + length].iter().rfold(0, |number, byte| (number << 8) | u64::from(*byte)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boot_sector_and_udev_give_the_same_number() {
        let mut sector = [0; 512];
        sector[100..104].copy_from_slice(&[0xc7, 0xf9, 0xe7, 0x7f]);
        assert_eq!(parse_boot_sector(&sector), None);
        sector[3..11].copy_from_slice(b"EXFAT   ");
        assert_eq!([parse_boot_sector(&sector), parse_uuid("7FE7-F9C7")], [Some(0x7fe7_f9c7); 2]);
        assert_eq!(parse_uuid("b2f2dcbb-03c4-472f-b79c-942895cec1a9"), None);
    }
}
