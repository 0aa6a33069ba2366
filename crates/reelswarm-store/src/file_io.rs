//! Opens files safely, and writes or deletes small ones atomically and durably.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use tempfile::NamedTempFile;

use crate::platform;

pub(crate) fn open_private_file(path: &Path, should_create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(should_create).truncate(false).mode(0o600).open(path)
}

/// Fails if `path` exists.
pub(crate) fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// `O_NONBLOCK` and `O_NOFOLLOW` cover a regular file that was replaced by a FIFO or a link after its inspection.
pub(crate) fn open_for_reading(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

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

pub fn delete_file(path: &Path) -> io::Result<()> {
    std::fs::remove_file(path)?;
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
