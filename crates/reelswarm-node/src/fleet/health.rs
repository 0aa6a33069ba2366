//! What a device reports about itself, and both sides of the guest request for it.
//!
//! Invariant: a report goes to other members, so it consists of fixed texts and numbers.

use std::io;

use futures_util::future::BoxFuture;
use reelswarm_crypto::DeviceId;
use reelswarm_proto::replica::Replica;
use reelswarm_proto::version::{Appended, STABLE_WIRE_VERSION, WIRE_VERSION};
use reelswarm_store::{PieceStore, StoreError};

use super::Fleet;
use crate::blocking::run_blocking;
use crate::copies::Copies;
use crate::data_directory::DataDirectory;
use crate::error::NodeError;
use crate::replica::{NodeState, get_node_state};
use crate::rpc::{Backlog, DeviceReport, HealthReport, QueryHealth, RpcClient, RpcError, StorageReport};
use crate::text::truncate_peer_text;
use crate::transport::PeerDirectory;

/// Further problems of another device are dropped.
const MAX_PROBLEM_COUNT: usize = 16;
/// With less free space, nothing can be shared or fetched on the volume.
const MIN_FREE_BYTES: u64 = 1_000_000_000;

/// Returns the problems of the components above `fleet`.
pub(crate) type ProblemSource = Box<dyn Fn() -> BoxFuture<'static, Vec<String>> + Send + Sync>;

pub(super) async fn report_health(fleet: &Fleet, requester: DeviceId) -> HealthReport {
    let replica = &fleet.0.replica;
    if !replica.is_current(requester) {
        return HealthReport { wire_version: WIRE_VERSION, storage: None, device: Appended(None) };
    }
    let inspect =
        |store: &PieceStore| Ok((store.get_free_bytes().ok(), store.check_writable().err().map(redact_error)));
    // The only remaining error is the timeout.
    let (free_bytes, store_problem) =
        fleet.0.copies.inspect_store(inspect).await.unwrap_or_else(|error| (None, Some(error.message)));
    let storage = replica.read_replica(|replica| report_storage(replica, store_problem));
    let mut problems = Vec::from_iter(storage.problem.iter().map(|problem| format!("cannot store copies: {problem}")));
    let is_data_volume_full = is_data_volume_full(&fleet.0.directory, free_bytes).await;
    let conditions = replica.read_replica(|replica| {
        let is_storage = replica.log().get_device_info(replica.device_id()).is_some_and(|info| info.is_storage);
        let is_volume_full = free_bytes.is_some_and(|bytes| bytes < MIN_FREE_BYTES);
        let lacks_room = is_storage && !storage.is_draining && storage.available_bytes < MIN_FREE_BYTES;
        [
            (is_volume_full, "less than 1 GB is free"),
            (is_data_volume_full, "less than 1 GB is free for its data directory"),
            (lacks_room && !is_volume_full, "has room for less than 1 GB of further copies"),
            (get_node_state(replica) == NodeState::Isolated, "too few devices answer it, so its index may be stale"),
            (replica.log().is_restricted(replica.device_id()), "gets no new keys until an admin decides"),
        ]
    });
    problems.extend(conditions.into_iter().filter(|(is_met, _)| *is_met).map(|(_, problem)| problem.to_owned()));
    let list_further_problems = fleet.0.problem_source.wait().await;
    problems.extend(list_further_problems().await);
    let device = DeviceReport { version: env!("CARGO_PKG_VERSION").to_owned(), free_bytes, problems };
    let storage = replica.is_admin(requester).then_some(storage);
    HealthReport { wire_version: WIRE_VERSION, storage, device: Appended(Some(device)) }
}

/// Whether the volume of `directory` is full although that of the store, with `store_free_bytes`, is not.
pub(crate) async fn is_data_volume_full(directory: &DataDirectory, store_free_bytes: Option<u64>) -> bool {
    let path = directory.path().to_owned();
    let read_size = move || reelswarm_sys::read_volume_size(&path).map_err(NodeError::other);
    store_free_bytes >= Some(MIN_FREE_BYTES)
        && run_blocking(read_size).await.is_ok_and(|(_, free_bytes)| free_bytes < MIN_FREE_BYTES)
}

/// Returns the cause of `error` without its path.
fn redact_error(error: StoreError) -> String {
    match error {
        StoreError::Io { cause, .. } => {
            cause.raw_os_error().map_or(cause.kind().into(), io::Error::from_raw_os_error).to_string()
        }
        _ if error.is_out_of_space() => "the volume of the piece store is full".to_owned(),
        _ => "the piece store is missing or inaccessible".to_owned(),
    }
}

fn report_storage(replica: &Replica, store_problem: Option<String>) -> StorageReport {
    let (status, backlog) = (replica.get_storage_status(), replica.get_backlog());
    let write_problem = replica.get_write_error().map(|_| "its index cannot be written");
    let clone_problem = replica.is_clone_detected().then_some("another daemon runs a clone of its data directory");
    StorageReport {
        pinned_bytes: status.pinned_bytes,
        available_bytes: status.available_bytes,
        is_draining: status.is_draining,
        problem: store_problem.or(write_problem.or(clone_problem).map(str::to_owned)),
        backlog: Backlog {
            repair_file_count: backlog.repair_file_count as u64,
            move_file_count: backlog.move_file_count as u64,
            move_bytes: backlog.move_bytes,
        },
    }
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
    report.storage.iter_mut().flat_map(|storage| &mut storage.problem).for_each(truncate_peer_text);
    if let Some(device) = &mut report.device.0 {
        device.problems.truncate(MAX_PROBLEM_COUNT);
        device.problems.iter_mut().chain([&mut device.version]).for_each(truncate_peer_text);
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
    is_stable.then_some(HealthReport { wire_version: STABLE_WIRE_VERSION, storage: None, device: Appended(None) })
}
