//! Decides when a removed machine is safe to erase: no file depends on the copies that it may still have.

use std::collections::{BTreeMap, BTreeSet};

use reelswarm_crypto::{DeviceId, FileId};
use reelswarm_log::{FileState, Log, MIN_COPY_COUNT};
use reelswarm_proto::replica::Replica;
use serde::{Deserialize, Serialize};

use super::NamedDevice;
use super::probes::{Probe, ProbeTable};
use crate::control::Control;
use crate::control::survey::visit_with_replica;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovedDevice {
    #[serde(flatten)]
    pub device: NamedDevice,
    pub is_safe_to_erase: bool,
    /// The files that it may have, and that lack two copies or a holder that answers.
    pub dependent_file_count: usize,
}

/// The dependent files of each removed device. The set of a finalized device only shrinks, since the log no longer
/// says what it holds.
#[derive(Default)]
pub(super) struct ErasureTracker(BTreeMap<DeviceId, Vec<FileId>>);

impl ErasureTracker {
    /// The log must be up to date.
    pub async fn update_devices(&mut self, control: &Control, probes: &ProbeTable) {
        let devices = self.list_changeable_devices(control.lock_replica().log());
        let held_ids = devices.iter().flat_map(|(_, file_ids)| file_ids.iter().flatten());
        let mut file_ids = BTreeSet::from_iter(self.0.values().flatten().chain(held_ids).copied());
        if devices.iter().any(|(_, file_ids)| file_ids.is_none()) {
            file_ids.extend(control.lock_replica().log().iter_files(|_| true).map(|file| file.file_id));
        }
        let mut exposed_ids = BTreeSet::new();
        visit_with_replica(control, &Vec::from_iter(file_ids), |replica, file_id| {
            exposed_ids.extend(is_exposed(replica, file_id, probes).then_some(file_id));
        })
        .await;
        for (device_id, file_ids) in devices {
            self.0.insert(device_id, file_ids.unwrap_or_else(|| exposed_ids.iter().copied().collect()));
        }
        self.0.values_mut().for_each(|file_ids| file_ids.retain(|file_id| exposed_ids.contains(file_id)));
        let replica = control.lock_replica();
        for (&device_id, file_ids) in &mut self.0 {
            // The group would not take that copy, and has no other.
            file_ids.retain(|&id| {
                !replica.log().is_own_void_share(id, device_id) || !replica.log().list_pinners(id).is_empty()
            });
        }
    }

    /// Sorted by member.
    pub fn list_devices(&self, log: &Log) -> Vec<RemovedDevice> {
        let describe_device = |(&device_id, file_ids): (_, &Vec<_>)| RemovedDevice {
            device: NamedDevice::new(log, device_id),
            is_safe_to_erase: file_ids.is_empty(),
            dependent_file_count: file_ids.len(),
        };
        let mut devices: Vec<_> = self.0.iter().map(describe_device).collect();
        devices.sort_by(|left, right| left.device.cmp(&right.device));
        devices
    }

    /// Returns the removed devices that are not finalized or not tracked yet, each with its files. Finalization drops
    /// a device's holdings, so such a device has `None` and may hold any file.
    fn list_changeable_devices(&mut self, log: &Log) -> Vec<(DeviceId, Option<Vec<FileId>>)> {
        self.0.retain(|&device_id, _| log.has_valid_removal(device_id));
        let device_ids = log.iter_member_names().map(|(device_id, _)| device_id);
        let list_files = |device_id| {
            let held_ids = log.list_last_holdings(device_id).into_iter().map(|(file_id, _)| file_id);
            // A `Share` can arrive without the holdings of its sharer.
            BTreeSet::from_iter(held_ids.chain(log.list_device_files(device_id))).into_iter().collect()
        };
        (device_ids.filter(|id| log.has_valid_removal(*id) && !(log.is_finalized(*id) && self.0.contains_key(id))))
            .map(|device_id| (device_id, (!log.is_finalized(device_id)).then(|| list_files(device_id))))
            .collect()
    }
}

fn is_exposed(replica: &Replica, file_id: FileId, probes: &ProbeTable) -> bool {
    let state = replica.log().get_file_state(file_id);
    // Such a retraction has compacted the `Share`, and no holder has preserved it.
    if state == FileState::Retracted {
        return !replica.log().is_validly_retracted(file_id);
    }
    let Some(file) = replica.get_file_durability(file_id) else { return false };
    let mut pinners = file.copies.iter().filter(|copy| copy.is_pinned);
    let has_healthy_holder = pinners.any(|copy| probes.get(&copy.device_id).is_some_and(Probe::is_healthy));
    let is_kept = state == FileState::Live || state.is_restorable();
    is_kept && (file.pinned_copy_count < MIN_COPY_COUNT.into() || !has_healthy_holder)
}
