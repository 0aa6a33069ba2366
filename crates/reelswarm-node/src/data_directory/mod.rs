//! The layout of a data directory, its lock, and durable writes of its small files.
//!
//! `docs/formats/data-directory.md` specifies the contents.

mod contacts;
mod daemon_wait;
mod damaged_records;
mod identity;
mod json_record;
mod keychain;
mod record;
mod restore;
mod root_key;
mod store_volume;

mod volume;

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use reelswarm_store::{allow_missing, create_file, replace_file, sync_parent_directory};

pub(crate) use self::contacts::{ContactSelector, EntryList, list_credentials, load_contacts, save_contacts};
pub(crate) use self::daemon_wait::{WaitNotice, find_daemon_wait, wait_for_identity};
pub(crate) use self::damaged_records::describe_damaged_records;
pub(crate) use self::identity::{DeviceIdentity, StoredIdentity};
pub(crate) use self::json_record::{
    decode_json_records, decode_line, encode_json_record, list_record_paths, load_json_record,
};
pub(crate) use self::keychain::{StorageKeyRecord, load_storage_key, save_storage_key};
pub(crate) use self::record::Record;
#[cfg(test)]
pub(crate) use self::record::fuzz_record;
pub(crate) use self::restore::{
    ChangeTime, CommitCounter, DatabaseGeneration, RestoreGeneration, RestoreReport, TokenMarker, detect_restore,
    get_change_time, record_origin,
};
pub(crate) use self::root_key::{encode_root_key, open_root_key, read_group_root_key, read_key_file, read_root_key};
pub(crate) use self::store_volume::{check_store_volume, record_store_volume};
pub use self::volume::{ExpectedVolume, VolumeIdentity};
pub(crate) use self::volume::{
    VOLUME_POLL_INTERVAL, check_inner_volumes, check_same_volume, check_volume, is_data_volume,
};
use crate::error::{ErrorKind, NodeError};

/// Only the owner may enter the directory, which also protects the API socket inside it.
const DIRECTORY_MODE: u32 = 0o700;
pub(crate) const FILE_MODE: u32 = 0o600;

/// The directory that holds one device of one group.
#[derive(Clone, Debug)]
pub struct DataDirectory(PathBuf);

/// Excludes other daemons and setup commands from a data directory until it is dropped or the process ends.
#[derive(Debug)]
pub(crate) struct DirectoryLock {
    _file: File,
}

impl DataDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn config_path(&self) -> PathBuf {
        self.0.join("config.toml")
    }

    pub fn socket_path(&self) -> PathBuf {
        self.0.join("api.sock")
    }

    pub(crate) fn identity_path(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub(crate) fn setup_seed_path(&self) -> PathBuf {
        self.0.join("setup-seed")
    }

    /// The default of `daemon --enrollment-file`.
    pub fn enrollment_token_path(&self) -> PathBuf {
        self.0.join("enrollment-token")
    }

    pub(crate) fn enrolled_site_path(&self) -> PathBuf {
        self.0.join("enrolled-site")
    }

    pub(crate) fn wait_notice_path(&self) -> PathBuf {
        self.0.join("daemon-wait")
    }

    pub(crate) fn root_key_path(&self) -> PathBuf {
        self.0.join("root.key")
    }

    pub(crate) fn lock_path(&self) -> PathBuf {
        self.0.join("lock")
    }

    pub(crate) fn learned_link_path(&self) -> PathBuf {
        self.0.join("learned-link")
    }

    pub(crate) fn contacts_path(&self) -> PathBuf {
        self.0.join("contacts")
    }

    pub(crate) fn commit_count_path(&self) -> PathBuf {
        self.0.join("commit-count")
    }

    pub(crate) fn stagings_path(&self) -> PathBuf {
        self.0.join("stagings")
    }

    pub(crate) fn store_volume_path(&self) -> PathBuf {
        self.0.join("store-volume")
    }

    pub(crate) fn tokens_path(&self) -> PathBuf {
        self.0.join("tokens")
    }

    pub(crate) fn database_path(&self) -> PathBuf {
        self.0.join("entries.redb")
    }

    /// Creates the directory if it is missing, and restricts it to its owner.
    pub(crate) fn create(&self) -> Result<(), NodeError> {
        create_private_directory(&self.0).map_err(describe_io_error("create the data directory", &self.0))
    }

    pub(crate) fn lock(&self) -> Result<DirectoryLock, NodeError> {
        let lock_path = self.lock_path();
        let file = OpenOptions::new().create(true).truncate(false).write(true).mode(FILE_MODE).open(&lock_path);
        let file = file.map_err(describe_io_error("open", &lock_path))?;
        match file.try_lock() {
            Ok(()) => Ok(DirectoryLock { _file: file }),
            Err(TryLockError::WouldBlock) => Err(NodeError::new(
                ErrorKind::Other,
                format!("another reelswarm process is already running on the data directory {}", self.0.display()),
            )),
            Err(TryLockError::Error(error)) => Err(describe_io_error("lock", &lock_path)(error)),
        }
    }
}

/// Returns a `map_err` argument that reports "cannot `action` `path`" with the cause.
pub(crate) fn describe_io_error(action: &str, path: &Path) -> impl FnOnce(io::Error) -> NodeError {
    move |error| NodeError::from_io(format!("cannot {action} {}", path.display()), error)
}

/// Creates `path` and its parents, restricts `path` to its owner, and makes its directory entry durable.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path)?;
    fs::set_permissions(path, Permissions::from_mode(DIRECTORY_MODE))?;
    sync_parent_directory(path)
}

/// Atomically and durably replaces `path` with a file that only the owner can read.
pub(crate) fn replace_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file(path, content, FILE_MODE)
}

/// As [`replace_private_file`], but fails with [`io::ErrorKind::AlreadyExists`] if `path` exists.
pub(crate) fn create_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    create_file(path, content, FILE_MODE)
}

/// Returns the content of `path`, or `None` if it does not exist.
pub(crate) fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, NodeError> {
    allow_missing(fs::read(path)).map_err(describe_io_error("read", path))
}
