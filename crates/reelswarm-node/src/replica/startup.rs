//! Loads the control plane from a data directory, of which only the identity and the configuration must be intact.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::{DeviceId, SigningKey};
use reelswarm_log::{EntryId, GroupId, InsertOutcome, Log, VerifiedEntry};
use reelswarm_proto::replica::{Command, Identity, Replica, Settings, StoredCopyInfo, StoredState};
use reelswarm_store::{CopySummary, DatabaseBatch, DatabaseError, EntryDatabase, LocalRecord, OutputStore, PieceStore};
use tokio::sync::{Notify, broadcast, watch};

use super::events::INDEX_EVENT_CAPACITY;
use super::group_view::GroupView;
use super::machine::MachineIdentity;
use crate::admission::InvitationTable;
use crate::audit::AuditLog;
use crate::config::Config;
use crate::control::{Control, Shared};
use crate::copies::{
    ChangeTimes, PublishedOutputs, Restoration, ScrubProgress, convert_usage, withhold_new_storage_role,
};
use crate::data_directory::{
    CommitCounter, DataDirectory, DeviceIdentity, describe_io_error, detect_restore, load_contacts, record_store_volume,
};
use crate::error::NodeError;
use crate::file_events::{EventLog, ShareMonitor};
use crate::sharing::FailedShareTable;

struct LoadedDatabase {
    database: EntryDatabase,
    log: Log,
    local_records: Vec<LocalRecord>,
}

impl Control {
    /// Blocks on the disk. Nothing runs until the caller polls [`crate::replica::driver::run_driver`].
    pub(crate) fn open(
        directory: &DataDirectory,
        identity: &DeviceIdentity,
        config: &Config,
    ) -> Result<(Self, ScrubProgress), NodeError> {
        let device_info = config.build_device_info()?;
        let store = Arc::new(open_store(directory, config, identity.to_signing_key().device_id())?);
        let LoadedDatabase { database, mut log, local_records } = recover_database(directory, identity.group_id)?;
        let commit_counter = open_commit_counter(directory, config, &local_records)?;
        let mut known_entries = identity.admission_chain.verify(identity.group_id).map_err(NodeError::other)?;
        match load_contacts(directory, identity.group_id) {
            Ok(contacts) => known_entries.extend(contacts),
            Err(error) => tracing::warn!(%error, "ignoring the contacts file"),
        }
        insert_missing_entries(&database, &mut log, known_entries)?;
        let published_info = log.get_device_info(identity.to_signing_key().device_id());
        let device_info = withhold_new_storage_role(device_info, published_info);

        let (invitations, scrub_progress) =
            (InvitationTable::load(&local_records)?, ScrubProgress::load(&local_records)?);
        let signing_key = Arc::new(identity.to_signing_key());
        let failed_shares = FailedShareTable::load(&local_records, &log, signing_key.device_id(), &database)?;
        let file_events = EventLog::load(&local_records, directory);
        let describe_copy = |CopySummary { file_id, size_bytes, is_committed, .. }| StoredCopyInfo {
            file_id,
            size_bytes,
            is_committed,
        };
        let summaries = store.list_copies()?;
        let copies: Vec<_> = summaries.iter().copied().map(describe_copy).collect();
        let restoration = Restoration::detect_change(directory, &local_records)?;
        let change_times = ChangeTimes::load(&local_records, &copies);
        let machine = MachineIdentity::new(config.machine_name.as_deref(), identity.group_id);
        let outputs = PublishedOutputs::load(OutputStore::open(
            store.clone(),
            signing_key.device_id(),
            directory.stagings_path(),
        )?)?;
        let volume = convert_usage(store.measure_volume()?);
        let stored_state = StoredState { log, local_records, copies, outputs: outputs.list_sizes(), volume };
        let keys = Identity { signing_key: signing_key.clone(), agreement_key: Arc::new(identity.to_agreement_key()) };
        let mut replica =
            Replica::new(keys, build_settings(config, &machine), stored_state, rand::make_rng(), Duration::ZERO)?;
        let is_database_empty = replica.detect_empty_start();
        if detect_restore(directory) {
            replica.record_restore();
        }
        if restoration.is_some() {
            replica.record_restored_start();
        }
        let is_database_copied = restoration.as_ref().is_some_and(|restoration| restoration.is_certain);
        if is_database_copied {
            replica.record_copied_database();
        }
        let is_restored = is_database_empty || is_database_copied;
        for summary in summaries.iter().filter(|summary| change_times.may_be_torn(summary, is_restored)) {
            replica.set_possibly_torn(summary.file_id, true);
        }
        let control = Self(Arc::new(Shared {
            directory: directory.clone(),
            group_id: identity.group_id,
            device_id: signing_key.device_id(),
            device_info: Mutex::new(device_info.clone()),
            site: device_info.site.clone(),
            group_view: Mutex::new(Arc::new(GroupView::new(replica.log(), signing_key.device_id(), &device_info.site))),
            signing_key,
            database,
            commit_counter: Mutex::new(commit_counter),
            store,
            outputs,
            clock: Mutex::default(),
            machine: Mutex::new(machine),
            share_monitor: ShareMonitor::new(&replica),
            replica: Mutex::new(replica),
            has_actions: Notify::new(),
            changes: watch::Sender::default(),
            index_events: broadcast::Sender::new(INDEX_EVENT_CAPACITY),
            audit_log: AuditLog::new(directory, is_database_empty),
            file_events,
            next_command_id: 0.into(),
            pending_commands: Mutex::default(),
            pending_deletions: watch::Sender::default(),
            verified_change_times: Mutex::new(change_times),
            invitations: Mutex::new(invitations),
            admission_lock: tokio::sync::Mutex::default(),
            removals: Default::default(),
            transport: Default::default(),
            failed_shares: Mutex::new(failed_shares),
            store_error: Mutex::default(),
            is_store_hung: watch::Sender::default(),
            restoration,
            has_log_backlog: false.into(),
            served_ids: Mutex::default(),
        }));
        // The configuration is validated, and the replica retries the write by itself.
        drop(control.run_command(Command::SetDeviceInfo(device_info)));
        Ok((control, scrub_progress))
    }
}

