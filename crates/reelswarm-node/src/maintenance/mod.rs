//! Periodic work that compares the replica's beliefs with the disk.

mod scrub;

use std::collections::HashSet;
use std::time::Duration;

use reelswarm_crypto::FileId;
use tokio::time::sleep;

pub(crate) use self::scrub::{CopyCondition, ScrubProgress, verify_copy};
use crate::blocking::run_blocking;
use crate::config::Config;
use crate::contacts::{ContactSelector, EntryList, save_contacts};
use crate::control::Control;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;

const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(5);
/// A check opens every copy and reads two small blocks of it.
const MAX_PRESENCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Selecting contacts takes time proportional to the group's size, so this much time per device separates two updates.
const CONTACT_UPDATE_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(100);
/// Contacts of each kind: in this site, with the storage role, and anywhere. If 90% of the devices are dark, one of 32
/// answers with probability 97%; otherwise this device waits until another one dials it.
const STORED_CONTACT_COUNT: usize = 16;

/// Starts the tasks, which run until the runtime stops.
pub(crate) fn start_maintenance(
    control: &Control,
    directory: &DataDirectory,
    config: &Config,
    scrub_progress: ScrubProgress,
) {
    tokio::spawn(run_free_space_reports(control.clone()));
    tokio::spawn(run_presence_checks(control.clone(), config.scrub_interval.min(MAX_PRESENCE_CHECK_INTERVAL)));
    tokio::spawn(scrub::run_background_scrub(control.clone(), config.clone(), scrub_progress));
    tokio::spawn(run_contact_updates(control.clone(), directory.clone()));
}

async fn run_free_space_reports(control: Control) {
    loop {
        sleep(FREE_SPACE_INTERVAL).await;
        // `status` shows the error as a warning.
        let _ = control.report_free_space().await;
    }
}

async fn run_presence_checks(control: Control, interval: Duration) {
    loop {
        sleep(interval).await;
        if let Err(error) = report_missing_copies(&control).await {
            tracing::warn!(%error, "cannot list the piece store");
        }
    }
}

/// Finds deleted and truncated copies without reading their pieces.
async fn report_missing_copies(control: &Control) -> Result<(), NodeError> {
    let mut missing_ids: HashSet<FileId> = list_complete_copies(control).into_iter().collect();
    if missing_ids.is_empty() {
        return Ok(());
    }
    let store = control.store().clone();
    for copy in run_blocking(move || store.list_copies()).await?.iter().filter(|copy| copy.is_committed) {
        missing_ids.remove(&copy.file_id);
    }
    for file_id in missing_ids {
        report_unexpected_damage(control, file_id);
    }
    Ok(())
}

/// Sorted by file ID.
fn list_complete_copies(control: &Control) -> Vec<FileId> {
    let copies = control.lock_replica().list_local_copies();
    copies.into_iter().filter(|copy| copy.is_complete).map(|copy| copy.file_id).collect()
}

/// Returns false, and reports nothing, if the replica deleted the copy or learned of its damage during the check.
fn report_unexpected_damage(control: &Control, file_id: FileId) -> bool {
    let is_unexpected = control.lock_replica().get_local_copy(file_id).is_some_and(|copy| copy.is_complete);
    if is_unexpected {
        control.report_copy_damaged(file_id);
    }
    is_unexpected
}

async fn run_contact_updates(control: Control, directory: DataDirectory) {
    let mut changes = control.subscribe_changes();
    while changes.changed().await.is_ok() {
        update_contacts(&control, &directory).await;
        let device_count = control.lock_replica().log().current_device_count();
        sleep(CONTACT_UPDATE_INTERVAL_PER_DEVICE.mul_f64(device_count as f64)).await;
    }
}

/// Rewrites the contacts file if the selection has changed.
pub(crate) async fn update_contacts(control: &Control, directory: &DataDirectory) {
    let (contacts, directory) = (select_contacts(control), directory.clone());
    if let Err(error) = run_blocking(move || save_contacts(&directory, &contacts)).await {
        tracing::warn!(%error, "cannot update the contacts");
    }
}

fn select_contacts(control: &Control) -> EntryList {
    let own_site = control.get_site(control.device_id());
    ContactSelector::new(control.lock_replica().log(), control.device_id())
        .select_nearest(STORED_CONTACT_COUNT, |_, info| Some(&info.site) == own_site.as_ref())
        .select_nearest(STORED_CONTACT_COUNT, |_, info| info.is_storage)
        .select_nearest(STORED_CONTACT_COUNT, |_, _| true)
        .collect_entries()
}
