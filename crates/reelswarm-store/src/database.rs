//! The crash-safe database of log entries and of this device's local records.
//!
//! Invariant: a batch is stored completely or not at all, and is on stable storage when `commit_batch` succeeds.

use std::fs::OpenOptions;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use reelswarm_log::{EntryId, VerifiedEntry};

use crate::error::is_out_of_space;
use crate::file_io::{open_private_file, sync_parent_directory};

/// The version of the table layout. A database with another version is refused.
const DATABASE_FORMAT_VERSION: u32 = 1;
/// The log is held in memory, so the cache only needs the upper levels of the B-trees.
const CACHE_BYTES: usize = 1 << 20;

const VERSION_TABLE: TableDefinition<(), u32> = TableDefinition::new("format_version");
/// Entries are appended under sequence numbers. Keyed by their random IDs, they would leave the pages half empty, and
/// each transaction of a bulk load would copy most of the file.
const ENTRY_TABLE: TableDefinition<u64, (&[u8; 32], &[u8])> = TableDefinition::new("entries");
const SEQUENCE_TABLE: TableDefinition<&[u8; 32], u64> = TableDefinition::new("entry_sequences");
const LOCAL_TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("local_records");

/// The key and the value of a local record.
pub type LocalRecord = (Vec<u8>, Vec<u8>);

/// The changes of one transaction. Deletions of entries are applied before insertions.
#[derive(Clone, Debug, Default)]
pub struct DatabaseBatch {
    pub inserted_entries: Vec<VerifiedEntry>,
    pub deleted_entries: Vec<EntryId>,
    /// Keys with their new values. `None` deletes the key.
    pub local_records: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error("database {} is open in another process; stop the other daemon of this data directory", .path.display())]
    Locked { path: PathBuf },
    #[error("the volume of database {} is full; free some space on it", .path.display())]
    NoSpace { path: PathBuf },
    #[error(
        "database {} has format version {version}, expected {DATABASE_FORMAT_VERSION}; upgrade reelswarm",
        .path.display()
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error(
        "database {} is corrupted ({reason}); restart the daemon to rebuild it",
        .path.display()
    )]
    Corrupted { path: PathBuf, reason: String },
    #[error("cannot access database {}: {cause}", .path.display())]
    Other { path: PathBuf, cause: Box<redb::Error> },
}

impl DatabaseError {
    fn from_redb(path: &Path, cause: redb::Error) -> Self {
        let path = path.to_owned();
        match cause {
            redb::Error::DatabaseAlreadyOpen => Self::Locked { path },
            redb::Error::Corrupted(reason) => Self::Corrupted { path, reason },
            // No release wrote an older file format.
            error @ redb::Error::UpgradeRequired(_) => Self::Corrupted { path, reason: error.to_string() },
            redb::Error::Io(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
                Self::Corrupted { path, reason: error.to_string() }
            }
            redb::Error::Io(error) if is_out_of_space(&error) => Self::NoSpace { path },
            cause => Self::Other { path, cause: Box::new(cause) },
        }
    }
}

type OpenFunction = Box<dyn Fn(&redb::Builder) -> Result<Database, redb::DatabaseError> + Send + Sync>;

/// All methods block, and run one at a time.
pub struct EntryDatabase {
    path: PathBuf,
    open_handle: OpenFunction,
    /// `None` after an error, because redb refuses every operation after an I/O error until it is reopened.
    handle: Mutex<Option<Database>>,
}

impl EntryDatabase {
    /// Opens the database file at `path`. If it is missing, creates it with access for its owner only.
    pub fn open(path: &Path) -> Result<Self, DatabaseError> {
        create_private_file(path).map_err(|error| DatabaseError::from_redb(path, error.into()))?;
        let file_path = path.to_owned();
        Self::open_with(
            path,
            Box::new(move |builder| {
                // `Builder::create` would silently replace a database that was deleted while the daemon runs.
                let file = OpenOptions::new().read(true).write(true).open(&file_path)?;
                builder.create_with_backend(redb::backends::FileBackend::new(file))
            }),
        )
    }

