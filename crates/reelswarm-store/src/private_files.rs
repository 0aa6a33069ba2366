//! Keeps the keys and records of a device out of every share.
//!
//! A data directory is recognized by its files, so that a backup, a second mount and another device's count too.

use std::fs;
use std::path::{Path, PathBuf};

use reelswarm_sys::{MOUNT_NAME, list_named_mounts};

use crate::error::{IoContext, Result, StoreError};
use crate::system_names::matches_any_pattern;

const MARKER_NAMES: [&str; 2] = ["identity", "config.toml"];
/// The items of a data directory that have keys, tokens or the names of local files.
const PRIVATE_NAMES: &[&str] = &[
    "audit",
    "damaged",
    "entries.redb*",
    "identity",
    "jobs",
    "root.key",
    "setup-seed",
    "stagings",
    "store",
    "subscriptions",
    "tokens",
    "watches",
    "web-page.html",
];

/// Fails if `path` is a data directory, or is or lies in one of its private items or a `reelswarm mount`.
pub fn check_not_private(path: &Path) -> Result<()> {
    let path = fs::canonicalize(path).add_context("open", path)?;
    check_no_mount(&list_named_mounts(MOUNT_NAME), |mount_point| path.starts_with(mount_point))?;
    if is_data_directory(&path) {
        return Err(build_refusal(&path));
    }
    path.ancestors().try_for_each(check_item_not_private)
}

/// Fails if the canonical `path` is in or above one of `mount_points`, which are those of `reelswarm mount`.
pub(crate) fn check_apart_from_mounts(path: &Path, mount_points: &[PathBuf]) -> Result<()> {
    check_no_mount(mount_points, |mount_point| path.starts_with(mount_point) || mount_point.starts_with(path))
}

/// Fails if one of `mount_points` passes `is_refused`. A share would give its files to another audience.
fn check_no_mount(mount_points: &[PathBuf], is_refused: impl Fn(&Path) -> bool) -> Result<()> {
    let reason = "it is a mount of the group's files, which are already shared; use `reshare` or `send`";
    let mount_point = mount_points.iter().find(|mount_point| is_refused(mount_point));
    mount_point.map_or(Ok(()), |path| Err(StoreError::UnsupportedSource { path: path.clone(), reason: reason.into() }))
}

/// Makes no system call unless `path` has the name of a private item.
pub(crate) fn check_item_not_private(path: &Path) -> Result<()> {
    let has_private_name = matches_any_pattern(path.file_name().unwrap_or_default().as_encoded_bytes(), PRIVATE_NAMES);
    match path.parent() {
        Some(parent) if has_private_name && is_data_directory(parent) => Err(build_refusal(parent)),
        _ => Ok(()),
    }
}

fn is_data_directory(path: &Path) -> bool {
    MARKER_NAMES.iter().all(|name| path.join(name).is_file())
}

fn build_refusal(data_directory: &Path) -> StoreError {
    let reason = "it is a data directory of reelswarm, which has private keys; keep your files in a separate directory";
    StoreError::UnsupportedSource { path: data_directory.to_owned(), reason: reason.into() }
}
