//! Periodic work that compares the replica's state with the disk.

mod scrub;
mod store_monitor;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use reelswarm_crypto::FileId;
use reelswarm_proto::replica::Event;
use tokio::time::{Instant, sleep};

pub(crate) use self::scrub::ScrubProgress;
use super::change_times::run_change_time_writes;
use super::outputs::{MAX_CHECK_INTERVAL, run_output_checks};
use crate::blocking::run_blocking;
use crate::config::Config;
use crate::copies::Copies;
use crate::error::NodeError;
use crate::tasks::BackgroundTasks;

/// Another program must need longer than this to fill the reserve, or it meets a full volume before the cache is gone.
const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(2);
/// A check inspects every copy, and reads two small blocks of those that have changed since their verification.
const MAX_PRESENCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) fn start_maintenance(
    copies: &Copies,
    config: &Config,
    scrub_progress: ScrubProgress,
    tasks: &BackgroundTasks,
) {
    tasks.spawn(run_free_space_reports(copies.clone()));
    tasks.spawn(run_change_time_writes(copies.clone()));
    tasks.spawn(run_output_checks(copies.outputs.clone(), config.scrub_interval.min(MAX_CHECK_INTERVAL)));
    let interval = config.scrub_interval.min(MAX_PRESENCE_CHECK_INTERVAL);
    let max_outage_duration = config.repair_delay.min(config.storage_repair_delay);
    tasks.spawn(run_presence_checks(copies.clone(), interval, max_outage_duration));
    let max_idle_duration = store_monitor::compute_max_idle_duration(config, max_outage_duration);
    tasks.spawn(store_monitor::run_store_monitor(copies.clone(), interval, max_idle_duration, max_outage_duration));
    tasks.spawn(scrub::run_startup_verification(copies.clone()));
    tasks.spawn(scrub::run_background_scrub(copies.clone(), config.clone(), scrub_progress));
}

async fn run_free_space_reports(copies: Copies) {
    loop {
        sleep(FREE_SPACE_INTERVAL).await;
        // `status` shows the error as a warning.
        let _ = copies.report_free_space().await;
    }
}

/// Finds deleted, truncated and inaccessible copies without reading their pieces.
///
/// A device whose store is disconnected still answers pings, so only its own withdrawal makes the others repair.
async fn run_presence_checks(copies: Copies, interval: Duration, max_outage_duration: Duration) {
    let (mut outage_start_times, mut returned_ids) = (HashMap::new(), HashSet::new());
    loop {
        sleep(interval).await;
        let previous_start_times = std::mem::take(&mut outage_start_times);
        for (file_id, is_inaccessible) in list_absent_copies(&copies).await {
            let start_time = previous_start_times.get(&file_id).copied().unwrap_or_else(Instant::now);
            if is_inaccessible && start_time.elapsed() < max_outage_duration {
                outage_start_times.insert(file_id, start_time);
            } else if is_inaccessible {
                report_outage(&copies, file_id);
            } else {
                report_unexpected_damage(&copies, file_id);
            }
        }
        returned_ids = report_returned_copies(&copies, &returned_ids).await;
    }
}

/// Reports the copies that were withdrawn in an outage and are committed again. No fetch completes those of retracted
/// or unseeded files. A copy must be among `previous_ids`, the last result, so that a transfer or deletion can end first.
async fn report_returned_copies(copies: &Copies, previous_ids: &HashSet<FileId>) -> HashSet<FileId> {
    let (local_copies, store) =
        (copies.replica.read_replica(|replica| replica.list_local_copies()), copies.store().clone());
    let inspect_copy = move |file_id| {
        Some((file_id, store.get_copy_summary(file_id).ok()?.is_some_and(|summary| summary.is_committed)))
    };
    let incomplete_ids = local_copies.into_iter().filter(|copy| !copy.is_complete).map(|copy| copy.file_id);
    let results = run_blocking(move || Ok::<_, NodeError>(Vec::from_iter(incomplete_ids.filter_map(inspect_copy))));
    let mut file_ids = HashSet::new();
    for (file_id, is_committed) in results.await.unwrap_or_default() {
        if is_committed {
            file_ids.insert(file_id);
        } else {
            copies.replica.update_replica(|replica, _| replica.set_inaccessible(file_id, false));
        }
    }
    for &file_id in file_ids.intersection(previous_ids) {
        let has_pending_deletion = !copies.state.pending_deletions.borrow().is_empty();
        copies.replica.update_replica(|replica, now| {
            if !has_pending_deletion && replica.get_local_copy(file_id).is_some_and(|copy| !copy.is_complete) {
                replica.handle_event(Event::CopyCompleted { file_id, should_seed: false }, now);
            }
        });
    }
    file_ids
}

/// Returns the complete copies that the store does not report as committed, and whether an outage may be the cause.
async fn list_absent_copies(copies: &Copies) -> Vec<(FileId, bool)> {
    let (file_ids, copies) = (list_complete_copies(copies), copies.clone());
    let inspect_copy = move |file_id| {
        let store = (!copies.is_copy_unchanged(file_id)).then(|| copies.store())?;
        match store.get_copy_summary(file_id) {
            Ok(Some(summary)) if summary.is_committed => None,
            result => Some((file_id, result.is_err() && !store.is_deleted())),
        }
    };
    run_blocking(move || Ok::<_, NodeError>(file_ids.into_iter().filter_map(inspect_copy).collect()))
        .await
        .unwrap_or_default()
}

/// Sorted by file ID.
fn list_complete_copies(copies: &Copies) -> Vec<FileId> {
    let copies = copies.replica.read_replica(|replica| replica.list_local_copies());
    copies.into_iter().filter(|copy| copy.is_complete).map(|copy| copy.file_id).collect()
}

fn report_outage(copies: &Copies, file_id: FileId) {
    copies.replica.update_replica(|replica, _| replica.set_inaccessible(file_id, true));
    report_unexpected_damage(copies, file_id);
}

/// Returns false, and reports nothing, if the replica deleted the copy or learned of its damage during the check.
fn report_unexpected_damage(copies: &Copies, file_id: FileId) -> bool {
    let is_unexpected =
        copies.replica.read_replica(|replica| replica.get_local_copy(file_id).is_some_and(|copy| copy.is_complete));
    if is_unexpected {
        copies.report_copy_damaged(file_id);
    }
    is_unexpected
}
