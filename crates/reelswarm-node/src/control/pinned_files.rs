//! Finds the IDs of pinned files whose entries the log has compacted.
//!
//! A pin names its file by a hash of the ID, so an answer needs no trust.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;

use super::Control;
use super::receipts::MAX_WITNESS_COUNT;
use super::witnesses::{WitnessQuery, ask_witnesses};

/// Fits into one guest request. Further pins stay unidentified.
const MAX_QUERIED_REFERENCE_COUNT: usize = 20_000;

/// Returns the files among `file_refs` of which this device has a copy, or a record of a recent retraction.
pub(super) async fn list_known_files(control: &Control, file_refs: &BTreeSet<FileRef>) -> Vec<FileId> {
    // If the audit record is unreadable, other devices can still answer.
    let mut file_ids = control.list_recent_retractions().await.unwrap_or_default();
    let copies = control.lock_replica().list_local_copies();
    file_ids.extend(copies.into_iter().map(|copy| copy.file_id));
    file_ids.into_iter().filter(|&file_id| file_refs.contains(&FileRef::new(file_id))).collect()
}

/// Returns the IDs that this device, the holders of `pins` or the storage devices know.
pub(super) async fn identify_pins(
    control: &Control,
    pins: &BTreeMap<FileRef, Vec<DeviceId>>,
) -> BTreeMap<FileRef, FileId> {
    let add_reference = |file_id| (FileRef::new(file_id), file_id);
    let local_ids = list_known_files(control, &pins.keys().copied().collect()).await;
    let mut file_ids = BTreeMap::from_iter(local_ids.into_iter().map(add_reference));
    let unknown_refs = pins.keys().copied().filter(|file_ref| !file_ids.contains_key(file_ref));
    let unknown_refs = BTreeSet::from_iter(unknown_refs.take(MAX_QUERIED_REFERENCE_COUNT));
    if unknown_refs.is_empty() {
        return file_ids;
    }
    let mut device_ids = BTreeSet::from_iter(unknown_refs.iter().flat_map(|file_ref| &pins[file_ref]).copied());
    {
        let replica = control.lock_replica();
        let is_storage = |id: &DeviceId| replica.log().get_device_info(*id).is_some_and(|info| info.is_storage);
        device_ids.extend(replica.log().iter_current_device_ids().filter(is_storage));
    }
    ask_witnesses(control, device_ids, usize::MAX, WitnessQuery::Files(unknown_refs), |_, answer| {
        file_ids.extend(answer.file_ids.into_iter().map(add_reference).filter(|(pin, _)| pins.contains_key(pin)));
        if file_ids.len() == pins.len() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await;
    file_ids
}

/// Removes from `file_refs` the files whose grace period has ended, on a current device outside `excluded_ids`, since the
/// last contact with `holder_id`.
pub(super) async fn remove_expired_files(
    control: &Control,
    holder_id: DeviceId,
    file_refs: &mut BTreeSet<FileRef>,
    excluded_ids: &BTreeSet<DeviceId>,
) {
    if file_refs.is_empty() {
        return;
    }
    let device_ids = &BTreeSet::from_iter(control.lock_replica().log().iter_current_device_ids()) - excluded_ids;
    let query = WitnessQuery::ExpiredFiles {
        file_refs: file_refs.iter().copied().take(MAX_QUERIED_REFERENCE_COUNT).collect(),
        contact_age: control.lock_replica().get_contact_age(holder_id),
    };
    ask_witnesses(control, device_ids, MAX_WITNESS_COUNT, query, |_, answer| {
        answer.file_ids.into_iter().for_each(|file_id| _ = file_refs.remove(&FileRef::new(file_id)));
        if file_refs.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await;
}
