//! Counts the commits of the entry database, inside it and in a file, to detect a restore that skips the identity file.
//!
//! Invariant: the file gets a count only after the database has stored that count durably. A crash or a power loss can
//! therefore leave the file behind, damaged or missing, but never ahead, and the file needs no sync.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use reelswarm_store::{DatabaseBatch, DatabaseError, EntryDatabase, LocalRecord};
use serde::{Deserialize, Serialize};

use crate::data_directory::FILE_MODE;
use crate::data_directory::record::Record;

const RECORD_KEY: &[u8] = b"commit-count";
/// A write sets the ctime and the mtime together, but not every file system reads its clock only once for both.
const MAX_TIMESTAMP_DIFFERENCE_SECONDS: u64 = 1;

/// Little-endian. The length is fixed, so that a write replaces all of the previous record.
#[derive(Serialize, Deserialize)]
struct CommitCount([u8; 8]);

impl Record for CommitCount {
    const TYPE_NAME: &'static str = "commit-count";
}

pub(crate) struct CommitCounter {
    /// `None` if it cannot be opened, as on a full volume.
    file: Option<File>,
    commit_count: u64,
}

impl CommitCounter {
    /// Also returns whether the database or the file at `path` comes from a backup. The next commit erases that evidence.
    pub fn open(path: &Path, local_records: &[LocalRecord]) -> (Self, bool) {
        let record = local_records.iter().find(|(key, _)| key == RECORD_KEY);
        let database_count = record.map_or(0, |(_, value)| decode_count(value));
        match open_counter_file(path) {
            Ok((file, file_count, is_file_restored)) => {
                // A database without local records is a rebuilt one, which the replica detects by itself.
                let is_database_behind = database_count < file_count && !local_records.is_empty();
                let counter = Self { file: Some(file), commit_count: database_count.max(file_count) };
                (counter, is_database_behind || is_file_restored)
            }
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot detect a restore of the entry database");
                (Self { file: None, commit_count: database_count }, false)
            }
        }
    }

    /// Blocks.
    pub fn commit_batch(&mut self, database: &EntryDatabase, mut batch: DatabaseBatch) -> Result<(), DatabaseError> {
        self.commit_count += 1;
        let record = encode_count(self.commit_count);
        batch.local_records.push((RECORD_KEY.to_vec(), Some(record.clone())));
        database.commit_batch(&batch)?;
        if let Some(Err(error)) = self.file.as_ref().map(|file| file.write_all_at(&record, 0)) {
            tracing::debug!(%error, "cannot write the commit count");
        }
        Ok(())
    }

    /// Equalizes the ctime and the mtime, which a backup program that resets access times has separated. Blocks.
    pub fn reset_timestamps(&self) -> io::Result<()> {
        match &self.file {
            Some(file) if has_foreign_change(&file.metadata()?) => file.set_modified(SystemTime::now()),
            _ => Ok(()),
        }
    }
}

fn has_foreign_change(metadata: &Metadata) -> bool {
    metadata.ctime().abs_diff(metadata.mtime()) > MAX_TIMESTAMP_DIFFERENCE_SECONDS
}

/// Returns the file, its count, and whether a program has restored it with its mtime, as `rsync -a` does.
fn open_counter_file(path: &Path) -> io::Result<(File, u64, bool)> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(FILE_MODE).open(path)?;
    let (metadata, mut record) = (file.metadata()?, encode_count(0));
    let file_count = file.read_exact_at(&mut record, 0).map_or(0, |()| decode_count(&record));
    Ok((file, file_count, has_foreign_change(&metadata) && file_count > 0))
}

fn encode_count(commit_count: u64) -> Vec<u8> {
    CommitCount(commit_count.to_le_bytes()).encode()
}

/// Returns 0 for a damaged record.
fn decode_count(record: &[u8]) -> u64 {
    CommitCount::decode(record).map_or(0, |count| u64::from_le_bytes(count.0))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use super::*;

    /// Opens the counter as a start does, commits once, and returns whether that start detected a restore.
    fn start_and_commit(database_path: &Path, counter_path: &Path) -> bool {
        let database = EntryDatabase::open(database_path).unwrap();
        let (mut counter, is_restored) = CommitCounter::open(counter_path, &database.load_local_records().unwrap());
        counter.commit_batch(&database, DatabaseBatch::default()).unwrap();
        is_restored
    }

    #[test]
    fn power_loss_is_no_restore_whatever_remains_of_the_file() {
        let root = tempfile::tempdir().unwrap();
        let [database_path, counter_path] = ["database", "counter"].map(|name| root.path().join(name));
        (0..3).for_each(|_| assert!(!start_and_commit(&database_path, &counter_path)));
        let (earlier, later) = (encode_count(1), fs::read(&counter_path).unwrap());
        for length in 0..=later.len() {
            for content in [[&later[..length], &earlier[length..]].concat(), later[..length].to_vec(), vec![0; length]]
            {
                fs::write(&counter_path, &content).unwrap();
                assert!(!start_and_commit(&database_path, &counter_path), "content={content:?}");
            }
        }
        fs::remove_file(&counter_path).unwrap();
        assert!(!start_and_commit(&database_path, &counter_path));
    }

    #[test]
    fn each_restore_is_detected_once_also_after_a_rebuild() {
        let root = tempfile::tempdir().unwrap();
        let [database_path, counter_path, backup_path] =
            ["database", "counter", "backup"].map(|name| root.path().join(name));
        let detect_restore = || start_and_commit(&database_path, &counter_path);
        (0..3).for_each(|_| assert!(!detect_restore()));
        fs::rename(&database_path, &backup_path).unwrap();
        assert!(!detect_restore());
        for _ in 0..2 {
            fs::copy(&backup_path, &database_path).unwrap();
            assert_eq!([detect_restore(), detect_restore()], [true, false]);
        }
        File::open(&counter_path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        assert_eq!([detect_restore(), detect_restore()], [true, false]);
    }
}
