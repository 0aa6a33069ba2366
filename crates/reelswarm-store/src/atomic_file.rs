//! Atomic and durable writes of small files.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::platform;

/// Writes `path`, whether or not it exists. The umask applies to `mode`.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    stage_file(path, content, mode)?.persist(path)?;
    sync_parent_directory(path)
}

/// As [`replace_file`], but fails with [`io::ErrorKind::AlreadyExists`] if `path` exists.
pub fn create_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    stage_file(path, content, mode)?.persist_noclobber(path)?;
    sync_parent_directory(path)
}

/// Makes the creation or deletion of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    platform::sync_open_directory(&File::open(get_parent_directory(path))?)
}

fn stage_file(path: &Path, content: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(mode);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(get_parent_directory(path))?;
    file.write_all(content)?;
    platform::sync_file(file.as_file())?;
    Ok(file)
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