    fn open_with(path: &Path, open_handle: OpenFunction) -> Result<Self, DatabaseError> {
        let database = Self { path: path.to_owned(), open_handle, handle: Mutex::new(None) };
        match database.run_operation(initialize_tables)? {
            DATABASE_FORMAT_VERSION => Ok(database),
            version => Err(DatabaseError::UnsupportedVersion { path: path.to_owned(), version }),
        }
    }

    /// Stores `batch` atomically and durably. After an error it may or may not be stored, and can be committed again.
    pub fn commit_batch(&self, batch: &DatabaseBatch) -> Result<(), DatabaseError> {
        self.run_operation(|database| {
            let transaction = database.begin_write()?;
            {
                let mut entry_table = transaction.open_table(ENTRY_TABLE)?;
                let mut sequence_table = transaction.open_table(SEQUENCE_TABLE)?;
                let mut deleted_sequences = Vec::new();
                for entry_id in &batch.deleted_entries {
                    deleted_sequences
                        .extend(sequence_table.remove(entry_id.as_bytes())?.map(|sequence| sequence.value()));
                }
                let first_sequence = entry_table.last()?.map_or(0, |(sequence, _)| sequence.value() + 1);
                for (sequence, entry) in (first_sequence..).zip(&batch.inserted_entries) {
                    let entry_id = *entry.id().as_bytes();
                    deleted_sequences.extend(sequence_table.insert(&entry_id, sequence)?.map(|other| other.value()));
                    entry_table.insert(sequence, (&entry_id, entry.as_bytes()))?;
                }
                // In key order, each page passes through the small cache once.
                deleted_sequences.sort_unstable();
                for sequence in deleted_sequences {
                    entry_table.remove(sequence)?;
                }
                let mut local_table = transaction.open_table(LOCAL_TABLE)?;
                for (key, value) in &batch.local_records {
                    match value {
                        Some(value) => local_table.insert(key.as_slice(), value.as_slice())?,
                        None => local_table.remove(key.as_slice())?,
                    };
                }
            }
            Ok(transaction.commit()?)
        })
    }

    /// Calls `visit_entry` with the ID and the encoding of every entry, in the order of insertion.
    pub fn load_entries(&self, mut visit_entry: impl FnMut(&[u8; 32], &[u8])) -> Result<(), DatabaseError> {
        self.run_operation(|database| {
            let table = database.begin_read()?.open_table(ENTRY_TABLE)?;
            for row in table.iter()? {
                let (_, record) = row?;
                let (entry_id, encoding) = record.value();
                visit_entry(entry_id, encoding);
            }
            Ok(())
        })
    }

    /// Returns every local record, in ascending order of key.
    pub fn load_local_records(&self) -> Result<Vec<LocalRecord>, DatabaseError> {
        self.run_operation(|database| {
            let table = database.begin_read()?.open_table(LOCAL_TABLE)?;
            let records =
                table.iter()?.map(|row| row.map(|(key, value)| (key.value().to_vec(), value.value().to_vec())));
            Ok(records.collect::<Result<_, _>>()?)
        })
    }

    fn run_operation<T>(
        &self,
        operation: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, DatabaseError> {
        let convert_error = |error| DatabaseError::from_redb(&self.path, error);
        let mut handle = self.handle.lock();
        let database = match handle.take() {
            Some(database) => database,
            // Signatures are not verified again at load, so the page checksums are the only check of stored entries.
            None => {
                (self.open_handle)(Database::builder().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true))
                    .map_err(|error| convert_error(error.into()))?
            }
        };
        let output = operation(&database).map_err(convert_error)?;
        *handle = Some(database);
        Ok(output)
    }
}

/// Also syncs the parent directory: without that, a power loss can drop the name of a file whose data was synced.
fn create_private_file(path: &Path) -> std::io::Result<()> {
    open_private_file(path, true)?;
    sync_parent_directory(path)
}