/// Reads the key and the log of a device whose daemon is stopped, for a test program that acts as that device.
pub fn load_device(directory: &DataDirectory) -> Result<(SigningKey, Log), NodeError> {
    let identity = DeviceIdentity::load(directory)?;
    Ok((identity.to_signing_key(), load_database(directory, identity.group_id)?.log))
}

fn build_settings(config: &Config, machine: &MachineIdentity) -> Settings {
    Settings {
        quota_bytes: config.quota_bytes,
        grace_period: config.grace_period,
        absence_delay: config.repair_delay,
        storage_absence_delay: config.storage_repair_delay,
        machine_id: Some(machine.derive_id()),
    }
}

fn open_store(directory: &DataDirectory, config: &Config, device_id: DeviceId) -> Result<PieceStore, NodeError> {
    config.check_store_directory(directory)?;
    let store_path = config.resolve_store_path(directory);
    // A link leads out of the data directory, like a configured path.
    let is_configured = config.store_directory.is_some() || store_path.is_symlink();
    let store = PieceStore::open_owned(&store_path, device_id, is_configured)?;
    record_store_volume(directory, &store_path)?;
    Ok(store)
}

/// Gives a restore that the counter shows the durable sign of every other restore: a new ctime of the identity file.
/// Call it before anything reads that ctime or commits.
fn open_commit_counter(
    directory: &DataDirectory,
    config: &Config,
    local_records: &[LocalRecord],
) -> Result<CommitCounter, NodeError> {
    let (counter, is_restored) = CommitCounter::open(&directory.commit_count_path(), local_records);
    if is_restored {
        tracing::warn!("the entry database was restored from a backup");
        match directory.update_identity_change_time() {
            // With the previous ctime in its record, the next start would accept another drive for the store.
            Ok(()) => record_store_volume(directory, &config.resolve_store_path(directory))?,
            Err(error) => tracing::warn!(%error, "cannot record the restore"),
        }
    }
    Ok(counter)
}

/// Replaces a corrupt database with an empty one, which reconciliation refills. The corrupt file is kept.
fn recover_database(directory: &DataDirectory, group_id: GroupId) -> Result<LoadedDatabase, NodeError> {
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

/// Writes nothing in the usual case that `log` has or supersedes all `entries`, so the daemon starts on a full disk.
fn insert_missing_entries(
    database: &EntryDatabase,
    log: &mut Log,
    entries: Vec<VerifiedEntry>,
) -> Result<(), DatabaseError> {
    let mut batch = DatabaseBatch::default();
    for entry in entries {
        if let InsertOutcome::Applied(change) = log.insert(entry) {
            batch.inserted_entries.extend(change.added);
            batch.deleted_entries.extend(change.dropped.iter().map(VerifiedEntry::id));
        }
    }
    batch.inserted_entries.retain(|entry| log.contains_entry(entry.id()));
    if batch.inserted_entries.is_empty() { Ok(()) } else { database.commit_batch(&batch) }
}
