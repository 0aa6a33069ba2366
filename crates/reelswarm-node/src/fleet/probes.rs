//! The latest answer of each device, and the survey that renews it.

use std::collections::HashMap;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use tokio::time::Instant;

use super::Fleet;
use super::health::query_health;
use crate::rpc::StorageReport;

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
}

pub(crate) type ProbeTable = HashMap<DeviceId, Probe>;

/// Returns once each of `device_ids` has answered or timed out.
pub(super) async fn probe_devices(fleet: &Fleet, device_ids: Vec<DeviceId>) {
    {
        let (mut probes, start_time) = (fleet.0.probes.lock(), Instant::now());
        for &device_id in &device_ids {
            let probe =
                probes.entry(device_id).or_insert(Probe { start_time, outcome: Outcome::Pending, storage: None });
            probe.start_time = start_time;
            if probe.outcome == Outcome::Answered {
                probe.outcome = Outcome::Pending;
            }
        }
    }
    let mut survey = fleet.0.rpc.start_survey(device_ids);
    while survey.receive_answer(|device_id| Some(probe_device(fleet, device_id))).await.is_some() {}
}

async fn probe_device(fleet: &Fleet, device_id: DeviceId) {
    let report = query_health(fleet, device_id).await;
    report.iter().for_each(|report| fleet.0.transport.record_peer_version(device_id, report.wire_version));
    if let Some(probe) = fleet.0.probes.lock().get_mut(&device_id) {
        match report {
            Some(report) => (probe.outcome, probe.storage) = (Outcome::Answered, report.storage),
            None => probe.outcome = Outcome::Unanswered,
        }
    }
}
