//! Finds the IDs of pinned files whose entries the log has compacted.
//!
//! A pin names its file by a hash of the ID, so an answer needs no trust.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::FileRef;

use super::Witnesses;
use super::arrival_times::MAX_WITNESS_COUNT;
use super::recent_retractions::has_expired_since_contact;
use super::witnesses::ask_witnesses;
use crate::error::NodeError;
use crate::rpc::WitnessQuery;

/// Fits into one guest request. Further pins stay unidentified.
const MAX_QUERIED_REFERENCE_COUNT: usize = 20_000;

/// Returns the files among `file_refs` of which this device has a copy, or a record of a recent retraction.
pub(super) async fn list_known_files(witnesses: &Witnesses, file_refs: &BTreeSet<FileRef>) -> Vec<FileId> {
    // If the audit record is unreadable, other devices can still answer.
    let mut file_ids = witnesses.list_recent_retractions().await.unwrap_or_default();
    let copies = witnesses.replica.read_replica(|replica| replica.list_local_copies());
    file_ids.extend(copies.into_iter().map(|copy| copy.file_id));
    file_ids.into_iter().filter(|&file_id| file_refs.contains(&FileRef::new(file_id))).collect()
}

/// Returns the IDs that this device, the holders of `pins` or the storage devices know.
pub(crate) async fn identify_pins(
    witnesses: &Witnesses,
    pins: &BTreeMap<FileRef, Vec<DeviceId>>,
) -> BTreeMap<FileRef, FileId> {
    let add_reference = |file_id| (FileRef::new(file_id), file_id);
    let local_ids = list_known_files(witnesses, &pins.keys().copied().collect()).await;
    let mut file_ids = BTreeMap::from_iter(local_ids.into_iter().map(add_reference));
    let unknown_refs = pins.keys().copied().filter(|file_ref| !file_ids.contains_key(file_ref));
    let unknown_refs = BTreeSet::from_iter(unknown_refs.take(MAX_QUERIED_REFERENCE_COUNT));
    if unknown_refs.is_empty() {
        return file_ids;
    }
    let mut device_ids = BTreeSet::from_iter(unknown_refs.iter().flat_map(|file_ref| &pins[file_ref]).copied());
    witnesses.replica.read_log(|log| {
        let is_storage = |id: &DeviceId| log.get_device_info(*id).is_some_and(|info| info.is_storage);
        device_ids.extend(log.iter_current_device_ids().filter(is_storage));
    });
    ask_witnesses(&witnesses.rpc, device_ids, usize::MAX, WitnessQuery::Files(unknown_refs), |_, answer| {
        file_ids.extend(answer.file_ids.into_iter().map(add_reference).filter(|(pin, _)| pins.contains_key(pin)));
        if file_ids.len() == pins.len() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await;
    file_ids
}

/// Removes from `file_refs` the pins of retracted files that the silent `holder_id` is taken to have ended: all of them after
/// a grace period of silence, and before that those whose grace period has ended since the last contact.
///
/// This device and witnesses outside `excluded_ids` supply the times. The earliest arrival of a retraction counts, because
/// any of them may have been off. The grace period is the longest of the holder's published one, this device's, and the
/// witnesses' shortest. The last two stand in for an earlier release, and for a pin that has inherited a longer period.
pub(crate) async fn remove_expired_files(
    witnesses: &Witnesses,
    holder_id: DeviceId,
    file_refs: &mut BTreeSet<FileRef>,
    excluded_ids: &BTreeSet<DeviceId>,
) -> Result<(), NodeError> {
    if file_refs.is_empty() {
        return Ok(());
    }
    let (device_ids, min_period, silence, contact_age) = witnesses.replica.read_replica(|replica| {
        let device_ids = &BTreeSet::from_iter(replica.log().iter_current_device_ids()) - excluded_ids;
        let min_period = replica.grace_period().max(replica.log().get_grace_period(holder_id));
        (device_ids, min_period, replica.get_silence(holder_id), replica.get_contact_age(holder_id))
    });
    let mut ages = witnesses.read_retraction_ages(file_refs).await?;
    let mut witness_periods = BTreeSet::<Duration>::new();
    let query = WitnessQuery::RetractionAges(file_refs.iter().copied().take(MAX_QUERIED_REFERENCE_COUNT).collect());
    ask_witnesses(&witnesses.rpc, device_ids, MAX_WITNESS_COUNT, query, |_, answer| {
        if let Some((grace_period, witnessed_ages)) = answer.retraction_ages.0 {
            witness_periods.insert(grace_period);
            for (file_id, witnessed_age) in witnessed_ages {
                let age = ages.entry(file_id).or_default();
                *age = witnessed_age.max(*age);
            }
        }
        let is_decided = witness_periods.first().is_some_and(|&period| silence >= period.max(min_period));
        if is_decided { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await;
    let grace_period = witness_periods.first().map_or(min_period, |&period| period.max(min_period));
    if silence >= grace_period {
        file_refs.clear();
    }
    ages.retain(|_, age| has_expired_since_contact(*age, grace_period, contact_age));
    ages.into_keys().for_each(|file_id| _ = file_refs.remove(&FileRef::new(file_id)));
    Ok(())
}
