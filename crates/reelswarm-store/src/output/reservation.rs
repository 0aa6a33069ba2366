//! The empty item that holds an output path on a volume without an atomic no-replace operation.
//!
//! Another program can open a reserved file at any moment before the rename over it. The reservation therefore stays
//! open, and what that program writes to it gets the path back.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Seek};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use reelswarm_crypto::ShareKind;
use reelswarm_sys::LeaseOutcome;
use rustix::fs::{Mode, OFlags};

use crate::file_io::sync_parent_directory;

/// Also lets an `open` finish that had resolved the path before the rename.
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Reservation<'a> {
    path: &'a Path,
    inode: u64,
    /// `None` for a directory, which a rename replaces only while it is empty.
    file: Option<File>,
}

impl<'a> Reservation<'a> {
    /// Fails if `path` exists. Where the volume has modes, no other user's program can write to the reservation.
    pub fn create(kind: ShareKind, path: &'a Path) -> io::Result<Self> {
        if kind == ShareKind::Directory {
            DirBuilder::new().mode(0o700).create(path)?;
            return Ok(Self { path, inode: fs::symlink_metadata(path)?.ino(), file: None });
        }
        // Only a read-only descriptor can probe for writers.
        let flags = OFlags::RDONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::from_raw_mode(0o600))?);
        Ok(Self { path, inode: file.metadata()?.ino(), file: Some(file) })
    }

    /// Moves `content_path` to the reserved path. Fails with `EEXIST` if another program has used that path.
    pub fn replace_with(mut self, content_path: &Path) -> io::Result<()> {
        loop {
            if !self.is_unused() {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            let Err(error) = reelswarm_sys::rename(content_path, self.path) else { break };
            // An SMB server refuses to replace an open file, so the second attempt runs without the descriptor.
            if !self.is_unused() {
                return Err(io::ErrorKind::AlreadyExists.into());
            } else if self.file.take().is_none() {
                return remove_empty(self.path).and(Err(error));
            }
        }
        let Some(file) = &self.file else { return Ok(()) };
        std::thread::sleep(WRITER_POLL_INTERVAL);
        if !has_writer(file) && !file.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            return Ok(());
        }
        reelswarm_sys::rename(self.path, content_path)?;
        restore_file(file, self.path).and(Err(io::ErrorKind::AlreadyExists.into()))
    }

    fn is_unused(&self) -> bool {
        !self.file.as_ref().is_some_and(has_writer) && is_empty(self.path, |actual| actual.ino() == self.inode)
    }
}

/// Copies the unlinked `source` to the new file `path`, and repeats that once its writer has closed it.
fn restore_file(mut source: &File, path: &Path) -> io::Result<()> {
    let mut target = File::create_new(path)?;
    loop {
        let had_writer = has_writer(source);
        source.rewind().and_then(|()| target.rewind())?;
        let size_bytes = io::copy(&mut source, &mut target)?;
        target.set_len(size_bytes).and_then(|()| reelswarm_sys::sync_file(&target))?;
        sync_parent_directory(path)?;
        if !had_writer && source.metadata()?.len() <= size_bytes {
            return reelswarm_sys::close_file(target);
        }
        while has_writer(source) {
            std::thread::sleep(WRITER_POLL_INTERVAL);
        }
    }
}

fn has_writer(file: &File) -> bool {
    reelswarm_sys::probe_lease(file).is_ok_and(|outcome| outcome == LeaseOutcome::Refused)
}

pub(super) fn is_empty(path: &Path, is_own: impl Fn(&Metadata) -> bool) -> bool {
    fs::symlink_metadata(path).is_ok_and(|metadata| {
        is_own(&metadata)
            && match metadata.is_dir() {
                true => fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()),
                false => metadata.is_file() && metadata.len() == 0,
            }
    })
}

pub(super) fn remove_empty(path: &Path) -> io::Result<()> {
    if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
}
