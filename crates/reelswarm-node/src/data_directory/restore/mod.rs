//! Detects that the data directory, or its entry database alone, was restored from a backup or copied.
//!
//! No program can set a ctime, and only `keys` rewrites the identity file, which it records. Its ctime is therefore the directory's
//! [`RestoreGeneration`]. [`detect_restore`] determines it once for each start. A component whose state must not go back
//! in time stores the generation beside that state, and compares the two when it loads the state.

mod commit_counter;
mod token_marker;

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use reelswarm_store::{DatabaseBatch, LocalRecord};
use serde::{Deserialize, Serialize};

pub(crate) use self::commit_counter::CommitCounter;
pub(crate) use self::token_marker::TokenMarker;
use super::{DataDirectory, Record, describe_io_error, read_optional_file, record_store_volume, replace_private_file};
use crate::error::NodeError;

const DATABASE_RECORD_KEY: &[u8] = b"identity-change-time";
const REWRITE_FILE_NAME: &str = "identity-rewrite";

/// Seconds and nanoseconds.
pub(crate) type ChangeTime = (i64, i64);

pub(crate) fn get_change_time(metadata: &Metadata) -> ChangeTime {
    (metadata.ctime(), metadata.ctime_nsec())
}

/// Has another value after each restore or copy of the data directory. The values have no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct RestoreGeneration(ChangeTime);

impl RestoreGeneration {
    /// Blocks.
    pub fn read(directory: &DataDirectory) -> Result<Self, NodeError> {
        let change_time = read_identity_change_time(directory)?;
        let content = read_optional_file(&directory.path().join(REWRITE_FILE_NAME))?;
        Ok(match content.and_then(|content| RewriteRecord::decode(&content).ok()) {
            Some(record) if record.change_time == change_time => record.generation,
            _ => Self(change_time),
        })
    }

    /// Keeps this generation although the identity file was just replaced. A crash in between counts as a restore.
    pub(super) fn continue_after_rewrite(self, directory: &DataDirectory) -> Result<(), NodeError> {
        let record = RewriteRecord { change_time: read_identity_change_time(directory)?, generation: self };
        let path = directory.path().join(REWRITE_FILE_NAME);
        replace_private_file(&path, &record.encode()).map_err(describe_io_error("write", &path))
    }

    /// Durably starts a generation, as a restore of the identity file would.
    fn advance(directory: &DataDirectory) -> Result<(), NodeError> {
        let path = directory.identity_path();
        File::open(&path)
            .and_then(|file| file.set_modified(SystemTime::now()).and_then(|()| file.sync_all()))
            .map_err(describe_io_error("update the times of", &path))
    }

    /// Returns the batch after which the database counts as [`DatabaseGeneration::Current`].
    pub fn build_batch(self) -> DatabaseBatch {
        let local_records = vec![(DATABASE_RECORD_KEY.to_vec(), Some(DatabaseRecord(self).encode()))];
        DatabaseBatch { local_records, ..DatabaseBatch::default() }
    }
}

fn read_identity_change_time(directory: &DataDirectory) -> Result<ChangeTime, NodeError> {
    let path = directory.identity_path();
    Ok(get_change_time(&path.metadata().map_err(describe_io_error("inspect", &path))?))
}

/// The identity file with `change_time` is a rewrite, and belongs to `generation`.
#[derive(Serialize, Deserialize)]
struct RewriteRecord {
    change_time: ChangeTime,
    generation: RestoreGeneration,
}

impl Record for RewriteRecord {
    const TYPE_NAME: &'static str = REWRITE_FILE_NAME;
}

/// The generation in which the device was set up.
#[derive(Serialize, Deserialize)]
struct OriginRecord(RestoreGeneration);

impl Record for OriginRecord {
    const TYPE_NAME: &'static str = "origin";
}

/// The latest generation in which the database was reconciled with another device.
#[derive(Serialize, Deserialize)]
struct DatabaseRecord(RestoreGeneration);

impl Record for DatabaseRecord {
    const TYPE_NAME: &'static str = "verified-change-time";
}

/// The generation in which the entry database was last reconciled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DatabaseGeneration {
    Current,
    /// The database has no record of one, so it may or may not come from a backup.
    Unknown,
    Earlier,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RestoreReport {
    pub generation: RestoreGeneration,
    /// The data directory was restored or copied at some time since its setup.
    pub was_ever_restored: bool,
    pub database_generation: DatabaseGeneration,
}

/// Call it once for each start, before any commit of the database that has `local_records`. Blocks.
pub(crate) fn detect_restore(
    directory: &DataDirectory,
    store_path: &Path,
    local_records: &[LocalRecord],
) -> Result<(RestoreReport, CommitCounter), NodeError> {
    let (counter, is_database_restored) = CommitCounter::open(&directory.commit_count_path(), local_records);
    if is_database_restored {
        tracing::warn!("the entry database was restored from a backup");
        match RestoreGeneration::advance(directory) {
            // With the previous generation in its record, the next start would accept another drive for the store.
            Ok(()) => record_store_volume(directory, store_path)?,
            Err(error) => tracing::warn!(%error, "cannot record the restore"),
        }
    }
    let generation = RestoreGeneration::read(directory)?;
    let database_generation = match local_records.iter().find(|(key, _)| key == DATABASE_RECORD_KEY) {
        None => DatabaseGeneration::Unknown,
        Some((_, value)) if *value == DatabaseRecord(generation).encode() => DatabaseGeneration::Current,
        Some(_) => DatabaseGeneration::Earlier,
    };
    let was_ever_restored = record_origin(directory).is_some_and(|origin| origin != generation);
    Ok((RestoreReport { generation, was_ever_restored, database_generation }, counter))
}

/// Records the present generation as that of the setup, unless one is recorded. Returns the recorded one.
pub(crate) fn record_origin(directory: &DataDirectory) -> Option<RestoreGeneration> {
    let path = directory.path().join("origin");
    let ensure_record = || {
        if let Some(record) = read_optional_file(&path)?.and_then(|content| OriginRecord::decode(&content).ok()) {
            return Ok(record.0);
        }
        let generation = RestoreGeneration::read(directory)?;
        replace_private_file(&path, &OriginRecord(generation).encode()).map_err(describe_io_error("write", &path))?;
        Ok::<_, NodeError>(generation)
    };
    ensure_record().inspect_err(|error| tracing::warn!(%error, "cannot detect a restore")).ok()
}
