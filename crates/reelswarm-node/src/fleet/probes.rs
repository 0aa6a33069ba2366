//! The latest answer of each device, and the survey that renews it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reelswarm_crypto::DeviceId;
use tokio::time::Instant;

use super::Fleet;
use super::health::query_health;
use crate::rpc::{DeviceReport, StorageReport};

/// A device without the storage role is asked again after this time.
pub(super) const PROBE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Pending,
    Answered,
    /// It remains so during the next request.
    Unanswered,
}

#[derive(Clone, Debug)]
pub(crate) struct Probe {
    pub start_time: Instant,
    pub outcome: Outcome,
    /// From the latest answer, however old. `None` for an earlier build, which reports no storage.
    pub storage: Option<StorageReport>,
    /// Likewise.
    pub device: Option<DeviceReport>,
}

impl Probe {
    /// Whether the device has reported a problem, and has not failed to answer since.
    pub fn has_problems(&self) -> bool {
        self.outcome != Outcome::Unanswered && self.device.as_ref().is_some_and(|report| !report.problems.is_empty())
    }
}

pub(crate) type ProbeTable = HashMap<DeviceId, Probe>;

/// Returns once each of `device_ids` has answered or timed out.
pub(super) async fn probe_devices(fleet: &Fleet, device_ids: Vec<DeviceId>) {
    begin_probes(fleet, &device_ids);
    let mut survey = fleet.0.rpc.start_survey(device_ids);
    while survey.receive_answer(|device_id| Some(probe_device(fleet.clone(), device_id))).await.is_some() {}
}

/// Returns those of `device_ids` that have answered when the sweep ends. The others count as unanswered until they do.
pub(super) async fn sweep_devices(fleet: &Fleet, device_ids: Vec<DeviceId>) -> HashSet<DeviceId> {
    begin_probes(fleet, &device_ids);
    // A concurrent refresh makes the outcome of an answered probe pending again.
    let answered_ids = Arc::new(Mutex::new(HashSet::new()));
    let create_request = |device_id| {
        let (probe, answered_ids) = (probe_device(fleet.clone(), device_id), answered_ids.clone());
        async move { probe.await && answered_ids.lock().insert(device_id) }
    };
    fleet.0.rpc.sweep_devices(device_ids.clone(), create_request).await;
    let (mut probes, answered_ids) = (fleet.0.probes.lock(), answered_ids.lock().clone());
    for device_id in device_ids.into_iter().filter(|device_id| !answered_ids.contains(device_id)) {
        probes.entry(device_id).and_modify(|probe| probe.outcome = Outcome::Unanswered);
    }
    answered_ids
}

fn begin_probes(fleet: &Fleet, device_ids: &[DeviceId]) {
    let (mut probes, start_time) = (fleet.0.probes.lock(), Instant::now());
    for &device_id in device_ids {
        let new_probe = Probe { start_time, outcome: Outcome::Pending, storage: None, device: None };
        let probe = probes.entry(device_id).or_insert(new_probe);
        probe.start_time = start_time;
        if probe.outcome == Outcome::Answered {
            probe.outcome = Outcome::Pending;
        }
    }
}

/// Returns whether the device has answered.
async fn probe_device(fleet: Fleet, device_id: DeviceId) -> bool {
    let report = query_health(&fleet, device_id).await;
    report.iter().for_each(|report| fleet.0.transport.record_peer_version(device_id, report.wire_version));
    let has_answer = report.is_some();
    if let Some(probe) = fleet.0.probes.lock().get_mut(&device_id) {
        probe.outcome = if has_answer { Outcome::Answered } else { Outcome::Unanswered };
        if let Some(report) = report {
            (probe.storage, probe.device) = (report.storage, report.device.0);
        }
    }
    has_answer
}
