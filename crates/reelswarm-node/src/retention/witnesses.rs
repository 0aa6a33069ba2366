//! Asks other devices for what they have seen and the log does not keep: the IDs of compacted files, and the ages of entries.
//!
//! An age is measured on one device, so the clocks of two need not agree. No answer is an input of the index (I1).

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use reelswarm_crypto::DeviceId;
use tokio::time::timeout;

use super::recent_retractions::RetractionCache;
use crate::audit::AuditLog;
use crate::replica::ReplicaHandle;
use crate::rpc::{QueryWitness, RpcClient, WitnessAnswer, WitnessQuery};

/// For all devices of one survey together.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads the audit record of this device, and asks other devices for theirs.
#[derive(Clone)]
pub struct Witnesses {
    pub(super) replica: ReplicaHandle,
    pub(super) rpc: RpcClient,
    pub(super) audit_log: Arc<AuditLog>,
    pub(super) retractions: Arc<tokio::sync::Mutex<RetractionCache>>,
}

impl Witnesses {
    pub(crate) fn new(rpc: RpcClient, audit_log: Arc<AuditLog>) -> Self {
        Self { replica: rpc.replica().clone(), rpc, audit_log, retractions: Arc::default() }
    }
}

/// Asks at most `max_request_count` of the other `device_ids`, the reachable and the storage devices first. A device of an
/// earlier release counts as silent.
pub(super) async fn ask_witnesses(
    rpc: &RpcClient,
    mut device_ids: BTreeSet<DeviceId>,
    max_request_count: usize,
    query: WitnessQuery,
    mut handle_answer: impl FnMut(DeviceId, WitnessAnswer) -> ControlFlow<()>,
) {
    device_ids.remove(&rpc.replica().device_id());
    let mut survey = rpc.start_survey(device_ids).limit_devices(max_request_count);
    let receive_answers = async {
        while let Some((device_id, reply)) =
            survey.receive_answer(|id| Some(rpc.send_request(id, QueryWitness(query.clone())))).await
        {
            match reply.map(|answer| handle_answer(device_id, answer)) {
                Ok(ControlFlow::Break(())) => break,
                Ok(ControlFlow::Continue(())) => {}
                Err(error) => tracing::debug!(%device_id, %error, "a witness has not answered"),
            }
        }
    };
    // The answers that have arrived by the timeout count.
    let _ = timeout(SURVEY_TIMEOUT, receive_answers).await;
}