/// Creates the tables of a new database, and returns the format version.
fn initialize_tables(database: &Database) -> Result<u32, redb::Error> {
    let transaction = database.begin_write()?;
    let stored_version = transaction.open_table(VERSION_TABLE)?.get(())?.map(|version| version.value());
    if let Some(version) = stored_version {
        transaction.abort()?;
        return Ok(version);
    }
    transaction.open_table(VERSION_TABLE)?.insert((), DATABASE_FORMAT_VERSION)?;
    transaction.open_table(ENTRY_TABLE)?;
    transaction.open_table(SEQUENCE_TABLE)?;
    transaction.open_table(LOCAL_TABLE)?;
    transaction.commit()?;
    Ok(DATABASE_FORMAT_VERSION)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::sync::Arc;

    use redb::{BackendError, StorageBackend};

    use super::*;

    #[derive(Debug, Default)]
    struct Disk {
        bytes: Vec<u8>,
        synced_bytes: Vec<u8>,
        /// Modifications that succeed before the disk reports that it is full.
        remaining_operations: Option<usize>,
    }

    #[derive(Clone, Debug, Default)]
    struct MockBackend(Arc<Mutex<Disk>>);

    impl MockBackend {
        fn open_database(&self) -> EntryDatabase {
            let backend = self.clone();
            let open_handle = move |builder: &redb::Builder| builder.create_with_backend(backend.clone());
            EntryDatabase::open_with(Path::new("mock"), Box::new(open_handle)).unwrap()
        }

        fn copy_synced_state(&self) -> Self {
            let bytes = self.0.lock().synced_bytes.clone();
            Self(Arc::new(Mutex::new(Disk { bytes, ..Disk::default() })))
        }

        fn modify_disk(&self, operation: impl FnOnce(&mut Disk)) -> Result<(), BackendError> {
            let mut disk = self.0.lock();
            if let Some(count) = &mut disk.remaining_operations {
                *count = count.checked_sub(1).ok_or(std::io::Error::from(ErrorKind::StorageFull))?;
            }
            operation(&mut disk);
            Ok(())
        }
    }

    impl StorageBackend for MockBackend {
        fn len(&self) -> Result<u64, BackendError> {
            Ok(self.0.lock().bytes.len() as u64)
        }

        fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
            output.copy_from_slice(&self.0.lock().bytes[offset as usize..][..output.len()]);
            Ok(())
        }

        fn set_len(&self, length: u64) -> Result<(), BackendError> {
            self.modify_disk(|disk| disk.bytes.resize(length as usize, 0))
        }

        fn sync_data(&self) -> Result<(), BackendError> {
            self.modify_disk(|disk| disk.synced_bytes = disk.bytes.clone())
        }

        fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
            self.modify_disk(|disk| disk.bytes[offset as usize..][..data.len()].copy_from_slice(data))
        }
    }

    /// Returns an entry of an unknown version that is filled with the lowest byte of `number`.
    fn build_entry(number: u32, size_bytes: usize) -> VerifiedEntry {
        let encoding = [&[u8::MAX][..], &number.to_be_bytes(), &vec![number as u8; size_bytes]].concat();
        VerifiedEntry::from_trusted_bytes(&encoding).unwrap()
    }

    /// Replaces the entry and the local record numbered `number - 1` with those numbered `number`.
    fn build_batch(number: u8) -> DatabaseBatch {
        DatabaseBatch {
            inserted_entries: vec![build_entry(number.into(), 50_000)],
            deleted_entries: vec![build_entry(u32::from(number) - 1, 50_000).id()],
            local_records: vec![(vec![number], Some(vec![number])), (vec![number - 1], None)],
        }
    }

    /// Asserts that the database holds exactly the contents of one batch, and returns its number.
    fn read_batch_number(database: &EntryDatabase) -> u8 {
        let mut entries = Vec::new();
        database.load_entries(|entry_id, encoding| entries.push((*entry_id, encoding.to_vec()))).unwrap();
        let number = *entries[0].1.last().unwrap();
        let expected = &build_batch(number).inserted_entries[0];
        assert!(entries == [(*expected.id().as_bytes(), expected.as_bytes().to_vec())]);
        assert_eq!(database.load_local_records().unwrap(), [(vec![number], vec![number])]);
        number
    }

    fn create_database() -> (tempfile::TempDir, PathBuf, EntryDatabase) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("entries.redb");
        let database = EntryDatabase::open(&path).unwrap();
        (directory, path, database)
    }

    #[test]
    fn batches_survive_reopening() {
        let (_directory, path, database) = create_database();
        database.commit_batch(&build_batch(1)).unwrap();
        database.commit_batch(&build_batch(2)).unwrap();
        database.commit_batch(&build_batch(2)).unwrap();
        drop(database);
        assert_eq!(read_batch_number(&EntryDatabase::open(&path).unwrap()), 2);
    }

    #[test]
    fn bulk_load_writes_little_more_than_its_entries() {
        let backend = MockBackend::default();
        let database = backend.open_database();
        for first_number in (0..4000).step_by(1000) {
            let inserted_entries = (first_number..first_number + 1000).map(|number| build_entry(number, 500)).collect();
            database.commit_batch(&DatabaseBatch { inserted_entries, ..DatabaseBatch::default() }).unwrap();
        }
        let written_bytes = 4096 * backend.0.lock().bytes.chunks(4096).filter(|page| *page != [0; 4096]).count();
        assert!(written_bytes < 4000 * 800, "written_bytes={written_bytes}");
    }

    #[test]
    fn new_file_is_small_private_and_locked() {
        let (_directory, path, _database) = create_database();
        let metadata = path.metadata().unwrap();
        assert!(metadata.len() <= 256 * 1024, "size_bytes={}", metadata.len());
        assert_eq!(metadata.permissions().mode() & 0o077, 0);
        assert!(matches!(EntryDatabase::open(&path), Err(DatabaseError::Locked { .. })));
    }

    #[test]
    fn other_format_version_is_refused() {
        let (_directory, path, database) = create_database();
        let write_version = |database: &Database| {
            let transaction = database.begin_write()?;
            transaction.open_table(VERSION_TABLE)?.insert((), 99)?;
            Ok(transaction.commit()?)
        };
        database.run_operation(write_version).unwrap();
        drop(database);
        assert!(matches!(EntryDatabase::open(&path), Err(DatabaseError::UnsupportedVersion { version: 99, .. })));
    }

    #[test]
    fn corrupted_or_truncated_file_is_detected_at_open() {
        let (_directory, path, database) = create_database();
        database.commit_batch(&build_batch(7)).unwrap();
        drop(database);
        let mut bytes = std::fs::read(&path).unwrap();
        let mut old_format_bytes = bytes.clone();
        [64, 192].into_iter().for_each(|version_offset| old_format_bytes[version_offset] ^= 1);
        std::fs::write(&path, old_format_bytes).unwrap();
        assert!(matches!(EntryDatabase::open(&path), Err(DatabaseError::Corrupted { .. })));
        let offset = bytes.windows(1000).position(|window| window == [7; 1000]).unwrap();
        bytes[offset + 500] ^= 1;
        for length in [bytes.len(), bytes.len() / 2, 4096, 100, 3] {
            std::fs::write(&path, &bytes[..length]).unwrap();
            assert!(matches!(EntryDatabase::open(&path), Err(DatabaseError::Corrupted { .. })), "length={length}");
        }
    }

    #[test]
    fn full_disk_or_power_loss_at_any_operation_keeps_batches_atomic() {
        for operation_count in 0.. {
            let backend = MockBackend::default();
            let database = backend.open_database();
            database.commit_batch(&build_batch(1)).unwrap();
            backend.0.lock().remaining_operations = Some(operation_count);
            let result = database.commit_batch(&build_batch(2));
            let durable_number = read_batch_number(&backend.copy_synced_state().open_database());
            let Err(error) = result else {
                assert!(operation_count > 0);
                assert_eq!(durable_number, 2);
                return;
            };
            assert!(matches!(error, DatabaseError::NoSpace { .. }), "{error}");
            assert!(matches!(database.commit_batch(&build_batch(2)), Err(DatabaseError::NoSpace { .. })));
            backend.0.lock().remaining_operations = None;
            database.commit_batch(&build_batch(2)).unwrap();
            assert_eq!(read_batch_number(&database), 2);
        }
    }
}
