//! The names of the items that operating systems, file servers and sync clients create beside a user's files.

use std::ffi::OsStr;
use std::path::Path;

/// Recycle bins, snapshots, indexes, and deleted files that are still open. A final `*` matches any suffix.
const EXCLUDED_NAMES: &[&str] = &[
    // macOS
    ".DocumentRevisions-V100*",
    ".fseventsd",
    ".HFS+ Private Directory Data*",
    ".hotfiles.btree",
    ".journal_info_block",
    ".MobileBackups",
    ".PKInstallSandboxManager*",
    ".Spotlight-V100",
    ".TemporaryItems",
    ".Trash",
    ".Trashes",
    // Windows
    "$RECYCLE.BIN",
    "System Volume Information",
    // Linux
    ".fuse_hidden*",
    ".Trash-*",
    "aquota.group",
    "aquota.user",
    "lost+found",
    // NFS, SMB and AFP
    ".afpDeleted*",
    ".AppleDB",
    ".AppleDesktop",
    ".nfs.*",
    ".nfs0*",
    ".recycle",
    ".smbdelete*",
    "@GMT-*",
    "Network Trash Folder",
    "Temporary Items",
    "TheVolumeSettingsFolder",
    // Snapshots of Ceph, NetApp, Btrfs and ZFS
    ".snap",
    ".snapshot",
    ".snapshots",
    ".zfs",
    "~snapshot",
    // Synology
    "#recycle",
    "#snapshot",
    ".SynologyWorkingDirectory",
    "@eaDir",
    "@sharebin",
    "@tmp",
    // QNAP
    ".@__*",
    ".@upload_cache",
    "@Recently-Snapshot",
    "@Recycle",
    // Sync clients, the tables that an earlier release has unpacked, and the unverified output of a fetch
    ".dropbox.cache",
    crate::attributes::TABLE_NAME,
    crate::digests::DIGEST_TABLE_NAME,
    ".reelswarm-staging-*",
    ".stversions",
    // What a crashed writer of a manifest, a subscription and a removed watch have left
    ".reelswarm-lock-*",
    ".reelswarm-output-*",
    ".reelswarm-unwatched-*",
];

/// Written when a user only views or labels something.
const METADATA_NAMES: &[&str] = &[
    "._*",
    ".apdisk",
    ".AppleDouble",
    ".directory",
    ".DS_Store",
    ".localized",
    ".metadata_never_index*",
    ".streams",
    ".VolumeIcon.icns",
    "desktop.ini",
    "ehthumbs.db",
    "ehthumbs_vista.db",
    "Icon\r",
    "Thumbs.db",
    "Thumbs.db:*",
];

/// Whether an item with this name is left out of every share of a directory, with everything below it.
pub(crate) fn is_excluded_name(name: &OsStr) -> bool {
    matches_any_pattern(name.as_encoded_bytes(), EXCLUDED_NAMES)
}

/// Whether `name` is that of a table of a packed directory, which release 3583b36 unpacked like any other file.
pub fn is_table_name(name: &OsStr) -> bool {
    name == crate::attributes::TABLE_NAME || name == crate::digests::DIGEST_TABLE_NAME
}

/// Whether `relative_path` is not the user's own work, so that a change of it is no change of an export. Metadata files
/// are still shared with their directory, because `._NAME` holds the resource fork of `NAME`.
pub fn is_system_path(relative_path: &Path) -> bool {
    relative_path
        .iter()
        .any(|name| is_excluded_name(name) || matches_any_pattern(name.as_encoded_bytes(), METADATA_NAMES))
}

/// Ignores ASCII case. A final `*` in a pattern matches any suffix.
pub(crate) fn matches_any_pattern(name: &[u8], patterns: &[&str]) -> bool {
    patterns.iter().any(|pattern| match pattern.as_bytes() {
        [prefix @ .., b'*'] => name.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix)),
        expected => name.eq_ignore_ascii_case(expected),
    })
}
