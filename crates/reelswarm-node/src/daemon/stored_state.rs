//! Loads what a data directory stores, of which only the identity and the configuration must be intact.

use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_crypto::SigningKey;
use reelswarm_proto::replica::{Identity, Replica, Settings, StoredCopyInfo, StoredState};
use reelswarm_store::{CopySummary, OutputStore, PieceStore, VerifiedCopy};

use crate::admission::InvitationTable;
use crate::catalog::Catalog;
use crate::config::Config;
use crate::copies::{ChangeTimes, Outputs, ScrubProgress, convert_usage};
use crate::data_directory::{
    DataDirectory, DatabaseGeneration, DeviceIdentity, RestoreReport, detect_restore, record_store_volume,
};
use crate::delivery::VerificationTable;
use crate::error::NodeError;
use crate::file_events::EventLog;
use crate::replica::{
    LoadedDatabase, MachineIdentity, ReplicaHandle, insert_known_entries, load_or_replace_database,
    withhold_new_storage_role,
};
use crate::sharing::{FailedShareTable, ShareMonitor};
use crate::transfer::StoredJournals;

/// The initial state of each component.
pub(super) struct LoadedState {
    pub signing_key: Arc<SigningKey>,
    pub catalog: Catalog,
    pub store: Arc<PieceStore>,
    pub outputs: Outputs,
    pub change_times: ChangeTimes,
    pub scrub_progress: ScrubProgress,
    pub failed_shares: FailedShareTable,
    pub share_monitor: ShareMonitor,
    pub seal_journals: StoredJournals,
    pub invitations: InvitationTable,
    pub file_events: EventLog,
    pub verifications: VerificationTable,
    pub restore: RestoreReport,
    /// The log has to be rebuilt from other devices.
    pub is_database_empty: bool,
}

/// Blocks on the disk.
pub(super) fn load_state(
    directory: &DataDirectory,
    identity: &DeviceIdentity,
    config: &Config,
) -> Result<LoadedState, NodeError> {
    let signing_key = Arc::new(identity.to_signing_key());
    let device_id = signing_key.device_id();
    let store = Arc::new(open_store(directory, config, device_id)?);
    let LoadedDatabase { database, mut log, local_records } = load_or_replace_database(directory, identity.group_id)?;
    let (restore, commit_counter) = detect_restore(directory, &config.resolve_store_path(directory), &local_records)?;
    insert_known_entries(directory, identity, &database, &mut log)?;
    let published_info = log.get_device_info(device_id);
    let device_info =
        withhold_new_storage_role(config.build_device_info(&log.compute_sites(), published_info), published_info);

    let (invitations, scrub_progress) = (InvitationTable::load(&local_records)?, ScrubProgress::load(&local_records)?);
    let mut failed_shares = FailedShareTable::load(&local_records)?;
    let file_events = EventLog::load(&local_records, directory, restore.generation);
    let verifications = VerificationTable::load(device_id, &local_records);
    let describe_copy =
        |CopySummary { file_id, size_bytes, is_committed, .. }| StoredCopyInfo { file_id, size_bytes, is_committed };
    let mut change_times = ChangeTimes::load(&local_records);
    let summaries = store.load_copies(|file_id| {
        Some(VerifiedCopy { change_time: change_times.get_time(file_id)?.0, size_bytes: log.get_live_size(file_id)? })
    })?;
    change_times.remove_absent_copies(&summaries);
    let copies: Vec<_> = summaries.iter().copied().map(describe_copy).collect();
    let (output_store, stagings) = OutputStore::open(store.clone(), device_id, directory.stagings_path())?;
    let mut output_summaries = output_store.list_outputs()?;
    output_summaries.sort_by_key(|summary| summary.file_id);
    let outputs = output_summaries.iter().map(|summary| (summary.file_id, summary.size_bytes)).collect();
    let volume = convert_usage(store.measure_volume()?);

    let machine = MachineIdentity::new(config.machine_name.as_deref(), identity.group_id);
    let seal_journals = StoredJournals::load(&local_records, &log, restore.generation);
    let resumed_ids = Vec::from_iter(seal_journals.seals.iter().map(|seal| seal.file_id));
    let stored_state = StoredState { log, local_records, copies, outputs, resumed_ids: resumed_ids.clone(), volume };
    let keys = Identity { signing_key: signing_key.clone(), agreement_key: Arc::new(identity.to_agreement_key()) };
    let mut replica =
        Replica::new(keys, build_settings(config, &machine), stored_state, rand::make_rng(), Duration::ZERO)?;
    config.select_device_name().into_iter().for_each(|name| replica.set_device_name(name));
    let is_database_empty = replica.detect_empty_start();
    report_restore(&mut replica, restore);
    let is_restored = is_database_empty || restore.database_generation == DatabaseGeneration::Earlier;
    for summary in summaries.iter().filter(|summary| change_times.may_be_torn(summary, is_restored)) {
        replica.set_possibly_torn(summary.file_id, true);
    }

    failed_shares.record_interrupted_shares(&replica, &resumed_ids, &database);
    let share_monitor = ShareMonitor::new(&replica);
    let catalog = Catalog::new(ReplicaHandle::new(replica, database, commit_counter, machine, device_info));
    let outputs = Outputs::new(catalog.clone(), output_store, output_summaries, stagings);
    Ok(LoadedState {
        signing_key,
        catalog,
        store,
        outputs,
        change_times,
        scrub_progress,
        failed_shares,
        share_monitor,
        seal_journals,
        invitations,
        file_events,
        verifications,
        restore,
        is_database_empty,
    })
}

fn report_restore(replica: &mut Replica, restore: RestoreReport) {
    if restore.was_ever_restored {
        replica.record_restore();
    }
    if restore.database_generation != DatabaseGeneration::Current {
        replica.record_restored_start();
    }
    if restore.database_generation == DatabaseGeneration::Earlier {
        replica.record_copied_database();
    }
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
