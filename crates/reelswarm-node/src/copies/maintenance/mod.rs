//! Periodic work that compares the replica's state with the disk.

mod restoration;
mod scrub;
mod store_monitor;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use tokio::time::{Instant, sleep};

pub(crate) use self::restoration::Restoration;
pub(crate) use self::scrub::ScrubProgress;
use super::change_times::run_change_time_writes;
use super::outputs::{MAX_CHECK_INTERVAL, run_output_checks};
use crate::blocking::run_blocking;
use crate::config::Config;
use crate::control::Control;
use crate::data_directory::{ContactSelector, DataDirectory, EntryList, save_contacts};
use crate::error::NodeError;

/// Another program must need longer than this to fill the reserve, or it meets a full volume before the cache is gone.
const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(2);
const COUNTER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A check opens every copy and reads two small blocks of it.
const MAX_PRESENCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// Selecting contacts takes time proportional to the group's size, so this much time per device separates two updates.
const CONTACT_UPDATE_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(100);
/// Contacts of each kind: in this site, with the storage role, and anywhere. If 90% of the devices are off, one of 32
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
    tokio::spawn(run_counter_checks(control.clone()));
    tokio::spawn(run_change_time_writes(control.clone()));
    tokio::spawn(run_output_checks(control.clone(), config.scrub_interval.min(MAX_CHECK_INTERVAL)));
    let interval = config.scrub_interval.min(MAX_PRESENCE_CHECK_INTERVAL);
    let max_outage_duration = config.repair_delay.min(config.storage_repair_delay);
    tokio::spawn(run_presence_checks(control.clone(), interval, max_outage_duration));
    tokio::spawn(store_monitor::run_store_monitor(control.clone(), interval, max_outage_duration));
    tokio::spawn(restoration::finish_restoration(control.clone()));
    tokio::spawn(scrub::run_startup_verification(control.clone()));
    tokio::spawn(scrub::run_background_scrub(control.clone(), config.clone(), scrub_progress));
    tokio::spawn(run_contact_updates(control.clone(), directory.clone()));
}

async fn run_counter_checks(control: Control) {
    loop {
        sleep(COUNTER_CHECK_INTERVAL).await;
        control.reset_counter_timestamps().await;
    }
}

async fn run_free_space_reports(control: Control) {
    loop {
        sleep(FREE_SPACE_INTERVAL).await;
        // `status` shows the error as a warning.
        let _ = control.report_free_space().await;
    }
}

/// Finds deleted, truncated and inaccessible copies without reading their pieces.
///
/// A device whose store is disconnected still answers pings, so only its own withdrawal makes the others repair.
async fn run_presence_checks(control: Control, interval: Duration, max_outage_duration: Duration) {
    let (mut outage_start_times, mut returned_ids) = (HashMap::new(), HashSet::new());
    loop {
        sleep(interval).await;
        let previous_start_times = std::mem::take(&mut outage_start_times);
        for (file_id, is_inaccessible) in list_absent_copies(&control).await {
            let start_time = previous_start_times.get(&file_id).copied().unwrap_or_else(Instant::now);
            if is_inaccessible && start_time.elapsed() < max_outage_duration {
                outage_start_times.insert(file_id, start_time);
            } else if is_inaccessible {
                report_outage(&control, file_id);
            } else {
                report_unexpected_damage(&control, file_id);
            }
        }
        returned_ids = report_returned_copies(&control, &returned_ids).await;
    }
}

/// Reports the copies that were withdrawn in an outage and are committed again. No fetch completes those of retracted
/// or unseeded files. A copy must be among `previous_ids`, the last result, so that a transfer or deletion can end first.
async fn report_returned_copies(control: &Control, previous_ids: &HashSet<FileId>) -> HashSet<FileId> {
    let (copies, store) = (control.read_replica(|replica| replica.list_local_copies()), control.store().clone());
    let inspect_copy = move |file_id| {
        Some((file_id, store.get_copy_summary(file_id).ok()?.is_some_and(|summary| summary.is_committed)))
    };
    let incomplete_ids = copies.into_iter().filter(|copy| !copy.is_complete).map(|copy| copy.file_id);
    let results = run_blocking(move || Ok::<_, NodeError>(Vec::from_iter(incomplete_ids.filter_map(inspect_copy))));
    let mut file_ids = HashSet::new();
    for (file_id, is_committed) in results.await.unwrap_or_default() {
        if is_committed {
            file_ids.insert(file_id);
        } else {
            control.update_replica(|replica, _| replica.set_inaccessible(file_id, false));
        }
    }
    for &file_id in file_ids.intersection(previous_ids) {
        let has_pending_deletion = !control.0.pending_deletions.borrow().is_empty();
        control.update_replica(|replica, now| {
            if !has_pending_deletion && replica.get_local_copy(file_id).is_some_and(|copy| !copy.is_complete) {
                replica.handle_event(Event::CopyCompleted { file_id, should_seed: false }, now);
            }
        });
    }
    file_ids
}

/// Returns the complete copies that the store does not report as committed, and whether an outage may be the cause.
async fn list_absent_copies(control: &Control) -> Vec<(FileId, bool)> {
    let (file_ids, store) = (list_complete_copies(control), control.store().clone());
    let inspect_copy = move |file_id| match store.get_copy_summary(file_id) {
        Ok(Some(summary)) if summary.is_committed => None,
        result => Some((file_id, result.is_err() && !store.is_deleted())),
    };
    run_blocking(move || Ok::<_, NodeError>(file_ids.into_iter().filter_map(inspect_copy).collect()))
        .await
        .unwrap_or_default()
}

/// Sorted by file ID.
fn list_complete_copies(control: &Control) -> Vec<FileId> {
    let copies = control.read_replica(|replica| replica.list_local_copies());
    copies.into_iter().filter(|copy| copy.is_complete).map(|copy| copy.file_id).collect()
}

fn report_outage(control: &Control, file_id: FileId) {
    control.update_replica(|replica, _| replica.set_inaccessible(file_id, true));
    report_unexpected_damage(control, file_id);
}

/// Returns false, and reports nothing, if the replica deleted the copy or learned of its damage during the check.
fn report_unexpected_damage(control: &Control, file_id: FileId) -> bool {
    let is_unexpected =
        control.read_replica(|replica| replica.get_local_copy(file_id).is_some_and(|copy| copy.is_complete));
    if is_unexpected {
        control.report_copy_damaged(file_id);
    }
    is_unexpected
}

async fn run_contact_updates(control: Control, directory: DataDirectory) {
    let mut changes = control.subscribe_changes();
    while changes.changed().await.is_ok() {
        update_contacts(&control, &directory).await;
        let device_count = control.read_log(|log| log.current_device_count());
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
    let group = control.get_group_view();
    control.read_log(|log| {
        ContactSelector::new(log, control.device_id())
            .select_nearest(STORED_CONTACT_COUNT, |_, info| info.site == group.own_site())
            .select_nearest(STORED_CONTACT_COUNT, |_, info| info.is_storage)
            .select_nearest(STORED_CONTACT_COUNT, |_, _| true)
            .collect_entries()
    })
}
