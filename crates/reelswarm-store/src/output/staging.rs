//! The hidden directory beside an output path in which the output is staged, and the move of its content to that path.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use reelswarm_crypto::ShareKind;

use crate::error::allow_missing;
use crate::file_io::{create_private_file, move_without_replacing};

pub(crate) const STAGING_PREFIX: &str = ".reelswarm-staging-";
const CONTENT_NAME: &str = "content";
/// Exists while the output path may be a reservation of this staging.
const RESERVATION_MARKER_NAME: &str = "reserving";
/// A reservation is created right after its marker. FAT rounds times to 2 s.
const MAX_RESERVATION_DELAY_SECONDS: u64 = 4;

#[derive(Clone)]
pub(crate) struct StagingDirectory(pub PathBuf);

impl StagingDirectory {
    pub fn create(&self) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(&self.0)
    }

    pub fn content_path(&self) -> PathBuf {
        self.0.join(CONTENT_NAME)
    }

    /// If the user has renamed an ancestor of this directory, returns its present path.
    pub fn follow_rename(self) -> Self {
        let find_directory = || {
            let missing_path = self.0.parent()?.ancestors().take_while(|path| !path.exists()).last()?;
            let (siblings, remainder) =
                (fs::read_dir(missing_path.parent()?).ok()?, self.0.strip_prefix(missing_path).ok()?);
            siblings.map_while(Result::ok).map(|sibling| sibling.path().join(remainder)).find(|path| path.is_dir())
        };
        find_directory().map_or(self, Self)
    }

    /// Fails with `EEXIST` if `output_path` exists.
    pub fn publish_content(&self, kind: ShareKind, output_path: &Path) -> io::Result<()> {
        if move_without_replacing(kind, &self.content_path(), output_path)? {
            return Ok(());
        }
        self.rename_over_reservation(kind, output_path)
    }

    /// The last resort of invariant I9, for a volume without an atomic no-replace operation.
    fn rename_over_reservation(&self, kind: ShareKind, output_path: &Path) -> io::Result<()> {
        if allow_missing(fs::symlink_metadata(output_path))?.is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let marker_path = self.0.join(RESERVATION_MARKER_NAME);
        File::create(&marker_path).and_then(|marker| reelswarm_sys::sync_file(&marker))?;
        let result = reserve_path(kind, output_path).and_then(|reservation| {
            let is_own = || is_empty(output_path, |actual| actual.ino() == reservation.ino());
            if !is_own() {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            reelswarm_sys::rename(&self.content_path(), output_path).map_err(|error| match is_own() {
                true => remove_empty(output_path).err().unwrap_or(error),
                false => io::ErrorKind::AlreadyExists.into(),
            })
        });
        let _ = fs::remove_file(marker_path);
        result
    }

    /// Removes the reservation that a crash has left at `output_path`. The volume's clock has set both times.
    pub fn release_reservation(&self, output_path: &Path) -> io::Result<()> {
        let marker_path = self.0.join(RESERVATION_MARKER_NAME);
        let Some(marker) = allow_missing(fs::symlink_metadata(&marker_path))? else { return Ok(()) };
        let is_own = |actual: &Metadata| actual.mtime().abs_diff(marker.mtime()) <= MAX_RESERVATION_DELAY_SECONDS;
        if self.content_path().exists() && is_empty(output_path, is_own) {
            remove_empty(output_path)?;
        }
        fs::remove_file(marker_path)
    }

    /// Succeeds if the directory is missing.
    pub fn remove(&self) -> io::Result<()> {
        if !allow_missing(fs::symlink_metadata(&self.0))?.is_some_and(|metadata| metadata.is_dir()) {
            return Ok(());
        }
        // A clone of this device may still write there. The rename keeps it from publishing a partial tree.
        let _ = fs::rename(self.content_path(), self.0.join("discarded"));
        allow_missing(fs::remove_dir_all(&self.0)).map(drop)
    }
}

/// Creates an empty file or directory exclusively. Where the volume has modes, no other user's program can write to it.
fn reserve_path(kind: ShareKind, path: &Path) -> io::Result<Metadata> {
    match kind {
        ShareKind::File => create_private_file(path)?.metadata(),
        ShareKind::Directory => DirBuilder::new().mode(0o700).create(path).and_then(|()| fs::symlink_metadata(path)),
    }
}

fn is_empty(path: &Path, is_own: impl Fn(&Metadata) -> bool) -> bool {
    fs::symlink_metadata(path).is_ok_and(|metadata| {
        is_own(&metadata)
            && match metadata.is_dir() {
                true => fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()),
                false => metadata.is_file() && metadata.len() == 0,
            }
    })
}

fn remove_empty(path: &Path) -> io::Result<()> {
    if path.is_dir() { fs::remove_dir(path) } else { fs::remove_file(path) }
}
