//! Excludes the other writers of a chain file, also those on other machines, which `flock` does not reach.
//!
//! The lock is a directory that contains its owner's staged chain files. Replacing the chain is a rename out of that
//! directory, so it fails once a waiter has broken the lock. A crashed or suspended owner therefore costs only time.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use reelswarm_store::{allow_missing, sync_parent_directory};

use super::CHAIN_FILE_NAME;

const LOCK_NAME: &str = ".reelswarm-lock";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A new history first gets an empty chain.
const MAX_REPLACEMENT_COUNT: usize = 2;
/// A rename that fails this often in a row while nobody has the lock has another cause.
const MAX_UNCONTENDED_ATTEMPT_COUNT: usize = 100;

pub(super) struct ChainLock {
    directory: PathBuf,
    /// The files in `directory` that have not replaced the chain yet.
    staged_paths: Vec<PathBuf>,
}

impl ChainLock {
    /// Breaks a lock that has not changed for `stale_timeout`.
    pub fn acquire(history_directory: &Path, stale_timeout: Duration) -> io::Result<Self> {
        let owner_name = format!("{:032x}", rand::random::<u128>());
        let names = Vec::from_iter((0..MAX_REPLACEMENT_COUNT).map(|index| format!("{owner_name}.{index}")));
        let build_lock = |directory: PathBuf| Self {
            staged_paths: names.iter().map(|name| directory.join(name)).collect(),
            directory,
        };
        let candidate = build_lock(history_directory.join(format!("{LOCK_NAME}-{owner_name}")));
        fs::create_dir(&candidate.directory)?;
        // Every user who can write the history can then break the lock. A volume without modes needs no change.
        let _ = fs::set_permissions(&candidate.directory, fs::metadata(history_directory)?.permissions());
        candidate.staged_paths.iter().try_for_each(|path| File::create_new(path).map(drop))?;

        let directory = history_directory.join(LOCK_NAME);
        let (mut owner_paths, mut change_time, mut uncontended_count) = (Vec::new(), Instant::now(), 0);
        while let Err(error) = fs::rename(&candidate.directory, &directory) {
            let actual_paths = list_owner_paths(&directory)?;
            uncontended_count = if actual_paths.is_empty() { uncontended_count + 1 } else { 0 };
            if uncontended_count == MAX_UNCONTENDED_ATTEMPT_COUNT {
                return Err(error);
            } else if actual_paths != owner_paths {
                (owner_paths, change_time) = (actual_paths, Instant::now());
            } else if change_time.elapsed() >= stale_timeout {
                owner_paths.iter().try_for_each(|path| allow_missing(fs::remove_file(path)).map(drop))?;
            }
            // It succeeds only for an empty directory, which SMB does not replace.
            let _ = fs::remove_dir(&directory);
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(build_lock(directory))
    }

    pub fn is_broken(&self) -> bool {
        self.staged_paths.iter().any(|path| matches!(allow_missing(File::open(path)), Ok(None)))
    }

    /// Succeeds at most twice for one lock.
    pub fn replace_chain(&mut self, content: &str) -> io::Result<()> {
        let staged_path = self.staged_paths.last().expect("a generation replaces the chain at most twice");
        let mut file = File::options().write(true).open(staged_path)?;
        file.write_all(content.as_bytes()).and_then(|()| reelswarm_sys::sync_file(&file))?;
        reelswarm_sys::close_file(file)?;
        let chain_path = self.directory.with_file_name(CHAIN_FILE_NAME);
        reelswarm_sys::rename(staged_path, &chain_path)?;
        self.staged_paths.pop();
        sync_parent_directory(&chain_path)
    }
}

impl Drop for ChainLock {
    /// The next writer breaks a lock that this fails to remove.
    fn drop(&mut self) {
        self.staged_paths.iter().for_each(|path| drop(fs::remove_file(path)));
        let _ = fs::remove_dir(&self.directory);
    }
}

/// A share can contain a symbolic link with the name of the lock, whose target must not be emptied.
fn list_owner_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let list_paths = || match fs::symlink_metadata(directory)?.is_dir() {
        true => fs::read_dir(directory)?.map(|entry| entry.map(|entry| entry.path())).collect(),
        false => Err(io::Error::other(format!("{directory:?} is not a directory; move it away"))),
    };
    allow_missing(list_paths()).map(Option::unwrap_or_default)
}
