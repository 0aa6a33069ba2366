//! Keeps the files that the next start relies on up to date: the contacts, and the evidence against a restore.

use std::time::Duration;

use tokio::time::sleep;

use super::ReplicaHandle;
use crate::blocking::run_blocking;
use crate::config::{Config, StorageRole};
use crate::data_directory::{
    ContactSelector, DataDirectory, DatabaseGeneration, EntryList, RestoreGeneration, RestoreReport, save_contacts,
};
use crate::error::NodeError;
use crate::tasks::BackgroundTasks;

const COUNTER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Selecting contacts takes time proportional to the group's size, so this much time per device separates two updates.
const CONTACT_UPDATE_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(100);
const CONTACT_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Contacts of each kind: in this site, with the storage role, and anywhere. If 90% of the devices are off, one of 32
/// answers with probability 97%; otherwise this device waits until another one dials it.
const STORED_CONTACT_COUNT: usize = 16;

pub(crate) fn start_maintenance(
    replica: &ReplicaHandle,
    directory: &DataDirectory,
    config: &Config,
    restore: RestoreReport,
    tasks: &BackgroundTasks,
) {
    if config.storage_role == StorageRole::Storage {
        tasks.spawn(replica.clone().publish_storage_role());
    }
    if restore.database_generation != DatabaseGeneration::Current {
        tasks.spawn(record_generation(replica.clone(), restore.generation));
    }
    tasks.spawn(run_counter_checks(replica.clone()));
    tasks.spawn(run_contact_updates(replica.clone(), directory.clone()));
}

/// Records the end of a restore once the log has shown which copies are pinned.
async fn record_generation(replica: ReplicaHandle, generation: RestoreGeneration) {
    let is_reconciled =
        || replica.read_replica(|replica| replica.has_reconciled() && replica.log().current_device_count() > 1);
    replica.wait_until(|| is_reconciled().then_some(())).await;
    if let Err(error) = replica.commit_batch(generation.build_batch()).await {
        tracing::debug!(%error, "cannot record the ctime of the identity; the next start counts as a restore");
    }
}

impl ReplicaHandle {
    /// Keeps the next start from taking a backup of the running daemon for a restore.
    pub(crate) async fn reset_counter_timestamps(&self) {
        let handle = self.clone();
        let reset_timestamps = move || handle.0.commit_counter.lock().reset_timestamps().map_err(NodeError::other);
        if let Err(error) = run_blocking(reset_timestamps).await {
            tracing::debug!(%error, "cannot set the mtime of the commit count");
        }
    }
}

async fn run_counter_checks(replica: ReplicaHandle) {
    loop {
        sleep(COUNTER_CHECK_INTERVAL).await;
        replica.reset_counter_timestamps().await;
    }
}

async fn run_contact_updates(replica: ReplicaHandle, directory: DataDirectory) {
    let mut changes = replica.subscribe_changes();
    let mut has_failed = false;
    while has_failed || changes.changed().await.is_ok() {
        let result = write_contacts(&replica, &directory).await;
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!(%error, "cannot update the contacts");
        }
        has_failed = result.is_err();
        let device_count = replica.read_log(|log| log.current_device_count());
        let interval = CONTACT_UPDATE_INTERVAL_PER_DEVICE.mul_f64(device_count as f64);
        sleep(if has_failed { interval.max(CONTACT_RETRY_DELAY) } else { interval }).await;
    }
}

pub(crate) async fn update_contacts(replica: &ReplicaHandle, directory: &DataDirectory) {
    if let Err(error) = write_contacts(replica, directory).await {
        tracing::warn!(%error, "cannot store the contacts for the next start");
    }
}

/// Rewrites the contacts file if the selection has changed.
async fn write_contacts(replica: &ReplicaHandle, directory: &DataDirectory) -> Result<(), NodeError> {
    let (contacts, directory) = (select_contacts(replica), directory.clone());
    run_blocking(move || save_contacts(&directory, &contacts)).await
}

fn select_contacts(replica: &ReplicaHandle) -> EntryList {
    let group = replica.get_group_view();
    replica.read_log(|log| {
        ContactSelector::new(log, replica.device_id())
            .select_nearest(STORED_CONTACT_COUNT, |_, info| info.site == group.own_site())
            .select_nearest(STORED_CONTACT_COUNT, |_, info| info.is_storage)
            .select_nearest(STORED_CONTACT_COUNT, |_, _| true)
            .select_gateways()
            .collect_entries()
    })
}
