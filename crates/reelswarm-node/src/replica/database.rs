//! Loads the log from the entry database, which may be missing or corrupt.

use std::fs;

use reelswarm_crypto::SigningKey;
use reelswarm_log::{EntryId, GroupId, InsertOutcome, Log, VerifiedEntry};
use reelswarm_store::{DatabaseBatch, DatabaseError, EntryDatabase, LocalRecord};

use crate::data_directory::{DataDirectory, DeviceIdentity, describe_io_error, load_contacts};
use crate::error::NodeError;

pub(crate) struct LoadedDatabase {
    pub database: EntryDatabase,
    pub log: Log,
    pub local_records: Vec<LocalRecord>,
}

/// Reads the key and the log of a device whose daemon is stopped, for a test program that acts as that device.
pub fn load_device(directory: &DataDirectory) -> Result<(SigningKey, Log), NodeError> {
    let identity = DeviceIdentity::load(directory)?;
    Ok((identity.to_signing_key(), load_database(directory, identity.group_id)?.log))
}

/// Replaces a corrupt database with an empty one, which reconciliation refills. The corrupt file is kept.
pub(crate) fn load_or_replace_database(
    directory: &DataDirectory,
    group_id: GroupId,
) -> Result<LoadedDatabase, NodeError> {
    match load_database(directory, group_id) {
        Err(DatabaseError::Corrupted { path, reason }) => {
            let corrupt_path = path.with_added_extension("corrupt");
            tracing::error!(%reason, ?corrupt_path, "the entry database is corrupt; rebuilding it from other devices");
            fs::rename(&path, corrupt_path).map_err(describe_io_error("rename", &path))?;
            Ok(load_database(directory, group_id)?)
        }
        result => Ok(result?),
    }
}

fn load_database(directory: &DataDirectory, group_id: GroupId) -> Result<LoadedDatabase, DatabaseError> {
    let path = directory.database_path();
    let database = EntryDatabase::open(&path)?;
    let (mut entries, mut decoding_error) = (Vec::new(), None);
    database.load_entries(|id, encoding| {
        match VerifiedEntry::from_trusted_record(EntryId::from_bytes(*id), encoding) {
            Ok(entry) => entries.push(entry),
            Err(error) => decoding_error = Some(error),
        }
    })?;
    if let Some(error) = decoding_error {
        return Err(DatabaseError::Corrupted { path, reason: error.to_string() });
    }
    Ok(LoadedDatabase { log: Log::load(group_id, entries), local_records: database.load_local_records()?, database })
}

/// Adds this device's admission chain and its contacts, with which an empty database reaches the group. Writes nothing in
/// the usual case that `log` has or supersedes all of them, so the daemon starts on a full disk.
pub(crate) fn insert_known_entries(
    directory: &DataDirectory,
    identity: &DeviceIdentity,
    database: &EntryDatabase,
    log: &mut Log,
) -> Result<(), NodeError> {
    let mut entries = identity.admission_chain.verify(identity.group_id).map_err(NodeError::other)?;
    match load_contacts(directory, identity.group_id) {
        Ok(contacts) => entries.extend(contacts),
        Err(error) => tracing::warn!(%error, "ignoring the contacts file"),
    }
    let mut batch = DatabaseBatch::default();
    for entry in entries {
        if let InsertOutcome::Applied(change) = log.insert(entry) {
            batch.inserted_entries.extend(change.added);
            batch.deleted_entries.extend(change.dropped.iter().map(VerifiedEntry::id));
        }
    }
    batch.inserted_entries.retain(|entry| log.contains_entry(entry.id()));
    if batch.inserted_entries.is_empty() { Ok(()) } else { Ok(database.commit_batch(&batch)?) }
}
