//! Named staging: a hidden directory beside the output path, for directories and for volumes without unnamed files.
//!
//! Its owner holds a file lock, which the kernel releases after a crash. Unlocked staging is removed when the piece
//! store that registered it is opened, and when another output is staged in the same directory. Cleanup ignores
//! errors, because the next attempt repeats it.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use reelswarm_crypto::ShareKind;

use crate::error::{IoContext, Result, StoreError};
use crate::platform;

const STAGING_PREFIX: &str = ".reelswarm-staging-";
const LOCK_NAME: &str = "lock";
const CONTENT_NAME: &str = "content";

type PublishFunction = fn(&Path, &Path) -> io::Result<()>;

pub(super) struct StagingDirectory {
    path: PathBuf,
    record_path: Option<PathBuf>,
    lock_file: Option<File>,
    publish_function: PublishFunction,
}

impl StagingDirectory {
    pub fn create(parent_directory: &Path, kind: ShareKind, registry_directory: Option<&Path>) -> Result<Self> {
        for path in list_staging_paths(parent_directory).filter(|path| is_unlocked(path)) {
            let _ = remove_staging(&path);
        }
        let name = format!("{STAGING_PREFIX}{:032x}", rand::random::<u128>());
        let mut staging = Self {
            path: parent_directory.join(&name),
            record_path: registry_directory.map(|directory| directory.join(format!("{name}.path"))),
            lock_file: None,
            publish_function: platform::rename_no_replace,
        };
        if let Some((record_path, registry_directory)) = staging.record_path.as_ref().zip(registry_directory) {
            write_record(record_path, &staging.path).add_context("write", record_path)?;
            platform::sync_directory(registry_directory)?;
        }
        if !staging.initialize_directory(kind).add_context("create a staging directory in", parent_directory)? {
            return Err(StoreError::AtomicPublishUnsupported { path: parent_directory.to_owned() });
        }
        Ok(staging)
    }

    pub fn content_path(&self) -> PathBuf {
        self.path.join(CONTENT_NAME)
    }

    /// Fails with `EEXIST` if `output_path` exists.
    pub fn publish_content(&self, output_path: &Path) -> io::Result<()> {
        (self.publish_function)(&self.content_path(), output_path)
    }

    /// Creates and locks the directory. Returns whether the volume has an atomic no-replace operation for `kind`.
    fn initialize_directory(&mut self, kind: ShareKind) -> io::Result<bool> {
        DirBuilder::new().mode(0o700).create(&self.path)?;
        // The lock file gets its name only once it is locked, so no other process sees live staging as unlocked.
        // On a volume without locks it never gets that name, and only the registry leads to its cleanup.
        let pending_lock_path = self.path.join("pending-lock");
        if self.lock_file.insert(File::create_new(&pending_lock_path)?).try_lock().is_ok() {
            fs::rename(&pending_lock_path, self.path.join(LOCK_NAME))?;
        }

        let probe_path = self.path.join("probe");
        File::create_new(&probe_path)?;
        let candidates: &[PublishFunction] = match kind {
            ShareKind::File => &[platform::rename_no_replace, platform::create_hard_link],
            ShareKind::Directory => &[platform::rename_no_replace],
        };
        for &publish_function in candidates {
            if platform::allow_unsupported(publish_function(&probe_path, &self.path.join("probe-result")))?.is_some() {
                self.publish_function = publish_function;
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        self.lock_file = None;
        remove_staging_and_record(&self.path, self.record_path.as_deref());
    }
}

/// Removes the staging that a crashed process recorded in `registry_directory`.
pub(crate) fn remove_registered_staging(registry_directory: &Path) {
    for record_path in list_staging_paths(registry_directory) {
        let Ok(record) = fs::read(&record_path) else { continue };
        let path = PathBuf::from(OsString::from_vec(record));
        // A torn record may name an ancestor of the staging directory, which must never be removed.
        if path.file_name() != record_path.file_stem() {
            let _ = fs::remove_file(&record_path);
        } else if is_unlocked(&path) || !path.join(LOCK_NAME).exists() {
            remove_staging_and_record(&path, Some(&record_path));
        }
    }
}

fn write_record(record_path: &Path, staging_path: &Path) -> io::Result<()> {
    let mut file = File::create_new(record_path)?;
    file.write_all(staging_path.as_os_str().as_bytes())?;
    platform::flush_file(&file)
}

/// Keeps the record while the parent of `path` is missing, because its volume may be reconnected.
fn remove_staging_and_record(path: &Path, record_path: Option<&Path>) {
    let is_removed = remove_staging(path).is_ok() || (!path.exists() && path.parent().is_some_and(Path::exists));
    if is_removed && let Some(record_path) = record_path {
        let _ = fs::remove_file(record_path);
    }
}

fn remove_staging(path: &Path) -> io::Result<()> {
    if !fs::symlink_metadata(path)?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    // Where locks do not reach other hosts the owner may be alive. The rename keeps it from publishing a partial tree.
    let _ = fs::rename(path.join(CONTENT_NAME), path.join("discarded"));
    fs::remove_dir_all(path)
}

fn is_unlocked(path: &Path) -> bool {
    File::options().read(true).write(true).open(path.join(LOCK_NAME)).is_ok_and(|file| file.try_lock().is_ok())
}

fn list_staging_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().map_while(io::Result::ok);
    entries
        .filter(|entry| entry.file_name().as_bytes().starts_with(STAGING_PREFIX.as_bytes()))
        .map(|entry| entry.path())
}
