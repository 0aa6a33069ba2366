//! Opens files safely, and writes or deletes small ones atomically and durably.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use reelswarm_crypto::ShareKind;
use reelswarm_sys::allow_unsupported;
use rustix::fs::{Mode, OFlags};
use tempfile::TempPath;

use crate::error::{IoContext, Result};

pub(crate) fn open_private_file(path: &Path, should_create: bool) -> io::Result<File> {
    File::options().read(true).write(true).create(should_create).truncate(false).mode(0o600).open(path)
}

/// Fails if `path` exists.
pub(crate) fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// `O_NONBLOCK` and `O_NOFOLLOW` cover a regular file that was replaced by a FIFO or a link after its inspection.
pub fn open_for_reading(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Makes the next reads of the synced `file` come from its volume.
pub(crate) fn bypass_page_cache(file: &File) {
    // It fails only on macOS, for a file that cannot be mapped and therefore has no cached pages.
    let _ = reelswarm_sys::evict_cached_pages(file);
}

/// Writes `path`, whether or not it exists. The umask applies to `mode`.
pub fn replace_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    stage_file(path, content, mode)?.persist(path)?;
    sync_parent_directory(path)
}

/// As [`replace_file`], but fails with [`io::ErrorKind::AlreadyExists`] if `path` exists. On a volume
/// without an atomic no-replace operation, a crash can leave it empty.
pub fn create_file(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    let staged_path = stage_file(path, content, mode)?;
    if !move_without_replacing(ShareKind::File, &staged_path, path, || Ok(()))? {
        create_private_file(path)?;
        reelswarm_sys::rename(&staged_path, path).inspect_err(|_| drop(std::fs::remove_file(path)))?;
    }
    drop(staged_path);
    sync_parent_directory(path)
}

/// Gives `source` the name `destination` atomically, or fails with `EEXIST`. A file may also keep its first name, but
/// only after `prepare_link` has succeeded. Returns `false` if the volume has no such operation.
pub(crate) fn move_without_replacing(
    kind: ShareKind,
    source: &Path,
    destination: &Path,
    prepare_link: impl FnOnce() -> io::Result<()>,
) -> io::Result<bool> {
    let is_renamed = allow_unsupported(reelswarm_sys::rename_no_replace(source, destination))?.is_some();
    if is_renamed || kind == ShareKind::Directory {
        return Ok(is_renamed);
    }
    prepare_link()?;
    Ok(allow_unsupported(reelswarm_sys::create_hard_link(source, destination))?.is_some())
}

pub fn delete_file(path: &Path) -> io::Result<()> {
    std::fs::remove_file(path)?;
    sync_parent_directory(path)
}

/// Makes the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> Result<()> {
    let handle = File::open(directory).add_context("open directory", directory)?;
    reelswarm_sys::sync_open_directory(&handle).add_context("sync directory", directory)
}

/// Makes the creation or deletion of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    reelswarm_sys::sync_open_directory(&File::open(get_parent_directory(path))?)
}

/// Returns the total and the free bytes of the volume of `path`.
pub fn read_volume_size(path: &Path) -> Result<(u64, u64)> {
    reelswarm_sys::read_volume_size(path).add_context("read the free space of", path)
}

/// Closes the file, because an SMB server may refuse to rename an open one.
fn stage_file(path: &Path, content: &[u8], mode: u32) -> io::Result<TempPath> {
    let permissions = Permissions::from_mode(mode);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(get_parent_directory(path))?;
    file.write_all(content)?;
    reelswarm_sys::sync_file(file.as_file())?;
    let (file, staged_path) = file.into_parts();
    reelswarm_sys::close_file(file).map(|()| staged_path)
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
