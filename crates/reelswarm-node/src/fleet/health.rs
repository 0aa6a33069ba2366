//! What a device reports about itself, and both sides of the guest request for it.

use std::time::Duration;

use reelswarm_crypto::DeviceId;
use reelswarm_log::Role;
use reelswarm_proto::version::{STABLE_WIRE_VERSION, WIRE_VERSION};
use reelswarm_store::PieceStore;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::FIRST_WIRE_VERSION;
use crate::control::Control;
use crate::data_directory::Record;
use crate::error::NodeError;
use crate::rpc::{GuestMessage, GuestReply};

/// Covers the three round trips of a guest request on a congested link, and `STORE_CHECK_TIMEOUT`.
const QUERY_TIMEOUT: Duration = Duration::from_secs(6);
/// A longer `problem` of another device is truncated.
const MAX_PROBLEM_LENGTH: usize = 300;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    pub wire_version: u16,
    /// Only a current admin's device receives it.
    pub storage: Option<StorageReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StorageReport {
    pub pinned_bytes: u64,
    /// The room for further pins.
    pub available_bytes: u64,
    pub is_draining: bool,
    /// Why the device cannot store a copy.
    pub problem: Option<String>,
    pub backlog: Backlog,
}

/// The transfers of durable copies that have not finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Files that lack a copy.
    pub repair_file_count: u64,
    /// Copies that have a better location.
    pub move_file_count: u64,
    pub move_bytes: u64,
}

pub(crate) type HealthReply = Result<HealthReport, NodeError>;

impl Record for HealthReply {
    /// An earlier build refuses the request with a [`GuestReply`], which has to decode as this type's `Err`.
    const TYPE_NAME: &'static str = GuestReply::TYPE_NAME;
}

pub(crate) async fn report_health(control: &Control, requester: DeviceId) -> HealthReply {
    let storage = if is_admin(control, requester) { Some(report_storage(control).await) } else { None };
    Ok(HealthReport { wire_version: WIRE_VERSION, storage })
}

/// Returns the current devices of admins, as far as this device knows.
pub(crate) fn list_admin_devices(control: &Control) -> Vec<DeviceId> {
    let mut device_ids = control.list_current_devices();
    device_ids.retain(|&device_id| is_admin(control, device_id));
    device_ids
}

pub(crate) fn is_admin(control: &Control, device_id: DeviceId) -> bool {
    control
        .read_log(|log| log.get_device(device_id).is_some_and(|device| device.is_current && device.role == Role::Admin))
}

async fn report_storage(control: &Control) -> StorageReport {
    let store_problem = check_store(control).await.err().map(|error| error.message);
    control.read_replica(|replica| {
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
pub(crate) async fn check_store(control: &Control) -> Result<(), NodeError> {
    control.inspect_store(PieceStore::check_writable).await
}

/// Returns `None` if `device_id` does not answer.
pub(crate) async fn query_health(control: &Control, device_id: DeviceId) -> Option<HealthReport> {
    if device_id == control.device_id() {
        return report_health(control, device_id).await.ok();
    }
    let mut report = timeout(QUERY_TIMEOUT, request_report(control, device_id)).await.ok()?.ok()?;
    if let Some(problem) = report.storage.as_mut().and_then(|storage| storage.problem.as_mut()) {
        problem.truncate(problem.floor_char_boundary(MAX_PROBLEM_LENGTH));
    }
    Some(report)
}

async fn request_report(control: &Control, device_id: DeviceId) -> Result<HealthReport, NodeError> {
    if let Ok(report) = control.request_guest_reply::<HealthReply>(device_id, GuestMessage::QueryHealth).await? {
        return Ok(report);
    }
    // A guest receives no handshake. Version 2 answers this request for any sender, and version 1 cannot decode it.
    let reply = control.request_guest_reply::<GuestReply>(device_id, GuestMessage::QueryReinstatement).await?;
    let wire_version = if reply.is_ok() { STABLE_WIRE_VERSION } else { FIRST_WIRE_VERSION };
    Ok(HealthReport { wire_version, storage: None })
}
