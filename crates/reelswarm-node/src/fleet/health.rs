//! What a device reports about itself, and both sides of the guest request for it.

use reelswarm_crypto::DeviceId;
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use reelswarm_store::PieceStore;

use super::Fleet;
use crate::copies::Copies;
use crate::error::NodeError;
use crate::rpc::{Backlog, HealthReport, QueryHealth, RpcClient, RpcError, StorageReport};

/// A longer `problem` of another device is truncated.
const MAX_PROBLEM_LENGTH: usize = 300;

pub(super) async fn report_health(fleet: &Fleet, requester: DeviceId) -> HealthReport {
    let storage = if fleet.0.replica.is_admin(requester) { Some(report_storage(fleet).await) } else { None };
    HealthReport { wire_version: WIRE_VERSION, storage }
}

async fn report_storage(fleet: &Fleet) -> StorageReport {
    let store_problem = check_store(&fleet.0.copies).await.err().map(|error| error.message);
    fleet.0.replica.read_replica(|replica| {
        let (status, backlog) = (replica.get_storage_status(), replica.get_backlog());
        let clone_problem = replica.is_clone_detected().then_some("another daemon runs a clone of its data directory");
        StorageReport {
            pinned_bytes: status.pinned_bytes,
            available_bytes: status.available_bytes,
            is_draining: status.is_draining,
            problem: store_problem.or(replica.get_write_error().or(clone_problem).map(str::to_owned)),
            backlog: Backlog {
                repair_file_count: backlog.repair_file_count as u64,
                move_file_count: backlog.move_file_count as u64,
                move_bytes: backlog.move_bytes,
            },
        }
    })
}

/// Fails unless this device's piece store accepts a new file.
pub(crate) async fn check_store(copies: &Copies) -> Result<(), NodeError> {
    copies.inspect_store(PieceStore::check_writable).await
}

/// Returns `None` unless `device_id` answers in a wire version that can have a link.
pub(super) async fn query_health(fleet: &Fleet, device_id: DeviceId) -> Option<HealthReport> {
    if device_id == fleet.0.replica.device_id() {
        return Some(report_health(fleet, device_id).await);
    }
    let mut report = request_report(&fleet.0.rpc, device_id).await?;
    if let Some(problem) = report.storage.as_mut().and_then(|storage| storage.problem.as_mut()) {
        problem.truncate(problem.floor_char_boundary(MAX_PROBLEM_LENGTH));
    }
    Some(report)
}

async fn request_report(rpc: &RpcClient, device_id: DeviceId) -> Option<HealthReport> {
    match rpc.send_request(device_id, QueryHealth).await {
        Err(RpcError::Refused(_)) => {}
        result => return result.ok(),
    }
    // Of the versions that refuse the request, only the stable one publishes its machine.
    let is_stable = rpc.replica().read_log(|log| log.get_machine_id(device_id).is_some());
    is_stable.then_some(HealthReport { wire_version: STABLE_WIRE_VERSION, storage: None })
}
